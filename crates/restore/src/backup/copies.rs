//! Whether a copy of a backup holds all that the backup did.
//!
//! Without this: `tar` takes files in no set order; the stream is cut after the snapshots and the
//! newest segments; the drill, which skips the older ones, passes; and the original is given up.
//! Nor do names show it: `cp` onto a disk that fills makes every file, and leaves some empty.

use kedge_reader::{place, prefetch, read_all};
use kedge_store::{FileSource, HighWaterMark, Miss, Sealed, SegmentName, Tail, read_note};
use kedge_trust::{Code, Format, Seqno};

use super::contents::{Contents, check_contents};
use super::unbroken::{OLDER, Stretches};
use super::{Backup, COPYING, newest_log, read_sealed};
use crate::identities::names_on;
use crate::{Error, Sources, Warning};

/// A node's directory has one of these files at least.
const NEVER_COPIED: [&str; 4] = ["standing", "keeper", "known", "tail"];

impl Backup {
    /// Refuses if `sources` lack segments that `data` was made with. A node's own directory may lack
    /// any, as under a disk budget.
    pub fn check_copy(
        data: &dyn FileSource,
        sources: &Sources,
        full_replay: bool,
    ) -> Result<Option<Warning>, Error> {
        if is_a_nodes(data) {
            return Ok(None);
        }
        let warning = check_contents(data, full_replay)?;
        Ok(Self::check_segments(data, sources)?.or(warning))
    }

    /// Whether `data` was given the run of ids that has this header.
    pub fn was_given_run(data: &dyn FileSource, header: &str) -> Result<bool, Error> {
        let contents = Contents::read(data)?.filter(|_| !is_a_nodes(data));
        Ok(contents.is_some_and(|it| it.runs.iter().any(|run| run == header)))
    }

    fn check_segments(data: &dyn FileSource, sources: &Sources) -> Result<Option<Warning>, Error> {
        let (mark, start) = HighWaterMark::read_with_start(data)
            .map_err(|error| Error::reading(data, Seqno(0), error))?
            .map_or((None, Seqno(1)), |(mark, start)| (Some(mark), start));
        let Some(tail) = newest_log(data, mark)? else {
            return check_for_rot(data, sources).map(|()| None);
        };
        let (mut names, mut unbroken) = (Vec::new(), tail.head().first());
        for source in &sources.sources {
            names.extend(whole_on(&**source, unbroken)?);
            unbroken = unbroken.min(Stretches::of(&names).start_before(tail.head().first()));
            if unbroken <= start {
                check_older(data, sources, start)?;
                check_for_rot(data, sources)?;
                return mark.is_none().then(|| unknown_end(data, &tail)).transpose();
            }
        }
        let problem = format!(
            "the segment that ends there is missing, cut short or unreadable, though the backup \
             should have all from seqno {start}; if it was made under a disk budget by release \
             0.3.0 or earlier, refresh it or name the archive, and otherwise this copy is not whole"
        );
        Err(Error::damaged(
            data.label(),
            Seqno(unbroken.index()),
            problem,
        ))
    }

    /// Whether `data` is a copy that has lost the open segment after its `log`.
    ///
    /// A backup is taken before a full segment is sealed, so two are open. It is cut short between
    /// them, the first passes for the whole log, and `kedge lost` leaves out the second's payments.
    /// A node begins the next file at once, so only a note can show that a copy ends with a full one.
    pub fn lacks_next_segment(data: &dyn FileSource, log: &Tail) -> bool {
        let last = &log.segments[log.segments.len() - 1];
        let is_absent = |error| Miss::of(&error) == Miss::Absent;
        last.next_head().is_some()
            && !(data.read(&last.head.open_name().to_string(), 0..1)).is_err_and(is_absent)
            && Self::has_unknown_end(data, log)
    }

