//! Finding a time in the ledger, whose times never decrease.

use kedge_books::{TILE, Transaction};
use kedge_trust::{Seqno, Time, leaf};

use super::History;
use crate::Error;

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
        let (mut low, mut high, mut step) = (from.0, self.seqno().0 + 1, 1u64);
        // A statement asks for the same two times with each page, and each probe may be a far read.
        for (seqno, known) in self.files.times.lock().iter() {
            match *known < Some(time) {
                _ if !self.holds(*seqno) => {}
                true => low = low.max(seqno.0 + 1),
                false => (high, step) = (high.min(seqno.0), u64::MAX),
            }
        }
        while high.saturating_sub(low) > TILE {
            // Back from the end in growing steps, so that a recent time needs no old segment.
            let back = step.min((high - low) / 2);
            // The way to a round seqno is a part of the way to those around it.
            let probe = (high - back).next_multiple_of(1 << (back / 2).max(1).ilog2());
            let probe = self.cheapest_near(Seqno(probe), low..high)?;
            match self.time_of(probe)? < Some(time) {
                true => low = probe.0 + 1,
                false => high = probe.0,
            }
            step = step.saturating_mul(16);
        }
        let rest = self.select(Seqno(low)..=Seqno(high - 1), |_, _| true)?;
        let earlier = rest.partition_point(|leaf| time_in(leaf) < Some(time));
        for (seqno, leaf) in (low..).zip(&rest).skip(earlier.saturating_sub(1)).take(2) {
            self.note_time(Seqno(seqno), leaf);
        }
        Ok(Seqno(low + earlier as u64))
    }

    /// A transaction of `seqnos` that the summary of `seqno`'s segment holds, or else `seqno`.
    fn cheapest_near(&self, seqno: Seqno, seqnos: std::ops::Range<u64>) -> Result<Seqno, Error> {
        if self.open_at(seqno).is_some() {
            return Ok(seqno);
        }
        let segment = self.reader().segment(&self.sealed_top(), seqno)?;
        let held = segment
            .sealed()
            .into_iter()
            .flat_map(|sealed| &sealed.summary().evidence);
        let mut held = held.filter_map(|record| leaf::seqno(&record.leaf));
        let own = segment.first()..=segment.last();
        Ok(held
            .find(|held| seqnos.contains(&held.0) && own.contains(held))
            .unwrap_or(seqno))
    }
}

fn time_in(leaf: &[u8]) -> Option<Time> {
    Transaction::decode(leaf).ok()?.time
}
