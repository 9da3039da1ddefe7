//! Tries, before the fence, the way to the state that the operator has chosen. It writes nothing.
//!
//! The trial of a snapshot is the [early restore](super::prefetch), which the recovery then takes. A
//! second one would fill the links and the memory again, while the service waits.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_protocol::steps::{Tried, TryChoices};
use kedge_restore::{Candidate, Path as Way, Rejected, Warning, check_unbroken};
use kedge_store::Tail;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint};

use super::prefetch::EarlyRestore;
use super::staging::verified_log;
use crate::replica::{Replica, serving::files};

impl Replica {
    pub(crate) async fn try_choices(self: Arc<Self>, step: TryChoices) -> Result<Tried, Refusal> {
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
            return Ok(Tried::default());
        };
        offload(move || {
            check_unbroken(&self.near_and(&step.sources), &anchor, &log)?;
            Ok(Tried::default())
        })
        .await
    }

    async fn try_snapshot(
        self: Arc<Self>,
        anchor: &Anchor,
        named: &Path,
        step: &TryChoices,
    ) -> Result<Tried, Refusal> {
        let candidate = Candidate::at(named);
        let read = offload(move || candidate.check_readable().map(|()| candidate.read().err()));
        let damage = (read.await).map_err(|why| Refusal::new(why.code, why.to_string()))?;
        let early = match self.early_restore_for(anchor, &step.choices) {
            Some(begun) => begun,
            None => {
                let reading = self.clone().holders_log(anchor, step);
                let sources = (&step.sources[..], &step.sources[..]);
                // A machine that the ledger does not list may get no log before the fence.
                let Ok(early) = (self.stage_log(anchor, reading, &step.choices, sources)).await
                else {
                    return Ok(passing_over(
                        damage.as_ref(),
                        "replay the whole ledger, or else try the others",
                    ));
                };
                tokio::spawn(self.drop_once_outrun(early.clone()));
                early
            }
        };
        early.tried().await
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

impl EarlyRestore {
    /// Once it is ready, what it has done in place of a named snapshot that failed.
    pub(super) async fn tried(&self) -> Result<Tried, Refusal> {
        self.until_ready().await?;
        Ok(self.named_report().map_or_else(Tried::default, |report| {
            let instead = match (&report.snapshot, report.path) {
                (Some(next), _) => format!("start from {}", next.file),
                (None, Way::Slices) => "build the state from slices".into(),
                (None, _) => "replay the whole ledger".into(),
            };
            passing_over(report.rejected.first(), &instead)
        }))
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

fn passing_over(rejected: Option<&Rejected>, instead: &str) -> Tried {
    Tried(Vec::from_iter(rejected.map(
        |Rejected {
             file,
             code,
             message,
         }| {
            let message = format!("{file} is passed over: {message}. The recovery will {instead}");
            Warning::new(*code, message)
        },
    )))
}
