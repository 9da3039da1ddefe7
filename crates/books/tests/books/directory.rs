//! Who holds which key.

use kedge_books::*;

use kedge_trust::Format;

use crate::harness::*;

fn member(name: &str, number: u8) -> Member {
    Member {
        name: name.into(),
        url: "https://localhost:1".into(),
        key: key(number),
    }
}

fn directory() -> Directory {
    let mut directory = Directory::default();
    for change in [
        Change::AddOperator { key: key(1) },
        add_bank("north", 2),
        Change::AddReplica(member("replica", 3)),
        Change::AddMirror(member("mirror", 4)),
    ] {
        assert_eq!(directory.apply(&change), Ok(true));
        assert_eq!(directory.apply(&change), Ok(false), "a repeat is harmless");
    }
    directory
}

#[test]
fn a_key_never_gets_a_second_role() {
    let mut changed = directory();
    for number in 1..=4 {
        for change in [
            add_bank("south", number),
            Change::AddReplica(member("new", number)),
            Change::AddMirror(member("new", number)),
        ] {
            assert!(changed.apply(&change).is_err(), "{change:?}");
        }
    }
    assert!(changed.apply(&Change::AddOperator { key: key(4) }).is_err());
    assert!(
        changed
            .apply(&Change::AddReplica(member("mirror", 4)))
            .is_err()
    );
    assert!(
        changed
            .apply(&Change::AddReplica(member("replica", 9)))
            .is_err()
    );
    assert_eq!(changed, directory());
}

#[test]
fn the_last_operator_key_cannot_be_revoked() {
    let mut directory = directory();
    assert!(directory.apply(&Change::RevokeKey { key: key(1) }).is_err());
    directory
        .apply(&Change::AddOperator { key: key(9) })
        .unwrap();
    assert_eq!(
        directory.apply(&Change::RevokeKey { key: key(1) }),
        Ok(true)
    );
    assert_eq!(
        [1, 9].map(|number| directory.principal(&key(number))),
        [None, Some(Principal::Operator)]
    );
}

#[test]
fn removing_a_node_ends_its_key_and_no_other() {
    let mut directory = directory();
    assert_eq!(
        directory.apply(&Change::RemoveMirror {
            name: "replica".into()
        }),
        Ok(false)
    );
    assert_eq!(
        directory.apply(&Change::RemoveMirror {
            name: "mirror".into()
        }),
        Ok(true)
    );
    assert_eq!(
        [3, 4].map(|number| directory.principal(&key(number))),
        [Some(Principal::Replica("replica".into())), None]
    );
}

#[test]
fn changes_are_made_all_or_none() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let before = leader.executor.digest();
        let reply = leader.ask(Request::Changes(vec![
            add_bank("east", 3),
            add_bank("west", 3),
        ]));
        assert!(matches!(reply, Reply::Changes(Err(_))));
        assert_eq!(leader.executor.digest(), before);
    }
}
