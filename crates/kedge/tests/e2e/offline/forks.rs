//! Histories are told apart by their roots, and a source that was not read is not an empty one.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use kedge_reader::Meter;
use kedge_restore::{Search, Sources, furthest, furthest_with};
use kedge_store::{Archive, FileSource, LocalDisk, Tail, Unsealed};
use kedge_trust::{Code, Seqno};

use super::branch::Branch;
use super::history::{History, remove, warned};
use crate::harness::kedge;

fn history() -> History {
    History::synth("--size 400KB --accounts 50 --snapshot-every 200 --recoveries 1")
}

fn folders(paths: &[&Path]) -> Sources {
    let open = |path: &&Path| Arc::new(LocalDisk::new(path)) as Arc<dyn FileSource>;
    let sources = paths.iter().map(open).collect();
    Sources { sources }
}

#[test]
fn a_real_disk_beats_a_clone_in_the_archive_and_the_parting_is_named() {
    let history = history();
    let (data, archive) = (history.path("data"), history.path("archive"));
    let (mut real, mut clone) = (Branch::of(&history), Branch::of(&history));
    let parting = real.end().seqno;
    real.open(50, "real", 30, 1).rest(50).write_log(&data);
    for term in 60..66 {
        clone.open(term, "test", 150, 1);
    }
    clone.rest(66).upload(&archive);

    let report = history.run("rehearse").with("--archive", &archive).ok();
    assert_eq!(report["seqno"], real.end().seqno.0);
    let warning = warned(&report, "history_diverged");
    assert!(
        warning.contains(&format!("after seqno {parting} ")),
        "{report}"
    );

    let sources = folders(&[&data, &archive]);
    let found = furthest(&sources, &real.anchor).unwrap();
    assert_eq!(found.kept_through(), parting);
    let search = Search {
        floor: Some(clone.end()),
        ..Search::default()
    };
    let chosen = furthest_with(&sources, &real.anchor, &search).unwrap();
    assert_eq!(
        (chosen.signed.end, chosen.kept_through()),
        (clone.end(), parting)
    );
}

#[test]
fn a_dead_branch_with_a_higher_epoch_does_not_make_the_newest_certificate_stale() {
    let history = history();
    let (archive, certificate) = (history.path("archive"), history.path("newest.pem"));
    let (mut dead, mut live) = (Branch::of(&history), Branch::of(&history));
    let parting = live.end().seqno;
    // Its clocks were a year ahead, too.
    dead.recover(None).open(1, "dead", 5, 365 * 86_400);
    dead.recover(None).open(1, "dead", 5, 1).upload(&archive);
    live.recover(Some(parting))
        .open(1, "live", 9, 1)
        .upload(&archive);

    fs::write(&certificate, live.anchor.pem()).unwrap();
    let rehearse = || {
        kedge("rehearse")
            .with("--archive", &archive)
            .with("--identity", &certificate)
    };
    let report = rehearse().ok();
    assert_eq!(report["seqno"], live.end().seqno.0);
    assert!(warned(&report, "history_diverged").contains(&dead.anchor.fingerprint().to_string()));
    let found = furthest(&folders(&[&archive]), &live.anchor).unwrap();
    assert_eq!(
        found.kept_through(),
        live.end().seqno,
        "that loss is on record already"
    );

    fs::write(&certificate, history.anchor().pem()).unwrap();
    assert_eq!(rehearse().refused().code, "stale_identity");
}

#[test]
fn going_back_to_an_earlier_certificate_loses_all_that_followed_the_parting() {
    let history = history();
    let (data, archive) = (history.path("data"), history.path("archive"));
    let (mut old, mut successor) = (Branch::of(&history), Branch::of(&history));
    let parting = old.end().seqno;
    successor
        .recover(None)
        .open(1, "new", 5, 60)
        .upload(&archive);
    old.open(50, "old", 40, 1).rest(50).write_log(&data);

    let sources = folders(&[&data, &archive]);
    let refusal = furthest(&sources, &old.anchor).unwrap_err();
    assert_eq!(refusal.code(), Code::StaleIdentity);
    let search = Search {
        supersedes: vec![successor.anchor.fingerprint()],
        ..Search::default()
    };
    let found = furthest_with(&sources, &old.anchor, &search).unwrap();
    assert_eq!(
        (found.signed.end, found.kept_through()),
        (old.end(), parting)
    );

    // A service that went on afterwards has left that successor behind, as it does a clone's.
    old.open(50, "old", 1, 3600).write_log(&data);
    let found = furthest(&sources, &old.anchor).unwrap();
    assert_eq!(
        (found.signed.end, found.kept_through()),
        (old.end(), parting)
    );
}

#[test]
fn a_disk_with_a_gap_or_junk_hides_no_sound_disks_log() {
    let history = history();
    let [archive, sound, gapped, false_one] = ["archive", "a", "b", "c"].map(|it| history.path(it));
    let mut service = Branch::of(&history);
    service.open(50, "x", 10, 1).upload(&archive);
    for _ in 0..5 {
        service.open(50, "x", 130, 1);
    }
    for folder in [&sound, &gapped, &false_one] {
        service.write_log(folder);
    }
    let first_file = service.tail.head().open_name().to_string();
    remove(gapped.join(&first_file));
    fs::write(false_one.join(&first_file), "junk").unwrap();

    let sources = folders(&[&gapped, &false_one, &sound, &archive]);
    let found = furthest(&sources, &service.anchor).unwrap();
    assert_eq!(
        (found.signed.end, &found.tail),
        (service.end(), &service.tail)
    );
    assert!(found.forks.is_empty());
}

