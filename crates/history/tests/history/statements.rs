//! An account's transactions and past, against a plain scan, whatever has become of the index.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::{Detail, Limit, Origin, Outcome, Transaction};
use kedge_history::{AccountIndex, History, Pace, Past, Present, Shape, Subject, Vetted};
use kedge_store::{Disk, FileSource, write_atomic};
use kedge_trust::{Chain, Seqno};
use rand::prelude::*;

use crate::fixture::{BRANCH, FORGERY, LEDGER, Ledger, Probe, anchor};

/// Runs of 512 transactions under nodes of four, so the ledger has four levels.
pub const SHAPE: Shape = Shape {
    run_bits: 1,
    fan_bits: 2,
};
const ACCOUNTS: [&str; 6] = ["busy0", "busy1", "steady0", "steady1", "rare0", "rare1"];
const LIMIT: Limit = Limit {
    credit_limit: 1 << 40,
    frozen: false,
};

struct Indexed {
    disk: Arc<Probe>,
    history: History,
    index: AccountIndex,
}

impl Indexed {
    fn new(ledger: &Ledger, secret: u8) -> Self {
        let disk = ledger.disk(|_| true);
        Self {
            history: ledger.history(&disk, None),
            index: AccountIndex::new([secret; 32], SHAPE),
            disk,
        }
    }

    fn build(&self, budget: Option<u64>) {
        self.index.note_verified(true);
        self.work(budget);
        assert!(self.index.is_complete());
    }

    fn work(&self, budget: Option<u64>) {
        let mut worker = self.index.worker(self.disk.clone(), budget);
        while worker.step(&self.history, Duration::from_secs(60)) != Pace::Idle {}
        // A memo is saved at most once a second.
        worker.step(&self.history, Duration::from_secs(62));
    }

    fn memo(&self) -> Bytes {
        self.disk.read_end("index/memo/newest", 1 << 20).unwrap().0
    }

    fn files(&self) -> Vec<(String, Bytes)> {
        let names = (0..6).flat_map(|level| self.disk.list(&format!("index/{level}-0")).unwrap());
        let read = |(name, length): (String, u64)| {
            (name.clone(), self.disk.read(&name, 0..length).unwrap())
        };
        names.map(read).collect()
    }

    fn transactions(&self, id: &str, limit: usize) -> Vec<Bytes> {
        let (mut all, mut next) = (Vec::new(), Some(Seqno(1)));
        while let Some(from) = next {
            let seqnos = from..=self.history.seqno();
            let page = self
                .history
                .search(
                    seqnos,
                    (limit, false),
                    Some((&self.index, Subject::Account(id))),
                    |_| true,
                )
                .unwrap();
            assert!(page.leaves.len() <= limit && page.next.is_none_or(|next| next > from));
            all.extend(page.leaves);
            next = page.next;
        }
        all
    }

    fn agrees_with_a_plain_scan(&self, seed: u64) {
        let random = &mut StdRng::seed_from_u64(seed);
        let all = Vec::from_iter(
            LEDGER
                .leaves
                .iter()
                .map(|leaf| Transaction::decode(leaf).unwrap()),
        );
        for (number, id) in ACCOUNTS.into_iter().enumerate() {
            // Each account's state after each transaction, and the leaves that name it.
            let (mut states, mut named) = (vec![Past::NotYetOpen], Vec::new());
            for (transaction, leaf) in all.iter().zip(&LEDGER.leaves) {
                let mut state = *states.last().unwrap();
                match (&transaction.detail, &mut state) {
                    (Detail::Account(opened), _) if opened.id == id => {
                        state = Past::Open {
                            balance: 0,
                            limit: LIMIT,
                        };
                        named.push(leaf.clone());
                    }
                    (Detail::Payment(paid), Past::Open { balance, .. })
                        if paid.from == id || paid.to == id =>
                    {
                        let moved =
                            paid.amount as i64 * i64::from(paid.outcome == Outcome::Settled);
                        *balance += if paid.to == id { moved } else { -moved };
                        named.push(leaf.clone());
                    }
                    _ => {}
                }
                states.push(state);
            }
            let limit = *[97, 10_000].choose(random).unwrap();
            assert!(self.transactions(id, limit) == named, "seed {seed}: {id}");

            let Some(&Past::Open { balance, limit }) = states.last() else {
                panic!("{id} is never opened");
            };
            let seqno = self.history.seqno();
            let present = Present {
                id,
                origin: Origin {
                    number,
                    first_limit: LIMIT,
                    may_have_changed: seed.is_multiple_of(2),
                },
                balance,
                limit,
                seqno,
            };
            let early = random.random_range(0..20);
            for as_of in [early, seqno.0]
                .into_iter()
                .chain((0..12).map(|_| random.random_range(0..seqno.0)))
            {
                let past = self
                    .history
                    .past(&self.index, &present, Seqno(as_of))
                    .unwrap();
                assert_eq!(
                    past, states[as_of as usize],
                    "seed {seed}: {id} as of {as_of}"
                );
            }
        }
    }
}

