//! The one failure detector: from signs of life and the time, how each machine stands.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_protocol::Start;
use kedge_store::ReplicaId;

use crate::Ids;
use crate::timers::{DARK_FACTOR, GONE_AFTER};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Health {
    /// It has not been heard from, and it is too soon to tell.
    #[default]
    Unheard,
    /// It has not been heard from, long after the others.
    Dark,
    Live,
    /// It was live, and has been silent for a while.
    Quiet,
    /// It has been silent for long, or has restarted. Its calls will get no answer.
    Gone,
}

/// Times count from the command's start.
pub struct Detector {
    dark_after: Duration,
    quiet_after: Duration,
    /// The longest that a machine took to its first sign of life.
    slowest: Option<Duration>,
    machines: BTreeMap<ReplicaId, Signs>,
    presumed_dark: Ids,
}

#[derive(Default)]
struct Signs {
    first_called: Duration,
    heard: Option<Duration>,
    /// Its last call got no answer.
    has_failed: bool,
    start: Option<Start>,
    has_restarted: bool,
    reported: Health,
}

impl Detector {
    pub fn new(dark_after: Duration, quiet_after: Duration) -> Self {
        Self {
            dark_after,
            quiet_after,
            slowest: None,
            machines: BTreeMap::new(),
            presumed_dark: Ids::new(),
        }
    }

    /// These are dark from their first call on, until they answer.
    pub fn presume_dark(&mut self, ids: Ids) {
        self.presumed_dark = ids;
    }

    /// Returns whether `id` is new.
    pub fn watch(&mut self, id: ReplicaId, now: Duration) -> bool {
        let is_new = !self.machines.contains_key(&id);
        self.machines.entry(id).or_insert_with(|| Signs {
            first_called: now,
            has_failed: self.presumed_dark.contains(&id),
            ..Signs::default()
        });
        is_new
    }

    /// For a mirror, which is asked for no signs of life: its silence counts from each call.
    pub fn watch_anew(&mut self, id: ReplicaId, now: Duration) {
        let heard = self.machines.remove(&id).and_then(|signs| signs.heard);
        self.watch(id, now);
        (self.machines.entry(id)).and_modify(|signs| signs.heard = heard.map(|_| now));
    }

    /// Any answer is a sign of life, and so is a finished handshake.
    pub fn heard(&mut self, id: ReplicaId, now: Duration, start: Option<Start>) {
        let Some(signs) = self.machines.get_mut(&id) else {
            return;
        };
        if signs.heard.is_none() && signs.reported == Health::Unheard {
            self.slowest = self.slowest.max(Some(now - signs.first_called));
        }
        signs.has_restarted |= signs.start.zip(start).is_some_and(|(old, new)| old != new);
        (signs.heard, signs.has_failed) = (Some(now), false);
        signs.start = start.or(signs.start);
    }

    pub fn failed(&mut self, id: ReplicaId) {
        self.machines
            .entry(id)
            .and_modify(|signs| signs.has_failed = true);
    }

    /// The next machine whose health is not what was last said of it.
    pub fn change(&mut self, now: Duration) -> Option<(ReplicaId, Health)> {
        let changed = |(id, signs): (&ReplicaId, &Signs)| {
            let health = self.health(signs, now).0;
            (health != signs.reported || signs.has_restarted).then_some((*id, health))
        };
        let (id, health) = self.machines.iter().find_map(changed)?;
        let signs = self.machines.get_mut(&id)?;
        (signs.reported, signs.has_restarted) = (health, false);
        Some((id, health))
    }

    /// When silence alone will next change a machine's health.
    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        let deadline = |signs| self.health(signs, now).1;
        self.machines.values().filter_map(deadline).min()
    }

    /// With the time until which it lasts.
    fn health(&self, signs: &Signs, now: Duration) -> (Health, Option<Duration>) {
        let since = signs.heard.unwrap_or(signs.first_called);
        // While nobody has answered, the fault may be the operator's own link.
        let dark_after = (self.slowest).map_or(GONE_AFTER, |slowest| {
            self.dark_after.max(slowest * DARK_FACTOR).min(GONE_AFTER)
        });
        let (early, limit, late) = match signs.heard {
            Some(_) => (Health::Live, self.quiet_after, Health::Quiet),
            None => (Health::Unheard, dark_after, Health::Dark),
        };
        if signs.has_restarted || now >= since + GONE_AFTER {
            (Health::Gone, None)
        } else if signs.has_failed || now >= since + limit {
            (late, Some(since + GONE_AFTER))
        } else {
            (early, Some(since + limit))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: ReplicaId = ReplicaId(1);
    const FAR: ReplicaId = ReplicaId(2);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn after_one_answer(at: u64) -> Detector {
        let mut detector = Detector::new(ms(250), ms(800));
        assert!(detector.watch(NEAR, ms(0)) && detector.watch(FAR, ms(0)));
        assert_eq!(detector.change(ms(at)), None);
        detector.heard(NEAR, ms(at), Some(Start(1)));
        assert_eq!(detector.change(ms(at)), Some((NEAR, Health::Live)));
        detector
    }

    #[test]
    fn a_machine_is_dark_soon_on_fast_links_and_later_on_slow_ones() {
        for (first, dark) in [(10, 250), (300, 900)] {
            let mut detector = after_one_answer(first);
            assert_eq!(detector.deadline(ms(first)), Some(ms(dark)));
            assert_eq!(detector.change(ms(dark - 1)), None);
            assert_eq!(detector.change(ms(dark)), Some((FAR, Health::Dark)));
        }
    }

    #[test]
    fn a_mirror_that_shakes_hands_and_never_answers_is_soon_quiet_after_each_call() {
        let mut detector = Detector::new(ms(250), ms(800));
        detector.watch_anew(FAR, ms(0));
        detector.heard(FAR, ms(10), None);
        for call in [10, 60_000] {
            detector.watch_anew(FAR, ms(call));
            assert_eq!(detector.change(ms(call)), Some((FAR, Health::Live)));
            assert_eq!(detector.change(ms(call + 800)), Some((FAR, Health::Quiet)));
        }
    }

    #[test]
    fn a_restart_ends_a_machines_calls_and_then_it_is_live_again() {
        let mut detector = after_one_answer(10);
        detector.heard(NEAR, ms(20), Some(Start(2)));
        assert_eq!(detector.change(ms(20)), Some((NEAR, Health::Gone)));
        assert_eq!(detector.change(ms(20)), Some((NEAR, Health::Live)));
    }
}
