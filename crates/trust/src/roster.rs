//! Which replicas may speak for an identity, as a caller can check without the ledger.
//!
//! An identity's certificate names its first roster. Each later one is signed by a majority of the
//! one before, once the change is committed and before the voters change.

use std::collections::BTreeSet;

use ciborium::Value;
use serde::{Deserialize, Serialize};

use crate::listing::{Listing, reaches};
use crate::{Completeness, Fingerprint, Hash, LedgerId, Signed, Statement, envelope};

/// The replicas of one identity, from one change to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    pub ledger: LedgerId,
    /// Two recoveries of one parent may name the same replicas, and a change that was signed under
    /// one must not count under the other.
    pub identity: Fingerprint,
    /// One more than the roster before, across identities; 1 if there is none.
    pub version: u64,
    /// The hash of the roster before.
    pub previous: Option<Hash>,
    /// In order of name.
    pub replicas: Vec<RosterEntry>,
}

/// One replica in a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RosterEntry {
    pub name: String,
    pub url: String,
    /// The fingerprint of its own key.
    pub key: Fingerprint,
}

impl RosterEntry {
    pub(crate) fn to_value(&self) -> Value {
        let Self { name, url, key } = self;
        Value::Array(vec![
            name.as_str().into(),
            url.as_str().into(),
            envelope::bytes(&key.0),
        ])
    }
}

impl Statement for Roster {
    const DOMAIN: &'static str = "application/kedge.roster.v1";

    fn fields(&self) -> Vec<Value> {
        vec![
            envelope::bytes(&self.ledger.0),
            envelope::bytes(&self.identity.0),
            self.version.into(),
            envelope::optional(self.previous, |hash| envelope::bytes(&hash.0)),
            envelope::array(&self.replicas, RosterEntry::to_value),
        ]
    }
}

impl Roster {
    /// The roster that follows `previous`, under the same identity or its successor.
    pub fn after(
        previous: Option<&Self>,
        ledger: LedgerId,
        identity: Fingerprint,
        mut replicas: Vec<RosterEntry>,
    ) -> Self {
        replicas.sort();
        Self {
            ledger,
            identity,
            version: previous.map_or(1, |previous| previous.version.saturating_add(1)),
            previous: previous.map(Statement::hash),
            replicas,
        }
    }

    /// Whether this roster says that it comes right after `previous`.
    pub fn follows(&self, previous: &Self) -> bool {
        self.ledger == previous.ledger
            && self.previous == Some(previous.hash())
            && Some(self.version) == previous.version.checked_add(1)
    }

    /// Whether `next` is this identity's next roster, by the word of a majority of this one.
    pub fn is_replaced_by(&self, next: &Signed<Self>) -> bool {
        next.statement.follows(self)
            && next.statement.identity == self.identity
            && self.has_majority(&next.signers())
    }

    /// Whether `next` comes right after this, takes in only replicas that are `listed`, and drops only
    /// those that are not.
    pub fn may_become(&self, next: &Self, listed: &[RosterEntry]) -> bool {
        let (before, after) = (self.keys(), next.keys());
        let is_dropped =
            |entry: &RosterEntry| before.contains(&entry.key) && !after.contains(&entry.key);
        next.follows(self)
            && next.identity == self.identity
            && !after.is_empty()
            && (next.replicas.iter()).all(|it| listed.contains(it) || self.replicas.contains(it))
            && !listed.iter().any(is_dropped)
    }

    /// The replicas' keys.
    pub fn keys(&self) -> BTreeSet<Fingerprint> {
        self.replicas.iter().map(|replica| replica.key).collect()
    }

    pub fn has_majority(&self, signers: &BTreeSet<Fingerprint>) -> bool {
        reaches(&self.keys(), signers, majority)
    }

    /// Whether `signers` are one more than a majority, or all.
    pub fn has_spare_majority(&self, signers: &BTreeSet<Fingerprint>) -> bool {
        reaches(&self.keys(), signers, spare_majority)
    }

    /// Whether `signers` are enough for a succession whose link claims `completeness`.
    pub fn makes_final(&self, completeness: Completeness, signers: &BTreeSet<Fingerprint>) -> bool {
        match completeness {
            Completeness::Quorum { .. } => self.has_spare_majority(signers),
            Completeness::MajorityRunning { .. } => self.has_majority(signers),
            _ => false,
        }
    }
}

impl Listing for Roster {
    const NAME: &'static str = "roster";

    fn identity(&self) -> Fingerprint {
        self.identity
    }

    fn version(&self) -> u64 {
        self.version
    }

    fn has_signed(&self, word: &Signed<impl Statement>) -> bool {
        self.has_majority(&word.signers())
    }

    fn gives_way_to(&self, next: &Signed<Self>) -> bool {
        self.is_replaced_by(next)
    }
}

/// The fewest of `size` replicas of which any two sets share one.
pub fn majority(size: usize) -> usize {
    size / 2 + 1
}

/// The fewest of `size` replicas that share two with every majority, or else all.
pub fn spare_majority(size: usize) -> usize {
    (majority(size) + 1).min(size)
}
