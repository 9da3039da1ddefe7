//! Looks after sealed history in the background, one segment at a time.
//!
//! Maintenance first *surveys*: it follows summaries back from the committed root, so it knows
//! which files are the ledger's and never touches another. Then, most urgent first, it fills in
//! segments that neither the disk nor the archive holds, copies segments to the archive, drops
//! local copies past the disk budget, and scrubs.
//!
//! Invariants:
//! - Only bytes that were checked whole are written, to the disk or to the archive.
//! - Only a disk budget lets a replica lean on the archive. Without one it fetches every segment,
//!   or replacing disks one by one would leave the archive's as the only copy.
//! - A local copy is dropped only under a budget, and only just after the archive's copy was read
//!   back and found to be the same bytes. Those that the newest snapshot needs always stay.
//! - No failure stops it. The job is put off, reported in [`MaintenanceStatus::problem`] and tried again.

mod check;
mod jobs;
mod survey;

use kedge_trust::Seqno;

use crate::Error;
use crate::view::{History, SourceKind};
use survey::{Segment, Survey};

/// The most ticks before a job that keeps failing is tried again. A scrub is in no hurry, and each
/// attempt reads a whole segment.
const LONGEST_WAIT: u64 = 8;
const LONGEST_SCRUB_WAIT: u64 = 4096;
/// Each replica waits this many ticks longer than the one before to archive a segment, so that
/// normally only one uploads it.
const TURN_TICKS: u64 = 10;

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
pub enum MaintenanceOutcome {
    /// It moved about this many bytes, and there may be more to do.
    Worked { bytes: u64 },
    /// There is nothing to do for now. Step again in half a second or so.
    Idle,
}

/// How the history stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MaintenanceStatus {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MaintenanceJob {
    Fill,
    Upload,
    Drop,
    Scrub,
}

impl MaintenanceJob {
    /// Which of a segment's setbacks holds this job up. The archive's failures hold up only its own.
    fn lane(self) -> usize {
        usize::from(matches!(
            self,
            MaintenanceJob::Upload | MaintenanceJob::Drop
        ))
    }
}

/// One replica's upkeep of its history, for as long as one identity lasts.
pub struct Maintenance {
    disk_budget: Option<u64>,
    survey: Survey,
    /// The only clock. It ticks at each step that has nothing more urgent to do than scrub.
    now: u64,
    /// After the archive fails for one segment, it is left alone until then for all.
    archive_rests_until: u64,
    scrubs: u64,
    repaired: u64,
    has_archive: bool,
}

impl Maintenance {
    /// With no budget, the disk gets and keeps every segment.
    pub fn new(disk_budget: Option<u64>) -> Self {
        Maintenance {
            disk_budget,
            survey: Survey::default(),
            now: 0,
            archive_rests_until: 0,
            scrubs: 0,
            repaired: 0,
            has_archive: false,
        }
    }

    /// Does the most urgent job, which reads or writes one segment at most a few times.
    pub fn step(&mut self, history: &History, share: Share) -> MaintenanceOutcome {
        self.has_archive = history.library().archive.is_some();
        if let Some(bytes) = self.survey.step(history, self.now) {
            return MaintenanceOutcome::Worked { bytes };
        }
        self.survey.doubt(&history.library().take_suspects());
        let Some((job, last)) = self.choose(history, share) else {
            self.now += 1;
            return MaintenanceOutcome::Idle;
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
            MaintenanceJob::Fill => work.fill(),
            MaintenanceJob::Upload => work.upload(),
            MaintenanceJob::Drop => work.drop_local(),
            MaintenanceJob::Scrub => work.scrub(in_share),
        };
        self.repaired += work.repaired;
        let bytes = work.bytes;
        let in_no_hurry =
            job == MaintenanceJob::Scrub && segment.is_held() && !segment.local_damaged;
        let longest = if in_no_hurry {
            LONGEST_SCRUB_WAIT
        } else {
            LONGEST_WAIT
        };
        let setback = &mut segment.setbacks[job.lane()];
        *setback = outcome
            .err()
            .map(|error| Setback::new(&error, now, setback.as_ref(), longest));
        match (job, setback) {
            (MaintenanceJob::Scrub, _) => self.now += 1,
            (MaintenanceJob::Upload | MaintenanceJob::Drop, Some(setback)) => {
                self.archive_rests_until = setback.retry_at
            }
            _ => {}
        }
        MaintenanceOutcome::Worked { bytes }
    }

