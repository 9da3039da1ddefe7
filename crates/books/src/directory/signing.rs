//! Who must sign what he asks for. It is part of the directory from format 5 on.
//!
//! Invariant: nothing lets the operators off again. Those who could approve that can also sign.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Directory;

/// The order of the fields is part of the ledger's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    pub operators: bool,
    /// What holds for a bank that is no exception, such as a new one.
    pub banks: bool,
    pub exceptions: BTreeSet<String>,
}

/// Those of whom a change requires signatures. The order of the variants is part of the ledger's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Signers {
    /// The operators and every bank, also those that are added later.
    All,
    Operators,
    Bank(String),
}

impl Signing {
    pub fn binds(&self, bank: &str) -> bool {
        self.banks != self.exceptions.contains(bank)
    }

    fn bind(&mut self, bank: &str, must_sign: bool) {
        match must_sign == self.banks {
            true => self.exceptions.remove(bank),
            false => self.exceptions.insert(bank.into()),
        };
    }
}

impl Directory {
    /// `None` before format 5.
    pub fn signing(&self) -> Option<&Signing> {
        self.signing.as_ref()
    }

    pub fn operators_must_sign(&self) -> bool {
        self.signing().is_some_and(|it| it.operators)
    }

    pub(super) fn require_signatures(&mut self, of: &Signers) -> Result<bool, String> {
        Ok(match of {
            Signers::Bank(bank) => return self.set_must_sign(bank, true),
            Signers::Operators => self.edit_signing(|it| it.operators = true),
            Signers::All => self.edit_signing(|it| {
                (it.operators, it.banks) = (true, true);
                it.exceptions.clear();
            }),
        })
    }

    pub(super) fn set_must_sign(&mut self, bank: &str, must_sign: bool) -> Result<bool, String> {
        self.known_bank(bank)?;
        Ok(self.edit_signing(|it| it.bind(bank, must_sign)))
    }

    /// A node that follows only the changes has seen no upgrade, so the section may be missing.
    fn edit_signing(&mut self, edit: impl FnOnce(&mut Signing)) -> bool {
        let signing = self.signing.get_or_insert_default();
        let before = signing.clone();
        edit(signing);
        *signing != before
    }
}
