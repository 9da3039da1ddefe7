//! Receipts: a transaction, its inclusion proof and a signature on the root, in the form of
//! RFC 9942.
//!
//! That form leaves the leaf index and the tree size unsigned. Here the index is the seqno inside
//! the leaf and the size is in the protected header, and a proof that states others is refused.
//!
//! Invariants:
//! - A receipt is signed only over committed transactions.
//! - The anchor's signature proves the leaf. A retired key's never does: the leaf must also lie
//!   under the root that the chain endorses for its epoch.

use ciborium::Value;
use coset::{CoseSign1, CoseSign1Builder, Header, HeaderBuilder, Label};

use crate::envelope::{self, Fields};
use crate::{
    Anchor, Authored, Authorship, Chain, Epoch, Error, Hash, LedgerId, OrderFault, ProvenLeaf,
    PublicKey, Result, Seqno, ServiceKey, Sidecar, TrustedRoot, leaf, merkle,
};

const DOMAIN: &str = "application/kedge.receipt.v1";

// Header labels and values of RFC 9942.
const STRUCTURE: i64 = 395;
const RFC9162_SHA256: i64 = 1;
const PROOFS: i64 = 396;
const INCLUSION: i64 = -1;

// Header labels from the private-use range.
const CLAIMS: i64 = -70001;
const LEAF: i64 = -70002;
const AUTHORSHIP: i64 = -70003;

/// A well-formed receipt, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    signer: PublicKey,
    ledger: LedgerId,
    epoch: Epoch,
    size: Seqno,
    leaf: Vec<u8>,
    path: Vec<Hash>,
    signature: Vec<u8>,
    authorship: Option<Box<Authorship>>,
}

impl Receipt {
    /// The longest receipt that is read. A payment's is under 4 KiB.
    pub const MAX_LEN: usize = 256 << 10;

    /// Signs a receipt for `leaf`, whose inclusion proof under the committed `root` is `path`.
    pub fn sign(
        key: &ServiceKey,
        ledger: LedgerId,
        epoch: Epoch,
        size: Seqno,
        root: Hash,
        leaf: &[u8],
        path: Vec<Hash>,
    ) -> Self {
        let mut receipt = Self {
            signer: key.public(),
            ledger,
            epoch,
            size,
            leaf: leaf.to_vec(),
            path,
            signature: Vec::new(),
            authorship: None,
        };
        receipt.signature = key.sign(&receipt.envelope().tbs_detached_data(&root.0, &[]));
        receipt
    }

    /// This receipt with what shows its transaction's author. Verifiers before release 0.6 refuse that.
    #[must_use]
    pub fn with_authorship(self, authorship: Option<Authorship>) -> Self {
        let authorship = authorship.map(Box::new);
        Self { authorship, ..self }
    }

    /// Only [`Receipt::verify_author`] shows that it is true.
    pub fn authorship(&self) -> Option<&Authorship> {
        self.authorship.as_deref()
    }

    /// Proves the leaf under `anchor`. The sidecar is read only if the anchor is not the signer.
    pub fn verify(&self, anchor: &Anchor, sidecar: Option<&Sidecar>) -> Result<ProvenLeaf> {
        let root = self.signed_root()?;
        if self.signer == anchor.key() {
            return self.prove_as_anchors(root);
        }
        let sidecar = sidecar.ok_or_else(|| Error::ChainMissing {
            signer: self.signer.fingerprint(),
            anchor: anchor.fingerprint(),
        })?;
        if sidecar.seqno != self.seqno() || sidecar.leaf_hash != merkle::leaf_hash(&self.leaf) {
            return Err(Error::SidecarForeign {
                found: sidecar.seqno,
                expected: self.seqno(),
            });
        }
        let chain = Chain::walk_to_seqno(anchor, &sidecar.links, self.seqno())?;
        self.prove_as_retired(&chain, &sidecar.path)
    }

    /// Like [`Receipt::verify`], given a chain that is already walked and the leaf's inclusion
    /// proof under the root endorsed for its epoch.
    pub fn verify_with_chain(&self, chain: &Chain, path: &[Hash]) -> Result<ProvenLeaf> {
        let root = self.signed_root()?;
        if self.signer == chain.anchor() {
            return self.prove_as_anchors(root);
        }
        self.prove_as_retired(chain, path)
    }

    /// [`Receipt::verify`], and then whether the transaction's author signed it. `item_of` gives the item
    /// that a leaf stands for.
    pub fn verify_author(
        &self,
        (anchor, sidecar): (&Anchor, Option<&Sidecar>),
        authorship: &Authorship,
        item_of: impl FnOnce(&[u8]) -> Option<Vec<u8>>,
    ) -> Result<std::result::Result<Authored, OrderFault>> {
        self.verify(anchor, sidecar)?;
        // A retired key's own path proves nothing.
        let proving = sidecar.filter(|_| self.signer != anchor.key());
        let path = proving.map_or(&self.path, |sidecar| &sidecar.path);
        let item = item_of(&self.leaf).ok_or(OrderFault::OtherItems);
        Ok(item.and_then(|item| authorship.verify((self.seqno(), path), &item)))
    }

    /// The root that the proof leads to, if the key that the receipt names signed it.
    fn signed_root(&self) -> Result<Hash> {
        let hash = merkle::leaf_hash(&self.leaf);
        merkle::root_from_inclusion(&hash, self.seqno().index(), self.size.0, &self.path)
            .filter(|root| {
                let message = self.envelope().tbs_detached_data(&root.0, &[]);
                self.signer.signed(&message, &self.signature)
            })
            .ok_or_else(|| {
                Error::ReceiptInvalid(format!(
                    "its proof for seqno {} does not lead to a root that identity {} signed",
                    self.seqno(),
                    self.signer.fingerprint()
                ))
            })
    }

