//! The open segments that lie before a source's log, and are no part of it.
//!
//! A copy that never deletes keeps them, and nearly always the sealed segments hold all that they do. But a
//! clone's files may have been copied over a backup. Its own log is then such a leftover, and the only
//! copy of its last payments. So each is offered as a history of its own, also once a node that
//! loaded those files has set it aside.

use kedge_reader::place;
use kedge_store::{FileSource, MovedLog, SegmentName, Tail};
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
    let is_left = |name: &SegmentName| {
        name.is_open_under(&anchor.fingerprint()) && name.first() < log.head().first()
    };
    let moved = MovedLog::list(&source).unwrap_or_default();
    let moved = (moved.iter().filter(|it| it.is_leftover))
        .map(|it| (it.name, it as &dyn FileSource, place(source, &it.file)));
    let in_place = (names.iter().filter(|name| is_left(name)))
        .map(|name| (*name, source, place(source, name)));
    let mut all = Vec::from_iter(moved.filter(|(name, ..)| is_left(name)).chain(in_place));
    all.sort_by_key(|(name, ..)| name.first());
    let offer = |(name, files, file): (SegmentName, &dyn FileSource, String)| {
        let mut left = Tail::of_file(files, &name.to_string()).ok()?;
        (left.damage, left.torn) = (None, None);
        let _ = keep_signed(files, (anchor, known), &mut left);
        headers(&left).next()?;
        let origin = Origin::Open(left);
        Some(Offer { origin, file })
    };
    all.into_iter()
        .rev()
        .take(MOST_READ)
        .filter_map(offer)
        .collect()
}
