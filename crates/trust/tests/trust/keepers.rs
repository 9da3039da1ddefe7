//! Following the keepers' word. The Python verifier passes the same cases.

use kedge_trust::{
    Anchor, Completeness, Epoch, KeeperList, KeeperSuccession, Lineage, LineageRecords, Pins,
    Policy, RecoveryPlan, Route, Seqno, Signed, Statement,
};

use crate::approved::{Case, Disaster, case, keys};
use crate::story::{FULL, LEDGER, SEVEN, Story, check_golden, entry, signed};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/keepers.jsonl");
const FIVE: [u8; 5] = [21, 22, 23, 24, 25];
const THREE: [u8; 3] = [21, 22, 23];
const NEW: [u8; 3] = [41, 42, 43];
const THIEVES: [u8; 3] = [61, 62, 63];
const FOUR_OF_FIVE: Completeness = Completeness::Quorum { disks: 4, of: 5 };

impl Story {
    /// A service whose first certificate names five keepers.
    fn kept() -> Self {
        Self::new().begin_with(&FIVE)
    }

    pub fn last_list(&self) -> Option<&KeeperList> {
        self.0.keeper_lists.last().map(|last| &last.statement)
    }

    fn list(mut self, keepers: &[u8], by: &[u8]) -> Self {
        let (identity, keepers) = (self.last_roster().identity, keepers.iter().map(entry));
        let list = KeeperList::after(self.last_list(), LEDGER, identity, keepers.collect());
        self.0.keeper_lists.push(signed(list, by));
        self
    }

    /// Has the newest certificate name `keepers`.
    fn begin_with(self, keepers: &[u8]) -> Self {
        let (epoch, mut story) = (self.0.links.len(), self.list(keepers, &[]));
        let (roster, list) = (story.last_roster(), story.last_list());
        let anchor = Self::key(epoch).anchor_with_keepers(roster, None, list, Epoch(epoch as u64));
        story.0.certificate = anchor.pem().into();
        story
    }

    /// Has the newest certificate name a policy beside its keepers.
    fn governed(mut self) -> Self {
        let (epoch, policy) = (self.0.links.len(), self.policy(0));
        let (key, roster, list) = (Self::key(epoch), self.last_roster(), self.last_list());
        let anchor = key.anchor_with_keepers(roster, Some(&policy), list, Epoch(epoch as u64));
        self.0.certificate = anchor.pem().into();
        self.0.policies.push(Signed::new(policy));
        self
    }

    fn without_keepers(self, approved_by: &[u8]) -> Self {
        self.disaster(|how| {
            how.plan.supersedes.insert(RecoveryPlan::KEEPERS);
            how.approved_by = approved_by.into();
        })
    }

    fn reopen(self, by: &[u8]) -> Self {
        self.reopen_as(FOUR_OF_FIVE, by, |_| {})
    }

    /// A recovery through the keepers onto new machines. They sign what `alter` leaves.
    fn reopen_as(
        self,
        completeness: Completeness,
        by: &[u8],
        alter: impl FnOnce(&mut KeeperSuccession),
    ) -> Self {
        let keepers = self.last_list().unwrap().hash();
        let mut story = self
            .recover_onto(&NEW, completeness, false, &[])
            .begin_with(&FIVE);
        let unsigned = story.0.successions.pop().unwrap().statement;
        let mut succession = KeeperSuccession {
            parent: unsigned.parent,
            keepers,
            mid_change: false,
            ballot: unsigned.ballot,
            automatic: false,
            certificate: story.0.certificate.clone(),
            link: unsigned.link,
        };
        alter(&mut succession);
        story.0.keeper_successions.push(signed(succession, by));
        story
    }

    /// A new worker, which has only today's certificate.
    fn worker(&self) -> (String, Pins) {
        (self.0.certificate.clone(), Pins::default())
    }

    /// A bank that has pinned all that there is so far.
    fn bank(&self) -> (String, Pins) {
        let anchor = Anchor::from_pem(self.0.certificate.as_bytes()).unwrap();
        (anchor.pem().into(), self.0.accept(&anchor).unwrap().pins())
    }
}

