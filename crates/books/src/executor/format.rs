//! Which format a block is in, and how a ledger moves on to the next.
//!
//! Invariants: the first block chooses the ledger's format. After it only an upgrade changes the
//! format, and never back. A block's time is never before that of the block before it.

use std::sync::Arc;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Format, Link, Seqno};

use super::divergence::Divergence;
use crate::block::Block;
use crate::state::State;

/// An upgrade repeats its record until the tree's size is a multiple of this.
///
/// Without that, the path of the first salted payment could hold the hash of the last one or two
/// unsalted ones, and give them away. With it, each hash in a later path or consistency proof covers
/// a salt, or at least this many transactions.
pub const BORDER: u64 = 64;

/// How many records an upgrade holds if it begins at `first`, and brings in that many links.
pub(super) fn upgrade_records(first: Seqno, links: usize) -> u64 {
    let past_border = first.index() % BORDER;
    (past_border + links.max(1) as u64).next_multiple_of(BORDER) - past_border
}

/// Whether `block` is an upgrade, if it is sound.
pub(super) fn is_upgrade(block: &Block) -> bool {
    block.records().next().and_then(leaf::kind) == Some(Kind::Upgrade)
}

/// Checks the format and the time of the next block, and makes them the state's, with any links.
pub(super) fn follow(state: &mut State, block: &Block) -> Result<(), Divergence> {
    let diverges = |detail: &str| Divergence::at(block.first, detail);
    let Some(first) = block.records().next() else {
        return Ok(());
    };
    let time = block.stamp.map(|stamp| stamp.time).unwrap_or_default();
    if time < state.time {
        return Err(diverges(
            "the block's time is before that of the block before it",
        ));
    }
    let format = block.begins_format().unwrap_or(state.format);
    if is_stamped(format) != block.stamp.is_some() {
        return Err(diverges("the block is not in the ledger's format"));
    }
    if is_upgrade(block) {
        let links = links_of_upgrade(block, format).filter(|_| format > state.format);
        state.links =
            Arc::new(links.ok_or_else(|| diverges("the block is not the upgrade that is due"))?);
        if state.format < Format::V4 && format >= Format::V4 {
            release_earlier_losses(state);
        }
    } else if is_stamped(format) && leaf::kind(first) == Some(Kind::Endorsement) {
        let link =
            Link::from_bytes(leaf::body(first)).map_err(|error| diverges(&error.to_string()))?;
        Arc::make_mut(&mut state.links).push(link);
    }
    state.turn_on(format);
    state.time = time;
    Ok(())
}

/// A loss from before there were holds keeps none from expiring.
fn release_earlier_losses(state: &mut State) {
    let claims = state.links.iter().map(Link::claims);
    for loss in claims.filter(|it| it.lost_after().is_some()) {
        Arc::make_mut(&mut state.directory).release_holds(loss.epoch);
    }
}

/// The links in a well-formed upgrade.
fn links_of_upgrade(block: &Block, format: Format) -> Option<Vec<Link>> {
    let mut links = Vec::new();
    for record in block.records() {
        let is_record = leaf::kind(record) == Some(Kind::Upgrade);
        match leaf::body(record)
            .strip_prefix(&[u8::from(format)])
            .filter(|_| is_record)?
        {
            [] => {}
            link => links.push(Link::from_bytes(link).ok()?),
        }
    }
    (u64::from(block.count) == upgrade_records(block.first, links.len())).then_some(links)
}

/// Whether blocks of `format` have a stamp.
pub(super) fn is_stamped(format: Format) -> bool {
    format >= Format::V2
}
