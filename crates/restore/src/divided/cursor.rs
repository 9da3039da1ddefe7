//! A worker's state, and the ways in which it moves through the ranges.

use std::collections::VecDeque;

use bytes::Bytes;
use kedge_books::{Block, State, Tally};
use kedge_reader::{ProvenSegment, Window, prefetch};
use kedge_store::Entry;
use kedge_trust::Seqno;

use super::tallies::Tallies;
use super::worker::GoOn;
use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded, in_batches};
use crate::progress::Progress;
use crate::replay::{Mode, Replayer, read_ahead};
use crate::slices::{Older, Slices};

/// So many summaries are held at a time.
const BATCH: usize = 1024;
/// After a jump the accounts are indexed again. Each costs as much as so many transactions' deltas.
const INDEXING_COST: u64 = 2;
/// Two are fetched while one is applied.
const TALLIES: Window = Window::new(2, 2);

/// The seqnos after `from` and up to `to`, in equal ranges.
#[derive(Clone, Copy)]
pub(crate) struct Division {
    pub from: Seqno,
    pub to: Seqno,
    pub ranges: u32,
}

impl Division {
    fn start_of(self, range: u32) -> Seqno {
        let share = u128::from(self.to.0 - self.from.0) * u128::from(range);
        Seqno(self.from.0 + (share / u128::from(self.ranges)) as u64)
    }
}

/// A state on its way through the ledger. A segment belongs to the range in which it ends.
pub(crate) struct Cursor<'a> {
    ledger: &'a AnchoredLedger,
    division: Division,
    /// The state at the start of the first range.
    start: &'a State,
    pub run: Replayer<'a>,
    /// The range in which the state stands.
    pub at: u32,
    /// The last segment that was taken.
    pub last: Option<Recorded>,
    /// Set if they, and not deltas, lead over the ranges of others.
    pub(super) tallies: Option<Tallies<'a>>,
    /// The next segments, and those after them.
    next: VecDeque<Recorded>,
    later: Box<dyn Iterator<Item = Result<Recorded, Error>> + 'a>,
}

