//! A whole cluster on one thread, under a clock that moves in ticks.
//!
//! In each tick the network delivers what is due, every process runs, and the banks act. Nothing
//! else happens, and every choice comes from the seed.

mod keepers;
mod keys;
mod lookout;
mod machine;
mod mirror;
mod network;
mod node;
mod operator;
mod policy;
mod process;
mod released;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kedge_api::service::{Role, Status};
use kedge_books::{Change, Member, Signer};
use kedge_node::keeper::Keeper;
use kedge_node::replica;
use kedge_restore::FirstSegment;
use kedge_store::{Archive, MemoryDisk};
use kedge_trust::{
    Anchor, Epoch, Fingerprint, Format, KeeperList, LedgerId, OwnKey, ServiceKey, Time,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use machine::Machine;
pub use network::Net;
pub use node::Node;
pub use operator::{Ending, Operator, Run, kind, operator_key};
pub use policy::{approved, approvers, plan_of, signed};
pub use process::{Outcome, Process, Task};

use crate::banks::{self, Banks};
use crate::clerks::Clerks;
use crate::runner;

pub const TICK: Duration = Duration::from_millis(2);
pub const SECOND: Duration = Duration::from_secs(1);
/// How long the service may take over anything that it must do by itself.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(40);
/// That of [`operator_key`].
pub const OPERATOR: Fingerprint = Fingerprint([
    118, 254, 148, 133, 214, 172, 73, 111, 134, 80, 236, 252, 43, 60, 54, 62, 76, 250, 92, 10, 248,
    61, 245, 1, 41, 109, 197, 49, 113, 111, 0, 142,
]);

/// The time of day at which a world begins, in milliseconds.
pub const BEGINNING: u64 = 1_800_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub replicas: usize,
    /// Further machines, which run empty until the operator adds them.
    pub spares: usize,
    pub keepers: usize,
    /// Further keepers, which run empty until the operator adds them.
    pub unlisted_keepers: usize,
    pub snapshot_every: u64,
    /// Whether the operator and the first bank must sign too.
    pub all_sign: bool,
    pub has_archive: bool,
    /// With an archive, the bytes of archived segments that a replica keeps.
    pub disk_budget: Option<u64>,
    /// The longest that a message is usually under way.
    pub latency: Duration,
    /// The longest that a piece of blocking work, such as a sync, usually takes.
    pub disk_time: Duration,
}

impl Shape {
    pub fn of(replicas: usize) -> Self {
        Self {
            replicas,
            spares: 0,
            keepers: KeeperList::FEWEST,
            unlisted_keepers: 0,
            snapshot_every: 60,
            all_sign: false,
            has_archive: false,
            disk_budget: None,
            latency: 2 * TICK,
            disk_time: 2 * TICK,
        }
    }
}

pub struct World {
    pub now: Duration,
    time: Arc<AtomicU64>,
    pub random: StdRng,
    pub net: Net,
    pub machines: Vec<Machine>,
    pub keepers: Vec<Machine<Keeper>>,
    pub mirror: Option<mirror::Mirror>,
    pub archive: Option<MemoryDisk>,
    pub operator: Operator,
    pub banks: Banks,
    pub clerks: Option<Clerks>,
    /// Present once the service recovers by itself.
    pub lookout: Option<lookout::Lookout>,
    /// The service then recovers by itself, and the operator's certificate follows.
    pub keepers_may_change: bool,
    /// The certificate that the banks were first given.
    pub first_anchor: Anchor,
}

impl World {
    /// Founds a cluster, and returns once all its replicas are open and the banks are paying.
    pub fn new(seed: u64, shape: Shape) -> Self {
        Self::founded(seed, shape, false)
    }

    /// The same, but the further machines have never run, and do not.
    pub fn with_shelved_spares(seed: u64, shape: Shape) -> Self {
        Self::founded(seed, shape, true)
    }

    fn founded(seed: u64, shape: Shape, shelves_spares: bool) -> Self {
        tracing::info!("{shape:?}");
        assert!(
            shape.keepers >= KeeperList::FEWEST,
            "every service has keepers"
        );
        let mut random = StdRng::seed_from_u64(seed);
        simulate_blocking_work(random.random(), shape.disk_time);
        let (seeds, members) = invent("r", 0..shape.replicas + shape.spares, &mut random);
        let (keeper_seeds, keepers) =
            invent("k", 0..shape.keepers + shape.unlisted_keepers, &mut random);
        let signer = Signer {
            key: Arc::new(ServiceKey::from_seed(random.random())),
            ledger: LedgerId(random.random()),
            epoch: Epoch(0),
        };
        let mut changes = vec![
            Change::AddOperator { key: OPERATOR },
            Change::SnapshotEvery(shape.snapshot_every),
        ];
        let signs = Format::NEWEST >= Format::V5;
        changes
            .extend(banks::admissions().chain(banks::signatures(shape.all_sign).filter(|_| signs)));
        changes.extend(
            keepers[..shape.keepers]
                .iter()
                .cloned()
                .map(Change::AddKeeper),
        );
        let (genesis, anchor) =
            replica::genesis(&signer, &members[..shape.replicas], changes).unwrap();
        let mut world = Self::assemble(random, shape, members, anchor);
        for (machine, seed) in world.machines.iter_mut().zip(seeds) {
            machine.own_seed = seed;
        }
        (world.machines[shape.replicas..].iter_mut()).for_each(|it| it.is_shelved = shelves_spares);
        world.banks.pen.signs = signs;
        world.banks.pen.all_sign = shape.all_sign;
        world.add_keepers(keepers, keeper_seeds);
        world.found(&signer, &genesis, shape);
        world
    }

