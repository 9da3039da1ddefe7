//! A holder of every retired key gets no false snapshot, segment, receipt or link accepted.

use std::fs;

use kedge_store::{Entry, Log, Tail, snapshot};
use kedge_trust::{BlockHeader, Endorsement, Epoch, Link, leaf};

use super::forger::{Forgery, SegmentParts};
use super::history::*;

/// The true links from the forged epoch to the anchor.
fn true_chain(history: &History, forgery: &Forgery) -> Vec<Link> {
    read_sidecar(&history.disk().path(&snapshot::name(forgery.truth.last()))).links
}

#[test]
fn a_false_snapshot_is_rejected_with_no_chain_the_true_one_or_a_false_one() {
    let history = History::small();
    let mut forgery = Forgery::of(&history);
    let truth = true_chain(&history, &forgery);
    let forged = forgery.chain(&history, &truth);
    history.snapshots().iter().for_each(remove);
    let snapshot = forgery.publish(&history);

    // The forgery is flawless under the retired identities themselves.
    fs::write(
        sidecar_of(&snapshot),
        forgery.sidecar(forged[..1].to_vec()).to_bytes(),
    )
    .unwrap();
    let retired = history.certificate(forged[0].claims().epoch.0);
    crate::harness::kedge("verify")
        .with("--identity", retired)
        .arg(&snapshot)
        .ok();

    let short = forged[..forged.len() - 1].to_vec();
    for (links, code) in [
        (Vec::new(), "not_endorsed"),
        (short, "not_endorsed"),
        (truth, "not_endorsed"),
        (forged, "chain_forged"),
    ] {
        fs::write(sidecar_of(&snapshot), forgery.sidecar(links).to_bytes()).unwrap();
        assert_replayed(&history.rehearse(), &[code]);
        assert_eq!(history.verify(&snapshot).refused().code, code);
    }
    assert_eq!(rejections(&history.run("sidecars").ok()), ["not_endorsed"]);
    remove(history.file_of(&history.segments()[0]));
    // With no way to replay, the true state comes from the slices, and still not from the forgery.
    let refusal = history.run("rehearse --full-replay").refused();
    assert_eq!(refusal.code, "ledger_damaged");
    assert_eq!(history.rehearse()["path"], "slices");
}

#[test]
fn a_false_state_under_the_true_receipt_is_rejected() {
    let history = History::small();
    let mut forgery = Forgery::of(&history);
    let (disk, name) = (history.disk(), snapshot::name(forgery.truth.last()));
    let receipt = snapshot::SnapshotFile::read(&disk, &name).unwrap().receipt;
    history.snapshots().iter().for_each(remove);
    let snapshot = forgery.publish(&history);
    let packing = snapshot::SnapshotFile::read(&disk, &name).unwrap().packing;
    fs::write(
        &snapshot,
        snapshot::SnapshotFile { receipt, packing }.encode(),
    )
    .unwrap();
    assert_replayed(&history.rehearse(), &["snapshot_damaged"]);
}

#[test]
fn a_false_receipt_neither_verifies_nor_is_found_in_the_ledger() {
    let history = History::small();
    let forgery = Forgery::of(&history);
    let (receipt, chain) = (history.path("false.receipt"), history.path("false.chain"));
    fs::write(&receipt, forgery.receipt.to_bytes()).unwrap();
    assert_eq!(history.verify(&receipt).refused().code, "not_endorsed");
    let truth = true_chain(&history, &forgery);
    for (links, code) in [
        (forgery.chain(&history, &truth), "chain_forged"),
        (truth, "not_endorsed"),
    ] {
        fs::write(&chain, forgery.sidecar(links).to_bytes()).unwrap();
        assert_eq!(
            history
                .verify(&receipt)
                .with("--chain", &chain)
                .refused()
                .code,
            code
        );
    }
    let refusal = history
        .run("rehearse")
        .with("--receipts", &receipt)
        .refused();
    assert_eq!(refusal.code, "receipt_not_in_ledger");
}

#[test]
fn a_false_segment_is_ignored_beside_the_true_one_and_refused_in_its_place() {
    with_each_false_segment(History::small_in_format_1(), |history| {
        assert_eq!(history.run("rehearse").refused().code, "ledger_damaged");
    });
}

