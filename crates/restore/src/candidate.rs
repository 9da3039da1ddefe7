//! One snapshot that a restore may start from, and the verdict on it.

use std::path::Path;
use std::sync::Arc;

use kedge_books::State;
use kedge_reader::{Meter, place, read_all};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{FileSource, LocalDisk, Manifest, Miss};
use kedge_trust::{
    Anchor, Code, Evidence, ProvenEvidence, ProvenLeaf, Receipt, Seqno, Sidecar, leaf,
};

use crate::anchored::AnchoredLedger;
pub(crate) use crate::pieces::Pieces;
use crate::progress::{Phase, Progress};
use crate::report::{ChainFrom, Rejected, SnapshotUsed};
use crate::{Error, Sources};

/// A snapshot file on a source, with its sidecar beside it.
#[derive(Clone)]
pub struct Candidate {
    source: Arc<dyn FileSource>,
    name: String,
    /// The cut that its name claims, unless the operator chose the file and so vouches for its name.
    named_for: Option<Seqno>,
    /// Where its pieces are looked for first.
    home: Arc<dyn FileSource>,
}

/// What may speak for a snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    /// The ledger, with the chain in any sidecar.
    Sidecar,
    /// The ledger, with its own chain.
    Ledger,
    /// The anchor's receipt, also for evidence that the log lacks or that a gap hides.
    Receipt,
}

/// Why a snapshot was not used.
pub(crate) enum Unused {
    Rejected(Rejected),
    /// Rejected for what its sidecar holds, so the ledger's own chain might yet verify it.
    BadSidecar(Rejected),
    /// The log ends before its evidence, which claims this. So it may be true or forged.
    Unrecorded(Rejected, Box<Evidence>),
    /// It is of a later cut than the tail's start, as a peer's may be.
    Ahead,
    /// The ledger after it cannot be proved, which rules out every older snapshot too.
    Ledger(Error),
}

/// A snapshot whose state is proved to be the ledger's.
pub(crate) struct Loaded {
    pub state: State,
    pub manifest: Option<Manifest>,
    pub file: SnapshotFile,
    pub used: SnapshotUsed,
}

impl Candidate {
    /// The snapshots of all sources, newest first. A source that cannot be listed has none.
    pub fn list(sources: &Sources) -> Vec<Candidate> {
        let listings = read_all(&sources.sources, |source| {
            Self::on(source).unwrap_or_default()
        });
        let mut all = listings.concat();
        all.sort_by_key(|candidate| std::cmp::Reverse(candidate.named_for));
        all
    }

    /// The snapshots on one source, oldest first.
    pub(crate) fn on(source: &Arc<dyn FileSource>) -> kedge_store::Result<Vec<Candidate>> {
        let candidate = |listed: snapshot::Listed| Candidate {
            source: source.clone(),
            name: listed.name,
            named_for: Some(listed.seqno),
            home: source.clone(),
        };
        Ok(snapshot::list(&**source)?
            .into_iter()
            .map(candidate)
            .collect())
    }

    /// The file at `path`, whose pieces may lie in a subfolder beside it.
    pub fn at(path: &Path) -> Candidate {
        let folder = path
            .parent()
            .filter(|folder| *folder != Path::new(""))
            .unwrap_or(Path::new("."));
        let source: Arc<dyn FileSource> = Arc::new(LocalDisk::new(folder));
        Candidate {
            name: path
                .file_name()
                .unwrap_or_default()
                .to_string_lossy()
                .into_owned(),
            named_for: None,
            home: Arc::new(crate::sources::SnapshotFolder(source.clone())),
            source,
        }
    }

    pub(crate) fn metered(self, meter: &Meter) -> Candidate {
        Candidate {
            source: meter.on(&self.source),
            home: meter.on(&self.home),
            ..self
        }
    }

    /// How messages name the file.
    pub fn file(&self) -> String {
        place(&*self.source, &self.name)
    }

    pub(crate) fn source(&self) -> &dyn FileSource {
        &*self.source
    }

    pub(crate) fn named_for(&self) -> Option<Seqno> {
        self.named_for
    }

    /// Whether the file has been removed since it was listed.
    pub(crate) fn is_gone(&self) -> bool {
        self.source
            .read(&self.name, 0..1)
            .is_err_and(|error| Miss::of(&error) == Miss::Absent)
    }

    /// Refuses a file that is missing, or that cannot be read. What it holds is not looked at.
    pub fn check_readable(&self) -> Result<(), Rejected> {
        match SnapshotFile::read(&*self.source, &self.name) {
            Err(error) if error.miss() != Miss::Damaged => Err(self.failed(error)),
            _ => Ok(()),
        }
    }

    /// Its name on its source.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The sources that may hold its pieces, best first.
    pub(crate) fn file_sources(&self, sources: &Sources) -> Vec<Arc<dyn FileSource>> {
        let chosen = self.named_for.is_none().then_some(&self.home);
        chosen
            .into_iter()
            .chain(&sources.sources)
            .cloned()
            .collect()
    }

