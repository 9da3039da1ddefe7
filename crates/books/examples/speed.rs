//! Times the books alone, with no disk or network: `speed [ACCOUNTS [FORMAT | held]]`.
//!
//! Every line gives wall time and the processor time of all threads. Every path is checked to
//! reach the same state digest. With `held`, each payment is a hold and its confirmation.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_books::*;
use kedge_trust::{Epoch, Fingerprint, Format, LedgerId, ServiceKey, Term};
use rand::prelude::*;
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEGMENT: usize = 200_000;
const SEGMENTS: usize = 10;

fn main() {
    let accounts = std::env::args().nth(1).map_or(10_000_000, |count| {
        count.parse().expect("a number of accounts")
    });
    let is_held = std::env::args().nth(2).is_some_and(|word| word == "held");
    let format = std::env::args()
        .nth(2)
        .filter(|_| !is_held)
        .map_or(Format::NEWEST, |version| {
            let version: u8 = version.parse().expect("the number of a format");
            version.try_into().expect("a known format")
        });
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger: LedgerId::generate(),
        epoch: Epoch(0),
    };
    let mut state = open_accounts(accounts, format, &signer);
    state.digest();
    let mut index = Clock::default();
    index.time(|| Executor::new(state.clone()));
    index.print("clone and index, an account", accounts);
    for (is_skewed, block) in [(true, 200), (true, 8000), (false, 200), (false, 8000)] {
        println!(
            "{} traffic in blocks of {block}",
            if is_skewed { "Zipf" } else { "uniform" }
        );
        Run {
            accounts,
            is_skewed,
            is_held,
            block,
        }
        .measure(&state, &signer);
    }
    if is_held {
        Run {
            accounts,
            is_skewed: false,
            is_held,
            block: 8000,
        }
        .measure_outage(state, &signer);
    }
}

fn id(account: usize) -> String {
    format!("DE{account:020}")
}

fn open_accounts(accounts: usize, format: Format, signer: &Signer) -> State {
    let (mut executor, mut clock) = (Executor::new(State::new(format)), Clock::default());
    let mut commit = |request| {
        clock.time(|| executor.execute(&[request], signer, Term(1)));
        executor.commit();
    };
    commit(Request::Changes(vec![
        Change::AddBank {
            name: "bank01".into(),
            key: Fingerprint([1; 32]),
        },
        Change::SnapshotEvery(u64::MAX),
    ]));
    for first in (0..accounts).step_by(limits::MAX_ITEMS) {
        let account = |number| NewAccount {
            id: id(number),
            bank: "bank01".into(),
            currency: "EUR".into(),
            credit_limit: 1 << 50,
        };
        commit(
            Request::accounts(
                (first..accounts)
                    .take(limits::MAX_ITEMS)
                    .map(account)
                    .collect(),
            )
            .expect("within the limits"),
        );
    }
    clock.print("open, an account", accounts);
    executor.into_state()
}

struct Run {
    accounts: usize,
    is_skewed: bool,
    is_held: bool,
    block: usize,
}

impl Run {
    fn measure(&self, start: &State, signer: &Signer) {
        let [mut leader, mut follower, mut restorer] =
            [(); 3].map(|()| Executor::new(start.clone()));
        let (mut shadow, mut skipper, mut deltas) =
            (Shadow::new(start.clone()), start.clone(), Vec::new());
        let [
            mut execute,
            mut replay,
            mut hash,
            mut bulk,
            mut follow,
            mut cut,
            mut skip,
        ] = [Clock::default(); 7];
        let mut stored = 0;
        for segment in 0..SEGMENTS {
            let (requests, mut blocks) = (self.requests(segment), Vec::new());
            for request in requests {
                let request = looked_up(request, &leader);
                blocks.push(execute.time(|| leader.execute(&[request], signer, Term(1)).0));
                leader.commit();
            }
            for block in &blocks {
                replay
                    .time(|| follower.replay(block))
                    .expect("a sound block");
                hash.time(|| block.leaf_hashes());
                stored += block.encoded_len();
                let committed = follower.commit();
                follow.time(|| shadow.apply(&committed));
            }
            bulk.time(|| restorer.replay_hashed(&blocks, leader.state().frontier().clone()))
                .expect("a sound segment");
            deltas.push(cut.time(|| shadow.cut()).0);
        }
        skip.time(|| skipper.apply_all(&deltas, leader.state().frontier().clone()))
            .expect("sound deltas");
        assert_eq!(
            [follower.digest(), restorer.digest(), skipper.digest()],
            [leader.digest(); 3]
        );
        for (what, clock) in [
            ("execute", execute),
            ("replay", replay),
            ("hash leaves", hash),
            ("replay hashed", bulk),
            ("shadow", follow),
            ("cut", cut),
            ("apply deltas", skip),
        ] {
            clock.print(&format!("  {what}, a payment"), SEGMENTS * SEGMENT);
        }
        let bytes: usize = deltas.iter().map(|delta| delta.bytes().len()).sum();
        for (what, bytes) in [("block", stored), ("delta", bytes)] {
            println!(
                "  {what}, a payment: {:.1} bytes",
                bytes as f64 / (SEGMENTS * SEGMENT) as f64
            );
        }
    }

