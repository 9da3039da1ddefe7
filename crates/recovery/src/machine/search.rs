//! The furthest history that the identity signed, on any source: for the last resort, or a drill.
//!
//! The machines say how far their own files and the archive lead, and the keepers that are left where
//! their logs end. Nearly always one machine's history holds all the others, which it shows by their
//! roots. If it does not, that machine reads every source itself, and ranks them by
//! [`kedge_rules::histories`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::steps::{CompareRoots, Found, Merge, Prefetch, Searched};
use kedge_protocol::{DiskReport, Refusal};
use kedge_rules::fence::Ballot;
use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Code, Seqno};

use super::choose::Choice;
use super::mirrors::MOST_CLAIMS;
use super::successors::Fate;
use super::{Machine, Phase, Step, Stop, Ticket, Topic, require};
use crate::outcome::SearchCost;
use crate::round::Obstacle;
use crate::{Ids, id_of};

/// What the command has learnt of the sources in this attempt.
#[derive(Clone, Default)]
pub struct Sources {
    pub ballot: Ballot,
    /// The old keepers that are left, each with its end if it can load its ledger.
    pub keepers: BTreeMap<ReplicaId, Option<Checkpoint>>,
    /// Whether the history with the first end holds the second checkpoint, if that can be read.
    pub held: BTreeMap<(Checkpoint, Checkpoint), Option<bool>>,
    /// The machines whose last search left their disks out.
    pub skipped: Ids,
    /// Those that were asked to read their archive.
    pub archive_readers: Ids,
    /// What each of them last answered before the fence. It stands while that one is asked again,
    /// and a later word would only leave a healthy service closed.
    pub archived: BTreeMap<ReplicaId, Searched>,
    pub costs: Vec<SearchCost>,
    /// The holder and the end of the history that was last rehearsed.
    pub rehearsing: Option<(ReplicaId, Seqno)>,
    /// What the comparison that is under way asks.
    comparing: Vec<(Checkpoint, Checkpoint)>,
    /// Each source's point that a merge has taken into account.
    merged: BTreeSet<(ReplicaId, Checkpoint)>,
    /// The keepers whose files a merge was given.
    pub merged_keepers: Ids,
    /// The last merge that found anything, and its machine.
    best_merge: Option<(ReplicaId, Found)>,
}

impl Machine {
    /// Takes up a reply that has just come.
    pub(super) fn note_source(&mut self, Ticket { node, topic }: Ticket) {
        let (rounds, sources) = (&mut self.rounds, &mut self.sources);
        let searched = match topic {
            Topic::Search => rounds.searches.answers.get(&node),
            Topic::Merge => rounds.merges.answers.get(&node),
            _ => None,
        };
        let cost = searched.map(|it| it.cost).filter(|cost| cost.requests > 0);
        sources.costs.extend(cost.map(|cost| SearchCost {
            name: self.plan.name(&node).into(),
            merged: topic == Topic::Merge,
            cost,
        }));
        let archived = searched.filter(|it| topic == Topic::Search && it.archived.is_some());
        let archived = archived.filter(|_| matches!(self.phase, Phase::Look));
        sources
            .archived
            .extend(archived.map(|it| (node, it.clone())));
        match topic {
            Topic::Compare => {
                // Without an answer nothing is shown to be held, and a merge decides.
                let mut held = (rounds.comparisons.answers.remove(&node).into_iter()).flatten();
                let asked = std::mem::take(&mut sources.comparing).into_iter();
                (sources.held).extend(asked.map(|pair| (pair, held.next().unwrap_or(Some(false)))));
            }
            Topic::Merge => {
                let merged = rounds.merges.answers.get(&node);
                if let Some(Ok(found)) = merged.map(|merged| &merged.found) {
                    sources.best_merge = Some((node, found.clone()));
                }
            }
            _ => {}
        }
    }

