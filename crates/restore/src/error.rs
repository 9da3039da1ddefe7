//! Why a restore refuses. Each message says what was found, what was expected and what to do.

use kedge_books::IdRole;
use kedge_store::{FileSource, Head};
use kedge_trust::{Anchor, Checkpoint, Code, Epoch, Fingerprint, Seqno};

use crate::{Identity, Rejected};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{place} holds nothing of identity {supplied}; {explanation}")]
    UnknownIdentity {
        supplied: Fingerprint,
        place: String,
        explanation: String,
    },

    #[error(
        "{witness} shows that identity {found} (epoch {epoch}) opened after identity {supplied}, \
         and going on would drop its payments; supply that one's certificate or, if no recovery of \
         yours made it, move its files away"
    )]
    StaleIdentity {
        supplied: Fingerprint,
        found: Fingerprint,
        epoch: Epoch,
        /// The file that says so.
        witness: String,
    },

    #[error(
        "the archive {place} {problem}, so it may hold payments that were not found; check its \
         address, mount and keys, and try again"
    )]
    ArchiveUnread { place: String, problem: String },

    #[error(
        "{place} has a note that the archive has moved to {to:?}. Set that as `archive` in each \
         machine's node.toml, and restart it; give a drill or an audit that as --archive. If the \
         service never used that place, or has come back to this one, delete {}",
        kedge_store::Moved::FILE
    )]
    ArchiveMoved { place: String, to: String },

    #[error(
        "no source holds the history that reaches seqno {} with root {}; start the machines that \
         held it, and try again", .0.seqno, .0.root
    )]
    NotReached(Checkpoint),

    /// Part of the ledger is damaged, missing or out of reach.
    #[error(transparent)]
    Ledger(#[from] kedge_reader::Error),

    #[error(
        "the ledger in {place} stops at seqno {last}, without the open segment of identity \
         {identity}; put back its newest segments from another replica or a backup, and try again"
    )]
    NoLog {
        identity: Fingerprint,
        place: String,
        last: Seqno,
    },

    #[error(
        "the ledger ends at seqno {found}, in {file}, but {witness} shows that it reached seqno \
         {known}; put back its newest segments from another replica or a backup, and try again"
    )]
    CutShort {
        file: String,
        found: Seqno,
        witness: String,
        known: Seqno,
    },

    #[error(
        "the receipt {file} {problem}; find the disks that hold what is missing and recover \
         with them"
    )]
    ReceiptNotInLedger { file: String, problem: String },

    #[error("{file} is not a valid receipt: {problem}; ask its bank for another copy")]
    ReceiptInvalid { file: String, problem: String },

    #[error(
        "the ledger is authentic, but executing it here disagrees with it at seqno {seqno}: \
         {problem}; try another machine, since this one's memory may be faulty"
    )]
    Diverged { seqno: Seqno, problem: String },

    #[error(
        "the ledger is authentic, but the id {id:?} of {bank} is {} a second time at seqno {}, after \
         seqno {}. A leader was faulty or broken into; tell that bank, which may have paid twice",
        match role { IdRole::Payment => "used", IdRole::Ending => "decided", IdRole::Return => "returned" },
        seqnos[1], seqnos[0]
    )]
    IdUsedTwice {
        bank: String,
        id: String,
        role: IdRole,
        seqnos: [Seqno; 2],
    },

    #[error(
        "{cause}. No snapshot could stand in for it: {count} rejected, the newest being {newest}"
    )]
    NoSnapshot {
        cause: Box<Error>,
        count: usize,
        newest: Rejected,
    },

    #[error(
        "{} could not be read ({}), and may be sound; put that right and try again. To do without \
         snapshots, which takes far longer, add --full-replay", .0.file, .0.message
    )]
    SnapshotUnread(Rejected),

    #[error(
        "{cause}. The files up to seqno {kept} do restore, so a recovery would keep those payments. \
         It would accept the loss of all that follows, unless seqnos {} to {} are put back",
        gap.0, gap.1
    )]
    BeyondGap {
        cause: Box<Error>,
        gap: (Seqno, Seqno),
        kept: Seqno,
    },

    #[error("{file} rests on a segment that did not reach the archive: {cause}{way_back}")]
    Adrift {
        file: String,
        cause: kedge_reader::Error,
        way_back: String,
    },

    #[error("{file} does not verify: {cause}; run `kedge sidecars`, or remove it")]
    BadSidecar {
        file: String,
        cause: kedge_trust::Error,
    },

    #[error(
        "{0} is damaged: its hash is not the one in its name; put back a good copy, or remove it \
         and the snapshots that then fail"
    )]
    BadPiece(String),

    #[error("{first}. {count} more faults were found: {others}")]
    Several {
        first: Box<Error>,
        count: usize,
        others: String,
    },

    #[error("{0}")]
    BackupRefused(String),

    #[error("the new epoch's opening does not follow from the restored ledger: {0}")]
    BadOpening(String),

    #[error("the restore was cancelled")]
    Cancelled,
}

/// [`Error::lacks_files`], by the refusal's code.
pub fn lacks_files(code: Code) -> bool {
    matches!(
        code,
        Code::LedgerDamaged | Code::StorageFailed | Code::ArchiveUnread
    )
}

