//! With too few disks: the furthest history that the identity signed, on any source.
//!
//! Every machine says how far its own files and the archive lead, and every mirror what it claims.
//! Nearly always one machine's history holds all the others, which it shows by their roots. If it
//! does not, that machine reads the sources itself, and ranks them by [`kedge_rules::histories`].
//! A mirror's word only ever starts such a merge, so a lie costs time and nothing else.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::steps::{CompareRoots, Found, LogEnd, Merge, Prefetch, Search, Searched};
use kedge_protocol::{AskSource, Call, DiskReport, Refusal, SourceReport};
use kedge_rules::fence::Ballot;
use kedge_store::ReplicaId;
use kedge_trust::{BlockHeader, Checkpoint, Completeness, Term};

use super::choose::Choice;
use super::{Machine, Step, Stop, Ticket, Topic, require};
use crate::round::Obstacle;
use crate::{Health, Ids, Plan, id_of};

/// A merge reads from this many mirrors at most.
const MIRRORS_READ: usize = 3;
/// A mirror cannot make the command compare more claims than this.
const MOST_CLAIMS: usize = 256;

/// What the command has learnt of the sources in this attempt.
#[derive(Clone, Default)]
pub struct Sources {
    pub ballot: Ballot,
    pub tips: BTreeMap<ReplicaId, Tip>,
    /// Whether the history with the first end holds the second checkpoint, if that can be read.
    pub held: BTreeMap<(Checkpoint, Checkpoint), Option<bool>>,
    /// The machines whose last search left their disks out.
    skipped: Ids,
    /// Those that were asked to read their archive.
    archive_readers: Ids,
    /// What the comparison that is under way asks.
    comparing: Vec<(Checkpoint, Checkpoint)>,
    /// Each source's point that a merge has taken into account.
    merged: BTreeSet<(ReplicaId, Checkpoint)>,
    /// The last merge that found anything, and its machine.
    best_merge: Option<(ReplicaId, Found)>,
}

/// What the identity signed, of all that a mirror says.
#[derive(Clone, Copy)]
pub struct Tip {
    pub end: Option<(Term, Checkpoint)>,
    pub committed: Option<Checkpoint>,
}

impl Tip {
    fn of(plan: &Plan, report: &SourceReport) -> Self {
        let header = (report.header.as_ref())
            .and_then(|signed| BlockHeader::verify(signed, &plan.anchor.key()).ok());
        let end = |BlockHeader {
                       term, size, root, ..
                   }| (term, Checkpoint { seqno: size, root });
        Self {
            end: header.map(end),
            committed: (report.checkpoint.as_ref())
                .and_then(|signed| Checkpoint::verify(signed, &plan.anchor).ok()),
        }
    }

    fn points(self) -> impl Iterator<Item = Checkpoint> {
        self.end
            .map(|(_, end)| end)
            .into_iter()
            .chain(self.committed)
    }
}

impl Machine {
    /// Asks every mirror that has not been asked. A drill calls none.
    pub(super) fn ask_mirrors(&mut self) {
        let all = self.plan.mirrors.iter().filter(|_| !self.plan.drill);
        let fresh = Ids::from_iter(
            all.map(id_of)
                .filter(|id| !self.rounds.mirrors.was_asked(id)),
        );
        self.call_mirrors(&fresh, None);
    }

    /// Lets the machines read from the mirrors, or sends those to where a successor has `opened`.
    pub(super) fn call_mirrors(&mut self, ids: &Ids, opened: Option<Vec<Member>>) {
        let plan = self.plan.clone();
        let ask = AskSource {
            identity: plan.anchor.fingerprint(),
            has_opened: opened.is_some(),
            replicas: opened.unwrap_or_else(|| plan.machines().cloned().collect()),
            with_mirrors: self.is_dry_run,
        };
        for mirror in plan.mirrors.iter().filter(|one| ids.contains(&id_of(one))) {
            self.health.remove(&id_of(mirror));
            self.call(Topic::Mirror, mirror, Call::Files(ask.clone().into()));
        }
    }

