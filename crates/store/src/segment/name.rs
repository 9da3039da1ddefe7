//! The names of segment files, which sort in ledger order.

use std::fmt;

use bytes::Buf;
use kedge_trust::{Fingerprint, Hash, Seqno, merkle::Frontier};
use serde::{Deserialize, Serialize};

use super::Head;
use crate::{
    error::{InFile, Result},
    source::{self, FileSource, LEDGER},
};

/// The first eight bytes of a root or a fingerprint: enough to tell files apart, not to trust them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Prefix(pub(crate) u64);

impl From<&Hash> for Prefix {
    fn from(hash: &Hash) -> Self {
        Self(hash.0.as_slice().get_u64())
    }
}

impl From<&Fingerprint> for Prefix {
    fn from(fingerprint: &Fingerprint) -> Self {
        Self(fingerprint.0.as_slice().get_u64())
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a segment's name claims. It displays as its name on a source, `ledger/` included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SegmentName {
    /// `root` is the tree's root at `last`.
    Sealed {
        first: Seqno,
        last: Seqno,
        root: Prefix,
    },
    /// Part of the log of `identity`.
    Open { first: Seqno, identity: Prefix },
}

/// A segment on a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentFile {
    pub name: SegmentName,
    pub length: u64,
}

impl SegmentName {
    /// The name of the sealed segment that begins with `head` and ends at `end`.
    pub fn sealed(head: &Head, end: &Frontier) -> Self {
        Self::Sealed {
            first: head.first(),
            last: Seqno(end.size()),
            root: (&end.root()).into(),
        }
    }

    /// Parses a segment's name, with or without its folder.
    pub fn parse(name: &str) -> Option<Self> {
        let file = source::split(name).1;
        let (first, rest) = file.strip_suffix(".segment")?.split_once('-')?;
        let (last, prefix) = rest.split_once('-')?;
        let first = Seqno(first.parse().ok()?);
        let prefix = Prefix(u64::from_str_radix(prefix, 16).ok()?);
        let parsed = match last {
            "open" => Self::Open {
                first,
                identity: prefix,
            },
            last => Self::Sealed {
                first,
                last: Seqno(last.parse().ok()?),
                root: prefix,
            },
        };
        (source::split(&parsed.to_string()).1 == file).then_some(parsed)
    }

    /// The open segments on a source, of every identity, in order.
    pub fn list_open(source: &dyn FileSource) -> Result<Vec<Self>> {
        let names = source.list_unsealed().in_file(LEDGER)?;
        Ok(names.iter().filter_map(|name| Self::parse(name)).collect())
    }

    /// The seqno of the segment's first transaction.
    pub fn first(&self) -> Seqno {
        match self {
            Self::Sealed { first, .. } | Self::Open { first, .. } => *first,
        }
    }

    /// Whether this is an open segment in the log of `identity`.
    pub fn is_open_under(&self, identity: &Fingerprint) -> bool {
        matches!(self, Self::Open { identity: own, .. } if *own == identity.into())
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{LEDGER}/{:020}-", self.first().0)?;
        match self {
            Self::Sealed { last, root, .. } => write!(f, "{:020}-{root}.segment", last.0),
            Self::Open { identity, .. } => write!(f, "open-{identity}.segment"),
        }
    }
}

impl SegmentFile {
    /// The segments on a source, in the order of their first seqnos. Other files are ignored.
    pub fn list(source: &dyn FileSource) -> Result<Vec<Self>> {
        let files = source.list(LEDGER).in_file(LEDGER)?;
        let parse = |(name, length): (String, u64)| {
            SegmentName::parse(&name).map(|name| Self { name, length })
        };
        let mut segments: Vec<_> = files.into_iter().filter_map(parse).collect();
        segments.sort_by_key(|segment| segment.name.first());
        Ok(segments)
    }
}
