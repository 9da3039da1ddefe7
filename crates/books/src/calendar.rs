//! Business dates, and the rule that says when each ends.
//!
//! Invariant: an end follows from the date and the rule alone. The rule holds the zone's own, so no
//! machine's tables have a say.

use std::fmt;
use std::str::FromStr;

use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Timestamp, civil};
use kedge_trust::Time;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::limits::{self, MAX_NAME_BYTES};

pub(crate) const DAY_MILLIS: u64 = 24 * 3600 * 1000;
const FIRST_DATE: civil::Date = civil::Date::constant(1970, 1, 1);

/// A count of days from 1970. It is `2027-01-31` to people and a number to binary formats.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(u32);

impl Date {
    /// 9999-12-31.
    const LAST: Self = Self(2_932_896);

    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1).min(Self::LAST)
    }

    fn civil(self) -> civil::Date {
        let days = SignedDuration::from_hours(24 * i64::from(self.0));
        FIRST_DATE.checked_add(days).expect("at most LAST")
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.civil().to_string())
    }
}

impl fmt::Debug for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Date {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = || {
            let hours = (text.parse::<civil::Date>().ok()?.duration_since(FIRST_DATE)).as_hours();
            Some(Self((hours / 24).try_into().ok()?)).filter(|date| date.to_string() == text)
        };
        read().ok_or_else(|| format!("{text:?} is no date; write one as 2027-01-31"))
    }
}

impl Serialize for Date {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.collect_str(self),
            false => to.serialize_u32(self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Date {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let date = match from.is_human_readable() {
            true => String::deserialize(from)?.parse(),
            false => Some(Self(u32::deserialize(from)?))
                .filter(|date| *date <= Self::LAST)
                .ok_or_else(|| "a date is out of range".into()),
        };
        date.map_err(serde::de::Error::custom)
    }
}

/// When business dates end. The order of its fields is part of the ledger's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DayRule {
    /// A date ends when the zone's clock first reads this many minutes into it, or more.
    #[schema(minimum = 1, maximum = 1440)]
    pub minute: u16,
    /// The zone's name, such as `Europe/Berlin`. It is only shown.
    pub zone: String,
    /// The zone's rule as a POSIX `TZ`, such as `CET-1CEST,M3.5.0,M10.5.0/3`.
    pub posix: String,
}

impl Default for DayRule {
    fn default() -> Self {
        Self {
            minute: Self::MIDNIGHT,
            zone: "UTC".into(),
            posix: "UTC0".into(),
        }
    }
}

impl DayRule {
    /// The minute at which a calendar's date ends.
    pub const MIDNIGHT: u16 = 24 * 60;

    pub fn check(&self) -> Result<(), String> {
        if !(1..=Self::MIDNIGHT).contains(&self.minute) {
            let (last, minute) = (Self::MIDNIGHT, self.minute);
            return Err(format!(
                "a day ends at a minute from 1 to {last}, not {minute}"
            ));
        }
        limits::check_name("a time zone's name", &self.zone)
            .and_then(|()| limits::check_length("its rule", &self.posix, 1..=MAX_NAME_BYTES))
            .map_err(|invalid| invalid.to_string())?;
        (TimeZone::posix(&self.posix).map(drop))
            .map_err(|why| format!("{:?} is no POSIX rule of a time zone: {why}", self.posix))
    }

    /// When `date` is scheduled to end. [`Time::MAX`] stands for never, as for the last dates there are.
    pub fn end_of(&self, date: Date) -> Time {
        let end = self.instant(date).map(Timestamp::as_millisecond);
        end.map_or(Time::MAX, |millis| {
            Time::from_millis(millis.try_into().unwrap_or(0))
        })
    }

    fn instant(&self, date: Date) -> Option<Timestamp> {
        let (zone, start) = (
            TimeZone::posix(&self.posix).ok()?,
            date.civil().at(0, 0, 0, 0),
        );
        let reading = start.checked_add(SignedDuration::from_mins(self.minute.into()));
        let instants = zone.to_ambiguous_timestamp(reading.ok()?);
        let earlier = instants.earlier().ok()?;
        match instants.offset() {
            // The clock skips that reading, and first reads more as it does so.
            AmbiguousOffset::Gap { .. } => Some(zone.following(earlier).next()?.timestamp()),
            _ => Some(earlier),
        }
    }

    /// The first date that is scheduled to end after `time`.
    pub fn date_at(&self, time: Time) -> Date {
        // No zone is two days behind UTC.
        let mut date = Date((time.millis() / DAY_MILLIS).saturating_sub(3) as u32);
        while has_come(self.end_of(date), time) && date < Date::LAST {
            date = date.next();
        }
        date
    }
}

/// As `18:00 Europe/Berlin`.
impl fmt::Display for DayRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (hour, minute) = (self.minute / 60, self.minute % 60);
        write!(f, "{hour:02}:{minute:02} {}", self.zone)
    }
}

pub(crate) fn has_come(end: Time, now: Time) -> bool {
    end <= now && end < Time::MAX
}
