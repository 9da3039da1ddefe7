//! The end of a sealed segment: its summary, and the trailer by which every section is found.

use bytes::{Buf, BufMut, Bytes};
use kedge_trust::{
    Format,
    merkle::{CompactRange, RangeProof},
};
use serde::{Deserialize, Serialize};

use super::{Head, head::LONGEST_RECORD};
use crate::{
    entry::EntryId,
    format::{v1, v2},
    frame::{self, FrameError, Kind},
};

const TRAILER_1: u64 = (frame::HEADER + size_of::<u64>()) as u64;
const TRAILER_2: u64 = (frame::HEADER + size_of::<v2::Sections>()) as u64;

/// What a sealed segment says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub head: Head,
    /// The subtree hashes that cover the segment's transactions.
    pub range: CompactRange,
    /// The segment's last entry.
    pub last_id: EntryId,
    /// The signed header of the segment's last block.
    pub signature: Bytes,
    /// The evidence records among the segment's transactions. They speak of earlier segments.
    pub evidence: Vec<EvidenceLeaf>,
    pub offsets: Offsets,
}

/// An evidence record, with its path to the segment's compact range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceLeaf {
    pub leaf: Bytes,
    pub proof: RangeProof,
}

/// Where the sections of a sealed segment begin. Each ends where the next begins. In format 1 the
/// terms, the slice and the manifest take no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets {
    pub entries: u64,
    pub index: u64,
    pub terms: u64,
    pub slice: u64,
    pub delta: u64,
    pub manifest: u64,
    pub summary: u64,
}

impl From<Offsets> for [u64; 7] {
    fn from(at: Offsets) -> Self {
        [
            at.entries,
            at.index,
            at.terms,
            at.slice,
            at.delta,
            at.manifest,
            at.summary,
        ]
    }
}

impl From<[u64; 7]> for Offsets {
    fn from([entries, index, terms, slice, delta, manifest, summary]: [u64; 7]) -> Self {
        Self {
            entries,
            index,
            terms,
            slice,
            delta,
            manifest,
            summary,
        }
    }
}

impl Summary {
    /// Appends the summary and the trailer, in the head's format.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self.head.format {
            Format::V1 => {
                let start = out.len();
                frame::put_value(out, Kind::Summary, &v1::Summary::from(self));
                let length = (out.len() - start) as u64;
                frame::put(out, Kind::Trailer, |out| out.put_u64(length));
            }
            format => {
                let stored = v2::Summary {
                    head: (&self.head).into(),
                    content: self.into(),
                };
                let kind = match format {
                    Format::V2 => Kind::Summary2,
                    Format::V3 => Kind::Summary3,
                    Format::V4 => Kind::Summary4,
                    _ => Kind::Summary5,
                };
                frame::put_value(out, kind, &stored);
                let sections: v2::Sections = <[u64; 7]>::from(self.offsets).map(u64::to_be_bytes);
                frame::put_value(out, Kind::Trailer2, &sections);
            }
        }
    }
}

/// The last frame of a sealed segment.
pub(super) struct Trailer {
    /// The length of the summary and the trailer together.
    pub footer: u64,
    /// `None` in format 1, where they are in the summary.
    offsets: Option<Offsets>,
}

impl Trailer {
    /// Reads the trailer from the `end` of a file that is `length` bytes long.
    pub fn read(end: &Bytes, length: u64) -> Result<Self, FrameError> {
        let short = last(end, TRAILER_1)?;
        let (footer, offsets) = if frame::claims_kind(&short, Kind::Trailer) {
            let summary = frame::body(short, Kind::Trailer)?.try_get_u64().ok();
            (summary.and_then(|it| it.checked_add(TRAILER_1)), None)
        } else {
            let sections: v2::Sections = frame::value(last(end, TRAILER_2)?, Kind::Trailer2)?;
            let offsets = Offsets::from(sections.map(u64::from_be_bytes));
            (length.checked_sub(offsets.summary), Some(offsets))
        };
        match footer {
            Some(footer) if footer <= LONGEST_RECORD => Ok(Self { footer, offsets }),
            _ => Err(FrameError::malformed("the summary is misplaced")),
        }
    }

    /// Reads the summary from at least the last [`Self::footer`] bytes of the file.
    pub fn summary(&self, end: &Bytes) -> Result<Summary, FrameError> {
        let mut bytes = last(end, self.footer)?;
        let (summary, trailer) = match self.offsets {
            None => {
                let body = frame::take(&mut bytes, Kind::Summary)?;
                (frame::deserialize::<v1::Summary>(&body)?.into(), TRAILER_1)
            }
            Some(offsets) => {
                let older = [
                    (Kind::Summary2, Format::V2),
                    (Kind::Summary3, Format::V3),
                    (Kind::Summary4, Format::V4),
                ];
                let (kind, format) = (older.into_iter())
                    .find(|(kind, _)| frame::claims_layout(&bytes, *kind))
                    .unwrap_or((Kind::Summary5, Format::V5));
                let body = frame::take(&mut bytes, kind)?;
                let v2::Summary { head, content } = frame::deserialize(&body)?;
                (
                    content.into_summary(head.in_format(format), offsets),
                    TRAILER_2,
                )
            }
        };
        match bytes.len() as u64 == trailer {
            true => Ok(summary),
            false => Err(FrameError::malformed("bytes follow the summary")),
        }
    }
}

fn last(bytes: &Bytes, count: u64) -> Result<Bytes, FrameError> {
    let start = (bytes.len() as u64).checked_sub(count);
    Ok(bytes.slice(start.ok_or(FrameError::CutShort)? as usize..))
}
