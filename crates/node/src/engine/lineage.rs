//! Puts successions and changes of the roster into the ledger, and dismisses the replicas that left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::{Change, Leaver, Member, Reply, Request};
use kedge_local::changes_in;
use kedge_protocol::Refusal;
use kedge_protocol::{self as protocol, Dismiss, Request as _, ServiceCall, SignRoster};
use kedge_rules::clearance::Clearance;
use kedge_rules::rosters;
use kedge_store::{Entry, Payload};
use kedge_tasks::gather;
use kedge_trust::{Anchor, LineageRecords, Roster, RosterEntry, Signature, Signed};
use tokio::time::{Instant, sleep, timeout};

use super::Engine;
use super::leavers::Handover;

/// A leader records at once what it has noted. The others give it this long.
const INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const DISMISS_INTERVAL: Duration = Duration::from_millis(250);
/// One that has left is told this rarely in the end.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Before it answers, it asks the others whether it is still out.
const DISMISS_TIMEOUT: Duration = Duration::from_secs(4);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The changes that take the records from `known` to `all`.
pub fn changes_between(known: &LineageRecords, all: &LineageRecords) -> Vec<Change> {
    fn later<'a, T: Clone>(known: &[T], all: &'a [T]) -> impl Iterator<Item = Box<T>> + use<'a, T> {
        all[known.len()..].iter().cloned().map(Box::new)
    }
    let kept = later(known.keeper_successions(), all.keeper_successions());
    // A word on what opened is of the last plan so far, so it comes before the next.
    (later(known.rosters(), all.rosters()).map(Change::Roster))
        .chain(later(known.successions(), all.successions()).map(Change::Succession))
        .chain(kept.map(Change::KeeperSuccession))
        .chain(later(known.opened(), all.opened()).map(Change::Opened))
        .chain(later(known.plans(), all.plans()).map(Change::Plan))
        .filter(Change::fits)
        .collect()
}

/// Has the ledger record whatever this replica has noted and the ledger lacks.
pub async fn run(engine: Arc<Engine>) {
    while engine.core.clearance() != Clearance::Cleared {
        sleep(POLL_INTERVAL).await;
    }
    if !engine.is_leading() {
        sleep(INTERVAL).await;
    }
    loop {
        let changes = engine.unrecorded().unwrap_or_default();
        if !changes.is_empty() {
            let own = engine.core.host.setup.key;
            let _tried_again = engine.submit(own, Request::Changes(changes)).await;
        }
        let noted = async {
            engine.lineage_noted.notified().await;
            if !engine.is_leading() {
                sleep(INTERVAL).await;
            }
        };
        let _either_way = timeout(INTERVAL, noted).await;
    }
}

/// Tells each replica that has left, once the others have its history. It may have heard nothing
/// since the voters began to change. No answer ends the calls: it may crash before it erases its keys.
pub async fn dismiss(engine: Arc<Engine>) {
    let mut handover = Handover::default();
    let mut pause = DISMISS_INTERVAL;
    let mut was_due = Vec::new();
    let mut tried = Instant::now();
    loop {
        sleep(DISMISS_INTERVAL).await;
        let due = engine.dismissible();
        if due != was_due {
            (engine.handed_over.lock()).retain(|key| !engine.is_member(key));
            (was_due, pause) = (due.clone(), Duration::ZERO);
        }
        if due.is_empty()
            || tried.elapsed() < pause
            || engine.core.clearance() != Clearance::Cleared
        {
            continue;
        }
        // This replica may be cut off, and not know that the other has been taken back.
        if engine.catch_up().await.is_err() {
            continue;
        }
        let directory = engine.core.directory.load_full();
        let staying = Vec::from_iter(directory.replicas());
        let call = &Dismiss(directory.lineage().rosters().to_vec()).under(engine.core.identity);
        let due = engine.dismissible();
        let ready = (handover.done_by(&engine, &Vec::from_iter(&due), &staying)).await;
        (engine.handed_over.lock()).extend(ready.iter().map(|member| member.key));
        for Leaver { member, .. } in directory.leavers().filter(|it| !it.has_handed_over) {
            if engine.is_leading() && ready.contains(&member) {
                let _tried_again = engine.record(Change::HandedOver { key: member.key }).await;
            }
        }
        let tell = async |member: &Member| {
            let connection = engine.core.host.connection(member);
            let _told_again = connection.ask(call, DISMISS_TIMEOUT).await;
        };
        join_all(ready.into_iter().map(tell)).await;
        (tried, pause) = (
            Instant::now(),
            (pause * 2).clamp(DISMISS_INTERVAL, LONGEST_PAUSE),
        );
    }
}

