//! Sites, spares and the settings that rest on them.

use kedge_books::*;
use kedge_trust::{BanksFollow, Format};

use crate::harness::*;

fn member(name: &str, number: u8) -> Member {
    Member {
        name: name.into(),
        url: format!("https://{name}:7000"),
        key: key(number),
    }
}

fn site(name: &str, site: &str) -> Change {
    let (name, site) = (name.into(), site.into());
    Change::Site { name, site }
}

fn refusal(leader: &mut Leader, changes: &[Change]) -> Option<String> {
    match leader.ask(Request::Changes(changes.to_vec())) {
        Reply::Changes(outcome) => outcome.err(),
        other => panic!("{other:?}"),
    }
}

fn two_sites() -> Vec<Change> {
    vec![
        Change::AddReplica(member("r1", 5)),
        Change::AddSpare(member("s1", 6)),
        site("r1", "north"),
        site("s1", "south"),
        Change::SitesNeeded(2),
    ]
}

#[test]
fn a_ledger_in_format_2_takes_sites_only_after_its_upgrade_and_replays_alike() {
    let mut leader = Leader::small_in(Format::V2);
    assert!(
        refusal(&mut leader, &two_sites())
            .unwrap()
            .contains("format 3")
    );
    leader.ask(Request::Upgrade(Format::NEWEST, Vec::new()));
    assert_eq!(refusal(&mut leader, &two_sites()), None);
    let mut follower = Executor::new(State::empty());
    for block in &leader.blocks {
        follower.replay(block).unwrap();
        follower.commit();
    }
    assert_eq!(follower.state().format(), Format::NEWEST);
    assert_eq!(follower.digest(), leader.executor.digest());
}

#[test]
fn no_request_leaves_settings_that_cannot_be_kept() {
    let mut leader = Leader::small_in(Format::V2);
    leader.ask(Request::Upgrade(Format::NEWEST, Vec::new()));
    assert_eq!(refusal(&mut leader, &two_sites()), None);
    let removal = Change::RemoveSpare { name: "s1".into() };
    for (change, cause) in [
        (Change::SitesNeeded(3), "only 2 sites"),
        (Change::SitesNeeded(0), "at least 1"),
        (removal.clone(), "only 1 sites"),
        (site("s1", "north"), "only 1 sites"),
        (site("nobody", "north"), "no node"),
        (Change::AddSpare(member("r1", 5)), "belongs to the replica"),
        (Change::BanksFollow(BanksFollow::Approved), "two operators"),
    ] {
        let refusal = refusal(&mut leader, &[change]).unwrap();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(
        refusal(&mut leader, &[removal, Change::SitesNeeded(1)]),
        None
    );
}

#[test]
fn a_promoted_spare_keeps_its_site() {
    let mut directory = Directory::default();
    for change in two_sites()
        .iter()
        .chain([&Change::AddReplica(member("s1", 6))])
    {
        assert_eq!(directory.apply(change), Ok(true));
    }
    assert_eq!(
        directory.principal(&key(6)),
        Some(Principal::Replica("s1".into()))
    );
    assert_eq!(
        (directory.spares().len(), directory.site_of("s1")),
        (0, "south")
    );
}

fn three_keepers() -> [Change; 3] {
    [7, 8, 9].map(|number| Change::AddKeeper(member(&format!("k{number}"), number)))
}

#[test]
fn recover_after_needs_keepers_and_ends_with_them() {
    let after = |millis| Change::RecoverAfter(std::num::NonZeroU32::new(millis));
    let alone = refusal(&mut Leader::small_in(Format::V4), &[after(1000)]);
    assert!(alone.unwrap().contains("needs keepers"));
    let mut directory = Directory::default();
    for change in three_keepers().iter().chain([&after(1000)]) {
        assert_eq!(directory.apply(change), Ok(true));
    }
    assert!(directory.apply(&after(499)).is_err());
    assert_eq!(directory.recover_after().unwrap().as_secs(), 1);
    for name in ["k7", "k8", "k9"].map(String::from) {
        assert_eq!(directory.apply(&Change::RemoveKeeper { name }), Ok(true));
    }
    assert_eq!(directory.recover_after(), None);
}

#[test]
fn with_keepers_a_replica_can_become_a_spare_and_its_removal_still_finds_it() {
    let mut directory = Directory::default();
    let unseating = Change::AddSpare(member("r1", 5));
    for change in [&two_sites()[..], &three_keepers(), &[unseating]].concat() {
        assert_eq!(directory.apply(&change), Ok(true));
    }
    assert_eq!(
        directory.principal(&key(5)),
        Some(Principal::Spare("r1".into()))
    );
    assert_eq!(
        (directory.replica("r1"), directory.site_of("r1")),
        (None, "north")
    );
    let removal = Change::RemoveReplica { name: "r1".into() };
    assert_eq!(directory.apply(&removal), Ok(true));
    assert_eq!(
        (directory.node("r1"), directory.principal(&key(5))),
        (None, None)
    );
}