    /// Whether `data` is a copy, and no note shows that its original ended no later than `log`.
    pub fn has_unknown_end(data: &dyn FileSource, log: &Tail) -> bool {
        let end = HighWaterMark {
            identity: log.head().key.fingerprint(),
            seqno: log.last_seqno(),
        };
        !is_a_nodes(data) && HighWaterMark::read(data).ok().flatten() != Some(end)
    }
}

/// What to say of a copy that has no `reach`. The first release's backups were made with `cp`, and have
/// none, so the formats that such a habit may have stored pass with a warning.
fn unknown_end(data: &dyn FileSource, log: &Tail) -> Result<Warning, Error> {
    if log.torn.is_some() || log.segments.iter().any(|it| it.head.format > Format::V3) {
        let problem = "its note `reach` is missing, which says where the log ends, so this copy is not \
                       whole; copy all of a folder that `kedge backup` has made";
        return Err(Error::damaged(data.label(), log.last_seqno(), problem));
    }
    let message = format!(
        "{} has no note `reach`, so it may be a copy that was cut short after seqno {}. If `kedge \
         backup` made its original, it is not whole",
        data.label(),
        log.last_seqno()
    );
    Ok(Warning::new(Code::NotChecked, message))
}

/// Reads every sealed segment of a backup, since a restore skips most. Any place may have the good copy.
fn check_for_rot(data: &dyn FileSource, sources: &Sources) -> Result<(), Error> {
    if Contents::read(data)?.is_none() {
        return Ok(());
    }
    let check = |name: &SegmentName| {
        let read =
            |source: &dyn FileSource| read_sealed(source, &name.to_string(), u64::MAX).map(drop);
        read(data).or_else(|damage| {
            let mut others = sources
                .sources
                .iter()
                .filter(|it| it.label() != data.label());
            (others.find_map(|other| read(&**other).ok()))
                .ok_or_else(|| Error::reading(data, name.first(), damage))
        })
    };
    let names = sealed_before(data, Seqno(u64::MAX))?;
    prefetch(&names, COPYING, |_| 0, check, |checked| checked.collect())
}

fn is_a_nodes(data: &dyn FileSource) -> bool {
    (NEVER_COPIED.iter()).any(|name| data.read(name, 0..1).is_ok())
}

/// Refuses if a segment that `data` was given from before its last gap, which ends at `start`, is whole nowhere.
fn check_older(data: &dyn FileSource, sources: &Sources, start: Seqno) -> Result<(), Error> {
    let mut older = sealed_before(data, start)?;
    let noted = read_note::<Vec<String>>(data, OLDER)
        .map_err(|error| Error::reading(data, start, error))?;
    let noted = noted
        .iter()
        .flatten()
        .filter_map(|name| SegmentName::parse(name));
    older.extend(noted.filter(|name| name.first() < start));
    older.sort_by_key(SegmentName::first);
    older.dedup();
    let broken = read_all(&older, |name| {
        let mut copies = sources.sources.iter();
        (!copies.any(|source| is_whole(&**source, name))).then_some(*name)
    });
    broken.into_iter().flatten().next().map_or(Ok(()), |name| {
        let problem = "the segment is missing, cut short or unreadable, so this copy is not whole; put it \
                       back from the backup that this was copied from, or from the archive";
        Err(Error::damaged(place(data, name), name.first(), problem))
    })
}

/// The sealed segments that begin before `end`, and are whole.
fn whole_on(source: &dyn FileSource, end: Seqno) -> Result<Vec<SegmentName>, Error> {
    let names = sealed_before(source, end)?;
    let whole = read_all(&names, |name| is_whole(source, name).then_some(*name));
    Ok(whole.into_iter().flatten().collect())
}

fn sealed_before(source: &dyn FileSource, end: Seqno) -> Result<Vec<SegmentName>, Error> {
    let mut names = names_on(source)?;
    names.retain(|name| matches!(*name, SegmentName::Sealed { first, .. } if first < end));
    Ok(names)
}

/// Whether it ends as it was written, which costs a small read.
fn is_whole(source: &dyn FileSource, name: &SegmentName) -> bool {
    Sealed::open_end(source, &name.to_string()).is_ok()
}
