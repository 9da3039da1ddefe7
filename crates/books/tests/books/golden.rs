//! Files of each format, which every later release must open.
//!
//! `KEDGE_WRITE_GOLDEN=1` writes any that are missing. Never replace one.

use std::path::PathBuf;

use bytes::{Buf, Bytes};
use kedge_books::*;
use kedge_trust::{
    Completeness, Endorsement, Epoch, Evidence, Hash, Link, Seqno, ServiceKey, leaf,
};

use crate::harness::*;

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
    let mut leader = sample();
    let mut records = leader.blocks.iter().flat_map(Block::records);
    let link = records.find(|record| leaf::kind(record) == Some(leaf::Kind::Endorsement));
    let link = Link::from_bytes(leaf::body(link.unwrap())).unwrap();
    leader.ask(Request::Upgrade(
        kedge_trust::Format::NEWEST,
        vec![link.clone()],
    ));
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
    check_bytes(upgraded(), "v3/");
    // No program upgrades to format 2 any more, so its own blocks stand in for the requests.
    let mut leader = Leader::empty();
    for block in split(read("v2/blocks.bin")) {
        leader
            .executor
            .replay(&Block::decode(block).unwrap())
            .unwrap();
        leader.commit_oldest();
    }
    check_bytes(leader.clone(), "v2/");
    let leaves = leader
        .blocks
        .iter()
        .flat_map(Block::leaves)
        .map(Vec::from)
        .collect::<Vec<_>>();
    expect("v2/leaves.bin", &join(leaves.into_iter()));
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
    ["", "v2/", "v3/"].into_iter().for_each(open_files);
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
