//! Runs an open ledger as a keeper does: appends, executes, seals, saves snapshots, and keeps up the
//! history. A mirror differs only in where the entries, the receipts and missing segments come from.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_api::query::{HistoryQuery, Query};
use kedge_books::{Directory, Principal};
use kedge_history::Settings;
use kedge_local::{AppendOnly, Loaded, LocalLedger, Owner, Upkeep};
use kedge_protocol::{Inclusion, Refusal};
use kedge_store::{EntryId, ReplicaId};
use kedge_tasks::{offload, watch};
use kedge_trust::{Chain, Fingerprint, Receipt, Seqno, leaf};
use tokio::time::{Instant, sleep};

use super::begin::words;
use super::{Job, Keeping, UNAWAITED};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The feed brings each snapshot's receipt, unless the replica that feeds it has restarted since.
const ASK_AFTER: Duration = Duration::from_secs(3);

pub(super) struct Held {
    pub log: AppendOnly,
    pub upkeep: Upkeep,
    trouble: Arc<Trouble>,
}

/// A mirror, as its ledger sees it. Whatever goes wrong, it begins again.
struct Trouble(watch::Sender<Option<String>>);

impl Owner for Trouble {
    fn alarm(&self, what: String) {
        self.0.send_replace(Some(what));
    }

    fn fail(&self, cause: Refusal) {
        self.alarm(cause.message);
    }

    fn note_directory(&self, _: Fingerprint, _: Seqno, _: &Directory) -> Result<(), Refusal> {
        Ok(())
    }

    fn note_synced(&self, _: Fingerprint, _: EntryId) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_descent(&self, _: &Chain) -> Result<(), Refusal> {
        Ok(())
    }

    fn seeds_mirrors(&self) -> bool {
        false
    }
}

impl Held {
    pub async fn open(keeping: &Keeping, loaded: Loaded) -> Result<Self, String> {
        let trouble = Arc::new(Trouble(watch::Sender::new(None)));
        let local = LocalLedger::new(keeping.store().disk.clone(), trouble.clone());
        let ledger = local.open(loaded).await.map_err(|why| why.message)?;
        let settings = Settings {
            id: ReplicaId::of(&keeping.mirror.key),
            disk_budget: None,
            counts: true,
            is_first_epoch: ledger.chain.links().is_empty(),
            only_reads_archive: true,
        };
        let upkeep = Upkeep::new(ledger.clone(), trouble.clone(), None, settings);
        let log = offload(|| AppendOnly::new(ledger)).await;
        // Nothing is fed to a mirror before it is released.
        log.note_released(log.end().checkpoint());
        Ok(Self {
            log,
            upkeep,
            trouble,
        })
    }

    /// The cut of the newest snapshot that this ledger has saved.
    pub fn snapshot(&self) -> Option<Seqno> {
        let saved = self.log.ledger.seal_progress.borrow().snapshot;
        saved.map(|(evidence, _)| evidence.seqno)
    }

    /// Whether the disk alone gives the state at the log's start.
    pub fn has_state(&self) -> bool {
        self.log.ledger.head.start.size() == 0 || self.snapshot().is_some()
    }
}

impl Keeping {
    /// Runs the ledger, and closes it. Says why, if something failed.
    pub(super) async fn hold(self: &Arc<Self>, held: Held) -> Option<String> {
        let held = Arc::new(held);
        self.held.store(Some(held.clone()));
        let first_of = async |mut news: watch::Receiver<Option<String>>| {
            news.wait_for(Option::is_some).await.ok()?.clone()
        };
        let running = async {
            tokio::select! {
                biased;
                Some(why) = first_of(held.trouble.0.subscribe()) => Some(why),
                Some(why) = first_of(held.log.ledger.diverged.clone()) => Some(why),
                ended = self.append_the_feed(&held) => ended.err(),
                why = held.log.run() => Some(why),
                why = self.read_back(&held) => Some(why),
                never = self.publish_snapshots(&held) => match never {},
                never = self.name_donors(&held) => match never {},
                () = held.upkeep.run_on_segments() => None,
            }
        };
        let failure = self.while_wanted(running).await.flatten();
        held.upkeep.release_disk().await;
        held.log.close().await;
        held.log.ledger.take_back(None).await;
        let noted = self.blocking(|this| this.store().note_commit()).await;
        self.held.store(None);
        self.store().report(Job::Mending, None);
        if failure.is_some() {
            // Its note of who may recover may be gone too.
            self.mirror.home.known.send_modify(|_| {});
        }
        failure.or(noted.err().map(words))
    }

    /// Returns once the feed no longer goes on from the log.
    async fn append_the_feed(self: &Arc<Self>, held: &Held) -> Result<(), String> {
        // This file tells a mirror's disk from a replica's, so it comes before any read.
        (self.blocking(|this| this.store().note_commit()).await).map_err(words)?;
        self.kept.send_replace(held.log.end().seqno);
        while let Ok(fed) = self.fed_after(held.log.end().seqno).await {
            (held.log.append(fed.entries, |_| true).await).map_err(|why| why.message)?;
            held.log.until_synced().await;
            if held.log.end().checkpoint() != fed.end {
                return Err("the feed does not go on from it".into());
            }
            held.log.note_released(fed.end);
            *self.store().end.lock() = Some(fed.signed);
            if fed.is_all || *self.kept.borrow() != UNAWAITED {
                self.kept.send_replace(fed.end.seqno);
            }
            held.log.settle().await;
        }
        Ok(())
    }

    async fn publish_snapshots(&self, held: &Held) -> Infallible {
        let ledger = &held.log.ledger;
        let (mut progress, mut since) = (ledger.seal_progress.clone(), Instant::now());
        loop {
            let unpublished = progress.borrow_and_update().unpublished.clone();
            let Some(inclusion) = unpublished else {
                if progress.changed().await.is_err() {
                    return std::future::pending().await;
                }
                since = Instant::now();
                continue;
            };
            match self.receipt(&inclusion, &mut since).await {
                Some(receipt) => drop(ledger.publish(receipt).await),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// From the feed or the swarm. A replica is asked only if it has been awaited for long, `since`.
    async fn receipt(&self, wanted: &Inclusion, since: &mut Instant) -> Option<Receipt> {
        let (mirror, seqno) = (&self.mirror, leaf::seqno(&wanted.leaf)?);
        let verified = |bytes: bytes::Bytes| {
            let receipt = Receipt::from_bytes(&bytes).ok()?;
            (receipt.leaf() == wanted.leaf && receipt.verify(&mirror.swarm.anchor, None).is_ok())
                .then_some(receipt)
        };
        let at_hand = mirror.follower.receipts.lock().clone().into_iter();
        let fetched = (mirror.swarm.stock.newest()).map(|it| it.offer().receipt.clone());
        let found = (at_hand.rev().chain(fetched))
            .chain(self.first_receipt.clone())
            .find_map(verified);
        if found.is_some() || since.elapsed() < ASK_AFTER {
            return found;
        }
        let (position, query) = (mirror.position()?, HistoryQuery::Receipt(seqno));
        // A mirror reads for any caller, and an auditor may see every transaction.
        let caller = Principal::Auditor;
        let answer = (mirror.uplink).query(&position.replicas, caller, Query::History(query));
        let given = (answer.await.ok()).and_then(|answer| verified(answer.into_body().ok()?));
        if given.is_none() {
            *since = Instant::now();
        }
        given
    }
}
