//! A mirror's snapshot on its disk, in the same files as a replica's.
//!
//! Pieces are named by their hashes and written as they arrive. So a fetch that was cut short, and
//! a snapshot from any earlier identity, both spare the next fetch whatever still serves. Every
//! piece is checked when it is read.
//!
//! A snapshot with its manifest is a [base](crate::base), which may be all that is left of the
//! state after a disaster. So an older one goes only once a newer is durable.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::State;
use kedge_store::snapshot::{self, Packing, PieceFile, SnapshotFile};
use kedge_store::{Disk, PIECES, SegmentName};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Evidence, Receipt, Seqno, leaf};
use tokio::sync::{mpsc, oneshot};

use super::held_snapshot::{Checked, Form};
use super::{HeldSnapshot, PieceNumber, proven_evidence};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// A piece as read from the disk; `None` if it was damaged.
pub type Stored = (PieceNumber, Option<Checked>);

/// Pieces read or synced in one go.
const BATCH: usize = 16;
/// A piece has reached the disk by the time that this many more have been written.
const ON_THEIR_WAY: usize = 24;

enum CacheWrite {
    Write(PieceFile, Bytes),
    Save(
        Arc<HeldSnapshot>,
        Option<Bytes>,
        oneshot::Sender<Outcome<Option<Seqno>>>,
    ),
}

pub struct Cache {
    disk: Arc<dyn Disk>,
    /// One job for each piece in memory at most. They are done in order.
    jobs: mpsc::UnboundedSender<CacheWrite>,
}

impl Cache {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        tokio::spawn(work(disk.clone(), queue));
        Self { disk, jobs }
    }

    /// The pieces of `held_snapshot` that the disk seems to have, and then each as it is read.
    pub async fn read(
        &self,
        held_snapshot: &Arc<HeldSnapshot>,
    ) -> (Vec<PieceNumber>, mpsc::Receiver<Stored>) {
        let disk = self.disk.clone();
        let present = offload(move || present(&*disk)).await.unwrap_or_default();
        let files = PieceFile::all_in(held_snapshot.outline()).enumerate();
        let stored: Vec<_> = files
            .filter(|(_, file)| present.contains(&(file.name(), file.length.into())))
            .collect();
        let numbers = stored.iter().map(|(number, _)| *number).collect();
        let (sender, receiver) = mpsc::channel(BATCH);
        tokio::spawn(read_all(
            self.disk.clone(),
            held_snapshot.clone(),
            stored,
            sender,
        ));
        (numbers, receiver)
    }

    /// Stores a piece that has just arrived.
    pub fn write(&self, piece: &Checked) {
        let (file, bytes) = piece.file();
        let _ = self.jobs.send(CacheWrite::Write(file, bytes));
    }

    /// Makes a whole snapshot the newest on the disk, and gives the cut of the newest base there.
    pub async fn save(
        &self,
        held_snapshot: Arc<HeldSnapshot>,
        manifest: Option<Bytes>,
    ) -> Outcome<Option<Seqno>> {
        let (done, outcome) = oneshot::channel();
        let _ = (self.jobs).send(CacheWrite::Save(held_snapshot, manifest, done));
        outcome.await?
    }

    pub async fn may_have_later_than(&self, cut: Seqno) -> bool {
        let disk = self.disk.clone();
        let listed = offload(move || snapshot::list(&*disk)).await;
        !listed.is_ok_and(|listed| listed.iter().all(|it| it.seqno <= cut))
    }

    /// The manifest that `evidence` names, if the disk has it.
    pub async fn manifest(&self, evidence: Evidence) -> Option<Bytes> {
        let disk = self.disk.clone();
        let file = offload(move || SnapshotFile::read(&*disk, &snapshot::name(evidence.seqno)));
        let manifest = file.await.ok()?.packing.manifest_in(&evidence)?;
        Some(manifest.bytes().clone())
    }

    /// The disk's snapshot with its receipt, if the anchor vouches for it.
    pub async fn load(&self, anchor: &Anchor) -> Option<(Bytes, State)> {
        let (disk, anchor) = (self.disk.clone(), anchor.clone());
        let load = move || -> Outcome<_> {
            let newest = snapshot::list(&*disk)?.pop().ok_or("there is none")?;
            let file = SnapshotFile::read(&*disk, &newest.name)?;
            let receipt = file.receipt.to_bytes();
            let evidence = proven_evidence(&receipt, &anchor)?;
            Ok((
                receipt.into(),
                snapshot::load(&[&*disk], &file.packing, &evidence)?,
            ))
        };
        offload(load)
            .await
            .inspect_err(|error| tracing::debug!("no snapshot from the disk: {error}"))
            .ok()
    }
}

