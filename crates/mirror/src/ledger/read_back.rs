//! Reads the newest snapshot and the log back, all the time. The upkeep scrubs only sealed segments.
//!
//! A piece that never changes rots while the ledger is quiet, and the mirror says that all is well.
//! Every replica is then lost, and no payment comes back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_store::{Disk, Error, InFile, Miss, PIECES, Result, Tail};
use tokio::time::sleep;

use super::begin::words;
use super::hold::Held;
use super::{Job, Keeping};

const EVERY: Duration = Duration::from_secs(1);
/// Read each time, of the snapshot, and on average as much of the log. That is all of a snapshot of
/// 10 million accounts in under three minutes.
const BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Default)]
struct Turn {
    /// The turn goes by hash, so no new snapshot sets it back.
    last_piece: Option<PieceFile>,
    /// How often the log is left out, to make up for its length.
    log_rests: u64,
}

impl Keeping {
    /// Returns once a file is absent or damaged. One that only could not be read raises the alarm.
    pub(super) async fn read_back(self: &Arc<Self>, held: &Arc<Held>) -> String {
        let (mut turn, mut noted) = (Turn::default(), None);
        loop {
            sleep(EVERY).await;
            let end = self.store().end.lock().clone();
            if std::mem::replace(&mut noted, end) != noted
                && let Err(error) = self.blocking(|this| this.store().note_commit()).await
            {
                return words(error);
            }
            let held = held.clone();
            let read = self.blocking(move |this| turn.take(&*this.store().disk, &held));
            match read.await {
                Ok(next) => {
                    turn = next;
                    self.store().report(Job::Writing, self.stateless());
                }
                Err(error) if error.miss() != Miss::Unread => return words(error),
                Err(unread) => self.store().report(Job::Writing, Some(words(unread))),
            }
        }
    }

    fn stateless(&self) -> Option<String> {
        const ALARM_AFTER: Duration = Duration::from_secs(15);
        let held = self.held.load_full()?;
        (!held.has_state() && held.upkeep.age() >= ALARM_AFTER)
            .then(|| "it has yet to save the snapshot from which that goes on".into())
    }
}

impl Turn {
    fn take(mut self, disk: &dyn Disk, held: &Held) -> Result<Self> {
        self.log_rests = match self.log_rests.checked_sub(1) {
            Some(left) => left,
            None => read_log(disk, held)? / BYTES,
        };
        let Some(cut) = held.snapshot() else {
            return Ok(self);
        };
        match self.read_pieces(disk, &snapshot::name(cut)) {
            // A newer one has taken its place.
            Err(_) if held.snapshot() != Some(cut) => Ok(self),
            read => read.map(|()| self),
        }
    }

    fn read_pieces(&mut self, disk: &dyn Disk, name: &str) -> Result<()> {
        let packing = SnapshotFile::read(disk, name)?.packing;
        let pieces = BTreeSet::from_iter(packing.files(&packing.read_outline(&[disk])?));
        let read = |piece: &PieceFile| piece.read(disk).map(|_| disk.uncache(&piece.name()));
        let present = BTreeSet::from_iter(disk.list(PIECES).in_file(PIECES)?);
        let is_missing = |it: &&PieceFile| !present.contains(&(it.name(), it.size()));
        pieces.iter().filter(is_missing).try_for_each(read)?;
        let (after, mut bytes) = (self.last_piece, 0);
        for piece in pieces.iter().filter(|piece| Some(**piece) > after) {
            if bytes >= BYTES {
                return Ok(());
            }
            read(piece)?;
            (self.last_piece, bytes) = (Some(*piece), bytes + piece.size());
        }
        self.last_piece = None;
        Ok(())
    }
}

/// Gives its length.
fn read_log(disk: &dyn Disk, held: &Held) -> Result<u64> {
    let (synced, ledger) = (held.log.end().seqno, &held.log.ledger);
    let log = Tail::read(disk, &ledger.identity)?;
    let Some(log) = log.filter(|log| log.last_seqno() >= synced) else {
        let problem = format!("the log no longer reaches seqno {synced}");
        return Err(Error::damaged(kedge_store::LEDGER, problem));
    };
    (log.segments.iter()).for_each(|it| disk.uncache(&it.head.open_name().to_string()));
    Ok(log.entries().map(|entry| entry.encoded_len() as u64).sum())
}
