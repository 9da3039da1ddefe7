//! The primitives that every byte format of this crate is written in.
//!
//! Fixed-width integers are little-endian, and varints are LEB128. Reading never panics and
//! never allocates by a length that it has not seen the bytes for.

use kedge_trust::{Hash, Time};
use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not in the format that was expected of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(pub &'static str);

/// No bytes, for a field that is compared. `&[]` points at no memory, and `memcmp` with AVX-512 then
/// takes 160 ns in place of 2.
pub(crate) const NOTHING: &[u8] = b" ".split_at(0).0;

const CUT_SHORT: Malformed = Malformed("they end too soon");

/// A cursor over encoded bytes.
#[derive(Clone, Debug)]
pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn finish(self) -> Result<(), Malformed> {
        match self.0 {
            [] => Ok(()),
            _ => Err(Malformed("they go on past their end")),
        }
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(CUT_SHORT)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<&'a [u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(array)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, Malformed> {
        Ok(self.array::<1>()?[0])
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16, Malformed> {
        Ok(u16::from_le_bytes(*self.array()?))
    }

    pub fn u32(&mut self) -> Result<u32, Malformed> {
        Ok(u32::from_le_bytes(*self.array()?))
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64, Malformed> {
        Ok(u64::from_le_bytes(*self.array()?))
    }

    pub fn time(&mut self) -> Result<Time, Malformed> {
        Time::decode(self.array()?).ok_or(Malformed("a time is out of range"))
    }

    #[inline]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("a number is too long"))
    }

    /// [`Self::varint`] where lengths vary, as those of balances do: it takes no branch by the length.
    #[inline]
    pub fn uneven_varint(&mut self) -> Result<u64, Malformed> {
        const GOES_ON: u64 = 0x8080_8080_8080_8080;
        let word = (self.0.first_chunk()).map_or(GOES_ON, |word| u64::from_le_bytes(*word));
        let ends = !word & GOES_ON;
        if ends == 0 {
            return self.varint();
        }
        self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
        let word = word & (ends ^ (ends - 1));
        let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
        Ok(word & 0x0fff_ffff | word >> 32 << 28)
    }

    /// Bytes after a one-byte length.
    #[inline]
    pub fn short(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.u8()?;
        self.take(len.into())
    }

    /// Bytes after a two-byte length.
    #[inline]
    pub fn medium(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.u16()?;
        self.take(len.into())
    }

    /// Bytes after a four-byte length.
    pub fn long(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.u32()?;
        self.take(len as usize)
    }
}

/// The writing side of [`Reader`]. A length that does not fit its prefix is our own bug, because
/// every value passes [`crate::limits`] first.
pub(crate) trait Put {
    fn put_varint(&mut self, value: u64);
    fn put_short(&mut self, bytes: &[u8]);
    fn put_medium(&mut self, bytes: &[u8]);
    fn put_long(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn put_short(&mut self, bytes: &[u8]) {
        self.push(u8::try_from(bytes.len()).expect("within the limits"));
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_medium(&mut self, bytes: &[u8]) {
        let len = u16::try_from(bytes.len()).expect("within the limits");
        self.extend_from_slice(&len.to_le_bytes());
        self.extend_from_slice(bytes);
    }

    fn put_long(&mut self, bytes: &[u8]) {
        let len = u32::try_from(bytes.len()).expect("within the limits");
        self.extend_from_slice(&len.to_le_bytes());
        self.extend_from_slice(bytes);
    }
}

pub(crate) fn text(bytes: &[u8]) -> Result<&str, Malformed> {
    str::from_utf8(bytes).map_err(|_| Malformed("text is not UTF-8"))
}

/// Encodes one of the structures that are too rare to deserve a layout of their own.
pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types have a postcard form")
}

/// The inverse of [`pack`]; `what` is the complaint if the bytes are anything else.
pub(crate) fn unpack<T: DeserializeOwned>(
    bytes: &[u8],
    what: &'static str,
) -> Result<T, Malformed> {
    match unpack_first(bytes, what)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(what)),
    }
}

/// The same for a value that other bytes may follow, which are returned.
pub(crate) fn unpack_first<'a, T: DeserializeOwned>(
    bytes: &'a [u8],
    what: &'static str,
) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed(what))
}

pub(crate) fn blake3(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

#[inline]
pub(crate) fn short_hash(bytes: &[u8]) -> [u8; 16] {
    *(blake3::hash(bytes).as_bytes().first_chunk()).expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn both_readers_of_varints_agree_on_any_bytes() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let length = rng.random_range(0..13);
            let byte = |_| rng.random::<u8>() | u8::from(rng.random_bool(0.6)) << 7;
            let bytes = Vec::from_iter((0..length).map(byte));
            let (mut one, mut other) = (Reader::new(&bytes), Reader::new(&bytes));
            assert_eq!(one.varint(), other.uneven_varint(), "{bytes:?}");
            assert_eq!(one.rest(), other.rest());
        }
    }
}
