//! Looks after sealed history in the background, one segment at a time.
//!
//! The custodian first *surveys*: it follows summaries back from the committed root, so it knows
//! which files are the ledger's and never touches another. Then, most urgent first, it fills in
//! segments that neither the disk nor the archive holds, copies segments to the archive, drops
//! local copies past the disk budget, and scrubs.
//!
//! Invariants:
//! - Only bytes that were checked whole are written, to the disk or to the archive.
//! - A local copy is dropped only under a budget, and only just after the archive's copy was read
//!   back and found to be the same bytes. Those that the newest snapshot needs always stay.
//! - No failure stops it. The job is put off, reported in [`Custody::problem`] and tried again.

mod check;
mod jobs;
mod survey;

use kedge_trust::Seqno;

use crate::Error;
use crate::history::{History, Origin};
use survey::{Segment, Survey};

/// A job that failed is tried again after this many idle steps.
const RETRY_STEPS: u64 = 4;
/// Each replica waits this many idle steps longer than the one before to archive a segment, so that
/// normally only one uploads it.
const TURN_STEPS: u64 = 10;

/// A replica's place among those that share an archive, by which they divide its upkeep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// From 0.
    pub rank: usize,
    pub of: usize,
}

impl Share {
    /// The share of a replica that does it all.
    pub const ALL: Share = Share { rank: 0, of: 1 };

    /// How many replicas come before this one for a segment. The order turns with each scrub.
    fn place_for(self, segment: &Segment, scrubs: u64) -> u64 {
        let [a, b, ..] = segment.root.0;
        (u64::from(u16::from_be_bytes([a, b])) + self.rank as u64 + scrubs) % self.of.max(1) as u64
    }
}

/// What one step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It moved about this many bytes, and there may be more to do.
    Worked { bytes: u64 },
    /// There is nothing to do for now. Step again in half a second or so.
    Idle,
}

/// How the history stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Custody {
    /// The disk and the archive hold every sealed segment, and none is known to be damaged.
    pub history_complete: bool,
    /// The sealed segments surveyed so far.
    pub segments: u64,
    /// Those that this scrub has dealt with.
    pub scrubbed: u64,
    pub scrubbing: bool,
    /// Those that are not known to be in the archive, if there is one.
    pub unarchived: u64,
    /// Damaged copies replaced since the start.
    pub repaired: u64,
    /// Why some job is being put off.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug)]
enum Job {
    Fill,
    Upload,
    Drop,
    Scrub,
}

/// One replica's upkeep of its history, for as long as one identity lasts.
pub struct Custodian {
    disk_budget: Option<u64>,
    survey: Survey,
    /// Idle steps so far: the only clock.
    now: u64,
    scrubs: u64,
    repaired: u64,
    has_archive: bool,
    /// The cut of the newest snapshot on the disk.
    snapshot: Seqno,
}

impl Custodian {
    /// With no budget, or no archive, nothing is ever dropped.
    pub fn new(disk_budget: Option<u64>) -> Self {
        Custodian {
            disk_budget,
            survey: Survey::default(),
            now: 0,
            scrubs: 0,
            repaired: 0,
            has_archive: false,
            snapshot: Seqno(0),
        }
    }

    /// Does the most urgent job, which reads or writes one segment at most a few times.
    pub fn step(&mut self, history: &History, share: Share) -> Step {
        self.has_archive = history.library().archive.is_some();
        if let Some(bytes) = self.survey.step(history, self.now) {
            return Step::Worked { bytes };
        }
        self.survey.doubt(&history.library().take_suspects());
        let Some((job, last)) = self.choose(history, share) else {
            self.now += 1;
            return Step::Idle;
        };
        let (now, scrubs) = (self.now, self.scrubs);
        let segment = self
            .survey
            .segments
            .get_mut(&last)
            .expect("it was chosen from these");
        let in_share = share.place_for(segment, scrubs) == 0;
        let mut work = jobs::Work {
            history,
            segment,
            bytes: 0,
            repaired: 0,
        };
        let outcome = match job {
            Job::Fill => work.fill(),
            Job::Upload => work.upload(),
            Job::Drop => work.drop_local(),
            Job::Scrub => work.scrub(in_share),
        };
        self.repaired += work.repaired;
        let bytes = work.bytes;
        segment.setback = outcome
            .err()
            .map(|error| Setback::new(&error, now, segment.setback.as_ref()));
        Step::Worked { bytes }
    }

