//! Who is who: the keys of the operator, the banks and the nodes, as the ledger records them.
//!
//! Invariants: a key has one role; a node's name is unique among all nodes; banks keep
//! their numbers for ever; once there is an operator key, there is always one, and as many as
//! must approve a change.

mod change;
mod controls;
mod day;
mod signing;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;

use kedge_trust::{Epoch, Fingerprint, Format, LineageRecords, RosterEntry};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::change::Change;
use self::controls::Controls;
use self::day::Schedule;
pub use self::signing::{Signers, Signing};
use crate::approvals::Threshold;
use crate::intent::Versions;
use crate::limits::{self, MAX_BANKS, MAX_KEYS, MAX_URL_BYTES};
use crate::orders::Sequence;
use crate::placement::Placement;
use crate::wire::{self, Malformed};

/// A replica, a spare, a keeper or a mirror.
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
    /// Holds each payment before it is acknowledged, with no vote and no service key.
    Keeper(String),
}

impl Principal {
    pub fn is_node(&self) -> bool {
        !matches!(self, Self::Operator | Self::Bank(_) | Self::Auditor)
    }
}

impl std::fmt::Display for Principal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Operator => f.write_str("the operator"),
            Self::Auditor => f.write_str("an auditor"),
            Self::Bank(name) => write!(f, "the bank {name:?}"),
            Self::Replica(name) => write!(f, "the replica {name:?}"),
            Self::Spare(name) => write!(f, "the spare {name:?}"),
            Self::Keeper(name) => write!(f, "the keeper {name:?}"),
            Self::Mirror(name) => write!(f, "the mirror {name:?}"),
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
    #[serde(skip)]
    pub(crate) keepers: BTreeMap<String, Member>,
    #[serde(skip)]
    forget_ids_after: Option<NonZeroU32>,
    #[serde(skip)]
    pub(crate) recover_after_ms: Option<NonZeroU32>,
    #[serde(skip)]
    controls: Controls,
    /// `None` before format 5. A ledger has orders only with this.
    #[serde(skip)]
    pub(crate) signing: Option<Signing>,
    #[serde(skip)]
    schedule: Schedule,
    /// Only executing a block moves these two.
    #[serde(skip)]
    pub(crate) versions: Arc<Versions>,
    #[serde(skip)]
    pub(crate) sequence: Arc<Sequence>,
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
    Keepers(BTreeMap<String, Member>),
    Versions(Versions),
    ForgetIdsAfter(NonZeroU32),
    RecoverAfter(NonZeroU32),
    Controls(Controls),
    Signing(Signing),
    Sequence(Sequence),
    Schedule(Schedule),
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
            keepers: BTreeMap::new(),
            forget_ids_after: None,
            recover_after_ms: None,
            controls: Controls::default(),
            signing: None,
            schedule: Schedule::default(),
            versions: Arc::default(),
            sequence: Arc::default(),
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

    /// The replica, spare, keeper or mirror with that name.
    pub fn node(&self, name: &str) -> Option<&Member> {
        self.replica(name)
            .or(self.spare(name))
            .or(self.keeper(name))
            .or(self.mirror(name))
    }

    pub fn snapshot_every(&self) -> u64 {
        self.snapshot_every
    }

    /// In days.
    pub fn forget_ids_after(&self) -> Option<NonZeroU32> {
        self.forget_ids_after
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
        if !self.keepers.is_empty() {
            sections.push(Section::Keepers(self.keepers.clone()));
        }
        if *self.versions != Versions::default() {
            sections.push(Section::Versions((*self.versions).clone()));
        }
        sections.extend(self.forget_ids_after.map(Section::ForgetIdsAfter));
        sections.extend(self.recover_after_ms.map(Section::RecoverAfter));
        if self.controls != Controls::default() {
            sections.push(Section::Controls(self.controls.clone()));
        }
        sections.extend(self.signing.clone().map(Section::Signing));
        if *self.sequence != Sequence::default() {
            sections.push(Section::Sequence((*self.sequence).clone()));
        }
        if self.schedule != Schedule::default() {
            sections.push(Section::Schedule(self.schedule.clone()));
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
                Section::Keepers(keepers) => directory.keepers = keepers,
                Section::ForgetIdsAfter(days) => directory.forget_ids_after = Some(days),
                Section::RecoverAfter(millis) => directory.recover_after_ms = Some(millis),
                Section::Controls(controls) => directory.controls = controls,
                Section::Signing(signing) => directory.signing = Some(signing),
                Section::Sequence(orders) => directory.sequence = Arc::new(orders),
                Section::Schedule(schedule) => directory.schedule = schedule,
                Section::Versions(versions) => directory.versions = Arc::new(versions),
            }
        }
        (directory.encode_additions(true) == rest)
            .then_some(directory)
            .ok_or(Malformed(UNREADABLE))
    }

    /// Makes one change, and says whether it made a difference. An error changes nothing.
    pub fn apply(&mut self, change: &Change) -> Result<bool, String> {
        change.check_length()?;
        match change {
            Change::AddBank { name, key } => self.add_bank(name, key),
            Change::RevokeKey { key } => self.revoke(key),
            Change::AddOperator { key } => self.grant(key, Principal::Operator),
            Change::AddAuditor { key } => self.grant(key, Principal::Auditor),
            Change::AcknowledgeLoss { bank, epoch } => {
                self.known_bank(bank)?;
                Ok(self.additions.acknowledged.insert((bank.clone(), *epoch)))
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
            Change::KeeperList(list) => {
                let is_new = Arc::make_mut(&mut self.lineage).add_keeper_list(list)?;
                if is_new {
                    self.placement.sites_needed = 1;
                }
                Ok(is_new)
            }
            Change::KeeperSuccession(signed) => {
                Arc::make_mut(&mut self.lineage).add_keeper_succession(signed)
            }
            Change::AddKeeper(member) => {
                self.grant_node(member, Principal::Keeper(member.name.clone()))?;
                Ok(insert(&mut self.keepers, member))
            }
            Change::RemoveKeeper { name } => {
                let node = self.keepers.remove(name);
                self.recover_after_ms.take_if(|_| self.keepers.is_empty());
                Ok(self.remove_node(node))
            }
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
            // A stolen replica's removal is approved. An unattended recovery makes it a spare first.
            // If the removal then missed it, it would stay listed, and could be seated again.
            Change::RemoveReplica { name } | Change::RemoveSpare { name } if self.seats_move() => {
                let node = self
                    .replicas
                    .remove(name)
                    .or(self.placement.spares.remove(name));
                Ok(self.remove_node(node))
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
            Change::TimePassed | Change::Intent(_) | Change::AccountRestated(_) => Ok(true),
            Change::Unfreeze { .. } => Ok(true),
            Change::HandedOver { key } => {
                Ok((self.versions.leavers.get(key)).is_some_and(|it| !it.has_handed_over))
            }
            Change::SitesNeeded(0) => Err("sites_needed must be at least 1".to_owned()),
            Change::SitesNeeded(needed) => {
                Ok(std::mem::replace(&mut self.placement.sites_needed, *needed) != *needed)
            }
            Change::BanksFollow(which) => {
                Ok(std::mem::replace(&mut self.placement.banks_follow, *which) != *which)
            }
            Change::ForgetIdsAfter(days) => {
                Ok(std::mem::replace(&mut self.forget_ids_after, *days) != *days)
            }
            Change::RecoverAfter(millis) => self.set_recover_after(*millis),
            Change::Stop { bank } => self.set_stopped(bank, true),
            Change::LiftStop { bank, .. } => self.set_stopped(bank, false),
            Change::CreditCap {
                bank,
                currency,
                amount,
            } => self.set_credit_cap(bank.as_deref(), currency, *amount),
            Change::ReleaseHolds { epoch } => Ok(self.release_holds(*epoch)),
            Change::RequireSignatures(of) => self.require_signatures(of),
            Change::AllowUnsigned { bank } => self.set_must_sign(bank, false),
            Change::DayEnds(rule) => self.set_day_rule(rule),
            Change::PostponeDay { date, until } => self.postpone_day(*date, *until),
            Change::CloseDay { date } => self.close_day(*date),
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
            Some(_)
                if self.replica(&member.name).is_some()
                    && matches!(role, Principal::Spare(_))
                    && self.seats_move() =>
            {
                self.replicas.remove(&member.name);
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
            Some(node) if node.is_node() => Err(format!(
                "the key {key} belongs to {node}; remove that node instead"
            )),
            _ => Ok(self.keys.remove(key).is_some()),
        }
    }
}

fn insert(nodes: &mut BTreeMap<String, Member>, member: &Member) -> bool {
    nodes.insert(member.name.clone(), member.clone()).as_ref() != Some(member)
}
