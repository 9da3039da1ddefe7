//! The audit fails on damage to any file of ours, by its name, and says what it did not check.

use std::fs;
use std::path::Path;

use kedge_store::Tail;

use super::history::{History, assert_names, edit, flip, name_of, remove, sidecar_of, warned};
use crate::harness::{Kedge, files_under, kedge, scratch};

const TINY: &str = "--size 150KB --accounts 40 --snapshot-every 60 --recoveries 3 --crashed 2";

/// Flips a bit in each file under `folder` in turn, and then halves it.
fn assert_any_damage_is_named(history: &History, folder: &Path, audit: impl Fn() -> Kedge) {
    history.same_state(audit());
    for path in files_under(folder) {
        let sound = fs::read(&path).unwrap();
        println!("damaging {}", path.display());
        flip(&path, sound.len() as u64 / 2);
        assert_names(&audit().refused(), &path);
        fs::write(&path, &sound[..sound.len() - 1]).unwrap();
        assert_names(&audit().refused(), &path);
        fs::write(&path, sound).unwrap();
    }
}

#[test]
fn damage_to_any_file_of_a_data_directory_fails_the_audit_by_name() {
    let history = History::synth(&format!("{TINY} --snapshots ends"));
    assert_any_damage_is_named(&history, &history.path("data"), || history.run("audit"));
}

#[test]
fn damage_to_any_file_of_the_archive_fails_the_audit_although_the_directory_is_sound() {
    let archive = scratch();
    let synth = kedge("synth --snapshots ends").words(TINY);
    let history = History::made_by(synth.with("--archive", archive.path()));
    let audit = || history.run("audit").with("--archive", archive.path());
    let lacking = warned(&history.same_state(audit()), "history_incomplete");
    assert!(lacking.contains("/data lacks"), "{lacking}");
    for path in files_under(&archive.path().join("ledger")) {
        fs::copy(&path, history.path("data/ledger").join(name_of(&path))).unwrap();
    }
    assert_any_damage_is_named(&history, archive.path(), audit);
}

#[test]
fn a_ledger_that_ends_before_its_own_snapshots_fails_the_audit_and_a_drill_says_so() {
    let history = History::synth("--size 500KB --accounts 100 --snapshot-every 200");
    let (segments, newest) = (history.segments(), history.snapshots().pop().unwrap());
    let (sealed, later) = segments[3..].split_first().unwrap();
    let mut open = sealed.head().encode();
    sealed.entries(&history.disk()).unwrap()[0].encode(&mut open);
    remove(history.tail_file());
    remove(history.path("data/reach"));
    (later.iter().chain([sealed])).for_each(|segment| remove(history.file_of(segment)));
    fs::write(
        history.disk().path(&sealed.head().open_name().to_string()),
        open,
    )
    .unwrap();
    assert_names(&history.run("audit").refused(), &newest);
    assert!(warned(&history.run("rehearse").ok(), "ledger_damaged").contains(name_of(&newest)));
}

#[test]
fn a_cut_open_segment_fails_the_audit_and_an_end_that_nothing_notes_is_named() {
    let history = History::small();
    assert_eq!(history.run("audit").ok()["warnings"], serde_json::json!([]));
    remove(history.path("data/reach"));
    assert!(warned(&history.run("audit").ok(), "not_checked").contains("`reach`"));
    let tail = history.tail_file();
    edit(&tail, |bytes| bytes.truncate(bytes.len() - 20));
    assert_names(&history.run("audit").refused(), &tail);
}

#[test]
fn a_foreign_file_in_the_place_of_a_dangling_branch_or_a_sidecar_fails_the_audit() {
    let (history, other) = (History::synth(TINY), History::synth(TINY));
    let is_dangling = |path: &&std::path::PathBuf| {
        let log = Tail::of_file(&history.disk(), &format!("ledger/{}", name_of(path)));
        log.is_ok_and(|log| !log.has_opened())
    };
    let files = history.files("data/ledger", "segment");
    let dangling = files.iter().find(is_dangling).unwrap();
    let snapshots = history.snapshots();
    let (sidecar, another) = (sidecar_of(&snapshots[0]), sidecar_of(&snapshots[1]));
    for (path, foreign) in [(dangling, &other.tail_file()), (&sidecar, &another)] {
        let sound = fs::read(path).unwrap();
        fs::copy(foreign, path).unwrap();
        assert_names(&history.run("audit").refused(), path);
        history.rehearse();
        fs::write(path, sound).unwrap();
    }
}

#[test]
fn an_audit_since_a_seqno_checks_all_from_there_and_says_that_it_did_no_more() {
    let history = History::small();
    let segments = history.segments();
    flip(&history.file_of(&segments[0]), segments[0].length() / 2);
    history.run("audit").refused();
    for segment in &segments[2..] {
        let audit = format!("audit --since {}", segment.first().0 + 1);
        let report = history.same_state(history.run(&audit));
        assert!(report["first"].as_u64().unwrap() <= segment.first().0 + 1);
        assert_ne!(warned(&report, "not_checked"), "");

        let file = history.file_of(segment);
        flip(&file, segment.body().end - 1);
        assert_names(&history.run(&audit).refused(), &file);
        flip(&file, segment.body().end - 1);
    }
    history.same_state(history.run("audit --since 999999999"));
}
