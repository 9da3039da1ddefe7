//! The executor, kept in step with the log.
//!
//! A leader executes a block before Raft has it, and a follower before it acknowledges it, so the
//! machine can be ahead of the log or on a branch that lost. Whoever brings it an entry at an index
//! that it has already passed makes it roll back first.

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_books::{
    Block, BlockHashes, Committed, Divergence, Executor, Reply, Request, Signatures, Signer, Stamp,
};
use kedge_protocol::Acknowledgement;
use kedge_protocol::Refusal;
use kedge_store::{Entry, EntryId, Index, Payload};
use kedge_tasks::pool::Pool;
use kedge_trust::Seqno;
use tokio::sync::{RwLock, oneshot};

/// Below this many bytes, executing takes less time than handing the work to another thread.
pub(crate) const INLINE_BYTES: usize = 64 << 10;

/// Where a request's reply goes once its entry is committed. Dropping it leaves the outcome unknown.
pub type Responder = oneshot::Sender<Result<(Acknowledgement, EntryId), Refusal>>;

struct Executed {
    entry: Entry,
    replies: Vec<(Responder, Reply)>,
}

pub struct Machine {
    pub executor: Executor,
    committed: Option<EntryId>,
    /// The entries after `committed`, blank and membership entries included.
    executed: VecDeque<Executed>,
}

/// Runs `work`, which executes about `bytes` of transactions, with the machine to itself.
pub async fn with<T: Send + 'static>(
    machine: &Arc<RwLock<Machine>>,
    bytes: impl FnOnce(&Machine) -> usize,
    work: impl FnOnce(&mut Machine) -> T + Send + 'static,
) -> T {
    let mut machine = machine.clone().write_owned().await;
    if bytes(&machine) < INLINE_BYTES {
        work(&mut machine)
    } else {
        Pool::Blocks.run(move || work(&mut machine)).await
    }
}

/// What executing another node's `entries` counts for in [`with`].
pub fn effort(entries: &[Entry]) -> usize {
    let blocks = entries.iter().filter_map(Entry::block);
    blocks.map(|block| block.effort()).sum()
}

pub fn next_index(after: Option<EntryId>) -> Index {
    Index(after.map_or(0, |id| id.index.0 + 1))
}

impl Machine {
    pub fn new(executor: Executor, committed: Option<EntryId>) -> Self {
        Self {
            executor,
            committed,
            executed: VecDeque::new(),
        }
    }

    pub fn committed(&self) -> Option<EntryId> {
        self.committed
    }

    pub fn committed_seqno(&self) -> Seqno {
        self.executor.committed().seqno()
    }

    pub fn tip(&self) -> Option<EntryId> {
        self.executed
            .back()
            .map(|executed| executed.entry.id)
            .or(self.committed)
    }

    /// Whether the entry after `previous` can be followed now.
    pub fn has_passed(&self, previous: Option<EntryId>) -> bool {
        let Some(previous) = previous else {
            return true;
        };
        match self.offset(previous.index) {
            Some(offset) => self
                .executed
                .get(offset)
                .is_some_and(|found| found.entry.id == previous),
            None => true,
        }
    }

    /// Whether this very entry is executed, and waits to be committed.
    pub fn has_executed(&self, entry: &Entry) -> bool {
        let found = self
            .offset(entry.id.index)
            .and_then(|offset| self.executed.get(offset));
        found.is_some_and(|found| is_same(&found.entry, entry))
    }

    /// Executes a leader's entry, unless that is done. The entry before it must have been passed.
    pub fn follow(&mut self, entry: &Entry) -> Result<(), Divergence> {
        self.follow_hashed(entry, None)
    }

    /// The same for an entry in a replica's own log, which was judged before it was stored. After a
    /// restart, checking a whole segment's signatures again would take seconds.
    pub fn follow_logged(&mut self, entry: &Entry) -> Result<(), Divergence> {
        self.follow_by(entry, |executor, block| {
            executor.replay_as(block, Signatures::Presumed)
        })
    }

