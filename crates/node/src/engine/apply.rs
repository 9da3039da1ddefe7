//! Takes committed entries from Raft, in order, to the ledger, once they are released.
//!
//! Raft never installs a snapshot here. The one that it knows of stands for the sealed ledger up
//! to some cut, and holds nothing: a follower that needs it restores.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use kedge_store::{Entry, EntryId, Membership, Payload};
use kedge_trust::Code;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::types::{self, LogId, Types};
use super::{Core, Ending};

pub struct Applier {
    core: Arc<Core>,
    /// Where Raft's snapshot ends.
    base: SnapshotMetaOf<Types>,
    /// Where the newest segment closed, which is as far as a restore is sure to bring a follower.
    closed: SnapshotMetaOf<Types>,
    membership: StoredMembershipOf<Types>,
}

impl Applier {
    pub fn new(core: Arc<Core>) -> Self {
        let head = &core.ledger.head;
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
            closed: base.clone(),
            membership: base.last_membership.clone(),
            base,
        }
    }

    async fn commit(&mut self, entry: Entry) -> io::Result<()> {
        tokio::select! {
            biased;
            () = self.core.log.release.until_released(entry.id.index) => {}
            _ = self.core.ended() => return Err(io::Error::other("the engine has ended")),
        }
        if let Err(refusal) = self.core.ledger.commit(&entry).await {
            if !refusal.is(Code::CatchingUp) {
                self.core.end(Ending::Diverged(refusal.message.clone()));
            }
            return Err(io::Error::other(refusal));
        }
        self.core.subscriber.committed(&entry);
        if let Payload::Members(members) = &entry.payload {
            self.membership = stored(entry.id, &members.decode());
        }
        if entry.closes() {
            self.closed = SnapshotMetaOf::<Types> {
                last_log_id: Some(types::log_id(entry.id)),
                last_membership: self.membership.clone(),
            };
        }
        Ok(())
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
