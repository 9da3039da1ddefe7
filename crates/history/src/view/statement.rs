//! Pages of the transactions that name one account, or carry one reference.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use kedge_books::{Mention, is_change, mention};
use kedge_reader::{Window, prefetch};
use kedge_trust::{Seqno, leaf};

use super::page::Room;
use super::slices::Sign;
use super::{History, Page};
use crate::index::{Search, Topic};
use crate::{AccountIndex, Error, Sought};

/// The most transactions in one read.
pub(super) const STRETCH: u64 = 8192;
/// Work is counted in transactions read. This is what each read counts for besides.
const READ_WORK: u64 = 512;
/// And what a segment's delta counts for.
const DELTA_WORK: u64 = 4096;
/// A page that holds something ends after this much work, and an empty one after the next.
const PAGE_WORK: u64 = 1 << 16;
const EMPTY_PAGE_WORK: u64 = 1 << 19;
/// What the index finds is no work of a bank's search, which ends after this long instead.
const PRIVATE_TIME: Duration = Duration::from_secs(1);
/// An object store takes milliseconds for each read, so a long search makes several at once.
const READS_AT_ONCE: usize = 8;

/// What the index can find.
#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    Account(&'a str),
    /// The settled payments of the account with this id and number. Deltas can find those too.
    Movements(&'a str, usize),
    /// Among the payments that any of those banks may read.
    Reference(&'a str, &'a [String]),
    Sent(&'a Sought),
    /// Those to the directory and to accounts' limits. Only deltas can find them.
    Changes,
}

impl Subject<'_> {
    pub fn is_in(self, leaf: &[u8]) -> bool {
        match (self, mention(leaf)) {
            (Self::Account(id), Some(Mention::Payment { from, to, .. })) => {
                [from, to].contains(&id.as_bytes())
            }
            (
                Self::Movements(id, _),
                Some(Mention::Payment {
                    from, to, moved, ..
                }),
            ) => moved != 0 && [from, to].contains(&id.as_bytes()),
            (Self::Account(id), Some(Mention::Opening(opened))) => opened == id.as_bytes(),
            (Self::Account(id), Some(Mention::Change(change))) => change.id == id,
            (Self::Reference(text, _), Some(Mention::Payment { reference, .. })) => {
                reference == text.as_bytes()
            }
            (Self::Sent(sought), _) => sought.is_in(leaf),
            (Self::Changes, _) => is_change(leaf),
            _ => false,
        }
    }
}

impl History {
    /// Up to `limit` of the transactions in `seqnos` that are `wanted`, among those of `subject` if
    /// one is given. `next` is `None` at the end of `seqnos`.
    ///
    /// A page that `is_private`, as a bank's is, does not show what else the index found. Otherwise: a
    /// bank puts a guessed reference on payments of its own; its page is one shorter for each tile in
    /// which anybody used that; and so it learns who paid which invoice, and when.
    pub fn search(
        &self,
        seqnos: RangeInclusive<Seqno>,
        (limit, is_private): (usize, bool),
        subject: Option<(&AccountIndex, Subject)>,
        wanted: impl Fn(&[u8]) -> bool + Sync,
    ) -> Result<Page, Error> {
        let time = (is_private && subject.is_some()).then_some(PRIVATE_TIME);
        let finder = Finder::new(self, subject, *seqnos.start(), time);
        self.search_by(finder, seqnos, limit, subject, wanted)
            .map_err(|(_, error)| error)
    }

    /// Fails with the stretch that could not be read.
    pub(super) fn search_by(
        &self,
        mut finder: Finder,
        seqnos: RangeInclusive<Seqno>,
        limit: usize,
        subject: Option<(&AccountIndex, Subject)>,
        wanted: impl Fn(&[u8]) -> bool + Sync,
    ) -> Result<Page, (RangeInclusive<Seqno>, Error)> {
        let (mut next, last) = (*seqnos.start(), self.seqno().min(*seqnos.end()));
        let is_taken =
            |leaf: &[u8]| subject.is_none_or(|(_, subject)| subject.is_in(leaf)) && wanted(leaf);
        let (mut leaves, mut room, mut reads) = (Vec::new(), Room::new(limit), 1);
        while next <= last {
            let mut stretches = Vec::new();
            while next <= last && stretches.len() < reads && finder.work < EMPTY_PAGE_WORK {
                stretches.extend(finder.take(&mut next, last));
                if finder.is_late() {
                    break;
                }
            }
            let room_before = room;
            let read = |stretch| {
                let mut room = room_before;
                self.select(stretch, |_, leaf| {
                    room.is_left() && is_taken(leaf) && room.take(leaf)
                })
            };
            let mut done = 0;
            let taken = self.read_each(&stretches, read, |found| {
                leaves.extend(found.into_iter().take_while(|leaf| room.take(leaf)));
                done += 1;
                room.is_left()
            });
            taken.map_err(|error| (stretches[done].clone(), error))?;
            if !room.is_left() {
                let given = leaves.last().and_then(|leaf| leaf::seqno(leaf));
                next = given.map_or(*seqnos.start(), Seqno::next);
                break;
            }
            if finder.is_spent(leaves.is_empty()) {
                break;
            }
            reads = READS_AT_ONCE.min(2 * reads);
        }
        let next = (next <= last).then_some(next);
        Ok(Page { leaves, next })
    }

