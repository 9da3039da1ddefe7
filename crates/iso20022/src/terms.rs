//! The elements, beside its agents and its amount, that say whether, when and on which accounts a
//! transfer settles. `docs/bank/iso20022.md` lists them, and those that are left to the payee's bank.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Utc};

use crate::element::Element;
use crate::read::agent_at;
use crate::{Agent, Fault};

/// By these the agents settle between themselves, and the ledger is where they do.
const DIRECT_METHODS: [&str; 3] = ["CLRG", "INDA", "INGA"];
const COVERING_AGENTS: [&str; 3] = ["InstgRmbrsmntAgt", "InstdRmbrsmntAgt", "ThrdRmbrsmntAgt"];
const EXPIRIES: [&str; 2] = ["XpryDtTm", "AddtlDtTm/XpryDtTm"];
const LAST_TIMES: [&str; 3] = ["SttlmTmReq/RjctTm", "SttlmTmReq/TillTm", "SttlmTmReq/CLSTm"];
/// Those who may be the payer or the payee, and have an account beside them.
const ACCOUNT_OWNERS: [&str; 5] = ["Dbtr", "DbtrAgt", "IntrmyAgt1", "CdtrAgt", "Cdtr"];
const EARLIEST_ZONE: TimeDelta = TimeDelta::hours(14);
const LATEST_ZONE: TimeDelta = TimeDelta::hours(-12);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// `CreDtTm`, if it can be read.
    pub created: Option<DateTime<Utc>>,
    /// `IntrBkSttlmDt`.
    pub day: Option<NaiveDate>,
    /// It must not settle before this.
    pub first: Option<Given<DateTime<Utc>>>,
    /// Nor after this.
    pub last: Option<Given<DateTime<Utc>>>,
    /// `SttlmAcct`.
    pub settles_on: Option<Given<String>>,
    pub parties: Vec<Party>,
}

/// An agent in the transfer's chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Party {
    pub role: &'static str,
    pub agent: Agent,
    /// It may be one outside the ledger.
    pub account: Option<Given<String>>,
}

/// A value, and the element to name if it stands in the way.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Given<T> {
    pub value: T,
    pub element: String,
}

/// Refuses a message whose money moves by some other way than between its agents.
pub(crate) fn check_is_direct(parent: Element, path: &str) -> Result<(), Fault> {
    let Some(settlement) = parent.find(path)? else {
        return Ok(());
    };
    let refuse = |it: Element, says: &str| {
        let problem = format_args!("{says}, so this only announces a payment; send its cover");
        Err(it.fault("AG03", problem))
    };
    if let Some(method) = settlement.find("SttlmMtd")? {
        match &*method.token()? {
            "COVE" => return refuse(method, "is COVE"),
            code if DIRECT_METHODS.contains(&code) => {}
            _ => return Err(method.fault("AG03", "must be CLRG, INDA or INGA")),
        }
    }
    for name in COVERING_AGENTS {
        if let Some(agent) = settlement.find(name)? {
            return refuse(agent, "is given");
        }
    }
    Ok(())
}

/// Refuses a message that its business header marks as sent only for information.
pub(crate) fn check_is_no_copy(document: Element) -> Result<(), Fault> {
    let around = document.0.ancestors().skip(1).flat_map(|it| it.children());
    let beside = around.filter(|it| !document.0.ancestors().any(|own| own == *it));
    for mark in beside.flat_map(|it| it.descendants()).map(Element) {
        if mark.name() == "CpyDplct" && mark.token()? != "DUPL" {
            return Err(mark.fault("AG03", "says that this is only a copy, for information"));
        }
    }
    Ok(())
}

impl Terms {
    /// Those that the header sets for all of its transfers.
    pub(crate) fn of_header(header: Element) -> Result<Self, Fault> {
        if let Some(whole) = header.find("GrpRtr")?
            && !matches!(&*whole.token()?, "false" | "0")
        {
            return Err(whole.fault("AG03", "must be false; return each payment by its UETR"));
        }
        let account = header.find("SttlmInf/SttlmAcct")?;
        let mut terms = Self {
            created: created(header),
            settles_on: account.map(account_id).transpose()?,
            ..Self::default()
        };
        terms.add_expiries(header)?;
        Ok(terms)
    }

