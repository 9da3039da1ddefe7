//! `kedge synth`. That its histories restore alike on every path is tested in `offline`.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::os::unix::fs::PermissionsExt;

use kedge_books::{Detail, Outcome, Reason, RecordedPayment, Transaction};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Entry, LocalDisk, SegmentFile, SegmentName};

use crate::harness::{kedge, scratch};
use crate::offline::history::History;

/// The transactions of the sealed segments, each with its stored size.
fn sealed_transactions(history: &History) -> Vec<(Transaction, usize)> {
    let disk = history.disk();
    let entries: Vec<_> = history
        .segments()
        .iter()
        .flat_map(|segment| segment.entries(&disk).unwrap())
        .collect();
    let leaves = entries
        .iter()
        .filter_map(Entry::block)
        .flat_map(|block| block.leaves().zip(block.records()));
    leaves
        .map(|(leaf, record)| (Transaction::decode(&leaf).unwrap(), record.len()))
        .collect()
}

fn payments(history: &History) -> Vec<(u64, RecordedPayment)> {
    let transactions = sealed_transactions(history);
    transactions
        .iter()
        .filter_map(|(transaction, _)| Some((transaction.seqno.0, transaction.payment()?.clone())))
        .collect()
}

#[test]
fn the_seed_fixes_the_payments_on_any_number_of_threads_and_keys_are_fresh() {
    const FLAGS: &str = "--size 2MB --snapshot-every 500 --recoveries 3";
    let (first, other) = (
        History::synth(FLAGS),
        History::synth(&format!("{FLAGS} --seed 2")),
    );
    let dir = scratch();
    let mut one_thread = kedge("synth").words(FLAGS).with("--dir", dir.path());
    one_thread.0.env("RAYON_NUM_THREADS", "1");
    let again = History {
        made: one_thread.ok(),
        dir,
    };
    assert!(payments(&first) == payments(&again));
    assert!(payments(&first) != payments(&other));
    assert_ne!(first.made["fingerprint"], again.made["fingerprint"]);
}

#[test]
fn a_history_can_begin_in_format_1_and_every_path_restores_it_alike() {
    let both = [1, kedge_trust::Format::NEWEST.into()];
    for (part, formats) in [("1MB", &both[..]), ("0", &both), ("2MB", &[1])] {
        let flags = format!("--size 2MB --snapshot-every 100 --recoveries 4 --format-1 {part}");
        let history = History::synth(&flags);
        let segments = history.segments();
        let mut found = Vec::from_iter(segments.iter().map(|it| u8::from(it.head().format)));
        found.dedup();
        assert_eq!(found, formats, "{part}");
        for command in ["rehearse", "rehearse --full-replay", "audit"] {
            let report = kedge(command)
                .with("--data", history.dir.path().join("data"))
                .with("--identity", history.dir.path().join("service.pem"))
                .ok();
            assert_eq!(report["state_digest"], history.made["state_digest"]);
        }
    }
}

#[test]
fn the_traffic_is_skewed_and_varied_and_accounts_open_over_time() {
    let history = History::synth("--size 12MB --accounts 5000 --snapshot-every 2000");
    let size = history.made["ledger_bytes"].as_u64().unwrap();
    assert!((12_000_000..14_000_000).contains(&size), "{size}");

    let transactions = sealed_transactions(&history);
    let opened: Vec<_> = (0..transactions.len())
        .filter(|&at| matches!(transactions[at].0.detail, Detail::Account(_)))
        .collect();
    assert_eq!(opened.len(), 5000);
    assert!(opened[4999] > transactions.len() / 2);

    let sizes: Vec<_> = transactions
        .iter()
        .filter_map(|(transaction, size)| transaction.payment().map(|_| size))
        .collect();
    let mean = sizes.iter().copied().sum::<usize>() / sizes.len();
    assert!((290..=310).contains(&mean), "{mean}");

    let payments: Vec<_> = payments(&history)
        .into_iter()
        .map(|(_, payment)| payment)
        .collect();
    let references: BTreeSet<_> = payments.iter().map(|payment| &payment.reference).collect();
    assert_eq!(references.len(), payments.len());
    let mut received = HashMap::new();
    payments
        .iter()
        .for_each(|payment| *received.entry(&payment.to).or_insert(0) += 1);
    assert!(received.into_values().max().unwrap() > payments.len() / 20);

    let count = |outcome| {
        payments
            .iter()
            .filter(|payment| payment.outcome == outcome)
            .count()
    };
    assert!(count(Outcome::Settled) > payments.len() * 9 / 10);
    for reason in Reason::PLAIN
        .iter()
        .copied()
        .filter(|&reason| !matches!(reason, Reason::Overflow | Reason::AccountFrozen))
    {
        assert!(count(Outcome::Rejected(reason)) > 0, "{reason:?}");
    }
}

