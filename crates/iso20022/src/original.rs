//! Whether a question or a report speaks of the payment that has its UETR.
//!
//! A recall, an announcement and a rejected duplicate each share a UETR with a payment. What is said
//! of one of them must neither settle that payment, nor be answered with its status.

use chrono::NaiveDate;

use crate::element::Element;
use crate::read::{agent_at, day};
use crate::status::UNKNOWN;
use crate::terms::check_is_direct;
use crate::{Agent, Amount, Fault, Names, Party};

/// What a message's name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Unnamed,
    /// Nothing that ISO or SWIFT would call a message.
    Unknown,
    /// pacs.008.
    CustomerTransfer,
    /// pacs.009.
    BankTransfer,
    /// pacs.004.
    Return,
    /// pacs.028.
    Query,
    /// camt.054.
    Notification,
    /// camt.056.
    Recall,
    Other,
}

impl Kind {
    /// Banks write these names in many ways, such as `PACS.004`, `pacs004` or a whole namespace.
    pub(crate) fn of(name: &str) -> Self {
        let name = name.trim().to_ascii_lowercase();
        match &*name {
            "" | "notprovided" | "nonref" => return Self::Unnamed,
            "fitoficstmrcdttrf" => return Self::CustomerTransfer,
            "ficdttrf" => return Self::BankTransfer,
            _ => {}
        }
        let name = name.replace("fin", "mt");
        let mut words = name
            .split(|it: char| !it.is_ascii_alphanumeric())
            .peekable();
        while let Some(word) = words.next() {
            let (area, rest) = word.split_at(word.find(char::is_numeric).unwrap_or(word.len()));
            let rest = Some(rest).filter(|it| !it.is_empty());
            let number = rest.or(words.peek().copied()).and_then(|it| it.get(..3));
            let Some(number) = number.and_then(|it| it.parse::<u16>().ok()) else {
                continue;
            };
            return match (&area[area.len().saturating_sub(4)..], number) {
                ("pacs", 8) | ("mt", 102 | 103) => Self::CustomerTransfer,
                ("pacs", 9) | ("mt", 200..=203 | 205) => Self::BankTransfer,
                ("pacs", 4) => Self::Return,
                ("pacs", 28) => Self::Query,
                ("camt", 54) => Self::Notification,
                ("camt", 56) | ("mt", 192 | 292) => Self::Recall,
                (area, _) if area.len() == 4 || area == "mt" => Self::Other,
                _ => continue,
            };
        }
        Self::Unknown
    }

    pub fn may_be_a_transfer(self) -> bool {
        matches!(
            self,
            Self::Unnamed | Self::CustomerTransfer | Self::BankTransfer
        )
    }

    /// Whether a payee may know a transfer by it.
    pub(crate) fn may_tell_of_a_transfer(self) -> bool {
        self.may_be_a_transfer() || matches!(self, Self::Query | Self::Notification)
    }
}

const AMOUNTS: [&str; 2] = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];
const DAYS: [&str; 2] = ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"];

/// What a later message says of a transfer, beside its ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Described {
    amounts: Vec<(&'static str, Amount)>,
    days: Vec<(&'static str, NaiveDate)>,
    agents: Vec<(&'static str, Agent)>,
}

/// A payment in the ledger, as its message names it.
pub struct Paid {
    pub names: Names,
    pub amount: Option<Amount>,
    pub day: Option<NaiveDate>,
    pub parties: Vec<Party>,
}

/// What a return says of the payment that it returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Original {
    names: Names,
    /// `None` if an amount in it can be no payment's.
    about: Option<Described>,
}

impl Original {
    /// `None` if it gives nothing that could be wrong.
    pub(crate) fn read(item: Element, own: &Names) -> Option<Self> {
        let names = Names {
            instruction: own.instruction.clone(),
            end_to_end: own.end_to_end.clone(),
            transaction: item.id_at("OrgnlTxId").unwrap_or_default(),
            ..Names::default()
        };
        let about = Described::in_item(item).ok();
        let is_silent = ids(&names).iter().all(|it| it.1.is_none())
            && about.as_ref().is_some_and(|it| it.amounts.is_empty());
        (!is_silent).then_some(Self { names, about })
    }

    /// The element by which it contradicts `paid`.
    pub fn contradiction(&self, paid: &Paid) -> Option<&'static str> {
        (self.about.as_ref()).map_or(Some(AMOUNTS[0]), |it| it.contradiction(&self.names, paid))
    }
}

