//! Which sealed segments no source has.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use kedge_reader::{Meter, Reader, Tree, read_all, segment_names};
use kedge_store::{FileSource, Head, SegmentName, Tail, if_sound};
use kedge_trust::{Code, Seqno};

use crate::furthest::is_overwritten;
use crate::{Error, Sources, Warning, inspect};

/// A warning names this many gaps.
const GAPS_NAMED: usize = 8;

/// Warns of the transactions before `head` that are in no segment on any source, by their names
/// alone, which is all that a recovery has time for, unless the archive was overwritten. It also
/// names what a gap hides.
pub fn missing_history(sources: &Sources, head: &Head) -> Option<Warning> {
    let (gaps, unlisted) = gaps_on(sources, head, &[]);
    warning(sources, head, &gaps, unlisted)
}

/// The segments of all sources, and why one of those could not be listed.
fn names_on(sources: &[Arc<dyn FileSource>]) -> (Vec<SegmentName>, Option<String>) {
    let list = |source: &Arc<dyn FileSource>| {
        let names: io::Result<Vec<_>> = segment_names(&**source, Seqno(0)).collect();
        let names =
            names.map_err(|error| format!("{} could not be listed ({error})", source.label()))?;
        if !is_overwritten(&**source) {
            return Ok::<_, String>(names);
        }
        let keep = |name: &SegmentName| {
            let head = if_sound(Head::read(&**source, &name.to_string()));
            (!matches!(head, Ok(None))).then_some(*name)
        };
        Ok(read_all(&names, keep).into_iter().flatten().collect())
    };
    let listed = read_all(sources, list);
    let unlisted = listed
        .iter()
        .find_map(|names| names.as_ref().err().cloned());
    (listed.into_iter().flatten().flatten().collect(), unlisted)
}

/// The same for a drill, whose restore skips most segments. It reads each one's head, since a lost
/// branch's file can have the very seqnos of one that is missing.
pub(crate) fn unlinked_history(sources: &Sources, tail: &Tail) -> Option<Warning> {
    let meter = Meter::default();
    let (_, gaps) = inspect::gaps::find(None, &sources.metered(&meter), Some(tail));
    let sealed = gaps.iter().filter(|gap| gap.is_sealed);
    let gaps = Vec::from_iter(sealed.filter_map(|gap| Some((gap.first, gap.last?))));
    let unread = (meter.failure()).map(|why| format!("a source could not be read ({why})"));
    warning(sources, tail.head(), &gaps, unread)
}

/// The first few of these stretches of seqnos, for a warning.
pub fn in_words(stretches: &[(Seqno, Seqno)]) -> String {
    let named = stretches.iter().take(GAPS_NAMED);
    let each = named.map(|(first, last)| format!("{first} to {last}"));
    let more = (stretches.len() > GAPS_NAMED).then(|| "…".to_owned());
    Vec::from_iter(each.chain(more)).join(", ")
}

fn warning(
    sources: &Sources,
    head: &Head,
    gaps: &[(Seqno, Seqno)],
    unread: Option<String>,
) -> Option<Warning> {
    if gaps.is_empty() {
        return None;
    }
    if let Some(unread) = unread {
        let message = format!(
            "{unread}, so it is not known whether seqnos {} are in any segment",
            in_words(gaps)
        );
        return Some(Warning::new(Code::SourceUnread, message));
    }
    let places = Vec::from_iter(sources.sources.iter().map(|source| source.label()));
    let mut message = format!(
        "seqnos {} are in no segment in {}, so they could not be read after a recovery; put \
         their segments back from another replica, a backup or the archive",
        in_words(gaps),
        places.join(" or ")
    );
    if let hidden @ [_, ..] = &hidden_by(&gaps[..gaps.len().min(GAPS_NAMED)], sources, head)[..] {
        message += &format!(
            ". Until then some or all of seqnos {} could not be read either, since their segments \
             are proved through those",
            in_words(hidden) + if gaps.len() > GAPS_NAMED { ", …" } else { "" }
        );
    }
    Some(Warning::new(Code::HistoryIncomplete, message))
}