impl Engine {
    pub(super) fn unrecorded(&self) -> Option<Vec<Change>> {
        let (core, durable_state) = (&self.core, self.core.host.durable_state.get());
        let noted = durable_state.lineages.get(&core.identity)?;
        let anchor = Anchor::from_pem(noted.certificate.as_bytes()).ok()?;
        let directory = core.directory.load();
        let known = directory.lineage();
        let is_recorded = known.unopened_plan().is_none()
            && known
                .last_roster()
                .is_some_and(|last| last.identity == core.identity)
            && (noted.links.iter())
                .all(|link| known.has_succession_by(link) || !noted.has_succession_by(link));
        if is_recorded {
            return None;
        }
        let mut all = known.clone();
        all.complete(&anchor, noted);
        Some(changes_between(directory.lineage(), &all))
    }

    /// This identity's newest committed roster, if it has any.
    pub fn roster(&self) -> Option<Roster> {
        let directory = self.core.directory.load();
        let last = directory.lineage().last_roster()?;
        (last.identity == self.core.identity).then(|| last.clone())
    }

    /// Whether any of this identity's committed rosters names this node.
    pub fn was_rostered(&self) -> bool {
        let (directory, own) = (self.core.directory.load(), &self.core.host.setup.key);
        let rosters = directory.lineage().rosters_of(&self.core.identity);
        rosters.iter().any(|roster| roster.keys().contains(own))
    }

    /// The replicas that operators have removed, and those that this identity's rosters have dropped.
    /// A drill goes by its rosters alone: its copy of a leaver may still vote in the real service.
    fn departed(&self) -> Vec<Member> {
        let directory = self.core.directory.load();
        let rosters = directory.lineage().rosters_of(&self.core.identity);
        let listed = Vec::from_iter(directory.log_holders().map(RosterEntry::from));
        let dropped = rosters::departed(&rosters, &listed).into_iter();
        let removed = directory.leavers().filter(|_| !self.core.chain.is_drill());
        let all = (removed.map(|it| it.member.clone())).chain(dropped.map(Member::from));
        let mut seen = BTreeSet::new();
        all.filter(|member| seen.insert(member.key)).collect()
    }

    /// The names of those that may still hold history which the others lack.
    pub fn leaving(&self) -> Vec<String> {
        let (directory, mut departed) = (self.core.directory.load(), self.departed());
        let is_done = |Member { key, .. }: &Member| {
            self.handed_over.lock().contains(key)
                || (directory.leavers()).any(|it| it.member.key == *key && it.has_handed_over)
        };
        departed.retain(|member| !is_done(member));
        departed.into_iter().map(|member| member.name).collect()
    }

    /// Those that earlier identities removed. They may have been down ever since.
    fn departed_earlier(&self) -> Vec<Member> {
        let directory = self.core.directory.load();
        let listed = Vec::from_iter(directory.log_holders().map(RosterEntry::from));
        let rosters = directory.lineage().rosters();
        let departed = rosters::departed_earlier(rosters, &self.core.identity, &listed);
        departed.into_iter().map(Member::from).collect()
    }

    /// All that have left, and that no majority can need any more.
    fn dismissible(&self) -> Vec<Member> {
        let (mut departed, applied) = (self.departed(), self.core.applied.borrow().entry);
        if !self.core.chain.is_drill() {
            departed.extend(self.departed_earlier());
        }
        let mut seen = BTreeSet::new();
        departed.retain(|member| !self.is_member(&member.key) && seen.insert(member.key));
        let is_change = |entry: &Entry| matches!(entry.payload, Payload::Members(_));
        if departed.is_empty() || self.entries_after(applied).iter().any(is_change) {
            return Vec::new();
        }
        departed
    }

