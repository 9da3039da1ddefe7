//! What a format 2 block stores once for all of its leaves: their time, and the secret from which
//! their salts follow. journal/decisions/salts-and-times.md has the comparison with storing each salt.
//!
//! Invariant: a bank is sent leaves, never a stamp. One salt says nothing about another.

use kedge_trust::leaf::{self, SALT_LEN};
use kedge_trust::{Hash, Seqno, Time};
use serde::{Deserialize, Serialize};

use crate::wire::{Malformed, Reader};

/// Salts are derived this many at a time, which is as wide as BLAKE3 goes in one step.
const SALTS_AT_ONCE: usize = 64;

/// A block's time and secret.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Time,
    pub secret: [u8; 32],
}

impl Stamp {
    pub(crate) const LEN: usize = Time::LEN + 32;

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            time: reader.time()?,
            secret: *reader.array()?,
        })
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.time.encode());
        out.extend_from_slice(&self.secret);
    }

    /// Completes the block's records, from the one at `position` on.
    pub(crate) fn salter(&self, position: u64) -> Salter {
        let mut stream = blake3::Hasher::new_keyed(&self.secret).finalize_xof();
        stream.set_position(position * SALT_LEN as u64);
        Salter {
            time: self.time,
            stream,
            salts: [[0; SALT_LEN]; SALTS_AT_ONCE],
            unused: 0..0,
        }
    }

    /// Masks the digest of the request that ends at `seqno`, or unmasks it. In the clear it would
    /// let that payment's payee guess the others in the request.
    pub(crate) fn mask(&self, seqno: Seqno, digest: Hash) -> Hash {
        let pad = blake3::keyed_hash(&self.secret, &seqno.0.to_be_bytes());
        Hash(std::array::from_fn(|at| digest.0[at] ^ pad.as_bytes()[at]))
    }
}

impl std::fmt::Debug for Stamp {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Stamp({})", self.time)
    }
}

/// Turns consecutive records of one block into its leaves.
pub(crate) struct Salter {
    time: Time,
    stream: blake3::OutputReader,
    salts: [[u8; SALT_LEN]; SALTS_AT_ONCE],
    unused: std::ops::Range<usize>,
}

impl Salter {
    /// Replaces the content of `leaf` with that of the next `record`. `left` counts that record and
    /// those still to come, so that a small block derives few salts.
    #[inline]
    pub fn complete(&mut self, record: &[u8], left: usize, leaf: &mut Vec<u8>) {
        if self.unused.is_empty() {
            self.unused = 0..left.clamp(1, SALTS_AT_ONCE);
            let salts = &mut self.salts[self.unused.clone()];
            self.stream.fill(salts.as_flattened_mut());
        }
        leaf.clear();
        leaf.reserve(record.len() + leaf::TRAILER_LEN);
        leaf.extend_from_slice(record);
        leaf::put_trailer(leaf, self.time, &self.salts[self.unused.start]);
        self.unused.start += 1;
    }

    /// Passes over the next `count` records.
    pub fn skip(&mut self, count: usize) {
        let derived = count.min(self.unused.len());
        self.unused.start += derived;
        let further = ((count - derived) * SALT_LEN) as u64;
        self.stream.set_position(self.stream.position() + further);
    }
}