/// The stretches before `gaps` whose last segment cannot be tied to `head`. A proof needs hashes from
/// within a gap, and later segments repeat those of a short one only.
fn hidden_by(gaps: &[(Seqno, Seqno)], sources: &Sources, head: &Head) -> Vec<(Seqno, Seqno)> {
    let (reader, tree) = (Reader::new(sources.sources.clone()), Tree::committed(head));
    let firsts = [Seqno(1)].into_iter();
    let firsts = firsts.chain(gaps.iter().map(|(_, last)| last.next()));
    let stretches = firsts.zip(gaps.iter().map(|(first, _)| Seqno(first.index())));
    let is_hidden = |(first, last): &_| first <= last && reader.segment(&tree, *last).is_err();
    stretches.filter(is_hidden).collect()
}

/// The first and last seqno of the newest gap before `head`, by names alone. `None` also if any source cannot be
/// listed, since that one may fill it.
pub fn last_gap(sources: &Sources, head: &Head) -> Option<(Seqno, Seqno)> {
    known_gaps(sources, head, &[]).pop()
}

/// The same, where a segment that a restore's `failure` calls damaged is as good as missing.
pub fn last_gap_after(failure: &Error, sources: &Sources, head: &Head) -> Option<(Seqno, Seqno)> {
    (failure.code() == Code::LedgerDamaged).then_some(())?;
    known_gaps(sources, head, failure.damaged_at().as_slice()).pop()
}

/// Oldest first. No segment counts that holds one of the seqnos `damaged`.
pub(crate) fn known_gaps(sources: &Sources, head: &Head, damaged: &[Seqno]) -> Vec<(Seqno, Seqno)> {
    match gaps_on(sources, head, damaged) {
        (gaps, None) => gaps,
        (_, Some(_unlisted)) => Vec::new(),
    }
}

/// With the reason why a source could not be listed. If the first is a disk that lacks nothing, no other
/// is asked.
fn gaps_on(
    sources: &Sources,
    head: &Head,
    damaged: &[Seqno],
) -> (Vec<(Seqno, Seqno)>, Option<String>) {
    let among = |sources| {
        let (mut names, unlisted) = names_on(sources);
        names.retain(|name| match name {
            SegmentName::Sealed { first, last, .. } => {
                !damaged.iter().any(|it| (first..=last).contains(&it))
            }
            _ => true,
        });
        (gaps_among(&names, head.start.seqno()), unlisted)
    };
    match &sources.sources[..] {
        all @ [own, _, ..] if !own.is_archive() && among(&all[..1]).0.is_empty() => {
            Default::default()
        }
        all => among(all),
    }
}

/// The first and last seqno of each stretch up to `end` that is in none of these segments, oldest first.
pub fn gaps_among(names: &[SegmentName], end: Seqno) -> Vec<(Seqno, Seqno)> {
    let mut firsts = BTreeMap::new();
    for &name in names {
        if let SegmentName::Sealed { first, last, .. } = name
            && (Seqno(1)..=last).contains(&first)
        {
            firsts.entry(last).or_insert_with(Vec::new).push(first);
        }
    }
    // Branches may end a segment at one seqno, so every way back is followed.
    let (mut ends, mut gaps) = (BTreeSet::from([end]), Vec::new());
    while let Some(end) = ends.pop_last().filter(|end| *end > Seqno(0)) {
        match firsts.get(&end) {
            Some(firsts) => ends.extend(firsts.iter().map(|first| Seqno(first.0 - 1))),
            None if ends.is_empty() => {
                let before = firsts.range(..end).next_back();
                let before = before.map_or(Seqno(0), |(last, _)| *last);
                gaps.push((before.next(), end));
                ends.insert(before);
            }
            None => {}
        }
    }
    gaps.reverse();
    gaps
}
