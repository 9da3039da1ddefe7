//! The furthest history that the newest certificate signed, from any mix of backups and the archive.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_reader::Meter;
use kedge_restore::{Search, Sources, furthest, furthest_with};
use kedge_store::{Archive, Entry, FileSource, LocalDisk, Tail, Unsealed, UnsealedName};
use kedge_trust::{Anchor, Epoch, Hash, Seqno};

use super::history::{History, assert_names, flip, name_of, remove, warned};
use crate::harness::{Cluster, Kedge, Witness, eventually, files_under, kedge, scratch};

/// Puts every sealed segment in `archive/`, and no run.
fn archive_sealed(history: &History) -> PathBuf {
    let archive = history.path("archive");
    fs::create_dir_all(archive.join("ledger")).unwrap();
    for segment in history.segments() {
        fs::copy(history.file_of(&segment), archive.join(segment.name())).unwrap();
    }
    archive
}

fn put_run(archive: &Path, tail: &Tail, entries: &[Entry]) -> PathBuf {
    let run = Unsealed {
        head: tail.head().clone(),
        entries: entries.to_vec(),
    };
    let (name, store) = (
        run.name(),
        Archive::open(archive.to_str().unwrap()).unwrap(),
    );
    store.put(&name, run.encode()).unwrap();
    archive.join(name)
}

/// Puts the tail in the archive, an entry to a run.
fn archive_tail(history: &History, archive: &Path) -> Vec<PathBuf> {
    let tail = history.tail();
    let entries = tail.segments[0].entries.chunks(1);
    entries.map(|run| put_run(archive, &tail, run)).collect()
}

fn alone(history: &History, command: &str, identity: &Path) -> Kedge {
    kedge(command)
        .with("--archive", history.path("archive"))
        .with("--identity", identity)
}

fn newest(history: &History, command: &str) -> Kedge {
    alone(history, command, &history.path("service.pem"))
}

/// Removes from `folder` the segments that begin after `epoch` ended.
fn cut_back_to(history: &History, epoch: u64, folder: &Path) {
    let mut segments = history.segments().into_iter();
    let first = segments.find(|segment| segment.head().epoch == Epoch(epoch + 1));
    let first = format!("{:020}", first.unwrap().first().0);
    let files = files_under(&folder.join("ledger")).into_iter();
    files
        .filter(|path| *name_of(path) >= *first)
        .for_each(remove);
}

#[test]
fn the_archive_and_the_newest_certificate_are_enough() {
    let history = History::small();
    archive_tail(&history, &archive_sealed(&history));
    history.same_state(newest(&history, "rehearse"));
    history.same_state(newest(&history, "audit"));
    let found = newest(&history, "inspect").ok();
    assert_eq!(
        found["recovery"]["state_digest"],
        history.made["state_digest"]
    );
    assert_eq!(found["seqno"], history.made["seqno"]);
    assert_eq!(found["gaps"], serde_json::json!([]));

    let refusal = alone(&history, "rehearse", &history.certificate(5)).refused();
    assert_eq!(refusal.code, "stale_identity", "{refusal:?}");
}

#[test]
fn an_archive_without_runs_reaches_its_last_sound_sealed_segment() {
    let history = History::small();
    let archive = archive_sealed(&history);
    let last = history.segments().pop().unwrap();
    for command in ["rehearse", "audit"] {
        assert_eq!(newest(&history, command).ok()["seqno"], last.last().0);
    }

    let file = archive.join(last.name());
    flip(&file, last.length() - 1);
    assert_names(&newest(&history, "rehearse").refused(), &file);
    let sources = Sources::one(Arc::new(LocalDisk::new(&archive)));
    let found = furthest(&sources, &history.anchor()).unwrap();
    assert_eq!(found.signed.end.seqno.next(), last.first());
    assert!(found.warnings[0].message.contains(name_of(&file)));
}

#[test]
fn a_backup_of_an_earlier_identity_and_the_archive_reach_the_end_together() {
    let history = History::small();
    let archive = archive_sealed(&history);
    archive_tail(&history, &archive);
    remove(archive.join(history.segments()[1].name()));
    cut_back_to(&history, 3, &history.path("data"));
    remove(history.path("data/reach"));
    history.same_state(
        history
            .run("rehearse --full-replay")
            .with("--archive", &archive),
    );
    history.same_state(history.run("rehearse").with("--archive", &archive));

    let refusal = history.run("rehearse").refused();
    assert!(refusal.message.contains("(epoch 3)"), "{refusal:?}");
}

#[test]
fn where_the_opening_never_reached_the_archive_the_refusal_names_the_way_back() {
    let history = History::small();
    cut_back_to(&history, 5, &archive_sealed(&history));
    let parent = Anchor::from_pem(&fs::read(history.certificate(5)).unwrap()).unwrap();
    let refusal = newest(&history, "rehearse").refused();
    assert_eq!(refusal.code, "unknown_identity");
    let way_back = format!("replaced, that of identity {}", parent.fingerprint());
    assert!(refusal.message.contains(&way_back), "{refusal:?}");

    let report = alone(&history, "rehearse", &history.certificate(5)).ok();
    let link = history.tail().head().link.clone().unwrap();
    assert_eq!(report["seqno"], link.claims().last.0);
}

