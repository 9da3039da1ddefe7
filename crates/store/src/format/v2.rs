//! Format version 2. Entries, indexes and the frames of deltas are as in version 1.

use bytes::Bytes;
use kedge_trust::{Format, Hash, Seqno};
use serde::{Deserialize, Serialize};

use super::v1;
use crate::{self as live, SegmentName, segment::Prefix};

/// The name of a sealed segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    first: u64,
    /// The last seqno, less the first.
    span: u64,
    root: [u8; 8],
}

impl Name {
    /// `None` for an open segment.
    pub fn of(name: SegmentName) -> Option<Self> {
        let SegmentName::Sealed { first, last, root } = name else {
            return None;
        };
        Some(Self {
            first: first.0,
            span: last.0.wrapping_sub(first.0),
            root: root.0.to_be_bytes(),
        })
    }

    pub fn first(&self) -> Seqno {
        Seqno(self.first)
    }

    pub fn last(&self) -> Seqno {
        Seqno(self.first.wrapping_add(self.span))
    }
}

impl From<Name> for SegmentName {
    fn from(name: Name) -> Self {
        Self::Sealed {
            first: name.first(),
            last: name.last(),
            root: Prefix(u64::from_be_bytes(name.root)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    common: v1::Head,
    earlier: Vec<Name>,
}

impl From<&live::Head> for Head {
    fn from(head: &live::Head) -> Self {
        Self {
            common: head.into(),
            earlier: head.earlier.iter().copied().filter_map(Name::of).collect(),
        }
    }
}

impl Head {
    /// The frame's version says which of the formats with this layout it is in.
    pub fn in_format(self, format: Format) -> live::Head {
        live::Head {
            format,
            earlier: self.earlier.into_iter().map(Into::into).collect(),
            ..self.common.into()
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub head: Head,
    pub content: v1::Content,
}

/// The trailer: where the entries, the index, the terms, the slice, the delta, the manifest and the
/// summary begin, big-endian.
pub type Sections = [[u8; 8]; 7];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The length of all segments in this format so far, this one included, big-endian. Its width
    /// is fixed so that it can count itself.
    pub ledger_bytes: [u8; 8],
    /// The hash of this segment's head, terms and slice.
    pub content: Hash,
    /// The cut at which this format began.
    pub began: u64,
    /// How many segments in this format come before this one.
    pub ordinal: u64,
    /// The bytes by which slices are ahead of their allowance.
    pub debt: u64,
    /// How many links the state has.
    pub links: u64,
    /// Every part of the state, the next to be sliced first.
    pub rotation: Vec<Slot>,
    /// The slice and the delta of the newest segments of the rotation, ending with this one.
    pub recent: Vec<Place>,
    /// Earlier manifests, whose `recent` lists the rest of the rotation.
    pub pages: Vec<Place>,
    /// The slice and the delta of the segment that holds the links. In format 3, of each page of them.
    pub links_at: Vec<Place>,
    /// The terms of each full chunk that has been sliced, with the numbers of the chunks there.
    pub terms: Vec<(Place, Vec<u32>)>,
    /// Where this manifest's own frame begins.
    pub offset: u64,
}

/// One part in the rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub part: u64,
    /// The cut at which it was last sliced; 0 if never.
    pub cut: u64,
    /// The bytes that it took there.
    pub size: u32,
}

/// Whole frames in a sealed segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub segment: Name,
    pub offset: u64,
    pub length: u64,
    /// The beginning of their hash. It tells a reader to try another copy. What it accepts in the
    /// end rests on the state digest alone.
    pub check: [u8; 8],
}

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub common: v1::Snapshot,
    pub manifest: Bytes,
}
