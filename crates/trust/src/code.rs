//! The stable name of every refusal, for programs.
//!
//! Each one's comment gives its cause and next step. `scripts/write-reference` makes the manual's
//! page of errors from them, with a heading for each group.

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
    /// (400) Mend what the message names. No sequence number was used.
    BadRequest,
    /// (400) The bank has used all its channels. Use one again, or pay by id.
    TooManyChannels,
    /// (400) The change breaks a rule, such as leaving too few replicas. If an earlier attempt got
    /// no answer, read the directory: that attempt may have made the change.
    ChangeRefused,
    /// (401) Show a client certificate.
    CertificateRequired,
    /// (403) The key is not listed, or was revoked.
    UnknownKey,
    /// (403) The key's role does not allow this.
    Forbidden,
    /// (403) The caller must sign its writes, and this one had no order. This attempt applied
    /// nothing. Send it through a client that signs, or through `kedge gateway`.
    SignatureRequired,
    /// (403) The order is malformed, signs another request, or is not by a listed key of the
    /// caller's. This attempt applied nothing. Correct what the message names.
    OrderInvalid,
    /// (403) The order is for another ledger, another import of it, or a drill. This attempt
    /// applied nothing. Check the service's certificate, and sign the request again.
    OrderElsewhere,
    /// (403) The order has expired, or is dated far ahead of the ledger's time, which is in
    /// `error.now`. This attempt applied nothing. Check the signer's clock, and sign the request
    /// again. If the operators say that the ledger's time is wrong, give `--sign-ahead`.
    OrderUntimely,
    /// (404) It does not exist, or is not the caller's. From a recovery: add the running replica
    /// that it names to `operator.toml`.
    NotFound,
    /// (405) Send writes to a replica.
    ReadOnly,
    /// (405) The path takes another method.
    MethodNotAllowed,
    /// (408) Nothing was applied. Send the request again.
    BodyTooSlow,
    /// (409) Nothing was applied. The channel's next number is `error.expected`.
    SequenceConflict,
    /// (409) An intruder left payments out of this request. Read those that the message names, and
    /// send the others under the next number.
    PartlyApplied,
    /// (409) Send the request again, with `error.precondition` as its `Kedge-Precondition`.
    PreconditionNeeded,
    /// (409) Another change or a recovery came first. Look at what holds now, and plan again.
    Overtaken,
    /// (409) A recovery lost transactions that you read. Reconcile from `error.after`.
    HistoryLost,
    /// (413 or 431) Split the request, or shorten its URL or headers.
    TooLarge,
    /// (503) Nothing was applied. Try another node.
    Recovering,
    /// (503) Nothing was applied. Try another node.
    NoLeader,
    /// (503) Nothing was applied. Try another node. From `kedge apply`: the change is recorded, so
    /// start the silent node and repeat the command.
    CatchingUp,
    /// (503) Nothing was applied. Pause, and try again.
    Overloaded,
    /// (504) The request may have been applied. Send the same request again. Give `kedge pay` the
    /// `--id` that it printed, or `--resume` for a file.
    OutcomeUnknown,

    // Recovery and drills.
    /// A later identity has opened. Get its `service.pem` from any replica or keeper, and confirm
    /// the fingerprint with whoever ran that recovery.
    StaleIdentity,
    /// No disk, backup or archive holds anything of this identity. Check the paths, and add the
    /// archive.
    UnknownIdentity,
    /// The archive fails, is unmarked or hides earlier versions, so it may hold more payments. Mend
    /// it. If it is lost for good, add `--without-archive`.
    ArchiveUnread,
    /// Too few keepers answer to prove that nothing is lost. Have their hosts start them. In the
    /// last resort: start more empty keepers.
    TooFewKeepers,
    /// Nothing shows that the history is complete. Start any machine that may have more, or accept
    /// the loss that is offered.
    TooFewLedgers,
    /// Too few new replicas run, or reach each other and the keepers. Start them, mend the links,
    /// or name others with `--onto`.
    TooFewReplicas,
    /// These disks lack a transaction that a bank can prove. Find the disks that hold it, or leave
    /// the receipt out and tell the banks.
    ReceiptNotInLedger,
    /// A segment is damaged or missing, or the ledger ends too soon. Copy the named file into
    /// `ledger/` from a replica, a backup or the archive.
    LedgerDamaged,
    /// Another recovery is running, or has finished. Repeat yours only if the service stays closed.
    RecoverySuperseded,
    /// A node fell silent or restarted. Start it, and repeat the command.
    NoReply,
    /// A node cannot be reached. Start it, and repeat the command.
    Unreachable,
    /// A node does not know your key. Put a listed operator's `certificate` and `key` in
    /// `operator.toml`.
    NotAdmitted,
    /// Too few operators approved, or the plan is another, used or lapsed. Make a new plan, and
    /// have it approved.
    NotApproved,
    /// The nodes disagree on the new identity's first block. Repeat the command. If it recurs,
    /// leave out the named replica and test its memory.
    OpeningInvalid,
    /// A disk or the archive gave an error, or a node cannot replace its `service.pem` or service
    /// key. Mend that, and repeat. Copy nothing over the disk.
    StorageFailed,
    /// A signal or another recovery called the work off. Repeat the command.
    Cancelled,
    /// The same as `cancelled`.
    Interrupted,
    /// No machine could supply the chosen log. Start the machine that is named, and repeat.
    LogUnavailable,

    // Warnings in a report.
    /// A copy of a file is damaged, and another was used. A replica repairs its own disk and the
    /// archive. Replace a backup's copy by hand.
    CopyDamaged,
    /// One source failed to serve a file, and another did. Look at the first.
    CopyUnreadable,
    /// A disk or the archive could not be read, so it may hold more. Mend it, and repeat.
    SourceUnread,
    /// A file is not Kedge's, or claims an identity that nothing bears out. Move it away, and find
    /// out who wrote it.
    StrayFile,
    /// Sound files belong to another branch, or to no snapshot. After a loss they may be the only
    /// record of it.
    UnusedFiles,
    /// The folder holds links to files elsewhere. Make backups with `kedge backup`, which follows
    /// links.
    LinkedFiles,
    /// The log ends inside an entry. That is normal after a power cut. Copy a backup again.
    LogTorn,
    /// Old segments are missing. Put them back, unless a disk budget dropped them. From a removal:
    /// keep that replica's disk, start it and repeat.
    HistoryIncomplete,
    /// The command could not check what the message names.
    NotChecked,
    /// The archive lacks the new identity so far. Keep the old certificate until the status shows
    /// `opening_archived`.
    NotArchived,
    /// A new replica has no `archive` in its `node.toml`. Set it, and restart the node.
    ArchiveNotSet,
    /// The service will have fewer replicas or spares. Add more once it is open.
    BelowStrength,
    /// Banks and mirrors cannot follow this recovery by themselves. Hand out the new certificate.
    HandOutCertificate,

    // Following a recovery.
    /// The operators accepted a possible loss, and this caller cannot rule out that it was
    /// affected. Reconcile.
    LossAccepted,
    /// The recovery rests on the operators' word that the keepers' disks were intact. Reconcile.
    DisksAttested,
    /// Too few signed the new identity, or it is a drill, or root replaced its operators. Call the
    /// operator.
    SuccessionInvalid,
    /// The service no longer holds a transaction that it showed (409). Stop paying, and call the
    /// operator. As a warning: check that the history which was taken is the real one.
    HistoryDiverged,
    /// A part of the history is out of reach (503). A client halts until it is back. As a warning:
    /// a restore skipped old segments, which `kedge audit` reads.
    HistoryUnread,

    // Snapshots and receipts.
    /// A snapshot or one of its pieces is damaged or missing. Remove the `.snapshot` file.
    SnapshotDamaged,
    /// The signature or the proof does not verify. Remove the snapshot, or fetch the receipt again.
    ReceiptInvalid,
    /// The signer does not lead to your certificate. For a receipt from before a recovery, add
    /// `--chain`.
    NotEndorsed,
    /// The transaction is proved, but the receipt's signer was superseded. Fetch the receipt again.
    SignerAbandoned,
    /// The sidecar is well formed but false. Keep it as evidence, find out who could write it, and
    /// run `kedge sidecars`.
    ChainForged,
    /// The same as `chain_forged`.
    ChainReordered,
    /// The same as `chain_forged`.
    ChainGapped,
    /// One key signed two endorsements. Treat the service key as stolen: keep the files, and
    /// recover.
    ChainAmbiguous,
    /// Run `kedge sidecars`, or fetch the chain again.
    SidecarDamaged,
    /// The sidecar is another transaction's. If a fresh one is too, a recovery lost your
    /// transaction: reconcile.
    SidecarForeign,

    // Files, nodes and local clusters.
    /// The arguments are wrong. See `--help`.
    Usage,
    /// A setting or a flag cannot work. Mend what the message names.
    BadSettings,
    /// The file holds no usable PEM certificate.
    CertificateInvalid,
    /// The file holds no usable PEM key.
    KeyInvalid,
    /// The folder holds a service. Choose another, or use `kedge init --add`.
    AlreadyInitialised,
    /// No node has that name. See `operator.toml`.
    UnknownNode,
    /// No bank has that name. See `kedge directory`.
    UnknownBank,
    /// The backup would overwrite something that matters, or found no log. Choose another folder,
    /// or another replica.
    BackupRefused,
    /// Another process has the data directory. Stop it.
    DataInUse,
    /// Another process has the port. Stop it.
    PortInUse,
    /// A file cannot be read or written. Mend the disk, and start the node. It has lost nothing
    /// that it acknowledged.
    IoError,
    /// The folder has no `cluster.json`. Check `--dir`.
    NoCluster,
    /// A local node exited as it started. Read its log.
    NodeFailed,
    /// A local cluster takes no writes. Usually `kedge cluster recover` mends that.
    NotOpen,
    /// No node took the request, and nothing was applied. Look at `kedge status`.
    Unavailable,
    /// `kedge status` found that no payment can commit. Read its notes.
    CannotCommit,
    /// The listed rows are in the ledger already, and were not paid again. Give `--resume` to pay
    /// the rest, or a new `--batch` if all are due again.
    AlreadySent,
    /// Some payments moved no money. The others settled.
    PaymentRejected,
    /// Some rows did nothing, for the `reason` given. The others are done.
    AccountRejected,
    /// The account can spend less than `--low`. Fund it.
    FundsLow,
    /// The answer was not Kedge's. Check the URL.
    BadReply,
    /// Anything else. Follow the message.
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
