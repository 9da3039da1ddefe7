use futures::future::join_all;

use crate::stage::{Stage, impatient, payments, until};

/// Requests of 8.6 MB, of which one bank's half of the node's 256 MiB holds this many.
const FITTING: usize = 15;

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_floods_a_stalled_service_is_refused_and_the_others_are_not() {
    let stage = Stage::new(1).await;
    let (node, greedy, modest) = (&stage.nodes[0], stage.bank("greedy"), stage.bank("modest"));
    node.stalled.send_replace(Some("greedy"));
    let large = payments(8192, 1000);
    let flood = (0..FITTING).map(|_| {
        let (greedy, large) = (greedy.clone(), large.clone());
        tokio::spawn(async move { greedy.pay("gw", 1, &large).await })
    });
    let flood: Vec<_> = flood.collect();
    until(|| node.script.lock().seen.len() == FITTING).await;

    let refusal = impatient(&greedy).pay("gw", 1, &large).await.unwrap_err();
    assert!(refusal.to_string().contains("overloaded"), "{refusal}");
    assert_eq!(node.script.lock().seen.len(), FITTING);
    modest.pay("gw", 1, &large).await.unwrap();

    node.stalled.send_replace(None);
    assert!(
        join_all(flood)
            .await
            .into_iter()
            .all(|paid| paid.unwrap().is_ok())
    );
    greedy.pay("gw", 2, &large).await.unwrap();
}