#[test]
fn statements_are_right_with_no_index_and_cheap_with_one() {
    let indexed = Indexed::new(&LEDGER, 1);
    indexed.agrees_with_a_plain_scan(0);
    let cost = || {
        indexed.disk.take_bytes_read();
        indexed.transactions("rare0", 10_000);
        indexed.disk.take_bytes_read()
    };
    let scanning = cost();
    indexed.build(None);
    assert!(cost() < scanning / 4, "{} against {scanning}", cost());
    (1..4).for_each(|seed| indexed.agrees_with_a_plain_scan(seed));
}

#[test]
fn a_false_index_neither_adds_a_payment_nor_hides_one_and_is_made_again() {
    let files = |indexed: Indexed| {
        indexed.build(None);
        indexed.files()
    };
    let (sound, foreign) = (
        files(Indexed::new(&LEDGER, 1)),
        files(Indexed::new(&FORGERY, 2)),
    );
    // What this same replica made of these seqnos before a recovery gave them to other payments.
    let mut lost = Indexed::new(&FORGERY, 1);
    let (chain, open) = (Chain::genesis(&anchor(9)), FORGERY.open.clone());
    lost.history = History::new(lost.disk.clone(), None, chain, open, Vetted::default());
    let lost = files(lost);
    for seed in 0..3 {
        let (indexed, random) = (Indexed::new(&LEDGER, 1), &mut StdRng::seed_from_u64(seed));
        for (number, (name, bytes)) in sound.iter().enumerate() {
            let mut bytes = bytes.to_vec();
            let (length, table) = (bytes.len(), bytes.len() - 8192);
            match random.random_range(0..8) {
                0 => bytes = foreign[number].1.to_vec(),
                1 => bytes = sound.choose(random).unwrap().1.to_vec(),
                2 => bytes.truncate(random.random_range(0..length)),
                3 => bytes[..table - 17].fill(0),
                4 => bytes[table..].rotate_left(8),
                5 => continue,
                6 => bytes = lost[number].1.to_vec(),
                _ => {}
            }
            write_atomic(&*indexed.disk, name, &bytes).unwrap();
        }
        indexed.agrees_with_a_plain_scan(seed);

        // Each round of reads shows the worker what the last had hidden from it.
        for _ in 0..8 {
            ACCOUNTS
                .iter()
                .for_each(|id| drop(indexed.transactions(id, 10_000)));
            indexed.build(None);
        }
        assert!(indexed.files() == sound, "seed {seed}");
    }
}

#[test]
fn old_history_that_may_be_far_away_is_indexed_only_once_a_reader_needs_it() {
    let indexed = Indexed::new(&LEDGER, 1);
    indexed.work(None);
    assert!(indexed.files().is_empty() && !indexed.index.is_complete());
    indexed.transactions("rare0", 10_000);
    indexed.work(None);
    assert!(indexed.index.is_complete());
}

#[test]
fn under_a_budget_only_the_newest_runs_keep_their_files() {
    let indexed = Indexed::new(&LEDGER, 1);
    indexed.build(Some(0));
    indexed.agrees_with_a_plain_scan(0);
    indexed.build(Some(0));
    let runs = indexed.disk.list("index/0-0").unwrap().len();
    assert!((1..=8).contains(&runs), "{runs}");
    assert!(indexed.disk.length("index/3-0/0.accounts").is_ok());
}

#[test]
fn under_a_budget_old_index_files_move_to_the_archive_and_still_serve() {
    let (disk, archive) = (LEDGER.disk(|_| true), LEDGER.disk(|_| false));
    let mut rig = crate::rig::Rig::new(&disk, Some(&archive), Some(0));
    rig.settle();
    let (history, index) = (rig.history.clone(), AccountIndex::new([1; 32], SHAPE));
    index.note_verified(true);
    let mut worker = rig.maintenance.indexer(&index, Some(0));
    let files = || disk.list("index/1-0").unwrap();
    let kept = || files().iter().filter(|(_, length)| *length > 0).count();
    while worker.step(&history, Duration::from_secs(60)) != Pace::Idle {
        assert!(kept() < 8, "{} wait for the end of the pass", kept());
    }
    let (kept, files) = (kept(), files());
    assert!(files.len() >= 16 && kept < 4, "{kept} of {}", files.len());

    let indexed = Indexed {
        disk,
        history,
        index,
    };
    indexed.agrees_with_a_plain_scan(0);
    // A file that a search had missed would now be made again, and stay.
    indexed.work(Some(0));
    assert_eq!(indexed.disk.list("index/1-0").unwrap(), files);
}

#[test]
fn the_index_of_a_lost_branch_of_the_same_identity_hides_nothing() {
    let (lost, indexed) = (Indexed::new(&BRANCH, 1), Indexed::new(&LEDGER, 1));
    lost.build(None);
    for (name, bytes) in lost.files() {
        write_atomic(&*indexed.disk, &name, &bytes).unwrap();
    }
    indexed.agrees_with_a_plain_scan(0);
}

