use kedge_books::{Change, Precondition, Principal, TurnedBack};
use kedge_client::{Client, Error};
use kedge_protocol::Refusal;

use crate::stage::Stage;

const CHANGE: [Change; 1] = [Change::SnapshotEvery(1000)];

fn operator(stage: &Stage) -> Client {
    let client = stage.bank("operator");
    for role in stage.nodes[0].script.lock().keys.values_mut() {
        *role = Principal::Operator;
    }
    client
}

fn given() -> [Precondition; 2] {
    ["1.2.3.4", "1.2.9.8"].map(|text| text.parse().unwrap())
}

#[tokio::test]
async fn a_change_carries_the_precondition_that_it_was_last_given() {
    let (stage, [first, second]) = (Stage::new(1).await, given());
    let (client, node) = (operator(&stage), &stage.nodes[0]);
    node.script.lock().turns_back =
        [TurnedBack::Stale(first), TurnedBack::Overtaken(second)].into();
    client.change(&CHANGE).await.unwrap();
    let sent = std::mem::take(&mut node.script.lock().preconditions);
    assert_eq!(sent, [Precondition::NEW, first, second].map(Some));
}

#[tokio::test]
async fn a_change_in_doubt_is_not_made_again_once_it_is_overtaken() {
    let (stage, [first, second]) = (Stage::new(1).await, given());
    let (client, node) = (operator(&stage), &stage.nodes[0]);
    node.script.lock().refusals = [Refusal::outcome_unknown()].into();
    node.script.lock().turns_back =
        [TurnedBack::Stale(first), TurnedBack::Overtaken(second)].into();
    let outcome = client.change(&CHANGE).await;
    assert!(matches!(outcome, Err(Error::OutcomeUnknown { .. })));
    assert_eq!(node.script.lock().preconditions.len(), 3);
}
