//! Who may recover a service, and who its operators and replicas are afterwards.
//!
//! The recovered ledger decides. A replica's note of the operators only stands in for it until it
//! is restored, and outranks it only by being from later in the same history.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kedge_books::{Change, Member, Threshold};
use kedge_store::EntryId;
use kedge_trust::{Completeness, Fingerprint, Policy, Seqno};
use serde::{Deserialize, Serialize};

use crate::safeguards::Safeguard::{LoggedKeysCount, PeersVouchForKeys};

/// The operators' keys as of a committed seqno.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OperatorsAt {
    pub seqno: Seqno,
    pub keys: BTreeSet<Fingerprint>,
    pub threshold: Threshold,
}

/// All that one replica knows of one identity's operators.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OperatorsView {
    /// What it knows to be committed. That outlasts its disk, and so may be beyond its log.
    pub committed: OperatorsAt,
    /// The keys once the rest of its log is applied too.
    pub keys: BTreeSet<Fingerprint>,
    pub threshold: Threshold,
    /// Where its log ends.
    pub end: (Option<EntryId>, Seqno),
    /// The operators' keys that it has seen revoked. They travel after the view.
    #[serde(skip)]
    pub revoked: Revoked,
}

/// The operators' keys that a machine has seen revoked under one identity, or since.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revoked {
    pub keys: BTreeSet<Fingerprint>,
    /// Whether it noted that once the identity had ended.
    pub is_later: bool,
}

impl OperatorsView {
    /// Follows `committed` with the `changes` in a log that ends at `end`.
    ///
    /// A rotation is acknowledged, and the power fails before the followers hear that it is
    /// committed. Their notes name the revoked key alone. Only their logs know better.
    pub fn new<'a>(
        committed: OperatorsAt,
        changes: impl IntoIterator<Item = &'a (Seqno, Change)>,
        end: (Option<EntryId>, Seqno),
    ) -> Self {
        let (mut keys, mut threshold) = (committed.keys.clone(), committed.threshold);
        for (seqno, change) in changes {
            match change {
                _ if *seqno <= committed.seqno || !LoggedKeysCount.is_kept() => {}
                Change::AddOperator { key } => _ = keys.insert(*key),
                Change::RevokeKey { key } => _ = keys.remove(key),
                other => threshold.follow(other),
            }
        }
        Self {
            committed,
            keys,
            threshold,
            end,
            revoked: Revoked::default(),
        }
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        let has_more_log = self.end.0 > other.end.0 && self.end.1 >= other.committed.seqno;
        has_more_log || self.committed.seqno > other.end.1.max(other.committed.seqno)
    }
}

/// Whether a replica takes a recovery's steps from `key`. It is only a first gate: a log may end
/// in changes that no recovery will choose, so [`operators_after`] has the last word.
///
/// Three of seven replicas missed a rotation. If they refused the new key, four disks would be left
/// to recover from. So a replica also believes one that is further on, and never one that is not.
pub fn may_recover<'a>(
    key: &Fingerprint,
    own: &OperatorsView,
    peers: impl IntoIterator<Item = &'a OperatorsView>,
) -> bool {
    let vouches = |peer: &OperatorsView| peer.keys.contains(key) && peer.is_ahead_of(own);
    own.keys.contains(key) || PeersVouchForKeys.is_kept() && peers.into_iter().any(vouches)
}

/// The last word on the operators. `recovered` is what the restored ledger says at its end. A note
/// from later than that, or a `signed` policy of a later version, knows of a change that it has lost.
pub fn newest_operators<'a>(
    recovered: &'a OperatorsAt,
    notes: impl IntoIterator<Item = &'a OperatorsAt>,
    signed: Option<&Policy>,
) -> OperatorsAt {
    let later = (notes.into_iter()).filter(|note| note.seqno > recovered.seqno);
    let mut newest = (later.max_by_key(|note| note.seqno).unwrap_or(recovered)).clone();
    if let Some(policy) = signed.filter(|policy| policy.version > newest.threshold.version) {
        newest.keys.clone_from(&policy.operators);
        (newest.threshold.version, newest.threshold.needed) = (policy.version, policy.needed);
    }
    newest
}

