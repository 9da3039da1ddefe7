//! The digits of a single payment's number for `--sequence`: whose it is, a check, and a sequence.
//!
//! Without the check: a clerk repeats a payment, and mistypes one digit. That is the number of an
//! unused lane, or the next on this one, and the payment is made again.

use std::ops::Range;

/// One kind of number. All are below 2^53, which every JSON parser reads exactly.
pub struct Form {
    pub heads: Range<u64>,
    /// A power of ten, above every sequence.
    pub length: u64,
    /// A prime, so that the check shows any one wrong digit, and any two that are swapped.
    pub modulus: u64,
    /// Stands for what must be repeated beside the number.
    pub salt: u64,
}

impl Form {
    pub fn write(&self, head: u64, sequence: u64) -> Option<u64> {
        let fits = self.heads.contains(&head) && (1..self.length).contains(&sequence);
        fits.then(|| {
            let check = (head * self.length + sequence + self.salt % self.modulus) % self.modulus;
            (head * self.checks() + check) * self.length + sequence
        })
    }

    /// Its head and its sequence.
    pub fn read(&self, number: u64) -> Option<(u64, u64)> {
        let (head, sequence) = (number / self.length / self.checks(), number % self.length);
        (self.write(head, sequence) == Some(number)).then_some((head, sequence))
    }

    /// The power of ten above every check.
    fn checks(&self) -> u64 {
        10_u64.pow(self.modulus.ilog10() + 1)
    }
}
