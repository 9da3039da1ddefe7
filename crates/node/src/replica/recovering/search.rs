//! A replica's search for the furthest history, in the last resort or a drill. It writes nothing.
//!
//! What it finds may be nobody's own log: the archive's runs, say, and a keeper's entries after
//! them. So it is kept in memory, and the other new replicas fetch it from here. They thereby agree
//! on the parts that nothing signs, whatever a source tells each of them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_books::{Directory, Member};
use kedge_local::Summary;
use kedge_protocol::steps::{CompareRoots, Cost, FetchFound, Found, Search, Searched};
use kedge_protocol::{Connection, Refusal, Request};
use kedge_reader::Meter;
use kedge_restore::{
    Backup, Disputed, Expected, Furthest, ReadAhead, Refuted, Sources, Unread, furthest_with,
    holds, left_behind, unattended_lineage, verify_blocks,
};
use kedge_store::{Conflict, Entry, FileSource, Head, LostLogs, ReplicaId, SegmentName, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Hash, Lineage};
use parking_lot::Mutex;

use crate::replica::{Replica, serving::files};

/// How many histories are kept: that of a search, of a merge, and of the search before the mint.
const KEPT: usize = 3;
/// How many copies that did not execute are remembered.
const MOST_REFUTED: usize = 8;
/// A part of a history ends with the entry that takes it past this.
const PART_BYTES: usize = 8 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Searches {
    /// The newest first, each with its signed end.
    found: Mutex<VecDeque<(Checkpoint, Arc<Tail>)>>,
    /// The machines of the operator's last search.
    readers: Mutex<BTreeSet<Fingerprint>>,
    /// What the last search of the archive asked it, if there was one.
    expected: Mutex<Option<Expected>>,
    /// The directory that the last rehearsal restored, and where. The run need not do that again.
    pub rehearsed: Mutex<Option<(Head, Arc<Directory>)>>,
    /// The last history of those found that a rehearsal has executed, by its [`beginning`].
    pub executed: Mutex<Option<Hash>>,
    /// Those that did not execute.
    refuted: Mutex<Vec<Refuted>>,
    /// The holder that the last dry run named.
    pub fetched_from: Mutex<Option<ReplicaId>>,
    /// The segment that an operator is handing in, as far as it has come. It is locked while it is written.
    pub handed_in: Arc<Mutex<Option<PartOfFile>>>,
    /// The way to a later identity that no operator's recovery made, as the files searched show it.
    onward: Mutex<Option<Lineage>>,
    /// What was last fetched, with its holder's key and its end. A fetch holds the lock throughout,
    /// so that a second one waits for it.
    fetched: tokio::sync::Mutex<Option<(Fingerprint, Checkpoint, Tail)>>,
}

type PartOfFile = (SegmentName, Vec<u8>);

/// The disks to search in place of this one's alone.
type Merged = Vec<Arc<dyn FileSource>>;

impl Searches {
    pub fn may_read(&self, key: &Fingerprint) -> bool {
        self.readers.lock().contains(key)
    }

    pub fn has_read_archive(&self) -> bool {
        self.expected.lock().is_some()
    }

    pub fn forget(&self) {
        self.expected.lock().take();
        self.forget_rehearsals();
        self.refuted.lock().clear();
        self.fetched_from.lock().take();
        self.handed_in.lock().take();
        self.forget_fetched();
        self.found.lock().clear();
        self.readers.lock().clear();
        self.onward.lock().take();
    }

    pub fn onward_from(&self, identity: Fingerprint) -> Option<Lineage> {
        self.onward.lock().as_ref()?.since(identity)
    }

    /// Looks in `sources`, which have shown `anchor` to be stale, for the way on from it. Blocks.
    pub fn seek_onward(&self, sources: &Sources, anchor: &Anchor, supersedes: &[Fingerprint]) {
        if let Some(lineage) = unattended_lineage(sources, anchor, supersedes) {
            *self.onward.lock() = Some(lineage);
        }
    }

