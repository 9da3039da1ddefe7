//! A keeper as its callers see it: how it stands, and where the service has gone. It answers no read,
//! since it cannot know that it is current.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use kedge_api::query::{Answer, Query};
use kedge_api::service::{
    Acknowledgement, PeerKind, Readiness, Role, Service, Status, Submission, no_ancestor,
    no_succession_yet,
};
use kedge_books::Principal;
use kedge_node_follow as follow;
use kedge_peer::{self as peer, Stream};
use kedge_protocol::{Call, Refusal};
use kedge_rules::keepers::unattended::Fenced;
use kedge_trust::{Fingerprint, Lineage, Seqno, links_between};
use kedge_wire::KeeperStanding;
use tokio::time::{Instant, sleep};

use super::{HUNG_DISK, Held, Keeper, LONG_WAIT};

/// Room and time for an introduction, or for the first steps of a recovery.
const STRANGERS: peer::Limits = peer::Limits {
    call_bytes: 1 << 20,
    open_calls: 4,
};
const STRANGERS_TIME: Duration = Duration::from_secs(2);

fn not_a_replica() -> Refusal {
    Refusal::catching_up("this node is a keeper; ask a replica")
}

impl Held {
    fn describe(&self, status: &mut Status) {
        let ledger = &self.log.ledger;
        let applied = *ledger.applied.borrow();
        let directory = ledger.directory.load();
        (status.epoch, status.commit) = (Some(ledger.head.epoch), applied.seqno);
        status.set_format(applied.format);
        status.alarms.extend(self.blindness());
        status.site = Some(directory.site_of(&status.name).into());
        status.directory_version = directory.threshold().version;
        let snapshot = ledger.seal_progress.borrow().snapshot;
        if let Some((evidence, bytes)) = snapshot {
            (status.snapshot_seqno, status.snapshot_digest) =
                (Some(evidence.seqno), Some(evidence.state));
            status.snapshot_bytes = bytes;
        }
    }
}

