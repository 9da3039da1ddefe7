//! Seals what a mirror has logged, where no source has a sound copy of those segments.
//!
//! The backup is older than the last recovery, and every replica is lost. A mirror still holds the
//! payments between, but what a recovery restores and seals is one epoch's log. Or the archive's
//! copy has rotted where the restore skips it, and the mirror will soon delete the only other one.
//!
//! A retired key proves nothing. A segment is kept only if it leads to a root that the anchor signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use kedge_ledger::{ProvenSegment, read_all};
use kedge_store::{Cut, FileSource, Tail};
use kedge_trust::{Anchor, Code, Seqno};

use super::mirror::{MOST_FILES, Mirrored};
use crate::anchored::AnchoredLedger;
use crate::identities::open_names;
use crate::missing::known_gaps;
use crate::replay::read_ahead;
use crate::replayed::transactions;
use crate::{Error, Options, Sources, restore};

/// More than fit in a mirror's log, whatever it lists.
const MOST_CHECKED: u64 = 1 << 25;

/// The first seqno of each segment before `tail` that one of `mirrors` has logged, and of which the
/// `sources` have only damaged copies. It reads all that the mirrors could replace.
pub fn rotted_segments(
    sources: &Sources,
    (anchor, tail): (&Anchor, &Tail),
    mirrors: &[Arc<dyn FileSource>],
) -> Result<Vec<Seqno>, Error> {
    let names = read_all(mirrors, |mirror| open_names(&**mirror).unwrap_or_default()).concat();
    let sealed = Seqno(1)..tail.head().first();
    let firsts = names.iter().map(|it| it.first());
    let firsts = BTreeSet::from_iter(firsts.filter(|first| sealed.contains(first)));
    let firsts = Vec::from_iter(firsts.into_iter().rev().take(MOST_FILES));
    if firsts.is_empty() {
        return Ok(firsts);
    }
    let AnchoredLedger { reader, top, .. } = &AnchoredLedger::open(sources, anchor, tail)?;
    let is_damage = |error: kedge_ledger::Error| Error::from(error).code() == Code::LedgerDamaged;
    let (mut segments, mut rotted, mut count) = (Vec::new(), Vec::new(), 0);
    let found = read_all(&firsts, |first| reader.segment(top, *first));
    for (first, segment) in firsts.into_iter().zip(found) {
        match segment {
            Ok(segment) if segment.first() == first && count < MOST_CHECKED => {
                count += transactions(&segment);
                segments.push(segment);
            }
            Ok(_) => {}
            Err(error) => rotted.extend(is_damage(error).then_some(first)),
        }
    }
    // A missing segment also hides sound ones, which are proved through it.
    if !rotted.is_empty() && !known_gaps(sources, tail.head(), &[]).is_empty() {
        rotted.clear();
    }
    let check = |segment: &ProvenSegment| {
        let file = reader.file(segment, |_, _| Ok(()));
        file.is_err_and(is_damage).then(|| segment.first())
    };
    read_ahead(reader, &Vec::from_iter(&segments), check, |checked| {
        rotted.extend(checked.flatten());
    });
    Ok(rotted)
}

/// Gives `keep` the segments of each gap before `tail` that one of `mirrors` logged whole under `parent`,
/// and the `rotted` ones under the anchor too, to add to the `sources`. Says whether there was any.
pub fn seal_logged(
    sources: &Sources,
    (anchor, tail): (&Anchor, &Tail),
    (parent, rotted): (Option<&Anchor>, &[Seqno]),
    mirrors: impl Iterator<Item = Arc<dyn FileSource>>,
    keep: impl Fn(&Cut) -> kedge_store::Result<()>,
) -> Result<bool, Error> {
    let ledger = AnchoredLedger::open(sources, anchor, tail)?;
    let mut gaps = known_gaps(sources, tail.head(), rotted);
    let count = gaps.len();
    let seal = |mirror: &dyn FileSource, signer: &Anchor, (first, last): (Seqno, Seqno)| {
        let log = Mirrored::span(mirror, signer, (first, last))?;
        let restored = restore(sources, signer, &log, &Options::default()).ok()?;
        let mut cuts = restored.finish(&log).ok()?.cuts;
        // An epoch's last segment may end in entries that no mirror is fed.
        cuts.retain(|cut| cut.next_head().is_some() && cut.evidence.seqno <= last);
        let next = ledger.reader.segment(&ledger.top, last.next()).ok();
        let start = next
            .as_ref()
            .map_or(&tail.head().start, |it| it.start().frontier());
        (cuts.last()?.next_head()?.start == *start).then_some(cuts)
    };
    for mirror in mirrors {
        let mut left = Vec::new();
        for gap in gaps {
            // The search itself bridges what is missing of the anchor's own epoch.
            let has_rot = rotted.iter().any(|it| (gap.0..=gap.1).contains(it));
            let mut signers = has_rot.then_some(anchor).into_iter().chain(parent);
            let Some(cuts) = signers.find_map(|signer| seal(&*mirror, signer, gap)) else {
                left.push(gap);
                continue;
            };
            (cuts.iter().try_for_each(&keep))
                .map_err(|error| Error::storage(&*sources.sources[0], error))?;
        }
        gaps = left;
        if gaps.is_empty() {
            break;
        }
    }
    Ok(gaps.len() < count)
}
