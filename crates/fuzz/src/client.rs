//! The two files that a client keeps beside the certificate.

use std::sync::LazyLock;

use kedge_client::{Client, Settings};
use kedge_trust::{Anchor, Credentials, generate_credentials};
use serde_json::json;

use crate::lineage::CASES;
use crate::{in_folder, pick, picking};

const FILES: [&str; 2] = ["service.pem.state", "service.pem.state.seen"];

static KEYS: LazyLock<Credentials> = LazyLock::new(|| generate_credentials("bank01"));

/// The certificate that a person supplied, and the one that the client has followed to.
static HELD: LazyLock<[Anchor; 2]> = LazyLock::new(|| {
    let pems = [
        &include_bytes!("../../trust/tests/golden/epoch0.pem")[..],
        include_bytes!("../../trust/tests/golden/newest.pem"),
    ];
    pems.map(|pem| Anchor::from_pem(pem).unwrap())
});

static WHOLE: LazyLock<[String; 2]> = LazyLock::new(|| {
    let ([first, newest], case) = (&*HELD, &CASES[CASES.len() - 1]);
    let checkpoint = json!({"seqno": 9, "root": "ab".repeat(32)});
    let state = json!({
        "identity": newest.fingerprint(), "certificate": newest.pem(),
        "replaces": first.fingerprint(), "supplied": first.fingerprint(),
        "earlier": [first.fingerprint()], "checkpoint": checkpoint, "owed": checkpoint,
        "roster": case.lineage.rosters[0].statement, "policy": case.lineage.policies[0].statement,
        "parent": null, "decisions": 1, "decided_epoch": 0, "follow": "lossless",
    });
    let seen = json!({
        "identity": newest.fingerprint(), "decisions": 1, "checkpoint": checkpoint,
        "doubt": 7, "shared": false, "synced": true, "boot": "another",
    });
    [state, seen].map(|file| file.to_string())
});

pub fn seeds() -> Vec<Vec<u8>> {
    picking(&*WHOLE)
}

/// Whatever either holds, a client starts, and trusts a key that it was given or has followed to.
pub fn run(input: &[u8]) {
    let Some((name, bytes)) = pick(&FILES, input) else {
        return;
    };
    let keys = [
        ("service.pem", HELD[0].pem().as_bytes()),
        ("bank.pem", KEYS.certificate_pem.as_bytes()),
        ("bank.key", KEYS.key_pem.as_bytes()),
    ];
    let whole = FILES.into_iter().zip(WHOLE.iter().map(String::as_bytes));
    let folder = in_folder(keys.into_iter().chain(whole).chain([(*name, bytes)]));
    let [anchor, certificate, key] = keys.map(|(name, _)| folder.path().join(name));
    let settings = Settings::new(["https://localhost:1"], anchor, certificate, key);
    let trusted = Client::new(settings).unwrap().anchor().fingerprint();
    assert!(HELD.iter().any(|held| held.fingerprint() == trusted));
    assert!(bytes != WHOLE[0].as_bytes() || *name != FILES[0] || trusted == HELD[1].fingerprint());
}
