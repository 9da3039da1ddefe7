//! Notices when another history of this ledger is written to the archive.
//!
//! Without this: images of the replicas are started for a test, and upload its payments; they have
//! the same identity, and get further; a later recovery finds two histories, and nobody knows why.
//!
//! Only the side that is behind can see the other's runs on top, so it leaves a note that alarms
//! both. Uploads go on: neither side can tell that it is the copy.

use std::time::Duration;

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_store::{
    Conflict, Entry, FileSource, Index, Prefix, UNSEALED, Unsealed, UnsealedName, encode_note,
    idle_since, read_note,
};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Checkpoint, Seqno};

use super::recognise::{GuardedArchive, both};
use crate::{Error, History};

const NOTE: &str = Conflict::FILE;
const RUNS_NOTED: usize = 16;

/// A run's name, and its length if it lies beneath the newest. No upload of this replica's builds on
/// those, so nothing else shows that a clone has overwritten one.
type Watched = (UnsealedName, Option<u64>);

/// The newest run of some identity, which is not yet known to be of this history.
struct Suspect {
    name: UnsealedName,
    start: Frontier,
    /// Its last transaction, if it has any.
    last: Option<(Seqno, Bytes)>,
    /// When the step that read it began, and then when the next did. It may be newer than the first.
    seen_at: (Duration, Option<Duration>),
}

#[derive(Default)]
pub(super) struct Rivals {
    suspects: Vec<Suspect>,
    /// The runs that were watched at the last look.
    examined: Vec<Watched>,
}

impl Rivals {
    pub fn look(
        &mut self,
        archive: &GuardedArchive,
        history: &History,
        now: Duration,
    ) -> Result<(), Error> {
        let (conflict, newest) = both(|| read_conflict(archive), || newest_runs(archive, history))?;
        let own = (newest.iter()).find(|(it, _)| it.identity == identity_of(history));
        archive.state().archive().listed_end = own.map(|(it, _)| Index(it.indexes.end));
        let generation = archive.state().inventory.archive.generation();
        archive.state().archive().has_rival =
            !conflict.runs.is_empty() && Some(conflict.generation) >= generation;
        if !self.suspects.is_empty() {
            return Ok(());
        }
        for (name, _) in newest.iter().filter(|run| !self.examined.contains(run)) {
            if conflict.runs.contains(&name.to_string()) {
                continue;
            }
            match Unsealed::read(&*archive.archive, name) {
                Ok(run) => self.suspects.push(Suspect::new(name, run, now)),
                Err(error) => tracing::debug!("the archive's newest run is passed over: {error}"),
            }
        }
        self.examined = newest;
        Ok(())
    }

    /// Settles the suspects that `history` can by now, and asks for a confirmation if any is left.
    pub fn judge(
        &mut self,
        archive: &GuardedArchive,
        history: &History,
        now: Duration,
    ) -> Result<(), Error> {
        for Suspect {
            seen_at: (began, ended),
            ..
        } in &mut self.suspects
        {
            *ended = ended.or((now > *began).then_some(now));
        }
        while let Some(suspect) = self.suspects.last() {
            let confirmed = archive.state().confirmed;
            let is_current = confirmed.is_some_and(|(asked_at, seqno)| {
                suspect.seen_at.1.is_some_and(|seen_at| asked_at >= seen_at)
                    && seqno <= history.seqno()
            });
            let Some(is_rival) = suspect.is_rival(history, is_current) else {
                break;
            };
            if is_rival {
                note_conflict(archive, &suspect.name, history)?;
            }
            self.suspects.pop();
        }
        archive.state().wants_confirmation = !self.suspects.is_empty();
        Ok(())
    }
}

impl Suspect {
    fn new(name: &UnsealedName, run: Unsealed, seen_at: Duration) -> Self {
        let mut blocks = run.entries.iter().rev().filter_map(Entry::block);
        let last = blocks.find_map(|block| Some((block.last(), block.leaf(block.last())?)));
        Self {
            name: name.clone(),
            start: run.head.start,
            last: last.map(|(seqno, leaf)| (seqno, Bytes::copy_from_slice(&leaf))),
            seen_at: (seen_at, None),
        }
    }

