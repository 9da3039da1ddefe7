//! Keeps one bank's flood of payments from slowing the others'.
//!
//! Every payment passes through the same blocks and the same disks, so no order of service can
//! shield a small bank from a large one: only less traffic does. While other banks are paying, a
//! bank is therefore held to a quarter above their combined rate, but never to less than [`FLOOR`]. Alone,
//! or among equals, it is not held at all. Only speed depends on the clock here.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// Payments a second that a bank may always make.
const FLOOR: f64 = 30_000.0;
const TIMES_THE_OTHERS: f64 = 1.25;
/// Below this many payments a second the other banks count as idle.
const IDLE: f64 = 0.5;
/// How far a bank may run ahead of its rate without waiting. All of that can arrive at once,
/// and delay everyone.
const BURST: Duration = Duration::from_millis(150);
/// A request that would wait longer is refused instead.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pace {
    all: Rate,
    banks: BTreeMap<String, Bank>,
}

#[derive(Default)]
struct Bank {
    rate: Rate,
    /// By how many payments the bank was ahead of its allowed rate, and when.
    ahead: Option<(f64, Instant)>,
}

impl Pace {
    /// How long these payments must wait for their turn, or `None` if they are to be refused.
    pub fn admit(&mut self, bank: &str, payments: usize, now: Instant) -> Option<Duration> {
        let bank = match self.banks.get_mut(bank) {
            Some(known) => known,
            None => self.banks.entry(bank.to_owned()).or_default(),
        };
        let others = self.all.at(now) - bank.rate.at(now);
        let mut wait = Duration::ZERO;
        if others >= IDLE {
            let allowed = FLOOR.max(TIMES_THE_OTHERS * others);
            let ahead = bank.ahead.map_or(0.0, |(ahead, then)| {
                (ahead - allowed * (now - then).as_secs_f64()).max(0.0)
            });
            wait = Duration::from_secs_f64(ahead / allowed).saturating_sub(BURST);
            if wait > LONGEST_WAIT {
                return None;
            }
            bank.ahead = Some((ahead + payments as f64, now));
        }
        self.all.add(payments, now);
        bank.rate.add(payments, now);
        Some(wait)
    }
}

/// Payments a second, with a memory that fades in about a second.
#[derive(Default)]
struct Rate(Option<(f64, Instant)>);

impl Rate {
    fn at(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(rate, then)| {
            rate * (-(now - then).as_secs_f64()).exp()
        })
    }

    fn add(&mut self, payments: usize, now: Instant) {
        self.0 = Some((self.at(now) + payments as f64, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For ten seconds each bank asks for its payments every 10 ms. Gives each one's admitted
    /// rate and longest wait.
    fn run<const N: usize>(asked: [usize; N]) -> [(usize, Duration); N] {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut got = [(0, Duration::ZERO); N];
        for tick in 0..1000 {
            let now = start + Duration::from_millis(10 * tick);
            for (bank, payments) in asked.into_iter().enumerate() {
                if let Some(wait) = pace.admit(&bank.to_string(), payments, now) {
                    got[bank] = (got[bank].0 + payments, got[bank].1.max(wait));
                }
            }
        }
        got.map(|(payments, wait)| (payments / 10, wait))
    }

    #[test]
    fn a_flood_is_held_near_the_rest_and_the_rest_never_wait() {
        let [(flood, waited), rest] = run([8000, 300]);
        assert!((35_000..45_000).contains(&flood), "{flood}");
        assert!(waited <= LONGEST_WAIT);
        assert_eq!(rest, (30_000, Duration::ZERO));
    }

    #[test]
    fn a_trickle_cannot_hold_another_bank_below_the_floor() {
        assert_eq!(run([290, 1])[0], (29_000, Duration::ZERO));
    }

    #[test]
    fn a_bank_alone_or_among_equals_is_not_held() {
        assert_eq!(run([8192]), [(819_200, Duration::ZERO)]);
        assert_eq!(run([8192; 14]), [(819_200, Duration::ZERO); 14]);
    }
}
