//! Files of each format, which every later release must open.
//!
//! `KEDGE_WRITE_GOLDEN=1` writes any that are missing. Never replace one.

use std::path::PathBuf;

use bytes::{Buf, Bytes};
use kedge_books::*;
use kedge_trust::{
    Completeness, Endorsement, Epoch, Evidence, Format, Hash, Link, OwnKey, Scope, Seed, Seqno,
    ServiceKey, SignedOrder, Time, leaf,
};

use crate::harness::*;
use crate::holds::{decide, decision, held, request, returning, with_id};
use crate::ids::{cancel, looked_up, named, send};

/// A ledger with every kind of leaf, change and outcome.
pub fn sample() -> Leader {
    let Signer {
        key: first_key,
        ledger,
        ..
    } = signer();
    let member = |name: &str, number| Member {
        name: name.into(),
        url: format!("https://{name}:7000"),
        key: key(number),
    };
    let mut leader = Leader::empty();
    leader.commit(&[
        Request::Genesis {
            ledger,
            key: first_key.public(),
        },
        Request::Changes(vec![
            Change::AddOperator { key: key(1) },
            add_bank("north", 2),
            add_bank("south", 3),
            add_bank("south", 4),
            Change::RevokeKey { key: key(3) },
            Change::AddReplica(member("replica1", 5)),
            Change::AddReplica(member("replica2", 6)),
            Change::RemoveReplica {
                name: "replica1".into(),
            },
            Change::AddMirror(member("mirror1", 7)),
            Change::AddMirror(member("mirror2", 8)),
            Change::RemoveMirror {
                name: "mirror1".into(),
            },
            Change::SnapshotEvery(20),
        ]),
    ]);
    leader.commit(&[
        open([
            account("n1", "north", "EUR", limits::MAX_AMOUNT),
            account("n2", "north", "EUR", 100),
            account("s1", "south", "EUR", 0),
            account("s2", "south", "USD", 0),
        ]),
        pay(
            "north",
            "gw-1",
            1,
            &[
                Payment {
                    reference: "Miete März".into(),
                    ..payment("n1", "s1", limits::MAX_AMOUNT)
                },
                payment("n1", "nobody", 1),
                payment("s1", "n1", 1),
                payment("n1", "n1", 1),
                payment("n1", "s2", 1),
                payment("n2", "n1", 101),
                payment("n2", "s1", 1),
            ],
        ),
    ]);
    let (_, evidence) = leader.shadow.clone().cut();
    let endorsement = Endorsement {
        ledger,
        epoch: Epoch(1),
        previous: first_key.public(),
        first: Seqno(1),
        last: evidence.seqno,
        root: leader.shadow.state().frontier().root(),
        previous_link: None,
        completeness: Completeness::Quorum { disks: 1, of: 1 },
        operators_replaced: false,
    };
    let link = Link::sign(&endorsement, &ServiceKey::from_seed([3; 32]));
    leader.commit(&[
        Request::Endorsement(link),
        Request::Evidence(evidence),
        pay("south", "gw-1", 1, &[payment("s1", "n2", 1250)]),
    ]);
    leader
}

/// [`sample`] carried on through an upgrade, with every kind of leaf that can follow one.
pub fn upgraded() -> Leader {
    upgraded_to(Format::NEWEST)
}

fn upgraded_to(format: Format) -> Leader {
    let mut leader = sample();
    let mut records = leader.blocks.iter().flat_map(Block::records);
    let link = records.find(|record| leaf::kind(record) == Some(leaf::Kind::Endorsement));
    let link = Link::from_bytes(leaf::body(link.unwrap())).unwrap();
    leader.ask(Request::Upgrade(format, vec![link.clone()]));
    let (_, evidence) = leader.shadow.clone().cut();
    let next = Endorsement {
        epoch: Epoch(2),
        previous: link.signer(),
        first: link.claims().last.next(),
        last: evidence.seqno,
        root: leader.shadow.state().frontier().root(),
        previous_link: Some(link.hash()),
        ..*link.claims()
    };
    leader.commit(&[
        Request::Endorsement(Link::sign(&next, &ServiceKey::from_seed([4; 32]))),
        Request::Changes(vec![add_bank("east", 9)]),
        Request::Evidence(Evidence {
            manifest: Some(Hash([5; 32])),
            ..evidence
        }),
    ]);
    leader.commit(&[]);
    leader.commit(&[
        open([account("e1", "east", "EUR", 5)]),
        pay(
            "east",
            "gw-1",
            1,
            &[payment("e1", "n2", 5), payment("e1", "n2", 1)],
        ),
    ]);
    leader
}

/// Every kind of leaf that ids add.
fn with_ids() -> Leader {
    let mut leader = upgraded_to(Format::V4);
    let settling = Payment {
        from: "n2".into(),
        to: "n1".into(),
        ..named("Lohn März", 1)
    };
    for request in [
        send(&[settling, named("0190F3A2-7C00-7000-8000-00000000000A", 2)]),
        cancel("c"),
        pay(
            "north",
            "gw-2",
            1,
            &[named("a", 3), payment("n1", "s1", 4), named("b", 5)],
        ),
        pay("north", "gw-2", 2, &[named("c", 6)]),
        Request::IdRuns(vec![IdRunRoot {
            level: 1,
            last: 8,
            root: Hash([6; 32]),
        }]),
    ] {
        leader.ask(looked_up(&leader, request));
    }
    leader
}

