//! The runs that cover the open segment in the archive: where each starts, and whether all are there.
//!
//! A run is of no use without those before it. Without the watch: one is deleted; each later upload
//! builds on it, and all is said to be archived; every disk is lost; and the archive ends at the hole.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_store::{
    FileSource, InFile, Index, OpenPart, Prefix, SET_ASIDE, UNSEALED, Unsealed, UnsealedName,
};
use kedge_trust::Hash;
use parking_lot::Mutex;

use super::recognise::{GuardedArchive, both};
use crate::Error;

/// Every look sees that each run is there, at its length. Its bytes are read again at this rate.
const REREAD_BYTES_A_SECOND: u64 = 32 << 10;
/// Enough for every replica's run to one end, and for stray files.
const NAMES_LISTED: usize = 16;

/// Starts runs as in a binary counter: run `n` starts where run `n - lowbit(n)` ended. After `n`
/// runs about log₂ `n` of them cover the segment, and no entry was sent more often.
#[derive(Clone, Default)]
pub(super) struct Runs {
    count: u64,
    /// The peers' runs, on which this replica's first builds.
    base: Vec<CheckedRun>,
    /// One for each bit of `count`.
    own: Vec<CheckedRun>,
}

/// A run that was read from the archive, and found right.
#[derive(Clone)]
struct CheckedRun {
    name: String,
    indexes: Range<u64>,
    length: u64,
    /// Shared by the clones, as the uploads that are under way each hold one.
    read_at: Arc<Mutex<Duration>>,
}

impl Runs {
    /// These runs with one more, of the entries before `end`, and that one's bytes, for which it makes
    /// way. It goes on top of a peer's runs if those do reach `theirs`.
    pub fn extended(
        mut self,
        archive: &GuardedArchive,
        open: &OpenPart,
        (theirs, end): (Option<Index>, Index),
        now: Duration,
    ) -> Result<(Self, Bytes), Error> {
        let start = Index::after(open.head().previous).0;
        // An empty run only shows how far the sealed segments reach, and nothing builds on it.
        if end.0 == start || self.own.last().is_some_and(|run| run.indexes.is_empty()) {
            self = Self::default();
        }
        self.own
            .truncate(self.own.len() - self.count.trailing_ones() as usize);
        self.base = match theirs {
            _ if !self.own.is_empty() => self.base,
            Some(theirs) if theirs <= end => cover(archive, open, start..theirs.0, now)?,
            _ => Vec::new(),
        };
        let before = self.own.last().or(self.base.last());
        let (run, bytes) =
            CheckedRun::of(open, before.map_or(start, |it| it.indexes.end)..end.0, now);
        make_way(archive, &run.name, &bytes)?;
        self.own.push(run);
        self.count += 1;
        Ok((self, bytes))
    }

    /// The name of the run that [`Self::extended`] added.
    pub fn newest(&self) -> &str {
        &self.own.last().expect("one was added").name
    }

    /// Reads that run back as `bytes`, and says whether those before it are all still there.
    pub fn is_newest_kept(
        &self,
        archive: &GuardedArchive,
        (open, bytes): (&OpenPart, &Bytes),
        now: Duration,
    ) -> Result<bool, Error> {
        let before = || self.base.iter().chain(&self.own[..self.own.len() - 1]);
        let read_back = || archive.read_back(self.newest(), bytes);
        Ok(both(read_back, || are_there(before(), archive, open, now))?.1)
    }

    pub fn are_whole(
        &self,
        archive: &GuardedArchive,
        open: &OpenPart,
        now: Duration,
    ) -> Result<bool, Error> {
        are_there(self.base.iter().chain(&self.own), archive, open, now)
    }
}

/// Whether the archive still has every one of `runs`. All are asked for at once.
fn are_there<'a>(
    runs: impl Iterator<Item = &'a CheckedRun>,
    archive: &GuardedArchive,
    open: &OpenPart,
    now: Duration,
) -> Result<bool, Error> {
    let check = |run: &&CheckedRun| {
        let rest = Duration::from_secs(1 + run.length / REREAD_BYTES_A_SECOND);
        if now < *run.read_at.lock() + rest {
            return run.is_there(archive);
        }
        let read = CheckedRun::read(archive, open, run.indexes.clone(), now)?;
        Ok(read.inspect(|_| *run.read_at.lock() = now).is_some())
    };
    let answers = read_all(&Vec::from_iter(runs), check).into_iter();
    Ok(!answers.collect::<Result<Vec<_>, _>>()?.contains(&false))
}

