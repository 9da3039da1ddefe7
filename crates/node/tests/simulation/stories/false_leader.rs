//! An intruder has the replicas' keys and the service key, and feeds the real keepers. Each story also
//! runs with the check that stops him left out, and must then fail.

mod blindness;
mod orders;
mod times;

use std::sync::Arc;

use kedge_books::{
    Batch, Change, Detail, Executor, Intent, Payment, PaymentId, Request, Signer, Stamp, Version,
};
use kedge_node::host::Vault;
use kedge_protocol::keeper::{Delivery, Keep};
use kedge_protocol::{Connection, Refusal, Request as _};
use kedge_restore::{Options, Sources, restore};
use kedge_rules::keepers::times::LONGEST_LEAP;
use kedge_rules::safeguards::Safeguard::{self, *};
use kedge_store::{Entry, EntryId, Index, Payload, Tail};
use kedge_trust::{Checkpoint, Evidence, Hash, Seqno, Time};

use super::keepers::kept;
use crate::banks::{CREDIT_LIMIT, DORMANT, bank_name};
use crate::dealers::DEAL;
use crate::runner::for_seeds;
use crate::world::{Machine, OPERATOR, SECOND, TICK, World};

const ALL: [usize; 3] = [0, 1, 2];
const YEAR: u64 = 365 * 24 * 3600 * 1000;

/// `story` says whether the promise held.
fn holds_only_with(safeguard: Safeguard, story: impl Fn(u64) -> bool + Sync) {
    for_seeds(0..4, |seed| assert!(story(seed)));
    for_seeds(0..1, |seed| {
        safeguard.leave_out();
        assert!(!story(seed), "it does not need {safeguard:?}");
    });
}

/// Makes blocks that follow the keepers' log.
#[derive(Clone)]
struct Intruder {
    executor: Executor,
    signer: Signer,
    last: EntryId,
    time: Time,
    /// Those of the first bank that are used up, oldest first.
    ids: Vec<PaymentId>,
    /// The last that the ledger records.
    evidence: Evidence,
}

/// Some entries, and the tree before them.
type Blocks = (Checkpoint, Vec<Entry>);

impl Intruder {
    fn breaks_in(seed: u64) -> (World, Self) {
        Self::breaks_into(kept(seed, 3, 0))
    }

    /// Stops the replicas of a service at rest.
    fn breaks_into(mut world: World) -> (World, Self) {
        world.until_acknowledged(100);
        world.come_to_rest();
        world.run_for(2 * SECOND);
        let intruder = Self::follows(&mut world, 0);
        world.machines.iter_mut().for_each(Machine::kill);
        (world, intruder)
    }

    /// Stands at the end of that keeper's log.
    fn follows(world: &mut World, keeper: usize) -> Self {
        let (mut ids, mut evidence) = (Vec::new(), None);
        for transaction in world.read_ledger(0) {
            match transaction.detail {
                Detail::Payment(it) if it.bank == bank_name(0) => ids.extend(it.id),
                Detail::Evidence { evidence: it } => evidence = Some(it),
                _ => {}
            }
        }
        let (anchor, disk) = (world.anchor(), world.keepers[keeper].disk.backup());
        let key = world.machines[0].vault.get(&anchor.fingerprint()).unwrap();
        let log = Tail::read(&disk, &anchor.fingerprint()).unwrap().unwrap();
        let sources = Sources {
            sources: vec![Arc::new(disk)],
        };
        let restored = restore(&sources, &anchor, &log, &Options::default());
        let mut executor = restored.unwrap().executor;
        for block in log.entries().filter_map(Entry::block) {
            executor.replay(block).unwrap();
            executor.commit();
        }
        let signer = Signer {
            key: Arc::new(key.unwrap()),
            ledger: log.head().ledger,
            epoch: log.head().epoch,
        };
        Self {
            executor,
            signer,
            last: log.last_id().unwrap(),
            time: world.true_time(),
            ids,
            evidence: evidence.unwrap(),
        }
    }

