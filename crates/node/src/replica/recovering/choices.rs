//! Tries, before the fence, the way to the state that the operator has chosen. It writes nothing.
//!
//! The trial of a snapshot is the [early restore](super::prefetch), which the recovery then takes. A
//! second one would fill the links and the memory again, while the service waits.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_protocol::steps::TryChoices;
use kedge_restore::{Candidate, check_unbroken};
use kedge_store::Tail;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint};

use super::staging::verified_log;
use crate::replica::{Replica, serving::files};

impl Replica {
    pub(crate) async fn try_choices(self: Arc<Self>, step: TryChoices) -> Result<(), Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        if let Some(named) = (step.choices.snapshot.as_ref()).filter(|_| !step.choices.full_replay)
        {
            let tried = self.try_snapshot(&anchor, named, &step).await;
            return tried.map_err(|why| match why.code {
                Code::Interrupted => why,
                _ => unusable_snapshot(named, why),
            });
        }
        let Ok((_, log)) = self.clone().holders_log(&anchor, &step).await else {
            return Ok(());
        };
        offload(move || {
            Ok(check_unbroken(
                &self.near_and(&step.sources),
                &anchor,
                &log,
            )?)
        })
        .await
    }

    async fn try_snapshot(
        self: Arc<Self>,
        anchor: &Anchor,
        named: &Path,
        step: &TryChoices,
    ) -> Result<(), Refusal> {
        let candidate = Candidate::at(named);
        let read = offload(move || candidate.read().map(drop).map_err(|why| why.to_string())).await;
        let begun = self.early_restore_for(anchor, &step.choices);
        if let Some(early) = begun.filter(|_| read.is_ok()) {
            return early.until_ready().await;
        }
        let reading = self.clone().holders_log(anchor, step);
        let sources = (&step.sources[..], &step.sources[..]);
        match self
            .stage_log(anchor, reading, &step.choices, sources)
            .await
        {
            Ok(early) => {
                tokio::spawn(self.drop_once_outrun(early.clone()));
                early.until_ready().await
            }
            // A machine that the ledger does not list may get no log before the fence. Nothing then shows
            // that it could replay the ledger in place of a snapshot that it lacks.
            Err(_) => read.map_err(|why| Refusal::new(Code::SnapshotDamaged, why)),
        }
    }

    /// The chosen log, and whose it is.
    async fn holders_log(
        self: Arc<Self>,
        anchor: &Anchor,
        step: &TryChoices,
    ) -> Result<(Fingerprint, Tail), Refusal> {
        let unread = || Refusal::new(Code::LogUnavailable, "it cannot read the chosen log");
        let (holder, anchor) = (step.sources.first().ok_or_else(unread)?, anchor.clone());
        let log = match step.found {
            Some(end) => self.fetch_found(&anchor, holder, end, |_| ()).await.ok(),
            None if holder.key == self.host.setup.key => {
                offload(move || self.read_log(&anchor).ok()).await
            }
            None => {
                let files = files::of_peer(&self.host, holder, &self.stopping);
                offload(move || verified_log(&*files, &anchor)).await
            }
        };
        Ok((holder.key, log.ok_or_else(unread)?))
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
