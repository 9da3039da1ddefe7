//! What a mirror adds to the other sources: open segments that they lack, and a signed commit point.
//!
//! A mirror keeps no sealed segment, may have gaps, and may lie. So its log counts only where it
//! joins the others' history or rests on [its own snapshot](super::mirror_snapshot), and nothing that
//! is wrong with it is more than a warning.

use kedge_ledger::{Reader, Tree, place};
use kedge_store::{FileSource, Tail};
use kedge_trust::{Anchor, Checkpoint, Seqno};

use super::known::Known;
use super::mirror_snapshot;
use super::scan::{Offer, Origin, keep_signed};
use crate::Error;
use crate::identities::open_names;

/// The signed checkpoint of all that a mirror has executed.
const COMMIT: &str = "commit";
const LONGEST_COMMIT: u64 = 1 << 10;
/// No more of a mirror's files are read, whatever it lists.
pub(super) const MOST_FILES: usize = 4096;

#[derive(Default)]
pub(super) struct Mirrored {
    pub offers: Vec<Offer>,
    pub committed: Option<Checkpoint>,
    pub problems: Vec<Error>,
}

impl Mirrored {
    /// Reads `mirror`'s files, newest first, until they join one of `logs`, or the sealed ledger
    /// before any `gap`.
    pub fn read(
        mirror: &dyn FileSource,
        (anchor, known): (&Anchor, &Known),
        reader: &Reader,
        (logs, gap): (&[Tail], Option<Seqno>),
    ) -> Self {
        let signed = mirror.read(COMMIT, 0..LONGEST_COMMIT).ok();
        let mut found = Mirrored {
            committed: signed.and_then(|signed| Checkpoint::verify(&signed, anchor).ok()),
            ..Mirrored::default()
        };
        let mut names = open_names(mirror).unwrap_or_else(|error| {
            found.problems.push(error);
            Vec::new()
        });
        names.retain(|name| name.is_open_under(&anchor.fingerprint()));
        let mut newest: Option<Tail> = None;
        for name in names.iter().rev().take(MOST_FILES) {
            let file = match found.signed_part(mirror, (anchor, known), &name.to_string()) {
                Some(file) => file,
                None => continue,
            };
            if !newest.as_mut().is_some_and(|log| log.extend_back(&file)) {
                found.offer_unjoined(mirror, newest.replace(file));
            }
            let log = newest.as_mut().expect("it was just set");
            let follows_sealed = |log: &Tail| {
                let start = Tree::committed(log.head());
                gap.is_none_or(|gap| start.seqno() < gap)
                    && (start.seqno() == Seqno(0) || reader.last_segment(&start).is_ok())
            };
            // Another source's log is its own warrant, since it may rest on a snapshot.
            let starts_alike = logs.iter().any(|other| other.head() == log.head());
            if starts_alike
                || logs.iter().any(|other| log.extend_back(other))
                || follows_sealed(log)
            {
                found.offer(mirror, log.clone(), Origin::Open);
                return found;
            }
        }
        found.offer_unjoined(mirror, newest);
        found
    }

    /// `log`, with `mirror`'s files in front as far back as the seqno that `wanted` names, given the
    /// first that the mirror holds.
    pub fn reach_back(
        mirror: &dyn FileSource,
        (anchor, known): (&Anchor, &Known),
        mut log: Tail,
        wanted: impl Fn(Seqno) -> Option<Seqno>,
    ) -> Option<Tail> {
        let mut names = open_names(mirror).ok()?;
        names.retain(|it| it.is_open_under(&anchor.fingerprint()));
        names.retain(|it| it.first() < log.head().first());
        let first = wanted(names.first()?.first())?;
        for name in names.iter().rev().take(MOST_FILES) {
            let file = Self::default().signed_part(mirror, (anchor, known), &name.to_string())?;
            log.extend_back(&file).then_some(())?;
            if log.head().first() <= first {
                return Some(log);
            }
        }
        None
    }

    /// `mirror`'s unbroken log of `anchor` from the segment that begins at `first` to that which holds `last`.
    pub fn span(
        mirror: &dyn FileSource,
        anchor: &Anchor,
        (first, last): (Seqno, Seqno),
    ) -> Option<Tail> {
        let mut names = open_names(mirror).ok()?;
        names.retain(|it| it.is_open_under(&anchor.fingerprint()) && it.first() <= last);
        names.iter().find(|it| it.first() == first)?;
        let (known, newest) = (Known::new(&[], None), names.last()?.to_string());
        let log = Self::default().signed_part(mirror, (anchor, &known), &newest)?;
        match log.head().first() == first {
            true => Some(log),
            false => Self::reach_back(mirror, (anchor, &known), log, |_| Some(first)),
        }
    }

    fn offer_unjoined(&mut self, mirror: &dyn FileSource, log: Option<Tail>) {
        if let Some(log) = log.filter(|log| !mirror_snapshot::under(mirror, log).is_empty()) {
            self.offer(mirror, log, Origin::OnSnapshot);
        }
    }

    fn offer(&mut self, mirror: &dyn FileSource, log: Tail, origin: fn(Tail) -> Origin) {
        let last = &log.segments[log.segments.len() - 1];
        self.offers.push(Offer {
            file: place(mirror, last.head.open_name()),
            origin: origin(log),
        });
    }

    /// As much of one file as the anchor signed, if that holds a block.
    fn signed_part(
        &mut self,
        mirror: &dyn FileSource,
        trusted: (&Anchor, &Known),
        name: &str,
    ) -> Option<Tail> {
        let read = match trusted.1.read(mirror, name) {
            Some(segment) => Ok(Tail::new(segment.head, segment.entries)),
            None => Tail::of_file(mirror, name).map_err(|it| Error::reading(mirror, Seqno(0), it)),
        };
        let mut file = read.map_err(|error| self.problems.push(error)).ok()?;
        (file.damage, file.torn) = (None, None);
        self.problems
            .extend(keep_signed(mirror, trusted, &mut file).err());
        let has_block = file.entries().any(|entry| entry.block().is_some());
        has_block.then_some(file)
    }
}
