//! The highest checkpoint that each bank says it was given, for a recovery's dry run to look for.
//!
//! A claim is the bank's bare word. It is shown to the operator, and decides nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::Directory;
use kedge_trust::{Checkpoint, Fingerprint};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The claims made while the node was under one identity. Only listed banks make them.
#[derive(Default)]
pub struct Claims(Mutex<(Option<Fingerprint>, BTreeMap<String, Claim>)>);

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
        let (under, banks) = &mut *self.0.lock();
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
        let (under, banks) = &*self.0.lock();
        let stands = |(bank, claim): &(&String, &Claim)| {
            *under == Some(*identity) && claim.acknowledged >= acknowledged(directory, bank)
        };
        let standing = banks.iter().filter(stands);
        standing
            .map(|(bank, it)| (bank.clone(), it.highest))
            .collect()
    }

    /// The banks that have made a claim since the service was last heard from. Any other may have
    /// gone on paying over a connection that it had open, and said nothing.
    pub fn late(&self, was_in_service_within: impl Fn(Duration) -> bool) -> Vec<String> {
        let is_late = |at: Instant| !was_in_service_within(at.elapsed());
        let (_, banks) = &*self.0.lock();
        let late = banks
            .iter()
            .filter(|(_, it)| it.in_outage.is_some_and(is_late));
        late.map(|(bank, _)| bank.clone()).collect()
    }
}

fn acknowledged(directory: Option<&Directory>, bank: &str) -> usize {
    directory.map_or(0, |it| it.losses_acknowledged_by(bank))
}
