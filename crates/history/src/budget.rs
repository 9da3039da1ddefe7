//! The one budget of processor time for all that is not a payment: reads of history, feeds,
//! the index, the scrub, and refills of replicas that payments wait for.
//!
//! A low priority alone does not keep payments quick, since a thread that has a core keeps it for
//! milliseconds, and enough readers have them all. So while payments flow, such work pauses until
//! what it has used is paid for. Time spent waiting for a disk or the archive costs nothing, so a
//! read that hangs holds up no other. Checks of whole segments can take hours, so they get only
//! what reads leave.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{getpid, getpriority_process};
use rustix::time::{ClockId, clock_gettime};

/// The budget is a quarter of the cores: at least one, and at most this.
const MOST_CORES: u32 = 2;
/// A thread pays once it has used this much.
const INSTALMENT: Duration = Duration::from_millis(1);
/// How much unused budget is saved up, so that a lone short read never pauses.
const SAVINGS: Duration = Duration::from_millis(20);
/// The budget holds for this long after a commit.
const BUSY_FOR: Duration = Duration::from_secs(1);
/// However much is read, checks get one part in this many of the budget on top.
const CHECKS_LEAST_PART: u32 = 8;

#[derive(Clone, Copy)]
enum Work {
    Read,
    Check,
}

struct Budget {
    cores: u32,
    busy_until: Instant,
    /// When all that has been used will have been paid for, by the kind of [`Work`] that waits.
    paid_at: [Instant; 2],
}

static BUDGET: LazyLock<Mutex<Budget>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    Mutex::new(Budget::new(cores as u32, Instant::now()))
});

thread_local! {
    /// The threads that work under the budget are those of a lower priority than their process,
    /// which they pass on to any that they start.
    static IS_BACKGROUND: Cell<bool> =
        Cell::new(getpriority_process(None).ok() > getpriority_process(Some(getpid())).ok());
    static PAID: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Says that the ledger has just grown.
pub fn note_payments() {
    BUDGET.lock().busy_until = Instant::now() + BUSY_FOR;
}

pub(crate) fn is_busy() -> bool {
    Instant::now() < BUDGET.lock().busy_until
}

/// On a background thread, pays for the work since the last call. Call it every few milliseconds,
/// with no lock held.
pub fn give_way() {
    pay_for(Work::Read);
}

/// The same for a check, which gives way to reads too.
pub(crate) fn give_way_to_all() {
    pay_for(Work::Check);
}

fn pay_for(work: Work) {
    if !IS_BACKGROUND.get() {
        return;
    }
    let total = used_by_this_thread();
    let used = total.saturating_sub(PAID.get());
    if used >= INSTALMENT {
        PAID.set(total);
        let pause = BUDGET.lock().charge(work, used, Instant::now());
        std::thread::sleep(pause);
    }
}

/// Runs `work` outside the budget, though at the thread's priority.
pub(crate) fn exempt<T>(work: impl FnOnce() -> T) -> T {
    let was_background = IS_BACKGROUND.replace(false);
    let done = work();
    IS_BACKGROUND.set(was_background);
    PAID.set(used_by_this_thread());
    done
}

fn used_by_this_thread() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl Budget {
    fn new(cores: u32, now: Instant) -> Self {
        Self {
            cores: (cores / 4).clamp(1, MOST_CORES),
            busy_until: now,
            paid_at: [now; 2],
        }
    }

    /// How long a thread must pause that has `used` so much.
    fn charge(&mut self, work: Work, used: Duration, now: Instant) -> Duration {
        if now >= self.busy_until {
            return Duration::ZERO;
        }
        let earliest = now.checked_sub(SAVINGS).unwrap_or(now);
        let [reads, checks] = self.paid_at.map(|at| at.max(earliest));
        let cost = used / self.cores;
        self.paid_at = match work {
            Work::Read => [reads + cost, checks + cost - cost / CHECKS_LEAST_PART],
            Work::Check => [reads, checks + cost],
        };
        self.paid_at[work as usize].saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of processor time that reads and checks get in 16 s of payments, on 8 cores.
    fn shares(readers: usize, checkers: usize) -> [f64; 2] {
        let (start, span) = (Instant::now(), Duration::from_secs(16));
        let mut budget = Budget::new(8, start);
        assert_eq!(budget.charge(Work::Read, span, start), Duration::ZERO);
        budget.busy_until = start + 2 * span;
        let mut threads = vec![(start, Work::Read); readers];
        threads.resize(readers + checkers, (start, Work::Check));
        let mut used = [Duration::ZERO; 2];
        while let Some((free_at, work)) = threads.iter_mut().min_by_key(|(at, _)| *at)
            && *free_at < start + span
        {
            *free_at += 2 * INSTALMENT;
            *free_at += budget.charge(*work, 2 * INSTALMENT, *free_at);
            used[*work as usize] += 2 * INSTALMENT;
        }
        used.map(|used| used.as_secs_f64().round())
    }

    #[test]
    fn any_number_of_threads_get_the_budget_between_them_and_only_while_payments_flow() {
        assert_eq!(shares(30, 0), [32.0, 0.0]);
        assert_eq!(shares(0, 30), [0.0, 32.0]);
    }

    #[test]
    fn checks_never_hold_up_a_reader_and_readers_never_stop_the_checks() {
        assert_eq!(shares(1, 8), [16.0, 18.0]);
        assert_eq!(shares(30, 8), [32.0, 4.0]);
    }
}
