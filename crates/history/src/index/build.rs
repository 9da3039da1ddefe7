//! The worker that makes the index: first the run that is growing, then whatever is missing of the
//! rest, newest first.
//!
//! It lists nothing. A node whose file verifies stands for all below it, until a reader misses one.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kedge_books::TILE;
use kedge_store::{Disk, ThrottledDisk};
use kedge_trust::Seqno;

use super::file::{BUCKETS, NodeFile};
use super::spill::Limits;
use super::{LEVELS, Node, Posting, Recent, Shared, Upload, memo, seqnos_of, tile_of};
use crate::{Error, History, Pace, Worker};

/// The tiles that are read at a time.
const STRETCH: u64 = 32;
/// A replica that has just started has better things to do, unless a reader is waiting.
const FIRST_DELAY: Duration = Duration::from_secs(10);
/// How long to leave a part of the ledger that could not be read, or a disk that took no file.
const RETRY_GAP: Duration = Duration::from_secs(30);
/// The least time between two memos, which can have a few megabytes.
const MEMO_GAP: Duration = Duration::from_secs(1);
/// What the budget must have for each run's file that is kept: eight times the largest.
const BUDGET_PER_RUN: u64 = 24 << 20;

pub(super) struct Builder {
    shared: Arc<Shared>,
    disk: ThrottledDisk,
    kept_runs: u64,
    budget: Option<u64>,
    upload: Option<Upload>,
    /// When its files are next counted, unless none has been written since.
    spill_after: Option<Duration>,
    /// Runs before this one keep no files.
    oldest_kept: u64,
    /// The last is next.
    tasks: Vec<Task>,
    /// The tile from which passes cover the ledger, once the first has begun.
    first_tile: Option<u64>,
    /// The tiles that the last pass covered. `None` if another is due.
    passed: Option<Range<u64>>,
    follow_after: Duration,
    pass_after: Duration,
    /// Only under a budget.
    memo: Option<MemoState>,
}

#[derive(Default)]
struct MemoState {
    /// `None` until the one on the disk has been looked at.
    saved: Option<memo::Extent>,
    save_after: Duration,
}

/// Sees to it that one bucket of a node verifies, by making the node if it does not.
#[derive(Clone, Copy)]
struct Task {
    node: Node,
    bucket: usize,
    /// How often its children have had their turn.
    rounds: usize,
}

enum Failure {
    /// That bucket of a child does not verify.
    Child(Node, usize),
    Read(Error),
    Write(io::Error),
}

impl Worker for Builder {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        self.load_memo(history);
        let is_wanted = self.shared.is_wanted.load(Ordering::Relaxed);
        let is_early = now < FIRST_DELAY && !is_wanted;
        // What is in hand would otherwise have to be read.
        let has_in_hand = history.in_memory(history.sealed_top().seqno()).is_some();
        if now >= self.follow_after && (!is_early || has_in_hand) {
            match self.follow(history) {
                Ok(true) => return Pace::Hurry,
                Ok(false) => {}
                Err(failure @ Failure::Write(_)) => self.put_off(failure, now),
                Err(failure) => self.follow_after = failure.retry_time(now),
            }
        }
        self.save_memo(history, now);
        if is_early {
            return Pace::Idle;
        }
        if self.tasks.is_empty() && now >= self.pass_after {
            self.begin_pass(history);
        }
        if self.spill(history, now) {
            return if is_wanted { Pace::Hurry } else { Pace::Yield };
        }
        let Some(task) = self.tasks.pop() else {
            let is_whole = self.passed.as_ref().is_some_and(|tiles| tiles.start == 0);
            self.shared.is_wanted.store(false, Ordering::Relaxed);
            self.shared.is_complete.store(is_whole, Ordering::Relaxed);
            return Pace::Idle;
        };
        // A pass over a long ledger takes hours, so its files are counted after each merge too.
        if self.tasks.is_empty() || task.rounds > 0 {
            self.spill_after.get_or_insert(now);
        }
        if let Err(failure) = self.attempt(history, task) {
            // Those that wait for it would only fail in turn.
            let shape = self.shared.shape;
            let first = shape.tiles(task.node).start;
            self.tasks
                .retain(|above| !shape.tiles(above.node).contains(&first));
            self.put_off(failure, now);
        }
        if is_wanted { Pace::Hurry } else { Pace::Yield }
    }
}

impl Builder {
    pub fn new(
        shared: Arc<Shared>,
        disk: Arc<dyn Disk>,
        disk_budget: Option<u64>,
        upload: Option<Upload>,
    ) -> Self {
        Self {
            shared,
            disk: ThrottledDisk(disk),
            kept_runs: disk_budget.map_or(u64::MAX, |bytes| bytes / BUDGET_PER_RUN),
            budget: disk_budget,
            upload,
            spill_after: Some(Duration::ZERO),
            oldest_kept: 0,
            tasks: Vec::new(),
            first_tile: None,
            passed: None,
            follow_after: Duration::ZERO,
            pass_after: Duration::ZERO,
            memo: disk_budget.map(|_| MemoState::default()),
        }
    }

