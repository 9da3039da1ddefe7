//! Ending an identity and agreeing on its one successor: single-decree Paxos.
//!
//! Raising a fence is the promise, and recording a successor is the acceptance.

use serde::{Deserialize, Serialize};

/// Orders recovery attempts. The random part keeps two that start at once apart.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub round: u64,
    pub attempt: u64,
}

impl Ballot {
    /// This bit of the random part is set in the operators' ballots. Their successor needs no acceptances,
    /// so a node that copied their ballot could otherwise have a rival recorded under it.
    const OF_OPERATORS: u64 = 1 << 63;

    /// The same round, for a run of a node's or else of the operators'.
    pub fn for_runner(self, is_a_node: bool) -> Self {
        let attempt = match is_a_node {
            true => self.attempt & !Self::OF_OPERATORS,
            false => self.attempt | Self::OF_OPERATORS,
        };
        Self { attempt, ..self }
    }

    pub fn is_a_nodes(self) -> bool {
        self == self.for_runner(true)
    }

    /// A ballot above all that were `seen`.
    pub fn above(seen: impl IntoIterator<Item = Self>, attempt: u64) -> Self {
        let round = seen
            .into_iter()
            .map(|ballot| ballot.round)
            .max()
            .unwrap_or(0);
        Self {
            round: round.saturating_add(1),
            attempt,
        }
    }
}

/// A later attempt has taken over.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Outbid(pub Ballot);

/// One replica's durable fence on one identity. It is never lifted.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence<Successor> {
    pub ballot: Ballot,
    pub record: Option<(Ballot, Successor)>,
}

impl<Successor> Default for Fence<Successor> {
    fn default() -> Self {
        Self {
            ballot: Ballot::default(),
            record: None,
        }
    }
}

impl<Successor> Fence<Successor> {
    /// Refuses any step of an attempt below the highest that was seen.
    pub fn admit(&self, ballot: Ballot) -> Result<(), Outbid> {
        if ballot < self.ballot {
            Err(Outbid(self.ballot))
        } else {
            Ok(())
        }
    }

    pub fn raise(&mut self, ballot: Ballot) -> Result<(), Outbid> {
        self.admit(ballot)?;
        self.ballot = ballot;
        Ok(())
    }

    /// A ballot has one successor, whatever its command asks.
    pub fn record(&mut self, ballot: Ballot, successor: Successor) -> Result<(), Outbid>
    where
        Successor: PartialEq,
    {
        self.raise(ballot)?;
        let is_rival = |(under, other): &(Ballot, _)| *under == ballot && *other != successor;
        if self.record.as_ref().is_some_and(is_rival) {
            return Err(Outbid(ballot));
        }
        self.record = Some((ballot, successor));
        Ok(())
    }
}

/// The successor that an attempt must complete instead of minting its own: it may be final.
pub fn adopted<'a, S: 'a>(fences: impl IntoIterator<Item = &'a Fence<S>>) -> Option<&'a S> {
    let records = fences.into_iter().filter_map(|fence| fence.record.as_ref());
    records
        .max_by_key(|(ballot, _)| *ballot)
        .map(|(_, successor)| successor)
}
