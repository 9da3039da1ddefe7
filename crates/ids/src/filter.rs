//! A blocked Bloom filter over fingerprints. A probe reads one cache line, and passes about one
//! absent fingerprint in 500. Its layout is part of the format, so no library may change it.

const BITS_EACH: usize = 14;
const BLOCK: usize = 64;

/// The bytes in a filter of `count` fingerprints.
pub fn length(count: usize) -> usize {
    (count * BITS_EACH).div_ceil(8 * BLOCK).max(1) * BLOCK
}

/// The eight bits that stand for a fingerprint, each as its byte and its mask. The first `shared` bits
/// are the same in all of the filter's fingerprints.
#[inline]
fn bits(length: usize, shared: u32, fingerprint: u64) -> impl Iterator<Item = (usize, u8)> {
    let block = (u128::from(fingerprint << shared) * (length / BLOCK) as u128) >> 64;
    // In a large run the block and the bits would otherwise overlap.
    let mixed = fingerprint.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 16;
    (0..8).map(move |word| {
        let bit = (mixed >> (6 * word)) as usize % 64;
        (block as usize * BLOCK + 8 * word + bit / 8, 1 << (bit % 8))
    })
}

#[inline]
pub fn insert(filter: &mut [u8], shared: u32, fingerprint: u64) {
    bits(filter.len(), shared, fingerprint).for_each(|(byte, mask)| filter[byte] |= mask);
}

#[inline]
pub fn may_hold(filter: &[u8], shared: u32, fingerprint: u64) -> bool {
    bits(filter.len(), shared, fingerprint).all(|(byte, mask)| filter[byte] & mask != 0)
}
