//! An account's id as memory holds it: the digits at its end take half a byte each.
//!
//! Ids of many lengths follow each other, so nothing here branches on the length of a usual one.

use std::hash::Hasher;

/// At most so many digits are packed, and always an even number.
const DIGITS: usize = 24;
const ONES: u64 = u64::MAX / 0xff;

/// An id, divided into its *head* and its last digits. Each id has one such form.
#[derive(Clone, Copy, Debug, Eq)]
pub(crate) struct ShortId<'a> {
    /// The first eight bytes of the head, padded with zeros.
    lead: u64,
    /// The rest of the head.
    middle: &'a [u8],
    /// The last digit is in the lowest four bits.
    digits: u128,
    pub(super) shape: Shape,
}

/// The bytes that an id's head and its digits take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub head: u8,
    pub pairs: u8,
}

impl Shape {
    #[inline(always)]
    pub fn size(self) -> usize {
        usize::from(self.head) + usize::from(self.pairs)
    }
}

impl<'a> ShortId<'a> {
    /// `None` if it is longer than any account's can be.
    #[inline(always)]
    pub fn new(id: &'a [u8]) -> Option<Self> {
        let length = u8::try_from(id.len()).ok()?;
        let (mut digits, mut count) = (0, 0);
        for skipped in [0, 8, 16] {
            let end = id.len().saturating_sub(skipped);
            let Some(word) = id[end.saturating_sub(8)..].first_chunk() else {
                break;
            };
            let word = u64::from_be_bytes(*word).unbounded_shr(64 - 8 * end.min(8) as u32);
            // The six characters after `9` pass for digits too, and come back as they were.
            let run = ((word ^ (0x30 * ONES)) & (0xf0 * ONES)).trailing_zeros() as usize / 8;
            count += run * usize::from(count == skipped);
            digits |= u128::from(squeeze(word)) << (4 * skipped);
        }
        let pairs = count as u8 / 2;
        let head = length - 2 * pairs;
        Some(Self::cut(Shape { head, pairs }, id, digits))
    }

    /// Reads what [`Self::store`] put at the start of `bytes`.
    #[inline(always)]
    pub(super) fn load(shape: Shape, bytes: &'a [u8]) -> Self {
        let digits = u128::from_le_bytes(padded(bytes));
        Self::cut(shape, &bytes[shape.pairs.into()..], digits)
    }

    /// Takes as much of `head` and of `digits` as `shape` says.
    #[inline(always)]
    fn cut(shape: Shape, head: &'a [u8], digits: u128) -> Self {
        let (length, lead) = (usize::from(shape.head), u64::from_le_bytes(padded(head)));
        Self {
            lead: lead & !u64::MAX.unbounded_shl(8 * length as u32),
            middle: &head[length.min(8)..length],
            digits: digits & !(u128::MAX << (8 * shape.pairs)),
            shape,
        }
    }

    #[inline(always)]
    pub(super) fn store(&self, out: &mut Vec<u8>) {
        append(out, self.digits.to_le_bytes(), self.shape.pairs.into());
        self.put_head(out);
    }

    #[inline(always)]
    fn put_head(&self, out: &mut Vec<u8>) {
        append(out, self.lead.to_le_bytes(), self.shape.head.min(8).into());
        if !self.middle.is_empty() {
            out.extend_from_slice(self.middle);
        }
    }

    /// The length of the id itself.
    #[inline(always)]
    pub(super) fn length(&self) -> u8 {
        self.shape.head + 2 * self.shape.pairs
    }

    /// Appends the id itself.
    #[inline(always)]
    pub(super) fn spell(&self, out: &mut Vec<u8>) {
        self.put_head(out);
        let (count, mut text) = (2 * usize::from(self.shape.pairs), [0; DIGITS]);
        let digits = self.digits << (4 * (DIGITS - count));
        for (word, shift) in text.as_chunks_mut().0.iter_mut().zip([64, 32, 0]) {
            *word = (spread((digits >> shift) as u32) | (0x30 * ONES)).to_be_bytes();
        }
        append(out, text, count);
    }

    #[inline(always)]
    pub fn feed(&self, hasher: &mut impl Hasher) {
        let shape = u16::from_le_bytes([self.shape.head, self.shape.pairs]);
        hasher.write_u128(self.digits | u128::from(shape) << (4 * DIGITS));
        hasher.write_u64(self.lead);
        if !self.middle.is_empty() {
            hasher.write(self.middle);
        }
    }

    pub fn to_vec(self) -> Vec<u8> {
        let mut id = Vec::with_capacity(8 + self.middle.len() + DIGITS);
        self.spell(&mut id);
        id
    }
}

impl PartialEq for ShortId<'_> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        (self.lead, self.digits, self.shape) == (other.lead, other.digits, other.shape)
            && (self.middle.is_empty() || self.middle == other.middle)
    }
}

/// The low half of each byte.
#[inline(always)]
fn squeeze(word: u64) -> u32 {
    let word = word & (0x0f * ONES);
    let word = (word | word >> 4) & 0x00ff_00ff_00ff_00ff;
    let word = (word | word >> 8) & 0x0000_ffff_0000_ffff;
    (word | word >> 16) as u32
}

/// The inverse of [`squeeze`].
#[inline(always)]
fn spread(halves: u32) -> u64 {
    let word = u64::from(halves);
    let word = (word | word << 16) & 0x0000_ffff_0000_ffff;
    let word = (word | word << 8) & 0x00ff_00ff_00ff_00ff;
    (word | word << 4) & (0x0f * ONES)
}

/// The first `N` of `bytes`, with zeros for those that it lacks.
#[inline(always)]
pub(super) fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    #[cold]
    fn pad<const N: usize>(bytes: &[u8]) -> [u8; N] {
        std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
    }
    match bytes.first_chunk() {
        Some(first) => *first,
        None => pad(bytes),
    }
}

/// Appends the first `length` of `bytes`. Copying a fixed number is several times faster than a
/// copy whose length cannot be predicted.
#[inline(always)]
pub(super) fn append<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], length: usize) {
    let end = out.len() + length;
    out.extend_from_slice(&bytes);
    out.truncate(end);
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_id_comes_back_as_it_was_and_equals_only_itself() {
        let (mut rng, mut last) = (StdRng::seed_from_u64(1), Vec::new());
        for _ in 0..200_000 {
            let longest = *[9, 40, 255].choose(&mut rng).unwrap();
            let letters: [&[u8]; 4] = [b"0", b"\0", b"0123456789", b"0001234567899:?/@A\0\xb0"];
            let (letters, length) = (
                letters.choose(&mut rng).unwrap(),
                rng.random_range(0..=longest),
            );
            let id = Vec::from_iter((0..length).map(|_| *letters.choose(&mut rng).unwrap()));
            let (short, mut stored) = (ShortId::new(&id).unwrap(), Vec::new());
            short.store(&mut stored);
            assert_eq!(stored.len(), short.shape.size());
            stored.resize(stored.len() + rng.random_range(0..20), 0xff);
            let back = ShortId::load(short.shape, &stored);
            assert_eq!((back, &back.to_vec()), (short, &id));
            assert_eq!(ShortId::new(&last) == Some(short), last == id);
            last = id;
        }
        assert_eq!(ShortId::new(&[b'1'; 256]), None);
        let iban = ShortId::new(b"PL61109010140000071219812874").unwrap();
        assert_eq!(iban.shape.size(), 16);
    }
}
