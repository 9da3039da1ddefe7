//! How far a keeper's log has come at each stage, and what follows from that.

use std::sync::Arc;

use kedge_books::Directory;
use kedge_rules::keepers::End;
use kedge_rules::safeguards::Safeguard::KeepersJudgeBeforeTheyAnswer;
use kedge_trust::{Seqno, Time};
use tokio::time::Instant;

/// A block that has failed.
#[derive(Clone, Debug)]
pub struct Fault {
    /// Where the log ends without it. `None` if it is the opening.
    pub before: Option<End>,
    pub why: String,
    /// It uses an id again. Otherwise it does not execute, for which this node's memory may be to blame.
    pub is_repeat: bool,
}

#[derive(Clone)]
pub struct Reach {
    pub(super) queued: End,
    /// The latest of any block that was queued.
    pub time: Time,
    pub(super) synced: End,
    /// `None` until an epoch's opening has been executed.
    pub(super) executed: Option<End>,
    /// The ids up to here have been looked up, by this keeper or another.
    pub checked: End,
    /// Since when look-ups have failed.
    pub blind_since: Option<Instant>,
    /// The last block whose look-up has failed.
    pub(super) unanswered: Option<End>,
    /// Another keeper holds the log up to here.
    pub(super) held_by_a_fellow: End,
    /// Before its start, this keeper may have answered for the log up to here.
    pub(super) maybe_shown: End,
    /// A majority of the keepers holds the log up to here.
    pub(super) vouched: Seqno,
    /// Synced, judged and pledged. It never goes back.
    pub held: End,
    /// As far as that is held.
    pub released: Seqno,
    pub(super) said_released: Seqno,
    /// Nothing is appended while there is one.
    pub(super) false_block: Option<Fault>,
    pub(super) is_closed: bool,
    /// The directory as it was released, then as each later block left it, with that block's end.
    pub(super) directories: Vec<(Seqno, Arc<Directory>)>,
}

impl Reach {
    /// The directory after the block that ends at `seqno`, or as released if that is later.
    pub fn directory_at(&self, seqno: Seqno) -> &Arc<Directory> {
        let later = (self.directories).partition_point(|(since, _)| *since <= seqno);
        &self.directories[later.saturating_sub(1)].1
    }

    pub fn released_directory(&self) -> &Arc<Directory> {
        self.directory_at(self.released)
    }

    /// The directory at the end of the log, released or not.
    pub fn newest_directory(&self) -> &Arc<Directory> {
        self.directory_at(Seqno(u64::MAX))
    }

    /// What is held, up to any block that has failed since.
    pub fn sound_end(&self) -> Option<End> {
        self.limit().min(Some(self.held))
    }

    /// Whether every block has had its verdict since the log was loaded, or can have none for now.
    pub fn is_settled(&self) -> bool {
        self.has_settled(self.queued)
    }

    /// A recovery may leave out a block that nobody can judge, unless that may have been acknowledged.
    pub(super) fn has_settled(&self, end: End) -> bool {
        let due = self
            .within_reach()
            .max(self.limit().min(Some(self.maybe_shown)));
        self.judged().min(Some(self.held)) >= due.min(Some(end))
    }

    /// How far verdicts are to be expected.
    pub(super) fn within_reach(&self) -> Option<End> {
        self.limit().min(self.passed_blind().or(Some(self.queued)))
    }

    /// How far there is anything to judge.
    pub(super) fn limit(&self) -> Option<End> {
        (self.false_block.as_ref()).map_or(Some(self.queued), |fault| fault.before)
    }

    fn judged(&self) -> Option<End> {
        let checked = self.passed_blind().unwrap_or(self.checked);
        self.executed.min(Some(checked)).min(self.limit())
    }

    /// While a look-up fails, how far the keeper goes without it: no further than one that has made its own.
    ///
    /// An intruder floods the keepers until their look-ups time out, and sends a bank's order again. If they
    /// held it meanwhile, a majority would, and it would stand twice.
    fn passed_blind(&self) -> Option<End> {
        let passed = self.checked.max(self.held).max(self.held_by_a_fellow);
        (Some(self.checked) < self.unanswered).then_some(passed)
    }

    /// How far the log may be held, if that is further than it is.
    pub(super) fn may_hold(&self) -> Option<End> {
        let end = match KeepersJudgeBeforeTheyAnswer.is_kept() {
            true => self.judged()?.min(self.synced),
            false => self.synced,
        };
        (end > self.held && !self.is_closed).then_some(end)
    }

    /// The end up to which released entries may be committed. What is sealed is never judged again.
    pub(super) fn may_commit(&self) -> Option<End> {
        self.executed.min(Some(self.checked)).min(self.sound_end())
    }

    /// Where the log is to be cut, before a false block that no answer has shown.
    pub(super) fn cut_due(&self) -> Option<End> {
        let before = self.false_block.as_ref()?.before?;
        (self.held <= before && self.executed >= Some(before)).then_some(before)
    }

    pub(super) fn release(&mut self, seqno: Seqno) {
        self.said_released = self.said_released.max(seqno);
        self.released = self.said_released.min(self.held.seqno);
        let later = (self.directories).partition_point(|(since, _)| *since <= self.released);
        self.directories.drain(..later.saturating_sub(1));
    }

    pub(super) fn cut(&mut self, end: End) {
        (self.queued, self.synced, self.executed) = (end, end, Some(end));
        (self.said_released, self.false_block) = (self.released, None);
        self.unanswered = self.unanswered.min(Some(end));
        self.held_by_a_fellow = self.held_by_a_fellow.min(end);
        self.maybe_shown = self.maybe_shown.min(end);
        self.directories.retain(|(since, _)| *since <= end.seqno);
    }
}
