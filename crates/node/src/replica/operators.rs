//! Who the operators are: by the ledger while the replica is open, and otherwise by the host's note,
//! the rest of its log, and its peers. The decisions are those of [`kedge_rules::admission`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Directory, Member, Principal, Threshold};
pub use kedge_local::changes_in;
use kedge_protocol::Refusal;
use kedge_protocol::steps::signed_policy;
use kedge_protocol::{AskOperators, Request};
use kedge_restore::{Finished, verify_blocks};
use kedge_rules::admission::{self, OperatorsAt, OperatorsView, Revoked};
use kedge_rules::clearance::Clearance;
use kedge_store::{ReplicaId, Tail};
use kedge_tasks::gather;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint, Lineage, Seqno};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Replica;
use crate::engine::Engine;

const INTERVAL: Duration = Duration::from_millis(50);
const CONSULT_TIMEOUT: Duration = Duration::from_secs(2);

/// What the replica has found out about one identity's operators.
#[derive(Default)]
pub struct Admission {
    /// As of the end of its last engine, or of the log on its disk. Nothing else changes that log.
    own: Mutex<Option<(Fingerprint, OperatorsView)>>,
    peers: Mutex<Option<(Fingerprint, BTreeMap<ReplicaId, OperatorsView>)>>,
    /// When the peers were last asked. Held meanwhile, so that strangers cause one round at a time.
    consulted: tokio::sync::Mutex<Option<Instant>>,
}

/// The operators of the identity that a recovery opens.
pub struct NewOperators {
    pub keys: BTreeSet<Fingerprint>,
    pub threshold: Threshold,
    /// On the word of root alone.
    pub are_replaced: bool,
    /// The highest version of the directory that any witness shows.
    pub witnessed: u64,
}

fn operators_at(seqno: Seqno, directory: &Directory) -> OperatorsAt {
    let (keys, threshold) = (directory.operators(), directory.threshold());
    OperatorsAt {
        seqno,
        keys,
        threshold,
    }
}

impl Replica {
    /// Whether `key` is known to be an operator's by something committed.
    pub(super) fn is_operator(&self, key: &Fingerprint) -> bool {
        let Ok(running) = self.open() else {
            return self.host.operators.admits(key);
        };
        let core = &running.engine.core;
        let applied = core.applied.borrow().seqno;
        if self.host.operators.is_after(&core.identity, applied) {
            return self.host.operators.admits(key);
        }
        core.directory.load().principal(key) == Some(Principal::Operator)
    }

    /// Whether to take a recovery's steps from `key`, by what the replica knows already.
    pub(super) fn may_recover(&self, key: &Fingerprint) -> bool {
        let identity = self.anchor.load().fingerprint();
        !self.host.operators.is_disowned(key)
            && (self.known_operators()).map_or(self.host.operators.admits(key), |own| {
                admission::may_recover(key, &own, &self.views_of_peers(&identity))
            })
    }

    /// This replica's own view, unless the machine's administrator has overruled it.
    pub(super) fn known_operators(&self) -> Option<OperatorsView> {
        match self.engine(&self.anchor.load().fingerprint()) {
            _ if self.host.operators.is_overruled() && self.open().is_err() => None,
            Some(engine) => Some(self.view_of(&engine)),
            None => self.admission.own.lock().clone().map(|(_, view)| view),
        }
    }

    /// The same for a new connection, once the replica has read its log and, if need be, asked its
    /// peers.
    pub(super) async fn admits_to_recover(self: &Arc<Self>, key: &Fingerprint) -> bool {
        let anchor = self.anchor.load_full();
        let (identity, arrived) = (anchor.fingerprint(), Instant::now());
        let own = self.own_view(anchor).await;
        if self.may_recover(key) {
            return true;
        }
        // Two nodes that are strangers to each other would otherwise ask about each other for ever.
        if self.contacts().iter().any(|node| node.key == *key) {
            return false;
        }
        let mut consulted = self.admission.consulted.lock().await;
        if consulted.is_none_or(|began| began < arrived) && !self.may_recover(key) {
            *consulted = Some(Instant::now());
            let admit = |views: &BTreeMap<_, Option<OperatorsView>>| {
                admission::may_recover(key, &own, views.values().flatten())
            };
            let views = self.consult(identity, self.contacts(), admit).await;
            *self.admission.peers.lock() = Some((identity, views));
        }
        self.may_recover(key)
    }

    /// The views of `peers`, of whom no more are waited for once those that answered are `enough`.
    async fn consult(
        &self,
        identity: Fingerprint,
        peers: Vec<Member>,
        enough: impl Fn(&BTreeMap<ReplicaId, Option<OperatorsView>>) -> bool,
    ) -> BTreeMap<ReplicaId, OperatorsView> {
        let call = &AskOperators.under(identity);
        let ask = async |peer: Member| {
            let connection = self.host.connection(&peer);
            let whole = |(view, revoked): (Option<_>, Option<Revoked>)| {
                let revoked = revoked.unwrap_or_default();
                view.map(|view| OperatorsView { revoked, ..view })
            };
            let answer = connection.ask(call, CONSULT_TIMEOUT).await;
            (connection.id(), answer.map(whole))
        };
        let asked = Vec::from_iter(peers.into_iter().map(ask));
        let views = gather(asked, enough, Duration::ZERO).await.answers;
        (views.into_iter().filter_map(|(id, view)| Some((id, view?)))).collect()
    }

