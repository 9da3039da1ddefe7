//! Copies to a replica's own disk what it would need to restore its state again by itself.

use std::sync::Arc;

use kedge_reader::{ProvenSegment, Reader, read_all};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Disk, FileSource, SegmentName, write_atomic};

use crate::anchored::in_batches;
use crate::progress::Phase;
use crate::replay::read_ahead;
use crate::replayed::transactions;
use crate::restored::{Snapshot, StateOrigin};
use crate::{Error, Restored};

const FEW: usize = 4;

impl Restored {
    /// Makes `disk` and `durable` enough to restore this state again, by copying to `disk` the
    /// snapshot and the sealed segments that were used, unless one of them holds those.
    pub fn keep(&self, disk: &dyn Disk, durable: &[Arc<dyn FileSource>]) -> Result<(), Error> {
        self.keep_segments(disk, durable)?;
        self.keep_snapshot(disk, durable)
    }

    /// [`Self::keep`] for the segments alone.
    pub fn keep_segments(
        &self,
        disk: &dyn Disk,
        durable: &[Arc<dyn FileSource>],
    ) -> Result<(), Error> {
        let StateOrigin {
            ledger,
            options,
            jump,
            crossed_from,
            ..
        } = &self.origin;
        let (reader, progress) = (&ledger.reader, &options.progress);
        let servers = reader.servers();
        if servers
            .iter()
            .all(|source| is_among(&**source, disk, durable))
        {
            return Ok(());
        }
        let lacking = |mut names: Vec<SegmentName>| {
            let holds = |source: &dyn FileSource, name: &SegmentName| {
                source.read_end(&name.to_string(), 0).is_ok()
            };
            names.retain(|name| !holds(disk, name));
            // A few are sooner copied than asked about, should the archive hang.
            let asked = if names.len() > FEW { durable } else { &[] };
            let is_held = |name: &_| asked.iter().any(|source| holds(&**source, name));
            let mut held = read_all(&names, is_held).into_iter();
            names.retain(|_| held.next() == Some(false));
            names
        };
        let copy = |segments: &[&ProvenSegment]| {
            let read = |segment: &ProvenSegment| best_file(reader, segment);
            read_ahead(reader, segments, read, |files| {
                segments.iter().zip(files).try_for_each(|(segment, file)| {
                    write_atomic(disk, &segment.name().to_string(), &file?)
                        .map_err(|error| Error::storage(disk, error))?;
                    progress.advance(transactions(segment))
                })
            })
        };
        let locate = |name: &SegmentName| reader.segment(&ledger.top, name.first());
        let jumped = read_all(&lacking(jump.segments.values().copied().collect()), locate);
        // One that a gap hides has served its extent, but cannot be verified whole.
        let jumped: Vec<_> = jumped.iter().flatten().collect();
        let total = jumped.iter().copied().map(transactions).sum::<u64>();
        progress.begin(
            Phase::Keeping,
            total + ledger.top.seqno().0 - crossed_from.0,
        );
        copy(&jumped)?;
        in_batches(ledger.segments_after(*crossed_from), |batch| {
            let mut segments = Vec::from_iter(batch.iter().map(|next| &next.segment));
            segments.retain(|segment| !is_among(&*segment.copy().source, disk, durable));
            let names = lacking(segments.iter().map(|segment| segment.name()).collect());
            segments.retain(|segment| names.contains(&segment.name()));
            copy(&segments)
        })?;
        progress.begin(Phase::Done, 0);
        Ok(())
    }

    /// [`Self::keep`] for the snapshot alone.
    pub fn keep_snapshot(
        &self,
        disk: &dyn Disk,
        durable: &[Arc<dyn FileSource>],
    ) -> Result<(), Error> {
        let Some(Snapshot {
            candidate,
            file,
            fetched,
            ..
        }) = &self.origin.snapshot
        else {
            return Ok(());
        };
        let holds = |source: &Arc<dyn FileSource>| {
            SnapshotFile::read(&**source, &file.name()).is_ok_and(|found| found == *file)
        };
        if is_among(candidate.source(), disk, durable) || durable.iter().any(holds) {
            return Ok(());
        }
        let sources = candidate.file_sources(&self.origin.sources);
        let sources: Vec<_> = sources.iter().map(|source| &**source).collect();
        snapshot::copy((&sources, |file: &_| fetched.get(file)), file, disk)
            .map_err(|error| Error::storage(disk, error))
    }
}

fn is_among(source: &dyn FileSource, disk: &dyn Disk, durable: &[Arc<dyn FileSource>]) -> bool {
    let labels = durable.iter().map(|source| source.label());
    labels
        .chain([disk.label()])
        .any(|label| label == source.label())
}

/// A sound copy, or failing that one whose transactions are. The restore may have needed only its
/// delta or its slice, so the last choice is the one whose summary it used. The upkeep mends that later.
///
/// A source that cannot be read is not waited for. New keepers would each wait for the others' copies.
fn best_file(reader: &Reader, segment: &ProvenSegment) -> Result<bytes::Bytes, Error> {
    usable_file(reader, segment).or_else(|error| segment.copy().read_all().map_err(|_| error))
}

/// A sound copy, or failing that one whose transactions are.
pub(crate) fn usable_file(reader: &Reader, segment: &ProvenSegment) -> Result<bytes::Bytes, Error> {
    let sound = reader.file(segment, |_, _| Ok(())).map(|file| file.bytes);
    Ok(sound.or_else(|_| reader.first_good(segment.name(), |copy| segment.read_remains(copy)))?)
}
