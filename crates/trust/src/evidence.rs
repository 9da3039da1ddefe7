//! The record that puts a snapshot's digests in the ledger.

use serde::{Deserialize, Serialize};

use crate::{Error, Hash, Result, Seqno};

/// The digests of the state at a cut, which is the end of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Evidence {
    /// The previous cut, to which the delta applies.
    pub after: Seqno,
    /// The cut.
    pub seqno: Seqno,
    /// The state digest at the cut.
    pub state: Hash,
    /// The hash of the delta from `after` to `seqno`.
    pub delta: Hash,
}

impl Evidence {
    /// The length of the encoding.
    pub const LEN: usize = 80;

    /// The body of an evidence leaf.
    pub fn encode(&self) -> [u8; Self::LEN] {
        let mut body = [0; Self::LEN];
        body[..8].copy_from_slice(&self.after.0.to_be_bytes());
        body[8..16].copy_from_slice(&self.seqno.0.to_be_bytes());
        body[16..48].copy_from_slice(&self.state.0);
        body[48..].copy_from_slice(&self.delta.0);
        body
    }

    /// Reads the body of an evidence leaf. This proves nothing: see [`crate::ProvenEvidence`].
    pub fn decode(body: &[u8]) -> Result<Self> {
        let parse = || {
            let (after, rest) = body.split_first_chunk()?;
            let (seqno, rest) = rest.split_first_chunk()?;
            let (state, delta) = rest.split_first_chunk()?;
            Some(Self {
                after: Seqno(u64::from_be_bytes(*after)),
                seqno: Seqno(u64::from_be_bytes(*seqno)),
                state: Hash(*state),
                delta: Hash(delta.try_into().ok()?),
            })
        };
        parse().ok_or(Error::EvidenceInvalid)
    }
}