    /// The views of all `witnesses` that answer, at a second try if need be.
    ///
    /// A clean machine is turned away until the fence, and that connection swallows one more call. It
    /// would mint without the revocations that this peer alone knows of.
    pub(super) async fn hear_witnesses(
        &self,
        identity: Fingerprint,
        mut witnesses: Vec<Member>,
    ) -> BTreeMap<ReplicaId, OperatorsView> {
        let began = Instant::now();
        let mut views = self.consult(identity, witnesses.clone(), |_| false).await;
        witnesses.retain(|one| !views.contains_key(&ReplicaId::of(&one.key)));
        if began.elapsed() < CONSULT_TIMEOUT {
            views.extend(self.consult(identity, witnesses, |_| false).await);
        }
        views
    }

    /// The key that root on this machine has put in the operators' place: by starting it on hold,
    /// with a file that has changed since it last served, if it ever has.
    ///
    /// Clean machines are prepared from an old copy of the operator's folder, and get its revoked
    /// key. If that file were root's word, the key would become the only operator.
    pub(super) fn named_by_root(&self) -> Option<Fingerprint> {
        let (operators, setup) = (&self.host.operators, &self.host.setup);
        (operators.noted().is_none() && (setup.hold || setup.is_drill())).then_some(setup.operator)
    }

    /// This replica's view for a peer. A key that only its own administrator named is not passed on.
    pub(super) async fn tell_operators(
        self: &Arc<Self>,
        identity: &Fingerprint,
    ) -> Option<OperatorsView> {
        let (anchor, operators) = (self.anchor.load_full(), &self.host.operators);
        let (under, note) = operators.noted()?;
        if anchor.fingerprint() == *identity {
            return Some(self.own_view(anchor).await);
        }
        // A seat that missed a rotation needs this word until it, too, has taken the new certificate.
        // And on the way back, this replica has seen what the recovered ledger loses.
        let is_of_use = under == *identity || operators.follows(identity)?;
        is_of_use.then(|| OperatorsView::new(note, [], (None, Seqno(0))))
    }

    /// The operators of the identity that `caller` opens on `finished`, by its ledger, by the `views`
    /// of nodes that it lists, and by the policy in a `mirrored` lineage. If the recovery `is_kept`, the
    /// ledger alone decides.
    pub(super) fn operators_after(
        &self,
        (caller, is_kept): (Fingerprint, bool),
        (finished, anchor): (&Finished, &Anchor),
        (views, mirrored): (Vec<OperatorsView>, Option<&Lineage>),
    ) -> Result<NewOperators, Refusal> {
        let (directory, chain) = (finished.executor.committed().directory(), &finished.chain);
        let recovered = operators_at(finished.report.seqno, &directory);
        let noted = self.host.operators.noted();
        let is_named_by_root = self.named_by_root() == Some(caller);
        // The seqnos of an ancestor or an abandoned identity may have been used again, so its note is
        // never the later. Where a note does not say which it follows, the replica's certificate must do.
        let is_ancestor = |identity: &Fingerprint| {
            (chain.links().iter()).any(|link| link.claims().previous.fingerprint() == *identity)
        };
        let (head, minted_for) = (finished.head(), self.anchor.load().minted_for());
        let goes_back =
            minted_for.is_some_and(|(ledger, epoch)| ledger == head.ledger && epoch > head.epoch);
        let follows = self.host.operators.follows(&anchor.fingerprint());
        let is_later = |under: &Fingerprint| follows.unwrap_or(goes_back) && !is_ancestor(under);
        let own = noted
            .filter(|(under, _)| *under == anchor.fingerprint() || is_later(under))
            .map(|(_, note)| note);
        let peers = [self.views_of_peers(&chain.anchor().fingerprint()), views].concat();
        let notes = own.iter().chain(peers.iter().map(|peer| &peer.committed));
        let signed = mirrored.and_then(|lineage| signed_policy(lineage, anchor));
        let newest = admission::newest_operators(&recovered, notes, signed.as_ref());
        let own = self.host.operators.noted();
        let revoked = self.host.operators.revoked_since(&anchor.fingerprint());
        let witnesses = (peers.iter().map(|it| (&it.committed, &it.revoked)))
            .chain(own.iter().map(|(_, note)| (note, &revoked)));
        let newest = admission::without_revoked(newest, &recovered, witnesses);
        // The keepers would refuse an opening with any other operators, behind the fence.
        let newest = if is_kept { recovered.clone() } else { newest };
        let logged = peers.iter().cloned().chain(self.known_operators());
        let witnessed = (logged.map(|view| view.threshold.version))
            .max()
            .unwrap_or_default();
        let after = |by_root| admission::operators_after(caller, &newest, [], by_root);
        let are_replaced = after(false).is_none();
        let operators = after(is_named_by_root).map(
            |OperatorsAt {
                 keys, threshold, ..
             }| NewOperators {
                keys,
                threshold,
                are_replaced,
                witnessed,
            },
        );
        operators.ok_or_else(|| {
            let message = format!(
                "the recovered ledger does not list key {caller} as an operator's at its end, seqno \
                 {}; run the same command with the operator's other key. If root has named this one, \
                 start the machines with --hold",
                recovered.seqno
            );
            Refusal::new(Code::NotAdmitted, message)
        })
    }

