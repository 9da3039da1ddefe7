//! What operators meant, as the ledger records it from format 4 on.
//!
//! An operator freezes an account that is frozen, while an attempt to unfreeze it is stuck on its
//! way. If that freeze left no trace, the attempt could arrive and undo it.
//!
//! Invariants: each request that the ledger accepts from an operator leaves an [`Intent`], and a
//! leaf for each of its changes, even one that alters nothing. It gives all that it names a new
//! version, above every earlier one. A request that is refused leaves nothing and moves no version.

use std::collections::{BTreeMap, BTreeSet};

use kedge_trust::{Fingerprint, Hash, Time};
use serde::{Deserialize, Serialize};

use crate::leavers::Leavers;
use crate::{Change, Directory};

/// Accounts share versions, so that the state does not grow with their changes. Two in one group
/// only turn each other's concurrent changes back.
const ACCOUNT_GROUPS: u16 = 1024;
/// Past this many keys, nodes and settings, they all get the newest version and are forgotten.
const MOST_SUBJECTS: usize = 4096;

/// Orders the operators' requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// It keeps up with the clock, so that a ledger that was rolled back does not use one again.
    #[must_use]
    pub fn next(self, now: Time) -> Self {
        Self(self.0.saturating_add(1).max(now.millis()))
    }
}

/// What an operator's request says besides its changes. Its fields are part of the ledger's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub version: Version,
    /// The version that the request named, if it named one.
    pub replaces: Option<Version>,
    /// The replicas that it removes by force, which wait for no newcomer.
    pub forced_out: BTreeSet<String>,
    /// The groups of the accounts that it names.
    pub account_groups: BTreeSet<u16>,
}

pub(crate) fn group_of(account: &str) -> u16 {
    let [high, low, ..] = Hash::sha256(account.as_bytes()).0;
    u16::from_be_bytes([high, low]) % ACCOUNT_GROUPS
}

/// What a change is about. The order of the variants is part of the ledger's format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Key(Fingerprint),
    Node(String),
    SnapshotEvery,
    OperatorsNeeded,
    SitesNeeded,
    BanksFollow,
    ForgetIdsAfter,
    RecoverAfter,
    /// A bank's leave to pay.
    Paying(String),
    CreditCaps(String),
    HoldsReleased,
    Freezes,
    Signatures,
    DayEnds,
    /// When the present business date ends.
    Today,
}

enum Effect {
    Lists,
    Removes,
    Sets,
}

impl Change {
    /// Whether it is an operator's word on what should hold, which another could undo.
    pub fn says_what_holds(&self) -> bool {
        Subject::of(self).is_some()
    }
}

