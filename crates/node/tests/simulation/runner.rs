//! Runs a story once for each seed, on all cores, and names the seeds that fail.
//!
//! `KEDGE_SEEDS=17` runs that one seed with the replicas' log (filtered by `KEDGE_LOG`), and
//! `KEDGE_SEEDS=1000..11000` that range.

use std::cell::Cell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::{env, thread};

use kedge_tasks::cores;
use parking_lot::{Condvar, Mutex};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// A runtime swallows a task's panic, where a real node would abort.
pub fn assert_no_task_panicked() {
    assert!(!HAS_PANICKED.get(), "a task panicked");
}

/// Runs `story` for each of `usual`, unless the environment names other seeds.
pub fn for_seeds<T: Send>(usual: Range<u64>, story: impl Fn(u64) -> T + Sync) -> Vec<T> {
    static SET_UP: Once = Once::new();
    let chosen = env::var("KEDGE_SEEDS").ok().map(|text| parse(&text));
    SET_UP.call_once(|| set_up(chosen.clone().is_some_and(|seeds| seeds.count() == 1)));
    let seeds = Mutex::new(chosen.unwrap_or(usual));
    let (results, failed) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let next = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..cores() {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    match alone(seed, || story(seed)) {
                        Ok(result) => results.lock().push(result),
                        Err(_) => failed.lock().push(seed),
                    }
                }
            });
        }
    });
    let mut failed = failed.into_inner();
    failed.sort_unstable();
    assert!(
        failed.is_empty(),
        "these seeds failed, and KEDGE_SEEDS=<seed> replays one: {failed:?}"
    );
    results.into_inner()
}

/// Runs `work` on a fresh thread named for the seed, with its parallel parts on that thread too.
fn alone<T: Send>(seed: u64, work: impl FnOnce() -> T + Send) -> thread::Result<T> {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .stack_size(16 << 20);
    let pool = pool
        .thread_name(move |_| format!("seed {seed}"))
        .build()
        .unwrap();
    in_turn(|| pool.install(|| panic::catch_unwind(AssertUnwindSafe(work))))
}

/// Many stories run at once, and all of them together get one seed to a core.
fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    static RUNNING: Mutex<usize> = Mutex::new(0);
    static FREED: Condvar = Condvar::new();
    let mut running = RUNNING.lock();
    FREED.wait_while(&mut running, |running| *running >= cores());
    *running += 1;
    drop(running);
    let done = work();
    *RUNNING.lock() -= 1;
    FREED.notify_one();
    done
}

fn parse(text: &str) -> Range<u64> {
    let number = |text: &str| text.parse::<u64>().expect("KEDGE_SEEDS is N or N..M");
    match text.split_once("..") {
        Some((start, end)) => number(start)..number(end),
        None => number(text)..number(text) + 1,
    }
}

fn set_up(with_log: bool) {
    kedge_restore::LISTS_IN_PLACE.get_or_init(|| ());
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.set(true);
        report(panic);
    }));
    if with_log {
        let filter = env::var("KEDGE_LOG").unwrap_or_else(|_| "info,openraft=off".into());
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
        log.without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
}
