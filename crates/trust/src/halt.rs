//! Why a caller stops, and a person decides.

use crate::{Code, Completeness, Epoch, Fingerprint, Link, Seqno};

/// Why a caller does not follow by itself, the gravest first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Halt {
    #[error(
        "identity {identity} (epoch {epoch}) admits a loss, so transactions after seqno {after} may be lost"
    )]
    LossAccepted {
        epoch: Epoch,
        identity: Fingerprint,
        after: Seqno,
    },
    #[error(
        "identity {identity} (epoch {epoch}) says that it rests on the operator's word that a bare \
         majority of disks was intact"
    )]
    DisksAttested { epoch: Epoch, identity: Fingerprint },
    #[error("the succession is invalid: {0}")]
    SuccessionInvalid(String),
    #[error("the service's history does not hold seqno {0} as this caller saw it committed")]
    HistoryDiverged(Seqno),
    #[error(
        "the service cannot read seqno {0}, so nothing proves that it still \
         holds what this caller was told. If that part of the ledger can be brought back, as when \
         the archive is only out of reach, try again then"
    )]
    HistoryUnread(Seqno),
}

impl Halt {
    pub fn code(&self) -> Code {
        match self {
            Self::LossAccepted { .. } => Code::LossAccepted,
            Self::DisksAttested { .. } => Code::DisksAttested,
            Self::SuccessionInvalid(_) => Code::SuccessionInvalid,
            Self::HistoryDiverged(_) => Code::HistoryDiverged,
            Self::HistoryUnread(_) => Code::HistoryUnread,
        }
    }

    /// The seqno after which a loss was accepted.
    pub fn lost_after(&self) -> Option<Seqno> {
        match self {
            Self::LossAccepted { after, .. } => Some(*after),
            _ => None,
        }
    }

    /// Whether it may end by itself, so that it is reported only once a caller's patience has.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::HistoryUnread(_))
    }

    pub(crate) fn invalid(why: impl ToString) -> Self {
        Self::SuccessionInvalid(why.to_string())
    }

    /// What `link` itself admits.
    pub fn claimed_by(link: &Link) -> Option<Self> {
        let (epoch, identity) = (link.claims().epoch, link.signer().fingerprint());
        match link.claims().completeness {
            Completeness::Quorum { .. } | Completeness::MajorityRunning { .. } => {
                link.claims().operators_replaced.then(|| {
                    Self::invalid(format!(
                        "identity {identity} says that root on the replicas replaced the operators, or that it is an import"
                    ))
                })
            }
            Completeness::LossAccepted { after, .. } => Some(Self::LossAccepted {
                epoch,
                identity,
                after,
            }),
            Completeness::MajorityAttested { .. } => Some(Self::DisksAttested { epoch, identity }),
            Completeness::Drill { .. } => {
                Some(Self::invalid(format!("identity {identity} is a drill")))
            }
        }
    }
}
