//! Raft's messages, in a form of our own so that the wire does not change with the library.

use kedge_rules::clearance::Candidacy;
use kedge_store::EntryId;
use kedge_trust::{Checkpoint, Time};
use serde::{Deserialize, Serialize};

use crate::Entries;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub candidacy: Candidacy,
    pub won: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Append {
    pub leader: Vote,
    pub previous: Option<EntryId>,
    pub commit: Option<EntryId>,
    /// Any field after them would make the encoder grow its buffer, and copy them once more.
    pub entries: Entries,
    #[serde(skip_serializing_if = "Occasional::is_empty")]
    pub occasional: Occasional,
}

/// What not every append carries. One without it ends with its entries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Occasional {
    /// Retired: never sent, and ignored.
    #[serde(deserialize_with = "unless_ended")]
    pub floor: Option<Time>,
    /// The leader's tree at `previous`, if its memory shows that.
    #[serde(deserialize_with = "unless_ended")]
    pub tree: Option<Checkpoint>,
    /// The same at `commit`.
    #[serde(deserialize_with = "unless_ended")]
    pub committed_tree: Option<Checkpoint>,
}

impl Occasional {
    fn is_empty(&self) -> bool {
        self.tree.is_none() && self.committed_tree.is_none()
    }
}

/// Reads a field that the message may end before.
fn unless_ended<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or(None))
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    /// The log is durable up to here.
    Matched(Option<EntryId>),
    /// The log lacks `previous`. `hint` samples what it has.
    Conflict {
        previous: EntryId,
        hint: Option<Vec<EntryId>>,
    },
    HigherVote(Vote),
    /// Executing this entry gave another result than the leader signed.
    Disputed(EntryId),
}

/// What a follower says of itself with each answer to an [`Append`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    pub time: Time,
    /// The newest format that it can write, which may be one that this program does not know.
    pub newest_format: u8,
    /// Retired: never sent, and ignored.
    pub floor: Option<Time>,
}

impl Reading {
    /// What this program says at `time`.
    pub fn at(time: Time) -> Self {
        Self {
            time,
            newest_format: kedge_trust::Format::NEWEST.into(),
            floor: None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VoteAsked {
    pub vote: Vote,
    pub last: Option<EntryId>,
    /// The leader that asked this candidate to take over, and so need not be waited for.
    pub succeeds: Option<Vote>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VoteGiven {
    pub vote: Vote,
    pub granted: bool,
    pub last: Option<EntryId>,
}
