//! A halt as the state keeps it, for calls that no node tells of it.

use kedge_trust::{Epoch, Fingerprint, Halt, Seqno};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stop {
    /// The identity that a person may accept.
    pub(crate) claimed: Fingerprint,
    /// What the recovery admits. Without it the succession is invalid.
    loss: Option<Loss>,
    pub(crate) why: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Loss {
    identity: Fingerprint,
    epoch: Epoch,
    /// `None` if the operator attested the disks.
    after: Option<Seqno>,
}

impl Stop {
    pub(crate) fn new(halt: &Halt, claimed: Fingerprint, why: String) -> Self {
        let loss = match *halt {
            Halt::LossAccepted {
                identity,
                epoch,
                after,
            } => Some((identity, epoch, Some(after))),
            Halt::DisksAttested { identity, epoch } => Some((identity, epoch, None)),
            Halt::SuccessionInvalid(_) | Halt::HistoryDiverged(_) | Halt::HistoryUnread(_) => None,
        };
        let loss = loss.map(|(identity, epoch, after)| Loss {
            identity,
            epoch,
            after,
        });
        Self { claimed, loss, why }
    }

    pub(crate) fn halt(&self) -> Halt {
        let Some(Loss {
            identity,
            epoch,
            after,
        }) = self.loss
        else {
            return Halt::SuccessionInvalid(format!("identity {} has opened", self.claimed));
        };
        match after {
            Some(after) => Halt::LossAccepted {
                identity,
                epoch,
                after,
            },
            None => Halt::DisksAttested { identity, epoch },
        }
    }
}
