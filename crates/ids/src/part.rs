//! One file of a run: a head, which is kept in memory, and the buckets, which are read one at a time.
//!
//! The head is the filter, and then each bucket's end and hash. The run's header has the head's hash.
//! So every byte that a look-up relies on is checked as it is read.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use kedge_store::ids::{Buckets, IdPrint};
use kedge_store::{Result, ThrottledDisk, write_atomic};
use kedge_trust::Hash;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::files::{Files, hash, wrong_hash};
use crate::filter;

/// A part has at most two to this power of buckets, which is two million ids or 24 MB.
const BUCKET_BITS: u32 = 12;
const CHECK: usize = 16;
/// What the head says of a bucket: how many prints the part has up to its end, and its hash.
const ENTRY: usize = size_of::<u32>() + CHECK;

/// How a run is divided into parts.
#[derive(Clone, Copy)]
pub struct Shape {
    pub buckets: Buckets,
    /// How many leading bits of a fingerprint are its part's number.
    bits: u32,
}

impl Shape {
    pub fn new(buckets: Buckets) -> Self {
        Self {
            buckets,
            bits: buckets.bits.saturating_sub(BUCKET_BITS),
        }
    }

    pub fn parts(&self) -> usize {
        1 << self.bits
    }

    #[inline]
    pub fn part_of(&self, bucket: u64) -> usize {
        (bucket >> (self.buckets.bits - self.bits)) as usize
    }

    pub fn buckets_of(&self, part: usize) -> Range<u64> {
        let each = self.buckets.count() >> self.bits;
        part as u64 * each..(part as u64 + 1) * each
    }
}

/// What a run's header says of a part.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartSummary {
    pub count: u32,
    head: Hash,
}

/// Where a part's bytes were last found.
#[derive(Clone, PartialEq, Eq)]
pub enum Place {
    /// It is new, and not written yet.
    Memory(Bytes),
    Disk,
    /// Not on this disk, or damaged there.
    Elsewhere,
    /// No source gave it.
    Lost,
}

pub struct Part {
    pub name: String,
    pub summary: PartSummary,
    pub buckets: Range<u64>,
    pub place: Mutex<Place>,
    shape: Shape,
    head: OnceLock<Box<[u8]>>,
}

impl Part {
    /// The part of that number in the run called `stem`, unread.
    pub fn new(
        stem: &str,
        (shape, number): (Shape, usize),
        summary: PartSummary,
        place: Place,
    ) -> Self {
        Self {
            name: format!("{stem}.{number}"),
            buckets: shape.buckets_of(number),
            place: Mutex::new(place),
            head: OnceLock::new(),
            summary,
            shape,
        }
    }

    /// Makes it from its prints, which are in order.
    pub fn build(stem: &str, (shape, number): (Shape, usize), prints: &[IdPrint]) -> Self {
        let mut head = vec![0; filter::length(prints.len())];
        for print in prints {
            filter::insert(&mut head, shape.bits, print.fingerprint);
        }
        let (mut body, mut count) = (Vec::with_capacity(prints.len() * shape.buckets.width()), 0);
        for bucket in shape.buckets.divide(shape.buckets_of(number), prints) {
            let start = body.len();
            shape.buckets.pack(bucket, &mut body);
            count += bucket.len() as u32;
            head.extend(count.to_le_bytes());
            head.extend(&hash(&body[start..]).0[..CHECK]);
        }
        let summary = PartSummary {
            count,
            head: hash(&head),
        };
        let file = Place::Memory([&head[..], &body].concat().into());
        Self {
            head: head.into_boxed_slice().into(),
            ..Self::new(stem, (shape, number), summary, file)
        }
    }

    #[inline]
    fn filter_length(&self) -> usize {
        filter::length(self.summary.count as usize)
    }

    pub fn head_length(&self) -> u64 {
        self.filter_length() as u64 + (self.buckets.end - self.buckets.start) * ENTRY as u64
    }

    pub fn length(&self) -> u64 {
        self.head_length() + u64::from(self.summary.count) * self.shape.buckets.width() as u64
    }

    pub fn is_at(&self, place: &Place) -> bool {
        *self.place.lock() == *place
    }

    pub fn is_loaded(&self) -> bool {
        self.head.get().is_some()
    }

