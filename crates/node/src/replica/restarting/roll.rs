//! Calling the roll of the other replicas, and answering theirs.
//!
//! Each is asked again as soon as it has answered, so a silent one delays no other's news. An answer
//! counts only if its sender is a [`Peer`](kedge_rules::rights::Peer), by the grant that it carries
//! or by what was known before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{CallRoll, Connection, Request, Roll};
use kedge_rules::disks::LogSummary;
use kedge_rules::marks::{Marks, Pledge};
use kedge_rules::roll_call::Presence;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint, Term};
use tokio::time::{Instant, sleep, timeout};

use crate::engine::Engine;
use crate::replica::Replica;

/// For a call that ends in a sync.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// For the first call on a connection, between the most distant replicas.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The pause before a replica is asked again grows from one to the other as a wait goes on.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

pub type Rolls = BTreeMap<ReplicaId, (Member, Roll)>;

/// The newest answer of each replica that is answering.
pub struct RollWatch<'a> {
    replica: &'a Replica,
    identity: Fingerprint,
    began: Instant,
    asking: FuturesUnordered<BoxFuture<'a, (Member, Result<Roll, Refusal>)>>,
    asked: BTreeSet<ReplicaId>,
    /// Those whose first call has ended, one way or the other.
    heard: BTreeSet<ReplicaId>,
    pub rolls: Rolls,
}

impl<'a> RollWatch<'a> {
    pub fn new(replica: &'a Replica, identity: Fingerprint) -> Self {
        let (asking, asked, heard, rolls) = Default::default();
        Self {
            replica,
            identity,
            began: Instant::now(),
            asking,
            asked,
            heard,
            rolls,
        }
    }

    /// Asks everyone once. It stops waiting for more as soon as the answers are `enough`.
    pub async fn once(mut self, enough: impl Fn(&Rolls) -> bool) -> Rolls {
        loop {
            self.next().await;
            if self.has_heard_all() || enough(&self.rolls) {
                return self.rolls;
            }
        }
    }

    pub fn has_heard_all(&self) -> bool {
        self.asked.is_subset(&self.heard)
    }

    /// Waits for news of one replica, or for a moment.
    pub async fn next(&mut self) {
        let pause = (self.began.elapsed() / 100).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        for member in self.replica.contacts() {
            let id = ReplicaId::of(&member.key);
            if self.asked.insert(id) {
                let pause = Some(pause).filter(|_| self.heard.contains(&id));
                self.asking
                    .push(ask(self.replica, self.identity, member, pause).boxed());
            }
        }
        let (member, answer) = match timeout(pause, self.asking.next()).await {
            Ok(Some(news)) => news,
            Ok(None) => return sleep(pause).await,
            Err(_) => return,
        };
        let id = ReplicaId::of(&member.key);
        self.asked.remove(&id);
        self.heard.insert(id);
        match answer
            .ok()
            .filter(|roll| self.replica.believes(&member, roll))
        {
            Some(roll) => self.rolls.insert(id, (member, roll)),
            None => self.rolls.remove(&id),
        };
    }
}

async fn ask(
    replica: &Replica,
    identity: Fingerprint,
    member: Member,
    pause: Option<Duration>,
) -> (Member, Result<Roll, Refusal>) {
    if let Some(pause) = pause {
        sleep(pause).await;
    }
    let connection = replica.host.connection(&member);
    let answer = connection
        .ask(&CallRoll.under(identity), replica.roll_timeout())
        .await;
    (member, answer)
}

/// The one that leads the highest term, among those for which `leads` holds.
pub fn leader(rolls: &Rolls, leads: impl Fn(&Roll) -> bool) -> Option<&(Member, Roll)> {
    let leaders = rolls.values().filter(|(_, roll)| leads(roll));
    leaders.max_by_key(|(_, roll)| roll.presence.term)
}

pub fn presences(rolls: &Rolls, own: (ReplicaId, Presence)) -> BTreeMap<ReplicaId, Presence> {
    let others = rolls
        .iter()
        .map(|(id, (_, roll))| (*id, roll.presence.clone()));
    others.chain([own]).collect()
}

pub fn marks(rolls: &Rolls, own: (ReplicaId, &Roll)) -> Marks {
    let everyone = rolls.iter().map(|(id, (_, roll))| (*id, roll)).chain([own]);
    let pledge = |roll: &Roll| roll.pledge.unwrap_or(Pledge::NONE);
    Marks::of(everyone.map(|(id, roll)| (id, roll.reached, pledge(roll))))
}

