//! Each sealed segment's list of the payment ids that it uses up, as sorted fingerprints.
//!
//! A list begins with the [`IdMark`] of the list before, and a manifest holds the newest mark. So the
//! evidence of any cut fixes every fingerprint up to there, and each list takes one read.

mod packing;

use std::num::NonZeroU32;
use std::ops::{Add, Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use kedge_books::{Block, IdKey, IdRunRoot};
use kedge_trust::{Seqno, Time};
use rayon::prelude::*;

pub use self::packing::{Buckets, IdPrint};
use super::{SegmentName, manifest::hash};
use crate::Entry;
use crate::error::{Error, InFile, Result};
pub use crate::format::v4::{IdMark, IdTotals};
use crate::format::{v2, v4};
use crate::frame::{self, FrameError, Kind};

/// The folder of the runs into which nodes merge lists.
pub const IDS: &str = "ids";
/// How many runs make one of the next level.
pub const FAN_IN: usize = 8;
/// A run of this level is never merged again.
pub const TOP_LEVEL: u8 = 4;
/// A manifest keeps this many roots of each lower level, since another node's merges may lag.
const ROOTS_KEPT: usize = 16;

/// Most clocks leap ten years ahead. If all of that counted, every id would be forgotten at once, and
/// a repeat of a payment from a second ago would be paid again.
const LONGEST_STEP_MILLIS: u64 = 3_600_000;
const DAY_MILLIS: u64 = 86_400_000;

/// How many lists a run of that level holds.
pub fn lists_in(level: u8) -> u64 {
    (FAN_IN as u64).pow(level.into())
}

/// What the sealed segments up to a cut say of ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SealedIds {
    /// `None` if they hold no id.
    pub last: Option<IdMark>,
    /// Oldest first.
    pub runs: Vec<IdRunRoot>,
    /// Lists are forgotten if less time than this had elapsed at them. It never decreases.
    pub kept_from: u64,
}

/// One segment's ids.
pub struct IdList {
    pub before: Option<IdMark>,
    pub totals: IdTotals,
    /// In order.
    pub prints: Vec<IdPrint>,
}

/// One block's ids. They are hashed once, for look-ups while the segment is open and then for its list.
#[derive(Debug)]
pub struct BlockIds {
    totals: IdTotals,
    pub keys: Vec<(IdKey, Seqno)>,
}

impl BlockIds {
    pub(super) fn of(block: &Block) -> Self {
        let (mut totals, mut keys) = (IdTotals::default(), Vec::new());
        for (key, date, seqno) in block.id_keys() {
            totals = totals + IdTotals::of_one(date);
            keys.push((key, seqno));
        }
        keys.shrink_to_fit();
        Self { totals, keys }
    }
}

/// A block, with its ids once someone has needed them.
pub(super) type KeyedBlock<'a> = (&'a Block, &'a OnceLock<BlockIds>);

impl IdTotals {
    pub fn of_one(date: Option<Time>) -> Self {
        Self {
            count: 1,
            undated: date.is_none().into(),
            dates: date.map(|date| (date.millis(), date.millis())),
        }
    }

    /// Whether an id with that date, or with none, can be among these.
    #[inline]
    pub fn may_hold(&self, date: Option<Time>) -> bool {
        match (date, self.dates) {
            (None, _) => self.undated > 0,
            (Some(date), Some((least, greatest))) => (least..=greatest).contains(&date.millis()),
            (Some(_), None) => false,
        }
    }
}

impl Add for IdTotals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let dates = self.dates.into_iter().chain(other.dates);
        Self {
            count: self.count + other.count,
            undated: self.undated + other.undated,
            dates: dates.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))),
        }
    }
}

