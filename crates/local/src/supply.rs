//! Restoring a log from wherever its files are: the disk, other replicas and the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_restore::{Error, Finished, Options, Progress, Restored, Sources, restore};
use kedge_rules::discard;
use kedge_store::{Disk, FileSource, LEDGER, Tail};
use kedge_trust::{Anchor, Code, Seqno};
use parking_lot::Mutex;

use crate::{Goal, Owner};

/// A recovery copies a ledger that it had to replay in full from the archive only up to so many segments.
const MOST_REPLAYED_KEPT: u64 = 4;
/// No longer one is replayed just for that.
const LONGEST_REPLAYED: Seqno = Seqno(1_000_000);

/// Where a restore may read.
#[derive(Clone)]
pub struct Supply {
    /// The node's own disk, then any folder that it imports.
    pub own: Vec<Arc<dyn FileSource>>,
    pub archive: Option<Arc<dyn FileSource>>,
    /// The way to read that archive while restoring.
    pub archive_reader: Option<Arc<dyn FileSource>>,
    /// Other nodes, the most useful first.
    pub peers: Vec<Arc<dyn FileSource>>,
    /// Whether the first peer is asked before the archive.
    pub needs_peer: bool,
    /// A state that has been restored from these already, which serves a log that starts there.
    pub restored: Arc<Mutex<Option<Restored>>>,
    /// Where what was read from them is kept.
    pub keep_on: Arc<dyn Disk>,
}

impl Supply {
    /// The sources that stay within reach whatever becomes of the peers.
    pub(crate) fn near(&self) -> Vec<Arc<dyn FileSource>> {
        self.own.iter().chain(&self.archive).cloned().collect()
    }