impl Subject {
    fn of(change: &Change) -> Option<(Self, Effect)> {
        Some(match change {
            Change::AddBank { key, .. }
            | Change::AddOperator { key }
            | Change::AddAuditor { key } => (Self::Key(*key), Effect::Lists),
            Change::RevokeKey { key } => (Self::Key(*key), Effect::Removes),
            Change::AddReplica(node)
            | Change::AddSpare(node)
            | Change::AddKeeper(node)
            | Change::AddMirror(node) => (Self::Node(node.name.clone()), Effect::Lists),
            Change::RemoveReplica { name }
            | Change::RemoveSpare { name }
            | Change::RemoveKeeper { name }
            | Change::RemoveMirror { name } => (Self::Node(name.clone()), Effect::Removes),
            Change::Site { name, .. } => (Self::Node(name.clone()), Effect::Sets),
            Change::SnapshotEvery(_) => (Self::SnapshotEvery, Effect::Sets),
            Change::OperatorsNeeded(_) => (Self::OperatorsNeeded, Effect::Sets),
            Change::SitesNeeded(_) => (Self::SitesNeeded, Effect::Sets),
            Change::BanksFollow(_) => (Self::BanksFollow, Effect::Sets),
            Change::ForgetIdsAfter(_) => (Self::ForgetIdsAfter, Effect::Sets),
            Change::RecoverAfter(_) => (Self::RecoverAfter, Effect::Sets),
            Change::Stop { bank } => (Self::Paying(bank.clone()), Effect::Removes),
            Change::LiftStop { bank, .. } => (Self::Paying(bank.clone()), Effect::Lists),
            Change::CreditCap { currency, .. } => {
                (Self::CreditCaps(currency.clone()), Effect::Sets)
            }
            Change::ReleaseHolds { .. } => (Self::HoldsReleased, Effect::Sets),
            Change::Unfreeze { .. } => (Self::Freezes, Effect::Sets),
            Change::RequireSignatures(_) | Change::AllowUnsigned { .. } => {
                (Self::Signatures, Effect::Sets)
            }
            Change::DayEnds(_) => (Self::DayEnds, Effect::Sets),
            Change::PostponeDay { .. } | Change::CloseDay { .. } => (Self::Today, Effect::Sets),
            Change::AcknowledgeLoss { .. }
            | Change::Approved(_)
            | Change::Roster(_)
            | Change::Succession(_)
            | Change::Policy(_)
            | Change::Plan(_)
            | Change::Opened(_)
            | Change::Reopened
            | Change::KeeperList(_)
            | Change::KeeperSuccession(_)
            | Change::TimePassed
            | Change::HandedOver { .. }
            | Change::Intent(_)
            | Change::AccountRestated(_) => return None,
        })
    }
}

/// The version of everything that operators can change. It is part of the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versions {
    pub newest: Version,
    account_groups: BTreeMap<u16, Version>,
    subjects: BTreeMap<Subject, Version>,
    /// That of every other subject.
    forgotten: Version,
    /// Whether `removed` has all. It does not if they were too many, or an earlier format came first.
    knows_all_removed: bool,
    /// The keys and nodes that the ledger has revoked or removed.
    removed: BTreeSet<Subject>,
    /// For each key in force: when it was listed, and when each operator last said so again. These are
    /// never forgotten, so no flood of other changes holds a revocation back.
    listings: BTreeMap<(Fingerprint, Option<Fingerprint>), Version>,
    pub forced_out: BTreeSet<String>,
    pub leavers: Leavers,
    /// The version of the directory for which the last plan was approved. Reopenings move on from it.
    pub last_approved: Option<u64>,
}

impl Versions {
    /// For a ledger that begins in format 4 or later.
    pub fn from_the_start() -> Self {
        Self {
            knows_all_removed: true,
            ..Self::default()
        }
    }

    fn of(&self, subject: &Subject) -> Version {
        *self.subjects.get(subject).unwrap_or(&self.forgotten)
    }

    pub fn of_account(&self, id: &str) -> Version {
        (self.account_groups.get(&group_of(id)).copied()).unwrap_or_default()
    }

    /// The newest that `change` could undo.
    ///
    /// A revocation can undo only a listing that took effect, or its own sender's. If any counted,
    /// the thief of an operator's key could keep it listed by asking for that again and again.
    pub fn undone_by(&self, change: &Change, sender: Fingerprint) -> Version {
        let listing = |key, by| self.listings.get(&(key, by)).copied().unwrap_or_default();
        match (change, Subject::of(change)) {
            (Change::RevokeKey { key }, _) => listing(*key, None).max(listing(*key, Some(sender))),
            (Change::Unfreeze { account, .. }, _) => self.of_account(account),
            (_, Some((subject, _))) => self.of(&subject),
            (_, None) => Version::default(),
        }
    }

    /// Whether `change` lists a key or a node that may once have been revoked or removed.
    pub fn may_list_again(&self, change: &Change) -> bool {
        matches!(Subject::of(change), Some((subject, Effect::Lists))
            if !self.knows_all_removed || self.removed.contains(&subject))
    }

