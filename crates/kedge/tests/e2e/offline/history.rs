//! A synthetic history that a test may tamper with, and the state that it must give.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_books::Signer;
use kedge_store::{LocalDisk, Sealed, SegmentFile, SegmentName, Tail};
use kedge_trust::{Anchor, Epoch, Link, ServiceKey, Sidecar};
use serde_json::Value;

use super::forger::SegmentParts;
use crate::harness::{Kedge, Refusal, Scratch, kedge, scratch};

/// A few dozen segments over seven epochs.
pub const SMALL: &str = "--size 3MB --accounts 500 --snapshot-every 400 --recoveries 6 --crashed 3";

pub struct History {
    pub dir: Scratch,
    /// What `synth` printed.
    pub made: Value,
}

impl History {
    pub fn small() -> Self {
        Self::synth(SMALL)
    }

    /// One without slices, in which a restore from an old snapshot crosses every later segment.
    pub fn small_in_format_1() -> Self {
        Self::synth(&format!("{SMALL} --format-1 1GB"))
    }

    /// One in format 2 whose slices are all lost, so that such a restore crosses them too.
    pub fn small_without_slices() -> Self {
        let history = Self::small();
        for segment in history.segments() {
            let mut parts = SegmentParts::read(&history, &segment);
            parts.slice.clear();
            parts.replace(&history, &segment);
        }
        history
    }

    pub fn synth(flags: &str) -> Self {
        Self::made_by(kedge("synth").words(flags))
    }

    pub fn made_by(synth: Kedge) -> Self {
        let dir = scratch();
        let made = synth.words("--keep-keys").with("--dir", dir.path()).ok();
        History { dir, made }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn disk(&self) -> LocalDisk {
        LocalDisk::new(self.path("data"))
    }

    pub fn anchor(&self) -> Anchor {
        Anchor::from_pem(&fs::read(self.path("service.pem")).unwrap()).unwrap()
    }

    /// The certificate of `epoch`, and beside it, with the ending `key`, its key.
    pub fn certificate(&self, epoch: u64) -> PathBuf {
        self.path(&format!("identities/{epoch:06}.pem"))
    }

    pub fn signer(&self, epoch: Epoch) -> Signer {
        let pem = fs::read(self.certificate(epoch.0).with_extension("key")).unwrap();
        let ledger = self.tail().head().ledger;
        Signer {
            key: Arc::new(ServiceKey::from_pem(pem).unwrap()),
            ledger,
            epoch,
        }
    }

    /// `command` on the data directory, with the newest certificate.
    pub fn run(&self, command: &str) -> Kedge {
        self.run_as(command, &self.path("service.pem"))
    }

    pub fn run_as(&self, command: &str, identity: &Path) -> Kedge {
        kedge(command)
            .with("--data", self.path("data"))
            .with("--identity", identity)
    }

    pub fn verify(&self, file: &Path) -> Kedge {
        kedge("verify")
            .with("--identity", self.path("service.pem"))
            .arg(file)
    }

    /// Runs a command that must reach the state that `synth` did, and gives its report.
    #[track_caller]
    pub fn same_state(&self, command: Kedge) -> Value {
        let report = command.ok();
        for field in ["seqno", "epoch", "state_digest"] {
            assert_eq!(report[field], self.made[field], "{field} in {report}");
        }
        report
    }

    #[track_caller]
    pub fn rehearse(&self) -> Value {
        self.same_state(self.run("rehearse"))
    }

    /// Oldest first.
    pub fn snapshots(&self) -> Vec<PathBuf> {
        self.files("data/snapshots", "snapshot")
    }

    pub fn files(&self, folder: &str, ending: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.path(folder))
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let mut files: Vec<_> = paths
            .filter(|path| path.extension().is_some_and(|found| found == ending))
            .collect();
        files.sort();
        files
    }

    pub fn remove_sidecars(&self) {
        self.files("data/snapshots", "endorsements")
            .iter()
            .for_each(remove);
    }

    /// Removes every snapshot but the one at `place`, and gives that one.
    pub fn keep_only_snapshot(&self, place: usize) -> PathBuf {
        let mut snapshots = self.snapshots();
        let kept = snapshots.remove(place);
        snapshots.iter().for_each(remove);
        kept
    }

