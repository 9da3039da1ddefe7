//! Who is who: the keys of the operator, the banks and the nodes, as the ledger records them.
//!
//! Invariants: a key has one role; a node's name is unique among all nodes; banks keep
//! their numbers for ever; once there is an operator key, there is always one, and as many as
//! must approve a change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_trust::{
    Approval, ApprovedPlan, BanksFollow, Epoch, Fingerprint, Format, LineageRecords, Opened,
    Roster, RosterEntry, Signed, Succession,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::approvals::Threshold;
use crate::limits::{self, MAX_BANKS, MAX_KEYS, MAX_URL_BYTES};
use crate::placement::Placement;
use crate::wire::{self, Malformed};

/// A leaf's length must fit in two bytes.
const MAX_CHANGE_BYTES: usize = 60_000;

/// A replica, a spare or a mirror.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub url: String,
    #[schema(value_type = String)]
    pub key: Fingerprint,
}

impl From<&Member> for RosterEntry {
    fn from(member: &Member) -> Self {
        let Member { name, url, key } = member.clone();
        Self { name, url, key }
    }
}

impl From<&RosterEntry> for Member {
    fn from(entry: &RosterEntry) -> Self {
        let RosterEntry { name, url, key } = entry.clone();
        Self { name, url, key }
    }
}

/// The role of a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Principal {
    Operator,
    Bank(String),
    Replica(String),
    Mirror(String),
    /// Reads everything, and writes nothing.
    Auditor,
    /// Holds the log as a replica does, with no vote and no service key.
    Spare(String),
}

impl std::fmt::Display for Principal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Operator => f.write_str("the operator"),
            Self::Auditor => f.write_str("an auditor"),
            Self::Bank(name) => write!(f, "the bank {name:?}"),
            Self::Replica(name) => write!(f, "the replica {name:?}"),
            Self::Spare(name) => write!(f, "the spare {name:?}"),
            Self::Mirror(name) => write!(f, "the mirror {name:?}"),
        }
    }
}

/// One change to the [`Directory`]. Each says what should hold afterwards, so making it twice is
/// harmless. The order of the variants is part of the ledger's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Adds a bank, or another key to a bank.
    AddBank {
        name: String,
        #[schema(value_type = String)]
        key: Fingerprint,
    },
    /// Revokes a key of a bank, an auditor or the operator.
    RevokeKey {
        #[schema(value_type = String)]
        key: Fingerprint,
    },
    AddOperator {
        #[schema(value_type = String)]
        key: Fingerprint,
    },
    /// Adds a replica, gives a new URL to the one with that name and key, or promotes that spare.
    AddReplica(Member),
    RemoveReplica {
        name: String,
    },
    /// Admits a mirror, or gives a new URL to the one with that name and key.
    AddMirror(Member),
    RemoveMirror {
        name: String,
    },
    /// How many transactions a segment holds before it closes.
    SnapshotEvery(u64),
    AddAuditor {
        #[schema(value_type = String)]
        key: Fingerprint,
    },
    /// A bank's word that it knows of the loss accepted at the start of that epoch. Only the bank
    /// itself can give it, with `POST /v1/recoveries/{epoch}/acknowledge`.
    AcknowledgeLoss {
        bank: String,
        #[schema(value_type = u64)]
        epoch: Epoch,
    },
    /// The replicas that speak for an identity from now on. Only the service itself records one.
    #[schema(value_type = Object)]
    Roster(Box<Signed<Roster>>),
    /// The replicas' word for a recovery. Only the service itself records one.
    #[schema(value_type = Object)]
    Succession(Box<Signed<Succession>>),
    /// How many different operators must approve a recovery, or a change to operators, replicas, a
    /// bank's keys or this number.
    OperatorsNeeded(u32),
    /// The operators' approval of the changes that follow it, or of the recovery whose opening it is in.
    #[schema(value_type = Object)]
    Approved(Box<Signed<Approval>>),
    /// Lists a spare, or gives a new URL to the one with that name and key.
    AddSpare(Member),
    RemoveSpare {
        name: String,
    },
    /// Says in which site the node with that name stands.
    Site {
        name: String,
        site: String,
    },
    /// How many sites must have a payment before it is acknowledged.
    SitesNeeded(u32),
    /// `lossless` or `approved`.
    #[schema(value_type = String)]
    BanksFollow(BanksFollow),
    /// The operators, as banks pin them. Only the service itself records this and the next three.
    #[schema(value_type = Object)]
    Policy(Box<Signed<kedge_trust::Policy>>),
    /// The approved plan of the recovery whose opening it is in.
    #[schema(value_type = Object)]
    Plan(Box<ApprovedPlan>),
    /// The word of that plan's replicas on which identity opened.
    #[schema(value_type = Object)]
    Opened(Box<Signed<Opened>>),
    /// The service has reopened by a roll call, so every approval so far has lapsed.
    Reopened,
}

