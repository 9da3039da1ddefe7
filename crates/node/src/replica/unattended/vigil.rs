//! What a node hears from the keepers and from the other listed nodes.
//!
//! It asks all the time, or without `recover_after` in any outage, and as the leader of fenced keepers. So a recovery begins with open connections, knows which links work, and
//! waits for no machine that went dark with the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::keeper::{AwaitSilence, Awaited, Silent};
use kedge_protocol::steps::{Contact, Deliver, KeeperReport, Watch};
use kedge_protocol::{Connection, Connections, Request};
use kedge_rules::keepers::unattended::Hearing;
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint, KeeperList};
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::engine::Engine;
use crate::replica::Replica;

/// How often the node looks whether there are others to ask.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A keeper that has reported, or has refused, is asked again after this long.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// A node that has missed its leader for this long has none. Without `recover_after` it asks only then.
const LED_WITHIN: Duration = Duration::from_millis(300);
const PING_EVERY: Duration = Duration::from_millis(250);
/// A node is dark once its answer is this much later than it should be.
const DARK_AFTER: Duration = Duration::from_millis(500);
/// A recovery tries a link again unless it has worked this lately. No keeper reports a shorter silence.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// A call that gets no answer for this long ends its connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// All that was heard under one identity.
pub struct Signs {
    identity: Option<Fingerprint>,
    began: Instant,
    hearing: Hearing<Silent>,
    /// Every keeper that a report has listed. One may have joined in a block that was never released.
    keepers: BTreeMap<Fingerprint, Member>,
    /// By the last keeper to answer, the service is to recover by itself.
    pub is_unattended: bool,
    /// Who was listed when a recovery was last due.
    pub reported: Option<BTreeSet<Member>>,
    links: BTreeMap<ReplicaId, Link>,
}

#[derive(Default)]
struct Link {
    /// How the last call ended.
    last: Option<Contact>,
    /// When the call that is under way is overdue.
    overdue: Option<Instant>,
    /// When the last one ended.
    ended: Option<Instant>,
}

impl Link {
    fn contact(&self) -> Option<Contact> {
        let is_overdue = self.overdue.is_some_and(|it| it < Instant::now());
        is_overdue.then_some(Contact::Silent).or(self.last)
    }
}

impl Default for Signs {
    fn default() -> Self {
        Self {
            identity: None,
            began: Instant::now(),
            hearing: Hearing::default(),
            keepers: BTreeMap::new(),
            is_unattended: false,
            reported: None,
            links: BTreeMap::new(),
        }
    }
}

impl Signs {
    /// The reports with which to fence, if a recovery is due. The furthest log among them says which
    /// lists are in force: a list that only a lost keeper held binds no recovery.
    pub fn due(&self) -> Option<Vec<&Silent>> {
        let now = self.began.elapsed();
        let look = furthest(&self.hearing.reports(now))?;
        self.hearing.due(now, &look.word.statement.report.keepers)
    }

    /// The names of those of the `known` keepers, and of any that reports list, that report nothing.
    pub fn unreporting(&self, known: &KeeperList) -> Vec<String> {
        let all = (known.keepers.iter().map(Member::from)).chain(self.keepers.values().cloned());
        let report =
            |it: &Member| (self.hearing).report(self.began.elapsed(), &ReplicaId::of(&it.key));
        let names = all.filter(|it| report(it).is_none()).map(|it| it.name);
        BTreeSet::from_iter(names).into_iter().collect()
    }

    /// Whether each node and keeper answers, as far as that is known yet.
    pub fn links(&self) -> BTreeMap<ReplicaId, Contact> {
        (self.links.iter())
            .filter_map(|(id, link)| Some((*id, link.contact()?)))
            .collect()
    }

