//! Reads a segment's manifest, and the extents of the state that it names.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::Slice;
use kedge_store::{Extent, Fetch, Fetched, FilePart, FileSource, Manifest};
use kedge_trust::{Evidence, Link};

use crate::description::Derived;
use crate::{Error, ProvenSegment, Reader, SegmentCopy, Spread, Tree, read_all};

impl Reader {
    /// The segment's manifest, if some copy has the one that `evidence` names.
    pub fn manifest(
        &self,
        segment: &ProvenSegment,
        evidence: &Evidence,
    ) -> Result<Manifest, Error> {
        self.manifest_where(segment, |manifest| manifest.is_in(evidence))
    }

    /// The segment's slice, if some copy has the one that `evidence` fixes.
    pub fn slice(&self, segment: &ProvenSegment, evidence: &Evidence) -> Result<Slice, Error> {
        let manifest = self.manifest(segment, evidence)?;
        self.first_good(segment.name(), |copy| {
            self.with_summary(segment, copy, |sealed| {
                sealed.slice(&*copy.source, &manifest)
            })
        })
    }

    fn manifest_where(
        &self,
        segment: &ProvenSegment,
        is_right: impl Fn(&Manifest) -> bool,
    ) -> Result<Manifest, Error> {
        self.first_good(segment.name(), |copy| {
            let found =
                self.with_summary(segment, copy, |sealed| sealed.manifest(&*copy.source))?;
            let problem = "its manifest is not the one in the evidence";
            (found.filter(&is_right)).ok_or_else(|| copy.damaged(segment.first(), problem))
        })
    }

    /// Best first.
    pub fn sources(&self) -> impl Iterator<Item = &Arc<dyn FileSource>> {
        self.sources.iter().map(|source| &source.files)
    }

    /// Gives `take` what each of `extents` holds, from a copy that agrees with the manifest that names
    /// it. They come from all sources at once, or through `relay`. It stops if `take` fails.
    pub fn extents<E: Send>(
        &self,
        extents: &[&Extent],
        relay: Option<Arc<dyn Fetch>>,
        take: impl Fn(&Extent, Result<Fetched, Error>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let spread = Spread::new(self.sources().cloned().collect(), 1, relay);
        let parts = Vec::from_iter(extents.iter().map(|extent| FilePart {
            name: extent.name.to_string(),
            range: extent.bytes.clone(),
        }));
        let read = |at: usize, bytes: Option<Bytes>| {
            let fetched = bytes.and_then(|bytes| extents[at].decode(bytes).ok());
            let fetched = fetched.inspect(|_| self.note_all_as_servers());
            let in_turn = || self.extent(extents[at], spread.in_turn());
            take(extents[at], fetched.map_or_else(in_turn, Ok))
        };
        spread.read_all(&parts, read).map(drop)
    }

    fn extent(&self, extent: &Extent, sources: Vec<Arc<dyn FileSource>>) -> Result<Fetched, Error> {
        let name = extent.name;
        let copies = (sources.into_iter()).map(|source| SegmentCopy { source, name });
        self.first_good_by(name, copies, Derived::Stored, |copy, _| {
            let bytes = copy.read(extent.bytes.clone())?;
            // In the pool, since each thread that allocates touches megabytes of new heap.
            rayon::scope(|_| extent.decode(bytes)).map_err(|error| copy.failed(error))
        })
    }

    /// The links that the state held at the end of `tree`. Nothing vouches for them.
    pub(crate) fn stored_links(&self, tree: &Tree) -> Option<Vec<Link>> {
        let segment = self.last_segment(tree).ok()?;
        if segment.head().format == kedge_trust::Format::V1 {
            return None;
        }
        let extents = self
            .manifest_where(&segment, |_| true)
            .ok()?
            .links_extents();
        let read = read_all(&extents, |extent| {
            self.extent(extent, self.sources().cloned().collect())
        });
        Some(read.iter().flatten().flat_map(Fetched::links).collect())
    }
}
