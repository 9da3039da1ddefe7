//! Where the operator's recovery meets those that start by themselves.

use std::sync::Arc;

use futures::TryFutureExt;
use kedge_node_follow::Search;
use kedge_peer::tls::TlsNetwork;
use kedge_recovery::{self as recovery, Plan, Refused};
use kedge_restore::Warning;
use kedge_trust::{Anchor, Code, Pins};

use super::Recovery;
use crate::output::{Output, Refusal};

impl Recovery {
    /// Makes the attempt again under each identity to which the service has moved by itself. No operator
    /// was given that certificate, so none can be expected to have it. A node shows the way there, from its
    /// own ledger or from the files that the attempt had it search.
    pub(super) async fn across_unattended_links<T, F: Future<Output = Result<T, Refused>>>(
        &self,
        mut plan: Plan,
        attempt: impl Fn(Plan) -> F,
    ) -> Result<T, Refused> {
        self.look_up_names().await;
        loop {
            let refused = match attempt(plan.clone()).await {
                Ok(done) => return Ok(done),
                Err(refused) => refused,
            };
            let may_have_moved =
                [Code::StaleIdentity, Code::RecoverySuperseded].contains(&refused.refusal.code);
            if !may_have_moved || plan.is_import() {
                return Err(refused);
            }
            let newest = self.unattended_successor(&plan).await.ok_or(refused)?;
            let identity = newest.fingerprint();
            tracing::info!("the service has recovered by itself, as identity {identity}");
            self.published.go_on_from(newest.clone());
            plan.move_to(newest);
            // The files may end at an identity that the folder has followed beyond.
            plan.published = (self.published.successors_of(identity, &plan.parents))
                .map_err(|error| Refusal::new(Code::IoError, format!("{error:#}")))?;
        }
    }

    async fn unattended_successor(&self, plan: &Plan) -> Option<Anchor> {
        let network = Arc::new(TlsNetwork::new(&self.key));
        let search = Search::new(network, plan.anchor.clone(), &self.key.fingerprint());
        let nodes = [&plan.keepers[..], &plan.spares, &plan.contacts].concat();
        let found = search.first_signed(&nodes, &Pins::default()).await?;
        (found.lineage.is_unattended()).then(|| found.followed.anchor().clone())
    }

    pub(super) async fn withdraw(&self, out: Output) -> anyhow::Result<()> {
        let attempt = |plan| recovery::withdraw(plan, self.network()).err_into();
        let done = (self.across_unattended_links(self.fresh_plan(), attempt)).await?;
        let mut text = match done.withdrawn.is_empty() {
            true => "No keeper that answered was held by an operator's recovery.".to_owned(),
            false => format!(
                "The recovery is withdrawn on {}. They stay fenced. With recover_after set, a listed \
                 node now finishes it; otherwise run a recovery.",
                done.withdrawn.join(", ")
            ),
        };
        for Warning { code, message } in &done.warnings {
            text += &format!("\nWarning ({code}): {message}; run this again once it is back");
        }
        out.print(&done, text)
    }
}
