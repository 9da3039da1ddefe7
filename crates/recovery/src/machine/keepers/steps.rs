//! The steps that change keepers: their fence, their record of the successor, and its delivery.
//!
//! Invariant: the keepers' signatures are shown to nobody until the record is final.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{
    AcceptedRecord, Deliver, KeeperAccept, KeeperFence, KeeperGrounds, KeeperPrepare, KeeperRecord,
    KeptSuccessor,
};
use kedge_rules::keepers::{Grounds, needs_acceptances};
use kedge_trust::{Code, Lineage, Signed};

use super::Kept;
use crate::Ids;
use crate::machine::conclude::Concluding;
use crate::machine::{Fenced, Machine, Phase, Step, Stop, Topic, require};
use crate::round::Obstacle;

impl Machine {
    /// With `--without-keepers` too: each one that is fenced is one fewer for the old leader.
    pub(in crate::machine) fn fence_all_keepers(&mut self) {
        if self.goes_through_keepers() || self.is_last_resort() {
            self.fence_keepers(self.all_keepers());
        }
    }

    pub(super) fn fence_keepers(&mut self, ids: Ids) {
        let points = self.keepers_points();
        (self.compared_points).extend(ids.iter().map(|id| ((*id, true), points.clone())));
        let step = KeeperFence {
            ballot: self.sources.ballot,
            approval: self.plan.approval.clone(),
            silences: (self
                .plan
                .unattended()
                .iter()
                .flat_map(|it| it.silences.clone()))
            .collect(),
            readers: self.plan.machines().map(|machine| machine.key).collect(),
            points,
        };
        self.ask_keepers(Topic::KeeperFence, ids, step);
    }

    /// The keepers from which the chosen log's files can be read, the furthest first.
    pub(in crate::machine) fn keeper_sources(&self, kept: &Kept) -> Vec<Member> {
        let mut ids = Vec::from_iter(kept.reports.keys());
        ids.sort_by_key(|id| (**id == kept.choice.holder, kept.reports[id].end()));
        let keepers = ids.into_iter().rev().filter_map(|id| self.plan.keeper(id));
        keepers.cloned().collect()
    }

    pub(in crate::machine) fn keeper_grounds(&self, kept: &Kept) -> KeeperGrounds {
        KeeperGrounds {
            ballot: self.sources.ballot,
            words: kept.reports.values().map(|it| it.word.clone()).collect(),
            is_attested: kept.choice.grounds == Grounds::Attested,
            approval: self.plan.approval.clone(),
            sources: self.keeper_sources(kept),
        }
    }

    /// Goes on from the choice: to finish an earlier attempt's record, or else to have the keepers
    /// execute the log while the new replicas restore it.
    pub(in crate::machine) fn resume_or_prepare_keepers(
        &mut self,
        fenced: &Fenced,
        kept: &Kept,
    ) -> Step<Option<Phase>> {
        let Some(earlier) = kept.adopted().and_then(|it| it.record.clone()) else {
            let step = KeeperPrepare(self.keeper_grounds(kept));
            self.ask_keepers(
                Topic::KeeperPrepare,
                kept.reports.keys().copied().collect(),
                step,
            );
            return Ok(None);
        };
        tracing::info!("finishing an earlier recovery, which stopped after its record");
        let fenced = Fenced {
            members: earlier.replicas(),
            ..fenced.clone()
        };
        self.ask_keepers_to_record(fenced.into(), kept, earlier)
            .map(Some)
    }

    pub(in crate::machine) fn ask_keepers_to_record(
        &mut self,
        fenced: Arc<Fenced>,
        kept: &Kept,
        successor: KeptSuccessor,
    ) -> Step {
        let concluding = Concluding::new(fenced, (&successor).into(), self.minting())?;
        let step = KeeperRecord {
            grounds: self.keeper_grounds(kept),
            successor: successor.clone(),
        };
        let ids = kept.reports.keys().copied().collect();
        if needs_acceptances(self.is_unattended(), successor.opening.head.format) {
            let (ballot, successor) = (self.sources.ballot, successor.hash());
            self.ask_keepers(Topic::KeeperAccept, ids, KeeperAccept { ballot, successor });
            return Ok(Phase::KeeperAccept(concluding, step.into()));
        }
        self.ask_keepers(Topic::KeeperRecord, ids, step);
        Ok(Phase::KeeperRecord(concluding, successor.into()))
    }