const INVALID: &str = "succession_invalid";

fn recoveries() -> Vec<Case> {
    let new = Story::kept;
    let from_new = |name, verdict, story| case(name, verdict, new().worker(), story);
    let with = |completeness| new().reopen_as(completeness, &THREE, |_| {});
    let saying = |alter: fn(&mut KeeperSuccession)| new().reopen_as(FOUR_OF_FIVE, &THREE, alter);
    let (disks, of, after) = (3, 5, Seqno(10));
    let by_replicas = || new().recover(FULL, &SEVEN);
    let relabel = |all: &mut Lineage| all.keeper_successions[0].statement.automatic = true;
    vec![
        from_new("kept", "follows", new()),
        from_new("through-keepers", "follows", new().reopen(&THREE)),
        from_new(
            "twice-through-keepers",
            "follows",
            new().reopen(&THREE).reopen(&THREE),
        ),
        from_new(
            "two-keepers-down",
            "follows",
            with(Completeness::MajorityRunning { disks, of }),
        ),
        from_new("automatic", "follows", saying(|it| it.automatic = true)),
        from_new(
            "relabelled-automatic",
            INVALID,
            new().reopen(&THREE).edit(relabel),
        ),
        from_new(
            "two-keepers-sign",
            INVALID,
            new().reopen(&[21, 22, 22, 1, 2]),
        ),
        from_new(
            "attested-keepers",
            "disks_attested",
            with(Completeness::MajorityAttested { disks, of }),
        ),
        from_new(
            "keepers-sign-a-loss",
            "loss_accepted",
            with(Completeness::LossAccepted { disks, of, after }),
        ),
        from_new(
            "another-certificate",
            INVALID,
            saying(|it| it.certificate = Story::new().0.certificate),
        ),
        from_new("replicas-sign-for-keepers", INVALID, by_replicas()),
        from_new(
            "named-keepers-withheld",
            INVALID,
            by_replicas().edit(|all| all.keeper_lists.clear()),
        ),
    ]
}

fn changes() -> Vec<Case> {
    let new = Story::kept;
    let from_new = |name, verdict, story| case(name, verdict, new().worker(), story);
    let changed_by = |by| new().list(&[21, 24, 25, 26, 27], by);
    let changed = || changed_by(&THREE);
    let mid_change = |by| changed().reopen_as(FOUR_OF_FIVE, by, |it| it.mid_change = true);
    let other_replicas = || new().change(&THIEVES, &[1, 2, 3, 4]);
    vec![
        from_new(
            "keepers-changed",
            "follows",
            changed().reopen(&[25, 26, 27]),
        ),
        from_new("departed-keepers-sign", INVALID, changed().reopen(&THREE)),
        from_new(
            "replicas-change-the-keepers",
            INVALID,
            changed_by(&SEVEN).reopen(&[25, 26, 27]),
        ),
        from_new("both-lists-sign", "follows", mid_change(&[21, 24, 25])),
        from_new("one-of-two-lists-signs", INVALID, mid_change(&[25, 26, 27])),
        case(
            "around-the-pinned-keepers",
            INVALID,
            changed().bank(),
            new().reopen(&THREE),
        ),
        case(
            "a-roster-that-keepers-never-had",
            "follows",
            other_replicas().bank(),
            new().reopen(&THREE),
        ),
        case(
            "no-recovery-drops-the-roster",
            INVALID,
            other_replicas().bank(),
            new(),
        ),
    ]
}

