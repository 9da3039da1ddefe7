//! The sizes of the benchmark's requests.

use std::ops::RangeInclusive;
use std::str::FromStr;

use rand::Rng;
use rand::seq::IndexedRandom;

/// How many payments go in a request.
#[derive(Clone, Copy, Debug)]
pub enum Batch {
    Fixed(usize),
    /// Mostly single payments, and most of the payments in batches of up to 1,000.
    Mixed,
}

impl FromStr for Batch {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(size @ 1..=kedge_client::wire::MAX_ITEMS) => Ok(Self::Fixed(size)),
            _ if text == "mixed" => Ok(Self::Mixed),
            _ => Err("expected 1 to 8192, or `mixed`".into()),
        }
    }
}

impl Batch {
    /// Percent of requests, and the sizes that they are drawn from.
    const MIX: [(usize, RangeInclusive<usize>); 4] =
        [(70, 1..=1), (20, 2..=10), (9, 11..=100), (1, 101..=1000)];

    pub fn draw(self, random: &mut impl Rng) -> usize {
        match self {
            Self::Fixed(size) => size,
            Self::Mixed => {
                let mix = Self::MIX;
                let (_, sizes) = mix
                    .choose_weighted(random, |kind| kind.0)
                    .expect("weights are positive");
                random.random_range(sizes.clone())
            }
        }
    }

    pub fn mean(self) -> f64 {
        match self {
            Self::Fixed(size) => size as f64,
            Self::Mixed => {
                let weighted =
                    Self::MIX.map(|(percent, sizes)| percent * (sizes.start() + sizes.end()));
                weighted.iter().sum::<usize>() as f64 / 200.0
            }
        }
    }
}
