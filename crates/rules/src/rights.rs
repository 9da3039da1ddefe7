//! What another node may ask of a replica, and whose answers the replica believes.
//!
//! A right comes from the current identity's committed directory, or from a grant that this identity
//! signed. It never comes from the configuration, or from a peer's bare word:
//!
//! A recovery replaces a replica, which stays in the others' configuration. They restart, and it
//! answers their roll as their leader. It appends a membership that names it, and is sent the key.
//!
//! [`Peer`], [`FileReader`] and [`KeyHolder`] have no other constructors than the checks here.

use std::collections::BTreeSet;

use kedge_books::{Block, Directory, Member};
use kedge_store::{EntryId, Index};
use kedge_trust::{Anchor, BlockHeader, Fingerprint, Grant, Seqno, Term};

use super::clearance::Clearance;

/// The place in an epoch's log of the block that opens it, and sets its directory.
const OPENING_BLOCK: Index = Index(1);

/// May call the roll, append and vote, and its answers are believed.
#[derive(Debug, Clone, Copy)]
pub struct Peer(Fingerprint);

/// May read the ledger's files.
#[derive(Debug, Clone, Copy)]
pub struct FileReader(());

/// May be sent the identity's private key.
#[derive(Debug, Clone, Copy)]
pub struct KeyHolder(());

impl Peer {
    pub fn key(&self) -> Fingerprint {
        self.0
    }
}

/// The replicas in a directory, and how far the log was applied when it was read.
#[derive(Debug, Clone)]
pub struct Committed {
    pub entry: Option<EntryId>,
    pub seqno: Seqno,
    pub replicas: BTreeSet<Fingerprint>,
}

impl Committed {
    /// Until the opening is applied, the directory is the parent identity's.
    pub fn is_own(&self) -> bool {
        self.entry.is_some_and(|entry| entry.index >= OPENING_BLOCK)
    }

    /// Whether the leader of `term` may make Raft's membership follow this directory. It must have
    /// applied an entry of its own, and so all that was committed before it.
    ///
    /// A recovery replaces a replica. The new leader has a majority before it has applied the
    /// opening, finds the replica in the parent's directory, and makes it a member again.
    pub fn may_set_members(&self, term: Term) -> bool {
        self.entry.is_some_and(|entry| entry.term == term)
    }
}

/// The newest that a replica knows of who one identity's replicas are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Listing {
    as_of: Seqno,
    replicas: BTreeSet<Fingerprint>,
    removed: BTreeSet<Fingerprint>,
}

impl Listing {
    /// What a replica stored before it stopped.
    pub fn resume(grant: &Grant, removed: BTreeSet<Fingerprint>) -> Self {
        Self {
            as_of: grant.as_of(),
            replicas: grant.replicas().clone(),
            removed,
        }
    }

    pub fn as_of(&self) -> Seqno {
        self.as_of
    }

    pub fn replicas(&self) -> &BTreeSet<Fingerprint> {
        &self.replicas
    }

    /// Those that were listed once, and are no longer. They still hold the key.
    pub fn removed(&self) -> &BTreeSet<Fingerprint> {
        &self.removed
    }

    /// Takes up the replica's own directory, unless it knows a later one. Says whether it did.
    pub fn follow(&mut self, own: &Committed) -> bool {
        let is_newest = own.is_own() && own.seqno >= self.as_of;
        if is_newest {
            self.replace(own.seqno, &own.replicas);
        }
        is_newest
    }

    /// Takes up a grant that `sender` showed. A removed replica could sign one for itself.
    pub fn adopt(&mut self, grant: &Grant, sender: &Fingerprint) {
        if self.removed.contains(sender) || grant.as_of() < self.as_of {
            return;
        }
        // Grants of one seqno differ only in those that are leaving.
        let mut replicas = grant.replicas().clone();
        if grant.as_of() == self.as_of {
            replicas.extend(&self.replicas);
        }
        self.replace(grant.as_of(), &replicas);
    }

    /// Believes again the removed replicas that a `newer` roster has taken back since `own`, the
    /// last in this replica's ledger. That ledger must know of every removal that this does, or the
    /// roster might be from before one.
    ///
    /// A replica is removed and taken back while a voter is away. The two are then the only
    /// majority, and the voter would take the other's grant for a thief's.
    pub fn take_back(
        &mut self,
        (applied, own): (Seqno, &BTreeSet<Fingerprint>),
        newer: &BTreeSet<Fingerprint>,
    ) {
        if self.as_of <= applied {
            self.removed
                .retain(|key| own.contains(key) || !newer.contains(key));
        }
    }

    fn replace(&mut self, as_of: Seqno, replicas: &BTreeSet<Fingerprint>) {
        self.removed.extend(&self.replicas);
        self.removed.retain(|key| !replicas.contains(key));
        (self.as_of, self.replicas) = (as_of, replicas.clone());
    }

    /// `is_in_own_log` says that the newest membership in the replica's own log names `key`. Only a
    /// peer can have put it there, from its committed directory. It matters in mid-change: one that
    /// is leaving votes until the others have committed that it has left.
    pub fn peer(&self, key: Fingerprint, is_in_own_log: bool) -> Option<Peer> {
        (self.replicas.contains(&key) || is_in_own_log).then_some(Peer(key))
    }

    /// No membership entry counts here, since nothing signs those; and neither does the directory
    /// of a suspect replica, which may be from before a removal.
    pub fn key_holder(
        &self,
        key: &Fingerprint,
        own: &Committed,
        clearance: Clearance,
    ) -> Option<KeyHolder> {
        let is_listed = own.is_own() && own.replicas.contains(key) && !self.removed.contains(key);
        (is_listed && clearance == Clearance::Cleared).then_some(KeyHolder(()))
    }
}

/// While a recovery installs an identity, its key goes to the replicas that its opening names.
/// Once the opening is committed, the directory decides.
pub fn new_key_holder(is_in_opening: bool, own: Option<&Committed>) -> Option<KeyHolder> {
    (is_in_opening && !own.is_some_and(Committed::is_own)).then_some(KeyHolder(()))
}

/// Besides peers, those that the operator named in a recovery may read, since they must restore.
/// So may an operator, who keeps a recovery's opening beside its certificate.
pub fn file_reader(peer: Option<Peer>, is_named_in_recovery: bool) -> Option<FileReader> {
    (peer.is_some() || is_named_in_recovery).then_some(FileReader(()))
}

/// Shows that a mirror has executed a block of the anchor's own, and so has that identity's directory.
///
/// A mirror may start from an earlier identity's snapshot. The replicas that a recovery replaced are
/// in that directory, and could confirm a commit point from before it.
#[derive(Debug, Clone, Copy)]
pub struct OwnDirectory(());

impl OwnDirectory {
    pub fn after(executed: &Block, anchor: &Anchor) -> Option<Self> {
        BlockHeader::verify(&executed.signature, &anchor.key())
            .ok()
            .map(|_| Self(()))
    }

    /// The only nodes whose word on a commit point, or on history, a mirror believes.
    pub fn confirmers(self, directory: &Directory) -> Vec<Member> {
        directory.replicas().cloned().collect()
    }
}
