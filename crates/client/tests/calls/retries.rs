use std::time::{Duration, Instant};

use kedge_client::Error;
use kedge_protocol::Refusal;
use tokio::time::timeout;

use crate::stage::{Stage, impatient, payments, until};

#[tokio::test]
async fn the_same_request_is_sent_until_it_has_a_definite_answer() {
    let stage = Stage::new(1).await;
    let refusals = [
        Refusal::no_leader(),
        Refusal::outcome_unknown(),
        Refusal::overloaded(),
    ];
    stage.nodes[0].script.lock().refusals = refusals.into();
    let mut channel = stage.bank("a").channel_after("gw", 4);
    assert_eq!(channel.pay(&payments(2, 0)).await.unwrap().len(), 2);
    assert_eq!(stage.nodes[0].script.lock().seen, [5; 4]);
    assert_eq!(channel.sequence(), 5);
}

#[tokio::test]
async fn a_request_in_doubt_holds_its_channel_and_a_refused_one_does_not() {
    let stage = Stage::new(1).await;
    let bank = stage.connected(stage.bank("a")).await;
    let mut channel = impatient(&bank).channel_after("gw", 0);
    // An earlier run may have sent the first request.
    stage.nodes[0].script.lock().refusals = [Refusal::no_leader()].into();
    assert!(matches!(
        channel.pay(&payments(1, 0)).await,
        Err(Error::OutcomeUnknown { .. })
    ));
    channel.resolve().await.unwrap();
    let refusals = [
        Refusal::no_leader(),
        Refusal::outcome_unknown(),
        Refusal::no_leader(),
    ];
    stage.nodes[0].script.lock().refusals = refusals.into();
    assert!(matches!(
        channel.pay(&payments(1, 0)).await,
        Err(Error::Unavailable { .. })
    ));
    assert!(matches!(
        channel.pay(&payments(2, 0)).await,
        Err(Error::OutcomeUnknown { .. })
    ));
    // That this attempt was not applied says nothing about the one before.
    assert!(matches!(
        channel.resolve().await,
        Err(Error::OutcomeUnknown { .. })
    ));
    assert!(matches!(
        channel.pay(&payments(3, 0)).await,
        Err(Error::Unresolved { sequence: 2 })
    ));
    assert_eq!(channel.resolve().await.unwrap().unwrap().len(), 2);
    assert_eq!(channel.pay(&payments(3, 0)).await.unwrap().len(), 3);
    assert_eq!(stage.nodes[0].script.lock().seen, [1, 1, 2, 2, 2, 2, 3]);
}

