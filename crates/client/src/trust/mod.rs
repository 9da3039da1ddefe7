//! What this caller believes of the service: its identity, its pins, and what it committed.
//!
//! Invariants:
//! - The identity changes only by a proved lead, or because the files did.
//! - Once a signed succession has verified, no node is trusted under its parent again.
//! - A reply is delivered only once its checkpoint is stored, and only under the identity held.
//! - A checkpoint is dropped only by proof, or by a person's decision.
//! - A process goes past a possible loss only on its own memory. Files can object, but not vouch.
//! - Once a call has halted on a listed node's word of a successor, no node passes under the parent.
//! - Memory is right even if the files cannot be written, but then no money is moved.
//!
//! Locks are taken in this order: the folder's, `in_files`, `belief`.

mod adopt;
mod deliver;
mod earlier;
mod files;
mod held;
mod past;
mod published;
mod record;
mod save;
mod state;
mod stop;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_successor::{Lead, Verified};
use kedge_trust::{Anchor, BanksFollow, Checkpoint, Epoch, Fingerprint, KeeperList, RosterEntry};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

pub(crate) use self::deliver::Ticket;
pub use self::earlier::{before_beside, note_beside, replaced_beside};
use self::files::Files;
pub(crate) use self::files::{LOCK_TIMEOUT, open_own};
pub(crate) use self::held::Held;
pub use self::published::{publish, published_beside};
use self::save::InFiles;
use self::state::State;
pub(crate) use self::state::is_before;
pub(crate) use self::stop::Stop;
use crate::connection::Versions;
use crate::{Error, Halted, OwnStack, Settings};

/// Changes whenever connections that were checked must be checked again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Era(u64);

pub(crate) struct Trust {
    files: Files,
    record_path: PathBuf,
    is_synced: bool,
    own_stack: Option<OwnStack>,
    /// Held while the files are read or written.
    in_files: Mutex<InFiles>,
    belief: Mutex<Belief>,
    /// Held by the one reply that stores a checkpoint for all that wait.
    storing: tokio::sync::Mutex<()>,
    /// Notified when a successor has been adopted.
    pub(crate) adopted: Notify,
    pub(crate) verified: Verified,
}

struct Belief {
    era: Era,
    state: State,
    anchor: Anchor,
    /// The identity in the certificate's file, as last read.
    in_file: Fingerprint,
    /// A signed successor that has yet to prove that it holds the checkpoints.
    successor: Option<Lead>,
    /// The replicas of an approved successor, which are worth calling before it is adopted.
    approved: Vec<RosterEntry>,
    /// The checkpoint in the folder's record, as last read.
    recorded: Option<Checkpoint>,
    /// The first that a replica gave this process. Without it, nothing covers what came before.
    first_answer: Option<Checkpoint>,
    /// The newest checkpoint that this process was given. Another may have seen another history.
    own: Option<Checkpoint>,
    /// The newest one in a reply that waits to be stored.
    waiting: Option<Checkpoint>,
    /// The checkpoint from the bank's own stack that a person wrote off.
    spent: Option<Checkpoint>,
    has_flusher: bool,
    /// Why the files lack `own`, if they do.
    unstored: Option<String>,
    /// Whether the last reply could not get the folder's lock, so that the next does not wait for it.
    is_lock_stuck: bool,
    /// Whether this process may go on past the state's `crossed`, as far as its checkpoints hold.
    has_crossed: bool,
    /// A loss that only an operator has accepted, in the folder of which this is a copy.
    unaccepted: Option<Stop>,
    /// Changes when [`Trust::listed`] may have.
    listing: u64,
}

/// Where an identity's nodes are.
pub(crate) struct Listed {
    pub(crate) identity: Fingerprint,
    /// The URLs of its replicas and spares.
    pub(crate) nodes: Vec<String>,
    pub(crate) keepers: Vec<String>,
}

/// What a node is to a caller, by its key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rank {
    /// It is trusted not to lie.
    Replica,
    Spare,
    /// A mirror, or a stranger.
    Other,
}

impl Trust {
    pub(crate) fn open(settings: &Settings) -> Result<Self, Error> {
        let files = Files::new(settings);
        // The certificate is read first, since it is written last.
        let (in_file, stored) = (files.read_certificate()?, files.read_state());
        let mut state = stored.clone().unwrap_or_else(|| State::new(&in_file));
        state.meet(&in_file);
        state.follow = settings.follow.or(state.follow);
        let belief = Belief {
            era: Era::default(),
            anchor: state.anchor().expect("it has met one"),
            in_file: in_file.anchor.fingerprint(),
            recorded: None,
            first_answer: None,
            // The stack has that certificate already, and still needs it kept current.
            has_crossed: settings.own_stack.is_some()
                && stored
                    .as_ref()
                    .is_some_and(|it| it.supplied != Some(it.identity))
                && in_file.crossed == state.crossed,
            unaccepted: files.unaccepted(&state),
            state,
            successor: None,
            approved: Vec::new(),
            own: None,
            waiting: None,
            spent: None,
            has_flusher: false,
            unstored: None,
            is_lock_stuck: false,
            listing: 0,
        };
        let trust = Self {
            record_path: record::path_beside(&files.state),
            files,
            is_synced: settings.sync_checkpoints,
            own_stack: settings.own_stack.clone(),
            in_files: InFiles::new(in_file, stored, settings.follow).into(),
            belief: belief.into(),
            storing: Default::default(),
            adopted: Notify::new(),
            verified: Verified::default(),
        };
        // Others in the folder must not follow what this client would not, even before it calls.
        if settings.follow.is_some() {
            trust.refresh();
        }
        Ok(trust)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.files.certificate
    }