/// Every optional part of a payment, every ending of a hold, and a hold that stays open.
fn with_holds() -> Leader {
    let mut leader = crate::ids::small(Format::V4);
    let hold = |id, ms, decider| held(with_id(id, "n1", "s1", 10), ms, decider);
    let dressed = Payment {
        reference: "Miete März".into(),
        not_after: Some(Time::MAX),
        attachment: Some(Attachment(b"<Document/>\xff".into())),
        ..hold("a", 7000, None)
    };
    let late = Payment {
        not_after: Some(leader.time),
        ..payment("n1", "s1", 1)
    };
    let back = |id| returning(with_id(id, "s1", "n1", 4), "north", "a");
    for request in [
        request("north", &[dressed, hold("b", 7000, None)], true),
        pay(
            "north",
            "gw-1",
            1,
            &[
                hold("c", 1, None),
                late,
                hold("open", 60_000, Some("north")),
            ],
        ),
        decide(
            "south",
            &[decision("north", "a", true), decision("north", "b", false)],
            false,
        ),
        Request::Expire,
        request(
            "south",
            &[held(back("r"), 7000, None), back("again")],
            false,
        ),
        decide("north", &[decision("south", "r", true)], true),
    ] {
        leader.ask(looked_up(&leader, request));
    }
    leader
}

/// Orders of each kind, with omissions, and the closing of a day.
fn with_orders() -> Leader {
    let mut leader = crate::ids::small(Format::V5);
    let [operator, north, south] = [21, 22, 23].map(|seed| OwnKey::from_seed([seed; 32]));
    let listed = |name: &str, key: &OwnKey| Change::AddBank {
        name: name.into(),
        key: key.fingerprint(),
    };
    let key = operator.fingerprint();
    let keys = [
        Change::AddOperator { key },
        listed("north", &north),
        listed("south", &south),
    ];
    leader.ask(Request::Changes(keys.into()));
    let (scope, times) = (
        Scope::of(signer().ledger, &[]),
        (
            leader.time,
            Time::from_millis(leader.time.millis() + 60_000),
        ),
    );
    let previous = Some(leader.executor.state().directory().orders_so_far());
    for (request, seed, previous) in [
        (
            Request::Changes(vec![Change::RequireSignatures(Signers::All)]),
            Seed([20; 32]),
            previous,
        ),
        (
            open([account("n3", "north", "EUR", 5)]),
            Seed([21; 32]),
            None,
        ),
    ] {
        let asked = Instruction::new(request, false).unwrap();
        let order = SignedOrder::by(&operator, asked.order(scope, times, &seed, previous));
        let before = leader.executor.tip();
        leader.ask(Request::Instructed(
            asked.signed(order, seed).unwrap().into(),
        ));
        assert!(leader.executor.tip() > before);
    }
    let hold = held(with_id("h", "n1", "s1", 10), 7000, None);
    for (number, (by, request)) in (1..).zip([
        (&north, pay("north", "gw-1", 1, &[payment("n1", "s1", 1)])),
        (&north, request("north", &[named("a", 2), hold], true)),
        (
            &south,
            decide("south", &[decision("north", "h", true)], false),
        ),
        (&north, send(&[named("a", 2), named("b", 3)])),
        (&north, pay("north", "gw-1", 2, &[named("b", 3)])),
        (&north, cancel("c")),
    ]) {
        let (seed, before) = (Seed([number; 32]), leader.executor.tip());
        let order = SignedOrder::by(by, request.order(scope, times, &seed).unwrap());
        leader.ask(looked_up(&leader, request.signed(order, seed).unwrap()));
        assert!(leader.executor.tip() > before, "request {number}");
    }
    leader.time = Time::from_millis(leader.time.millis() + 86_400_000);
    leader.ask(Request::Changes(vec![Change::TimePassed]));
    leader
}

/// Each change about the business day, and two closings with totals, an open hold and an upgrade's openings.
fn with_days() -> Leader {
    let mut leader = with_holds();
    leader.ask(Request::Upgrade(Format::V5, Vec::new()));
    let (date, until) = leader.executor.committed().day().unwrap();
    let rule = DayRule {
        minute: 18 * 60,
        zone: "Europe/Berlin".into(),
        posix: "CET-1CEST,M3.5.0,M10.5.0/3".into(),
    };
    leader.ask(Request::Changes(vec![
        Change::DayEnds(rule),
        Change::PostponeDay { date, until },
    ]));
    leader.ask(pay("north", "gw-2", 1, &[payment("n1", "s1", 7)]));
    leader.time = until;
    leader.ask(pay("south", "gw-2", 1, &[payment("s1", "n2", 3)]));
    leader.ask(Request::Changes(vec![Change::CloseDay {
        date: date.next(),
    }]));
    leader.ask(pay("north", "gw-2", 2, &[payment("n2", "s1", 1)]));
    leader
}

