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
    Whole,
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
        let (disks, of) = self.completeness.disks();
        let what = if self.counts_keepers {
            "keepers"
        } else {
            "disks"
        };
        let count = format!("{disks} of {of} {what} count");
        let (kept, but) = match self.history {
            _ if !self.counts_keepers => ("nothing is lost", ""),
            History::Whole => ("nothing is lost", ""),
            History::Incomplete => ("every balance is whole", ", but OLD HISTORY IS MISSING"),
            History::Unchecked => ("every balance is whole", ", but OLD HISTORY MAY BE MISSING"),
        };
        match self.completeness {
            Completeness::Quorum { .. } => write!(f, "{count}: {kept}{but}"),
            Completeness::MajorityRunning { .. } => {
                write!(f, "{count}, and all kept running: {kept}{but}")
            }
            Completeness::MajorityAttested { .. } => {
                write!(f, "{count}: {kept} if they are intact, as attested{but}")
            }
            Completeness::LossAccepted { after, .. } => {
                write!(f, "{count}: LOSS ACCEPTED after seqno {after}")
            }
            Completeness::Drill { after, .. } => {
                write!(f, "This is a DRILL, on a copy up to seqno {after}")
            }
        }
    }
}
