//! A leaf as people read it: the JSON of `/v1/transactions` and of `kedge verify`.
//!
//! These types have only a self-describing form. Between nodes, send the leaf.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{
    Completeness, Epoch, Evidence, Fingerprint, Format, Hash, LedgerId, Link, OrderRecord, Seqno,
    Time,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::account::NewAccount;
use crate::attachment::Attachment;
use crate::calendar::Date;
use crate::closing::{DayClosed, PositionRecord};
use crate::directory::Change;
use crate::hold::Hold;
use crate::outcome::{Outcome, Reason};
use crate::payment::{Group, Payment, PaymentName};
use crate::payment_id::PaymentId;
use crate::record::{
    self, AccountRecord, BankId, ChangeRecord, EmptyRequestRecord, GenesisRecord, IdRunRoot,
    PaymentRecord, RecordedAccountChange,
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
    /// The fingerprint of the key that signed the request for it, if one did. A hold's ending has the
    /// decider's. The leaf itself does not say, so [`Transaction::decode`] leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signed_by: Option<Fingerprint>,
}

/// What a [`Transaction`] records, by its `kind`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Detail {
    /// It settled or was rejected. The confirmation of a hold is one too.
    Payment(RecordedPayment),
    /// A hold, or an ending of one that moved no money. A reader that knows nothing of holds adds up
    /// every payment that was not rejected, so these have a kind of their own.
    Hold(RecordedPayment),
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
    /// No payment of that bank will ever have that id.
    Cancellation {
        bank: String,
        #[schema(value_type = String)]
        id: PaymentId,
        #[schema(inline)]
        status: Cancelled,
    },
    /// A request took that turn on its channel, but none of its payments was new.
    EmptyRequest {
        bank: String,
        channel: String,
        sequence: u64,
    },
    /// The hashes of files in which nodes look ids up.
    IdRuns {
        runs: Vec<IdRunRoot>,
    },
    /// The keepers with these keys had worked out the same as the transaction before says.
    Vouching {
        #[schema(value_type = Vec<String>)]
        keepers: Vec<Fingerprint>,
    },
    /// Part of the closing of a business day. `GET /v1/days/{date}` gives its figures.
    Position {
        #[schema(value_type = String, format = Date)]
        date: Date,
        bank: String,
        currency: String,
    },
    /// The end of such a closing.
    DayClosed(DayClosed),
    /// That key signed a request of so many `items`, for which the next `leaves` transactions stand.
    Order {
        #[schema(value_type = String)]
        key: Fingerprint,
        items: u16,
        leaves: u16,
    },
    /// The hashes of those items of the last order that left no transaction, such as repeats. After an
    /// order of changes, what that asked for.
    Omitted,
}

impl From<RecordedPayment> for Detail {
    fn from(payment: RecordedPayment) -> Self {
        match payment.outcome {
            Outcome::Settled | Outcome::Rejected(_) => Self::Payment(payment),
            Outcome::Held | Outcome::Released | Outcome::Expired => Self::Hold(payment),
        }
    }
}

/// The one `status` of a cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cancelled {
    Cancelled,
}

/// A payment with the request that it came in, and its outcome; or the ending of its hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordedPayment {
    pub bank: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub id: Option<PaymentId>,
    /// Empty, and `sequence` is 0, if the payment came on no channel.
    pub channel: String,
    pub sequence: u64,
    pub from: String,
    pub to: String,
    pub amount: u64,
    pub currency: String,
    pub reference: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<Hold>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub not_after: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<Box<PaymentName>>,
    /// In base64. The ending of a hold does not repeat it, nor `not_after`, `group` and the channel.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Byte)]
    pub attachment: Option<Attachment>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Group>,
    /// Its deadline, if it is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires: Option<Time>,
    /// The seqno of the hold that this ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub held_at: Option<Seqno>,
    /// In JSON, `status` and, for a rejection, `reason`.
    #[serde(flatten, with = "Status")]
    #[schema(value_type = Status, inline)]
    pub outcome: Outcome,
}

impl RecordedPayment {
    /// The payment as its bank sent it.
    pub fn payment(&self) -> Payment {
        Payment {
            id: self.id,
            from: self.from.clone(),
            to: self.to.clone(),
            amount: self.amount,
            currency: self.currency.clone(),
            reference: self.reference.clone(),
            hold: self.hold.clone(),
            not_after: self.not_after,
            returns: self.returns.clone(),
            attachment: self.attachment.clone(),
        }
    }

