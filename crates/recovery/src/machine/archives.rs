//! What the archive has to say against a recovery that has enough disks.
//!
//! The replicas are off while the service moves on and takes payments. The new machines are lost, and
//! the old ones return, with last month's copy of the operator's folder. Every disk counts, and only
//! the archive knows that to reopen them loses all that came since.

use kedge_protocol::steps::{DiskDetails, Found, Searched};
use kedge_protocol::{DiskReport, Refusal};
use kedge_restore::Warning;
use kedge_rules::disks::LogSummary;
use kedge_store::Disowned;
use kedge_trust::{Checkpoint, Code};

use super::choose::log_summaries;
use super::search::Sources;
use super::{Machine, Step, require};
use crate::round::Obstacle;

fn is_doubtful(searched: &Searched) -> bool {
    (searched.found.as_ref()).map_or_else(
        |why| Obstacle::Replaced.is(why),
        |found| !found.forks.is_empty(),
    )
}

impl Machine {
    fn heeds_archives(&self) -> bool {
        !(self.plan.without_archive || self.plan.drill || self.plan.import.is_some())
    }

    /// What to say if the service is known to have an archive, and no machine is set to use any.
    pub(super) fn unset_archive(&self) -> Option<String> {
        let looks = &self.rounds.looks.answers;
        let mut details = looks.values().filter_map(DiskReport::details);
        let noted = details.find_map(|it| it.former_archive.as_ref());
        let place = self.plan.archive.as_ref().or(noted)?;
        (!looks.is_empty() && looks.values().all(|it| it.archive.is_none())).then(|| {
            format!("the service has the archive {place}, and no machine that answers has `archive` in its node.toml")
        })
    }

    /// Refuses a loss while nothing here could know of an archive.
    ///
    /// The archive is set in the nodes' own settings, and those machines are lost. New ones are
    /// prepared without it, and given last night's backup. The archive holds every payment since.
    pub(super) fn check_archive_is_known(&self) -> Result<(), Refusal> {
        let would_know = |report: &DiskReport| {
            // That note lies beside its settings, and does not come with a copy of a disk.
            let has_served = |it: &DiskDetails| {
                it.operators.is_some() || (it.is_own && report.named_by_root.is_some())
            };
            report.archive.is_some() || report.details().is_none_or(has_served)
        };
        if !self.heeds_archives() || self.rounds.looks.answers.values().any(would_know) {
            return Ok(());
        }
        let message = "no machine that answers has ever served, and none has `archive` in its \
                       node.toml, so nothing shows whether the service had an archive. No loss is \
                       named.\nIf it had one, set it there and restart the machines. If it had none, \
                       add --without-archive";
        Err(Refusal::new(Code::ArchiveUnread, message))
    }

    /// Has one machine read each archive, or another if that one has failed.
    pub(super) fn ask_archives(&mut self) {
        if self.heeds_archives() {
            // A search that began before enough disks had reported may doubt what they explain.
            let Sources {
                archived,
                were_lenient,
                ..
            } = &self.sources;
            let doubts = |(id, it): &(&_, &Searched)| {
                is_doubtful(it)
                    && !were_lenient.contains(id)
                    && !self.rounds.searches.pending.contains(id)
            };
            let again = Vec::from_iter(archived.iter().filter(doubts).map(|(id, _)| *id));
            let fresh = self.archive_readers(true);
            self.rounds
                .searches
                .answers
                .retain(|id, _| !again.contains(id));
            for id in fresh.into_iter().chain(again) {
                self.sources.were_lenient.insert(id);
                self.sources.archive_readers.insert(id);
                self.sources.lenient.insert(id);
                self.ask_to_search(id);
            }
        }
    }

    /// Waits until each archive has answered or failed. Its reads end at a silence, so no timer is needed.
    pub(super) fn await_archives(&mut self, best: &LogSummary) -> Step<()> {
        self.ask_archives();
        let (readers, searches) = (&self.sources.archive_readers, &self.rounds.searches);
        // Its archive has answered once. To go on would be to refuse for what the disks may explain.
        let is_asked_again =
            |id| self.sources.lenient.contains(id) && searches.pending.contains(id);
        require(
            !(self.sources.archived.iter()).any(|(id, it)| is_asked_again(id) && is_doubtful(it)),
        )?;
        let unread = self.unread_archives(false);
        if !self.heeds_archives() || unread.is_empty() {
            return Ok(());
        }
        require(!readers.is_empty() && readers.is_disjoint(&searches.pending))?;
        if !self.may_be_images(best, false) {
            return Ok(());
        }
        let message = format!(
            "enough disks count, but their machines have restarted. If those were put back from \
             images, the archive holds more than they do.\n{}\nMend that and run this command again. \
             If no machine or disk was put back, --disks-intact needs no archive. Otherwise, if the \
             archive is gone for good, add --without-archive",
            unread.join("\n")
        );
        Err(Refusal::new(Code::ArchiveUnread, message).into())
    }

    /// Whether neither a majority that kept running nor the operator rules out a rollback of `best`.
    ///
    /// Every machine is put back from an image, and every disk counts. Only the archive has the 300
    /// payments since. A recovery that has not heard it would record that nothing is lost.
    fn may_be_images(&self, best: &LogSummary, is_fenced: bool) -> bool {
        let logs = log_summaries(&self.reports(is_fenced).answers);
        let has_kept_running = |id: &_| logs.get(id).is_some_and(|log| log.counts && log.cleared);
        !(self.plan.attestation.disks_intact || best.quorum.may_elect(has_kept_running))
    }

