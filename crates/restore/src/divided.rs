//! A full replay, divided among replicas by ranges of segments.
//!
//! A worker reaches the start of a range by deltas, which are only a hint, executes the range, and
//! tells the others the state's digest at both ends. If the first range starts at the empty state
//! and each starts where the one before ended, then every transaction has been executed from the
//! state that executing those before it gives. If not, the replay is made again in order.
//!
//! Nobody is in charge. Claims and clocks only avoid doing a range twice, which is harmless.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::iter::Peekable;
use std::thread;
use std::time::{Duration, Instant};

use kedge_books::State;
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded, in_batches};
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, Replayed, Run, Stopped, replay};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A claim is passed over once a worker has waited this many times its own longest range for it.
const WAITS: u32 = 4;
const SHORTEST_WAIT: Duration = Duration::from_secs(2);

/// The replicas that restore one log together. They are trusted not to lie.
pub trait Workers: Debug + Send + Sync {
    /// Into how many ranges they all divide so many transactions. With fewer than two, none is.
    fn ranges(&self, transactions: u64) -> u32;

    /// This one's place among them.
    fn rank(&self) -> u32;

    /// Lets the others see how far this one is.
    fn publish(&self, status: &ReplayStatus);

    /// What the others that still answer last said, by rank. It does not wait.
    fn others(&self) -> Vec<(u32, ReplayStatus)>;
}

/// How far one worker knows a divided replay to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayStatus {
    /// The root at the end of the last range, and the number of ranges.
    pub job: (Hash, u32),
    pub working_on: Option<u32>,
    /// The state's digests before and after each range that somebody has executed.
    pub done: BTreeMap<u32, (Hash, Hash)>,
}

/// The state at the tail's start, or `None` if the replay has to be made in order.
pub(crate) fn divided_replay(
    ledger: &AnchoredLedger,
    workers: &dyn Workers,
    progress: &Progress,
) -> Result<Option<Replayed>, Stopped> {
    let ranges = workers.ranges(ledger.top.seqno().0);
    let newest = (ranges > 1).then(|| ledger.newest_proven_cut(Seqno(0)));
    let Some(end) = newest.transpose()?.flatten() else {
        return Ok(None);
    };
    progress.begin(Phase::FullReplay, end.seqno().0);
    let mut worker = Worker {
        workers,
        progress,
        status: ReplayStatus {
            job: (end.tree.frontier().root(), ranges),
            working_on: None,
            done: BTreeMap::new(),
        },
        passed_over: BTreeSet::new(),
        longest: Duration::ZERO,
    };
    let mut cursor = Cursor::new(ledger, progress, (end.seqno(), ranges));
    let worked = worker
        .work(&mut cursor)
        .and_then(|()| cursor.advance(ranges, Mode::Deltas));
    let mut run = cursor.run;
    match worked.and_then(|()| run.state.check(&end.evidence)) {
        Err(_) if run.met_false_copy => return Err(Stopped::FalseCopy),
        // Only the replay in order can say whether a transaction or a hint is at fault.
        Err(Error::Diverged { .. }) => return Ok(None),
        worked => worked?,
    }
    if !joins(&worker.status.done, end.evidence.state) {
        tracing::warn!("the ranges of the divided replay do not meet; replaying in order");
        return Ok(None);
    }
    let mut replayed = replay(
        ledger,
        (run.state.into_state(), end.manifest),
        Mode::Full,
        progress,
    )?;
    replayed.crossed.join(run.crossed);
    Ok(Some(replayed))
}

/// Whether the ranges lead without a break from the empty state to `end`.
fn joins(done: &BTreeMap<u32, (Hash, Hash)>, end: Hash) -> bool {
    let follow = |reached: Hash, (start, end): &(Hash, Hash)| (reached == *start).then_some(*end);
    done.values().try_fold(State::empty().digest(), follow) == Some(end)
}

struct Worker<'a> {
    workers: &'a dyn Workers,
    progress: &'a Progress,
    status: ReplayStatus,
    /// The claims, by rank and range, that are no longer waited for.
    passed_over: BTreeSet<(u32, u32)>,
    /// The longest that this worker has taken over a range.
    longest: Duration,
}

