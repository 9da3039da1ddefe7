//! Which cuts of a synthetic history get a snapshot, and the thread that writes them.

use std::sync::mpsc::Receiver;

use kedge_books::State;
use kedge_store::snapshot::Packer;
use kedge_store::{Cut, Disk, Retention};
use kedge_trust::{Receipt, Seqno};

use super::Settings;

/// Which snapshots to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Keep {
    /// Every one
    All,
    /// Only the oldest and the newest
    Ends,
}

/// Decides, cut by cut, whether to take a snapshot.
pub struct Schedule {
    keep: Keep,
    every: u64,
    remaining: u64,
    last_due: Option<Seqno>,
}

impl Schedule {
    pub fn new(settings: &Settings) -> Self {
        Self {
            keep: settings.snapshots,
            every: settings.snapshot_every,
            remaining: u64::MAX,
            last_due: None,
        }
    }

    /// Notes how many transactions are still to come.
    pub fn set_remaining(&mut self, remaining: u64) {
        self.remaining = remaining;
    }

    /// A snapshot is due at every full segment's end. One that can be neither the oldest nor the
    /// newest need not even be taken: the next is always due within two intervals.
    pub fn at_cut(&mut self, cut: Seqno) -> bool {
        let is_oldest = self.last_due.replace(cut).is_none();
        self.keep == Keep::All || is_oldest || self.remaining / 2 <= self.every
    }

    /// At a recovery one is due only after half an interval, so short epochs have none.
    pub fn at_recovery(&mut self, cut: Seqno) -> bool {
        cut.0 - self.last_due.map_or(0, |last| last.0) >= self.every / 2 && self.at_cut(cut)
    }
}

/// The state at a cut.
pub struct Taken {
    pub state: State,
    pub cut: Cut,
}

/// Writes the snapshots that are to be kept, and counts them.
pub fn publish_all(
    disk: &dyn Disk,
    keep: Keep,
    queue: Receiver<(Taken, Receipt)>,
) -> anyhow::Result<usize> {
    let mut packer = Packer::new(None);
    packer.set_retention(Retention::KeepAll);
    let publish = |count: usize, (mut taken, receipt): (Taken, Receipt)| {
        let outline = taken.state.outline();
        let staged = packer.stage(disk, &taken.cut, (&taken.state, &outline))?;
        packer.publish(disk, staged, &receipt)?;
        Ok(count + 1)
    };
    match keep {
        Keep::All => queue.iter().try_fold(0, publish),
        Keep::Ends => {
            let newest = std::iter::once_with(|| queue.iter().last()).flatten();
            queue.iter().take(1).chain(newest).try_fold(0, publish)
        }
    }
}