    /// Whether `best` is not known to be whole without an archive that the plan leaves out, or that is
    /// damaged beyond it.
    pub(super) fn forgoes_archive(&self, best: &LogSummary, is_fenced: bool) -> bool {
        let mut reports = self.reports(is_fenced).answers.values();
        let is_left_out = self.plan.without_archive && reports.any(|it| it.archive.is_some());
        (is_left_out || self.damage_beyond(best).is_some()) && self.may_be_images(best, is_fenced)
    }

    /// What is wrong with a file in the archive that may hold more than `best`.
    pub(super) fn damage_beyond(&self, best: &LogSummary) -> Option<&str> {
        self.archive_searches().find_map(|it| match &it.found {
            Ok(_) => it.unreached.as_ref()?.beyond(best.last, best.seqno),
            Err(why) => Obstacle::Damaged.is(why).then_some(&why.message[..]),
        })
    }

    /// The signed ends of the runs that damage has cut off from the rest of the archive.
    pub(super) fn stranded_ends(&self) -> impl Iterator<Item = Checkpoint> {
        let open = self.archive_searches().filter(|it| it.disowned.is_none());
        open.flat_map(|it| &it.unreached)
            .flat_map(|it| it.ends.iter().copied())
    }

    fn unheard_archive(&self, best: &LogSummary) -> Option<Warning> {
        let mut unread = self.unread_archives(false);
        // A running service has gone on since its replicas were looked at.
        unread.extend(
            self.damage_beyond(best)
                .filter(|_| !best.cleared)
                .map(String::from),
        );
        let message = format!(
            "enough disks count, but the archive was not compared with them: {}",
            unread.join("; ")
        );
        (self.heeds_archives() && !unread.is_empty())
            .then(|| Warning::new(Code::ArchiveUnread, message))
    }

    fn archive_searches(&self) -> impl Iterator<Item = &Searched> {
        (self.sources.archived.values()).filter(|_| self.heeds_archives())
    }

    /// The other histories that were passed over.
    pub(super) fn archive_warnings(&self, best: &LogSummary) -> Vec<Warning> {
        let all = self.archived().flat_map(|found| &found.warnings);
        let diverged = all.filter(|it| it.code == Code::HistoryDiverged).cloned();
        diverged.chain(self.unheard_archive(best)).collect()
    }

    fn archived(&self) -> impl Iterator<Item = &Found> {
        (self.archive_searches()).filter_map(|it| it.found.as_ref().ok())
    }

    /// All that is uploaded was committed, but for an unconfirmed end.
    pub(super) fn archived_ends(&self) -> impl Iterator<Item = Checkpoint> {
        let ends = self.archive_searches().filter_map(|searched| {
            let Found { place, signed, .. } = searched.found.as_ref().ok()?;
            let mut reports = self.rounds.looks.answers.values();
            reports.find(|it| it.archive.as_ref() == Some(place))?;
            Some(match searched.archived {
                Some(Ok(confirmed)) if confirmed < signed.end.seqno => signed.committed,
                _ => signed.end,
            })
        });
        ends.chain(self.stranded_ends())
    }

    pub(super) fn has_archived_fork(&self) -> bool {
        let mut open = self.archive_searches().filter(|it| it.disowned.is_none());
        open.any(|it| it.found.as_ref().is_ok_and(|found| !found.forks.is_empty()))
    }

    /// Hears the archive if a replica has stopped for word of a successor that no keeper has signed.
    ///
    /// The replicas and keepers that a last resort took for lost return, and stop on its notice. With an
    /// old copy of the operator's folder, the keepers would reopen them beside the service.
    pub(super) fn heed_hearsay(&mut self) -> Step<()> {
        let mut fences = (self.rounds.looks.answers.values()).filter_map(|it| it.fence.as_ref());
        if !self.heeds_archives() || !fences.any(|it| *it == Default::default()) {
            return Ok(());
        }
        self.ask_archives();
        require((self.sources.archive_readers).is_disjoint(&self.rounds.searches.pending))?;
        Ok(self.check_no_successor_is_archived()?)
    }

    pub(super) fn check_no_successor_is_archived(&self) -> Result<(), Refusal> {
        self.archived_successor().map_or(Ok(()), |why| {
            let message = format!("{}{}", self.way_past_the_archive(), why.message);
            Err(Self::superseding_hint(Refusal::new(why.code, message)))
        })
    }

    fn archived_successor(&self) -> Option<&Refusal> {
        let open = (self.archive_searches()).filter(|it| it.disowned != Some(Disowned::Successor));
        let mut failures = open.filter_map(|it| it.found.as_ref().err());
        failures.find(|why| Obstacle::Replaced.is(why))
    }

    /// A line for a refusal that enough disks would not have met but for the archive.
    pub(super) fn way_past_the_archive(&self) -> &'static str {
        let logs = self.rounds.looks.answers.values();
        let last = logs
            .filter_map(|it| Some(it.log_summary.as_ref()?.seqno))
            .max();
        let objects = self.archived_successor().is_some()
            || self.has_archived_fork()
            || self.archived_ends().any(|end| Some(end.seqno) > last);
        match objects {
            true => {
                "The archive contradicts the disks. If a clone or a stranger wrote that, add \
                 --without-archive, and --disks-intact too if the replicas have restarted.\n"
            }
            false => "",
        }
    }
}
