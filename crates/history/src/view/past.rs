//! How an account stood at a past seqno.
//!
//! With an index, a past balance is a known later one less what moved in between. The proved delta of the segment
//! in which the account next moved gives such a balance, so at most one segment is read.

use std::ops::RangeInclusive;

use kedge_books::{Limit, Mention, Origin, mention};
use kedge_reader::ProvenSegment;
use kedge_trust::Seqno;

use super::History;
use super::statement::work_of;
use crate::index::{Search, Topic};
use crate::{AccountIndex, Error};

/// More than most accounts need with an index, and about what the slices cost at worst.
const BRIEF_WORK: u64 = 1 << 19;
/// The most that is read for want of both. Only format 1 has no slices.
const PAST_WORK: u64 = 1 << 22;

/// An account as it stands at `seqno`.
pub struct Present<'a> {
    pub id: &'a str,
    pub origin: Origin,
    pub balance: i64,
    pub limit: Limit,
    pub seqno: Seqno,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    Open {
        balance: i64,
        limit: Limit,
    },
    NotYetOpen,
    /// Too much would have to be read, until the index has been made.
    Unindexed,
}

impl History {
    /// The account as it stood after the transaction `as_of`, which is no later than `present`.
    pub fn past(
        &self,
        index: &AccountIndex,
        present: &Present,
        as_of: Seqno,
    ) -> Result<Past, Error> {
        let mut reckoning = Reckoning {
            history: self,
            index,
            present,
            work_left: 0,
        };
        if as_of == Seqno(0) {
            return Ok(Past::NotYetOpen);
        }
        let since = as_of.next()..=self.sealed_top().seqno();
        let is_indexed = reckoning.search(Topic::Payments).covers(since);
        // The index does not help an account that is often named and never moves, nor one whose next
        // movement is in a segment that cannot be read.
        if is_indexed && let Ok(past) = reckoning.past(as_of, BRIEF_WORK) {
            return Ok(past);
        }
        let by_slices = |segment| self.past_by_slices(present, &segment, as_of);
        if let Ok(Some(past)) = reckoning.sealed_at(as_of)?.map_or(Ok(None), by_slices) {
            return Ok(past);
        }
        let work = if is_indexed { 8 * PAST_WORK } else { PAST_WORK };
        reckoning.past(as_of, work).or_else(|stop| match stop {
            Stop::Unindexed => Ok(Past::Unindexed),
            Stop::Unreadable(error) => Err(error),
        })
    }
}

struct Reckoning<'a> {
    history: &'a History,
    index: &'a AccountIndex,
    present: &'a Present<'a>,
    work_left: u64,
}

enum Stop {
    Unindexed,
    Unreadable(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Unreadable(error)
    }
}

impl<'a> Reckoning<'a> {
    fn past(&mut self, as_of: Seqno, work: u64) -> Result<Past, Stop> {
        self.work_left = work;
        let Some(limit) = self.limit(as_of)? else {
            return Ok(Past::NotYetOpen);
        };
        let balance = self.balance(as_of)?;
        Ok(Past::Open { balance, limit })
    }

    /// What the next change after `as_of` replaced. `None` if the account was opened after it.
    fn limit(&mut self, as_of: Seqno) -> Result<Option<Limit>, Stop> {
        let Present { id, seqno: end, .. } = *self.present;
        let (mut search, mut next, mut found) = (self.search(Topic::Terms), as_of.next(), None);
        while found.is_none()
            && let Some(stretch) = search.first_in(next..=end)
        {
            self.count(&stretch)?;
            next = stretch.end().next();
            self.read(stretch, |mention| match mention {
                Mention::Opening(opened) if opened == id.as_bytes() => {
                    _ = found.get_or_insert(None)
                }
                Mention::Change(change) if change.id == id => {
                    _ = found.get_or_insert(Some(change.before))
                }
                _ => {}
            })?;
        }
        Ok(found.unwrap_or(Some(self.present.limit)))
    }

