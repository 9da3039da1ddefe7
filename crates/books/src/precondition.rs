//! Preconditions, which keep a late attempt at a change from undoing a later change.
//!
//! An operator's client sends "unfreeze A" to a replica that is paused, gives that attempt up, and
//! gets its answer from another. The operator then freezes A. The replica wakes, and passes the old
//! attempt on.
//!
//! Invariants: a request that names a version alters nothing that has a newer one. A request that
//! names none undoes no freeze and no revocation. Only a sender that still waits can have its
//! precondition renewed, and it is told if anything has changed since it first asked.

use std::fmt;
use std::str::FromStr;

use kedge_trust::{Epoch, Fingerprint, OrderFault, Seqno, Term};
use serde::{Deserialize, Serialize};

use crate::{Change, Directory, Effects, Reply, Request, Version};

/// The version that a request replaces, as a leader gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    pub epoch: Epoch,
    /// It lapses with its leader, whose newest version may never commit.
    pub term: Term,
    pub version: Version,
    /// What was committed when its sender first asked. A renewal keeps this.
    pub seen: Seqno,
}

/// Why a write was turned back, with the precondition that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TurnedBack {
    /// Nothing has changed since the sender first asked, so none of its attempts was applied.
    Stale(Precondition),
    /// Something has, perhaps by an earlier attempt at this very write. The precondition starts afresh.
    Overtaken(Precondition),
}

/// What a request would do if it were executed now.
#[derive(Clone, Copy)]
pub struct Trial {
    pub is_refused: bool,
    /// Whether it would alter an account's limits or the directory, other than in their versions.
    pub alters: bool,
    pub unfreezes: bool,
    /// Whether its order names too early a `previous`. It then counts as one that alters.
    pub is_outdated: bool,
}

impl Trial {
    pub(crate) fn of(reply: &Reply, effects: &Effects) -> Self {
        let is_outdated = matches!(reply, Reply::OrderRefused(OrderFault::Outdated, _));
        Self {
            is_refused: matches!(reply, Reply::Changes(Err(_))),
            alters: effects.has_change() || is_outdated,
            unfreezes: (effects.limits.iter())
                .any(|it| it.before.is_some_and(|before| before.frozen) && !it.after.frozen),
            is_outdated,
        }
    }
}

/// The end of a leader's log, by which it judges an operator's request.
pub struct Present<'a> {
    pub directory: &'a Directory,
    /// The precondition that the leader would give.
    pub now: Precondition,
    /// A seqno after which nothing was altered.
    pub changed: Seqno,
}

impl Present<'_> {
    /// A request that would alter nothing passes, so that a repeat succeeds.
    pub fn check(
        &self,
        (sender, request): (Fingerprint, &Request),
        named: Option<Precondition>,
        trial: Trial,
    ) -> Result<(), TurnedBack> {
        if !trial.alters {
            return Ok(());
        }
        let now = self.now;
        // A sender that is only asking relies on it that nothing is altered.
        if named == Some(Precondition::NEW) {
            return Err(TurnedBack::Stale(now));
        }
        let Some(undone) = self.directory.undone_by(sender, request) else {
            return Ok(());
        };
        match named {
            None if !trial.is_outdated && !trial.unfreezes && !self.may_list_again(request) => {
                Ok(())
            }
            None => Err(TurnedBack::Stale(now)),
            Some(it) if (it.epoch, it.term) == (now.epoch, now.term) && undone <= it.version => {
                match trial.is_outdated {
                    true => Err(TurnedBack::Stale(now)),
                    false => Ok(()),
                }
            }
            Some(Precondition { epoch, seen, .. })
                if epoch == now.epoch && self.changed <= seen =>
            {
                Err(TurnedBack::Stale(Precondition { seen, ..now }))
            }
            Some(_) => Err(TurnedBack::Overtaken(now)),
        }
    }

    fn may_list_again(&self, request: &Request) -> bool {
        let may = |change| self.directory.versions.may_list_again(change);
        matches!(request, Request::Changes(changes) if changes.iter().any(may))
    }
}

impl Directory {
    /// The newest version that `request` could undo, unless it can undo nothing.
    ///
    /// An approval names a version of its own, which every change that needs one moves. So those
    /// changes need no other, and nothing that one operator asks for can hold them back.
    ///
    /// But a stop needs no approval. A plan to lift one is held up on its way, and the bank finds a second
    /// theft and stops again. The plan then arrives, and the thief pays. The same goes for a freeze.
    pub(crate) fn undone_by(&self, sender: Fingerprint, request: &Request) -> Option<Version> {
        let versions = &self.versions;
        let is_ordered_by_approval = |change: &Change| {
            self.needs_approval(change)
                && !matches!(change, Change::LiftStop { .. } | Change::Unfreeze { .. })
        };
        match request {
            Request::AccountChanges(changes) => {
                let each = changes.0.iter().map(|it| versions.of_account(&it.id));
                each.max().max(Some(Version::default()))
            }
            Request::Changes(changes) => (changes.iter())
                .filter(|change| change.says_what_holds() && !is_ordered_by_approval(change))
                .map(|change| match change {
                    Change::RevokeKey { .. } => versions.undone_by(change, sender),
                    _ => versions
                        .undone_by(change, sender)
                        .max(self.last_described(change)),
                })
                .max(),
            _ => None,
        }
    }
}

impl Precondition {
    /// Asks for a precondition. No leader has term 0.
    pub const NEW: Self = Self {
        epoch: Epoch(0),
        term: Term(0),
        version: Version(0),
        seen: Seqno(0),
    };
}

impl fmt::Display for Precondition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::NEW {
            return f.write_str("new");
        }
        let (epoch, term, seen) = (self.epoch.0, self.term.0, self.seen.0);
        write!(f, "{epoch}.{term}.{}.{seen}", self.version.0)
    }
}

impl FromStr for Precondition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<u64>, _> = text.split('.').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[epoch, term, version, seen]) => Ok(Self {
                epoch: Epoch(epoch),
                term: Term(term),
                version: Version(version),
                seen: Seqno(seen),
            }),
            _ if text == "new" => Ok(Self::NEW),
            _ => {
                Err("a precondition is `new`, or else the `error.precondition` of the last answer")
            }
        }
    }
}
