//! The endorsement that each new identity signs, once, about its parent.
//!
//! Anyone can mint a key and endorse an old one, so a link alone means nothing. Only
//! [`crate::Chain`] gives links a meaning, by reaching them from the anchor.

use std::sync::Arc;

use ciborium::Value;
use coset::CoseSign1;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::envelope::{self, Fields};
use crate::ids::hex_if_readable;
use crate::{Epoch, Error, Hash, LedgerId, PublicKey, Result, Seqno, ServiceKey};

const DOMAIN: &str = "application/kedge.endorsement.v1";
const MAX_LEN: usize = 512;
const OPERATORS_REPLACED: &str = "operators_replaced";

/// What a new identity says of its parent's reign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The ledger.
    pub ledger: LedgerId,
    /// The signer's own epoch. The parent's is one less.
    pub epoch: Epoch,
    /// The parent's key.
    pub previous: PublicKey,
    /// The first seqno of the parent's epoch.
    pub first: Seqno,
    /// The last seqno of the parent's epoch.
    pub last: Seqno,
    /// The tree's root at `last`. It fixes the parent's content, whoever later finds its key.
    pub root: Hash,
    /// The hash of the link that the parent signed; none if the parent is the genesis identity.
    pub previous_link: Option<Hash>,
    /// Why the recovery took the parent's ledger to be complete.
    pub completeness: Completeness,
    /// No operator that the ledger lists asked for the recovery: root on the replicas named another.
    /// Every import says so too, unless release 0.5.0 or an earlier one made it.
    #[serde(default)]
    pub operators_replaced: bool,
}

/// How a recovery showed that it had every acknowledged transaction: `disks` of the last
/// membership's `of` took part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Completeness {
    /// One more than a majority, or all.
    Quorum { disks: u32, of: u32 },
    /// A bare majority, each of which had kept running since it last caught up.
    MajorityRunning { disks: u32, of: u32 },
    /// A bare majority, and the operator attested that none was restored or damaged.
    MajorityAttested { disks: u32, of: u32 },
    /// Too few, and the operator accepted the loss of anything past `after`.
    LossAccepted { disks: u32, of: u32, after: Seqno },
    /// It did not: this is a practice copy of the ledger up to `after`, and the real service may
    /// have gone on. Every identity that descends from a drill is one too.
    Drill { disks: u32, of: u32, after: Seqno },
}

impl Completeness {
    /// How many disks took part, and of how many.
    pub fn disks(self) -> (u32, u32) {
        match self {
            Self::Quorum { disks, of }
            | Self::MajorityRunning { disks, of }
            | Self::MajorityAttested { disks, of }
            | Self::LossAccepted { disks, of, .. }
            | Self::Drill { disks, of, .. } => (disks, of),
        }
    }

    /// Whether the identity is a practice copy.
    pub fn is_drill(self) -> bool {
        matches!(self, Self::Drill { .. })
    }

    fn to_value(self) -> Value {
        let (case, disks, of, after) = match self {
            Self::Quorum { disks, of } => ("quorum", disks, of, None),
            Self::MajorityRunning { disks, of } => ("majority_running", disks, of, None),
            Self::MajorityAttested { disks, of } => ("majority_attested", disks, of, None),
            Self::LossAccepted { disks, of, after } => ("loss_accepted", disks, of, Some(after)),
            Self::Drill { disks, of, after } => ("drill", disks, of, Some(after)),
        };
        let fields = [case.into(), disks.into(), of.into()].into_iter();
        Value::Array(fields.chain(after.map(|seqno| seqno.0.into())).collect())
    }

    fn parse(mut fields: Fields) -> Option<Self> {
        let (case, disks, of) = (fields.text()?, fields.number()?, fields.number()?);
        match case.as_str() {
            "quorum" => Some(Self::Quorum { disks, of }),
            "majority_running" => Some(Self::MajorityRunning { disks, of }),
            "majority_attested" => Some(Self::MajorityAttested { disks, of }),
            "loss_accepted" => {
                let after = Seqno(fields.number()?);
                Some(Self::LossAccepted { disks, of, after })
            }
            "drill" => {
                let after = Seqno(fields.number()?);
                Some(Self::Drill { disks, of, after })
            }
            _ => None,
        }
    }
}

impl Endorsement {
    /// Whether it admits nothing that a person must decide on.
    pub fn may_be_followed(&self) -> bool {
        use Completeness::{MajorityRunning, Quorum};
        matches!(self.completeness, Quorum { .. } | MajorityRunning { .. })
            && !self.operators_replaced
    }

