//! What this caller believes of the service: its identity, its roster, and what it committed.
//!
//! Invariants:
//! - The identity changes only by a verified succession, or because the certificate's file did.
//! - Once a succession has verified, no node is trusted under its parent again.
//! - A checkpoint is dropped only for a later one that holds it, or by a person's decision.
//! - Memory is right even if the files cannot be written.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kedge_trust::{Anchor, Checkpoint, Fingerprint, Followed, Roster};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::Error;
use crate::error::unusable;
use crate::stored::{Files, Stored};

/// How long a new checkpoint is only in memory, while the client lives.
const SAVE_GAP: Duration = Duration::from_millis(250);

/// Changes whenever connections that were checked must be checked again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Era(u64);

pub(crate) struct Trust {
    files: Files,
    /// Held through a save. Locks are taken in this order, with the folder's after this one.
    saving: Mutex<()>,
    /// Held while the files are read or written.
    seen: Mutex<SeenInFiles>,
    belief: Mutex<Belief>,
    /// Whether a task saves until nothing is due. It changes under `belief`.
    has_saver: AtomicBool,
}

struct SeenInFiles {
    identity: Fingerprint,
    stored: Option<Stored>,
    has_warned: bool,
}

struct Belief {
    era: Era,
    anchor: Anchor,
    pinned: Option<Roster>,
    /// A verified successor that has yet to prove that it holds the checkpoints.
    successor: Option<Followed>,
    proved: Proved,
    decisions: u64,
    is_save_due: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Proved {
    pub(crate) newest: Option<Checkpoint>,
    /// One whose proof could not be had yet.
    pub(crate) owed: Option<Checkpoint>,
}

/// What a node is checked against.
pub(crate) struct Held {
    pub(crate) anchor: Anchor,
    pub(crate) pinned: Option<Roster>,
    /// This process's and the file's. Another process may have seen another history.
    pub(crate) checkpoints: BTreeSet<Checkpoint>,
    decisions: u64,
}

impl Trust {
    pub(crate) fn read(certificate: &Path) -> Result<Self, Error> {
        let files = Files::beside(certificate);
        let (anchor, stored) = files.read()?;
        let seen = SeenInFiles {
            identity: anchor.fingerprint(),
            stored: stored.clone(),
            has_warned: false,
        };
        let belief = Belief::afresh(Era::default(), anchor, stored);
        Ok(Self {
            files,
            saving: Mutex::default(),
            seen: seen.into(),
            belief: belief.into(),
            has_saver: false.into(),
        })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.files.certificate
    }

    pub(crate) fn era(&self) -> Era {
        self.belief.lock().era
    }

    pub(crate) fn anchor(&self) -> Anchor {
        self.belief.lock().anchor.clone()
    }

    /// The identity under which nodes are believed, which may not be adopted yet.
    pub(crate) fn newest(&self) -> Anchor {
        self.belief.lock().newest().clone()
    }

    /// Looks at the newest roster that has verified.
    pub(crate) fn with_roster<T>(&self, look: impl FnOnce(Option<&Roster>) -> T) -> T {
        let belief = self.belief.lock();
        let onward = belief.successor.as_ref().map(Followed::roster);
        look(onward.or(belief.pinned.as_ref()))
    }

    pub(crate) fn rostered(&self, key: &Fingerprint) -> bool {
        self.with_roster(|roster| roster.is_some_and(|roster| roster.keys().contains(key)))
    }

    /// What is believed, after another look at the files.
    pub(crate) async fn held(self: &Arc<Self>) -> Held {
        self.blocking(|trust| {
            let mut seen = trust.seen.lock();
            trust.reread(&mut seen);
            let belief = trust.belief.lock();
            let stored = seen
                .stored
                .iter()
                .flat_map(|stored| [stored.checkpoint, stored.owed]);
            let all = stored.chain([belief.proved.newest, belief.proved.owed]);
            Held {
                anchor: belief.anchor.clone(),
                pinned: belief.pinned.clone(),
                checkpoints: all.flatten().collect(),
                decisions: belief.decisions,
            }
        })
        .await
    }