    /// A block for each list of requests, each of which says that the one before is released.
    fn makes(&mut self, blocks: &[&[Request]]) -> Blocks {
        let after = Checkpoint::of(self.executor.state().frontier());
        let (term, time, secret) = (self.last.term, self.time, [7; 32]);
        let entries = blocks.iter().map(|requests| {
            let stamp = Stamp { time, secret };
            let (block, _) = (self.executor).execute_stamped(requests, &self.signer, term, stamp);
            assert!(block.count > 0);
            self.executor.commit();
            self.last.index = Index::after(Some(self.last));
            Entry {
                id: self.last,
                payload: Payload::Block(block.into()),
            }
        });
        (after, entries.collect())
    }

    /// A payment that settles, although its account has nothing like that amount.
    fn overdraws(&self) -> Blocks {
        let mut own = self.clone();
        own.executor.corrupt_balance(DORMANT, 1 << 40);
        own.makes(&[&[pay(id("overdrawn"), 1000 * CREDIT_LIMIT)]])
    }

    /// Sends `blocks` to a keeper, or only asks it. Gives the end that it shows.
    fn call(
        &self,
        world: &World,
        keeper: usize,
        blocks: Option<&Blocks>,
    ) -> impl Future<Output = Result<Seqno, Refusal>> + use<> {
        let network = world.net.port(world.machines[0].member.key);
        let connection = Connection::new(network, world.keepers[keeper].member.clone());
        let delivery =
            |(after, entries): Blocks| Delivery::new(after, entries.into(), &self.signer.key);
        let keep = Keep {
            released: None,
            delivery: blocks.cloned().map(delivery),
            pulse: None,
        };
        let call = keep.under(world.anchor().fingerprint());
        async move { Ok(connection.ask(&call, 20 * SECOND).await?.end.unwrap().seqno) }
    }

    /// Whether any of these keepers says that it holds more than he has booked, at once or soon after.
    fn gets_in(&self, world: &mut World, keepers: &[usize], blocks: &Blocks) -> bool {
        let shown = keepers.iter().flat_map(|&keeper| {
            let at_once = world.command(self.call(world, keeper, Some(blocks)));
            [at_once.ok(), self.most_shown(world, keeper)]
        });
        shown.max().flatten().unwrap() > self.executor.tip()
    }

    /// Asks a keeper again and again, for a second.
    fn most_shown(&self, world: &mut World, keeper: usize) -> Option<Seqno> {
        let (end, mut most) = (world.now + SECOND, None);
        while world.now < end {
            most = most.max(world.command(self.call(world, keeper, None)).ok());
        }
        most
    }

    /// Has the keepers take a sound block, which shows that they refuse only what is false.
    fn books(&mut self, world: &mut World, keepers: &[usize], request: Request) {
        let blocks = self.makes(&[&[request]]);
        for &keeper in keepers {
            let shown = world.command(self.call(world, keeper, Some(&blocks)));
            assert_eq!(shown, Ok(self.executor.tip()), "{}", world.describe());
        }
    }
}

fn id(text: &str) -> PaymentId {
    PaymentId::new(text).unwrap()
}

/// The audit asks for no acknowledgement of it, but counts it.
fn payment(id: PaymentId, amount: u64) -> Payment {
    Payment {
        id: Some(id),
        from: DORMANT.into(),
        to: "A1".into(),
        amount,
        currency: "EUR".into(),
        reference: DEAL.into(),
        ..Default::default()
    }
}

fn pay(id: PaymentId, amount: u64) -> Request {
    let payment = payment(id, amount);
    let batch = Batch::on(&bank_name(0), None, [payment.borrowed()].into_iter());
    Request::Payments(batch.unwrap()).with_ids_unchecked()
}

impl World {
    fn has_alarm(&self, keeper: usize, words: &str) -> bool {
        let alarms = self.keepers[keeper].status().map(|it| it.alarms);
        alarms.iter().flatten().any(|it| it.contains(words))
    }

    /// Recovers onto clean machines, and says whether that worked and left no id used twice.
    fn throws_him_out(&mut self) -> bool {
        self.wipe_all();
        if self.recover(|_| {}).is_err() {
            return false;
        }
        self.audit();
        let used = self.read_ledger(0).into_iter().filter_map(|it| {
            let payment = it.payment().filter(|it| it.held_at.is_none())?;
            Some((payment.bank.clone(), payment.id?.to_string()))
        });
        let mut used = Vec::from_iter(used);
        used.sort();
        used.windows(2).all(|pair| pair[0] != pair[1])
    }
}