#[tokio::test]
async fn only_a_request_that_nobody_has_sent_before_is_said_not_to_be_applied() {
    let stage = Stage::new(1).await;
    let bank = stage.connected(stage.bank("a")).await;
    let (bank, one) = (impatient(&bank), payments(1, 0));
    stage.nodes[0].script.lock().refusals = vec![Refusal::no_leader(); 2].into();
    let repeat = bank.pay("gw", 1, &one).await;
    assert!(matches!(repeat, Err(Error::OutcomeUnknown { .. })));
    let new = bank.pay_new("gw", 1, &one).await;
    assert!(matches!(new, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn a_revocation_does_not_hide_that_an_earlier_attempt_may_have_paid() {
    let stage = Stage::new(1).await;
    let refusals = [
        Refusal::outcome_unknown(),
        Refusal::new(kedge_trust::Code::UnknownKey, "revoked"),
    ];
    stage.nodes[0].script.lock().refusals = refusals.into();
    let result = stage.bank("a").pay("gw", 1, &payments(1, 0)).await;
    assert!(
        matches!(result, Err(Error::OutcomeUnknown { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_request_stuck_at_a_deposed_leader_moves_to_the_new_one() {
    let stage = Stage::new(3).await;
    let [old, bystander, new] = &stage.nodes[..] else {
        unreachable!()
    };
    old.script.lock().leads = Some(1);
    old.stalled.send_replace(Some("a"));
    bystander.stalled.send_replace(Some("a"));
    let bank = stage.bank("a");
    // Until the bank knows the leader, it may pay at any node. It asks again only once it has heard.
    new.stalled.send_replace(Some("a"));
    new.script.lock().is_plain = true;
    tokio::select! {
        _ = bank.sequence("gw") => panic!("a stalled read has ended"),
        () = until(|| old.script.lock().statuses > 1) => {}
    }
    let paying = tokio::spawn(async move { bank.pay("gw", 1, &payments(1, 0)).await });
    until(|| !old.script.lock().seen.is_empty()).await;
    new.script.lock().seen.clear();
    new.script.lock().leads = Some(2);
    until(|| !new.script.lock().seen.is_empty()).await;
    new.stalled.send_replace(None);
    paying.await.unwrap().unwrap();
    assert_eq!(new.script.lock().seen, [1]);
}

/// A busy machine can only lengthen the stay.
#[tokio::test]
async fn a_new_clients_write_stays_at_a_follower_before_it_moves_to_the_leader() {
    let stage = Stage::new(2).await;
    for node in &stage.nodes {
        node.stalled.send_replace(Some("a"));
    }
    let (bank, began) = (stage.bank("a").with_patience(Duration::MAX), Instant::now());
    let paying = tokio::spawn(async move { bank.pay("gw", 1, &payments(1, 0)).await });
    let first = || (stage.nodes.iter()).position(|node| !node.script.lock().seen.is_empty());
    until(|| first().is_some()).await;
    let leader = &stage.nodes[1 - first().unwrap()];
    leader.script.lock().leads = Some(1);
    leader.stalled.send_replace(None);
    paying.await.unwrap().unwrap();
    assert!(began.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_batcher_outlasts_more_unknown_outcomes_than_it_has_channels() {
    let stage = Stage::new(1).await;
    let (bank, payment) = (stage.bank("a"), payments(1, 0).remove(0));
    stage.nodes[0].script.lock().is_plain = true;
    bank.sequence("gw").await.unwrap();
    let batcher = impatient(&bank).batcher("gw").await.unwrap();
    stage.nodes[0].script.lock().refusals = vec![Refusal::outcome_unknown(); 20].into();
    for _ in 0..20 {
        batcher.pay(payment.clone()).await.unwrap_err();
    }
    batcher.pay(payment).await.unwrap();
}

#[tokio::test]
async fn a_feed_with_endless_patience_outlasts_a_failure() {
    let stage = Stage::new(1).await;
    stage.hand_out(&Stage::new(0).await.recover());
    let mut feed = stage
        .bank("a")
        .with_patience(Duration::MAX)
        .feed(Default::default());
    assert!(timeout(Duration::from_secs(1), feed.next()).await.is_err());
}

/// A follower that a busy machine keeps silent is rightly left, so it may take several rounds.
#[tokio::test]
async fn a_slow_read_is_not_given_up_for_a_leader_that_has_refused_it() {
    for _ in 0..10 {
        let stage = Stage::new(2).await;
        let (leader, follower) = (&stage.nodes[0], &stage.nodes[1]);
        leader.script.lock().leads = Some(1);
        leader.script.lock().is_unable = true;
        follower.script.lock().is_plain = true;
        follower.stalled.send_replace(Some("a"));
        let bank = stage.bank("a").with_patience(Duration::MAX);
        let reading = tokio::spawn(async move { bank.sequence("gw").await });
        until(|| follower.script.lock().reads > 0).await;
        let asked = leader.script.lock().statuses;
        until(|| leader.script.lock().statuses > asked + 100).await;
        follower.stalled.send_replace(None);
        assert_eq!(reading.await.unwrap().unwrap(), 7);
        if leader.script.lock().reads > 0 && follower.script.lock().reads == 1 {
            return;
        }
    }
    panic!("the follower's read was given up each time");
}

#[tokio::test]
async fn a_read_that_may_be_held_leaves_a_deposed_leader_at_once() {
    let stage = Stage::new(2).await;
    let (old, new) = (&stage.nodes[0], &stage.nodes[1]);
    for node in [old, new] {
        node.script.lock().is_plain = true;
        node.stalled.send_replace(Some("a"));
    }
    old.script.lock().leads = Some(1);
    let bank = stage.bank("a").with_patience(Duration::MAX);
    tokio::select! {
        _ = bank.sequence("gw") => panic!("a stalled read has ended"),
        () = until(|| old.script.lock().statuses > 1) => {}
    }
    let before = old.script.lock().reads;
    let (path, hold) = ("/v1/channels/gw".parse().unwrap(), Duration::from_hours(1));
    let reading = tokio::spawn(async move { bank.read(&path, hold).await });
    until(|| old.script.lock().reads > before).await;
    new.script.lock().leads = Some(2);
    new.stalled.send_replace(None);
    until(|| reading.is_finished()).await;
    reading.await.unwrap().unwrap();
}