    /// Takes the roster, or the successor, that a lineage from `held` has verified.
    pub(crate) fn learn(&self, held: &Held, followed: &Followed) {
        let mut belief = self.belief.lock();
        let is_after = |known: Option<&Roster>| {
            known.is_none_or(|known| known.version < followed.roster().version)
        };
        if belief.anchor != held.anchor {
            return;
        }
        if *followed.anchor() == belief.anchor {
            if is_after(belief.pinned.as_ref()) {
                belief.pinned = Some(followed.roster().clone());
            }
        } else if is_after(belief.successor.as_ref().map(Followed::roster)) {
            belief.era.0 += u64::from(belief.newest() != followed.anchor());
            belief.successor = Some(followed.clone());
        }
    }

    /// Takes the outcome of a check against `held`. `None` if the service is known to have moved on.
    pub(crate) async fn settle(
        self: &Arc<Self>,
        held: &Held,
        followed: Option<Followed>,
        proved: Proved,
    ) -> Option<Era> {
        let anchor = followed.as_ref().map_or(&held.anchor, Followed::anchor);
        let era = {
            let mut belief = self.belief.lock();
            if belief.newest() != anchor || belief.decisions != held.decisions {
                return None;
            }
            if let Some(successor) = belief.successor.take() {
                tracing::info!("following the service to identity {}", anchor.fingerprint());
                (belief.anchor, belief.pinned) = (anchor.clone(), Some(successor.roster().clone()));
            }
            belief.proved = Proved {
                newest: belief.proved.newest.max(proved.newest),
                ..proved
            };
            belief.era
        };
        self.save_soon();
        if *anchor != held.anchor {
            self.blocking(Self::save_or_warn).await;
        }
        Some(era)
    }

    /// Takes the checkpoint in a reply on a connection that was checked in `era`.
    pub(crate) fn note(self: &Arc<Self>, era: Era, checkpoint: Checkpoint) {
        let mut belief = self.belief.lock();
        // An acknowledgement that a succession has overtaken must be in the successor's history too.
        let counts = belief.era == era || belief.successor.is_some();
        if counts && belief.proved.newest < Some(checkpoint) {
            belief.proved.newest = Some(checkpoint);
            drop(belief);
            self.save_soon();
        }
    }

    /// A person's decision: `anchor` is the service, whatever it has lost.
    pub(crate) fn accept(&self, anchor: Anchor) -> Result<(), Error> {
        let _lock = self.files.lock().map_err(unusable(self.path()))?;
        let mut seen = self.seen.lock();
        self.reread(&mut seen);
        let mut decided = Belief::afresh(Era::default(), anchor, None);
        decided.decisions = self.belief.lock().decisions + 1;
        let stored = decided.stored(None);
        let written = self.files.write(&stored, Some(&decided.anchor));
        written.map_err(unusable(self.path()))?;
        self.reread(&mut seen);
        Ok(())
    }

    /// Brings the files up to date. Blocks.
    pub(crate) fn save(&self) -> io::Result<()> {
        let _saving = self.saving.lock();
        let lock = self.files.lock();
        let is_busy = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
        self.belief.lock().is_save_due = lock.as_ref().is_err_and(is_busy);
        let (_lock, mut seen) = (lock?, self.seen.lock());
        self.reread(&mut seen);
        let (anchor, mut stored) = {
            let belief = self.belief.lock();
            (belief.anchor.clone(), belief.stored(seen.stored.as_ref()))
        };
        let is_replaced = seen.identity != stored.identity;
        if is_replaced {
            stored.replaces = Some(seen.identity);
        }
        let is_empty = stored.roster.is_none() && stored.checkpoint.is_none();
        if is_replaced || !is_empty && seen.stored.as_ref() != Some(&stored) {
            self.files.write(&stored, is_replaced.then_some(&anchor))?;
            (seen.identity, seen.stored) = (stored.identity, Some(stored));
        }
        Ok(())
    }

