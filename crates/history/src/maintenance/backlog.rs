//! Turns a set of seqnos that need work into batches of proved segments, and puts off what fails.
//!
//! One walk serves a whole run of seqnos, so a job over `n` segments reads about `n` summaries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use kedge_reader::{ProvenSegment, Reader, Walk};
use kedge_store::{Entry, Index};
use kedge_trust::{Evidence, Seqno, leaf};

use crate::seqnos::Seqnos;
use crate::{Error, History};

/// Evidence lies in one of this many segments after its own.
const EVIDENCE_LAG: usize = 16;
const FIRST_WAIT: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A step's work counts only once it ends, and more urgent jobs wait for that. So when little of a
/// link is left, it takes on only what it can do in this time, or so many bytes.
const STEP_TIME: Duration = Duration::from_secs(5);
const SHORT_STEP_BYTES: u64 = 128 << 20;

/// A segment to work on.
pub(crate) struct Wanted {
    pub segment: ProvenSegment,
    /// What the ledger says of its cut, unless that is not recorded yet, or out of reach.
    pub evidence: Option<Evidence>,
}

impl Wanted {
    pub fn seqnos(&self) -> RangeInclusive<Seqno> {
        self.segment.first()..=self.segment.last()
    }
}

/// The most that one step takes on. It takes one segment however large.
#[derive(Clone, Copy)]
pub(super) struct Batch {
    pub segments: usize,
    pub bytes: u64,
}

/// One job's place in its seqnos.
#[derive(Default)]
pub(super) struct Backlog {
    walk: Option<Walk>,
    /// The place among the replicas for which the walk was begun.
    share: (usize, usize),
    /// The next few of the walk.
    ahead: VecDeque<ProvenSegment>,
    /// What has failed and is still wanted, and the part of that which is not to be tried just now.
    pub failed: Seqnos,
    put_off: Seqnos,
    /// The part of that which could not even be proved.
    gaps: Seqnos,
    /// The part that has failed at a later try too, and why. A first failure often means only that
    /// a source had yet to answer.
    pub lasting: Seqnos,
    pub problem: Option<String>,
    /// The waits before further tries, once one has been made.
    waits: Option<ExponentialBackoff>,
    retry_at: Option<Duration>,
    /// When the last batch was taken, and its size.
    last_batch: (Duration, u64),
}

impl Backlog {
    /// The next segments that hold any of `wanted`, or `None` if there is nothing to do for now.
    ///
    /// Replicas that share a job keep out of each other's way. Each begins at part `place` of `parts`,
    /// and goes on until it meets what is done. Then it goes to the middle of its part of the rest,
    /// since another is likely to be at work at the start.
    pub fn next(
        &mut self,
        (history, reader): (&History, &Reader),
        wanted: &Seqnos,
        (place, parts): (usize, usize),
        batch: Batch,
        now: Duration,
    ) -> Option<Vec<Wanted>> {
        let wanted = self.due(wanted, now)?;
        let is_wanted = |next: &ProvenSegment| wanted.meets(next.first()..=next.last());
        let is_same_share = std::mem::replace(&mut self.share, (place, parts)) == (place, parts);
        if !is_same_share || !self.ahead.front().is_some_and(is_wanted) {
            let is_helping = is_same_share && self.walk.is_some() && parts > 1;
            let part = wanted.share(2 * place + usize::from(is_helping), 2 * parts);
            let first = *part.runs().chain(wanted.runs()).next()?.start();
            let run = wanted.runs().find(|run| run.contains(&first))?;
            self.begin(history, reader, first..=*run.end());
        }
        self.read_ahead(batch.segments + EVIDENCE_LAG);
        let (mut taken, mut bytes) = (Vec::new(), 0);
        let (then, size) = self.last_batch;
        let feasible = (size as f64 * STEP_TIME.div_duration_f64(now.saturating_sub(then))) as u64;
        let mut own_part = wanted.count().div_ceil(parts as u64);
        while taken.len() < batch.segments
            && (parts == 1 || own_part > 0)
            && bytes < batch.bytes.min(feasible.max(SHORT_STEP_BYTES))
            && let Some(segment) = self.ahead.pop_front_if(|next| is_wanted(next))
        {
            bytes += segment.length();
            own_part = own_part.saturating_sub(segment.last().0 - segment.start().seqno().0);
            taken.push(segment);
        }
        self.last_batch = (now, bytes);
        Some(with_evidence(history, reader, taken, &self.ahead))
    }

