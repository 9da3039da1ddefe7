//! Where the archive says that a later epoch's nodes are. Anyone could have put that there, so it
//! is only a list of addresses to ask: what they answer must prove itself.
//!
//! Every machine is lost, and the service is recovered from the archive onto new ones. The old ones
//! come back. No node that they know has heard of it, so they reopen.

use kedge_books::Member;
use kedge_store::{FileSource, Head, Membership, Payload, UNSEALED, Unsealed, UnsealedName};
use kedge_tasks::offload;
use kedge_trust::Epoch;

use crate::host::Host;

const NAMES_LISTED: usize = 1000;
const MOST_NODES: usize = 8;

/// The nodes of the archive's newest epoch, if that is later than `own`.
pub async fn of_later_epoch(host: &Host, own: Epoch) -> Vec<Member> {
    let Some(archive) = host.archive_source() else {
        return Vec::new();
    };
    let found = offload(move || newest_membership(&*archive, own)).await;
    let members = found.unwrap_or_default().members.into_values();
    members.take(MOST_NODES).collect()
}

/// Blocks.
fn newest_membership(archive: &dyn FileSource, own: Epoch) -> Option<Membership> {
    let names = archive.list_after(UNSEALED, "", NAMES_LISTED).ok()?;
    let runs = names.iter().filter_map(|name| UnsealedName::parse(name));
    let runs = Vec::from_iter(runs.filter(|run| run.epoch > own));
    let head = Head::read(archive, &runs.first()?.to_string()).ok()?;
    // An epoch's first segment has it in its first entry instead.
    head.membership.unzip().1.or_else(|| {
        let opening = runs
            .iter()
            .rfind(|run| run.epoch == head.epoch && run.indexes.start == 0)?;
        match Unsealed::read(archive, opening)
            .ok()?
            .entries
            .into_iter()
            .next()?
            .payload
        {
            Payload::Members(members) => Some(members.decode()),
            _ => None,
        }
    })
}
