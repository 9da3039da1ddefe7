//! Which of a log's digests a state may rest on.
//!
//! An intruder has the service key. He appends the digest of a state with his own balances to the log, and
//! offers that state. Its directory is his too, so it names his own keepers, or asks for no signatures.

use std::collections::BTreeSet;

use kedge_books::Directory;
use kedge_trust::{Anchor, Fingerprint, KeeperList, Link, Statement};

/// What speaks for a digest that the anchor's own epoch records after its opening.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backing {
    /// Most of the identity's keepers have worked it out themselves.
    Keepers,
    /// No keeper had to, if the state is true about that.
    Unasked,
    /// Only the service key.
    Nothing,
}

/// Whether the anchor, whose endorsement is `link`, is a drill's. No keeper signs for one.
pub fn is_drill(anchor: &Anchor, link: Option<&Link>) -> bool {
    let by_link = link.is_some_and(|it| it.claims().completeness.is_drill());
    anchor.scope().map_or(by_link, |it| it.is_drill)
}

/// `signers` have signed the digest, and `directory` is that of the state at its cut.
pub fn backing(anchor: &Anchor, directory: &Directory, signers: &BTreeSet<Fingerprint>) -> Backing {
    match keepers(anchor, directory) {
        Some(list) if list.has_majority(signers) => Backing::Keepers,
        None if anchor.keepers().is_some() => Backing::Nothing,
        Some(_) if directory.operators_must_sign() => Backing::Nothing,
        _ => Backing::Unasked,
    }
}

/// The identity's last list of keepers, if the certificate leads to it. A certificate that is older than
/// the keepers names none, and can only leave that to the directory.
fn keepers<'a>(anchor: &Anchor, directory: &'a Directory) -> Option<&'a KeeperList> {
    let (identity, all) = (anchor.fingerprint(), directory.lineage().keeper_lists());
    let mut own = all.iter().filter(|it| it.statement.identity == identity);
    let first = &own.next()?.statement;
    (anchor.keepers().is_none_or(|hash| hash == first.hash())).then_some(())?;
    own.try_fold(first, |list, next| {
        list.is_replaced_by(next).then_some(&next.statement)
    })
}