    /// Sums wrap, which is exact because every true balance fits.
    fn balance(&mut self, as_of: Seqno) -> Result<i64, Stop> {
        let (mut search, end) = (self.search(Topic::Payments), self.present.seqno);
        let (mut next, mut moved) = (as_of.next(), 0i64);
        while let Some(stretch) = search.first_in(next..=end) {
            let first = *stretch.start();
            let segment = self
                .sealed_at(first)?
                .filter(|segment| segment.last() <= end);
            let Some(segment) = segment else {
                moved = moved.wrapping_add(self.net(&mut search, first..=end)?);
                break;
            };
            let is_nearer_its_start = as_of >= segment.first()
                && as_of.0 - segment.first().0 < segment.last().0 - first.0;
            if is_nearer_its_start && let Some(before) = self.balance_before(&segment) {
                return Ok(before.wrapping_add(self.net(&mut search, segment.first()..=as_of)?));
            }
            let net = self.net(&mut search, first..=segment.last())?;
            (next, moved) = (segment.last().next(), moved.wrapping_add(net));
            if net != 0
                && let Some(after) = self.balance_after(&segment)
            {
                return Ok(after.wrapping_sub(moved));
            }
        }
        Ok(self.present.balance.wrapping_sub(moved))
    }

    /// The balance at the segment's end, if it changed there and the delta that says so is sound.
    fn balance_after(&self, segment: &ProvenSegment) -> Option<i64> {
        let following = self.sealed_at(segment.last().next()).ok()??;
        self.balance_in(segment, &following)
    }

    fn balance_before(&self, segment: &ProvenSegment) -> Option<i64> {
        let before = self.sealed_at(Seqno(segment.first().0 - 1)).ok()??;
        self.balance_in(&before, segment)
    }

    fn balance_in(&self, segment: &ProvenSegment, following: &ProvenSegment) -> Option<i64> {
        let mut records = following.evidence().into_iter();
        let evidence = records.find(|evidence| evidence.seqno == segment.last())?;
        let delta = self.history.reader().delta(segment, &evidence).ok()?;
        delta.balance(self.present.origin.number)
    }

    /// `None` for a seqno in no sealed segment.
    fn sealed_at(&self, seqno: Seqno) -> Result<Option<ProvenSegment>, Error> {
        let top = self.history.sealed_top();
        let is_sealed = (Seqno(1)..=top.seqno()).contains(&seqno);
        is_sealed
            .then(|| self.history.reader().segment(&top, seqno))
            .transpose()
    }

    /// What the account received in `seqnos`, less what it paid.
    fn net(&mut self, search: &mut Search, seqnos: RangeInclusive<Seqno>) -> Result<i64, Stop> {
        let ((mut next, last), mut stretches) = (seqnos.into_inner(), Vec::new());
        while let Some(stretch) = search.first_in(next..=last) {
            self.count(&stretch)?;
            next = stretch.end().next();
            stretches.push(stretch);
        }
        let net_of = |stretch| {
            let mut net = 0i64;
            self.read(stretch, |mention| {
                net = net.wrapping_add(net_for(&mention, self.present.id))
            })?;
            Ok(net)
        };
        let mut net = 0i64;
        self.history.read_each(&stretches, net_of, |more| {
            net = net.wrapping_add(more);
            true
        })?;
        Ok(net)
    }

    fn count(&mut self, stretch: &RangeInclusive<Seqno>) -> Result<(), Stop> {
        let left = self.work_left.checked_sub(work_of(stretch));
        self.work_left = left.ok_or(Stop::Unindexed)?;
        Ok(())
    }

    fn read(
        &self,
        stretch: RangeInclusive<Seqno>,
        mut note: impl FnMut(Mention),
    ) -> Result<(), Error> {
        let noted = self.history.select(stretch, |_, leaf| {
            mention(leaf).map(&mut note);
            false
        });
        noted.map(drop)
    }

    fn search(&self, topic: Topic) -> Search<'a> {
        Search::new(
            self.index,
            self.history,
            self.index.account(self.present.id, &[topic]),
            Seqno(1),
        )
    }
}

/// What a transaction gave the account `id`, less what it took.
pub(super) fn net_for(mention: &Mention, id: &str) -> i64 {
    let Mention::Payment {
        from, to, moved, ..
    } = mention
    else {
        return 0;
    };
    moved * (i64::from(*to == id.as_bytes()) - i64::from(*from == id.as_bytes()))
}