    /// The furthest history. Its grounds are left for the caller to fill in.
    pub(super) fn search(&mut self, is_fenced: bool) -> Step<Choice> {
        self.start_searches();
        let (searches, rounds) = (&self.rounds.searches, &self.rounds);
        // A quiet machine is done without if it had only an archive to read, as another then does.
        let is_due = |id: &ReplicaId| self.is_live(id) || !self.sources.skipped.contains(id);
        let mut first = (searches.pending.iter()).filter(|id| !searches.answers.contains_key(id));
        if first.any(is_due) {
            self.look_again_if_quiet(searches, "search their files")?;
            return Err(Stop::Wait);
        }
        self.look_again_if_quiet(&rounds.comparisons, "compare the histories")?;
        require(rounds.comparisons.pending.is_empty())?;
        let looks = &self.rounds.looks;
        let is_unassigned = self.sources.archive_readers.is_empty()
            && looks
                .answers
                .values()
                .any(|report| report.archive.is_some());
        require(!is_unassigned)?;
        // The sources that a merge was to read must not pass for read because its machine failed.
        self.look_again_if_quiet(&rounds.merges, "read the other sources")?;
        if !rounds.merges.refusals.is_empty() {
            return Err(Stop::Again(
                rounds.merges.shortfall("read the other sources"),
            ));
        }
        require(rounds.merges.pending.is_empty())?;
        let best = self.best_of(&self.offers(is_fenced));
        self.check_nothing_is_withheld(best.as_ref().map(|(_, found)| found), is_fenced)?;
        if let Some(stale) = self
            .search_failures()
            .find(|why| Obstacle::Replaced.is(why))
        {
            return Err(Self::superseding_hint(stale).into());
        }
        if let Err(why) = self.check_archives_read(is_fenced) {
            // The archive is sound, and its reader has not answered the fence. Another can read it.
            let was_read = is_fenced && self.unread_archives(false).is_empty();
            return Err(if was_read {
                Stop::Again(why)
            } else {
                why.into()
            });
        }
        // An approved plan has its floor. The mirrors are heard before the mint.
        let has_floor = self.plan.approval.is_some() && self.plan.floor.is_some();
        if !has_floor {
            self.await_mirrors()?;
        }

        let offers = self.offers(is_fenced);
        let (holder, best) = match self.best_of(&offers) {
            Some(best) => best,
            None => self.merge(None, &offers, is_fenced)?,
        };
        let points = Vec::from_iter(self.unmerged(&offers).map(|(_, point)| point));
        let required = Vec::from_iter(points.into_iter().chain(self.plan.floor));
        let holds_all = self.holds_all((holder, &best), &required, is_fenced)?;
        let is_shown = |floor| self.compared(best.signed.end, floor) == Some(Some(true));
        let lacks_floor = !self.plan.floor.is_none_or(is_shown);
        // The archive's reader may have had no disk to set against a history that is disputed.
        let is_unranked = self.sources.best_merge.is_none()
            || (offers.iter()).any(|(id, one)| self.missed_by_the_merge(id, one).is_some());
        let is_disputed = is_unranked
            && !best.is_on_disk
            && best
                .warnings
                .iter()
                .any(|it| it.code == Code::HistoryDiverged)
            && (!self.sources.keepers.is_empty()
                || (offers.iter()).any(|(id, one)| one.is_on_disk && *id != holder));
        // The floor names a history that the best one may merely go on from.
        let wants_fork =
            is_unranked && (best.forks.iter()).any(|fork| Some(fork.end) == self.plan.floor);
        if !holds_all || lacks_floor || is_disputed || wants_fork || self.has_unread_keeper() {
            self.merge(Some(holder), &offers, is_fenced)?;
        }

        let same = || {
            offers
                .iter()
                .filter(|(_, one)| one.signed.end == best.signed.end)
        };
        let holders = Ids::from_iter(same().map(|(id, _)| *id).chain([holder]));
        let on_disks = same().all(|(_, one)| one.is_on_disk);
        let mut forks = best.forks.clone();
        let is_held =
            |one: &&(_, Found)| self.holds(best.signed.end, one.1.signed.end) == Some(true);
        let of_held = offers
            .iter()
            .filter(is_held)
            .flat_map(|(_, one)| &one.forks);
        forks.extend(of_held.filter(|fork| !best.forks.contains(fork)).cloned());
        forks.dedup_by_key(|fork| fork.end);
        let warnings = self.search_warnings(&best, is_fenced);
        if self.is_dry_run && !best.is_in_memory {
            self.prefetch(holder, best.signed.end)?;
        }
        Ok(Choice {
            sole_holders: (same().filter(|_| on_disks).map(|(id, _)| *id)).collect(),
            holders,
            warnings,
            ..Choice::of_found(holder, Found { forks, ..best })
        })
    }

    /// Sets the machines that have no log fetching and restoring the history, while the operators approve.
    fn prefetch(&mut self, holder: ReplicaId, end: Checkpoint) -> Step<()> {
        let (looks, asked) = (&self.rounds.looks.answers, &self.rounds.prefetches);
        let lacks = |id: &&ReplicaId| looks[id].log_summary.is_none() && !asked.was_asked(id);
        let empty = Ids::from_iter(looks.keys().filter(lacks).copied());
        let is_named =
            |one: &Member| (self.plan.replicas.as_ref()).is_none_or(|all| all.contains(one));
        let restorers = (empty.iter().filter_map(|id| self.plan.machine(id)))
            .filter(|one| is_named(one) && !self.plan.choices.needs_files());
        let step = Prefetch {
            anchor: self.plan.anchor.pem().into(),
            holder: self.plan.machine(&holder).expect("it was asked").clone(),
            end,
            restorers: restorers.cloned().collect(),
        };
        self.ask(Topic::Prefetch, empty, step);
        require(!(self.rounds.prefetches.pending.iter()).any(|id| self.is_live(id)))
    }

