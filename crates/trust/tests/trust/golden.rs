//! The golden files: receipts and chains, good and bad, with the verdict that any verifier must give.
//!
//! Released files never change. `KEDGE_WRITE_GOLDEN=1` writes those of new cases.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use kedge_trust::{Anchor, Endorsement, Epoch, Hash, LedgerId, Link, Receipt, Seqno, Sidecar};
use serde_json::{Value, json};

use crate::history::{History, badly_signed, key};

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden")
}

/// The steps of "Verifying a receipt" in `docs/formats/signed.md`.
fn verify(identity: &[u8], receipt: &[u8], chain: Option<&[u8]>) -> kedge_trust::Result<Seqno> {
    let (anchor, receipt) = (Anchor::from_pem(identity)?, Receipt::from_bytes(receipt)?);
    let proven = match (receipt.verify(&anchor, None), chain) {
        (Err(error), Some(chain)) if error.wants_collection() => {
            receipt.verify(&anchor, Some(&Sidecar::from_bytes(chain)?))
        }
        (verdict, _) => verdict,
    };
    Ok(proven?.seqno())
}

#[test]
fn every_golden_file_gets_its_listed_verdict() {
    let read = |name: &Value| {
        name.as_str()
            .map(|name| fs::read(folder().join(name)).unwrap())
    };
    let cases: Vec<Value> =
        serde_json::from_slice(&read(&json!("verdicts.json")).unwrap()).unwrap();
    assert!(cases.len() >= 30);
    for case in cases {
        let verdict = verify(
            &read(&case["identity"]).unwrap(),
            &read(&case["receipt"]).unwrap(),
            read(&case["chain"]).as_deref(),
        );
        let found = verdict.map_or_else(
            |error| (error.code().name(), None),
            |seqno| ("ok", Some(seqno.0)),
        );
        assert_eq!(
            found,
            (case["verdict"].as_str().unwrap(), case["seqno"].as_u64()),
            "{}",
            case["name"]
        );
    }
}

#[test]
fn this_release_signs_the_same_bytes_as_the_golden_files() {
    let mut set = Set::new();
    set.fresh_receipts();
    set.bad_receipts();
    set.good_chains();
    set.useless_chains();
    set.bad_chains();
    set.false_receipts();
    set.files.insert(
        "verdicts.json".into(),
        serde_json::to_vec_pretty(&set.cases).unwrap(),
    );
    for (name, bytes) in set.files {
        let path = folder().join(&name);
        if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some()
            && (name == "verdicts.json" || !path.exists())
        {
            fs::write(&path, &bytes).unwrap();
        }
        assert!(
            fs::read(path).unwrap() == bytes,
            "{name} would now be written differently"
        );
    }
}

struct Set {
    history: History,
    files: BTreeMap<String, Vec<u8>>,
    cases: Vec<Value>,
}

impl Set {
    fn new() -> Self {
        let history = History::of_leaves(1, &[7, 1, 9, 2, 4], real_leaf);
        let mut set = Self {
            files: BTreeMap::new(),
            cases: Vec::new(),
            history,
        };
        let pem = set.history.anchor().pem().to_owned();
        set.file("newest.pem", pem.clone());
        set.file(
            "newest-as-mailed.pem",
            format!("\u{feff}The new certificate:\n\n{pem}").replace('\n', "\r\n"),
        );
        set.file("epoch0.pem", set.history.anchor_at(0).pem().to_owned());
        set.file("epoch2.pem", set.history.anchor_at(2).pem().to_owned());
        set.file(
            "foreign.pem",
            History::new(2, &[1]).anchor().pem().to_owned(),
        );
        set.file("cut-short.pem", &pem[..200]);
        set.file("fresh.receipt", set.history.receipt(4, 5).to_bytes());
        set.file("epoch0.receipt", set.history.receipt(0, 5).to_bytes());
        set.file("epoch0.chain", set.history.sidecar(5).to_bytes());
        set
    }

    fn file(&mut self, name: &str, bytes: impl Into<Vec<u8>>) {
        self.files.insert(name.to_owned(), bytes.into());
    }

    fn case(
        &mut self,
        name: &str,
        identity: &str,
        receipt: &str,
        chain: Option<&str>,
        verdict: &str,
    ) {
        let mut case = json!({"name": name, "identity": identity, "receipt": receipt, "chain": chain, "verdict": verdict});
        if verdict == "ok" {
            case["seqno"] = json!(Receipt::from_bytes(&self.files[receipt]).unwrap().seqno());
        }
        self.cases.push(case);
    }

