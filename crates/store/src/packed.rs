//! Compression of pieces and blocks on the wire.
//!
//! Both shrink to well under half, and a mirror or a new replica relays them as it got them. So all
//! who need the same bytes pay for compressing them once.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const LEVEL: i32 = 1;

/// Bytes as they travel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sent {
    Plain(Bytes),
    Packed(Bytes),
}

impl Sent {
    /// The same bytes, packed if they were not.
    pub fn packed(self) -> Self {
        match self {
            Self::Plain(bytes) => Self::Packed(pack(&bytes)),
            packed => packed,
        }
    }

    /// What it takes on the wire.
    pub fn size(&self) -> u64 {
        let (Self::Plain(bytes) | Self::Packed(bytes)) = self;
        bytes.len() as u64
    }

    /// Fails if it is packed, and is malformed or holds over `most` bytes.
    pub fn unpack(self, most: u64) -> io::Result<Bytes> {
        match self {
            Self::Plain(bytes) => Ok(bytes),
            Self::Packed(packed) => unpack(&packed, most as usize),
        }
    }
}

pub fn pack(bytes: &[u8]) -> Bytes {
    let mut packed = zstd::bulk::compress(bytes, LEVEL).expect("there is room for the worst case");
    packed.shrink_to_fit();
    packed.into()
}

/// The most that `size` bytes can take when packed.
pub fn largest(size: usize) -> usize {
    zstd::zstd_safe::compress_bound(size)
}

/// Fails, having used no more memory, if `packed` holds over `most` bytes.
pub fn unpack(packed: &[u8], most: usize) -> io::Result<Bytes> {
    // A skippable frame claims nothing for the frame that follows it.
    let claimed = zstd::zstd_safe::get_frame_content_size(packed)
        .ok()
        .flatten();
    let claimed = claimed.filter(|claimed| *claimed > 0);
    let room = claimed.map_or(most, |claimed| claimed.min(most as u64) as usize);
    zstd::bulk::decompress(packed, room).map(Bytes::from)
}
