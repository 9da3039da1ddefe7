//! What the archive has to say, besides the history that a search finds in it.

use kedge_protocol::steps::{DiskDetails, Searched};
use kedge_protocol::{DiskReport, Refusal};
use kedge_store::Disowned;
use kedge_trust::{Checkpoint, Code};

use super::{Machine, Step, require};
use crate::round::Obstacle;

impl Machine {
    pub(super) fn heeds_archives(&self) -> bool {
        !(self.plan.without_archive || self.plan.is_copy())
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

    /// The signed ends of the runs that damage has cut off from the rest of the archive.
    pub(super) fn stranded_ends(&self) -> impl Iterator<Item = Checkpoint> {
        let open = self.archive_searches().filter(|it| it.disowned.is_none());
        open.flat_map(|it| &it.unreached)
            .flat_map(|it| it.ends.iter().copied())
    }

    fn archive_searches(&self) -> impl Iterator<Item = &Searched> {
        (self.sources.archived.values()).filter(|_| self.heeds_archives())
    }

    /// Through keepers: has one machine read each archive, and waits until that has answered or failed.
    pub(super) fn hear_archives(&mut self) -> Step<()> {
        let readers = self.archive_readers(true);
        for id in readers
            .into_iter()
            .filter(|_| !self.plan.without_archive)
            .collect::<Vec<_>>()
        {
            self.sources.archive_readers.insert(id);
            self.ask_to_search(id);
        }
        require((self.sources.archive_readers).is_disjoint(&self.rounds.searches.pending))
    }

    /// How far each archive that was heard shows the ledger to be acknowledged.
    pub(super) fn archived_ends(&self) -> impl Iterator<Item = Checkpoint> {
        self.archive_searches().filter_map(|searched| {
            let found = searched.found.as_ref().ok()?;
            let confirmed = *searched.archived.as_ref()?.as_ref().ok()?;
            Some(match confirmed < found.signed.end.seqno {
                true => found.signed.committed,
                false => found.signed.end,
            })
        })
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
        self.hear_archives()?;
        let open = (self.archive_searches()).filter(|it| it.disowned != Some(Disowned::Successor));
        let mut failures = open.filter_map(|it| it.found.as_ref().err());
        let Some(why) = failures.find(|why| Obstacle::Replaced.is(why)) else {
            return Ok(());
        };
        let message = format!(
            "The archive contradicts the keepers. If a clone or a stranger wrote that, add \
             --without-archive.\n{why}"
        );
        Err(Self::superseding_hint(Refusal::new(why.code, message)).into())
    }
}