    /// `payment` as it is recorded outside a group, but for its deadline.
    pub fn new(
        bank: &str,
        (channel, sequence): (&str, u64),
        payment: Payment,
        outcome: Outcome,
    ) -> Self {
        Self {
            bank: bank.to_owned(),
            id: payment.id,
            channel: channel.to_owned(),
            sequence,
            from: payment.from,
            to: payment.to,
            amount: payment.amount,
            currency: payment.currency,
            reference: payment.reference,
            hold: payment.hold,
            not_after: payment.not_after,
            returns: payment.returns,
            attachment: payment.attachment,
            group: None,
            expires: None,
            held_at: None,
            outcome,
        }
    }

    fn read(kind: Kind, body: &[u8], time: Option<Time>) -> Result<Self, Malformed> {
        let record = PaymentRecord::read(kind, body)?;
        let (origin, parts) = (record.origin, record.order.parts.decode());
        let payment = parts.add_to(record.order.as_text()?.to_payment())?;
        let turn = (wire::text(origin.channel)?, origin.sequence);
        Ok(Self {
            group: parts.group,
            expires: record.order.expires(record.outcome, time),
            held_at: record.held_at,
            ..Self::new(wire::text(origin.bank)?, turn, payment, record.outcome)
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
    Held,
    Released,
    Expired,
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
            Kind::Payment | Kind::ExtendedPayment | Kind::HoldEnding => {
                RecordedPayment::read(kind, body, time)?.into()
            }
            Kind::Cancellation => {
                let BankId { bank, id } = BankId::read(body)?;
                Detail::Cancellation {
                    bank: wire::text(bank)?.to_owned(),
                    id: PaymentId::from_stored(id)?,
                    status: Cancelled::Cancelled,
                }
            }
            Kind::EmptyRequest => {
                let origin = EmptyRequestRecord::read(body)?.origin;
                Detail::EmptyRequest {
                    bank: wire::text(origin.bank)?.to_owned(),
                    channel: wire::text(origin.channel)?.to_owned(),
                    sequence: origin.sequence,
                }
            }
            Kind::IdRuns => Detail::IdRuns {
                runs: IdRunRoot::read_all(body)?,
            },
            Kind::Vouching => Detail::Vouching {
                keepers: (crate::orders::signatures_in(body)?.iter())
                    .map(|it| Fingerprint::of_spki(&it.key))
                    .collect(),
            },
            Kind::Position => {
                let PositionRecord { day, position, .. } = PositionRecord::read(body)?;
                Detail::Position {
                    date: day.date,
                    bank: position.bank,
                    currency: position.currency,
                }
            }
            Kind::DayClosed => Detail::DayClosed(DayClosed::read(body)?),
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
            Kind::Order => {
                let OrderRecord { leaves, signed, .. } =
                    OrderRecord::read(body).map_err(|_| Malformed("an order is unreadable"))?;
                Detail::Order {
                    key: Fingerprint::of_spki(&signed.signature.key),
                    items: signed.order.items,
                    leaves,
                }
            }
            Kind::Omitted => Detail::Omitted,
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
            signed_by: None,
        })
    }

    /// What has become of an id, given its leaves in order. A hold that has ended has its ending's
    /// seqno, time and status.
    pub fn standing(leaves: &[impl AsRef<[u8]>]) -> Result<Option<Self>, Malformed> {
        let mut decoded = leaves.iter().map(|leaf| Self::decode(leaf.as_ref()));
        let Some(mut standing) = decoded.next().transpose()? else {
            return Ok(None);
        };
        if let Some(last) = decoded.next().transpose()?
            && let (Detail::Hold(mut held), Some(ending)) =
                (standing.detail.clone(), last.payment())
        {
            (held.outcome, held.held_at, held.expires) = (ending.outcome, ending.held_at, None);
            (standing.seqno, standing.time, standing.detail) = (last.seqno, last.time, held.into());
        }
        Ok(Some(standing))
    }

    /// Also that of a hold.
    pub fn payment(&self) -> Option<&RecordedPayment> {
        match &self.detail {
            Detail::Payment(payment) | Detail::Hold(payment) => Some(payment),
            _ => None,
        }
    }
}
