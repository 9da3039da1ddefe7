//! What the sources of a recovery have of the sealed history.
//!
//! Invariant: a segment counts as sound only once roots tie it to the ledger's end.
//!
//! The archive has lost a segment, and has one of an abandoned branch with the same seqnos. The
//! operator is told that nothing is lost, and discards the last backup that has the true one.

use std::collections::BTreeMap;

use kedge_history::Seqnos;
use kedge_store::{Prefix, SegmentName};
use kedge_trust::{Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

/// Asks a machine or a keeper what it has of the sealed history. Changes nothing. A node of 0.5.0 hangs up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CheckSealed {
    /// Those whose open log ends that history.
    pub identities: Vec<Fingerprint>,
    /// What need not be checked again.
    pub sound: Seqnos,
    pub cuts: Cuts,
    /// Whether it is a keeper whose log is on the chosen branch, so that it can vouch for segments.
    pub is_on_the_branch: bool,
    /// In the machine's archive, and not on its disk.
    pub is_in_archive: bool,
}

/// The ledger's root at some of the seqnos where its segments end.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Cuts(pub BTreeMap<Seqno, Prefix>);

impl Cuts {
    /// Whether that segment is of another history.
    pub fn refute(&self, name: SegmentName) -> bool {
        let SegmentName::Sealed { first, last, root } = name else {
            return false;
        };
        let differs = |(at, own): (&Seqno, &Prefix)| (*at, *own) != (last, root);
        first <= last && self.0.range(first..=last).any(differs)
    }
}

/// A segment that was read whole, with the root from which it goes on.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Linked {
    pub name: SegmentName,
    pub root_before: Prefix,
}

/// A segment that is empty, or was found damaged, is nowhere in this.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SealedHistory {
    /// The last seqno before the open log, if there is one.
    pub end: Option<Seqno>,
    pub cuts: Cuts,
    /// Of this ledger, and read whole: just now, or by the node's upkeep, which has found no fault since.
    pub sound: Seqnos,
    /// Those that nothing has tied to the ledger yet.
    pub loose: Vec<Linked>,
    pub unread: Seqnos,
    /// In segments of another history.
    pub strays: Seqnos,
}

impl SealedHistory {
    /// As far as names show, beside the `cuts` that are known.
    pub fn named(names: &[SegmentName], identities: &[Fingerprint], cuts: Cuts) -> Self {
        let is_open = |name: &&SegmentName| identities.iter().any(|it| name.is_open_under(it));
        let open_from = names.iter().filter(is_open).map(SegmentName::first).min();
        let mut found = Self {
            end: open_from.map(|first| Seqno(first.0.saturating_sub(1))),
            cuts,
            ..Self::default()
        };
        for &name in names {
            match found.cuts.refute(name) {
                true => found.strays |= &Self::seqnos_of(name),
                false => found.unread |= &Self::seqnos_of(name),
            }
        }
        found
    }

    /// None for a name that no sealed segment could have.
    pub fn seqnos_of(name: SegmentName) -> Seqnos {
        match name {
            SegmentName::Sealed { first, last, .. }
                if (Seqno(1)..=last).contains(&first) && last.0 < u64::MAX =>
            {
                (first..=last).into()
            }
            _ => Seqnos::default(),
        }
    }

    /// Takes in another source's, and follows the roots back through all segments that were read.
    pub fn add(&mut self, other: Self) {
        self.end = self.end.or(other.end);
        self.cuts.0.extend(other.cuts.0);
        self.sound |= &other.sound;
        self.unread |= &other.unread;
        self.strays |= &other.strays;
        let mut read = std::mem::take(&mut self.loose);
        read.extend(other.loose);
        read.sort_by_key(|it| it.name.first());
        for one in read.iter().rev() {
            if let SegmentName::Sealed { first, last, root } = one.name
                && self.cuts.0.get(&last) == Some(&root)
            {
                (self.cuts.0).insert(Seqno(first.0.saturating_sub(1)), one.root_before);
                self.sound |= &Self::seqnos_of(one.name);
            }
        }
        for one in read {
            let seqnos = Self::seqnos_of(one.name);
            if self.cuts.refute(one.name) {
                self.strays |= &seqnos;
            } else if !(seqnos - &self.sound).is_empty() {
                self.loose.push(one);
            }
        }
    }

    /// All that is in some segment which may be the ledger's.
    pub fn listed(&self) -> Seqnos {
        let loose = self.loose.iter().map(|it| Self::seqnos_of(it.name));
        loose.fold(self.sound.clone() | &self.unread, |all, one| all | &one)
    }
}
