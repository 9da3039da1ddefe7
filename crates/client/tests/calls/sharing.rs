//! Calls that share a request keep their own answers, errors and doubt.

use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, poll};
use kedge_client::wire::PaymentsRequest;
use kedge_client::{Client, Payment};
use kedge_protocol::Refusal;
use kedge_trust::Code;

use crate::stage::{Stage, impatient, payments, until};

const OTHERS: u64 = 100;

/// The seqnos, and whether an earlier attempt may have been applied.
type Call = BoxFuture<'static, Result<(Vec<u64>, bool), Code>>;

struct Scene {
    stage: Stage,
    bank: Client,
}

impl Scene {
    async fn new() -> Self {
        let stage = Stage::new(1).await;
        let bank = stage
            .connected(stage.bank("a"))
            .await
            .with_patience(Duration::MAX);
        Self { stage, bank }
    }

    fn spoil(&self, id: u64, refusals: &[Refusal]) {
        self.stage.nodes[0].script.lock().spoils = (id, refusals.into());
    }

    fn call(&self, ids: &[u64]) -> Call {
        call(&self.bank, by_id(ids), false)
    }

    /// Makes the calls at one instant, just after many others. No shared request has left when this
    /// returns.
    async fn together(&self, mut calls: Vec<Call>) -> Vec<Call> {
        let mut others = Vec::from_iter((OTHERS..OTHERS + 4).map(|id| self.call(&[id])));
        tokio::time::pause();
        for call in others.iter_mut().chain(&mut calls) {
            assert!(poll!(call).is_pending());
        }
        tokio::time::resume();
        calls
    }

    /// A busy machine can make any node seem silent, so an attempt may come again at any time.
    fn requests(&self) -> Vec<Vec<u64>> {
        let mut ids = self.stage.nodes[0].script.lock().ids.clone();
        ids.retain(|it| it[0] < OTHERS);
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}

fn by_id(ids: &[u64]) -> Vec<Payment> {
    let named = |id: &u64| Payment {
        id: Some(id.to_string().parse().unwrap()),
        ..payments(1, 0).remove(0)
    };
    ids.iter().map(named).collect()
}

fn call(bank: &Client, payments: Vec<Payment>, is_atomic: bool) -> Call {
    let bank = bank.clone();
    Box::pin(async move {
        let request = PaymentsRequest::by_id(&payments, is_atomic);
        let (results, doubt) = (bank.pay_telling_doubt(&request).await).map_err(|it| it.code())?;
        let seqnos = results.iter().map(|it| it.seqno.0);
        Ok((seqnos.collect(), doubt.is_some()))
    })
}

async fn seqnos(calls: Vec<Call>) -> Vec<Result<Vec<u64>, Code>> {
    join_all(calls.into_iter().map(|it| it.map(|it| Ok(it?.0)))).await
}

#[tokio::test]
async fn calls_that_fall_due_together_share_an_order_unless_they_are_atomic_or_invalid() {
    let scene = Scene::new().await;
    let mut invalid = by_id(&[7]);
    invalid[0].amount = 0;
    let calls = vec![
        scene.call(&[1]),
        call(&scene.bank, by_id(&[5, 6]), true),
        scene.call(&[2, 3]),
        call(&scene.bank, invalid, false),
        scene.call(&[4]),
    ];
    let (bad, own) = (Err(Code::BadRequest), |ids: &[u64]| Ok(ids.to_vec()));
    assert_eq!(
        seqnos(scene.together(calls).await).await,
        [own(&[1]), own(&[5, 6]), own(&[2, 3]), bad, own(&[4])]
    );
    assert_eq!(scene.requests(), [vec![1, 2, 3, 4], vec![5, 6]]);
}

#[tokio::test]
async fn a_refusal_goes_only_to_its_own_call_and_the_doubt_to_all() {
    let scene = Scene::new().await;
    scene.spoil(
        2,
        &[
            Refusal::outcome_unknown(),
            Refusal::new(Code::BadRequest, "no"),
        ],
    );
    let calls = vec![scene.call(&[1]), scene.call(&[2])];
    assert_eq!(
        join_all(scene.together(calls).await).await,
        [Ok((vec![1], true)), Err(Code::BadRequest)]
    );
}

#[tokio::test]
async fn an_id_that_cannot_be_looked_up_holds_up_only_its_own_call() {
    let scene = Scene::new().await;
    scene.spoil(2, &[Refusal::catching_up("it is unreadable")]);
    let calls = vec![scene.call(&[1]), scene.call(&[2]), scene.call(&[3])];
    let mut calls = scene.together(calls).await;
    let stuck = calls.remove(1);
    assert_eq!(seqnos(calls).await, [Ok(vec![1]), Ok(vec![3])]);
    scene.spoil(2, &[]);
    assert_eq!(seqnos(vec![stuck]).await, [Ok(vec![2])]);
}

#[tokio::test]
async fn a_dropped_call_is_in_no_later_attempt() {
    let scene = Scene::new().await;
    scene.spoil(2, &[Refusal::outcome_unknown()]);
    let calls = vec![scene.call(&[1]), scene.call(&[2]), scene.call(&[3])];
    let mut calls = scene.together(calls).await;
    calls.pop();
    until(|| !scene.requests().is_empty()).await;
    calls.pop();
    assert_eq!(join_all(calls).await, [Ok((vec![1], true))]);
    assert_eq!(scene.requests(), [vec![1], vec![1, 2]]);
}

#[tokio::test]
async fn a_call_does_not_run_out_of_anothers_patience() {
    let scene = Scene::new().await;
    let hasty = |id| call(&impatient(&scene.bank), by_id(&[id]), false);
    let calls = vec![hasty(2), hasty(3), scene.call(&[1])];
    scene.spoil(2, &[Refusal::outcome_unknown()]);
    let answers = seqnos(scene.together(calls).await).await;
    assert!(
        matches!(answers[..], [Err(_), Err(_), Ok(_)]),
        "{answers:?}"
    );
}
