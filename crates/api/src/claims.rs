//! The highest checkpoint that each bank says it was given, for a recovery's dry run to look for.
//!
//! A claim is the bank's bare word. It is shown to the operator, and decides nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::Directory;
use kedge_trust::{Checkpoint, Fingerprint};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A recovery's looks that are further apart than this are taken to be of different disasters.
const LOOKS_APART: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub struct Claims {
    /// Those made while the node was under one identity. Only listed banks make them.
    made: Mutex<(Option<Fingerprint>, BTreeMap<String, Claim>)>,
    /// When a recovery first and last looked, in this disaster.
    looks: Mutex<Option<(Instant, Instant)>>,
}

struct Claim {
    highest: Checkpoint,
    /// How many losses the bank had acknowledged.
    ///
    /// A bank calls with a checkpoint that a recovery has written off, halts, and reconciles. In the
    /// next disaster, that checkpoint would be missed again.
    acknowledged: usize,
    /// When it last made one, if the service had stopped by then for all that the node could tell.
    in_outage: Option<Instant>,
}

impl Claims {
    /// Forgets any claims under another identity, whose history may have been written off.
    pub fn note(
        &self,
        (identity, directory): (Fingerprint, Option<&Directory>),
        (bank, claimed): (&str, Checkpoint),
        is_in_service: bool,
    ) {
        let (under, banks) = &mut *self.made.lock();
        if under.replace(identity) != Some(identity) {
            banks.clear();
        }
        let acknowledged = acknowledged(directory, bank);
        let earlier = banks.get(bank).filter(|it| it.acknowledged >= acknowledged);
        let claim = Claim {
            highest: earlier.map_or(claimed, |it| it.highest.max(claimed)),
            acknowledged: earlier.map_or(acknowledged, |it| it.acknowledged),
            in_outage: (!is_in_service).then(Instant::now),
        };
        banks.insert(bank.into(), claim);
    }

    /// By bank, in order of name.
    pub fn highest(
        &self,
        identity: &Fingerprint,
        directory: Option<&Directory>,
    ) -> Vec<(String, Checkpoint)> {
        let (under, banks) = &*self.made.lock();
        let stands = |(bank, claim): &(&String, &Claim)| {
            *under == Some(*identity) && claim.acknowledged >= acknowledged(directory, bank)
        };
        let standing = banks.iter().filter(stands);
        standing
            .map(|(bank, it)| (bank.clone(), it.highest))
            .collect()
    }

    /// Notes a recovery's look, and gives the banks that have made a claim since an earlier one, with no
    /// word from the service in between.
    ///
    /// A node is cut off, and a bank calls it. The bank then pays through the others, which are lost.
    /// The node cannot tell when they stopped. Only the operator can, who sees to that before looking.
    pub fn late(&self, was_in_service_within: impl Fn(Duration) -> bool) -> Vec<String> {
        let (now, mut looks) = (Instant::now(), self.looks.lock());
        let is_ongoing = |(first, last): &(Instant, Instant)| {
            now - *last < LOOKS_APART && !was_in_service_within(now - *first)
        };
        let first = looks.filter(is_ongoing).map_or(now, |(first, _)| first);
        *looks = Some((first, now));
        let (_, banks) = &*self.made.lock();
        let late = (banks.iter()).filter(|(_, it)| it.in_outage.is_some_and(|at| at > first));
        late.map(|(bank, _)| bank.clone()).collect()
    }
}

fn acknowledged(directory: Option<&Directory>, bank: &str) -> usize {
    directory.map_or(0, |it| it.losses_acknowledged_by(bank))
}
