//! Tries, before the fence, the way to the state that the operator has chosen. It writes nothing.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_protocol::steps::TryChoices;
use kedge_restore::{Candidate, Options, check_unbroken, restore};
use kedge_store::Tail;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code};

use super::staging::verified_log;
use crate::replica::{Replica, serving::files};

impl Replica {
    pub(crate) async fn try_choices(self: Arc<Self>, step: TryChoices) -> Result<(), Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        let found = match step.found.zip(step.sources.first()) {
            Some((end, holder)) => self.fetch_found(&anchor, holder, end, |_| ()).await.ok(),
            None => None,
        };
        offload(move || {
            let log = found.or_else(|| self.holders_log(&anchor, &step));
            self.try_on(&anchor, log, step)
        })
        .await
    }

    fn holders_log(&self, anchor: &Anchor, step: &TryChoices) -> Option<Tail> {
        match step.sources.first().filter(|_| step.found.is_none())? {
            holder if holder.key == self.host.setup.key => self.read_log(anchor).ok(),
            holder => verified_log(&*files::of_peer(&self.host, holder, &self.stopping), anchor),
        }
    }

    /// A machine that the ledger does not list may get no `log` before the fence. Nothing then shows that
    /// it could replay the ledger in place of a snapshot that it lacks.
    fn try_on(&self, anchor: &Anchor, log: Option<Tail>, step: TryChoices) -> Result<(), Refusal> {
        let sources = self.near_and(&step.sources);
        match (
            step.choices.snapshot.filter(|_| !step.choices.full_replay),
            log,
        ) {
            (Some(named), Some(log)) => {
                let options = Options {
                    snapshot: Some(named.clone()),
                    ..Options::default()
                };
                let restored = restore(&sources, anchor, &log, &options);
                (restored.map(drop)).map_err(|why| unusable_snapshot(&named, why))
            }
            (Some(named), None) => {
                let read = Candidate::at(&named).read();
                read.map(drop).map_err(|why| unusable_snapshot(&named, why))
            }
            (None, Some(log)) => Ok(check_unbroken(&sources, anchor, &log)?),
            (None, None) => Ok(()),
        }
    }
}

pub(super) fn unusable_snapshot(named: &Path, why: impl Display) -> Refusal {
    let message = format!(
        "the state cannot be restored from {}: {why}.\nPut a good copy at that path on each new \
         replica, or leave out --snapshot",
        named.display()
    );
    Refusal::new(Code::SnapshotDamaged, message)
}
