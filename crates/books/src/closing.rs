//! A business day's closing: its leaves, and the report that they make.
//!
//! ```text
//! the day's last transaction | each bank's positions, in order of bank and currency | day_closed
//! ```
//!
//! Invariant: a position's leaf names one bank's figures only, and stands alone, so that an ordinary
//! receipt proves it.

use std::ops::RangeInclusive;

use kedge_trust::Seqno;
use kedge_trust::leaf::{self, Kind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::calendar::Date;
use crate::wire::{self, Malformed};

/// A position with more counterparties goes on in the next leaf.
const TOTALS_PER_LEAF: usize = 256;

/// A business day that has closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClosedDay {
    #[schema(value_type = String, format = Date)]
    pub date: Date,
    /// The day's first seqno, which follows the last of the day before.
    #[schema(value_type = u64)]
    pub first: Seqno,
    #[schema(value_type = u64)]
    pub last: Seqno,
    /// One for each bank and currency with an account, in order of both. A bank gets only its own.
    pub positions: Vec<Position>,
}

/// One bank's day in one currency, in minor units. A position is the sum of the bank's balances. The
/// numbers may need 128 bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub bank: String,
    pub currency: String,
    pub opening: i128,
    /// To other banks. A payment within the bank counts in no total.
    pub paid: u128,
    pub received: u128,
    /// What its accounts had on hold as payers. That is still part of `closing`.
    pub held: u128,
    /// `opening`, less `paid`, plus `received`.
    pub closing: i128,
    /// Each other bank that it paid or was paid by, in order of name.
    pub with: Vec<Totals>,
}

/// What a bank paid to another, and received from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub bank: String,
    pub paid: u128,
    pub received: u128,
}

/// The body of a closing's last leaf. It has no figures, so every bank may read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DayClosed {
    #[schema(value_type = String, format = Date)]
    pub date: Date,
    #[schema(value_type = u64)]
    pub first: Seqno,
    #[schema(value_type = u64)]
    pub last: Seqno,
    /// The business date from the seqno after `last` on.
    #[schema(value_type = String, format = Date)]
    pub next: Date,
}

impl DayClosed {
    pub(crate) fn read(body: &[u8]) -> Result<Self, Malformed> {
        wire::unpack(body, "a day's closing is unreadable")
    }
}

/// The body of a position's leaf.
#[derive(Serialize, Deserialize)]
pub(crate) struct PositionRecord {
    pub day: DayClosed,
    /// Its place among its bank's leaves in this closing, and how many those are.
    part: (u32, u32),
    /// With this leaf's share of the counterparties.
    pub position: Position,
}

impl PositionRecord {
    pub fn read(body: &[u8]) -> Result<Self, Malformed> {
        wire::unpack(body, "a position is unreadable")
    }
}

/// The kind and the body of a leaf that is yet to be written.
pub(crate) type Unwritten = (Kind, Vec<u8>);

/// The leaves of a closing. `positions` are in order.
pub(crate) fn leaves_of(day: DayClosed, positions: &[Position]) -> Vec<Unwritten> {
    let mut leaves = Vec::new();
    for own in positions.chunk_by(|a, b| a.bank == b.bank) {
        let shares = Vec::from_iter(own.iter().flat_map(|whole| {
            let shares = whole.with.chunks(TOTALS_PER_LEAF);
            let shares = shares.chain(whole.with.is_empty().then_some(&[][..]));
            shares.map(move |share| (whole, share))
        }));
        for (place, (whole, share)) in (0..).zip(&shares) {
            let record = PositionRecord {
                day,
                part: (place, shares.len() as u32),
                position: Position {
                    bank: whole.bank.clone(),
                    currency: whole.currency.clone(),
                    with: share.to_vec(),
                    ..**whole
                },
            };
            leaves.push((Kind::Position, wire::pack(&record)));
        }
    }
    leaves.push((Kind::DayClosed, wire::pack(&day)));
    leaves
}

/// Whether `leaf` is part of a closing.
#[inline]
pub fn is_closing(leaf: &[u8]) -> bool {
    matches!(leaf::kind(leaf), Some(Kind::Position | Kind::DayClosed))
}

/// The day whose closing `leaf` is part of, unless it holds the figures of another than `bank`.
pub fn closes_for(leaf: &[u8], bank: Option<&str>) -> Option<DayClosed> {
    match leaf::kind(leaf)? {
        Kind::DayClosed => DayClosed::read(leaf::body(leaf)).ok(),
        Kind::Position => {
            let record = PositionRecord::read(leaf::body(leaf)).ok()?;
            (bank.is_none_or(|bank| bank == record.position.bank)).then_some(record.day)
        }
        _ => None,
    }
}

impl ClosedDay {
    /// Joins a closing's leaves, in order: all those of some banks, and then its last.
    pub fn of(leaves: &[impl AsRef<[u8]>]) -> Result<Self, Malformed> {
        const INCOMPLETE: Malformed = Malformed("they are not all of a bank's part in one closing");
        let (last, others) = leaves.split_last().ok_or(INCOMPLETE)?;
        let body_of = |leaf, kind| {
            let is_of_kind = leaf::kind(leaf) == Some(kind);
            is_of_kind.then(|| leaf::body(leaf)).ok_or(INCOMPLETE)
        };
        let day = DayClosed::read(body_of(last.as_ref(), Kind::DayClosed)?)?;
        let read = |leaf| PositionRecord::read(body_of(leaf, Kind::Position)?);
        let records = others.iter().map(|leaf| read(leaf.as_ref()));
        let records = records.collect::<Result<Vec<_>, _>>()?;
        let is_whole = |own: &[PositionRecord]| {
            let mut placed = (0..).zip(own);
            placed.all(|(place, it)| (it.day, it.part) == (day, (place, own.len() as u32)))
        };
        let mut banks = records.chunk_by(|a, b| a.position.bank == b.position.bank);
        if !(banks.all(is_whole) && records.is_sorted_by_key(|it| &it.position.bank)) {
            return Err(INCOMPLETE);
        }
        let mut positions = Vec::from_iter(records.into_iter().map(|it| it.position));
        positions.dedup_by(|more, first| {
            let goes_on = (&more.bank, &more.currency) == (&first.bank, &first.currency);
            if goes_on {
                first.with.append(&mut more.with);
            }
            goes_on
        });
        Ok(Self {
            date: day.date,
            first: day.first,
            last: day.last,
            positions,
        })
    }
}

/// Where the closing of a date lies. The state lists these, so that none has to be searched for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClosingPlace {
    pub date: Date,
    pub leaves: RangeInclusive<Seqno>,
}