    /// Holds the files to the budget, and says whether that was due.
    fn spill(&mut self, history: &History, now: Duration) -> bool {
        let Some((budget, _)) = self.budget.zip(self.spill_after.take_if(|at| now >= *at)) else {
            return false;
        };
        let limits = Limits {
            budget,
            oldest_kept: self.oldest_kept,
            unmade: self.tasks.iter().map(|task| task.node).collect(),
        };
        self.spill_after =
            match (self.shared).spill(history, &self.disk, &limits, self.upload.as_ref()) {
                Ok(has_moved) => has_moved.then_some(now),
                Err(cause) => {
                    tracing::debug!("the index stays on this disk for now: {cause}");
                    Some(now + RETRY_GAP)
                }
            };
        true
    }

    /// At the first step only.
    fn load_memo(&mut self, history: &History) {
        if let Some(state) = self.memo.as_mut().filter(|it| it.saved.is_none()) {
            let top = memo::load(&self.shared, history, &self.disk);
            let top = top.unwrap_or(history.sealed_top().seqno());
            state.saved = Some(memo::extent(&self.shared, top));
        }
    }

    fn save_memo(&mut self, history: &History, now: Duration) {
        let (shared, Some(state)) = (&*self.shared, &mut self.memo) else {
            return;
        };
        let top = history.sealed_top().seqno();
        let present = Some(memo::extent(shared, top));
        if present == state.saved || top.0 < TILE || now < state.save_after {
            return;
        }
        match memo::save(shared, history, &self.disk) {
            Ok(()) => (state.saved, state.save_after) = (present, now + MEMO_GAP),
            Err(cause) => {
                tracing::warn!("the index's memo cannot be written: {cause}");
                state.save_after = now + RETRY_GAP;
            }
        }
    }

    /// Leaves the pass for a while. A disk that refused one file would refuse the rest too, each
    /// after a run of the ledger had been read for it.
    fn put_off(&mut self, failure: Failure, now: Duration) {
        if let Failure::Write(error) = &failure {
            self.tasks.clear();
            *self.shared.write_failure.lock() = Some(error.to_string());
        }
        (self.passed, self.pass_after) = (None, failure.retry_time(now));
    }

    /// Takes whole stretches into the growing run, and writes it at its end. Gives whether it did.
    fn follow(&self, history: &History) -> Result<bool, Failure> {
        let (shared, whole) = (&*self.shared, history.seqno().0 / TILE);
        let (shape, mut covered) = (shared.shape, shared.recent.read().tiles.clone());
        let (mut run, newest) = (shape.node_over(covered.start, 0), shape.node_over(whole, 0));
        let begin_at = |tile| {
            let (tiles, postings) = (tile..tile, Vec::new());
            *shared.recent.write() = Recent { tiles, postings };
        };
        let is_in_memory = history.in_memory(Seqno(covered.end * TILE + 1)).is_some();
        if run < newest
            && !is_in_memory
            && (covered.is_empty() || run.position + 1 < newest.position)
        {
            run = newest;
            covered = shape.tiles(run).start..shape.tiles(run).start;
            begin_at(covered.start);
        }
        let run_end = shape.tiles(run).end;
        while covered.end < run_end {
            history.vetted().let_go(Seqno(covered.end * TILE));
            let mut next = covered.end..run_end.min(covered.end + STRETCH);
            // A budget may drop what is sealed before its stretch is whole.
            if self.memo.is_some() && covered.end < history.sealed_top().seqno().0 / TILE {
                next.end = next.end.min(whole);
            }
            if next.end > whole {
                return Ok(false);
            }
            let found = self.read(history, covered.start, next.clone())?;
            let mut recent = shared.recent.write();
            recent.postings.extend(found);
            (recent.tiles.end, covered.end) = (next.end, next.end);
        }
        let postings = shared.recent.read().postings.clone();
        let written = self.write_run(history, run, postings);
        begin_at(run_end);
        written.map(|()| true)
    }

    /// The postings of `tiles`, in the run that starts with the tile `first`.
    fn read(
        &self,
        history: &History,
        first: u64,
        tiles: Range<u64>,
    ) -> Result<Vec<Posting>, Error> {
        let (mut postings, mut scratch) = (Vec::new(), Vec::new());
        history.select(seqnos_of(tiles), |seqno, leaf| {
            let tile = (tile_of(seqno) - first) as u16;
            self.shared
                .each_key(leaf, &mut scratch, |key| postings.push((key, tile)));
            false
        })?;
        Ok(postings)
    }

