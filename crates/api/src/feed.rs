//! The stream of commits that a replica gives out. Consensus does not know who follows it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_books::{Block, Directory, FullTerms, Past, Principal, Signer, State};
use kedge_peer::Stream;
use kedge_protocol::Refusal;
use kedge_store::Entry;
use kedge_trust::{Checkpoint, Fingerprint, Receipt, Seqno};

use crate::query::{Answer, Query};

/// Follows one engine's commits, and serves them to mirrors. No method may hold consensus up.
#[async_trait]
pub trait Subscriber: Send + Sync {
    /// Takes each committed entry, in order.
    fn committed(&self, entry: &Entry);

    /// Takes each snapshot when it is published.
    fn published(&self, snapshot: Snapshot);

    fn served(&self) -> Served;

    /// Ends every stream, now and in future.
    fn close(&self);

    /// Serves a stream from the holder of `key` for as long as that is an admitted mirror.
    async fn serve(self: Arc<Self>, source: Arc<dyn Source>, key: Fingerprint, stream: Stream);
}

/// What a node has sent to mirrors since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Served {
    pub snapshot_bytes: u64,
    /// Everything, snapshot pieces included.
    pub bytes: u64,
}

/// A replica, as its [`Subscriber`] sees it.
#[async_trait]
pub trait Source: Send + Sync {
    /// How the replica stands now, or `None` while it has no verified state or lacks the service
    /// key. It needs no leader. Called for every message, so it must be cheap.
    fn replica_status(&self) -> Option<ReplicaStatus>;

    /// The accounts' terms that the replica has in memory.
    async fn terms(&self) -> FullTerms;

    /// The newest snapshot on the replica's disk, which shares those `terms`. May block. Called only
    /// when the replica has published none lately.
    fn load_snapshot(&self, terms: &FullTerms) -> Option<Snapshot>;

    /// A piece of balances of one of this replica's snapshots.
    async fn balances_at(&self, past: Arc<Past>, chunk: u32) -> Option<Bytes>;

    /// Some blocks of transactions, from the one that holds `seqno`. May block. Called only for those
    /// from before the replica started.
    fn blocks_from(&self, seqno: Seqno) -> Option<Vec<Block>>;

    /// A commit point that covers every transaction acknowledged before this call.
    async fn confirm(&self) -> Result<Checkpoint, Refusal>;

    /// Answers a read that a mirror forwards on a caller's behalf.
    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal>;
}

/// What a replica is at one moment.
#[derive(Clone)]
pub struct ReplicaStatus {
    pub signer: Signer,
    /// As of the replica's commit point.
    pub directory: Arc<Directory>,
    /// The last seqno before the recovery that began this epoch, if one did.
    pub recovered_at: Option<Seqno>,
    /// A leader seeds only mirrors that no follower would take.
    pub leading: bool,
    /// Consensus needs the machine, as when the replica is catching up. Pieces wait meanwhile.
    pub strained: bool,
}

/// The state at a cut, with the receipt for its evidence.
pub struct Snapshot {
    /// Verifies against today's identity with no sidecar.
    pub receipt: Receipt,
    pub state: SnapshotState,
}

#[derive(Clone)]
pub enum SnapshotState {
    /// Its balances come from [`Source::balances_at`].
    Past(Arc<Past>),
    /// With balances of its own, as when it is loaded from the disk.
    Whole(Box<State>),
}