impl<'a> Cursor<'a> {
    pub fn new(
        ledger: &'a AnchoredLedger,
        (start, division): (&'a State, Division),
        progress: &'a Progress,
    ) -> Self {
        Cursor {
            ledger,
            division,
            start,
            run: Replayer::new(&ledger.reader, start.clone(), Mode::Deltas, progress),
            at: 0,
            last: None,
            tallies: None,
            next: VecDeque::new(),
            later: Box::new(ledger.segments_after(division.from)),
        }
    }

    /// Many of the next segments before `range`, or none if there are no more.
    pub fn take_before(&mut self, range: u32) -> Result<Vec<Recorded>, Error> {
        let is_due = |next: &Recorded| next.segment.last() <= self.division.start_of(range);
        while self.next.len() < BATCH
            && self.next.back().is_none_or(is_due)
            && let Some(next) = self.later.next()
        {
            self.next.push_back(next?);
        }
        let due = self.next.partition_point(is_due);
        let taken = Vec::from_iter(self.next.drain(..due));
        self.last = taken.last().cloned().or(self.last.take());
        Ok(taken)
    }

    /// Moves to the start of `range` without executing, if slices, deltas or tallies allow.
    pub fn skip_to(&mut self, range: u32) -> Result<(), Error> {
        let has_jumped = self.tallies.is_none() && self.jump_towards(range)?;
        if range < self.at && !has_jumped {
            self.rewind();
        }
        if let Some(tallies) = self.tallies.clone() {
            let (ranges, fetch) = (Vec::from_iter(self.at..range), |at: &_| tallies.of(*at));
            prefetch(
                &ranges,
                TALLIES,
                |_| 1,
                fetch,
                |mut fetched| (&mut fetched).try_for_each(|given| self.skip_by(given?)),
            )?;
        }
        self.at = range;
        loop {
            match self.take_before(range)?.as_slice() {
                [] => return Ok(()),
                batch => self.run.cross(batch)?,
            }
        }
    }

    /// Moves over one range by its tally, which it makes itself if none is `given`.
    fn skip_by(&mut self, given: Option<Bytes>) -> Result<(), Error> {
        let tally = given.map_or_else(|| self.tally(self.at).map(Into::into), Ok)?;
        self.at += 1;
        while let batch = self.take_before(self.at)?
            && !batch.is_empty()
        {
            (batch.iter()).try_for_each(|next| self.run.count(&next.segment))?;
        }
        let Some(end) = self.last.as_ref().map(|last| last.segment.end()) else {
            return Ok(());
        };
        let executor = self.run.state.executor();
        (executor.apply_tally(&tally, end.frontier().clone()))
            .map_err(|misfit| Error::diverged(end.seqno(), misfit))
    }

    /// Goes by slices to the last proven cut before `range`, unless deltas are as quick. Terms never
    /// change, so those at hand serve in either direction.
    fn jump_towards(&mut self, range: u32) -> Result<bool, Error> {
        let (ledger, goal) = (self.ledger, self.division.start_of(range));
        let state = self.run.state.get();
        let terms = (range < self.at).then(|| state.terms());
        let (older, from, indexing) = match &terms {
            Some(terms) => (Older::Terms(Some(terms)), self.division.from, 0),
            None => {
                let indexing = state.account_count() as u64 * INDEXING_COST;
                (Older::State(state), state.seqno(), indexing)
            }
        };
        if range == self.at || goal.0 <= from.0 + indexing {
            return Ok(false);
        }
        let to = match goal < ledger.top.seqno() {
            true => ledger.proven_cut_before(from, goal.next()),
            false => ledger.newest_proven_cut(from),
        };
        let jump = |to| Slices::new(ledger, self.run.progress).jump_to(older, to);
        // Whatever is wrong on the way, the deltas will meet it too.
        let Some(jumped) = to.ok().flatten().and_then(jump) else {
            return Ok(false);
        };
        let cut = jumped.state.seqno();
        self.run
            .progress
            .advance(cut.0.saturating_sub(state.seqno().0))?;
        self.run.crossed.deltas_applied += jumped.jump.deltas;
        self.run.restart(jumped.state);
        self.next.clear();
        self.later = Box::new(ledger.segments_after(Seqno(cut.index())));
        self.last = self.later.next().transpose()?;
        Ok(true)
    }

    fn rewind(&mut self) {
        self.run.restart(self.start.clone());
        (self.at, self.last) = (0, None);
        self.next.clear();
        self.later = Box::new(self.ledger.segments_after(self.division.from));
    }

    /// Adds up `range`, wherever the cursor stands. The leaves are not hashed, since it is a guess.
    pub(super) fn tally(&self, range: u32) -> Result<Vec<u8>, Error> {
        let (reader, mut tally) = (&self.ledger.reader, Tally::default());
        let (after, end) = (
            self.division.start_of(range),
            self.division.start_of(range + 1),
        );
        let is_due =
            |next: &Result<Recorded, _>| !next.as_ref().is_ok_and(|it| it.segment.last() > end);
        let read = |segment: &ProvenSegment| {
            let unhashed = reader.first_good(segment.name(), |copy| {
                reader.with_summary(segment, copy, |sealed| sealed.entries(&*copy.source))
            });
            unhashed.or_else(|_| Ok::<_, Error>(reader.all_entries(segment, |_, _| Ok(()))?.1))
        };
        in_batches(
            self.ledger.segments_after(after).take_while(is_due),
            |batch| {
                let segments = Vec::from_iter(batch.iter().map(|next| &next.segment));
                read_ahead(reader, &segments, read, |bodies| {
                    segments
                        .iter()
                        .zip(bodies)
                        .try_for_each(|(segment, entries)| {
                            self.run.progress.advance(0)?;
                            let blocks: Vec<Block> =
                                entries?.iter().filter_map(Entry::block).cloned().collect();
                            (tally.add(&blocks))
                                .map_err(|error| Error::diverged(segment.first(), error))
                        })
                })
            },
        )?;
        Ok(tally.encode())
    }

    /// Executes range after range before `limit`, with no pause in reading. `go_on` is given the
    /// digest at the end of each.
    pub fn execute(&mut self, limit: u32, go_on: GoOn) -> Result<(), Error> {
        let (reader, division) = (&self.ledger.reader, self.division);
        let mut ends_before = |cursor: &mut Self, seqno: Seqno| {
            while division.start_of(cursor.at + 1) < seqno {
                cursor.at += 1;
                if !go_on(cursor.run.state.digest()) || cursor.at == limit {
                    return true;
                }
            }
            false
        };
        loop {
            let before = self.last.clone();
            let mut batch = self.take_before(limit)?;
            if batch.is_empty() {
                ends_before(self, Seqno(u64::MAX));
                return Ok(());
            }
            let segments: Vec<_> = batch.iter().map(|next| &next.segment).collect();
            let read = |segment: &_| reader.all_entries(segment, |_, _| Ok(()));
            let executed = read_ahead(reader, &segments, read, |bodies| {
                for (place, segment) in segments.iter().enumerate() {
                    if ends_before(self, segment.last()) {
                        return Ok(place);
                    }
                    let (_, entries) = bodies.next().expect("one for each segment")?;
                    self.run.execute(segment, &entries)?;
                    self.run.count(segment)?;
                }
                Ok::<_, Error>(segments.len())
            })?;
            if executed < batch.len() {
                self.last = batch[..executed].last().cloned().or(before);
                batch
                    .drain(executed..)
                    .rev()
                    .for_each(|left| self.next.push_front(left));
                return Ok(());
            }
        }
    }
}
