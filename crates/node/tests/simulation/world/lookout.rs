//! Follows recoveries that nobody ran, as a bank does, and sees that no epoch opens twice.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_api::service::{Readiness, Service};
use kedge_trust::{Epoch, Fingerprint, Lineage};

use super::{Machine, World};

const INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Lookout {
    /// The identity under which any node was seen open in each epoch.
    opened: BTreeMap<Option<Epoch>, Fingerprint>,
    /// Whether any keeper was seen fenced.
    has_seen_a_fence: bool,
}

impl World {
    pub(super) fn look_out(&mut self) {
        if !self.now.as_millis().is_multiple_of(INTERVAL.as_millis()) {
            return;
        }
        if self.lookout.is_some() || self.keepers_may_change {
            self.note_openings();
            self.follow_keepers();
        }
    }

    fn note_openings(&mut self) {
        let Some(lookout) = &mut self.lookout else {
            return;
        };
        let keepers = self.keepers.iter().filter_map(Machine::status);
        for status in keepers.chain(self.machines.iter().filter_map(Machine::status)) {
            lookout.has_seen_a_fence |= status.keeper.is_some_and(|it| it.fenced);
            if status.state == Readiness::Open {
                let first = lookout.opened.entry(status.epoch);
                let first = *first.or_insert(status.fingerprint);
                assert_eq!(first, status.fingerprint, "two successors are open");
            }
        }
    }

    fn follow_keepers(&self) {
        let is_followed = |it: &Lineage| self.lookout.is_some() || it.is_unattended();
        for keeper in &self.keepers {
            let held = self.anchor();
            let lineage = keeper.read(|it| {
                let has_moved = it.status().fingerprint != held.fingerprint();
                has_moved.then(|| it.lineage(Some(held.fingerprint())).ok())?
            });
            if let Some(lineage) = lineage.flatten().filter(is_followed) {
                let followed = lineage.follow(&held, None).expect("no bank halts");
                self.operator.certificate.set(followed.anchor().clone());
            }
        }
    }

    /// How many identities have opened since `recover_after` was set.
    pub fn successors(&self) -> usize {
        let opened = self.lookout.iter().flat_map(|it| it.opened.values());
        (opened.filter(|it| **it != self.first_anchor.fingerprint())).count()
    }

    #[track_caller]
    pub fn assert_no_recovery_began(&self) {
        let is_fenced = self.lookout.iter().any(|it| it.has_seen_a_fence);
        let has_begun = is_fenced || self.successors() > 0;
        assert!(!has_begun, "a recovery began\n{}", self.describe());
    }
}