fn first_listings() -> Vec<Case> {
    let old = Story::new;
    let listed = || old().list(&FIVE, &[1, 2, 3, 4]);
    let replace = |story: Story| story.change(&[5, 6, 7], &[4, 5, 6, 7]);
    let stolen = replace(old().list(&THIEVES, &[1, 2, 3, 4])).reopen(&THIEVES);
    vec![
        case(
            "listed-later",
            "follows",
            old().bank(),
            listed().reopen(&THREE),
        ),
        case(
            "listed-by-three-replicas",
            INVALID,
            old().worker(),
            old().list(&FIVE, &[1, 2, 3]).reopen(&THREE),
        ),
        case(
            "listed-then-replicas-sign",
            INVALID,
            old().worker(),
            listed().recover(FULL, &SEVEN),
        ),
        case(
            "pinned-keepers-withheld",
            INVALID,
            listed().bank(),
            old().recover(FULL, &SEVEN),
        ),
        case(
            "listed-by-an-earlier-roster",
            "follows",
            replace(listed()).bank(),
            replace(listed()).reopen(&THREE),
        ),
        case(
            "listed-by-departed-replicas",
            INVALID,
            replace(old()).bank(),
            stolen,
        ),
    ]
}

fn policies() -> Vec<Case> {
    let new = || Story::kept().governed();
    let stops = |name, caller, story| case(name, "loss_accepted", caller, story);
    let approved = |name, caller, story| case(name, "approved", caller, story);
    let (first, next) = (&[51, 52], &[54, 55]);
    let rotate = |story: Story, by| story.change_policy(by, |it| it.operators = keys(next));
    let rotated = || rotate(new(), &THREE);
    let forge = |story: Story| {
        let roster = story.last_roster().hash();
        let to_thieves = |it: &mut Policy| {
            (it.version, it.roster, it.operators) = (9, roster, keys(&THIEVES));
        };
        story.change_policy(&SEVEN, to_thieves)
    };
    let steal = |story| forge(story).without_keepers(&THIEVES);
    let changed = || new().list(&[21, 24, 25, 26, 27], &THREE);
    let list = |story: Story| story.list(&FIVE, &SEVEN);
    let after_a_forgery = list(forge(Story::new())).change_policy(&THREE, |it| it.version = 1);
    vec![
        approved(
            "without-keepers",
            new().worker(),
            new().without_keepers(first),
        ),
        approved(
            "keepers-name-operators",
            new().bank(),
            rotated().without_keepers(next),
        ),
        approved(
            "new-keepers-name-operators",
            new().worker(),
            rotate(changed(), &[25, 26, 27]).without_keepers(next),
        ),
        approved(
            "not-yet-signed-again",
            changed().bank(),
            changed().without_keepers(first),
        ),
        approved(
            "keepers-outrank-replicas",
            forge(Story::new()).bank(),
            after_a_forgery.without_keepers(first),
        ),
        stops("replicas-name-operators", new().bank(), steal(new())),
        stops(
            "replicas-name-a-workers-operators",
            new().worker(),
            steal(new()),
        ),
        stops(
            "replicas-sign-a-first-policy",
            Story::kept().bank(),
            steal(Story::kept()),
        ),
        stops(
            "listed-then-replicas-name-operators",
            list(Story::new()).bank(),
            steal(list(Story::new())),
        ),
        stops(
            "replicas-and-two-keepers-name-operators",
            new().bank(),
            rotate(new(), &[1, 2, 3, 4, 5, 6, 7, 21, 22, 51, 100]).without_keepers(next),
        ),
        stops(
            "departed-keepers-name-operators",
            changed().bank(),
            rotate(changed(), &THREE).without_keepers(next),
        ),
        stops(
            "back-to-the-certificates-operators",
            rotated().bank(),
            new().without_keepers(first),
        ),
    ]
}