    /// Each machine's log in memory and what it found in files, the most trusted first.
    pub(super) fn offers(&self, is_fenced: bool) -> Vec<(ReplicaId, Found)> {
        let reports = &self.reports(is_fenced).answers;
        let in_memory = reports
            .iter()
            .filter_map(|(id, one)| Some((*id, one.found()?)));
        let in_files = (self.rounds.searches.answers.iter())
            .filter(|(id, _)| reports.contains_key(id))
            .filter_map(|(id, searched)| Some((*id, searched.found.clone().ok()?)));
        let mut offers = Vec::from_iter(in_memory.chain(in_files));
        let counts = |report: &DiskReport| report.log_summary.iter().any(|log| log.counts);
        offers.sort_by_key(|(id, found)| {
            (
                !found.is_on_disk,
                !counts(&reports[id]),
                self.plan.is_spare(id),
            )
        });
        offers
    }

    fn best_of(&self, offers: &[(ReplicaId, Found)]) -> Option<(ReplicaId, Found)> {
        let is_fresh = |(id, found): &&(ReplicaId, Found)| !self.is_merged(id, found);
        let merge = self.sources.best_merge.iter();
        // A merge that ends in a machine's own log leaves the faster way to that log open.
        let equal = merge.clone().flat_map(|(_, merged)| {
            let is_equal = |(_, one): &&(_, Found)| one.signed == merged.signed;
            offers
                .iter()
                .filter(is_equal)
                .filter(|_| merged.forks.is_empty())
        });
        // Of equals the first is taken, and only the merge knows the forks.
        let all = equal.chain(merge).chain(offers.iter().filter(is_fresh));
        let order = |(_, one): &&(_, Found)| Reverse((one.signed.term, one.signed.end.seqno));
        all.min_by_key(order).cloned()
    }