    /// Machines with empty disks, none of them running.
    fn assemble(mut random: StdRng, shape: Shape, members: Vec<Member>, anchor: Anchor) -> Self {
        let net = Net::new(random.random(), shape.latency);
        let archive = shape.has_archive.then(|| MemoryDisk::new(random.random()));
        let surroundings = machine::Surroundings {
            net: net.clone(),
            time: Arc::new(BEGINNING.into()),
            members: members.clone(),
            disk_budget: shape.disk_budget.filter(|_| shape.has_archive),
            archive: (archive.clone()).map(|disk| Arc::new(Archive::on_disk(Arc::new(disk)))),
        };
        let build = |member| {
            Machine::new(
                member,
                anchor.clone(),
                surroundings.clone(),
                random.random(),
            )
        };
        Self {
            now: Duration::ZERO,
            first_anchor: anchor.clone(),
            time: surroundings.time.clone(),
            machines: members.iter().cloned().map(build).collect(),
            operator: Operator::new(
                anchor,
                members,
                archive.is_some(),
                net.clone(),
                random.random(),
            ),
            banks: Banks::new(random.random()),
            clerks: None,
            lookout: None,
            keepers_may_change: false,
            keepers: Vec::new(),
            mirror: None,
            archive,
            net,
            random,
        }
    }

    fn found(&mut self, signer: &Signer, genesis: &FirstSegment, shape: Shape) {
        let founders = &self.machines[..shape.replicas];
        for Machine {
            disk,
            vault,
            member,
            ..
        } in founders
        {
            replica::found(
                Arc::new(disk.clone()),
                &**vault,
                member.key,
                &signer.key,
                genesis,
            )
            .unwrap();
        }
        for keeper in &self.keepers[..shape.keepers] {
            genesis.write(&keeper.disk).unwrap();
        }
        self.keepers.iter_mut().for_each(Machine::start);
        self.start(0..self.machines.len());
        self.until_open(0..shape.replicas);
        let pen = self.banks.pen;
        self.insist(0..shape.replicas, |replica| {
            pen.instruct(replica, banks::accounts(), None)
        });
        self.banks.resume();
    }

    pub fn step(&mut self) {
        self.now += TICK;
        self.time.fetch_add(TICK.as_millis() as u64, Relaxed);
        let _span = tracing::info_span!("", "{:.3}", self.now.as_secs_f64()).entered();
        self.net.deliver(self.now);
        self.machines.iter_mut().for_each(Machine::step);
        self.keepers.iter_mut().for_each(Machine::step);
        self.mirror.iter().for_each(mirror::Mirror::step);
        self.operator.step();
        self.banks.step(self.now, &self.machines);
        if let Some(clerks) = &mut self.clerks {
            clerks.step(self.now, &self.machines, &self.banks);
        }
        self.look_out();
        runner::assert_no_task_panicked();
    }

