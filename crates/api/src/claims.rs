//! The highest checkpoint that each bank says it was given, for a recovery's dry run to look for.
//!
//! A claim is the bank's bare word. It is shown to the operator, and decides nothing.

use std::collections::BTreeMap;

use kedge_trust::{Checkpoint, Fingerprint};
use parking_lot::Mutex;

/// The claims made while the node was under one identity. Only listed banks make them.
#[derive(Default)]
pub struct Claims(Mutex<(Option<Fingerprint>, BTreeMap<String, Checkpoint>)>);

impl Claims {
    /// Forgets any claims under another identity, whose history may have been written off.
    pub fn note(&self, identity: Fingerprint, bank: &str, claimed: Checkpoint) {
        let (under, banks) = &mut *self.0.lock();
        if under.replace(identity) != Some(identity) {
            banks.clear();
        }
        let highest = banks.entry(bank.to_owned()).or_insert(claimed);
        *highest = claimed.max(*highest);
    }

    /// By bank, in order of name.
    pub fn highest(&self, identity: &Fingerprint) -> Vec<(String, Checkpoint)> {
        let (under, banks) = &*self.0.lock();
        let banks = banks.iter().filter(|_| *under == Some(*identity));
        banks.map(|(bank, seen)| (bank.clone(), *seen)).collect()
    }
}
