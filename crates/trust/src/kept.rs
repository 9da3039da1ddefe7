//! The signature under which committed entries travel to keepers.
//!
//! It says less than a signed [`crate::Checkpoint`], which says *released*: what is only committed
//! was acknowledged to nobody, and a lossless recovery may drop it.

use bytes::Bytes;
use coset::CoseSign1;

use crate::{Hash, PublicKey, ServiceKey, envelope};

const DOMAIN: &str = "application/kedge.committed.v1";
const MAX_LEN: usize = 512;

/// A leader's word that Raft has committed some consecutive entries. A block's own header covers
/// neither its place in the log nor the entries that are not blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed {
    /// The hash of those entries, with each block's signed header standing for the block.
    pub entries: Hash,
}

impl Committed {
    /// The signed statement, a `COSE_Sign1`.
    pub fn sign(&self, key: &ServiceKey) -> Bytes {
        envelope::sign(self.envelope(), key).into()
    }

    /// Whether `signed` is this very statement, signed by `key`.
    pub fn is_signed(&self, signed: &[u8], key: &PublicKey) -> bool {
        envelope::decode(signed, MAX_LEN).is_some_and(|found| {
            envelope::is_encoding_of(signed, self.envelope(), &found.signature)
                && key.signed(&found.tbs_data(&[]), &found.signature)
        })
    }

    fn envelope(&self) -> CoseSign1 {
        envelope::attached(DOMAIN, vec![envelope::bytes(&self.entries.0)])
    }
}