    pub(crate) fn save_if_due(&self) {
        // A save that has begun is waited for, since the process may be about to end.
        drop(self.saving.lock());
        if self.belief.lock().is_save_due {
            self.save_or_warn();
        }
    }

    fn save_or_warn(&self) {
        if let Err(error) = self.save()
            && error.kind() != io::ErrorKind::WouldBlock
            && !std::mem::replace(&mut self.seen.lock().has_warned, true)
        {
            tracing::warn!(
                "cannot write beside {}, so what is learnt of the service is kept only in memory: {error}",
                self.path().display()
            );
        }
    }

    fn save_soon(self: &Arc<Self>) {
        let mut belief = self.belief.lock();
        belief.is_save_due = true;
        if self.has_saver.swap(true, Ordering::Relaxed) {
            return;
        }
        let trust = Arc::downgrade(self);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(SAVE_GAP).await;
                let Some(trust) = trust.upgrade() else { return };
                trust.blocking(Self::save_if_due).await;
                let belief = trust.belief.lock();
                if !belief.is_save_due {
                    return trust.has_saver.store(false, Ordering::Relaxed);
                }
            }
        });
    }

    /// Takes in what a person or another process has put in the files. A certificate that cannot be
    /// used, perhaps because it is being copied, changes nothing.
    fn reread(&self, seen: &mut SeenInFiles) {
        let Ok((anchor, stored)) = self.files.read() else {
            return;
        };
        let mut belief = self.belief.lock();
        let is_decided = stored
            .as_ref()
            .is_some_and(|stored| stored.decisions > belief.decisions);
        let is_new = anchor.fingerprint() != seen.identity;
        let theirs = stored.as_ref().and_then(|stored| stored.roster.as_ref());
        // Another process may have stored a step that this one has already gone beyond.
        let is_behind = (theirs.zip(belief.pinned.as_ref())).is_some_and(|(theirs, own)| {
            theirs.ledger == own.ledger && theirs.version < own.version
        });
        seen.identity = anchor.fingerprint();
        if is_decided || is_new && !is_behind && anchor != belief.anchor {
            let own = belief.proved;
            *belief = Belief::afresh(Era(belief.era.0 + 1), anchor, stored.clone());
            // Another process has followed, but it was not asked for what only this one has seen.
            if theirs.is_some() && !is_decided {
                belief.proved = own;
            }
        }
        seen.stored = stored;
    }

    pub(crate) async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let trust = self.clone();
        match spawn_blocking(move || work(&trust)).await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_ending) => std::future::pending().await,
        }
    }
}

impl Belief {
    fn afresh(era: Era, anchor: Anchor, stored: Option<Stored>) -> Self {
        let is_own = |roster: &Roster| roster.identity == anchor.fingerprint();
        Self {
            era,
            decisions: stored.as_ref().map_or(0, |stored| stored.decisions),
            pinned: stored.and_then(|stored| stored.roster).filter(is_own),
            anchor,
            successor: None,
            proved: Proved::default(),
            is_save_due: false,
        }
    }

    fn newest(&self) -> &Anchor {
        self.successor
            .as_ref()
            .map_or(&self.anchor, Followed::anchor)
    }

    /// What the file should hold, given what it holds.
    fn stored(&self, before: Option<&Stored>) -> Stored {
        let identity = self.anchor.fingerprint();
        let same = before.filter(|before| before.identity == identity);
        let rosters = same
            .iter()
            .flat_map(|same| &same.roster)
            .chain(&self.pinned);
        Stored {
            identity,
            replaces: None,
            roster: rosters.max_by_key(|roster| roster.version).cloned(),
            checkpoint: self
                .proved
                .newest
                .max(before.and_then(|before| before.checkpoint)),
            owed: self.proved.owed,
            decisions: self.decisions,
        }
    }
}