    /// Verifies the snapshot with no ledger: by its receipt, `sidecar` or else the one beside it,
    /// and its pieces.
    pub fn verify(
        &self,
        anchor: &Anchor,
        sidecar: Option<kedge_trust::Result<Sidecar>>,
    ) -> Result<(Receipt, ProvenEvidence, State), Rejected> {
        let (file, _) = self.read()?;
        let proven = verify_receipt(&file.receipt, anchor, sidecar.or_else(|| self.sidecar()));
        let evidence = self.evidence(proven)?;
        let state = snapshot::load(&[&*self.home], &file.packing, &evidence)
            .map_err(|error| self.failed(error))?;
        Ok((file.receipt, evidence, state))
    }

    /// Reads the file, and the cut that its receipt claims.
    pub fn read(&self) -> Result<(SnapshotFile, Seqno), Rejected> {
        let file =
            SnapshotFile::read(&*self.source, &self.name).map_err(|error| self.failed(error))?;
        let claimed = Evidence::decode(leaf::body(file.receipt.leaf()));
        let cut = claimed.map_err(|_| self.not_for_evidence())?.seqno;
        // A name that is no number, as an operator gives to keep a snapshot, claims nothing.
        if self
            .named_for
            .is_some_and(|named| named != cut && named != Seqno(0))
        {
            return Err(self.reject(
                Code::SnapshotDamaged,
                format!("it has been renamed: its receipt is for seqno {cut}"),
            ));
        }
        Ok((file, cut))
    }

    /// Verifies the snapshot against the anchor and the ledger, and loads its state.
    pub(crate) fn load(
        &self,
        ledger: &AnchoredLedger,
        pieces: &mut Pieces,
        proof: Proof,
        progress: &Progress,
    ) -> Result<Loaded, Unused> {
        let (file, cut) = self.read()?;
        let beside = (proof == Proof::Sidecar)
            .then(|| self.sidecar())
            .flatten()
            .and_then(Result::ok);
        let chain_from = if beside.is_some() {
            ChainFrom::Sidecar
        } else {
            ChainFrom::Ledger
        };
        let proven = match file.receipt.verify(&ledger.anchor, beside.as_ref()) {
            Err(error) if error.wants_collection() => None,
            Err(error @ kedge_trust::Error::ReceiptInvalid(_)) => {
                return Err(self.reject(error.code(), error).into());
            }
            Err(error) => return Err(Unused::BadSidecar(self.reject(error.code(), error))),
            Ok(proven) => Some(proven),
        };
        if cut > ledger.top.seqno() {
            return Err(self.ahead(proven.is_some(), cut, ledger));
        }
        let is_anchors = file.receipt.signer() == ledger.anchor.key();
        let mut links = beside.iter().flat_map(|it| &it.links);
        // A stolen key endorses a parent of its thief's own.
        if proven.is_some() && !is_anchors && !links.any(|it| Some(it) == ledger.link()) {
            let problem = "its chain does not end with this ledger's endorsement";
            return Err(Unused::BadSidecar(self.reject(Code::ChainForged, problem)));
        }
        progress.begin(Phase::LoadingSnapshot, 0);
        let (evidence, chain_from) = match proven {
            Some(proven) => (self.evidence(Ok(proven))?, chain_from),
            None => {
                let collect = || self.collect(ledger, &file.receipt);
                (
                    pieces.read_during(self, &file, collect)?.1,
                    ChainFrom::Ledger,
                )
            }
        };
        let (at, end) = (evidence.recorded_at(), ledger.tail.last_seqno());
        if at > end && proof != Proof::Receipt {
            let problem = format!("its evidence is at seqno {at}, and the log ends at seqno {end}");
            let rejected = self.reject(Code::NotEndorsed, problem);
            return Err(Unused::Unrecorded(rejected, Box::new(*evidence)));
        }
        let state = pieces.load(self, &file, &evidence)?;
        // What the chain endorses is in this ledger. The anchor itself may have signed two logs.
        let is_own = is_anchors || cut == ledger.top.seqno();
        let at_cut = is_own.then(|| ledger.reader.tree_at(&ledger.top, cut).ok());
        // A gap may hide the cut. The digest that the state must lead to shows the same.
        if at_cut
            .flatten()
            .is_some_and(|tree| tree.frontier() != state.frontier())
        {
            return Err(self
                .reject(
                    Code::NotEndorsed,
                    format!("this ledger has no such cut at seqno {cut}"),
                )
                .into());
        }
        if is_anchors {
            self.check_backing(ledger, &evidence, &state, proof)?;
        }
        let epoch = file.receipt.epoch();
        let chain_links = ledger.epoch.0.saturating_sub(epoch.0);
        let used = SnapshotUsed {
            file: self.file(),
            seqno: cut,
            epoch,
            chain_links,
            chain_from,
        };
        let manifest = file.packing.manifest_in(&evidence);
        if manifest.is_none() && evidence.manifest.is_some() {
            return Err(self
                .reject(Code::SnapshotDamaged, "it lacks its manifest")
                .into());
        }
        Ok(Loaded {
            state,
            manifest,
            file,
            used,
        })
    }

