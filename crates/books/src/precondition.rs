//! Preconditions, which keep a late attempt at a change from undoing a later change.
//!
//! An operator's client sends "unfreeze A" to a replica that is paused, gives that attempt up, and
//! gets its answer from another. The operator then freezes A. The replica wakes, and passes the old
//! attempt on. Payments have their channel's numbers against this.
//!
//! Invariant: a write with a precondition changes something only if no other change was answered
//! since the leader gave it that, and none was made since its sender first asked for one. Only a
//! sender that still waits can have one renewed.

use std::fmt;
use std::str::FromStr;

use kedge_trust::{Epoch, Seqno, Term};
use serde::{Deserialize, Serialize};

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
    /// `answered` is the index of the last entry that answers a change, and `changed` a seqno after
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