/// The operators have truly approved a recovery through the keepers.
fn plans() -> Vec<Case> {
    let new = || Story::kept().governed();
    let from_new = |name, verdict, story| case(name, verdict, new().bank(), story);
    let attested = Completeness::MajorityAttested { disks: 3, of: 5 };
    let on_trust =
        |how: &mut Disaster| (how.plan.disks_intact, how.completeness) = (true, attested);
    let planned = |story: Story| {
        let onto_new = |how: &mut Disaster| {
            on_trust(how);
            how.plan.onto = NEW.iter().map(entry).collect();
        };
        let plans = new().disaster(onto_new).0.plans;
        story.edit(|all| all.plans = plans).opens(&NEW)
    };
    let reopen = |story: Story, by| story.reopen_as(attested, by, |_| {});
    vec![
        from_new(
            "attested-and-approved",
            "approved",
            planned(reopen(new(), &THREE)),
        ),
        from_new(
            "attested-and-run-again",
            "approved",
            planned(reopen(new(), &THREE).reopen(&THREE)),
        ),
        from_new(
            "opened-behind-the-keepers",
            INVALID,
            new().disaster(|how| how.completeness = FULL),
        ),
        from_new(
            "attested-behind-the-keepers",
            "disks_attested",
            new().disaster(on_trust),
        ),
        from_new(
            "attested-by-two-keepers",
            "disks_attested",
            planned(reopen(new(), &[21, 22])),
        ),
        from_new(
            "run-again-behind-the-keepers",
            "disks_attested",
            planned(reopen(new(), &THREE).reopen(&[])),
        ),
        from_new(
            "opened-with-another-certificate",
            "disks_attested",
            planned(reopen(new(), &THREE).governed()),
        ),
    ]
}

#[test]
fn a_later_roster_brings_back_no_earlier_policy() {
    let forged = Story::new().change_policy(&SEVEN, |it| it.version = 9);
    let first = (forged.clone().list(&FIVE, &SEVEN)).change_policy(&THREE, |it| it.version = 1);
    let newest = first.clone().change_policy(&THREE, |_| {}).bank().1;
    for stale in [forged, first] {
        let identity = stale.last_roster().identity;
        let mut pins = stale.change(&THIEVES, &SEVEN).bank().1;
        pins.learn(identity, &newest);
        assert_eq!(pins.policy, newest.policy);
    }
}

#[test]
fn a_caller_follows_only_a_majority_of_todays_keepers() {
    let cases = [
        recoveries(),
        changes(),
        first_listings(),
        policies(),
        plans(),
    ];
    check_golden(GOLDEN, &Vec::from_iter(cases.into_iter().flatten()));
}

#[test]
fn a_worker_finds_the_keepers_in_its_certificate_and_follows_from_any_identity() {
    let middle = Story::kept().reopen(&THREE);
    let held = Anchor::from_pem(middle.0.certificate.as_bytes()).unwrap();
    assert_eq!(held.keeper_urls(), FIVE.map(|number| entry(&number).url));
    let whole = middle.reopen(&THREE).0;
    let part = whole.since(held.fingerprint()).unwrap();
    let Ok(Route::Signed(followed)) = part.verify(&held, &Pins::default()) else {
        panic!("it is not followed");
    };
    assert_eq!(followed.anchor().pem(), whole.certificate);
}

#[test]
fn a_ledger_with_keepers_records_no_list_policy_or_succession_that_replicas_signed() {
    let (story, mut records) = (Story::kept().governed(), LineageRecords::default());
    records.add_roster(&story.0.rosters[0]).unwrap();
    records.add_keeper_list(&story.0.keeper_lists[0]).unwrap();
    let list = |keepers, by| story.clone().list(keepers, by).0.keeper_lists.remove(1);
    assert!(records.add_keeper_list(&list(&THIEVES, &SEVEN)).is_err());
    assert!(records.add_keeper_list(&list(&[21, 22], &FIVE)).is_err());
    records.add_policy(&story.0.policies[0]).unwrap();
    let policy = |by, signing| {
        let next = story.clone().change_policy(by, |it| it.roster = signing);
        next.0.policies[1].clone()
    };
    let (roster, keepers) = (story.last_roster().hash(), story.policy(0).roster);
    assert!(records.add_policy(&policy(&SEVEN, roster)).is_err());
    assert!(records.add_policy(&policy(&SEVEN, keepers)).is_err());
    assert_eq!(records.add_policy(&policy(&THREE, keepers)), Ok(true));
    let stolen = story.clone().recover(FULL, &SEVEN).0.successions;
    assert!(records.add_succession(&stolen[0]).is_err());
    let kept = story.reopen(&THREE).0.keeper_successions;
    assert_eq!(records.add_keeper_succession(&kept[0]), Ok(true));
}
