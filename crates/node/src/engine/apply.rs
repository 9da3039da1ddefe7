//! Takes committed entries from Raft, in order, to the machine and on to the sealer task.
//!
//! Raft never builds or installs a snapshot here. The one that it knows of stands for the sealed
//! ledger that the engine started from, and holds nothing: a follower that needs it restores.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use kedge_store::{Entry, Head};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::machine::Machine;
use super::sealer_task::Feed;
use super::types::{self, LogId, Types};
use super::{Applied, Core, Ending, machine};

pub struct Applier {
    core: Arc<Core>,
    feed: Feed,
    base: SnapshotMetaOf<Types>,
}

impl Applier {
    pub fn new(core: Arc<Core>, feed: Feed, head: &Head) -> Self {
        let stored = |(id, members): &(_, _)| {
            StoredMembershipOf::<Types>::new(
                Some(types::log_id(*id)),
                types::raft_membership(members),
            )
        };
        let base = SnapshotMetaOf::<Types> {
            last_log_id: head.previous.map(types::log_id),
            last_membership: head.membership.as_ref().map(stored).unwrap_or_default(),
        };
        Self { core, feed, base }
    }

    async fn commit(&mut self, entry: Entry) -> io::Result<()> {
        let core = self.core.clone();
        let next = entry.clone();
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
        self.feed.send(entry, committed).await
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = ();
    type SnapshotBuilder = Unbuilt;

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

    async fn get_snapshot_builder(&mut self) -> Unbuilt {
        Unbuilt
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

pub struct Unbuilt;

impl openraft::RaftSnapshotBuilder<Types> for Unbuilt {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