    /// The points of every source that no merge has taken into account.
    fn unmerged<'a>(
        &'a self,
        offers: &'a [(ReplicaId, Found)],
    ) -> impl Iterator<Item = (ReplicaId, Checkpoint)> {
        let fresh = offers.iter().filter(|(id, one)| !self.is_merged(id, one));
        let of_keepers = (self.keepers_ends()).filter(|pair| !self.sources.merged.contains(pair));
        let found = fresh.chain(&self.sources.best_merge);
        (found.map(|(id, one)| (*id, one.signed.end))).chain(of_keepers)
    }

    fn is_merged(&self, id: &ReplicaId, offer: &Found) -> bool {
        self.sources.merged.contains(&(*id, offer.signed.end))
            && self.missed_by_the_merge(id, offer).is_none()
    }

    /// Why the last merge could not read the archive, if that is where `offer` was found.
    ///
    /// A search finds the day's payments in the archive, and the disks end last night. One read then fails in
    /// the merge, which ranks the disks alone. Its answer would stand for the archive's too.
    fn missed_by_the_merge(&self, id: &ReplicaId, offer: &Found) -> Option<String> {
        let (merger, _) = self.sources.best_merge.as_ref()?;
        self.is_from_an_archive(id, offer).then_some(())?;
        match &self.rounds.merges.answers.get(merger)?.archived {
            Some(archived) => archived.clone().err(),
            None => Some(format!("{} has no archive set", self.plan.name(merger))),
        }
    }

    fn is_from_an_archive(&self, id: &ReplicaId, offer: &Found) -> bool {
        !offer.is_on_disk && self.sources.archive_readers.contains(id) && self.heeds_archives()
    }

    /// Whether `found` holds each of `points`. The banks' claims are compared in the same call.
    fn holds_all(
        &mut self,
        (holder, found): (ReplicaId, &Found),
        points: &[Checkpoint],
        is_fenced: bool,
    ) -> Step<bool> {
        let end = found.signed.end;
        if points.iter().any(|point| point.seqno > end.seqno) {
            return Ok(false);
        }
        let claims = self.claims(is_fenced).into_values().take(MOST_CLAIMS);
        let marked = self.marked(is_fenced).map(|(_, point)| point);
        let copies = self.copies(is_fenced);
        let wanted = points
            .iter()
            .copied()
            .chain(claims)
            .chain(marked)
            .chain(self.stranded_ends())
            .chain(copies.iter().flat_map(|copy| copy.points()));
        let is_unknown = |point: &Checkpoint| self.holds(end, *point).is_none();
        let unknown = Vec::from_iter(BTreeSet::from_iter(wanted.filter(is_unknown)));
        if !unknown.is_empty() {
            self.sources.comparing = unknown.iter().map(|point| (end, *point)).collect();
            let step = CompareRoots {
                anchor: self.plan.anchor.pem().into(),
                end,
                points: unknown,
                sources: self.live_machines(is_fenced),
            };
            self.ask(Topic::Compare, [holder], step);
            require(self.rounds.comparisons.pending.is_empty())?;
        }
        Ok(points
            .iter()
            .all(|point| self.holds(end, *point) == Some(true)))
    }

    /// Whether the history that ends at `end` holds `point`, once that has been asked. The answer is
    /// `None` where that part of it cannot be read.
    pub(super) fn compared(&self, end: Checkpoint, point: Checkpoint) -> Option<Option<bool>> {
        match point.seqno >= end.seqno {
            true => Some(Some(point == end)),
            false => self.sources.held.get(&(end, point)).copied(),
        }
    }

    /// The same for telling copies apart: a lost segment must not make one history look like two.
    pub(super) fn holds(&self, end: Checkpoint, point: Checkpoint) -> Option<bool> {
        self.compared(end, point).map(|held| held != Some(false))
    }

    /// Has one machine read every disk that offers a history, the keepers that are left and the
    /// archive. It never returns a history: the next search takes up the answer.
    fn merge<T>(
        &mut self,
        holder: Option<ReplicaId>,
        offers: &[(ReplicaId, Found)],
        is_fenced: bool,
    ) -> Step<T> {
        let known = self.sources.best_merge.as_ref().map(|(_, found)| found);
        let is_held =
            |point| known.is_some_and(|it| self.holds(it.signed.end, point) == Some(true));
        let of_keepers = self.keepers_ends().filter(|(_, end)| !is_held(*end));
        let of_offers = offers.iter().map(|(id, found)| (*id, found.signed.end));
        let covered = BTreeSet::from_iter(of_keepers.chain(of_offers));
        let reports = &self.reports(is_fenced).answers;
        let reader = holder.or(reports.keys().copied().find(|id| self.is_live(id)));
        // A machine reads only the archive that it is set to use.
        let furthest = (offers.iter())
            .filter(|(id, one)| self.is_from_an_archive(id, one))
            .max_by_key(|(_, one)| one.signed.end.seqno);
        let archive_of = |id| reports.get(&id).map(|it| &it.archive);
        let reader = reader.map(|own| match furthest {
            Some((other, _)) if archive_of(own) != archive_of(*other) => *other,
            _ => own,
        });
        let has_news = !covered.is_subset(&self.sources.merged) || self.has_unread_keeper();
        let Some(reader) = reader.filter(|_| has_news) else {
            let missed = (offers.iter()).find_map(|(id, one)| self.missed_by_the_merge(id, one));
            self.check_none_is_unread(Vec::from_iter(missed))?;
            self.await_mirrors()?;
            self.check_not_succeeded(&Fate::NoneRecorded)?;
            return Err(self.no_ledger(is_fenced).into());
        };
        self.sources.merged.extend(covered);
        self.sources.merged_keepers = self.keepers_left().map(|one| id_of(&one)).collect();
        let mut disks = Vec::from_iter(offers.iter().filter(|(_, one)| one.is_on_disk));
        disks.dedup_by_key(|(_, found)| found.signed);
        let disks = disks
            .iter()
            .filter_map(|(id, _)| self.plan.machine(id).cloned());
        let step = self.search_step(Some(Merge {
            disks: self.keepers_left().chain(disks).collect(),
            floor: self.plan.floor,
            ..Merge::default()
        }));
        self.ask(Topic::Merge, [reader], step);
        require(self.rounds.merges.pending.is_empty())?;
        Err(Stop::Again(
            self.rounds.merges.shortfall("read the other sources"),
        ))
    }

    pub(super) fn keepers_ends(&self) -> impl Iterator<Item = (ReplicaId, Checkpoint)> {
        (self.sources.keepers.iter()).filter_map(|(id, end)| Some((*id, (*end)?)))
    }

    /// Why each search or merge found nothing.
    pub(super) fn search_failures(&self) -> impl Iterator<Item = Refusal> {
        let rounds = [&self.rounds.searches, &self.rounds.merges].into_iter();
        rounds.flat_map(|round| {
            let named = round
                .answers
                .iter()
                .filter_map(|(id, Searched { found, .. })| {
                    let why = found.as_ref().err()?;
                    Some(Refusal::new(
                        why.code,
                        format!("{}: {why}", self.plan.name(id)),
                    ))
                });
            named.chain(round.refusals.values().cloned())
        })
    }
}