/// Banks never see `key`. Otherwise: one grinds out ids that share a bucket; its filter block fills
/// up; and every other id that falls there waits for an enormous read.
#[inline]
fn fingerprint(key: &[u8; 32], id: &IdKey) -> u64 {
    let hash = blake3::keyed_hash(key, &id.0);
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

impl IdMark {
    #[inline]
    pub fn fingerprint(&self, id: &IdKey) -> u64 {
        fingerprint(&self.key, id)
    }

    /// The segment that holds the list, and where in it.
    pub fn place(&self) -> (SegmentName, Range<u64>) {
        (
            self.segment.into(),
            self.offset..self.offset.saturating_add(self.length),
        )
    }

    /// That segment's transactions.
    pub fn seqnos(&self) -> RangeInclusive<Seqno> {
        self.segment.first()..=self.segment.last()
    }

    /// The list, if `frame` is the one that this mark fixes.
    pub fn open(&self, frame: Bytes) -> Result<IdList> {
        let name = self.place().0.to_string();
        if hash(&[&frame]) != self.hash {
            return Err(Error::damaged(
                &name,
                "its list of ids is not the one that the ledger names",
            ));
        }
        IdList::decode(frame, self.seqnos()).in_file(&name)
    }

    /// The list, made again from its segment's `entries` and one of the marks that may come `before` it.
    /// Nothing need vouch for those, since this mark fixes the result.
    pub fn remake(&self, entries: &[Entry], before: impl Iterator<Item = Self>) -> Option<IdList> {
        let blocks = Vec::from_iter(entries.iter().filter_map(Entry::block));
        let ids = Vec::from_par_iter(blocks.into_par_iter().map(BlockIds::of));
        let mut list = IdList::of(&Vec::from_iter(&ids), None, &self.key);
        let is_within = |print: &IdPrint| self.seqnos().contains(&print.seqno);
        (!list.prints.is_empty() && list.prints.iter().all(is_within)).then_some(())?;
        [None]
            .into_iter()
            .chain(before.map(Some))
            .find_map(|before| {
                let mut frame = Vec::new();
                list.before = before;
                list.put_frame(&self.seqnos(), &mut frame);
                self.open(frame.into()).ok()
            })
    }
}

impl IdList {
    /// The ids that `blocks` use, which follow those of `before`.
    fn of(blocks: &[&BlockIds], before: Option<IdMark>, key: &[u8; 32]) -> Self {
        let print = |(id, seqno): &(IdKey, Seqno)| IdPrint {
            fingerprint: fingerprint(key, id),
            seqno: *seqno,
        };
        let of_block = |block: &&BlockIds| Vec::from_iter(block.keys.iter().map(print));
        let mut prints = Vec::from_par_iter(blocks.par_iter().map(of_block)).concat();
        prints.par_sort_unstable();
        let totals = (blocks.iter().map(|it| it.totals)).fold(IdTotals::default(), Add::add);
        Self {
            before,
            totals,
            prints,
        }
    }

    /// Reads the list of the segment of `seqnos`. Nothing vouches for it.
    pub fn decode(frame: Bytes, seqnos: RangeInclusive<Seqno>) -> Result<Self, FrameError> {
        let body = frame::body(frame, Kind::Ids)?;
        let (head, mut packed) =
            postcard::take_from_bytes::<v4::IdListHead>(&body).map_err(FrameError::malformed)?;
        let (buckets, mut prints) = (Buckets::new(head.totals.count, &seqnos), Vec::new());
        let misfit = || FrameError::malformed("a list of ids is not as long as it says");
        for (bucket, count) in (0..buckets.count()).zip(&head.buckets) {
            let bytes = packed.split_off(..*count as usize * buckets.width());
            prints.extend(buckets.unpack(bucket, bytes.ok_or_else(misfit)?));
        }
        if !packed.is_empty() || prints.len() as u64 != head.totals.count {
            return Err(misfit());
        }
        Ok(Self {
            before: head.before,
            totals: head.totals,
            prints,
        })
    }

    fn put_frame(&self, seqnos: &RangeInclusive<Seqno>, out: &mut Vec<u8>) {
        let buckets = Buckets::new(self.totals.count, seqnos);
        let divided = buckets.divide(0..buckets.count(), &self.prints);
        let head = v4::IdListHead {
            before: self.before,
            totals: self.totals,
            buckets: divided.map(|prints| prints.len() as u32).collect(),
        };
        frame::put(out, Kind::Ids, |out| {
            frame::serialize(out, &head);
            buckets.pack(&self.prints, out);
        });
    }

    /// Appends the list's frame to `out`, whose first byte lies at `base` in the sealed segment `name`,
    /// which ends at `time`.
    pub fn put(
        &self,
        key: [u8; 32],
        (name, time): (SegmentName, Time),
        (base, out): (u64, &mut Vec<u8>),
    ) -> IdMark {
        let segment = v2::Name::of(name).expect("the segment is sealed");
        let start = out.len();
        self.put_frame(&(segment.first()..=segment.last()), out);
        IdMark {
            ordinal: self.before.map_or(0, |before| before.ordinal) + 1,
            key,
            so_far: self
                .before
                .map_or(self.totals, |before| before.so_far + self.totals),
            time: time.millis(),
            elapsed: self.before.map_or(0, |before| {
                before.elapsed
                    + time
                        .millis()
                        .saturating_sub(before.time)
                        .min(LONGEST_STEP_MILLIS)
            }),
            segment,
            offset: base + start as u64,
            length: (out.len() - start) as u64,
            hash: hash(&[&out[start..]]),
        }
    }
}

impl SealedIds {
    /// Goes on through the segment `name`, which holds `blocks`, and appends its list if it has one.
    pub(super) fn seal(
        &mut self,
        blocks: &[KeyedBlock<'_>],
        name: SegmentName,
        out: (u64, &mut Vec<u8>),
    ) {
        let ids = (blocks.par_iter()).map(|(block, ids)| ids.get_or_init(|| BlockIds::of(block)));
        let (ids, blocks) = (
            Vec::from_par_iter(ids),
            Vec::from_iter(blocks.iter().map(|it| it.0)),
        );
        let first = ids.iter().position(|ids| !ids.keys.is_empty());
        if let Some(stamp) = first.and_then(|first| blocks[first].stamp) {
            let first_key = || blake3::derive_key("kedge id fingerprints 4", &stamp.secret);
            let key = self.last.map_or_else(first_key, |last| last.key);
            let time = blocks
                .iter()
                .rev()
                .find_map(|block| block.stamp)
                .unwrap_or(stamp)
                .time;
            self.last = Some(IdList::of(&ids, self.last, &key).put(key, (name, time), out));
        }
        if self.last.is_some() {
            let records = blocks.iter().flat_map(|block| block.records());
            records
                .flat_map(IdRunRoot::in_leaf)
                .for_each(|run| self.vouch(run));
        }
    }

    /// Forgets the lists that are more than that many days older than the newest.
    pub fn forget_after(&mut self, days: NonZeroU32) {
        let elapsed = self.last.map_or(0, |last| last.elapsed);
        self.kept_from = self
            .kept_from
            .max(elapsed.saturating_sub(u64::from(days.get()) * DAY_MILLIS));
    }

    pub fn has_forgotten(&self, list: &IdMark) -> bool {
        list.elapsed < self.kept_from
    }

    /// A time before which every forgotten id was used, if any may be forgotten.
    pub fn forgotten_before(&self) -> Option<Time> {
        let last = self.last.filter(|_| self.kept_from > 0)?;
        let remembered = last.elapsed.saturating_sub(self.kept_from);
        Some(Time::from_millis(last.time.saturating_sub(remembered)))
    }

    /// Takes a root that the ledger records.
    pub fn vouch(&mut self, run: IdRunRoot) {
        let is_alike = |other: &IdRunRoot| other.level == run.level;
        let count = self.runs.iter().filter(|other| is_alike(other)).count();
        if let Some(oldest) = self.runs.iter().position(is_alike)
            && count >= ROOTS_KEPT
            && run.level != TOP_LEVEL
        {
            self.runs.remove(oldest);
        }
        self.runs.push(run);
    }

    pub(super) fn stored(&self) -> Option<v4::Manifest> {
        let runs = self.runs.iter().map(|run| (run.level, run.last, run.root));
        Some(v4::Manifest {
            last: self.last?,
            kept_from: self.kept_from,
            runs: runs.collect(),
        })
    }
}

impl From<v4::Manifest> for SealedIds {
    fn from(stored: v4::Manifest) -> Self {
        let run = |(level, last, root)| IdRunRoot { level, last, root };
        Self {
            last: Some(stored.last),
            kept_from: stored.kept_from,
            runs: stored.runs.into_iter().map(run).collect(),
        }
    }
}
