//! Takes from the mirrors each segment of which no other source has a sound copy, of whatever identity.
//!
//! The backup is two recoveries old, and every replica is lost. A mirror still holds the payments
//! between. Or the archive's copy has rotted where the restore skips it, and the mirror will soon
//! delete the only other one.
//!
//! A mirror may lie, and a retired key proves nothing. So a segment is kept only if it lies under a
//! root that the anchor signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::Delta;
use kedge_reader::{ProvenSegment, SegmentCopy, read_all};
use kedge_store::{Cut, FileSource, Manifest, SegmentName, Tail};
use kedge_trust::{Anchor, Code, Seqno};

use super::mirror::{MOST_FILES, Mirrored};
use crate::anchored::{AnchoredLedger, Recorded};
use crate::identities::names_on;
use crate::missing::known_gaps;
use crate::replay::read_ahead;
use crate::replayed::transactions;
use crate::{Error, Options, Sources, restore};

/// So many transactions at most are checked for rot, whatever the mirrors list.
const MOST_CHECKED: u64 = 1 << 25;

/// What the sources lack before a log, and what each mirror claims to have.
#[derive(Default)]
pub struct Lacking {
    gaps: Vec<(Seqno, Seqno)>,
    listed: Vec<Vec<SegmentName>>,
}

impl Lacking {
    /// Reads all that the mirrors could replace. One that cannot be listed offers nothing.
    pub fn find(
        sources: &Sources,
        (anchor, tail): (&Anchor, &Tail),
        mirrors: &[Arc<dyn FileSource>],
    ) -> Result<Self, Error> {
        let listed = read_all(mirrors, |mirror| {
            let mut names = names_on(&**mirror).unwrap_or_default();
            names.retain(|name| (Seqno(1)..tail.head().first()).contains(&name.first()));
            names
        });
        let firsts = BTreeSet::from_iter(listed.iter().flatten().map(SegmentName::first));
        if firsts.is_empty() {
            return Ok(Self::default());
        }
        let (ledger, head) = (AnchoredLedger::open(sources, anchor, tail)?, tail.head());
        let mut gaps = known_gaps(sources, head, &[]);
        let firsts = Vec::from_iter(firsts.into_iter().rev().take(MOST_FILES));
        let rotted = rotted(&ledger, &firsts, !gaps.is_empty());
        if !rotted.is_empty() {
            gaps = known_gaps(sources, head, &rotted);
        }
        Ok(Self { gaps, listed })
    }

    pub fn is_nothing(&self) -> bool {
        self.gaps.is_empty()
    }

    /// Gives `keep` each such file that the same `mirrors` have, to add to the `sources`. Says whether
    /// there was any. `parent` is the identity before the anchor.
    pub fn fill(
        mut self,
        sources: &Sources,
        (anchor, tail, parent): (&Anchor, &Tail, Option<&Anchor>),
        mirrors: &[Arc<dyn FileSource>],
        keep: impl Fn(SegmentName, &[u8]) -> kedge_store::Result<()>,
    ) -> Result<bool, Error> {
        let mut kept = BTreeSet::new();
        let failed = |error| Error::storage(&*sources.sources[0], error);
        for (mirror, mut names) in mirrors.iter().zip(self.listed) {
            let is_in_gap = |first| self.gaps.iter().any(|gap| (gap.0..=gap.1).contains(&first));
            names.retain(|name| is_in_gap(name.first()) && !kept.contains(&name.first()));
            if names.is_empty() {
                continue;
            }
            let with_it = sources.sources.iter().chain([mirror]).cloned().collect();
            let ledger = AnchoredLedger::open(&Sources { sources: with_it }, anchor, tail)?;
            for name in names.iter().rev() {
                if let Some(bytes) = proven_copy(&ledger, mirror, *name) {
                    keep(*name, &bytes).map_err(failed)?;
                    kept.insert(name.first());
                }
            }
            for (first, last) in &mut self.gaps {
                // What is left of a gap ends where the segments that were kept begin.
                let next = kept.range(*first..).next().filter(|next| *next <= last);
                let gap = (*first, next.map_or(*last, |next| Seqno(next.index())));
                let is_logged = |it: &&Anchor| {
                    let begins_it = |name: &SegmentName| name.first() == gap.0;
                    let mut own = names
                        .iter()
                        .filter(|name| name.is_open_under(&it.fingerprint()));
                    gap.0 <= gap.1 && own.any(begins_it)
                };
                let mut signers = [anchor].into_iter().chain(parent).filter(is_logged);
                let seal = |signer| seal_log((sources, &ledger), (&**mirror, signer), gap);
                for cut in signers.find_map(seal).unwrap_or_default() {
                    keep(cut.name(), &cut.bytes()).map_err(failed)?;
                    kept.insert(cut.name().first());
                }
            }
        }
        Ok(!kept.is_empty())
    }
}