impl Replica {
    /// Whether the directory leaves this replica out, by all that was acknowledged before the call.
    ///
    /// A replica is paused and removed, and the word to erase its keys waits in its socket. It is
    /// taken back, wakes, and reads that word. The only one that it reaches lags, and turns it away.
    pub(crate) async fn is_still_out(&self, identity: Fingerprint, others: &[Member]) -> bool {
        self.is_turned_away(identity, others).await
            && kedge_node_follow::is_listed(&self.host.setup.network, others.to_vec()).await
                == Some(false)
    }

    /// Whether one of `others` turns this replica away now, and no leader knows it.
    ///
    /// A stranger is told why only in answer to a connection's first call. The search for a leader
    /// keeps taking that on the shared connections, so these are new.
    pub(crate) async fn is_turned_away(&self, identity: Fingerprint, others: &[Member]) -> bool {
        let call = &CallRoll.under(identity);
        let ask = async |member| {
            let connection = Connection::new(self.host.setup.network.clone(), member);
            connection.ask(call, HANDSHAKE_TIMEOUT).await
        };
        let answers = futures::future::join_all(others.iter().cloned().map(ask)).await;
        let mut answers = answers.iter();
        answers
            .clone()
            .any(|answer| answer.as_ref().is_err_and(|why| why.is(Code::NotAdmitted)))
            && !answers.any(|answer| answer.as_ref().is_ok_and(|roll| roll.leading))
    }

    fn believes(&self, sender: &Member, roll: &Roll) -> bool {
        if let Some(grant) = &roll.grant {
            self.host
                .peers
                .lock()
                .adopt(grant, &sender.key, &roll.members);
        }
        let is_peer = self.peer(sender.key).is_some();
        let known = roll.members.iter().filter(|_| is_peer && roll.is_cleared());
        known.for_each(|member| self.host.addresses.learn(member));
        is_peer
    }

    pub(crate) fn answer_roll(&self, identity: &Fingerprint) -> Roll {
        let (engine, durable_state) = (self.engine(identity), self.host.durable_state.get());
        let engine = engine.as_deref();
        let signer = engine.and_then(|engine| engine.core.signer());
        // Without the key it could not lead, so it is neither made a voter nor a candidate.
        let log_summary = engine.map(Engine::log_summary).map(|log| LogSummary {
            counts: log.counts && signer.is_some(),
            cleared: log.cleared && signer.is_some(),
            ..log
        });
        let members = engine.map(|engine| engine.membership().members.into_values());
        let mut members: Vec<_> = members.into_iter().flatten().collect();
        let leading = engine.is_some_and(Engine::has_majority);
        let grant = match signer.zip(log_summary.as_ref()) {
            Some((signer, log)) => {
                let mut peers = self.host.peers.lock();
                // An opening may need a spare's site, and that spare needs a grant to take it.
                let is_opening = leading && peers.listing().replicas().is_empty();
                let keys = members.iter().map(|member| member.key);
                let votes = |key: &Fingerprint| log.quorum.contains(&ReplicaId::of(key));
                let voters = keys.filter(|key| (log.cleared || is_opening) && votes(key));
                peers.grant(voters, &signer.key)
            }
            None => {
                members.extend(self.host.peers.lock().contacts());
                self.host.peers.lock().stored_grant()
            }
        };
        let (restoring, serving_since) = {
            let lasting = self.lasting.lock();
            let restoring = (lasting.restoring.as_ref()).filter(|log| log.identity == *identity);
            (
                restoring.and_then(|log| log.committed),
                lasting.serving_since,
            )
        };
        Roll {
            start: self.host.start,
            presence: Presence {
                term: engine.map_or(Term(0), Engine::term),
                fenced: self.host.is_fenced(identity),
                restoring,
                log_summary,
            },
            leading,
            elected: engine.is_some_and(Engine::is_leading),
            serving_for: serving_since.map_or(Duration::ZERO, |since| since.elapsed()),
            promised_ago: engine.and_then(Engine::promised_ago),
            sealed: engine.and_then(Engine::sealed_end),
            loss: durable_state.loss(identity).cloned(),
            grant,
            members,
            reached: self.host.marks.reached(identity),
            pledge: Some(self.host.pledged.under(identity)),
            operators_noted: (self.host.operators.noted())
                .and_then(|(under, noted)| (under == *identity).then_some(noted)),
        }
    }
}

impl Replica {
    pub(crate) fn roll_timeout(&self) -> Duration {
        self.host.setup.leader_timeout.for_a_call()
    }
}
