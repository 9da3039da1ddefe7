//! Which log the operators' recovery takes when the keepers hold rival branches.
//!
//! Replicas that were cloned or rolled back put one branch on two keepers, and another on the rest.
//! Two of those are then lost, so neither branch has enough witnesses. The last resort would take the
//! longer, and drop what was acknowledged on the other.
//!
//! At most one of two rival blocks is ever released. So a keeper whose log parts from a release is a
//! witness of the log that has it. Where no release tells them apart, one is taken, and whatever follows
//! their parting may be lost.
//!
//! Only the service key vouches for a release. A thief of that key gives a rival block to two keepers that
//! lag, and calls it released. A recovery that hears those and one other would drop the last payments, and
//! say that nothing is lost. So where operators must sign, a keeper is *wary*: its log gives way only to a
//! point that a keeper has itself *witnessed* on a majority. And all of this is for operators alone.

use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Fingerprint, Hash, Seqno};

use super::answer::{End, Tally};
use super::recovery::{Choice, Grounds, PossibleLoss, Report, Reports, choose, furthest_first};
use crate::safeguards::Safeguard::{
    DeadBranchesPartFromARelease, LossBeginsWhereBranchesPart, OnlyKeepersProveABranchDead,
};

/// A report says that a point is released or witnessed, or that its log lacks one, by a mark among what it
/// `holds`: that point, with its root behind such a tag. They are no fields of their own, since keepers of
/// 0.5.0 must read, sign and store the same bytes.
type Tag = [u8; 12];
const RELEASED: Tag = [0xff; 12];
const LACKED: Tag = [0xfe; 12];
const WITNESSED: Tag = [0xfd; 12];
/// The mark of a wary keeper.
const WARY: Checkpoint = Checkpoint {
    seqno: Seqno(0),
    root: Hash([0xfd; 32]),
};

fn mark(tag: Tag, point: Checkpoint) -> Checkpoint {
    let mut root = [0; 32];
    let (head, rest) = root.split_at_mut(tag.len());
    head.copy_from_slice(&tag);
    rest.copy_from_slice(&point.root.0[..rest.len()]);
    let root = Hash(root);
    Checkpoint { root, ..point }
}

impl Report {
    /// Says that its log holds `point`, and is released up to there.
    pub fn note_release(&mut self, point: Checkpoint) {
        self.holds.extend([point, mark(RELEASED, point)]);
    }

    /// Says how far its keeper has seen its log [settled](super::settled).
    pub fn note_witnessed(&mut self, point: Option<Checkpoint>) {
        (self.holds).extend(point.into_iter().flat_map(|it| [it, mark(WITNESSED, it)]));
    }

    pub(super) fn witnessed(&self) -> Option<Checkpoint> {
        self.marked(WITNESSED)
    }

    pub fn note_wary(&mut self) {
        self.holds.insert(WARY);
    }

    /// Says that its log has another root at the seqno of `point`.
    pub fn note_lack(&mut self, point: Checkpoint) {
        self.holds.insert(mark(LACKED, point));
    }

    pub fn has_noted_lack(&self, point: Checkpoint) -> bool {
        self.holds.contains(&mark(LACKED, point))
    }

    /// The points that its log is known to hold, in order.
    pub fn points(&self) -> impl DoubleEndedIterator<Item = Checkpoint> {
        let is_mark = |it: &Checkpoint| {
            [RELEASED, LACKED, WITNESSED]
                .iter()
                .any(|tag| it.root.0.starts_with(tag))
        };
        let end = self.answer.end.map(|end| end.checkpoint());
        let is_before_end = move |it: &Checkpoint| end.is_some_and(|end| it.seqno < end.seqno);
        let held = self.holds.iter().copied();
        held.filter(move |it| !is_mark(it) && is_before_end(it))
            .chain(end)
    }

    pub fn has(&self, point: &Checkpoint) -> bool {
        self.points().any(|own| own == *point)
    }

    fn marked(&self, tag: Tag) -> Option<Checkpoint> {
        (self.points()).rfind(|it| self.holds.contains(&mark(tag, *it)))
    }

    /// Whether `other` shows that nothing in this log was released that the log `taken` lacks.
    fn is_overtaken_by(&self, other: &Self, taken: &Self) -> bool {
        let is_wary = self.holds.contains(&WARY) && OnlyKeepersProveABranchDead.is_kept();
        self.gives_way(other, taken, WITNESSED)
            || !is_wary && self.gives_way(other, taken, RELEASED)
    }

