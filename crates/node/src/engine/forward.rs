//! A follower's small requests, passed to the leader several at a time.
//!
//! What a call costs the leader hardly depends on what it holds. Only one key's requests share a
//! call, since its answer waits for the slowest, and the leader holds back a bank that floods it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_protocol::{Acknowledgement, Refusal, Submission};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Engine;

/// A request that weighs this much is worth a call by itself.
pub const SMALL_BYTES: usize = 16 << 10;
pub const WAITING: usize = 65_536;
const MOST_IN_A_CALL: usize = 1024;
/// The pause after each round of calls. A request that comes after a quiet spell does not wait.
const GAP: Duration = Duration::from_millis(1);

pub type Forwarded = (
    Submission,
    oneshot::Sender<Result<Acknowledgement, Refusal>>,
);

pub async fn run(engine: Arc<Engine>, mut waiting: mpsc::Receiver<Forwarded>) {
    let (mut round, mut calls) = (Vec::new(), JoinSet::new());
    while waiting.recv_many(&mut round, MOST_IN_A_CALL).await > 0 {
        let mut by_key = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (request, responder) in round.drain(..) {
            by_key
                .entry(request.key)
                .or_default()
                .extend([(request, responder)]);
        }
        for (requests, responders) in by_key.into_values() {
            let engine = engine.clone();
            calls.spawn(async move {
                let replies = engine.forward(requests).await;
                for (responder, reply) in responders.into_iter().zip(replies) {
                    let _ = responder.send(reply);
                }
            });
        }
        while calls.try_join_next().is_some() {}
        if waiting.len() < MOST_IN_A_CALL {
            sleep(GAP).await;
        }
    }
}
