//! Opens the ledger at the start of a segment. A first start, a restart, a recovery, a long sleep and
//! a damaged disk all come this one way.
//!
//! The log is gathered from the feed, in memory, until it may take the place of the disk's. What
//! precedes it is the upkeep's to fetch, and the old log stays in `set-aside/` until that is done.
//!
//! It begins at a cut that has evidence. Replicas with busy disks record that late, and for few cuts.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kedge_books::{Block, Executor, State};
use kedge_local::Loaded;
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{
    Ancestry, Entry, FileSource, Head, Log, Manifest, Sealer, SegmentName, Tail, block_ends,
    if_sound, note_forked,
};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Chain, Checkpoint, Epoch, Evidence, Seqno};
use parking_lot::RwLock;
use tokio::time::{Instant, timeout};

use super::hold::Held;
use super::{Job, Keeping, SignedTip, UNAWAITED};
use crate::backoff::Backoff;
use crate::books::replay;
use crate::relay::{Gone, Logged, RUN_BYTES, Span};

/// This much is gathered at most while no cut has evidence: two of the longest segments.
const EVIDENCE_WITHIN_BYTES: usize = 1 << 30;
/// How often a mirror whose disk is ahead of the feed looks whether the service is open.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A replica has a manifest only once it has sealed that segment.
const ALARM_AFTER: Duration = Duration::from_secs(15);

/// A place at which the ledger can begin.
pub struct Start {
    head: Head,
    state: State,
    /// Kept, so that a disk which fails can be written again while no replica runs.
    manifest: OnceLock<Manifest>,
}

impl Start {
    pub fn new(head: Head, state: State) -> Self {
        Self {
            head,
            state,
            manifest: OnceLock::new(),
        }
    }

    pub fn seqno(&self) -> Seqno {
        self.head.start.seqno()
    }

    /// Executes `log` up to the cut of its evidence, and has it begin there. Blocks.
    fn move_on(self: Arc<Self>, log: &mut Gathered) -> Result<Arc<Self>, String> {
        let Some(Evidence { seqno, .. }) = log.evidence.filter(|it| it.seqno > self.seqno()) else {
            return Ok(self);
        };
        let executor = RwLock::new(Executor::new(self.state.clone()));
        let segments = &mut log.tail.segments;
        for segment in segments.extract_if(.., |it| it.head.start.seqno() < seqno) {
            let blocks = segment.entries.iter().filter_map(Entry::block);
            for block in blocks.filter(|block| block.count > 0) {
                replay(&executor, block, None, &mut Vec::new())
                    .map_err(|_| format!("the block at seqno {} does not execute", block.first))?;
            }
        }
        let state = executor.into_inner().into_state();
        Ok(Arc::new(Self::new(log.tail.head().clone(), state)))
    }
}

/// The next part of the feed.
pub(super) struct Fed {
    pub entries: Vec<Entry>,
    pub end: Checkpoint,
    pub signed: SignedTip,
    /// Whether the mirror had received nothing more.
    pub is_all: bool,
}

/// A log that may take the place of the disk's.
struct Gathered {
    tail: Tail,
    signed: SignedTip,
    /// Of the cut at which it is to start, unless that is the ledger's start.
    evidence: Option<Evidence>,
    has_forked: bool,
}

impl Keeping {
    /// `None` if that start will not do, or no ledger is wanted any more.
    pub(super) async fn begin(self: &Arc<Self>, start: Arc<Start>) -> Result<Option<Held>, String> {
        let preparing = async {
            let Some(mut log) = self.gather(&start.head).await? else {
                return Ok(None);
            };
            let moving = move |_: &Self| start.move_on(&mut log).map(|start| (start, log));
            let (start, log) = self.blocking(moving).await?;
            let manifest = self.manifest(&start, log.evidence).await;
            // A snapshot is built on any sound piece that the disk has.
            self.mirror.swarm.cache.sync().await?;
            Ok::<_, String>(Some((start, log, manifest)))
        };
        let prepared = self.while_wanted(preparing).await.unwrap_or(Ok(None))?;
        let Some((start, log, manifest)) = prepared else {
            return Ok(None);
        };
        let loaded = self.blocking(move |this| this.install(&start, log, manifest));
        Held::open(self, loaded.await?).await.map(Some)
    }