impl Described {
    pub(crate) fn read(item: Element, original: &Names) -> Result<Self, Fault> {
        check_is_direct(item, "OrgnlTxRef/SttlmInf")?;
        // That of a return may describe the payment that it returns.
        match original.is_return() {
            true => Ok(Self::default()),
            false => Self::in_item(item),
        }
    }

    fn in_item(item: Element) -> Result<Self, Fault> {
        let mut amounts = Vec::new();
        for path in AMOUNTS {
            amounts.extend((item.find(path)?.map(Amount::read).transpose()?).map(|it| (path, it)));
        }
        let day = |path| Some((path, day(&item.find(path).ok()??.token().ok()?)?));
        let agent = |role| Some((role, agent_at(item, &format!("OrgnlTxRef/{role}"))?.ok()?));
        Ok(Self {
            amounts,
            days: DAYS.into_iter().filter_map(day).collect(),
            agents: ["DbtrAgt", "CdtrAgt"]
                .into_iter()
                .filter_map(agent)
                .collect(),
        })
    }

    /// The element by which this and `names` contradict `paid`.
    pub fn contradiction(&self, names: &Names, paid: &Paid) -> Option<&'static str> {
        fn differ<T: PartialEq>(said: Option<T>, paid: Option<T>) -> bool {
            said.zip(paid).is_some_and(|(said, paid)| said != paid)
        }
        let kind = |of: &Names| {
            use Kind::{BankTransfer, CustomerTransfer, Return};
            Some(of.kind()).filter(|it| matches!(it, CustomerTransfer | BankTransfer | Return))
        };
        let amounts = (self.amounts.iter()).map(|it| (it.0, differ(Some(it.1), paid.amount)));
        let others = [("OrgnlMsgNmId", differ(kind(names), kind(&paid.names)))];
        let others = others.into_iter().chain(amounts);
        let ids = ids(names).into_iter().zip(ids(&paid.names));
        let ids = ids.map(|((element, said), (_, paid))| (element, differ(said, paid)));
        Some(ids.chain(others).find(|it| it.1)?.0)
    }

    /// The same, or else one that `paid` does not bear out. A payer knows its own message, so in its
    /// question that may stand for another.
    pub fn doubt(&self, names: &Names, paid: &Paid) -> Option<&'static str> {
        let known = ids(&paid.names).map(|it| it.1);
        let is_stray = |it: &(_, Option<&str>)| it.1.is_some() && !known.contains(&it.1);
        let id = ids(names).into_iter().find(is_stray);
        let agent = self.agents.iter().find(|(role, said)| {
            (paid.parties.iter()).any(|it| it.role == *role && !it.agent.is(said))
        });
        let day = (self.days.iter()).find(|it| paid.day.is_some_and(|day| day != it.1));
        let is_equal_part = names.is_nameless_return() && names.message != paid.names.message;
        (self.contradiction(names, paid))
            .or(day.map(|it| it.0))
            .or(is_equal_part.then_some("OrgnlMsgId"))
            .or(id.filter(|_| !names.is_return()).map(|it| it.0))
            .or(agent.map(|it| it.0))
    }
}

fn ids(names: &Names) -> [(&'static str, Option<&str>); 3] {
    let all = [
        ("OrgnlInstrId", &names.instruction),
        ("OrgnlEndToEndId", &names.end_to_end),
        ("OrgnlTxId", &names.transaction),
    ];
    all.map(|(element, id)| {
        (
            element,
            id.as_deref().map(str::trim).filter(|it| *it != UNKNOWN),
        )
    })
}
