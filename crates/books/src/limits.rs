//! The limits on what may enter the ledger, and the checks that enforce them.

use std::ops::RangeInclusive;

/// Payments, accounts or changes in one request.
pub const MAX_ITEMS: usize = 8192;
/// Bytes in an account id, or in the name of a channel, a bank or a node.
pub const MAX_NAME_BYTES: usize = 64;
/// Bytes in a payment's reference.
pub const MAX_REFERENCE_BYTES: usize = 1024;
/// Bytes in a currency code.
pub const MAX_CURRENCY_BYTES: usize = 8;
/// Bytes in a node's URL.
pub const MAX_URL_BYTES: usize = 512;
/// The greatest amount, credit limit or balance.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;
/// Channels of one bank.
pub const MAX_CHANNELS: usize = 4096;
/// Banks in one ledger.
pub const MAX_BANKS: usize = 1024;
/// Keys of operators, banks and nodes together.
pub const MAX_KEYS: usize = 65_536;
/// Bytes in a payment's attachment.
pub const MAX_ATTACHMENT_BYTES: usize = 8 << 10;
/// Milliseconds that a hold lasts.
pub const MAX_HOLD_MILLIS: u32 = 86_400_000;
/// Open holds that one bank has sent: more than seven seconds' worth at 30,000 a second.
pub const MAX_OPEN_HOLDS: usize = 250_000;
/// Bytes in the leaves that will end those.
pub const MAX_OPEN_HOLD_BYTES: usize = 48 << 20;
/// Holds that one [`crate::Request::Expire`] ends.
pub const MAX_EXPIRIES: usize = 4096;

/// A request that is outside the limits. Nothing of it was applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("a request holds at most {MAX_ITEMS} items, and this one holds {0}; split it")]
    TooManyItems(usize),
    #[error("a request must hold at least one item")]
    Empty,
    /// `field` is a path into the request, such as `payments[3].amount`.
    #[error("{field} {problem}")]
    Field { field: String, problem: String },
}

impl Invalid {
    /// Places a field's name within the `index`th item of `list`.
    pub(crate) fn within(self, list: &str, index: usize) -> Self {
        match self {
            Self::Field { field, problem } => Self::Field {
                field: format!("{list}[{index}].{field}"),
                problem,
            },
            other => other,
        }
    }

    pub(crate) fn twice_in_group() -> Self {
        Self::field("id", "is in this atomic request twice".into())
    }

    #[cold]
    pub(crate) fn field(field: &str, problem: String) -> Self {
        Self::Field {
            field: field.to_owned(),
            problem,
        }
    }
}

pub(crate) fn check_items(count: usize) -> Result<(), Invalid> {
    match count {
        0 => Err(Invalid::Empty),
        1..=MAX_ITEMS => Ok(()),
        _ => Err(Invalid::TooManyItems(count)),
    }
}

/// Checks an account id, or the name of a channel, a bank or a node.
pub fn check_name(field: &str, name: &str) -> Result<(), Invalid> {
    check_length(field, name, 1..=MAX_NAME_BYTES)
}

pub(crate) fn check_length(
    field: &str,
    text: &str,
    allowed: RangeInclusive<usize>,
) -> Result<(), Invalid> {
    if allowed.contains(&text.len()) {
        return Ok(());
    }
    let (least, most) = allowed.into_inner();
    let problem = format!(
        "must be {least} to {most} bytes long, and is {}",
        text.len()
    );
    Err(Invalid::field(field, problem))
}

pub(crate) fn check_amount(field: &str, amount: u64, least: u64) -> Result<(), Invalid> {
    if (least..=MAX_AMOUNT).contains(&amount) {
        return Ok(());
    }
    let problem = format!("must be from {least} to {MAX_AMOUNT}, and is {amount}");
    Err(Invalid::field(field, problem))
}

/// Lower case is refused, so that `eur` can never become a second currency beside `EUR`.
pub(crate) fn check_currency(code: &str) -> Result<(), Invalid> {
    let allowed = |byte: u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
    if (3..=MAX_CURRENCY_BYTES).contains(&code.len()) && code.bytes().all(allowed) {
        return Ok(());
    }
    let problem =
        format!("must be 3 to {MAX_CURRENCY_BYTES} capital letters or digits, such as EUR");
    Err(Invalid::field("currency", problem))
}