#[test]
fn no_keeper_answers_for_a_payment_with_a_false_outcome() {
    holds_only_with(KeepersJudgeBeforeTheyAnswer, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_in(seed);
        if intruder.gets_in(&mut world, &ALL, &intruder.overdraws()) {
            return false;
        }
        assert!(ALL.iter().all(|it| world.has_alarm(*it, "has refused it")));
        intruder.books(&mut world, &ALL, pay(id("sound"), 1));
        world.throws_him_out()
    });
}

#[test]
fn a_keeper_that_crashes_between_its_sync_and_its_verdict_judges_again() {
    holds_only_with(KeepersJudgeAgainAfterACrash, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_in(seed);
        let (blocks, identity) = (intruder.overdraws(), world.anchor().fingerprint());
        let sending = intruder.call(&world, 0, Some(&blocks));
        world.machines[0].run_instead(sending, |_| async {});
        let is_written = |world: &World| {
            let log = Tail::read(&world.keepers[0].disk, &identity);
            log.is_ok_and(|it| it.is_some_and(|it| it.last_seqno() > intruder.executor.tip()))
        };
        while !is_written(&world) {
            assert!(!world.has_alarm(0, "has refused it"));
            world.run_for(TICK);
        }
        world.keepers[0].kill();
        world.keepers[0].start();
        if intruder.most_shown(&mut world, 0) > Some(intruder.executor.tip()) {
            return false;
        }
        assert!(!is_written(&world) && !world.has_alarm(0, "once held more"));
        intruder.books(&mut world, &ALL, pay(id("sound"), 1));
        world.throws_him_out()
    });
}

#[test]
fn no_keeper_answers_for_an_id_that_was_used_long_ago_lately_or_in_the_same_block() {
    holds_only_with(KeepersLookIdsUp, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_in(seed);
        intruder.books(&mut world, &ALL, pay(id("unreleased"), 1));
        let (oldest, newest) = (intruder.ids[0], *intruder.ids.last().unwrap());
        let twice = [pay(id("new"), 1), pay(id("new"), 1)];
        let cancel = Request::cancel(&bank_name(0), oldest).with_ids_unchecked();
        let again = [oldest, newest, id("unreleased"), id("unreleased")].map(|it| [pay(it, 1)]);
        let all = again.iter().map(|it| &it[..]);
        for requests in all.chain([&twice[..], &[cancel]]) {
            let blocks = intruder.clone().makes(&[requests]);
            if intruder.gets_in(&mut world, &ALL[..2], &blocks) {
                return false;
            }
        }
        assert!(world.has_alarm(0, "uses a payment id that was used"));
        intruder.books(&mut world, &ALL, pay(id("new"), 1));
        world.throws_him_out()
    });
}

#[test]
fn an_emptied_keeper_takes_no_history_from_a_replica() {
    holds_only_with(KeepersCopyOnlyFromKeepers, |seed| {
        let mut world = kept(seed, 3, 0);
        world.until_acknowledged(100);
        let (others, own) = (world.keeper_keys(1..3), world.keeper_keys([0]));
        world.block(&own, &others);
        world.keepers[0].empty_disk();
        world.keepers[0].start();
        let has_ledger = |world: &World| world.keepers[0].status().unwrap().epoch.is_some();
        world.come_to_rest();
        let has_copied = world.run_until(10 * SECOND, has_ledger);
        world.finish();
        !has_copied
    });
}

#[test]
fn keepers_refuse_the_services_own_leaves_where_they_are_false_or_out_of_place() {
    let forgeries: [fn(&Intruder) -> Request; 4] = [
        |he| Request::Genesis {
            ledger: he.signer.ledger,
            key: he.signer.key.public(),
        },
        |_| {
            let intent = Intent {
                version: Version(u64::MAX),
                ..Intent::default()
            };
            Request::Changes(vec![Change::SnapshotEvery(61)]).asked_by(OPERATOR, intent)
        },
        |he| {
            Request::Evidence(Evidence {
                state: Hash([7; 32]),
                ..he.evidence
            })
        },
        |he| Request::IdRuns(he.false_runs()),
    ];
    for forge in forgeries {
        holds_only_with(OwnLeavesAreJudged, |seed| {
            let (mut world, intruder) = Intruder::breaks_in(seed);
            let blocks = intruder.clone().makes(&[&[forge(&intruder)]]);
            !intruder.gets_in(&mut world, &ALL, &blocks) && world.has_alarm(0, "no sound leader")
        });
    }
}