impl Change {
    /// Whether only the service itself may ask for it.
    pub fn is_lineage(&self) -> bool {
        matches!(
            self,
            Self::Roster(_)
                | Self::Succession(_)
                | Self::Policy(_)
                | Self::Plan(_)
                | Self::Opened(_)
                | Self::Reopened
        )
    }

    /// Whether it can let other nodes acknowledge a payment than could before.
    pub fn moves_sites(&self) -> bool {
        matches!(
            self,
            Self::AddSpare(_) | Self::Site { .. } | Self::SitesNeeded(_)
        )
    }

    /// Whether a leaf has room for it.
    pub fn fits(&self) -> bool {
        wire::pack(self).len() <= MAX_CHANGE_BYTES
    }

    /// The first format that can record it.
    pub(crate) fn format(&self) -> Format {
        match self {
            Self::AddAuditor { .. } | Self::AcknowledgeLoss { .. } => Format::V2,
            Self::Roster(_) | Self::Succession(_) => Format::V2,
            Self::OperatorsNeeded(_) | Self::Approved(_) => Format::V2,
            Self::AddSpare(_) | Self::RemoveSpare { .. } | Self::Site { .. } => Format::V3,
            Self::SitesNeeded(_) | Self::BanksFollow(_) => Format::V3,
            Self::Policy(_) | Self::Plan(_) | Self::Opened(_) | Self::Reopened => Format::V3,
            _ => Format::V1,
        }
    }
}

/// A bank's place in the order in which banks were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct BankNumber(pub u16);

/// The part of the state that says who may do what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    banks: Vec<String>,
    replicas: BTreeMap<String, Member>,
    mirrors: BTreeMap<String, Member>,
    keys: BTreeMap<Fingerprint, Principal>,
    snapshot_every: u64,
    #[serde(skip)]
    additions: Additions,
    #[serde(skip)]
    pub(crate) lineage: Arc<LineageRecords>,
    #[serde(skip)]
    threshold: Threshold,
    #[serde(skip)]
    pub(crate) placement: Placement,
}

/// What format 2 adds. It is stored after the rest, and only if it holds anything, so a directory
/// of format 1 keeps its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Additions {
    /// Each bank's name, with an epoch whose accepted loss it has acknowledged.
    acknowledged: BTreeSet<(String, Epoch)>,
}

/// What may follow the [`Additions`]: each kind at most once, in this order, and only if it holds
/// anything. The order of the variants is part of the ledger's format.
#[derive(Serialize, Deserialize)]
enum Section {
    Lineage(LineageRecords),
    Threshold(Threshold),
    Placement(Placement),
}

impl Default for Directory {
    fn default() -> Self {
        Self {
            banks: Vec::new(),
            replicas: BTreeMap::new(),
            mirrors: BTreeMap::new(),
            keys: BTreeMap::new(),
            snapshot_every: Self::DEFAULT_SNAPSHOT_EVERY,
            additions: Additions::default(),
            lineage: Arc::default(),
            threshold: Threshold::default(),
            placement: Placement::default(),
        }
    }
}

impl Directory {
    pub const DEFAULT_SNAPSHOT_EVERY: u64 = 200_000;

    pub fn principal(&self, key: &Fingerprint) -> Option<Principal> {
        self.keys.get(key).cloned()
    }

    /// Every key that is in force, with its role.
    pub fn keys(&self) -> impl Iterator<Item = (&Fingerprint, &Principal)> {
        self.keys.iter()
    }

