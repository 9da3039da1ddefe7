//! The stable name of every refusal, for programs. `docs/refusals.md` gives each one's next step.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, IntoStaticStr, VariantArray};

/// Shown and sent as its name in snake case, so the order here is no part of any format.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Display,
    EnumString,
    IntoStaticStr,
    VariantArray,
)]
#[serde(into = "&'static str", from = "String")]
#[strum(serialize_all = "snake_case")]
pub enum Code {
    // Replies of the HTTPS API.
    BadRequest,
    TooManyChannels,
    ChangeRefused,
    CertificateRequired,
    UnknownKey,
    Forbidden,
    /// The caller must sign its writes, and this one had no order. This attempt applied nothing. Send it
    /// through a client that signs, or through `kedge gateway`.
    SignatureRequired,
    /// The order is malformed, signs another request, or is not by a listed key of the caller's. This
    /// attempt applied nothing. Correct what the message names.
    OrderInvalid,
    /// The order is for another ledger, another import of it, or a drill. This attempt applied nothing.
    /// Check the service's certificate, and sign the request again.
    OrderElsewhere,
    /// The order has expired, or is dated far ahead of the ledger's time, which is in `error.now`. This
    /// attempt applied nothing. Check the signer's clock, and sign the request again.
    OrderUntimely,
    NotFound,
    ReadOnly,
    MethodNotAllowed,
    BodyTooSlow,
    SequenceConflict,
    PreconditionNeeded,
    Overtaken,
    HistoryLost,
    TooLarge,
    Recovering,
    NoLeader,
    CatchingUp,
    Overloaded,
    OutcomeUnknown,

    // Recovery and drills.
    StaleIdentity,
    UnknownIdentity,
    ArchiveUnread,
    TooFewKeepers,
    TooFewLedgers,
    TooFewReplicas,
    ReceiptNotInLedger,
    LedgerDamaged,
    RecoverySuperseded,
    NoReply,
    Unreachable,
    NotAdmitted,
    NotApproved,
    OpeningInvalid,
    StorageFailed,
    Cancelled,
    Interrupted,
    LogUnavailable,

    // Warnings in a report.
    CopyDamaged,
    CopyUnreadable,
    SourceUnread,
    StrayFile,
    UnusedFiles,
    LinkedFiles,
    LogTorn,
    HistoryIncomplete,
    NotChecked,
    NotArchived,
    ArchiveNotSet,
    HandOutCertificate,

    // Following a recovery.
    LossAccepted,
    DisksAttested,
    SuccessionInvalid,
    HistoryDiverged,
    HistoryUnread,

    // Snapshots and receipts.
    SnapshotDamaged,
    ReceiptInvalid,
    NotEndorsed,
    SignerAbandoned,
    ChainForged,
    ChainReordered,
    ChainGapped,
    ChainAmbiguous,
    SidecarDamaged,
    SidecarForeign,

    // Files, nodes and local clusters.
    Usage,
    BadSettings,
    CertificateInvalid,
    KeyInvalid,
    AlreadyInitialised,
    UnknownNode,
    UnknownBank,
    BackupRefused,
    DataInUse,
    PortInUse,
    IoError,
    NoCluster,
    NodeFailed,
    NotOpen,
    Unavailable,
    CannotCommit,
    AlreadySent,
    PaymentRejected,
    AccountRejected,
    BadReply,
    Failed,
}

impl Code {
    /// The code of that name. One from a later release reads as [`Code::Failed`].
    pub fn named(name: &str) -> Self {
        name.parse().unwrap_or(Self::Failed)
    }

    pub fn name(self) -> &'static str {
        self.into()
    }
}

impl From<String> for Code {
    fn from(name: String) -> Self {
        Self::named(&name)
    }
}
