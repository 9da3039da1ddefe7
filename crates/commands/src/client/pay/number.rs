//! The digits of a single payment's number for `--sequence`: whose it is, a check, and a sequence.
//!
//! Without the check: a clerk repeats a payment, and mistypes one digit. That is the number of an
//! unused lane, or the next on this one, and the payment is made again.

use std::ops::Range;

/// A prime, so that it shows any one wrong digit, and any two that are swapped.
const CHECK: u64 = 97;
const CHECK_DIGITS: u64 = 100;

/// One kind of number. All are below 2^53, which every JSON parser reads exactly.
pub struct Form {
    pub heads: Range<u64>,
    /// A power of ten, above every sequence.
    pub length: u64,
}

impl Form {
    pub fn write(&self, head: u64, sequence: u64) -> Option<u64> {
        let fits = self.heads.contains(&head) && (1..self.length).contains(&sequence);
        fits.then(|| {
            let check = (head * self.length + sequence) % CHECK;
            (head * CHECK_DIGITS + check) * self.length + sequence
        })
    }

    /// Its head and its sequence.
    pub fn read(&self, number: u64) -> Option<(u64, u64)> {
        let (head, sequence) = (number / self.length / CHECK_DIGITS, number % self.length);
        (self.write(head, sequence) == Some(number)).then_some((head, sequence))
    }
}