async fn read_all(
    disk: Arc<dyn Disk>,
    held_snapshot: Arc<HeldSnapshot>,
    files: Vec<(PieceNumber, PieceFile)>,
    results: mpsc::Sender<Stored>,
) {
    for batch in files.chunks(BATCH) {
        let (disk, held_snapshot, batch) = (disk.clone(), held_snapshot.clone(), batch.to_vec());
        let read = move |(number, file): (PieceNumber, PieceFile)| {
            let bytes = disk.read(&file.name(), 0..file.length.into()).ok();
            disk.uncache(&file.name());
            (
                number,
                bytes.and_then(|bytes| held_snapshot.check(number, Form::Plain(bytes))),
            )
        };
        for stored in offload(move || batch.into_iter().map(read).collect::<Vec<_>>()).await {
            if results.send(stored).await.is_err() {
                return;
            }
        }
    }
}

async fn work(disk: Arc<dyn Disk>, mut queue: mpsc::UnboundedReceiver<CacheWrite>) {
    let mut writer = Writer {
        disk,
        cached: VecDeque::new(),
        synced: BTreeSet::new(),
        failing: false,
    };
    let mut jobs = Vec::new();
    while queue.recv_many(&mut jobs, usize::MAX).await > 0 {
        let batch = std::mem::take(&mut jobs);
        writer = offload(move || {
            batch.into_iter().for_each(|job| writer.run(job));
            writer
        })
        .await;
    }
}

fn present(disk: &dyn Disk) -> std::io::Result<BTreeSet<(String, u64)>> {
    Ok(disk.list(PIECES)?.into_iter().collect())
}

struct Writer {
    disk: Arc<dyn Disk>,
    /// The newest files, which are still on their way to the disk.
    cached: VecDeque<String>,
    /// The files of the last snapshot that are known to be durable.
    synced: BTreeSet<String>,
    failing: bool,
}

impl Writer {
    fn run(&mut self, job: CacheWrite) {
        match job {
            CacheWrite::Write(file, bytes) => {
                let written = self.write(file, &bytes);
                self.note(&written);
            }
            CacheWrite::Save(held_snapshot, manifest, done) => {
                let saved = self.save(&held_snapshot, manifest);
                self.note(&saved);
                let _ = done.send(saved);
            }
        }
    }

    fn note<T>(&mut self, done: &Outcome<T>) {
        if let (Err(error), false) = (done, self.failing) {
            tracing::warn!("cannot keep the snapshot on disk: {error}");
        }
        self.failing = done.is_err();
    }

    /// Reuses a little of the page cache rather than filling it with a second copy of the state.
    /// In a virtual machine, touching new memory can cost more than fetching what goes into it.
    fn write(&mut self, file: PieceFile, bytes: &[u8]) -> Outcome {
        let name = file.name();
        self.synced.remove(&name);
        self.disk.create(&name)?.append(bytes)?;
        self.disk.uncache(&name);
        self.cached.push_back(name);
        let written = self.cached.len().saturating_sub(ON_THEIR_WAY);
        self.cached
            .drain(..written)
            .for_each(|name| self.disk.uncache(&name));
        Ok(())
    }

