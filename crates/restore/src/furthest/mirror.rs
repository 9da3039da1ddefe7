//! What a mirror adds to the other sources: the end of the ledger, and a signed commit point.
//!
//! A mirror holds only the newest segments, and may lie. So its log counts only where it
//! joins the others' history or rests on [its own snapshot](super::mirror_snapshot), and nothing that
//! is wrong with it is more than a warning.

use kedge_reader::{Reader, Tree, place};
use kedge_store::{Ancestry, FileSource, Head, Tail};
use kedge_trust::{Anchor, Checkpoint, Seqno};

use super::Search;
use super::known::Known;
use super::mirror_snapshot;
use super::scan::{Offer, Origin, keep_signed};
use crate::Error;
use crate::identities::open_names;
use crate::own_log::check_whole;

/// The signed checkpoint of all that a mirror has executed.
const COMMIT: &str = "commit";
const LONGEST_COMMIT: u64 = 1 << 10;
/// No more of a mirror's files are read, whatever it lists.
pub(super) const MOST_FILES: usize = 4096;
/// Sealed segments are read for so many bytes to spare its snapshot, and further only if it has none.
const SEALED_BYTES: u64 = 128 << 20;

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
        let (mut newest, mut reached, mut bytes) = (None::<Tail>, None::<Head>, 0);
        let (sealed, mut lowest) = (Ancestry::list(mirror).ok(), Seqno(u64::MAX));
        for _ in 0..MOST_FILES {
            let has_snapshot = |log| !mirror_snapshot::under(mirror, log).is_empty();
            let is_enough = bytes > SEALED_BYTES
                && (!found.offers.is_empty() || newest.as_ref().is_some_and(has_snapshot));
            let goes_on = !is_enough && reached.as_ref().is_none_or(|it| it.previous.is_some());
            // A file that is lost or damaged does not hide the sealed segments before it.
            let unread = names.last().map_or(Seqno(0), |it| it.first().next())..lowest;
            let before = sealed.as_ref().filter(|_| goes_on).and_then(|sealed| {
                (reached.as_ref().and_then(|head| sealed.before(head)))
                    .or_else(|| sealed.newest(&anchor.fingerprint(), unread))
            });
            let read = match before {
                Some(before) => {
                    names.retain(|name| name.first() < before.first());
                    (lowest, bytes) = (before.first(), bytes + before.length());
                    before.entries(mirror).and_then(|entries| {
                        let mut file = Tail::new(before.head().clone(), Vec::new());
                        file.extend(entries).map(|()| file)
                    })
                }
                None => match names.pop() {
                    Some(name) => open_file(mirror, known, &name.to_string()),
                    None => break,
                },
            };
            reached = read.as_ref().ok().map(|file| file.head().clone());
            lowest = reached.as_ref().map_or(lowest, Head::first).min(lowest);
            let Some(file) = found.signed_part(mirror, (anchor, known), read) else {
                continue;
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

    /// `mirror`'s unbroken log of `anchor` in open segments, from the one that begins at `first`, up to `last`.
    pub fn span(
        mirror: &dyn FileSource,
        anchor: &Anchor,
        (first, last): (Seqno, Seqno),
    ) -> Option<Tail> {
        let mut names = open_names(mirror).ok()?;
        names.retain(|it| it.is_open_under(&anchor.fingerprint()) && it.first() <= last);
        let (known, mut log) = (Known::new(&Search::default()), None::<Tail>);
        for name in names
            .iter()
            .rev()
            .take(MOST_FILES)
            .filter(|it| it.first() >= first)
        {
            let read = open_file(mirror, &known, &name.to_string());
            let file = Self::default().signed_part(mirror, (anchor, &known), read)?;
            if !log.as_mut().is_some_and(|log| log.extend_back(&file)) {
                log = Some(file);
            }
        }
        log.filter(|log| log.head().first() == first)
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
        read: kedge_store::Result<Tail>,
    ) -> Option<Tail> {
        let read = read.map_err(|error| Error::reading(mirror, Seqno(0), error));
        let mut file = read.map_err(|error| self.problems.push(error)).ok()?;
        self.problems.extend(check_whole(mirror, &file, None).err());
        (file.damage, file.torn) = (None, None);
        self.problems
            .extend(keep_signed(mirror, trusted, &mut file).err());
        let has_block = file.entries().any(|entry| entry.block().is_some());
        has_block.then_some(file)
    }
}

fn open_file(mirror: &dyn FileSource, known: &Known, name: &str) -> kedge_store::Result<Tail> {
    match known.read(mirror, name) {
        Some(segment) => Ok(Tail::new(segment.head, segment.entries)),
        None => Tail::of_file(mirror, name),
    }
}
