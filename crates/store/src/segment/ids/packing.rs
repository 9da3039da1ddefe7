//! Sorted fingerprints in about ten bytes each, however many there are.
//!
//! They are divided into buckets by their leading bits, which are not stored again. More of them need
//! longer seqnos, but also have more buckets.

use std::ops::{Range, RangeInclusive};

use kedge_trust::Seqno;

/// A bucket holds, on average, at most two to this power and more than half of that.
const BUCKET_BITS: u32 = 9;

/// Says that the transaction at `seqno` uses some id with this fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdPrint {
    pub fingerprint: u64,
    pub seqno: Seqno,
}

/// How a number of prints from some span of the ledger are divided and packed.
#[derive(Clone, Copy, Debug)]
pub struct Buckets {
    /// How many leading bits of a fingerprint are its bucket's number.
    pub bits: u32,
    first: Seqno,
    seqno_bits: u32,
}

impl Buckets {
    pub fn new(prints: u64, seqnos: &RangeInclusive<Seqno>) -> Self {
        let bits_in = |number: u64| u64::BITS - number.leading_zeros();
        Self {
            bits: bits_in(prints.saturating_sub(1)).saturating_sub(BUCKET_BITS),
            first: *seqnos.start(),
            seqno_bits: bits_in(seqnos.end().0.saturating_sub(seqnos.start().0)),
        }
    }

    pub fn count(&self) -> u64 {
        1 << self.bits
    }

    /// The bucket of a fingerprint.
    #[inline]
    pub fn of(&self, fingerprint: u64) -> u64 {
        fingerprint.unbounded_shr(u64::BITS - self.bits)
    }

    /// The bytes that each print takes.
    #[inline]
    pub fn width(&self) -> usize {
        (u64::BITS - self.bits + self.seqno_bits).div_ceil(8) as usize
    }

    /// The prints of each of `buckets`, which must together hold all of `sorted`.
    pub fn divide(
        self,
        buckets: Range<u64>,
        mut sorted: &[IdPrint],
    ) -> impl Iterator<Item = &[IdPrint]> {
        buckets.map(move |bucket| {
            let count = sorted.partition_point(|print| self.of(print.fingerprint) <= bucket);
            let own;
            (own, sorted) = sorted.split_at(count);
            own
        })
    }

    pub fn pack(&self, prints: &[IdPrint], out: &mut Vec<u8>) {
        for print in prints {
            let rest = u128::from(print.fingerprint & (u64::MAX >> self.bits));
            let packed = rest << self.seqno_bits | u128::from(print.seqno.0 - self.first.0);
            out.extend_from_slice(&packed.to_le_bytes()[..self.width()]);
        }
    }

    /// The part of a packed bucket whose fingerprints are in `wanted`.
    pub fn narrow<'a>(
        self,
        bucket: u64,
        packed: &'a [u8],
        wanted: &RangeInclusive<u64>,
    ) -> &'a [u8] {
        let width = self.width();
        let first_where = |is_reached: &dyn Fn(u64) -> bool| {
            let (mut low, mut high) = (0, packed.len() / width);
            while low < high {
                let middle = low.midpoint(high);
                let mut prints = self.unpack(bucket, &packed[middle * width..]);
                match prints.next().is_some_and(|it| is_reached(it.fingerprint)) {
                    true => high = middle,
                    false => low = middle + 1,
                }
            }
            low * width
        };
        &packed[first_where(&|it| it >= *wanted.start())..first_where(&|it| it > *wanted.end())]
    }

    pub fn unpack(self, bucket: u64, packed: &[u8]) -> impl Iterator<Item = IdPrint> {
        let leading = bucket.unbounded_shl(u64::BITS - self.bits);
        packed.chunks_exact(self.width()).map(move |bytes| {
            let mut whole = [0; 16];
            whole[..bytes.len()].copy_from_slice(bytes);
            let whole = u128::from_le_bytes(whole);
            let offset = (whole & ((1 << self.seqno_bits) - 1)) as u64;
            IdPrint {
                fingerprint: leading | (whole >> self.seqno_bits) as u64,
                seqno: Seqno(self.first.0.wrapping_add(offset)),
            }
        })
    }
}
