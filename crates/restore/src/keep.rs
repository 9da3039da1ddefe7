//! Copies to a replica's own disk what it would need to restore its state again by itself.

use std::sync::Arc;

use kedge_ledger::{ProvenSegment, Reader};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Disk, FileSource, write_atomic};
use kedge_trust::Seqno;

use crate::anchored::in_batches;
use crate::progress::Phase;
use crate::replay::{read_ahead, transactions};
use crate::restored::{Snapshot, StateOrigin};
use crate::{Error, Restored};

impl Restored {
    /// Makes `disk` and `durable` enough to restore this state again, by copying to `disk` the
    /// snapshot and the later sealed segments that neither holds.
    pub fn keep(&self, disk: &dyn Disk, durable: &[Arc<dyn FileSource>]) -> Result<(), Error> {
        let StateOrigin {
            ledger,
            sources,
            snapshot,
            options,
            ..
        } = &self.origin;
        let (reader, progress) = (&ledger.reader, &options.progress);
        let labels = durable.iter().map(|source| source.label());
        let labels: Vec<String> = labels.chain([disk.label()]).collect();
        let is_kept = |source: &dyn FileSource| labels.contains(&source.label());
        let is_held = |segment: &ProvenSegment| {
            let holds = |source: &Arc<dyn FileSource>| {
                source.read_end(&segment.name().to_string(), 0).is_ok()
            };
            is_kept(&*segment.copy().source) || durable.iter().any(holds)
        };
        let fetch =
            |segment: &ProvenSegment| (!is_held(segment)).then(|| best_file(reader, segment));

        let cut = (snapshot.as_ref()).map_or(Seqno(0), |used| used.file.packing.end.seqno());
        let has_lent = reader.servers().iter().any(|source| !is_kept(&**source));
        let after = if has_lent { cut } else { ledger.top.seqno() };
        progress.begin(Phase::Keeping, ledger.top.seqno().0 - after.0);
        in_batches(ledger.segments_after(after), |batch| {
            let segments: Vec<_> = batch.iter().map(|next| &next.segment).collect();
            read_ahead(reader, &segments, fetch, |files| {
                segments.iter().zip(files).try_for_each(|(segment, file)| {
                    if let Some(file) = file {
                        write_atomic(disk, &segment.name().to_string(), &file?)
                            .map_err(|error| Error::storage(disk, error))?;
                    }
                    progress.advance(transactions(segment))
                })
            })
        })?;
        if let Some(Snapshot {
            candidate, file, ..
        }) = snapshot
            && !is_kept(candidate.source())
            && !durable.iter().any(|source| {
                SnapshotFile::read(&**source, &file.name()).is_ok_and(|found| found == *file)
            })
        {
            snapshot::copy(&candidate.file_sources(sources), file, disk)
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
