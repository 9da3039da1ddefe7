//! `unsigned` in `cluster.toml`: those whose writes are taken with no signature.

use kedge_books::{Change, Signers};
use kedge_wire::Signatures;
use serde::{Deserialize, Serialize};

const ALL: &str = "all";
const OPERATORS: &str = "operators";

/// Banks' names, and perhaps `operators` or `all`. A bank that is so named takes the word, since that
/// exempts fewer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsigned(pub Vec<String>);

impl Unsigned {
    pub fn all() -> Self {
        Self(vec![ALL.into()])
    }

    /// Those who need not sign `now`.
    pub fn of(now: &Signatures) -> Self {
        let operators = (!now.operators).then(|| OPERATORS.into());
        Self(now.unsigned.iter().cloned().chain(operators).collect())
    }

    /// A name that is neither one of the two words, nor among `banks`.
    pub fn stranger(&self, banks: &[String]) -> Option<&String> {
        (self.0.iter()).find(|name| !banks.contains(name) && ![ALL, OPERATORS].contains(&&***name))
    }

    /// For a new service with these banks. A bank that is added later must sign if the operators must.
    pub fn at_first(&self, banks: &[String]) -> Vec<Change> {
        let each = self.of_each(banks);
        match self.exempts_operators(banks) {
            true => Vec::from_iter(each.filter(|it| matches!(it, Change::RequireSignatures(_)))),
            false => [Change::RequireSignatures(Signers::All)]
                .into_iter()
                .chain(each.filter(|it| matches!(it, Change::AllowUnsigned { .. })))
                .collect(),
        }
    }

    /// What must hold of a running service with these banks. Nothing exempts operators who must sign.
    pub fn settings(&self, banks: &[String]) -> Vec<Change> {
        if self.0.is_empty() {
            return vec![Change::RequireSignatures(Signers::All)];
        }
        let operators = Change::RequireSignatures(Signers::Operators);
        let operators = (!self.exempts_operators(banks)).then_some(operators);
        self.of_each(banks).chain(operators).collect()
    }

    fn of_each(&self, banks: &[String]) -> impl Iterator<Item = Change> {
        let exempts_all = self.says(ALL, banks);
        (banks.iter().cloned()).map(move |bank| match exempts_all || self.0.contains(&bank) {
            true => Change::AllowUnsigned { bank },
            false => Change::RequireSignatures(Signers::Bank(bank)),
        })
    }

    fn exempts_operators(&self, banks: &[String]) -> bool {
        self.says(ALL, banks) || self.says(OPERATORS, banks)
    }

    fn says(&self, word: &str, banks: &[String]) -> bool {
        self.0.iter().any(|it| it == word) && !banks.iter().any(|it| it == word)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(text: &str) -> Vec<String> {
        text.split_whitespace().map(Into::into).collect()
    }

    fn require(bank: &str) -> Change {
        Change::RequireSignatures(Signers::Bank(bank.into()))
    }

    fn allow(bank: &str) -> Change {
        Change::AllowUnsigned { bank: bank.into() }
    }

    #[test]
    fn a_new_service_exempts_only_those_that_its_file_names() {
        let all = || Change::RequireSignatures(Signers::All);
        for (unsigned, banks, changes) in [
            ("", "a b", vec![all()]),
            ("b", "a b", vec![all(), allow("b")]),
            ("operators b", "a b", vec![require("a")]),
            ("all", "a b", vec![]),
            ("all", "a all", vec![all(), allow("all")]),
        ] {
            let found = Unsigned(names(unsigned)).at_first(&names(banks));
            assert_eq!(found, changes, "{unsigned}");
        }
    }

    #[test]
    fn a_running_service_never_binds_an_exempt_bank_on_the_way() {
        let operators = Change::RequireSignatures(Signers::Operators);
        let found = Unsigned(names("b")).settings(&names("a b"));
        assert_eq!(found, [require("a"), allow("b"), operators]);
    }
}
