//! Restoring a log from wherever its files are: the disk, other replicas and the archive.

use std::sync::Arc;

use kedge_books::Member;
use kedge_history::Impatient;
use kedge_protocol::Refusal;
use kedge_restore::{Error, Finished, Options, Restored, Sources, lacks_files, restore_after};
use kedge_rules::discard;
use kedge_store::{Disk, FileSource, Tail};
use kedge_trust::Anchor;
use parking_lot::Mutex;

use crate::{Goal, Owner};

/// Where a restore may read.
#[derive(Clone)]
pub struct Supply {
    /// The node's own disk, then any folder that it imports.
    pub own: Vec<Arc<dyn FileSource>>,
    pub archive: Option<Arc<dyn FileSource>>,
    /// Other nodes, the most useful first.
    pub peers: Vec<Arc<dyn FileSource>>,
    /// Whether the first peer is asked before the archive.
    pub needs_peer: bool,
    /// A state that has been restored from these already, which serves a log that starts there or later.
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
        restored.check_can_go_on(tail)?;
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
            .chain(&self.archive)
            .chain(others)
            .cloned()
            .collect();
        let earlier = self.restored.lock().take();
        let restored = match earlier {
            // The log may have grown since that restore verified it.
            Some(restored) if restored.sealer.open_part().head() == tail.head() => {
                restored.verify(tail).map(|()| restored)?
            }
            earlier => restore_after(earlier, &Sources { sources }, anchor, tail, options)?,
        };
        owner.check_descent(&restored.chain)?;
        Ok(restored)
    }

    /// [`Self::restore`] for a recovery, whose opening puts a snapshot on every disk.
    fn restore_parent(
        &self,
        owner: &dyn Owner,
        goal: &Goal,
        tail: &Tail,
    ) -> Result<Restored, Refusal> {
        let restored = self.read(owner, &goal.anchor, tail, &goal.options)?;
        // Keepers hold what restores their own state, and so this one, until that snapshot is written.
        if (goal.kept_by.as_ref()).is_some_and(|it| is_keeper(it, &goal.anchor, &restored)) {
            return Ok(restored);
        }
        // The service is closed while the archive is asked whether it has a file. With no answer, it is copied.
        let archive = self.archive.clone().map(Impatient::hasty);
        restored.keep_segments(&*self.keep_on, archive.as_slice())?;
        // An imported folder is no place for it. New keepers need a snapshot before the service can
        // open, and would otherwise replay and keep all of the history.
        restored.keep_snapshot(&*self.keep_on, archive.as_slice())?;
        Ok(restored)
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
            Err(error) if lacks_files(error.code) && self.extend_back(&mut tail, anchor) => {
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

/// The state at the start of an identity's first segment does not list that identity's keepers yet.
fn is_keeper(node: &Member, anchor: &Anchor, restored: &Restored) -> bool {
    let directory = restored.executor.committed().directory();
    let list = directory.keeper_list(&anchor.fingerprint());
    list.is_some_and(|it| it.keys().contains(&node.key)) || anchor.keeper_urls().contains(&node.url)
}
