//! An archive in which replicas have noted another history's runs.
//!
//! A clone pays a million as a test while the real service is idle, and uploads that. By its roots it
//! merely goes on from the real end. But an idle clone notes the real service's runs in just the same
//! way, so the note alone never says which side is which. Only a disk or a mirror that served can.

use std::sync::Arc;

use kedge_reader::{place, read_all};
use kedge_store::{Conflict, Dispute, FileSource, UNSEALED, Unsealed, UnsealedName, block_ends};
use kedge_trust::{Anchor, Checkpoint, Code, Seqno};

use super::runs::{FIRST_PAGE, signed_end_of};
use super::{Fork, Furthest, signed_end};
use crate::{Sources, Warning, holds};

pub struct Disputed {
    archive: Arc<dyn FileSource>,
    anchor: Anchor,
    note: Dispute,
    rivals: Vec<Rival>,
}

/// A noted run that the anchor signed.
struct Rival {
    file: String,
    /// Where its segment begins and each of its blocks ends, in order.
    points: Vec<Checkpoint>,
    end: Checkpoint,
}

impl Rival {
    fn read(archive: &dyn FileSource, name: &UnsealedName, anchor: &Anchor) -> Option<Self> {
        let run = Unsealed::read(archive, name).ok()?;
        Some(Self {
            file: place(archive, name),
            points: block_ends(&run.head, run.entries.iter()),
            end: signed_end_of(&run.entries, anchor)?,
        })
    }
}

impl Disputed {
    pub fn read(archive: &Arc<dyn FileSource>, anchor: &Anchor) -> Option<Self> {
        let note = Conflict::about(&**archive, &anchor.fingerprint()).ok()??;
        let rivals = (note.runs.iter()).filter_map(|name| Rival::read(&**archive, name, anchor));
        Some(Self {
            rivals: rivals.collect(),
            anchor: anchor.clone(),
            archive: archive.clone(),
            note,
        })
    }

    /// Corrects what was `found` with the archive. `served` searches only the mirrors and the disks
    /// that served, and `up_to` leaves out the segments that begin after a seqno.
    pub fn judge(
        &self,
        found: &mut Furthest,
        floor: Option<Checkpoint>,
        served: impl FnOnce() -> Option<Furthest>,
        up_to: impl FnOnce(Seqno) -> Option<Furthest>,
    ) {
        self.take_a_side(found, floor, served, up_to);
        let fork = self.of_the_noting_side(found);
        found.warnings.extend(fork.iter().map(Fork::warning));
        found.forks.extend(fork);
    }

    fn take_a_side(
        &self,
        found: &mut Furthest,
        floor: Option<Checkpoint>,
        served: impl FnOnce() -> Option<Furthest>,
        up_to: impl FnOnce(Seqno) -> Option<Furthest>,
    ) {
        let (place, end) = (self.archive.label(), found.signed.end);
        if found.place != place || self.lacking(found).next().is_some() {
            let forks = Vec::from_iter(self.lacking(found).filter_map(|it| self.fork(found, it)));
            found.warnings.extend(forks.iter().map(Fork::warning));
            return found.forks.extend(forks);
        }
        let last_rival = self.rivals.iter().map(|it| it.end.seqno).max();
        match served() {
            // A disk that has gone on past the rival, as the archive has, bears the archive out.
            Some(served)
                if found.forks.is_empty()
                    && last_rival.is_some_and(|last| served.signed.end.seqno >= last) =>
            {
                return;
            }
            Some(served) => pass_over(found, served),
            None => self.name_the_other_side(found, floor, up_to),
        }
        let message = format!(
            "replicas have noted that another history was written to {place}, so what it holds up to \
             seqno {} may be a clone's",
            end.seqno
        );
        (found.warnings).push(Warning::new(Code::HistoryDiverged, message));
    }

    fn holds(&self, found: &Furthest, point: Checkpoint) -> Option<bool> {
        holds(&Sources::one(self.archive.clone()), &found.tail, point).ok()
    }

    fn lacking(&self, found: &Furthest) -> impl Iterator<Item = &Rival> {
        let lacks = |rival: &&Rival| self.holds(found, rival.end) == Some(false);
        Vec::from_iter(self.rivals.iter().filter(lacks)).into_iter()
    }

    /// For a rival that the search could not put together, since a run before it was overwritten.
    fn fork(&self, found: &Furthest, rival: &Rival) -> Option<Fork> {
        let is_new = self.note.is_open
            && found
                .forks
                .iter()
                .all(|fork| fork.end.seqno < rival.end.seqno);
        is_new.then(|| Fork {
            place: rival.file.clone(),
            after: (self.last_shared(found, rival)).unwrap_or_else(|| inherited(found)),
            end: rival.end,
        })
    }