#[test]
fn a_bad_run_is_named_and_another_that_covers_it_takes_its_place() {
    let history = History::small();
    let archive = archive_sealed(&history);
    let (runs, tail) = (archive_tail(&history, &archive), history.tail());
    let entries = &tail.segments[0].entries;
    let whole = put_run(&archive, &tail, entries);
    flip(&whole, fs::metadata(&whole).unwrap().len() - 1);
    let report = history.same_state(newest(&history, "rehearse"));
    assert!(warned(&report, "ledger_damaged").contains(name_of(&whole)));
    assert_names(&newest(&history, "audit").refused(), &whole);

    // Checksums that pass, over a transaction that was never signed.
    let mut false_entries = entries.clone();
    let blocks = entries.iter().filter_map(Entry::block);
    let other = blocks.map(|block| block.signature.clone()).next().unwrap();
    let last = false_entries.last_mut().unwrap().block_mut().unwrap();
    assert_ne!(last.signature, other);
    last.signature = other;
    put_run(&archive, &tail, &false_entries);
    history.same_state(newest(&history, "rehearse"));

    remove(&whole);
    remove(&runs[0]);
    assert_eq!(
        newest(&history, "rehearse").refused().code,
        "ledger_damaged"
    );
}

#[test]
fn runs_beyond_a_gap_give_way_to_the_last_sealed_segment() {
    let history = History::small();
    let archive = archive_sealed(&history);
    archive_tail(&history, &archive);
    let last = history.segments().pop().unwrap();
    remove(archive.join(last.name()));
    let refusal = newest(&history, "rehearse").refused();
    assert_eq!(refusal.code, "ledger_damaged");
    let kept = format!("up to seqno {} do restore", last.first().index());
    assert!(refusal.message.contains(&kept), "{refusal:?}");
    let sources = Sources::one(Arc::new(LocalDisk::new(&archive)));
    let search = Search {
        gap: Some(last.first()),
        ..Search::default()
    };
    let found = furthest_with(&sources, &history.anchor(), &search).unwrap();
    assert_eq!(
        (found.signed.end.seqno.next(), found.warnings.len()),
        (last.first(), 1)
    );
}

#[test]
fn finding_the_end_takes_few_reads_however_many_segments_there_are() {
    for size in ["200KB", "4MB"] {
        let history = History::synth(&format!(
            "--size {size} --accounts 40 --snapshot-every 20 --snapshots ends"
        ));
        let (archive, tail) = (archive_sealed(&history), history.tail());
        put_run(&archive, &tail, &tail.segments[0].entries);
        let (meter, source): (_, Arc<dyn FileSource>) =
            (Meter::default(), Arc::new(LocalDisk::new(&archive)));
        let found = furthest(&Sources::one(meter.on(&source)), &history.anchor()).unwrap();
        assert_eq!(found.signed.end.seqno.0, history.made["seqno"]);
        println!(
            "{} segments: {} reads",
            history.segments().len(),
            meter.reads()
        );
        assert!(meter.reads() <= 10, "{} reads", meter.reads());
    }
}

#[test]
fn pages_of_junk_under_a_later_epochs_name_hide_nothing() {
    let history = History::small();
    let archive = archive_sealed(&history);
    archive_tail(&history, &archive);
    for index in 0..2500 {
        let junk = UnsealedName {
            epoch: Epoch(99),
            identity: (&Hash([7; 32])).into(),
            first: Seqno(1),
            indexes: index..index + 1,
        };
        fs::write(archive.join(junk.to_string()), "junk").unwrap();
    }
    history.same_state(newest(&history, "rehearse"));
    let refusal = newest(&history, "audit").refused();
    assert!(
        refusal.message.contains("-0707070707070707-"),
        "{refusal:?}"
    );
}

#[test]
fn a_running_services_archive_passes_a_drill_and_an_audit_by_itself() {
    let (cluster, archive) = (Cluster::empty(), scratch());
    let up = cluster.command("up --replicas 3 --banks 1 --snapshot-every 50");
    up.with("--archive", archive.path()).ok();
    let witness = Witness::of(&cluster);
    let alone = |command: &str| {
        kedge(command)
            .with("--archive", archive.path())
            .with("--identity", cluster.identity())
    };
    for epoch in 0..2 {
        let last = witness.pay(170);
        eventually("the archive holds the last payment", || {
            let report = alone("rehearse").result().ok()?;
            (report["seqno"].as_u64()? >= last).then_some(())
        });
        assert_eq!(alone("audit").ok()["epoch"], epoch);
        let both = cluster
            .node("replica1")
            .offline("audit", &cluster.identity());
        assert_eq!(warned(&both.ok(), "stray_file"), "");
        cluster.command("recover").ok();
    }
}