    /// Reads several stretches at once, and gives each result in order to `take` until it says no.
    pub(super) fn read_each<T: Send>(
        &self,
        stretches: &[RangeInclusive<Seqno>],
        read: impl Fn(RangeInclusive<Seqno>) -> Result<T, Error> + Sync,
        mut take: impl FnMut(T) -> bool,
    ) -> Result<(), Error> {
        let read = |stretch: &RangeInclusive<Seqno>| read(stretch.clone());
        let mut take_all = |results: &mut dyn Iterator<Item = Result<T, Error>>| {
            for result in results {
                if !take(result?) {
                    break;
                }
            }
            Ok(())
        };
        match stretches
            .first()
            .is_none_or(|first| self.open_at(*first.start()).is_some())
        {
            true => take_all(&mut stretches.iter().map(read)),
            false => prefetch(
                stretches,
                Window::new(READS_AT_ONCE, u64::MAX),
                |_| 0,
                read,
                take_all,
            ),
        }
    }
}

/// Says which stretches may hold a subject.
pub(super) struct Finder<'a> {
    history: &'a History,
    search: Option<Search<'a>>,
    /// What deltas can show of the subject.
    sign: Option<Sign>,
    /// Up to here the deltas have been asked.
    asked: Seqno,
    work: u64,
    /// For a bank's search of the index.
    deadline: Option<Instant>,
}

impl<'a> Finder<'a> {
    pub(super) fn new(
        history: &'a History,
        subject: Option<(&'a AccountIndex, Subject)>,
        from: Seqno,
        time: Option<Duration>,
    ) -> Self {
        let search = subject.and_then(|(index, subject)| {
            let wanted = match subject {
                Subject::Account(id) => index.account(id, &[Topic::Payments, Topic::Terms]),
                Subject::Movements(id, _) => index.account(id, &[Topic::Payments]),
                Subject::Reference(text, banks) => index.reference(text, banks),
                Subject::Sent(sought) => index.sought(sought),
                Subject::Changes => return None,
            };
            Some(Search::new(index, history, wanted, from))
        });
        let sign = match subject {
            Some((_, Subject::Movements(_, number))) => Some(Sign::Movement(number)),
            Some((_, Subject::Changes)) => Some(Sign::Change),
            _ => None,
        };
        Self {
            history,
            search,
            sign,
            asked: Seqno(0),
            work: 0,
            deadline: time.map(|time| Instant::now() + time),
        }
    }

    fn is_spent(&self, is_page_empty: bool) -> bool {
        let most = match is_page_empty || self.deadline.is_some() {
            true => EMPTY_PAGE_WORK,
            false => PAGE_WORK,
        };
        self.work >= most || self.is_late()
    }

    fn is_late(&self) -> bool {
        self.deadline.is_some_and(|end| Instant::now() >= end)
    }

    /// Moves `next` on, and gives the stretch that it passed if that must be read.
    fn take(&mut self, next: &mut Seqno, mut last: Seqno) -> Option<RangeInclusive<Seqno>> {
        let sealed = *next..=last.min(self.history.sealed_top().seqno());
        if let Some(sign) = self.sign
            && !sealed.is_empty()
            && *next > self.asked
            && !(self.search.as_mut()).is_some_and(|it| it.covers(sealed.clone()))
        {
            let (passed, suspect) = self.history.first_to_move(sign, sealed);
            self.work += (1 + passed) * DELTA_WORK;
            (*next, self.asked) = suspect.into_inner();
            if *next > self.asked {
                return None;
            }
        }
        if *next <= self.asked {
            last = last.min(self.asked);
        }
        if let Some(search) = &self.search {
            last = last.min(search.reach(*next));
        }
        let stretch = match &mut self.search {
            Some(search) => search.first_in(*next..=last),
            None => Some(*next..=last.min(Seqno(next.0 + STRETCH - 1))),
        };
        *next = stretch
            .as_ref()
            .map_or(last, |stretch| *stretch.end())
            .next();
        let stretch = stretch?;
        let private = self.search.as_mut().filter(|_| self.deadline.is_some());
        if !private.is_some_and(|search| search.covers(stretch.clone())) {
            self.work += work_of(&stretch);
        }
        Some(stretch)
    }
}

pub(super) fn work_of(stretch: &RangeInclusive<Seqno>) -> u64 {
    READ_WORK + stretch.end().0 - stretch.start().0
}