    fn save(
        &mut self,
        held_snapshot: &HeldSnapshot,
        manifest: Option<Bytes>,
    ) -> Outcome<Option<Seqno>> {
        let disk = self.disk.clone();
        let present = present(&*disk)?;
        for (number, file) in PieceFile::all_in(held_snapshot.outline()).enumerate() {
            if !present.contains(&(file.name(), file.length.into())) {
                self.write(
                    file,
                    &held_snapshot
                        .piece(number)
                        .ok_or("the snapshot is not whole")?,
                )?;
            }
        }
        let offer = held_snapshot.offer();
        let outline = PieceFile::of(&offer.outline);
        if outline.read(&*disk).is_err() {
            self.write(outline, &offer.outline)?;
        }
        let packing = Packing {
            manifest,
            outline,
            deltas: Vec::new(),
            end: held_snapshot.outline().frontier.clone(),
        };
        let mut needed: BTreeSet<String> = packing
            .files(held_snapshot.outline())
            .map(|file| file.name())
            .collect();
        let file = SnapshotFile {
            receipt: Receipt::from_bytes(&offer.receipt)?,
            packing,
        };
        kedge_store::write_atomic(&*disk, &file.name(), &file.encode())?;
        self.sync(&needed)?;

        let listed = snapshot::list(&*disk)?;
        let read = |listed: &snapshot::Listed| SnapshotFile::read(&*disk, &listed.name).ok();
        let older = listed.iter().filter_map(read);
        let older = Vec::from_iter(older.filter(|older| leads_to(&*disk, older, &file)));
        // The oldest saves the most history, and the newest is the likeliest to lead to the log's end.
        let newest = older.last().filter(|_| !is_base(&file));
        let mut kept = Vec::new();
        for older in older.first().into_iter().chain(newest) {
            if let Ok(outline) = older.packing.read_outline(&[&*disk]) {
                needed.extend(older.packing.files(&outline).map(|file| file.name()));
                kept.push(older);
            }
        }
        kept.push(&file);
        let others = listed.into_iter().map(|listed| listed.name);
        let others = others.filter(|name| kept.iter().all(|kept| kept.name() != *name));
        let unused = present
            .into_iter()
            .map(|(name, _)| name)
            .filter(|name| !needed.contains(name));
        others
            .chain(unused)
            .try_for_each(|name| disk.remove(&name))?;
        let base = kept.into_iter().rfind(|kept| is_base(kept));
        Ok(base.map(|base| base.packing.end.seqno()))
    }

    fn sync(&mut self, names: &BTreeSet<String>) -> Outcome {
        let disk = &*self.disk;
        for batch in Vec::from_iter(names.difference(&self.synced)).chunks(BATCH) {
            let open = |name: &&String| {
                // A failed sync may have left the bytes in memory only, and marked as written.
                if self.failing {
                    disk.rewrite(name)?;
                }
                disk.open(name)
            };
            let files = batch.iter().map(open).collect::<Result<_, _>>()?;
            (disk.sync_each(files).into_iter()).collect::<Result<(), _>>()?;
        }
        disk.sync_folder(PIECES)?;
        self.synced.clone_from(names);
        Ok(())
    }
}

fn is_base(file: &SnapshotFile) -> bool {
    let evidence = Evidence::decode(leaf::body(file.receipt.leaf()));
    evidence.is_ok_and(|it| it.manifest.is_none() || file.packing.manifest_in(&it).is_some())
}

/// Whether `older` is an earlier base of the identity of `newest`, and the log goes on from it.
fn leads_to(disk: &dyn Disk, older: &SnapshotFile, newest: &SnapshotFile) -> bool {
    let (cut, signer) = (older.packing.end.seqno(), newest.receipt.signer());
    let next = SegmentName::Open {
        first: cut.next(),
        identity: (&signer.fingerprint()).into(),
    };
    cut < newest.packing.end.seqno()
        && older.receipt.signer() == signer
        && is_base(older)
        && disk.length(&next.to_string()).is_ok()
}
