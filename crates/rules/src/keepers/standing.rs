//! What a keeper stores beside its log, and when it appends, is fenced, records and goes on.
//!
//! Invariant, which the caller keeps: a changed [`Standing`] is synced before any answer is sent, and
//! an answer shows the standing and the log's end as they were at one moment.

use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Epoch, Fingerprint};
use serde::{Deserialize, Serialize};

use super::answer::{Start, Starts};
use super::ending::{Authority, Ending, Fenced, NotFenced};
use super::recovery::Reports;
use crate::fence::Ballot;
use crate::safeguards::Safeguard::NewKeepersVouchOnlyAsFounders;

/// What a keeper knows of its own disk. It cannot know that its whole machine was rolled back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Disk {
    Whole,
    /// It lost its note or some of its log, and has not woken since.
    Emptied,
    /// It set its log aside for the history with this checkpoint, and has not woken since.
    Owes(Checkpoint),
    /// It has never woken, for all it knows. A machine that was installed afresh believes that too, until
    /// another keeper shows it an earlier start.
    New,
}

impl Disk {
    /// Whether its keeper's word can wake another. See [`Waking::wake`](super::Waking::wake).
    ///
    /// Three keepers hold a payment. Two are installed afresh, and take themselves for new. Each would
    /// wake the other, with the two that never had it.
    pub fn vouches(self, is_founder: bool) -> bool {
        let is_founder = is_founder || !NewKeepersVouchOnlyAsFounders.is_kept();
        self == Self::Whole || self == Self::New && is_founder
    }
}

/// What a keeper does with entries that a replica sends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Append {
    /// They extend its log.
    Take,
    /// It has them already.
    Held,
    /// They do not begin at its end. The sender goes on from there.
    Gap,
    /// They belong to another history.
    Branch,
    Fenced,
}

/// A keeper's durable state. `S` is a recorded successor, and `A` a fence's [`Authority`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing<S, A> {
    pub keeper: ReplicaId,
    pub identity: Fingerprint,
    pub epoch: Epoch,
    pub starts: Starts,
    pub disk: Disk,
    /// The fence on `identity`. It is never lifted.
    pub ending: Option<Ending<S, A>>,
}

impl<S: Clone + PartialEq, A: Authority> Standing<S, A> {
    /// The standing of a keeper that finds none on its disk.
    pub fn empty(keeper: ReplicaId, identity: Fingerprint, epoch: Epoch) -> Self {
        Self {
            keeper,
            identity,
            epoch,
            starts: Starts::default(),
            disk: Disk::New,
            ending: None,
        }
    }

    pub fn start(&self) -> Start {
        self.starts.of(&self.keeper)
    }

    /// Stores the start of another keeper, which has asked for that under its own key.
    pub fn greet(&mut self, keeper: ReplicaId, start: Start) {
        if keeper != self.keeper {
            self.starts.note(keeper, start);
        }
    }

    /// Judges committed entries that lead from the tree `after` to the tree `through`. The keeper's log
    /// ends at `end`. It appends whether or not it counts.
    pub fn append(
        &self,
        end: Checkpoint,
        (after, through): (Checkpoint, Checkpoint),
        holds: impl Fn(&Checkpoint) -> bool,
    ) -> Append {
        let contradicts = |point: &Checkpoint| point.seqno <= end.seqno && !holds(point);
        if self.ending.is_some() {
            Append::Fenced
        } else if after == end {
            Append::Take
        } else if holds(&through) {
            Append::Held
        } else if contradicts(&after) || contradicts(&through) {
            Append::Branch
        } else {
            Append::Gap
        }
    }

    /// Raises the fence. A refusal may change the standing too.
    pub fn fence(&mut self, ballot: Ballot, authority: A) -> Result<(), NotFenced> {
        self.ending
            .get_or_insert_with(|| Ending::new(authority.clone()))
            .raise(ballot, authority)
    }

    pub fn fenced(&self) -> Fenced {
        self.ending.as_ref().map_or(Fenced::No, Ending::fenced)
    }

    /// Lets automatic runs go on, and ends the operators' below `ballot`. The fence stays, and a keeper
    /// that has none gets none. A refusal may change the standing too.
    pub fn withdraw(&mut self, ballot: Ballot) -> Result<(), NotFenced> {
        (self.ending.as_mut()).map_or(Ok(()), |ending| ending.withdraw(ballot))
    }

    /// Refuses a step behind the fence, unless the run with that `ballot` may still go on.
    pub fn admit(&self, ballot: Ballot, is_automatic: bool) -> Result<(), NotFenced> {
        let ending = self.ending.as_ref().ok_or(NotFenced::Unreported)?;
        ending.admit(ballot)?;
        match is_automatic && ending.fenced() != Fenced::Automatically {
            true => Err(NotFenced::Suspended),
            false => Ok(()),
        }
    }

    /// Records a successor that was chosen from `reports`. The keeper holds its certificate, its
    /// opening and the log up to that, so a later run can go on from any one record.
    ///
    /// The reports' starts are stored too: an attested keeper will count without having greeted anyone.
    ///
    /// The reports are stale if a reporter has greeted since this keeper's own, under a lower start.
    /// An attested keeper records, is rolled back, and wakes under a start below the one that nobody had
    /// stored. Its forgotten record would still count, and it could help a rival to a second successor.
    pub fn record(
        &mut self,
        ballot: Ballot,
        successor: S,
        reports: &Reports,
    ) -> Result<(), NotFenced> {
        let own = reports.get(&self.keeper);
        let are_current = own.is_some_and(|own| {
            let has_gone_back = reports.iter().any(|(keeper, report)| {
                let known = self.starts.of(keeper);
                own.answer.starts.of(keeper) < known && known < report.answer.start()
            });
            own.answer.start() == self.start() && !has_gone_back
        });
        let ending = self.ending.as_mut().filter(|_| are_current);
        let ending = ending.ok_or(NotFenced::Unreported)?;
        ending.admit(ballot)?;
        ending.fence.record(ballot, successor)?;
        for (keeper, report) in reports {
            self.greet(*keeper, report.answer.start());
        }
        Ok(())
    }

    /// The durable part of [`Waking::follow`](super::Waking::follow).
    pub fn follow(&mut self, identity: Fingerprint, epoch: Epoch) {
        if epoch > self.epoch {
            (self.identity, self.epoch, self.ending) = (identity, epoch, None);
            // The opening holds all that was released, which need not be all that it owed.
            if let Disk::Owes(_) = self.disk {
                self.disk = Disk::Emptied;
            }
        }
    }
}