/// Runs `check` with a true segment gone, and with each forgery in its place. A full replay and an
/// audit must refuse them all.
fn with_each_false_segment(history: History, check: impl Fn(&History)) {
    let forgery = Forgery::of(&history);
    history.keep_only_snapshot(0);
    forgery.cut.write_copy(&history.disk()).unwrap();
    let commands = ["rehearse", "rehearse --full-replay", "audit"];
    commands
        .iter()
        .for_each(|command| drop(history.same_state(history.run(command))));

    let summary = forgery.truth.summary().clone();
    let forgeries: [&dyn Fn(); 3] = [
        &|| remove(history.file_of(&forgery.truth)),
        &|| forgery.segment().replace(&history, &forgery.truth),
        &|| {
            let mut parts = forgery.segment();
            parts.summary = summary.clone();
            parts.replace(&history, &forgery.truth);
        },
    ];
    for forge in forgeries {
        forge();
        check(&history);
        for command in &commands[1..] {
            assert_eq!(history.run(command).refused().code, "ledger_damaged");
        }
    }
}

#[test]
fn a_false_segment_that_slices_lead_past_changes_nothing_and_fails_the_audit() {
    with_each_false_segment(History::small(), |history| {
        assert!(!warned(&history.rehearse(), "history_unread").is_empty());
    });
}

#[test]
fn a_false_delta_is_not_applied_even_with_false_evidence_for_it() {
    false_delta_is_not_applied(History::small_in_format_1());
}

#[test]
fn a_false_delta_is_not_applied_in_format_2_once_the_slices_are_lost() {
    false_delta_is_not_applied(History::small_without_slices());
}

fn false_delta_is_not_applied(history: History) {
    let forgery = Forgery::of(&history);
    history.keep_only_snapshot(0);
    let mut parts = SegmentParts::read(&history, &forgery.truth);
    parts.delta = forgery.segment().delta;
    parts.replace(&history, &forgery.truth);
    assert_eq!(history.rehearse()["segments_executed"], 1);

    let next = history
        .segments()
        .into_iter()
        .find(|next| next.first() == forgery.truth.last().next())
        .unwrap();
    let mut parts = SegmentParts::read(&history, &next);
    let record = &mut parts.summary.evidence[0];
    record.leaf = [
        &record.leaf[..leaf::HEADER_LEN],
        &forgery.cut.evidence.encode(),
    ]
    .concat()
    .into();
    parts.replace(&history, &next);
    assert_eq!(history.rehearse()["segments_executed"], 1);
    assert_eq!(history.run("audit").refused().code, "ledger_damaged");
}

#[test]
fn a_false_link_in_the_ledger_is_never_collected() {
    let (history, _) = with_false_links(History::small_in_format_1());
    assert_replayed(&history.rehearse(), &["not_endorsed"]);
}

#[test]
fn a_false_link_in_format_2_is_never_collected() {
    let (history, truth) = with_false_links(History::small());
    history.rehearse();
    history.run("sidecars").ok();
    let oldest = &history.snapshots()[0];
    assert!(!sidecar_of(oldest).exists() || read_sidecar(oldest).links == truth);
}

/// Falsifies one epoch's link, removes the sidecars, and gives the links that the oldest held.
fn with_false_links(history: History) -> (History, Vec<Link>) {
    let oldest = history.keep_only_snapshot(0);
    let key = history.signer(Epoch(3)).key;
    for segment in history
        .segments()
        .iter()
        .filter(|segment| segment.head().epoch == Epoch(3))
    {
        let mut parts = SegmentParts::read(&history, segment);
        let link = parts.summary.head.link.as_mut().unwrap();
        *link = Link::sign(
            &Endorsement {
                root: segment.root(),
                ..*link.claims()
            },
            &key,
        );
        parts.replace(&history, segment);
    }
    assert_used(&history.rehearse(), &oldest, "sidecar");
    let truth = read_sidecar(&oldest).links;
    history.remove_sidecars();
    assert_eq!(history.run("audit").refused().code, "ledger_damaged");
    (history, truth)
}

#[test]
fn a_tail_that_a_retired_key_signed_is_refused() {
    let history = History::small();
    let tail = Tail::read(&history.disk(), &history.anchor().fingerprint())
        .unwrap()
        .unwrap();
    let mut entries: Vec<Entry> = tail.entries().cloned().collect();
    let block = entries.last_mut().unwrap().block_mut().unwrap();
    block.signature = BlockHeader::peek(&block.signature)
        .unwrap()
        .sign(&history.signer(Epoch(5)).key);
    Log::create(std::sync::Arc::new(history.disk()), tail.head().clone())
        .unwrap()
        .append(&entries)
        .unwrap();
    let refusal = history.run("rehearse").refused();
    assert!(
        refusal.message.contains("signature is invalid"),
        "{refusal:?}"
    );
}
