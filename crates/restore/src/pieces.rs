//! Loads snapshots' states, each piece from any source that has a good copy.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use kedge_books::{Delta, FullTerms, Outline, Piece, PieceId, State, Unverified};
use kedge_reader::{Spread, place};
use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_store::{Error, Fetch, FileSource, Miss};
use kedge_trust::{Code, ProvenEvidence};
use parking_lot::Mutex;

use crate::candidate::Candidate;
use crate::huge_pages::HugePages;
use crate::{Rejected, Sources, Warning};

/// A report names this many bad copies of pieces.
const FAULTS_NAMED: usize = 16;

/// Remembers the files that no source has a good copy of. Thousands of snapshots may share one, and
/// must not each be loaded to find that out.
pub(crate) struct Pieces<'a> {
    sources: &'a Sources,
    bad: HashSet<String>,
    is_first: bool,
    /// What [`Self::read_during`] read, for the [`Self::load`] that follows it.
    read_early: Option<kedge_store::Result<Unverified>>,
    /// Of the copies that were passed over.
    warnings: Mutex<Vec<Warning>>,
    /// Of the last snapshot that was read, if it may have to be copied to the first source.
    fetched: Mutex<FetchedFiles>,
    huge_pages: HugePages,
    pub relay: Option<Arc<dyn Fetch>>,
}

/// A snapshot's verified files, so that keeping it need not fetch them again.
#[derive(Default)]
pub(crate) struct FetchedFiles {
    /// They share the state's memory.
    terms: HashMap<PieceFile, Piece>,
    others: HashMap<PieceFile, Bytes>,
}

impl FetchedFiles {
    pub fn get(&self, file: &PieceFile) -> Option<Bytes> {
        (self.others.get(file).cloned()).or_else(|| self.terms.get(file)?.terms())
    }
}

enum Part {
    Piece(Piece),
    Delta(Delta),
}

impl<'a> Pieces<'a> {
    pub fn new(sources: &'a Sources) -> Self {
        Pieces {
            sources,
            bad: HashSet::new(),
            is_first: true,
            read_early: None,
            warnings: Mutex::default(),
            fetched: Mutex::default(),
            huge_pages: HugePages::default(),
            relay: None,
        }
    }

    pub fn take_fetched(&self) -> FetchedFiles {
        std::mem::take(&mut self.fetched.lock())
    }

    pub fn take_warnings(&self) -> Vec<Warning> {
        std::mem::take(&mut self.warnings.lock())
    }

    /// Runs `prove`, which makes many small reads one after another. The first snapshot nearly
    /// always passes, so its pieces are read meanwhile.
    pub fn read_during<T: Send, E: Send>(
        &mut self,
        candidate: &Candidate,
        file: &SnapshotFile,
        prove: impl FnOnce() -> Result<T, E> + Send,
    ) -> Result<T, E> {
        if !std::mem::take(&mut self.is_first) {
            return prove();
        }
        let (state, proof) = thread::scope(|scope| {
            let proof = scope.spawn(prove);
            (
                self.unverified(candidate, file),
                proof.join().expect("a proof returns"),
            )
        });
        self.read_early = Some(state).filter(|_| proof.is_ok());
        proof
    }

    /// The snapshot's state, if it is the one in `evidence`.
    pub fn load(
        &mut self,
        candidate: &Candidate,
        file: &SnapshotFile,
        evidence: &ProvenEvidence,
    ) -> Result<State, Rejected> {
        let loaded = self
            .read_early
            .take()
            .unwrap_or_else(|| self.unverified(candidate, file));
        let loaded = loaded.and_then(|state| snapshot::verify(state, &file.packing, evidence));
        if let Err(Error::Damaged { file, .. }) = &loaded {
            self.bad.insert(file.clone());
        }
        loaded.map_err(|error| candidate.failed(error))
    }

    /// The terms of the snapshot's full chunks. Nothing vouches for them.
    pub fn terms(&self, candidate: &Candidate) -> Option<FullTerms> {
        let state = self.unverified(candidate, &candidate.read().ok()?.0);
        Some(state.ok()?.full_terms())
    }

    /// How many full chunks of accounts the snapshot has at least.
    pub fn full_chunks(&self, candidate: &Candidate, file: &SnapshotFile) -> Option<u32> {
        let outline = self.outline(candidate, file).ok()?;
        let chunks = outline.pieces.iter().filter_map(|piece| match piece.id {
            PieceId::Accounts(index) => Some(index),
            _ => None,
        });
        Some(chunks.max().unwrap_or(0))
    }