    /// With those of one transfer, whose `IntrBkSttlmDt` is `day`.
    pub(crate) fn with(mut self, item: Element, day: Option<NaiveDate>) -> Result<Self, Fault> {
        if let Some(lock) = item.find("PmtSgntr/ILPV4")? {
            return Err(lock.fault("AG03", "sets a condition that the ledger cannot check"));
        }
        self.day = day;
        let on_its_day = |time: Element| {
            let no_day = || time.fault("CH21", "needs an IntrBkSttlmDt, to say on which day");
            moment(time, Some(day.ok_or_else(no_day)?))
        };
        if let Some(time) = item.find("SttlmTmReq/FrTm")? {
            self.first = Some(on_its_day(time)?.latest());
        }
        for path in LAST_TIMES {
            if let Some(time) = item.find(path)? {
                self.add_deadline(on_its_day(time)?);
            }
        }
        self.add_expiries(item)?;
        for role in ACCOUNT_OWNERS {
            if let Some(Ok(agent)) = agent_at(item, role) {
                let account = item.find(&format!("{role}Acct"))?;
                let account = account.map(account_id).transpose()?;
                self.parties.push(Party {
                    role,
                    agent,
                    account,
                });
            }
        }
        Ok(self)
    }

    /// Whether its date has yet to begin in every time zone.
    pub fn is_dated_after(&self, now: DateTime<Utc>) -> bool {
        self.day > Some((now + EARLIEST_ZONE).date_naive())
    }

    fn add_expiries(&mut self, parent: Element) -> Result<(), Fault> {
        for path in EXPIRIES {
            if let Some(expiry) = parent.find(path)? {
                self.add_deadline(moment(expiry, None)?);
            }
        }
        Ok(())
    }

    fn add_deadline(&mut self, deadline: Moment) {
        let both = self.last.take().into_iter().chain([deadline.earliest()]);
        self.last = both.min();
    }
}

/// It is empty if the account is given in another way, as by a proxy.
fn account_id(account: Element) -> Result<Given<String>, Fault> {
    let id = account.find("Id/IBAN")?.or(account.find("Id/Othr/Id")?);
    Ok(Given {
        value: id.map(Element::token).transpose()?.unwrap_or_default(),
        element: account.path(),
    })
}

/// ISO allows a local time with no offset. A limit is then kept in every zone that it could be in.
struct Moment {
    local: NaiveDateTime,
    offset: Option<TimeDelta>,
    element: String,
}

impl Moment {
    fn earliest(self) -> Given<DateTime<Utc>> {
        self.or_in(EARLIEST_ZONE)
    }

    fn latest(self) -> Given<DateTime<Utc>> {
        self.or_in(LATEST_ZONE)
    }

    fn or_in(self, zone: TimeDelta) -> Given<DateTime<Utc>> {
        Given {
            value: self.local.and_utc() - self.offset.unwrap_or(zone),
            element: match self.offset {
                Some(_) => self.element,
                None => format!("{}, with no offset from UTC,", self.element),
            },
        }
    }
}

pub(crate) fn created(header: Element) -> Option<DateTime<Utc>> {
    let given = header.need("CreDtTm").and_then(|it| moment(it, None));
    Some(given.ok()?.earliest().value)
}

/// One spelling for each ISODateTime.
pub(crate) fn instant(element: Element) -> Option<String> {
    let Moment { local, offset, .. } = moment(element, None).ok()?;
    Some(offset.map_or_else(|| local.to_string(), |it| format!("{}Z", local - it)))
}

/// An ISOTime on `day`, or else an ISODateTime.
fn moment(element: Element, day: Option<NaiveDate>) -> Result<Moment, Fault> {
    let token = element.token()?;
    let read = || {
        let (day, time) = match day {
            Some(day) => (day, &*token),
            None => NaiveDate::parse_and_remainder(&token, "%Y-%m-%dT").ok()?,
        };
        // XML Schema lets a day end at 24:00:00.
        let (days, time) = match time.strip_prefix("24:00:00") {
            Some(rest) => (1, format!("00:00:00{rest}")),
            None => (0, time.into()),
        };
        let (time, zone) = NaiveTime::parse_and_remainder(&time, "%H:%M:%S%.f").ok()?;
        let offset = match zone {
            "" => None,
            "Z" => Some(0),
            _ if zone.len() == 6 => Some(zone.parse::<FixedOffset>().ok()?.local_minus_utc()),
            _ => return None,
        };
        is_of_four_digits(day).then(|| Moment {
            local: day.and_time(time) + TimeDelta::days(days),
            offset: offset.map(|it| TimeDelta::seconds(it.into())),
            element: element.path(),
        })
    };
    let example = day.map_or("2027-01-31T17:00:00+01:00", |_| "17:00:00+01:00");
    read().ok_or_else(|| element.fault("DT01", format_args!("is not a time such as {example}")))
}

/// Sums with such a day cannot overflow.
pub(crate) fn is_of_four_digits(day: NaiveDate) -> bool {
    (0..=9999).contains(&chrono::Datelike::year(&day))
}