#[test]
fn under_a_budget_a_restarted_index_needs_no_segment_that_was_dropped() {
    let before = Indexed::new(&LEDGER, 1);
    before.build(Some(u64::MAX));
    let memo = before.memo();
    let is_ruled_out = |memo: &[u8], secret| {
        let disk = LEDGER.disk(|number| number + 2 >= LEDGER.files.len());
        for (name, bytes) in before.files() {
            write_atomic(&*disk, &name, &bytes).unwrap();
        }
        write_atomic(&*disk, "index/memo/newest", memo).unwrap();
        let (history, index) = (
            LEDGER.history(&disk, None),
            AccountIndex::new([secret; 32], SHAPE),
        );
        let mut worker = index.worker(disk, Some(u64::MAX));
        worker.step(&history, Duration::ZERO);
        let (all, subject) = (Seqno(1)..=history.seqno(), Subject::Account("nobody"));
        let page = history.search(all, (10, false), Some((&index, subject)), |_| true);
        page.is_ok_and(|page| page.leaves.is_empty() && page.next.is_none())
    };
    assert!(is_ruled_out(&memo, 1) && !is_ruled_out(&memo, 2));
    for at in [0, memo.len() / 2, memo.len() - 1] {
        let mut damaged = memo.to_vec();
        damaged[at] ^= 1;
        assert!(!is_ruled_out(&damaged, 1) && !is_ruled_out(&memo[..at], 1));
    }
}

#[test]
fn a_memo_hides_nothing_whether_it_is_of_this_history_or_of_a_lost_branch() {
    for ledger in [&LEDGER, &BRANCH, &FORGERY] {
        let (before, indexed) = (Indexed::new(ledger, 1), Indexed::new(&LEDGER, 1));
        before.build(Some(u64::MAX));
        write_atomic(&*indexed.disk, "index/memo/newest", &before.memo()).unwrap();
        for (name, bytes) in before.files() {
            write_atomic(&*indexed.disk, &name, &bytes).unwrap();
        }
        let mut worker = indexed.index.worker(indexed.disk.clone(), Some(u64::MAX));
        worker.step(&indexed.history, Duration::ZERO);
        indexed.agrees_with_a_plain_scan(0);
        while worker.step(&indexed.history, Duration::from_secs(60)) != Pace::Idle {}
        indexed.agrees_with_a_plain_scan(1);
    }
}

#[test]
fn a_disk_that_takes_no_index_raises_an_alarm_and_the_ledger_is_not_read_in_vain() {
    let indexed = Indexed::new(&LEDGER, 1);
    indexed.transactions("rare0", 10_000);
    let whole = indexed.disk.take_bytes_read();
    let full = LEDGER.disk(|_| false);
    full.down.store(true, std::sync::atomic::Ordering::Relaxed);
    let mut worker = indexed.index.worker(full, None);
    for minute in 1..4 {
        let now = Duration::from_secs(60 * minute);
        while worker.step(&indexed.history, now) != Pace::Idle {}
    }
    let read = indexed.disk.take_bytes_read();
    assert!(read < whole / 4, "{read} of {whole} bytes");
    assert!(indexed.index.alarm().is_some());
    indexed.build(None);
    assert_eq!(indexed.index.alarm(), None);
}

#[test]
fn a_reference_is_found_with_no_index_and_cheaply_with_one() {
    let (indexed, text) = (Indexed::new(&LEDGER, 1), "x".repeat(148));
    let carries_it = |leaf: &&Bytes| {
        let transaction = Transaction::decode(leaf).unwrap();
        transaction
            .payment()
            .is_some_and(|paid| paid.reference == text)
    };
    let due = Vec::from_iter(LEDGER.leaves.iter().filter(carries_it).cloned());
    let sender = |leaf: &Bytes| {
        Transaction::decode(leaf)
            .unwrap()
            .payment()
            .unwrap()
            .bank
            .clone()
    };
    let banks = Vec::from_iter(due.iter().map(sender));
    let cost = || {
        indexed.disk.take_bytes_read();
        let subject = Some((&indexed.index, Subject::Reference(&text, &banks)));
        let all = Seqno(1)..=indexed.history.seqno();
        let page = indexed
            .history
            .search(all, (1000, false), subject, |_| true)
            .unwrap();
        assert!(!due.is_empty() && page.leaves == due && page.next.is_none());
        indexed.disk.take_bytes_read()
    };
    let scanning = cost();
    indexed.build(None);
    assert!(cost() < scanning / 4, "{} against {scanning}", cost());
}

#[test]
fn a_budget_that_is_set_later_takes_in_the_files_from_before() {
    let (fresh, late) = (Indexed::new(&LEDGER, 1), Indexed::new(&LEDGER, 1));
    fresh.build(Some(0));
    late.build(None);
    assert!(late.files().len() > fresh.files().len());
    late.build(Some(0));
    assert!(late.files() == fresh.files());
    late.agrees_with_a_plain_scan(0);
}
