//! The same where everyone must sign. He has seen orders go by, and has no key of an author's.

use kedge_books::{AccountChange, Finding, Instruction, NewAccount, Signing, Transaction};
use kedge_protocol::keeper::VouchFor;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{
    BlockHeader, Code, Completeness, Order, OwnKey, Roster, Scope, Seed, Signed, SignedOrder,
    Statement,
};
use rand::Rng;
use rand::seq::SliceRandom;

use super::*;
use crate::banks::{operators_pen, signing_key};
use crate::stories::keepers::under_load;
use crate::world::Shape;

const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

fn signed_by_all(keepers: usize) -> Shape {
    Shape {
        keepers,
        all_sign: true,
        ..Shape::of(3)
    }
}

fn change(change: Change) -> Request {
    Request::Changes(vec![change])
}

fn freeze(frozen: bool) -> Request {
    let change = AccountChange {
        id: "spare".into(),
        credit_limit: None,
        frozen: Some(frozen),
    };
    Request::account_changes(vec![change]).unwrap()
}

fn open(id: &str) -> Request {
    let account = NewAccount {
        id: id.into(),
        bank: bank_name(0),
        currency: "EUR".into(),
        credit_limit: 0,
    };
    Request::accounts(vec![account]).unwrap()
}

fn swap() -> Request {
    let payments = ["out", "back"].map(|name| payment(id(name), 1));
    let batch = Batch::atomic(&bank_name(0), None, payments.iter().map(Payment::borrowed));
    Request::Payments(batch.unwrap()).with_ids_unchecked()
}

/// What he has been sent, and has not booked yet or has.
#[derive(Clone)]
struct Loot {
    booked_payment: Request,
    booked_unfreeze: Request,
    /// It was signed before that.
    held_freeze: Request,
}

impl Intruder {
    /// As the holder of `key` sends it.
    fn signed(&self, key: &OwnKey, request: Request) -> Request {
        let state = self.executor.state();
        let scope = Scope::of(self.signer.ledger, state.links());
        let times = (
            self.time,
            Time::from_millis(self.time.millis() + Order::LONGEST_LIFE),
        );
        let seed = self.seed_for(&request);
        let Some(what) = Instruction::new(request.clone(), false) else {
            let order = request.order(scope, times, &seed).unwrap();
            return request.signed(SignedOrder::by(key, order), seed).unwrap();
        };
        let order = what.order(scope, times, &seed, Some(state.directory().orders_so_far()));
        Request::Instructed(
            what.signed(SignedOrder::by(key, order), seed)
                .unwrap()
                .into(),
        )
    }

    fn seed_for(&self, request: &Request) -> Seed {
        let seqno = self.executor.state().seqno();
        Seed(Hash::sha256(format!("{seqno} {request:?}").as_bytes()).0)
    }

    /// Books `request` now, under the order that its bank signed at another time.
    fn books_as_of(&self, signed: Time, request: Request) -> Blocks {
        self.edits(self.signed_by_the_bank(request), |records| {
            let body = leaf::HEADER_LEN + 34;
            let order = Order {
                signed,
                expires: Time::from_millis(signed.millis() + Order::LONGEST_LIFE),
                ..SignedOrder::from_bytes(&records[0][body..]).unwrap().order
            };
            records[0].splice(body.., SignedOrder::by(&signing_key(0), order).to_bytes());
        })
    }

    fn signed_by_the_bank(&self, request: Request) -> Request {
        self.signed(&signing_key(0), request)
    }

    fn loots(&mut self, world: &mut World, keepers: &[usize]) -> Loot {
        let operator = operators_pen();
        self.books(world, keepers, self.signed(&operator, open("spare")));
        let loot = Loot {
            booked_payment: self.signed_by_the_bank(pay(id("booked"), 1)),
            booked_unfreeze: self.signed(&operator, freeze(false)),
            held_freeze: self.signed(&operator, freeze(true)),
        };
        for request in [&loot.booked_payment, &loot.booked_unfreeze] {
            self.books(world, keepers, request.clone());
        }
        loot
    }

