//! `kedge inspect`, on sound and on damaged histories.

use std::fs;
use std::path::{Path, PathBuf};

use kedge_trust::Sidecar;
use serde_json::Value;

use crate::harness::{Backup, Kedge, Scratch, alter, files_under, kedge, scratch, state_in};

struct History(Scratch);

impl History {
    fn new() -> Self {
        let folder = scratch();
        kedge("synth --size 6MB --recoveries 5 --crashed 3 --snapshot-every 1000 --keep-keys")
            .with("--dir", folder.path())
            .ok();
        Self(folder)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn files(&self, ending: &str) -> Vec<PathBuf> {
        let mut files = files_under(&self.path("data"));
        files.retain(|path| path.extension().is_some_and(|found| found == ending));
        files
    }

    fn run(&self, words: &str, identity: &str) -> Kedge {
        kedge(words)
            .with("--data", self.path("data"))
            .with("--identity", self.path(identity))
    }
}

fn column<'a>(found: &'a Value, table: &str, field: &str) -> Vec<&'a Value> {
    found[table]
        .as_array()
        .unwrap()
        .iter()
        .map(|row| &row[field])
        .collect()
}

fn count(found: &Value, table: &str, field: &str, value: &str) -> usize {
    column(found, table, field)
        .into_iter()
        .filter(|cell| *cell == value)
        .count()
}

fn reorder_links(sidecar: &Path) {
    alter(sidecar, |bytes| {
        let mut sidecar = Sidecar::from_bytes(bytes).unwrap();
        sidecar.links.reverse();
        *bytes = sidecar.to_bytes();
    });
}

#[test]
fn a_sound_history_shows_its_whole_line_and_the_path_of_a_drill() {
    let history = History::new();
    let before = Backup::of(&history.path("data"));
    let found = history.run("inspect", "service.pem").ok();
    assert!(before == Backup::of(&history.path("data")));

    let standings = ["endorsed", "anchor", "dangling", "unendorsed"];
    assert_eq!(
        standings.map(|standing| count(&found, "identities", "standing", standing)),
        [5, 1, 3, 0]
    );
    let line = found["identities"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|reign| reign["standing"] != "dangling");
    let last = line.fold(0, |last, reign| {
        assert_eq!(reign["first"], last + 1);
        reign["last"].as_u64().unwrap()
    });
    let drill = history.run("rehearse", "service.pem").ok();
    assert_eq!(
        (last, state_in(&found["recovery"])),
        (state_in(&drill).0, state_in(&drill))
    );
    assert_eq!(found["recovery"]["snapshot"], drill["snapshot"]);
    assert_eq!(
        count(&found, "snapshots", "verdict", "verified"),
        history.files("snapshot").len()
    );
    assert_eq!(found["gaps"], serde_json::json!([]));

    let newest = history.run("inspect --newest 2", "service.pem").ok();
    assert_eq!(count(&newest, "snapshots", "verdict", "verified"), 2);
}

#[test]
fn each_bad_snapshot_gets_its_own_reason() {
    let history = History::new();
    let (snapshots, sidecars) = (history.files("snapshot"), history.files("endorsements"));
    reorder_links(&sidecars[0]);
    fs::remove_file(&sidecars[1]).unwrap();
    alter(&snapshots[snapshots.len() - 1], |bytes| bytes.truncate(100));
    let found = history.run("inspect", "service.pem").ok();
    let verdicts = found["snapshots"].as_array().unwrap();
    assert_eq!(verdicts[0]["code"], "snapshot_damaged");
    assert_eq!(verdicts[verdicts.len() - 1]["code"], "chain_reordered");
    assert_eq!(verdicts[verdicts.len() - 2]["chain_from"], "ledger");
    assert_eq!(found["recovery"]["snapshot"]["file"], verdicts[1]["file"]);
    assert!(
        history
            .run("inspect", "service.pem")
            .text()
            .contains("some files need attention")
    );
}

#[test]
fn missing_and_damaged_segments_are_gaps_with_their_seqnos() {
    let history = History::new();
    let mut segments = history.files("segment");
    segments.retain(|path| !path.to_str().unwrap().contains("-open-"));
    fs::remove_file(&segments[2]).unwrap();
    alter(&segments[6], |bytes| bytes.truncate(5000));
    let found = history.run("inspect", "service.pem").ok();
    let named = |part: usize| {
        let number = |path: &PathBuf| {
            path.file_name()?
                .to_str()?
                .split('-')
                .nth(part)?
                .parse::<u64>()
                .ok()
        };
        [number(&segments[2]).unwrap(), number(&segments[6]).unwrap()]
    };
    assert_eq!(
        column(&found, "gaps", "first"),
        named(0).map(Value::from).each_ref()
    );
    assert_eq!(
        column(&found, "gaps", "last"),
        named(1).map(Value::from).each_ref()
    );
    assert_eq!(found["recovery"]["path"], "snapshot");
    assert_eq!(
        column(&found, "snapshots", "code").last().unwrap().as_str(),
        Some("ledger_damaged")
    );
}

#[test]
fn an_old_certificate_shows_the_identities_after_it_and_the_refusal() {
    let found = History::new().run("inspect", "identities/000002.pem").ok();
    assert_eq!(found["refusal"]["code"], "stale_identity");
    assert_eq!(
        ["endorsed", "anchor"].map(|standing| count(&found, "identities", "standing", standing)),
        [2, 1]
    );
    assert_eq!(count(&found, "identities", "standing", "unendorsed"), 3);
}

#[test]
fn the_page_stands_alone_and_keeps_a_files_name_as_text() {
    let history = History::new();
    fs::write(
        history.path("data/snapshots/<script>\x1b[2J.snapshot"),
        "junk",
    )
    .unwrap();
    let text = history
        .run("inspect", "service.pem")
        .with("--html", history.path("drill.html"))
        .text();
    assert!(text.contains("<script>") && !text.contains('\x1b'));
    for page in [
        fs::read_to_string(history.path("drill.html")).unwrap(),
        history.run("inspect --html", "service.pem").text(),
    ] {
        assert!(
            page.starts_with("<!DOCTYPE html>")
                && page.contains("<svg")
                && page.contains("&lt;script&gt;")
        );
        assert!(
            ["<script", "src=", "href=", "url("]
                .iter()
                .all(|reference| !page.contains(reference))
        );
    }
}