pub fn encoded(block: &Block) -> Vec<u8> {
    let mut bytes = Vec::new();
    block.encode(&mut bytes);
    assert_eq!(bytes.len(), block.encoded_len());
    bytes
}

fn path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "golden", name]
        .iter()
        .collect()
}

fn read(name: &str) -> Bytes {
    std::fs::read(path(name)).unwrap().into()
}

fn join(parts: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    parts
        .flat_map(|part| [(part.len() as u32).to_le_bytes().to_vec(), part].concat())
        .collect()
}

fn split(mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        bytes
            .try_get_u32_le()
            .ok()
            .map(|len| bytes.split_to(len as usize))
    })
}

#[test]
fn the_same_requests_still_give_the_golden_bytes() {
    check_bytes(sample(), "");
    check_bytes(upgraded_to(Format::V3), "v3/");
    for (leader, folder) in [
        // No program upgrades to format 2 any more, so its own blocks stand in for the requests.
        (replayed("v2/"), "v2/"),
        (with_ids(), "v4/"),
        (with_holds(), "v4/holds/"),
        (with_orders(), "v5/"),
        (with_days(), "v5/days/"),
        // A real service wrote these. They have every change that format 4 adds but `HandedOver`.
        (replayed("v4/keepers/"), "v4/keepers/"),
    ] {
        let leaves = leader.blocks.iter().flat_map(Block::leaves);
        expect(&format!("{folder}leaves.bin"), &join(leaves.map(Vec::from)));
        check_bytes(leader, folder);
    }
}

fn replayed(folder: &str) -> Leader {
    let mut leader = Leader::empty();
    for block in split(read(&format!("{folder}blocks.bin"))) {
        let block = Block::decode(block).unwrap();
        leader.executor.replay(&block).unwrap();
        leader.commit_oldest();
    }
    leader
}

fn expect(name: &str, bytes: &[u8]) {
    if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some() && !path(name).exists() {
        std::fs::write(path(name), bytes).unwrap();
    }
    assert!(read(name) == bytes, "{name} differs");
}

fn check_bytes(mut leader: Leader, folder: &str) {
    let (delta, outline) = (leader.shadow.cut().0, leader.shadow.outline());
    // The one field that the JSON has gained since the files of format 1 were written.
    let json = |leaf: Bytes| {
        let json = serde_json::to_string(&Transaction::decode(&leaf).unwrap()).unwrap();
        json.replacen(r#""time":null,"#, "", folder.is_empty().into()) + "\n"
    };
    for (name, bytes) in [
        ("blocks.bin", join(leader.blocks.iter().map(encoded))),
        (
            "transactions.jsonl",
            leader
                .blocks
                .iter()
                .flat_map(Block::leaves)
                .map(json)
                .collect::<String>()
                .into(),
        ),
        ("outline.bin", outline.encode()),
        (
            "pieces.bin",
            join(
                outline
                    .pieces
                    .iter()
                    .map(|piece| leader.shadow.state().piece(piece.id).unwrap().into()),
            ),
        ),
        ("delta.bin", delta.bytes().to_vec()),
    ] {
        expect(&format!("{folder}{name}"), &bytes);
    }
}

#[test]
fn the_golden_files_open_and_agree_with_each_other() {
    [
        "",
        "v2/",
        "v3/",
        "v4/",
        "v4/holds/",
        "v4/keepers/",
        "v5/",
        "v5/days/",
    ]
    .into_iter()
    .for_each(open_files);
}

fn open_files(folder: &str) {
    let read = |name| read(&format!("{folder}{name}"));
    let outline = Outline::decode(&read("outline.bin")).unwrap();
    let json = read("transactions.jsonl");
    let mut transactions = serde_json::Deserializer::from_slice(&json).into_iter::<Transaction>();
    let mut executed = Executor::new(State::empty());
    for block in split(read("blocks.bin")).map(|bytes| Block::decode(bytes).unwrap()) {
        executed.replay(&block).unwrap();
        for leaf in block.leaves() {
            assert_eq!(
                Transaction::decode(&leaf).unwrap(),
                transactions.next().unwrap().unwrap()
            );
        }
    }
    assert_eq!(executed.digest(), outline.digest());

    let delta = Delta::decode(read("delta.bin")).unwrap();
    let evidence = proven(&Evidence {
        manifest: None,
        after: delta.after(),
        seqno: delta.seqno(),
        state: outline.digest(),
        delta: delta.hash(),
    });
    Unverified::from(State::empty())
        .apply_all(&[delta], outline.frontier.clone())
        .unwrap()
        .verify(&evidence)
        .unwrap();
    let pieces = outline
        .pieces
        .iter()
        .zip(split(read("pieces.bin")))
        .map(|(entry, bytes)| Piece::decode(entry.id, bytes).unwrap());
    Unverified::from_pieces(pieces.collect(), outline.frontier.clone())
        .unwrap()
        .verify(&evidence)
        .unwrap();
}