#[test]
fn an_archive_that_is_unmounted_or_anothers_is_refused_and_never_taken_for_empty() {
    let history = history();
    let archive = history.path("archive");
    fs::create_dir(&archive).unwrap();
    let refusal = |command| history.run(command).with("--archive", &archive).refused();
    for command in ["rehearse", "audit"] {
        assert_eq!(refusal(command).code, "archive_unread");
    }
    let alone = kedge("rehearse").with("--archive", &archive);
    let alone = alone.with("--identity", history.path("service.pem"));
    assert_eq!(alone.refused().code, "archive_unread");

    Branch::of(&History::synth(
        "--size 300KB --snapshot-every 200 --seed 2",
    ))
    .upload(&archive);
    assert_eq!(refusal("rehearse").code, "archive_unread");
}

/// An archive whose reads of names with this beginning fail.
struct Failing(Archive, &'static str);

impl FileSource for Failing {
    fn label(&self) -> String {
        self.0.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.read(folder, 0..0)
            .or_else(|error| match error.to_string().as_str() {
                "SlowDown" => Err(error),
                _ => Ok(Bytes::new()),
            })?;
        self.0.list(folder)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match name.starts_with(self.1) {
            true => Err(io::Error::other("SlowDown")),
            false => self.0.read(name, range),
        }
    }

    fn is_archive(&self) -> bool {
        true
    }
}

#[test]
fn whichever_request_to_the_archive_fails_it_is_reported_as_unread() {
    let history = history();
    let archive = history.path("archive");
    let mut service = Branch::of(&history);
    service
        .open(50, "x", 300, 1)
        .open(50, "x", 10, 1)
        .upload(&archive);
    for failing in [
        "kedge-archive",
        "unsealed",
        "unsealed/",
        "ledger",
        "ledger/",
        "none",
    ] {
        let mut sources = folders(&[&history.path("data")]);
        let opened = Archive::open(archive.to_str().unwrap()).unwrap();
        sources.sources.push(Arc::new(Failing(opened, failing)));
        let found = furthest(&sources, &service.anchor).unwrap();
        match failing {
            "none" => assert_eq!((found.signed.end, found.unread), (service.end(), vec![])),
            _ => assert_eq!(
                found.unread[0].error().code(),
                Code::ArchiveUnread,
                "{failing}"
            ),
        }
    }
}

#[test]
fn a_drill_warns_of_a_lost_segment_that_it_did_not_need() {
    let history = history();
    assert_eq!(warned(&history.rehearse(), "history_incomplete"), "");
    let lost = &history.segments()[1];
    remove(history.file_of(lost));
    let warning = warned(&history.rehearse(), "history_incomplete");
    let seqnos = format!("seqnos {} to {} ", lost.first(), lost.last());
    assert!(warning.contains(&seqnos), "{warning}");
}

#[test]
fn an_audit_passes_over_the_snapshots_of_a_branch_whose_loss_was_accepted() {
    let history = history();
    let (data, certificate) = (history.path("data"), history.path("newest.pem"));
    let (mut lost, mut kept) = (Branch::of(&history), Branch::of(&history));
    lost.snapshot(50, &data);
    let after: Seqno = kept.end().seqno;
    kept.recover(Some(after));
    (0..3).for_each(|_| _ = kept.open(1, "kept", 250, 1));
    kept.upload(&history.path("archive"));
    remove(data.join("reach"));
    fs::write(&certificate, kept.anchor.pem()).unwrap();
    let audit = history.run_as("audit", &certificate);
    let report = audit.with("--archive", history.path("archive")).ok();
    assert!(
        warned(&report, "unused_files").contains(".snapshot"),
        "{report}"
    );
}

#[test]
fn what_a_search_knows_already_is_not_read_again_and_a_clone_still_shows() {
    let history = History::synth("--size 600KB --accounts 50 --snapshot-every 1000000");
    let [archive, disk] = ["archive", "disk"].map(|name| history.path(name));
    let (mut service, mut clone) = (Branch::of(&history), Branch::of(&history));
    let (mut logs, mut uploaded) = (Vec::new(), service.tail.segments[0].entries.len());
    service.upload(&archive);
    for _ in 0..40 {
        (0..4).for_each(|_| _ = service.open(50, "a-rather-long-name-for-an-account", 500, 1));
        let open = &service.tail.segments[0];
        let (head, entries) = (open.head.clone(), open.entries[uploaded..].to_vec());
        let run = Unsealed { head, entries };
        fs::write(archive.join(run.name()), run.encode()).unwrap();
        uploaded = open.entries.len();
        logs.push(service.tail.clone());
    }
    let archived = service.end();
    service.open(50, "last", 10, 1).write_log(&disk);
    let whole = fs::metadata(disk.join(service.tail.head().open_name().to_string()));
    let whole = whole.unwrap().len();

    let search = |known: &[Tail]| {
        let meter = Meter::default();
        let metered = |Sources { sources }| Sources {
            sources: sources.iter().map(|source| meter.on(source)).collect(),
        };
        let search = Search {
            known: known.to_vec(),
            ..Search::default()
        };
        let sources = metered(folders(&[&archive]));
        let found = furthest_with(&sources, &service.anchor, &search);
        (found.unwrap().signed.end, 100 * meter.bytes() / whole)
    };
    let expect = |(end, percent), due, most| assert!(end == due && percent <= most, "{percent}%");
    expect(search(&[]), archived, 110);
    expect(search(&[service.tail.clone()]), archived, 5);
    expect(search(&logs[39..]), archived, 8);
    expect(search(&logs[37..38]), archived, 8);
    // Of another history, longer or shorter, nothing is taken for the archive's.
    for blocks in [3, 200] {
        (0..blocks).for_each(|_| _ = clone.open(50, "clone", 5, 1));
        expect(search(&[clone.tail.clone()]), archived, 320);
    }
}