    pub(in crate::machine) fn await_acceptances(
        &mut self,
        concluding: Arc<Concluding>,
        step: &KeeperRecord,
    ) -> Step {
        let kept = (concluding.fenced.choice.kept()).expect("keepers were asked");
        let round = &self.rounds.keeper_acceptances;
        let answers = round.answers.values().map(|it| it.statement.answer.clone());
        if kept.choice.is_final(answers) {
            let accepted = AcceptedRecord {
                step: step.clone(),
                acceptances: round.answers.values().cloned().collect(),
            };
            let ids = kept.reports.keys().copied().collect();
            self.ask_keepers(Topic::KeeperRecord, ids, accepted);
            return Ok(Phase::KeeperRecord(
                concluding,
                step.successor.clone().into(),
            ));
        }
        round.check_not_outbid()?;
        require(!round.pending.iter().any(|id| self.is_live(id)))?;
        let message = format!(
            "too few keepers have accepted the new identity. Nothing is lost.\n{}",
            self.reasons_of(round, kept.reports.keys())
        );
        Err(Stop::Again(Refusal::new(Code::TooFewKeepers, message)))
    }

    pub(in crate::machine) fn record_on_keepers(
        &mut self,
        concluding: Arc<Concluding>,
        successor: &KeptSuccessor,
    ) -> Step {
        let kept = concluding
            .fenced
            .choice
            .kept()
            .cloned()
            .expect("keepers were asked");
        let round = &self.rounds.keeper_records;
        let answers = round.answers.values().map(|it| it.answer.clone());
        if kept.choice.is_final(answers)
            && let Some(lineage) = self.signed_by_keepers(&kept, successor)
        {
            return self.begin_publication(concluding, Some(lineage));
        }
        round.check_not_outbid()?;
        let message = format!(
            "too few keepers have recorded the new identity. Nothing is lost.\n{}\nRun the same \
             command again",
            self.reasons_of(round, kept.reports.keys())
        );
        let is_coming = round.pending.iter().any(|id| self.is_live(id));
        // One that could not get the log to prepare itself would take as long to fail again.
        let refusals = (round.refusals.iter()).chain(&self.rounds.keeper_restores.refusals);
        let lacking = refusals.filter(|(_, why)| Obstacle::NoTrueLog.is(why));
        let lacking = &Ids::from_iter(lacking.map(|(id, _)| *id)) - &round.answered();
        let may_record = |id: &_| kept.reports.contains_key(id) && !lacking.contains(id);
        let is_in_vain = !is_coming || !kept.choice.keepers.may_elect(may_record);
        let holders = &concluding.fenced.choice.holders;
        let has_way_on = is_in_vain && !lacking.is_empty() && self.pass_over_keepers(holders, true);
        require(has_way_on || !is_coming)?;
        // The others may be enough for a new attempt, which finds whatever this one has recorded.
        Err(Stop::Again(Refusal::new(Code::TooFewKeepers, message)))
    }

    fn signed_by_keepers(&self, kept: &Kept, successor: &KeptSuccessor) -> Option<Lineage> {
        let records = self.rounds.keeper_records.answers.values();
        let succession = Signed {
            statement: successor.succession(self.sources.ballot, &kept.choice.keepers)?,
            signatures: records.map(|it| it.signature.clone()).collect(),
        };
        let parent = self.plan.anchor.fingerprint();
        succession
            .successor(parent, &successor.lists_of_parent())
            .ok()?;
        let mut lineage = successor.lineage.clone();
        lineage.keeper_successions.push(succession);
        Some(lineage)
    }

    /// Has the keepers go on under the successor. That waits for its publication, so an operator never
    /// lacks the certificate that they serve.
    pub(in crate::machine) fn lead_keepers_on(&mut self, concluding: &Concluding) {
        if let Some(lineage) = (concluding.signed.clone()).filter(|_| self.goes_through_keepers()) {
            self.ask_keepers(Topic::Announce, self.all_keepers(), Deliver(lineage));
        }
    }
}
