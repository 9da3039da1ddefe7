//! Knows the archive by its marker, and is the only way in which anything is written to it.
//!
//! Without this: the share is not mounted; replicas upload into the bare mount point, read the bytes
//! back and drop their own copies; the share is mounted over them, and those payments are nowhere.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::{Reader, read_all};
use kedge_store::{Archive, FileSource, InFile, LEDGER, Marker, SegmentName};
use kedge_trust::{Seqno, Time};
use parking_lot::MutexGuard;

use super::Maintenance;
use super::backlog::{Wanted, with_evidence};
use super::check::{Found, examine, fetch};
use super::inventory::Known;
use super::state::{Recognition, State};
use crate::{Error, History};

/// How many of an unmarked archive's segments are tried before it counts as another ledger's.
const TRIED_SEGMENTS: usize = 16;

/// For how long an operator's marker outranks one that is dated in the future.
const FRESH: Duration = Duration::from_secs(3600);

/// Replicas that start together have marked an empty archive within this time.
const MARKING: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct GuardedArchive {
    pub maintenance: Maintenance,
    pub archive: Arc<Archive>,
}

impl GuardedArchive {
    pub fn new(maintenance: &Maintenance, archive: &Arc<Archive>) -> Self {
        Self {
            maintenance: maintenance.clone(),
            archive: archive.clone(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.maintenance.state.lock()
    }

    pub fn may_write(&self) -> bool {
        !self.state().settings.only_reads_archive
    }

    /// Looks at the marker, writing it at the archive's first use.
    pub fn look(&self, history: &History, now: Duration) -> Recognition {
        self.state().archive().asked_at = Some(now);
        let recognition = match self.recognise() {
            Ok(None) if !self.may_write() => Ok(match may_be_unmarked_yet(history, now) {
                true => Recognition::Unknown,
                false => Recognition::Refused(NO_MARKER.into()),
            }),
            Ok(None) => self.adopt(history),
            other => other.map(Option::unwrap_or_default),
        };
        let recognition = recognition.unwrap_or_else(|error| Recognition::Failing(cause(&error)));
        let is_recognised = recognition == Recognition::Recognised;
        if is_recognised && let Err(error) = self.archive.note_in(&*self.maintenance.disk) {
            tracing::debug!("the archive's place is not noted: {error}");
        }
        if is_recognised {
            self.maintenance.remember_archive(self.archive.label());
        }
        let mut state = self.state();
        state.archive().has_answered = true;
        (state.archive().recognition, state.archive().asked_at) = (recognition.clone(), None);
        recognition
    }

    /// Fails unless the archive is the known one at this moment.
    pub fn confirm(&self) -> Result<(), Error> {
        let why = match self.recognise()? {
            Some(Recognition::Recognised) => return Ok(()),
            Some(Recognition::Refused(why)) => why,
            _ => NO_MARKER.to_owned(),
        };
        self.state().archive().recognition = Recognition::Refused(why.clone());
        Err(self.failed(Marker::FILE, io::Error::other(why)))
    }

    /// `None` if there is no marker, and none was ever seen.
    fn recognise(&self) -> Result<Option<Recognition>, Error> {
        let refused = |why: String| Ok(Some(Recognition::Refused(why)));
        // What is known comes first: it was in the archive before any read that follows.
        let (ledger, known) = {
            let inventory = &self.state().inventory;
            (inventory.owner.0, inventory.archive.known.clone())
        };
        let mut is_cold = false;
        let newest = known.as_ref().and_then(|known| known.newest.as_ref());
        let has_newest = || Ok(newest.map_or(Ok(true), |newest| self.has(&newest.run)));
        let (marker, has_newest) = both(|| Ok(Marker::read(&self.archive)), has_newest)?;
        let mut marker = match marker {
            // The newest uploads then show whose it is, and it is written afresh.
            Err(error)
                if error.is_cold()
                    && let Some(Known {
                        generation,
                        newest: Some(_),
                    }) = known =>
            {
                is_cold = true;
                Marker { ledger, generation }
            }
            Ok(Some(marker)) => marker,
            Ok(None) if known.is_none() => return Ok(None),
            Ok(None) => return refused(NO_MARKER.into()),
            Err(error @ kedge_store::Error::Io { .. }) => {
                return Err(Error::storage(&*self.archive, error));
            }
            Err(error) => return refused(error.to_string()),
        };
        if marker.ledger != ledger {
            return refused(format!(
                "it is the archive of ledger {}, not of {ledger}",
                marker.ledger
            ));
        }
        let clock = self.state().clock;
        if let Some(known) = &known
            && is_fresh_behind(marker.generation, known.generation, clock)
        {
            marker.generation = known.generation.saturating_add(1);
            self.mark(marker)?;
        }
        let generation = marker.generation;
        match known.filter(|known| known.generation >= generation) {
            None => self.state().learn(Known {
                generation,
                newest: None,
            }),
            Some(known) if known.generation > generation => {
                return refused("it has gone backwards, to before it was last initialised".into());
            }
            Some(Known {
                newest: Some(newest),
                ..
            }) if !matches!(has_newest, Ok(true)) => {
                has_newest?;
                if let Some(segment) = &newest.segment
                    && !self.has(segment)?
                {
                    let seqno = newest.reach.sealed;
                    return refused(format!(
                        "it has gone backwards: it once reached seqno {seqno}"
                    ));
                }
                // Only unsealed entries have gone, and those are all still here.
                let mut state = self.state();
                state.archive().reach.take_if(|own| *own <= newest.reach);
            }
            Some(_) => {}
        }
        if is_cold {
            self.mark(marker)?;
        }
        Ok(Some(Recognition::Recognised))
    }

    /// Marks a place that has no marker, if it is sure to be the archive.
    fn adopt(&self, history: &History) -> Result<Recognition, Error> {
        let (ledger, was_used, witnesses) = {
            let mut state = self.state();
            let was_used =
                state.archive().was_used || state.sharers().any(|(_, theirs)| theirs.was_used);
            (state.inventory.owner.0, was_used, state.witnesses())
        };
        if witnesses == Witnesses::Unheard {
            return Ok(Recognition::Unknown);
        }
        let names = self.archive.list_after(LEDGER, "", TRIED_SEGMENTS);
        let names = names.map_err(|error| self.failed(LEDGER, error))?;
        let names: Vec<_> = names
            .iter()
            .filter_map(|name| SegmentName::parse(name))
            .collect();
        if !names.is_empty() {
            if !self.serves_one_of(history, &names)? {
                let why =
                    "it has no marker, and none of its first segments verifies in this ledger";
                return Ok(Recognition::Refused(why.into()));
            }
        } else if was_used {
            let why = "it is empty and has no marker, although segments were sealed for it";
            return Ok(Recognition::Refused(why.into()));
        } else if witnesses == Witnesses::Newcomer {
            let why = "it is empty and has no marker, and this disk is too new to know that the \
                       ledger never had one";
            return Ok(Recognition::Refused(why.into()));
        } else if witnesses == Witnesses::TooFew {
            return Ok(Recognition::Unknown);
        } else if !holds_the_beginning(history) {
            // A replica that is fetching its history leaves the choice to those that have theirs.
            let why = "it is empty and has no marker, and this disk lacks the oldest segments";
            return Ok(match self.state().may_lean() {
                true => Recognition::Refused(why.into()),
                false => Recognition::Unknown,
            });
        }
        // An operator's marker, or another ledger's, may have come meanwhile.
        if let Some(recognition) = self.recognise()? {
            return Ok(recognition);
        }
        let generation = 0;
        self.mark(Marker { ledger, generation })?;
        Ok(self.recognise()?.unwrap_or_default())
    }

    fn mark(&self, marker: Marker) -> Result<(), Error> {
        if !self.may_write() {
            return Ok(());
        }
        (marker.write(&self.archive)).map_err(|error| Error::storage(&*self.archive, error))
    }

    fn serves_one_of(&self, history: &History, names: &[SegmentName]) -> Result<bool, Error> {
        let (reader, top) = (history.reader(), history.sealed_top());
        let own = names
            .iter()
            .filter(|name| (Seqno(1)..=top.seqno()).contains(&name.first()));
        for segment in own.filter_map(|name| reader.segment(&top, name.first()).ok()) {
            let wanted = with_evidence(history, &reader, vec![segment], []).remove(0);
            if let Found::Good(_) = self.examine(history, &wanted)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn has(&self, name: &str) -> Result<bool, Error> {
        match self.archive.read(name, 0..1).in_file(name) {
            Err(error) if error.is_not_found() => Ok(false),
            Err(error) if !error.is_cold() => Err(Error::storage(&*self.archive, error)),
            _ => Ok(true),
        }
    }

    /// The file's first `length` bytes, and one more if it is longer. `None` if it is absent or cold.
    pub fn read(&self, name: &str, length: usize) -> Result<Option<Bytes>, Error> {
        match self.archive.read(name, 0..length as u64 + 1).in_file(name) {
            Err(error) if error.is_not_found() || error.is_cold() => Ok(None),
            read => read
                .map(Some)
                .map_err(|error| Error::storage(&*self.archive, error)),
        }
    }

    /// Stores a file in the recognised archive, and reads it back.
    pub fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.confirm()?;
        self.put_confirmed(name, bytes)
    }

    /// [`Self::put`] for one of many files, just after [`Self::confirm`].
    pub fn put_confirmed(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store(name, &bytes)?;
        self.read_back(name, &bytes)
    }

    /// The first half of [`Self::put_confirmed`].
    pub fn store(&self, name: &str, bytes: &Bytes) -> Result<(), Error> {
        (self.archive.put(name, bytes.clone())).map_err(|error| self.failed(name, error))
    }

    /// The second half.
    pub fn read_back(&self, name: &str, bytes: &Bytes) -> Result<(), Error> {
        if self.read(name, bytes.len())?.as_ref() != Some(bytes) {
            return Err(self.failed(name, io::Error::other("it does not keep what is stored")));
        }
        Ok(())
    }

    /// Reads and checks the archive's copy of a segment.
    pub fn examine(&self, history: &History, wanted: &Wanted) -> Result<Found, Error> {
        examine(history, wanted, self.archive.clone())
    }

    /// Takes note of what was `found`, and replaces a bad copy from the disk or a peer. Returns
    /// whether the copy was good already. Only [`Error::Storage`] is the archive's fault.
    pub fn mend(
        &self,
        history: &History,
        reader: &Reader,
        wanted: &Wanted,
        found: Found,
        put: impl FnOnce(&str, Bytes) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let name = wanted.segment.name();
        // Uploading a cold copy again would only fight the rule that moved it.
        let was_good = matches!(found, Found::Good(_) | Found::Cold);
        if !was_good {
            let (bytes, was_there) = self.replacement(history, wanted)?;
            if history.chain().is_drill() {
                let why = io::Error::other("it is missing or damaged, and a drill repairs nothing");
                return Err(self.failed(&name.to_string(), why));
            }
            put(&name.to_string(), bytes)?;
            reader.forget(name);
            if was_there || matches!(found, Found::Damaged) {
                tracing::info!(%name, "repaired a segment in the archive");
                self.state().repaired += 1;
            }
        }
        self.note_held(wanted, matches!(found, Found::Cold));
        Ok(was_good)
    }

    /// Counts the archive's copy no more, and fetches a good one. Also gives whether it had counted.
    /// Failing that, it sees that the archive has the best that there is.
    pub fn replacement(&self, history: &History, wanted: &Wanted) -> Result<(Bytes, bool), Error> {
        let seqnos = wanted.seqnos();
        let (was_there, sources) = {
            let mut state = self.state();
            let own = &mut state.inventory.archive;
            let was_there = own.archived.contains(*seqnos.end());
            own.archived.remove(seqnos.clone());
            own.leaned_on.remove(seqnos.clone());
            let peers = state.holders(*seqnos.end(), 0);
            let disk: Arc<dyn FileSource> = history.disk().clone();
            (was_there, [disk].into_iter().chain(peers).collect())
        };
        if !self.may_write() {
            let (seqno, places) = (*seqnos.start(), self.archive.label());
            return Err(Error::NotHeld { seqno, places });
        }
        let lack = match fetch(history, wanted, sources) {
            Ok(bytes) => return Ok((bytes, was_there)),
            Err(lack) => lack,
        };
        self.state().archive().lost.insert(seqnos);
        if !history.chain().is_drill()
            && let Some(bytes) = lack.remains_for(wanted, self.archive.clone())
        {
            self.put(&wanted.segment.name().to_string(), bytes)?;
        }
        Err(lack.error)
    }

    /// Counts the archive's copy, which was just read and found good, unless it `is_cold`.
    pub fn note_held(&self, wanted: &Wanted, is_cold: bool) {
        let (seqnos, mut state) = (wanted.seqnos(), self.state());
        let archive = state.archive();
        archive.lost.remove(seqnos.clone());
        if is_cold {
            archive.cold.insert(seqnos.clone());
            state.inventory.archive.leaned_on.remove(seqnos.clone());
        } else if archive.cold.meets(seqnos.clone()) {
            archive.work.doubted |= &std::mem::take(&mut archive.cold);
        }
        state.inventory.archive.archived.insert(seqnos);
    }

    pub fn failed(&self, name: &str, error: io::Error) -> Error {
        let (file, source) = (name.to_owned(), error);
        Error::storage(&*self.archive, kedge_store::Error::Io { file, source })
    }
}

/// Who can say that the ledger has never had an archive at this place.
#[derive(PartialEq, Eq)]
enum Witnesses {
    /// No majority has answered yet.
    Unheard,
    /// Not this replica, whose disk came empty or with a recovery.
    Newcomer,
    TooFew,
    Majority,
}

impl State {
    pub fn has_heard_a_majority(&self) -> bool {
        self.witnesses() != Witnesses::Unheard
    }

    /// A peer that may have missed the archive says that it is not working at it.
    fn witnesses(&self) -> Witnesses {
        let voters = self.members().filter(|peer| peer.votes);
        let majority = kedge_trust::majority(voters.clone().count() + 1);
        let answers = voters.filter_map(|peer| peer.holdings.as_ref());
        let answered = 1 + answers.clone().count();
        let shared = answers.filter_map(|theirs| theirs.archive.as_ref());
        let place = &self.inventory.archive.place;
        let unsure = shared
            .filter(|theirs| theirs.place == *place && !theirs.is_working)
            .count();
        match () {
            () if self.peers.is_none() || answered < majority => Witnesses::Unheard,
            () if self.may_have_missed_the_archive() => Witnesses::Newcomer,
            () if answered - unsure < majority => Witnesses::TooFew,
            () => Witnesses::Majority,
        }
    }
}

/// Whether `kedge archive init` has just written the generation `found`, and is outranked only by a
/// `known` one from a clock that was ahead. Both are times. An old copy's marker is not this recent.
fn is_fresh_behind(found: u64, known: u64, clock: Time) -> bool {
    found < known
        && known > clock.millis()
        && clock.known().is_some()
        && Duration::from_millis(found.abs_diff(clock.millis())) < FRESH
}

const NO_MARKER: &str = "its marker is missing, so it may be a bare mount point or another bucket";

/// Whether a keeper may only have looked sooner than the replicas, who mark a new service's archive.
fn may_be_unmarked_yet(history: &History, now: Duration) -> bool {
    history.sealed_top().seqno() == Seqno(0) || now < MARKING && holds_the_beginning(history)
}

/// Segments leave a disk oldest first, so one that has the first has dropped none.
fn holds_the_beginning(history: &History) -> bool {
    let (disk, top) = (history.disk().clone(), history.sealed_top());
    top.seqno() == Seqno(0)
        || history
            .reader()
            .over(vec![disk])
            .segment(&top, Seqno(1))
            .is_ok()
}

/// Makes two requests at once. On a slow archive, each one in a row adds to how far it trails.
pub(super) fn both<A: Send, B: Send>(
    one: impl Fn() -> Result<A, Error> + Sync,
    other: impl Fn() -> Result<B, Error> + Sync,
) -> Result<(A, B), Error> {
    let ask = |is_first: &bool| (is_first.then(&one), (!is_first).then(&other));
    match <[_; 2]>::try_from(read_all(&[true, false], ask)) {
        Ok([(Some(one), _), (_, Some(other))]) => Ok((one?, other?)),
        _ => unreachable!("each was asked once"),
    }
}

/// What went wrong, without the advice.
pub(super) fn cause(error: &Error) -> String {
    match error {
        Error::Storage { cause, .. } => cause.to_string(),
        other => other.to_string(),
    }
}
