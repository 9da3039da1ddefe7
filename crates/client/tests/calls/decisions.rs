//! A person's decision to accept a loss, made while a node is being checked.

use std::sync::Arc;

use kedge_client::Error;
use kedge_client::wire::SignedCheckpoint;
use kedge_trust::{Checkpoint, Epoch, Hash, LedgerId, Lineage, Roster, Seqno, ServiceKey};

use crate::stage::{Stage, until};

/// The bank has seen seqno 9, and the service is rolled back to seqno 5.
async fn accept_during_a_check(is_by_another_process: bool) {
    let stage = Stage::new(1).await;
    let (node, identity, ledger) = (
        &stage.nodes[0],
        Arc::new(ServiceKey::generate()),
        LedgerId::generate(),
    );
    let roster = Roster::after(None, ledger, identity.public().fingerprint(), Vec::new());
    let anchor = identity.anchor_naming(&roster, None, Epoch(0));
    let end_at = |seqno| {
        let (seqno, root) = (Seqno(seqno), Hash([7; 32]));
        let end = Checkpoint { seqno, root };
        let mut script = node.script.lock();
        script.names = Some(end);
        script.proves = Some(SignedCheckpoint {
            seqno,
            root,
            signed: end.sign(&identity, ledger, Epoch(0)).into(),
            proof: Vec::new(),
        });
    };
    stage.issue(&identity);
    let key = identity.clone();
    node.script.lock().admits = Some(Box::new(move |asked| asked.sign(&key)));
    stage.hand_out(anchor.pem());
    node.script.lock().lineage = Some(Lineage {
        certificate: anchor.pem().into(),
        ..Lineage::default()
    });
    end_at(9);
    let first = stage.bank("first");
    first.sequence("gw").await.unwrap();
    drop(first);
    end_at(5);
    let person = stage.bank("person");
    let halted = person.catch_up().await;
    assert!(matches!(halted, Err(Error::Halted(_))), "{halted:?}");

    let bank = stage.bank("bank");
    node.stalled.send_replace(Some("bank"));
    let checking = bank.clone();
    let checking = tokio::spawn(async move { checking.catch_up().await });
    until(|| node.stalled.receiver_count() > 0).await;
    let decider = if is_by_another_process { person } else { bank };
    assert!(decider.accept(anchor.fingerprint()).await.unwrap());
    node.stalled.send_replace(None);
    checking.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_check_does_not_halt_over_a_loss_that_was_accepted_meanwhile() {
    accept_during_a_check(false).await;
}

#[tokio::test]
async fn nor_if_another_process_accepted_it() {
    accept_during_a_check(true).await;
}
