//! A keeper's part in the upkeep of its history. The other keepers are its peers, and replicas are
//! only sources: what they say that they hold, or have archived, counts for nothing here.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_history::{Coverage, Settings};
use kedge_local::{OpenLedger, Upkeep};
use kedge_rules::keepers::Disk;
use kedge_store::Membership;
use kedge_trust::Seqno;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::supervisor::Job;
use super::{Held, Keeper};
use crate::host::Holders;

const RETRY: Duration = Duration::from_secs(5);

impl Keeper {
    pub(super) fn upkeep_of(&self, ledger: &Arc<OpenLedger>) -> Upkeep {
        let setup = &self.host.setup;
        let settings = Settings {
            id: self.host.id,
            disk_budget: setup.disk_budget,
            counts: self.stance().note.standing.disk == Disk::Whole,
            is_intact: self.stance().note.standing.disk == Disk::Whole,
            is_first_epoch: ledger.chain.links().is_empty(),
            only_reads_archive: true,
        };
        let upkeep = Upkeep::new(
            ledger.clone(),
            self.host.clone(),
            setup.archive.clone(),
            settings,
        );
        // Until this keeper has [witnessed](super::witnessing) them.
        upkeep.maintenance.drop_only_through(Seqno(0));
        upkeep
    }

    pub(super) async fn tend(&self, held: &Held, job: &Job) -> Infallible {
        let working = held.upkeep.run(None, &self.host.setup.secret);
        let (ledger, network) = (&held.log.ledger, self.host.setup.network.clone());
        let asking = (ledger.ids).consult(network, ledger.identity, || self.fellows());
        tokio::join!(biased; self.listen(held), working, asking, self.tidy_after_recovery(held, job)).0
    }

    async fn listen(&self, held: &Held) -> Infallible {
        let reading = CancellationToken::new();
        let mut holders = Holders::new(&self.host, held.log.ledger.identity, &reading);
        let _reads_end_with_this = reading.drop_guard();
        let (ids, mut had_ids) = (&held.log.ledger.ids, false);
        loop {
            let mut sources = self.contacts();
            if held.upkeep.status().coverage == Coverage::Complete {
                sources.clear();
            }
            let heard = holders.update(Membership::of(self.fellows()), &sources);
            (held.upkeep.maintenance).note_newcomer(!held.lists().contains(&self.host.id));
            let own = held.upkeep.status();
            let said = || {
                heard
                    .iter()
                    .filter_map(|peer| Some((peer.id, peer.holdings.as_ref()?)))
            };
            // An archive that is gone may have had the only copy of the rest.
            let has_all = own.coverage != Coverage::Partial
                || own.arrival.is_some()
                    && held.lists().may_elect(|id| said().any(|(by, _)| by == *id))
                    && !said().any(|(_, theirs)| theirs.has_any(&own.missing));
            (held.has_history).store(has_all && ids.has_all_there_is(), Relaxed);
            had_ids = ids.is_whole() || had_ids && !ids.has_a_problem();
            (held.is_complete).store(own.coverage == Coverage::Complete && had_ids, Relaxed);
            (held.upkeep.hear(heard, None, (self.host.setup.clock)())).await;
        }
    }

    /// Once a successor has opened, clears away the logs of the identities before it.
    async fn tidy_after_recovery(&self, held: &Held, job: &Job) {
        let ledger = &held.log.ledger;
        if ledger.chain.links().is_empty() {
            return;
        }
        let mut applied = ledger.applied.subscribe();
        drop(applied.wait_for(|applied| applied.entry.is_some()).await);
        (held
            .upkeep
            .refresh_sidecars(self.anchor.load_full(), job.progress.clone()))
        .await;
        while !ledger.compare_ended(held.upkeep.history()).await {
            sleep(RETRY).await;
        }
    }
}
