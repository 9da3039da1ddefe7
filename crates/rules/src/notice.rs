//! When a notice of a recovery ends a replica's identity.
//!
//! Every machine is lost, and the service is recovered from the archive onto new ones. The old ones
//! come back. No node that they list has heard of it, so they reopen and settle payments.
//!
//! Anyone can put a successor in the archive, so that proves nothing. A notice needs just what a
//! fence needs: one of today's operators, and the approvals if more than one is required.

use std::collections::BTreeSet;

use kedge_books::{Plan, Proposal, Threshold};
use kedge_trust::{Fingerprint, Notice, Signed};
use serde::{Deserialize, Serialize};

use crate::approvals::{self, Subject};

/// A notice, with the approved plan under which its recovery ran.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub notice: Signed<Notice>,
    pub approval: Option<Proposal>,
}

impl Served {
    /// Whether it ends `identity`, for a replica that knows these `operators`.
    pub fn ends(
        &self,
        identity: &Fingerprint,
        (operators, threshold): (&BTreeSet<Fingerprint>, &Threshold),
    ) -> bool {
        let is_approved = |plan: &Proposal| {
            // A plan that abandons a successor is for an ancestor, whose version says nothing of this one's.
            let abandons =
                matches!(&plan.plan, Plan::Recovery(it) if it.supersedes.contains(identity));
            let is_current = plan.identity == *identity
                && approvals::check_version(plan, Subject::Same, (threshold, false)).is_ok();
            (is_current || abandons)
                && approvals::approved(Some(plan), Subject::Same, (operators, threshold)).is_ok()
        };
        self.notice.statement.ended.contains(identity)
            && !self.notice.signers().is_disjoint(operators)
            && (threshold.needed <= 1 || self.approval.as_ref().is_some_and(is_approved))
    }
}

/// The threshold by which a replica judges a notice, if it has `noted` one before its last reopenings.
///
/// The lost replicas start a moment before the archive's mount does. Their reopening moves the version
/// on. If that made the notice's plan lapse, they would settle payments beside the successor for good.
pub fn before_reopenings(now: Threshold, noted: Option<Threshold>) -> Threshold {
    let is_only_reopened = |then: &Threshold| {
        (then.needed, then.last) == (now.needed, now.last) && then.version <= now.version
    };
    noted.filter(is_only_reopened).unwrap_or(now)
}

/// `earlier`, and those of `later` that it lacks. Two that end one identity are both kept, since its
/// replicas may know the signer or the plan of only one.
pub fn merge(mut earlier: Vec<Served>, later: impl IntoIterator<Item = Served>) -> Vec<Served> {
    for served in later {
        if !earlier.contains(&served) {
            earlier.push(served);
        }
    }
    earlier
}

#[cfg(test)]
mod tests {
    use kedge_trust::{OwnKey, RecoveryPlan};

    use super::*;

    const OWN: Fingerprint = Fingerprint([1; 32]);
    const OTHER: Fingerprint = Fingerprint([2; 32]);

    fn key(seed: u8) -> OwnKey {
        OwnKey::from_seed([seed; 32])
    }

    fn served(signer: u8, ended: Fingerprint, approval: Option<Proposal>) -> Served {
        let (ended, successor) = ([ended].into(), Fingerprint([3; 32]));
        let notice = Signed::by(&key(signer), Notice { ended, successor });
        Served { notice, approval }
    }

    /// Keys 1 to 3 are the operators', and the directory is at version 5.
    fn ends(served: &Served, needed: u32) -> bool {
        let operators = (1..=3).map(|seed| key(seed).fingerprint()).collect();
        let (version, last) = (5, None);
        let threshold = Threshold {
            needed,
            version,
            last,
        };
        served.ends(&OWN, (&operators, &threshold))
    }

    #[test]
    fn only_an_operators_notice_of_this_very_identity_ends_it() {
        assert!(ends(&served(1, OWN, None), 1));
        assert!(!ends(&served(9, OWN, None), 1));
        let mut renamed = served(1, OTHER, None);
        assert!(!ends(&renamed, 1));
        renamed.notice.statement.ended.insert(OWN);
        assert!(!ends(&renamed, 1));
    }

    #[test]
    fn a_reopening_makes_no_notice_lapse_and_an_approved_change_does() {
        let at = |version, plan| Threshold {
            needed: 2,
            version,
            last: Some(kedge_trust::Hash([plan; 32])),
        };
        assert_eq!(before_reopenings(at(7, 1), Some(at(5, 1))), at(5, 1));
        assert_eq!(before_reopenings(at(7, 2), Some(at(5, 1))), at(7, 2));
        assert_eq!(before_reopenings(at(7, 1), None), at(7, 1));
    }

    #[test]
    fn one_operator_alone_ends_nothing_where_two_are_needed() {
        let with = |identity, version, plan: fn(RecoveryPlan) -> Plan, signers: &[u8]| {
            let mut proposal = Proposal::new(identity, version, plan(RecoveryPlan::default()));
            let approval = proposal.approval().statement;
            proposal.signatures = signers.iter().map(|it| key(*it).sign(&approval)).collect();
            ends(&served(1, OWN, Some(proposal)), 2)
        };
        assert!(with(OWN, 5, Plan::Recovery, &[2, 3]));
        assert!(!ends(&served(1, OWN, None), 2));
        assert!(!with(OWN, 5, Plan::Recovery, &[1, 9]));
        assert!(!with(OWN, 4, Plan::Recovery, &[2, 3]));
        assert!(!with(OTHER, 5, Plan::Recovery, &[2, 3]));
        assert!(!with(OWN, 5, Plan::Drill, &[2, 3]));

        let abandons = |mut plan: RecoveryPlan| {
            plan.supersedes.insert(OWN);
            Plan::Recovery(plan)
        };
        assert!(with(OTHER, 4, abandons, &[2, 3]));
        assert!(with(OTHER, 3, abandons, &[2, 3]));
        assert!(!with(OTHER, 4, abandons, &[2]));
    }
}