    /// With a program that checks no author.
    fn unbound(&self) -> Self {
        let mut own = self.clone();
        own.executor.demand_signatures(Signing::default());
        own
    }

    fn invents(&self, request: Request) -> Blocks {
        self.unbound().makes(&[&[request]])
    }

    /// The block for `request`, with its records changed.
    fn edits(&self, request: Request, edit: impl FnOnce(&mut Vec<Vec<u8>>)) -> Blocks {
        let (after, mut entries) = self.unbound().makes(&[&[request]]);
        let mut block = entries[0].block().unwrap().clone();
        let (mut records, mut bytes) = (block.records().map(Vec::from).collect(), Vec::new());
        edit(&mut records);
        for (seqno, record) in (block.first.0..).zip(&records) {
            bytes.extend((record.len() as u16).to_le_bytes());
            bytes.extend(seqno.to_be_bytes().iter().chain(&record[8..]));
        }
        (block.count, block.records) = (records.len() as u32, bytes.into());
        let mut tree = self.executor.state().frontier().clone();
        block.leaf_hashes().into_iter().for_each(|it| tree.push(it));
        let header = BlockHeader {
            size: block.last(),
            root: tree.root(),
            ..BlockHeader::peek(&block.signature).unwrap()
        };
        block.signature = header.sign(&self.signer.key);
        block.closes = block.closes.map(|_| tree);
        entries[0].payload = Payload::Block(block.into());
        (after, entries)
    }

    /// Books an order of changes with a program that has forgotten the orders so far.
    fn replays(&self, request: &Request) -> Blocks {
        let mut own = self.clone();
        own.executor.forget_orders();
        own.makes(&[std::slice::from_ref(request)])
    }

    fn signed_by_the_replicas<T: Statement>(world: &World, statement: T) -> Signed<T> {
        let keys = world
            .machines
            .iter()
            .map(|it| OwnKey::from_seed(it.own_seed));
        Signed {
            signatures: keys.map(|key| key.sign(&statement)).collect(),
            statement,
        }
    }

    /// For a cut that no keeper has computed yet.
    fn false_evidence(&self) -> Finding {
        Finding::Evidence(Evidence {
            seqno: self.executor.tip().next(),
            ..self.evidence
        })
    }
}

type Forgery = fn(&Intruder, &World, &Loot) -> Blocks;