    /// A mirror answers from memory, so one that is quiet is not waited for, any more than a dark one.
    pub(super) fn await_mirrors(&self) -> Step<()> {
        let is_due = |id| matches!(self.health_of(id), Health::Unheard | Health::Live);
        require(!self.rounds.mirrors.pending.iter().any(is_due))
    }

    /// Has each machine that has reported search its own files, and one of them each archive.
    pub(super) fn start_searches(&mut self) {
        self.ask_mirrors();
        let readers = self.archive_readers();
        for id in &self.rounds.looks.answered() | &self.rounds.fences.answered() {
            let searches = &self.rounds.searches;
            // Its log was in memory when it searched, and is no longer.
            let has_missed = self.sources.skipped.contains(&id) && !self.skips_disk(&id);
            let is_due = !searches.was_asked(&id) || has_missed || readers.contains(&id);
            if is_due && !searches.pending.contains(&id) {
                self.sources.archive_readers.extend(readers.get(&id));
                self.rounds.searches.answers.remove(&id);
                self.ask_to_search(id);
            }
        }
    }

    /// A further machine for each archive that none has read or is reading. It is the one that read
    /// it for an earlier command, or else the one with the longest log, which has least to read.
    fn archive_readers(&self) -> Ids {
        let (looks, searches) = (&self.rounds.looks, &self.rounds.searches);
        let has_tried = |id: &ReplicaId| self.sources.archive_readers.contains(id);
        let will_do = |id: &ReplicaId| match searches.answers.get(id) {
            Some(searched) => matches!(searched.archived, Some(Ok(_))),
            None => searches.pending.contains(id) && self.is_live(id),
        };
        let mut sharing = BTreeMap::<&str, Vec<(&ReplicaId, &DiskReport)>>::new();
        for (id, report) in &looks.answers {
            let archive = report.archive.as_deref();
            archive.inspect(|archive| sharing.entry(archive).or_default().push((id, report)));
        }
        let is_complete = !(looks.pending.iter()).any(|id| self.is_live(id));
        let next = |machines: Vec<(&ReplicaId, &DiskReport)>| {
            let is_read = machines.iter().any(|(id, _)| has_tried(id) && will_do(id));
            let untried = machines
                .into_iter()
                .filter(|(id, _)| !is_read && !has_tried(id));
            let (id, report) = untried.max_by_key(|(_, it)| {
                (
                    it.has_searched,
                    it.log_summary.as_ref().map(|log| log.seqno),
                )
            })?;
            (is_complete || report.has_searched || report.signed_end.is_some()).then_some(*id)
        };
        sharing.into_values().filter_map(next).collect()
    }

    /// Asks the machines that have read an archive whether it has gained anything.
    pub(super) fn search_archives_again(&mut self) {
        let has_read = |(_, it): &(_, &Searched)| matches!(it.archived, Some(Ok(_)));
        let readers = self.rounds.searches.answers.iter().filter(has_read);
        for id in Ids::from_iter(readers.map(|(id, _)| *id)) {
            self.ask_to_search(id);
        }
    }

    fn ask_to_search(&mut self, id: ReplicaId) {
        let skips_disk = self.skips_disk(&id);
        match skips_disk {
            true => self.sources.skipped.insert(id),
            false => self.sources.skipped.remove(&id),
        };
        let step = Search {
            skips_disk,
            reads_archive: self.sources.archive_readers.contains(&id),
            ..self.search_step(None)
        };
        self.ask(Topic::Search, [id], step);
    }

    /// A disk that does not count may be a backup, whose other files can tell more than its log.
    fn skips_disk(&self, id: &ReplicaId) -> bool {
        let newest = (self.rounds.fences.answers.get(id)).or(self.rounds.looks.answers.get(id));
        newest
            .and_then(DiskReport::found)
            .is_some_and(|found| found.log.counts)
    }

    fn search_step(&self, merge: Option<Merge>) -> Search {
        Search {
            anchor: self.plan.anchor.pem().into(),
            supersedes: self.plan.supersedes.iter().copied().collect(),
            readers: self.plan.machines().map(|member| member.key).collect(),
            skips_disk: false,
            reads_archive: true,
            merge,
        }
    }

