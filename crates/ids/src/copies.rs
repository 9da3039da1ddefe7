//! Checks runs where no node runs, as in a backup.

use std::cmp::Reverse;

use kedge_store::ids::SealedIds;
use kedge_store::{Cut, Error, FileSource, Miss};
use kedge_trust::{Hash, Seqno};

use crate::files::{Files, hash, wrong_hash};
use crate::part::{Part, Place};
use crate::run::{HEADER_ENDING, LONGEST_HEADER, Run, parse_header, stem};

/// Ids that are in no sound run or list.
pub struct Unheld {
    /// Those that were used after this seqno are held.
    pub last: Seqno,
    /// The headers of the runs that would do.
    pub runs: Vec<String>,
    pub cause: Error,
}

/// The newest ids that a node could not look up with only these `files`, and the `cuts` that it has in memory.
pub fn first_unheld(files: &Files, sealed: &SealedIds, cuts: &[Cut]) -> Option<Unheld> {
    let (mut next, mut runs, mut first_cause) = (sealed.last, Vec::new(), None);
    'marks: while let Some(mark) = next.filter(|mark| !sealed.has_forgotten(mark)) {
        let (segment, place) = mark.place();
        let place = place.start as usize..place.end as usize;
        if let Some(cut) = cuts.iter().find(|cut| cut.name() == segment)
            && let Ok(list) = mark.open(cut.bytes()[place].to_vec().into())
        {
            next = list.before;
            continue;
        }
        let mut roots = Vec::from_iter(sealed.runs.iter().filter(|it| it.last == mark.ordinal));
        roots.sort_by_key(|it| Reverse(it.level));
        for recorded in roots {
            let name = stem(recorded.level, &mark) + HEADER_ENDING;
            match whole_run(files, &name, recorded.root) {
                Ok(run) => {
                    next = run.span.before;
                    continue 'marks;
                }
                Err(why) => first_cause = first_cause.or(Some(why)),
            }
            runs.push(name);
        }
        match Run::of_list(files, &mark) {
            Ok(run) => next = run.span.before,
            Err(why) => {
                let (last, cause) = (*mark.seqnos().end(), first_cause.unwrap_or(why));
                return Some(Unheld { last, runs, cause });
            }
        }
    }
    None
}

fn whole_run(files: &Files, name: &str, root: Hash) -> Result<Run, Error> {
    let run = Run::read(files, name, &[0; 32], Some(root))?;
    if run.root != root {
        return Err(wrong_hash(name));
    }
    (run.parts.iter()).try_for_each(|part| part.file(files).map(drop))?;
    Ok(run)
}

/// Whether `bytes` are a header, or the part that its header on `source` describes. With no header, as
/// while a node writes or deletes the run, nobody uses a part.
pub fn is_sound_file(source: &dyn FileSource, name: &str, bytes: &[u8]) -> bool {
    let part = name.rsplit_once('.');
    let Some((stem, number)) =
        part.and_then(|(stem, number)| Some((stem, number.parse::<usize>().ok()?)))
    else {
        return !name.ends_with(HEADER_ENDING) || parse_header(bytes).is_some();
    };
    let header = match source.read(&format!("{stem}{HEADER_ENDING}"), 0..LONGEST_HEADER) {
        Ok(header) => parse_header(&header),
        Err(error) => return Miss::of(&error) == Miss::Absent,
    };
    header.is_some_and(|(span, parts)| {
        let count = parts.iter().map(|part| u64::from(part.count)).sum::<u64>();
        count == span.totals.count
            && !span.seqnos().is_empty()
            && parts.len() == span.shape().parts()
            && (parts.get(number)).is_some_and(|it| {
                Part::new(stem, (span.shape(), number), *it, Place::Disk).is(bytes)
            })
    })
}

/// [`is_sound_file`], where a header must also be the one of its name, and have any root that `sealed`
/// records for it.
pub fn is_recorded_file(
    source: &dyn FileSource,
    sealed: &SealedIds,
    name: &str,
    bytes: &[u8],
) -> bool {
    if !name.ends_with(HEADER_ENDING) {
        return is_sound_file(source, name, bytes);
    }
    let Some(((span, _), (header, _seal))) =
        parse_header(bytes).zip(bytes.split_last_chunk::<32>())
    else {
        return false;
    };
    let mut roots = sealed.runs.iter();
    let recorded = roots.rfind(|it| (it.level, it.last) == (span.level, span.last.ordinal));
    span.stem() + HEADER_ENDING == name && recorded.is_none_or(|it| it.root == hash(header))
}
