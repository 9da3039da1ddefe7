//! The old identity's disks once they can take nothing more, and what is asked of them after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_protocol::Refusal;
use kedge_protocol::statements::{FencedDisk, Grounds};
use kedge_protocol::steps::{Record, Verdict};
use kedge_protocol::{CallRoll, DiskReport, Request, Successor};
use kedge_rules::disks;
use kedge_rules::fence::Ballot;
use kedge_store::ReplicaId;
use kedge_tasks::{Answered, Asking, Gathered};
use kedge_trust::{Code, Completeness, Lineage, Roster, Signed};

use super::contacts::Contacts;
use super::reports::{Choice, Reports, log_summaries};

/// In mid-change a record can be final before the new voters have signed. They get this much longer.
const SIGNATURE_GRACE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Fenced {
    pub ballot: Ballot,
    pub reports: BTreeMap<ReplicaId, DiskReport>,
    pub choice: Choice,
}

impl Fenced {
    /// Also takes in those of the `late` reports that would have left the choice as it is. They can
    /// then stand in for a replica that fails before it has recorded the successor.
    pub fn widened(&self, late: &Reports) -> Self {
        let changes_nothing = |report: &DiskReport| {
            let is_covered = |log: &disks::LogSummary| log.last <= self.choice.log.last;
            let is_unrecorded = (report.fence.as_ref()).is_none_or(|fence| fence.record.is_none());
            is_unrecorded && report.log_summary.as_ref().is_some_and(is_covered)
        };
        let mut all = self.clone();
        if matches!(self.choice.completeness, Completeness::Quorum { .. }) {
            let fitting = late.answers.iter().filter(|(_, one)| changes_nothing(one));
            (all.reports).extend(fitting.map(|(id, report)| (*id, report.clone())));
        }
        all
    }

    /// Whether a step that these replicas have taken binds every later recovery.
    pub fn is_final(&self, done: &BTreeSet<ReplicaId>) -> bool {
        let logs = log_summaries(&self.reports);
        // Where the history came from the archive, the empty disks are all that there is to bind.
        let binds_all = !self.choice.is_lossy() || self.reports.keys().all(|id| done.contains(id));
        binds_all && disks::is_final(&logs, &self.choice.log, done)
    }

    /// Whether a new attempt could reach the same history with only the replicas that are `live`.
    pub fn could_do_with(&self, live: &BTreeSet<ReplicaId>) -> bool {
        if self.choice.is_lossy() {
            return !self.choice.holders.is_disjoint(live);
        }
        (self.choice.log.quorum).outlasts_a_rollback(|id| live.contains(id))
    }

    /// Asks the replicas once more, to learn that their fences all stood at the same time.
    pub async fn confirm(&self, contacts: &Contacts<'_>) -> Result<(), Refusal> {
        let call = &CallRoll.under(contacts.plan.anchor.fingerprint());
        let confirm = async |id: ReplicaId| {
            let answer = match contacts.call(id, call).await {
                Ok(roll) if roll.start == self.reports[&id].start => Ok(()),
                Ok(_) => {
                    let message = format!("{} has restarted", contacts.name(&id));
                    Err(Refusal::new(Code::NoReply, message))
                }
                Err(refusal) => Err(refusal),
            };
            (id, answer)
        };
        let asked = Vec::from_iter(self.reports.keys().copied().map(confirm));
        self.until_final(&mut Asking::new(asked), "confirm their fences")
            .await
    }

    pub fn signed_reports(&self) -> Vec<Signed<FencedDisk>> {
        let signed = self.reports.values().filter_map(|one| one.signed.clone());
        signed.collect()
    }

    /// What the replicas have noted of the lineage, each version once.
    pub fn lineages(&self) -> Vec<Lineage> {
        let mut noted = Vec::from_iter(self.reports.values().filter_map(|one| one.lineage.clone()));
        noted.dedup();
        noted
    }

    /// Records the successor until it is final. The fences must have been confirmed.
    pub async fn record(
        &self,
        contacts: &Contacts<'_>,
        successor: &Successor,
    ) -> Result<BTreeMap<ReplicaId, Verdict>, Refusal> {
        let reports = self.signed_reports();
        let mut asked = Asking::new(Vec::from_iter(self.reports.iter().map(|(id, report)| {
            let step = Record {
                ballot: self.ballot,
                start: report.start,
                successor: successor.clone(),
                reports: reports.clone(),
            };
            contacts.ask(*id, step)
        })));
        self.until_final(&mut asked, "record the new identity")
            .await?;
        let is_enough = |got: &Gathered<_>| is_settled(successor, &got.answers);
        asked.linger(SIGNATURE_GRACE, is_enough).await;
        Ok(asked.got.answers)
    }

    async fn until_final<T>(
        &self,
        asked: &mut Asking<impl Future<Output = Answered<T>>, T>,
        step: &str,
    ) -> Result<(), Refusal> {
        let is_final = |done: &Gathered<T>| !done.answers.is_empty() && self.is_final(&done.ids());
        asked.until(is_final).await;
        match is_final(&asked.got) {
            true => Ok(()),
            false => Err(asked.got.shortfall(step)),
        }
    }
}

/// Whether `verdicts` hold enough signatures for `successor`, or more of them could not help.
pub fn is_settled(successor: &Successor, verdicts: &BTreeMap<ReplicaId, Verdict>) -> bool {
    let Some(Grounds { link, rosters, .. }) = &successor.grounds else {
        return true;
    };
    let has_signed = |key: &_| matches!(verdicts.get(&ReplicaId::of(key)), Some(Ok(_)));
    let is_enough = |roster: &Roster| {
        let signers = roster.keys().into_iter().filter(has_signed).collect();
        roster.makes_final(link.claims().completeness, &signers)
    };
    rosters.iter().all(is_enough)
}
