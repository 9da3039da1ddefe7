//! Logs, and the one change of membership that they can record.

use kedge_store::{EntryId, Index};
use kedge_trust::Term;

/// How far a change of membership has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Old,
    Joint,
    New,
}

/// Which memberships a replica belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Seat {
    Staying,
    Leaving,
    Joining,
}

impl Stage {
    /// For each set of voters, the seat that it leaves out.
    pub fn outsiders(self) -> &'static [Seat] {
        match self {
            Self::Old => &[Seat::Joining],
            Self::Joint => &[Seat::Joining, Seat::Leaving],
            Self::New => &[Seat::Leaving],
        }
    }

    pub fn seats(self, seat: Seat) -> bool {
        self.outsiders().iter().any(|&outsider| outsider != seat)
    }
}

/// One identity's log: each entry's term, and the membership in force with it. Every entry after
/// the opening counts as a payment.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    terms: [u8; 21],
    len: u8,
    /// The index of the entry with which each later stage begins.
    joint: Option<u8>,
    new: Option<u8>,
}

impl Log {
    /// The start of an epoch that succeeds `parent`, with the voters that it was changing to.
    pub fn opening(parent: Stage) -> Self {
        Self {
            new: (parent != Stage::Old).then_some(0),
            ..Self::default()
        }
        .with(Term(0))
    }

    pub fn with(mut self, term: Term) -> Self {
        self.terms[self.len()] = term.0.try_into().unwrap();
        self.len += 1;
        self
    }

    /// Makes the last entry the one that moves the membership on.
    pub fn change_members(&mut self) {
        let stage = if self.stage() == Stage::Old {
            &mut self.joint
        } else {
            &mut self.new
        };
        *stage = Some(self.len - 1);
    }

    pub fn stage(&self) -> Stage {
        match (self.joint, self.new) {
            (_, Some(_)) => Stage::New,
            (Some(_), None) => Stage::Joint,
            (None, None) => Stage::Old,
        }
    }

    pub fn len(&self) -> usize {
        self.len.into()
    }

    pub fn prefix(mut self, len: usize) -> Self {
        self.terms[len..].fill(0);
        self.len = self.len.min(len as u8);
        self.joint = self.joint.filter(|&index| index < self.len);
        self.new = self.new.filter(|&index| index < self.len);
        self
    }

    pub fn last(&self) -> Option<EntryId> {
        let index = self.len().checked_sub(1)?;
        Some(EntryId {
            term: Term(self.terms[index].into()),
            index: Index(index as u64),
        })
    }

    pub fn extends(&self, other: &Self) -> bool {
        self.prefix(other.len()) == *other
    }

    pub fn holds(&self, entry: EntryId) -> bool {
        self.prefix(entry.index.0 as usize + 1).last() == Some(entry)
    }

    /// Whether Raft lets the log's owner stand: it votes now, or did before the last change.
    pub fn lets_stand(&self, seat: Seat) -> bool {
        self.stage().seats(seat) || self.joint.is_some()
    }
}

impl std::fmt::Debug for Log {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} {:?}", &self.terms[..self.len()], self.stage())
    }
}
