//! Shows before the fence whether a history can be restored, and what it lacks. It writes nothing.

use std::sync::Arc;

use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Gap, Outlook, Rehearse, Rehearsed, Settings};
use kedge_restore::{
    Error, Options, Refuted, Sources, check_unbroken, last_gap, last_gap_after, missing_history,
    restore,
};
use kedge_store::Tail;
use kedge_trust::{Anchor, Code};

use super::choices::unusable_snapshot;
use super::disk_report::foreseen;
use super::search::beginning;
use crate::replica::Replica;

impl Replica {
    /// Restores a log as a recovery would, for its directory and the operator's receipts. Blocks.
    ///
    /// A disk that has served is looked at too. A replica gets a new disk, and serves at once. The
    /// others are lost before it has fetched their history, which may then be nowhere.
    pub(crate) fn rehearse(&self, step: Rehearse) -> Result<Rehearsed, Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        let sources = self.near_and(step.sources.as_deref().unwrap_or_default());
        let log = match step.found {
            Some(end) => self.searches.get(end),
            None => Some(Arc::new(self.read_log(&anchor)?)),
        };
        // A receipt that a shorter log lacks would say nothing about the ledger.
        let log = (log.filter(|log| log.last_id() >= step.log.last()))
            .ok_or_else(|| Refusal::catching_up("this disk holds less than was looked at"))?;
        let loaded = self.loaded_rehearsal(&anchor, &step);
        std::thread::scope(|scope| {
            let looking = scope.spawn(|| missing_history(&sources, log.head()));
            let restore = || self.rehearse_from(&sources, (&anchor, Tail::clone(&log)), &step);
            let (rehearsed, is_longer) = loaded.map_or_else(restore, |it| Ok((it, false)))?;
            let hole = looking.join().expect("a listing does not panic");
            let restores = matches!(rehearsed.outlook, Some(Ok(_)));
            Ok(Rehearsed {
                hole: if is_longer {
                    rehearsed.hole
                } else {
                    hole.filter(|_| restores)
                },
                ..rehearsed
            })
        })
    }

    /// The answer from the state in memory, if this replica has served it and a recovery would use it.
    fn loaded_rehearsal(&self, anchor: &Anchor, step: &Rehearse) -> Option<Rehearsed> {
        (step.found.is_none() && !step.choices.needs_files()).then_some(())?;
        let report = self.disk_report(anchor);
        let details = report.details().filter(|it| it.is_own)?;
        Some(Rehearsed {
            outlook: Some(Ok(details.outlook.clone()?)),
            settings: report.settings?,
            hole: None,
            replicas: report.replicas,
            keeper_lists: report.lineage.map(|it| it.keeper_lists).unwrap_or_default(),
        })
    }

    /// Also says whether the log had to be lengthened backwards. Only then does it look for a hole.
    fn rehearse_from(
        &self,
        sources: &Sources,
        (anchor, mut log): (&Anchor, Tail),
        step: &Rehearse,
    ) -> Result<(Rehearsed, bool), Refusal> {
        let mut options = Options {
            full_replay: false,
            is_last_resort: true,
            ..step.choices.clone().into_options()
        };
        let attempt = |log: &Tail, options: &Options| {
            self.restore_directory(sources, (anchor, log), options, step.found.is_some())
        };
        let gap_of = |error: &Error, log: &Tail| {
            (error.code() == Code::LedgerDamaged && step.sources.is_some()).then_some(())?;
            // Only a history that was searched for has others to give way to.
            match step.found {
                Some(_) => last_gap_after(error, sources, log.head()),
                None => last_gap(sources, log.head()),
            }
        };
        let mut restored = attempt(&log, &options);
        if let (Err(why), Some(end)) = (&restored, step.found)
            && self.searches.get(end).is_none()
        {
            let message = format!("the copy of the log that was found does not execute: {why}");
            return Err(Refusal::new(Code::LogUnavailable, message));
        }
        // Another disk may hold the missing segment's entries, still unsealed.
        let disks = sources.sources.iter().filter(|it| !it.is_archive());
        let others = disks.filter_map(|it| Tail::read(&**it, &anchor.fingerprint()).ok()?);
        let is_longer = restored.as_ref().is_err_and(Error::lacks_files)
            && others.filter(|other| log.extend_back(other)).count() > 0;
        if is_longer {
            restored = attempt(&log, &options);
        }
        // The file that the operator names has rotted, and the replay in its place meets an old gap.
        // Any other snapshot would cross that, so it is no reason to give up what follows.
        if let (Err(why), Some(named)) = (&restored, options.snapshot.take())
            && why.lacks_files()
        {
            match attempt(&log, &options) {
                Err(_) if why.rejected_snapshot().is_some() => {
                    return Err(unusable_snapshot(&named, why));
                }
                Err(other)
                    if gap_of(&other, &log).is_some_and(|it| Some(it) < gap_of(why, &log)) => {}
                otherwise => restored = otherwise,
            }
        }
        if step.choices.full_replay && restored.is_ok() {
            check_unbroken(sources, anchor, &log)?;
        }
        let rehearsed = match restored {
            Ok(directory) => {
                let directory = foreseen(&directory, log.entries());
                Rehearsed {
                    settings: Settings::of(&directory),
                    outlook: Some(Ok(Outlook::of(&directory, log.head().link.as_ref()))),
                    hole: is_longer
                        .then(|| missing_history(sources, log.head()))
                        .flatten(),
                    replicas: directory.replicas().cloned().collect(),
                    keeper_lists: directory.lineage().keeper_lists().to_vec(),
                }
            }
            Err(error) => {
                let (first, last) = gap_of(&error, &log).ok_or(error)?;
                Rehearsed {
                    settings: Settings::default(),
                    outlook: Some(Err(Gap { first, last })),
                    hole: None,
                    replicas: Vec::new(),
                    keeper_lists: Vec::new(),
                }
            }
        };
        Ok((rehearsed, is_longer))
    }

    /// The directory at the start of `log`, which is executed if it `is_found` in files.
    fn restore_directory(
        &self,
        sources: &Sources,
        (anchor, log): (&Anchor, &Tail),
        options: &Options,
        is_found: bool,
    ) -> Result<Arc<Directory>, Error> {
        // Only executing it shows whether a copy is true in what nobody signed.
        let found = is_found.then(|| beginning(log, usize::MAX));
        let must_execute = !options.receipts.is_empty()
            || (found.is_some() && found != *self.searches.executed.lock());
        let known = self.searches.rehearsed.lock().clone();
        let known = known.filter(|(head, _)| head == log.head() && !must_execute);
        if let Some((_, directory)) = known {
            return Ok(directory);
        }
        let tried = (must_execute && options.receipts.is_empty())
            .then(|| self.try_on_early_restore(anchor, log));
        let (directory, executed) = match tried.flatten() {
            Some(tried) => tried,
            None => {
                let restored = restore(sources, anchor, log, options)?;
                let directory = restored.executor.committed().directory();
                let finished = must_execute.then(|| restored.finish(log));
                (directory, finished.transpose().map(drop))
            }
        };
        // A later run may not name that snapshot.
        *self.searches.rehearsed.lock() =
            (options.snapshot.is_none()).then(|| (log.head().clone(), directory.clone()));
        if must_execute {
            executed.inspect_err(|why| {
                if let Some(refuted) = found.and_then(|_| Refuted::of(log, why)) {
                    self.searches.refute(refuted);
                }
            })?;
            *self.searches.executed.lock() = found;
        }
        Ok(directory)
    }
}
