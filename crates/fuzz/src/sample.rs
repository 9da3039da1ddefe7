//! The true ledger that inputs are made from and compared with.
//!
//! `sample/` goes from format 1 to 2. It is release 0.2.0's output of
//! `kedge synth --size 30KB --recoveries 2 --crashed 1 --accounts 28 --snapshot-every 20 --format-1 6KB`.
//! `sample-3/` goes from format 1 to 3, and is 0.3.0's output of the same with one recovery.
//! `sample-4/` is all of format 4: 0.5.0's output with one recovery, `--size 38KB` and `--ids random`.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kedge_books::{Block, Executor, State};
use kedge_restore::{Options, Sources, own_log, restore};
use kedge_store::snapshot::SnapshotFile;
use kedge_store::{
    Entry, FileSource, LEDGER, LocalDisk, OpenPart, PIECES, SNAPSHOTS, Sealed, Tail,
};
use kedge_trust::{Anchor, Chain, Hash, ProvenEvidence, Seqno, Sidecar};

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| Sample::read("sample"));
pub static SAMPLE_3: LazyLock<Sample> = LazyLock::new(|| Sample::read("sample-3"));
pub static SAMPLE_4: LazyLock<Sample> = LazyLock::new(|| Sample::read("sample-4"));

pub fn samples() -> impl Iterator<Item = &'static Sample> {
    [&*SAMPLE, &*SAMPLE_3, &*SAMPLE_4].into_iter()
}

pub struct Sample {
    pub anchor: Anchor,
    pub files: BTreeMap<String, Bytes>,
    pub tail: Tail,
    pub chain: Chain,
    /// An open part at the tail's start, with nothing in it.
    pub open: OpenPart,
    pub digest: Hash,
    pub leaves: Vec<Vec<u8>>,
    /// Each sealed block, after the executor that is about to replay it.
    pub blocks: Vec<(Executor, Block)>,
    /// Each sealed segment, between the state at its start and its delta.
    pub segments: Vec<(State, Sealed, Bytes)>,
    pub snapshots: Vec<(SnapshotFile, Sidecar)>,
}

impl Sample {
    fn read(folder: &str) -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
        let anchor = Anchor::from_pem(&std::fs::read(folder.join("service.pem")).unwrap()).unwrap();
        let disk = Arc::new(LocalDisk::new(folder.join("data")));
        let listing = ["", LEDGER, SNAPSHOTS, PIECES]
            .into_iter()
            .flat_map(|folder| disk.list(folder).unwrap());
        let files =
            listing.map(|(name, length)| (name.clone(), disk.read(&name, 0..length).unwrap()));
        let tail = own_log(&*disk, &anchor).unwrap();
        let restored = restore(
            &Sources::one(disk.clone()),
            &anchor,
            &tail,
            &Options::default(),
        )
        .unwrap();
        let mut sample = Self {
            files: files.collect(),
            chain: restored.chain.clone(),
            open: restored.sealer.open_part().clone(),
            digest: restored.finish(&tail).unwrap().report.state_digest,
            leaves: Vec::new(),
            blocks: Vec::new(),
            segments: Vec::new(),
            snapshots: Vec::new(),
            anchor,
            tail,
        };
        sample.take_apart();
        sample
    }

    /// The evidence of the cut at `seqno`, if there is a snapshot there.
    pub fn evidence(&self, seqno: Seqno) -> Option<ProvenEvidence> {
        let mut snapshots = self.snapshots.iter();
        let (file, sidecar) = snapshots.find(|(file, _)| file.packing.end.seqno() == seqno)?;
        let proven = file.receipt.verify(&self.anchor, Some(sidecar)).unwrap();
        Some(proven.evidence().unwrap())
    }

    fn take_apart(&mut self) {
        let mut executor = Executor::new(State::empty());
        for (name, bytes) in &self.files {
            if let Ok(sealed) = Sealed::parse(name, bytes) {
                let parts = sealed.split(bytes).unwrap();
                executor.begin_epoch();
                self.segments
                    .push((executor.state().clone(), sealed, parts.delta));
                for block in parts.entries.iter().filter_map(Entry::block) {
                    self.blocks.push((executor.clone(), block.clone()));
                    executor.replay(block).unwrap();
                    executor.commit();
                }
            } else if let Ok(snapshot) = SnapshotFile::decode(name, bytes.clone()) {
                let sidecar = &self.files[&kedge_store::snapshot::sidecar_name(name)];
                self.snapshots
                    .push((snapshot, Sidecar::from_bytes(sidecar).unwrap()));
            }
        }
        let blocks = self
            .blocks
            .iter()
            .map(|(_, block)| block)
            .chain(self.tail.entries().filter_map(Entry::block));
        self.leaves = blocks.flat_map(Block::leaves).map(Vec::from).collect();
    }
}
