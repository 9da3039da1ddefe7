//! What a keeper tells a recovery, before its fence and behind it.
//!
//! Invariant: a report ends before any block that fails. Otherwise whoever has the service
//! key appends one, and defeats every recovery.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_local::end_of;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{KeeperLook, KeeperReport, KeepersWord, Outlook, Settings};
use kedge_rules::fence::Fence;
use kedge_rules::keepers::{End, Report};
use kedge_rules::strength::full_strength;
use kedge_store::{Index, ReplicaId};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Code, Fingerprint, Signed};
use tokio::time::{Instant, timeout, timeout_at};

use crate::keeper::{HUNG_DISK, Held, Keeper};

/// How long a step waits for a keeper that has just started to verify its ledger.
const LOAD_TIMEOUT: Duration = Duration::from_secs(100);
/// The same, once it has found no node that could give it the ledger. Others may be just starting.
const SUPPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// An old point may lie in an archive that hangs.
const COMPARE_TIMEOUT: Duration = Duration::from_secs(5);
/// So many blocks before a rival's end are named, of which the rival then says which it holds.
const BLOCKS_NAMED: usize = 256;

impl Held {
    /// Adds what shows whether the log up to `end` was released, and where it parts from those that it `lacks`.
    fn tell_branches_apart(&self, report: &mut Report, end: End, lacks: &BTreeSet<Checkpoint>) {
        let released = self.log.released_end().map(|it| it.checkpoint());
        if let Some(point) = (released.max(self.released_before)).filter(|it| it.seqno <= end.seqno)
        {
            report.note_release(point);
        }
        lacks.iter().for_each(|point| report.note_lack(*point));
        let Some(rival) = lacks.first() else { return };
        let (ledger, window) = (&self.log.ledger, self.log.ledger.window.read());
        let ends = window
            .range(Index::after(window.base()).0..u64::MAX)
            .filter_map(end_of);
        let ends = Vec::from_iter(ends.take_while(|it| it.seqno < rival.seqno));
        let latest = ends.iter().rev().take(BLOCKS_NAMED).map(End::checkpoint);
        let inherited = ledger.chain.links().last().map(|link| Checkpoint {
            seqno: link.claims().last,
            root: link.claims().root,
        });
        let first = ends.first().map(End::checkpoint);
        report.holds.extend(latest.chain(first).chain(inherited));
    }
}

impl Keeper {
    pub(super) async fn be_looked_at(
        &self,
        identity: Fingerprint,
        step: KeeperLook,
    ) -> Result<KeeperReport, Refusal> {
        let is_behind =
            self.identity() != identity && !self.stance().note.ended.contains(&identity);
        if let Some(lineage) = step.succession.filter(|_| is_behind) {
            self.take_succession(lineage).await?;
        }
        let (held, disk) = (
            self.until_held(&identity).await?,
            self.host.setup.disk.clone(),
        );
        let unwritable = |why: String| {
            Refusal::new(
                Code::StorageFailed,
                format!("its disk cannot be written: {why}"),
            )
        };
        let checking = offload(move || kedge_store::check_writable(&*disk));
        (timeout(HUNG_DISK, checking).await)
            .map_err(|_| unwritable("it hangs".into()))?
            .map_err(|why| unwritable(why.to_string()))?;
        self.report(&held, &step.points).await
    }

    /// The ledger of `identity`, which has executed its log or is doing so.
    pub(in crate::keeper) async fn until_held(
        &self,
        identity: &Fingerprint,
    ) -> Result<Arc<Held>, Refusal> {
        if self
            .held(identity)
            .is_ok_and(|held| !held.log.reach.borrow().is_settled())
        {
            self.end_rest().await?;
        }
        self.until_loaded(identity).await
    }

