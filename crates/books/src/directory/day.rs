//! What the operators have said about the business day: its rule, and their word on one date.

use kedge_trust::Time;
use serde::{Deserialize, Serialize};

use super::Directory;
use crate::calendar::{DAY_MILLIS, Date, DayRule};

/// The order of its fields is part of the ledger's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Schedule {
    rule: DayRule,
    /// The last date that was put off, and until when.
    postponed: Option<(Date, Time)>,
    /// The last date that was to close at once.
    closed: Option<Date>,
}

impl Directory {
    pub fn day_rule(&self) -> &DayRule {
        &self.schedule.rule
    }

    /// When `date` ends, if it is the business date. [`Time::UNSET`] stands for at once.
    pub(crate) fn end_of(&self, date: Date) -> Time {
        let scheduled = self.schedule.rule.end_of(date);
        match self.schedule.postponed {
            _ if self.schedule.closed == Some(date) => Time::UNSET,
            Some((postponed, until)) if postponed == date => until.max(scheduled),
            _ => scheduled,
        }
    }

    pub(super) fn set_day_rule(&mut self, rule: &DayRule) -> Result<bool, String> {
        rule.check()?;
        Ok(std::mem::replace(&mut self.schedule.rule, rule.clone()) != *rule)
    }

    /// One operator may ask for this. So it never brings an end on, which would be for good, and a
    /// stolen key cannot keep one date open.
    pub(super) fn postpone_day(&mut self, date: Date, until: Time) -> Result<bool, String> {
        let end = self.end_of(date);
        let latest = Time::from_millis(self.schedule.rule.end_of(date).millis() + DAY_MILLIS);
        if until < end {
            return Err(format!(
                "{date} ends at {end}, which is after {until}. To end it sooner, use `kedge day close`"
            ));
        }
        if until > latest {
            return Err(format!(
                "a closing can be put off by a day at most: that of {date} until {latest}"
            ));
        }
        if until > end {
            self.schedule.postponed = Some((date, until));
        }
        Ok(until > end)
    }

    pub(super) fn close_day(&mut self, date: Date) -> Result<bool, String> {
        if date.next() == date {
            return Err(format!("no date follows {date}"));
        }
        let is_news = self.schedule.closed < Some(date);
        self.schedule.closed = self.schedule.closed.max(Some(date));
        Ok(is_news)
    }
}
