//! Gives a backup the replica's snapshots, and thins them as the replica does.

use std::collections::{HashMap, HashSet};

use kedge_reader::place;
use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_store::{FileSource, InFile, Miss, PIECES, SNAPSHOTS, if_sound};
use kedge_trust::{Code, Hash, Seqno, Sidecar};

use super::Copier;
use super::unbroken::Stretches;
use crate::identities::names_on;
use crate::{Error, Warning};

/// A snapshot whose pieces are all in the backup.
pub(super) struct Ready {
    name: String,
    file: SnapshotFile,
    pieces: Vec<PieceFile>,
}

impl Ready {
    fn read(
        name: &str,
        on: &dyn FileSource,
        pieces: &[&dyn FileSource],
    ) -> kedge_store::Result<Self> {
        let file = SnapshotFile::read(on, name)?;
        let outline = file.packing.read_outline(pieces)?;
        Ok(Self {
            name: name.to_owned(),
            pieces: file.packing.files(&outline).collect(),
            file,
        })
    }

    pub fn cut(&self) -> Seqno {
        self.file.packing.end.seqno()
    }
}

/// Whether `source` has a snapshot from `cut` on, under any name, with every piece at its length.
pub(super) fn has_snapshot_from(source: &dyn FileSource, cut: Seqno) -> Result<bool, Error> {
    let held: HashMap<_, _> = listing(source, PIECES)?.into_iter().collect();
    let is_held = |piece: &PieceFile| held.get(&piece.name()) == Some(&piece.size());
    for (name, _) in listing(source, SNAPSHOTS)?.iter().rev() {
        let read = if_sound(Ready::read(name, source, &[source]));
        let read = read.map_err(|error| Error::storage(source, error))?;
        if read.is_some_and(|it| it.cut() >= cut && it.pieces.iter().all(is_held)) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Copier<'_> {
    /// Copies the pieces that the backup lacks, newest snapshot first.
    pub(super) fn pieces(&mut self) -> Result<Vec<Ready>, Error> {
        let from = self.from;
        let mut held: HashMap<_, _> = listing(self.to, PIECES)?.into_iter().collect();
        let listed = snapshot::list(from).map_err(|error| Error::storage(from, error))?;
        let mut ready = Vec::new();
        self.warnings.clear();
        for snapshot::Listed { name, .. } in listed.into_iter().rev() {
            match self.pieces_of(&name, &mut held)? {
                Ok(snapshot) => ready.push(snapshot),
                // The node has thinned its snapshots meanwhile.
                Err(_) if from.read(&name, 0..1).is_err() => {}
                Err(error) => {
                    let message = format!("{} was left out: {error}", place(from, &name));
                    self.warnings
                        .push(Warning::new(Code::SnapshotDamaged, message));
                }
            }
        }
        Ok(ready)
    }

    /// The inner error is the replica's, and costs only this snapshot.
    fn pieces_of(
        &mut self,
        name: &str,
        held: &mut HashMap<String, u64>,
    ) -> Result<kedge_store::Result<Ready>, Error> {
        let read = Ready::read(name, self.from, &[self.from, self.to]);
        for piece in read.iter().flat_map(|ready| &ready.pieces) {
            if held.get(&piece.name()) != Some(&piece.size()) {
                match piece.read(self.from) {
                    Ok(bytes) => self.write(&piece.name(), &bytes)?,
                    Err(error) => return Ok(Err(error)),
                }
                held.insert(piece.name(), piece.size());
            }
        }
        Ok(read)
    }

    /// Writes the snapshots and their sidecars.
    pub(super) fn snapshots(&mut self, ready: &[Ready]) -> Result<(), Error> {
        for Ready { name, file, .. } in ready {
            self.write_if_new(name, &file.encode())?;
            let sidecar = snapshot::sidecar_name(name);
            let bytes = self.from.read(&sidecar, 0..Sidecar::MAX_LEN as u64 + 1);
            if let Some(bytes) = bytes
                .ok()
                .filter(|bytes| Sidecar::from_bytes(bytes).is_ok())
            {
                self.write_if_new(&sidecar, &bytes)?;
            }
        }
        Ok(())
    }

    /// Removes the snapshots other than those `ready`, unless none would be left.
    ///
    /// One that the operator has pinned in the backup, by giving it a name, stays. So does one that
    /// the replica has not thinned, since its own copy may have rotted. So does the newest of each
    /// stretch before the history is `unbroken`: nothing else gives that state, which may be a lost
    /// branch's. While one that stays is damaged, nobody knows its pieces, so none is removed.
    pub(super) fn thin_snapshots(&mut self, ready: &[Ready], unbroken: Seqno) -> Result<(), Error> {
        let kept = HashSet::<_>::from_iter(ready.iter().map(|ready| &ready.name));
        if ready.is_empty() {
            return Ok(());
        }
        let mut needed: HashSet<Hash> = (ready.iter())
            .flat_map(|ready| ready.pieces.iter().map(|piece| piece.hash))
            .collect();
        let mut unwanted = HashSet::new();
        let held = snapshot::list(self.to).map_err(|error| Error::storage(self.to, error))?;
        let unthinned = listing(self.from, SNAPSHOTS)?;
        let stretches = Stretches::of(&names_on(self.to)?);
        let mut newest = HashMap::new();
        for cut in held
            .iter()
            .map(|it| it.seqno)
            .filter(|cut| cut.next() < unbroken)
        {
            let start = Some(stretches.start_before(cut.next())).filter(|start| *start <= cut);
            newest.extend(start.map(|start| (start, cut)));
        }
        for other in held.iter().filter(|other| !kept.contains(&other.name)) {
            let is_thinned = !unthinned.iter().any(|(name, _)| *name == other.name);
            let ends_stretch = newest.values().any(|cut| *cut == other.seqno);
            if is_thinned && !ends_stretch && other.name == snapshot::name(other.seqno) {
                unwanted.extend([snapshot::sidecar_name(&other.name), other.name.clone()]);
            }
        }
        let (to, mut is_all_known) = (self.to, true);
        let names = |folder| listing(to, folder).map(|all| all.into_iter().map(|(name, _)| name));
        // A snapshot may have been given any name, such as `….snapshot.keep`.
        for name in names(SNAPSHOTS)? {
            if kept.contains(&name) || unwanted.contains(&name) || name.ends_with(".endorsements") {
                continue;
            }
            match Ready::read(&name, self.to, &[self.to]) {
                Ok(stays) => needed.extend(stays.pieces.iter().map(|piece| piece.hash)),
                // Other programs leave hidden files.
                Err(error) if error.miss() != Miss::Unread && name.contains("/.") => {}
                Err(error) if error.miss() != Miss::Unread => {
                    is_all_known = false;
                    let message = format!(
                        "no piece of any snapshot is removed while {} cannot be read as one: \
                         {error}. Put a good copy back, or remove it",
                        place(to, &name)
                    );
                    (self.warnings).push(Warning::new(Code::CopyDamaged, message));
                }
                Err(error) => return Err(Error::storage(self.to, error)),
            }
        }
        self.remove(
            SNAPSHOTS,
            names(SNAPSHOTS)?.filter(|name| unwanted.contains(name)),
        )?;
        let is_unneeded = |name: &String| {
            let hash = name[PIECES.len() + 1..].parse();
            is_all_known && hash.is_ok_and(|hash| !needed.contains(&hash))
        };
        self.remove(PIECES, names(PIECES)?.filter(is_unneeded))
    }
}

fn listing(source: &dyn FileSource, folder: &str) -> Result<Vec<(String, u64)>, Error> {
    (source.list(folder).in_file(folder)).map_err(|error| Error::storage(source, error))
}
