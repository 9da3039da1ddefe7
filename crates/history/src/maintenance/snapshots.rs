//! Keeps a usable snapshot in the archive, so that a recovery from it alone needs no full replay.
//!
//! Nothing is ever deleted from an archive, so snapshots go there sparingly: each identity's first,
//! and one whenever the ledger has grown by a quarter. Their number grows with its logarithm.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::{Window, prefetch};
use kedge_store::FileSource;
use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_trust::{Evidence, Hash, leaf};

use super::inventory::ArchivedSnapshot;
use super::recognise::{GuardedArchive, cause};
use crate::{Error, History, Purpose};

const LOOK_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The marker is looked at before each batch of this many pieces.
const BATCH: usize = 256;
const WINDOW: Window = Window::new(32, 64 << 20);
/// No snapshot's file is longer.
const LONGEST_FILE: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Snapshots {
    /// Set to have every piece of this replica's last upload read again.
    pub is_doubted: bool,
    next_look: Duration,
    retry_at: Duration,
    /// The last snapshot that was not on this disk to upload.
    passed_over: Option<Evidence>,
}

impl Snapshots {
    pub fn tend(&mut self, archive: &GuardedArchive, history: &History, now: Duration) {
        if now < self.retry_at {
            return;
        }
        let failure = self
            .check(archive, history, now)
            .and_then(|()| self.renew(archive, history))
            .err();
        if failure.is_some() {
            self.retry_at = now + RETRY_INTERVAL;
        }
        archive.state().archive().snapshot_failure = failure.as_ref().map(cause);
    }

    /// Takes back this replica's word for its last upload, unless that is still there.
    fn check(
        &mut self,
        archive: &GuardedArchive,
        history: &History,
        now: Duration,
    ) -> Result<(), Error> {
        let own = archive.state().inventory.archive.snapshot;
        let Some(own) = own.filter(|_| self.is_doubted || now >= self.next_look) else {
            self.is_doubted = false;
            return Ok(());
        };
        let source = history.spare(archive.archive.clone(), Purpose::Check);
        let has_pieces = |file: SnapshotFile| {
            pieces_of(archive, &file)
                .and_then(|all| for_each(archive, &all, |piece| piece.read(&*source).map(drop)))
                .is_ok()
        };
        if !file_of(archive, own)?.is_some_and(|file| !self.is_doubted || has_pieces(file)) {
            archive.state().inventory.archive.snapshot = None;
        }
        (self.is_doubted, self.next_look) = (false, now + LOOK_INTERVAL);
        Ok(())
    }