impl Intruder {
    /// For any run that a keeper may have.
    fn false_runs(&self) -> Vec<kedge_books::IdRunRoot> {
        let root = Hash([7; 32]);
        let of = |level| (1..50).map(move |last| kedge_books::IdRunRoot { level, last, root });
        (0..2).flat_map(of).collect()
    }
}

#[test]
fn a_block_that_leaps_ahead_waits_and_a_recovery_leaves_it_out() {
    holds_only_with(LeapsWait, |seed| {
        let (mut world, mut intruder) = Intruder::breaks_in(seed);
        let dated = |intruder: &Intruder, ahead| Intruder {
            time: Time::from_millis(intruder.time.millis() + ahead),
            ..intruder.clone()
        };
        // Nor can he get there step by step.
        intruder = dated(&intruder, LONGEST_LEAP);
        intruder.books(&mut world, &ALL, pay(id("near"), 1));
        for ahead in [LONGEST_LEAP, YEAR] {
            let blocks = dated(&intruder, ahead).makes(&[&[pay(id("far"), 1)]]);
            if intruder.gets_in(&mut world, &ALL, &blocks) {
                return false;
            }
        }
        world.has_alarm(0, "far ahead of most keepers' clocks") && world.throws_him_out()
    });
}

#[test]
fn a_sound_leader_among_clocks_that_are_a_year_ahead_dates_no_block_that_waits() {
    holds_only_with(LeadersHeedTheKeepersClocks, |seed| {
        let mut world = kept(seed, 3, 0);
        (world.machines.iter()).for_each(|it| it.set_clock_error(YEAR as i64));
        if seed % 2 == 1 {
            world.cut_power_everywhere();
            world.start(ALL);
        }
        let wanted = world.banks.acknowledged() + 40;
        if !world.run_until(20 * SECOND, |world| world.banks.acknowledged() >= wanted) {
            return false;
        }
        let alarms = world.status(world.leader().unwrap()).alarms;
        assert!(
            alarms
                .iter()
                .any(|it| it.contains("far ahead of most keepers'"))
        );
        let last = world.read_ledger(0).pop().unwrap().time.unwrap();
        last.millis() <= world.true_time().millis() + LONGEST_LEAP + 1000
    });
}

#[test]
fn one_keeper_with_a_slow_clock_and_one_that_is_down_stop_neither_payments_nor_the_time() {
    for_seeds(0..4, |seed| {
        let mut world = kept(seed, 3, 0);
        world.come_to_rest();
        (world.keepers[1..].iter()).for_each(|it| it.set_clock_error(YEAR as i64));
        world.run_for(SECOND);
        world.keepers[2].lose_power();
        (world.machines.iter()).for_each(|it| it.set_clock_error(YEAR as i64));
        world.machines.iter_mut().for_each(Machine::kill);
        world.start(ALL);
        world.banks.resume();
        world.until_acknowledged(40);
        let last = world.read_ledger(0).pop().unwrap().time.unwrap();
        assert!(last.millis() > world.true_time().millis() + YEAR - 60_000);
    });
}

#[test]
fn a_block_that_waits_since_every_clock_went_back_is_dropped_by_an_unattended_recovery() {
    for_seeds(0..2, |seed| {
        let mut world = super::unattended(seed, 3);
        let set_clocks = |world: &World, error| {
            (world.machines.iter()).for_each(|it| it.set_clock_error(error));
            (world.keepers.iter()).for_each(|it| it.set_clock_error(error));
        };
        world.come_to_rest();
        // Within the day, or its closing would take the keepers there before they pause.
        set_clocks(&world, 8 * 3_600_000);
        world.run_for(SECOND);
        world.keepers.iter_mut().for_each(Machine::pause);
        world.banks.resume();
        world.run_for(SECOND / 4);
        set_clocks(&world, 0);
        world.cut_power_everywhere();
        world.start(0..world.machines.len());
        world.expect("a keeper waits", |it| it.has_alarm(0, "so it waits"));
        world.until_acknowledged(20);
    });
}
