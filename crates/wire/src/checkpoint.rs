//! `GET /v1/checkpoint`, by which a caller learns whether the service still holds what it saw.

use kedge_trust::{Anchor, Checkpoint, Halt, Hash, Seqno};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The header that holds `SEQNO:ROOT` in each acknowledgement and page. It is not in the body, so
/// that a resent request gets the same bytes as the first.
pub const CHECKPOINT_HEADER: &str = "kedge-checkpoint";

/// The header in which a mirror gives that checkpoint under the service's signature, in base64.
pub const SIGNED_CHECKPOINT_HEADER: &str = "kedge-signed-checkpoint";

/// The header that gives the version of the newest policy, for callers to pin.
pub const POLICY_HEADER: &str = "kedge-policy";

/// The same for the newest list of keepers.
pub const KEEPERS_HEADER: &str = "kedge-keepers";

pub fn checkpoint_to_header(Checkpoint { seqno, root }: Checkpoint) -> String {
    format!("{seqno}:{root}")
}

pub fn checkpoint_from_header(value: &[u8]) -> Option<Checkpoint> {
    let (seqno, root) = std::str::from_utf8(value).ok()?.split_once(':')?;
    Some(Checkpoint {
        seqno: Seqno(seqno.parse().ok()?),
        root: root.parse().ok()?,
    })
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CheckpointParameters {
    /// The `seqno` of an earlier checkpoint.
    #[param(value_type = Option<u64>, minimum = 1)]
    pub from: Option<Seqno>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedCheckpoint {
    /// The committed tree's size.
    #[schema(value_type = u64)]
    pub seqno: Seqno,
    #[schema(value_type = String)]
    pub root: Hash,
    /// Both under the service's signature: a `COSE_Sign1`, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signed: Vec<u8>,
    /// The RFC 9162 consistency proof from `from`. Empty without one.
    #[schema(value_type = Vec<String>)]
    pub proof: Vec<Hash>,
}

impl SignedCheckpoint {
    /// The checkpoint, if the anchor signed it and its history holds the one that was `seen`.
    pub fn holding(&self, seen: &Checkpoint, anchor: &Anchor) -> Result<Checkpoint, Halt> {
        let checkpoint = Checkpoint::verify(&self.signed, anchor)
            .map_err(|why| Halt::SuccessionInvalid(why.to_string()))?;
        checkpoint.holds(seen, &self.proof).map(|()| checkpoint)
    }
}