    /// Takes up a change that the directory has accepted, and that `has_altered` it or not.
    pub fn note(&mut self, change: &Change, by: Option<Fingerprint>, has_altered: bool) {
        match change {
            Change::Intent(intent) => {
                self.newest = self.newest.max(intent.version);
                let groups = intent.account_groups.iter();
                (self.account_groups).extend(groups.map(|group| (*group, self.newest)));
                self.forced_out.extend(intent.forced_out.iter().cloned());
            }
            Change::AddBank { key, .. }
            | Change::AddOperator { key }
            | Change::AddAuditor { key }
                if by.is_some_and(|sender| sender != *key) =>
            {
                self.listings
                    .insert((*key, by.filter(|_| !has_altered)), self.newest);
            }
            Change::RevokeKey { key } if has_altered => {
                self.listings
                    .retain(|(listed, by), _| listed != key && *by != Some(*key));
            }
            Change::AddReplica(node) => _ = self.forced_out.remove(&node.name),
            Change::Approved(approval) => self.last_approved = Some(approval.statement.version),
            _ => {}
        }
        let Some((subject, effect)) = Subject::of(change) else {
            return;
        };
        if let Effect::Removes = effect {
            self.removed.insert(subject.clone());
        }
        if self.removed.len() > MOST_SUBJECTS {
            self.removed.clear();
            self.knows_all_removed = false;
        }
        self.subjects.extend(by.map(|_| (subject, self.newest)));
        if self.subjects.len() > MOST_SUBJECTS {
            self.subjects.clear();
            self.forgotten = self.newest;
        }
    }
}

impl Directory {
    /// The version of the operators' last request.
    pub fn newest_version(&self) -> Version {
        self.versions.newest
    }

    /// The version since which every replica has been named, if `change` is to a node or a setting. A
    /// request that names them all speaks for the whole service, and so for the nodes that it leaves out.
    pub(crate) fn last_described(&self, change: &Change) -> Version {
        use Subject::{Freezes, HoldsReleased, Key, Node, Paying, Today};
        let each = self
            .replicas()
            .map(|it| self.versions.of(&Node(it.name.clone())));
        match Subject::of(change) {
            None | Some((Key(_) | Paying(_) | HoldsReleased | Freezes | Today, _)) => {
                Version::default()
            }
            Some(_) => each.min().unwrap_or_default(),
        }
    }

    /// The version of the operators' last request that named that account, or another of its group.
    pub fn account_version(&self, id: &str) -> Version {
        self.versions.of_account(id)
    }

    /// The version of that bank's last stop, while it is stopped.
    pub fn last_stop(&self, bank: &str) -> Option<Version> {
        (self.is_stopped(bank)).then(|| self.versions.of(&Subject::Paying(bank.into())))
    }

    /// Whether the replica of that name was removed by force, and not taken back.
    pub fn is_forced_out(&self, name: &str) -> bool {
        self.versions.forced_out.contains(name)
    }

    /// The names of all such.
    pub fn forced_out(&self) -> impl Iterator<Item = &String> {
        self.versions.forced_out.iter()
    }

    /// Whether the ledger may have begun in an earlier format. Thousands of removals hide that it did not.
    pub fn may_predate_format_4(&self) -> bool {
        !self.versions.knows_all_removed
    }

    /// The nodes that were removed and not taken back, and whether the ledger knows of all such.
    pub fn removed_nodes(&self) -> (Vec<String>, bool) {
        let names = self.versions.removed.iter().filter_map(|it| match it {
            Subject::Node(name) if self.node(name).is_none() => Some(name.clone()),
            _ => None,
        });
        (names.collect(), self.versions.knows_all_removed)
    }

    /// Whether more than versions tells the two apart.
    pub(crate) fn differs_from(&self, other: &Self) -> bool {
        let mut own = self.clone();
        (own.versions, own.sequence) = (other.versions.clone(), other.sequence.clone());
        own != *other || self.versions.forced_out != other.versions.forced_out
    }
}