impl Error {
    /// The refusal's code, for scripts.
    pub fn code(&self) -> Code {
        match self {
            Error::UnknownIdentity { .. } => Code::UnknownIdentity,
            Error::StaleIdentity { .. } => Code::StaleIdentity,
            Error::ArchiveUnread { .. } | Error::ArchiveMoved { .. } => Code::ArchiveUnread,
            Error::SnapshotUnread(_) => Code::StorageFailed,
            Error::NotReached(_) => Code::LedgerDamaged,
            Error::Ledger(error) => error.code(),
            Error::NoLog { .. } | Error::CutShort { .. } => Code::LedgerDamaged,
            Error::Diverged { .. } | Error::IdUsedTwice { .. } => Code::LedgerDamaged,
            Error::NoSnapshot { cause, .. } | Error::BeyondGap { cause, .. } => cause.code(),
            Error::ReceiptNotInLedger { .. } => Code::ReceiptNotInLedger,
            Error::ReceiptInvalid { .. } => Code::ReceiptInvalid,
            Error::Adrift { cause, .. } => cause.code(),
            Error::BadSidecar { cause, .. } => cause.code(),
            Error::BadPiece(_) => Code::SnapshotDamaged,
            Error::Several { first, .. } => first.code(),
            Error::BackupRefused(_) => Code::BackupRefused,
            Error::BadOpening(_) => Code::OpeningInvalid,
            Error::Cancelled => Code::Cancelled,
        }
    }

    /// Whether files from a further source might help, be those at hand absent, damaged or unread.
    pub fn lacks_files(&self) -> bool {
        lacks_files(self.code())
    }

    /// The newest snapshot that a restore passed over before it failed.
    pub fn rejected_snapshot(&self) -> Option<&Rejected> {
        match self {
            Error::NoSnapshot { newest, .. } | Error::SnapshotUnread(newest) => Some(newest),
            _ => None,
        }
    }

    /// A seqno in the segment of which no copy is sound, if that is what it is.
    pub(crate) fn damaged_at(&self) -> Option<Seqno> {
        match self {
            Error::Ledger(kedge_reader::Error::Damaged { seqno, .. }) => Some(*seqno),
            Error::NoSnapshot { cause, .. } => cause.damaged_at(),
            _ => None,
        }
    }

    /// One refusal that tells the first few of `errors`, under the first one's code.
    pub(crate) fn all_of(errors: Vec<Error>) -> Option<Error> {
        let mut errors = errors.into_iter();
        let (first, count) = (errors.next()?, errors.len());
        let others: Vec<_> = errors.take(10).map(|error| error.to_string()).collect();
        Some(match count {
            0 => first,
            _ => Error::Several {
                first: Box::new(first),
                count,
                others: others.join(". "),
            },
        })
    }

    /// `file` is an archive's run of the segment that begins with `head`.
    pub(crate) fn adrift(file: &str, head: &Head, cause: kedge_reader::Error) -> Error {
        let opening = head.link.as_ref().filter(|_| head.previous.is_none());
        let way_back = opening.map_or_else(String::new, |link| {
            format!(
                ". Failing that, the way back is the certificate that this one replaced, that of \
                 identity {}, once this epoch's files are moved out of the archive's unsealed/",
                link.claims().previous.fingerprint()
            )
        });
        Error::Adrift {
            file: file.to_owned(),
            cause,
            way_back,
        }
    }

    /// `newest` is the last identity that `place` does hold.
    pub(crate) fn unknown(anchor: &Anchor, place: String, newest: Option<&Identity>) -> Error {
        let explanation = match (newest, anchor.minted_for()) {
            (None, _) => "it holds no ledger, so check the path and the mount".to_owned(),
            (Some(newest), Some((ledger, _))) if ledger != newest.ledger => format!(
                "it holds another service's ledger, {} under identity {}, and not ledger {ledger}, \
                 so check that the disk and the certificate are the ones that you meant",
                newest.ledger,
                newest.fingerprint()
            ),
            (Some(newest), Some((_, epoch))) if epoch > newest.epoch => format!(
                "it ends under identity {} (epoch {}), before epoch {epoch} opened. Add a newer \
                 backup or the archive, or copy into it the contents of the folder `service.opening` \
                 beside the certificate. If the opening is in none of them, the way back is the \
                 certificate that this one replaced, that of identity {0}",
                newest.fingerprint(),
                newest.epoch
            ),
            (Some(newest), _) => format!(
                "its newest identity is {} (epoch {}). Add a newer backup or the archive, or else \
                 go back to that one's certificate",
                newest.fingerprint(),
                newest.epoch
            ),
        };
        Error::UnknownIdentity {
            supplied: anchor.fingerprint(),
            place,
            explanation,
        }
    }

    pub(crate) fn damaged(file: impl ToString, seqno: Seqno, problem: impl ToString) -> Error {
        kedge_reader::Error::damaged(file, seqno, problem).into()
    }

    pub(crate) fn diverged(seqno: Seqno, problem: impl ToString) -> Error {
        Error::Diverged {
            seqno,
            problem: problem.to_string(),
        }
    }

    /// Adds what became of the snapshots, which a refusal has no report to list.
    pub(crate) fn after_rejecting(self, rejected: &[Rejected]) -> Error {
        match rejected.first() {
            _ if matches!(self, Error::SnapshotUnread(_)) => self,
            Some(newest) => Error::NoSnapshot {
                cause: Box::new(self),
                count: rejected.len(),
                newest: newest.clone(),
            },
            None => self,
        }
    }

    /// A failure on `source`, in the part of the ledger from `seqno` on.
    pub(crate) fn reading(
        source: &dyn FileSource,
        seqno: Seqno,
        cause: kedge_store::Error,
    ) -> Error {
        kedge_reader::Error::reading(source, seqno, cause).into()
    }

    pub(crate) fn storage(source: &dyn FileSource, cause: kedge_store::Error) -> Error {
        kedge_reader::Error::storage(source, cause).into()
    }
}
