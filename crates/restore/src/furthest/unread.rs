//! A source that could not be read is not an empty source.
//!
//! The archive's mount is missing, and its folder lists nothing. The search ends at a stale disk,
//! and the operator accepts the loss of all that follows. The archive held every payment of it.

use std::sync::Arc;

use kedge_reader::{Meter, Reader};
use kedge_store::{
    FileSource, Head, LEDGER, Marker, Miss, Moved, SegmentName, UNSEALED, read_note,
};
use kedge_trust::{Anchor, Code, Format, LedgerId};
use serde::{Deserialize, Serialize};

use crate::hidden::{Probe, probe};
use crate::{Error, Sources, Warning};

/// How many of an unmarked archive's first segments may be damaged before it is not recognised.
const TRIED_SEGMENTS: usize = 16;

/// A source that may hold more than was found on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    pub place: String,
    pub is_archive: bool,
    /// What follows the source's name in a sentence.
    pub problem: String,
    /// It answered and has files, and lacks only its marker, as an archive of 0.1.0 does.
    is_only_unmarked: bool,
}

/// Sources whose every failure is noted, however the search then deals with it.
pub(super) struct Watched {
    pub sources: Sources,
    /// For each source, with its marker as it was before the search.
    watches: Vec<(Meter, Option<Marker>)>,
}

impl Watched {
    pub fn new(sources: &Sources) -> Self {
        let watch = |source| {
            let meter = Meter::default();
            let source = meter.on(source);
            let marker = marker_of(&source);
            (source, (meter, marker))
        };
        let (sources, watches) = sources.sources.iter().map(watch).unzip();
        Watched {
            sources: Sources { sources },
            watches,
        }
    }

    /// [`Self::unread`] for a search, from which a bucket must also hide nothing under later versions.
    pub fn unsearched(
        &self,
        anchor: &Anchor,
        ledger: Option<LedgerId>,
        warnings: &mut Vec<Warning>,
    ) -> Vec<Unread> {
        let mut unread = self.unread(ledger);
        for (source, (meter, _)) in self.sources.sources.iter().zip(&self.watches) {
            let bucket = source.as_bucket().filter(|_| meter.failure().is_none());
            match bucket.map(|bucket| probe(bucket, anchor)) {
                Some(Probe::Problem(problem)) => {
                    let place = source.label();
                    unread.retain(|other| other.place != place);
                    unread.push(Unread {
                        place,
                        is_archive: true,
                        problem,
                        is_only_unmarked: false,
                    });
                }
                Some(Probe::Doubt(warning)) => warnings.push(warning),
                Some(Probe::NothingHidden) | None => {}
            }
        }
        unread
    }

    /// Whether `unread` is an archive that release 0.1.0 has filled with the ledger that ends after
    /// `head`. Only an open replica of a later release marks one, and its first block ends format 1.
    pub fn predates_markers(&self, unread: &Unread, head: &Head) -> bool {
        let holds_ledger = |source: &Arc<dyn FileSource>| {
            let reader = Reader::new(vec![source.clone()]);
            let names = source
                .list_after(LEDGER, "", TRIED_SEGMENTS)
                .unwrap_or_default();
            (names.iter().filter_map(|name| SegmentName::parse(name)))
                .any(|name| reader.head(name).is_ok_and(|it| it.ledger == head.ledger))
        };
        let mut named = self
            .sources
            .sources
            .iter()
            .filter(|it| it.label() == unread.place);
        unread.is_only_unmarked && head.format == Format::V1 && named.any(holds_ledger)
    }

    /// An archive must bear the marker of `ledger` both before and after the search.
    fn unread(&self, ledger: Option<LedgerId>) -> Vec<Unread> {
        let judge =
            |(source, (meter, before)): (&Arc<dyn FileSource>, &(Meter, Option<Marker>))| {
                let marker = before.and_then(|_| marker_of(source));
                let has_files =
                    |folder| (source.list_after(folder, "", 1)).is_ok_and(|it| !it.is_empty());
                let failure =
                    (meter.failure().map(String::from)).or_else(|| source.as_bucket()?.unheard());
                let (problem, is_only_unmarked) = match (failure, marker) {
                    (Some(failure), _) => (format!("could not be read ({failure})"), false),
                    (None, None) if is_overwritten(&**source) => {
                        (format!("has a damaged marker `{}`", Marker::FILE), false)
                    }
                    (None, None) if source.is_archive() => (
                        format!("has no marker `{}`", Marker::FILE),
                        before.is_none() && [LEDGER, UNSEALED].into_iter().any(has_files),
                    ),
                    (None, Some(marker)) if ledger.is_some_and(|own| own != marker.ledger) => (
                        format!("is marked as that of another ledger, {}", marker.ledger),
                        false,
                    ),
                    (None, _) => return None,
                };
                Some(Unread {
                    place: source.label(),
                    is_archive: source.is_archive(),
                    problem,
                    is_only_unmarked,
                })
            };
        let sources = self.sources.sources.iter();
        sources.zip(&self.watches).filter_map(judge).collect()
    }
}

/// Whether `source` is an archive whose marker is there, and is no marker. Then no name in it says
/// what it holds.
pub(crate) fn is_overwritten(source: &dyn FileSource) -> bool {
    source.is_archive()
        && read_note::<Marker>(source, Marker::FILE).is_err_and(|why| why.miss() == Miss::Damaged)
}

/// Why `source` may be only what the archive once was.
pub fn left_behind(source: &dyn FileSource) -> Option<Error> {
    let place = source.label();
    Some(match Moved::read(source).transpose()? {
        Ok(Moved { to, .. }) => Error::ArchiveMoved { place, to },
        Err(why) => Error::ArchiveUnread {
            place,
            problem: format!("may have a note that it has moved ({why})"),
        },
    })
}

fn marker_of(source: &Arc<dyn FileSource>) -> Option<Marker> {
    let read = || read_note(&**source, Marker::FILE).ok()?;
    source.is_archive().then(read)?
}

impl Unread {
    /// Why `archive` is not known to be that of `ledger`, if it is not. Blocks.
    pub fn of(archive: Arc<dyn FileSource>, ledger: Option<LedgerId>) -> Option<Self> {
        let sources = vec![archive];
        Watched::new(&Sources { sources }).unread(ledger).pop()
    }

    /// The reason not to go on without an archive, for those who name no loss.
    pub(super) fn refusal(all: &[Unread]) -> Option<Error> {
        let unread = all.iter().find(|it| it.is_archive && !it.is_only_unmarked);
        unread.map(Unread::error)
    }

    pub fn error(&self) -> Error {
        Error::ArchiveUnread {
            place: self.place.clone(),
            problem: self.problem.clone(),
        }
    }

    /// Other sources' failures are among the faults.
    pub(super) fn warning(&self) -> Option<Warning> {
        (self.is_archive).then(|| Warning::new(Code::ArchiveUnread, self.error()))
    }
}
