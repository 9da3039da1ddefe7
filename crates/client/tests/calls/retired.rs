//! A node says nothing on a connection that was made under a certificate that it has retired.

use crate::stage::{Stage, impatient, payments, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_request_on_a_connection_of_the_retired_certificate_is_not_taken() {
    let stage = Stage::new(1).await;
    let bank = stage.bank("bank");
    bank.pay("gw", 1, &payments(1, 0)).await.unwrap();
    stage.recover();
    let paid = impatient(&bank).pay("gw", 2, &payments(1, 0)).await;
    assert!(paid.is_err());
    assert_eq!(stage.nodes[0].script.lock().seen, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_is_withheld_if_the_certificate_was_retired_while_it_was_made() {
    let stage = Stage::new(1).await;
    let (node, bank) = (&stage.nodes[0], stage.bank("bank"));
    bank.pay("gw", 1, &payments(1, 0)).await.unwrap();
    node.stalled.send_replace(Some("bank"));
    let paying = tokio::spawn(async move { impatient(&bank).pay("gw", 2, &payments(1, 0)).await });
    until(|| node.script.lock().seen.len() == 2).await;
    stage.recover();
    node.stalled.send_replace(None);
    assert!(paying.await.unwrap().is_err());
}
