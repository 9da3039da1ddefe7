//! What operators and accidents do to a stopped node's data directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::{Kedge, Node, kedge};

/// Every file under a folder, by relative path.
#[derive(PartialEq)]
pub struct Backup(pub BTreeMap<PathBuf, Vec<u8>>);

impl Backup {
    /// Leaves out a file that a running node renames or removes meanwhile.
    pub fn of(folder: &Path) -> Self {
        let read = |path: PathBuf| match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => Some((path.strip_prefix(folder).unwrap().into(), bytes.unwrap())),
        };
        Self(files_under(folder).into_iter().filter_map(read).collect())
    }

    /// Makes `folder` what the backed-up folder was. A running node sees all of it or none.
    pub fn restore(&self, folder: &Path) {
        let draft = folder.with_extension("restoring");
        empty(&draft);
        for (path, bytes) in &self.0 {
            fs::create_dir_all(draft.join(path).parent().unwrap()).unwrap();
            fs::write(draft.join(path), bytes).unwrap();
        }
        let _ = fs::remove_dir_all(folder);
        fs::rename(draft, folder).unwrap();
    }
}

/// In order of their paths.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder)
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path());
    let within = |path: PathBuf| {
        if path.is_dir() {
            files_under(&path)
        } else {
            vec![path]
        }
    };
    let mut files: Vec<_> = entries.flat_map(within).collect();
    files.sort();
    files
}

/// Rewrites a file, leaving any other link to it as it was.
pub fn alter(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::remove_file(path).unwrap();
    fs::write(path, bytes).unwrap();
}

fn empty(folder: &Path) {
    let _ = fs::remove_dir_all(folder);
    fs::create_dir(folder).unwrap();
}

impl Node {
    pub fn empty_disk(&self) {
        empty(&self.data);
    }

    /// Oldest first.
    pub fn snapshots(&self) -> Vec<PathBuf> {
        let mut files = files_under(&self.data.join("snapshots"));
        files.retain(|path| path.extension().is_some_and(|ending| ending == "snapshot"));
        files
    }

    /// Removes every sidecar, and every snapshot but the oldest, which it gives.
    pub fn keep_oldest_snapshot(&self) -> PathBuf {
        let snapshots = self.snapshots();
        for snapshot in &snapshots {
            let _ = fs::remove_file(snapshot.with_extension("endorsements"));
        }
        snapshots[1..]
            .iter()
            .for_each(|newer| fs::remove_file(newer).unwrap());
        snapshots[0].clone()
    }

    /// `kedge WORDS --data DATA --identity IDENTITY`.
    pub fn offline(&self, words: &str, identity: &Path) -> Kedge {
        kedge(words)
            .with("--data", &self.data)
            .with("--identity", identity)
    }
}

/// The part of a recovery report that is the same on every path.
pub fn state_in(report: &Value) -> (u64, u64, String) {
    let number = |field: &str| report[field].as_u64().unwrap();
    (
        number("seqno"),
        number("epoch"),
        report["state_digest"].as_str().unwrap().into(),
    )
}
