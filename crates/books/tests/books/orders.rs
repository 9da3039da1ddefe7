//! Whoever judges a block takes a bank's leaves only as that bank signed them.

mod changes;
mod omissions;

use kedge_books::*;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{Frontier, Nodes};
use kedge_trust::{
    BlockHeader, Format, Hash, Order, OrderFault, OwnKey, Scope, Seed, Seqno, SignedOrder, Time,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;
use crate::ids::{cancel, fates, looked_up, named, send, small};

const SEED: Seed = Seed([9; 32]);
const NORTH: u8 = 11;
const SOUTH: u8 = 12;

fn own_key(seed: u8) -> OwnKey {
    OwnKey::from_seed([seed; 32])
}

/// A leader, and another node that judges each of its blocks.
#[derive(Clone)]
struct Service {
    leader: Leader,
    judge: Executor,
}

impl Service {
    fn in_format(format: Format) -> Self {
        let mut leader = small(format);
        let keys = [("north", NORTH), ("south", SOUTH)].map(|(name, seed)| Change::AddBank {
            name: name.into(),
            key: own_key(seed).fingerprint(),
        });
        leader.ask(Request::Changes(keys.into()));
        leader.ask(open([account("n3", "north", "EUR", 1 << 40)]));
        let judge = leader.executor.clone();
        Self { leader, judge }
    }

    /// Every bank must sign, but for the `exempt`.
    fn new(exempt: &[&str]) -> Self {
        let mut leader = Self::in_format(Format::V5).leader;
        leader.executor.demand_signatures(Signing {
            operators: false,
            banks: true,
            exceptions: exempt.iter().map(|it| it.to_string()).collect(),
        });
        let judge = leader.executor.clone();
        Self { leader, judge }
    }

    fn order(&self, request: &Request) -> Order {
        let times = (
            self.leader.time,
            Time::from_millis(self.leader.time.millis() + 60_000),
        );
        (request.order(Scope::of(signer().ledger, &[]), times, &SEED)).unwrap()
    }

    fn signed(&self, by: u8, request: Request) -> Request {
        let order = SignedOrder::by(&own_key(by), self.order(&request));
        looked_up(&self.leader, request.signed(order, SEED).unwrap())
    }

    fn commit(&mut self, requests: &[Request]) -> (Block, Vec<Reply>) {
        let (block, replies) = self.leader.execute(requests);
        self.leader.commit_oldest();
        self.judge.replay(&block).unwrap();
        self.judge.commit();
        assert_eq!(self.judge.digest(), self.leader.executor.digest());
        (block, replies)
    }

    fn ask(&mut self, by: u8, request: Request) -> (Block, Reply) {
        let (block, mut replies) = self.commit(&[self.signed(by, request)]);
        (block, replies.remove(0))
    }

    /// The block for `requests`, as a false leader signs it once he has changed its records.
    fn edited(&self, requests: &[Request], edit: impl FnOnce(&mut Vec<Vec<u8>>)) -> Block {
        let (mut block, _) = self.leader.clone().execute(requests);
        let (mut records, mut bytes) = (block.records().map(Vec::from).collect(), Vec::new());
        edit(&mut records);
        for (seqno, record) in (block.first.0..).zip(&records) {
            bytes.extend((record.len() as u16).to_le_bytes());
            bytes.extend(seqno.to_be_bytes().iter().chain(&record[8..]));
        }
        (block.count, block.records) = (records.len() as u32, bytes.into());
        let mut tree = self.judge.state().frontier().clone();
        block.leaf_hashes().into_iter().for_each(|it| tree.push(it));
        let header = BlockHeader {
            size: block.last(),
            root: tree.root(),
            ..BlockHeader::peek(&block.signature).unwrap()
        };
        block.signature = header.sign(&signer().key);
        block
    }

    /// What the judge says of the block for `requests`, once a false leader has changed its records.
    fn judges(
        &self,
        requests: &[Request],
        edit: impl FnOnce(&mut Vec<Vec<u8>>),
    ) -> Result<(), String> {
        let block = self.edited(requests, edit);
        let verdict = self.judge.clone().replay(&block);
        // As a restore judges, with the signatures checked ahead.
        let ahead = (self.judge.clone()).replay_as(&block, block.check_signatures());
        assert_eq!(ahead, verdict);
        verdict.map_err(|it| it.detail)
    }

    /// Who is shown by a receipt to have signed the transaction at `seqno` of `block`.
    fn author_of(&self, block: &Block, seqno: Seqno) -> Option<kedge_trust::Fingerprint> {
        let (mut nodes, tree) = (Nodes::new(), self.leader.executor.state().frontier());
        (self.leader.blocks.iter())
            .for_each(|it| nodes.add_leaves(it.first.index(), &it.leaf_hashes()));
        let mut path_of = |it: Seqno| nodes.inclusion_proof(it.index(), tree.size()).ok();
        let (signer, leaf) = (signer(), block.leaf(seqno)?);
        let receipt = signer.receipt(tree.seqno(), tree.root(), &leaf, path_of(seqno)?);
        let anchor = signer.key.anchor(signer.ledger, signer.epoch);
        let proved =
            receipt.verify_author((&anchor, None), &block.authorship(seqno, path_of)?, item_of);
        Some(proved.unwrap().unwrap().author())
    }
}

fn kinds(block: &Block) -> Vec<Kind> {
    block.records().filter_map(leaf::kind).collect()
}

fn held(id: &str, ms: u32) -> Payment {
    Payment {
        hold: Some(Hold { ms, decider: None }),
        ..named(id, 1)
    }
}

fn decide(confirm: bool, ids: &[&str], is_atomic: bool) -> Request {
    let each = ids.iter().map(|id| Decision {
        bank: "north".into(),
        id: id.parse().unwrap(),
        confirm,
        was_settled: false,
    });
    Request::decisions("south", each.collect(), is_atomic).unwrap()
}

#[track_caller]
fn assert_refused(verdict: Result<(), String>, words: &str) {
    assert!(
        verdict.as_ref().is_err_and(|why| why.contains(words)),
        "{verdict:?}"
    );
}

fn refusal(reply: &Reply) -> Result<(), String> {
    match reply {
        Reply::OrderRefused(fault, _) => Err(fault.to_string()),
        Reply::Changes(made) => made.clone(),
        _ => Ok(()),
    }
}

#[test]
fn each_kind_of_request_stands_after_its_order_and_a_repeat_leaves_nothing() {
    use Kind::*;
    let mut service = Service::new(&[]);
    let (plain, a) = (payment("n1", "s1", 1), named("a", 1));
    for (by, request, leaves) in [
        (
            NORTH,
            pay("north", "c", 1, &[plain.clone(), plain]),
            &[Order, Payment, Payment][..],
        ),
        (
            NORTH,
            send(&[a.clone(), held("h", 60_000)]),
            &[Order, ExtendedPayment, ExtendedPayment],
        ),
        (
            NORTH,
            send(&[a.clone(), named("b", 1)]),
            &[Order, ExtendedPayment, Omitted],
        ),
        (
            NORTH,
            pay("north", "c", 2, &[a]),
            &[Order, EmptyRequest, Omitted],
        ),
        (NORTH, cancel("c"), &[Order, Cancellation]),
        (
            SOUTH,
            decide(true, &["unknown", "h"], false),
            &[Order, HoldEnding, Omitted],
        ),
    ] {
        let (block, _) = service.ask(by, request.clone());
        assert_eq!(kinds(&block), leaves);
        for (seqno, kind) in (block.first.0..).map(Seqno).zip(leaves) {
            let is_an_item = ![Order, Omitted, EmptyRequest].contains(kind);
            let author = is_an_item.then(|| own_key(by).fingerprint());
            assert_eq!(service.author_of(&block, seqno), author);
        }
        assert_eq!(service.ask(by, request).0.count, 0);
    }
    assert_eq!(service.leader.balance("s1"), 5);
}

#[test]
fn any_mix_of_repeats_and_new_payments_is_judged_shown_and_restored() {
    let (mut service, mut random) = (Service::new(&[]), StdRng::seed_from_u64(1));
    let (before, from) = (service.judge.clone(), service.leader.blocks.len());
    for round in 1..=40 {
        let ids = (0..random.random_range(1..40)).map(|_| random.random_range(0..round * 15));
        let payments = Vec::from_iter(ids.map(|id| named(&id.to_string(), 1)));
        let requests = [
            send(&payments[payments.len() / 2..]),
            pay("north", "c", round, &payments),
        ];
        let (block, _) = service.commit(&requests.map(|it| service.signed(NORTH, it)));
        for (seqno, kind) in (block.first.0..).map(Seqno).zip(kinds(&block)) {
            let author = (kind == Kind::ExtendedPayment).then(|| own_key(NORTH).fingerprint());
            assert_eq!(service.author_of(&block, seqno), author);
        }
    }
    let (blocks, end) = (
        &service.leader.blocks[from..],
        service.judge.state().frontier().clone(),
    );
    let (mut replayed, mut tallied, mut tally) = (before.clone(), before, Tally::default());
    replayed
        .replay_hashed(blocks, Frontier::clone(&end))
        .unwrap();
    tally.add(blocks).unwrap();
    tallied.apply_tally(&tally.encode(), end).unwrap();
    assert_eq!(
        [replayed.digest(), tallied.digest()],
        [service.judge.digest(); 2]
    );
}

#[test]
fn the_largest_request_with_every_other_payment_a_repeat_fits_its_leaves() {
    let mut service = Service::new(&[]);
    let all = Vec::from_iter((0..limits::MAX_ITEMS).map(|n| named(&(n / 2).to_string(), 1)));
    let request = pay("north", "c", 1, &all);
    let order = SignedOrder::by(&own_key(NORTH), service.order(&request));
    let mut lookup = request.lookup();
    lookup.through = service.judge.tip();
    let (block, _) = service.commit(&[request
        .signed(order, SEED)
        .unwrap()
        .looked_up(lookup.into())]);
    assert!(kinds(&block).ends_with(&[Kind::Omitted; 5]));
    assert!(
        service
            .author_of(&block, Seqno(block.first.0 + 4096))
            .is_some()
    );
}

#[test]
fn a_bank_that_must_sign_has_nothing_booked_unsigned_and_an_exempt_one_has() {
    let mut service = Service::new(&[]);
    service.ask(NORTH, send(&[held("h", 60_000), named("a", 1)]));
    let empty = pay("north", "c", 1, &[named("a", 1)]);
    let plain = pay("north", "c", 1, &[payment("n1", "s1", 1)]);
    for request in [
        plain,
        send(&[named("b", 1)]),
        cancel("b"),
        empty,
        decide(true, &["h"], false),
    ] {
        let request = [looked_up(&service.leader, request)];
        let (block, replies) = service.clone().commit(&request);
        assert_refused(refusal(&replies[0]), "must sign");
        assert_eq!(block.count, 0);
        let mut his = service.clone();
        his.leader.executor.demand_signatures(Signing::default());
        assert_refused(his.judges(&request, |_| ()), "must sign");
    }
    let mut service = Service::new(&["north"]);
    let unsigned = looked_up(&service.leader, send(&[held("h", 60_000)]));
    assert_eq!(service.commit(&[unsigned]).0.count, 1);
    let unsigned = looked_up(&service.leader, decide(true, &["h"], false));
    assert_refused(refusal(&service.commit(&[unsigned]).1[0]), "must sign");
}

#[test]
fn a_false_leader_alters_adds_repeats_and_reorders_none_of_an_orders_leaves() {
    let service = Service::new(&[]);
    let request = [service.signed(NORTH, send(&[named("a", 1), named("b", 2)]))];
    assert_eq!(service.judges(&request, |_| ()), Ok(()));
    const COUNT: usize = leaf::HEADER_LEN;
    type Edit = fn(&mut Vec<Vec<u8>>);
    let edits: [(Edit, &str); 8] = [
        (
            |it| *it[1].last_mut().unwrap() = b'c',
            "does not sign these items",
        ),
        (|it| it.swap(1, 2), "does not sign these items"),
        (|it| it[2] = it[1].clone(), "does not sign these items"),
        (|it| it[0][COUNT + 2] ^= 1, "does not sign these items"),
        (
            |it| *it[0].last_mut().unwrap() ^= 1,
            "signature does not verify",
        ),
        (|it| it.push(it[1].clone()), "must sign"),
        (|it| it[0][COUNT] = 3, "not in its block"),
        (|it| it[0][COUNT - 1] = Kind::Omitted as u8, "of no order"),
    ];
    for (edit, words) in edits {
        assert_refused(service.judges(&request, edit), words);
    }
    let other = SignedOrder::by(&own_key(NORTH), service.order(&request[0]));
    let refused = send(&[named("a", 1), named("b", 3)]).signed(other, SEED);
    assert_eq!(refused.err(), Some(OrderFault::OtherItems));
}

#[test]
fn he_cannot_give_a_channel_another_digest() {
    let service = Service::new(&[]);
    let request = [service.signed(NORTH, pay("north", "c", 1, &[payment("n1", "s1", 1)]))];
    let verdict = service.judges(&request, |it| *it[1].last_mut().unwrap() ^= 1);
    assert_refused(verdict, "does not sign these items");
}

#[test]
fn he_may_leave_an_item_out_but_no_part_of_an_atomic_order() {
    let mut service = Service::new(&[]);
    service.ask(NORTH, send(&[held("a", 60_000), held("b", 60_000)]));
    let without_the_last = |is_atomic| {
        let request = [service.signed(SOUTH, decide(true, &["a", "b"], is_atomic))];
        service.judges(&request, |records| {
            let Hash(hash) = SEED.hash(1, &item_of(&records[2]).unwrap());
            records[0][leaf::HEADER_LEN] = 1;
            records[2] = [&[0; 8][..], &[Kind::Omitted as u8, 1, 0, 2, 0, 1], &hash].concat();
        })
    };
    assert_eq!(without_the_last(false), Ok(()));
    assert_refused(without_the_last(true), "part of an atomic order");

    // So a sound leader books none of it, if a part has ended.
    service.ask(SOUTH, decide(true, &["a"], false));
    let (block, reply) = service.ask(SOUTH, decide(true, &["a", "b"], true));
    assert_eq!(
        (block.count, fates(&reply)[1]),
        (0, Fate::Refused(Reason::GroupFailed))
    );
}

#[test]
fn an_atomic_decision_ends_no_hold_beside_one_that_has_ended() {
    let mut service = Service::new(&["south"]);
    service.ask(NORTH, send(&[held("a", 60_000), held("b", 60_000)]));
    service.ask(SOUTH, decide(true, &["a"], false));
    let unsigned = looked_up(&service.leader, decide(true, &["a", "b"], true));
    let (block, replies) = service.commit(&[unsigned]);
    assert_eq!(
        (block.count, fates(&replies[0])[1]),
        (0, Fate::Refused(Reason::GroupFailed))
    );
}

#[test]
fn a_late_decision_expires_its_hold_outside_the_order() {
    let mut service = Service::new(&[]);
    service.ask(NORTH, send(&[held("long", 60_000), held("brief", 1)]));
    let (block, _) = service.ask(SOUTH, decide(false, &["long", "brief"], false));
    assert_eq!(
        kinds(&block),
        [
            Kind::HoldEnding,
            Kind::Order,
            Kind::HoldEnding,
            Kind::Omitted
        ]
    );
    assert_eq!(service.author_of(&block, block.first), None);
}

/// The false leader puts each order in the place of a sound one for the same items.
#[test]
fn an_order_counts_only_by_its_banks_listed_key_in_its_own_ledger_and_time() {
    let mut service = Service::new(&[]);
    let request = looked_up(&service.leader, send(&[named("a", 1)]));
    let (sound, now) = (service.order(&request), service.leader.time.millis());
    let dated = |signed| Order {
        signed: Time::from_millis(signed),
        expires: Time::from_millis(signed + 1),
        ..sound
    };
    let mut drill = sound;
    drill.scope.is_drill = true;
    for (by, order, words) in [
        (SOUTH, sound, "not listed for"),
        (99, sound, "not listed for"),
        (NORTH, drill, "for a drill"),
        (NORTH, dated(now), "expired"),
        (NORTH, dated(now + 2 * Order::EARLIEST), "far ahead"),
    ] {
        let order = SignedOrder::by(&own_key(by), order);
        let asked = request.clone().signed(order.clone(), SEED).unwrap();
        assert_refused(refusal(&service.clone().commit(&[asked]).1[0]), words);
        let verdict = service.judges(&[service.signed(NORTH, request.clone())], |records| {
            records[0].splice(leaf::HEADER_LEN + 34.., order.to_bytes());
        });
        assert_refused(verdict, words);
    }

    let key = own_key(NORTH).fingerprint();
    let revocation = Request::Changes(vec![Change::RevokeKey { key }]);
    let both = [service.signed(NORTH, request.clone()), revocation];
    assert_refused(
        service.judges(&both, |it| it.rotate_right(1)),
        "follows a change",
    );
    let (block, _) = service.commit(&both);
    assert_eq!(service.author_of(&block, block.first.next()), Some(key));
    assert_refused(
        refusal(&service.ask(NORTH, cancel("b")).1),
        "not listed for",
    );
}

#[test]
fn an_untimely_order_of_a_bank_that_need_not_sign_is_booked_as_unsigned() {
    let mut service = Service::new(&["north"]);
    let request = service.signed(NORTH, send(&[named("a", 1)]));
    service.leader.time = Time::from_millis(service.leader.time.millis() + 60_001);
    assert_eq!(
        kinds(&service.commit(&[request]).0),
        [Kind::ExtendedPayment]
    );
}

#[test]
fn format_4_books_a_signed_request_as_unsigned_and_takes_no_orders_leaf() {
    let mut service = Service::in_format(Format::V4);
    let (block, _) = service.clone().ask(NORTH, send(&[named("a", 1)]));
    assert_eq!(kinds(&block), [Kind::ExtendedPayment]);
    let request = [service.signed(NORTH, send(&[named("a", 1)]))];
    service
        .leader
        .executor
        .demand_signatures(Signing::default());
    assert_refused(service.judges(&request, |_| ()), "later format");
}

#[test]
fn the_upgrade_brings_orders_and_requires_them_of_nobody() {
    let mut service = Service::in_format(Format::V4);
    service.commit(&[Request::Upgrade(Format::V5, Vec::new())]);
    let unsigned = looked_up(&service.leader, send(&[named("a", 1)]));
    assert_eq!(
        kinds(&service.commit(&[unsigned]).0),
        [Kind::ExtendedPayment]
    );
    let (block, _) = service.ask(NORTH, send(&[named("b", 1)]));
    assert_eq!(kinds(&block), [Kind::Order, Kind::ExtendedPayment]);
}

#[test]
fn a_ledger_that_begins_with_orders_knows_that_no_earlier_format_came_first() {
    let (mut leader, Signer { key, ledger, .. }) = (Leader::empty_in(Format::V5), signer());
    let key = key.public();
    let bank = Request::Changes(vec![add_bank("north", 1)]);
    leader.commit(&[Request::Genesis { ledger, key }, bank]);
    for executor in [&leader.executor, &leader.follower()] {
        assert!(!executor.state().directory().may_predate_format_4());
    }
}
