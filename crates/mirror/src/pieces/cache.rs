//! A mirror's snapshot on its disk, in the same files as a replica's.
//!
//! Pieces are named by their hashes and written as they arrive. So a fetch that was cut short, and
//! a snapshot from any earlier identity, both spare the next fetch whatever still serves. Every
//! piece is checked when it is read.
//!
//! Nothing is synced, since nothing is lost with it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::State;
use kedge_store::snapshot::{self, Packing, PieceFile, SnapshotFile};
use kedge_store::{Disk, Miss, PIECES};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Receipt};
use tokio::sync::{mpsc, oneshot};

use super::held_snapshot::{Checked, Form};
use super::{HeldSnapshot, PieceNumber, proven_evidence};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// A piece as read from the disk; `None` if it was damaged.
pub type Stored = (PieceNumber, Option<Checked>);

/// Pieces read in one go.
const BATCH: usize = 16;
/// A piece has reached the disk by the time that this many more have been written.
const ON_THEIR_WAY: usize = 24;

enum CacheWrite {
    Write(PieceFile, Bytes),
    Save(Arc<HeldSnapshot>, oneshot::Sender<bool>),
}

pub struct Cache {
    disk: Arc<dyn Disk>,
    /// One job for each piece in memory at most. They are done in order.
    jobs: mpsc::UnboundedSender<CacheWrite>,
}

impl Cache {
    /// It only reads `disk`, unless it `may_write`.
    pub fn new(disk: Arc<dyn Disk>, may_write: bool) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        if may_write {
            tokio::spawn(work(disk.clone(), queue));
        }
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

    /// Makes a whole snapshot the only one on the disk. Says if it did.
    pub async fn save(&self, held_snapshot: Arc<HeldSnapshot>) -> bool {
        let (done, is_saved) = oneshot::channel();
        let _ = self.jobs.send(CacheWrite::Save(held_snapshot, done));
        is_saved.await.unwrap_or(false)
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
        let loaded = offload(load).await;
        match loaded
            .as_ref()
            .err()
            .map(|it| (it, it.downcast_ref().map(kedge_store::Error::miss)))
        {
            Some((error, Some(Miss::Unread | Miss::Damaged))) => tracing::warn!("{error}"),
            Some((error, _)) => tracing::debug!("no snapshot from the disk: {error}"),
            None => {}
        }
        loaded.ok()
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
    failing: bool,
}

impl Writer {
    fn run(&mut self, job: CacheWrite) {
        match job {
            CacheWrite::Write(file, bytes) => {
                let written = self.write(file, &bytes);
                self.note(&written);
            }
            CacheWrite::Save(held_snapshot, done) => {
                let saved = self.save(&held_snapshot);
                self.note(&saved);
                let _ = done.send(saved.is_ok());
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
        self.disk.create(&name)?.append(bytes)?;
        self.disk.uncache(&name);
        self.cached.push_back(name);
        let written = self.cached.len().saturating_sub(ON_THEIR_WAY);
        self.cached
            .drain(..written)
            .for_each(|name| self.disk.uncache(&name));
        Ok(())
    }

    fn save(&mut self, held_snapshot: &HeldSnapshot) -> Outcome {
        let (disk, outline) = (self.disk.clone(), held_snapshot.outline());
        let present = present(&*disk)?;
        for (number, file) in PieceFile::all_in(outline).enumerate() {
            if !present.contains(&(file.name(), file.length.into())) {
                let piece = held_snapshot.piece(number);
                self.write(file, &piece.ok_or("the snapshot is not whole")?)?;
            }
        }
        let offer = held_snapshot.offer();
        let packing = Packing {
            outline: PieceFile::of(&offer.outline),
            deltas: Vec::new(),
            end: outline.frontier.clone(),
            manifest: None,
        };
        self.write(packing.outline, &offer.outline)?;
        let needed = BTreeSet::from_iter(packing.files(outline).map(|file| file.name()));
        let receipt = Receipt::from_bytes(&offer.receipt)?;
        let file = SnapshotFile { receipt, packing };
        kedge_store::write_atomic(&*disk, &file.name(), &file.encode())?;

        let snapshots = snapshot::list(&*disk)?.into_iter().map(|it| it.name);
        let pieces = present.into_iter().map(|(name, _)| name);
        (snapshots.filter(|name| *name != file.name()))
            .chain(pieces.filter(|name| !needed.contains(name)))
            .try_for_each(|name| disk.remove(&name))?;
        Ok(())
    }
}