    /// The same, if the marks with this `tag` are believed.
    fn gives_way(&self, other: &Self, taken: &Self, tag: Tag) -> bool {
        let parts_from = |release: Checkpoint| {
            self.answer.is_within(|end| end.seqno <= release.seqno)
                || self.has_noted_lack(release)
                || !DeadBranchesPartFromARelease.is_kept()
        };
        (other.marked(tag)).is_some_and(|it| taken.has(&it) && parts_from(it))
            && self.marked(tag).iter().all(|it| taken.has(it))
    }

    /// The last seqno up to which the two logs are known to be the same.
    fn parting_from(&self, other: &Self) -> Seqno {
        let is_shared = |it: &Checkpoint| other.has(it) || !LossBeginsWhereBranchesPart.is_kept();
        self.points()
            .rfind(is_shared)
            .map_or(Seqno(0), |it| it.seqno)
    }
}

/// Whether two logs are known to differ. An end that could not be compared shows no rival.
pub fn are_rivals(reports: &Reports) -> bool {
    let ends = || reports.values().filter_map(|it| it.answer.end);
    reports.values().any(|report| {
        let is_beside = |other: &End| {
            (report.answer.end).is_some_and(|it| it.seqno == other.seqno && it.root != other.root)
        };
        ends().any(|other| report.has_noted_lack(other.checkpoint()) || is_beside(&other))
    })
}

/// As [`choose`], but rival branches do not stop it. If one must be taken with a possible loss, it is that
/// of the keeper `preferred`, or else the one that is said to be released, or else the one that most keepers hold.
pub fn choose_by_hand(
    identity: Fingerprint,
    reports: &Reports,
    is_attested: bool,
    preferred: Option<ReplicaId>,
) -> Result<Choice, PossibleLoss> {
    match choose(identity, reports, is_attested) {
        Err(PossibleLoss::Conflict) => {}
        plain => return plain,
    }
    let tally = Tally::of(identity, reports.values().map(|it| it.answer.clone()));
    let mut logs = furthest_first(&tally, reports);
    logs.retain(|(_, it)| tally.whole(&it.answer.keeper).is_some());
    let id = |report: &Report| report.answer.keeper;
    let is_within = |(end, _): &(End, &Report), other: &Report| other.has(&end.checkpoint());
    let is_dead = |log: &(End, &Report)| {
        (logs.iter())
            .any(|(_, other)| !is_within(log, other) && log.1.is_overtaken_by(other, other))
    };

    let take = |&(end, report): &(End, &Report), loses: bool| {
        let is_overtaken =
            |log: &Report| logs.iter().any(|(_, it)| log.is_overtaken_by(it, report));
        let (witnesses, mut rivals): (Vec<_>, Vec<_>) = (logs.iter())
            .filter(|(_, it)| report.keepers.contains(&id(it)))
            .partition(|log| is_within(log, report) || is_overtaken(log.1));
        let heard = witnesses.iter().chain(rivals.iter().filter(|_| loses));
        let heard = Vec::from_iter(heard.map(|(_, it)| id(it)));
        rivals.retain(|_| loses);
        let choice = Choice {
            grounds: Grounds::of(
                &tally,
                &report.keepers,
                |it| heard.contains(it),
                is_attested,
            )?,
            identity,
            holder: id(report),
            end,
            keepers: report.keepers.clone(),
            witnesses: heard.into_iter().collect(),
            has_rivals: true,
            loss_after: rivals.iter().map(|(_, it)| it.parting_from(report)).min(),
        };
        let is_said_dead = (rivals.iter())
            .any(|(_, it)| !it.has(&end.checkpoint()) && report.gives_way(it, it, RELEASED));
        Some(((!is_said_dead, witnesses.len()), choice))
    };
    let alive = || logs.iter().filter(|log| !is_dead(log));
    let proven = alive().find_map(|log| take(log, false));
    let likeliest = || {
        let branches = alive().rev().filter_map(|log| take(log, true));
        branches.max_by_key(|(odds, choice)| (Some(choice.holder) == preferred, *odds))
    };
    (proven.or_else(likeliest).map(|(_, choice)| choice)).ok_or(PossibleLoss::Conflict)
}
