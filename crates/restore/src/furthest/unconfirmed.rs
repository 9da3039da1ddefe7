//! Leads an archive's runs on by the ends that replicas uploaded without knowing them committed.
//!
//! Such an end counts as a spare's log does: it may hold acknowledged payments, or a deposed leader's.

use std::cmp::Reverse;

use kedge_reader::{place, read_all};
use kedge_store::{FileSource, InFile, Index, Tail, UNCONFIRMED, UNSEALED, Unsealed, UnsealedName};

use super::known::Known;
use super::runs::FIRST_PAGE;
use super::scan::{Offer, Origin};
use super::{Cure, Fault};
use crate::Error;

/// The verified history with the latest term, and then the longest, that an end makes of `runs`.
pub(super) fn beyond(
    source: &dyn FileSource,
    known: &Known,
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
    let ends = read_all(&files, |(file, name)| {
        Unsealed::read_from(source, file.clone(), name)
    });
    let mut logs = Vec::new();
    for ((file, name), end) in files.iter().zip(ends) {
        match end {
            Ok(end) => logs.extend(join(runs, end).map(|log| (log, file))),
            Err(error) => faults.push(Fault {
                error: Error::reading(source, name.first, error),
                cure: Cure::Unneeded,
            }),
        }
    }
    logs.sort_by_key(|(log, _)| Reverse(log.last_id()));
    let is_signed = |log: &Tail| log.segments.iter().all(|it| known.check(it).is_ok());
    let best = logs.into_iter().find(|(log, _)| is_signed(log));
    Ok(best.map(|(log, file)| Offer {
        origin: Origin::Unconfirmed(log),
        file: place(source, file),
    }))
}

/// `None` if other entries were committed in the place of those of `end`.
fn join(runs: &Tail, end: Unsealed) -> Option<Tail> {
    let (mut log, mut passed) = (runs.clone(), end.entries);
    let next = Index::after(runs.last_id());
    let new = passed.split_off(passed.partition_point(|entry| entry.id.index < next));
    // Only a block's term is signed.
    new.last()?.block()?;
    let agrees = passed.last().is_none_or(|it| Some(it.id) == runs.last_id());
    (agrees && log.extend(new).is_ok()).then_some(log)
}
