//! Which source makes which read, and when. It is told the time, and does no I/O.
//!
//! Each source has a *lane* with a window of bytes. The window grows while answers come promptly, and
//! shrinks once they queue, so each source is given what its rate can carry. A read that is late is
//! made again elsewhere, and its lane is passed over until it has answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

const FIRST_WINDOW: u64 = 4 << 20;
const LEAST_WINDOW: u64 = 1 << 20;
/// An answer is prompt within twice its lane's quickest, and this.
const QUEUEING: Duration = Duration::from_millis(100);

/// How long a read may take before it is made again elsewhere: several times what the others take.
#[derive(Clone, Copy)]
pub struct Patience {
    usual: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        let usual = Duration::from_millis(500);
        Self { usual }
    }
}

impl Patience {
    /// One slow source must not teach the patience that it needs, so no read counts for more than the limit.
    pub fn note(&mut self, took: Duration) {
        self.usual = (self.usual * 7 + took.min(self.limit())) / 8;
    }

    pub fn limit(self) -> Duration {
        (self.usual * 4).max(Duration::from_millis(300))
    }
}

/// Numbers the reads that have been asked for.
pub type Job = u64;

pub struct Lanes {
    lanes: Vec<Lane>,
    jobs: BTreeMap<Job, Wanted>,
    /// The jobs that need a lane, most urgent first. Some may have ended.
    waiting: VecDeque<Job>,
    patience: Patience,
}

struct Lane {
    /// Until it has answered anything, it is given nothing.
    is_heard: bool,
    window: u64,
    /// The weight of its `flights`, and how many of them are late.
    load: u64,
    late: usize,
    flights: BTreeMap<Job, Flight>,
    quickest: Duration,
}

struct Flight {
    began: Instant,
    weight: u64,
    is_late: bool,
}

struct Wanted {
    weight: u64,
    untried: Vec<usize>,
    flights: usize,
}

impl Lane {
    fn is_silent(&self) -> bool {
        !self.is_heard || self.late > 0
    }

    fn has_room(&self) -> bool {
        self.is_heard && self.load < self.window
    }
}

impl Lanes {
    pub fn new(count: usize) -> Self {
        let lane = |_| Lane {
            is_heard: false,
            window: FIRST_WINDOW,
            load: 0,
            late: 0,
            flights: BTreeMap::new(),
            quickest: Duration::MAX / 4,
        };
        Self {
            lanes: (0..count).map(lane).collect(),
            jobs: BTreeMap::new(),
            waiting: VecDeque::new(),
            patience: Patience::default(),
        }
    }

    pub fn hear(&mut self, lane: usize) {
        self.lanes[lane].is_heard = true;
    }

    pub fn is_silent(&self, lane: usize) -> bool {
        self.lanes[lane].is_silent()
    }

    pub fn add(&mut self, job: Job, weight: u64) {
        let wanted = Wanted {
            weight,
            untried: (0..self.lanes.len()).collect(),
            flights: 0,
        };
        self.jobs.insert(job, wanted);
        self.waiting.push_back(job);
    }

    /// The reads to begin `now`, each with its lane.
    pub fn due(&mut self, now: Instant) -> Vec<(Job, usize)> {
        let (mut due, mut at) = (Vec::new(), 0);
        while let Some(&job) = self.waiting.get(at) {
            let Some(wanted) = self.jobs.get_mut(&job).filter(|it| !it.untried.is_empty()) else {
                self.waiting.remove(at);
                continue;
            };
            let untried = || {
                wanted
                    .untried
                    .iter()
                    .map(|lane| (*lane, &self.lanes[*lane]))
            };
            let is_last_hope = untried().all(|(_, it)| it.is_silent());
            let open = untried().filter(|(_, it)| it.has_room() && (is_last_hope || it.late == 0));
            let Some((chosen, _)) = open.min_by_key(|(_, it)| (it.load << 10) / it.window) else {
                // If a job that may take any lane has none, those behind it have none either.
                if wanted.untried.len() == self.lanes.len() {
                    break;
                }
                at += 1;
                continue;
            };
            wanted.untried.retain(|lane| *lane != chosen);
            wanted.flights += 1;
            let flight = Flight {
                began: now,
                weight: wanted.weight,
                is_late: false,
            };
            self.lanes[chosen].load += flight.weight;
            self.lanes[chosen].flights.insert(job, flight);
            self.waiting.remove(at);
            due.push((job, chosen));
        }
        due
    }

