//! Which approved recoveries a caller follows. Each case is also a golden file.

use std::collections::BTreeSet;

use kedge_trust::{
    Anchor, Approval, ApprovedPlan, BanksFollow, Checkpoint, Completeness, Endorsement, Epoch,
    Fingerprint, Halt, Hash, Lineage, Link, Opened, Pins, Policy, RecoveryPlan, Route, Seqno,
    ServiceKey, Signed, Statement, merkle,
};
use serde::{Deserialize, Serialize};

use crate::story::{FULL, LEDGER, SEVEN, Story, check_golden, entry, machine, signed};

const GOLDEN: &str = "tests/golden/approvals.jsonl";
const OPERATORS: [u8; 3] = [51, 52, 53];
const TWO: [u8; 2] = [51, 52];
const THIEVES: [u8; 3] = [61, 62, 63];
const SPARES: [u8; 5] = [11, 12, 13, 14, 15];
const FOUR: [u8; 4] = [11, 12, 13, 14];

pub fn keys(numbers: &[u8]) -> BTreeSet<Fingerprint> {
    BTreeSet::from_iter(numbers.iter().map(|one| machine(*one).fingerprint()))
}

fn lost_after(seqno: u64) -> Completeness {
    let (disks, of, after) = (0, 7, Seqno(seqno));
    Completeness::LossAccepted { disks, of, after }
}

/// One recovery, as it goes unless a case says otherwise.
#[derive(Clone)]
pub struct Disaster {
    pub plan: RecoveryPlan,
    version: u64,
    pub approved_by: Vec<u8>,
    /// The seed of the new key.
    seed: u8,
    onto: Vec<u8>,
    pub completeness: Completeness,
    opened_by: Vec<u8>,
}

impl Story {
    fn with_policy() -> Self {
        Self::new().name_policy(&Self::key(0), 0)
    }

    fn anchor(&self) -> Anchor {
        Anchor::from_pem(self.0.certificate.as_bytes()).unwrap()
    }

    fn last_policy(&self) -> &Policy {
        &self.0.policies.last().unwrap().statement
    }

    pub fn policy(&self, version: u64) -> Policy {
        let identity = self.last_roster().identity;
        let list = self.last_list().filter(|list| list.identity == identity);
        Policy {
            identity,
            version,
            roster: list.map_or(self.last_roster().hash(), Statement::hash),
            banks_follow: BanksFollow::Approved,
            operators: keys(&OPERATORS),
            needed: 2,
            spares: SPARES.iter().map(entry).collect(),
        }
    }

    fn name_policy(mut self, key: &ServiceKey, version: u64) -> Self {
        let (policy, epoch) = (self.policy(version), Epoch(self.0.links.len() as u64));
        let anchor = key.anchor_naming(self.last_roster(), Some(&policy), epoch);
        self.0.certificate = anchor.pem().into();
        self.0.policies.push(Signed::new(policy));
        self
    }

    pub fn change_policy(mut self, by: &[u8], change: impl FnOnce(&mut Policy)) -> Self {
        let last = self.0.policies.last().map(|last| &last.statement);
        let mut next = self.policy(last.map_or(0, |last| last.version + 1));
        change(&mut next);
        self.0.policies.push(signed(next, by));
        self
    }

    pub fn disaster(self, vary: impl FnOnce(&mut Disaster)) -> Self {
        let last = 10 * (self.0.links.len() as u64 + 1);
        let mut how = Disaster {
            plan: RecoveryPlan {
                onto: SPARES.iter().map(entry).collect(),
                sites: [("réplica11".into(), "north".into())].into(),
                sites_needed: Some(1),
                floor: Some(Checkpoint {
                    seqno: Seqno(last),
                    root: Hash([self.0.links.len() as u8; 32]),
                }),
                accept_loss_after: Some(Seqno(last)),
                banks_follow: BanksFollow::Approved,
                ..RecoveryPlan::default()
            },
            version: (self.0.policies.last()).map_or(0, |last| last.statement.version),
            approved_by: TWO.into(),
            seed: 101 + self.0.links.len() as u8,
            onto: SPARES.into(),
            completeness: lost_after(last),
            opened_by: FOUR.into(),
        };
        vary(&mut how);
        let approval = Approval {
            identity: self.last_roster().identity,
            version: how.version,
            plan: how.plan.hash(),
        };
        let key = ServiceKey::from_seed([how.seed; 32]);
        let mut story = self.recover_as(&key, &how.onto, how.completeness, false, &[]);
        story.0.successions.pop();
        story.0.plans.push(ApprovedPlan {
            plan: how.plan,
            approval: signed(approval, &how.approved_by),
        });
        story
            .name_policy(&key, how.version + 1)
            .opens(&how.opened_by)
    }

