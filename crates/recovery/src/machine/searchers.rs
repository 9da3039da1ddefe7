//! Which machine searches what: each its own files, and one of them each archive.

use std::collections::BTreeMap;

use kedge_books::Member;
use kedge_protocol::DiskReport;
use kedge_protocol::steps::{Merge, Search, SearchTerms, Searched};
use kedge_store::ReplicaId;

use super::{Machine, Topic};
use crate::{Health, Ids, Timer};

impl Machine {
    /// Has each machine that has reported search its own files, and one of them each archive.
    pub(super) fn start_searches(&mut self) {
        self.ask_mirrors();
        let has_waited = self.has_waited_for_disks();
        let readers = self.archive_readers(has_waited);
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

    /// Whether the machines that are about as near as the first to report have had time to.
    pub(super) fn has_waited_for_disks(&mut self) -> bool {
        let looks = &self.rounds.looks;
        looks.pending.is_empty() || (!looks.answers.is_empty() && self.has_elapsed(Timer::Disks))
    }

    /// A further machine for each archive that none has read or is reading. It is the one that read
    /// it for an earlier command, which knows what to ask and has its connections, or else the one
    /// with the longest log, which has least to read. All the others follow the first that fails.
    pub(super) fn archive_readers(&self, has_waited: bool) -> Ids {
        let (looks, searches) = (&self.rounds.looks, &self.rounds.searches);
        let has_tried = |id: &ReplicaId| self.sources.archive_readers.contains(id);
        let will_do = |id: &ReplicaId| match searches.answers.get(id) {
            Some(searched) => matches!(searched.archived, Some(Ok(_))),
            None => searches.pending.contains(id) && self.is_live(id),
        };
        let mut sharing = BTreeMap::<&str, Vec<(&ReplicaId, &DiskReport)>>::new();
        // Behind the fence, nothing counts that a machine has read which refused it.
        let takes_part = |(id, _): &(&ReplicaId, _)| !self.rounds.fences.refusals.contains_key(id);
        for (id, report) in looks.answers.iter().filter(takes_part) {
            let archive = report.archive.as_deref();
            archive.inspect(|archive| sharing.entry(archive).or_default().push((id, report)));
        }
        let is_complete = !(looks.pending.iter()).any(|id| self.is_live(id));
        // That machine is busy serving the others, so it reports last. Another would read all again.
        let is_coming = |id: ReplicaId| {
            looks.pending.contains(&id)
                && matches!(self.health_of(&id), Health::Unheard | Health::Live)
        };
        let has_waited = has_waited
            && !(looks.answers.values()).any(|report| report.fetched_from.is_some_and(is_coming));
        let next = |machines: Vec<(&ReplicaId, &DiskReport)>| {
            let is_read = machines.iter().any(|(id, _)| has_tried(id) && will_do(id));
            // Each would wait for a silent archive in its turn, while the service stays closed.
            let has_failed = !is_read && machines.iter().any(|(id, _)| has_tried(id));
            let untried = machines
                .into_iter()
                .filter(|(id, _)| !is_read && !has_tried(id));
            if has_failed {
                return untried.map(|(id, _)| *id).collect();
            }
            let best = untried.max_by_key(|(_, it)| {
                (
                    it.has_searched,
                    it.log_summary.as_ref().map(|log| log.seqno),
                )
            });
            let is_ready = |(_, report): &(_, &DiskReport)| {
                report.has_searched || has_waited && (is_complete || report.signed_end.is_some())
            };
            Ids::from_iter(best.filter(is_ready).map(|(id, _)| *id))
        };
        sharing.into_values().flat_map(next).collect()
    }

    /// Asks the machines that have read an archive whether it has gained anything.
    pub(super) fn search_archives_again(&mut self) {
        let has_read = |(_, it): &(_, &Searched)| matches!(it.archived, Some(Ok(_)));
        let readers = self.rounds.searches.answers.iter().filter(has_read);
        for id in Ids::from_iter(readers.map(|(id, _)| *id)) {
            self.ask_to_search(id);
        }
    }

    pub(super) fn ask_to_search(&mut self, id: ReplicaId) {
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

    /// Those whose files can be read just now.
    pub(super) fn live_machines(&self, is_fenced: bool) -> Vec<Member> {
        let live = (self.reports(is_fenced).answers.keys()).filter(|id| self.is_live(id));
        let machines = live.filter_map(|id| self.plan.machine(id).cloned());
        machines.chain(self.keepers_left()).collect()
    }

    pub(super) fn search_step(&self, merge: Option<Merge>) -> Search {
        let served = (self.rounds.looks.answers.iter()).filter(|(_, report)| has_served(report));
        let servers = served.filter_map(|(id, _)| self.plan.machine(id));
        Search {
            anchor: self.plan.anchor.pem().into(),
            supersedes: self.plan.supersedes.iter().copied().collect(),
            readers: self.plan.machines().map(|member| member.key).collect(),
            skips_disk: false,
            reads_archive: true,
            merge,
            gap: self.gap.map(|gap| gap.first),
            terms: Some(SearchTerms {
                servers: servers.map(|member| member.key).collect(),
                only_descendants: self.goes_through_keepers(),
                ..SearchTerms::default()
            }),
        }
    }
}

/// Whether the disk has served the identity, as a backup has not.
pub(super) fn has_served(report: &DiskReport) -> bool {
    match report.details() {
        Some(details) => details.is_own,
        None => report.log_summary.iter().any(|log| log.counts),
    }
}
