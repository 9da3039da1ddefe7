//! What a keeper must remember beside its log, and whether it counts.
//!
//! Invariant: no change shows before it is durable. A lost note is no worse than an emptied disk,
//! since a keeper learns its standing again from the others before it counts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use kedge_protocol::Refusal;
use kedge_protocol::keeper::Standing;
use kedge_protocol::steps::SignedWithdraw;
use kedge_rules::fence::Ballot;
use kedge_rules::keepers::{self, Accepting, Answer, End, NotFenced, Past, Waking};
use kedge_store::{Disk, Noted, write_note};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Checkpoint, Epoch, Fingerprint, Hash, Lineage};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Keeper;
use super::pledging::Pledger;
use super::shares;
use crate::host::Host;

const FILE: &str = "keeper";
const PROOFS_FILE: &str = "keeper-proofs";

/// The order of the fields is part of the format.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub standing: Standing,
    /// The identities that this keeper has left for a successor.
    pub ended: BTreeSet<Fingerprint>,
    /// The last steps to that successor. Its ledger records them only once it has opened.
    pub lineage: Option<Lineage>,
    /// The newest HTTPS certificate, after the identity that issued it. A parent's serves until the
    /// successor issues another, since that is just when banks ask where the service has gone.
    pub certificate: Option<(Fingerprint, Vec<u8>)>,
    /// The service was stopped on purpose, and no leader has been heard since.
    pub is_stopped: bool,
    /// Every identity that it has had before this one. A certificate that was handed in ends none,
    /// since that may be a mistake.
    pub earlier: BTreeSet<Fingerprint>,
    /// Rises above the pledge's whenever the fence or the record changes, or the disk becomes whole.
    pub revision: u64,
    /// A last block that was released. The log shows that only once another follows.
    pub released: Option<Checkpoint>,
}

impl Note {
    /// Takes up `anchor`. Under any but a later identity, the keeper begins again as an empty one.
    pub fn move_to(&mut self, waking: &mut Waking, anchor: &Anchor) {
        let (standing, identity) = (&mut self.standing, anchor.fingerprint());
        self.is_stopped &= standing.identity == identity;
        (self.earlier).extend(Some(standing.identity).filter(|it| *it != identity));
        waking.follow(standing, (identity, epoch_of(anchor)), |it| {
            it.lineage.changes_keepers()
        });
        if standing.identity != identity {
            let random = standing.start().attempt;
            *standing = Standing {
                starts: standing.starts.clone(),
                ..Standing::empty(standing.keeper, identity, epoch_of(anchor))
            };
            *waking = Waking::start(standing, random);
        }
    }

    fn is_whole(&self) -> bool {
        self.standing.disk == keepers::Disk::Whole
    }

    /// The identity under which the keeper has gone on, if it has left `anchor`.
    fn successor_of(&self, anchor: &Anchor) -> Option<Anchor> {
        let has_left = self.ended.contains(&anchor.fingerprint());
        Anchor::from_pem(
            self.lineage
                .as_ref()
                .filter(|_| has_left)?
                .certificate
                .as_bytes(),
        )
        .ok()
    }
}

fn epoch_of(anchor: &Anchor) -> Epoch {
    anchor.minted_for().map_or(Epoch(0), |(_, epoch)| epoch)
}

/// What a keeper can prove to the others. Release 0.5.0 must read the note, so this has a file of its own.
/// Losing it can only make keepers wait, or a recovery admit a possible loss.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Proofs {
    pub past: Past,
    /// The last that it has taken, under whichever identity.
    pub withdrawal: Option<SignedWithdraw>,
    /// How far it had seen a majority hold the log of that identity, when that last stood still.
    pub witnessed: Option<(Fingerprint, Checkpoint)>,
}

/// The note, and how far this process has come towards counting, at one moment.
#[derive(Clone)]
pub struct Stance {
    pub note: Note,
    pub proofs: Proofs,
    pub waking: Waking,
}

pub struct NoteFile {
    disk: Arc<dyn Disk>,
    pledger: Arc<Pledger>,
    current: ArcSwap<Stance>,
    /// What the disk holds. The lock is held while that changes.
    stored: Mutex<(Option<Note>, Option<Proofs>)>,
    writing_since: Mutex<Option<Instant>>,
    /// The lock is held while `current` changes.
    accepting: Mutex<Accepting<Hash>>,
}