    pub fn opens(mut self, by: &[u8]) -> Self {
        let opened = Opened {
            approval: self.0.plans.last().unwrap().approval.statement.hash(),
            certificate: self.0.certificate.clone(),
        };
        self.0
            .opened
            .extend((!by.is_empty()).then(|| signed(opened, by)));
        self
    }

    /// What a caller holds once it has followed this story from its beginning.
    fn caller(&self) -> (String, Pins) {
        let first = Self::with_policy().anchor();
        let followed = match self.0.verify(&first, &Pins::default()).unwrap() {
            Route::Signed(followed) => followed,
            Route::Approved(provisional) => provisional.whatever_it_lost(),
        };
        (followed.anchor().pem().into(), followed.pins())
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    name: String,
    /// `follows`, `approved`, or the code of the refusal.
    verdict: String,
    held: String,
    pins: Pins,
    lineage: Lineage,
    /// What the caller pins afterwards.
    pinned: Option<Pins>,
}

pub fn case(name: &str, verdict: &str, (held, pins): (String, Pins), story: Story) -> Case {
    let anchor = Anchor::from_pem(held.as_bytes()).unwrap();
    let (found, followed) = match story.0.verify(&anchor, &pins) {
        Ok(Route::Signed(followed)) => ("follows", Some(followed)),
        Ok(Route::Approved(one)) => ("approved", Some(one.whatever_it_lost())),
        Err(unfollowed) => (unfollowed.halt.code().name(), None),
    };
    assert_eq!(found, verdict, "{name}");
    if let Some(followed) = &followed {
        assert_eq!(followed.anchor().pem(), story.0.certificate, "{name}");
    }
    Case {
        name: name.into(),
        verdict: verdict.into(),
        held,
        pins,
        lineage: story.0,
        pinned: followed.map(|followed| followed.pins()),
    }
}

fn recoveries() -> Vec<Case> {
    let new = Story::with_policy;
    let from_new = |name, verdict, story| case(name, verdict, new().caller(), story);
    let approved = |name, story| from_new(name, "approved", story);
    let stops = |name, story| from_new(name, "loss_accepted", story);
    let usual = |_: &mut Disaster| {};
    let (disks, of, after) = (4, 7, Seqno(10));
    let attested = Completeness::MajorityAttested { disks, of };
    let rerun = new()
        .disaster(|how| how.opened_by.clear())
        .recover_onto(&SPARES, lost_after(20), false, &[])
        .edit(|all| all.successions.clear())
        .name_policy(&Story::key(2), 2)
        .opens(&FOUR);
    let by_root = |lineage: &mut Lineage| {
        let claims = Endorsement {
            operators_replaced: true,
            ..*lineage.links[0].claims()
        };
        lineage.links[0] = Link::sign(&claims, &Story::key(1));
    };
    let second = |opened_by: &[u8]| {
        new().disaster(|how| (how.seed, how.opened_by) = (200, opened_by.into()))
    };
    let first_word = new().disaster(usual).0.opened;
    vec![
        from_new("nothing-new", "follows", new()),
        from_new("lossless", "follows", new().recover(FULL, &SEVEN)),
        approved("all-replicas-lost", new().disaster(usual)),
        approved(
            "attested-disks",
            new().disaster(|how| (how.plan.disks_intact, how.completeness) = (true, attested)),
        ),
        approved(
            "unsigned-but-whole",
            new().disaster(|how| how.completeness = FULL),
        ),
        approved(
            "more-was-found",
            new().disaster(|how| how.plan.accept_loss_after = Some(Seqno(8))),
        ),
        approved("through-an-unopened-identity", rerun),
        approved(
            "two-disasters-and-a-lossless-one",
            new().disaster(usual).disaster(usual).recover(FULL, &FOUR),
        ),
        stops(
            "one-approval",
            new().disaster(|how| how.approved_by = vec![51, 51]),
        ),
        stops(
            "strangers-approve",
            new().disaster(|how| how.approved_by = vec![51, 61, 62]),
        ),
        stops(
            "not-for-banks",
            new().disaster(|how| how.plan.banks_follow = BanksFollow::Lossless),
        ),
        approved("its-policy-was-lost", new().disaster(|how| how.version = 1)),
        stops("dangling", new().disaster(|how| how.opened_by.clear())),
        stops(
            "opened-by-a-bare-majority",
            new().disaster(|how| how.opened_by = vec![11, 12, 13]),
        ),
        stops(
            "opened-by-others",
            new().disaster(|how| how.opened_by = SEVEN.into()),
        ),
        stops(
            "another-roster",
            new().disaster(|how| how.onto = FOUR.into()),
        ),
        stops(
            "a-greater-loss",
            new().disaster(|how| how.completeness = lost_after(9)),
        ),
        stops(
            "no-loss-approved",
            new().disaster(|how| how.plan.accept_loss_after = None),
        ),
        stops(
            "below-the-floor",
            new().disaster(|how| how.plan.floor.as_mut().unwrap().seqno = Seqno(11)),
        ),
        stops(
            "an-edited-plan",
            new()
                .disaster(usual)
                .edit(|all| all.plans[0].plan.without_archive = true),
        ),
        stops("operators-replaced", new().disaster(usual).edit(by_root)),
        stops(
            "a-second-successor",
            second(&[15]).edit(|all| all.opened = first_word),
        ),
        stops(
            "every-service-key-three-replicas-and-an-operator",
            new().disaster(|how| {
                how.approved_by = vec![51, 1, 2, 3, 100];
                how.opened_by = SPARES.into();
            }),
        ),
        stops(
            "three-of-the-plans-keys",
            second(&[11, 12, 13, 51, 100, 200]),
        ),
        from_new(
            "disks-not-attested",
            "disks_attested",
            new().disaster(|how| how.completeness = attested),
        ),
        from_new(
            "a-drill",
            "succession_invalid",
            new().disaster(|how| how.completeness = Completeness::Drill { disks, of, after }),
        ),
    ]
}

fn policies() -> Vec<Case> {
    let new = Story::with_policy;
    let (four, usual) = (&SEVEN[..4], |_: &mut Disaster| {});
    let to_thieves = |policy: &mut Policy| policy.operators = keys(&THIEVES);
    let by_thieves = |how: &mut Disaster| how.approved_by = THIEVES.into();
    let changed = || new().change_policy(four, to_thieves);
    let moved = || new().change(&SPARES, four);
    let old_roster = new().last_roster().hash();
    let late = Story::new().change_policy(four, |_| {});
    let before_any = (Story::new().0.certificate, Pins::default());
    let from_new = |name, verdict, story| case(name, verdict, new().caller(), story);
    let stops = |name, story| from_new(name, "loss_accepted", story);
    vec![
        from_new("new-operators", "approved", changed().disaster(by_thieves)),
        case(
            "a-first-policy-signed-later",
            "approved",
            before_any.clone(),
            late.disaster(usual),
        ),
        case(
            "no-policy",
            "loss_accepted",
            before_any.clone(),
            Story::new().disaster(usual),
        ),
        case(
            "a-first-policy-by-a-minority",
            "loss_accepted",
            before_any,
            Story::new()
                .change_policy(&[1, 2, 3], |_| {})
                .disaster(usual),
        ),
        stops("retired-operators", changed().disaster(usual)),
        stops(
            "a-policy-by-a-minority",
            new()
                .change_policy(&[1, 2, 3, 51, 100], to_thieves)
                .disaster(by_thieves),
        ),
        case(
            "an-older-policy",
            "loss_accepted",
            changed().caller(),
            changed()
                .change_policy(four, |policy| policy.version = 0)
                .disaster(usual),
        ),
        stops(
            "turned-off",
            new()
                .change_policy(four, |policy| policy.banks_follow = BanksFollow::Lossless)
                .disaster(usual),
        ),
        stops(
            "half-of-the-operators",
            new()
                .change_policy(four, |policy| policy.operators = keys(&[51, 52, 53, 54]))
                .disaster(usual),
        ),
        stops(
            "a-lapsed-plan",
            new()
                .change_policy(four, |_| {})
                .disaster(|how| how.version = 0),
        ),
        case(
            "a-lapsed-plan-around-the-pin",
            "loss_accepted",
            new().change_policy(four, |_| {}).caller(),
            new().disaster(usual),
        ),
        case(
            "a-policy-by-the-replaced",
            "loss_accepted",
            moved().caller(),
            moved()
                .change_policy(&SEVEN, |policy| {
                    policy.roster = old_roster;
                    to_thieves(policy);
                })
                .disaster(by_thieves),
        ),
        case(
            "moved-and-not-yet-signed-again",
            "approved",
            moved().caller(),
            moved().disaster(usual),
        ),
    ]
}

fn crossings() -> Vec<Case> {
    let new = Story::with_policy;
    let first = || new().disaster(|_| {});
    let rival = |seed: u8, supersedes: &[Fingerprint]| {
        new().disaster(|how| {
            (how.seed, how.plan.without_archive) = (seed, true);
            how.plan.supersedes.extend(supersedes);
        })
    };
    let named = [first().anchor().fingerprint()];
    let by_plan = [Fingerprint(first().0.plans[0].plan.hash().0)];
    let rotated = first().change_policy(&FOUR, |policy| policy.operators = keys(&THIEVES));
    vec![
        case(
            "superseded",
            "approved",
            first().caller(),
            rival(200, &named),
        ),
        case(
            "superseded-by-its-plan",
            "approved",
            first().caller(),
            rival(200, &by_plan),
        ),
        case(
            "a-rival",
            "loss_accepted",
            first().caller(),
            rival(200, &[]),
        ),
        case(
            "back-to-the-abandoned",
            "loss_accepted",
            rival(200, &named).caller(),
            first(),
        ),
        case(
            "a-rival-of-the-second",
            "loss_accepted",
            rival(200, &named).caller(),
            rival(201, &named),
        ),
        case(
            "superseded-by-retired-operators",
            "loss_accepted",
            rotated.caller(),
            rival(200, &named),
        ),
    ]
}

#[test]
fn a_caller_follows_only_an_opened_plan_that_enough_of_todays_operators_approved() {
    let cases = [recoveries(), policies(), crossings()];
    check_golden(GOLDEN, &Vec::from_iter(cases.into_iter().flatten()));
}

#[test]
fn a_caller_that_slept_through_24_disasters_catches_up_in_one_step() {
    let story = (0..24).fold(Story::with_policy(), |story, _| story.disaster(|_| {}));
    let (held, pins) = story.caller();
    assert_eq!(held, story.0.certificate);
    assert_eq!(pins.policy.as_ref(), Some(story.last_policy()));
}

#[test]
fn a_bank_adopts_an_approved_identity_only_if_it_holds_what_the_bank_was_told() {
    let tree = |leaves: &[u8]| {
        let hashes = Vec::from_iter(leaves.iter().map(|leaf| merkle::leaf_hash(&[*leaf])));
        let (seqno, root) = (Seqno(leaves.len() as u64), merkle::root_of(&hashes));
        Checkpoint { seqno, root }
    };
    let (held, story) = (
        Story::with_policy().anchor(),
        Story::with_policy().disaster(|_| {}),
    );
    let Ok(Route::Approved(provisional)) = story.0.verify(&held, &Pins::default()) else {
        panic!("it is approved");
    };
    let confirm = |seen: &[u8], epoch: usize| {
        let signed = tree(&[1, 2, 3]).sign(&Story::key(epoch), LEDGER, Epoch(1));
        (provisional.clone()).confirm(&tree(seen), &signed, &[merkle::leaf_hash(&[3])])
    };
    assert_eq!(*confirm(&[1, 2], 1).unwrap().anchor(), story.anchor());
    assert!(matches!(
        confirm(&[1, 9], 1),
        Err(Halt::LossAccepted { .. })
    ));
    assert!(matches!(
        confirm(&[1, 2], 0),
        Err(Halt::SuccessionInvalid(_))
    ));
    assert!(matches!(
        story.0.follow(&held, None),
        Err(Halt::LossAccepted { .. })
    ));
}