    fn views_of_peers(&self, identity: &Fingerprint) -> Vec<OperatorsView> {
        let peers = self.admission.peers.lock();
        let current = peers.iter().filter(|(under, _)| under == identity);
        current
            .flat_map(|(_, views)| views.values().cloned())
            .collect()
    }

    pub(super) async fn own_view(self: &Arc<Self>, anchor: Arc<Anchor>) -> OperatorsView {
        let identity = anchor.fingerprint();
        if let Some(engine) = self.engine(&identity) {
            return self.view_of(&engine);
        }
        let known = self.admission.own.lock().clone();
        if let Some((_, view)) = known.filter(|(under, _)| *under == identity) {
            return view;
        }
        let replica = self.clone();
        let view = offload(move || replica.view_of_disk(&anchor)).await;
        let mut own = self.admission.own.lock();
        own.take_if(|(under, _)| *under != identity);
        own.get_or_insert((identity, view)).1.clone()
    }

    /// What the note says of `identity`. One that an earlier identity or another branch left holds from
    /// its start.
    pub(super) fn noted_under(&self, identity: &Fingerprint) -> OperatorsAt {
        let (setup, seqno) = (&self.host.setup, Seqno(0));
        let follows = self.host.operators.follows(identity) == Some(true);
        match self.host.operators.noted() {
            Some((under, note)) if under == *identity || follows => note,
            Some((_, note)) => OperatorsAt { seqno, ..note },
            None => OperatorsAt {
                seqno,
                keys: (setup
                    .other_operators
                    .iter()
                    .copied()
                    .chain([setup.operator]))
                .collect(),
                threshold: Threshold::default(),
            },
        }
    }

    fn view_of(&self, engine: &Engine) -> OperatorsView {
        let applied = *engine.core.applied.borrow();
        let log = engine.log_summary();
        let listed = operators_at(applied.seqno, &engine.core.directory.load());
        let noted = self.noted_under(&engine.core.identity);
        // With no note, the configured key stands until the replica has been open.
        let is_unnoted = self.host.operators.noted().is_none() && !log.cleared;
        let is_later = noted.seqno > listed.seqno || listed.keys.is_empty();
        let committed = if is_unnoted || is_later {
            noted
        } else {
            listed
        };
        let changes = changes_in(&engine.entries_after(applied.entry));
        OperatorsView::new(committed, &changes, (log.last, log.seqno))
    }

    /// Blocks.
    fn view_of_disk(&self, anchor: &Anchor) -> OperatorsView {
        let identity = anchor.fingerprint();
        // The look will want the whole log too. Of a damaged one, the part before the damage will do.
        let damaged = || Tail::read(&*self.host.setup.disk, &identity).ok().flatten();
        let is_own = self.import.lock().is_none();
        let whole = is_own.then(|| self.read_log(anchor).ok());
        let tail = whole.flatten().or_else(damaged);
        let changes = |tail: &Tail| changes_in(tail.entries());
        // A planted file must not name an operator, so a log with any change is verified.
        let tail =
            tail.filter(|tail| changes(tail).is_empty() || verify_blocks(anchor, tail).is_ok());
        let end =
            (tail.as_ref()).map_or((None, Seqno(0)), |tail| (tail.last_id(), tail.last_seqno()));
        let changes = tail.as_ref().map(changes).unwrap_or_default();
        OperatorsView::new(self.noted_under(&identity), &changes, end)
    }

    /// Keeps the note up to date, for as long as it is polled. It catches up with what a restore
    /// skipped; a change that the engine applies is noted at once.
    pub(super) async fn follow_operators(&self, engine: &Engine) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            self.note_cleared(engine).await;
            self.note_policy_and_keepers(engine).await;
        }
    }

    /// Keeps what an engine that is ending knew.
    pub(super) async fn note_operators(&self, engine: &Engine) {
        self.note_cleared(engine).await;
        *self.admission.own.lock() = Some((engine.core.identity, self.view_of(engine)));
    }

    async fn note_cleared(&self, engine: &Engine) {
        let (core, operators) = (&engine.core, &self.host.operators);
        if core.clearance() == Clearance::Cleared && !operators.agrees_with(&core.directory.load())
        {
            let (seqno, directory) = engine.view(|view| (view.seqno(), view.directory())).await;
            (self.host)
                .note_operators(core.identity, seqno, directory)
                .await;
        }
    }
}
