//! Where a replica gets the entries and the files that a recovery's chosen log needs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use kedge_local::{Goal, Supply};
use kedge_protocol::steps::{CheckSealed, KeepFile, SealedHistory};
use kedge_protocol::{FetchEntries, Prepare, Refusal, Reply, Request};
use kedge_restore::{Finished, Options};
use kedge_store::{FileSource, Marker, SegmentName, Tail, write_atomic};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint};

use crate::replica::job::SupervisorJob;
use crate::replica::{Replica, serving::files};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

impl Replica {
    pub(crate) fn keep_file(
        &self,
        identity: Fingerprint,
        file: KeepFile,
    ) -> BoxFuture<'static, Reply> {
        let disk = self.host.setup.disk.clone();
        let handed_in = self.searches.handed_in.clone();
        let keep = move || {
            let has_log =
                (SegmentName::list_open(&*disk)?.iter()).any(|it| it.is_open_under(&identity));
            let is_of_opening = |name: &SegmentName| {
                matches!(name, SegmentName::Sealed { .. }) || name.is_open_under(&identity)
            };
            let name = SegmentName::parse(&file.name).filter(is_of_opening);
            let name = name.filter(|_| !has_log).ok_or_else(|| {
                Refusal::new(Code::BadRequest, format!("it has no use for {}", file.name))
            })?;
            let mut handed_in = handed_in.lock();
            let mut bytes = match handed_in.take() {
                _ if file.offset == 0 => Vec::new(),
                Some((begun, bytes)) if (begun, bytes.len() as u64) == (name, file.offset) => bytes,
                _ => return Err(Refusal::new(Code::Interrupted, "it lacks the part before")),
            };
            bytes.extend_from_slice(&file.bytes);
            if !file.is_last {
                *handed_in = Some((name, bytes));
                return Ok(());
            }
            match disk.read_end(&name.to_string(), 0) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                    Ok(write_atomic(&*disk, &name.to_string(), &bytes)?)
                }
                read => Ok(read.map(drop)?),
            }
        };
        offload(move || KeepFile::reply(keep())).boxed()
    }

    /// Refuses where finding little would not show that the archive lacks the rest. Blocks.
    pub(crate) fn check_sealed(&self, step: &CheckSealed) -> Result<SealedHistory, Refusal> {
        let anchor = self.anchor.load_full();
        let check =
            |source| crate::sealed_history::check(source, &anchor, &Default::default(), step);
        if !step.is_in_archive {
            return check(&*self.host.setup.disk);
        }
        let unread = |why: String| Refusal::new(Code::ArchiveUnread, why);
        let archive = self.host.setup.archive.as_ref();
        let archive = (archive.ok_or_else(|| unread("none is set".into()))?).for_verdict();
        let found = check(&*archive)?;
        if found.listed().is_empty() && Marker::read(&archive)?.is_none() {
            return Err(unread(
                "it has no marker, so it is gone or not mounted".into(),
            ));
        }
        archive.unheard().map_or(Ok(found), |why| Err(unread(why)))
    }

    /// Ends the anchor's epoch where `step` says. `own` is this replica's log, if it is whole.
    pub(crate) async fn end_epoch(
        self: &Arc<Self>,
        anchor: Anchor,
        own: Option<Tail>,
        step: Prepare,
        job: &SupervisorJob,
    ) -> Result<Finished, Refusal> {
        let host = &self.host;
        let peers = (step.sources.iter()).filter(|source| source.key != host.setup.key);
        let (holder, identity) = (step.holder.clone(), anchor.fingerprint());
        let fetch = async move |wanted: FetchEntries| {
            let connection = (holder.key != host.setup.key).then(|| host.connection(&holder))?;
            let call = wanted.under(identity);
            connection.ask(&call, FETCH_TIMEOUT).await.ok()?
        };
        let early = self.restored_early(&anchor, own.as_ref(), &step.choices);
        let restored = job.cancelled.run_until_cancelled(early).await.flatten();
        if restored.is_none() && !job.cancelled.is_cancelled() {
            self.forget_early_restore();
        }
        let disk: Arc<dyn FileSource> = host.setup.disk.clone();
        let import = self.import.lock().clone();
        let shared = (&step.sources[..], &step.sources[..]);
        let relay = (import.is_none())
            .then(|| self.relay(shared, &job.cancelled))
            .flatten();
        let supply = Supply {
            own: [disk].into_iter().chain(import).collect(),
            archive: host.archive_source(),
            peers: (peers.map(|peer| files::of_peer(host, peer, &job.cancelled))).collect(),
            needs_peer: false,
            restored: Arc::new(restored.into()),
            keep_on: host.setup.disk.clone(),
        };
        let is_kept = step.found.is_none() && anchor.keeper_urls().contains(&step.holder.url);
        let choices = step.choices;
        let goal = Goal {
            floor: self.approved_floor(&anchor.fingerprint()),
            anchor,
            end: step.log,
            root: step.root,
            kept_by: step.found.is_none().then(|| step.holder.clone()),
            holder: step.holder.name,
            shared: step.shared,
            from_files: choices.needs_files(),
            compares_logs: choices.from_files,
            options: Options {
                progress: job.progress.clone(),
                workers: self.workers(&step.sources),
                relay,
                is_last_resort: !is_kept,
                ..choices.into_options()
            },
        };
        self.ledger.end_epoch(goal, own, fetch, supply).await
    }
}
