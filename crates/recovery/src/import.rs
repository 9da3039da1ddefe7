//! What is checked before an import, whose emptied replicas know nothing of the service that they are to be.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use kedge_books::Plan::Recovery;
use kedge_books::{Change, Member, Proposal, Threshold};
use kedge_peer::Network;
use kedge_protocol::steps::AskVacancy;
use kedge_protocol::{Connection, Refusal, Request};
use kedge_trust::Code;

use crate::round::Obstacle;
use crate::seats::are_enough;
use crate::timers::IMPORTS_KEEPERS;
use crate::{Kind, Plan, id_of};

impl Plan {
    fn imported(&self) -> &[Change] {
        match &self.kind {
            Kind::Import(changes) => changes,
            _ => &[],
        }
    }

    /// How many operators the imported service needs. One, for any other kind of recovery.
    pub(crate) fn importers_needed(&self) -> u32 {
        let needed = self.imported().iter().find_map(|change| match change {
            Change::OperatorsNeeded(needed) => Some(*needed),
            _ => None,
        });
        needed.unwrap_or(1)
    }

    /// Refuses an import that fewer of its own operators have approved than it says are needed.
    pub fn check_import_is_approved(&self) -> Result<(), Refusal> {
        let threshold = Threshold {
            needed: self.importers_needed(),
            ..Threshold::default()
        };
        let operators = BTreeSet::from_iter(self.imported().iter().filter_map(|it| match it {
            Change::AddOperator { key } => Some(*key),
            _ => None,
        }));
        let onto = Vec::from_iter(self.replicas.iter().flatten().map(Into::into));
        let is_for_it = |it: &&Proposal| {
            it.identity == self.anchor.fingerprint()
                && matches!(&it.plan, Recovery(plan) if plan.is_onto(&onto))
        };
        let checked = match self.approval.as_ref().filter(is_for_it) {
            _ if threshold.needed == 1 => Ok(()),
            Some(proposal) => threshold.check_signers(&proposal.approval(), &operators),
            None => Err(threshold.unapproved()),
        };
        checked.map_err(|why| Refusal::new(Code::NotApproved, why))
    }
}

/// Refuses an import of which too many keepers would stay with the ledger that they have. One that is
/// silent may be started later.
pub async fn check_import_has_room(plan: &Plan, network: Arc<dyn Network>) -> Result<(), Refusal> {
    let keepers = Vec::from_iter(plan.imported().iter().filter_map(|change| match change {
        Change::AddKeeper(keeper) => Some(keeper.clone()),
        _ => None,
    }));
    let step = AskVacancy {
        is_dry_run: true,
        approval: None,
    };
    let call = &step.under(plan.anchor.fingerprint());
    let objection = async |keeper: &Member| {
        let connection = Connection::new(network.clone(), keeper.clone());
        let why = connection.ask(call, IMPORTS_KEEPERS).await.err()?;
        (!Obstacle::Silent.is(&why)).then(|| (id_of(keeper), format!("\n  {}: {why}", keeper.name)))
    };
    let objections = join_all(keepers.iter().map(objection)).await;
    let (unwilling, reasons): (Vec<_>, String) = objections.into_iter().flatten().unzip();
    if unwilling.is_empty() || are_enough(&keepers, |id| !unwilling.contains(id)) {
        return Ok(());
    }
    let message = format!(
        "an import opens with keepers that run on empty disks. Nothing was changed.{reasons}\nIf the \
         replicas were not started with --from, leave out --import. If an earlier run of this import has \
         opened the service, it is done: look at `kedge status`, and empty nothing. Only if no service \
         needs their ledger, stop them, empty their data directories, and start them again"
    );
    Err(Refusal::new(Code::TooFewKeepers, message))
}