    /// Restores the state at the start of `tail`, and leaves on the disk what it takes to do so
    /// again. Blocks.
    ///
    /// The archive's copy is no excuse. Under a disk budget nothing else would bring these files:
    /// every disk is replaced in turn, and the balances are then in the archive alone.
    pub fn restore(
        &self,
        owner: &dyn Owner,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Restored, Refusal> {
        let restored = self.read(owner, anchor, tail, options)?;
        restored.keep(&*self.keep_on, &[])?;
        Ok(restored)
    }

    fn read(
        &self,
        owner: &dyn Owner,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Restored, Refusal> {
        // A source is asked only when those before it fail, so those known to answer come first.
        let own = self.own.iter();
        let (needed, others) =
            (self.peers).split_at(usize::from(self.needs_peer).min(self.peers.len()));
        let sources = own
            .chain(needed)
            .chain(&self.archive_reader)
            .chain(others)
            .cloned()
            .collect();
        let earlier = self.restored.lock().take();
        let restored = match earlier.filter(|it| it.sealer.open_part().head() == tail.head()) {
            Some(restored) => restored,
            None => restore(&Sources { sources }, anchor, tail, options)?,
        };
        owner.check_descent(&restored.chain)?;
        Ok(restored)
    }

    /// [`Self::restore`] for a recovery, whose opening nearly always puts a snapshot on every disk.
    fn restore_parent(
        &self,
        owner: &dyn Owner,
        goal: &Goal,
        tail: &Tail,
    ) -> Result<Restored, Refusal> {
        let (restored, archive) = (
            self.read(owner, &goal.anchor, tail, &goal.options)?,
            &self.archive,
        );
        restored.keep_segments(&*self.keep_on, archive.as_slice())?;
        // An imported folder stays where it is, and the opening's snapshot is written within seconds.
        // Until then the archive alone would do, by a full replay, so payments need not wait for a copy.
        let ends_in_a_cut = tail.last_seqno() > tail.head().start.seqno();
        let lasting = match archive.is_some() && ends_in_a_cut {
            true => self.near(),
            false => Vec::from_iter(archive.clone()),
        };
        restored.keep_snapshot(&*self.keep_on, &lasting)?;
        // No dry run has read those files, so damage to them must not fail the recovery.
        if !ends_in_a_cut && let Err(why) = self.keep_state(owner, goal, tail, &restored) {
            tracing::warn!("until the next snapshot, this disk lacks the current state: {why}");
        }
        Ok(restored)
    }

    /// Copies what the next start will need, for a recovery whose `tail` holds no transaction.
    ///
    /// The archive ends on a sealed segment, so the epoch ends with no further cut, and no snapshot.
    /// Under a disk budget no replica would hold the balances, which are then lost with the archive.
    fn keep_state(
        &self,
        owner: &dyn Owner,
        goal: &Goal,
        tail: &Tail,
        restored: &Restored,
    ) -> Result<(), Refusal> {
        // That start will not go the operator's way, and the successor endorses no evidence that is lost.
        let is_chosen = goal.options.full_replay || goal.options.snapshot.is_some();
        let options = Options {
            needs_sealed_evidence: true,
            progress: match tail.last_seqno() > LONGEST_REPLAYED {
                true => Arc::new(Progress::short_of_a_full_replay()),
                false => goal.options.progress.clone(),
            },
            ..Options::default()
        };
        let again = (is_chosen || !restored.has_sealed_evidence())
            .then(|| self.read(owner, &goal.anchor, tail, &options))
            .transpose()?;
        let kept = again.as_ref().unwrap_or(restored);
        if kept.report.segments_executed > MOST_REPLAYED_KEPT {
            let why = "no snapshot is sound, and the whole ledger may not fit";
            return Err(Refusal::new(Code::SnapshotDamaged, why));
        }
        let disk = &*self.keep_on;
        let before = disk.list(LEDGER)?;
        let copied = kept.keep(disk, &[]);
        // A part restores nothing, and may have left no room for the opening.
        if copied.is_err() {
            let is_archived =
                |name: &str| self.archive.iter().any(|it| it.read_end(name, 0).is_ok());
            let before = BTreeMap::from_iter(before);
            for (name, _) in disk.list(LEDGER)? {
                if !before.contains_key(&name) && (name.ends_with(".partial") || is_archived(&name))
                {
                    disk.remove(&name)?;
                }
            }
        }
        Ok(copied?)
    }

    /// Restores the state at the end of the chosen log, for a recovery. Blocks.
    ///
    /// The replica with the best log may be the only one to have sealed a segment. If that copy is
    /// bad, the others still hold its entries in their open segments.
    pub(crate) fn finish(
        &self,
        owner: &dyn Owner,
        goal: &Goal,
        mut tail: Tail,
    ) -> Result<Finished, Refusal> {
        let (anchor, holder) = (&goal.anchor, &goal.holder);
        let restored = match self.restore_parent(owner, goal, &tail) {
            Err(error) if error.is(Code::LedgerDamaged) && self.extend_back(&mut tail, anchor) => {
                self.restore_parent(owner, goal, &tail)?
            }
            restored => restored?,
        };
        match restored.finish(&tail) {
            Err(error @ Error::Diverged { seqno, .. }) => {
                let Some(last) = goal.shared.and_then(|shared| {
                    discard::before_false_block(tail.head().previous, tail.entries(), seqno, shared)
                }) else {
                    let message = format!(
                        "{error}. If several replicas log this, {holder} made a false block that \
                         nobody acknowledged: move its data directory aside, start it, and recover \
                         again"
                    );
                    return Err(Refusal::new(error.code(), message));
                };
                owner.alarm(format!(
                    "{holder} made a false block, which nobody acknowledged; it is dropped: {error}"
                ));
                tail.truncate_after(last);
                let shortened = Goal {
                    shared: None,
                    ..goal.clone()
                };
                self.finish(owner, &shortened, tail)
            }
            finished => Ok(finished?),
        }
    }

    fn extend_back(&self, tail: &mut Tail, anchor: &Anchor) -> bool {
        let read =
            |source: &Arc<dyn FileSource>| Tail::read(&**source, &anchor.fingerprint()).ok()?;
        // Never the archive: no signature covers a log's membership entries.
        let others = self.own.iter().take(1).chain(&self.peers).filter_map(read);
        others.filter(|other| tail.extend_back(other)).count() > 0
    }
}
