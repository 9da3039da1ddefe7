//! Which checkpoints a client stores, and when it withholds the reply that came with one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_client::wire::SignedCheckpoint;
use kedge_client::{Client, Error};
use kedge_protocol::Refusal;
use kedge_trust::{
    Admission, Checkpoint, Code, Epoch, Fingerprint, Hash, LedgerId, Roster, Seqno, ServiceKey,
};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::stage::{Stage, impatient, payments};

fn at(seqno: u64) -> Checkpoint {
    Checkpoint {
        seqno: Seqno(seqno),
        root: Hash([7; 32]),
    }
}

/// A node that no roster lists, of a ledger that ends at seqno 9, and a bank that calls it.
async fn mirror() -> (Stage, Client) {
    let (stage, identity, ledger) = (
        Stage::new(1).await,
        ServiceKey::generate(),
        LedgerId::generate(),
    );
    let roster = Roster::after(None, ledger, identity.public().fingerprint(), Vec::new());
    stage.issue(&identity);
    stage.hand_out(identity.anchor_naming(&roster, None, Epoch(0)).pem());
    for node in &stage.nodes {
        node.script.lock().proves = Some(SignedCheckpoint {
            seqno: at(9).seqno,
            root: at(9).root,
            signed: at(9).sign(&identity, ledger, Epoch(0)).into(),
            proof: Vec::new(),
        });
    }
    stage.nodes[0].script.lock().admits = Some(Box::new(move |asked| asked.sign(&identity)));
    let bank = stage.bank("bank");
    (stage, bank)
}

fn read(stage: &Stage, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(stage.file(name)).unwrap()).unwrap()
}

#[tokio::test]
async fn a_mirrors_checkpoint_counts_only_as_the_service_signed_it() {
    let (stage, bank) = mirror().await;
    stage.nodes[0].script.lock().names = Some(at(1 << 40));
    bank.sequence("gw").await.unwrap();
    assert_eq!(
        read(&stage, "service.pem.state.seen")["checkpoint"],
        json!(at(9))
    );
    drop(bank);
    assert_eq!(
        read(&stage, "service.pem.state")["checkpoint"],
        json!(at(9))
    );
}

/// How many proofs from before its first checkpoint a new folder asks for, if one is refused so.
async fn first_proofs_after(refusal: Refusal) -> usize {
    let (stage, bank) = mirror().await;
    let script = &stage.nodes[0].script;
    script.lock().proof_refusals = [refusal].into();
    script.lock().names = Some(at(9));
    script.lock().offers = Some(at(9));
    bank.sequence("gw").await.unwrap();
    let asked = &script.lock().proofs_from;
    asked.iter().filter(|from| **from < Seqno(9)).count()
}

#[tokio::test]
async fn a_new_folder_asks_again_for_the_roots_that_would_date_a_loss() {
    assert!(first_proofs_after(Refusal::overloaded()).await > 2);
    let unread = Refusal::new(Code::HistoryUnread, "the archive is away");
    assert_eq!(first_proofs_after(unread).await, 2);
}

#[tokio::test]
async fn a_reply_is_withheld_if_another_process_has_moved_on() {
    let stage = Stage::new(1).await;
    let bank = stage.bank("bank");
    stage.nodes[0].script.lock().names = Some(at(8));
    bank.pay("gw", 1, &payments(1, 0)).await.unwrap();
    let mut record = read(&stage, "service.pem.state.seen");
    record["identity"] = "ab".repeat(32).into();
    std::fs::write(stage.file("service.pem.state.seen"), record.to_string()).unwrap();
    stage.nodes[0].script.lock().names = Some(at(9));
    let paid = impatient(&bank).pay("gw", 2, &payments(1, 0)).await;
    assert!(
        matches!(paid, Err(Error::OutcomeUnknown { .. })),
        "{paid:?}"
    );
}

#[tokio::test]
async fn a_mirror_that_says_settled_is_not_believed() {
    let (stage, bank) = mirror().await;
    let bank = stage.connected(bank).await;
    let paid = impatient(&bank).pay("gw", 1, &payments(1, 0)).await;
    assert_eq!(stage.nodes[0].script.lock().seen, [1]);
    assert!(
        matches!(paid, Err(Error::OutcomeUnknown { .. })),
        "{paid:?}"
    );
}

#[tokio::test]
async fn a_mirrors_refusal_of_a_write_is_not_believed() {
    let (stage, bank) = mirror().await;
    let bank = stage.connected(bank).await;
    stage.nodes[0].script.lock().refusals = [Refusal::new(Code::SequenceConflict, "forged")].into();
    let paid = impatient(&bank).pay_new("gw", 1, &payments(1, 0)).await;
    assert!(matches!(paid, Err(Error::Unavailable { .. })), "{paid:?}");
}

#[tokio::test]
async fn a_mirror_is_read_only_on_the_services_fresh_word_for_its_key() {
    let (stage, bank) = mirror().await;
    let script = &stage.nodes[0].script;
    let sign = Arc::new(Mutex::new(script.lock().admits.take().unwrap()));
    script.lock().is_plain = true;
    let answer_with = |forge: fn(Admission, &dyn Fn(Admission) -> Bytes) -> Bytes| {
        let sign = sign.clone();
        script.lock().admits = Some(Box::new(move |asked| forge(asked, &**sign.lock())));
    };
    let is_unread = async || {
        let read = bank
            .with_patience(Duration::from_secs(1))
            .sequence("gw")
            .await;
        matches!(read, Err(Error::Unavailable { .. }))
    };
    assert!(is_unread().await, "no word");
    answer_with(|asked, sign| {
        sign(Admission {
            challenge: Hash([0; 32]),
            ..asked
        })
    });
    assert!(is_unread().await, "an old word");
    answer_with(|asked, sign| {
        sign(Admission {
            mirror: Fingerprint([0; 32]),
            ..asked
        })
    });
    assert!(is_unread().await, "another mirror's");
    answer_with(|asked, _| asked.sign(&ServiceKey::generate()));
    assert!(is_unread().await, "another service's");
    answer_with(|asked, sign| sign(asked));
    bank.sequence("gw").await.unwrap();
}
