//! What restarted keepers can still prove of the time when they counted.
//!
//! Two keepers hold a block and three its rival, and all restart before they hear of a release. The three
//! may have acknowledged theirs. Or one of them confirmed the other block, was rolled back, and took the
//! rival before it counted again. Their logs are the same in both cases, so none could ever wake.
//!
//! Invariant: a keeper *stands by* an end only if it held that while it counted, and has woken under no
//! start since. It has then confirmed no rival that can be released, just as if it still counted.

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Fingerprint};
use serde::{Deserialize, Serialize};

use super::answer::{Answer, End, Start, Starts, Tally};
use super::standing::{Disk, Standing};
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{
    KeepersStandByWhatTheyCounted, OthersRememberForgottenStarts,
    UnreadEndsLieBeforeAWitnessedPoint,
};

/// Of each keeper, so many starts are remembered.
const MOST_STARTS: usize = 16;

/// What a keeper stores beside its [`Standing`]. Losing it costs only the proof.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    /// Every start that this keeper has stored for each, from the lowest here on. None while its disk is not whole.
    starts: BTreeMap<ReplicaId, BTreeSet<Start>>,
    counted: Option<Counted>,
}

/// The last start under which a keeper counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Counted {
    start: Start,
    /// Where its log ended then. `None` until a later process has loaded that log.
    end: Option<Checkpoint>,
}

impl Past {
    /// Takes in that a new process has begun its first start. The disk had the starts `stored`, and this
    /// is void unless it was kept in step with them.
    pub fn restart<S, A>(&mut self, stored: &Starts, standing: &Standing<S, A>) {
        if !stored.iter().all(|(keeper, start)| self.has(keeper, start)) {
            *self = Self::default();
        }
        self.note_starts(standing);
    }

    /// Takes in each change of the standing, and of whether the keeper `counts`.
    pub fn note<S, A>(&mut self, standing: &Standing<S, A>, counts: bool) {
        let start = standing.starts.of(&standing.keeper);
        // A process begins another start only if it has lost something, or missed a recovery.
        if !self.has(&standing.keeper, &start) {
            self.counted = None;
        }
        if counts {
            self.counted = Some(Counted { start, end: None });
        }
        self.note_starts(standing);
    }

    /// Takes in where the log ends, before a keeper that does not count appends to it.
    pub fn note_loaded(&mut self, end: Checkpoint) {
        if let Some(counted) = &mut self.counted {
            counted.end.get_or_insert(end);
        }
    }

    fn note_starts<S, A>(&mut self, standing: &Standing<S, A>) {
        if standing.disk != Disk::Whole {
            *self = Self::default();
            return;
        }
        // Once it has begun, a keeper that it has no start of has had none.
        let unknown = (!self.starts.is_empty()).then(Start::default);
        let own = (&standing.keeper, &standing.starts.of(&standing.keeper));
        for (keeper, start) in standing.starts.iter().chain([own]) {
            let known = self.starts.entry(*keeper);
            let known = known.or_insert_with(|| unknown.into_iter().collect());
            known.insert(*start);
            if known.len() > MOST_STARTS {
                known.pop_first();
            }
        }
    }

    fn has(&self, keeper: &ReplicaId, start: &Start) -> bool {
        self.starts.get(keeper).is_some_and(|it| it.contains(start))
    }

    /// Whether this keeper has stored the start of `answer`, and none after `since` that its keeper's
    /// `own` past lacks.
    fn bears_out(&self, (answer, own): &(Answer, Self), since: Start) -> bool {
        let is_own = |start: &Start| *start <= since || own.has(&answer.keeper, start);
        self.starts.get(&answer.keeper).is_some_and(|known| {
            known.contains(&answer.start())
                && known.first().is_some_and(|first| *first <= since)
                && known.iter().all(is_own)
        })
    }
}

/// The furthest point of a log, which `holds` these points, that a majority of `keepers` stands by. No
/// rival of it was ever released, so a waking keeper may [pass over](super::Waking::pass_over) one.
pub fn settled(
    identity: Fingerprint,
    keepers: &Quorum,
    replies: &[(Answer, Past)],
    holds: impl Fn(&Checkpoint) -> bool,
) -> Option<Checkpoint> {
    let tally = Tally::of(identity, replies.iter().map(|(answer, _)| answer.clone()));
    let reply = |id: &ReplicaId| {
        let whole = tally.whole(id)?;
        replies.iter().find(|(answer, _)| answer == whole)
    };
    let stands_by = |id: &ReplicaId| {
        let own @ (answer, past) = reply(id)?;
        if answer.counts || !KeepersStandByWhatTheyCounted.is_kept() {
            return Some(answer.end?.checkpoint());
        }
        // An image is made of a keeper that counts. The keeper is emptied, wakes without its last block,
        // and confirms a rival. The image is put back. Only those who woke it know of that start.
        let Counted { start, end } = past.counted?;
        let agrees = |other: &_| reply(other).is_some_and(|(_, it)| it.bears_out(own, start));
        end.filter(|_| {
            keepers.without(id).may_elect(agrees) || !OthersRememberForgottenStarts.is_kept()
        })
    };
    let ends = keepers.voters().into_iter();
    let ends = ends.filter_map(|id| Some((id, stands_by(&id).filter(&holds)?)));
    let ends = BTreeMap::from_iter(ends);
    let is_reached = |point: &Checkpoint| {
        keepers.may_elect(|id| ends.get(id).is_some_and(|it| it.seqno >= point.seqno))
    };
    (ends.values().copied().filter(is_reached)).max_by_key(|it| it.seqno)
}

/// Whether a log in which a keeper has `witnessed` a [`settled`] point has all that another, with that `end`,
/// may have released. It need not be compared with that end, whose segment it may have dropped.
///
/// The service key's word would not do. A thief of it gives two keepers a long branch, and calls it released.
/// They drop its first segments, and then pass over a third keeper's end, which has the last payment.
pub fn outruns(witnessed: Option<Checkpoint>, end: &End) -> bool {
    witnessed.is_some_and(|point| end.seqno <= point.seqno)
        || !UnreadEndsLieBeforeAWitnessedPoint.is_kept()
}
