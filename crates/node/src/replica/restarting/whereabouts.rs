//! Where the archive says that a later epoch's nodes are. Anyone could have put that there, so it
//! is only a list of addresses to ask: what they answer must prove itself.
//!
//! Every machine is lost, and the service is recovered from the archive onto new ones. The old ones
//! come back. No node that they know has heard of it, so they reopen.

use kedge_books::Member;
use kedge_store::{
    Archive, FileSource, Head, InFile, Membership, Payload, UNSEALED, Unsealed, UnsealedName,
    if_sound,
};
use kedge_tasks::offload;
use kedge_trust::Epoch;

use crate::host::Host;

const NAMES_LISTED: usize = 1000;
const MOST_NODES: usize = 8;

/// The nodes of the archive's newest epoch, if that is later than `own`. An error says why it could
/// not tell.
pub async fn of_later_epoch(host: &Host, own: Epoch) -> Result<Vec<Member>, String> {
    let Some(archive) = host.setup.archive.as_ref().map(Archive::for_verdict) else {
        return Ok(Vec::new());
    };
    offload(move || match if_sound(newest_membership(&*archive, own)) {
        Ok(Some(Some(found))) => Ok(found.members.into_values().take(MOST_NODES).collect()),
        Ok(_) => archive.unheard().map_or(Ok(Vec::new()), Err),
        Err(error) => Err(error.to_string()),
    })
    .await
}

/// Blocks.
fn newest_membership(
    archive: &dyn FileSource,
    own: Epoch,
) -> kedge_store::Result<Option<Membership>> {
    let names = archive
        .list_after(UNSEALED, "", NAMES_LISTED)
        .in_file(UNSEALED)?;
    let runs = names.iter().filter_map(|name| UnsealedName::parse(name));
    let runs = Vec::from_iter(runs.filter(|run| run.epoch > own));
    let Some(newest) = runs.first() else {
        return Ok(None);
    };
    let head = Head::read(archive, &newest.to_string())?;
    if let Some((_, membership)) = head.membership {
        return Ok(Some(membership));
    }
    // An epoch's first segment has it in its first entry instead.
    let is_opening = |run: &&UnsealedName| run.epoch == head.epoch && run.indexes.start == 0;
    let Some(opening) = runs.iter().rfind(is_opening) else {
        return Ok(None);
    };
    let first = Unsealed::read(archive, opening)?.entries.into_iter().next();
    Ok(match first.map(|entry| entry.payload) {
        Some(Payload::Members(members)) => Some(members.decode()),
        _ => None,
    })
}
