//! Made-up banks, accounts and payments, shared by `synth`, the benchmarks and the demo.
//!
//! An account is a function of its number alone, so anything that knows how many accounts a
//! synthetic history has can go on paying between them.

mod reference;
mod traffic;

use kedge_books::NewAccount;

pub use self::traffic::{References, Skew, Traffic};

/// How many banks there are. Account `n` belongs to bank `n % BANKS`.
pub const BANKS: usize = 14;
/// The currency of every account.
pub const CURRENCY: &str = "EUR";
/// The credit limit of nearly every account: no run of payments reaches it.
pub const AMPLE_CREDIT: u64 = 1_000_000_000_000_000;

/// One account in this many has no credit, so that some payments lack funds.
const WITHOUT_CREDIT: u64 = 97;
const ID_DIGITS: usize = 18;

/// The name of a bank, counting from 0: `bank01` to `bank14`.
pub fn bank_name(bank: usize) -> String {
    format!("bank{:02}", bank + 1)
}

/// The bank that owns an account.
pub fn bank_of(account: u64) -> usize {
    (account % BANKS as u64) as usize
}

/// An account's id: an IBAN whose digits show nothing of its number.
pub fn account_id(account: u64) -> String {
    let mut id = String::with_capacity(4 + ID_DIGITS);
    push_account_id(&mut id, account);
    id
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
    if has_credit { AMPLE_CREDIT } else { 0 }
}

/// The inverse of [`account_id`]. Any other IBAN of that length gives some vast number.
pub fn account_number(id: &str) -> Option<u64> {
    const UNSCRAMBLE: u128 = 424_723_863_738_469_183;
    let digits: u64 = id.get(4..)?.parse().ok()?;
    ((u128::from(digits) * UNSCRAMBLE % 10u128.pow(ID_DIGITS as u32)) as u64).checked_sub(1)
}

fn push_account_id(out: &mut String, account: u64) {
    // The multiplier is coprime to the modulus, so no two accounts get the same digits.
    const SCRAMBLE: u128 = 618_033_988_749_894_847;
    let digits = (u128::from(account) + 1) * SCRAMBLE % 10u128.pow(ID_DIGITS as u32);
    // ISO 13616: the check digits make the number, followed by "DE" as 1314, leave 1 modulo 97.
    let check = 98 - (digits as u64 % 97 * 1_000_000 + 131_400) % 97;
    out.push_str("DE");
    push_digits(out, check, 2);
    push_digits(out, digits as u64, ID_DIGITS);
}

/// Appends the last `count` decimal digits of `number`.
fn push_digits(out: &mut String, mut number: u64, count: usize) {
    let mut digits = [0; ID_DIGITS];
    for digit in digits[..count].iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
    out.push_str(str::from_utf8(&digits[..count]).expect("digits are ASCII"));
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn account_ids_are_distinct_valid_ibans() {
        let ids: HashSet<_> = (0..50_000).map(account_id).collect();
        assert_eq!(ids.len(), 50_000);
        assert_eq!(account_number(&account_id(49_999)), Some(49_999));
        for id in ids {
            let rearranged: u128 = format!("{}1314{}", &id[4..], &id[2..4]).parse().unwrap();
            assert_eq!((id.len(), rearranged % 97), (22, 1), "{id}");
        }
    }
}
