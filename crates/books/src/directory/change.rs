//! The changes that can be made to the directory, and what kind each is.

use std::num::NonZeroU32;

use kedge_trust::{
    Approval, ApprovedPlan, BanksFollow, Epoch, Fingerprint, Format, KeeperList, KeeperSuccession,
    Opened, Roster, Signed, Succession, Time, leaf,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Member, Signers};
use crate::account::AccountChange;
use crate::calendar::{Date, DayRule};
use crate::intent::Intent;
use crate::wire;

/// A leaf's length must fit in two bytes.
const MAX_CHANGE_BYTES: usize = 60_000;
/// All that a leaf holds beside its header and the key that asked. Removals this long were recorded.
const LEAF_ROOM: usize = u16::MAX as usize - leaf::HEADER_LEN - 1 - size_of::<Fingerprint>();

/// One change to the directory. Each says what should hold afterwards, so making it twice is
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
    /// Lists a spare, or gives a new URL to the one with that name and key. With keepers, it also
    /// makes a spare of that replica.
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
    /// Every approval so far has lapsed: the service has reopened by a roll call, or approvals have
    /// been turned on.
    Reopened,
    /// Names a keeper, or gives a new URL to the one with that name and key.
    AddKeeper(Member),
    RemoveKeeper {
        name: String,
    },
    /// The keepers that count from now on. Only the service itself records this and the next.
    #[schema(value_type = Object)]
    KeeperList(Box<Signed<KeeperList>>),
    /// The keepers' word for a recovery.
    #[schema(value_type = Object)]
    KeeperSuccession(Box<Signed<KeeperSuccession>>),
    /// Changes nothing. A quiet service records it so that nothing later is dated before this leaf.
    TimePassed,
    /// What an operator's request said besides its changes. Only the service itself records this and
    /// the next.
    #[schema(value_type = Object)]
    Intent(Box<Intent>),
    /// An operator's change to an account that was like that already.
    #[schema(value_type = Object)]
    AccountRestated(AccountChange),
    /// After how many days a payment id may be forgotten, or null for never.
    #[schema(value_type = Option<u32>)]
    ForgetIdsAfter(Option<NonZeroU32>),
    /// After how many milliseconds without a leader the service recovers by itself, or null for never.
    #[serde(rename = "recover_after_ms")]
    #[schema(value_type = Option<u32>)]
    RecoverAfter(Option<NonZeroU32>),
    /// Rejects every new payment of that bank. The bank itself asks with `POST /v1/controls/stop`.
    Stop {
        bank: String,
    },
    /// Lets a stopped bank pay again. Only operators can ask for it.
    LiftStop {
        bank: String,
        /// That of the stop, from `stopped_banks`. If it is given, no other stop is lifted.
        #[serde(default)]
        version: Option<u64>,
    },
    /// The most credit that a bank's accounts in `currency` may have together; null takes the cap off.
    /// With no `bank`, it is for each bank that has no cap of its own.
    CreditCap {
        #[serde(default)]
        bank: Option<String>,
        currency: String,
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        amount: Option<u64>,
    },
    /// Lets holds from before the loss accepted at the start of that epoch expire, although their
    /// deciders have not acknowledged it.
    ReleaseHolds {
        #[schema(value_type = u64)]
        epoch: Epoch,
    },
    /// Ends an account's freeze. Where approvals are required, nothing else does.
    Unfreeze {
        account: String,
        /// The directory's `last_request` when this was planned. If it is given, no later freeze is ended.
        #[serde(default)]
        as_of: Option<u64>,
    },
    /// The others have the history of the removed replica with that key. Only the service itself
    /// records this.
    HandedOver {
        #[schema(value_type = String)]
        key: Fingerprint,
    },
    /// From now on, a write of theirs is refused unless they have signed it.
    RequireSignatures(Signers),
    /// Lets that bank write without signing. An intruder on the replicas can then pay in its name.
    AllowUnsigned {
        bank: String,
    },
    /// When business dates end, today's included. If that end has passed, today closes at once.
    DayEnds(DayRule),
    /// Puts the end of the business date off, by a day at most. It needs no approvals.
    PostponeDay {
        #[schema(value_type = String, format = Date)]
        date: Date,
        #[schema(value_type = String, format = DateTime)]
        until: Time,
    },
    /// Closes the business date now, unless it has closed.
    CloseDay {
        #[schema(value_type = String, format = Date)]
        date: Date,
    },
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
                | Self::TimePassed
                | Self::HandedOver { .. }
                | Self::Intent(_)
                | Self::AccountRestated(_)
                | Self::KeeperList(_)
                | Self::KeeperSuccession(_)
        )
    }

    /// Whether it adds a spare, or changes the sites.
    pub fn moves_sites(&self) -> bool {
        matches!(
            self,
            Self::AddSpare(_) | Self::Site { .. } | Self::SitesNeeded(_)
        )
    }

    /// What it does to an account.
    pub(crate) fn of_account(&self) -> Option<AccountChange> {
        let Self::Unfreeze { account, .. } = self else {
            return None;
        };
        Some(AccountChange {
            id: account.clone(),
            credit_limit: None,
            frozen: Some(false),
        })
    }

    /// Whether a leaf has room for it.
    pub fn fits(&self) -> bool {
        wire::pack(self).len() <= MAX_CHANGE_BYTES
    }

    pub(super) fn check_length(&self) -> Result<(), String> {
        let most = match self.is_lineage() || matches!(self, Self::Approved(_)) {
            true => MAX_CHANGE_BYTES,
            false => LEAF_ROOM,
        };
        ((wire::pack(self).len() <= most).then_some(()))
            .ok_or_else(|| format!("a change takes at most {most} bytes"))
    }

    /// The first format that can record it.
    pub fn format(&self) -> Format {
        match self {
            Self::AddAuditor { .. } | Self::AcknowledgeLoss { .. } => Format::V2,
            Self::Roster(_) | Self::Succession(_) => Format::V2,
            Self::OperatorsNeeded(_) | Self::Approved(_) => Format::V2,
            Self::AddSpare(_) | Self::RemoveSpare { .. } | Self::Site { .. } => Format::V3,
            Self::SitesNeeded(_) | Self::BanksFollow(_) => Format::V3,
            Self::Policy(_) | Self::Plan(_) | Self::Opened(_) | Self::Reopened => Format::V3,
            Self::ForgetIdsAfter(_) | Self::RecoverAfter(_) => Format::V4,
            Self::Stop { .. } | Self::LiftStop { .. } => Format::V4,
            Self::CreditCap { .. } | Self::ReleaseHolds { .. } => Format::V4,
            Self::Unfreeze { .. } => Format::V4,
            Self::TimePassed | Self::Intent(_) | Self::AccountRestated(_) => Format::V4,
            Self::AddKeeper(_) | Self::RemoveKeeper { .. } | Self::HandedOver { .. } => Format::V4,
            Self::KeeperList(_) | Self::KeeperSuccession(_) => Format::V4,
            Self::RequireSignatures(_) | Self::AllowUnsigned { .. } => Format::V5,
            Self::DayEnds(_) | Self::PostponeDay { .. } | Self::CloseDay { .. } => Format::V5,
            _ => Format::V1,
        }
    }
}