    /// The ledger of `identity`, once any load of the keeper's own files has ended.
    pub(in crate::keeper) async fn until_loaded(
        &self,
        identity: &Fingerprint,
    ) -> Result<Arc<Held>, Refusal> {
        let deadline = Instant::now() + LOAD_TIMEOUT;
        loop {
            let news = self.changed.notified();
            let why = match self.held(identity) {
                Err(why) if why.is(Code::CatchingUp) => why,
                held => return held,
            };
            let (answer, _) = self.answer(|| None);
            if !answer.is_whole() || answer.identity != *identity {
                let message = format!("it holds no ledger of identity {identity}");
                return Err(Refusal::new(Code::UnknownIdentity, message));
            }
            if let Some(why) = self.life.lock().unloadable.clone() {
                return Err(Refusal::new(Code::LedgerDamaged, why));
            }
            let in_vain = (self.life.lock().unsupplied_since).map(|since| since + SUPPLY_TIMEOUT);
            if timeout_at(deadline.min(in_vain.unwrap_or(deadline)), news)
                .await
                .is_err()
            {
                return Err(self
                    .life
                    .lock()
                    .waiting
                    .clone()
                    .map_or(why, Refusal::catching_up));
            }
        }
    }

    pub(in crate::keeper) async fn report(
        &self,
        held: &Arc<Held>,
        points: &BTreeSet<Checkpoint>,
    ) -> Result<KeeperReport, Refusal> {
        // A keeper that wakes meanwhile must not say that it counts with its end from before.
        let (mut answer, stance) = self.answer_for(held)?;
        let (reach, ledger) = (held.log.settle().await, &held.log.ledger);
        let end = reach
            .sound_end()
            .ok_or_else(|| Refusal::new(Code::LedgerDamaged, "its log does not execute"))?;
        answer.end = Some(end);
        let (mut holds, mut lacks) = (BTreeSet::new(), BTreeSet::new());
        let deadline = Instant::now() + COMPARE_TIMEOUT;
        for point in points.iter().rev().filter(|point| point.seqno <= end.seqno) {
            match timeout_at(deadline, held.holds(*point)).await {
                Ok(Some(true)) => _ = holds.insert(*point),
                Ok(Some(false)) => _ = lacks.insert(*point),
                Ok(None) | Err(_) => {}
            }
        }
        let (directory, keepers) = (reach.directory_at(end.seqno), held.lists_at(end.seqno));
        let mut report = Report {
            answer,
            keepers: keepers.clone(),
            holds,
        };
        held.tell_branches_apart(&mut report, end, &lacks);
        report.note_witnessed(self.witnessed(held).filter(|it| it.seqno <= end.seqno));
        if directory.operators_must_sign() {
            report.note_wary();
        }
        let lists = directory.lineage().keeper_lists_of(&ledger.identity);
        let listed = lists.iter().rev().flat_map(|list| &list.keepers);
        let listed = listed.filter(|one| keepers.contains(&ReplicaId::of(&one.key)));
        let fence = stance.note.standing.ending.as_ref().map(|it| &it.fence);
        let record = fence.and_then(|fence| fence.record.as_ref());
        let whole = directory.with_successions(&stance.note.lineage);
        Ok(KeeperReport {
            strength: full_strength(&whole) as u32,
            continued: whole.automatic_ancestors(ledger.identity),
            lacks,
            record: record.map(|(_, successor)| successor.clone()),
            keepers: listed.map(Member::from).collect(),
            replicas: directory.replicas().cloned().collect(),
            settings: Settings::of(directory),
            outlook: Outlook::of(directory, ledger.chain.links().last()),
            lineage: stance.note.lineage.clone(),
            word: Signed::new(KeepersWord {
                report,
                runner: (stance.note.standing.ending.as_ref()).and_then(|it| it.authority.runner()),
                fence: fence.map(|fence| Fence {
                    ballot: fence.ballot,
                    record: record.map(|(ballot, successor)| (*ballot, successor.hash())),
                }),
            }),
        })
    }
}
