//! Copies to a replica's own disk what it would need to restore its state again by itself.

use std::sync::Arc;

use kedge_ledger::{ProvenSegment, Reader, read_all};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Disk, FileSource, write_atomic};
use kedge_trust::Seqno;

use crate::anchored::in_batches;
use crate::progress::Phase;
use crate::replay::{read_ahead, transactions};
use crate::restored::{Snapshot, StateOrigin};
use crate::{Error, Restored};

const FEW: usize = 4;

impl Restored {
    /// Makes `disk` and `durable` enough to restore this state again, by copying to `disk` the
    /// snapshot and the sealed segments that were used, unless one of them holds those.
    pub fn keep(&self, disk: &dyn Disk, durable: &[Arc<dyn FileSource>]) -> Result<(), Error> {
        let StateOrigin {
            ledger,
            sources,
            snapshot,
            options,
            jump,
            crossed_from,
            ..
        } = &self.origin;
        let (reader, progress) = (&ledger.reader, &options.progress);
        let labels = durable.iter().map(|source| source.label());
        let labels: Vec<String> = labels.chain([disk.label()]).collect();
        let is_kept = |source: &dyn FileSource| labels.contains(&source.label());
        let has_lent = reader.servers().iter().any(|source| !is_kept(&**source));
        let copy = |segments: &[&ProvenSegment]| {
            let holds = |source: &dyn FileSource, segment: &ProvenSegment| {
                source.read_end(&segment.name().to_string(), 0).is_ok()
            };
            // A few are sooner copied than asked about, should the archive hang.
            let asked = if segments.len() > FEW { durable } else { &[] };
            let fetch = |segment: &ProvenSegment| {
                let is_held = is_kept(&*segment.copy().source)
                    || asked.iter().any(|source| holds(&**source, segment));
                (!is_held).then(|| best_file(reader, segment))
            };
            read_ahead(reader, segments, fetch, |files| {
                segments.iter().zip(files).try_for_each(|(segment, file)| {
                    if let Some(file) = file {
                        write_atomic(disk, &segment.name().to_string(), &file?)
                            .map_err(|error| Error::storage(disk, error))?;
                    }
                    progress.advance(transactions(segment))
                })
            })
        };
        if has_lent {
            let locate = |first: &Seqno| reader.segment(&ledger.top, *first);
            let jumped = read_all(&Vec::from_iter(jump.segments.iter().copied()), locate);
            // One that a gap hides has served its extent, but cannot be verified whole.
            let jumped: Vec<_> = jumped.iter().flatten().collect();
            let total = jumped.iter().copied().map(transactions).sum::<u64>();
            progress.begin(
                Phase::Keeping,
                total + ledger.top.seqno().0 - crossed_from.0,
            );
            copy(&jumped)?;
            in_batches(ledger.segments_after(*crossed_from), |batch| {
                copy(&Vec::from_iter(batch.iter().map(|next| &next.segment)))
            })?;
        }
        if let Some(Snapshot {
            candidate, file, ..
        }) = snapshot
            && !is_kept(candidate.source())
            && !durable.iter().any(|source| {
                SnapshotFile::read(&**source, &file.name()).is_ok_and(|found| found == *file)
            })
        {
            let sources = candidate.file_sources(sources);
            snapshot::copy(
                &Vec::from_iter(sources.iter().map(|source| &**source)),
                file,
                disk,
            )
            .map_err(|error| Error::storage(disk, error))?;
        }
        progress.begin(Phase::Done, 0);
        Ok(())
    }
}

/// A sound copy, or failing that one whose transactions are.
fn best_file(reader: &Reader, segment: &ProvenSegment) -> Result<bytes::Bytes, Error> {
    if let Ok(file) = reader.file(segment, |_, _| Ok(())) {
        return Ok(file.bytes);
    }
    let (copy, _) = reader.all_entries(segment, |_, _| Ok(()))?;
    Ok(copy.read_all()?)
}
