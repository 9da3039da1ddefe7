//! A full replay, divided among replicas by ranges of segments.
//!
//! A worker reaches the start of a range by deltas, which are only a hint, executes the range, and
//! tells the others the state's digest at both ends. If the first range starts at the empty state
//! and each starts where the one before ended, then every transaction has been executed from the
//! state that executing those before it gives. If not, the replay is made again in order.
//!
//! Workers start far apart, since neighbouring segments lie on the same servers of an archive, and
//! each goes straight on for as long as the next range is free. Nobody is in charge.
//! Claims and clocks only avoid doing a range twice, which is harmless.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::thread;
use std::time::{Duration, Instant};

use kedge_books::State;
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::anchored::{AnchoredLedger, Recorded};
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, Run, read_ahead, replay};
use crate::replayed::{Replayed, Stopped};

/// So many summaries are held at a time.
const BATCH: usize = 1024;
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

    /// How many they are.
    fn count(&self) -> u32;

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
        .and_then(|()| cursor.skip_to(ranges));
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
        let (rank, ranges) = (self.workers.rank(), self.status.job.1);
        let mut from = rank * ranges / self.workers.count();
        while let Some(range) = self.claim(from)? {
            let mut began = Instant::now();
            cursor.skip_to(range)?;
            from = range;
            // Of two that took the same range at once, the later in rank gives way.
            let claims = self.hear();
            let is_taken = |claim: &(u32, u32)| claim.1 == range && claim.0 < rank;
            if claims.iter().any(is_taken) || self.status.done.contains_key(&range) {
                continue;
            }
            let limit = (range + 1..ranges).find(|later| !self.is_free(*later, &claims));
            let mut start = cursor.run.state.digest();
            cursor.execute(limit.unwrap_or(ranges), |end| {
                self.status
                    .done
                    .insert(from, (std::mem::replace(&mut start, end), end));
                self.longest = self.longest.max(began.elapsed());
                (began, from) = (Instant::now(), from + 1);
                let claims = self.hear();
                self.status.working_on = Some(from).filter(|next| self.is_free(*next, &claims));
                self.workers.publish(&self.status);
                self.status.working_on.is_some()
            })?;
        }
        Ok(())
    }

    fn is_free(&self, range: u32, claims: &[(u32, u32)]) -> bool {
        let ReplayStatus { job, done, .. } = &self.status;
        range < job.1 && !done.contains_key(&range) && claims.iter().all(|it| it.1 != range)
    }

    /// Takes `from`, or else the longest free run: its second half, if another is about to enter
    /// it. Later runs come first, since going back means starting from nothing.
    fn claim(&mut self, from: u32) -> Result<Option<u32>, Error> {
        let (ranges, mut waiting_since) = (self.status.job.1, Instant::now());
        loop {
            self.progress.advance(0)?;
            let claims = self.hear();
            let free: Vec<u32> = (0..ranges)
                .filter(|it| self.is_free(*it, &claims))
                .collect();
            let runs = free.chunk_by(|a, b| a + 1 == *b);
            let best = runs.max_by_key(|run| (run[0] >= from, run.len()));
            let follows_a_claim = |run: &[u32]| claims.iter().any(|it| it.1 + 1 == run[0]);
            let middle = best.map(|run| {
                run[if follows_a_claim(run) {
                    run.len() / 2
                } else {
                    0
                }]
            });
            let chosen = free.contains(&from).then_some(from).or(middle);
            self.status.working_on = chosen;
            self.workers.publish(&self.status);
            if chosen.is_some() || self.status.done.len() == ranges as usize {
                return Ok(chosen);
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

/// A state on its way through the ledger. A segment belongs to the range in which it ends.
struct Cursor<'a> {
    ledger: &'a AnchoredLedger,
    /// Where the last range ends, and how many there are.
    plan: (Seqno, u32),
    run: Run<'a>,
    /// The range in which the state stands.
    at: u32,
    /// The next segments, and those after them.
    next: VecDeque<Recorded>,
    later: Box<dyn Iterator<Item = Result<Recorded, Error>> + 'a>,
}

impl<'a> Cursor<'a> {
    fn new(ledger: &'a AnchoredLedger, progress: &'a Progress, plan: (Seqno, u32)) -> Self {
        Cursor {
            ledger,
            plan,
            run: Run::new(&ledger.reader, State::empty(), Mode::Deltas, progress),
            at: 0,
            next: VecDeque::new(),
            later: Box::new(ledger.segments_after(Seqno(0))),
        }
    }

    /// Many of the next segments before `range`, or none if there are no more.
    fn take_before(&mut self, range: u32) -> Result<Vec<Recorded>, Error> {
        let is_due = |next: &Recorded| next.segment.last() <= start_of(self.plan, range);
        while self.next.len() < BATCH
            && self.next.back().is_none_or(is_due)
            && let Some(next) = self.later.next()
        {
            self.next.push_back(next?);
        }
        let due = self.next.partition_point(is_due);
        Ok(self.next.drain(..due).collect())
    }

    /// Moves to the start of `range` by deltas.
    fn skip_to(&mut self, range: u32) -> Result<(), Error> {
        if range < self.at {
            self.run.rewind();
            self.next.clear();
            self.later = Box::new(self.ledger.segments_after(Seqno(0)));
        }
        self.at = range;
        loop {
            match self.take_before(range)?.as_slice() {
                [] => return Ok(()),
                batch => self.run.cross(batch)?,
            }
        }
    }

    /// Executes range after range before `limit`, with no pause in reading. `go_on` is given the
    /// digest at the end of each.
    fn execute(&mut self, limit: u32, mut go_on: impl FnMut(Hash) -> bool) -> Result<(), Error> {
        let (reader, plan) = (&self.ledger.reader, self.plan);
        let mut ends_before = |cursor: &mut Self, seqno: Seqno| {
            while start_of(plan, cursor.at + 1) < seqno {
                cursor.at += 1;
                if !go_on(cursor.run.state.digest()) || cursor.at == limit {
                    return true;
                }
            }
            false
        };
        loop {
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
                batch
                    .drain(executed..)
                    .rev()
                    .for_each(|left| self.next.push_front(left));
                return Ok(());
            }
        }
    }
}

fn start_of((end, ranges): (Seqno, u32), range: u32) -> Seqno {
    Seqno((u128::from(end.0) * u128::from(range) / u128::from(ranges)) as u64)
}
