//! The operators' choice of how much a bank's client does by itself after a recovery.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Which recoveries a bank's client follows by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BanksFollow {
    /// Those that the old replicas signed.
    #[default]
    Lossless,
    /// Also those that enough operators approved, if they hold all that the bank was told.
    Approved,
}

impl BanksFollow {
    /// Refuses unless any two approvals share an operator, and no one operator is enough.
    pub fn check(self, needed: u32, operators: usize) -> Result<(), String> {
        let is_sound = self == Self::Lossless || needed >= 2 && needed as usize > operators / 2;
        is_sound.then_some(()).ok_or_else(|| {
            format!(
                "banks_follow = \"approved\" needs the approval of two operators or more, and of \
                 more than half of them; this would make it {needed} of {operators}"
            )
        })
    }
}

impl FromStr for BanksFollow {
    type Err = serde::de::value::Error;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(word))
    }
}

impl fmt::Display for BanksFollow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
