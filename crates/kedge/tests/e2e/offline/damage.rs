//! No damaged file panics or gives another state, and the audit misses no damage to the ledger.

use std::fs;
use std::path::Path;

use rand::prelude::*;

use super::history::{History, edit, remove};

const TINY: &str = "--size 150KB --accounts 40 --snapshot-every 60 --recoveries 3 --crashed 2";

fn in_each_format(flags: &str) -> [History; 2] {
    ["", "--format-1 1GB"].map(|format| History::synth(&format!("{TINY} {flags} {format}")))
}

/// Damages the file in one way, often near one of its ends, where its structure is.
fn damage(path: &Path, rng: &mut SmallRng) {
    let length = fs::metadata(path).unwrap().len() as usize;
    let near = rng.random_range(0..length.min(1500));
    let at = *[near, length - 1 - near, rng.random_range(0..length)]
        .choose(rng)
        .unwrap();
    match rng.random_range(0..8) {
        0 => remove(path),
        1 => edit(path, |bytes| bytes.truncate(at)),
        2 => edit(path, |bytes| bytes[at..length.min(at + 512)].fill(0xff)),
        3 => edit(path, |bytes| bytes.insert(at, !bytes[at])),
        _ => edit(path, |bytes| bytes[at] ^= 1 << rng.random_range(0..8)),
    }
}

/// Damages each file of the history in turn, and runs `check` meanwhile.
fn with_each_file_damaged(history: &History, seed: u64, check: impl Fn(&Path)) {
    let mut rng = SmallRng::seed_from_u64(seed);
    for (path, sound) in history.contents() {
        for _ in 0..if path.parent().unwrap().ends_with("ledger") {
            6
        } else {
            1
        } {
            println!("seed {seed}: damaging {}", path.display());
            damage(&path, &mut rng);
            if fs::read(&path).ok().as_ref() != Some(&sound) {
                check(&path);
            }
            fs::write(&path, &sound).unwrap();
        }
    }
}

fn same_state_or_a_refusal(history: &History, command: &str, damaged: &Path) {
    match history.run(command).result() {
        Ok(report) => assert_eq!(report["state_digest"], history.made["state_digest"]),
        Err(refusal) => {
            assert!(
                !damaged.starts_with(history.path("data/snapshots")),
                "{refusal:?}"
            );
            assert!(
                ["ledger_damaged", "stale_identity"].contains(&refusal.code.as_str()),
                "{refusal:?}"
            );
        }
    }
}

#[test]
fn damage_gives_the_same_state_or_a_refusal_from_the_newest_snapshot() {
    for history in in_each_format("") {
        with_each_file_damaged(&history, 1, |path| {
            same_state_or_a_refusal(&history, "rehearse", path)
        });
    }
}

#[test]
fn damage_gives_the_same_state_or_a_refusal_from_the_oldest_snapshot() {
    for history in in_each_format("--snapshots ends") {
        history.keep_only_snapshot(0);
        with_each_file_damaged(&history, 2, |path| {
            same_state_or_a_refusal(&history, "rehearse", path)
        });
    }
}

#[test]
fn damage_gives_the_same_state_or_a_refusal_by_full_replay() {
    for history in in_each_format("--snapshots ends") {
        with_each_file_damaged(&history, 3, |path| {
            same_state_or_a_refusal(&history, "rehearse --full-replay", path)
        });
    }
}

#[test]
fn the_audit_refuses_any_damage_to_the_ledger() {
    for history in in_each_format("--snapshots ends") {
        let mut ledger: Vec<_> = history
            .segments()
            .iter()
            .map(|segment| history.file_of(segment))
            .collect();
        ledger.push(history.tail_file());
        with_each_file_damaged(&history, 4, |path| {
            if ledger.iter().any(|file| file == path) {
                assert_eq!(history.run("audit").refused().code, "ledger_damaged");
            }
        });
    }
}

#[test]
fn lost_segments_hide_only_their_own_transactions() {
    let history = History::small();
    let (segments, tail) = (history.segments(), history.tail());
    let tree = kedge_reader::Tree::committed(tail.head());
    for (count, first) in
        (1..=3).flat_map(|count| (0..segments.len() - count).map(move |at| (count, at)))
    {
        let lost = &segments[first..first + count];
        let aside = |segment| history.file_of(segment).with_extension("aside");
        lost.iter()
            .for_each(|it| std::fs::rename(history.file_of(it), aside(it)).unwrap());
        let gap = lost[0].first()..=lost[count - 1].last();
        let reader = kedge_reader::Reader::new(vec![std::sync::Arc::new(history.disk())]);
        for seqno in segments.iter().flat_map(|it| [it.first(), it.last()]) {
            match reader.leaf(&tree, seqno) {
                Ok((leaf, mut nodes)) => {
                    let (size, hash) = (tree.seqno().0, kedge_trust::merkle::leaf_hash(&leaf));
                    let path = nodes.inclusion_proof(seqno.index(), size).unwrap();
                    let root =
                        kedge_trust::merkle::root_from_inclusion(&hash, seqno.index(), size, &path);
                    assert_eq!(root, Some(tree.frontier().root()));
                }
                Err(error) => assert!(gap.contains(&seqno), "{seqno} without {gap:?}: {error}"),
            }
        }
        let walked = reader
            .walk(&tree, kedge_trust::Seqno(0))
            .filter(Result::is_ok);
        assert_eq!(walked.count(), segments.len() - count, "without {gap:?}");
        lost.iter()
            .for_each(|it| std::fs::rename(aside(it), history.file_of(it)).unwrap());
    }
}
