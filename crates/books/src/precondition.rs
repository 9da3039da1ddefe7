//! Preconditions, which keep a late attempt at a change from undoing a later change.
//!
//! An operator's client sends "unfreeze A" to a replica that is paused, gives that attempt up, and
//! gets its answer from another. The operator then freezes A. The replica wakes, and passes the old
//! attempt on. Payments have their channel's numbers against this.
//!
//! Invariant: a write with a precondition changes something only if no other change to the same
//! account, key, node or setting was answered since the leader gave it that. Only a sender that still
//! waits can have one renewed, and it is told if any change was made since it first asked.

use std::collections::HashMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::str::FromStr;

use kedge_trust::{Epoch, Fingerprint, Seqno, Term};
use serde::{Deserialize, Serialize};

use crate::{Change, Directory, Request};

/// Past this many, a leader forgets them and lets every precondition lapse.
const MOST_SUBJECTS: usize = 1 << 18;

/// The place in a leader's log at which it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    pub epoch: Epoch,
    pub term: Term,
    pub index: u64,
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

impl Precondition {
    /// Asks for a precondition. No leader has term 0.
    pub const NEW: Self = Self {
        epoch: Epoch(0),
        term: Term(0),
        index: 0,
        seen: Seqno(0),
    };

    /// Judges a write that would change something, at a leader that would give the precondition `now`.
    ///
    /// `answered` is what [`Answered::last_for`] gives for it, and `changed` a seqno after
    /// which none was made. A freeze of what is frozen leaves nothing in the ledger, so only its own
    /// leader knows of it: hence a precondition lapses with the term.
    pub fn check(self, now: Self, answered: u64, changed: Seqno) -> Result<(), TurnedBack> {
        if self == Self::NEW {
            Err(TurnedBack::Stale(now))
        } else if (self.epoch, self.term) == (now.epoch, now.term) && answered <= self.index {
            Ok(())
        } else if self.epoch == now.epoch && changed <= self.seen {
            let seen = self.seen;
            Err(TurnedBack::Stale(Self { seen, ..now }))
        } else {
            Err(TurnedBack::Overtaken(now))
        }
    }
}

/// For each account, key, node and setting, the index of a leader's last entry that answers a change
/// to it. They go by their hashes: two that share one only turn each other's writes back.
pub struct Answered {
    subjects: Indexes,
    /// Apart, so that no flood of refused requests makes a revocation's precondition lapse.
    listings: Indexes,
}

struct Indexes {
    /// Nothing is known of the entries up to this one.
    since: u64,
    known: HashMap<u64, u64>,
}

impl Indexes {
    fn since(since: u64) -> Self {
        let known = HashMap::new();
        Self { since, known }
    }

    fn last(&self, subject: u64) -> u64 {
        self.known.get(&subject).copied().unwrap_or(self.since)
    }

    fn insert(&mut self, subject: u64, index: u64) {
        self.known.insert(subject, index);
        if self.known.len() > MOST_SUBJECTS {
            *self = Self::since(index);
        }
    }
}

impl Answered {
    pub fn since(since: u64) -> Self {
        let (subjects, listings) = (Indexes::since(since), Indexes::since(since));
        Self { subjects, listings }
    }

    /// The last that `request` could undo. `None` unless it is an operator's change.
    ///
    /// A revocation is held back only by a [listing](Self::note_listings) of its key. If any answer did
    /// that, the thief of an operator's key could keep it listed by asking for that again and again.
    pub fn last_for(&self, request: &Request) -> Option<u64> {
        let of_change = |sender: &Fingerprint, change: &Change| match change {
            // It sets nothing, and lapses by itself once any other is carried out.
            Change::Approved(_) => 0,
            Change::RevokeKey { key } => (self.listings.last(listing(key, None)))
                .max(self.listings.last(listing(key, Some(sender)))),
            other => self.subjects.last(subject_of(other)),
        };
        let last = match request {
            Request::ChangesBy(sender, changes) => {
                changes.iter().map(|it| of_change(sender, it)).max()
            }
            other => subjects(other)?
                .into_iter()
                .map(|it| self.subjects.last(it))
                .max(),
        };
        Some(last.unwrap_or(self.subjects.since))
    }

    /// Says whether `request`, which the entry at `index` answers, is an operator's change.
    pub fn note(&mut self, request: &Request, index: u64) -> bool {
        let Some(subjects) = subjects(request) else {
            return false;
        };
        for subject in subjects {
            self.subjects.insert(subject, index);
        }
        true
    }

    /// Notes the keys that `request` lists in the entry at `index`. One that had that holder `before`
    /// counts only against the same sender's revocations, and never if it is the sender's own.
    pub fn note_listings(
        &mut self,
        request: &Request,
        (before, after): (&Directory, &Directory),
        index: u64,
    ) {
        let Request::ChangesBy(sender, changes) = request else {
            return;
        };
        for change in changes {
            if let Change::AddBank { key, .. }
            | Change::AddOperator { key }
            | Change::AddAuditor { key } = change
                && let holder @ Some(_) = after.principal(key)
            {
                if holder != before.principal(key) {
                    self.listings.insert(listing(key, None), index);
                } else if key != sender {
                    self.listings.insert(listing(key, Some(sender)), index);
                }
            }
        }
    }
}

fn listing(key: &Fingerprint, repeated_by: Option<&Fingerprint>) -> u64 {
    hash(("listing", key, repeated_by))
}

fn subject_of(change: &Change) -> u64 {
    match change {
        Change::AddBank { key, .. }
        | Change::AddOperator { key }
        | Change::AddAuditor { key }
        | Change::RevokeKey { key } => hash(key),
        Change::AddReplica(node) | Change::AddSpare(node) | Change::AddMirror(node) => {
            hash(("node", &node.name))
        }
        Change::RemoveReplica { name }
        | Change::RemoveSpare { name }
        | Change::RemoveMirror { name }
        | Change::Site { name, .. } => hash(("node", name)),
        setting => hash(discriminant(setting)),
    }
}

fn subjects(request: &Request) -> Option<Vec<u64>> {
    match request {
        Request::AccountChangesBy(_, changes) => {
            Some(changes.0.iter().map(|change| hash(&change.id)).collect())
        }
        Request::ChangesBy(_, changes) => Some(changes.iter().map(subject_of).collect()),
        _ => None,
    }
}

fn hash(subject: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    subject.hash(&mut hasher);
    hasher.finish()
}

impl fmt::Display for Precondition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::NEW {
            return f.write_str("new");
        }
        let (epoch, term, seen) = (self.epoch.0, self.term.0, self.seen.0);
        write!(f, "{epoch}.{term}.{}.{seen}", self.index)
    }
}

impl FromStr for Precondition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<u64>, _> = text.split('.').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[epoch, term, index, seen]) => Ok(Self {
                epoch: Epoch(epoch),
                term: Term(term),
                index,
                seen: Seqno(seen),
            }),
            _ if text == "new" => Ok(Self::NEW),
            _ => {
                Err("a precondition is `new`, or else the `error.precondition` of the last answer")
            }
        }
    }
}