    fn last_shared(&self, found: &Furthest, rival: &Rival) -> Option<Seqno> {
        let shared = (rival.points.iter()).rfind(|it| self.holds(found, **it) == Some(true));
        shared.map(|it| it.seqno)
    }

    /// The history of the replicas that made the note, if they had left the one that was `found` by then.
    ///
    /// A clone takes some payments, and then notes the real service's runs, which lead further. Its own lie far
    /// beneath those, where no search looks. The loss would be dated long after all that its banks were told.
    fn of_the_noting_side(&self, found: &Furthest) -> Option<Fork> {
        let end = self.note.own_end.filter(|_| self.note.is_open)?;
        let is_known = |it: &Fork| it.after < end.seqno && end.seqno <= it.end.seqno;
        if end.seqno > found.signed.end.seqno
            || found.forks.iter().any(is_known)
            || self.holds(found, end) != Some(false)
        {
            return None;
        }
        // Names count down, so these are the runs of the segment in which it ended, and of those before.
        let start = UnsealedName {
            epoch: found.tail.head().epoch,
            identity: (&self.anchor.fingerprint()).into(),
            first: end.seqno.next(),
            indexes: u64::MAX..u64::MAX,
        };
        let names = (self.archive).list_after(UNSEALED, &start.to_string(), FIRST_PAGE);
        let names = (names.into_iter().flatten()).filter_map(|name| UnsealedName::parse(&name));
        let parting = |name: &UnsealedName| {
            let run = Rival::read(&*self.archive, name, &self.anchor)?;
            let is_rival = self.holds(found, run.end) == Some(false);
            is_rival.then(|| self.last_shared(found, &run))
        };
        let partings = read_all(&Vec::from_iter(names), parting)
            .into_iter()
            .flatten();
        let after = partings.min().flatten().filter(|it| *it < end.seqno);
        Some(Fork {
            place: place(&*self.archive, Conflict::FILE),
            after: after.unwrap_or_else(|| inherited(found)),
            end,
        })
    }

    /// With nothing to tell the sides apart, all is kept, the loss begins where the side that made the
    /// note ended, and a floor there takes that side.
    fn name_the_other_side(
        &self,
        found: &mut Furthest,
        floor: Option<Checkpoint>,
        up_to: impl FnOnce(Seqno) -> Option<Furthest>,
    ) {
        let is_exceeded = |own: &Checkpoint| {
            own.seqno < found.signed.end.seqno && self.holds(found, *own) == Some(true)
        };
        let Some(own) = (self.note.own_end).filter(|own| self.note.is_open && is_exceeded(own))
        else {
            return;
        };
        let shorter = (floor == Some(own)).then(|| cut(up_to(own.seqno)?, own));
        match shorter.flatten() {
            Some(shorter) => pass_over(found, shorter),
            None => found.forks.push(Fork {
                place: place(&*self.archive, Conflict::FILE),
                after: own.seqno,
                end: own,
            }),
        }
    }
}

/// The last seqno that all histories of the identity share.
fn inherited(found: &Furthest) -> Seqno {
    let link = found.tail.head().link.as_ref();
    link.map_or(Seqno(0), |it| it.claims().last)
}

/// `found` as far as `end`, if a block of its log ends there.
fn cut(mut found: Furthest, end: Checkpoint) -> Option<Furthest> {
    let ends_there =
        |entry: &&kedge_store::Entry| entry.block().is_some_and(|it| it.last() == end.seqno);
    let last = found.tail.entries().find(ends_there)?.id;
    found.tail.truncate_after(last);
    found.signed = signed_end(&found.tail).filter(|signed| signed.end == end)?;
    // The replica that noted it had committed it.
    found.signed.committed = end;
    Some(found)
}

/// Makes the `archived` history a fork of the `other`, which takes its place.
fn pass_over(archived: &mut Furthest, mut other: Furthest) {
    let (place, end) = (archived.place.clone(), archived.signed.end);
    // The archive has won against it, so it holds at least what that knows to be committed.
    let partings = archived.forks.iter().map(|fork| fork.after);
    let after = partings.fold(other.signed.committed.seqno.min(end.seqno), Ord::min);
    (other.forks).extend((other.signed.end != end).then_some(Fork { place, after, end }));
    other.ends = std::mem::take(&mut archived.ends);
    other.unread.append(&mut archived.unread);
    *archived = other;
}