    /// The keys that `principal` holds.
    pub fn keys_of<'a>(
        &'a self,
        principal: &'a Principal,
    ) -> impl Iterator<Item = Fingerprint> + 'a {
        self.keys()
            .filter(move |(_, holder)| *holder == principal)
            .map(|(key, _)| *key)
    }

    /// The banks' names, in the order in which they were added.
    pub fn banks(&self) -> &[String] {
        &self.banks
    }

    /// The replicas, in order of name.
    pub fn replicas(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.replicas.values()
    }

    /// The mirrors, in order of name.
    pub fn mirrors(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.mirrors.values()
    }

    pub fn replica(&self, name: &str) -> Option<&Member> {
        self.replicas.get(name)
    }

    pub fn mirror(&self, name: &str) -> Option<&Member> {
        self.mirrors.get(name)
    }

    /// The replica, spare or mirror with that name.
    pub fn node(&self, name: &str) -> Option<&Member> {
        self.replica(name)
            .or(self.spare(name))
            .or(self.mirror(name))
    }

    pub fn snapshot_every(&self) -> u64 {
        self.snapshot_every
    }

    pub fn has_acknowledged(&self, bank: &str, epoch: Epoch) -> bool {
        self.additions.acknowledged.contains(&(bank.into(), epoch))
    }

    pub fn losses_acknowledged_by(&self, bank: &str) -> usize {
        let all = self.additions.acknowledged.iter();
        all.filter(|(name, _)| name == bank).count()
    }

    /// The rosters and successions so far.
    pub fn lineage(&self) -> &LineageRecords {
        &self.lineage
    }

    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// From format 3 on, a state stores the lineage apart.
    pub(crate) fn encode(&self, format: Format) -> Vec<u8> {
        [wire::pack(self), self.encode_additions(format < Format::V3)].concat()
    }

    fn encode_additions(&self, with_lineage: bool) -> Vec<u8> {
        let mut sections = Vec::new();
        if with_lineage && *self.lineage != LineageRecords::default() {
            sections.push(Section::Lineage((*self.lineage).clone()));
        }
        if self.threshold != Threshold::default() {
            sections.push(Section::Threshold(self.threshold));
        }
        if self.placement != Placement::default() {
            sections.push(Section::Placement(self.placement.clone()));
        }
        if sections.is_empty() && self.additions == Additions::default() {
            return Vec::new();
        }
        let mut bytes = wire::pack(&self.additions);
        bytes.extend(sections.iter().flat_map(wire::pack));
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        const UNREADABLE: &str = "the directory is unreadable";
        let (mut directory, rest): (Self, _) = wire::unpack_first(bytes, UNREADABLE)?;
        let mut unread = rest;
        if !rest.is_empty() {
            (directory.additions, unread) = wire::unpack_first(rest, UNREADABLE)?;
        }
        while !unread.is_empty() {
            let section;
            (section, unread) = wire::unpack_first(unread, UNREADABLE)?;
            match section {
                Section::Lineage(records) => directory.lineage = Arc::new(records),
                Section::Threshold(threshold) => directory.threshold = threshold,
                Section::Placement(placement) => directory.placement = placement,
            }
        }
        (directory.encode_additions(true) == rest)
            .then_some(directory)
            .ok_or(Malformed(UNREADABLE))
    }

    /// Makes one change, and says whether it made a difference. An error changes nothing.
    pub fn apply(&mut self, change: &Change) -> Result<bool, String> {
        match change {
            Change::AddBank { name, key } => self.add_bank(name, key),
            Change::RevokeKey { key } => self.revoke(key),
            Change::AddOperator { key } => self.grant(key, Principal::Operator),
            Change::AddAuditor { key } => self.grant(key, Principal::Auditor),
            Change::AcknowledgeLoss { bank, epoch } => match self.bank_number(bank.as_bytes()) {
                Some(_) => Ok(self.additions.acknowledged.insert((bank.clone(), *epoch))),
                None => Err(format!("there is no bank {bank:?}")),
            },
            _ if (change.is_lineage() || matches!(change, Change::Approved(_)))
                && !change.fits() =>
            {
                Err(format!("a change takes at most {MAX_CHANGE_BYTES} bytes"))
            }
            Change::OperatorsNeeded(needed)
                if !(1..=self.operators().len()).contains(&(*needed as usize)) =>
            {
                Err(format!(
                    "{needed} operators cannot be needed: it must be from 1 to the {} that there are",
                    self.operators().len()
                ))
            }
            Change::OperatorsNeeded(_) | Change::Approved(_) | Change::Reopened => {
                let before = self.threshold;
                self.threshold.follow(change);
                Ok(self.threshold != before)
            }
            Change::Roster(roster) => Arc::make_mut(&mut self.lineage).add_roster(roster),
            Change::Succession(signed) => Arc::make_mut(&mut self.lineage).add_succession(signed),
            Change::Policy(policy) => Arc::make_mut(&mut self.lineage).add_policy(policy),
            Change::Plan(approved) => Ok(Arc::make_mut(&mut self.lineage).add_plan(approved)),
            Change::Opened(opened) => Arc::make_mut(&mut self.lineage).add_opened(opened),
            Change::AddReplica(member) => {
                self.grant_node(member, Principal::Replica(member.name.clone()))?;
                Ok(insert(&mut self.replicas, member))
            }
            Change::AddMirror(member) => {
                self.grant_node(member, Principal::Mirror(member.name.clone()))?;
                Ok(insert(&mut self.mirrors, member))
            }
            Change::AddSpare(member) => {
                self.grant_node(member, Principal::Spare(member.name.clone()))?;
                Ok(insert(&mut self.placement.spares, member))
            }
            Change::RemoveReplica { name } => {
                let node = self.replicas.remove(name);
                Ok(self.remove_node(node))
            }
            Change::RemoveSpare { name } => {
                let node = self.placement.spares.remove(name);
                Ok(self.remove_node(node))
            }
            Change::RemoveMirror { name } => {
                let node = self.mirrors.remove(name);
                Ok(self.remove_node(node))
            }
            Change::Site { name, site } => {
                limits::check_name("a site's name", site).map_err(|invalid| invalid.to_string())?;
                self.node(name)
                    .ok_or_else(|| format!("there is no node {name:?}"))?;
                Ok(self
                    .placement
                    .sites
                    .insert(name.clone(), site.clone())
                    .as_ref()
                    != Some(site))
            }
            Change::SitesNeeded(0) => Err("sites_needed must be at least 1".to_owned()),
            Change::SitesNeeded(needed) => {
                Ok(std::mem::replace(&mut self.placement.sites_needed, *needed) != *needed)
            }
            Change::BanksFollow(which) => {
                Ok(std::mem::replace(&mut self.placement.banks_follow, *which) != *which)
            }
            Change::SnapshotEvery(0) => Err("snapshot_every must be at least 1".to_owned()),
            Change::SnapshotEvery(every) => {
                Ok(std::mem::replace(&mut self.snapshot_every, *every) != *every)
            }
        }
    }

    pub(crate) fn bank_number(&self, name: &[u8]) -> Option<BankNumber> {
        let position = self.banks.iter().position(|bank| bank.as_bytes() == name)?;
        Some(BankNumber(position as u16))
    }

    pub(crate) fn bank_name(&self, bank: BankNumber) -> &str {
        &self.banks[usize::from(bank.0)]
    }

    fn add_bank(&mut self, name: &str, key: &Fingerprint) -> Result<bool, String> {
        limits::check_name("a bank's name", name).map_err(|invalid| invalid.to_string())?;
        let is_new = self.bank_number(name.as_bytes()).is_none();
        if is_new && self.banks.len() >= MAX_BANKS {
            return Err(format!("a ledger has at most {MAX_BANKS} banks"));
        }
        let granted = self.grant(key, Principal::Bank(name.to_owned()))?;
        if is_new {
            self.banks.push(name.to_owned());
        }
        Ok(granted)
    }

    fn grant_node(&mut self, member: &Member, role: Principal) -> Result<bool, String> {
        limits::check_name("a node's name", &member.name)
            .and_then(|()| limits::check_length("a node's URL", &member.url, 1..=MAX_URL_BYTES))
            .map_err(|invalid| invalid.to_string())?;
        match self.node(&member.name) {
            Some(known) if known.key != member.key => Err(format!(
                "a node named {:?} exists with the key {}; remove it first, or choose another name",
                member.name, known.key
            )),
            Some(_)
                if self.spare(&member.name).is_some() && matches!(role, Principal::Replica(_)) =>
            {
                self.placement.spares.remove(&member.name);
                Ok(self.keys.insert(member.key, role).is_some())
            }
            _ => self.grant(&member.key, role),
        }
    }

    fn remove_node(&mut self, node: Option<Member>) -> bool {
        node.is_some_and(|node| {
            self.placement.sites.remove(&node.name);
            self.keys.remove(&node.key).is_some()
        })
    }

    fn grant(&mut self, key: &Fingerprint, role: Principal) -> Result<bool, String> {
        match self.keys.get(key) {
            Some(holder) if *holder == role => Ok(false),
            Some(holder) => Err(format!(
                "the key {key} belongs to {holder}; {role} needs a key of its own"
            )),
            None if self.keys.len() >= MAX_KEYS => Err(format!(
                "a ledger has at most {MAX_KEYS} keys in force; revoke some first"
            )),
            None => Ok(self.keys.insert(*key, role).is_none()),
        }
    }

    fn revoke(&mut self, key: &Fingerprint) -> Result<bool, String> {
        match self.keys.get(key) {
            Some(Principal::Operator) if self.keys_of(&Principal::Operator).count() == 1 => Err(
                format!("{key} is the last operator key; add another before revoking it"),
            ),
            Some(Principal::Operator)
                if self.operators().len() <= self.threshold.needed as usize =>
            {
                Err(format!(
                    "without {key} there would be fewer operators than the {} that must approve; add another first",
                    self.threshold.needed
                ))
            }
            Some(node @ (Principal::Replica(_) | Principal::Spare(_) | Principal::Mirror(_))) => {
                Err(format!(
                    "the key {key} belongs to {node}; remove that node instead"
                ))
            }
            _ => Ok(self.keys.remove(key).is_some()),
        }
    }
}

fn insert(nodes: &mut BTreeMap<String, Member>, member: &Member) -> bool {
    nodes.insert(member.name.clone(), member.clone()).as_ref() != Some(member)
}