    /// Refuses `evidence` for which only the anchor's signature speaks.
    fn check_backing(
        &self,
        ledger: &AnchoredLedger,
        evidence: &ProvenEvidence,
        state: &State,
        proof: Proof,
    ) -> Result<(), Unused> {
        let (at, end) = (evidence.recorded_at(), ledger.tail.last_seqno());
        let fault = || -> Result<_, Error> {
            Ok(if at > end {
                None
            } else if !ledger.records(evidence)? {
                Some(format!("this ledger has no such evidence at seqno {at}"))
            } else if !ledger.counts(evidence, state.directory())? {
                Some(format!(
                    "most keepers have not signed its evidence at seqno {at}"
                ))
            } else {
                None
            })
        };
        let leads_on = || matches!(ledger.newest_proven_cut(evidence.seqno), Ok(Some(_)));
        match fault() {
            Ok(None) => Ok(()),
            Ok(Some(problem)) => Err(self.reject(Code::NotEndorsed, problem).into()),
            // A gap hides the evidence. The digest that the state must lead to shows the same.
            Err(_) if proof == Proof::Receipt || leads_on() => Ok(()),
            Err(hidden) => Err(Unused::Ledger(hidden)),
        }
    }

    /// Proves the receipt with the chain that the ledger itself holds, and gives that as a sidecar.
    pub(crate) fn collect(
        &self,
        ledger: &AnchoredLedger,
        receipt: &Receipt,
    ) -> Result<(Sidecar, ProvenEvidence), Unused> {
        let sidecar = ledger.sidecar(receipt.seqno(), receipt.leaf());
        let sidecar = sidecar.map_err(Unused::Ledger)?.ok_or_else(|| {
            let (seqno, anchor) = (receipt.seqno(), ledger.anchor.fingerprint());
            self.reject(
                Code::NotEndorsed,
                format!(
                    "the ledger of identity {anchor} does not endorse its evidence at seqno {seqno}"
                ),
            )
        })?;
        let evidence = self.evidence(receipt.verify_with_chain(&ledger.chain, &sidecar.path))?;
        Ok((sidecar, evidence))
    }

    fn ahead(&self, verifies: bool, cut: Seqno, ledger: &AnchoredLedger) -> Unused {
        if verifies && self.named_for.is_some() {
            return Unused::Ahead;
        }
        let top = ledger.top.seqno();
        self.reject(
            Code::NotEndorsed,
            format!("it is of seqno {cut}, and the sealed ledger ends at seqno {top}"),
        )
        .into()
    }

    /// The sidecar beside the snapshot, if one can be read at all.
    pub fn sidecar(&self) -> Option<kedge_trust::Result<Sidecar>> {
        let bytes = self.source.read(
            &snapshot::sidecar_name(&self.name),
            0..Sidecar::MAX_LEN as u64 + 1,
        );
        Some(Sidecar::from_bytes(&bytes.ok()?))
    }

    fn evidence(
        &self,
        proven: kedge_trust::Result<ProvenLeaf>,
    ) -> Result<ProvenEvidence, Rejected> {
        let leaf = proven.map_err(|error| self.reject(error.code(), error))?;
        leaf.evidence().ok_or_else(|| self.not_for_evidence())
    }

    fn not_for_evidence(&self) -> Rejected {
        self.reject(
            Code::ReceiptInvalid,
            "its receipt is not for an evidence record",
        )
    }

    /// Passes over the snapshot, because one of its files failed a read.
    pub(crate) fn failed(&self, error: kedge_store::Error) -> Rejected {
        match error.miss() {
            Miss::Unread => self.reject(Code::CopyUnreadable, error),
            Miss::Absent | Miss::Damaged => self.reject(Code::SnapshotDamaged, error),
        }
    }

    pub(crate) fn reject(&self, code: Code, message: impl ToString) -> Rejected {
        Rejected {
            file: self.file(),
            code,
            message: message.to_string(),
        }
    }
}

/// Verifies a receipt with whatever came of reading its sidecar. A damaged sidecar is blamed only
/// if the receipt needs one.
pub fn verify_receipt(
    receipt: &Receipt,
    anchor: &Anchor,
    sidecar: Option<kedge_trust::Result<Sidecar>>,
) -> kedge_trust::Result<ProvenLeaf> {
    match sidecar.transpose() {
        Ok(sidecar) => receipt.verify(anchor, sidecar.as_ref()),
        Err(damage) => receipt.verify(anchor, None).map_err(|error| {
            if error.wants_collection() {
                damage
            } else {
                error
            }
        }),
    }
}

impl From<Rejected> for Unused {
    fn from(rejected: Rejected) -> Self {
        Unused::Rejected(rejected)
    }
}
