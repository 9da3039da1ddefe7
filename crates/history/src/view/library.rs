//! Where copies of sealed segments lie, and what has been read of them lately.
//!
//! Nothing here is verified. Sources are asked in order and listed only when reached, so a read that
//! the node's own disk can answer never waits for the archive or a peer.

use std::collections::HashSet;
use std::sync::Arc;

use kedge_store::{Archive, Disk, FileSource, Sealed, SegmentIndex, SegmentName};
use kedge_trust::Seqno;
use parking_lot::{Mutex, RwLock};

use super::rack::{Rack, SourceKind, Stocked};
use super::recent::Recent;
use super::vetted::Vetted;
use crate::Error;

const SUMMARIES_KEPT: usize = 256;
const INDEXES_KEPT: usize = 32;

pub(crate) struct Library {
    pub disk: Arc<dyn Disk>,
    pub archive: Option<Arc<Archive>>,
    /// Whether the disk may still be changed. Held while it is.
    writable: Mutex<bool>,
    /// The disk, then any archive, then the peers.
    racks: RwLock<Vec<Arc<Rack>>>,
    summaries: Recent<Sealed>,
    indexes: Recent<SegmentIndex>,
    pub vetted: Vetted,
}

impl Library {
    pub fn new(disk: Arc<dyn Disk>, archive: Option<Arc<Archive>>, vetted: Vetted) -> Self {
        let archived = archive
            .clone()
            .map(|archive| Rack::new(SourceKind::Archive, archive));
        let racks = [Rack::new(SourceKind::Disk, disk.clone())]
            .into_iter()
            .chain(archived);
        Library {
            racks: RwLock::new(racks.collect()),
            disk,
            archive,
            writable: Mutex::new(true),
            summaries: Recent::new(SUMMARIES_KEPT),
            indexes: Recent::new(INDEXES_KEPT),
            vetted,
        }
    }

    /// The one way in which maintenance changes the disk.
    pub fn change_disk(
        &self,
        change: impl FnOnce(&dyn Disk) -> kedge_store::Result<()>,
    ) -> Result<(), Error> {
        let writable = self.writable.lock();
        if !*writable {
            return Err(Error::Cancelled);
        }
        change(&*self.disk).map_err(|error| Error::storage(&*self.disk, error))
    }

    pub fn release_disk(&self) {
        *self.writable.lock() = false;
    }

    pub fn set_peers(&self, peers: Vec<Arc<dyn FileSource>>) {
        let mut racks = self.racks.write();
        racks.retain(|rack| rack.origin != SourceKind::Peer);
        racks.extend(
            peers
                .into_iter()
                .map(|peer| Rack::new(SourceKind::Peer, peer)),
        );
    }

    /// Tries `attempt` on each copy whose name says that it holds `seqno`, until one passes. If none
    /// does, the error is the best copy's.
    pub fn first_good<T>(
        &self,
        seqno: Seqno,
        attempt: impl FnMut(&Stocked) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good_in(
            &[SourceKind::Disk, SourceKind::Archive, SourceKind::Peer],
            seqno,
            attempt,
        )
    }

    /// [`Self::first_good`] on just these kinds of source, in this order.
    pub fn first_good_in<T>(
        &self,
        origins: &[SourceKind],
        seqno: Seqno,
        mut attempt: impl FnMut(&Stocked) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let racks: Vec<_> = origins
            .iter()
            .flat_map(|origin| self.racks_of(*origin))
            .collect();
        let (mut tried, mut failure) = (Vec::<Stocked>::new(), None);
        for relist in [false, true] {
            for holding in racks.iter().flat_map(|rack| rack.holding(seqno, relist)) {
                if tried.iter().any(|other| holding.copy.is(&other.copy)) {
                    continue;
                }
                match attempt(&holding) {
                    Ok(value) => return Ok(value),
                    Err(error) => failure = failure.or(Some(error)),
                }
                self.forget(holding.copy.file.name);
                tried.push(holding);
            }
        }
        Err(failure.unwrap_or_else(|| Error::NotHeld {
            seqno,
            places: racks
                .iter()
                .map(|rack| rack.describe())
                .collect::<Vec<_>>()
                .join(" or "),
        }))
    }

    /// The copy of the segment `name` on the disk or in the archive, as last listed or noted.
    pub fn find(&self, origin: SourceKind, name: SegmentName) -> Option<Stocked> {
        let rack = self.racks_of(origin).pop()?;
        rack.holding(name.first(), false)
            .into_iter()
            .find(|holding| holding.copy.file.name == name)
    }

    /// Notes that the disk or the archive now has the segment `name` with this length, or has none.
    pub fn note(&self, origin: SourceKind, name: SegmentName, length: Option<u64>) {
        for rack in self.racks_of(origin) {
            rack.note(name, length);
        }
        self.forget(name);
    }

    /// Lists the disk or the archive again, unless that was only just done.
    pub fn relist(&self, origin: SourceKind) {
        for rack in self.racks_of(origin) {
            rack.holding(Seqno(0), true);
        }
    }

    fn racks_of(&self, origin: SourceKind) -> Vec<Arc<Rack>> {
        self.racks
            .read()
            .iter()
            .filter(|rack| rack.origin == origin)
            .cloned()
            .collect()
    }

    pub fn summary(&self, holding: &Stocked) -> Result<Arc<Sealed>, Error> {
        self.summaries.get(holding, || holding.copy.open())
    }

    pub fn index(
        &self,
        holding: &Stocked,
        read: impl FnOnce() -> Result<SegmentIndex, Error>,
    ) -> Result<Arc<SegmentIndex>, Error> {
        self.indexes.get(holding, read)
    }

    fn forget(&self, name: SegmentName) {
        self.summaries.forget(name);
        self.indexes.forget(name);
    }

    pub fn suspect(&self, name: SegmentName) {
        self.vetted.doubt(name);
    }

    pub fn take_suspects(&self) -> HashSet<SegmentName> {
        self.vetted.take_doubted()
    }
}