    /// Waits for the blocks after `seqno`.
    pub(super) async fn fed_after(self: &Arc<Self>, seqno: Seqno) -> Result<Fed, Gone> {
        let mut relay = self.mirror.follower.relay.subscribe();
        let (runs, received) = {
            let has_news = relay.wait_for(|it| it.backlog.is_none() || it.end() > seqno);
            let relayed = has_news.await.map_err(|_| Gone)?;
            (relayed.read(seqno, 4 * RUN_BYTES)?, relayed.end())
        };
        self.blocking(move |this| {
            let (mut blocks, mut checkpoint) = (Vec::<Logged>::new(), None);
            for run in runs {
                // The books meet the same fault, and end the round.
                let opened = run.open().map_err(|_| Gone)?;
                let reached = blocks.last().map_or(seqno, Span::last);
                blocks.extend(opened.blocks.into_iter().filter(|it| it.first() > reached));
                checkpoint = Some(opened.checkpoint);
            }
            let (last, (end, checkpoint)) = blocks.last().zip(checkpoint).ok_or(Gone)?;
            Ok(Fed {
                entries: blocks.iter().flat_map(Logged::entries).collect(),
                signed: SignedTip {
                    identity: this.identity(),
                    header: bytes::Bytes::copy_from_slice(&last.block.signature),
                    checkpoint,
                },
                is_all: end.seqno == received,
                end,
            })
        })
        .await
    }

    async fn gather(self: &Arc<Self>, head: &Head) -> Result<Option<Gathered>, String> {
        let stored = self.blocking(Self::stored_end).await.map_err(words)?;
        let (mut tail, mut last) = (Tail::new(head.clone(), Vec::new()), None::<Fed>);
        let (mut agreed, mut evidence, mut bytes) = (None, None, 0);
        let needs_evidence = head.start.size() > 0;
        loop {
            match timeout(LOOK_EVERY, self.fed_after(tail.last_seqno())).await {
                Ok(Ok(mut fed)) => {
                    let entries = std::mem::take(&mut fed.entries);
                    tail.extend(entries.iter().cloned()).map_err(words)?;
                    bytes += entries.iter().map(Entry::encoded_len).sum::<usize>();
                    if needs_evidence && evidence.is_none() {
                        evidence = evidence_in(&entries, &tail);
                    }
                    last = Some(fed);
                }
                Ok(Err(Gone)) => return Ok(None),
                Err(_nothing_new) => {}
            }
            let Some(Fed {
                end,
                signed,
                is_all,
                ..
            }) = &last
            else {
                continue;
            };
            let end = *end;
            if needs_evidence && evidence.is_none() {
                match bytes > EVIDENCE_WITHIN_BYTES {
                    true => return Ok(None),
                    false => continue,
                }
            }
            let has_forked = match stored {
                // The service is lost, and this mirror restarts beside a survivor that is far
                // behind. That one's log would take the place of the last payments.
                Some(stored) if stored.seqno > end.seqno => {
                    if !is_all {
                        continue;
                    }
                    self.kept.send_replace(UNAWAITED);
                    if !self.mirror.mirror_status.lock().current || agreed == Some(end) {
                        continue;
                    }
                    let holds = self.blocking(move |this| this.stored_log_holds(end));
                    if holds.await.map_err(words)? {
                        agreed = Some(end);
                        *self.owed_after.lock() = end.seqno;
                        continue;
                    }
                    true
                }
                Some(stored) if stored.seqno >= head.start.seqno() => {
                    !block_ends(head, tail.entries()).contains(&stored)
                }
                _ => false,
            };
            return Ok(Some(Gathered {
                signed: signed.clone(),
                tail,
                evidence,
                has_forked,
            }));
        }
    }

