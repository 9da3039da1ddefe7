//! Takes committed entries from Raft, in order, to the machine and on to the sealer task.
//!
//! Raft never installs a snapshot here. The one that it knows of stands for the sealed ledger up
//! to some cut, and holds nothing: a follower that needs it restores.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use kedge_store::{Entry, EntryId, Head, Membership, Payload};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::machine::Machine;
use super::sealer_task::Feed;
use super::types::{self, LogId, Types};
use super::{Applied, Core, Ending, machine};

pub struct Applier {
    core: Arc<Core>,
    feed: Feed,
    /// Where Raft's snapshot ends.
    base: SnapshotMetaOf<Types>,
    /// Where the newest segment closed, which is as far as a restore is sure to bring a follower.
    closed: SnapshotMetaOf<Types>,
    membership: StoredMembershipOf<Types>,
}

impl Applier {
    pub fn new(core: Arc<Core>, feed: Feed, head: &Head) -> Self {
        let base = SnapshotMetaOf::<Types> {
            last_log_id: head.previous.map(types::log_id),
            last_membership: head
                .membership
                .as_ref()
                .map(|(id, members)| stored(*id, members))
                .unwrap_or_default(),
        };
        Self {
            core,
            feed,
            closed: base.clone(),
            membership: base.last_membership.clone(),
            base,
        }
    }

    async fn commit(&mut self, entry: Entry) -> io::Result<()> {
        let core = self.core.clone();
        let (next, directory) = (entry.clone(), core.directory.load_full());
        let bytes = move |machine: &Machine| {
            if machine.has_executed(&next) {
                0
            } else {
                next.encoded_len()
            }
        };
        let (entry, committed) = machine::with(&self.core.machine, bytes, move |machine| {
            let committed = machine.commit(&entry);
            if committed.is_ok() {
                core.directory
                    .store(machine.executor.committed().directory());
                let applied = Applied {
                    entry: Some(entry.id),
                    seqno: machine.committed_seqno(),
                    format: machine.executor.committed().format(),
                };
                core.applied.send_replace(applied);
            }
            (entry, committed)
        })
        .await;
        let committed = committed.map_err(|divergence| {
            let what =
                format!("a committed block does not match this replica's state: {divergence}");
            self.core.end(Ending::Diverged(what.clone()));
            io::Error::other(what)
        })?;
        if let Some(block) = entry.block() {
            self.core.subscriber.committed(block);
        }
        if let Payload::Members(members) = &entry.payload {
            self.membership = stored(entry.id, members);
        }
        if entry.closes() {
            self.closed = SnapshotMetaOf::<Types> {
                last_log_id: Some(types::log_id(entry.id)),
                last_membership: self.membership.clone(),
            };
        }
        // Before the change can be sealed, and so leave the log that a restart reads unrestored.
        let now = self.core.directory.load_full();
        if entry.block().is_some() && !Arc::ptr_eq(&directory, &now) {
            let seqno = self.core.applied.borrow().seqno;
            (self.core.host)
                .note_operators(self.core.identity, seqno, now)
                .await;
        }
        self.feed.send(entry, committed).await
    }
}

fn stored(id: EntryId, members: &Membership) -> StoredMembershipOf<Types> {
    StoredMembershipOf::<Types>::new(Some(types::log_id(id)), types::raft_membership(members))
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = ();
    type SnapshotBuilder = EmptySnapshot;

    /// Raft asks only as it starts.
    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.base.last_log_id, self.base.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.next().await.transpose()? {
            self.commit(types::entry(entry)).await?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        let snapshot = |_| SnapshotOf::<Types, ()> {
            meta: self.base.clone(),
            snapshot: (),
        };
        Ok(self.base.last_log_id.map(snapshot))
    }

    async fn get_snapshot_builder(&mut self) -> EmptySnapshot {
        self.base = self.closed.clone();
        EmptySnapshot(self.base.clone())
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

pub struct EmptySnapshot(SnapshotMetaOf<Types>);

impl openraft::RaftSnapshotBuilder<Types> for EmptySnapshot {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(SnapshotOf::<Types, ()> {
            meta: self.0.clone(),
            snapshot: (),
        })
    }
}