impl CheckedRun {
    /// The run of these entries, and its bytes.
    fn of(open: &OpenPart, indexes: Range<u64>, now: Duration) -> (Self, Bytes) {
        let entries = open.entries_from(Index(indexes.start));
        let entries = entries.take_while(|entry| entry.id.index.0 < indexes.end);
        let run = Unsealed {
            head: open.head().clone(),
            entries: entries.cloned().collect(),
        };
        let bytes = run.encode();
        let run = Self {
            name: run.name(),
            indexes,
            length: bytes.len() as u64,
            read_at: Arc::new(Mutex::new(now)),
        };
        (run, bytes)
    }

    /// `None` unless the archive has just what this replica would upload.
    fn read(
        archive: &GuardedArchive,
        open: &OpenPart,
        indexes: Range<u64>,
        now: Duration,
    ) -> Result<Option<Self>, Error> {
        let (run, bytes) = Self::of(open, indexes, now);
        Ok((archive.read(&run.name, bytes.len())? == Some(bytes)).then_some(run))
    }

    fn is_there(&self, archive: &GuardedArchive) -> Result<bool, Error> {
        match archive.archive.read_end(&self.name, 1).in_file(&self.name) {
            Ok((_, length)) => Ok(length == self.length),
            Err(error) if error.is_not_found() || error.is_cold() => Ok(false),
            Err(error) => Err(Error::storage(&*archive.archive, error)),
        }
    }
}

/// Copies a sound run that `bytes` are about to replace to its `set-aside/`.
///
/// Every disk is rolled back, and the archive alone has the last payments. The service pays on under
/// the same identity, and its runs get the same names.
pub(super) fn make_way(archive: &GuardedArchive, name: &str, bytes: &Bytes) -> Result<(), Error> {
    let parsed = UnsealedName::parse(name).expect("it is a run's own name");
    let held = match Unsealed::read(&*archive.archive, &parsed) {
        Ok(held) => Some(held.encode()),
        Err(kedge_store::Error::Damaged { .. }) => None,
        Err(error) if error.is_not_found() || error.is_cold() => None,
        Err(error) => return Err(Error::storage(&*archive.archive, error)),
    };
    let Some(held) = held.filter(|held| held != bytes) else {
        return Ok(());
    };
    let (file, hash) = (&name[UNSEALED.len() + 1..], Hash::sha256(&held));
    archive.put(&format!("{SET_ASIDE}/{file}.{}", Prefix::from(&hash)), held)
}

/// Good runs in the archive that lead through `indexes`, in order. None at all if there is a hole.
fn cover(
    archive: &GuardedArchive,
    open: &OpenPart,
    mut indexes: Range<u64>,
    now: Duration,
) -> Result<Vec<CheckedRun>, Error> {
    let (head, mut runs) = (open.head(), Vec::new());
    while !indexes.is_empty() {
        let ending = |indexes| UnsealedName {
            epoch: head.epoch,
            identity: (&head.key.fingerprint()).into(),
            first: head.first(),
            indexes,
        };
        // Names count down, and of those with one end the longest run is first.
        let after = ending(u64::MAX..indexes.end + 1).to_string();
        let names = archive.archive.list_after(UNSEALED, &after, NAMES_LISTED);
        let names = names.map_err(|error| archive.failed(UNSEALED, error))?;
        let fits = |name: &UnsealedName| {
            indexes.contains(&name.indexes.start)
                && *name == ending(name.indexes.start..indexes.end)
        };
        let mut names = names.iter().filter_map(|name| UnsealedName::parse(name));
        let run = (names.find(fits)).map(|name| CheckedRun::read(archive, open, name.indexes, now));
        let Some(run) = run.transpose()?.flatten() else {
            return Ok(Vec::new());
        };
        indexes.end = run.indexes.start;
        runs.insert(0, run);
    }
    Ok(runs)
}
