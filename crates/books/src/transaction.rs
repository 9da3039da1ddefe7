//! A leaf as people read it: the JSON of `/v1/transactions` and of `kedge verify`.
//!
//! These types have only a self-describing form. Between nodes, send the leaf.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{
    Completeness, Epoch, Evidence, Fingerprint, Format, Hash, LedgerId, Link, Seqno, Time,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::account::NewAccount;
use crate::directory::Change;
use crate::payment::{Outcome, Payment, Reason};
use crate::record::{
    self, AccountRecord, ChangeRecord, GenesisRecord, PaymentRecord, RecordedAccountChange,
};
use crate::wire::{self, Malformed};

/// One decoded leaf of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transaction {
    #[schema(value_type = u64)]
    pub seqno: Seqno,
    /// When it was recorded, in RFC 3339 and UTC. Null in format 1, and in the ledger's first block.
    #[schema(value_type = Option<String>, format = DateTime, required)]
    pub time: Option<Time>,
    #[serde(flatten)]
    pub detail: Detail,
}

/// What a [`Transaction`] records, by its `kind`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Detail {
    Payment(RecordedPayment),
    Account(NewAccount),
    AccountChange(RecordedAccountChange),
    Evidence {
        #[schema(value_type = Object)]
        evidence: Evidence,
    },
    Endorsement(RecordedEndorsement),
    Genesis {
        #[schema(value_type = String)]
        ledger: LedgerId,
        #[schema(value_type = String)]
        fingerprint: Fingerprint,
    },
    Change {
        change: Change,
        /// The fingerprint of the key that asked for it. Absent before format 3, and where the
        /// service made the change itself, as in a recovery.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        by: Option<Fingerprint>,
    },
    /// The ledger goes on in that format.
    Upgrade {
        #[schema(value_type = u8)]
        format: Format,
    },
}

/// A payment with the request that it came in, and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordedPayment {
    pub bank: String,
    pub channel: String,
    pub sequence: u64,
    pub from: String,
    pub to: String,
    pub amount: u64,
    pub currency: String,
    pub reference: String,
    /// In JSON, `status` and, for a rejection, `reason`.
    #[serde(flatten, with = "Status")]
    #[schema(value_type = Status, inline)]
    pub outcome: Outcome,
}

impl RecordedPayment {
    /// The payment as its bank sent it.
    pub fn payment(&self) -> Payment {
        Payment {
            from: self.from.clone(),
            to: self.to.clone(),
            amount: self.amount,
            currency: self.currency.clone(),
            reference: self.reference.clone(),
        }
    }

    fn read(body: &[u8]) -> Result<Self, Malformed> {
        let record = PaymentRecord::read(body)?;
        let Payment {
            from,
            to,
            amount,
            currency,
            reference,
        } = record.order.as_text()?.to_payment();
        Ok(Self {
            bank: wire::text(record.origin.bank)?.to_owned(),
            channel: wire::text(record.origin.channel)?.to_owned(),
            sequence: record.origin.sequence,
            from,
            to,
            amount,
            currency,
            reference,
            outcome: record.outcome,
        })
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(
    remote = "Outcome",
    tag = "status",
    content = "reason",
    rename_all = "snake_case"
)]
enum Status {
    Settled,
    Rejected(Reason),
}

/// A recovery: the identity `fingerprint` took over from `previous`, which wrote `first..=last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordedEndorsement {
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    #[schema(value_type = String)]
    pub fingerprint: Fingerprint,
    #[schema(value_type = String)]
    pub previous: Fingerprint,
    #[schema(value_type = u64)]
    pub first: Seqno,
    #[schema(value_type = u64)]
    pub last: Seqno,
    #[schema(value_type = String)]
    pub root: Hash,
    #[schema(value_type = Object)]
    pub completeness: Completeness,
}

impl RecordedEndorsement {
    fn read(body: &[u8]) -> Result<Self, Malformed> {
        let link = Link::from_bytes(body).map_err(|_| Malformed("an endorsement is unreadable"))?;
        let claims = link.claims();
        Ok(Self {
            epoch: claims.epoch,
            fingerprint: link.signer().fingerprint(),
            previous: claims.previous.fingerprint(),
            first: claims.first,
            last: claims.last,
            root: claims.root,
            completeness: claims.completeness,
        })
    }
}

impl Transaction {
    /// Whether `leaf` is in format 2.
    pub fn is_salted(leaf: &[u8]) -> bool {
        leaf::is_marked(leaf) || record::open_leaf(leaf).is_ok_and(|(_, _, time)| time.is_some())
    }

    pub fn decode(leaf: &[u8]) -> Result<Self, Malformed> {
        let seqno = leaf::seqno(leaf).ok_or(Malformed("a leaf has no seqno"))?;
        let (kind, body, time) = record::open_leaf(leaf)?;
        let detail = match kind {
            Kind::Payment => Detail::Payment(RecordedPayment::read(body)?),
            Kind::Account => {
                let record = AccountRecord::read(body)?;
                Detail::Account(NewAccount {
                    id: record.id.to_owned(),
                    bank: record.bank.to_owned(),
                    currency: record.currency.to_owned(),
                    credit_limit: record.credit_limit,
                })
            }
            Kind::AccountChange => Detail::AccountChange(RecordedAccountChange::read(body)?),
            Kind::Evidence => Detail::Evidence {
                evidence: Evidence::decode(body)
                    .map_err(|_| Malformed("evidence is unreadable"))?,
            },
            Kind::Endorsement => Detail::Endorsement(RecordedEndorsement::read(body)?),
            Kind::Genesis => {
                let GenesisRecord { ledger, key, .. } = GenesisRecord::read(body)?;
                Detail::Genesis {
                    ledger,
                    fingerprint: key.fingerprint(),
                }
            }
            Kind::Change => {
                let ChangeRecord { change, by, .. } = ChangeRecord::read(body)?;
                Detail::Change { change, by }
            }
            Kind::Upgrade => Detail::Upgrade {
                format: body
                    .first()
                    .and_then(|&version| version.try_into().ok())
                    .ok_or(Malformed("an upgrade is to no known format"))?,
            },
        };
        Ok(Self {
            seqno,
            time,
            detail,
        })
    }

    pub fn payment(&self) -> Option<&RecordedPayment> {
        match &self.detail {
            Detail::Payment(payment) => Some(payment),
            _ => None,
        }
    }
}
