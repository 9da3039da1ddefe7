//! A committed size and root, which a caller keeps in order to notice history that was rolled back.
//!
//! No count of disks can notice that all of them were restored from yesterday's images. A bank that
//! was told of a later payment can.

use bytes::Bytes;
use coset::CoseSign1;
use serde::{Deserialize, Serialize};

use crate::envelope::{self, Fields};
use crate::merkle::{Frontier, verify_consistency};
use crate::{Anchor, Epoch, Error, Halt, Hash, LedgerId, Result, Seqno, ServiceKey};

const DOMAIN: &str = "application/kedge.checkpoint.v1";
const MAX_LEN: usize = 512;

/// The tree at a committed size. Later ones sort last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub seqno: Seqno,
    pub root: Hash,
}

impl Checkpoint {
    /// The checkpoint of a tree that is committed.
    pub fn of(tree: &Frontier) -> Self {
        Self {
            seqno: tree.seqno(),
            root: tree.root(),
        }
    }

    /// The signed checkpoint, a `COSE_Sign1`. Unlike a block's header, it says that all is committed.
    pub fn sign(&self, key: &ServiceKey, ledger: LedgerId, epoch: Epoch) -> Bytes {
        envelope::sign(self.envelope(ledger, epoch), key).into()
    }

    /// Reads a signed checkpoint, and checks that the anchor signed it.
    pub fn verify(signed: &[u8], anchor: &Anchor) -> Result<Self> {
        let verify = || {
            let found = envelope::decode(signed, MAX_LEN)?;
            let (checkpoint, ledger, epoch) = Self::parse(&found)?;
            let is_sound = envelope::is_encoding_of(
                signed,
                checkpoint.envelope(ledger, epoch),
                &found.signature,
            ) && anchor.key().signed(&found.tbs_data(&[]), &found.signature);
            is_sound.then_some(checkpoint)
        };
        verify().ok_or_else(|| Error::CheckpointInvalid(anchor.fingerprint()))
    }

    /// Reads a signed checkpoint without checking who signed it.
    pub fn peek(signed: &[u8]) -> Option<Self> {
        Some(Self::parse(&envelope::decode(signed, MAX_LEN)?)?.0)
    }

    fn parse(found: &CoseSign1) -> Option<(Self, LedgerId, Epoch)> {
        let mut fields = Fields::parse(found.payload.as_deref()?)?;
        let (ledger, epoch) = (LedgerId(fields.fixed()?), Epoch(fields.number()?));
        let (seqno, root) = (Seqno(fields.number()?), Hash(fields.fixed()?));
        Some((Self { seqno, root }, ledger, epoch))
    }

    /// Checks by an RFC 9162 consistency proof that this history holds the one that was `seen`.
    pub fn holds(&self, seen: &Self, proof: &[Hash]) -> Result<(), Halt> {
        verify_consistency((seen.seqno.0, seen.root), (self.seqno.0, self.root), proof)
            .then_some(())
            .ok_or(Halt::HistoryDiverged(seen.seqno))
    }

    fn envelope(&self, ledger: LedgerId, epoch: Epoch) -> CoseSign1 {
        let fields = vec![
            envelope::bytes(&ledger.0),
            epoch.0.into(),
            self.seqno.0.into(),
            envelope::bytes(&self.root.0),
        ];
        envelope::attached(DOMAIN, fields)
    }
}