    pub fn forget_rehearsals(&self) {
        self.rehearsed.lock().take();
        self.executed.lock().take();
    }

    pub fn forget_fetched(&self) {
        let _unless_under_way = self.fetched.try_lock().map(|mut fetched| fetched.take());
    }

    pub fn part(&self, wanted: &FetchFound) -> Option<(Head, Vec<Entry>)> {
        let (log, mut bytes) = (self.get(wanted.end)?, 0);
        if wanted
            .skipped
            .is_some_and(|theirs| theirs != beginning(&log, wanted.skip))
        {
            return None;
        }
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.encoded_len();
            before < PART_BYTES
        };
        let entries = log.entries().skip(wanted.skip).take_while(fits).cloned();
        Some((log.head().clone(), entries.collect()))
    }

    pub fn get(&self, end: Checkpoint) -> Option<Arc<Tail>> {
        let found = self.found.lock();
        (found.iter().find(|(own, _)| *own == end)).map(|(_, log)| log.clone())
    }

    pub fn refute(&self, refuted: Refuted) {
        self.found.lock().retain(|(_, log)| !refuted.is_in(log));
        let mut all = self.refuted.lock();
        all.insert(0, refuted);
        all.truncate(MOST_REFUTED);
    }

    /// A history that is found again stays as it was first found, since others may be fetching it.
    fn keep(&self, end: Checkpoint, log: Tail) -> Arc<Tail> {
        let log = self.get(end).unwrap_or_else(|| Arc::new(log));
        let mut found = self.found.lock();
        found.retain(|(own, _)| *own != end);
        found.push_front((end, log.clone()));
        found.truncate(KEPT);
        log
    }
}

/// Stands for the head and the first `count` entries of a verified log. A block's signature fixes its
/// transactions, so those are left out.
pub(super) fn beginning(log: &Tail, count: usize) -> Hash {
    let mut bytes = log.head().encode();
    for entry in log.entries().take(count) {
        let mut entry = entry.clone();
        if let Some(block) = entry.block_mut() {
            block.records.clear();
        }
        entry.encode(&mut bytes);
    }
    Hash::sha256(&bytes)
}

impl Replica {
    /// Opens the other nodes' files that `step` names.
    pub(crate) fn sources_of(&self, step: &Search) -> Merged {
        *self.searches.readers.lock() = step.readers.iter().copied().collect();
        let open = |node: &Member| match node.key == self.host.setup.key {
            true => self.offered(),
            false => files::of_peer(&self.host, node, &self.stopping),
        };
        (step.merge.iter().flat_map(|it| &it.disks).map(open)).collect()
    }

