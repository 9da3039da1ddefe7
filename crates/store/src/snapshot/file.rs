//! The `.snapshot` file and its name.

use bytes::Bytes;
use kedge_books::Outline;
use kedge_trust::{Evidence, Receipt, Seqno, merkle::Frontier};
use serde::{Deserialize, Serialize};

use super::PieceFile;
use crate::{
    error::{Error, InFile, Result},
    format::{v1, v2},
    frame::{self, Kind},
    segment::Manifest,
    source::{self, FileSource, SNAPSHOTS},
};

/// The most deltas that a snapshot may stack on its base.
const MOST_DELTAS: usize = 256;
/// No snapshot file is longer, so no more of a damaged one is read.
const LONGEST_FILE: u64 = 16 << 20;

/// The name of the snapshot of the cut at `seqno`.
pub fn name(seqno: Seqno) -> String {
    format!("{SNAPSHOTS}/{:020}.snapshot", seqno.0)
}

/// The name of the sidecar beside the snapshot `name`.
pub fn sidecar_name(name: &str) -> String {
    let stem = name.strip_suffix(".snapshot").unwrap_or(name);
    format!("{stem}.endorsements")
}

/// A snapshot on a source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub name: String,
    /// What the name claims. Only the receipt inside says which cut it is.
    pub seqno: Seqno,
}

/// The snapshots on a source, oldest first. One whose name is no number counts as the oldest.
/// Hidden files are none: a Mac leaves a `._NAME` beside each file that it copies.
pub fn list(source: &dyn FileSource) -> Result<Vec<Listed>> {
    let parse = |(name, _): (String, u64)| {
        let stem = source::split(&name).1.strip_suffix(".snapshot")?;
        let seqno = stem.parse().unwrap_or_default();
        (!stem.starts_with('.')).then_some(Listed { name, seqno })
    };
    let files = source.list(SNAPSHOTS).in_file(SNAPSHOTS)?;
    let mut snapshots: Vec<_> = files.into_iter().filter_map(parse).collect();
    snapshots.sort_by_key(|snapshot| snapshot.seqno);
    Ok(snapshots)
}

/// How a state is put together from shared files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packing {
    /// The base's outline, which names the base's pieces.
    pub outline: PieceFile,
    /// The deltas since the base, oldest first.
    pub deltas: Vec<PieceFile>,
    /// The tree at the snapshot's cut.
    pub end: Frontier,
    /// The encoded manifest of the cut, so that a replica can go on sealing without its segment.
    pub manifest: Option<Bytes>,
}

impl Packing {
    /// The manifest, if there is one and it is the one in `evidence`.
    pub fn manifest_in(&self, evidence: &Evidence) -> Option<Manifest> {
        let manifest = Manifest::decode(self.manifest.clone()?).ok()?;
        manifest.is_in(evidence).then_some(manifest)
    }

    /// Reads the base's outline.
    pub fn read_outline(&self, sources: &[&dyn FileSource]) -> Result<Outline> {
        let bytes = self.outline.read_any(sources)?;
        Outline::decode(&bytes).map_err(|error| Error::damaged(&self.outline.name(), error))
    }

    /// Every file that the snapshot needs, given its base's outline.
    pub fn files(&self, outline: &Outline) -> impl Iterator<Item = PieceFile> {
        let own = std::iter::once(self.outline).chain(self.deltas.iter().copied());
        PieceFile::all_in(outline).chain(own)
    }
}

/// What a `.snapshot` file holds. None of it is verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotFile {
    /// The receipt for the evidence record.
    pub receipt: Receipt,
    pub packing: Packing,
}

impl SnapshotFile {
    pub fn read(source: &dyn FileSource, name: &str) -> Result<Self> {
        Self::decode(name, source.read(name, 0..LONGEST_FILE).in_file(name)?)
    }

    /// Whether `bytes` begin as a snapshot does, rather than as a receipt or anything else.
    pub fn is_one(bytes: &[u8]) -> bool {
        frame::claims_kind(bytes, Kind::Snapshot)
    }

    /// Decodes the bytes of a file, which errors call `name`.
    pub fn decode(name: &str, bytes: Bytes) -> Result<Self> {
        let (v1::Snapshot { receipt, packing }, manifest) =
            if frame::claims_layout(&bytes, Kind::Snapshot2) {
                let stored: v2::Snapshot = frame::value(bytes, Kind::Snapshot2).in_file(name)?;
                (stored.common, Some(stored.manifest))
            } else {
                (frame::value(bytes, Kind::Snapshot).in_file(name)?, None)
            };
        let packing = Packing {
            manifest,
            ..packing.into()
        };
        if packing.deltas.len() > MOST_DELTAS {
            return Err(Error::damaged(name, "it names too many deltas"));
        }
        let receipt = Receipt::from_bytes(&receipt).map_err(|error| Error::damaged(name, error))?;
        Ok(Self { receipt, packing })
    }

    pub fn encode(&self) -> Vec<u8> {
        let common = v1::Snapshot {
            receipt: self.receipt.to_bytes(),
            packing: (&self.packing).into(),
        };
        match self.packing.manifest.clone() {
            None => frame::of_value(Kind::Snapshot, &common),
            Some(manifest) => frame::of_value(Kind::Snapshot2, &v2::Snapshot { common, manifest }),
        }
    }

    /// The name under which this snapshot belongs.
    pub fn name(&self) -> String {
        name(self.packing.end.seqno())
    }
}