impl Worker<'_> {
    /// Returns once every range is done, by whomever.
    fn work(&mut self, cursor: &mut Cursor<'_>) -> Result<(), Error> {
        let mut from = self.workers.rank();
        while let Some(range) = self.claim(from)? {
            let began = Instant::now();
            cursor.advance(range, Mode::Deltas)?;
            from = range;
            // Of two that took the same range at once, the later in rank gives way.
            let (claims, rank) = (self.hear(), self.workers.rank());
            let is_taken = |claim: &(u32, u32)| claim.1 == range && claim.0 < rank;
            if claims.iter().any(is_taken) || self.status.done.contains_key(&range) {
                continue;
            }
            let start = cursor.run.state.digest();
            cursor.advance(range + 1, Mode::Full)?;
            self.status
                .done
                .insert(range, (start, cursor.run.state.digest()));
            self.longest = self.longest.max(began.elapsed());
        }
        Ok(())
    }

    /// Takes the first free range from `from` on, since going back means starting from nothing.
    fn claim(&mut self, from: u32) -> Result<Option<u32>, Error> {
        let (ranges, mut waiting_since) = (self.status.job.1, Instant::now());
        loop {
            self.progress.advance(0)?;
            let claims = self.hear();
            let is_free = |range: &u32| {
                !self.status.done.contains_key(range) && claims.iter().all(|it| it.1 != *range)
            };
            let free = (from..ranges).chain(0..from.min(ranges)).find(is_free);
            self.status.working_on = free;
            self.workers.publish(&self.status);
            if free.is_some() || self.status.done.len() == ranges as usize {
                return Ok(free);
            }
            if waiting_since.elapsed() > SHORTEST_WAIT.max(self.longest * WAITS) {
                self.passed_over.extend(claims);
                waiting_since = Instant::now();
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Learns what the others have done, and gives their claims that count.
    fn hear(&mut self) -> Vec<(u32, u32)> {
        let (job, mut claims) = (self.status.job, Vec::new());
        for (rank, other) in self
            .workers
            .others()
            .into_iter()
            .filter(|it| it.1.job == job)
        {
            for (range, digests) in other.done.into_iter().filter(|it| it.0 < job.1) {
                self.status.done.entry(range).or_insert(digests);
            }
            claims.extend(other.working_on.map(|range| (rank, range)));
        }
        claims.retain(|claim| !self.passed_over.contains(claim));
        claims
    }
}

/// A worker that fails gives its range back.
impl Drop for Worker<'_> {
    fn drop(&mut self) {
        self.status.working_on = None;
        self.workers.publish(&self.status);
    }
}

type Segments<'a> = Peekable<Box<dyn Iterator<Item = Result<Recorded, Error>> + 'a>>;

/// A state on its way through the ledger. A segment belongs to the range in which it ends.
struct Cursor<'a> {
    ledger: &'a AnchoredLedger,
    /// Where the last range ends, and how many there are.
    plan: (Seqno, u32),
    run: Run<'a>,
    /// The range at whose start the state stands.
    at: u32,
    ahead: Segments<'a>,
}

impl<'a> Cursor<'a> {
    fn new(ledger: &'a AnchoredLedger, progress: &'a Progress, plan: (Seqno, u32)) -> Self {
        Cursor {
            ledger,
            plan,
            run: Run::new(&ledger.reader, State::empty(), Mode::Deltas, progress),
            at: 0,
            ahead: Self::all(ledger),
        }
    }

    fn all(ledger: &'a AnchoredLedger) -> Segments<'a> {
        (Box::new(ledger.segments_after(Seqno(0))) as Box<dyn Iterator<Item = _>>).peekable()
    }

    /// Moves to the start of `range`.
    fn advance(&mut self, range: u32, mode: Mode) -> Result<(), Error> {
        if range < self.at {
            self.run.rewind();
            self.ahead = Self::all(self.ledger);
        }
        let (end, ranges) = self.plan;
        let until = Seqno((u128::from(end.0) * u128::from(range) / u128::from(ranges)) as u64);
        let is_due =
            |next: &Result<Recorded, _>| !next.as_ref().is_ok_and(|it| it.segment.last() > until);
        (self.at, self.run.mode) = (range, mode);
        let due = std::iter::from_fn(|| self.ahead.next_if(is_due));
        in_batches(due, |batch| self.run.cross(batch))
    }
}