#[test]
fn some_epochs_have_no_snapshot_and_recoveries_crash_in_the_middle_and_at_the_tip() {
    let history = History::synth("--size 6MB --snapshot-every 1000 --recoveries 24 --crashed 6");
    let disk = history.disk();
    let epoch_of = |listed: snapshot::Listed| {
        SnapshotFile::read(&disk, &listed.name)
            .unwrap()
            .receipt
            .epoch()
            .0
    };
    let with_snapshots: BTreeSet<_> = snapshot::list(&disk)
        .unwrap()
        .into_iter()
        .map(epoch_of)
        .collect();
    assert!(
        with_snapshots.contains(&0) && with_snapshots.len() < 25,
        "{with_snapshots:?}"
    );
    assert_eq!(
        history.files("data/snapshots", "endorsements").len(),
        history.snapshots().len()
    );

    let identities = kedge_restore::identities(&disk).unwrap();
    let dangling = identities
        .iter()
        .filter(|identity| !identity.has_opened(&disk));
    let at_the_tip: Vec<_> = dangling.map(|identity| identity.epoch.0 == 25).collect();
    assert_eq!(at_the_tip, [false, false, false, false, true, true]);

    let keys = history.files("identities", "key");
    assert_eq!(keys.len(), 31);
    assert!(
        keys.iter()
            .all(|key| fs::metadata(key).unwrap().permissions().mode() & 0o077 == 0)
    );
}

#[test]
fn an_archive_takes_every_sealed_segment_and_only_the_end_snapshots_are_kept() {
    const FLAGS: &str = "--size 3MB --snapshot-every 400 --recoveries 6 --traffic uniform";
    let (dir, archive) = (scratch(), scratch());
    let made = kedge("synth --snapshots ends")
        .words(FLAGS)
        .with("--dir", dir.path())
        .with("--archive", archive.path())
        .ok();
    let (history, whole) = (History { dir, made }, History::synth(FLAGS));
    let sealed = |disk: &LocalDisk| {
        SegmentFile::list(disk)
            .unwrap()
            .iter()
            .filter(|file| matches!(file.name, SegmentName::Sealed { .. }))
            .count()
    };
    assert_eq!(
        (
            sealed(&history.disk()),
            sealed(&LocalDisk::new(archive.path()))
        ),
        (0, sealed(&whole.disk()))
    );

    let names = |history: &History| {
        history
            .snapshots()
            .iter()
            .map(|path| path.file_name().unwrap().to_owned())
            .collect::<Vec<_>>()
    };
    let all = names(&whole);
    assert_eq!(
        names(&history),
        [all[0].clone(), all[all.len() - 1].clone()]
    );
    for snapshot in history.snapshots() {
        let report = history.same_state(
            history
                .run("rehearse")
                .with("--archive", archive.path())
                .with("--snapshot", snapshot),
        );
        assert_eq!(report["path"], "snapshot");
    }
}

#[test]
fn the_smallest_and_oddest_histories_are_sound() {
    for flags in [
        "--size 0",
        "--size 0 --recoveries 3 --crashed 2",
        "--size 10KB --accounts 2 --snapshot-every 1 --recoveries 2",
        "--size 100KB --accounts 9 --snapshot-every 7 --crashed 2",
        "--size 10KB --accounts 3000 --snapshot-every 500 --recoveries 40",
    ] {
        let history = History::synth(flags);
        history.same_state(history.run("audit"));
        history.rehearse();
    }
}

#[test]
fn an_existing_history_is_never_overwritten() {
    let history = History::small();
    let (before, elsewhere) = (history.contents(), scratch());
    let synth = || kedge("synth --size 1MB");
    for command in [
        synth().with("--dir", history.dir.path()),
        synth()
            .with("--dir", elsewhere.path())
            .with("--archive", history.path("data")),
    ] {
        assert_eq!(command.refused().code, "already_initialised");
    }
    assert!(history.contents() == before);
}

#[test]
fn a_failed_write_is_reported_and_leaves_no_certificate() {
    let (dir, archive) = (scratch(), scratch());
    // It can be listed, as an empty archive, but nothing can be put in it.
    let archive = archive.path().join("link");
    std::os::unix::fs::symlink("nowhere/at/all", &archive).unwrap();
    let command = kedge("synth --size 5MB --snapshot-every 200").with("--dir", dir.path());
    let refusal = command.with("--archive", archive).refused();
    assert!(
        refusal.message.contains("cannot put ledger/"),
        "{refusal:?}"
    );
    assert!(!dir.path().join("service.pem").exists());
}
