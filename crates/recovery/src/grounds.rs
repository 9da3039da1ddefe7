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
}

impl Grounds {
    pub(crate) fn new(is_kept: bool, completeness: Completeness) -> Self {
        // That is an earlier run's loss, which no keeper has disproved.
        let is_loss = matches!(completeness, Completeness::LossAccepted { .. });
        Self {
            completeness,
            counts_keepers: is_kept && !is_loss,
        }
    }
}

impl Serialize for Grounds {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut fields = to.serialize_map(None)?;
        if self.counts_keepers {
            fields.serialize_entry("completeness", "keepers")?;
            fields.serialize_entry("keepers", &self.completeness)?;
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
        match self.completeness {
            Completeness::Quorum { .. } => write!(f, "{count}: nothing is lost"),
            Completeness::MajorityRunning { .. } => {
                write!(f, "{count}, and all kept running: nothing is lost")
            }
            Completeness::MajorityAttested { .. } => write!(
                f,
                "{count}: nothing is lost if they are intact, as attested"
            ),
            Completeness::LossAccepted { after, .. } => {
                write!(f, "{count}: LOSS ACCEPTED after seqno {after}")
            }
            Completeness::Drill { after, .. } => {
                write!(f, "This is a DRILL, on a copy up to seqno {after}")
            }
        }
    }
}
