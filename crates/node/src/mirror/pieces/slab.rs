//! Room for the pieces that stay in memory for good, end to end.
//!
//! The allocator leaves gaps between buffers of a piece's size, and huge pages make the gaps real
//! memory. In a virtual machine, touching new memory is most of the cost of a fetch.

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

const BLOCK: usize = 30 << 20;

#[derive(Default)]
pub struct Slab(Mutex<BytesMut>);

impl Slab {
    /// A copy of `bytes`. Its block is freed with the last copy in it.
    pub fn keep(&self, bytes: &[u8]) -> Bytes {
        let mut room = self.0.lock();
        if room.capacity() < bytes.len() {
            *room = BytesMut::with_capacity(BLOCK);
        }
        room.extend_from_slice(bytes);
        room.split().freeze()
    }
}