/// Each with the words in which a keeper refuses it.
const FORGERIES: [(&str, Forgery); 23] = [
    ("must sign", |he, _, _| he.invents(pay(id("invented"), 1))),
    ("must sign", |he, _, _| {
        he.invents(Request::cancel(&bank_name(0), id("invented")).with_ids_unchecked())
    }),
    ("not listed for", |he, world, _| {
        let own = OwnKey::from_seed(world.machines[0].own_seed);
        he.edits(he.signed_by_the_bank(pay(id("his own"), 1)), |records| {
            let body = leaf::HEADER_LEN + 34;
            let order = SignedOrder::from_bytes(&records[0][body..]).unwrap().order;
            records[0].splice(body.., SignedOrder::by(&own, order).to_bytes());
        })
    }),
    ("does not sign these items", |he, _, _| {
        let (_, other) = he.invents(pay(id("altered"), 2));
        he.edits(he.signed_by_the_bank(pay(id("altered"), 1)), |records| {
            records[1] = other[0].block().unwrap().records().next().unwrap().into();
        })
    }),
    ("does not sign these items", |he, _, _| {
        he.edits(he.signed_by_the_bank(swap()), |records| {
            records.pop();
            records[0][leaf::HEADER_LEN] -= 1;
        })
    }),
    ("signature does not verify", |he, _, _| {
        he.edits(he.signed_by_the_bank(pay(id("unsigned"), 1)), |records| {
            *records[0].last_mut().unwrap() ^= 1;
        })
    }),
    ("expired", |he, _, _| {
        let time = Time::from_millis(he.time.millis() - 2 * Order::LONGEST_LIFE);
        he.books_as_of(time, pay(id("held back"), 1))
    }),
    ("far ahead", |he, _, _| {
        let time = Time::from_millis(he.time.millis() + 2 * Order::EARLIEST);
        he.books_as_of(time, pay(id("backdated"), 1))
    }),
    ("part of an atomic order", |he, _, _| {
        let request = swap();
        let seed = he.seed_for(&request);
        he.edits(he.signed_by_the_bank(request), |records| {
            let Hash(hash) = seed.hash(1, &kedge_books::item_of(&records[2]).unwrap());
            records[0][leaf::HEADER_LEN] = 1;
            records[2] = [&[0; 8][..], &[Kind::Omitted as u8, 1, 0, 2, 0, 1], &hash].concat();
        })
    }),
    ("uses a payment id that was used", |he, _, loot| {
        he.invents(loot.booked_payment.clone())
    }),
    ("is recorded as settled", |he, _, _| {
        let mut own = he.clone();
        own.executor.corrupt_balance(DORMANT, 1 << 40);
        own.invents(he.signed_by_the_bank(pay(id("overdrawn"), 1000 * CREDIT_LIMIT)))
    }),
    ("must sign", |he, _, _| he.invents(open("his"))),
    ("must sign", |he, _, _| he.invents(freeze(true))),
    ("must sign", |he, _, _| {
        he.invents(change(Change::Stop { bank: bank_name(1) }))
    }),
    ("has been carried out", |he, _, loot| {
        he.replays(&loot.booked_unfreeze)
    }),
    ("would undo", |he, _, loot| he.replays(&loot.held_freeze)),
    ("other leaves", |he, _, _| {
        he.edits(he.signed(&operators_pen(), freeze(true)), |records| {
            let place = records
                .iter()
                .position(|it| leaf::kind(it) == Some(Kind::AccountChange));
            records.remove(place.unwrap());
            records[0][leaf::HEADER_LEN] -= 1;
        })
    }),
    ("must sign", |he, _, _| he.invents(change(Change::Reopened))),
    ("must sign", |he, _, _| {
        he.invents(change(Change::SnapshotEvery(1 << 40)))
    }),
    ("must sign", |he, _, _| {
        let forced_out = ["r0".into()].into();
        he.invents(change(Change::Intent(Box::new(Intent {
            forced_out,
            ..Intent::default()
        }))))
    }),
    ("no step towards", |he, world, _| {
        let last = he
            .executor
            .state()
            .directory()
            .lineage()
            .last_roster()
            .unwrap();
        let next = Roster::after(
            Some(last),
            last.ledger,
            last.identity,
            last.replicas[..1].into(),
        );
        let roster = Change::Roster(Intruder::signed_by_the_replicas(world, next).into());
        he.edits(change(Change::TimePassed), |records| {
            records[0].splice(leaf::HEADER_LEN.., postcard::to_stdvec(&roster).unwrap());
        })
    }),
    ("most keepers have not signed", |he, _, _| {
        he.invents(Request::Vouched(he.false_evidence(), Vec::new()))
    }),
    ("most keepers have not signed", |he, _, _| {
        let root = Hash([7; 32]);
        let (level, last) = (0, 1 << 20);
        he.invents(Request::IdRuns(vec![kedge_books::IdRunRoot {
            level,
            last,
            root,
        }]))
    }),
];

#[test]
fn every_keeper_refuses_each_forgery_and_says_why() {
    for_seeds(0..FORGERIES.len() as u64, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_into(under_load(seed, signed_by_all(3)));
        let loot = intruder.loots(&mut world, &ALL);
        let (words, forge) = FORGERIES[seed as usize % FORGERIES.len()];
        let blocks = forge(&intruder, &world, &loot);
        assert!(!intruder.gets_in(&mut world, &ALL, &blocks));
        let say_so = ALL.iter().all(|it| world.has_alarm(*it, words));
        assert!(say_so, "{words}\n{}", world.describe());
    });
}

