//! The recovery report: which path a restore took, and the state that it reached.

use std::fmt;
use std::ops::RangeInclusive;

use kedge_reader::Fault;
use kedge_store::Sealer;
use kedge_trust::{Chain, Code, Epoch, Hash, Seqno};
use serde::{Deserialize, Serialize};

use crate::Loss;

/// A report names this many bad copies.
const FAULTS_NAMED: usize = 16;

/// `seqno`, `epoch` and `state_digest` are those of the recovered state, before a new identity
/// adds anything, and are the same on every path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub path: Path,
    pub snapshot: Option<SnapshotUsed>,
    pub rejected: Vec<Rejected>,
    /// Identities that crashed recoveries left behind.
    pub dangling_ignored: u64,
    pub seqno: Seqno,
    pub epoch: Epoch,
    pub state_digest: Hash,
    /// The size of the ledger that the state stands for. Format 1 segments that were not
    /// read are estimated, unless the first source lists a ledger of nothing else.
    pub ledger_bytes: u64,
    pub bytes_read: u64,
    /// Requests to disks, peers and the archive. Each page of a listing is one.
    #[serde(default)]
    pub reads: u64,
    /// Sealed segments that were crossed by their delta.
    pub deltas_applied: u64,
    /// Sealed segments whose every transaction was hashed and executed.
    pub segments_executed: u64,
    pub seconds: f64,
    #[serde(default)]
    pub warnings: Vec<Warning>,
    /// Every loss that was accepted on the way to this state.
    #[serde(default)]
    pub losses: Vec<Loss>,
}

impl Report {
    /// For a state that was in memory, whose seqno and digest [`crate::Finished::after`] fills in.
    pub fn of_memory(chain: &Chain, sealer: &Sealer) -> Self {
        Self {
            path: Path::Memory,
            snapshot: None,
            rejected: Vec::new(),
            dangling_ignored: 0,
            seqno: Seqno(0),
            epoch: chain.epoch(),
            state_digest: Hash([0; 32]),
            ledger_bytes: sealer.manifest().map_or(0, |last| last.ledger_bytes()),
            bytes_read: 0,
            reads: 0,
            deltas_applied: 0,
            segments_executed: 0,
            seconds: 0.0,
            warnings: Vec::new(),
            losses: Loss::all_in(chain),
        }
    }
}

/// Something that did not stop the work, but that the operator should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    pub code: Code,
    pub message: String,
}

impl Warning {
    pub fn new(code: Code, message: impl ToString) -> Self {
        let message = message.to_string();
        Warning { code, message }
    }

    pub(crate) fn of_unread(seqnos: &RangeInclusive<Seqno>) -> Warning {
        let (first, last) = (seqnos.start(), seqnos.end());
        let message = format!(
            "the state is verified, but seqnos {first} to {last} were not read; the scrub or an \
             audit will show whether every segment of them still exists"
        );
        Warning::new(Code::HistoryUnread, message)
    }

    /// One for each of the first few copies that were passed over, and one for the rest.
    pub(crate) fn of_faults(faults: &[Fault]) -> Vec<Warning> {
        let code = |fault: &Fault| match fault.damaged {
            true => Code::CopyDamaged,
            false => Code::CopyUnreadable,
        };
        let (named, rest) = faults.split_at(faults.len().min(FAULTS_NAMED));
        let named = named
            .iter()
            .map(|fault| Warning::new(code(fault), &fault.message));
        let rest = rest.first().map(|fault| {
            let message = format!("at least {} more copies were passed over", rest.len());
            Warning::new(code(fault), message)
        });
        named.chain(rest).collect()
    }
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Path {
    Snapshot,
    FullReplay,
    /// A replica that kept running held the state already.
    Memory,
    /// Slices, or other bytes that only a digest vouches for, where a gap in the ledger defeats both
    /// a snapshot's chain and a full replay.
    Slices,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotUsed {
    pub file: String,
    pub seqno: Seqno,
    pub epoch: Epoch,
    pub chain_links: u64,
    pub chain_from: ChainFrom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainFrom {
    Sidecar,
    Ledger,
}

/// A snapshot that was tried and not used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    pub file: String,
    pub code: Code,
    pub message: String,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for rejected in &self.rejected {
            writeln!(f, "Rejected {rejected}")?;
        }
        for warning in &self.warnings {
            writeln!(f, "Warning: {warning}")?;
        }
        for loss in &self.losses {
            writeln!(f, "{loss}")?;
        }
        match &self.snapshot {
            Some(snapshot) => writeln!(f, "Started from {snapshot}.")?,
            None if self.path == Path::Slices => writeln!(f, "Built the state from slices alone.")?,
            None if self.path == Path::Memory => writeln!(f, "Went on from the state in memory.")?,
            None => writeln!(f, "Replayed the whole ledger from genesis.")?,
        }
        writeln!(
            f,
            "Applied {} deltas, executed {} sealed segments and ignored {} dangling branches.",
            self.deltas_applied, self.segments_executed, self.dangling_ignored
        )?;
        writeln!(
            f,
            "Reached seqno {} in epoch {}, with state digest {}.",
            self.seqno, self.epoch, self.state_digest
        )?;
        write!(
            f,
            "Read {} for a ledger of {}, in {} requests and {:.2} s.",
            bytesize::ByteSize(self.bytes_read).display().si(),
            bytesize::ByteSize(self.ledger_bytes).display().si(),
            self.reads,
            self.seconds
        )
    }
}

impl fmt::Display for SnapshotUsed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let source = match self.chain_from {
            ChainFrom::Sidecar => "its sidecar",
            ChainFrom::Ledger => "the ledger",
        };
        write!(
            f,
            "{} (seqno {}, epoch {}), verified by {} links from {source}",
            self.file, self.seqno, self.epoch, self.chain_links
        )
    }
}

impl fmt::Display for Rejected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} ({})", self.file, self.message, self.code)
    }
}
