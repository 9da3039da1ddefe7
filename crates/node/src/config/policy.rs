//! Settings of the directory, as an operator writes them in a file or a flag.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use kedge_books::{Change, Directory};
use serde::{Deserialize, Serialize};

/// A time such as `1s`, in milliseconds; or `off`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct RecoverAfter(pub Option<u32>);

impl RecoverAfter {
    pub fn change(self) -> Change {
        Change::RecoverAfter(self.0.and_then(NonZeroU32::new))
    }
}

impl FromStr for RecoverAfter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = humantime::parse_duration(text).ok();
        match time.and_then(|time| u32::try_from(time.as_millis()).ok()) {
            Some(millis) if Directory::RECOVER_AFTER_MS.contains(&millis) => Ok(Self(Some(millis))),
            _ if text == "off" => Ok(Self(None)),
            _ => Err("recover_after is a time from 500ms to 24h, such as 1s; or off"),
        }
    }
}

impl fmt::Display for RecoverAfter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(millis) => humantime::format_duration(Duration::from_millis(millis.into())).fmt(f),
            None => f.write_str("off"),
        }
    }
}

impl TryFrom<String> for RecoverAfter {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<RecoverAfter> for String {
    fn from(setting: RecoverAfter) -> Self {
        setting.to_string()
    }
}

/// The most credit that a bank's accounts in one currency may have together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CapSetting {
    /// By default, each bank that has no cap of its own.
    pub bank: Option<String>,
    pub currency: String,
    pub amount: u64,
}

impl CapSetting {
    pub fn change(&self) -> Change {
        Change::CreditCap {
            bank: self.bank.clone(),
            currency: self.currency.clone(),
            amount: Some(self.amount),
        }
    }

    /// Refuses a currency or an amount that the directory would.
    pub(super) fn check(&self) -> Result<(), String> {
        let for_all = Self {
            bank: None,
            ..self.clone()
        };
        let checked = Directory::default().apply(&for_all.change());
        checked
            .map(drop)
            .map_err(|why| format!("in credit_caps, {why}"))
    }
}
