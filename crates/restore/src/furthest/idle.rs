//! Tells the runs of an idle branch, in which nothing was paid, from those of the ledger.
//!
//! Images are taken of a quiet service, which then restarts a few times and archives those elections'
//! entries. The images are put back, and pay. The old runs still reach the highest index, and would
//! hide the payments.

use std::collections::HashSet;

use kedge_reader::read_all;
use kedge_store::{
    Entry, FileSource, Head, Index, OpenSegment, Unsealed, UnsealedName, block_ends,
};

use super::runs::leading_to;
use crate::signed::signed_header;

/// Those of `names`, which are one segment's, that are an idle branch beside the ledger. That is the
/// `joined` log, with the run in which it ends, unless one of them leads on from its last transaction.
/// `is_own` says whose head to believe.
pub(crate) fn idle_branch(
    source: &dyn FileSource,
    is_own: &dyn Fn(&Head) -> bool,
    names: &[UnsealedName],
    joined: Option<&(OpenSegment, UnsealedName)>,
) -> HashSet<UnsealedName> {
    let ends = |log: &OpenSegment| block_ends(&log.head, log.entries.iter());
    let reached = joined.and_then(|(log, _)| ends(log).pop());
    let beside = |ledger: Option<&OpenSegment>, held: Option<&UnsealedName>| {
        read_all(names, |name| {
            // Anyone may have filled it, so it is not read beside its own entries.
            (Some(name) != held).then_some(())?;
            let run = Unsealed::read(source, name).ok()?;
            let last = block_ends(&run.head, run.entries.iter()).pop()?;
            Some((last.seqno, ledger.and_then(|ledger| parting(&run, ledger))))
        })
    };
    let mut runs = beside(joined.map(|it| &it.0), joined.map(|it| &it.1));
    let paid = (runs.iter().zip(names)).filter_map(|(run, name)| Some((run.as_ref()?.0, name)));
    let further = (paid.rev().max_by_key(|(last, _)| *last))
        .filter(|(last, _)| reached.is_none_or(|reached| *last > reached.seqno))
        .and_then(|(_, name)| leading_to(source, is_own, name))
        .filter(|log| reached.is_none_or(|reached| ends(log).contains(&reached)));
    if further.is_some() {
        runs = beside(further.as_ref(), None);
    }
    let idle = (runs.into_iter().zip(names)).filter_map(|(run, name)| Some((run?.1?, name)));
    let idle = Vec::from_iter(idle);
    // Runs that only lie beyond the ledger's end show that some are missing, and no other branch.
    match idle.iter().any(|(how, _)| *how == Parting::Differs) {
        true => idle.into_iter().map(|(_, name)| name.clone()).collect(),
        false => HashSet::new(),
    }
}

#[derive(PartialEq)]
enum Parting {
    Differs,
    BeyondAHole,
}

/// How `run` parts from the `ledger`, if it does, and then neither has nor signs for another transaction.
fn parting(run: &Unsealed, ledger: &OpenSegment) -> Option<Parting> {
    let start = Index::after(ledger.head.previous).0;
    let place = run.entries.first()?.id.index.0.checked_sub(start)?;
    let own = ledger.entries.get(usize::try_from(place).ok()?..);
    let pairs = own.into_iter().flatten().zip(&run.entries);
    let shared = pairs.take_while(|(own, other)| own == other).count();
    let rest =
        Some(&run.entries[shared..]).filter(|it| !it.is_empty() && run.head == ledger.head)?;
    let last = block_ends(&ledger.head, ledger.entries.iter()).pop()?.seqno;
    let mut differs = own.is_some_and(|own| shared < own.len());
    for block in rest.iter().filter_map(Entry::block) {
        let size = signed_header(&run.head, &block.signature).ok()?.size;
        (block.count == 0 && size <= last).then_some(())?;
        differs |= size < last;
    }
    match differs {
        true => Some(Parting::Differs),
        false => own.is_none().then_some(Parting::BeyondAHole),
    }
}
