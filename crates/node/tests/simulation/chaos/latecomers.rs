//! The one case in which a service that has lost no disk may wait for its operator.
//!
//! A recovery goes on without a minority, whose disks count only once they have caught up. If the
//! operator removes other replicas before then, too few may be left for a roll call.

use std::collections::{BTreeMap, BTreeSet};

use kedge_api::service::Readiness;
use kedge_store::read_doubled_note;
use kedge_trust::{Epoch, Fingerprint};

use crate::world::{Machine, World};

type Names = BTreeMap<Fingerprint, BTreeSet<String>>;

#[derive(Default)]
pub struct Latecomers {
    /// The replicas that were seen open under each identity. None of them is late.
    opened: Names,
    /// The replicas that the operator asked each identity's leader to remove.
    removed: Names,
}

impl Latecomers {
    pub fn observe(&mut self, world: &World) {
        for status in world.machines.iter().filter_map(Machine::status) {
            if status.state == Readiness::Open {
                let opened = self.opened.entry(status.fingerprint).or_default();
                opened.insert(status.name);
            }
        }
    }

    pub fn note_removal(&mut self, identity: Fingerprint, name: String) {
        self.removed.entry(identity).or_default().insert(name);
    }

    /// Whether, after a recovery and a removal, the voters that are not late are too few for a roll
    /// call, which needs one more than a majority or all.
    pub fn leave_too_few(&self, world: &World) -> bool {
        let identity = world.anchor().fingerprint();
        let Some(removed) = self.removed.get(&identity) else {
            return false;
        };
        let opened = self.opened.get(&identity);
        let is_in_time = |machine: &&Machine| {
            opened.is_some_and(|names| names.contains(&machine.member.name))
                || says_it_counts(machine, identity)
        };
        let in_time = world.machines.iter().filter(is_in_time);
        let in_time: BTreeSet<_> = in_time.map(|machine| machine.member.name.clone()).collect();
        let too_few = |voters: &BTreeSet<String>| {
            voters.intersection(&in_time).count() < (voters.len() / 2 + 2).min(voters.len())
        };
        let statuses = world.machines.iter().filter_map(Machine::status);
        statuses
            .filter(|status| status.fingerprint == identity && status.epoch > Some(Epoch(0)))
            .map(|status| BTreeSet::from_iter(status.voters))
            // In mid-change a status lists both memberships as one, and the new one needs its own.
            .any(|voters| too_few(&voters) || too_few(&(&voters - removed)))
    }
}

/// Reads the `standing` note as docs/formats/data-directory.md lays it out.
fn says_it_counts(machine: &Machine, identity: Fingerprint) -> bool {
    let counts_for = || {
        let body = read_doubled_note(&machine.disk, "standing").ok()??;
        let json = body.splitn(2, |byte| *byte == b'\n').nth(1)?;
        let mut note: serde_json::Value = serde_json::from_slice(json).ok()?;
        serde_json::from_value::<Vec<Fingerprint>>(note["counts_for"].take()).ok()
    };
    counts_for().is_some_and(|listed| listed.contains(&identity))
}
