//! Where copies of sealed segments lie, and what has been read of them lately.
//!
//! Nothing here is verified. Shelves are asked in order and listed only when reached, so a read that
//! the node's own disk can answer never waits for the archive or a peer.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kedge_store::{Archive, Disk, Sealed, SegmentFile, SegmentIndex, SegmentName, Shelf, Stripes};
use kedge_trust::{Hash, Seqno};
use parking_lot::{Mutex, RwLock};
// The system's clock, unless a simulation has put its own in place.
use tokio::time::Instant;

use crate::Error;
use crate::catalogue::Shelved;

const SUMMARIES_KEPT: usize = 256;
const INDEXES_KEPT: usize = 32;
/// Reads of a segment that is nowhere must not keep other machines busy with listing.
const RELIST_AFTER: Duration = Duration::from_secs(1);

/// The kind of shelf that a copy is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Disk,
    Archive,
    Peer,
}

/// One copy of a sealed segment.
#[derive(Clone)]
pub(crate) struct Holding {
    pub origin: Origin,
    pub copy: Shelved,
}

impl Holding {
    fn is(&self, other: &Holding) -> bool {
        self.copy.file == other.copy.file && Arc::ptr_eq(&self.copy.shelf, &other.copy.shelf)
    }
}

pub(crate) struct Library {
    pub disk: Arc<dyn Disk>,
    pub archive: Option<Arc<Archive>>,
    /// Whether the disk may still be changed. Held while it is.
    writable: Mutex<bool>,
    /// The disk, then any archive, then the peers.
    racks: RwLock<Vec<Arc<Rack>>>,
    summaries: Recent<Sealed>,
    indexes: Recent<SegmentIndex>,
    /// Segments of which a copy failed a read.
    suspects: Mutex<HashSet<SegmentName>>,
    /// For each segment that has been checked whole, the hash of its true stripes.
    vetted: Mutex<HashMap<SegmentName, Hash>>,
}

impl Library {
    pub fn new(disk: Arc<dyn Disk>, archive: Option<Arc<Archive>>) -> Self {
        let archived = archive
            .clone()
            .map(|archive| Rack::new(Origin::Archive, archive));
        let racks = [Rack::new(Origin::Disk, disk.clone())]
            .into_iter()
            .chain(archived);
        Library {
            racks: RwLock::new(racks.collect()),
            disk,
            archive,
            writable: Mutex::new(true),
            summaries: Recent::new(SUMMARIES_KEPT),
            indexes: Recent::new(INDEXES_KEPT),
            suspects: Mutex::default(),
            vetted: Mutex::default(),
        }
    }

    /// The one way in which the custodian changes the disk.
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

    pub fn set_peers(&self, peers: Vec<Arc<dyn Shelf>>) {
        let mut racks = self.racks.write();
        racks.retain(|rack| rack.origin != Origin::Peer);
        racks.extend(peers.into_iter().map(|peer| Rack::new(Origin::Peer, peer)));
    }

    /// Tries `attempt` on each copy whose name says that it holds `seqno`, until one passes. If none
    /// does, the error is the best copy's.
    pub fn first_good<T>(
        &self,
        seqno: Seqno,
        attempt: impl FnMut(&Holding) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.first_good_in(
            &[Origin::Disk, Origin::Archive, Origin::Peer],
            seqno,
            attempt,
        )
    }