    /// Notes a lane's answer, and says whether that ends the job: it `is_served`, or nobody else can.
    pub fn answer(&mut self, (job, lane): (Job, usize), is_served: bool, now: Instant) -> bool {
        let lane = &mut self.lanes[lane];
        let flight = lane.flights.remove(&job).expect("it was begun");
        let (took, was_in_use) = (now - flight.began, 2 * lane.load >= lane.window);
        lane.load -= flight.weight;
        lane.late -= usize::from(flight.is_late);
        if is_served {
            lane.quickest = lane.quickest.min(took);
            self.patience.note(took);
        }
        if !is_served || took > 2 * lane.quickest + QUEUEING {
            lane.window = (lane.window - flight.weight.min(lane.window) / 2).max(LEAST_WINDOW);
        } else if was_in_use {
            lane.window += flight.weight;
        }
        let Some(wanted) = self.jobs.get_mut(&job) else {
            return false;
        };
        wanted.flights -= 1;
        if is_served || wanted.untried.is_empty() && wanted.flights == 0 {
            return self.jobs.remove(&job).is_some();
        }
        if !flight.is_late {
            self.waiting.push_front(job);
        }
        false
    }

    /// Finds the reads that have become late.
    pub fn tick(&mut self, now: Instant) {
        let limit = self.patience.limit();
        for lane in &mut self.lanes {
            for (job, flight) in &mut lane.flights {
                if !flight.is_late && now - flight.began > limit {
                    (flight.is_late, lane.late) = (true, lane.late + 1);
                    self.waiting.push_front(*job);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ: u64 = 512 << 10;
    const ROUND_TRIP: Duration = Duration::from_millis(30);

    #[derive(Clone, Copy)]
    enum Source {
        /// Sends so many megabytes a second.
        Sends(u64),
        /// The same, but answers nothing after so many reads.
        Hangs(u64, usize),
        Unheard,
        Empty,
    }
    use Source::*;

    /// The seconds until each of `jobs` has ended, how many were served, and each source's reads.
    fn fetch(jobs: u64, sources: &[Source]) -> (f64, u64, Vec<usize>) {
        let (start, mut lanes) = (Instant::now(), Lanes::new(sources.len()));
        let heard = (0..sources.len()).filter(|it| !matches!(sources[*it], Unheard));
        heard.for_each(|lane| lanes.hear(lane));
        (0..jobs).for_each(|job| lanes.add(job, READ));
        let (mut free, mut reads) = (vec![start; sources.len()], vec![0; sources.len()]);
        let (mut now, mut coming, mut left, mut served) = (start, Vec::new(), jobs, 0);
        while left > 0 {
            assert!(now - start < Duration::from_secs(60), "{left} jobs hang");
            lanes.tick(now);
            for (job, lane) in lanes.due(now) {
                reads[lane] += 1;
                match sources[lane] {
                    Hangs(_, after) if reads[lane] > after => {}
                    Sends(rate) | Hangs(rate, _) => {
                        free[lane] = free[lane].max(now) + Duration::from_micros(READ / rate);
                        coming.push((free[lane] + ROUND_TRIP, (job, lane), true));
                    }
                    Empty | Unheard => coming.push((now + ROUND_TRIP, (job, lane), false)),
                }
            }
            now += Duration::from_millis(1);
            for (_, read, is_served) in coming.extract_if(.., |it| it.0 <= now) {
                if lanes.answer(read, is_served, now) {
                    (left, served) = (left - 1, served + u64::from(is_served));
                }
            }
        }
        ((now - start).as_secs_f64(), served, reads)
    }

    #[test]
    fn a_gigabyte_comes_at_the_sum_of_the_rates_of_those_that_answer() {
        for sources in [
            &[Sends(250)][..],
            &[Sends(200), Sends(45), Sends(5)],
            &[Unheard, Empty, Sends(125), Sends(125)],
            &[Hangs(125, 0), Hangs(125, 20), Sends(250)],
        ] {
            let (seconds, served, reads) = fetch(2000, sources);
            let floor = 2000.0 * READ as f64 / 250e6;
            assert_eq!(served, 2000);
            // The last reads may be the slowest source's, which are waited for until they are late.
            assert!(seconds < floor + 0.6, "{seconds} s, with {reads:?}");
        }
    }

    #[test]
    fn the_window_grows_to_fill_a_fast_link() {
        let (seconds, _, reads) = fetch(4000, &[Sends(1250)]);
        assert!(seconds < 1.1 * 4000.0 * READ as f64 / 1250e6, "{seconds}");
        assert_eq!(reads, [4000]);
    }

    #[test]
    fn a_file_is_given_up_only_once_every_source_has_been_asked() {
        let (_, served, reads) = fetch(50, &[Empty, Empty, Empty]);
        assert_eq!((served, reads), (0, vec![50; 3]));
    }
}
