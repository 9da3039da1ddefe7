//! A ledger whose leader let an id through twice.

use std::sync::Arc;

use kedge_books::{Batch, Change, Executor, Member, Payment, Request, Signer, State};
use kedge_restore::{FirstSegment, Options, Sources, audit};
use kedge_store::{Entry, EntryId, Index, Log, Membership, MemoryDisk, Payload, Sealer};
use kedge_trust::{Epoch, Fingerprint, LedgerId, Seqno, ServiceKey, Term};

/// The audit's verdict on a ledger of payments with these ids, about four to a segment.
fn verdict(ids: &str) -> Result<(), String> {
    let (key, ledger, epoch) = (
        Arc::new(ServiceKey::from_seed([1; 32])),
        LedgerId([1; 16]),
        Epoch(0),
    );
    let signer = Signer { key, ledger, epoch };
    let replica = Member {
        name: "replica1".into(),
        url: "https://localhost:1".into(),
        key: Fingerprint([1; 32]),
    };
    let bank = Change::AddBank {
        name: "north".into(),
        key: Fingerprint([2; 32]),
    };
    let changes = vec![bank, Change::SnapshotEvery(4)];
    let opening = FirstSegment::genesis(&signer, Membership::of([replica]), changes).unwrap();
    let (disk, mut executor) = (Arc::new(MemoryDisk::new(0)), Executor::new(State::empty()));
    let mut sealer = Sealer::new(State::empty(), opening.head, None, None);
    for entry in &opening.entries {
        let committed = entry
            .block()
            .map(|block| executor.replay(block).map(|()| executor.commit()).unwrap());
        sealer.feed(entry, committed.as_ref());
    }
    let mut requests = Vec::new();
    for id in ids.split(' ') {
        let payment = Payment {
            id: id.parse().ok(),
            from: "a".into(),
            to: "b".into(),
            amount: 1,
            currency: "EUR".into(),
            ..Default::default()
        };
        let batch = Batch::on("north", None, [payment.borrowed()].into_iter()).unwrap();
        requests.push(Request::Payments(batch).with_ids_unchecked());
        let (block, _) = executor.execute(&std::mem::take(&mut requests), &signer, Term(1));
        let index = Index::after(sealer.open_part().last_id());
        let entry = Entry {
            id: EntryId {
                term: Term(1),
                index,
            },
            payload: Payload::Block(block.into()),
        };
        if let Some(cut) = sealer.feed(&entry, Some(&executor.commit())) {
            cut.write_copy(&*disk).unwrap();
            requests.push(Request::Evidence(cut.evidence));
        }
    }
    let open = sealer.open_part();
    let entries = Vec::from_iter(open.entries_from(Index(0)).cloned());
    let mut log = Log::create(disk.clone(), open.head().clone()).unwrap();
    log.append(&entries).and_then(|()| log.sync()).unwrap();
    let (sources, anchor) = (Sources::one(disk), signer.key.anchor(ledger, epoch));
    let audited = audit(
        None,
        &sources,
        &anchor,
        (Seqno(1), None),
        &Options::default(),
    );
    audited.map(drop).map_err(|error| error.to_string())
}

#[test]
fn an_audit_finds_an_id_that_was_used_twice_whether_sealed_or_not() {
    assert_eq!(verdict("a b c d e f g h i"), Ok(()));
    for planted in [
        "a x x d e f g h i",
        "x b c d e x g h i",
        "a x c d e f g h x",
        "a b c d e f g x x",
    ] {
        let found = verdict(planted).unwrap_err();
        assert!(
            found.contains(r#"the id "x" of north is used a second time"#),
            "{found}"
        );
    }
}
