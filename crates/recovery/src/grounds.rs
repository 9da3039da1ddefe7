//! Why a recovery takes its history to be complete, as its report says that.

use std::fmt;

use kedge_trust::Completeness;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

#[derive(Debug, Clone, Copy)]
pub struct Grounds {
    /// As a link records it, which does not say whose disks it counts.
    pub completeness: Completeness,
    counts_keepers: bool,
    /// What the [survey](crate::survey) has found, since keepers vouch only for the ledger's end.
    pub(crate) history: History,
}

/// Whether the sources have every sealed segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum History {
    /// Each was read, and is sound.
    Whole,
    /// Each is there, but some were too much to read.
    Listed,
    Incomplete,
    /// Those that could be read do not, or nobody has asked.
    Unchecked,
}

impl Grounds {
    pub(crate) fn new(is_kept: bool, completeness: Completeness) -> Self {
        // That is an earlier run's loss, which no keeper has disproved.
        let is_loss = matches!(completeness, Completeness::LossAccepted { .. });
        Self {
            completeness,
            counts_keepers: is_kept && !is_loss,
            history: History::Unchecked,
        }
    }
}

impl Serialize for Grounds {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut fields = to.serialize_map(None)?;
        if self.counts_keepers {
            fields.serialize_entry("completeness", "keepers")?;
            fields.serialize_entry("keepers", &self.completeness)?;
            fields.serialize_entry("history", &self.history)?;
        } else {
            fields.serialize_entry("completeness", &self.completeness)?;
        }
        fields.end()
    }
}

impl fmt::Display for Grounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (keepers, of) = self.completeness.disks();
        let count = format!("{keepers} of {of} keepers count");
        let (kept, but) = match self.history {
            History::Whole => ("nothing is lost", ""),
            History::Listed => (
                "every balance is whole",
                ". All old segments are there, but not all were read",
            ),
            History::Incomplete => ("every balance is whole", ", but OLD HISTORY IS MISSING"),
            History::Unchecked => ("every balance is whole", ", but OLD HISTORY MAY BE MISSING"),
        };
        match self.completeness {
            Completeness::LossAccepted { after, .. } => {
                write!(f, "LOSS ACCEPTED after seqno {after}")
            }
            Completeness::Drill { after, .. } => {
                write!(f, "This is a DRILL, on a copy up to seqno {after}")
            }
            _ if !self.counts_keepers => f.write_str("The history is taken as it was given"),
            Completeness::Quorum { .. } => write!(f, "{count}: {kept}{but}"),
            Completeness::MajorityRunning { .. } => {
                write!(f, "{count}, and all kept running: {kept}{but}")
            }
            Completeness::MajorityAttested { .. } => {
                write!(f, "{count}: {kept} if they are intact, as attested{but}")
            }
        }
    }
}
