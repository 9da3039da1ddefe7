//! Answers the requests that change nothing, such as repeats and conflicts, without a block.
//!
//! With a block for each: a gateway repeats one request all night; the segment never closes, since
//! it gains no transaction; and every replica holds millions of empty blocks in memory.
//!
//! Such an answer is a read of the leader's state at the end of its log. So it waits as a read does.

use std::sync::Arc;

use futures::future::join_all;
use kedge_books::Reply;
use kedge_local::machine::Responder;
use kedge_protocol::{Acknowledgement, Refusal};
use kedge_store::EntryId;

use super::Engine;

/// Sends `replies`, which were worked out from the log up to `tip`, once they are known to hold.
pub fn answer(engine: Arc<Engine>, tip: EntryId, mut replies: Vec<(Responder, Reply)>) {
    tokio::spawn(async move {
        let given_up = join_all(replies.iter_mut().map(|(responder, _)| responder.closed()));
        let holds = tokio::select! {
            biased;
            _ = engine.core.ended() => false,
            holds = is_current(&engine, tip) => holds,
            _ = given_up => return,
        };
        let checkpoint = (engine.core.machine.read().await.executor.committed()).checkpoint();
        for (responder, reply) in replies {
            let answer = holds.then_some((Acknowledgement { reply, checkpoint }, tip));
            let _ = responder.send(answer.ok_or_else(Refusal::no_leader));
        }
    });
}

/// Whether `tip` is released, and its leader still led after the call. A deposed leader would
/// otherwise call a request out of turn when its successor has taken the one before.
pub async fn is_current(engine: &Engine, tip: EntryId) -> bool {
    let confirmed = engine.commit_points.call().await;
    if !confirmed.is_ok_and(|point| point.entry.term == tip.term) {
        return false;
    }
    let mut applied = engine.core.applied.subscribe();
    let reached = applied.wait_for(|it| it.entry >= Some(tip)).await;
    reached.is_ok_and(|it| it.entry.is_some_and(|entry| entry.term == tip.term))
}
