//! The one failure detector: from signs of life and the time, how each machine stands.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_protocol::Start;
use kedge_store::ReplicaId;

use crate::Ids;
use crate::timers::{DARK_FACTOR, GONE_AFTER, QUIET_BESIDE_A_RESTORE};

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
    is_restoring: bool,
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

    /// A restore fills the links of its machine and of its sources, where signs of life then queue.
    pub fn note_restore(&mut self, id: ReplicaId, is_restoring: bool) {
        (self.machines.entry(id)).and_modify(|signs| signs.is_restoring = is_restoring);
    }

    pub fn failed(&mut self, id: ReplicaId) {
        self.machines
            .entry(id)
            .and_modify(|signs| signs.has_failed = true);
    }

    /// The machines whose health is not what was last said of it. One that has restarted is gone first.
    pub fn changes(&mut self, now: Duration) -> Vec<(ReplicaId, Health)> {
        let (limits, mut changes) = (self.limits(), Vec::new());
        for (id, signs) in &mut self.machines {
            if std::mem::take(&mut signs.has_restarted) {
                signs.reported = Health::Gone;
                changes.push((*id, Health::Gone));
            }
            let health = signs.health(limits, now).0;
            if std::mem::replace(&mut signs.reported, health) != health {
                changes.push((*id, health));
            }
        }
        changes
    }

    /// When silence alone will next change a machine's health.
    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        let limits = self.limits();
        let deadline = |signs: &Signs| signs.health(limits, now).1;
        self.machines.values().filter_map(deadline).min()
    }

    /// After how long a machine is dark, and after how long quiet.
    fn limits(&self) -> (Duration, Duration) {
        // While nobody has answered, the fault may be the operator's own link.
        let dark_after = (self.slowest).map_or(GONE_AFTER, |slowest| {
            self.dark_after.max(slowest * DARK_FACTOR).min(GONE_AFTER)
        });
        match self.machines.values().any(|signs| signs.is_restoring) {
            true => (dark_after, self.quiet_after.max(QUIET_BESIDE_A_RESTORE)),
            false => (dark_after, self.quiet_after),
        }
    }
}

impl Signs {
    /// With the time until which it lasts.
    fn health(
        &self,
        (dark_after, quiet_after): (Duration, Duration),
        now: Duration,
    ) -> (Health, Option<Duration>) {
        let since = self.heard.unwrap_or(self.first_called);
        let (early, limit, late) = match self.heard {
            Some(_) => (Health::Live, quiet_after, Health::Quiet),
            None => (Health::Unheard, dark_after, Health::Dark),
        };
        if now >= since + GONE_AFTER {
            (Health::Gone, None)
        } else if self.has_failed || now >= since + limit {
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
        assert_eq!(detector.changes(ms(at)), []);
        detector.heard(NEAR, ms(at), Some(Start(1)));
        assert_eq!(detector.changes(ms(at)), [(NEAR, Health::Live)]);
        detector
    }

    #[test]
    fn a_machine_is_dark_soon_on_fast_links_and_later_on_slow_ones() {
        for (first, dark) in [(10, 250), (300, 900)] {
            let mut detector = after_one_answer(first);
            assert_eq!(detector.deadline(ms(first)), Some(ms(dark)));
            assert_eq!(detector.changes(ms(dark - 1)), []);
            assert_eq!(detector.changes(ms(dark)), [(FAR, Health::Dark)]);
        }
    }

    #[test]
    fn a_mirror_that_shakes_hands_and_never_answers_is_soon_quiet_after_each_call() {
        let mut detector = Detector::new(ms(250), ms(800));
        detector.watch_anew(FAR, ms(0));
        detector.heard(FAR, ms(10), None);
        for call in [10, 60_000] {
            detector.watch_anew(FAR, ms(call));
            assert_eq!(detector.changes(ms(call)), [(FAR, Health::Live)]);
            assert_eq!(detector.changes(ms(call + 800)), [(FAR, Health::Quiet)]);
        }
    }

    #[test]
    fn a_late_sign_of_life_is_no_silence_while_any_machine_restores() {
        let mut detector = after_one_answer(10);
        detector.heard(FAR, ms(10), None);
        detector.note_restore(FAR, true);
        assert_eq!(detector.changes(ms(4_000)), [(FAR, Health::Live)]);
        detector.heard(FAR, ms(4_000), None);
        detector.note_restore(FAR, false);
        assert_eq!(detector.changes(ms(4_000)), [(NEAR, Health::Quiet)]);
    }

    #[test]
    fn a_restart_ends_a_machines_calls_and_then_it_is_live_again() {
        let mut detector = after_one_answer(10);
        detector.heard(NEAR, ms(20), Some(Start(2)));
        assert_eq!(
            detector.changes(ms(20)),
            [(NEAR, Health::Gone), (NEAR, Health::Live)]
        );
    }
}
