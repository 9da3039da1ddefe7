//! How far back a backup's history goes without a gap.

use std::collections::HashMap;
use std::iter::successors;

use kedge_store::{
    Ancestry, Head, InFile, RANGES, Ranges, SegmentFile, SegmentName, Tail, encode_note, if_sound,
    read_note,
};
use kedge_trust::Seqno;

use super::Copier;
use crate::Error;
use crate::identities::names_on;
use crate::progress::Progress;

/// A backup's note of the segments that it has from before its last gap.
pub(super) const OLDER: &str = "older-segments";

/// How sealed segments follow each other, as far as their names show.
pub(super) struct Stretches(HashMap<Seqno, Seqno>);

impl Stretches {
    pub fn of(names: &[SegmentName]) -> Self {
        let by_next = names.iter().filter_map(|name| match *name {
            SegmentName::Sealed { first, last, .. } if first <= last => Some((last.next(), first)),
            _ => None,
        });
        Self(by_next.collect())
    }

    /// The first seqno from which they lead up to `next`.
    pub fn start_before(&self, next: Seqno) -> Seqno {
        let back = successors(Some(next), |next| self.0.get(next).copied());
        back.last().unwrap_or(next)
    }
}

impl Copier<'_> {
    /// Gives a backup that is `unbroken` only from some seqno the ranges that prove its older segments,
    /// and a list of those, by which a copy is checked.
    pub(super) fn bridge_gaps(&mut self, unbroken: Seqno) -> Result<(), Error> {
        let is_older = |name: &SegmentName| matches!(name, SegmentName::Sealed { last, .. } if *last < unbroken);
        let older = names_on(self.to)?.into_iter().filter(is_older);
        let older = Vec::from_iter(older.map(|name| name.to_string()));
        let (from, to) = (self.from, self.to);
        let list = |source| {
            Ranges::list(source)
                .in_file(RANGES)
                .map_err(|error| Error::storage(source, error))
        };
        let mut copied = Vec::new();
        // The replica replaces its newest file with each segment, so a second look finds the next.
        for _ in 0..2 {
            for (name, seqnos) in list(from)? {
                let read = if_sound(read_note::<Ranges>(from, &name));
                if let Some(ranges) = read.map_err(|error| Error::storage(from, error))?.flatten() {
                    self.write_if_new(&name, &encode_note(&ranges))?;
                    copied.push(seqnos);
                }
            }
        }
        let outgrown = list(to)?.into_iter().filter(|(_, held)| {
            (copied.iter()).any(|new| new.start() == held.start() && new.end() > held.end())
        });
        self.remove(RANGES, outgrown.map(|(name, _)| name))?;
        match unbroken {
            Seqno(..=1) => Ok(()),
            _ => self.write_if_new(OLDER, &encode_note(&older)),
        }
    }

    /// The first seqno from which the backup's segments lead to `tail`, by their roots: a lost
    /// branch's fill no gap.
    ///
    /// A segment that has rotted on the way is copied again, and is never a gap. Otherwise the backup
    /// notes that its history begins after it, and every later drill passes.
    pub(super) fn unbroken(&mut self, tail: &Tail, progress: &Progress) -> Result<Seqno, Error> {
        let (to, from) = (self.to, self.from);
        let (mut head, mut copied_again) = (tail.head().clone(), None);
        loop {
            let ancestry = Ancestry::list(to).map_err(|error| Error::storage(to, error))?;
            while let Some(before) = ancestry.before(&head) {
                head = before.head().clone();
            }
            let names = names_on(to)?;
            let Some(rotten) = names.iter().copied().find(|name| leads_to(*name, &head)) else {
                return Ok(head.first());
            };
            if copied_again.replace(rotten) == Some(rotten) {
                self.name_rotten(&rotten.to_string());
                return Ok(Stretches::of(&names).start_before(rotten.first()));
            }
            let mut own = SegmentFile::list(from).map_err(|error| Error::storage(from, error))?;
            own.retain(|file| file.name == rotten);
            self.copy_sealed(&own, progress)?;
        }
    }
}

fn leads_to(name: SegmentName, head: &Head) -> bool {
    let end = (head.start.seqno(), (&head.start.root()).into());
    matches!(name, SegmentName::Sealed { last, root, .. } if (last, root) == end)
}
