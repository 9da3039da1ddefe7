//! Made-up banks, accounts and payments, shared by `synth`, the benchmarks and the demo.
//!
//! An account is a function of its number alone, so anything that knows how many accounts a
//! synthetic history has can go on paying between them.

mod iban;
mod ids;
mod reference;
mod traffic;

use kedge_books::NewAccount;

pub use self::iban::{account_id, account_number};
pub use self::ids::Ids;
pub use self::traffic::{References, Skew, Traffic};

/// How many banks there are. Account `n` belongs to bank `n % BANKS`.
pub const BANKS: usize = 14;
/// The currency of every account.
pub const CURRENCY: &str = "EUR";

/// The highest credit limit. No run of payments reaches half of it.
const AMPLE_CREDIT: u64 = 1_000_000_000_000_000;
/// One account in this many has no credit, so that some payments lack funds.
const WITHOUT_CREDIT: u64 = 97;
/// How many different limits the others have.
const LIMITS: u64 = 200;

/// The name of a bank, counting from 0: `bank01` to `bank14`.
pub fn bank_name(bank: usize) -> String {
    format!("bank{:02}", bank + 1)
}

/// The bank that owns an account.
pub fn bank_of(account: u64) -> usize {
    (account % BANKS as u64) as usize
}

/// What to open for an account.
pub fn account(account: u64) -> NewAccount {
    NewAccount {
        id: account_id(account),
        bank: bank_name(bank_of(account)),
        currency: CURRENCY.to_owned(),
        credit_limit: credit_limit(account),
    }
}

/// How far below zero an account may go.
pub fn credit_limit(account: u64) -> u64 {
    let has_credit = account % WITHOUT_CREDIT != WITHOUT_CREDIT - 1;
    let less = iban::mix(!account) % LIMITS * (AMPLE_CREDIT / 2 / LIMITS);
    if has_credit { AMPLE_CREDIT - less } else { 0 }
}

/// Appends the last `count` decimal digits of `number`.
fn push_digits(out: &mut String, mut number: u64, count: usize) {
    let mut digits = [0; 20];
    for digit in digits[..count].iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
    out.push_str(str::from_utf8(&digits[..count]).expect("digits are ASCII"));
}