    /// The sealed segments, in order.
    pub fn segments(&self) -> Vec<Sealed> {
        let disk = self.disk();
        let files = SegmentFile::list(&disk).unwrap().into_iter();
        let sealed = files.filter(|file| matches!(file.name, SegmentName::Sealed { .. }));
        sealed
            .map(|file| Sealed::open(&disk, &file.name.to_string(), file.length).unwrap())
            .collect()
    }

    pub fn file_of(&self, segment: &Sealed) -> PathBuf {
        self.disk().path(segment.name())
    }

    /// The open segment of the newest identity.
    pub fn tail_file(&self) -> PathBuf {
        let (disk, identity) = (self.disk(), self.anchor().fingerprint());
        let files = SegmentFile::list(&disk).unwrap();
        let own = files
            .iter()
            .rfind(|file| file.name.is_open_under(&identity));
        disk.path(&own.unwrap().name.to_string())
    }

    pub fn tail(&self) -> Tail {
        Tail::read(&self.disk(), &self.anchor().fingerprint())
            .unwrap()
            .unwrap()
    }

    /// Every file of the data directory, with its bytes.
    pub fn contents(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let (mut found, mut pending) = (BTreeMap::new(), vec![self.path("data")]);
        while let Some(path) = pending.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => pending.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) => drop(found.insert(path.clone(), fs::read(path).unwrap())),
            }
        }
        found
    }
}

pub fn remove(path: impl AsRef<Path>) {
    fs::remove_file(path).unwrap();
}

pub fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn flip(path: &Path, offset: u64) {
    edit(path, |bytes| bytes[offset as usize] ^= 1);
}

pub fn sidecar_of(snapshot: &Path) -> PathBuf {
    snapshot.with_extension("endorsements")
}

pub fn read_sidecar(snapshot: &Path) -> Sidecar {
    Sidecar::from_bytes(&fs::read(sidecar_of(snapshot)).unwrap()).unwrap()
}

/// Changes a sidecar and gives it a checksum that passes.
pub fn edit_sidecar(snapshot: &Path, change: impl FnOnce(&mut Sidecar)) {
    let mut sidecar = read_sidecar(snapshot);
    change(&mut sidecar);
    fs::write(sidecar_of(snapshot), sidecar.to_bytes()).unwrap();
}

/// Makes the anchor's link, which is the last, one that the anchor did not sign.
pub fn forge(sidecar: &mut Sidecar) {
    let mut bytes = sidecar.links.pop().unwrap().bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    sidecar.links.push(Link::from_bytes(&bytes).unwrap());
}

pub fn rejections(report: &Value) -> Vec<&str> {
    let rejected = report["rejected"].as_array().unwrap().iter();
    rejected
        .map(|rejected| rejected["code"].as_str().unwrap())
        .collect()
}

/// The messages of a report's warnings with this code, a line each.
pub fn warned(report: &Value, code: &str) -> String {
    let warnings = report["warnings"].as_array().unwrap().iter();
    let warnings = warnings.filter(|warning| warning["code"] == code);
    let lines = warnings.map(|warning| warning["message"].as_str().unwrap().to_owned() + "\n");
    lines.collect()
}

pub fn name_of(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

#[track_caller]
pub fn assert_names(refusal: &Refusal, path: &Path) {
    assert!(
        refusal.message.contains(name_of(path)),
        "{path:?} in {refusal:?}"
    );
}

#[track_caller]
pub fn assert_used(report: &Value, snapshot: &Path, chain_from: &str) {
    assert_eq!(report["path"], "snapshot", "{report}");
    assert_eq!(report["snapshot"]["file"], snapshot.to_str().unwrap());
    assert_eq!(report["snapshot"]["chain_from"], chain_from);
}

#[track_caller]
pub fn assert_replayed(report: &Value, rejected: &[&str]) {
    assert_eq!(report["path"], "full_replay", "{report}");
    assert!(report["snapshot"].is_null());
    assert_eq!(rejections(report), rejected, "{report}");
}
