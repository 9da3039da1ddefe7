//! What [`History`] returns is the committed ledger, whatever the files say.

use std::sync::atomic::Ordering;

use kedge_history::{History, Vetted};
use kedge_store::write_atomic;
use kedge_trust::{Chain, Epoch, Receipt, Seqno};
use rand::prelude::*;

use crate::fixture::{BANKS, BULKY, FORGERY, LEDGER, all_pages, anchor, signer};

/// Each segment's first and last seqno, with some in between and some that are not sealed yet.
fn sample() -> Vec<Seqno> {
    let ends = (0..LEDGER.files.len()).map(|number| LEDGER.sealed(number));
    let spread = (1..=LEDGER.leaves.len() as u64)
        .rev()
        .step_by(211)
        .map(Seqno);
    ends.flat_map(|sealed| [sealed.first(), sealed.last()])
        .chain(spread)
        .collect()
}

#[test]
fn pages_of_any_size_add_up_to_what_the_reader_may_see() {
    let history = LEDGER.history(&LEDGER.disk(|_| true), None);
    for bank in BANKS.map(Some).into_iter().chain([None, Some("unknown")]) {
        for limit in [97, 10_000] {
            assert!(
                all_pages(&history, limit, bank).unwrap() == LEDGER.readable_by(bank),
                "{bank:?} by {limit}"
            );
        }
    }
    let past_the_end = history.page(history.seqno().next(), 10, None).unwrap();
    assert_eq!((past_the_end.leaves.len(), past_the_end.next), (0, None));
}

#[test]
fn every_transaction_gets_a_receipt_that_needs_no_chain() {
    let history = LEDGER.history(&LEDGER.disk(|_| true), None);
    for seqno in sample() {
        let receipt = history.receipt(seqno, &signer(2)).unwrap().unwrap();
        assert_eq!(
            receipt.verify(&anchor(2), None).unwrap().bytes(),
            LEDGER.leaves[seqno.index() as usize]
        );
    }
    for absent in [Seqno(0), history.seqno().next(), Seqno(u64::MAX)] {
        assert_eq!(history.receipt(absent, &signer(2)).unwrap(), None);
    }
}

#[test]
fn a_sidecar_joins_an_old_receipt_to_the_anchor_even_if_the_node_began_with_a_short_chain() {
    let short = Chain::walk(&anchor(2), LEDGER.chain.links(), Epoch(1)).unwrap();
    let (disk, open) = (LEDGER.disk(|_| true), LEDGER.open.clone());
    let history = History::new(disk, None, short, open, Vetted::default());
    let (size, root) = LEDGER.chain.end_of(Epoch(0)).unwrap();
    for seqno in sample().into_iter().filter(|seqno| *seqno <= size) {
        let (sidecar, old) = (history.sidecar(seqno).unwrap().unwrap(), signer(0));
        let leaf = &LEDGER.leaves[seqno.index() as usize];
        let receipt = Receipt::sign(
            &old.key,
            old.ledger,
            old.epoch,
            size,
            root,
            leaf,
            sidecar.path.clone(),
        );
        assert_eq!(
            receipt.verify(&anchor(2), Some(&sidecar)).unwrap().seqno(),
            seqno
        );
    }
    assert_eq!(history.sidecar(history.seqno()).unwrap().unwrap().links, []);
}

#[test]
fn the_oldest_receipt_reads_a_few_summaries_and_not_the_ledger() {
    let disk = LEDGER.disk(|_| true);
    LEDGER
        .history(&disk, None)
        .receipt(Seqno(20), &signer(2))
        .unwrap()
        .unwrap();
    let (read, summaries) = (
        disk.take_bytes_read(),
        u64::from(LEDGER.files.len().ilog2()) + 2,
    );
    assert!(read < summaries * 8192 + 70_000, "{read} bytes");
}

#[test]
fn a_lagging_mirror_gets_the_blocks_as_they_were_written() {
    let history = LEDGER.history(&LEDGER.disk(|_| true), None);
    for max_bytes in [0, 100_000] {
        let mut leaves = Vec::new();
        while let blocks @ [_, ..] = &history
            .blocks_from(Seqno(leaves.len() as u64 + 1), max_bytes)
            .unwrap()[..]
        {
            leaves.extend(
                blocks
                    .iter()
                    .flat_map(|block| block.leaves().map(Vec::from)),
            );
        }
        assert!(leaves == LEDGER.leaves);
    }
}

#[test]
fn false_payments_with_sound_checksums_are_never_served() {
    let (disk, archive) = (LEDGER.disk(|number| number > 9), LEDGER.disk(|_| true));
    write_atomic(
        &*archive,
        &LEDGER.files[5].0,
        &LEDGER.with_false_payments(5),
    )
    .unwrap();
    FORGERY
        .files
        .iter()
        .for_each(|(name, bytes)| write_atomic(&*disk, name, bytes).unwrap());
    let (history, seqno) = (
        LEDGER.history(&disk, Some(&archive)),
        LEDGER.sealed(5).last(),
    );
    assert_eq!(
        history.leaf(seqno).unwrap_err().code().name(),
        "ledger_damaged"
    );
    assert!(history.blocks_from(seqno, 1).is_err() && all_pages(&history, 500, None).is_err());
    history.set_peers(vec![LEDGER.disk(|number| number == 5)]);
    assert!(all_pages(&history, 500, None).unwrap() == LEDGER.leaves);
}