    fn outline(&self, candidate: &Candidate, file: &SnapshotFile) -> kedge_store::Result<Outline> {
        let (sources, packing) = (candidate.file_sources(self.sources), &file.packing);
        self.first_good((candidate, sources), packing.outline, |source| {
            packing.read_outline(&[source])
        })
    }

    pub fn unverified(
        &self,
        candidate: &Candidate,
        file: &SnapshotFile,
    ) -> kedge_store::Result<Unverified> {
        let sources = candidate.file_sources(self.sources);
        let outline = self.outline(candidate, file)?;
        let pieces = outline
            .pieces
            .iter()
            .map(|entry| (entry.into(), Some(entry)));
        let deltas = file.packing.deltas.iter().map(|delta| (*delta, None));
        let files: Vec<(PieceFile, _)> = pieces.chain(deltas).collect();
        self.huge_pages
            .expect(files.iter().map(|(file, _)| file.size()));
        let own = 1 + sources.len() - self.sources.sources.len();
        let spread = Spread::new(sources, own, self.relay.clone());
        let home = candidate.source();
        let is_own = (self.sources.sources.first()).is_some_and(|own| own.label() == home.label());
        let may_be_kept = !is_own && !home.is_archive();
        self.take_fetched();
        let read = |at: usize, fetched: Option<Bytes>| {
            let (file, entry) = &files[at];
            let decode = |bytes: Bytes| match entry {
                Some(entry) => Ok((
                    Part::Piece(snapshot::decode_piece(entry, bytes.clone())?),
                    bytes,
                )),
                None => Ok((
                    Part::Delta(snapshot::decode_delta(file, bytes.clone())?),
                    bytes,
                )),
            };
            let in_turn = || {
                self.first_good((candidate, spread.in_turn()), *file, |source| {
                    file.decode_any(&[source], decode)
                })
            };
            let decoded = fetched.and_then(|bytes| decode(bytes).ok());
            let (part, bytes) = decoded.map_or_else(in_turn, Ok)?;
            match &part {
                _ if !may_be_kept => {}
                Part::Piece(piece) if matches!(piece.entry().id, PieceId::Accounts(_)) => {
                    self.fetched.lock().terms.insert(*file, piece.clone());
                }
                _ => drop(self.fetched.lock().others.insert(*file, bytes)),
            }
            Ok::<_, Error>(part)
        };
        // The same name may come with another length, so it is read again rather than presumed bad.
        let mut suspects = (0..files.len()).filter(|at| self.bad.contains(&files[*at].0.name()));
        suspects.try_for_each(|suspect| read(suspect, None).map(drop))?;

        let (mut pieces, mut deltas) = (Vec::new(), Vec::new());
        let wanted = Vec::from_iter(files.iter().map(|(file, _)| file.part()));
        for part in spread.read_all(&wanted, read)? {
            match part {
                Part::Piece(piece) => pieces.push(piece),
                Part::Delta(delta) => deltas.push(delta),
            }
        }
        snapshot::assemble(outline.frontier.clone(), pieces, &deltas, &file.packing)
    }

    /// If no copy is good, the error is about the one where the snapshot lies: it is damaged there
    /// only if that source answered.
    fn first_good<T>(
        &self,
        (candidate, sources): (&Candidate, Vec<Arc<dyn FileSource>>),
        file: PieceFile,
        read: impl Fn(&dyn FileSource) -> kedge_store::Result<T>,
    ) -> kedge_store::Result<T> {
        let mut failures = Vec::new();
        for source in sources {
            match read(&*source) {
                Ok(value) => {
                    failures.iter().for_each(|failure| self.warn(file, failure));
                    return Ok(value);
                }
                Err(error) if PieceFile::is_missing(&error) => {}
                Err(error) => failures.push((source, error)),
            }
        }
        let home = candidate.source().label();
        failures.retain(|(source, error)| error.miss() != Miss::Unread || source.label() == home);
        let first = (failures.into_iter().rev()).max_by_key(|(_, error)| error.miss());
        Err(first.map_or_else(|| file.missing(), |(_, error)| error))
    }

    fn warn(&self, file: PieceFile, (source, error): &(Arc<dyn FileSource>, Error)) {
        let copy = place(&**source, file.name());
        let warning = match error {
            Error::Damaged { detail, .. } => {
                Warning::new(Code::CopyDamaged, format!("{copy} is damaged: {detail}"))
            }
            _ => Warning::new(
                Code::CopyUnreadable,
                format!("{copy} could not be read: {error}"),
            ),
        };
        let mut warnings = self.warnings.lock();
        if warnings.len() < FAULTS_NAMED && !warnings.contains(&warning) {
            warnings.push(warning);
        }
    }
}