    /// Reads the head, unless that is done.
    pub fn load(&self, files: &Files) -> Result<&[u8]> {
        if let Some(head) = self.head.get() {
            return Ok(head);
        }
        let head = self.read(files, 0..self.head_length(), |head| {
            hash(head) == self.summary.head
        })?;
        Ok(self.head.get_or_init(|| Vec::from(head).into()))
    }

    /// `None` until it is loaded.
    #[inline]
    pub fn may_hold(&self, fingerprint: u64) -> Option<bool> {
        let filter = &self.head.get()?[..self.filter_length()];
        Some(filter::may_hold(filter, self.shape.bits, fingerprint))
    }

    /// Appends the prints of some of its buckets, whose fingerprints are `wanted`.
    pub fn prints(
        &self,
        files: &Files,
        buckets: Range<u64>,
        wanted: &RangeInclusive<u64>,
        out: &mut Vec<IdPrint>,
    ) -> Result<()> {
        let head = self.load(files)?;
        let start = self.extent(head, buckets.start).0.start;
        let range = start as u64..self.extent(head, buckets.end - 1).0.end as u64;
        let bytes = self.read(files, range, |bytes| {
            self.are_sound(head, buckets.clone(), bytes)
        })?;
        for bucket in buckets {
            let (at, _) = self.extent(head, bucket);
            let (layout, packed) = (self.shape.buckets, &bytes[at.start - start..at.end - start]);
            out.extend(layout.unpack(bucket, layout.narrow(bucket, packed, wanted)));
        }
        Ok(())
    }

    /// The whole file.
    pub fn file(&self, files: &Files) -> Result<Bytes> {
        let head = self.load(files)?;
        let is_sound = |body: &[u8]| self.are_sound(head, self.buckets.clone(), body);
        self.read(files, 0..self.length() + 1, |file| {
            file.strip_prefix(head).is_some_and(is_sound)
        })
    }

    /// Whether these bytes are its whole file.
    pub fn is(&self, file: &[u8]) -> bool {
        (file.split_at_checked(self.head_length() as usize)).is_some_and(|(head, body)| {
            hash(head) == self.summary.head && self.are_sound(head, self.buckets.clone(), body)
        })
    }

    /// Writes it to this disk, from memory or from another source.
    pub fn store(&self, files: &Files) -> Result<()> {
        let disk = ThrottledDisk(files.disk.clone());
        write_atomic(&disk, &self.name, &self.or_lost(self.file(files))?)?;
        *self.place.lock() = Place::Disk;
        Ok(())
    }

    /// Notes the failure of a read that tried every source.
    pub fn or_lost<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| *self.place.lock() = Place::Lost)
    }

    /// Notes that this disk's copy is missing or damaged.
    pub fn doubt(&self) {
        let mut place = self.place.lock();
        if *place == Place::Disk {
            *place = Place::Elsewhere;
        }
    }

    /// Where a bucket lies in the file, and its hash.
    fn extent<'a>(&self, head: &'a [u8], bucket: u64) -> (Range<usize>, &'a [u8]) {
        let (entries, _) = head[self.filter_length()..].as_chunks::<ENTRY>();
        let own = (bucket - self.buckets.start) as usize;
        let end = |entry: usize| {
            let [a, b, c, d, ..] = entries[entry];
            head.len() + u32::from_le_bytes([a, b, c, d]) as usize * self.shape.buckets.width()
        };
        (
            own.checked_sub(1).map_or(head.len(), end)..end(own),
            &entries[own][ENTRY - CHECK..],
        )
    }

    fn are_sound(&self, head: &[u8], mut buckets: Range<u64>, mut bytes: &[u8]) -> bool {
        let is_sound = |bucket| {
            let (at, check) = self.extent(head, bucket);
            (bytes.split_off(..at.len())).is_some_and(|own| hash(own).0.starts_with(check))
        };
        buckets.all(is_sound) && bytes.is_empty()
    }

    fn read(
        &self,
        files: &Files,
        range: Range<u64>,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes> {
        if let Place::Memory(file) = &*self.place.lock() {
            return Ok(file.slice(range.start as usize..file.len().min(range.end as usize)));
        }
        let check = |bytes: Bytes| {
            is_sound(&bytes)
                .then_some(bytes)
                .ok_or_else(|| wrong_hash(&self.name))
        };
        let found = files.first_good(&self.name, range, check);
        if !matches!(found, Ok((_, true))) {
            self.doubt();
        }
        Ok(found?.0)
    }
}
