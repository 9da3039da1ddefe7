//! Storing a reply's checkpoint before the reply is delivered.
//!
//! Two gateways share a folder, and a recovery loses the last payment. One follows it, by a
//! checkpoint from before that payment, just as the other is told that it settled. Nobody stops.
//! So both hold the folder's lock, and whichever comes second sees what the first did.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kedge_trust::{Checkpoint, Fingerprint};

use super::record::{self, Doubt, Record, RecordFile};
use super::{Belief, Era, Trust};

/// How long a checkpoint that is not synced may take to reach the disk.
const FLUSH_GAP: Duration = Duration::from_millis(250);

/// What was believed when a request was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    pub(crate) era: Era,
    identity: Fingerprint,
    decisions: u64,
    doubt: Option<Doubt>,
}

/// The service has moved on, so the request is sent again.
pub(crate) struct Withheld;

impl Ticket {
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// For a reply that may be stale, as a mirror's may. It shows nothing about earlier replies.
    pub(crate) fn unconfirmed(self) -> Self {
        Self {
            doubt: None,
            ..self
        }
    }

    /// For a request to a successor, sent before that was adopted and `later` was taken.
    pub(crate) fn moved_to(self, later: Self) -> Self {
        Self {
            doubt: self.doubt,
            ..later
        }
    }

    pub(super) fn is_under_same(&self, other: &Self) -> bool {
        (self.identity, self.decisions) == (other.identity, other.decisions)
    }

    pub(super) fn is_for(&self, record: &Record) -> bool {
        (record.identity, record.decisions) == (self.identity, self.decisions)
    }

    fn note(&self, checkpoint: Checkpoint, record: &mut Record) {
        record.checkpoint = record.checkpoint.max(Some(checkpoint));
        record.doubt.take_if(|doubt| self.doubt == Some(*doubt));
    }
}

impl Belief {
    pub(super) fn ticket(&self) -> Ticket {
        Ticket {
            era: self.era,
            identity: self.state.identity,
            decisions: self.state.decisions,
            doubt: self.record.doubt,
        }
    }
}

impl Trust {
    pub(crate) fn ticket(&self, checked_in: Era) -> Ticket {
        Ticket {
            era: checked_in,
            ..self.belief.lock().ticket()
        }
    }

    /// Whether this process has stored `checkpoint` or a later one.
    pub(crate) fn has_stored(&self, checkpoint: Checkpoint) -> bool {
        Some(checkpoint) <= self.belief.lock().own
    }

    /// Whether `checkpoint` is the very one that this process was given last.
    pub(crate) fn is_newest(&self, checkpoint: Checkpoint) -> bool {
        Some(checkpoint) == self.belief.lock().own
    }

    /// Returns once a reply with this checkpoint may be delivered.
    pub(crate) async fn deliver(
        self: &Arc<Self>,
        ticket: Ticket,
        checkpoint: Option<Checkpoint>,
    ) -> Result<(), Withheld> {
        if self.newest_unstored(ticket, checkpoint)?.is_none() {
            return Ok(());
        }
        let _turn = self.storing.lock().await;
        if let Some(newest) = self.newest_unstored(ticket, checkpoint)? {
            self.blocking(move |trust| trust.store(ticket, newest))
                .await?;
            self.flush_soon();
        }
        Ok(())
    }

    /// What to store for this reply and for those that wait with it, unless it is covered already.
    fn newest_unstored(
        &self,
        ticket: Ticket,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Option<Checkpoint>, Withheld> {
        let mut belief = self.belief.lock();
        if belief.era != ticket.era {
            return Err(Withheld);
        }
        let ends_doubt = ticket.doubt.is_some() && ticket.doubt == belief.record.doubt;
        if checkpoint.is_none() || checkpoint <= belief.own && !ends_doubt {
            return Ok(None);
        }
        belief.waiting = belief.waiting.max(checkpoint);
        Ok(belief.waiting)
    }

    fn store(&self, ticket: Ticket, checkpoint: Checkpoint) -> Result<(), Withheld> {
        let opened = RecordFile::open(&self.record_path, false);
        let locked = opened.and_then(|file| Ok((file, self.files.lock()?)));
        let stored =
            locked.and_then(|(file, lock)| Ok((self.write_in(file, ticket, checkpoint)?, lock)));
        let (stored, _lock) = match stored {
            Ok((Some(record), lock)) => (Some(record), Some(lock)),
            Ok((None, lock)) => {
                drop(lock);
                self.refresh();
                return Err(Withheld);
            }
            Err(_) => (self.disown_record(ticket).map(|()| None)?, None),
        };
        let (mut in_files, mut belief) = (self.in_files.lock(), self.belief.lock());
        if belief.era != ticket.era {
            return Err(Withheld);
        }
        belief.own = belief.own.max(Some(checkpoint));
        let was_recording = std::mem::replace(&mut in_files.is_recording, stored.is_some());
        match stored {
            Some(record) => belief.record = record,
            None if was_recording => belief.record.doubt = Some(Doubt::new()),
            None => ticket.note(checkpoint, &mut belief.record),
        }
        Ok(())
    }

    /// `None` if another process has moved on.
    fn write_in(
        &self,
        mut file: RecordFile,
        ticket: Ticket,
        checkpoint: Checkpoint,
    ) -> io::Result<Option<Record>> {
        file.reread()?;
        let mut record = file.record().ok_or(io::ErrorKind::InvalidData)?;
        if !ticket.is_for(&record) {
            return Ok(None);
        }
        ticket.note(checkpoint, &mut record);
        record.synced = self.is_synced;
        file.write(&record)?;
        match file.is_removed()? {
            true => Err(io::ErrorKind::NotFound.into()),
            false => Ok(Some(record)),
        }
    }

    /// Removes a record that this reply cannot be stored in, so that nobody follows by it. A process
    /// that follows writes the record and then looks whether it is there, so one sees the other.
    fn disown_record(&self, ticket: Ticket) -> Result<(), Withheld> {
        let Ok(mut file) = RecordFile::open(&self.record_path, false) else {
            let _missing_or_read_only = record::remove(&self.record_path);
            return Ok(());
        };
        let is_disowned =
            record::remove(&self.record_path).is_ok() || file.is_removed().is_ok_and(|is| is);
        let has_moved =
            file.reread().is_ok() && file.record().is_some_and(|now| !ticket.is_for(&now));
        (is_disowned && !has_moved).then_some(()).ok_or(Withheld)
    }

    /// Syncs the record in the background, so that a rollback is noticed even after a crash. That
    /// also begins a new record where the last one was removed.
    fn flush_soon(self: &Arc<Self>) {
        if std::mem::replace(&mut self.belief.lock().has_flusher, true) {
            return;
        }
        let trust = Arc::downgrade(self);
        tokio::spawn(async move {
            tokio::time::sleep(FLUSH_GAP).await;
            let Some(trust) = trust.upgrade() else { return };
            trust.belief.lock().has_flusher = false;
            let flush = |trust: &Self| {
                if File::open(&trust.record_path)
                    .and_then(|file| file.sync_data())
                    .is_err()
                {
                    trust.refresh();
                }
            };
            trust.blocking(flush).await;
        });
    }
}
