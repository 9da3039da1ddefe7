//! What time it is, by the voters' clocks, of which any minority may be wrong.
//!
//! Three clocks of seven are a year ahead, and are three of the first four that a new leader hears.
//! The median of those dates the ledger a year ahead, and its times never decrease. So a time counts
//! only if a majority of all the voters have reached it, whatever the unheard ones read.

use kedge_trust::{Time, majority};

/// Clocks that differ by no more than this many milliseconds agree.
const AGREEMENT: u64 = 2000;
/// The most milliseconds by which a clock that a majority does not bear out may move the time on.
const LONGEST_LEAP: u64 = 24 * 3600 * 1000;

/// The readings that could be the median of all the voters', earliest first. There is at least one.
pub struct Clocks(Vec<Time>);

impl Clocks {
    /// `None` unless a majority of so many `voters` have been `heard`.
    pub fn of(voters: usize, heard: impl IntoIterator<Item = Time>) -> Option<Self> {
        let (mut times, needed) = (Vec::from_iter(heard), majority(voters));
        times.sort_unstable();
        let first = times.len().checked_sub(needed)?;
        Some(Self(times[first..needed].to_vec()))
    }

    /// Whether no clock that is yet to be heard could move the median much.
    pub fn agree(&self) -> bool {
        self.latest().millis() - self.0[0].millis() <= AGREEMENT
    }

    /// The latest that it can be, whatever the unheard clocks read.
    pub fn latest(&self) -> Time {
        self.0[self.0.len() - 1]
    }

    /// The earliest, unless the ledger's `last` time shows that one to be wrong.
    ///
    /// With two of three replicas up and one of their clocks years behind, the earliest would stop
    /// the ledger's time. The leap is bounded in case the next clock is wrong too.
    pub fn choose(&self, last: Time) -> Time {
        let behind = |time: &Time| last.millis().saturating_sub(time.millis());
        let earliest = self.0[0];
        let next = self.0.iter().find(|time| behind(time) <= AGREEMENT);
        let is_likelier = |next: &&Time| {
            let ahead = next.millis().saturating_sub(last.millis());
            ahead < behind(&earliest) && ahead <= LONGEST_LEAP
        };
        next.filter(is_likelier).copied().unwrap_or(earliest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;
    const YEAR: u64 = 365 * 24 * HOUR;

    #[test]
    fn no_minority_of_clocks_moves_the_time_whichever_majority_is_heard() {
        let errors = [NOW - YEAR, NOW - HOUR, NOW + HOUR, NOW + YEAR];
        for voters in 1..=7 {
            let most_wrong = (voters - 1) / 2;
            for (heard, wrong) in (majority(voters)..=voters)
                .flat_map(|heard| (0..=most_wrong).map(move |wrong| (heard, wrong)))
            {
                for choice in 0..1 << (2 * wrong) {
                    let read = |at: usize| match at < wrong {
                        true => errors[choice >> (2 * at) & 3],
                        false => NOW,
                    };
                    let clocks = Clocks::of(voters, (0..heard).map(read).map(Time::from_millis));
                    let chosen = clocks.unwrap().choose(Time::from_millis(NOW - 10_000));
                    assert_eq!(chosen.millis(), NOW, "{voters} {heard} {wrong} {choice}");
                }
            }
        }
    }
}