    /// The state's path, unless it is the one that goes with the certificate's.
    pub(crate) fn path_apart(&self) -> Option<&Path> {
        self.files.is_apart.then_some(&self.files.state)
    }

    /// The path of a file that goes with the state.
    pub(crate) fn beside_state(&self, extension: &str) -> PathBuf {
        self.files.state.with_added_extension(extension)
    }

    pub(crate) async fn past(self: &Arc<Self>) -> Vec<Checkpoint> {
        self.blocking(|trust| past::all(&trust.beside_state(past::EXTENSION)))
            .await
    }

    pub(crate) async fn note_before_first(self: &Arc<Self>, earlier: Vec<Checkpoint>) {
        let note = move |trust: &Self| {
            past::note_before_first(&trust.beside_state(past::EXTENSION), &earlier)
        };
        let _only_a_hint = self.blocking(note).await;
    }

    /// Differs after each of a person's decisions.
    pub(crate) fn decisions(&self) -> u64 {
        self.belief.lock().state.decisions
    }

    pub(crate) fn era(&self) -> Era {
        self.belief.lock().era
    }

    pub(crate) fn anchor(&self) -> Anchor {
        self.belief.lock().anchor.clone()
    }

    /// The identity under which nodes are believed, which may not be adopted yet.
    pub(crate) fn newest(&self) -> Anchor {
        self.belief.lock().newest().clone()
    }

    /// The newest checkpoint that the bank was given, which nodes note for a recovery's dry run.
    pub(crate) fn claim(&self) -> Option<Checkpoint> {
        let belief = self.belief.lock();
        belief.own.max(belief.recorded)
    }

    /// Whether a node that names these versions has something to pin that this caller lacks.
    pub(crate) fn lacks(&self, named: Versions) -> bool {
        let State { pins, identity, .. } = &self.belief.lock().state;
        let policy = pins.policy.as_ref().filter(|it| it.identity == *identity);
        let keepers = pins.keepers.as_ref().filter(|it| it.identity == *identity);
        named.policy > policy.map(|it| it.version) || named.keepers > keepers.map(|it| it.version)
    }

    /// Whether the loss that began `epoch` was followed by proof that it lacks nothing of this bank's.
    pub(crate) fn has_crossed(&self, epoch: Epoch) -> bool {
        let decided = self.belief.lock().state.decided_epoch;
        decided.is_some_and(|decided| decided < epoch)
    }

    /// Whether `identity` is the one that is held, or one that was.
    pub(crate) fn has_held(&self, identity: Fingerprint) -> bool {
        self.belief.lock().state.has_held(identity)
    }

    /// The replicas of the newest roster that has verified.
    pub(crate) fn replicas(&self) -> Vec<RosterEntry> {
        self.belief.lock().replicas().to_vec()
    }

    /// The newest identity's list of keepers, if one has verified.
    pub(crate) fn keepers(&self) -> Option<KeeperList> {
        self.belief.lock().keepers().cloned()
    }

    /// The newest identity's nodes, unless they are as at `since`.
    pub(crate) fn listed(&self, since: &mut Option<u64>) -> Option<Listed> {
        let belief = self.belief.lock();
        (since.replace(belief.listing) != Some(belief.listing)).then(|| {
            let nodes = belief.replicas().iter().chain(&belief.approved);
            let urls = nodes.chain(belief.spares()).map(|node| node.url.clone());
            Listed {
                identity: belief.newest().fingerprint(),
                nodes: urls.collect(),
                keepers: belief.keeper_urls(),
            }
        })
    }

    pub(crate) fn rank(&self, key: Option<Fingerprint>) -> Rank {
        let belief = self.belief.lock();
        let has = |nodes: &[RosterEntry]| nodes.iter().any(|node| Some(node.key) == key);
        if has(belief.replicas()) || has(&belief.approved) {
            Rank::Replica
        } else if has(belief.spares()) {
            Rank::Spare
        } else {
            Rank::Other
        }
    }

    /// Whether a roster is known, and lists no replica with this key.
    pub(crate) fn rules_out(&self, key: Option<Fingerprint>) -> bool {
        let is_known = !self.belief.lock().replicas().is_empty();
        is_known && self.rank(key) != Rank::Replica
    }

