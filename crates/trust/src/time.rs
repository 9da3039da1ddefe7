//! The time that a transaction records. Deadlines and statements read it, and no safety rule does.

use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Milliseconds since 1970 began in UTC. It is RFC 3339 text to people and a number to binary formats.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// The time of a ledger whose replicas have not yet compared their clocks.
    pub const UNSET: Self = Self(0);
    /// The end of the year 9999, which is the last that RFC 3339 can write.
    pub const MAX: Self = Self(253_402_300_799_999);
    /// The length of the encoding.
    pub const LEN: usize = 6;

    /// The time that many milliseconds into 1970, or [`Time::MAX`] if that is earlier.
    pub fn from_millis(millis: u64) -> Self {
        Self(millis.min(Self::MAX.0))
    }

    /// Milliseconds since 1970 began.
    pub const fn millis(self) -> u64 {
        self.0
    }

    /// The time, unless it is [`Time::UNSET`].
    pub fn known(self) -> Option<Self> {
        (self != Self::UNSET).then_some(self)
    }

    /// The milliseconds, big-endian.
    pub fn encode(self) -> [u8; Self::LEN] {
        let [_, _, low @ ..] = self.0.to_be_bytes();
        low
    }

    /// The inverse of [`Time::encode`]; `None` beyond [`Time::MAX`].
    pub fn decode(bytes: &[u8; Self::LEN]) -> Option<Self> {
        let mut wide = [0; 8];
        wide[2..].copy_from_slice(bytes);
        Some(Self(u64::from_be_bytes(wide))).filter(|time| *time <= Self::MAX)
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        let since = time.duration_since(SystemTime::UNIX_EPOCH);
        Self::from_millis(
            since
                .unwrap_or_default()
                .as_millis()
                .try_into()
                .unwrap_or(u64::MAX),
        )
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = DateTime::from_timestamp_millis(self.0.cast_signed()).expect("at most MAX");
        f.pad(&time.to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Reads RFC 3339 with any offset. A time between two milliseconds becomes the later, so that it
/// compares with recorded times as the text does.
impl FromStr for Time {
    type Err = chrono::ParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = DateTime::parse_from_rfc3339(text)?;
        let is_between = !time.timestamp_subsec_nanos().is_multiple_of(1_000_000);
        let millis = time.timestamp_millis() + i64::from(is_between);
        Ok(Self::from_millis(millis.try_into().unwrap_or(0)))
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_str(self)
        } else {
            to.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            let text = String::deserialize(from)?;
            text.parse().map_err(serde::de::Error::custom)
        } else {
            u64::deserialize(from).map(Self::from_millis)
        }
    }
}
