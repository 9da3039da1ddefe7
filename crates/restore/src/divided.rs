//! A full replay or an audit, divided among replicas or threads by ranges of segments.
//!
//! A worker reaches the start of a range by slices, deltas or tallies, which are only a hint, executes the
//! range, and tells the others the state's digest at both ends. If the first range starts at the
//! empty state and each starts where the one before ended, then every transaction has been executed
//! from the state that executing those before it gives. If not, the replay is made again in order.

mod cursor;
mod tallies;
mod threads;
mod worker;

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use kedge_books::State;
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};

pub(crate) use self::cursor::{Cursor, Division};
use self::tallies::Tallies;
pub use self::threads::Threads;
pub(crate) use self::worker::{GoOn, Worker};
use crate::Error;
use crate::anchored::AnchoredLedger;
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, replay};
use crate::replayed::{Replayed, Stopped};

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

    /// Lets the others fetch this one's tally.
    fn share(&self, tally: Bytes);

    /// Another's tally, which has that `length`, if it answers.
    fn fetch_tally(&self, rank: u32, length: u64) -> Option<Bytes>;
}

/// How far one worker knows a divided replay to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayStatus {
    /// The root at the end of the last range, and the number of ranges.
    pub job: (Hash, u32),
    pub working_on: Option<u32>,
    /// The length of the tally that it shares.
    pub tally: Option<u64>,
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
    let by_tallies = tallies::are_needed(ledger, end.seqno(), workers.count());
    let division = Division {
        from: Seqno(0),
        to: end.seqno(),
        ranges: if by_tallies { workers.count() } else { ranges },
    };
    let (mut start, job) = (
        State::empty(),
        (end.tree.frontier().root(), division.ranges),
    );
    let (first, mut worker) = (start.digest(), Worker::new(workers, job, progress));
    let mut cursor = Cursor::new(ledger, (&start, division), progress);
    let mut work = || {
        if by_tallies {
            cursor.tallies = Some(Tallies::begin(workers, &mut worker, &cursor, progress)?);
        }
        worker.work(&mut cursor, |cursor, limit, go_on| {
            cursor.execute(limit, go_on)?;
            // Tallies are slow to apply, so it does not wait for the others before it begins.
            match by_tallies {
                true => cursor.skip_to(division.ranges),
                false => Ok(()),
            }
        })?;
        cursor.skip_to(division.ranges)
    };
    let worked = work();
    let mut run = cursor.run;
    match worked.and_then(|()| run.state.check(&end.evidence)) {
        Err(_) if run.met_false_copy => return Err(Stopped::FalseCopy),
        // Only the replay in order can say whether a transaction or a hint is at fault.
        Err(Error::Diverged { .. }) => return Ok(None),
        worked => worked?,
    }
    if !worker.joins(first, end.evidence.state) {
        tracing::warn!("the ranges of the divided replay do not meet; replaying in order");
        return Ok(None);
    }
    let mut replayed = replay(ledger, (run.state, end.manifest), Mode::Full, progress)?;
    replayed.crossed.join(run.crossed);
    Ok(Some(replayed))
}