    /// Stores a halt that ends the identity which is held, before the caller is told of it.
    ///
    /// A bank halts at a recovery onto the spares. The lost replicas return while the spares are out
    /// of reach, and reopen. The bank pays there, into a ledger that nobody else has.
    pub(crate) async fn remember(self: &Arc<Self>, halted: &Halted) {
        let (Some(ended), Some(claimed)) = (halted.ends, halted.claimed) else {
            return;
        };
        let why = format!("{} has said so before", halted.url);
        let stop = Stop::new(&halted.halt, claimed, why);
        let remember = move |trust: &Self| {
            {
                let mut belief = trust.belief.lock();
                if ended.is_under_same(&belief.ticket()) && belief.state.halted.is_none() {
                    let mut state = belief.state.clone();
                    state.halted = Some(stop);
                    belief.change_to(state);
                }
            }
            trust.refresh();
        };
        self.blocking(remember).await;
    }

    pub(crate) fn is_for_own_stack(&self) -> bool {
        self.own_stack.is_some()
    }

    /// What is believed, after another look at the files.
    pub(crate) async fn held(self: &Arc<Self>) -> Held {
        self.blocking(|trust| {
            trust.refresh();
            let supplied = trust.supplied();
            trust.held_in(&trust.belief.lock(), supplied)
        })
        .await
    }

    /// Takes what a lineage from `held` has verified, short of adopting a successor.
    pub(crate) fn learn(&self, held: &Held, lead: &Lead) {
        let mut belief = self.belief.lock();
        let Some(roster) = lead.roster().filter(|_| belief.anchor == held.anchor) else {
            return;
        };
        let known = belief.successor.as_ref().and_then(Lead::roster);
        if let Some(pins) = lead.pins() {
            belief.state.pin(pins);
        } else if lead.is_approved() {
            belief.approved.clone_from(&roster.replicas);
        } else if known.is_none_or(|known| known.version < roster.version) {
            belief.era.0 += u64::from(belief.newest() != lead.anchor());
            belief.successor = Some(lead.clone());
        }
        belief.listing += 1;
    }

    pub(crate) async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let trust = self.clone();
        match spawn_blocking(move || work(&trust)).await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_ending) => std::future::pending().await,
        }
    }
}

impl Belief {
    /// Why no node passes under the identity that is held.
    ///
    /// A clerk is told of a payment that cannot be stored, and a recovery loses it. A gateway follows,
    /// having lost nothing. The clerk's next command would find the new identity, and pay on.
    fn stop(&self) -> Option<Stop> {
        let crossed = self.state.crossed.clone().filter(|_| !self.has_crossed);
        let crossed = self.unaccepted.clone().or(crossed);
        self.state.halted.clone().or(crossed.map(|mut stop| {
            stop.claimed = self.state.identity;
            stop.why =
                "another program has followed it, which shows nothing of what this one was told"
                    .into();
            stop
        }))
    }

    fn newest(&self) -> &Anchor {
        self.successor.as_ref().map_or(&self.anchor, Lead::anchor)
    }

    fn replicas(&self) -> &[RosterEntry] {
        let onward = self.successor.as_ref().and_then(Lead::roster);
        let roster = onward.or(self.state.pins.roster.as_ref());
        roster.map_or(&[], |roster| &roster.replicas)
    }

    fn spares(&self) -> &[RosterEntry] {
        let policy = self.state.pins.policy.as_ref();
        policy.map_or(&[], |policy| &policy.spares)
    }

    fn keepers(&self) -> Option<&KeeperList> {
        let onward = self.successor.as_ref().and_then(Lead::keepers);
        let list = onward.or(self.state.pins.keepers.as_ref());
        list.filter(|list| list.identity == self.newest().fingerprint())
    }

    fn keeper_urls(&self) -> Vec<String> {
        match self.keepers() {
            Some(list) => list.keepers.iter().map(|it| it.url.clone()).collect(),
            None => self.newest().keeper_urls(),
        }
    }

    /// Makes `state` the one that is believed. It has an anchor.
    fn change_to(&mut self, state: State) {
        let is_decided = state.decisions != self.state.decisions;
        let was_stopped = self.stop().is_some();
        if state.crossed != self.state.crossed {
            self.has_crossed = self.first_answer.and(self.own).is_some()
                && !is_decided
                && state.follow != Some(BanksFollow::Lossless);
        }
        if is_decided {
            (self.own, self.recorded, self.first_answer) = (None, None, None);
        }
        if is_decided || state.identity != self.state.identity {
            self.era.0 += 1;
            self.anchor = state.anchor().expect("it has met or entered one");
            (self.successor, self.waiting) = (None, None);
            self.approved.clear();
        }
        self.listing += 1;
        self.state = state;
        self.era.0 += u64::from(self.stop().is_some() && !was_stopped);
    }
}
