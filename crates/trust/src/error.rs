//! Why something was not believed.

use crate::{Code, Fingerprint, Seqno};

/// The result of a check.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed check. [`Error::code`] is its stable name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not a certificate.
    #[error("not a usable certificate: {0}")]
    Certificate(String),
    /// The bytes are not a private key.
    #[error("not a usable private key: {0}")]
    PrivateKey(String),
    /// A sound certificate that cannot be a service's.
    #[error(
        "the certificate with fingerprint {0} is not a service identity, because its key is not \
         Ed25519; supply the service's certificate (service.pem)"
    )]
    NotAnIdentity(Fingerprint),
    /// A block's header is malformed or is not signed by the expected key.
    #[error("a block's signature is invalid: {0}")]
    BlockInvalid(String),
    /// Ledger content does not hash to a trusted root.
    #[error("the ledger's content up to seqno {0} does not match the root signed for it")]
    RootMismatch(Seqno),
    /// An evidence record is malformed.
    #[error("an evidence record is malformed")]
    EvidenceInvalid,
    /// A receipt is malformed, contradicts itself, or has a bad signature.
    #[error("the receipt is invalid: {0}")]
    ReceiptInvalid(String),
    /// A checkpoint is malformed, or is not the anchor's.
    #[error("the checkpoint is not one that identity {0} signed")]
    CheckpointInvalid(Fingerprint),
    /// A sidecar fails its checksum or is malformed.
    #[error("the sidecar is damaged: {0}")]
    SidecarDamaged(String),
    /// A sound sidecar for some other transaction.
    #[error("{}", foreign(*found, *expected))]
    SidecarForeign {
        /// The sidecar's seqno.
        found: Seqno,
        /// The receipt's seqno.
        expected: Seqno,
    },
    /// A receipt that the anchor did not sign came with no chain.
    #[error(
        "it is signed by identity {signer}, not by the identity supplied, {anchor}, and no chain \
         joins them; get the chain for this transaction from the service"
    )]
    ChainMissing {
        /// Who signed the receipt.
        signer: Fingerprint,
        /// The anchor.
        anchor: Fingerprint,
    },
    /// No link is signed by the anchor.
    #[error(
        "the chain does not reach the identity supplied, {anchor}; get a fresh chain, and check \
         that the certificate is this service's newest"
    )]
    ChainShort {
        /// The anchor.
        anchor: Fingerprint,
    },
    /// A link is not the one that the anchor fixed.
    #[error("the chain is forged: {0}")]
    ChainForged(String),
    /// The right links in the wrong order.
    #[error("the chain is reordered: {0}")]
    ChainReordered(String),
    /// A link is missing, or two ranges do not meet.
    #[error("the chain has a gap: {0}")]
    ChainGapped(String),
    /// The anchor signed two different links.
    #[error("the chain is ambiguous: identity {0} signed two different endorsements")]
    ChainAmbiguous(Fingerprint),
    /// The chain is sound but does not cover what was claimed.
    #[error("not endorsed: {0}")]
    NotEndorsed(String),
    /// The chain proves the transaction, but not the receipt's signer.
    #[error(
        "the ledger holds this transaction, but identity {0}, which signed the receipt, is not among \
         its identities, as when the operators have superseded it. Fetch the receipt again"
    )]
    SignerAbandoned(Fingerprint),
}

fn foreign(found: Seqno, expected: Seqno) -> String {
    match found == expected {
        false => format!(
            "the sidecar was made for another transaction (at seqno {found}) than the receipt's \
             (at seqno {expected}); get the chain for this one"
        ),
        true => format!(
            "the sidecar has another transaction at seqno {found}. If the service has just given \
             it, a recovery lost the receipt's transaction, and no chain will prove it: keep the \
             receipt as evidence, and reconcile"
        ),
    }
}

impl Error {
    /// The name of this error in reports and on the wire.
    pub fn code(&self) -> Code {
        match self {
            Self::Certificate(_) => Code::CertificateInvalid,
            Self::PrivateKey(_) => Code::KeyInvalid,
            Self::NotAnIdentity(_) => Code::UnknownIdentity,
            Self::BlockInvalid(_) | Self::RootMismatch(_) | Self::EvidenceInvalid => {
                Code::LedgerDamaged
            }
            Self::ReceiptInvalid(_) => Code::ReceiptInvalid,
            Self::CheckpointInvalid(_) => Code::BadReply,
            Self::SidecarDamaged(_) => Code::SidecarDamaged,
            Self::SidecarForeign { .. } => Code::SidecarForeign,
            Self::ChainMissing { .. } | Self::ChainShort { .. } | Self::NotEndorsed(_) => {
                Code::NotEndorsed
            }
            Self::SignerAbandoned(_) => Code::SignerAbandoned,
            Self::ChainForged(_) => Code::ChainForged,
            Self::ChainReordered(_) => Code::ChainReordered,
            Self::ChainGapped(_) => Code::ChainGapped,
            Self::ChainAmbiguous(_) => Code::ChainAmbiguous,
        }
    }

    /// Whether the sidecar was merely absent, damaged, another's or out of date. That says nothing
    /// against the snapshot: collect the chain from the ledger and verify again.
    pub fn wants_collection(&self) -> bool {
        matches!(
            self,
            Self::SidecarDamaged(_)
                | Self::SidecarForeign { .. }
                | Self::ChainMissing { .. }
                | Self::ChainShort { .. }
        )
    }
}
