//! Chooses among the versions of a sealed segment.
//!
//! Its name fixes its transactions. Its head, ids, slice and delta are fixed only by the evidence that the
//! ledger records later, which cannot be proved until some version of each segment is back.

use std::collections::HashMap;

use kedge_books::{Block, Delta};
use kedge_reader::{SegmentCopy, WholeFile};
use kedge_store::bounds::{longest_length, usual_length};
use kedge_store::{
    Changed, Entry, FileSource, InFile, Manifest, Result, Sealed, SegmentName, Version, if_sound,
};
use kedge_trust::{Evidence, Hash, Seqno, leaf, merkle};

use super::{Choice, Whose};
use crate::anchored::AnchoredLedger;

/// The versions of one segment whose transactions are those of its name, oldest first.
pub(super) struct Versions<'a> {
    pub name: SegmentName,
    all: Vec<Judged<'a>>,
    /// The digest of the one that a plain read gives.
    current: Option<Hash>,
}

struct Judged<'a> {
    version: &'a Version,
    digest: Hash,
    /// The hashes of its manifest and its delta, if all of it agrees with itself.
    derived: Option<(Option<Hash>, Hash)>,
}

impl<'a> Versions<'a> {
    /// `None` if `file` is no sealed segment.
    pub fn read(file: &'a Changed, whose: Whose) -> Result<Option<Self>> {
        let Some(name @ SegmentName::Sealed { first, last, .. }) = SegmentName::parse(&file.name)
        else {
            return Ok(None);
        };
        let (count, mut all) = (last.0.saturating_sub(first.0), Vec::new());
        for version in file.versions.iter().rev() {
            let most = match if_sound(Sealed::open_end(version, &file.name))? {
                Some(_) => longest_length(count),
                None => usual_length(count),
            };
            let Some(bytes) = if_sound(version.read(&file.name, 0..most).in_file(&file.name))?
            else {
                continue;
            };
            let whole = WholeFile::by_itself(name, bytes.clone());
            let derived = whole.and_then(|it| derived_parts(&it, whose));
            let copy = SegmentCopy::in_memory(version.label(), name, bytes.clone());
            if derived.is_some() || (copy.entries_by_itself()).is_ok_and(|it| whose.owns(&it.0)) {
                all.push(Judged {
                    version,
                    digest: Hash::sha256(&bytes),
                    derived,
                });
            }
        }
        let current = all.iter().find(|it| it.version.is_current());
        let current = current.map(|it| it.digest);
        Ok(Some(Self { name, all, current }))
    }

    /// A version that is better than the current one by what each shows of itself. From then on that
    /// counts as current.
    pub fn take_better(&mut self) -> Option<&'a Version> {
        let is_current = |it: &&Judged| Some(it.digest) == self.current;
        let own = self.all.iter().find(is_current);
        let best = (self.oldest_whole().or(self.all.first()))
            .filter(|best| own.is_none_or(|own| own.derived.is_none() && best.derived.is_some()))?;
        let version = best.version;
        self.current = Some(best.digest);
        Some(version)
    }

    fn oldest_whole(&self) -> Option<&Judged<'a>> {
        self.all.iter().find(|it| it.derived.is_some())
    }

    /// The version that `evidence` names. Nothing tells the others apart, and an attack comes after
    /// the upload, so of equals it is the oldest.
    pub fn choose(&self, evidence: Option<&Evidence>) -> Choice<'a> {
        let recorded = evidence.map(|it| (it.manifest, it.delta));
        let is_right =
            |it: &&Judged| it.derived.is_some() && recorded.is_none_or(|_| it.derived == recorded);
        let sound = self.all.iter().find(is_right);
        let best = sound.or(self.oldest_whole());
        Choice {
            hidden: (best.filter(|it| Some(it.digest) != self.current)).map(|it| it.version),
            is_verified: sound.is_some(),
        }
    }
}

fn derived_parts(file: &WholeFile, whose: Whose) -> Option<(Option<Hash>, Hash)> {
    let head = file.sealed.head();
    (whose.owns(head) && summarises_its_entries(file)).then_some(())?;
    file.check_entries(whose.terms(head), || ()).ok()?;
    let delta = Delta::decode(file.parts.delta.clone()).ok()?;
    Some((
        file.parts.manifest.as_ref().map(Manifest::hash),
        delta.hash(),
    ))
}

/// A summary that leaves out a record would hide the evidence for an earlier segment.
fn summarises_its_entries(WholeFile { sealed, parts, .. }: &WholeFile) -> bool {
    let (summary, blocks) = (sealed.summary(), || {
        parts.entries.iter().filter_map(Entry::block)
    });
    let is_evidence = |record: &&[u8]| leaf::kind(record) == Some(leaf::Kind::Evidence);
    let mut seqnos = Vec::from_iter(summary.evidence.iter().filter_map(|it| {
        let (seqno, hash) = (leaf::seqno(&it.leaf)?, merkle::leaf_hash(&it.leaf));
        (is_evidence(&&it.leaf[..]) && it.proof.verify(&summary.range, seqno.index(), &hash))
            .then_some(seqno)
    }));
    seqnos.sort_unstable();
    seqnos.dedup();
    seqnos.len()
        == blocks()
            .flat_map(Block::records)
            .filter(is_evidence)
            .count()
        && blocks().next_back().map(|it| &it.signature) == Some(&summary.signature)
}

/// What `ledger` records of each of `names`, which are in order, as far as it can be read.
pub(super) fn evidence_for(
    ledger: &AnchoredLedger,
    names: impl Iterator<Item = SegmentName>,
) -> HashMap<SegmentName, Evidence> {
    let (mut found, mut reached) = (HashMap::new(), Seqno(0));
    for first in names.map(|it| it.first()) {
        if first <= reached || first > ledger.top.seqno() {
            continue;
        }
        for next in (ledger.segments_after(Seqno(first.0 - 1))).map_while(|it| it.ok()) {
            reached = next.segment.last();
            found.extend(next.evidence.map(|it| (next.segment.name(), *it)));
        }
    }
    found
}
