//! The notes that keep an old service shut, as release 0.4.0 wrote them. A later release that
//! misread one would take it for damaged, or for none.
//!
//! `marks` and `pledge` are from beside the key of one of three replicas, after 100 payments.
//! `notices` is from the archive, after two operators had approved a recovery without those three.

use std::fs;

use kedge_books::Threshold;
use kedge_node::host::{KeyFolder, Vault};
use kedge_rules::notice::Served;
use kedge_store::{LocalDisk, encode_note, read_note};
use kedge_trust::{DrillPass, Fingerprint, Signed};
use serde_json::{json, to_value};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v3");
const IDENTITY: &str = "aa8d642c4cb9b2709dbd016f276f06a58a7f645ed8c5ad468721832a244ccae9";

fn golden(name: &str) -> Vec<u8> {
    fs::read(format!("{GOLDEN}/{name}")).unwrap()
}

#[test]
fn the_golden_marks_open_whole() {
    let marks = KeyFolder(GOLDEN.into()).marks().unwrap();
    assert_eq!(encode_note(&marks), golden("marks"));
    let fields = to_value(&marks).unwrap();
    assert_eq!(fields["voters"][0], IDENTITY);
    assert_eq!(fields["fenced"], json!([]));
    let entry = json!({"term": 2, "index": 8});
    assert_eq!(fields["reached"], json!([IDENTITY, entry]));
}

#[test]
fn the_golden_pledge_opens_whole() {
    let pledge = KeyFolder(GOLDEN.into()).pledge().unwrap().unwrap();
    assert_eq!(encode_note(&pledge), golden("pledge"));
    let numbers = [2, 2, 8].map(u64::to_be_bytes);
    let expected = json!({"identity": IDENTITY, "numbers": numbers});
    assert_eq!(to_value(pledge).unwrap(), expected);
}

#[test]
fn the_golden_notice_still_ends_its_identity() {
    let notices: Option<Vec<Served>> = read_note(&LocalDisk::new(GOLDEN), "notices").unwrap();
    let notices = notices.unwrap();
    assert_eq!(encode_note(&notices), golden("notices"));

    let plan = notices[0].approval.as_ref().unwrap();
    let operators = plan.approval().signers();
    assert_eq!(operators.len(), 2);
    let threshold = Threshold {
        needed: 2,
        version: plan.version,
        last: None,
    };
    let ended: Fingerprint = IDENTITY.parse().unwrap();
    assert!(notices[0].ends(&ended, (&operators, &threshold)));
}

/// Release 0.5.0 wrote it, for a drill on two spares.
#[test]
fn the_golden_drill_pass_still_verifies() {
    let name = "../v4/drill-pass";
    let folder = LocalDisk::new(format!("{GOLDEN}/../v4"));
    let pass: Signed<DrillPass> = read_note(&folder, "drill-pass").unwrap().unwrap();
    assert_eq!(encode_note(&pass), golden(name));
    assert_eq!(pass.statement.hosts.len(), 2);
    assert!(pass.signatures[0].signer(&pass.statement).is_some());
}