    /// Whether `rosters` lead on from this replica's own to one without it. On a peer's word alone,
    /// a thief of one key could have every other key erased.
    ///
    /// A replica is removed and taken back, and no roster names it yet. It is shown the one that
    /// dropped it, and erases its keys as it becomes a voter. So the rosters must be news to it.
    pub fn is_dropped_by(&self, rosters: &[Signed<Roster>]) -> bool {
        let (identity, own) = (self.core.identity, self.core.host.setup.key);
        let directory = self.core.directory.load_full();
        let mut records = directory.lineage().clone();
        // An identity's first roster is unsigned, so it must be this replica's own. One that has
        // restarted since it was removed applies nothing, and may have it only in its log.
        if self.roster().is_none() {
            let applied = self.core.applied.borrow().entry;
            for (_, change) in changes_in(&self.entries_after(applied)) {
                if let Change::Roster(roster) = change {
                    let _unfit = records.add_roster(&roster);
                }
            }
        }
        if records.rosters_of(&identity).is_empty() {
            return false;
        }
        for roster in rosters
            .iter()
            .filter(|one| one.statement.identity == identity)
        {
            let _unfit = records.add_roster(roster);
        }
        let is_news = records.rosters().len() > directory.lineage().rosters().len();
        let listed = directory.log_holders().filter(|_| !is_news);
        let listed = Vec::from_iter(listed.map(RosterEntry::from));
        let departed = rosters::departed(&records.rosters_of(&identity), &listed);
        departed.iter().any(|entry| entry.key == own)
    }

    /// Why the operator should recover although the service is healthy.
    pub fn recovery_due(&self) -> Option<String> {
        let directory = self.core.directory.load();
        let rosters = directory.lineage().rosters_of(&self.core.identity);
        let lists = directory.lineage().keeper_lists_of(&self.core.identity);
        let (who, first, last) = match lists.first().zip(lists.last()) {
            // An identity's first list is signed only if its certificate does not name it.
            Some((first, _))
                if (directory.lineage().keeper_lists().iter())
                    .any(|it| it.statement == **first && !it.signatures.is_empty()) =>
            {
                return Some(
                    "the certificate is older than the keepers, so the replicas' keys could \
                     lead a new client away, and old disk images could pay without keepers; run a \
                     recovery soon, which ends both"
                        .into(),
                );
            }
            Some((first, last)) => ("keepers", first.keys(), last.keys()),
            None => ("replicas", rosters.first()?.keys(), rosters.last()?.keys()),
        };
        let left = rosters::is_recovery_due(&first, &last)?;
        Some(format!(
            "{left} of the {} {who} that the certificate names have left, and the keys of a \
             majority could lead banks away; run a recovery soon, which retires them",
            first.len()
        ))
    }

    pub fn sign_roster(&self, next: &Roster) -> Result<Signature, Refusal> {
        let directory = self.core.directory.load();
        let listed = Vec::from_iter(directory.replicas().map(RosterEntry::from));
        let is_due = |current: Roster| rosters::may_sign_roster(&current, next, &listed);
        (self.core.clearance() == Clearance::Cleared && self.roster().is_some_and(is_due))
            .then(|| self.core.host.setup.own_key.sign(next))
            .ok_or_else(|| Refusal::catching_up("this replica has not committed that change"))
    }

    /// Has a majority of `current` sign `next`, and commits it. Says whether that worked.
    pub(super) async fn change_roster(&self, current: &Roster, next: Roster) -> bool {
        let own = self.sign_roster(&next);
        let Some(signatures) = self
            .ask_majority(current, SignRoster(next.clone()), own)
            .await
        else {
            return false;
        };
        let signed = Signed {
            statement: next,
            signatures,
        };
        self.record(Change::Roster(signed.into())).await
    }

    /// The signatures of a majority of `roster`, given this replica's `own` answer to `request`.
    pub(super) async fn ask_majority(
        &self,
        roster: &Roster,
        request: impl protocol::Request<Family = ServiceCall, Reply = Signature>,
        own: Result<Signature, Refusal>,
    ) -> Option<Vec<Signature>> {
        let (host, call) = (&self.core.host, &request.under(self.core.identity));
        let members = self.membership().members.into_values();
        let signers = members.filter(|member| roster.keys().contains(&member.key));
        let ask = async |member: Member| {
            let connection = host.connection(&member);
            let signature = match member.key == host.setup.key {
                true => own.clone(),
                false => connection.ask(call, CALL_TIMEOUT).await,
            };
            (connection.id(), signature)
        };
        let needed = kedge_trust::majority(roster.replicas.len());
        let is_enough = |got: &BTreeMap<_, Signature>| got.len() >= needed;
        let asked = Vec::from_iter(signers.map(ask));
        let got = gather(asked, is_enough, Duration::ZERO).await.answers;
        is_enough(&got).then(|| got.into_values().collect())
    }

    /// Commits a change of the service's own, as the leader. Says whether that worked.
    pub(super) async fn record(&self, change: Change) -> bool {
        let recorded = self.sequence(Request::Changes(vec![change])).await;
        matches!(recorded.map(|done| done.reply), Ok(Reply::Changes(Ok(()))))
    }
}