    /// Where the disk's log of this identity ends, as far as it is sound. Blocks.
    fn stored_end(&self) -> kedge_store::Result<Option<Checkpoint>> {
        let disk = &*self.store().disk;
        for name in SegmentName::list_open(disk)?.into_iter().rev() {
            if name.is_open_under(&self.identity())
                && let Some(log) = if_sound(Tail::of_file(disk, &name.to_string()))?
            {
                return Ok(block_ends(log.head(), log.entries()).pop());
            }
        }
        Ok(None)
    }

    /// Blocks.
    fn stored_log_holds(&self, end: Checkpoint) -> kedge_store::Result<bool> {
        let disk: &dyn FileSource = &*self.store().disk;
        let (log, sealed) = (Tail::read(disk, &self.identity()), Ancestry::list(disk)?);
        Ok((if_sound(log)?.flatten()).is_some_and(|log| sealed.holds(&log, end) == Some(true)))
    }

    /// No segment can be sealed without the manifest of the one before. Format 1 has none.
    async fn manifest(
        self: &Arc<Self>,
        start: &Start,
        evidence: Option<Evidence>,
    ) -> Option<Manifest> {
        let evidence = evidence.filter(|it| it.manifest.is_some())?;
        let (mut backoff, began) = (Backoff::up_to(ALARM_AFTER / 3), Instant::now());
        while start.manifest.get().is_none() {
            match self.find_manifest(evidence).await {
                Some(found) => drop(start.manifest.set(found)),
                None => backoff.wait().await,
            }
            if began.elapsed() >= ALARM_AFTER {
                let why = format!("no replica gives the manifest of seqno {}", evidence.seqno);
                self.store().report(Job::Writing, Some(why));
            }
        }
        start.manifest.get().cloned()
    }

    async fn find_manifest(self: &Arc<Self>, evidence: Evidence) -> Option<Manifest> {
        let name = snapshot::name(evidence.seqno);
        let own = self.blocking(move |this| SnapshotFile::read(&*this.store().disk, &name));
        if let Some(own) = (own.await.ok()).and_then(|it| it.packing.manifest_in(&evidence)) {
            return Some(own);
        }
        let (uplink, position) = (&self.mirror.uplink, self.mirror.position()?);
        let given = uplink.manifest(&position.replicas, &evidence).await.ok()?;
        (Manifest::decode(given).ok()).filter(|manifest| manifest.is_in(&evidence))
    }

    /// Puts `log` on the disk. Blocks.
    fn install(
        &self,
        Start { head, state, .. }: &Start,
        log: Gathered,
        manifest: Option<Manifest>,
    ) -> Result<Loaded, String> {
        let store = self.store();
        let links = Vec::from_iter(state.links().iter().chain(&head.link).cloned());
        let oldest = (links.first()).map_or(0, |link| link.claims().epoch.0.saturating_sub(1));
        let chain = Chain::walk(&self.mirror.swarm.anchor, &links, Epoch(oldest)).map_err(words)?;
        if log.has_forked {
            note_forked(&*store.disk).map_err(words)?;
        }
        Log::replace(store.disk.clone(), &log.tail).map_err(words)?;
        *store.end.lock() = Some(log.signed);
        let mut sealer = Sealer::new(state.clone(), head.clone(), manifest, None);
        sealer.recall(log.evidence);
        Ok(Loaded {
            executor: Executor::new(state.clone()),
            cut: sealer.unrecorded_cut(),
            tail: log.tail,
            snapshot: None,
            report: None,
            sealer,
            chain,
        })
    }
}

pub(super) fn words(error: impl ToString) -> String {
    error.to_string()
}

/// The first that `entries` record of a cut at which a segment of `log` starts.
fn evidence_in(entries: &[Entry], log: &Tail) -> Option<Evidence> {
    (entries.iter().filter_map(Entry::block))
        .flat_map(Block::records)
        .filter(|record| leaf::kind(record) == Some(Kind::Evidence))
        .filter_map(|record| Evidence::decode(leaf::body(record)).ok())
        .find(|evidence| (log.segments.iter()).any(|it| it.head.start.seqno() == evidence.seqno))
}