#[test]
fn no_keeper_signs_digests_that_it_has_not_worked_out() {
    holds_only_with(KeepersSignOnlyTheirOwnDigests, |seed| {
        let (mut world, intruder) = Intruder::breaks_into(under_load(seed, signed_by_all(3)));
        let state = Hash([7; 32]);
        let findings = [
            intruder.false_evidence(),
            Finding::Evidence(Evidence {
                state,
                ..intruder.evidence
            }),
            Finding::IdRuns(intruder.false_runs()[..1].into()),
        ];
        let mut is_signed = |finding: Finding| {
            let network = world.net.port(world.machines[0].member.key);
            let connection = Connection::new(network, world.keepers[0].member.clone());
            let call = VouchFor(finding).under(world.anchor().fingerprint());
            (world.command(async move { connection.ask(&call, SECOND).await })).is_ok()
        };
        assert!(is_signed(Finding::Evidence(intruder.evidence)));
        !findings.into_iter().any(is_signed)
    });
}

#[test]
fn whatever_he_tries_while_keepers_crash_the_operators_recover_all_and_nothing_of_his() {
    for_seeds(0..6, |seed| {
        let mut world = under_load(seed, signed_by_all(5));
        world.require_approvals();
        world.operator.gathers_approvals = true;
        let before = world.directory(&ALL);
        let (mut world, mut intruder) = Intruder::breaks_into(world);
        let (loot, mut forgeries) = (intruder.loots(&mut world, &FIVE), FORGERIES);
        forgeries.shuffle(&mut world.random);
        for (round, (_, forge)) in forgeries[..6].iter().enumerate() {
            let blocks = forge(&intruder, &world, &loot);
            let victim = world.random.random_range(0..5);
            let sending = intruder.call(&world, victim, Some(&blocks));
            world.machines[0].run_instead(sending, |_| async {});
            let ticks = world.random.random_range(0..12);
            world.run_for(TICK * ticks);
            match world.random.random_range(0..3) {
                0 => world.keepers[victim].kill(),
                1 => world.keepers[victim].lose_power(),
                _ => world.keepers[victim].empty_disk(),
            }
            world.keepers[victim].start();
            world.expect("it counts again", |world| world.keeper_counts(victim));
            assert!(!intruder.gets_in(&mut world, &[victim], &blocks));
            let sound = intruder.signed_by_the_bank(pay(id(&format!("sound {round}")), 1));
            intruder.books(&mut world, &FIVE, sound);
        }
        let mut down = FIVE;
        down.shuffle(&mut world.random);
        (down[..2].iter()).for_each(|it| world.keepers[*it].lose_power());
        assert!(world.throws_him_out());
        let after = world.directory(&ALL);
        assert_eq!(
            (
                after.version,
                after.snapshot_every,
                after.stopped_banks,
                after.forced_out
            ),
            (
                before.version + 1,
                before.snapshot_every,
                before.stopped_banks,
                before.forced_out
            ),
        );
        let asked = world
            .read_ledger(0)
            .into_iter()
            .filter(|it| matches!(it.detail, Detail::Account(_) | Detail::AccountChange(_)));
        let asked = Vec::from_iter(asked);
        assert!(
            asked
                .iter()
                .all(|it| it.signed_by == Some(operators_pen().fingerprint()))
        );
        assert!(
            asked
                .iter()
                .all(|it| matches!(it.detail, Detail::Account(_)))
        );
    });
}

impl World {
    /// Recovers through the first three keepers, which hold rival blocks. Gives the last seqno that the
    /// successor says to be safe, unless the recovery asked nothing.
    fn recovers_beside_his_rivals(&mut self, floor: Option<Checkpoint>) -> Option<Seqno> {
        self.keepers[3..].iter_mut().for_each(Machine::lose_power);
        self.wipe_all();
        self.net.heal();
        assert_eq!(self.recover(|_| {}).err()?.code, Code::TooFewKeepers);
        let recovered = self.recover(|plan| {
            plan.attestation.accept_loss_after = Some(Seqno(0));
            plan.floor = floor;
        });
        assert!(recovered.is_ok(), "{recovered:?}\n{}", self.describe());
        self.audit();
        let admitted = self
            .read_ledger(0)
            .into_iter()
            .find_map(|it| match it.detail {
                Detail::Endorsement(link) => Some(link.completeness),
                _ => None,
            });
        let Some(Completeness::LossAccepted { after, .. }) = admitted else {
            panic!("no loss is admitted: {admitted:?}");
        };
        Some(after)
    }
}

