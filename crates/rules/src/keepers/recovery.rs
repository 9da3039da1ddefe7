//! Which keeper's log a recovery takes, and when its record of a successor is final.
//!
//! A log's *witnesses* are the fenced keepers that hold nothing beyond it. If they meet every
//! majority, even after a rollback, then nothing beyond it was released, or ever will be. A keeper on
//! another branch is no witness, so the longest log is not always the one.
//!
//! The command decides by these functions, and each keeper does so again before it records. A record
//! that any report shows goes first: see [`adopted`](crate::fence::adopted).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Completeness, Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

use super::answer::{Answer, End, Tally};
use super::past::outruns;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{
    BareMajoritiesHaveKeptRunning, BranchesAreNoWitnesses, OnlyOperatorsAttest,
};

/// What a keeper says once it is fenced under a recovery's ballot.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub answer: Answer,
    /// The lists [in force](super::in_force) at its end.
    pub keepers: Quorum,
    /// Those of the other keepers' ends that its log holds, and what tells [branches](super::branches) apart.
    pub holds: BTreeSet<Checkpoint>,
}

pub type Reports = BTreeMap<ReplicaId, Report>;

/// Why some keepers are enough. The strongest sorts last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Grounds {
    /// A majority, and operators attest that none of their disks was restored.
    Attested,
    /// A majority that counts.
    Running,
    /// One more than a majority, so any one may have been rolled back.
    Margin,
}

impl Grounds {
    /// Whether a recovery may go by these with nobody attending. Only people can know that no disk was
    /// restored, so a node that claims it could drop what a rolled-back keeper once held.
    pub fn need_nobody(self) -> bool {
        self != Self::Attested || !OnlyOperatorsAttest.is_kept()
    }

    /// Three keepers hold a payment. One is rolled back, and a recovery hears it and the other two.
    /// They are a majority, and none has the payment. A fourth would have it.
    pub(super) fn of(
        tally: &Tally,
        keepers: &Quorum,
        among: impl Fn(&ReplicaId) -> bool,
        is_attested: bool,
    ) -> Option<Self> {
        let is_whole = |id: &_| among(id) && tally.whole(id).is_some();
        if keepers.outlasts_a_rollback(is_whole) {
            Some(Self::Margin)
        } else if keepers.may_elect(|id| is_whole(id) && tally.counting(id).is_some()) {
            Some(Self::Running)
        } else {
            let is_believed = is_attested || !BareMajoritiesHaveKeptRunning.is_kept();
            (is_believed && keepers.may_elect(is_whole)).then_some(Self::Attested)
        }
    }
}

/// A log that holds everything that was released, at least up to any `loss_after`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Choice {
    pub identity: Fingerprint,
    pub holder: ReplicaId,
    pub end: End,
    /// Who must record the successor.
    pub keepers: Quorum,
    pub witnesses: BTreeSet<ReplicaId>,
    pub grounds: Grounds,
    /// Whether it counts keepers that are on other branches. Those must record the successor too.
    pub has_rivals: bool,
    /// Where a branch that may have been released parts from it.
    pub loss_after: Option<Seqno>,
}

/// Why the reports do not prove any log to be whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PossibleLoss {
    /// Only `heard` keepers `of` those listed gave a report that can be used.
    TooFew { heard: usize, of: usize },
    /// Enough did, but they hold [rival](super::are_rivals) histories, either of which may have been released,
    /// or ends that could not be compared.
    Conflict,
}

/// The furthest log of `identity` that holds all that was released. To learn whether an attestation
/// would help, ask again with `is_attested`.
///
/// Three keepers hold a payment. Rolled-back replicas put a longer branch on a fourth. A recovery
/// that took the furthest log of those four would lose the payment.
pub fn choose(
    identity: Fingerprint,
    reports: &Reports,
    is_attested: bool,
) -> Result<Choice, PossibleLoss> {
    let tally = Tally::of(identity, reports.values().map(|it| it.answer.clone()));
    let (logs, usable) = (furthest_first(&tally, reports), |id: &_| tally.whole(id));

    let prove = |&(end, report): &(End, &Report), passes_unread: bool| {
        let holds = |other: &End| {
            other.checkpoint() == end.checkpoint()
                || other.seqno < end.seqno && report.holds.contains(&other.checkpoint())
                || !BranchesAreNoWitnesses.is_kept()
        };
        let within =
            (logs.iter()).filter(|(end, it)| holds(end) && usable(&it.answer.keeper).is_some());
        let witnessed = within.filter_map(|(_, it)| it.witnessed()).max();
        let is_passed = |other: &End| {
            passes_unread && !report.has_noted_lack(other.checkpoint()) && outruns(witnessed, other)
        };
        let mut witnesses = report.keepers.voters();
        witnesses.retain(|id| {
            usable(id).is_some_and(|answer| answer.is_within(|it| holds(it) || is_passed(it)))
        });
        let among = |id: &_| witnesses.contains(id);
        Some(Choice {
            grounds: Grounds::of(&tally, &report.keepers, among, is_attested)?,
            identity,
            holder: report.answer.keeper,
            end,
            keepers: report.keepers.clone(),
            witnesses,
            has_rivals: false,
            loss_after: None,
        })
    };
    // Unread ends count only if they must, so that a keeper of 0.6.0 names the same witnesses wherever it can choose.
    let proven = |passes_unread| logs.iter().find_map(|log| prove(log, passes_unread));
    proven(false).or_else(|| proven(true)).ok_or_else(|| {
        let furthest = logs.first().map(|(_, report)| report.keepers.clone());
        let keepers = furthest.unwrap_or_default();
        if Grounds::of(&tally, &keepers, |_| true, is_attested).is_some() {
            return PossibleLoss::Conflict;
        }
        let listed = keepers.voters();
        PossibleLoss::TooFew {
            heard: listed.iter().filter_map(usable).count(),
            of: listed.len(),
        }
    })
}

/// The logs of the identity that `tally` is about.
pub(super) fn furthest_first<'a>(tally: &Tally, reports: &'a Reports) -> Vec<(End, &'a Report)> {
    let logs = reports.values().filter(|it| tally.is_about(&it.answer));
    let mut logs = Vec::from_iter(logs.filter_map(|report| Some((report.answer.end?, report))));
    // Of equal logs, one that knows a removal to be released goes first. Such keepers no longer heed
    // the one that left, and must come to the same choice without its report.
    logs.sort_by_key(|(end, report)| {
        (
            Reverse(*end),
            tally.whole(&report.answer.keeper).is_none(),
            report.keepers.voters().len(),
        )
    });
    logs
}

impl Choice {
    /// Whether every later recovery will find the successor, given the answers that keepers gave as
    /// they `recorded` it under one ballot. Their signatures are shown to nobody until then.
    pub fn is_final(&self, recorded: impl IntoIterator<Item = Answer>) -> bool {
        let tally = Tally::of(self.identity, recorded);
        let is_attested = self.grounds == Grounds::Attested;
        Grounds::of(&tally, &self.keepers, |_| true, is_attested).is_some()
    }

    /// The grounds as a link records them.
    pub fn completeness(&self) -> Completeness {
        let (disks, of) = (
            self.witnesses.len() as u32,
            self.keepers.voters().len() as u32,
        );
        if let Some(after) = self.loss_after {
            return Completeness::LossAccepted { disks, of, after };
        }
        match self.grounds {
            Grounds::Margin => Completeness::Quorum { disks, of },
            Grounds::Running => Completeness::MajorityRunning { disks, of },
            Grounds::Attested => Completeness::MajorityAttested { disks, of },
        }
    }
}
