//! The business day, and a closing with its proof.

use base64::prelude::{BASE64_STANDARD, Engine};
use kedge_books::{ClosedDay, Date, Position};
use kedge_trust::{Anchor, Error, Receipt, Seqno, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The business day that is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BusinessDay {
    #[schema(value_type = String, format = Date)]
    pub date: Date,
    /// Transactions of this time or later belong to a later date.
    #[schema(value_type = String, format = DateTime)]
    pub ends: Time,
}

/// The open business day's positions. Unlike a closing's, nothing proves them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DaySoFar {
    pub day: BusinessDay,
    #[schema(value_type = u64)]
    pub as_of: Seqno,
    /// In order of bank and currency. A bank gets only its own.
    pub positions: Vec<PositionSoFar>,
}

/// One bank's day so far in one currency, in minor units. The numbers may need 128 bits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PositionSoFar {
    pub bank: String,
    pub currency: String,
    pub opening: i128,
    pub paid: u128,
    pub received: u128,
    /// The sum of its balances: `opening`, less `paid`, plus `received`.
    pub now: i128,
}

impl From<Position> for PositionSoFar {
    fn from(whole: Position) -> Self {
        Self {
            bank: whole.bank,
            currency: whole.currency,
            opening: whole.opening,
            paid: whole.paid,
            received: whole.received,
            now: whole.closing,
        }
    }
}

/// A closing with what proves it to a third party, as `kedge verify` takes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvenDay {
    pub closing: ClosedDay,
    /// In base64: a receipt for each leaf of those positions, and one for the closing's last leaf.
    pub receipts: Vec<String>,
}

impl ProvenDay {
    /// The longest that is read from a file.
    pub const MAX_LEN: usize = 256 << 20;

    pub fn new(closing: ClosedDay, receipts: &[Receipt]) -> Self {
        let encode = |receipt: &Receipt| BASE64_STANDARD.encode(receipt.to_bytes());
        let receipts = receipts.iter().map(encode).collect();
        Self { closing, receipts }
    }

    /// Gives the closing if the ledger of `anchor` has it, with every position of each bank that it names.
    pub fn verify(self, anchor: &Anchor) -> Result<ClosedDay, Error> {
        let invalid = |why: &dyn ToString| Error::ReceiptInvalid(why.to_string());
        let prove = |text| {
            let bytes = BASE64_STANDARD.decode(text).map_err(|why| invalid(&why))?;
            let proven = Receipt::from_bytes(&bytes)?.verify(anchor, None)?;
            Ok(proven.bytes().to_vec())
        };
        let leaves = self.receipts.iter().map(prove);
        match ClosedDay::of(&leaves.collect::<Result<Vec<_>, Error>>()?) {
            Ok(proven) if proven == self.closing => Ok(proven),
            Ok(_) => Err(invalid(&"the figures are not those in the receipts")),
            Err(why) => Err(invalid(&why.0)),
        }
    }
}