    fn prove_as_anchors(&self, root: Hash) -> Result<ProvenLeaf> {
        TrustedRoot::new(self.ledger, self.size, root).prove(&self.leaf, &self.path)
    }

    fn prove_as_retired(&self, chain: &Chain, path: &[Hash]) -> Result<ProvenLeaf> {
        // A receipt that was fetched just before a loss signs a tree that is gone, though the path
        // shows that its leaf was kept. A snapshot's is also read for how far the ledger reached.
        let may_outlast = leaf::kind(&self.leaf) != Some(leaf::Kind::Evidence);
        let signer_reigned = chain.endorsement_of(self.epoch).is_some_and(|reign| {
            reign.previous == self.signer
                && reign.ledger == self.ledger
                && (may_outlast || self.size <= reign.last)
        });
        let root = chain
            .epoch_of(self.seqno())
            .and_then(|epoch| chain.root_of(epoch));
        let is_replaced = (self.epoch.0.checked_sub(1))
            .is_some_and(|parent| chain.endorsement_of(Epoch(parent)).is_some());
        match root {
            Some(root) if signer_reigned => root.prove(&self.leaf, path),
            Some(root) if may_outlast && is_replaced && root.prove(&self.leaf, path).is_ok() => {
                Err(Error::SignerAbandoned(self.signer.fingerprint()))
            }
            _ => Err(Error::NotEndorsed(format!(
                "the chain of identity {} does not endorse identity {} in epoch {} up to seqno {}",
                chain.anchor().fingerprint(),
                self.signer.fingerprint(),
                self.epoch,
                self.size
            ))),
        }
    }

    /// The transaction that the receipt is for, header included.
    pub fn leaf(&self) -> &[u8] {
        &self.leaf
    }

    /// That transaction's seqno.
    pub fn seqno(&self) -> Seqno {
        leaf::seqno(&self.leaf).unwrap_or_default()
    }

    /// The key that the receipt names as its signer.
    pub fn signer(&self) -> PublicKey {
        self.signer
    }

    /// The ledger that it names.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// The signer's epoch, which may be later than the transaction's.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The size of the tree whose root is signed.
    pub fn size(&self) -> Seqno {
        self.size
    }

    /// The leaf's inclusion proof in that tree.
    pub fn path(&self) -> &[Hash] {
        &self.path
    }

    /// The receipt as a tagged `COSE_Sign1`.
    pub fn to_bytes(&self) -> Vec<u8> {
        envelope::encode(self.envelope(), &self.signature)
    }

    /// Parses a receipt without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::parse(bytes)
            .filter(|found| envelope::is_encoding_of(bytes, found.envelope(), &found.signature))
            .ok_or_else(|| Error::ReceiptInvalid(format!("it is not a well-formed {DOMAIN}")))
    }

    fn envelope(&self) -> CoseSign1 {
        let claims = vec![
            envelope::bytes(&self.signer.0),
            envelope::bytes(&self.ledger.0),
            self.epoch.0.into(),
            self.size.0.into(),
        ];
        let path = self.path.iter().map(|hash| envelope::bytes(&hash.0));
        let proof = envelope::to_cbor(&Value::Array(vec![
            self.size.0.into(),
            self.seqno().index().into(),
            Value::Array(path.collect()),
        ]));
        let proofs = vec![(INCLUSION.into(), Value::Array(vec![Value::Bytes(proof)]))];
        let protected = envelope::protected(DOMAIN)
            .value(STRUCTURE, RFC9162_SHA256.into())
            .value(CLAIMS, Value::Array(claims));
        let mut unprotected = HeaderBuilder::new()
            .value(PROOFS, Value::Map(proofs))
            .value(LEAF, envelope::bytes(&self.leaf));
        if let Some(authorship) = &self.authorship {
            unprotected = unprotected.value(AUTHORSHIP, authorship.to_value());
        }
        CoseSign1Builder::new()
            .protected(protected.build())
            .unprotected(unprotected.build())
            .build()
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let found = envelope::decode(bytes, Self::MAX_LEN)?;
        let mut claims = Fields::of(parameter(&found.protected.header, CLAIMS)?.clone())?;
        let (_, proofs) = parameter(&found.unprotected, PROOFS)?.as_map()?.first()?;
        let mut proof = Fields::parse(proofs.as_array()?.first()?.as_bytes()?)?;
        // Encoding again puts the signed size and the leaf's own index in place of these.
        let (_size, _index): (u64, u64) = (proof.number()?, proof.number()?);
        let mut path = proof.array()?;
        Some(Self {
            signer: PublicKey(claims.fixed()?),
            ledger: LedgerId(claims.fixed()?),
            epoch: Epoch(claims.number()?),
            size: Seqno(claims.number()?),
            leaf: parameter(&found.unprotected, LEAF)?.as_bytes()?.clone(),
            path: std::iter::from_fn(|| path.fixed().map(Hash)).collect(),
            authorship: match parameter(&found.unprotected, AUTHORSHIP) {
                Some(value) => Some(Authorship::parse(Fields::of(value.clone())?)?.into()),
                None => None,
            },
            signature: found.signature,
        })
    }
}

fn parameter(header: &Header, label: i64) -> Option<&Value> {
    let mut parameters = header.rest.iter();
    parameters.find_map(|(found, value)| (*found == Label::Int(label)).then_some(value))
}