    fn choose(&mut self, history: &History, share: Share) -> Option<(Job, Seqno)> {
        let over_budget = self.is_over_budget();
        if over_budget && let Ok(snapshots) = kedge_store::snapshot::list(&*history.library().disk)
        {
            self.snapshot = snapshots.last().map_or(Seqno(0), |newest| newest.seqno);
        }
        let ready = || {
            self.survey
                .segments
                .values()
                .filter(|segment| Setback::allows(&segment.setback, self.now))
        };
        let my_turn = |segment: &Segment| {
            self.now >= segment.found_at + TURN_STEPS * share.place_for(segment, self.scrubs)
        };
        let to_upload = |segment: &&Segment| {
            self.has_archive && !segment.archived && segment.local && my_turn(segment)
        };
        let to_drop = |segment: &&Segment| {
            over_budget && segment.local && segment.archived && segment.last < self.snapshot
        };
        let pick = |job, segment: Option<&Segment>| segment.map(|segment| (job, segment.last));
        pick(Job::Fill, ready().rfind(|segment| !segment.is_held()))
            .or_else(|| pick(Job::Scrub, ready().rfind(|segment| segment.doubted)))
            .or_else(|| pick(Job::Upload, ready().find(to_upload)))
            .or_else(|| pick(Job::Drop, ready().find(to_drop)))
            .or_else(|| pick(Job::Scrub, ready().rfind(|segment| !segment.scrubbed)))
    }

    fn is_over_budget(&self) -> bool {
        let local = self
            .survey
            .segments
            .values()
            .filter(|segment| segment.local);
        self.disk_budget
            .is_some_and(|budget| local.map(|segment| segment.length).sum::<u64>() > budget)
    }

    /// Starts another scrub of everything.
    pub fn scrub_again(&mut self, history: &History) {
        self.scrubs += 1;
        history.library().relist(Origin::Disk);
        history.library().relist(Origin::Archive);
        for segment in self.survey.segments.values_mut() {
            segment.scrubbed = false;
            segment.look(history.library());
        }
    }

    pub fn status(&self) -> Custody {
        let segments = || self.survey.segments.values();
        let count =
            |test: fn(&Segment) -> bool| segments().filter(|segment| test(segment)).count() as u64;
        let setback = segments()
            .find_map(|segment| segment.setback.as_ref())
            .or(self.survey.setback.as_ref());
        Custody {
            history_complete: self.survey.is_complete() && segments().all(Segment::is_held),
            segments: count(|_| true),
            scrubbed: count(|segment| segment.scrubbed),
            scrubbing: !self.survey.is_complete() || segments().any(|segment| !segment.scrubbed),
            unarchived: if self.has_archive {
                count(|segment| !segment.archived)
            } else {
                0
            },
            repaired: self.repaired,
            problem: setback.map(|setback| setback.message.clone()),
        }
    }
}

/// Why a job failed, and when to try again.
struct Setback {
    message: String,
    retry_at: u64,
}

impl Setback {
    /// Logs the error, unless the last attempt met the same.
    fn new(error: &Error, now: u64, before: Option<&Setback>) -> Self {
        let message = error.to_string();
        if before.is_none() {
            tracing::warn!("the upkeep of history is held up: {message}");
        }
        Setback {
            message,
            retry_at: now + RETRY_STEPS,
        }
    }

    fn allows(setback: &Option<Setback>, now: u64) -> bool {
        setback
            .as_ref()
            .is_none_or(|setback| now >= setback.retry_at)
    }
}
