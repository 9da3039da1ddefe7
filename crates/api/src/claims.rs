//! The highest checkpoint that each bank says it was given, for a recovery's dry run to look for.
//!
//! A claim is the bank's bare word. It is shown to the operator, and decides nothing.

use std::collections::BTreeMap;

use kedge_books::Directory;
use kedge_trust::{Checkpoint, Fingerprint};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Claims {
    /// Those made while the node was under one identity. Only listed banks make them.
    made: Mutex<(Option<Fingerprint>, BTreeMap<String, Claim>)>,
}

struct Claim {
    highest: Checkpoint,
    /// How many losses the bank had acknowledged.
    ///
    /// A bank calls with a checkpoint that a recovery has written off, halts, and reconciles. In the
    /// next disaster, that checkpoint would be missed again.
    acknowledged: usize,
}

impl Claims {
    /// Forgets any claims under another identity, whose history may have been written off.
    pub fn note(
        &self,
        (identity, directory): (Fingerprint, Option<&Directory>),
        (bank, claimed): (&str, Checkpoint),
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
}

fn acknowledged(directory: Option<&Directory>, bank: &str) -> usize {
    directory.map_or(0, |it| it.losses_acknowledged_by(bank))
}
