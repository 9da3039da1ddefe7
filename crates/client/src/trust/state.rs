//! What a caller holds between runs, and how that changes when the files do. There is no I/O here.
//! The Python client shares the format, which `docs/formats/client-files.md` describes.

use std::collections::BTreeSet;

use kedge_trust::{Anchor, BanksFollow, Checkpoint, Epoch, Fingerprint, LedgerId, Pins, Seqno};
use serde::{Deserialize, Serialize};

use super::Stop;
use super::files::Certificate;
use super::published::Publication;

/// How many of the identities that were held before are remembered.
const MOST_EARLIER: usize = 256;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) identity: Fingerprint,
    /// `None` only as release 0.2.0 writes the file, which drops every field that it does not know.
    pub(super) certificate: Option<String>,
    /// What the certificate's file held when this was written, if that is to be replaced.
    pub(super) replaces: Option<Fingerprint>,
    /// The last certificate that was taken from that file.
    pub(super) supplied: Option<Fingerprint>,
    /// An earlier identity's are kept for their addresses, until this one's are known.
    #[serde(flatten)]
    pub(super) pins: Pins,
    pub(super) checkpoint: Option<Checkpoint>,
    /// Those whose proof could not be read. Each stays until it is proved, or a person decides.
    #[serde(default)]
    pub(super) unproved: BTreeSet<Checkpoint>,
    /// Where earlier releases stored one of them.
    #[serde(skip_serializing)]
    owed: Option<Checkpoint>,
    /// How often a person has accepted an identity, which running processes thereby learn.
    pub(super) decisions: u64,
    #[serde(default)]
    pub(super) earlier: Vec<Fingerprint>,
    /// Losses up to this epoch were a person's to reconcile. Later ones were followed by proof.
    pub(super) decided_epoch: Option<Epoch>,
    /// What the identity that was followed to is known to share with its pinned parent.
    pub(super) began_after: Option<Seqno>,
    pub(super) follow: Option<BanksFollow>,
    /// A call has halted on a listed node's word of a successor, so this identity has ended.
    pub(super) halted: Option<Stop>,
    /// The first possible loss that a client has followed by proof, and no person has accepted.
    /// Its `claimed` is the identity that the last such loss led to.
    pub(super) crossed: Option<Stop>,
    /// The last that was taken as a decision. In a copy of the folder it is none.
    pub(super) published: Option<Publication>,
}

impl State {
    pub(super) fn new(
        Certificate {
            anchor,
            crossed,
            published,
            ..
        }: &Certificate,
    ) -> Self {
        Self {
            identity: anchor.fingerprint(),
            certificate: Some(anchor.pem().into()),
            replaces: None,
            supplied: Some(anchor.fingerprint()),
            pins: Pins::default(),
            checkpoint: None,
            unproved: BTreeSet::new(),
            owed: None,
            decisions: 0,
            earlier: Vec::new(),
            decided_epoch: epoch(anchor),
            began_after: None,
            follow: None,
            halted: None,
            crossed: crossed.clone(),
            published: published.clone(),
        }
    }

