//! The three jobs behind [`Ids`], none of which waits for another, and what they report.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use kedge_history::{History, Maintenance};
use kedge_tasks::{in_background, offload, watch};
use kedge_trust::Seqno;
use kedge_wire::{IdStatus, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::follow::View;
use crate::part::{Part, Place};
use crate::upload::Uploader;
use crate::{Ids, Upkeep};

const IDLE: Duration = Duration::from_millis(250);

impl Ids {
    /// Follows the ledger and tends the runs, for as long as it is polled. `history` gives the
    /// committed ledger, which has grown whenever `progress` changes. `secret` is the node's own.
    pub async fn run<T>(
        &self,
        maintenance: &Maintenance,
        secret: &[u8; 32],
        progress: watch::Receiver<T>,
        history: impl Fn() -> History,
    ) {
        let (follow, tend) = (
            self.follow(progress, history),
            self.tend(maintenance, secret),
        );
        tokio::join!(biased; follow, tend, self.upload(maintenance));
    }

    async fn follow<T>(&self, mut progress: watch::Receiver<T>, history: impl Fn() -> History) {
        loop {
            let (history, before, shelf) = (history(), self.view(), self.0.shelf.clone());
            let view = offload(move || View::of(history, before.as_deref(), &shelf)).await;
            // The upkeep may have improved the cover meanwhile.
            self.0.view.send_modify(|shown| {
                let cover = match shown
                    .take()
                    .filter(|it| Arc::ptr_eq(&it.sealed, &view.sealed))
                {
                    Some(shown) => shown.cover.clone(),
                    None => self.0.shelf.cover(&view.sealed).into(),
                };
                *shown = Some(Arc::new(View { cover, ..view }));
            });
            if progress.changed().await.is_err() {
                break;
            }
        }
    }

    async fn tend(&self, maintenance: &Maintenance, secret: &[u8; 32]) {
        let (mut upkeep, began) = (Upkeep::new(self.0.shelf.clone(), secret), Instant::now());
        loop {
            let view = self.until(|view| view.sealed.last.is_some()).await;
            let (last, now, has_worked);
            (last, now) = (view.sealed.last, began.elapsed());
            let is_filling = !view.cover.is_ready() && upkeep.problem().is_none();
            let derived = if is_filling {
                Seqno(0)
            } else {
                view.stored_to()
            };
            let step = move || (upkeep.step(&view.spare_files(), &view.sealed, now), upkeep);
            (has_worked, upkeep) = in_background(step).await;
            *self.0.problem.lock() = upkeep.problem().map(String::from);
            self.0.view.send_modify(|shown| {
                if let Some(view) = shown.as_mut().map(Arc::make_mut) {
                    view.cover = self.0.shelf.cover(&view.sealed).into();
                }
            });
            maintenance.reserve(self.status().map_or(0, |status| status.disk_bytes), derived);
            if !has_worked {
                let _ = timeout(IDLE, self.until(|view| view.sealed.last != last)).await;
            }
        }
    }

    async fn upload(&self, maintenance: &Maintenance) {
        let (mut uploader, began) = (Uploader::default(), Instant::now());
        loop {
            let view = self.until(|view| view.sealed.last.is_some()).await;
            let (mut done, now) = (Ok(false), began.elapsed());
            if let Some(archive) = maintenance.archive_turn(&view.history) {
                (done, uploader) =
                    in_background(move || (uploader.step(&archive, &view, now), uploader)).await;
            }
            match done {
                Ok(true) => {}
                Ok(false) => sleep(IDLE).await,
                // The uploads of segments raise the alarm if the archive fails.
                Err(error) => {
                    tracing::debug!("a run of ids is not archived: {error}");
                    sleep(8 * IDLE).await;
                }
            }
        }
    }

    /// Whether this node needs no other for any id, or has asked them in vain.
    pub fn has_all_there_is(&self) -> bool {
        self.is_whole() || self.has_a_problem()
    }

    pub fn has_a_problem(&self) -> bool {
        self.0.problem.lock().is_some()
    }

    /// Whether it holds every run. That ends for a moment with each seal.
    pub fn is_whole(&self) -> bool {
        let is_whole = |view: Arc<View>| {
            let mut parts = view.cover.runs().flat_map(|run| &run.parts);
            view.cover.is_ready() && !parts.any(|part| part.is_at(&Place::Elsewhere))
        };
        self.view().is_some_and(is_whole)
    }

    /// Adds how the ids stand to a node's status.
    pub fn describe(&self, status: &mut Status, disk_budget: Option<u64>) {
        status.ids = self.status();
        let alarms = status
            .ids
            .iter()
            .flat_map(|ids| alarms(ids, kedge_store::bounds::memory(), disk_budget));
        status.alarms.extend(alarms);
    }

    /// Whether the sealed history may have forgotten an id. `None` until it runs.
    pub fn has_forgotten(&self) -> Option<bool> {
        Some(self.view()?.sealed.forgotten_before().is_some())
    }

    /// `None` until it runs.
    fn status(&self) -> Option<IdStatus> {
        let (view, held) = (self.view()?, self.0.shelf.all());
        let parts = || held.iter().flat_map(|run| &run.parts);
        Some(IdStatus {
            count: view.sealed.last.map_or(0, |last| last.so_far.count)
                + view.open.read().len() as u64,
            ready: view.cover.is_ready(),
            runs: view.cover.runs().count() as u64,
            unstored_runs: view.cover.runs().filter(|run| !run.is_stored()).count() as u64,
            memory_bytes: self.0.shelf.memory_bytes(),
            disk_bytes: parts()
                .filter(|part| part.is_at(&Place::Disk))
                .map(Part::length)
                .sum(),
            problem: self.0.problem.lock().clone(),
        })
    }
}

/// Ids only grow, so it warns when they have taken half of what there is.
fn alarms(ids: &IdStatus, memory: u64, disk_budget: Option<u64>) -> Vec<String> {
    let scarce = [
        (
            ids.memory_bytes,
            memory,
            "this machine's memory; give it more",
        ),
        (
            ids.disk_bytes,
            disk_budget.unwrap_or(0),
            "the disk budget; raise it",
        ),
    ];
    let scarce = scarce
        .into_iter()
        .filter(|(used, all, _)| *all > 0 && *used > all / 2);
    let scarce = scarce.map(|(used, _, what)| {
        format!(
            "payment ids take {}, and keep growing. That is over half of {what}, or see \
             `kedge policy --forget-ids-after`",
            ByteSize(used)
        )
    });
    let stuck = ids.problem.iter().filter(|_| !ids.ready).map(|why| {
        format!("this node lacks some earlier payment ids, so it may take only new UUIDv7s. Bring back the archive, or that file from a backup: {why}")
    });
    scarce.chain(stuck).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_status_warns_once_ids_take_half_of_the_memory_or_the_budget() {
        let ids = IdStatus {
            memory_bytes: 50,
            disk_bytes: 500,
            ..IdStatus::default()
        };
        assert!(alarms(&ids, 100, Some(1000)).is_empty() && alarms(&ids, 0, None).is_empty());
        assert!(alarms(&ids, 98, None)[0].contains("memory"));
        assert!(alarms(&ids, 100, Some(998))[0].contains("budget"));
    }
}