impl NoteFile {
    /// Begins a new start, and gives the identity to serve. The first change stores that start.
    pub fn read(
        host: &Host,
        pledger: &Arc<Pledger>,
        supplied: Anchor,
    ) -> Result<(Self, Anchor), Refusal> {
        let disk = host.setup.disk.clone();
        let stored = Noted::<Note>::read(&*disk, FILE).or_lost(|damage| {
            host.alarm(format!("{damage}; the other keepers know what it said"));
        })?;
        let mut note = stored.clone().unwrap_or_else(|| Note {
            standing: Standing::empty(host.id, supplied.fingerprint(), epoch_of(&supplied)),
            ended: BTreeSet::new(),
            lineage: None,
            certificate: None,
            is_stopped: false,
            earlier: BTreeSet::new(),
            revision: 0,
            released: None,
        });
        // A disk that was copied from another keeper vouches for nothing that this one has said.
        if note.standing.keeper != host.id {
            let Standing {
                identity, epoch, ..
            } = note.standing;
            (note.standing, note.certificate) = (Standing::empty(host.id, identity, epoch), None);
        }
        let anchor = note.successor_of(&supplied).unwrap_or(supplied);
        let stored_proofs = Noted::<Proofs>::read(&*disk, PROOFS_FILE).or_lost(|damage| {
            host.alarm(format!("{damage}; this keeper makes it again"));
        })?;
        let (mut proofs, starts) = (
            stored_proofs.clone().unwrap_or_default(),
            note.standing.starts.clone(),
        );
        let mut waking = Waking::start(&mut note.standing, host.setup.start);
        proofs.past.restart(&starts, &note.standing);
        note.move_to(&mut waking, &anchor);
        let is_own = (stored.as_ref()).is_some_and(|it| it.standing.keeper == host.id);
        // A note that has never heard of the identity last held is from before a recovery.
        let has_forgotten = |held: Fingerprint| match held == anchor.fingerprint() {
            true => !is_own || note.revision < pledger.revision(&held),
            false => {
                note.is_whole() && !note.earlier.contains(&held) && !note.ended.contains(&held)
            }
        };
        // A whole disk has a pledge. Without one, it may be any backup on a machine that was set up again.
        if pledger.identity().map_or(note.is_whole(), has_forgotten) {
            waking.note_loss(&mut note.standing);
        }
        proofs.past.note(&note.standing, false);
        pledger.note_disk(note.is_whole())?;
        let file = Self {
            disk,
            pledger: pledger.clone(),
            accepting: Mutex::new(Accepting::above(&note.standing)),
            current: ArcSwap::from_pointee(Stance {
                note,
                proofs,
                waking,
            }),
            stored: Mutex::new((stored, stored_proofs)),
            writing_since: Mutex::default(),
        };
        Ok((file, anchor))
    }

