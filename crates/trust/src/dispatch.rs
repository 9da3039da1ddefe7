//! The signature under which committed blocks travel to mirrors.

use bytes::Bytes;
use coset::CoseSign1;

use crate::envelope::{self, Fields};
use crate::{Anchor, Epoch, Error, Hash, LedgerId, Result, Seqno, ServiceKey};

const DOMAIN: &str = "application/kedge.dispatch.v1";
const MAX_LEN: usize = 512;

/// A replica's word that some bytes are the ledger's blocks from `first` to `last`, and that all
/// of them are committed. It is a signed commit point that a relay can check without any state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dispatch {
    /// The ledger.
    pub ledger: LedgerId,
    /// The signer's epoch. The blocks may be from earlier ones.
    pub epoch: Epoch,
    /// The first transaction in the blocks.
    pub first: Seqno,
    /// The last one.
    pub last: Seqno,
    /// The length of the encoded blocks.
    pub unpacked: u64,
    /// Their length when compressed, as they are sent.
    pub bytes: u64,
    /// The BLAKE3 hash of what is sent.
    pub hash: Hash,
}

impl Dispatch {
    /// The signed dispatch, a `COSE_Sign1`.
    pub fn sign(&self, key: &ServiceKey) -> Bytes {
        envelope::sign(self.envelope(), key).into()
    }

    /// Reads a signed dispatch, and checks that the anchor signed it.
    pub fn verify(signed: &[u8], anchor: &Anchor) -> Result<Self> {
        let verify = || {
            let found = envelope::decode(signed, MAX_LEN)?;
            let mut fields = Fields::parse(found.payload.as_deref()?)?;
            let dispatch = Self {
                ledger: LedgerId(fields.fixed()?),
                epoch: Epoch(fields.number()?),
                first: Seqno(fields.number()?),
                last: Seqno(fields.number()?),
                unpacked: fields.number()?,
                bytes: fields.number()?,
                hash: Hash(fields.fixed()?),
            };
            let sound = envelope::is_encoding_of(signed, dispatch.envelope(), &found.signature);
            (sound && anchor.key().signed(&found.tbs_data(&[]), &found.signature))
                .then_some(dispatch)
        };
        verify().ok_or_else(|| {
            let identity = anchor.fingerprint();
            Error::BlockInvalid(format!(
                "it is not a {DOMAIN} signed by identity {identity}"
            ))
        })
    }

    fn envelope(&self) -> CoseSign1 {
        let fields = vec![
            envelope::bytes(&self.ledger.0),
            self.epoch.0.into(),
            self.first.0.into(),
            self.last.0.into(),
            self.unpacked.into(),
            self.bytes.into(),
            envelope::bytes(&self.hash.0),
        ];
        envelope::attached(DOMAIN, fields)
    }
}