impl Keeper {
    /// The connection ends as soon as the key is known, so that the next has more room. But a recovery's
    /// step waits until the keeper is sure, and must get its answer.
    async fn serve_stranger(self: &Arc<Self>, key: Fingerprint, stream: Stream) {
        let has_stepped = AtomicBool::new(false);
        let accept = |call| {
            has_stepped.fetch_or(matches!(call, Call::Recovery(..)), Relaxed);
            self.accept((key, false), call)
        };
        let is_over = async {
            let mut deadline = Instant::now() + STRANGERS_TIME;
            while Instant::now() < deadline {
                sleep(STRANGERS_TIME / 100).await;
                match (has_stepped.load(Relaxed), self.may_read(&key)) {
                    (false, true) => return,
                    (true, is_known) if is_known || !self.is_sure() => {
                        deadline = Instant::now() + STRANGERS_TIME;
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            biased;
            _ = peer::serve(stream, STRANGERS, accept) => {}
            () = is_over => {}
        }
    }

    /// The lists and successions from the identity `from` to the anchor.
    pub(super) fn lineage_from(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        let (anchor, stance) = (self.anchor.load(), self.stance());
        let noted = (stance.note.lineage.as_ref())
            .filter(|noted| (noted.links.last()).is_some_and(|link| link.signer() == anchor.key()));
        let held = match self.held(&anchor.fingerprint()) {
            Ok(held) => held,
            Err(not_yet) => return noted.and_then(|noted| noted.since(from)).ok_or(not_yet),
        };
        let links = links_between(held.log.ledger.chain.links(), from, &anchor)
            .ok_or_else(|| no_ancestor(from, anchor.fingerprint()))?;
        let directory = held.log.reach.borrow().released_directory().clone();
        let mut lineage = directory.lineage().lineage(&anchor, links);
        noted.inspect(|noted| lineage.supplement(noted));
        match lineage.lacks_last_succession() || lineage.awaits_opened() {
            true => Err(no_succession_yet()),
            false => Ok(lineage),
        }
    }
}

#[async_trait]
impl Service for Keeper {
    fn status(&self) -> Status {
        let identity = self.identity();
        let mut status = Status::starting(&self.host.setup.name, Role::Keeper, identity);
        status.alarms = self.host.alarms();
        let held = self.held(&identity).ok();
        held.iter().for_each(|held| held.describe(&mut status));
        let (answer, stance) = self.answer(|| None);
        let listed = (held.iter()).any(|held| held.lists().after_change().contains(&self.host.id));
        let standing = KeeperStanding {
            listed,
            counts: listed && answer.counts,
            fenced: answer.is_fenced,
        };
        let paused = (held.as_ref()).and_then(|held| self.why_it_reports_nothing(held));
        let alarming = paused.iter().filter(|(_, is_alarming)| *is_alarming);
        status.alarms.extend(alarming.map(|(why, _)| why.clone()));
        let (paused, life) = (paused.map(|(why, _)| why), self.life.lock());
        status.alarms.extend(life.times.alarm());
        status.alarms.extend(life.unloadable.iter().map(|why| {
            format!(
                "this keeper cannot load its ledger, and does not count: {why}. Mend its disk, or \
                 start it on an empty one"
            )
        }));
        let waits = held.iter().map(|held| held.log.ledger.writer.waited());
        if waits.chain([self.note.waited()]).any(|it| it >= HUNG_DISK) {
            let why = "this keeper's disk hangs, so it helps no payment and no recovery. Mend it";
            status.alarms.push(why.into());
        }
        if standing.fenced {
            let advice = match stance.note.standing.fenced() {
                Fenced::Automatically => "It started by itself. If this lasts, run a recovery",
                Fenced::Withdrawn => "The operators have withdrawn it. If this lasts, run another",
                Fenced::ByOperators | Fenced::No => "Finish that recovery, or run one",
            };
            let why = format!(
                "a recovery has fenced identity {identity} here, so this keeper takes no more of its \
                 payments. {advice}"
            );
            status.alarms.push(why.clone());
            status.recovery_due = Some(why.clone());
            (status.state, status.message) = (Readiness::Recovering, Some(why));
        } else if answer.counts && !listed && held.iter().any(|it| it.expects(&self.host.id)) {
            let why = "the list of keepers does not name this one yet. It will once this one has all \
                       the history, unless an alarm on the leader says otherwise";
            status.message = Some(why.into());
        } else if answer.counts && held.is_some() {
            (status.state, status.open_since) = (Readiness::Open, life.open_since);
            let removed = "this keeper has been taken off the list, and may be stopped";
            status.message = (!standing.listed).then(|| removed.into()).or(paused);
        } else {
            status.message = life.waiting.clone();
            let is_late = standing.listed && held.iter().any(|it| it.loaded.elapsed() > LONG_WAIT);
            (status.alarms).extend(life.waiting.clone().filter(|_| is_late));
        }
        status.message = (life.not_following.clone().or(life.halted.clone())).or(status.message);
        drop(life);
        status.keeper = Some(standing);
        let vouching = held.iter().find(|_| standing.counts && !standing.fenced);
        status.ledger_time = vouching.and_then(|held| held.ledger_time());
        held.inspect(|held| held.upkeep.describe(&mut status));
        status
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        match self.directory() {
            Some(directory) => Ok(directory.principal(key)),
            None if self.is_operator(key) => Ok(Some(Principal::Operator)),
            None => Err(self.stranger(key)),
        }
    }

    fn has_directory(&self) -> bool {
        self.directory().is_some()
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        let (_, certificate) = self.stance().note.certificate.clone()?;
        Some(certificate)
    }

    fn lineage(&self, from: Option<Fingerprint>) -> Result<Lineage, Refusal> {
        self.lineage_from(from.unwrap_or_else(|| self.identity()))
    }

    async fn submit_as(&self, _: Submission) -> Result<Acknowledgement, Refusal> {
        Err(not_a_replica())
    }

    async fn query(&self, _: Principal, _: Query) -> Result<Answer, Refusal> {
        Err(not_a_replica())
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        Err(not_a_replica())
    }

    async fn committed_beyond(&self, _: Seqno) {}

    fn peer_kind(&self, key: &Fingerprint) -> PeerKind {
        match self.may_read(key) {
            true => PeerKind::Trusted,
            false => PeerKind::Unknown,
        }
    }

    async fn serve_peer(&self, key: Fingerprint, stream: Stream) {
        let Some(keeper) = self.this.upgrade() else {
            return;
        };
        let serving = async {
            let stream = follow::unless_inquiry(Arc::clone(&keeper) as _, key, stream).await?;
            if !self.may_read(&key) {
                keeper.serve_stranger(key, stream).await;
                return None;
            }
            let accept = |call| keeper.accept((key, true), call);
            peer::serve(stream, peer::Limits::TRUSTED, accept)
                .await
                .err()
        };
        if let Some(Some(error)) = self.stopping.run_until_cancelled(serving).await {
            tracing::debug!("a peer's connection ended: {error}");
        }
    }
}
