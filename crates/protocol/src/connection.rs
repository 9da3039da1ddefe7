//! Calling replicas, with typed replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::{CallError, Dialer, Network, Version};
use kedge_store::ReplicaId;
use kedge_trust::Code;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{Call, Reply, TypedCall};
use crate::Refusal;

/// One connection to one replica. A call that it never saw fails with `unreachable`, and one that
/// it may have seen with `no_reply`.
pub struct Connection(Dialer<Call, Reply>);

impl Connection {
    pub fn new(network: Arc<dyn Network>, peer: Member) -> Self {
        Self(Dialer::new(network, peer))
    }

    pub fn peer(&self) -> &Member {
        self.0.peer()
    }

    pub fn id(&self) -> ReplicaId {
        ReplicaId::of(&self.peer().key)
    }

    /// What the peer speaks, once there is a connection.
    pub async fn version(&self) -> Result<Version, Refusal> {
        received(&self.peer().name, self.0.version().await.map(Ok))
    }

    /// Begins to connect, so that the first call need not wait.
    pub fn warm(&self) {
        self.0.warm();
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        call: &TypedCall<T>,
        idle_timeout: Duration,
    ) -> Result<T, Refusal> {
        open(&self.peer().name, self.0.call(&call.0, idle_timeout).await)
    }

    /// The same for a call of any type, whose reply is left for the caller to decode.
    pub async fn ask_encoded(&self, call: &Call, idle_timeout: Duration) -> Reply {
        received(&self.peer().name, self.0.call(call, idle_timeout).await)
    }

    /// See [`Network::call_in_place`].
    pub fn ask_in_place<T: DeserializeOwned>(
        &self,
        call: &TypedCall<T>,
    ) -> Option<Result<T, Refusal>> {
        Some(open(&self.peer().name, self.0.call_in_place(&call.0)?))
    }

    /// Queues a call behind those sent before it, and returns the wait for its reply.
    pub async fn send<T: DeserializeOwned>(
        &self,
        call: &TypedCall<T>,
        idle_timeout: Duration,
    ) -> impl Future<Output = Result<T, Refusal>> + use<T> {
        let (sent, name) = (self.0.send(&call.0).await, self.peer().name.clone());
        async move { open(&name, async { sent?.reply(idle_timeout).await }.await) }
    }
}

/// Makes `call` with enough padding to need a link's largest packets, as a block does. It has a
/// connection of its own, since one that loses those carries nothing more.
pub async fn ask_in_bulk<T: DeserializeOwned>(
    network: Arc<dyn Network>,
    peer: &Member,
    call: &TypedCall<T>,
    idle_timeout: Duration,
) -> Result<T, Refusal> {
    // A node ignores what follows a call in its frame.
    let padded = (&call.0, bytes::Bytes::from_static(&[0; 64 << 10]));
    let dialer = Dialer::new(network, peer.clone());
    open(&peer.name, dialer.call(&padded, idle_timeout).await)
}

fn received<T>(name: &str, reply: Result<Result<T, Refusal>, CallError>) -> Result<T, Refusal> {
    reply.map_err(|error| {
        let code = if matches!(error, CallError::NotSent(_)) {
            Code::Unreachable
        } else {
            Code::NoReply
        };
        Refusal::new(code, format!("{name}: {error}"))
    })?
}

fn open<T: DeserializeOwned>(name: &str, reply: Result<Reply, CallError>) -> Result<T, Refusal> {
    postcard::from_bytes(&received(name, reply)?).map_err(|error| {
        Refusal::new(
            Code::NoReply,
            format!("{name} sent a malformed reply: {error}"),
        )
    })
}

/// A [`Connection`] to each replica, made on first use.
pub struct Connections {
    network: Arc<dyn Network>,
    open: Mutex<BTreeMap<ReplicaId, Arc<Connection>>>,
}

impl Connections {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            open: Mutex::default(),
        }
    }

    pub fn to(&self, peer: &Member) -> Arc<Connection> {
        let mut open = self.open.lock();
        let id = ReplicaId::of(&peer.key);
        if let Some(connection) = open.get(&id).filter(|connection| connection.peer() == peer) {
            return connection.clone();
        }
        let connection = Arc::new(Connection::new(self.network.clone(), peer.clone()));
        open.insert(id, connection.clone());
        connection
    }
}
