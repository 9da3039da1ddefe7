//! Receipts that banks hand in show whether a ledger is complete.

use std::fs;
use std::path::{Path, PathBuf};

use kedge_store::snapshot::SnapshotFile;
use kedge_store::{HighWaterMark, SegmentFile, Tail};

use super::history::{History, edit, flip, remove, sidecar_of};
use crate::harness::kedge;

/// Saves the receipt that a snapshot carries as a file of its own.
fn receipt_of(snapshot: &Path) -> PathBuf {
    let file = SnapshotFile::decode("snapshot", fs::read(snapshot).unwrap().into()).unwrap();
    let path = snapshot.with_extension("receipt");
    fs::write(&path, file.receipt.to_bytes()).unwrap();
    path
}

#[test]
fn receipts_of_every_epoch_verify_with_their_chains_and_are_found_in_the_ledger() {
    let history = History::small();
    let mut rehearse = history.run("rehearse").arg("--receipts");
    for snapshot in history.snapshots() {
        let receipt = receipt_of(&snapshot);
        let proved = history
            .verify(&receipt)
            .with("--chain", sidecar_of(&snapshot))
            .ok();
        assert_eq!(proved["transaction"]["kind"], "evidence");
        rehearse = rehearse.arg(receipt);
    }
    history.same_state(rehearse);
}

#[test]
fn a_newer_receipt_makes_a_rolled_back_ledger_refuse_and_say_how_much_is_missing() {
    let history = History::synth("--size 1MB --snapshot-every 400");
    let (disk, newest) = (history.disk(), history.snapshots().pop().unwrap());
    let receipt = receipt_of(&newest);
    let size = kedge_trust::Receipt::from_bytes(&fs::read(&receipt).unwrap())
        .unwrap()
        .size();

    // The directory as it was while its third segment was still open.
    let third = history.segments().remove(2);
    edit(&history.file_of(&third), |bytes| {
        bytes.truncate(third.body().end as usize)
    });
    let later = SegmentFile::list(&disk).unwrap().split_off(3);
    later
        .iter()
        .for_each(|file| remove(disk.path(&file.name.to_string())));
    fs::rename(
        history.file_of(&third),
        disk.path(&third.head().open_name().to_string()),
    )
    .unwrap();
    remove(disk.path(HighWaterMark::FILE));
    history.snapshots()[2..].iter().for_each(remove);
    let end = Tail::read(&disk, &history.anchor().fingerprint())
        .unwrap()
        .unwrap()
        .last_seqno();
    assert_eq!(history.run("rehearse").ok()["seqno"], end.0);

    let refusal = history
        .run("rehearse")
        .with("--receipts", &receipt)
        .refused();
    assert_eq!(refusal.code, "receipt_not_in_ledger");
    assert!(
        refusal
            .message
            .contains(&format!("{} transactions are missing", size.0 - end.0)),
        "{refusal:?}"
    );
}

#[test]
fn a_damaged_receipt_is_named_and_never_passed_over() {
    let history = History::small();
    let receipt = receipt_of(&history.snapshots()[0]);
    flip(&receipt, fs::metadata(&receipt).unwrap().len() - 1);
    assert_eq!(history.verify(&receipt).refused().code, "receipt_invalid");
    assert_eq!(
        history
            .run("rehearse")
            .with("--receipts", &receipt)
            .refused()
            .code,
        "receipt_invalid"
    );
}

#[test]
fn verify_gives_the_verdict_that_each_golden_file_is_due() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../trust/tests/golden");
    let cases: Vec<serde_json::Value> =
        serde_json::from_slice(&fs::read(golden.join("verdicts.json")).unwrap()).unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let file = |field: &str| case[field].as_str().map(|name| golden.join(name));
        let mut verify = kedge("verify")
            .with("--identity", file("identity").unwrap())
            .arg(file("receipt").unwrap());
        if let Some(chain) = file("chain") {
            verify = verify.with("--chain", chain);
        }
        match verify.result() {
            Ok(proved) => assert_eq!(
                (&proved["seqno"], &"ok".into()),
                (&case["seqno"], &case["verdict"]),
                "{case}"
            ),
            Err(refusal) => assert_eq!(refusal.code, case["verdict"], "{case}: {refusal:?}"),
        }
    }
}
