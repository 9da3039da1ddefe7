//! How workers share ranges out among themselves. Nobody is in charge.
//!
//! They start far apart, since neighbouring segments lie on the same servers of an archive, and each
//! goes straight on for as long as the next range is free. Claims and clocks only avoid doing a range
//! twice, which is harmless.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use kedge_trust::Hash;

use super::cursor::Cursor;
use super::{ReplayStatus, Workers};
use crate::Error;
use crate::progress::Progress;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A claim is passed over once a worker has waited this many times its own longest range for it.
const WAITS: u32 = 4;
const SHORTEST_WAIT: Duration = Duration::from_secs(2);

/// Is given the digest at the end of each range, and says whether to go on with the next.
pub(crate) type GoOn<'a> = &'a mut dyn FnMut(Hash) -> bool;

pub(crate) struct Worker<'a> {
    workers: &'a dyn Workers,
    progress: &'a Progress,
    pub(super) status: ReplayStatus,
    /// The claims, by rank and range, that are no longer waited for.
    passed_over: BTreeSet<(u32, u32)>,
    /// The longest that this worker has taken over a range.
    longest: Duration,
    passes_over: bool,
}

impl<'a> Worker<'a> {
    /// `job` is the root at the end of the last range, and the number of ranges.
    pub fn new(workers: &'a dyn Workers, job: (Hash, u32), progress: &'a Progress) -> Self {
        Worker {
            workers,
            progress,
            status: ReplayStatus {
                job,
                working_on: None,
                tally: None,
                done: BTreeMap::new(),
            },
            passed_over: BTreeSet::new(),
            longest: Duration::ZERO,
            passes_over: true,
        }
    }

    /// Waits for the others' ranges however long they take. Threads that took over each other's would
    /// gain nothing, and all hold the same long segment in memory.
    pub fn patient(mut self) -> Self {
        self.passes_over = false;
        self
    }

    /// Whether the ranges lead without a break from the digest `start` to `end`.
    pub fn joins(&self, start: Hash, end: Hash) -> bool {
        let follow = |reached, (start, end): &(Hash, Hash)| (reached == *start).then_some(*end);
        self.status.done.values().try_fold(start, follow) == Some(end)
    }

    /// Returns once every range is done, by whomever. `execute` takes the cursor through range after
    /// range, up to the one that it is given.
    pub fn work<'c>(
        &mut self,
        cursor: &mut Cursor<'c>,
        execute: impl Fn(&mut Cursor<'c>, u32, GoOn) -> Result<(), Error>,
    ) -> Result<(), Error> {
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
            execute(cursor, limit.unwrap_or(ranges), &mut |end| {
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
            if self.passes_over && waiting_since.elapsed() > patience(self.longest) {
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

/// How long another is waited for, by one who took `own` over as much.
pub(super) fn patience(own: Duration) -> Duration {
    SHORTEST_WAIT.max(own * WAITS)
}