    fn renew(&mut self, archive: &GuardedArchive, history: &History) -> Result<(), Error> {
        let (newest, archived) = {
            let state = archive.state();
            let theirs = state.archive_holdings().map(|theirs| theirs.snapshot);
            let archived = theirs.chain([state.inventory.archive.snapshot]).flatten();
            // The opening goes first.
            let is_turn = state.turn().0 == 0 && state.reach().is_some();
            (
                state.snapshot.filter(|_| is_turn),
                archived.max_by_key(|held| (held.epoch, held.seqno)),
            )
        };
        let is_due = |newest: &Evidence| {
            archived.is_none_or(|held| {
                let is_heir = history.chain().epoch_of(newest.seqno.next()) > Some(held.epoch);
                newest.seqno > held.seqno
                    && (is_heir || newest.seqno.0 - held.seqno.0 >= held.seqno.0 / 4)
            })
        };
        let Some(newest) =
            newest.filter(|newest| is_due(newest) && self.passed_over != Some(*newest))
        else {
            return Ok(());
        };
        match upload(archive, history, &newest) {
            Ok(file) => {
                let (epoch, seqno) = (
                    history
                        .chain()
                        .epoch_of(newest.seqno.next())
                        .unwrap_or_default(),
                    newest.seqno,
                );
                archive.state().inventory.archive.snapshot =
                    Some(ArchivedSnapshot { epoch, seqno, file });
            }
            // It was thinned meanwhile, or is damaged here. There will be another.
            Err(Error::Damaged { .. }) => self.passed_over = Some(newest),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// The file of an earlier upload, if it is still there.
fn file_of(
    archive: &GuardedArchive,
    held: ArchivedSnapshot,
) -> Result<Option<SnapshotFile>, Error> {
    let name = snapshot::name(held.seqno);
    let bytes = archive.read(&name, LONGEST_FILE)?;
    let bytes = bytes.filter(|bytes| Hash::sha256(bytes) == held.file);
    Ok(bytes.and_then(|bytes| SnapshotFile::decode(&name, bytes).ok()))
}

fn pieces_of(archive: &GuardedArchive, file: &SnapshotFile) -> kedge_store::Result<Vec<PieceFile>> {
    let outline = file.packing.read_outline(&[&*archive.archive])?;
    Ok(file.packing.files(&outline).collect())
}

/// Stores the pieces that the archive has no good copy of, then the file. Gives the file's hash.
fn upload(archive: &GuardedArchive, history: &History, evidence: &Evidence) -> Result<Hash, Error> {
    let name = snapshot::name(evidence.seqno);
    let sources: [&dyn FileSource; 2] = [&**history.disk(), &*archive.archive];
    let unusable =
        |problem: &dyn ToString| Error::damaged(&name, evidence.seqno, problem.to_string());
    let is_true = |file: &SnapshotFile| {
        Evidence::decode(leaf::body(file.receipt.leaf())).is_ok_and(|own| own == *evidence)
    };
    let file = sources
        .iter()
        .find_map(|source| SnapshotFile::read(*source, &name).ok().filter(is_true));
    let file = file.ok_or_else(|| unusable(&"it is not here"))?;
    let outline = file
        .packing
        .read_outline(&sources)
        .map_err(|error| unusable(&error))?;
    // Most pieces never change. Those of its last upload were verified then, and are scrubbed daily.
    let last = archive.state().inventory.archive.snapshot;
    let last = last.map_or(Ok(None), |last| file_of(archive, last))?;
    let verified = last.and_then(|last| pieces_of(archive, &last).ok());
    let verified = HashSet::<_>::from_iter(verified.unwrap_or_default());
    let [reads, writes] = [Purpose::Fetch, Purpose::Upload]
        .map(|purpose| history.bandwidth().lane(&*archive.archive, purpose));
    let upload_piece = |piece: &PieceFile| {
        let is_there = archive.read(&piece.name(), 0)?.is_some();
        if is_there
            && (verified.contains(piece)
                || reads.carry(piece.size(), || has_piece(archive, piece))?)
        {
            return Ok(());
        }
        let bytes = piece.read(sources[0]).map_err(|error| unusable(&error))?;
        writes.carry(piece.size(), || archive.put_confirmed(&piece.name(), bytes))
    };
    for batch in Vec::from_iter(file.packing.files(&outline)).chunks(BATCH) {
        if archive.maintenance.disk.is_released() {
            return Err(unusable(&"the replica is stopping"));
        }
        archive.confirm()?;
        for_each(archive, batch, upload_piece)?;
    }
    let bytes = Bytes::from(file.encode());
    if archive.read(&name, bytes.len())?.as_ref() != Some(&bytes) {
        archive.put(&name, bytes.clone())?;
    }
    Ok(Hash::sha256(&bytes))
}

fn has_piece(archive: &GuardedArchive, piece: &PieceFile) -> Result<bool, Error> {
    let held = archive.read(&piece.name(), piece.length as usize)?;
    Ok(held
        .is_some_and(|bytes| bytes.len() as u64 == piece.size() && PieceFile::of(&bytes) == *piece))
}

/// Each request to an object store takes milliseconds, so many run at once. A directory is written
/// in order on this thread, like any disk.
fn for_each<E: Send>(
    archive: &GuardedArchive,
    pieces: &[PieceFile],
    work: impl Fn(&PieceFile) -> Result<(), E> + Sync,
) -> Result<(), E> {
    match archive.archive.is_object_store() {
        true => prefetch(pieces, WINDOW, PieceFile::size, work, |results| {
            results.collect()
        }),
        false => pieces.iter().try_for_each(work),
    }
}
