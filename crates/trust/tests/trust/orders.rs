//! Orders: every kind of key, the place and time at which each is good, and its proof in a receipt.
//!
//! `KEDGE_WRITE_GOLDEN=1` writes the vectors, if there are none. `order.cddl` lies beside them.

use std::collections::BTreeSet;
use std::path::Path;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::root_of;
use kedge_trust::*;
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_ECDSA_P521_SHA512};
use serde_json::{Value, json};

use crate::history::{self, History};

const SEED: Seed = Seed([5; 32]);
const ITEMS: [&[u8]; 2] = [b"\x03\x05north\x01a", b"\x03\x05north\x01b"];
const NOON: u64 = 1_800_000_000_000;

fn hashes() -> Vec<Hash> {
    ((0..).zip(ITEMS).map(|(index, item)| SEED.hash(index, item))).collect()
}

fn order() -> Order {
    Order {
        scope: Scope::of(LedgerId([2; 16]), &[]),
        is_atomic: false,
        items: 2,
        root: root_of(&hashes()),
        signed: Time::from_millis(NOON),
        expires: Time::from_millis(NOON + 60_000),
        previous: None,
    }
}

fn every_kind_of_key() -> Vec<OwnKey> {
    let kinds = [
        &rcgen::PKCS_ED25519,
        &PKCS_ECDSA_P256_SHA256,
        &PKCS_ECDSA_P384_SHA384,
        &PKCS_ECDSA_P521_SHA512,
        &rcgen::PKCS_RSA_SHA256,
    ];
    let pem = |kind| KeyPair::generate_for(kind).unwrap().serialize_pem();
    (kinds.map(|kind| OwnKey::from_pem(pem(kind).as_bytes()).unwrap())).into()
}

fn verdict(bytes: &[u8]) -> std::result::Result<Fingerprint, OrderFault> {
    SignedOrder::from_bytes(bytes)?.author()
}

#[test]
fn every_kind_of_key_signs_and_no_bit_of_an_order_can_change() {
    for key in every_kind_of_key() {
        let bytes = SignedOrder::by(&key, order()).to_bytes();
        assert_eq!(verdict(&bytes), Ok(key.fingerprint()));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1 << (at % 8);
            assert_ne!(verdict(&changed), Ok(key.fingerprint()), "byte {at}");
        }
    }
}

fn vectors() -> Value {
    let keys = every_kind_of_key();
    let case = |name: &str, bytes: &[u8]| {
        let said = verdict(bytes).map_or_else(|it| format!("{it:?}"), |it| it.to_string());
        json!({"name": name, "order": hex::encode(bytes), "verdict": said})
    };
    let mut cases = Vec::from_iter(keys.iter().map(|key| {
        let kind = format!("{:?}", KeyKind::of_spki(&key.spki()).unwrap());
        case(&kind, &SignedOrder::by(key, order()).to_bytes())
    }));
    let mut full = order();
    (full.scope.import, full.scope.is_drill) = (Some(Hash([3; 32])), true);
    (full.is_atomic, full.previous) = (true, Some(Hash([4; 32])));
    let (good, full) = (
        SignedOrder::by(&keys[0], order()),
        SignedOrder::by(&keys[0], full),
    );
    let (bytes, mut moved) = (good.to_bytes(), good.clone());
    moved.order = full.order;
    let empty = SignedOrder::by(
        &keys[0],
        Order {
            items: 0,
            ..order()
        },
    );
    cases.extend([
        case("every field", &full.to_bytes()),
        case("another order's signature", &moved.to_bytes()),
        case("no items", &empty.to_bytes()),
        case("a trailing byte", &[&bytes[..], &[0]].concat()),
        case("an overlong length", &[&[0x98, 11], &bytes[1..]].concat()),
        case("cut short", &bytes[..bytes.len() - 1]),
    ]);
    json!({
        "seed": hex::encode(SEED.0),
        "items": ITEMS.map(hex::encode),
        "salts": ([0, 1].map(|index| hex::encode(SEED.salt(index)))),
        "message": hex::encode(order().message()),
        "cases": cases,
    })
}

#[test]
fn every_vector_gets_its_listed_verdict() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/orders/vectors.json");
    if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some() && !path.exists() {
        std::fs::write(&path, serde_json::to_vec_pretty(&vectors()).unwrap()).unwrap();
    }
    let golden: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(golden["message"], hex::encode(order().message()));
    let mut authors = BTreeSet::new();
    for case in golden["cases"].as_array().unwrap() {
        let found = verdict(&hex::decode(case["order"].as_str().unwrap()).unwrap());
        authors.extend(found.ok());
        let said = found.map_or_else(|it| format!("{it:?}"), |it| it.to_string());
        assert_eq!(case["verdict"], said, "{}", case["name"]);
    }
    assert_eq!(authors.len(), 5);
}

