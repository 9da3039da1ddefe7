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

use super::files::LOCK_TIMEOUT;
use super::record::{self, Record};
use super::{Belief, Era, Rank, Trust, past};

/// How long a checkpoint that is not synced may take to reach the disk.
const FLUSH_GAP: Duration = Duration::from_millis(250);

/// What was believed when a request was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    pub(crate) era: Era,
    identity: Fingerprint,
    decisions: u64,
}

/// The service has moved on, so the request is sent again.
pub(crate) struct Withheld;

impl Ticket {
    pub(super) fn is_under_same(&self, other: &Self) -> bool {
        (self.identity, self.decisions) == (other.identity, other.decisions)
    }
}

impl Belief {
    pub(super) fn ticket(&self) -> Ticket {
        Ticket {
            era: self.era,
            identity: self.state.identity,
            decisions: self.state.decisions,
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

    /// Returns once a reply with this checkpoint, `from` such a node, may be delivered.
    pub(crate) async fn deliver(
        self: &Arc<Self>,
        ticket: Ticket,
        checkpoint: Option<Checkpoint>,
        from: Rank,
    ) -> Result<(), Withheld> {
        if self.newest_unstored(ticket, checkpoint)?.is_some() {
            let _turn = self.storing.lock().await;
            if let Some(newest) = self.newest_unstored(ticket, checkpoint)? {
                self.blocking(move |trust| trust.store(ticket, newest))
                    .await?;
                self.flush_soon();
            }
        }
        self.note_answer(ticket, checkpoint, from);
        Ok(())
    }

    /// Fails while the files lack the newest checkpoint that this process was given.
    ///
    /// A clerk who may only read the folder is told `settled`, and every disk is rolled back. His next
    /// command knows nothing of that payment, and pays on.
    pub(crate) async fn check_stored(self: &Arc<Self>) -> Result<(), String> {
        if self.belief.lock().unstored.is_none() {
            return Ok(());
        }
        let store_again = |trust: &Self| {
            trust.refresh();
            let belief = trust.belief.lock();
            let (ticket, own) = (belief.ticket(), belief.own);
            drop(belief);
            own.map(|own| trust.store(ticket, own))
        };
        let _turn = self.storing.lock().await;
        self.blocking(store_again).await;
        self.flush_soon();
        self.belief.lock().unstored.as_ref().map_or(Ok(()), |why| {
            Err(format!(
                "cannot store a checkpoint beside {}, so the loss of a payment could go unnoticed: \
                 {why}. Make that folder writable, or give the state a path of its own with --state",
                self.files.state.display()
            ))
        })
    }

    /// A replica's checkpoint covers all that anybody was told before it was asked for. A mirror's
    /// may be stale.
    pub(crate) fn note_answer(&self, ticket: Ticket, checkpoint: Option<Checkpoint>, from: Rank) {
        let mut belief = self.belief.lock();
        if from == Rank::Replica && belief.era == ticket.era {
            belief.first_answer = belief.first_answer.or(checkpoint);
        }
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
        if checkpoint <= belief.own {
            return Ok(None);
        }
        belief.waiting = belief.waiting.max(checkpoint);
        Ok(belief.waiting)
    }

    /// A process that was paused with the lock stops no payment, so the record is written even
    /// without it. If it cannot be written at all, only this process knows what it was told.
    fn store(&self, ticket: Ticket, checkpoint: Checkpoint) -> Result<(), Withheld> {
        let was_stuck = self.belief.lock().is_lock_stuck;
        let lock = (self.files).lock_within(if was_stuck {
            Duration::ZERO
        } else {
            LOCK_TIMEOUT
        });
        let (mut in_files, found) = (self.in_files.lock(), record::read(&self.record_path));
        let mut belief = self.belief.lock();
        belief.is_lock_stuck = lock.is_err();
        let has_moved = in_files.has_begun && found.is_some_and(|it| it.is_beyond(&belief.state));
        if belief.era != ticket.era || has_moved {
            drop((belief, in_files, lock));
            self.refresh();
            return Err(Withheld);
        }
        let mut record = Record::under(&belief.state, found);
        let left = record.checkpoint;
        record.checkpoint = left.max(Some(checkpoint));
        // On a full disk the record may be the only place that has an unproved checkpoint.
        let may_replace = in_files.has_unproved_of(&belief.state);
        drop(belief);
        let write = || {
            if !may_replace {
                return Err(io::Error::other("the state is out of date"));
            }
            let file = record::write(&self.record_path, &record)?;
            if self.is_synced {
                file.sync_data()?;
            }
            let _only_a_hint = past::note(&self.beside_state(past::EXTENSION), left, checkpoint);
            // A record with no state beside it is taken for one that a person has given up.
            match in_files.has_state() {
                true => Ok(()),
                false => self.files.state.metadata().map(drop),
            }
        };
        let stored = write().inspect_err(|error| self.warn(&mut in_files, error));
        let mut belief = self.belief.lock();
        if belief.era != ticket.era {
            return Err(Withheld);
        }
        (belief.own, belief.recorded) = (belief.own.max(Some(checkpoint)), record.checkpoint);
        belief.unstored = stored.err().map(|error| error.to_string());
        Ok(())
    }

    /// Syncs the record in the background, so that a rollback is noticed even after a crash.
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
                if let Err(error) = File::open(&trust.record_path).and_then(|it| it.sync_data()) {
                    trust.warn(&mut trust.in_files.lock(), &error);
                }
            };
            trust.blocking(flush).await;
        });
    }
}