    /// [`Self::first_good`] on just these kinds of shelf, in this order.
    pub fn first_good_in<T>(
        &self,
        origins: &[Origin],
        seqno: Seqno,
        mut attempt: impl FnMut(&Holding) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let racks: Vec<_> = origins
            .iter()
            .flat_map(|origin| self.racks_of(*origin))
            .collect();
        let (mut tried, mut failure) = (Vec::<Holding>::new(), None);
        for relist in [false, true] {
            for holding in racks.iter().flat_map(|rack| rack.holding(seqno, relist)) {
                if tried.iter().any(|other| holding.is(other)) {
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
    pub fn find(&self, origin: Origin, name: SegmentName) -> Option<Holding> {
        let rack = self.racks_of(origin).pop()?;
        rack.holding(name.first(), false)
            .into_iter()
            .find(|holding| holding.copy.file.name == name)
    }

    /// Notes that the disk or the archive now has the segment `name` with this length, or has none.
    pub fn note(&self, origin: Origin, name: SegmentName, length: Option<u64>) {
        for rack in self.racks_of(origin) {
            let mut listing = rack.listing.lock();
            listing.remove(name);
            length
                .into_iter()
                .for_each(|length| listing.add(SegmentFile { name, length }));
        }
        self.forget(name);
    }

    /// Lists the disk or the archive again, unless that was only just done.
    pub fn relist(&self, origin: Origin) {
        for rack in self.racks_of(origin) {
            rack.holding(Seqno(0), true);
        }
    }

    fn racks_of(&self, origin: Origin) -> Vec<Arc<Rack>> {
        self.racks
            .read()
            .iter()
            .filter(|rack| rack.origin == origin)
            .cloned()
            .collect()
    }

    pub fn summary(&self, holding: &Holding) -> Result<Arc<Sealed>, Error> {
        self.summaries.get(holding, || holding.copy.open())
    }

    pub fn index(
        &self,
        holding: &Holding,
        read: impl FnOnce() -> Result<SegmentIndex, Error>,
    ) -> Result<Arc<SegmentIndex>, Error> {
        self.indexes.get(holding, read)
    }

    fn forget(&self, name: SegmentName) {
        self.summaries.forget(name);
        self.indexes.forget(name);
    }

    pub fn suspect(&self, name: SegmentName) {
        self.suspects.lock().insert(name);
    }

    pub fn take_suspects(&self) -> HashSet<SegmentName> {
        std::mem::take(&mut self.suspects.lock())
    }

    /// Records that `stripes` tell the truth about which banks the segment concerns.
    pub fn vet(&self, name: SegmentName, stripes: &Stripes) {
        self.vetted.lock().insert(name, hash_of(stripes));
    }

    pub fn is_vetted(&self, name: SegmentName, stripes: &Stripes) -> bool {
        let vetted = self.vetted.lock().get(&name).copied();
        vetted.is_some_and(|hash| hash == hash_of(stripes))
    }
}

fn hash_of(stripes: &Stripes) -> Hash {
    Hash::sha256(&postcard::to_stdvec(stripes).expect("stripes always encode"))
}

/// A shelf with its listing.
struct Rack {
    origin: Origin,
    shelf: Arc<dyn Shelf>,
    listing: Mutex<Listing>,
}

impl Rack {
    fn new(origin: Origin, shelf: Arc<dyn Shelf>) -> Arc<Self> {
        Arc::new(Rack {
            origin,
            shelf,
            listing: Mutex::default(),
        })
    }

    fn holding(&self, seqno: Seqno, relist: bool) -> Vec<Holding> {
        let mut listing = self.listing.lock();
        let own = self.origin == Origin::Disk;
        // New segments appear on the disk at its end, as they are sealed.
        let maybe_new = own
            && listing
                .files
                .last_key_value()
                .is_none_or(|(last, _)| *last < seqno);
        let due = |at: Instant| maybe_new || (relist && (own || at.elapsed() >= RELIST_AFTER));
        if listing.listed_at.is_none_or(due) {
            listing.refresh(&*self.shelf);
        }
        let copy = |file| Holding {
            origin: self.origin,
            copy: Shelved {
                shelf: self.shelf.clone(),
                file,
            },
        };
        listing.holding(seqno).map(copy).collect()
    }

    fn describe(&self) -> String {
        match &self.listing.lock().failure {
            Some(error) => format!(
                "{} (which could not be listed: {error})",
                self.shelf.label()
            ),
            None => self.shelf.label(),
        }
    }
}

#[derive(Default)]
struct Listing {
    /// By last seqno. Other branches' segments may end at the same one.
    files: BTreeMap<Seqno, Vec<SegmentFile>>,
    /// The most transactions in any of them, which bounds a search.
    longest: u64,
    listed_at: Option<Instant>,
    failure: Option<String>,
}

impl Listing {
    fn refresh(&mut self, shelf: &dyn Shelf) {
        match SegmentFile::list(shelf) {
            Ok(files) => {
                *self = Listing::default();
                files.into_iter().for_each(|file| self.add(file));
            }
            Err(error) => self.failure = Some(error.to_string()),
        }
        self.listed_at = Some(Instant::now());
    }

    fn add(&mut self, file: SegmentFile) {
        if let SegmentName::Sealed { first, last, .. } = file.name {
            self.longest = self.longest.max(last.0.saturating_sub(first.0));
            self.files.entry(last).or_default().push(file);
        }
    }

    fn remove(&mut self, name: SegmentName) {
        if let SegmentName::Sealed { last, .. } = name {
            self.files
                .entry(last)
                .and_modify(|files| files.retain(|file| file.name != name));
        }
    }

    fn holding(&self, seqno: Seqno) -> impl Iterator<Item = SegmentFile> {
        let near = self
            .files
            .range(seqno..=Seqno(seqno.0.saturating_add(self.longest)));
        near.flat_map(|(_, files)| files)
            .copied()
            .filter(move |file| file.name.first() <= seqno)
    }
}

/// The last few things read, most recently used last.
struct Recent<T> {
    items: Mutex<VecDeque<(Holding, Arc<T>)>>,
    capacity: usize,
}

impl<T> Recent<T> {
    fn new(capacity: usize) -> Self {
        Recent {
            items: Mutex::default(),
            capacity,
        }
    }

    fn get(
        &self,
        holding: &Holding,
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Arc<T>, Error> {
        {
            let mut items = self.items.lock();
            let place = items.iter().rposition(|(other, _)| holding.is(other));
            if let Some((holding, item)) = place.and_then(|place| items.remove(place)) {
                items.push_back((holding, item.clone()));
                return Ok(item);
            }
        }
        let item = Arc::new(read()?);
        let mut items = self.items.lock();
        if items.len() == self.capacity {
            items.pop_front();
        }
        items.push_back((holding.clone(), item.clone()));
        Ok(item)
    }

    fn forget(&self, name: SegmentName) {
        self.items
            .lock()
            .retain(|(holding, _)| holding.copy.file.name != name);
    }
}