    /// The same, with the `hashes` of its block if the caller has made them.
    pub fn follow_hashed(
        &mut self,
        entry: &Entry,
        hashes: Option<BlockHashes>,
    ) -> Result<(), Divergence> {
        self.follow_by(entry, |executor, block| match hashes {
            Some(hashes) => executor.replay_ahead(hashes.of(block)),
            None => executor.replay(block),
        })
    }

    fn follow_by(
        &mut self,
        entry: &Entry,
        replay: impl FnOnce(&mut Executor, &Block) -> Result<(), Divergence>,
    ) -> Result<(), Divergence> {
        let Some(offset) = self.offset(entry.id.index) else {
            return Ok(());
        };
        if self.has_executed(entry) {
            return Ok(());
        }
        assert!(
            offset <= self.executed.len(),
            "entries are followed in order"
        );
        self.roll_back_to(offset);
        if let Some(block) = entry.block() {
            replay(&mut self.executor, block)?;
        }
        self.executed.push_back(Executed {
            entry: entry.clone(),
            replies: Vec::new(),
        });
        Ok(())
    }

    /// Undoes the entries from `first` on, unless that one is committed.
    pub fn roll_back_from(&mut self, first: Index) {
        if let Some(offset) = self.offset(first) {
            self.roll_back_to(offset.min(self.executed.len()));
        }
    }

    /// Executes and signs the leader's own next entry.
    pub fn lead(
        &mut self,
        id: EntryId,
        requests: &[Request],
        responders: Vec<Responder>,
        signer: &Signer,
        stamp: Stamp,
    ) -> Entry {
        let (block, replies) = self
            .executor
            .execute_stamped(requests, signer, id.term, stamp);
        let entry = Entry {
            id,
            payload: Payload::Block(block.into()),
        };
        let replies = responders.into_iter().zip(replies).collect();
        self.executed.push_back(Executed {
            entry: entry.clone(),
            replies,
        });
        entry
    }

    /// Undoes what [`Self::lead`] has just made, and gives its replies.
    pub fn take_back(&mut self) -> Vec<(Responder, Reply)> {
        let last = self.executed.pop_back().expect("an entry was just made");
        self.executor.rollback();
        last.replies
    }

    /// Refuses the requests of the leader's own last entry, which Raft never took.
    pub fn withdraw(&mut self, entry: &Entry) {
        let last = self.executed.back_mut();
        if let Some(last) = last.filter(|last| is_same(&last.entry, entry)) {
            for (responder, _) in last.replies.drain(..) {
                let _ = responder.send(Err(Refusal::no_leader()));
            }
        }
    }

    /// Commits the next entry, and acknowledges its requests. A keeper has always followed it first.
    pub fn commit(&mut self, entry: &Entry) -> Result<Option<Committed>, Divergence> {
        self.follow_logged(entry)?;
        let executed = self
            .executed
            .pop_front()
            .expect("the entry was just followed");
        assert_eq!(
            executed.entry.id, entry.id,
            "entries are committed in order"
        );
        let committed = entry.block().map(|_| self.executor.commit());
        self.committed = Some(entry.id);
        if executed.replies.is_empty() {
            return Ok(committed);
        }
        let checkpoint = self.executor.committed().checkpoint();
        for (responder, reply) in executed.replies {
            let _ = responder.send(Ok((Acknowledgement { reply, checkpoint }, entry.id)));
        }
        Ok(committed)
    }

    /// Undoes all but the first `length` uncommitted entries.
    pub fn roll_back_to(&mut self, length: usize) {
        while self.executed.len() > length {
            if self
                .executed
                .pop_back()
                .is_some_and(|undone| undone.entry.block().is_some())
            {
                self.executor.rollback();
            }
        }
    }

    /// An uncommitted entry's place in `executed`; `None` for a committed one.
    fn offset(&self, index: Index) -> Option<usize> {
        index
            .0
            .checked_sub(next_index(self.committed).0)
            .map(|offset| offset as usize)
    }
}

/// A block that Raft refused shares its id with whatever took its place.
fn is_same(a: &Entry, b: &Entry) -> bool {
    a.id == b.id
        && a.block().map(|block| &block.signature) == b.block().map(|block| &block.signature)
}
