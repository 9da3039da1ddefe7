//! The stored form of the recoveries' links, which a state keeps so that no gap in the ledger's
//! files can hide one.

use std::sync::Arc;

use kedge_trust::Link;

use crate::wire::{Malformed, Put, Reader};

pub(super) fn encode(links: &[Link]) -> Vec<u8> {
    let mut out = Vec::new();
    links.iter().for_each(|link| out.put_medium(link.bytes()));
    out
}

pub(super) fn decode(encoded: &[u8]) -> Result<Arc<Vec<Link>>, Malformed> {
    let mut links = Arc::default();
    extend(&mut links, encoded).map(|()| links)
}

/// Adds those of the `encoded` links that are newer than any in `links`.
pub(super) fn extend(links: &mut Arc<Vec<Link>>, encoded: &[u8]) -> Result<(), Malformed> {
    let mut reader = Reader::new(encoded);
    while !reader.is_empty() {
        let link = Link::from_bytes(reader.medium()?);
        let link = link.map_err(|_| Malformed("a link is unreadable"))?;
        if (links.last()).is_none_or(|last| last.claims().epoch < link.claims().epoch) {
            Arc::make_mut(links).push(link);
        }
    }
    Ok(())
}