    /// Only what has committed is uploaded. So a run beyond a replica's end is a rival's, provided
    /// that a majority has since confirmed the replica to be current. `None` until then.
    fn is_rival(&self, history: &History, is_current: bool) -> Option<bool> {
        let end = self
            .last
            .as_ref()
            .map_or(self.start.seqno(), |(seqno, _)| *seqno);
        if self.name.identity != identity_of(history) || end > history.seqno() {
            return is_current.then_some(true);
        }
        // What cannot be read here shows nothing.
        let (top, start) = (history.sealed_top(), self.start.seqno());
        let own_start = match start > top.seqno() {
            // An empty block may be about to close the segment.
            true => Ok(history.open().frontier()),
            false => (history.reader().tree_at(&top, start)).map(|own| own.frontier().clone()),
        };
        let differs = |(seqno, leaf): &(Seqno, Bytes)| {
            history
                .leaf(*seqno)
                .is_ok_and(|own| own.as_ref() != Some(leaf))
        };
        Some(
            own_start.is_ok_and(|own| own != self.start) || self.last.as_ref().is_some_and(differs),
        )
    }
}

fn identity_of(history: &History) -> Prefix {
    (&history.open().head().key.fingerprint()).into()
}

/// The furthest run of all, unless it is of an earlier epoch, and the furthest of this identity. While
/// that is no further than this replica's log, also those that a recovery would look at beneath it.
fn newest_runs(archive: &GuardedArchive, history: &History) -> Result<Vec<Watched>, Error> {
    let (epoch, identity) = (history.open().head().epoch, identity_of(history));
    let listed_after = |after: &str| {
        let names = (archive.archive).list_after(UNSEALED, after, UnsealedName::WATCHED);
        let names = names.map_err(|error| archive.failed(UNSEALED, error))?;
        let names = names.iter().filter_map(|name| UnsealedName::parse(name));
        Ok::<_, Error>(Vec::from_iter(names.take_while(|name| name.epoch >= epoch)))
    };
    let mut listed = listed_after("")?;
    let mut newest = Vec::from_iter(listed.first().cloned());
    if newest.iter().any(|name| name.identity != identity) {
        listed = listed_after(&UnsealedName::before(epoch, identity))?;
        newest.extend(listed.first().cloned());
    }
    let mut watched = Vec::from_iter(newest.into_iter().map(|name| (name, None)));
    let open = history.open();
    let is_within = |name: &UnsealedName| {
        let last = Index(name.indexes.end.saturating_sub(1));
        (name.identity, name.first) == (identity, open.head().first())
            && open.entries_from(last).next().is_some()
    };
    if listed.first().is_some_and(is_within)
        && let Some(since) = idle_since(open.entries_from(Index(0)))
    {
        let beneath = listed.into_iter().skip(1);
        let beneath = Vec::from_iter(
            beneath.take_while(|name| is_within(name) && since.0 < name.indexes.end),
        );
        watched.extend(read_all(&beneath, |name| {
            let end = archive.archive.read_end(&name.to_string(), 1);
            (name.clone(), end.ok().map(|(_, length)| length))
        }));
    }
    Ok(watched)
}

/// A note that is damaged or in cold storage counts as none.
fn read_conflict(archive: &GuardedArchive) -> Result<Conflict, Error> {
    match read_note(&*archive.archive, NOTE) {
        Err(error @ kedge_store::Error::Io { .. }) if !error.is_cold() => {
            Err(Error::storage(&*archive.archive, error))
        }
        read => Ok(read.ok().flatten().unwrap_or_default()),
    }
}

fn note_conflict(
    archive: &GuardedArchive,
    run: &UnsealedName,
    history: &History,
) -> Result<(), Error> {
    archive.state().archive().has_rival = true;
    let mut note = read_conflict(archive)?;
    let generation = archive
        .state()
        .inventory
        .archive
        .generation()
        .unwrap_or_default();
    let identity = identity_of(history);
    let is_dispute = |noted: &String| {
        UnsealedName::parse(noted).is_some_and(|it| it.identity == identity)
            && !note.foreign.contains(noted)
    };
    let goes_on = note.runs.iter().any(is_dispute);
    note.own_end.take_if(|_| note.generation < generation);
    if run.identity == identity {
        let own_end = Checkpoint::of(&history.open().frontier());
        note.own_end = note.own_end.filter(|_| goes_on).or(Some(own_end));
    } else {
        note.foreign.push(run.to_string());
    }
    note.generation = generation;
    note.runs.insert(0, run.to_string());
    note.runs.truncate(RUNS_NOTED);
    note.foreign.retain(|run| note.runs.contains(run));
    archive.confirm()?;
    // Other replicas write it too, so it need not read back.
    let put = archive.archive.put(NOTE, encode_note(&note));
    put.map_err(|error| archive.failed(NOTE, error))
}
