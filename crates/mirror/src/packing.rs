//! Compression of pieces and blocks on the wire.
//!
//! Both shrink to about a quarter, and a mirror relays them as it got them. So a fleet pays for
//! compressing once, and each mirror saves three quarters of its traffic.

use std::io;

use bytes::Bytes;

use super::wire::lie;

const LEVEL: i32 = 1;

pub fn pack(bytes: &[u8]) -> Bytes {
    let mut packed = zstd::bulk::compress(bytes, LEVEL).expect("there is room for the worst case");
    packed.shrink_to_fit();
    packed.into()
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
