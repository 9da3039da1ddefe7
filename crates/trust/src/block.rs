//! The signature that a leader puts on each block.

use bytes::Bytes;
use coset::CoseSign1;

use crate::envelope::{self, Fields};
use crate::{Epoch, Error, Hash, LedgerId, PublicKey, Result, Seqno, ServiceKey, Term};

const DOMAIN: &str = "application/kedge.block.v1";
const MAX_LEN: usize = 512;

/// What a block's signature covers. A signature is not a commit: a deposed leader's last blocks
/// are signed too. Only transactions up to some header's `commit` are known to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    /// The ledger.
    pub ledger: LedgerId,
    /// The signer's epoch.
    pub epoch: Epoch,
    /// The leader's term.
    pub term: Term,
    /// The tree's size with this block in it.
    pub size: Seqno,
    /// The tree's root at that size.
    pub root: Hash,
    /// The last seqno that the leader knew to be committed.
    pub commit: Seqno,
}

impl BlockHeader {
    /// The signed header, a `COSE_Sign1`.
    pub fn sign(&self, key: &ServiceKey) -> Bytes {
        envelope::sign(self.envelope(), key).into()
    }

    /// Reads a signed header, and checks that `key` signed it.
    pub fn verify(signed: &[u8], key: &PublicKey) -> Result<Self> {
        let (header, found) = Self::parse(signed)?;
        if key.signed(&found.tbs_data(&[]), &found.signature) {
            return Ok(header);
        }
        Err(Error::BlockInvalid(format!(
            "the block that ends at seqno {} is not signed by identity {}",
            header.size,
            key.fingerprint()
        )))
    }

    /// Reads a signed header without checking who signed it.
    pub fn peek(signed: &[u8]) -> Result<Self> {
        Self::parse(signed).map(|(header, _)| header)
    }

    fn envelope(&self) -> CoseSign1 {
        let fields = vec![
            envelope::bytes(&self.ledger.0),
            self.epoch.0.into(),
            self.term.0.into(),
            self.size.0.into(),
            envelope::bytes(&self.root.0),
            self.commit.0.into(),
        ];
        envelope::attached(DOMAIN, fields)
    }

    fn parse(signed: &[u8]) -> Result<(Self, CoseSign1)> {
        let parse = || {
            let found = envelope::decode(signed, MAX_LEN)?;
            let mut fields = Fields::parse(found.payload.as_deref()?)?;
            let header = Self {
                ledger: LedgerId(fields.fixed()?),
                epoch: Epoch(fields.number()?),
                term: Term(fields.number()?),
                size: Seqno(fields.number()?),
                root: Hash(fields.fixed()?),
                commit: Seqno(fields.number()?),
            };
            envelope::is_encoding_of(signed, header.envelope(), &found.signature)
                .then_some((header, found))
        };
        parse().ok_or_else(|| Error::BlockInvalid(format!("it is not a well-formed {DOMAIN}")))
    }
}