    fn receipt(&mut self, name: &str, bytes: Vec<u8>, chain: Option<&str>, verdict: &str) {
        let file = format!("{name}.receipt");
        self.file(&file, bytes);
        self.case(
            &format!("receipt: {name}"),
            "newest.pem",
            &file,
            chain,
            verdict,
        );
    }

    fn chain(&mut self, name: &str, bytes: Vec<u8>, verdict: &str) {
        let file = format!("{name}.chain");
        self.file(&file, bytes);
        self.case(
            &format!("chain: {name}"),
            "newest.pem",
            "epoch0.receipt",
            Some(&file),
            verdict,
        );
    }

    fn links(&mut self, name: &str, verdict: &str, change: impl FnOnce(&mut Vec<Link>, &History)) {
        let mut sidecar = self.history.sidecar(5);
        change(&mut sidecar.links, &self.history);
        self.chain(name, sidecar.to_bytes(), verdict);
    }

    /// The chain in which the anchor itself signed something else.
    fn anchors_claims(&mut self, name: &str, verdict: &str, change: impl FnOnce(&mut Endorsement)) {
        self.links(name, verdict, |links, history| {
            links[3] = history.link_by(&history.keys[4], 3, change)
        });
    }

    fn fresh_receipts(&mut self) {
        self.case("fresh receipt", "newest.pem", "fresh.receipt", None, "ok");
        self.case(
            "certificate as mailed",
            "newest-as-mailed.pem",
            "fresh.receipt",
            None,
            "ok",
        );
        self.case(
            "old receipt under its own identity",
            "epoch0.pem",
            "epoch0.receipt",
            None,
            "ok",
        );
        self.case(
            "fresh receipt under an older identity",
            "epoch2.pem",
            "fresh.receipt",
            Some("epoch0.chain"),
            "not_endorsed",
        );
        self.case(
            "another ledger's identity",
            "foreign.pem",
            "epoch0.receipt",
            Some("epoch0.chain"),
            "not_endorsed",
        );
        self.case(
            "a bank's certificate",
            "bank.pem",
            "fresh.receipt",
            None,
            "unknown_identity",
        );
        self.case(
            "half a certificate",
            "cut-short.pem",
            "fresh.receipt",
            None,
            "certificate_invalid",
        );
        self.receipt(
            "last-transaction",
            self.history.receipt(4, 23).to_bytes(),
            None,
            "ok",
        );
    }

    fn bad_receipts(&mut self) {
        let good = self.history.receipt(4, 5).to_bytes();
        let changed = |old: &[u8], new: &[u8]| {
            let at = good
                .windows(old.len())
                .position(|bytes| bytes == old)
                .unwrap();
            [&good[..at], new, &good[at + old.len()..]].concat()
        };
        let signature = &good[good.len() - 64..];
        let cases = [
            ("empty", Vec::new()),
            ("cut-short", good[..good.len() - 1].to_vec()),
            ("trailing-byte", [&good[..], &[0]].concat()),
            ("untagged", good[1..].to_vec()),
            ("bad-signature", changed(signature, &[7; 64])),
            ("altered-leaf", changed(b"Invoice 5", b"Invoice 6")),
            // The same path leads to the same root in a tree of 22, so only the signed size tells.
            (
                "relabelled-size",
                changed(b"\x83\x17\x04\x85", b"\x83\x16\x04\x85"),
            ),
            (
                "relabelled-index",
                changed(b"\x83\x17\x04\x85", b"\x83\x17\x05\x85"),
            ),
            (
                "overlong-length",
                changed(b"\xf6\x58\x40", b"\xf6\x59\x00\x40"),
            ),
            ("a-link", self.history.links[3].bytes().to_vec()),
        ];
        for (name, bytes) in cases {
            self.receipt(name, bytes, None, "receipt_invalid");
        }
    }

    fn good_chains(&mut self) {
        let chain = Some("epoch0.chain");
        self.case(
            "old receipt with its chain",
            "newest.pem",
            "epoch0.receipt",
            chain,
            "ok",
        );
        self.case(
            "old receipt under a middle identity",
            "epoch2.pem",
            "epoch0.receipt",
            chain,
            "ok",
        );
        self.receipt(
            "signed-two-epochs-later",
            self.history.receipt(2, 5).to_bytes(),
            chain,
            "ok",
        );
        self.links("dangling", "ok", |links, history| {
            links.insert(2, history.link_by(&key(8, 0), 1, |_| ()))
        });
        self.links("repeated", "ok", |links, _| {
            links.insert(0, links[2].clone())
        });
        self.links("retired-key-fork", "ok", |links, history| {
            links.push(history.rewritten(5).links[1].clone())
        });
    }

