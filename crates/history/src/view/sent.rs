//! Whether a bank has sent given payments, in a ledger of which a part may be out of reach.

use std::ops::RangeInclusive;
use std::time::Duration;

use kedge_trust::{Seqno, Time};

use super::statement::Finder;
use super::{History, Page, Subject};
use crate::{AccountIndex, Error, Sought};

/// Each page reads a large node of the index afresh, so it goes on for longer than others do.
const PAGE_TIME: Duration = Duration::from_secs(4);

impl History {
    /// Up to `limit` of the payments from `from` on that are `sought`. A stretch that may hold some,
    /// and that no source gives, ends the page: it is returned too, and `next` lies beyond it.
    pub fn sent(
        &self,
        index: &AccountIndex,
        sought: &Sought,
        from: Seqno,
        limit: usize,
    ) -> Result<(Page, Option<RangeInclusive<Seqno>>), Error> {
        let search = |last| {
            let subject = Some((index, Subject::Sent(sought)));
            let finder = Finder::new(self, subject, from, Some(PAGE_TIME));
            self.search_by(finder, from..=last, limit, subject, |_| true)
        };
        let (stretch, error) = match search(self.seqno()) {
            Ok(page) => return Ok((page, None)),
            Err(stopped) => stopped,
        };
        let is_read = |seqnos| self.select(seqnos, |_, _| false).is_ok();
        let (start, end) = stretch.into_inner();
        let first = first_where(start, end.next(), |last| !is_read(start..=last));
        if first > end {
            return Err(error);
        }
        let mut page = search(Seqno(first.0 - 1)).map_err(|(_, error)| error)?;
        if page.next.is_some() {
            return Ok((page, None));
        }
        let (mut unread, mut step, end) = (first, 1, self.seqno().next());
        let beyond = loop {
            match end.min(Seqno(unread.0 + step)) {
                probe if probe == end || is_read(probe..=probe) => break probe,
                probe => (unread, step) = (probe, 2 * step),
            }
        };
        let next = first_where(unread.next(), beyond, |probe| is_read(probe..=probe));
        page.next = (next < end).then_some(next);
        Ok((page, Some(first..=Seqno(next.0 - 1))))
    }

    /// A seqno from `from` on before which all is earlier than `time`, whatever cannot be read.
    pub fn safely_before(&self, time: Time, from: Seqno) -> Seqno {
        let is_early = |seqno| matches!(self.time_of(seqno), Ok(Some(found)) if found < time);
        first_where(from, self.seqno().next(), |seqno| !is_early(seqno))
    }
}

/// Bisects for a seqno from `low` on that `holds`, or is `high`, and follows one that does not.
fn first_where(
    Seqno(mut low): Seqno,
    Seqno(mut high): Seqno,
    holds: impl Fn(Seqno) -> bool,
) -> Seqno {
    while low < high {
        let middle = low.midpoint(high);
        match holds(Seqno(middle)) {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    Seqno(low)
}