    fn write_run(
        &self,
        history: &History,
        run: Node,
        postings: Vec<Posting>,
    ) -> Result<(), Failure> {
        let room = postings.len() / BUCKETS * 5 / 4;
        let mut buckets = Vec::from_iter((0..BUCKETS).map(|_| Vec::with_capacity(room)));
        for posting in postings {
            buckets[posting.0.bucket()].push(posting);
        }
        let of_bucket = |bucket: usize| Ok(std::mem::take(&mut buckets[bucket]));
        NodeFile::write::<Failure>(&self.shared, history, &self.disk, run, of_bucket)?;
        *self.shared.write_failure.lock() = None;
        Ok(())
    }

    /// Takes on the nodes that readers missed and, if the ledger has grown, those that cover it.
    fn begin_pass(&mut self, history: &History) {
        let shape = self.shared.shape;
        let runs = shape.node_over(history.seqno().0 / TILE, 0).position;
        // A run's file is needed until its parent is made.
        let oldest_kept = runs.saturating_sub(self.kept_runs.max(2 << shape.fan_bits));
        self.oldest_kept = oldest_kept;
        let end = runs << shape.run_bits;
        let Shared {
            is_wanted,
            is_at_hand,
            ..
        } = &*self.shared;
        if is_wanted.load(Ordering::Relaxed) || is_at_hand.load(Ordering::Relaxed) {
            self.first_tile = Some(0);
        }
        let mut tile = *self.first_tile.get_or_insert(end);
        if self.passed.replace(tile..end) != Some(tile..end) {
            while tile < end {
                let mut nodes = (0..LEVELS).rev().map(|level| shape.node_over(tile, level));
                let largest = nodes
                    .find(|node| shape.tiles(*node).start == tile && shape.tiles(*node).end <= end);
                let node = largest.expect("the run at least is whole");
                self.tasks.push(Task::new(node, BUCKETS - 1));
                tile = shape.tiles(node).end;
            }
        }
        let missed = std::mem::take(&mut *self.shared.missed.lock()).into_iter();
        let missed = missed.filter(|(node, _)| node.level > 0 || node.position >= oldest_kept);
        self.tasks
            .extend(missed.map(|(node, bucket)| Task::new(node, bucket)));
    }

    fn attempt(&mut self, history: &History, task: Task) -> Result<(), Failure> {
        let (Task { node, bucket, .. }, shape) = (task, self.shared.shape);
        let file = NodeFile::open(&self.shared, history, node);
        if file.is_some_and(|file| file.postings(bucket).is_some()) {
            return Ok(());
        }
        if node.level == 0 {
            let (tiles, mut postings) = (shape.tiles(node), Vec::new());
            for start in tiles.clone().step_by(STRETCH as usize) {
                let stretch = start..tiles.end.min(start + STRETCH);
                postings.extend(self.read(history, tiles.start, stretch)?);
            }
            return self.write_run(history, node, postings);
        }
        let wanted = match (task.rounds > 0).then(|| self.merge(history, node)) {
            None => Vec::from_iter(
                shape
                    .children(node)
                    .map(|child| Task::new(child, BUCKETS - 1)),
            ),
            // Each child is made again at most once, so this ends even on a disk that keeps nothing.
            Some(Err(Failure::Child(child, bucket))) if task.rounds <= 1 << shape.fan_bits => {
                vec![Task::new(child, bucket)]
            }
            Some(merged) => return merged,
        };
        let rounds = task.rounds + 1;
        self.tasks.push(Task { rounds, ..task });
        self.tasks.extend(wanted);
        Ok(())
    }

    fn merge(&self, history: &History, node: Node) -> Result<(), Failure> {
        let shared = &*self.shared;
        let open = |child| {
            Ok((
                child,
                NodeFile::open(shared, history, child).ok_or(Failure::Child(child, 0))?,
            ))
        };
        let children: Vec<_> = shared
            .shape
            .children(node)
            .map(open)
            .collect::<Result<_, Failure>>()?;
        NodeFile::write(shared, history, &self.disk, node, |bucket| {
            let mut merged = Vec::new();
            for (number, (child, file)) in (0..).zip(&children) {
                let postings = file.postings(bucket);
                let mut postings = postings.ok_or(Failure::Child(*child, bucket))?;
                postings.retain(|(key, _)| node.level < key.levels());
                postings.dedup_by_key(|(key, _)| *key);
                merged.extend(postings.into_iter().map(|(key, _)| (key, number)));
            }
            Ok::<_, Failure>(merged)
        })?;
        *shared.write_failure.lock() = None;
        Ok(())
    }
}

impl Task {
    fn new(node: Node, bucket: usize) -> Self {
        Self {
            node,
            bucket,
            rounds: 0,
        }
    }
}

impl Failure {
    fn retry_time(self, now: Duration) -> Duration {
        match self {
            Self::Child(child, _) => tracing::warn!("{} does not read back", child.name()),
            Self::Read(cause) => tracing::debug!("the index of accounts must wait: {cause}"),
            Self::Write(cause) => {
                tracing::warn!("the index of accounts cannot be written: {cause}")
            }
        }
        now + RETRY_GAP
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Write(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Read(error)
    }
}
