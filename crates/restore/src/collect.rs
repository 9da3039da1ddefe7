//! Collects the chain of endorsements from the ledger, with one small read an epoch.
//!
//! Every segment carries its epoch's endorsement, and each endorsement says where its parent epoch
//! ends, which names that epoch's last segment. No segment's body is read.

use kedge_store::Head;
use kedge_trust::{Anchor, Chain, Endorsement, Epoch, Link};

use crate::catalogue::{Catalogue, End, SegmentCopy};

/// The anchor's chain, from `head`, one of its own segments' heads, as far back as the sources
/// lead. It fails only if the anchor's own link does.
pub fn collect_chain(
    catalogue: &Catalogue,
    anchor: &Anchor,
    head: &Head,
) -> kedge_trust::Result<Chain> {
    let Some(own) = &head.link else {
        return Ok(Chain::genesis(anchor));
    };
    // Checked first, so that only hashes that the anchor fixed steer the search.
    Chain::walk(anchor, std::slice::from_ref(own), parent_epoch(own))?;
    let mut links: Vec<Link> = std::iter::successors(Some(own.clone()), |child| {
        parent_link(catalogue, child.claims())
    })
    .collect();
    links.reverse();
    Chain::walk(anchor, &links, parent_epoch(&links[0]))
}

fn parent_epoch(link: &Link) -> Epoch {
    Epoch(link.claims().epoch.0.saturating_sub(1))
}

/// The link that `child` names by its hash. Any segment of the parent's epoch holds it, so one
/// damaged or forged segment does not hide it.
fn parent_link(catalogue: &Catalogue, child: &Endorsement) -> Option<Link> {
    let wanted = child.previous_link?;
    let in_summary = |copy: &SegmentCopy| copy.open().ok()?.head().link.clone();
    let in_head = |copy: &SegmentCopy| {
        Head::read(&*copy.source, &copy.file.name.to_string())
            .ok()?
            .link
    };
    let is_wanted = |link: &Link| link.hash() == wanted;
    let last = catalogue.copies(End::new(child.last, &child.root));
    let others = catalogue
        .ending_in(child.first..=child.last)
        .flat_map(|(_, copies)| copies);
    last.iter().chain(others).find_map(|copy| {
        in_summary(copy)
            .filter(is_wanted)
            .or_else(|| in_head(copy).filter(is_wanted))
    })
}
