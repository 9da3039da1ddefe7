//! Finding a time in the ledger, whose times never decrease.

use std::ops::{Range, RangeInclusive};

use kedge_books::{TILE, Transaction};
use kedge_trust::{Seqno, Time};

use super::History;
use crate::Error;

/// The transactions that are read at once, since each may take a round trip to the archive.
const PROBES: u64 = 8;
/// So few are read whole.
const FEW: u64 = 16 * TILE;
/// The most reads that fail in one damaged segment.
const DAMAGE_PROBES: u64 = 32;

impl History {
    /// The time of the transaction at `seqno`, if there is one and it has one.
    pub fn time_of(&self, seqno: Seqno) -> Result<Option<Time>, Error> {
        let known = self.files.times.lock().get(&seqno).copied();
        if let Some(time) = known.filter(|_| self.holds(seqno)) {
            return Ok(time);
        }
        Ok(self
            .leaf(seqno)?
            .and_then(|leaf| self.note_time(seqno, &leaf)))
    }

    fn note_time(&self, seqno: Seqno, leaf: &[u8]) -> Option<Time> {
        let time = time_in(leaf);
        if self.open_at(seqno).is_none() {
            self.files.times.lock().put(seqno, time);
        }
        time
    }

    /// The time of the last transaction, if that is still in memory.
    pub fn latest_time(&self) -> Option<Time> {
        let mut blocks = self.open().blocks_from(self.seqno());
        blocks.next()?.stamp?.time.known()
    }

    /// The first seqno from `from` on whose time is `time` or later, which may be one past the end.
    /// A transaction that has no time counts as earlier than any.
    pub fn first_at(&self, time: Time, from: Seqno) -> Result<Seqno, Error> {
        let mut bounds = from.0..self.seqno().0 + 1;
        (self.first_within(&mut bounds, time))
            .or_else(|lost| self.first_among_gaps(bounds, time).ok_or(lost))
    }

    /// Bisects the stretches that may yet be readable. An answer counts only if the transactions on
    /// both sides of it were read.
    fn first_among_gaps(&self, mut bounds: Range<u64>, time: Time) -> Option<Seqno> {
        let mut untried = vec![bounds.clone()];
        while !bounds.is_empty() {
            for part in &mut untried {
                *part = part.start.max(bounds.start)..part.end.min(bounds.end);
            }
            untried.retain(|part| !part.is_empty());
            untried.sort_by_key(width);
            let part = untried.pop()?;
            let seqno = Seqno(part.start.midpoint(part.end - 1));
            let tried = match self.time_of(seqno) {
                Ok(found) => {
                    narrow(&mut bounds, seqno, found < Some(time));
                    seqno.0..seqno.0 + 1
                }
                Err(_) => self.lost_with(seqno),
            };
            untried.extend([part.start..tried.start, tried.end..part.end]);
        }
        Some(Seqno(bounds.start))
    }

    /// What is not worth trying once `seqno` has failed: the rest of its gap, or its neighbours in a
    /// segment that is only damaged.
    fn lost_with(&self, seqno: Seqno) -> Range<u64> {
        let (Seqno(at), top) = (seqno, self.sealed_top());
        match self.reader().segment(&top, seqno) {
            Ok(segment) => {
                let (start, end) = (segment.start().seqno().0 + 1, segment.last().0 + 1);
                let reach = (end - start) / DAMAGE_PROBES;
                start.max(at.saturating_sub(reach))..end.min(at + reach + 1)
            }
            Err(_) => match self.reader().walk(&top, Seqno(at - 1)).next() {
                Some(Err(gap)) => at..gap.last.0 + 1,
                _ => at..at + 1,
            },
        }
    }

    fn first_within(&self, bounds: &mut Range<u64>, time: Time) -> Result<Seqno, Error> {
        // A statement asks for the same two times with each page, and each probe may be a far read.
        for (seqno, known) in self.files.times.lock().iter() {
            if self.holds(*seqno) {
                narrow(bounds, *seqno, *known < Some(time));
            }
        }
        let top = self.sealed_top();
        self.probe(bounds, time, [top.seqno().next()])?;
        if bounds.start <= top.seqno().0 && width(bounds) > FEW {
            let is_late = |leaf: &[u8]| time_in(leaf) >= Some(time);
            self.probe(bounds, time, self.reader().bracket(&top, is_late))?;
        }
        while width(bounds) > FEW {
            let (start, step) = (bounds.start, width(bounds) / (PROBES + 1));
            let probes = (1..=PROBES).map(|place| Seqno(start + place * step));
            self.probe(bounds, time, probes)?;
        }
        let (low, high) = (bounds.start, bounds.end);
        let rest = self.select(Seqno(low)..=Seqno(high - 1), |_, _| true)?;
        let earlier = rest.partition_point(|leaf| time_in(leaf) < Some(time));
        for (seqno, leaf) in (low..high)
            .zip(&rest)
            .skip(earlier.saturating_sub(1))
            .take(2)
        {
            self.note_time(Seqno(seqno), leaf);
        }
        Ok(Seqno(low + earlier as u64))
    }

    /// Narrows `bounds` by those of `seqnos`, which rise, that lie within them.
    fn probe(
        &self,
        bounds: &mut Range<u64>,
        time: Time,
        seqnos: impl IntoIterator<Item = Seqno>,
    ) -> Result<(), Error> {
        let within = seqnos.into_iter().filter(|seqno| bounds.contains(&seqno.0));
        let probes = Vec::from_iter(within.map(|seqno| seqno..=seqno));
        let read = |probe: RangeInclusive<Seqno>| Ok((*probe.end(), self.time_of(*probe.end())?));
        self.read_each(&probes, read, |(seqno, found)| {
            narrow(bounds, seqno, found < Some(time));
            found < Some(time)
        })
    }
}

/// The seqno sought is in `bounds`, or is their end.
fn narrow(bounds: &mut Range<u64>, seqno: Seqno, is_early: bool) {
    match is_early {
        true => bounds.start = bounds.start.max(seqno.0 + 1),
        false => bounds.end = bounds.end.min(seqno.0),
    }
}

fn width(bounds: &Range<u64>) -> u64 {
    bounds.end.saturating_sub(bounds.start)
}

pub(super) fn time_in(leaf: &[u8]) -> Option<Time> {
    Transaction::decode(leaf).ok()?.time
}