    /// A segment of holds, none of which is decided, and a node that starts after their deadline.
    fn measure_outage(&self, start: State, signer: &Signer) {
        let (mut before, mut holds) = (Executor::new(start), self.requests(0));
        holds.retain(|request| matches!(request, Request::Payments(_)));
        before.execute(&holds, signer, Term(1));
        let (state, [mut index, mut expire, mut replay]) =
            (before.into_state(), [Clock::default(); 3]);
        let mut follower = Executor::new(state.clone());
        let mut leader = index.time(|| Executor::new(state));
        while let Some(time) = leader.next_expiry() {
            let stamp = Stamp {
                time,
                secret: [0; 32],
            };
            let (block, _) =
                expire.time(|| leader.execute_stamped(&[Request::Expire], signer, Term(1), stamp));
            replay
                .time(|| follower.replay(&block))
                .expect("a sound block");
        }
        assert_eq!(leader.digest(), follower.digest());
        println!("{SEGMENT} holds that expire in an outage");
        for (what, clock) in [
            ("index, with the accounts", index),
            ("expire", expire),
            ("replay", replay),
        ] {
            clock.print(&format!("  {what}, a hold"), SEGMENT);
        }
    }

    fn requests(&self, segment: usize) -> Vec<Request> {
        let mut rng = SmallRng::seed_from_u64(segment as u64);
        let zipf = Zipf::new(self.accounts as f64, 0.99).expect("there are accounts");
        let account = |rng: &mut SmallRng| match self.is_skewed {
            true => id(rng.sample(zipf) as usize * 2_654_435_761 % self.accounts),
            false => id(rng.random_range(0..self.accounts)),
        };
        let mut payment = || Payment {
            from: account(&mut rng),
            to: account(&mut rng),
            amount: rng.random_range(1..1_000_000),
            currency: "EUR".into(),
            reference: format!("E2E-{:08x}", rng.random::<u32>()),
            ..Default::default()
        };
        if self.is_held {
            return held_and_confirmed((0..SEGMENT).map(|_| payment()).collect(), self.block);
        }
        let request = |channel: usize| {
            let payments: Vec<_> = (0..self.block).map(|_| payment()).collect();
            Request::Payments(
                Batch::new(
                    "bank01",
                    &channel.to_string(),
                    segment as u64 + 1,
                    &payments,
                )
                .expect("within the limits"),
            )
        };
        (0..SEGMENT / self.block).map(request).collect()
    }
}

/// Each hold is confirmed a second's worth of payments later.
fn held_and_confirmed(mut payments: Vec<Payment>, block: usize) -> Vec<Request> {
    const OPEN: usize = 30_000;
    for payment in &mut payments {
        payment.id = Some(PaymentId::v4(rand::random()));
        payment.hold = Some(Hold {
            ms: 7000,
            decider: None,
        });
    }
    let (mut requests, mut due) = (Vec::new(), std::collections::VecDeque::new());
    for holds in payments.chunks(block) {
        let batch = Batch::on("bank01", None, holds.iter().map(Payment::borrowed));
        requests.push(Request::Payments(batch.expect("within the limits")));
        let confirmations = holds.iter().flat_map(|hold| hold.id).map(|id| Decision {
            bank: "bank01".into(),
            id,
            confirm: true,
            was_settled: false,
        });
        due.push_back(
            Request::decisions("bank01", confirmations.collect(), false)
                .expect("within the limits"),
        );
        requests.extend(due.drain(..due.len().saturating_sub(OPEN / block)));
    }
    requests.into_iter().chain(due).collect()
}

/// `request`, as if a look-up had just found all its ids unused.
fn looked_up(request: Request, leader: &Executor) -> Request {
    let through = leader.tip();
    let lookup = Lookup {
        through,
        ..request.lookup()
    };
    request.looked_up(Arc::new(lookup))
}

#[derive(Clone, Copy, Default)]
struct Clock {
    wall: Duration,
    processor: Duration,
}

impl Clock {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let processor =
            || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("not negative");
        let (wall, used) = (Instant::now(), processor());
        let result = work();
        self.wall += wall.elapsed();
        self.processor += processor() - used;
        result
    }

    fn print(&self, what: &str, items: usize) {
        let each = |time: Duration| time.as_nanos() as f64 / items as f64;
        println!(
            "{what}: {:.0} ns wall, {:.0} ns processor",
            each(self.wall),
            each(self.processor)
        );
    }
}
