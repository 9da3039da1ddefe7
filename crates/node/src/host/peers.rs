//! Who the other replicas are under the anchor, and where they were last said to be.
//!
//! [`kedge_rules::rights`] decides; this keeps what it decides from. Addresses are only hints,
//! since every connection proves its key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_books::Member;
use kedge_rules::rights::{Committed, Listing};
use kedge_trust::{Fingerprint, Grant, PublicKey, Seqno, ServiceKey};

/// What a replica stores of its peers, so that it knows them before it has restored.
#[derive(Debug, Clone, PartialEq)]
pub struct StoredPeers {
    pub(super) grant: Bytes,
    pub(super) removed: BTreeSet<Fingerprint>,
    pub(super) members: Vec<Member>,
}

#[derive(Default)]
pub struct Peers {
    anchor: PublicKey,
    listing: Listing,
    members: BTreeMap<Fingerprint, Member>,
    /// Those that the operator named in a recovery.
    guests: BTreeMap<Fingerprint, Member>,
    stored: Option<StoredPeers>,
    /// The last grant that verified or was signed here. At rest, all replicas show the same one.
    last: Option<(Bytes, Grant)>,
}

impl Peers {
    /// Forgets the replicas of any other identity than `anchor`.
    pub fn set_anchor(&mut self, anchor: PublicKey, stored: Option<&StoredPeers>) {
        if anchor == self.anchor {
            return;
        }
        (self.anchor, self.listing, self.stored, self.last) =
            (anchor, Listing::default(), None, None);
        let Some(stored) = stored else { return };
        self.note_addresses(&stored.members);
        if let Some(grant) = Grant::verify(&stored.grant, &anchor) {
            self.listing = Listing::resume(&grant, stored.removed.clone());
            self.stored = Some(stored.clone());
        }
    }

    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// See [`Listing::take_back`].
    pub fn take_back(
        &mut self,
        own: (Seqno, &BTreeSet<Fingerprint>),
        newer: &BTreeSet<Fingerprint>,
    ) {
        self.listing.take_back(own, newer);
    }

    /// Everyone worth calling, whatever their rights.
    pub fn contacts(&self) -> impl Iterator<Item = Member> {
        let is_current = |member: &&Member| !self.listing.removed().contains(&member.key);
        self.members
            .values()
            .filter(is_current)
            .chain(self.guests.values())
            .cloned()
    }

    pub fn welcome(&mut self, guests: impl IntoIterator<Item = Member>) {
        self.guests
            .extend(guests.into_iter().map(|guest| (guest.key, guest)));
    }

    pub fn is_guest(&self, key: &Fingerprint) -> bool {
        self.guests.contains_key(key)
    }

    /// Ends the rights that a recovery gave, and forgets where former replicas are.
    pub fn recovery_is_over(&mut self) {
        self.guests.clear();
        self.members
            .retain(|key, _| self.listing.replicas().contains(key));
    }

    /// Takes up the grant in an answer from `sender`, with the addresses of those that it lists.
    pub fn adopt(&mut self, signed: &Bytes, sender: &Fingerprint, members: &[Member]) {
        if self.last.as_ref().is_none_or(|(known, _)| known != signed) {
            self.last = Grant::verify(signed, &self.anchor).map(|grant| (signed.clone(), grant));
        }
        if let Some((_, grant)) = &self.last {
            self.listing.adopt(grant, sender);
            let is_listed = |member: &&Member| self.listing.replicas().contains(&member.key);
            let listed: Vec<_> = members.iter().filter(is_listed).cloned().collect();
            self.note_addresses(&listed);
        }
    }

    /// Takes up the replica's own directory. Returns what to store, if that has changed and there is
    /// a key to sign it with.
    pub fn follow(
        &mut self,
        own: &Committed,
        members: Vec<Member>,
        (identity, key): (PublicKey, Option<&ServiceKey>),
    ) -> Option<StoredPeers> {
        if identity != self.anchor || !self.listing.follow(own) {
            return None;
        }
        self.note_addresses(&members);
        if self
            .stored
            .as_ref()
            .is_some_and(|stored| stored.members == members)
        {
            return None;
        }
        self.stored = Some(StoredPeers {
            grant: self.sign(own.seqno, own.replicas.clone(), key?),
            removed: self.listing.removed().clone(),
            members,
        });
        self.stored.clone()
    }

    /// A grant for the replicas that are listed and those that are still `leaving`.
    pub fn grant(
        &mut self,
        leaving: impl IntoIterator<Item = Fingerprint>,
        key: &ServiceKey,
    ) -> Option<Bytes> {
        let mut replicas = self.listing.replicas().clone();
        replicas.extend(leaving);
        (key.public() == self.anchor && !replicas.is_empty())
            .then(|| self.sign(self.listing.as_of(), replicas, key))
    }

    /// The grant from before this start, for a replica that has no engine yet.
    pub fn stored_grant(&self) -> Option<Bytes> {
        self.stored.as_ref().map(|stored| stored.grant.clone())
    }

    fn sign(&mut self, as_of: Seqno, replicas: BTreeSet<Fingerprint>, key: &ServiceKey) -> Bytes {
        let is_same =
            |(_, last): &&(Bytes, Grant)| (last.as_of(), last.replicas()) == (as_of, &replicas);
        if let Some((signed, _)) = self.last.as_ref().filter(is_same) {
            return signed.clone();
        }
        let signed = Grant::sign(as_of, &replicas, key);
        self.last = Grant::verify(&signed, &self.anchor).map(|grant| (signed.clone(), grant));
        signed
    }

    pub fn note_addresses(&mut self, members: &[Member]) {
        self.members
            .extend(members.iter().map(|member| (member.key, member.clone())));
    }
}
