//! A single payment's number for `--sequence`: its lane, a check, and its sequence there.
//!
//! Without the check: a clerk repeats a payment, and mistypes one digit. That is the number of an
//! unused lane, or the next on this one, and the payment is made again.

use std::ops::Range;

pub const LANE_PREFIX: &str = "command-line-";
/// A ticket has 16 digits, and is below 2^53, which every JSON parser reads exactly.
pub const LANES: Range<u64> = 100_000_000..900_000_000;
/// A power of ten, above every sequence.
const LENGTH: u64 = 100_000;
/// A prime, so that the check shows any one wrong digit, and any two that are swapped.
const MODULUS: u64 = 97;
/// The power of ten above every check.
const CHECKS: u64 = 100;

/// A lane and a sequence on it, as one number. It is good on any machine.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub lane: u64,
    pub sequence: u64,
    pub number: u64,
}

impl Ticket {
    pub fn new(lane: u64, sequence: u64) -> Option<Self> {
        let fits = LANES.contains(&lane) && (1..LENGTH).contains(&sequence);
        fits.then(|| {
            let check = (lane * LENGTH + sequence) % MODULUS;
            Self {
                lane,
                sequence,
                number: (lane * CHECKS + check) * LENGTH + sequence,
            }
        })
    }

    pub fn parse(number: u64) -> Option<Self> {
        Self::new(number / LENGTH / CHECKS, number % LENGTH).filter(|it| it.number == number)
    }

    /// That of a request, if its channel is a lane.
    pub fn of(channel: &str, sequence: u64) -> Option<Self> {
        Self::new(channel.strip_prefix(LANE_PREFIX)?.parse().ok()?, sequence)
    }

    pub fn channel(self) -> String {
        format!("{LANE_PREFIX}{}", self.lane)
    }
}
