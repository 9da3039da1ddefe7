//! What rosters and lists of keepers share: within an identity, a majority of each signs the next.

use std::collections::BTreeSet;

use crate::{Fingerprint, Hash, Signed, Statement};

/// A roster, or a list of keepers.
pub(crate) trait Listing: Statement + PartialEq + Sized {
    /// What a message calls it.
    const NAME: &'static str;

    fn identity(&self) -> Fingerprint;

    fn version(&self) -> u64;

    /// Whether a majority of its nodes has signed `word`.
    fn has_signed(&self, word: &Signed<impl Statement>) -> bool;

    /// Whether `next` is this identity's next, by the word of a majority of this one.
    fn gives_way_to(&self, next: &Signed<Self>) -> bool;
}

/// Those of `all` that are `identity`'s, oldest first, if a majority of each has signed the next,
/// and `pinned` is among them. The caller answers for the first.
///
/// A thief holds the keys of four machines that were replaced one by one. They are a majority of
/// those that the certificate names, and sign a successor. A caller who has pinned a later listing
/// sees that this path goes around it.
pub(crate) fn chain_of<'a, L: Listing>(
    identity: Fingerprint,
    all: &'a [Signed<L>],
    pinned: Option<&L>,
) -> Result<Vec<&'a L>, String> {
    let mut chain: Vec<&L> = Vec::new();
    for next in all.iter().filter(|it| it.statement.identity() == identity) {
        if chain.last().is_some_and(|last| !last.gives_way_to(next)) {
            let (name, version) = (L::NAME, next.statement.version());
            return Err(format!(
                "{name} {version} is not signed by a majority of the one before"
            ));
        }
        chain.push(&next.statement);
    }
    match pinned.filter(|pinned| !chain.contains(pinned)) {
        None => Ok(chain),
        Some(pinned) => Err(format!(
            "it leaves out {} {}, which this caller has seen",
            L::NAME,
            pinned.version()
        )),
    }
}

/// Those of a parent's `chain` that must sign a succession which names `last`.
pub(crate) fn counted<'a, L: Listing>(
    chain: &'a [&'a L],
    last: Hash,
    mid_change: bool,
) -> Result<&'a [&'a L], String> {
    if chain.last().map(|it| it.hash()) != Some(last) {
        return Err(format!("it does not name its parent's last {}", L::NAME));
    }
    let first = chain.len().checked_sub(1 + usize::from(mid_change));
    Ok(&chain[first.ok_or("it names a change that there was not")?..])
}

/// Whether as many of `keys` as are `needed` of that number are among `signers`.
pub(crate) fn reaches(
    keys: &BTreeSet<Fingerprint>,
    signers: &BTreeSet<Fingerprint>,
    needed: fn(usize) -> usize,
) -> bool {
    !keys.is_empty() && keys.intersection(signers).count() >= needed(keys.len())
}
