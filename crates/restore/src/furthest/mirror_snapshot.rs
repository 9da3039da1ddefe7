//! The snapshot under a mirror's log that joins no other source's history.
//!
//! It is read whole and checked before that log may win. A mirror that could offer a log and then
//! withhold its snapshot would stop the recovery. From then on nobody needs the mirror.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use kedge_reader::{place, read_all};
use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_store::{FileSource, Head, Tail};
use kedge_trust::Anchor;

use crate::Error;

/// An honest mirror keeps three at most.
const MOST_TRIED: usize = 4;

/// A snapshot's verified files, in memory.
pub struct MirrorSnapshot {
    label: String,
    files: BTreeMap<String, Bytes>,
}

/// The names of `mirror`'s snapshots from which `log` may go on, oldest first, each with the place
/// of the segment after it.
pub(super) fn under(mirror: &dyn FileSource, log: &Tail) -> Vec<(String, usize)> {
    let listed = snapshot::list(mirror).unwrap_or_default().into_iter();
    let starts = || log.segments.iter().map(|it| it.head.start.seqno());
    let placed = listed.filter_map(|it| Some((it.name, starts().position(|at| at == it.seqno)?)));
    placed.take(MOST_TRIED).collect()
}

impl MirrorSnapshot {
    /// Reads the oldest sound snapshot under `log`, which then begins there.
    pub(super) fn read(
        mirror: &dyn FileSource,
        anchor: &Anchor,
        log: &mut Tail,
    ) -> Result<Self, Error> {
        let head = log.head();
        let problem = "it follows nothing that any source holds";
        let mut failure = Error::damaged(place(mirror, head.open_name()), head.first(), problem);
        for (name, next) in under(mirror, log) {
            let head = &log.segments[next].head;
            match verified_copy(mirror, anchor, &name, head) {
                Ok(copy) => {
                    log.segments.drain(..next);
                    return Ok(copy);
                }
                Err(why) => failure = Error::damaged(place(mirror, &name), head.first(), why),
            }
        }
        Err(failure)
    }

    /// The files of `disk` and these, for the machines that restore from this one.
    pub fn beside(self: Arc<Self>, disk: Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        Arc::new(Beside(self, disk))
    }
}

fn verified_copy(
    mirror: &dyn FileSource,
    anchor: &Anchor,
    name: &str,
    next: &Head,
) -> Result<MirrorSnapshot, Box<dyn std::error::Error>> {
    let file = SnapshotFile::read(mirror, name)?;
    let (proven, packing) = (file.receipt.verify(anchor, None)?, &file.packing);
    let evidence = proven.evidence().ok_or("its receipt is not for evidence")?;
    if packing.manifest_in(&evidence).map(|it| it.hash()) != evidence.manifest
        || packing.manifest.is_some() != evidence.manifest.is_some()
    {
        return Err("it lacks its manifest".into());
    }
    let outline = packing.read_outline(&[mirror])?;
    if packing.end != next.start {
        return Err("it is not the state before the mirror's log".into());
    }
    let read = |piece: &PieceFile| piece.read(mirror).map(|bytes| (piece.name(), bytes));
    let pieces = read_all(&Vec::from_iter(packing.files(&outline)), read);
    let own = Ok((file.name(), file.encode().into()));
    let files = pieces.into_iter().chain([own]).collect::<Result<_, _>>()?;
    let label = mirror.label();
    let copy = MirrorSnapshot { label, files };
    // With no delta, the hashes of the pieces lead straight to the evidence.
    if !packing.deltas.is_empty()
        || (outline.digest(), &outline.frontier) != (evidence.state, &next.start)
    {
        snapshot::load(&[&copy], packing, &evidence)?;
    }
    Ok(copy)
}

impl fmt::Debug for MirrorSnapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the snapshot of {}", self.label)
    }
}

impl FileSource for MirrorSnapshot {
    fn label(&self) -> String {
        self.label.clone()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let is_inside = |name: &str| name.rsplit_once('/').is_some_and(|(its, _)| its == folder);
        let inside = self.files.iter().filter(|(name, _)| is_inside(name));
        let sized = |(name, bytes): (&String, &Bytes)| (name.clone(), bytes.len() as u64);
        Ok(inside.map(sized).collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let end = range.end.min(bytes.len() as u64);
        Ok(bytes.slice(range.start.min(end) as usize..end as usize))
    }
}

struct Beside(Arc<MirrorSnapshot>, Arc<dyn FileSource>);

impl Beside {
    fn holder(&self, name: &str) -> &dyn FileSource {
        match self.0.files.contains_key(name) {
            true => &*self.0,
            false => &*self.1,
        }
    }
}

impl FileSource for Beside {
    fn label(&self) -> String {
        self.1.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let all = self.1.list(folder)?.into_iter().chain(self.0.list(folder)?);
        Ok(BTreeMap::from_iter(all).into_iter().collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.holder(name).read(name, range)
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.1.list_unsealed()
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.holder(name).read_end(name, count)
    }
}
