//! Accounts' ids: valid IBANs of several countries, which pack no better than random ones.

use super::push_digits;

/// Each with the letters and then the digits that follow its check digits.
const COUNTRIES: [(&str, usize, usize); 8] = [
    ("DE", 0, 18),
    ("FR", 0, 23),
    ("IT", 1, 22),
    ("ES", 0, 20),
    ("NL", 4, 10),
    ("PL", 0, 24),
    ("AT", 0, 16),
    ("IE", 4, 14),
];
/// The last digits stand for the account's number, and all the rest is drawn from that.
const OWN_DIGITS: usize = 10;
const HALF: u64 = 10u64.pow(OWN_DIGITS as u32 / 2);
const ROUNDS: u64 = 3;
/// So many accounts have ids of their own.
pub const NUMBERS: u64 = HALF * HALF;

/// An account's id, which shows nothing of its number.
pub fn account_id(account: u64) -> String {
    let mut id = String::with_capacity(28);
    push_account_id(&mut id, account);
    id
}

/// The inverse of [`account_id`].
pub fn account_number(id: &str) -> Option<u64> {
    let own: u64 = id.get(id.len().checked_sub(OWN_DIGITS)?..)?.parse().ok()?;
    let (mut high, mut low) = (own / HALF, own % HALF);
    for round in (0..ROUNDS).rev() {
        (high, low) = ((low + HALF - step(high, round)) % HALF, high);
    }
    Some(high * HALF + low).filter(|account| account_id(*account) == id)
}

pub fn push_account_id(out: &mut String, account: u64) {
    let drawn = mix(account);
    let (country, letters, digits) = COUNTRIES[drawn as usize % COUNTRIES.len()];
    let letters = (1..=letters).map(|at| b'A' + (drawn >> (8 * at)) as u8 % 26);
    let others = digits - OWN_DIGITS;
    let (other, own) = (mix(drawn) % 10u64.pow(others as u32), shuffle(account));

    // ISO 13616: with the first four moved to its end, and letters from 10 on, it leaves 1 modulo 97.
    let append = |number: u64, letter: u8| number * 100 + u64::from(letter - b'A' + 10);
    let rest = letters.clone().fold(0, append) * 10u64.pow(others as u32) + other;
    let rest = (rest % 97 * NUMBERS + own) % 97;
    out.push_str(country);
    push_digits(out, 98 - country.bytes().fold(rest, append) * 100 % 97, 2);
    out.extend(letters.map(char::from));
    push_digits(out, other, others);
    push_digits(out, own, OWN_DIGITS);
}

/// A Feistel network, so no two accounts get the same digits.
fn shuffle(account: u64) -> u64 {
    let (mut high, mut low) = (account / HALF, account % HALF);
    for round in 0..ROUNDS {
        (high, low) = (low, (high + step(low, round)) % HALF);
    }
    high * HALF + low
}

fn step(half: u64, round: u64) -> u64 {
    mix(round * HALF + half) % HALF
}

/// SplitMix64. A library's generator may change, and ids must stay those of histories made earlier.
pub fn mix(number: u64) -> u64 {
    let bits = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn ids_are_valid_ibans_of_every_country_and_give_their_numbers_back() {
        let mut shapes = HashSet::new();
        for account in (0..50_000).chain(NUMBERS - 50_000..NUMBERS) {
            let id = account_id(account);
            assert_eq!(account_number(&id), Some(account));
            let rest = id[4..].chars().chain(id[..4].chars()).fold(0, |rest, it| {
                let value = it.to_digit(36).unwrap();
                (rest * if value < 10 { 10 } else { 100 } + value) % 97
            });
            assert_eq!(rest, 1, "{id}");
            shapes.insert((id[..2].to_owned(), id.len()));
        }
        assert_eq!(shapes.len(), COUNTRIES.len());
        assert_eq!(account_number("DE89370400440532013000"), None);
    }
}
