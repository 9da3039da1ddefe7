//! Reads a snapshot's files from wherever good copies lie.

use bytes::Bytes;
use kedge_books::{Delta, FullTerms, Outline, Piece, PieceEntry, State, Unverified};
use kedge_trust::{ProvenEvidence, merkle::Frontier};
use rayon::prelude::*;

use super::{Packing, PieceFile, SnapshotFile, name, piece};
use crate::{
    disk::{self, Disk},
    error::{Error, Result},
    source::{FileSource, PIECES},
};

/// Builds the state that `packing` describes, and releases it if it is the one in `evidence`.
/// Each file comes from the first of `sources` that has a good copy.
pub fn load(
    sources: &[&dyn FileSource],
    packing: &Packing,
    evidence: &ProvenEvidence,
) -> Result<State> {
    load_sharing(sources, packing, evidence, &FullTerms::default())
}

/// [`load`] beside a state in memory. Those of its `terms` that are the same are not read or copied.
pub fn load_sharing(
    sources: &[&dyn FileSource],
    packing: &Packing,
    evidence: &ProvenEvidence,
    terms: &FullTerms,
) -> Result<State> {
    let Outline { frontier, pieces } = packing.read_outline(sources)?;
    let piece = |entry| match terms.piece(entry) {
        Some(shared) => Ok(shared),
        None => read_piece(sources, entry),
    };
    let (pieces, deltas) = rayon::join(
        || first_error(pieces.par_iter().map(piece)),
        || {
            first_error(
                packing
                    .deltas
                    .par_iter()
                    .map(|file| read_delta(sources, file)),
            )
        },
    );
    verify(
        assemble(frontier, pieces?, &deltas?, packing)?,
        packing,
        evidence,
    )
}

/// Joins the pieces of `packing`'s base, whose tree is `base`, and applies its deltas.
pub fn assemble(
    base: Frontier,
    pieces: Vec<Piece>,
    deltas: &[Delta],
    packing: &Packing,
) -> Result<Unverified> {
    Unverified::from_pieces(pieces, base)
        .and_then(|base| match deltas {
            [] => Ok(base),
            deltas => base.apply_all(deltas, packing.end.clone()),
        })
        .map_err(|error| Error::damaged(&name(packing.end.seqno()), error))
}

/// Releases `state` if it and its `packing` are those in `evidence`.
pub fn verify(state: Unverified, packing: &Packing, evidence: &ProvenEvidence) -> Result<State> {
    let damaged = |detail: &dyn std::fmt::Display| Error::damaged(&name(evidence.seqno), detail);
    let state = state.verify(evidence).map_err(|error| damaged(&error))?;
    if *state.frontier() != packing.end {
        return Err(damaged(&"it states another tree than its pieces do"));
    }
    if packing.manifest.is_some() && packing.manifest_in(evidence).is_none() {
        return Err(damaged(&"its manifest is not the one in its evidence"));
    }
    Ok(state)
}

/// Collects in parallel, with the same error every time.
fn first_error<T: Send>(results: impl ParallelIterator<Item = Result<T>>) -> Result<Vec<T>> {
    results.collect::<Vec<_>>().into_iter().collect()
}

/// Checks and parses one piece of a base.
pub fn decode_piece(entry: &PieceEntry, bytes: Bytes) -> Result<Piece> {
    PieceFile::from(entry).decode(bytes, |bytes| {
        Piece::decode(entry.id, bytes).map(|piece| (piece.hash(), piece))
    })
}

/// Checks and parses one delta.
pub fn decode_delta(file: &PieceFile, bytes: Bytes) -> Result<Delta> {
    file.decode(bytes, |bytes| {
        Delta::decode(bytes).map(|delta| (delta.hash(), delta))
    })
}

fn read_piece(sources: &[&dyn FileSource], entry: &PieceEntry) -> Result<Piece> {
    PieceFile::from(entry).decode_any(sources, |bytes| decode_piece(entry, bytes))
}

fn read_delta(sources: &[&dyn FileSource], file: &PieceFile) -> Result<Delta> {
    file.decode_any(sources, |bytes| decode_delta(file, bytes))
}

/// Durably copies a snapshot to `disk`, with those of its files that have no good copy there. Only
/// those that are not `in_memory` are read.
pub fn copy(
    (sources, in_memory): (
        &[&dyn FileSource],
        impl Fn(&PieceFile) -> Option<Bytes> + Sync,
    ),
    snapshot: &SnapshotFile,
    disk: &dyn Disk,
) -> Result<()> {
    let outline = snapshot.packing.read_outline(sources)?;
    let lacking = piece::lacking(disk, &snapshot.packing.files(&outline).collect());
    piece::write_all(disk, &lacking, |file| {
        in_memory(file).map_or_else(|| file.read_any(sources), Ok)
    })?;
    disk::sync_folder(disk, PIECES)?;
    disk::write_atomic(disk, &snapshot.name(), &snapshot.encode())
}