    /// What is left of `wanted` without the failures that are still resting.
    fn due(&mut self, wanted: &Seqnos, now: Duration) -> Option<Seqnos> {
        self.failed = std::mem::take(&mut self.failed) & wanted;
        self.lasting = std::mem::take(&mut self.lasting) & wanted;
        if self.failed.is_empty() {
            (self.problem, self.waits, self.retry_at) = (None, None, None);
            (self.put_off, self.gaps) = Default::default();
        }
        let due = wanted.clone() - &self.put_off;
        if !due.is_empty() {
            return Some(due);
        }
        (self.walk, self.ahead) = (None, VecDeque::new());
        if wanted.is_empty() {
            return None;
        }
        let mut wait = || self.waits.as_mut().map_or(Some(FIRST_WAIT), Iterator::next);
        self.retry_at = self.retry_at.or_else(|| Some(now + wait()?));
        if Some(now) < self.retry_at {
            return None;
        }
        self.waits.get_or_insert_with(|| {
            let waits = ExponentialBuilder::new()
                .with_min_delay(FIRST_WAIT)
                .with_max_delay(LONGEST_WAIT);
            waits.without_max_times().build()
        });
        (self.retry_at, self.put_off, self.gaps) = Default::default();
        Some(wanted.clone())
    }

    fn begin(&mut self, history: &History, reader: &Reader, run: RangeInclusive<Seqno>) {
        let top = history.sealed_top();
        // If the way to the run's end is blocked, the walk finds what lies around the gap.
        let tree = reader.tree_at(&top, *run.end()).unwrap_or(top);
        self.walk = Some(reader.walk(&tree, Seqno(run.start().0 - 1)));
        self.ahead.clear();
    }

    fn read_ahead(&mut self, count: usize) {
        while self.ahead.len() < count
            && let Some(next) = self.walk.as_mut().and_then(Walk::next)
        {
            match next {
                Ok(segment) => self.ahead.push_back(segment),
                Err(gap) => {
                    self.gaps.insert(gap.first..=gap.last);
                    self.put_off(gap.first..=gap.last, &gap.error);
                }
            }
        }
    }

    /// What could not be proved even at a later try. One failed read can leave a gap of any size.
    pub fn lasting_gaps(&self) -> Seqnos {
        self.gaps.clone() & &self.lasting
    }

    /// Takes the failures so far for first ones.
    pub fn excuse(&mut self) {
        (self.lasting, self.problem, self.waits) = Default::default();
    }

    /// Leaves `seqnos` until all else is done, and then for longer each time.
    pub fn put_off(&mut self, seqnos: RangeInclusive<Seqno>, error: &Error) {
        self.put_off.insert(seqnos.clone());
        self.failed.insert(seqnos.clone());
        if self.waits.is_some() || matches!(error, Error::Storage { .. }) {
            self.lasting.insert(seqnos);
            self.problem = Some(error.to_string());
        }
    }
}

/// Finds the evidence for `segments`, which are in order: in them, in `later` ones, or after those.
pub(crate) fn with_evidence<'a>(
    history: &History,
    reader: &Reader,
    segments: Vec<ProvenSegment>,
    later: impl IntoIterator<Item = &'a ProvenSegment>,
) -> Vec<Wanted> {
    let Some(last) = segments.last().map(ProvenSegment::last) else {
        return Vec::new();
    };
    let by_cut = |evidence: Evidence| (evidence.seqno, evidence);
    let own = segments.iter().flat_map(ProvenSegment::evidence);
    let mut found: BTreeMap<_, _> = own.map(by_cut).collect();
    let (top, mut later, mut reached) = (history.sealed_top(), later.into_iter(), last);
    for _ in 0..EVIDENCE_LAG {
        if found.contains_key(&last) {
            break;
        }
        if reached >= top.seqno() {
            found.extend(unsealed_evidence(history, last).map(by_cut));
            break;
        }
        let next = later.next().cloned();
        let Some(next) = next.or_else(|| reader.segment(&top, reached.next()).ok()) else {
            break;
        };
        found.extend(next.evidence().into_iter().map(by_cut));
        reached = next.last();
    }
    let wanted = |segment: ProvenSegment| Wanted {
        evidence: found.remove(&segment.last()),
        segment,
    };
    segments.into_iter().map(wanted).collect()
}

/// The evidence records in the open segment, as far as the one for the cut at `last`.
fn unsealed_evidence(history: &History, last: Seqno) -> impl Iterator<Item = Evidence> {
    let blocks = history
        .open()
        .entries_from(Index(0))
        .filter_map(Entry::block);
    let mut is_found = false;
    (blocks.flat_map(|block| block.records()))
        .filter(|record| leaf::kind(record) == Some(leaf::Kind::Evidence))
        .filter_map(|record| Evidence::decode(leaf::body(record)).ok())
        .take_while(move |evidence| !std::mem::replace(&mut is_found, evidence.seqno == last))
}