    /// Blocks.
    pub(crate) fn search(&self, step: Search, mut disks: Merged) -> Result<Searched, Refusal> {
        let (anchor, disk) = (Anchor::from_pem(step.anchor.as_bytes())?, self.offered());
        let (began, meter) = (Instant::now(), Meter::default());
        let archive = (self.host.setup.archive.as_ref()).filter(|_| step.reads_archive);
        let archive = archive.map(|archive| meter.on(&(archive.for_verdict() as _)));
        let ahead = archive.clone().and_then(|archive| {
            let expected = (self.searches.expected.lock().get_or_insert_default()).clone();
            (archive.is_object_store()).then(|| ReadAhead::begin(archive, &expected))
        });
        let archive = ahead.clone().map(|ahead| ahead as _).or(archive);
        // It notes a failure of any read below, as of the note of a conflict.
        let watch = Meter::default();
        let archive = archive.map(|archive| watch.on(&archive));
        let identity = anchor.fingerprint();
        let others = disks.iter_mut().filter(|one| one.label() != disk.label());
        others.for_each(|other| *other = meter.on(other));
        if !step.skips_disk && disks.iter().all(|one| one.label() != disk.label()) {
            disks.push(disk.clone());
        }
        let machines = Vec::from_iter(step.merge.iter().flat_map(|it| it.disks.clone()));
        let wanted = kedge_restore::Search {
            floor: step.merge.and_then(|merge| merge.floor),
            supersedes: step.supersedes,
            gap: step.gap,
            only_descendants: step.terms.as_ref().is_some_and(|it| it.only_descendants),
            known: self.verified_logs(&anchor),
            own_disk: Some(disk.clone()),
            refuted: self.searches.refuted.lock().clone(),
        };
        let set_aside: Arc<dyn FileSource> = Arc::new(LostLogs(self.host.setup.disk.clone()));
        let search = |disks: Vec<_>, wanted: &kedge_restore::Search| {
            let sources = disks.into_iter().chain(archive.clone());
            let sources = sources.chain([set_aside.clone()]).collect();
            furthest_with(&Sources { sources }, &anchor, wanted)
        };
        let mut found = search(disks.clone(), &wanted);
        let dispute = (archive.as_ref()).and_then(|archive| Disputed::read(archive, &anchor));
        let disowned = (archive.as_ref()).and_then(|it| Conflict::disowned(&**it, &anchor).ok()?);
        // What is wrong with the archive is judged against all of this disk's files.
        let is_clean = |found: &Furthest| found.warnings.len() == found.unread.len();
        let is_plain = dispute.is_none() && found.as_ref().is_ok_and(is_clean);
        if step.skips_disk && archive.is_some() && !is_plain {
            if disks.iter().all(|one| one.label() != disk.label()) {
                disks.push(disk.clone());
            }
            found = search(disks.clone(), &wanted);
        }
        if (found.as_ref()).is_err_and(|why| why.code() == Code::StaleIdentity) {
            let sources = disks.iter().cloned().chain(archive.clone()).collect();
            (self.searches).seek_onward(&Sources { sources }, &anchor, &wanted.supersedes);
        }
        if let (Ok(found), Some(dispute)) = (&mut found, &dispute) {
            let has_served = |one: &Arc<dyn FileSource>| {
                let own = (one.label() == disk.label()).then_some(self.host.setup.key);
                let named = || machines.iter().find(|it| it.name == one.label());
                let key = own.or_else(|| Some(named()?.key));
                (step.terms.as_ref())
                    .is_none_or(|terms| key.is_some_and(|it| terms.servers.contains(&it)))
            };
            let sources = disks
                .iter()
                .filter(|one| has_served(one))
                .cloned()
                .collect();
            let served = || furthest_with(&Sources { sources }, &anchor, &wanted).ok();
            let up_to = |last| {
                let gap = Some(wanted.gap.map_or(last, |gap| gap.min(last)));
                let wanted = kedge_restore::Search {
                    gap,
                    ..wanted.clone()
                };
                search(disks.clone(), &wanted).ok()
            };
            dispute.judge(found, wanted.floor, served, up_to);
        }
        if let Some(ahead) = ahead {
            *self.searches.expected.lock() = Some(ahead.expected());
        }
        let end_on = |source: &Arc<dyn FileSource>| {
            let mut ends = found.iter().flat_map(|found| &found.ends);
            ends.find(|(place, _)| *place == source.label())
                .map(|(_, end)| *end)
        };
        let unread = match &found {
            Ok(found) => {
                (found.unread.iter().find(|it| it.is_archive)).map(|it| it.error().to_string())
            }
            Err(error) if error.code() == Code::ArchiveUnread => Some(error.to_string()),
            // An archive in which nothing was found is empty only if it is still the archive.
            Err(_) => (archive.clone())
                .and_then(|it| Unread::of(it, anchor.minted_for().map(|(ledger, _)| ledger)))
                .map(|it| it.error().to_string()),
        };
        let unread = unread.or_else(|| Some(left_behind(&**archive.as_ref()?)?.to_string()));
        let unread = unread.or_else(|| {
            let (archive, why) = archive.as_ref().zip(watch.failure())?;
            Some(format!("{} could not be read ({why})", archive.label()))
        });
        let on_disk = end_on(&disk);
        let archived =
            (archive.as_ref()).map(|it| unread.map_or(Ok(end_on(it).unwrap_or_default()), Err));
        // That is told above. An operator who goes on without the archive needs the disks' own reason.
        if found
            .as_ref()
            .is_err_and(|why| why.code() == Code::ArchiveUnread)
        {
            let sources = disks.into_iter().chain([set_aside]).collect();
            found = furthest_with(&Sources { sources }, &anchor, &wanted);
        }
        let unreached = found.as_ref().ok().map(|found| found.unreached.clone());
        let leftovers = found.iter().flat_map(|found| &found.leftovers);
        let own = leftovers.filter(|(place, _)| *place == disk.label());
        let leftovers = own.map(|(_, end)| *end).collect();
        let found = (found.map(|found| self.keep_found(&identity, found))).map_err(Refusal::from);
        let cost = Cost {
            seconds: began.elapsed().as_secs_f64(),
            requests: meter.reads(),
            bytes: meter.bytes(),
        };
        tracing::info!(
            cost.seconds,
            cost.requests,
            cost.bytes,
            "searched for the ledger's end"
        );
        Ok(Searched {
            found,
            on_disk,
            archived,
            cost,
            disowned,
            unreached,
            leftovers,
            is_half_refreshed: Backup::is_half_refreshed(&*self.host.setup.disk),
        })
    }

