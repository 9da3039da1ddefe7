//! Following the keepers' word. The Python verifier passes the same cases.

use kedge_trust::{
    Anchor, Completeness, Epoch, KeeperList, KeeperSuccession, Lineage, LineageRecords, Pins,
    Route, Seqno, Statement,
};

use crate::approved::{Case, case};
use crate::story::{FULL, LEDGER, SEVEN, Story, check_golden, entry, signed};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/keepers.jsonl");
const FIVE: [u8; 5] = [21, 22, 23, 24, 25];
const THREE: [u8; 3] = [21, 22, 23];
const THIEVES: [u8; 3] = [61, 62, 63];
const FOUR_OF_FIVE: Completeness = Completeness::Quorum { disks: 4, of: 5 };

impl Story {
    /// A service whose first certificate names five keepers.
    fn kept() -> Self {
        Self::new().begin_with(&FIVE)
    }

    fn last_list(&self) -> Option<&KeeperList> {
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
            .recover_onto(&[41, 42, 43], completeness, false, &[])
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

#[test]
fn a_caller_follows_only_a_majority_of_todays_keepers() {
    let cases = [recoveries(), changes(), first_listings()];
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
fn a_ledger_with_keepers_records_no_list_or_succession_that_replicas_signed() {
    let (story, mut records) = (Story::kept(), LineageRecords::default());
    records.add_roster(&story.0.rosters[0]).unwrap();
    records.add_keeper_list(&story.0.keeper_lists[0]).unwrap();
    let list = |keepers, by| story.clone().list(keepers, by).0.keeper_lists.remove(1);
    assert!(records.add_keeper_list(&list(&THIEVES, &SEVEN)).is_err());
    assert!(records.add_keeper_list(&list(&[21, 22], &FIVE)).is_err());
    let stolen = story.clone().recover(FULL, &SEVEN).0.successions;
    assert!(records.add_succession(&stolen[0]).is_err());
    let kept = story.reopen(&THREE).0.keeper_successions;
    assert_eq!(records.add_keeper_succession(&kept[0]), Ok(true));
}