    /// Whether a caller may ask for its succession. Keepers vouch for an attested recovery too.
    pub fn needs_succession(&self, parent_has_keepers: bool) -> bool {
        let is_attested = matches!(self.completeness, Completeness::MajorityAttested { .. });
        self.may_be_followed() || parent_has_keepers && is_attested
    }

    /// If transactions of the parent were lost: the last seqno up to which none was. A drill's copy
    /// ends wherever its backup did, which to a reader is a loss like any other.
    pub fn lost_after(&self) -> Option<Seqno> {
        match self.completeness {
            Completeness::LossAccepted { after, .. } | Completeness::Drill { after, .. } => {
                Some(after.min(self.last))
            }
            _ => None,
        }
    }

    fn envelope(&self, signer: &PublicKey) -> CoseSign1 {
        let previous_link = self.previous_link.map(|hash| envelope::bytes(&hash.0));
        let mut fields = vec![
            envelope::bytes(&signer.0),
            envelope::bytes(&self.ledger.0),
            self.epoch.0.into(),
            envelope::bytes(&self.previous.0),
            self.first.0.into(),
            self.last.0.into(),
            envelope::bytes(&self.root.0),
            previous_link.unwrap_or(Value::Null),
            self.completeness.to_value(),
        ];
        fields.extend(self.operators_replaced.then(|| OPERATORS_REPLACED.into()));
        envelope::attached(DOMAIN, fields)
    }
}

/// An endorsement in its envelope: well-formed, but not yet verified. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link(Arc<Parsed>);

#[derive(Debug, PartialEq, Eq)]
struct Parsed {
    hash: Hash,
    signer: PublicKey,
    claims: Endorsement,
    signature: Vec<u8>,
    bytes: Vec<u8>,
}

impl Link {
    /// Signs `claims`. A key must do this only once.
    pub fn sign(claims: &Endorsement, key: &ServiceKey) -> Self {
        let signature = key.sign(&claims.envelope(&key.public()).tbs_data(&[]));
        Self::assemble(key.public(), *claims, signature)
    }

    /// Parses a link without checking its signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::parse(bytes).ok_or_else(|| {
            Error::ChainForged(format!("an endorsement is not a well-formed {DOMAIN}"))
        })
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let found = envelope::decode(bytes, MAX_LEN)?;
        let mut fields = Fields::parse(found.payload.as_deref()?)?;
        let signer = PublicKey(fields.fixed()?);
        let claims = Endorsement {
            ledger: LedgerId(fields.fixed()?),
            epoch: Epoch(fields.number()?),
            previous: PublicKey(fields.fixed()?),
            first: Seqno(fields.number()?),
            last: Seqno(fields.number()?),
            root: Hash(fields.fixed()?),
            // Anything but a hash reads as none, and then only null encodes back to these bytes.
            previous_link: fields.fixed().map(Hash),
            completeness: Completeness::parse(fields.array()?)?,
            operators_replaced: fields.text().is_some(),
        };
        envelope::is_encoding_of(bytes, claims.envelope(&signer), &found.signature)
            .then(|| Self::assemble(signer, claims, found.signature))
    }

    fn assemble(signer: PublicKey, claims: Endorsement, signature: Vec<u8>) -> Self {
        let bytes = envelope::encode(claims.envelope(&signer), &signature);
        Self(Arc::new(Parsed {
            hash: Hash::sha256(&bytes),
            signer,
            claims,
            signature,
            bytes,
        }))
    }

    /// The link as stored, a `COSE_Sign1`.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The SHA-256 of those bytes, by which the next link fixes this one.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// The key that the link names as its signer.
    pub fn signer(&self) -> PublicKey {
        self.0.signer
    }

    /// What the link says.
    pub fn claims(&self) -> &Endorsement {
        &self.0.claims
    }

    /// Checks that the key which the link names did sign it.
    pub fn check_signature(&self) -> Result<()> {
        let message = self.claims().envelope(&self.signer()).tbs_data(&[]);
        if self.signer().signed(&message, &self.0.signature) {
            return Ok(());
        }
        Err(Error::ChainForged(format!(
            "the endorsement of epoch {} names identity {} as its signer, which did not sign it",
            self.claims().epoch,
            self.signer().fingerprint()
        )))
    }
}

impl Serialize for Link {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        hex_if_readable::serialize(self.bytes(), to)
    }
}

impl<'de> Deserialize<'de> for Link {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bytes(&hex_if_readable::deserialize(from)?).map_err(de::Error::custom)
    }
}
