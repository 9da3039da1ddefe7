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
    entry::{Entry, Index, Payload},
    error::{Error, InFile, Result},
    frame,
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

/// What can be read of a run's file.
#[derive(Debug, Default)]
pub struct Remains {
    pub head: Option<Head>,
    /// In order, with holes where the file is damaged.
    pub entries: Vec<Entry>,
    /// The first thing that is wrong with it.
    pub damage: Option<Error>,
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
        let indexes = start..start.saturating_add(self.entries.len() as u64);
        UnsealedName::of(&self.head, indexes).to_string()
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
        let Remains {
            head,
            entries,
            damage,
        } = Remains::read(source, &name.to_string(), name);
        damage.map_or(Ok(()), Err)?;
        let head = head.expect("a run without its head is damaged");
        Ok(Self { head, entries })
    }
}

/// The first entry after the last transaction of a segment's `log`, if an election came after that.
/// A run that has this index or a later one may have payments where `log` has none.
pub fn idle_since<'a>(log: impl Iterator<Item = &'a Entry>) -> Option<Index> {
    let (mut since, mut has_election) = (None, false);
    for entry in log {
        if entry.block().is_some_and(|block| block.count > 0) {
            (since, has_election) = (None, false);
        } else {
            since = since.or(Some(entry.id.index));
            has_election |= entry.payload == Payload::Blank;
        }
    }
    since.filter(|_| has_election)
}

impl Remains {
    /// Reads the file `name`, which `claims` to hold a run. Damage costs only the frames that it is in.
    pub fn read(source: &dyn FileSource, name: &str, claims: &UnsealedName) -> Self {
        let mut remains = Self::default();
        if let Err(error) = remains.take_frames(source, name) {
            remains.damage.get_or_insert(error);
        }
        let Self {
            head,
            entries,
            damage,
        } = &mut remains;
        let stray = head.take_if(|head| UnsealedName::of(head, claims.indexes.clone()) != *claims);
        let indexes = entries.iter().map(|entry| entry.id.index.0);
        let is_as_named = match head.as_ref().filter(|_| entries.is_empty()) {
            Some(head) => {
                [claims.indexes.start, claims.indexes.end] == [Index::after(head.previous).0; 2]
            }
            None => indexes.eq(claims.indexes.clone()),
        };
        if stray.is_some() || !is_as_named {
            damage.get_or_insert(Error::damaged(name, "it does not hold what its name says"));
            entries.sort_unstable_by_key(|entry| entry.id.index);
        }
        remains
    }

    fn take_frames(&mut self, source: &dyn FileSource, name: &str) -> Result<()> {
        let mut bytes = source.read(name, 0..LONGEST_RUN).in_file(name)?;
        let length = bytes.len() as u64;
        let head = Head::take(&mut bytes).in_file(name);
        self.head = head.map_err(|error| self.damage = Some(error)).ok();
        if length >= LONGEST_RUN {
            let start = length - bytes.len() as u64;
            drop(bytes);
            let allowance = Allowance::new(LONGEST_RUN + swelling());
            self.entries = allowance.read(source, name, start..u64::MAX)?;
            return Ok(());
        }
        self.entries.reserve_exact(frame::count(&bytes));
        while !bytes.is_empty() {
            let mut rest = bytes.clone();
            match Entry::take(&mut rest) {
                Ok(entry) => {
                    self.entries.push(entry);
                    bytes = rest;
                }
                Err(error) => {
                    self.damage = self
                        .damage
                        .take()
                        .or_else(|| Err::<(), _>(error).in_file(name).err());
                    frame::skip(&mut bytes);
                }
            }
        }
        Ok(())
    }
}

impl UnsealedName {
    /// Among so many of an identity's newest runs, readers look for payments that an idle branch
    /// hides, and so replicas watch as many for a clone's.
    pub const WATCHED: usize = 64;

    fn of(head: &Head, indexes: Range<u64>) -> Self {
        Self {
            epoch: head.epoch,
            identity: (&head.key.fingerprint()).into(),
            first: head.first(),
            indexes,
        }
    }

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