#[test]
fn an_order_is_good_only_for_its_own_ledger_and_near_its_own_time() {
    let (own, at) = (order().scope, Time::from_millis);
    for (time, verdict) in [
        (NOON - Order::EARLIEST - 1, Err(OrderFault::Early)),
        (NOON - Order::EARLIEST, Ok(())),
        (NOON + 60_000, Ok(())),
        (NOON + 60_001, Err(OrderFault::Expired)),
    ] {
        assert_eq!(order().check_place(&own, at(time)), verdict);
    }
    let expires = at(NOON + Order::LONGEST_LIFE + 1);
    let lasting = Order { expires, ..order() }.check_place(&own, at(NOON));
    assert_eq!(lasting, Err(OrderFault::TooLasting));

    let recovered = History::new(2, &[3, 3]).links[0].clone();
    let link = |change: fn(&mut Endorsement)| {
        let mut claims = *recovered.claims();
        change(&mut claims);
        Link::sign(&claims, &history::key(9, 0))
    };
    let import = link(|it| it.operators_replaced = true);
    let drill = link(|it| {
        let (disks, of, after) = (1, 1, it.last);
        it.completeness = Completeness::Drill { disks, of, after };
    });
    let place = |ledger, links: &[Link]| order().check_place(&Scope::of(ledger, links), at(NOON));
    assert_eq!(place(own.ledger, std::slice::from_ref(&recovered)), Ok(()));
    for (ledger, links) in [
        (LedgerId([3; 16]), vec![]),
        (own.ledger, vec![import, recovered.clone()]),
        (own.ledger, vec![recovered, drill]),
    ] {
        assert_eq!(place(ledger, &links), Err(OrderFault::Elsewhere));
    }
}

/// The order is at seqno 6, and its items at 7 and 8.
fn history_with(signed: &SignedOrder) -> (History, Authorship) {
    let history = History::of_leaves(2, &[11, 4], |seqno| {
        let (mut leaf, signed, masked_seed) = (Vec::new(), signed.clone(), Hash([6; 32]));
        if seqno != 6 {
            return history::leaf(seqno, "a payment");
        }
        leaf::put_header(&mut leaf, Seqno(seqno), Kind::Order);
        let record = OrderRecord {
            leaves: 2,
            masked_seed,
            signed,
        };
        record.put(&mut leaf);
        leaf
    });
    let authorship = Authorship {
        order_leaf: history.leaves[5].clone(),
        order_path: history.proof(6, 11).1[..1].to_vec(),
        index: 0,
        salt: SEED.salt(0),
        item_path: vec![hashes()[1]],
    };
    (history, authorship)
}

#[test]
fn a_receipt_shows_its_author_after_a_recovery_and_a_retired_key_can_name_no_other() {
    let [bank, thief] = [1, 2].map(|seed| OwnKey::from_seed([seed; 32]));
    let (history, authorship) = history_with(&SignedOrder::by(&bank, order()));
    assert_eq!(
        Authorship::from_bytes(&authorship.to_bytes()).as_ref(),
        Ok(&authorship)
    );
    let anchor = history.anchor();
    let author = |receipt: Receipt, authorship: &Authorship, item: &[u8]| {
        let trust = (&anchor, Some(&history.sidecar(receipt.seqno().0)));
        let found = receipt.verify_author(trust, authorship, |_| Some(item.to_vec()));
        found.unwrap().map(|it| it.author())
    };
    for epoch in [0, 1] {
        let of = |seqno, item| author(history.receipt(epoch, seqno), &authorship, item);
        assert_eq!(of(7, ITEMS[0]), Ok(bank.fingerprint()));
        assert_eq!(of(7, ITEMS[1]), Err(OrderFault::OtherItems));
        assert_eq!(of(5, ITEMS[0]), Err(OrderFault::NotRecorded));
    }

    // He signs the same items himself, and with the retired key a tree that has his order.
    let (his_history, his) = history_with(&SignedOrder::by(&thief, order()));
    for receipt in [history.receipt(1, 7), his_history.receipt(0, 7)] {
        assert_eq!(
            author(receipt, &his, ITEMS[0]),
            Err(OrderFault::NotRecorded)
        );
    }
}

#[test]
fn a_certificate_gives_its_scope_unless_it_is_a_successors_from_before_orders() {
    let (key, first) = (history::key(9, 0), order().scope);
    let roster = Roster::after(None, first.ledger, key.public().fingerprint(), Vec::new());
    let scope_in = |scope, epoch| {
        let minted = key.anchor_in(scope, (&roster, None, None), Epoch(epoch));
        Anchor::from_pem(minted.pem().as_bytes()).unwrap().scope()
    };
    assert_eq!((scope_in(None, 0), scope_in(None, 1)), (Some(first), None));
    for import in [None, Some(Hash([3; 32]))] {
        for is_drill in [false, true] {
            let scope = Some(Scope {
                import,
                is_drill,
                ..first
            });
            assert_eq!(scope_in(scope, 1), scope);
        }
    }
}
