//! The record that puts a snapshot's digests in the ledger.

use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

use crate::{Error, Hash, Result, Seqno};

/// The digests of the state at a cut, which is the end of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Evidence {
    /// The previous cut, to which the delta applies.
    pub after: Seqno,
    /// The cut.
    pub seqno: Seqno,
    /// The state digest at the cut.
    pub state: Hash,
    /// The hash of the delta from `after` to `seqno`.
    pub delta: Hash,
    /// The hash of the segment's manifest, which fixes its pointers, its slice of the state and where
    /// the other slices lie. `None` if the segment is in format 1.
    pub manifest: Option<Hash>,
}

impl Evidence {
    /// The body of an evidence leaf.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = [self.after.0.to_be_bytes(), self.seqno.0.to_be_bytes()].concat();
        let hashes = [self.state, self.delta].into_iter().chain(self.manifest);
        body.extend(hashes.flat_map(|hash| hash.0));
        body
    }

    /// Reads the body of an evidence leaf. This proves nothing: see [`crate::ProvenEvidence`].
    pub fn decode(body: &[u8]) -> Result<Self> {
        let parse = || {
            let (after, rest) = body.split_first_chunk()?;
            let (seqno, rest) = rest.split_first_chunk()?;
            let (state, rest) = rest.split_first_chunk()?;
            let (delta, rest) = rest.split_first_chunk()?;
            Some(Self {
                after: Seqno(u64::from_be_bytes(*after)),
                seqno: Seqno(u64::from_be_bytes(*seqno)),
                state: Hash(*state),
                delta: Hash(*delta),
                manifest: match rest {
                    [] => None,
                    manifest => Some(Hash(manifest.try_into().ok()?)),
                },
            })
        };
        parse().ok_or(Error::EvidenceInvalid)
    }
}

/// People are not shown a manifest that does not exist. A binary format needs every field.
impl Serialize for Evidence {
    fn serialize<S: Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
        let has_manifest = self.manifest.is_some() || !to.is_human_readable();
        let mut fields = to.serialize_struct("Evidence", 4 + usize::from(has_manifest))?;
        fields.serialize_field("after", &self.after)?;
        fields.serialize_field("seqno", &self.seqno)?;
        fields.serialize_field("state", &self.state)?;
        fields.serialize_field("delta", &self.delta)?;
        if has_manifest {
            fields.serialize_field("manifest", &self.manifest)?;
        }
        fields.end()
    }
}