/// Those of the segments that begin at `firsts` of which the ledger has only damaged copies.
fn rotted(ledger: &AnchoredLedger, firsts: &[Seqno], has_gaps: bool) -> Vec<Seqno> {
    let AnchoredLedger { reader, top, .. } = ledger;
    let is_damage = |error: kedge_reader::Error| Error::from(error).code() == Code::LedgerDamaged;
    let (mut segments, mut rotted, mut count) = (Vec::new(), Vec::new(), 0);
    let found = read_all(firsts, |first| reader.segment(top, *first));
    for (first, segment) in firsts.iter().zip(found) {
        match segment {
            Ok(segment) if segment.first() == *first && count < MOST_CHECKED => {
                count += transactions(&segment);
                segments.push(segment);
            }
            Ok(_) => {}
            // A missing segment also hides sound ones, which are proved through it.
            Err(error) => rotted.extend((!has_gaps && is_damage(error)).then_some(*first)),
        }
    }
    let check = |segment: &ProvenSegment| {
        let file = reader.file(segment, |_, _| Ok(()));
        file.is_err_and(is_damage).then(|| segment.first())
    };
    read_ahead(reader, &Vec::from_iter(&segments), check, |checked| {
        rotted.extend(checked.flatten());
    });
    rotted
}

/// `mirror`'s sealed file `name`, if it is the ledger's own, and agrees with the evidence of its cut.
fn proven_copy(
    ledger: &AnchoredLedger,
    mirror: &Arc<dyn FileSource>,
    name: SegmentName,
) -> Option<Bytes> {
    matches!(name, SegmentName::Sealed { .. }).then_some(())?;
    let next = ledger.segments_after(Seqno(name.first().index())).next()?;
    let Recorded { segment, evidence } = next.ok().filter(|it| it.segment.name() == name)?;
    let source = mirror.clone();
    let file = segment.read_whole(&SegmentCopy { source, name }).ok()?;
    let delta = Delta::decode(file.parts.delta.clone()).ok()?.hash();
    let manifest = file.parts.manifest.as_ref().map(Manifest::hash);
    (evidence.is_none_or(|it| (it.delta, it.manifest) == (delta, manifest))).then_some(file.bytes)
}

/// The segments of a gap, sealed from the open ones that a mirror of 0.4.0 or earlier wrote.
fn seal_log(
    (sources, ledger): (&Sources, &AnchoredLedger),
    (mirror, signer): (&dyn FileSource, &Anchor),
    (first, last): (Seqno, Seqno),
) -> Option<Vec<Cut>> {
    let log = Mirrored::span(mirror, signer, (first, last))?;
    let restored = restore(sources, signer, &log, &Options::default()).ok()?;
    let mut cuts = restored.finish(&log).ok()?.cuts;
    // An epoch's last segment may end in entries that no mirror is fed.
    cuts.retain(|cut| cut.next_head().is_some() && cut.evidence.seqno <= last);
    let end = &cuts.last()?.next_head()?.start;
    let proved = ledger.reader.tree_at(&ledger.top, end.seqno()).ok()?;
    (proved.frontier() == end).then_some(cuts)
}
