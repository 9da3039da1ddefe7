//! The Merkle ranges of a run of segments, kept apart from those segments.
//!
//! With them a reader steps over a segment that is lost, and still proves the ones before it. A
//! manifest has those of the last few, and all lie in files of their own, about 600 bytes for each
//! segment. They are hints: a range counts only once it hashes to a trusted tree.

use std::{io, ops::RangeInclusive};

use kedge_trust::{
    Seqno,
    merkle::{CompactRange, Frontier},
};
use serde::{Deserialize, Serialize};

use crate::{Disk, FileSource, Prefix, Result, read_note, write_note};

/// The folder of the segments' ranges.
pub const RANGES: &str = "ranges";

/// Replicas may divide the ledger into files differently, so several can hold one seqno.
const FILES_TRIED: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges {
    /// The tree before the first segment.
    pub start: Frontier,
    /// The range of each segment, in order.
    pub ranges: Vec<CompactRange>,
}

impl Ranges {
    /// The start and the range of the segment that holds `seqno`.
    pub fn holding(&self, seqno: Seqno) -> Option<(Frontier, &CompactRange)> {
        let mut start = self.start.clone();
        for range in &self.ranges {
            if (range.start() + 1..=range.end()).contains(&seqno.0) {
                return Some((start, range));
            }
            start.append(range).ok()?;
        }
        None
    }

    /// The tree after the last segment, if they follow each other.
    pub fn end(&self) -> Option<Frontier> {
        let mut end = self.start.clone();
        self.ranges
            .iter()
            .try_for_each(|range| end.append(range).ok())?;
        Some(end)
    }

    /// It ends with the root, since a lost branch may have had the same seqnos.
    pub fn name(&self) -> String {
        let end = self.end().unwrap_or_else(|| self.start.clone());
        let (first, last) = (self.start.seqno().next().0, end.seqno().0);
        format!(
            "{RANGES}/{last:020}-{first:020}-{}",
            Prefix::from(&end.root())
        )
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        write_note(disk, &self.name(), self)
    }

    pub fn is_name(name: &str) -> bool {
        with_seqnos(name.to_owned()).is_some()
    }

    /// The files on `source`, with the seqnos that their names claim.
    pub fn list(source: &dyn FileSource) -> io::Result<Vec<(String, RangeInclusive<Seqno>)>> {
        let names = source.list(RANGES)?.into_iter().map(|(name, _)| name);
        Ok(names.filter_map(with_seqnos).collect())
    }

    /// The sound files on `source` that claim to hold `seqno`.
    pub fn find(source: &dyn FileSource, seqno: Seqno) -> impl Iterator<Item = Self> {
        let names = source.list_after(RANGES, &format!("{RANGES}/{:020}", seqno.0), FILES_TRIED);
        (names.into_iter().flatten().filter_map(with_seqnos))
            .filter(move |(_, seqnos)| seqnos.contains(&seqno))
            .filter_map(move |(name, _)| read_note(source, &name).ok()?)
    }
}

fn with_seqnos(name: String) -> Option<(String, RangeInclusive<Seqno>)> {
    let mut fields = (name.strip_prefix(RANGES)?.strip_prefix('/')?).split('-');
    let (last, first) = (fields.next()?, fields.next()?);
    // Releases up to 0.4.0 added no root.
    fields
        .all(|root| u64::from_str_radix(root, 16).is_ok())
        .then_some(())?;
    let seqnos = Seqno(first.parse().ok()?)..=Seqno(last.parse().ok()?);
    Some((name, seqnos))
}
