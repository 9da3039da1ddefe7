//! A mirror's calls: to be introduced to the fleet, to confirm a commit point, to read history.
//!
//! It keeps one connection, and moves to the next node when that fails. Mirrors start at different
//! nodes, so the load is even. A reply made under another identity is never used.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::{Member, Principal};
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::wire::{self, Call, Introduction, Opening, Replied, Reply};
use crate::Refusal;
use crate::api::query::{Answer, Query};
use crate::peer::{CallError, Caller, Network, Stream};

/// A replica may first have to load a snapshot, and a first packet to it can take seconds.
const INTRODUCE_WITHIN: Duration = Duration::from_secs(6);
const CONFIRM_WITHIN: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
/// Nodes tried for a caller who is waiting.
const ATTEMPTS: usize = 3;

pub struct Uplink {
    network: Arc<dyn Network>,
    identity: Fingerprint,
    /// Spreads the fleet over the nodes.
    offset: usize,
    current: Mutex<Current>,
}

#[derive(Default)]
struct Current {
    caller: Option<Arc<Caller<Call, Replied>>>,
    failures: usize,
    last_failure: Option<Instant>,
}

/// Opens every stream as one for calls.
struct ForCalls(Arc<dyn Network>);

#[async_trait]
impl Network for ForCalls {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        wire::open(&*self.0, peer, Opening::Calls).await
    }
}

impl Uplink {
    pub fn new(network: Arc<dyn Network>, identity: Fingerprint, me: &Fingerprint) -> Self {
        let offset = usize::from(u16::from_be_bytes([me.0[30], me.0[31]]));
        Self {
            network: Arc::new(ForCalls(network)),
            identity,
            offset,
            current: Mutex::default(),
        }
    }

    /// Asks each of `peers` in turn, which may be replicas or mirrors, and says who answered.
    pub async fn introduce(
        &self,
        peers: &[Member],
        spki: Vec<u8>,
    ) -> Result<(Fingerprint, Introduction), Refusal> {
        match self
            .call(
                peers,
                peers.len(),
                &Call::Introduce { spki },
                INTRODUCE_WITHIN,
            )
            .await?
        {
            (from, Reply::Introduction(introduction)) if introduction.position.is_plausible() => {
                Ok((from, *introduction))
            }
            _ => {
                self.move_on();
                Err(unexpected())
            }
        }
    }

    /// A commit point that covers everything acknowledged before the call.
    pub async fn confirm(&self, replicas: &[Member]) -> Result<Seqno, Refusal> {
        match self
            .call(replicas, ATTEMPTS, &Call::Confirm, CONFIRM_WITHIN)
            .await?
        {
            (_, Reply::Confirmed(seqno)) => Ok(seqno),
            _ => Err(unexpected()),
        }
    }

    pub async fn query(
        &self,
        replicas: &[Member],
        caller: Principal,
        query: Query,
    ) -> Result<Answer, Refusal> {
        match self
            .call(
                replicas,
                ATTEMPTS,
                &Call::Query(caller, query),
                ANSWER_WITHIN,
            )
            .await?
        {
            (_, Reply::Answer(answer)) => Ok(answer),
            _ => Err(unexpected()),
        }
    }

    /// Makes the next call go to another node.
    pub fn move_on(&self) {
        let caller = self.current.lock().caller.clone();
        caller.inspect(|caller| self.give_up_on(caller));
    }

    async fn call(
        &self,
        nodes: &[Member],
        attempts: usize,
        call: &Call,
        patience: Duration,
    ) -> Result<(Fingerprint, Reply), Refusal> {
        let mut refusal =
            Refusal::catching_up("this mirror knows of no replica; list some under `peers`");
        for _ in 0..attempts.min(nodes.len()) {
            let caller = self.caller(nodes);
            let name = &caller.peer().name;
            let mut replied = caller.call(call, patience).await;
            // When a whole fleet starts, a path to the next node would be as slow to open.
            if matches!((call, &replied), (Call::Introduce { .. }, Err(CallError::NotSent(error))) if error.kind() == io::ErrorKind::TimedOut)
            {
                replied = caller.call(call, patience).await;
            }
            let answered = replied.is_ok();
            refusal = match replied {
                Ok(Ok((identity, reply))) if identity == self.identity => {
                    return Ok((caller.peer().key, reply));
                }
                Ok(Ok((identity, _))) => Refusal::recovering(format!(
                    "{name} serves identity {identity}, and this mirror was given {}; after a \
                     recovery, give it the new certificate",
                    self.identity
                )),
                Ok(Err(refusal)) => refusal,
                Err(error) => Refusal::catching_up(format!(
                    "{name} does not answer this mirror ({error}); check that it runs, and that the mirror is admitted"
                )),
            };
            if answered && !self.is_worth_moving(call, &refusal) {
                break;
            }
            self.give_up_on(&caller);
        }
        Err(refusal)
    }

    fn caller(&self, nodes: &[Member]) -> Arc<Caller<Call, Replied>> {
        let mut current = self.current.lock();
        let next = &nodes[(self.offset + current.failures) % nodes.len()];
        let kept = current
            .caller
            .take()
            .filter(|caller| nodes.contains(caller.peer()));
        let caller =
            kept.unwrap_or_else(|| Arc::new(Caller::new(self.network.clone(), next.clone())));
        current.caller.insert(caller).clone()
    }

    fn give_up_on(&self, caller: &Arc<Caller<Call, Replied>>) {
        let mut current = self.current.lock();
        if current
            .caller
            .take_if(|kept| Arc::ptr_eq(kept, caller))
            .is_some()
        {
            current.failures += 1;
            current.last_failure = Some(Instant::now());
        }
    }

    /// Whether to try another node after this refusal. In an election or a recovery none would
    /// answer, and a fleet that kept going round them would bury them in handshakes.
    fn is_worth_moving(&self, call: &Call, refusal: &Refusal) -> bool {
        let about_the_node = ["recovering", "catching_up", "no_leader"]
            .iter()
            .any(|code| refusal.is(code));
        let moved = self.current.lock().last_failure;
        let settled = moved.is_none_or(|at| at.elapsed() > CONFIRM_WITHIN);
        about_the_node && (settled || matches!(call, Call::Introduce { .. }))
    }
}

fn unexpected() -> Refusal {
    Refusal::catching_up("a peer's reply does not fit the call")
}
