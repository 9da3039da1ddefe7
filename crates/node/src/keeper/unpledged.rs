//! The entries of a keeper's log beyond its pledge. They are synced beside their verdict, so any may be false.
//!
//! Invariant: no state rests on them, and they can stop only one start. They may still have been acknowledged,
//! since a pledge can be put back from a backup. So a start judges them again, and only one that follows a
//! start that died of that sets them aside. Nothing is destroyed.

use std::sync::Arc;

use kedge_local::{AppendOnly, end_of};
use kedge_protocol::Refusal;
use kedge_store::{Disk, EntryId, Log, Tail, if_sound, read_note, write_note};
use kedge_trust::Checkpoint;
use parking_lot::Mutex;

/// Names the end of the unpledged entries that a start is judging.
const FILE: &str = "keeper-judging";

pub struct Unpledged {
    disk: Arc<dyn Disk>,
    /// The last of those that this process has begun to judge.
    judging: Mutex<Option<EntryId>>,
}

/// The part of `log` up to the entry `pledged`, if that is in it and more follows.
pub fn pledged_part(log: &Tail, pledged: EntryId) -> Option<Tail> {
    let (head, mut ends) = (log.head(), log.entries().filter_map(end_of));
    let seqno = match head.previous == Some(pledged) {
        true => head.start.seqno(),
        false => ends.find(|end| end.entry == pledged)?.seqno,
    };
    (seqno < log.last_seqno()).then(|| {
        let mut part = log.clone();
        AppendOnly::trim(&mut part, seqno);
        part
    })
}

impl Unpledged {
    pub fn on(disk: Arc<dyn Disk>) -> Self {
        let judging = Mutex::default();
        Self { disk, judging }
    }

    /// The log to go on with: all of `log`, or else its `pledged` part. Blocks.
    pub fn choose(&self, log: Tail, pledged: Tail) -> Result<Tail, Refusal> {
        let (end, mut judging) = (
            log.entries().filter_map(end_of).next_back(),
            self.judging.lock(),
        );
        let noted = if_sound(read_note::<Option<Checkpoint>>(&*self.disk, FILE))?;
        let point = end.map(|it| it.checkpoint());
        if judging.is_none() && noted.flatten().flatten() == point {
            tracing::warn!(
                "the last start ended while it judged the entries after seqno {}, which this keeper \
                 never answered for. They are moved to set-aside/",
                pledged.last_seqno()
            );
            Log::replace(self.disk.clone(), &pledged)?;
            write_note(&*self.disk, FILE, &None::<Checkpoint>)?;
            return Ok(pledged);
        }
        write_note(&*self.disk, FILE, &point)?;
        *judging = end.map(|it| it.entry);
        Ok(log)
    }

    /// Takes in that the log is held up to `last`. Blocks, if that ends the judging.
    pub fn note_held(&self, last: EntryId) -> Result<(), Refusal> {
        match self.judging.lock().take_if(|end| *end <= last) {
            Some(_) => Ok(write_note(&*self.disk, FILE, &None::<Checkpoint>)?),
            None => Ok(()),
        }
    }
}