    /// Takes up a reply that has just come.
    pub(super) fn note_source(&mut self, Ticket { node, topic }: Ticket) {
        let (rounds, sources) = (&mut self.rounds, &mut self.sources);
        match topic {
            Topic::Mirror => {
                let tip = (rounds.mirrors.answers.get(&node)).map(|one| Tip::of(&self.plan, one));
                sources.tips.extend(tip.map(|tip| (node, tip)));
            }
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
        self.check_nothing_is_withheld(is_fenced)?;
        self.start_searches();
        let (searches, rounds) = (&self.rounds.searches, &self.rounds);
        // A quiet machine is done without if it had only an archive to read, as another then does.
        let is_due = |id: &ReplicaId| self.is_live(id) || !self.sources.skipped.contains(id);
        let mut first = (searches.pending.iter()).filter(|id| !searches.answers.contains_key(id));
        require(!first.any(is_due) && rounds.comparisons.pending.is_empty())?;
        let looks = &self.rounds.looks;
        let is_unassigned = self.sources.archive_readers.is_empty()
            && looks
                .answers
                .values()
                .any(|report| report.archive.is_some());
        require(!is_unassigned)?;
        require(rounds.merges.pending.is_empty())?;
        if let Some(stale) = self
            .search_failures()
            .find(|why| Obstacle::Replaced.is(why))
        {
            return Err(Self::superseding_hint(stale).into());
        }
        self.check_archives_read(is_fenced)?;
        if self.plan.approval.is_none() {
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
        if !holds_all || !self.plan.floor.is_none_or(is_shown) {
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
        let warnings = self.search_warnings(&best);
        if self.is_dry_run && !best.is_in_memory {
            self.prefetch(holder, best.signed.end)?;
        }
        Ok(Choice {
            sole_holders: (same().filter(|_| on_disks).map(|(id, _)| *id)).collect(),
            holder,
            holders,
            completeness: Completeness::Quorum { disks: 0, of: 0 },
            end: LogEnd::Entry(best.log.last, best.log.seqno),
            log: best.log,
            signed: Some(best.signed),
            is_in_files: !best.is_in_memory,
            forks,
            members: best.members,
            replicas: best.replicas,
            adopts: None,
            warnings,
        })
    }

    /// Sets the machines that have no log fetching the history, while the operators approve.
    fn prefetch(&mut self, holder: ReplicaId, end: Checkpoint) -> Step<()> {
        let (looks, asked) = (&self.rounds.looks.answers, &self.rounds.prefetches);
        let lacks = |id: &&ReplicaId| looks[id].log_summary.is_none() && !asked.was_asked(id);
        let empty = Ids::from_iter(looks.keys().filter(lacks).copied());
        let step = Prefetch {
            anchor: self.plan.anchor.pem().into(),
            holder: self.plan.machine(&holder).expect("it was asked").clone(),
            end,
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
        let is_fresh = |(id, found): &&(ReplicaId, Found)| {
            !self.sources.merged.contains(&(*id, found.signed.end))
        };
        let merge = self.sources.best_merge.iter();
        // A merge that ends in a machine's own log leaves the faster way to that log open.
        let equal = merge.clone().flat_map(|(_, merged)| {
            let is_equal = |(_, one): &&(_, Found)| one.signed == merged.signed;
            offers
                .iter()
                .filter(is_equal)
                .filter(|_| merged.forks.is_empty())
        });
        let all = offers.iter().filter(is_fresh).chain(equal).chain(merge);
        let order = |(_, one): &&(_, Found)| Reverse((one.signed.term, one.signed.end.seqno));
        all.min_by_key(order).cloned()
    }

    /// The points of every source that no merge has taken into account.
    fn unmerged<'a>(
        &'a self,
        offers: &'a [(ReplicaId, Found)],
    ) -> impl Iterator<Item = (ReplicaId, Checkpoint)> {
        let ends = offers.iter().map(|(id, found)| (*id, found.signed.end));
        let merge = self.sources.best_merge.iter();
        let tips = self.sources.tips.iter();
        let tips = tips.flat_map(|(id, tip)| tip.points().map(|point| (*id, point)));
        (ends
            .chain(tips)
            .filter(|pair| !self.sources.merged.contains(pair)))
        .chain(merge.map(|(id, found)| (*id, found.signed.end)))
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
        let wanted = points.iter().copied().chain(claims);
        let is_unknown = |point: &Checkpoint| self.holds(end, *point).is_none();
        let unknown = Vec::from_iter(BTreeSet::from_iter(wanted.filter(is_unknown)));
        if !unknown.is_empty() {
            self.sources.comparing = unknown.iter().map(|point| (end, *point)).collect();
            let step = CompareRoots {
                anchor: self.plan.anchor.pem().into(),
                end,
                points: unknown,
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

    /// Has one machine read every disk that offers a history, the archive and the best mirrors that
    /// have not been read. It never returns a history: the next search takes up the answer.
    fn merge<T>(
        &mut self,
        holder: Option<ReplicaId>,
        offers: &[(ReplicaId, Found)],
        is_fenced: bool,
    ) -> Step<T> {
        self.await_mirrors()?;
        let plan = self.plan.clone();
        let known = self.sources.best_merge.as_ref().map(|(_, found)| found);
        let is_read = |id: &ReplicaId, tip: &Tip| {
            let is_held =
                |point| known.is_some_and(|it| self.holds(it.signed.end, point) == Some(true));
            (tip.points())
                .all(|point| self.sources.merged.contains(&(*id, point)) || is_held(point))
        };
        let mut tips = Vec::from_iter(
            self.sources
                .tips
                .iter()
                .filter(|(id, tip)| !is_read(id, tip)),
        );
        tips.sort_by_key(|(_, tip)| Reverse((tip.committed, tip.end)));
        tips.truncate(MIRRORS_READ);
        let of_tips = tips
            .iter()
            .flat_map(|(id, tip)| tip.points().map(|it| (**id, it)));
        let of_offers = offers.iter().map(|(id, found)| (*id, found.signed.end));
        let covered = BTreeSet::from_iter(of_tips.chain(of_offers));
        let reports = &self.reports(is_fenced).answers;
        let reader = holder.or(reports.keys().copied().find(|id| self.is_live(id)));
        let Some(reader) = reader.filter(|_| !covered.is_subset(&self.sources.merged)) else {
            return Err(self.no_ledger(is_fenced).into());
        };

        let is_wanted = |mirror: &&Member| {
            tips.iter().any(|(id, _)| **id == id_of(mirror))
                || known.is_some_and(|found| found.place == mirror.name)
        };
        let mut disks = Vec::from_iter(offers.iter().filter(|(_, one)| one.is_on_disk));
        disks.dedup_by_key(|(_, found)| found.signed);
        let disks = disks.iter().filter_map(|(id, _)| plan.machine(id).cloned());
        let merge = Merge {
            disks: disks.collect(),
            mirrors: plan.mirrors.iter().filter(is_wanted).cloned().collect(),
            floor: plan.floor,
        };
        let step = self.search_step(Some(merge));
        self.sources.merged.extend(covered);
        self.ask(Topic::Merge, [reader], step);
        require(self.rounds.merges.pending.is_empty())?;
        Err(Stop::Again(
            self.rounds.merges.shortfall("read the other sources"),
        ))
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

    /// The highest checkpoint that each bank has claimed to any node.
    pub(super) fn claims(&self, is_fenced: bool) -> BTreeMap<&str, Checkpoint> {
        let on_nodes = (self.reports(is_fenced).answers.values()).flat_map(|one| &one.claims);
        let mirrors = self.rounds.mirrors.answers.values();
        let on_mirrors = mirrors.flat_map(|one| one.claims.iter().take(MOST_CLAIMS));
        let mut highest = BTreeMap::new();
        for (bank, claim) in on_nodes.chain(on_mirrors) {
            let known = highest.entry(bank.as_str()).or_insert(*claim);
            *known = (*claim).max(*known);
        }
        highest
    }
}