    fn useless_chains(&mut self) {
        self.case(
            "old receipt with no chain",
            "newest.pem",
            "epoch0.receipt",
            None,
            "not_endorsed",
        );
        let mut damaged = self.history.sidecar(5).to_bytes();
        damaged[300] ^= 1;
        self.chain("damaged", damaged, "sidecar_damaged");
        self.case(
            "fresh receipt with a damaged chain",
            "newest.pem",
            "fresh.receipt",
            Some("damaged.chain"),
            "ok",
        );
        self.chain(
            "another-transactions",
            self.history.sidecar(6).to_bytes(),
            "sidecar_foreign",
        );
        self.links("stops-short", "not_endorsed", |links, _| links.truncate(3));
        self.links("no-links", "not_endorsed", |links, _| links.clear());
    }

    fn bad_chains(&mut self) {
        self.links("bad-anchor-signature", "chain_forged", |links, _| {
            links[3] = badly_signed(&links[3])
        });
        self.links("bad-middle-signature", "chain_forged", |links, _| {
            links[1] = badly_signed(&links[1])
        });
        self.links("short-and-forged", "chain_forged", |links, _| {
            *links = vec![badly_signed(&links[0])]
        });
        self.links(
            "replaced-by-retired-key",
            "chain_forged",
            |links, history| links[1] = history.rewritten(5).links[1].clone(),
        );
        self.links("reordered", "chain_reordered", |links, _| links.swap(1, 2));
        self.links("reversed", "chain_reordered", |links, _| links.reverse());
        self.links("middle-missing", "chain_gapped", |links, _| {
            drop(links.remove(1))
        });
        self.links("oldest-missing", "chain_gapped", |links, _| {
            drop(links.remove(0))
        });
        self.links("ambiguous", "chain_ambiguous", |links, history| {
            links.push(history.rewritten(5).links[3].clone())
        });
        self.anchors_claims("ranges-do-not-meet", "chain_gapped", |claims| {
            claims.first.0 += 1
        });
        self.anchors_claims("other-ledger", "chain_forged", |claims| {
            claims.ledger = LedgerId([2; 16])
        });
        self.anchors_claims("skips-an-epoch", "chain_forged", |claims| {
            claims.epoch = Epoch(5)
        });
        self.anchors_claims("false-genesis", "chain_forged", |claims| {
            claims.previous_link = None
        });
        let mut sidecar = self.history.sidecar(5);
        sidecar.path[0] = Hash([0; 32]);
        self.chain("wrong-path", sidecar.to_bytes(), "not_endorsed");
    }

    fn false_receipts(&mut self) {
        let (history, lie, chain) = (
            &self.history,
            self.history.rewritten(5),
            Some("epoch0.chain"),
        );
        let abandoned = history.receipt_by(&key(8, 0), 1, 5, 8).to_bytes();
        let past_reign = history.receipt_by(&history.keys[0], 0, 5, 8).to_bytes();
        let sidecar = Sidecar {
            links: history.links.clone(),
            ..lie.sidecar(5)
        };
        self.file("false-payment.chain", sidecar.to_bytes());
        self.receipt(
            "false-payment",
            lie.receipt(0, 5).to_bytes(),
            Some("false-payment.chain"),
            "not_endorsed",
        );
        self.receipt("abandoned-signer", abandoned, chain, "signer_abandoned");
        // As one that was fetched just before a loss. The chain proves its leaf.
        self.receipt("past-its-reign", past_reign, chain, "ok");
    }
}

/// A settled payment as `docs/formats/transactions.md` lays it out, so that verifiers can print it.
fn real_leaf(seqno: u64) -> Vec<u8> {
    let mut leaf = crate::history::leaf(seqno, "\0\x06bank02\x06bank01\x04gw-1");
    leaf.extend(1u64.to_le_bytes());
    leaf.extend(b"\x01A\x01B\x03EUR");
    leaf.extend((seqno * 100).to_le_bytes());
    let reference = format!("Invoice {seqno}");
    leaf.extend((reference.len() as u16).to_le_bytes());
    leaf.extend(reference.bytes());
    leaf
}