    fn hear(
        &mut self,
        keeper: ReplicaId,
        Awaited {
            challenge,
            silent,
            is_unattended,
        }: Awaited,
    ) {
        self.is_unattended = is_unattended;
        let has_begun = silent.as_ref().map(|it| !it.fenced_by.is_empty());
        (self.hearing).note(
            self.began.elapsed(),
            keeper,
            challenge,
            silent.zip(has_begun),
        );
        if let Some(look) = furthest(&self.hearing.reports(self.began.elapsed())) {
            (self.keepers).extend(look.keepers.iter().rev().map(|it| (it.key, it.clone())));
        }
        if let Some(look) = self.due().and_then(|reports| furthest(&reports)) {
            let nodes = look.replicas.iter().chain(&look.outlook.spares);
            self.reported = Some(nodes.cloned().collect());
        }
    }

    /// A leader is at work, so the directory says again who is listed.
    pub fn forget_reports(&mut self) {
        (self.reported, self.keepers) = Default::default();
    }
}

pub fn furthest<'a>(reports: &[&'a Silent]) -> Option<&'a KeeperReport> {
    (reports.iter().map(|it| &it.look)).max_by_key(|look| look.end())
}

impl Replica {
    /// Those of the anchor. Links outlast an identity.
    pub(super) fn signs(&self) -> MutexGuard<'_, Signs> {
        let mut signs = self.unattended.signs.lock();
        let identity = Some(self.anchor.load().fingerprint());
        if signs.identity != identity {
            *signs = Signs {
                identity,
                links: std::mem::take(&mut signs.links),
                ..Signs::default()
            };
        }
        signs
    }

    /// What this node knows of its links, which may be a moment old.
    ///
    /// A keeper may hold a question for a second. A node that was cut off as the leader fell silent would
    /// pass for one that reaches the keepers, and get a seat. So in an outage only a recent answer counts.
    /// A leader whose followers have gone dark is in one, although it has yet to give them up.
    pub(crate) fn links(&self) -> BTreeMap<ReplicaId, Contact> {
        let (is_led, signs) = (self.hears_leader_and_majority(), self.signs());
        let is_fresh = |id: &_| (signs.links[id].ended).is_some_and(|it| it.elapsed() < FRESH_FOR);
        let mut links = signs.links();
        links.retain(|id, contact| is_led || *contact != Contact::Works || is_fresh(id));
        links
    }

    /// The same, if the service has stopped. An operator who would stop one that pays tries them afresh.
    pub(crate) fn known_links(&self) -> BTreeMap<ReplicaId, Contact> {
        let is_calm = self.was_led_within(LED_WITHIN) && self.signs().due().is_none();
        match is_calm {
            true => BTreeMap::new(),
            false => self.links(),
        }
    }

    pub(super) async fn keep_vigil(self: &Arc<Self>, connections: &Connections) -> Infallible {
        let mut askers = BTreeMap::new();
        loop {
            let (identity, wanted) = (self.anchor.load().fingerprint(), self.whom_to_ask());
            askers.retain(|(under, node), _| *under == identity && wanted.contains_key(node));
            let ids = BTreeSet::from_iter(wanted.keys().map(|node| ReplicaId::of(&node.key)));
            self.signs().links.retain(|id, _| ids.contains(id));
            for (node, is_keeper) in wanted {
                askers
                    .entry((identity, node))
                    .or_insert_with_key(|(_, node)| {
                        let (replica, connection) = (self.clone(), connections.to(node));
                        AbortOnDropHandle::new(match is_keeper {
                            true => tokio::spawn(replica.await_reports(identity, connection)),
                            false => tokio::spawn(replica.ping(identity, connection)),
                        })
                    });
            }
            sleep(REVIEW_EVERY).await;
        }
    }

    /// Each with whether it is a keeper.
    fn whom_to_ask(&self) -> BTreeMap<Member, bool> {
        let is_calm = |engine: &Engine| {
            engine.core.directory.load().recover_after().is_none()
                && engine.keepers_heard().is_none_or(|it| it.fenced.is_empty())
        };
        let is_needed = !self.open().is_ok_and(|it| is_calm(&it.engine))
            || self.signs().reported.is_some()
            || !self.was_led_within(LED_WITHIN);
        let Some(list) = self.known_keepers().filter(|_| is_needed) else {
            return BTreeMap::new();
        };
        let reported = self.signs().keepers.clone().into_values();
        let keepers = (list.keepers.iter().map(Member::from)).chain(reported);
        let directory = self.known_directory().unwrap_or_default();
        let nodes = (directory.log_holders().cloned()).chain(self.listed());
        let nodes = BTreeMap::from_iter(nodes.map(|node| (node.key, (node, false)))).into_values();
        nodes.chain(keepers.map(|keeper| (keeper, true))).collect()
    }

    fn hears_leader_and_majority(&self) -> bool {
        let links = self.signs().links();
        let is_live = |id: &ReplicaId| {
            *id == self.host.id || links.get(id).is_none_or(|it| *it == Contact::Works)
        };
        (self.running()).is_some_and(|it| {
            it.engine.is_led(LED_WITHIN) && Quorum::of(&it.engine.membership()).may_elect(is_live)
        })
    }

    async fn await_reports(self: Arc<Self>, identity: Fingerprint, keeper: Arc<Connection>) {
        loop {
            let is_led = self.hears_leader_and_majority();
            let challenges = self.signs().hearing.challenges();
            let call = AwaitSilence { challenges, is_led }.under(identity);
            self.note_call(&keeper, AwaitSilence::LONGEST);
            let reply = keeper.ask(&call, CALL_TIMEOUT).await;
            self.note_reply(&keeper, !reply.as_ref().is_err_and(|why| why.is_silence()));
            match reply {
                Ok(awaited) => {
                    let has_reported = awaited.silent.is_some();
                    let mut signs = self.signs();
                    if signs.identity == Some(identity) {
                        signs.hear(keeper.id(), awaited);
                    }
                    if !has_reported {
                        continue;
                    }
                    self.unattended.news.notify_one();
                }
                Err(why) if why.is_silence() || why.is(Code::StaleIdentity) => {}
                Err(_) => _ = self.lead_on(identity, &keeper).await,
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Shows the keepers' word for `identity` to one that may have missed it.
    ///
    /// A run hands the successor to every node, and dies before it has told a keeper. The keepers wait
    /// for somebody to finish the old identity's recovery, and nobody holds that identity any more.
    async fn lead_on(&self, identity: Fingerprint, keeper: &Connection) -> Option<()> {
        let lineage = (self.host.durable_state.get().lineages.get(&identity)).cloned()?;
        let parent = lineage.keeper_successions.last()?.statement.parent;
        self.open().err()?;
        (keeper
            .ask(&Deliver(lineage).under(parent), CALL_TIMEOUT)
            .await)
            .ok()
    }

    async fn ping(self: Arc<Self>, identity: Fingerprint, node: Arc<Connection>) {
        let mut usual = Duration::ZERO;
        loop {
            let began = Instant::now();
            self.note_call(&node, usual);
            let reply = node.ask(&Watch.under(identity), CALL_TIMEOUT).await;
            let works = !reply.is_err_and(|why| why.is_silence());
            self.note_reply(&node, works);
            usual = if works { began.elapsed() } else { usual };
            sleep(PING_EVERY).await;
        }
    }

    fn note_call(&self, to: &Connection, usual: Duration) {
        let overdue = Instant::now() + usual + DARK_AFTER;
        self.signs().links.entry(to.id()).or_default().overdue = Some(overdue);
    }

    fn note_reply(&self, from: &Connection, works: bool) {
        self.signs().links.entry(from.id()).and_modify(|link| {
            let was_overdue = link.overdue.take().is_some_and(|it| it < Instant::now());
            link.ended = Some(Instant::now());
            link.last = Some(match (works, was_overdue) {
                (true, _) => Contact::Works,
                (false, true) => Contact::Silent,
                (false, false) => Contact::Fails,
            });
        });
        // The log's last entries, the new key and the first roll call then need no handshakes.
        if works && from.id() != self.host.id {
            self.host.connection(from.peer()).warm();
        }
    }

    /// The answer of one of these `keepers` that has gone on under their identity, and lists this node there.
    pub(crate) async fn ask_if_listed(&self, keepers: &KeeperList) -> Option<Awaited> {
        let call = AwaitSilence::default().under(keepers.identity);
        let keepers = Vec::from_iter(keepers.keepers.iter().map(Member::from));
        self.host.ask_any(&keepers, &call, CALL_TIMEOUT).await
    }
}