    /// History is filled in and scrubbed newest first, and leaves the disk oldest first.
    fn choose(&self, history: &History, share: Share) -> Option<(MaintenanceJob, Seqno)> {
        let due = |job: MaintenanceJob| {
            let is_due =
                move |segment: &&Segment| Setback::allows(&segment.setbacks[job.lane()], self.now);
            self.survey
                .segments
                .values()
                .filter(is_due)
                .map(move |segment| (job, segment))
        };
        let archive_ready = self.has_archive && self.now >= self.archive_rests_until;
        let to_upload = |segment: &Segment| {
            let turn = segment.found_at + TURN_TICKS * share.place_for(segment, self.scrubs);
            archive_ready && !segment.archived && segment.local && self.now >= turn
        };
        let to_drop = || {
            let before =
                (archive_ready && self.is_over_budget()).then(|| newest_snapshot(history))??;
            due(MaintenanceJob::Drop)
                .find(|(_, segment)| segment.local && segment.archived && segment.last < before)
        };
        due(MaintenanceJob::Fill)
            .rfind(|(_, segment)| !segment.is_held())
            .or_else(|| {
                due(MaintenanceJob::Scrub)
                    .rfind(|(_, segment)| segment.doubted || segment.local_damaged)
            })
            .or_else(|| due(MaintenanceJob::Upload).find(|(_, segment)| to_upload(segment)))
            .or_else(to_drop)
            .or_else(|| {
                due(MaintenanceJob::Fill).rfind(|(_, segment)| self.is_wanted_here(segment))
            })
            .or_else(|| due(MaintenanceJob::Scrub).rfind(|(_, segment)| !segment.scrubbed))
            .map(|(job, segment)| (job, segment.last))
    }

    fn is_wanted_here(&self, segment: &Segment) -> bool {
        self.disk_budget.is_none() && !segment.local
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
        history.library().relist(SourceKind::Disk);
        history.library().relist(SourceKind::Archive);
        for segment in self.survey.segments.values_mut() {
            (segment.scrubbed, segment.setbacks) = (false, [None, None]);
            segment.look(history.library());
        }
    }

    pub fn status(&self) -> MaintenanceStatus {
        let segments = || self.survey.segments.values();
        let count =
            |test: fn(&Segment) -> bool| segments().filter(|segment| test(segment)).count() as u64;
        let setback = segments()
            .find_map(|segment| segment.setbacks.iter().flatten().next())
            .or(self.survey.setback.as_ref());
        MaintenanceStatus {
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

/// The cut of the newest snapshot on the disk.
fn newest_snapshot(history: &History) -> Option<Seqno> {
    let snapshots = kedge_store::snapshot::list(&*history.library().disk).ok()?;
    snapshots.last().map(|newest| newest.seqno)
}

/// Why a job failed, and when to try again.
struct Setback {
    message: String,
    wait: u64,
    retry_at: u64,
}

impl Setback {
    /// Waits twice as long as the time before, up to `longest`.
    fn new(error: &Error, now: u64, before: Option<&Setback>, longest: u64) -> Self {
        let wait = before.map_or(2, |before| longest.min(before.wait * 2));
        Setback {
            message: error.to_string(),
            wait,
            retry_at: now + wait,
        }
    }

    fn allows(setback: &Option<Setback>, now: u64) -> bool {
        setback
            .as_ref()
            .is_none_or(|setback| now >= setback.retry_at)
    }
}