    /// For how long the write that is under way has lasted.
    pub fn waited(&self) -> Duration {
        (self.writing_since.lock()).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Accepts a successor of `identity`, and gives the keeper's answer at that moment. It needs no disk.
    pub fn accept(
        &self,
        identity: Fingerprint,
        ballot: Ballot,
        successor: Hash,
    ) -> Result<Answer, NotFenced> {
        let (mut accepting, stance) = (self.accepting.lock(), self.current.load_full());
        let standing = Some(&stance.note.standing).filter(|it| it.identity == identity);
        let standing = standing.ok_or(NotFenced::Unreported)?;
        accepting.accept(standing, ballot, successor)?;
        Ok(stance.waking.answer(standing, None))
    }

    /// Blocks.
    pub fn remove_partial_files(&self) -> kedge_store::Result<()> {
        let _no_note_in_flight = self.stored.lock();
        kedge_store::remove_partial_files(&*self.disk)
    }

    /// The outer error is the disk's. After the inner one, nothing has changed. Blocks.
    fn update<T>(
        &self,
        change: impl FnOnce(&mut Stance) -> T,
    ) -> Result<Result<T, Refusal>, Refusal> {
        let (stored, stored_proofs) = &mut *self.stored.lock();
        let before = self.current.load_full();
        let mut stance = Stance::clone(&before);
        let result = change(&mut stance);
        if let Err(too_long) = shares::check(&before, &stance) {
            return Ok(Err(too_long));
        }
        (stance.proofs.past).note(&stance.note.standing, stance.waking.counts());
        let (note, was_whole) = (&mut stance.note, before.note.is_whole());
        let (identity, is_whole) = (note.standing.identity, note.is_whole());
        if is_whole != was_whole {
            self.pledger.note_disk(is_whole)?;
        }
        if is_whole && (!was_whole || note.standing.ending != before.note.standing.ending) {
            note.revision = note.revision.max(self.pledger.revision(&identity)) + 1;
        }
        if stored_proofs.as_ref() != Some(&stance.proofs) {
            self.write(PROOFS_FILE, &stance.proofs)?;
            *stored_proofs = Some(stance.proofs.clone());
        }
        // A keeper's rounds come here twice a second, so a note that was deleted is soon back.
        if stored.as_ref() != Some(&stance.note) || self.disk.length(FILE).is_err() {
            self.write(FILE, &stance.note)?;
            *stored = Some(stance.note.clone());
        }
        if is_whole {
            self.pledger.note_revision(identity, stance.note.revision)?;
        }
        let mut accepting = self.accepting.lock();
        if stance.waking.counts() && !before.waking.counts() {
            *accepting = Accepting::above(&stance.note.standing);
        }
        self.current.store(Arc::new(stance));
        Ok(Ok(result))
    }

    fn write(&self, name: &str, content: &impl Serialize) -> Result<(), Refusal> {
        *self.writing_since.lock() = Some(Instant::now());
        write_note(&*self.disk, name, content)?;
        *self.writing_since.lock() = None;
        Ok(())
    }
}

impl Keeper {
    pub(super) fn stance(&self) -> Arc<Stance> {
        self.note.current.load_full()
    }

    /// What the keeper says of itself, with the stance that it had while `end` was read.
    pub(super) fn answer(&self, end: impl Fn() -> Option<End>) -> (Answer, Arc<Stance>) {
        loop {
            let (stance, end) = (self.stance(), end());
            if Arc::ptr_eq(&stance, &self.stance()) {
                return (stance.waking.answer(&stance.note.standing, end), stance);
            }
        }
    }

    /// Changes the note durably. Every answer that is made after this returns shows the change.
    pub(super) async fn change_note<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Note, &mut Waking) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        (self.change_stance(|it| change(&mut it.note, &mut it.waking))).await
    }

    /// The same, for the proofs too.
    pub(super) async fn change_stance<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Stance) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let note = self.note.clone();
        let changed = offload(move || note.update(change)).await;
        self.changed.notify_waiters();
        changed.inspect_err(|cause| self.host.fail(cause.clone()))?
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{LocalDisk, encode_note, read_note};

    use super::*;

    const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v4");

    /// Release 0.5.0 wrote each in the midst of a recovery, once it had recorded the successor.
    #[test]
    fn the_golden_notes_keep_their_fences() {
        for (name, epoch, has_runner) in [
            ("keeper-approved", Epoch(0), false),
            ("keeper-unattended", Epoch(2), true),
        ] {
            let note: Note = read_note(&LocalDisk::new(GOLDEN), name).unwrap().unwrap();
            assert!(encode_note(&note) == std::fs::read(format!("{GOLDEN}/{name}")).unwrap());
            assert_eq!((note.standing.epoch, note.is_stopped), (epoch, false));
            assert_eq!(note.certificate.unwrap().0, note.standing.identity);
            let authority = note.standing.ending.unwrap().authority;
            assert_eq!(authority.runner().is_some(), has_runner);
        }
    }

    /// A keeper wrote them once it had taken a withdrawal, and had restarted. The witnessed point is made up.
    #[test]
    fn the_golden_proofs_keep_their_signature() {
        let proofs: Proofs = read_note(&LocalDisk::new(GOLDEN), PROOFS_FILE)
            .unwrap()
            .unwrap();
        assert_eq!(proofs.witnessed.unwrap().1.seqno.0, 7);
        assert!(encode_note(&proofs) == std::fs::read(format!("{GOLDEN}/{PROOFS_FILE}")).unwrap());
        assert!(proofs.past != Past::default());
        let identity = "7ca0cce4b1ef96455fb026ee8513fa4924bd7874221fced677a957f38a5dce28";
        let withdrawal = proofs.withdrawal.unwrap();
        assert!(withdrawal.signer(identity.parse().unwrap()).is_some());
        assert_eq!(withdrawal.signer(Fingerprint([0; 32])), None);
    }
}