    pub(super) fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        let mut state: Self = serde_json::from_slice(json)?;
        state.unproved.extend(state.owed.take());
        Ok(state)
    }

    pub(super) fn anchor(&self) -> Option<Anchor> {
        let anchor = Anchor::from_pem(self.certificate.as_ref()?.as_bytes()).ok();
        anchor.filter(|anchor| anchor.fingerprint() == self.identity)
    }

    /// Takes in the certificate that its file holds. Afterwards there is an [`Self::anchor`].
    ///
    /// A bank follows a recovery and pays. Its deployment then puts the first certificate back, and
    /// every disk is rolled back. Taken for a person's decision, that would erase the checkpoint.
    ///
    /// A bank is told of a payment that a recovery loses, and a deployment copies the new certificate
    /// in. That is no decision either, so the bank finds its own way there, or halts.
    pub(super) fn meet(&mut self, certificate: &Certificate) {
        let (in_file, held) = (&certificate.anchor, self.anchor());
        let found = in_file.fingerprint();
        let is_met = [Some(self.identity), self.replaces, self.supplied].contains(&Some(found));
        let is_new = !is_met && !self.earlier.contains(&found);
        let can_follow = |held: &Anchor| {
            held.roster().is_some() && ledger(held) == ledger(in_file) && !is_before(in_file, held)
        };
        if is_new && certificate.is_decided && certificate.crossed.is_none() {
            self.decide(in_file);
            self.published.clone_from(&certificate.published);
        } else if held.is_some_and(|held| is_met || is_new && can_follow(&held)) {
            return;
        }
        (self.supplied, self.decided_epoch) = (Some(found), epoch(in_file));
        self.enter(in_file);
        if is_new && self.crossed.is_none() {
            self.crossed.clone_from(&certificate.crossed);
        }
    }

    /// Whether the certificate's file holds an identity that has yet to be followed to, or accepted.
    pub(super) fn is_handed(&self, in_file: Fingerprint) -> bool {
        !self.has_held(in_file) && ![self.replaces, self.supplied].contains(&Some(in_file))
    }

    /// Whether `identity` is the one that is held, or one that was.
    pub(super) fn has_held(&self, identity: Fingerprint) -> bool {
        self.identity == identity || self.earlier.contains(&identity)
    }

    /// A person's decision: `anchor` is the service, whatever it has lost.
    pub(super) fn decide(&mut self, anchor: &Anchor) {
        self.enter(anchor);
        (self.checkpoint, self.decided_epoch) = (None, epoch(anchor));
        self.unproved.clear();
        (self.halted, self.crossed) = (None, None);
        self.decisions = self.decisions.saturating_add(1);
    }

    pub(super) fn enter(&mut self, anchor: &Anchor) {
        if self.pins.roster.as_ref().map(|roster| roster.ledger) != ledger(anchor) {
            self.pins = Pins::default();
        }
        let left = std::mem::replace(&mut self.identity, anchor.fingerprint());
        // An older certificate had led away from it, and the checkpoints have stayed.
        (self.halted)
            .take_if(|it| it.claimed == self.identity && self.earlier.contains(&it.claimed));
        self.began_after.take_if(|_| left != self.identity);
        if left != self.identity && !self.earlier.contains(&left) {
            self.earlier.insert(0, left);
            self.earlier.truncate(MOST_EARLIER);
        }
        (self.certificate, self.replaces) = (Some(anchor.pem().into()), None);
    }

    /// Takes in what another process has stored in place of `before`.
    pub(super) fn merge(&mut self, mut theirs: Self, before: Option<&Self>) {
        if theirs.decisions == self.decisions {
            let was_stored = |it| before.is_some_and(|before| before.unproved.contains(it));
            let unstored = self.unproved.iter().filter(|it| !was_stored(it));
            theirs.unproved.extend(unstored);
        }
        let follow = theirs.follow.or(self.follow);
        let is_same = (theirs.decisions, theirs.identity) == (self.decisions, self.identity);
        // It may have stored a step that this process has already gone beyond.
        let is_behind =
            self.earlier.contains(&theirs.identity) && !theirs.earlier.contains(&self.identity);
        if is_same {
            // Two that each kept their own fields would rewrite the file in turn for ever.
            let own = std::mem::replace(self, theirs);
            self.pin(own.pins);
            self.checkpoint = self.checkpoint.max(own.checkpoint);
            self.halted = self.halted.take().or(own.halted);
        } else if (theirs.decisions, !is_behind) > (self.decisions, false) {
            *self = theirs;
        }
        self.follow = follow;
    }

    /// Takes `pins`, unless they are another identity's or older.
    pub(super) fn pin(&mut self, mut pins: Pins) {
        let rank = |pins: &Pins| {
            let roster = (pins.roster.as_ref()).filter(|own| own.identity == self.identity)?;
            let policy = pins.policy.as_ref();
            Some((roster.version, policy.map(|policy| policy.version)))
        };
        if rank(&pins) > rank(&self.pins) {
            std::mem::swap(&mut self.pins, &mut pins);
        }
        self.pins.learn(self.identity, &pins);
    }
}

fn ledger(anchor: &Anchor) -> Option<LedgerId> {
    anchor.minted_for().map(|(ledger, _)| ledger)
}

fn epoch(anchor: &Anchor) -> Option<Epoch> {
    anchor.minted_for().map(|(_, epoch)| epoch)
}

pub(crate) fn is_before(anchor: &Anchor, held: &Anchor) -> bool {
    let minted = anchor.minted_for().zip(held.minted_for());
    minted.is_some_and(|(one, held)| one.0 == held.0 && one.1 < held.1)
}
