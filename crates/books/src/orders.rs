//! Banks' signed orders, in requests and in blocks. They belong to format 5.
//!
//! ```text
//! an order's leaf | a leaf for each item that stands | leaves with the hashes of the items left out
//! ```
//!
//! Invariant: a request and its leaves give the same [items], so a block alone shows what was signed.

mod authors;
mod instruction;
mod items;
mod recorded;
mod sequence;
mod unsigned;
mod vouching;

use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::merkle::root_of;
use kedge_trust::{
    Fingerprint, Hash, LedgerId, Link, Order, OrderFault, Scope, Seed, SignedOrder, Time,
};
use serde::{Deserialize, Serialize};

pub use self::authors::Cover;
pub(crate) use self::instruction::instructed_by;
pub use self::instruction::{Instructed, Instruction};
pub use self::items::item_of;
pub(crate) use self::recorded::{check, instructed_at, omissions};
pub(crate) use self::sequence::Sequence;
pub(crate) use self::unsigned::Unadmitted;
pub use self::vouching::Finding;
pub(crate) use self::vouching::signatures_in;
use crate::directory::{Directory, Principal};
use crate::request::Request;
use crate::state::State;

/// What a request's two headers held. Only the leader reads them, so that no node checks a signature twice.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedOrder {
    pub order: Bytes,
    pub seed: Bytes,
}

impl OfferedOrder {
    pub fn of(signed: &SignedOrder, seed: &Seed) -> Self {
        Self {
            order: signed.to_bytes().into(),
            seed: Bytes::copy_from_slice(&seed.0),
        }
    }

    /// Parses it without verifying it.
    pub fn read(&self) -> Result<(SignedOrder, Seed), OrderFault> {
        let seed = (self.seed[..].try_into()).map_err(|_| OrderFault::Malformed)?;
        Ok((SignedOrder::from_bytes(&self.order)?, Seed(seed)))
    }
}

impl std::fmt::Debug for OfferedOrder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("OfferedOrder")
    }
}

/// An order that is known to sign its request.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Checked {
    pub signed: SignedOrder,
    pub author: Fingerprint,
    pub seed: Seed,
    /// Of each item.
    pub hashes: Vec<Hash>,
}

impl Checked {
    /// If `signed` signs just the items with these hashes, atomically or not.
    fn new(
        signed: SignedOrder,
        seed: Seed,
        (hashes, is_atomic): (Vec<Hash>, bool),
    ) -> Result<Self, OrderFault> {
        let order = &signed.order;
        if (order.items.into(), order.root, order.is_atomic)
            != (hashes.len(), root_of(&hashes), is_atomic)
        {
            return Err(OrderFault::OtherItems);
        }
        Ok(Self {
            author: signed.author()?,
            signed,
            seed,
            hashes,
        })
    }

    /// About how many bytes its leaf has.
    pub fn weight(&self) -> usize {
        let signature = &self.signed.signature;
        160 + signature.key.len() + signature.signature.len()
    }
}

impl Request {
    /// What its bank must sign for it, to be good from the first of these times to the second. `None`
    /// unless it pays, cancels or decides.
    pub fn order(
        &self,
        scope: Scope,
        (signed, expires): (Time, Time),
        seed: &Seed,
    ) -> Option<Order> {
        let (hashes, is_atomic) = items::of_request(self, seed)?;
        Some(Order {
            scope,
            is_atomic,
            items: hashes.len() as u16,
            root: root_of(&hashes),
            signed,
            expires,
            previous: None,
        })
    }

    /// This request with its order, if that signs just this. The work is done here, so that the thread that
    /// executes need not.
    pub fn signed(mut self, signed: SignedOrder, seed: Seed) -> Result<Self, OrderFault> {
        let items = items::of_request(&self, &seed).ok_or(OrderFault::OtherItems)?;
        let checked = Some(Arc::new(Checked::new(signed, seed, items)?));
        match &mut self {
            Self::Payments(batch) => batch.order = checked,
            Self::Cancel(cancel) => cancel.order = checked,
            Self::Decisions(decisions) => decisions.order = checked,
            _ => unreachable!("no other request has items"),
        }
        Ok(self)
    }

    pub(crate) fn checked_order(&self) -> Option<&Checked> {
        match self {
            Self::Payments(batch) => batch.order.as_deref(),
            Self::Cancel(cancel) => cancel.order.as_deref(),
            Self::Decisions(decisions) => decisions.order.as_deref(),
            Self::Instructed(it) => Some(&it.order),
            _ => None,
        }
    }
}

/// What one block demands of requests. The leader and all who judge it go by this.
pub(crate) struct Demands {
    directory: Arc<Directory>,
    links: Arc<Vec<Link>>,
    scope: Scope,
    time: Time,
}

impl Demands {
    /// For a block of that time after `state`. `None` if the ledger's format has no orders.
    pub fn of(state: &State, ledger: LedgerId, time: Time) -> Option<Self> {
        state.directory.signing.as_ref().map(|_| Self {
            directory: state.directory.clone(),
            links: state.links.clone(),
            scope: Scope::of(ledger, state.links()),
            time,
        })
    }

    pub fn admit_unsigned(&self, bank: &[u8]) -> Result<(), OrderFault> {
        let (signing, bank) = (
            self.directory.signing.as_ref(),
            String::from_utf8_lossy(bank),
        );
        match signing.is_some_and(|it| it.binds(&bank)) {
            true => Err(OrderFault::Missing),
            false => Ok(()),
        }
    }

    /// Gives whose order it is: a bank's or an operator's.
    pub fn admit(&self, order: &Order, author: &Fingerprint) -> Result<Principal, OrderFault> {
        order.check_place(&self.scope, self.time)?;
        match self.directory.principal(author) {
            Some(role @ (Principal::Bank(_) | Principal::Operator)) => Ok(role),
            _ => Err(OrderFault::OtherAuthor),
        }
    }

    /// Whether a leader books `it` under its order. As in [`Self::choose`], an author that need not sign is
    /// served whatever his clock reads.
    pub fn takes(&self, it: &Instructed) -> Result<bool, OrderFault> {
        let role = self.directory.principal(&it.order.author);
        let role =
            (role.filter(|role| it.what.request.suits(role))).ok_or(OrderFault::OtherAuthor)?;
        let unsigned = match &role {
            Principal::Bank(bank) => self.admit_unsigned(bank.as_bytes()),
            _ => self.admit_unsigned_operator(),
        };
        match self.admit(&it.order.signed.order, &it.order.author) {
            Ok(_) => Ok(true),
            Err(OrderFault::Expired | OrderFault::Early) if unsigned.is_ok() => Ok(false),
            Err(fault) => Err(fault),
        }
    }

    /// The order under which a leader books a request of `bank`, if any.
    ///
    /// A bank that need not sign pays whatever its clock reads, as it did before there were orders.
    pub fn choose<'a>(
        &self,
        bank: &str,
        order: Option<&'a Checked>,
    ) -> Result<Option<&'a Checked>, OrderFault> {
        let unsigned = self.admit_unsigned(bank.as_bytes()).map(|()| None);
        let Some(it) = order else { return unsigned };
        match self.admit(&it.signed.order, &it.author) {
            Ok(Principal::Bank(by)) if by == bank => Ok(order),
            Ok(_) => Err(OrderFault::OtherAuthor),
            Err(fault @ (OrderFault::Expired | OrderFault::Early)) => unsigned.or(Err(fault)),
            Err(fault) => Err(fault),
        }
    }
}
