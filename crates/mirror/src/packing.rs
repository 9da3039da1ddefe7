//! Compression of pieces and blocks on the wire.
//!
//! Both shrink to about a quarter, and a mirror relays them as it got them. So a fleet pays for
//! compressing once, and each mirror saves three quarters of its traffic.

use std::io;

use bytes::Bytes;

use super::wire::lie;

const LEVEL: i32 = 1;
/// Begins a frame that every decoder passes over (RFC 8878, section 3.1.2).
const SKIPPABLE: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();

pub fn pack(bytes: &[u8]) -> Bytes {
    let mut packed = zstd::bulk::compress(bytes, LEVEL).expect("there is room for the worst case");
    packed.shrink_to_fit();
    packed.into()
}

/// Puts `preface` in a skippable frame before `packed`, which unpacks as before.
pub fn with_preface(preface: &[u8], packed: &[u8]) -> Bytes {
    let length = (preface.len() as u32).to_le_bytes();
    [&SKIPPABLE[..], &length, preface, packed].concat().into()
}

pub fn preface(packed: &[u8]) -> Option<&[u8]> {
    let (length, rest) = packed.strip_prefix(&SKIPPABLE)?.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize)
}

/// The most that `size` bytes can take when packed.
pub fn largest(size: usize) -> usize {
    zstd::zstd_safe::compress_bound(size)
}

/// Fails, having used no more memory, if `packed` holds over `size` bytes.
pub fn unpack(packed: &[u8], size: usize) -> io::Result<Bytes> {
    zstd::bulk::decompress(packed, size)
        .map(Bytes::from)
        .map_err(lie)
}