    /// The log in memory, and what earlier searches found.
    fn verified_logs(&self, anchor: &Anchor) -> Vec<Tail> {
        let own = (self.ledger.loaded(&anchor.fingerprint())).and_then(|open| open.tail());
        let found = self.searches.found.lock().clone().into_iter();
        let logs = found.map(|(_, log)| Tail::clone(&log)).chain(own);
        logs.filter(|log| log.head().key == anchor.key()).collect()
    }

    fn keep_found(&self, identity: &Fingerprint, found: Furthest) -> Found {
        // The same end may have been found with a start that cannot be restored, or beyond a hole.
        let first = found.tail.head().first();
        let is_spent =
            |(end, log): &(_, Arc<Tail>)| *end == found.signed.end && first < log.head().first();
        self.searches.found.lock().retain(|it| !is_spent(it));
        let log = self.searches.keep(found.signed.end, found.tail);
        let (mut summary, members, replicas) = self.describe(identity, &Summary::from(&*log));
        summary.counts = false;
        Found {
            log: summary,
            signed: found.signed,
            is_on_disk: found.place == self.offered().label(),
            is_in_memory: false,
            place: found.place,
            members,
            replicas,
            forks: found.forks,
            warnings: found.warnings,
        }
    }

    /// Blocks.
    pub(crate) fn compare_roots(&self, step: &CompareRoots) -> Result<Vec<Option<bool>>, Refusal> {
        let (anchor, sources) = (
            Anchor::from_pem(step.anchor.as_bytes())?,
            self.near_and(&step.sources),
        );
        let log = match self.searches.get(step.end) {
            Some(found) => found,
            None => Arc::new(self.read_log(&anchor)?),
        };
        if !holds(&sources, &log, step.end)? {
            return Err(Refusal::catching_up("that history is no longer here"));
        }
        let compare = |point: &Checkpoint| holds(&sources, &log, *point).ok();
        Ok(step.points.iter().map(compare).collect())
    }