#[test]
fn a_flipped_bit_anywhere_costs_only_a_read_from_another_copy() {
    for seed in 0..12 {
        let (disk, random) = (LEDGER.disk(|_| true), &mut StdRng::seed_from_u64(seed));
        for (name, bytes) in &LEDGER.files {
            let near_the_end =
                bytes
                    .len()
                    .saturating_sub(if seed % 2 == 0 { 3000 } else { usize::MAX });
            disk.disk
                .flip_bit(
                    name,
                    random.random_range(near_the_end * 8..bytes.len() * 8) as u64,
                )
                .unwrap();
        }
        let history = LEDGER.history(&disk, Some(&LEDGER.disk(|_| true)));
        assert!(
            all_pages(&history, 5000, None).unwrap() == LEDGER.leaves,
            "seed {seed}"
        );
    }
}

#[test]
fn an_archive_that_is_down_fails_only_the_reads_that_need_it() {
    let (disk, archive) = (LEDGER.disk(|number| number > 9), LEDGER.disk(|_| true));
    archive.down.store(true, Ordering::Relaxed);
    let history = LEDGER.history(&disk, Some(&archive));
    assert!(
        history
            .receipt(LEDGER.sealed(10).first(), &signer(2))
            .unwrap()
            .is_some()
    );
    let refusal = history.leaf(Seqno(1)).unwrap_err().to_string();
    assert!(
        refusal.contains("seqno 1 ") && refusal.contains("it is down"),
        "{refusal}"
    );
}

#[test]
fn readers_of_a_whole_large_block_take_turns_and_others_read_only_their_part() {
    let index = BULKY
        .leaves
        .iter()
        .position(|leaf| leaf.windows(1024).any(|it| it == [b'x'; 1024]));
    let seqno = Seqno(index.unwrap() as u64 + 100);
    let reads: [fn(&History, Seqno); 3] = [
        |history, seqno| drop(history.page(seqno, 1, None).unwrap()),
        |history, seqno| drop(history.receipt(seqno, &signer(2)).unwrap().unwrap()),
        |history, seqno| drop(history.blocks_from(seqno, 1).unwrap()),
    ];
    let at_once = reads.map(|read| {
        let archive = BULKY.disk(|_| true);
        let history = BULKY.history(&BULKY.disk(|_| false), Some(&archive));
        std::thread::scope(|scope| {
            (0..8).for_each(|_| drop(scope.spawn(|| read(&history, seqno))))
        });
        archive.most_large_reads.load(Ordering::SeqCst)
    });
    assert!(matches!(at_once, [0, 0, 1..=2]), "{at_once:?}");
}

#[test]
fn a_leaf_of_a_large_uneven_block_costs_a_small_part_of_it_and_is_still_verified() {
    let is_bulky = |leaf: &bytes::Bytes| leaf.windows(1024).any(|it| it == [b'x'; 1024]);
    let first = BULKY.leaves.iter().position(is_bulky).unwrap();
    let disk = BULKY.disk(|_| true);
    let history = BULKY.history(&disk, None);
    for index in (first - 1..first + 8200).step_by(205) {
        let leaf = history.leaf(Seqno(index as u64 + 1)).unwrap();
        assert_eq!(leaf.as_ref(), Some(&BULKY.leaves[index]));
        let read = disk.take_bytes_read();
        assert!(read < 2 << 20, "{read} bytes for leaf {index}");
    }
    let (name, file) = BULKY.files.iter().max_by_key(|it| it.1.len()).unwrap();
    let record = &BULKY.leaves[first + 1000];
    let at = file.windows(8).position(|it| it == &record[..8]).unwrap();
    disk.disk.flip_bit(name, 8 * (at as u64 + 500)).unwrap();
    assert!(history.leaf(Seqno(first as u64 + 1001)).is_err());
}

#[test]
fn a_view_recalls_only_true_checkpoints_that_it_has_reached() {
    let history = LEDGER.history(&LEDGER.disk(|_| true), None);
    let earlier = history.at(LEDGER.earlier.clone());
    let (then, now) = (earlier.checkpoint(), history.checkpoint());
    assert!(history.recalls(then) && history.recalls(now));
    assert!(!earlier.recalls(now));
    let mut forged = then;
    forged.root = now.root;
    assert!(!history.recalls(forged));
}

#[test]
fn a_leaf_has_its_own_salt_however_many_are_passed_over() {
    let history = LEDGER.history(&LEDGER.disk(|_| true), None);
    let blocks = history
        .blocks_from(LEDGER.sealed(3).first(), 1 << 20)
        .unwrap();
    let block = blocks.iter().max_by_key(|block| block.count).unwrap();
    assert!(block.stamp.is_some() && block.count > 70);
    for step in 1..=70 {
        let leaves = block.leaves_where(|seqno, _| (seqno.0 - block.first.0) % step == 0);
        let hashes = leaves.map(|leaf| kedge_trust::merkle::leaf_hash(&leaf));
        assert!(hashes.eq(block.leaf_hashes().into_iter().step_by(step as usize)));
    }
}
