//! Pieces and blocks as mirrors send them: [packed](kedge_store::packed), some with a preface.

use std::io;

use bytes::Bytes;
pub use kedge_store::packed::{largest, pack};

use super::wire::lie;

/// Begins a frame that every decoder passes over (RFC 8878, section 3.1.2).
const SKIPPABLE: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();

/// Puts `preface` in a skippable frame before `packed`, which unpacks as before.
pub fn with_preface(preface: &[u8], packed: &[u8]) -> Bytes {
    let length = (preface.len() as u32).to_le_bytes();
    [&SKIPPABLE[..], &length, preface, packed].concat().into()
}

pub fn preface(packed: &[u8]) -> Option<&[u8]> {
    let (length, rest) = packed.strip_prefix(&SKIPPABLE)?.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize)
}

/// Fails, having used no more memory, if `packed` holds over `size` bytes.
pub fn unpack(packed: &[u8], size: usize) -> io::Result<Bytes> {
    kedge_store::packed::unpack(packed, size).map_err(lie)
}