    pub fn true_time(&self) -> Time {
        Time::from_millis(self.time.load(Relaxed))
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    /// Runs until `is_done`, for at most `limit`, and says which it was.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(5 * TICK);
        }
        true
    }

    /// Runs until `is_done`, which the service has promised.
    #[track_caller]
    pub fn expect(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let is_done = self.run_until(WAIT_TIMEOUT, is_done);
        assert!(is_done, "never so: {what}\n{}", self.describe());
    }

    #[track_caller]
    pub fn until_open(&mut self, places: impl IntoIterator<Item = usize> + Clone) {
        self.expect("the replicas are open", |world| {
            places.clone().into_iter().all(|place| world.is_open(place))
        });
    }

    #[track_caller]
    pub fn until_acknowledged(&mut self, requests: u64) {
        let wanted = self.banks.acknowledged() + requests;
        self.expect("payments flow", |world| {
            world.banks.acknowledged() >= wanted
        });
    }

    /// Sends a request to each of `places` in turn, again and again, until one answers it.
    #[track_caller]
    pub fn insist<T: Send + 'static, F>(
        &mut self,
        places: impl IntoIterator<Item = usize, IntoIter: Clone>,
        request: impl Fn(Arc<replica::Replica>) -> F,
    ) -> T
    where
        F: Future<Output = Result<T, kedge_protocol::Refusal>> + Send + 'static,
    {
        let (end, mut refusal) = (self.now + WAIT_TIMEOUT, None);
        for place in places.into_iter().cycle() {
            if let Some(mut task) = self.machines[place].request(&request) {
                self.run_until(WAIT_TIMEOUT, |_| task.is_finished());
                match task.outcome() {
                    Outcome::Done(Ok(answer)) => return answer,
                    Outcome::Done(Err(last)) => refusal = Some(last),
                    Outcome::Pending | Outcome::Lost => {}
                }
            }
            assert!(
                self.now < end,
                "never answered: {refusal:?}\n{}",
                self.describe()
            );
            self.run_for(SECOND / 20);
        }
        unreachable!("there is a replica to ask")
    }

    pub fn start(&mut self, places: impl IntoIterator<Item = usize>) {
        places
            .into_iter()
            .for_each(|place| self.machines[place].start());
    }

    /// The newest certificate.
    pub fn anchor(&self) -> Anchor {
        self.operator.certificate.get()
    }

    pub fn is_open(&self, place: usize) -> bool {
        self.machines[place].is_open_under(&self.anchor())
    }

    /// The replica that leads the highest term.
    pub fn leader(&self) -> Option<usize> {
        let statuses = self.machines.iter().map(Machine::status).enumerate();
        let leaders = statuses.filter_map(|(place, status)| {
            let status = status.filter(|status| status.role == Role::Leader)?;
            Some((status.epoch, status.term, place))
        });
        leaders.max().map(|(.., place)| place)
    }

    pub fn keys(&self, places: &[usize]) -> Vec<Fingerprint> {
        let keys = places.iter().map(|place| self.machines[*place].member.key);
        keys.collect()
    }

    /// Loses what `from` sends to `to`, until the network heals.
    pub fn block(&self, from: &[Fingerprint], to: &[Fingerprint]) {
        for from in from {
            self.net.block(to.iter().map(|to| (*from, *to)));
        }
    }

    /// Cuts `side` off from the other machines, the keepers and the operator.
    pub fn isolate(&self, side: &[usize]) {
        self.cut_off(side, []);
    }

    /// The same, with these keepers on their side.
    pub fn cut_off(&self, side: &[usize], keepers: impl IntoIterator<Item = usize>) {
        let side = [self.keys(side), self.keeper_keys(keepers)].concat();
        let everyone = self.machines.iter().map(|machine| machine.member.key);
        let rest: Vec<_> = everyone
            .chain(self.keepers.iter().map(|keeper| keeper.member.key))
            .chain([OPERATOR, self.operator.key])
            .filter(|key| !side.contains(key))
            .collect();
        self.block(&side, &rest);
        self.block(&rest, &side);
    }

    /// What each replica says of itself.
    pub fn describe(&self) -> String {
        let replicas = self.machines.iter().filter(|it| !it.is_shelved);
        let replicas = replicas.map(|it| (&it.member, it.status()));
        let keepers = self.keepers.iter().map(|it| (&it.member, it.status()));
        let line = |(member, status): (&Member, Option<Status>)| match status {
            None => format!("{} is not running\n", member.name),
            Some(s) => format!(
                "{} {:?} {:?} under {:.8}, term {}, commit {}, {} voters, history {}: {:?} {:?}\n",
                s.name,
                s.role,
                s.state,
                s.fingerprint,
                s.term,
                s.commit,
                s.voters.len(),
                s.history_complete,
                s.message,
                s.alarms.last()
            ),
        };
        let lines: String = replicas.chain(keepers).map(line).collect();
        format!(
            "at {:?}, anchor {:.8}\n{lines}",
            self.now,
            self.anchor().fingerprint()
        )
    }
}

/// A node for each of `places`, and the secrets of their keys.
fn invent(prefix: &str, places: Range<usize>, random: &mut StdRng) -> (Vec<[u8; 32]>, Vec<Member>) {
    let node = |place| {
        let (seed, name) = (random.random(), format!("{prefix}{place}"));
        let (url, key) = (
            format!("https://{name}"),
            OwnKey::from_seed(seed).fingerprint(),
        );
        (seed, Member { name, url, key })
    };
    places.map(node).unzip()
}

fn simulate_blocking_work(seed: u64, usual: Duration) {
    kedge_reader::sources_are_in_memory();
    let mut random = StdRng::seed_from_u64(seed);
    kedge_tasks::delays::set(move || {
        machine::disk_delay()
            + match random.random_range(0..500) {
                0 => random.random_range(Duration::ZERO..=usual * 50),
                1..150 => Duration::ZERO,
                _ => random.random_range(Duration::ZERO..=usual),
            }
    });
}
