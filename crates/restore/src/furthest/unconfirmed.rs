//! Leads an archive's runs on by the ends that replicas uploaded without knowing them committed.
//!
//! Such an end counts as a spare's log does: it may hold acknowledged payments, or a deposed leader's.

use std::cmp::Reverse;

use kedge_reader::{place, read_all};
use kedge_store::{
    Entry, FileSource, InFile, Index, Remains, Tail, UNCONFIRMED, UNSEALED, UnsealedName,
};
use kedge_trust::Anchor;

use super::known::Known;
use super::runs::FIRST_PAGE;
use super::scan::{Offer, Origin, keep_signed};
use super::{Cure, Fault};
use crate::Error;

/// The verified history with the latest term, and then the longest, that an end makes of `runs`.
pub(super) fn beyond(
    source: &dyn FileSource,
    trusted: (&Anchor, &Known),
    runs: &Tail,
    faults: &mut Vec<Fault>,
) -> Result<Option<Offer>, Error> {
    let own = UnsealedName::before(runs.head().epoch, (&runs.head().key.fingerprint()).into());
    let own = own.replacen(UNSEALED, UNCONFIRMED, 1);
    // The first page is asked for before the identity is known.
    let files = match source.list_after(UNCONFIRMED, "", FIRST_PAGE) {
        Ok(page) if page.len() >= FIRST_PAGE => source.list_after(UNCONFIRMED, &own, FIRST_PAGE),
        all => all,
    };
    let files = (files.in_file(UNCONFIRMED)).map_err(|error| Error::storage(source, error))?;
    let leads_on = |file: String| {
        let name = UnsealedName::parse_unconfirmed(&file)?;
        (file.starts_with(&own) && name.indexes.end > Index::after(runs.last_id()).0)
            .then_some((file, name))
    };
    let files = Vec::from_iter(files.into_iter().filter_map(leads_on));
    let ends = read_all(&files, |(file, name)| Remains::read(source, file, name));
    let mut logs = Vec::new();
    for ((file, name), end) in files.iter().zip(ends) {
        faults.extend(end.damage.map(|error| Fault {
            error: Error::reading(source, name.first, error),
            cure: Cure::Unneeded,
        }));
        logs.extend(join(source, trusted, runs, end.entries).map(|log| (log, file)));
    }
    let best = logs
        .into_iter()
        .min_by_key(|(log, _)| Reverse(log.last_id()));
    Ok(best.map(|(log, file)| Offer {
        origin: Origin::Unconfirmed(log),
        file: place(source, file),
    }))
}

/// `runs`, and then as much of `end` as verifies. `None` if that is no block, as where other entries were
/// committed in their place.
fn join(
    source: &dyn FileSource,
    trusted: (&Anchor, &Known),
    runs: &Tail,
    mut end: Vec<Entry>,
) -> Option<Tail> {
    let (mut log, next) = (runs.clone(), Index::after(runs.last_id()));
    let passed = end.partition_point(|entry| entry.id.index < next);
    let last = end.drain(..passed).next_back().map(|entry| entry.id);
    if Index::after(last) == next && last != runs.last_id() {
        return None;
    }
    // Each of these stops before the first entry that fails.
    let _ = log.extend(end);
    let _ = keep_signed(source, trusted, &mut log);
    // Only a block's term is signed.
    let last = log.entries().rfind(|entry| entry.block().is_some())?.id;
    log.truncate_after(last);
    (last.index >= next).then_some(log)
}
