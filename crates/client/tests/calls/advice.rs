//! A caller who does what an error says pays once: under one number of one channel.

use std::sync::Arc;

use kedge_client::{Batcher, Error, Pending};
use kedge_protocol::Refusal;
use kedge_trust::Code;

use crate::stage::{Stage, impatient, payments};

/// A batcher that makes one attempt at each request, and whose next requests get `refusals`.
async fn batcher(refusals: impl IntoIterator<Item = Refusal>) -> (Stage, Batcher) {
    let stage = Stage::new(1).await;
    let bank = stage.connected(stage.bank("a")).await;
    stage.nodes[0].script.lock().is_plain = true;
    let batcher = impatient(&bank).batcher("gw").await.unwrap();
    stage.nodes[0].script.lock().refusals = refusals.into_iter().collect();
    (stage, batcher)
}

async fn refusal(batcher: &Batcher) -> Arc<Error> {
    batcher.pay(payments(1, 0).remove(0)).await.unwrap_err()
}

fn pending(error: &Error) -> &Pending {
    let words = error.to_string();
    assert!(
        !words.contains("same request") && !words.contains("nothing was"),
        "{words}"
    );
    match error {
        Error::Pending(pending) => pending,
        other => panic!("it is not kept: {other}"),
    }
}

#[tokio::test]
async fn a_batched_payment_stays_pending_until_its_own_request_is_answered() {
    let revoked = Refusal::new(Code::UnknownKey, "revoked");
    let (stage, batcher) =
        batcher([Refusal::outcome_unknown(), Refusal::no_leader(), revoked]).await;
    let mut error = refusal(&batcher).await;
    for _ in 0..2 {
        error = pending(&error).resolve().await.unwrap_err();
    }
    for _ in 0..2 {
        assert_eq!(pending(&error).resolve().await.unwrap().sequence, 8);
    }
    assert_eq!(stage.nodes[0].script.lock().seen, [8; 4]);
}

#[tokio::test]
async fn callers_that_resolve_together_share_one_failed_try() {
    let (stage, batcher) = batcher(vec![Refusal::outcome_unknown(); 2]).await;
    let error = refusal(&batcher).await;
    let all = futures::future::join_all((0..100).map(|_| pending(&error).resolve())).await;
    assert!(all.iter().all(Result::is_err));
    assert_eq!(pending(&error).resolve().await.unwrap().sequence, 8);
    assert_eq!(stage.nodes[0].script.lock().seen, [8; 3]);
}

#[tokio::test]
async fn a_later_payment_neither_takes_a_pending_ones_number_nor_shares_its_doubt() {
    let (stage, batcher) = batcher(vec![Refusal::outcome_unknown(); 2]).await;
    let (first, second) = (refusal(&batcher).await, refusal(&batcher).await);
    assert!(matches!(*second, Error::Unavailable { .. }), "{second}");
    let again = batcher.pay(payments(1, 0).remove(0)).await;
    assert_eq!(again.unwrap().sequence, 9);
    assert_eq!(pending(&first).resolve().await.unwrap().sequence, 8);
    assert_eq!(stage.nodes[0].script.lock().seen, [8, 8, 8, 9]);
}

/// As when a recovery has lost the channel's last requests.
#[tokio::test]
async fn a_pending_payment_whose_number_is_refused_frees_its_channel() {
    let conflict = Refusal::new(Code::SequenceConflict, "it stands elsewhere");
    let (_stage, batcher) = batcher([Refusal::outcome_unknown(), conflict]).await;
    let error = refusal(&batcher).await;
    let refused = pending(&error).resolve().await.unwrap_err();
    assert_eq!(refused.code(), Code::SequenceConflict);
    batcher.pay(payments(1, 0).remove(0)).await.unwrap();
}

#[tokio::test]
async fn a_request_whose_body_came_too_slowly_is_sent_again() {
    let stage = Stage::new(1).await;
    stage.nodes[0].script.lock().refusals = [Refusal::new(Code::BodyTooSlow, "slow")].into();
    stage.bank("a").pay("gw", 1, &payments(1, 0)).await.unwrap();
}
