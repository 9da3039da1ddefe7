//! The losses that operators have accepted, as a chain's endorsements record them.

use std::fmt;

use kedge_trust::{Chain, Completeness, Epoch, Fingerprint, Link, Seqno};
use serde::{Deserialize, Serialize};

/// A recovery that went on without being sure of every acknowledged transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The epoch that it opened.
    pub epoch: Epoch,
    /// That epoch's identity.
    pub fingerprint: Fingerprint,
    /// The last seqno up to which nothing was lost. After a fork, its log went on beyond it.
    pub after: Seqno,
}

impl Loss {
    /// Those on a verified chain, oldest first.
    pub fn all_in(chain: &Chain) -> Vec<Loss> {
        let loss = |link: &Link| {
            let claims = link.claims();
            Loss::of(
                claims.epoch,
                link.signer().fingerprint(),
                claims.completeness,
            )
        };
        chain.links().iter().filter_map(loss).collect()
    }

    pub(crate) fn of(epoch: Epoch, fingerprint: Fingerprint, how: Completeness) -> Option<Loss> {
        let Completeness::LossAccepted { after, .. } = how else {
            return None;
        };
        Some(Loss {
            epoch,
            fingerprint,
            after,
        })
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "LOSS ACCEPTED: the recovery that opened epoch {} may have lost anything after seqno {}, \
             and later seqnos may have been used twice.",
            self.epoch, self.after
        )
    }
}
