//! The open segments that lie before a source's log, and are no part of it.
//!
//! A copy that never deletes keeps them, and nearly always the sealed segments hold all that they do. But a
//! clone's files may have been copied over a backup. Its own log is then such a leftover, and the only
//! copy of its last payments. So each is offered as a history of its own.

use kedge_reader::place;
use kedge_store::{FileSource, SegmentName, Tail};
use kedge_trust::Anchor;

use super::choose::headers;
use super::known::Known;
use super::scan::{Offer, Origin, keep_signed};

/// Each may be tens of megabytes, and a nightly copy adds one.
const MOST_READ: usize = 4;

/// The signed parts of the newest leftovers before `log`.
pub(super) fn before(
    log: &Tail,
    (source, names): (&dyn FileSource, &[SegmentName]),
    (anchor, known): (&Anchor, &Known),
) -> Vec<Offer> {
    let is_left = |name: &&SegmentName| {
        name.is_open_under(&anchor.fingerprint()) && name.first() < log.head().first()
    };
    let offer = |name: &SegmentName| {
        let mut left = Tail::of_file(source, &name.to_string()).ok()?;
        (left.damage, left.torn) = (None, None);
        let _ = keep_signed(source, (anchor, known), &mut left);
        headers(&left).next()?;
        Some(Offer {
            origin: Origin::Open(left),
            file: place(source, name),
        })
    };
    let newest = names.iter().rev().filter(is_left).take(MOST_READ);
    newest.filter_map(offer).collect()
}