/// `newest` without the keys that any witness has seen revoked. Against the ledger itself, only a later
/// identity's witness counts. If too few remain, that witness's note says who took their places.
///
/// The operators go back behind a recovery. A note of the branch that they leave has the highest seqno,
/// and lists a key that was revoked on another; or it has the lowest, and alone knows of a revocation.
/// Seqnos do not order branches.
pub fn without_revoked<'a>(
    newest: OperatorsAt,
    recovered: &OperatorsAt,
    witnesses: impl IntoIterator<Item = (&'a OperatorsAt, &'a Revoked)>,
) -> OperatorsAt {
    let is_heeded = |(_, it): &(_, &Revoked)| it.is_later || newest.seqno > recovered.seqno;
    let heeded = Vec::from_iter(witnesses.into_iter().filter(is_heeded));
    let revoked = BTreeSet::from_iter(heeded.iter().flat_map(|(_, it)| &it.keys).copied());
    let if_enough_remain = |of: &OperatorsAt| {
        let (keys, needed) = (&of.keys - &revoked, of.threshold.needed);
        (keys.len() >= needed as usize).then_some(OperatorsAt {
            keys,
            threshold: Threshold {
                needed,
                ..newest.threshold
            },
            ..newest
        })
    };
    let later = heeded.iter().filter(|(_, it)| it.is_later);
    let mut later = Vec::from_iter(later.map(|(note, _)| *note));
    later.sort_by_key(|note| Reverse((note.threshold.version, note.seqno, &note.keys)));
    let mut candidates = [&newest].into_iter().chain(later);
    (candidates.find_map(if_enough_remain)).unwrap_or_else(|| newest.clone())
}

/// Whether the notes of new replicas that the recovered ledger does not list count too. That ledger has
/// these `operators`, and the plan that names the replicas has these `signers`.
///
/// A replica is added and a key revoked, and the ledger loses both. Unheard, that replica lets the key
/// back in. But on his own word, one operator would name a machine whose note makes him the only one.
pub fn believes_seats(
    signers: &BTreeSet<Fingerprint>,
    operators: &BTreeSet<Fingerprint>,
    threshold: &Threshold,
) -> bool {
    threshold.needed == 1 || signers.intersection(operators).count() >= threshold.needed as usize
}

/// The operators of the identity that `caller` opens, or `None` if it may open none.
///
/// A key that is not among the [newest](newest_operators) needs the word of the machine's
/// administrator, and then replaces the others, which were lost or stolen.
pub fn operators_after<'a>(
    caller: Fingerprint,
    recovered: &'a OperatorsAt,
    notes: impl IntoIterator<Item = &'a OperatorsAt>,
    is_named_by_root: bool,
) -> Option<OperatorsAt> {
    let newest = &newest_operators(recovered, notes, None);
    if newest.keys.contains(&caller) {
        return Some(newest.clone());
    }
    is_named_by_root.then(|| OperatorsAt {
        keys: [caller].into(),
        threshold: Threshold {
            needed: 1,
            ..newest.threshold
        },
        ..*newest
    })
}

/// The replicas of the new identity: those that the operator `named`, or else those that the
/// `recovered` directory lists.
///
/// A replica's removal is acknowledged, and Raft's membership follows a moment later. A recovery in
/// between that went by the voters would admit it again, and hand it the new key.
pub fn replicas_after<'a>(named: Option<&'a [Member]>, recovered: &'a [Member]) -> &'a [Member] {
    named.unwrap_or(recovered)
}

/// Whether a machine may be given a seat that the operator has not named it for.
///
/// Ransomware takes a replica, which a recovery drops. It stays in a copy of the operator's file, and
/// is switched on again. The next recovery is short of a machine, and hands it the new key.
pub fn may_be_seated(is_listed: bool, is_removed: bool, has_served: bool) -> bool {
    !is_removed && (is_listed || !has_served)
}

/// Which of the recovered directory's `spares` the new identity lists no more, beside its `seated`.
///
/// A drill must not feed the real service's spares. And where a loss is accepted and the listed nodes
/// could not fill the seats of the old `replicas`, the spares without a seat are lost too. Ransomware
/// has their keys, with which it would go on reading the ledger and counting as a site.
///
/// It may as well take the spares' site and too few replicas for a loss. So a recovery from a
/// disaster also drops the spares that were `lost` in it.
pub fn dismissed_spares<'a>(
    (replicas, spares): (&[Member], &'a [Member]),
    seated: &[Member],
    (grounds, lost): (Completeness, &[Fingerprint]),
) -> Vec<&'a Member> {
    let has_seat = |node: &&Member| seated.iter().any(|one| one.key == node.key);
    let filled = replicas.iter().chain(spares).filter(has_seat).count();
    let is_loss = matches!(grounds, Completeness::LossAccepted { .. });
    let are_dismissed = grounds.is_drill() || (is_loss && filled < replicas.len());
    let unseated = spares.iter().filter(|spare| !has_seat(spare));
    unseated
        .filter(|it| are_dismissed || lost.contains(&it.key))
        .collect()
}
