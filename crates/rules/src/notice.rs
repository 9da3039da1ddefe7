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

/// An identity that the archive has yet to show, so that a last resort could not have named it.
pub struct Line<'a> {
    pub identity: Fingerprint,
    /// Back to the last that the archive showed, each with the threshold at its end.
    pub ancestors: &'a [(Fingerprint, Threshold)],
    /// Where the notices led that were in the archive when it opened.
    pub passed: &'a BTreeSet<Fingerprint>,
    /// The notices that its recoveries gave it.
    pub kept: &'a [Served],
}

impl Line<'_> {
    /// The identity with which the operators have gone on from one of its ancestors, by the `posted` notices.
    ///
    /// The operators leave a successor and go back. Its notice is still in the archive, and must not end the
    /// identity that they went on with.
    pub fn rival_in(
        &self,
        posted: &[Served],
        (operators, now): (&BTreeSet<Fingerprint>, &Threshold),
    ) -> Option<Fingerprint> {
        let is_own = |it| it == self.identity || self.ancestors.iter().any(|(own, _)| *own == it);
        let notices = (posted.iter().chain(self.kept)).map(|it| &it.notice.statement);
        let left = notices
            .filter(|it| is_own(it.successor))
            .flat_map(|it| &it.ended);
        let left = BTreeSet::from_iter(left.chain(self.passed));
        let ends_an_ancestor = |served: &&Served| {
            let successor = served.notice.statement.successor;
            let ends = |(ancestor, then): &(Fingerprint, Threshold)| {
                let needed = then.needed.max(now.needed);
                served.ends(ancestor, (operators, &Threshold { needed, ..*then }))
            };
            !is_own(successor)
                && !left.contains(&successor)
                && !self.kept.contains(served)
                && self.ancestors.iter().any(ends)
        };
        (posted.iter().find(ends_an_ancestor)).map(|it| it.notice.statement.successor)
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
    fn an_unseen_identity_heeds_its_parents_notice_unless_its_operators_have_left_that_branch() {
        const RIVAL: Fingerprint = Fingerprint([3; 32]);
        let rival_in = |posted: &[Served], passed: &[Fingerprint], kept: &[Served], needed| {
            let line = Line {
                identity: OWN,
                ancestors: &[(OTHER, Threshold::default())],
                passed: &passed.iter().copied().collect(),
                kept,
            };
            let now = Threshold {
                needed,
                ..Threshold::default()
            };
            line.rival_in(posted, (&[key(1).fingerprint()].into(), &now))
        };
        let own = |ended: &[Fingerprint]| {
            let (ended, successor) = (ended.iter().copied().collect(), OWN);
            let notice = Signed::by(&key(1), Notice { ended, successor });
            Served {
                notice,
                approval: None,
            }
        };
        let rivals = [served(1, OTHER, None)];
        assert_eq!(rival_in(&rivals, &[], &[], 1), Some(RIVAL));
        assert_eq!(rival_in(&rivals, &[], &[own(&[OTHER])], 1), Some(RIVAL));
        assert_eq!(rival_in(&rivals, &[RIVAL], &[], 1), None);
        assert_eq!(rival_in(&rivals, &[], &rivals, 1), None);
        assert_eq!(rival_in(&rivals, &[], &[], 2), None);
        assert_eq!(rival_in(&[served(9, OTHER, None)], &[], &[], 1), None);
        assert_eq!(rival_in(&[own(&[OTHER])], &[], &[], 1), None);
        assert_eq!(
            rival_in(&[rivals[0].clone(), own(&[OTHER, RIVAL])], &[], &[], 1),
            None
        );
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
