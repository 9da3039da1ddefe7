//! Committed entries that the archive holds while their segment is still open.
//!
//! A file is one *run*: the segment's head, then some consecutive entries of it. Runs may overlap,
//! and a name always stands for the same bytes. Names count down, so the first page of a listing
//! shows the newest identity and how far it got.
//!
//! An *unconfirmed end* has a run's form, and lies in a folder of its own: its entries may never
//! have been committed, and may go on past the segment's end.

use std::{fmt, ops::Range};

use bytes::Bytes;
use kedge_trust::{Epoch, Hash, Seqno};

use crate::{
    entry::{Entry, Index},
    error::{Error, InFile, Result},
    segment::{
        Head, Prefix,
        bounds::{Allowance, swelling},
    },
    source::FileSource,
};

/// The archive's folder of runs.
pub const UNSEALED: &str = "unsealed";
/// The archive's folder of unconfirmed ends.
pub const UNCONFIRMED: &str = "unconfirmed";
/// No segment is left open until it is this long, so no more of a run is read at once.
pub const LONGEST_RUN: u64 = 1 << 30;

/// One run. With no entries, it only says that the ledger has reached `head`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsealed {
    pub head: Head,
    pub entries: Vec<Entry>,
}

/// What a run's name claims. It displays as its name on a source.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct UnsealedName {
    pub epoch: Epoch,
    pub identity: Prefix,
    /// The first seqno of the run's segment.
    pub first: Seqno,
    /// The indexes of its entries.
    pub indexes: Range<u64>,
}

impl Unsealed {
    /// The run's name in the archive.
    pub fn name(&self) -> String {
        let first = self.entries.first().map(|entry| entry.id.index);
        let start = first.unwrap_or(Index::after(self.head.previous)).0;
        let name = UnsealedName {
            epoch: self.head.epoch,
            identity: (&self.head.key.fingerprint()).into(),
            first: self.head.first(),
            indexes: start..start.saturating_add(self.entries.len() as u64),
        };
        name.to_string()
    }

    /// Its name as an unconfirmed end. Two logs may differ at the same indexes, so it has a hash.
    pub fn unconfirmed_name(&self) -> String {
        let name = self.name().replacen(UNSEALED, UNCONFIRMED, 1);
        format!("{name}.{}", Prefix::from(&Hash::sha256(&self.encode())))
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = self.head.encode();
        for entry in &self.entries {
            entry.encode(&mut bytes);
        }
        bytes.into()
    }

    /// Reads a run, and checks its checksums and its name.
    pub fn read(source: &dyn FileSource, name: &UnsealedName) -> Result<Self> {
        Self::read_from(source, name.to_string(), name)
    }

    /// The same for the file `name`, which `claims` to hold a run.
    pub fn read_from(source: &dyn FileSource, name: String, claims: &UnsealedName) -> Result<Self> {
        let mut bytes = source.read(&name, 0..LONGEST_RUN).in_file(&name)?;
        let length = bytes.len() as u64;
        let head = Head::take(&mut bytes).in_file(&name)?;
        let entries = if length < LONGEST_RUN {
            Entry::decode_all(bytes).in_file(&name)?
        } else {
            let start = length - bytes.len() as u64;
            drop(bytes);
            Allowance::new(LONGEST_RUN + swelling()).read(source, &name, start..u64::MAX)?
        };
        let run = Self { head, entries };
        if run.name() != claims.to_string() {
            return Err(Error::damaged(&name, "it does not hold what its name says"));
        }
        Ok(run)
    }
}

impl UnsealedName {
    /// Parses a name as a listing gives it.
    pub fn parse(name: &str) -> Option<Self> {
        let file = name.strip_prefix(UNSEALED)?.strip_prefix('/')?;
        let mut fields = file.strip_suffix(".entries")?.split('-');
        let mut next = || u64::from_str_radix(fields.next()?, 16).ok();
        let (epoch, identity, first, end) = (next()?, next()?, next()?, next()?);
        let parsed = Self {
            epoch: Epoch(!epoch),
            identity: Prefix(identity),
            first: Seqno(!first),
            indexes: next()?..!end,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// What the name of an unconfirmed end claims.
    pub fn parse_unconfirmed(name: &str) -> Option<Self> {
        let (file, _hash) = name.strip_prefix(UNCONFIRMED)?.rsplit_once('.')?;
        Self::parse(&format!("{UNSEALED}{file}"))
    }

    /// A text that sorts just before every run of an identity.
    pub fn before(epoch: Epoch, identity: Prefix) -> String {
        format!("{UNSEALED}/{:016x}-{identity}", !epoch.0)
    }

    /// A text that sorts just after every run of this one's identity.
    pub fn past_identity(&self) -> String {
        Self::before(self.epoch, self.identity) + "z"
    }
}

impl fmt::Display for UnsealedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{UNSEALED}/{:016x}-{}-{:016x}-{:016x}-{:016x}.entries",
            !self.epoch.0, self.identity, !self.first.0, !self.indexes.end, self.indexes.start
        )
    }
}
