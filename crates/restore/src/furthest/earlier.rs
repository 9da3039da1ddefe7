//! Seals what a mirror logged under the identity before the anchor, where no source has those segments.
//!
//! The backup is older than the last recovery, and every replica is lost. A mirror still holds the
//! payments between, but what a recovery restores and seals is one epoch's log.
//!
//! The retired key proves nothing. A segment is kept only if it leads to a root that the anchor signed.

use std::sync::Arc;

use kedge_store::{Cut, FileSource, Tail};
use kedge_trust::{Anchor, Seqno};

use super::mirror::Mirrored;
use crate::anchored::AnchoredLedger;
use crate::missing::known_gaps;
use crate::{Error, Options, Sources, restore};

/// Gives `keep` the segments of each gap before `tail` that one of `mirrors` logged whole under `parent`,
/// to add to the `sources`. Says whether there was one.
pub fn seal_earlier(
    sources: &Sources,
    (anchor, tail): (&Anchor, &Tail),
    parent: &Anchor,
    mirrors: impl Iterator<Item = Arc<dyn FileSource>>,
    keep: impl Fn(&Cut) -> kedge_store::Result<()>,
) -> Result<bool, Error> {
    let ledger = AnchoredLedger::open(sources, anchor, tail)?;
    let mut gaps = known_gaps(sources, tail.head(), None);
    let count = gaps.len();
    let seal = |mirror: &dyn FileSource, (first, last): (Seqno, Seqno)| {
        let log = Mirrored::span(mirror, parent, (first, last))?;
        let restored = restore(sources, parent, &log, &Options::default()).ok()?;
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
            let Some(cuts) = seal(&*mirror, gap) else {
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
