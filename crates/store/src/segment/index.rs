//! Finds a transaction, a bank's payments or a Merkle path in a sealed segment without reading all
//! of it. The index is a hint: what it leads to is verified by whoever reads it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use kedge_trust::{Seqno, merkle::CompactRange};
use serde::{Deserialize, Serialize};

use crate::{
    entry::Index,
    format::v1,
    frame::{self, FrameError, Kind},
};

/// A stripe ends with the entry that takes it past this many bytes.
const STRIPE_BYTES: u64 = 32 << 10;

/// The index of a sealed segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex {
    pub stripes: Stripes,
    /// The subtree hashes of each tile, in order. Together they cover the segment.
    pub tiles: Vec<CompactRange>,
}

impl SegmentIndex {
    /// The index as a frame.
    pub fn encode(&self) -> Vec<u8> {
        frame::of_value(Kind::Index, &v1::SegmentIndex::from(self))
    }

    pub(super) fn decode(frame: Bytes) -> Result<Self, FrameError> {
        frame::value::<v1::SegmentIndex>(frame, Kind::Index).map(Self::from)
    }
}

/// A run of whole entries: the unit in which part of a segment is read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// Where its frames lie in the file.
    pub bytes: Range<u64>,
    /// Its transactions, which may be none.
    pub seqnos: Range<Seqno>,
    /// Its entries.
    pub entries: Range<Index>,
}

/// A segment's stripes, and the banks that each one concerns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripes {
    pub(crate) all: Vec<Stripe>,
    /// One bit for each stripe, lowest first, set if the bank may read something there.
    pub(crate) banks: BTreeMap<String, Vec<u8>>,
}

impl Stripes {
    pub fn all(&self) -> &[Stripe] {
        &self.all
    }

    /// The stripes that hold `from` or later transactions; with `bank`, only those that concern it.
    pub fn from_seqno<'a>(
        &'a self,
        from: Seqno,
        bank: Option<&str>,
    ) -> impl Iterator<Item = &'a Stripe> + use<'a> {
        let bits = bank.map(|bank| self.banks.get(bank).map_or(&[][..], Vec::as_slice));
        let concerns = move |place: &usize| {
            bits.is_none_or(|bits| {
                bits.get(place / 8)
                    .is_some_and(|b| b >> (place % 8) & 1 == 1)
            })
        };
        let start = self.all.partition_point(|stripe| stripe.seqnos.end <= from);
        (start..self.all.len())
            .filter(concerns)
            .map(|place| &self.all[place])
    }

    /// The bytes that cover the transactions `first..=last`, as far as this segment holds them.
    pub fn bytes_of(&self, first: Seqno, last: Seqno) -> Option<Range<u64>> {
        self.from_seqno(first, None)
            .take_while(|stripe| stripe.seqnos.start <= last)
            .map(|stripe| stripe.bytes.clone())
            .reduce(|all, next| all.start..next.end)
    }

    /// Adds the next entry, described as a stripe of its own.
    pub fn push<'a>(&mut self, entry: Stripe, banks: impl Iterator<Item = &'a str>) {
        match self.all.last_mut() {
            Some(last) if last.bytes.end - last.bytes.start < STRIPE_BYTES => {
                last.bytes.end = entry.bytes.end;
                last.seqnos.end = entry.seqnos.end;
                last.entries.end = entry.entries.end;
            }
            _ => self.all.push(entry),
        }
        let place = self.all.len() - 1;
        for bank in banks {
            let bits = match self.banks.get_mut(bank) {
                Some(bits) => bits,
                None => self.banks.entry(bank.to_owned()).or_default(),
            };
            bits.resize(place / 8 + 1, 0);
            bits[place / 8] |= 1 << (place % 8);
        }
    }
}