    /// The history that `holder` has found, verified. `on_part` sees it grow, still unverified.
    pub(crate) async fn fetch_found(
        &self,
        anchor: &Anchor,
        holder: &Member,
        end: Checkpoint,
        on_part: impl Fn(&Tail),
    ) -> Result<Tail, Refusal> {
        let message = format!("{} cannot supply the history that it found", holder.name);
        let gone = || Refusal::new(Code::LogUnavailable, &message);
        if holder.key == self.host.setup.key {
            return Ok(Tail::clone(&*self.searches.get(end).ok_or_else(gone)?));
        }
        let mut fetched = self.searches.fetched.lock().await;
        // The holder is asked all the same, for it may have found an earlier start since.
        let same = fetched
            .as_ref()
            .filter(|it| (it.0, it.1) == (holder.key, end));
        let same = same.map(|(.., log)| log.clone());
        // The usual connection may date from before the holder knew this machine, and carries the
        // small calls that must not wait behind these.
        let connection = Connection::new(self.host.setup.network.clone(), holder.clone());
        // An earlier fetch serves as far as it goes, although its holder or its end was another.
        let mut log = fetched.as_ref().map(|(.., log)| log.clone());
        let mut is_earlier = log.is_some();
        let log = loop {
            let skip = log.iter().flat_map(Tail::entries).count();
            let skipped = log.as_ref().map(|log| beginning(log, skip));
            let call = FetchFound { end, skip, skipped }.under(anchor.fingerprint());
            let part = connection.ask(&call, FETCH_TIMEOUT).await;
            if let Some(same) = same.as_ref().filter(|_| is_earlier)
                && !matches!(part, Ok(None))
            {
                return Ok(same.clone());
            }
            let part = part?;
            if std::mem::take(&mut is_earlier) && part.is_none() {
                log = None;
                continue;
            }
            let (head, entries) = part.ok_or_else(gone)?;
            let is_last = entries.iter().map(Entry::encoded_len).sum::<usize>() < PART_BYTES;
            let mut longer = log.unwrap_or_else(|| Tail::new(head, Vec::new()));
            longer.extend(entries)?;
            if is_last {
                break longer;
            }
            on_part(&longer);
            log = Some(longer);
        };
        let anchor = anchor.clone();
        let log = offload(move || verify_blocks(&anchor, &log).map(|()| log)).await?;
        *fetched = Some((holder.key, end, log.clone()));
        Ok(log)
    }

    /// What is near, and then the files of the other `machines`.
    pub(super) fn near_and(&self, machines: &[Member]) -> Sources {
        let peers = machines.iter().filter(|it| it.key != self.host.setup.key);
        let mut sources = self.near();
        (sources.sources).extend(peers.map(|it| files::of_peer(&self.host, it, &self.stopping)));
        sources
    }

    fn near(&self) -> Sources {
        let own = [self.offered()].into_iter();
        let sources = own.chain(self.host.archive_source()).collect();
        Sources { sources }
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{EntryId, Index};
    use kedge_trust::merkle::Frontier;
    use kedge_trust::{Format, LedgerId, ServiceKey, Term};

    use super::*;

    #[test]
    fn a_holder_goes_on_only_from_a_beginning_that_is_its_own() {
        let head = Head::genesis(
            Format::NEWEST,
            LedgerId([1; 16]),
            ServiceKey::generate().public(),
        );
        let log = |terms: &[u64]| {
            let blank = |(index, term): (u64, &u64)| Entry {
                id: EntryId {
                    term: Term(*term),
                    index: Index(index),
                },
                payload: kedge_store::Payload::Blank,
            };
            Tail::new(
                head.clone(),
                (0..).zip(terms).map(blank).collect::<Vec<_>>(),
            )
        };
        let (searches, end) = (Searches::default(), Checkpoint::of(&Frontier::new()));
        searches.keep(end, log(&[1, 1, 2]));
        let beyond = |terms: &[u64]| {
            let (skip, skipped) = (terms.len(), Some(beginning(&log(terms), terms.len())));
            Some(searches.part(&FetchFound { end, skip, skipped })?.1.len())
        };
        assert_eq!([beyond(&[1]), beyond(&[1, 1, 2])], [Some(2), Some(0)]);
        assert_eq!([beyond(&[1, 2]), beyond(&[1, 1, 2, 2])], [None, None]);
    }
}