/// No holds are placed, since those would wait for their banks to acknowledge the loss.
fn paying_plainly(seed: u64) -> World {
    let mut world = World::new(seed, signed_by_all(5));
    world.until_acknowledged(40);
    world
}

#[test]
fn rival_blocks_cost_a_possible_loss_from_the_break_in() {
    for_seeds(0..3, |seed| {
        let (mut world, intruder) = Intruder::breaks_into(paying_plainly(seed));
        for (keepers, name) in [(&[0][..], "one"), (&[1, 2], "other")] {
            let order = intruder.signed_by_the_bank(pay(id(name), 1));
            intruder.clone().books(&mut world, keepers, order);
        }
        assert_eq!(
            world.recovers_beside_his_rivals(None),
            Some(intruder.executor.tip())
        );
    });
}

/// He even says that his branch is released. The two others that hold the true one are down, and the third
/// may have restarted since.
#[test]
fn rival_blocks_on_keepers_that_lag_lose_nothing_that_a_keeper_has_seen_a_majority_hold() {
    for_seeds(0..4, |seed| {
        let mut world = paying_plainly(seed);
        world.until_acknowledged(60);
        world.come_to_rest();
        world.isolate_keepers(&[0, 1]);
        for key in world.keeper_keys(0..2) {
            world.net.sever(key, std::time::Duration::ZERO);
        }
        world.banks.resume();
        world.until_acknowledged(5);
        world.come_to_rest();
        world.run_for(8 * SECOND);
        let mut intruder = Intruder::follows(&mut world, 0);
        world.machines.iter_mut().for_each(Machine::kill);
        world.net.heal();
        world.block(&world.keeper_keys(0..2), &world.keeper_keys(2..5));
        for round in 0..20 {
            let order = intruder.signed_by_the_bank(pay(id(&format!("rival {round}")), 1));
            intruder.books(&mut world, &[0, 1], order);
        }
        world.keepers[3..].iter_mut().for_each(Machine::lose_power);
        let restarts = seed % 2 == 1;
        if restarts {
            world.keepers[2].lose_power();
            world.keepers[2].start();
        }
        world.wipe_all();
        world.net.heal();
        let recovered = world.recover(|plan| plan.attestation.disks_intact = restarts);
        assert!(recovered.is_ok(), "{recovered:?}\n{}", world.describe());
        world.audit();
    });
}

/// Three keepers hold a payment, so it is acknowledged. He breaks in, and two of them fail, before the third
/// has heard of the others. A bank's checkpoint then picks the true branch.
#[test]
fn a_rival_that_he_calls_released_drops_no_payment_of_the_last_round_trip() {
    holds_only_with(OnlyKeepersProveABranchDead, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_into(paying_plainly(seed));
        world.block(&world.keeper_keys(0..2), &world.keeper_keys(2..5));
        world.block(&world.keeper_keys(3..5), &world.keeper_keys(0..3));
        let (mut truth, parting) = (intruder.clone(), intruder.executor.tip());
        let last = intruder.signed_by_the_bank(pay(id("last"), 1));
        truth.books(&mut world, &FIVE[2..], last);
        for name in ["rival", "its release"] {
            let order = intruder.signed_by_the_bank(pay(id(name), 1));
            intruder.books(&mut world, &FIVE[..2], order);
        }
        let floor = Checkpoint::of(truth.executor.state().frontier());
        let is_it = |it: &Transaction| it.payment().is_some_and(|it| it.id == Some(id("last")));
        world.recovers_beside_his_rivals(Some(floor)) == Some(parting)
            && world.read_ledger(0).iter().any(is_it)
    });
}
