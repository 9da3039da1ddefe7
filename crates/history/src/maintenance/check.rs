//! Checks every byte of one copy of a segment against what the committed root says of it.
//!
//! It executes nothing: the transactions were executed when they committed, and their hashes show
//! that they are the same ones. It hashes on the calling thread, to stay in the background.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::Delta;
use kedge_reader::{Flaw, SegmentCopy, require};
use kedge_store::{FileSource, Manifest, Miss, Parts, Sealed, Terms};
use kedge_trust::{Chain, Evidence};

use super::backlog::Wanted;
use crate::budget::give_way_to_all;
use crate::{Error, History, Purpose};

/// What reading a whole copy found.
pub(super) enum Found {
    Good(Bytes),
    Damaged,
    Absent,
    /// It is there, in a storage class that cannot be read.
    Cold,
}

/// Reads and checks the copy on `source`. An error is a failure to read.
pub(super) fn examine(
    history: &History,
    wanted: &Wanted,
    source: Arc<dyn FileSource>,
) -> Result<Found, Error> {
    let name = wanted.segment.name();
    match read_checked(history, wanted, &SegmentCopy { source, name }) {
        Ok(bytes) => Ok(Found::Good(bytes)),
        Err(error) if error.is_absent() => Ok(Found::Absent),
        Err(Error::Storage { cause, .. }) if cause.is_cold() => Ok(Found::Cold),
        Err(error @ Error::Storage { .. }) => Err(error),
        Err(error) => {
            tracing::warn!("{error}");
            Ok(Found::Damaged)
        }
    }
}

/// Reads and checks the disk's own copy.
pub(super) fn examine_own(history: &History, wanted: &Wanted) -> Result<Found, Error> {
    examine(history, wanted, history.disk().clone())
}

/// Why no good copy was had, with those that were damaged.
pub(super) struct Unfetched {
    pub error: Error,
    damaged: Vec<SegmentCopy>,
}

impl Unfetched {
    /// A damaged copy whose entries prove, if `place` is known to have no such one. It counts for nothing.
    ///
    /// One bit rots in the slice of the only copy. No node takes it, and the next disaster takes its payments.
    pub fn remains_for(&self, wanted: &Wanted, place: Arc<dyn FileSource>) -> Option<Bytes> {
        let (segment, name) = (&wanted.segment, self.damaged.first()?.name);
        let held = segment.read_remains(&SegmentCopy {
            source: place,
            name,
        });
        held.err().filter(|why| why.miss() != Miss::Unread)?;
        (self.damaged.iter()).find_map(|copy| segment.read_remains(copy).ok())
    }
}

/// The first good copy on `sources`.
pub(super) fn fetch(
    history: &History,
    wanted: &Wanted,
    sources: Vec<Arc<dyn FileSource>>,
) -> Result<Bytes, Unfetched> {
    let (reader, mut damaged) = (history.reader().over(sources), Vec::new());
    let fetched = reader.first_good(wanted.segment.name(), |copy| {
        let source = history.spare(copy.source.clone(), Purpose::Check);
        let copy = SegmentCopy { source, ..*copy };
        let read = read_checked(history, wanted, &copy);
        damaged.extend(matches!(read, Err(Error::Damaged { .. })).then_some(copy));
        read
    });
    fetched.map_err(|error| Unfetched { error, damaged })
}

fn read_checked(history: &History, wanted: &Wanted, copy: &SegmentCopy) -> Result<Bytes, Error> {
    let (file, chain) = (wanted.segment.read_unhashed(copy)?, history.chain());
    let terms = match file.sealed.head().epoch < chain.epoch() {
        true => Terms::Spent,
        false => Terms::Signed,
    };
    check_head(&file.sealed, chain)
        .and_then(|()| file.check_entries(terms, give_way_to_all))
        .and_then(|()| check_derived(&file.sealed, &file.parts, wanted.evidence.as_ref()))
        .map_err(|(seqno, problem)| copy.damaged(seqno, problem))?;
    history.vetted().add(copy.name, &file.parts.index.stripes);
    Ok(file.bytes)
}

fn check_head(sealed: &Sealed, chain: &Chain) -> Result<(), Flaw> {
    let Some(epoch) = chain.epoch_of(sealed.first()) else {
        return Ok(());
    };
    let head = sealed.head();
    let link = chain
        .links()
        .iter()
        .find(|link| link.claims().epoch == epoch);
    let own = head.epoch == epoch
        && Some(head.key) == chain.key_of(epoch)
        && link.is_none_or(|link| head.link.as_ref() == Some(link));
    require(own, sealed.first(), "its head is not its epoch's")
}

fn check_derived(sealed: &Sealed, parts: &Parts, evidence: Option<&Evidence>) -> Result<(), Flaw> {
    let Some(evidence) = evidence else {
        return Ok(());
    };
    // The manifest fixes the head and the slice.
    let manifest = parts.manifest.as_ref().map(Manifest::hash);
    require(
        manifest == evidence.manifest,
        sealed.last(),
        "its manifest does not match its evidence",
    )?;
    let delta = Delta::decode(parts.delta.clone());
    require(
        delta.is_ok_and(|delta| delta.hash() == evidence.delta),
        sealed.last(),
        "its delta does not match its evidence",
    )
}
