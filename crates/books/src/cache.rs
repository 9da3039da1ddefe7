//! Waiting for memory in bulk.
//!
//! Millions of accounts fit no cache, and a read that misses takes longer than all the rest of a
//! payment. But a processor waits for dozens of misses at once if they come close together. So
//! before a group of payments is worked on, a loop that does nothing else reads what they will need.

/// Payments whose reads are fetched together.
pub(crate) const GROUP: usize = 64;

/// Reads these places, for no other effect than on the cache. They are all worked out first: the
/// fewer instructions lie between two reads, the more of them overlap.
#[inline]
pub(crate) fn fetch<'a, T: Copy + 'a>(places: impl Iterator<Item = &'a T>) {
    let mut addresses = Vec::with_capacity(4 * GROUP);
    places.for_each(|place| addresses.push(place));
    for place in addresses {
        std::hint::black_box(*place);
    }
}

/// Reads `bytes` from end to end, for no other effect than on the cache. Going from leaf to leaf by
/// their lengths would wait for each in turn.
#[inline]
pub(crate) fn stream(bytes: &[u8]) {
    const LINE: usize = 64;
    std::hint::black_box(bytes.iter().step_by(LINE).fold(0, |sum, byte| sum ^ byte));
}
