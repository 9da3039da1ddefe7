//! A transaction's author is found wherever its order lies, and its receipt proves that author.

use bytes::Bytes;
use kedge_books::{item_of, parties};
use kedge_history::Authors;
use kedge_restore::{Audit, Error, Sources, audit};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Fingerprint, Receipt, Seqno};

use crate::fixture::{LAWLESS, Ledger, SIGNED, anchor, own_key, signer};

fn author_of(leaf: &Bytes) -> Option<(Seqno, Fingerprint)> {
    static KEYS: std::sync::LazyLock<[(&str, Fingerprint); 2]> =
        std::sync::LazyLock::new(|| ["busy", "rare"].map(|it| (it, own_key(it).fingerprint())));
    let sender = parties(leaf)?.sender;
    let (_, key) = KEYS.iter().find(|(bank, _)| bank.as_bytes() == sender)?;
    Some((leaf::seqno(leaf)?, *key))
}

#[test]
fn any_choice_of_transactions_gets_its_authors_and_the_unsigned_get_none() {
    for ledger in &*SIGNED {
        let history = ledger.history(&ledger.disk(|_| true), None);
        for step in [1, 7, 255, 257, 700, 5001] {
            let leaves = || ledger.leaves.iter().rev().step_by(step);
            let expected = Authors::from_iter(leaves().filter_map(author_of));
            assert!(expected.len() > 1);
            assert!(history.authors(leaves()).unwrap() == expected, "{step}");
        }
    }
}

#[test]
fn a_segments_authors_are_found_without_the_segment_before() {
    for ledger in &*SIGNED {
        let history = ledger.history(&ledger.disk(|number| number != 5), None);
        let own = ledger.sealed(6);
        let leaves = &ledger.leaves[own.first().index() as usize..own.last().0 as usize];
        for leaf in &leaves[..200] {
            let expected = Authors::from_iter(author_of(leaf));
            assert_eq!(history.authors([leaf]).unwrap(), expected);
        }
    }
}

#[test]
fn a_receipt_from_any_segment_proves_its_author() {
    let ledger = &SIGNED[0];
    let history = ledger.history(&ledger.disk(|_| true), None);
    for leaf in ledger.leaves.iter().rev().step_by(997) {
        let seqno = leaf::seqno(leaf).unwrap();
        let plain = history.receipt(seqno, &signer(2)).unwrap().unwrap();
        let bytes = history.with_authorship(plain.clone()).unwrap().to_bytes();
        let receipt = Receipt::from_bytes(&bytes).unwrap();
        let proved = receipt.authorship().map(|authorship| {
            let proved = receipt.verify_author((&anchor(2), None), authorship, item_of);
            (seqno, proved.unwrap().unwrap().author())
        });
        assert_eq!(proved, author_of(leaf));
        assert_eq!(receipt.with_authorship(None), plain);
    }
}

fn audited(ledger: &Ledger) -> Result<Audit, Error> {
    let sources = Sources::one(ledger.disk(|_| true));
    audit(
        None,
        &sources,
        &anchor(2),
        (Seqno(1), None),
        &Default::default(),
    )
}

#[test]
fn an_audit_counts_the_orders_and_names_the_first_transaction_that_lacks_one() {
    let (sound, kind) = (audited(&SIGNED[0]).unwrap(), |it: &Bytes| {
        leaf::kind(it).unwrap()
    });
    let read = &SIGNED[0].leaves[..sound.report.seqno.0 as usize];
    let orders = read.iter().filter(|it| kind(it) == Kind::Order).count();
    assert!(orders > 300 && sound.orders == orders as u64);

    let required = LAWLESS
        .leaves
        .iter()
        .rposition(|it| kind(it) == Kind::Change);
    let mut later = LAWLESS.leaves[required.unwrap()..].iter();
    let first = later.find(|it| parties(it).is_some_and(|it| it.sender == b"steady"));
    let first = leaf::seqno(first.unwrap()).unwrap();
    let why = audited(&LAWLESS).unwrap_err().to_string();
    assert!(
        why.contains(&format!("seqno {first}")) && why.contains("has no order"),
        "{why}"
    );
}
