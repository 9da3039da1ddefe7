//! The stretches of the ledger that no source has, found from names and summaries.
//! Bodies are not read: damage inside one is for an audit or the scrub to find.

use std::collections::BTreeMap;

use kedge_store::{FileSource, HighWaterMark, Tail};
use kedge_trust::Seqno;
use serde::Serialize;

use crate::prefetch::read_all;
use crate::{Catalogue, End, Error};

/// Transactions that are missing, or whose segment cannot be read.
#[derive(Clone, Debug, Serialize)]
pub struct Gap {
    pub first: Seqno,
    /// `None` if it is not known how far the log went on.
    pub last: Option<Seqno>,
    pub message: String,
}

/// Follows the segments back from the log's start, or with no log from the newest one. Returns how
/// many there are, and the gaps in ledger order.
pub(super) fn find(
    own: &dyn FileSource,
    catalogue: &Catalogue,
    tail: Option<&Tail>,
) -> (u64, Vec<Gap>) {
    let ends: Vec<End> = catalogue.sealed().map(|(end, _)| end).collect();
    let start_of =
        |end: &End| catalogue.first_good(*end, |copy| Ok(End::at(&copy.open()?.head().start)));
    let starts: BTreeMap<End, Result<End, Error>> = ends
        .iter()
        .copied()
        .zip(read_all(&ends, start_of))
        .collect();

    let mut next = tail
        .map(|tail| End::at(&tail.head().start))
        .or(ends.last().copied());
    let (mut segments, mut gaps) = (
        0,
        Vec::from_iter(tail.and_then(|tail| at_the_end(own, tail))),
    );
    while let Some(end) = next.filter(|end| end.last > Seqno(0)) {
        let message = match starts.get(&end) {
            Some(Ok(start)) => {
                (segments, next) = (segments + 1, Some(*start));
                continue;
            }
            Some(Err(damage)) => damage.to_string(),
            None => catalogue.missing(end).to_string(),
        };
        next = ends[..ends.partition_point(|other| other.last < end.last)]
            .last()
            .copied();
        gaps.push(Gap {
            first: next.map_or(Seqno(1), |before| before.last.next()),
            last: Some(end.last),
            message,
        });
    }
    gaps.reverse();
    (segments, gaps)
}

/// What the log lacks of its own end.
fn at_the_end(own: &dyn FileSource, tail: &Tail) -> Option<Gap> {
    let reach = HighWaterMark::read(own)
        .ok()
        .flatten()
        .filter(|reach| reach.identity == tail.head().key.fingerprint());
    let last = reach
        .map(|reach| reach.seqno)
        .filter(|reach| *reach > tail.last_seqno());
    let message = match &tail.damage {
        Some(damage) => damage.to_string(),
        None => format!(
            "the log ends here, but is known to have reached seqno {}",
            last?
        ),
    };
    Some(Gap {
        first: tail.last_seqno().next(),
        last,
        message,
    })
}
