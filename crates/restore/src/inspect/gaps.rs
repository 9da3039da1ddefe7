//! The stretches of the ledger that no source has, found from names and summaries.
//! Bodies are not read: damage inside one is for an audit or the scrub to find.

use std::collections::BTreeMap;

use kedge_reader::{Reader, read_all, segment_names};
use kedge_store::{Head, HighWaterMark, Prefix, SegmentName, Tail};
use kedge_trust::Seqno;
use serde::Serialize;

use crate::Sources;

/// Transactions that are missing, or whose segment cannot be read.
#[derive(Clone, Debug, Serialize)]
pub struct Gap {
    pub first: Seqno,
    /// `None` if it is not known how far the log went on.
    pub last: Option<Seqno>,
    pub message: String,
    /// Whether it lies among the sealed segments, and not at the log's end.
    #[serde(skip)]
    pub(crate) is_sealed: bool,
}

/// Where a sealed segment ends: its last seqno, and the tree's root there.
type End = (Seqno, Prefix);

fn start(head: &Head) -> End {
    (head.start.seqno(), (&head.start.root()).into())
}

/// Follows the segments back from the log's start, or with no log from the newest one. Returns how
/// many there are, and the gaps in ledger order.
pub(crate) fn find(
    reach: Option<HighWaterMark>,
    sources: &Sources,
    tail: Option<&Tail>,
) -> (u64, Vec<Gap>) {
    let reader = Reader::new(sources.sources.clone());
    let names = sources
        .sources
        .iter()
        .flat_map(|source| segment_names(&**source, Seqno(0)));
    let names: BTreeMap<End, SegmentName> = names
        .filter_map(|name| match name.ok()? {
            name @ SegmentName::Sealed { last, root, .. } => Some(((last, root), name)),
            SegmentName::Open { .. } => None,
        })
        .collect();
    let ends: Vec<End> = names.keys().copied().collect();
    let start_of = |end: &End| reader.head(names[end]).map(|head| start(&head));
    let starts: BTreeMap<End, _> = ends
        .iter()
        .copied()
        .zip(read_all(&ends, start_of))
        .collect();

    let mut next = tail.map(|tail| start(tail.head())).or(ends.last().copied());
    let (mut segments, mut gaps) = (
        0,
        Vec::from_iter(tail.and_then(|tail| at_the_end(reach, tail))),
    );
    while let Some(end) = next.filter(|end| end.0 > Seqno(0)) {
        let message = match starts.get(&end) {
            Some(Ok(start)) => {
                (segments, next) = (segments + 1, Some(*start));
                continue;
            }
            Some(Err(damage)) => damage.to_string(),
            None => reader.missing(end.0, end.1).to_string(),
        };
        next = ends[..ends.partition_point(|other| other.0 < end.0)]
            .last()
            .copied();
        gaps.push(Gap {
            first: next.map_or(Seqno(1), |before| before.0.next()),
            last: Some(end.0),
            message,
            is_sealed: true,
        });
    }
    gaps.reverse();
    (segments, gaps)
}

/// What the log lacks of its own end.
fn at_the_end(reach: Option<HighWaterMark>, tail: &Tail) -> Option<Gap> {
    let reach = reach.filter(|reach| reach.identity == tail.head().key.fingerprint());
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
        is_sealed: false,
    })
}
