//! Every duration of the recover command. No safety argument uses one.
//!
//! No step has a limit that a slow disk or link could reach: it ends when its node falls silent.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How often every machine is asked for a sign of life.
pub const WATCH_EVERY: Duration = millis(200);
/// A machine that has shown no sign of life for this long is dark, if operators read the plan.
pub const DARK_AFTER: Duration = millis(250);
/// The same, in a run whose plan nobody has seen.
pub const DARK_AFTER_UNPLANNED: Duration = millis(500);
/// On slow links, a machine gets this many times as long as the slowest that has answered.
pub const DARK_FACTOR: u32 = 3;
/// A machine that has been silent for this long is done without, if it can be. Each setback doubles
/// it, so that a slow network cannot keep the command from ending.
pub const QUIET_AFTER: Duration = millis(800);
/// The least of that while any machine says that it restores.
pub const QUIET_BESIDE_A_RESTORE: Duration = millis(5_000);
/// A machine that has been silent for this long is given up on.
pub const GONE_AFTER: Duration = millis(15_000);
/// Ends the wait for a live machine whose disk hangs, in a step that handles a few segments at most.
pub const STEP_LIMIT: Duration = millis(120_000);
/// A restore may replay terabytes.
pub const RESTORE_LIMIT: Duration = millis(365 * 24 * 3_600_000);
/// For the keepers of an import to say whether they are empty.
pub const IMPORTS_KEEPERS: Duration = millis(2_000);
/// How often the operator is told how far a restore has come.
pub const TELL_EVERY: Duration = millis(2_000);

/// A wait for something that the recovery can do without. Each runs once in an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timer {
    /// From the first report, for further ones, before the archive is searched too.
    Disks,
    /// With enough reports, for machines that have shown no sign of life.
    Unheard,
    /// In a dry run, for machines that are dark but have not refused. One lost packet costs a second.
    Latecomers,
    /// With enough reports, for live machines.
    SlowLooks,
    /// Before an unattended run gives away the seat of a live replica that has yet to report.
    SlowReplicas,
    /// Before a rerun fences a successor that its first run has published, for that one to open.
    Opening,
    /// With enough fences, for the machines that were looked at.
    SlowFences,
    /// With enough keepers, for the others: before the fence, or behind it.
    SlowKeepers(bool),
    /// The same, for those that have reported, and are to compare their logs with others.
    SlowComparisons(bool),
    /// With a bare majority of the keepers, for one more that lives: before the fence, or behind it.
    Margin(bool),
    /// Behind the fence, for such a keeper to show that its disk does not hang.
    HungKeepers,
    /// Before an unattended run gives a seat to another node: for its fence, or once it has restored.
    SlowSeats(bool),
    /// In the last resort, with enough records, for the other machines that were fenced.
    SlowRecords,
    /// Before a replica that missed its new certificate is handed it again. This one repeats.
    HandOver,
    /// Once the service is open, for the other replicas to open too.
    SlowOpenings,
    /// For the archive to hold the opening. Payments flow meanwhile.
    Archive,
    /// For other nodes to hear where the service is.
    Aftermath,
    /// For the new replicas' word that the identity has opened. Payments flow meanwhile, and
    /// without it the report says that every bank stops.
    Lineage,
    /// Before new keepers are asked again how far they have come. This one repeats.
    Founders,
    /// Before the old keepers that are left are told again who may read them. This one repeats.
    Survivors,
    /// Before the operator is told how far the new ones have come. This one repeats.
    News,
    /// With a majority of them holding the history, for the others.
    SlowFounders,
    /// For replicas that lack some history, and are not sure that nobody has it, to gain any.
    Stall,
}

impl Timer {
    /// How long it runs, if it starts after the command has `run` for so long.
    pub fn length(self, run: Duration) -> Duration {
        match self {
            Self::Disks => millis(30),
            Self::Founders => millis(100),
            Self::News | Self::SlowFounders => millis(5_000),
            Self::Stall => millis(30_000),
            Self::SlowComparisons(_) => millis(1000),
            Self::Unheard => (run / 2).min(millis(250)),
            Self::SlowLooks | Self::SlowFences | Self::SlowKeepers(_) | Self::Aftermath => {
                millis(250)
            }
            Self::HungKeepers | Self::SlowReplicas | Self::Latecomers => millis(2_000),
            Self::Lineage | Self::Margin(_) => GONE_AFTER,
            Self::Archive | Self::SlowSeats(_) | Self::SlowRecords => millis(5_000),
            Self::Opening | Self::Survivors => millis(1_000),
            Self::HandOver => QUIET_AFTER,
            Self::SlowOpenings => (run / 8).clamp(millis(250), millis(1_000)),
        }
    }
}
