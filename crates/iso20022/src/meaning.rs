//! Whether a transfer is the one that has its key, by what the two mean.
//!
//! A transfer settles, and comes again from a program that writes `100.0` for `100.00`. If it is taken
//! for another, its bank pays twice. Next month's comes with the same `TxId`. If it is taken for the
//! first, nobody pays. So there is a third answer, for when the messages do not say.

use std::collections::BTreeMap;
use std::fmt::Write;

use chrono::NaiveDate;

use crate::amount::number;
use crate::element::Element;
use crate::read::{agent, day};
use crate::terms::{created, instant};
use crate::{Agent, Names, main_office};

/// A bank may set these anew when it sends a transfer again, or they may be all that tells two apart.
const CIRCUMSTANCES: [&str; 12] = [
    "IntrBkSttlmDt",
    "PmtTpInf",
    "OrgnlGrpInf",
    "InstrId",
    "ClrSysRef",
    "SttlmPrty",
    "SttlmTmIndctn",
    "SttlmTmReq",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "AddtlDtTm",
    "XpryDtTm",
];
/// Those that a message may give once for all of its transactions.
const SHARED: [&str; 3] = [CIRCUMSTANCES[0], CIRCUMSTANCES[1], CIRCUMSTANCES[2]];
const ENDS: [&str; 2] = ["InstgAgt", "InstdAgt"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Likeness {
    Same,
    Other,
    /// By that element it may be either.
    Unclear(String),
}

/// What a transaction says, without its spelling.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meaning {
    facts: BTreeMap<Mark, Fact>,
    agents: BTreeMap<Mark, Agent>,
    circumstances: BTreeMap<&'static str, Mark>,
    /// Of a return with no `RtrId`, which only its message tells from an equal part.
    message: Option<Mark>,
    /// The agent in its key, if it has no UETR.
    known_by: Option<Agent>,
}

/// All the values at one path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Fact {
    name: String,
    /// Each with its place among repeated elements.
    values: Vec<(Mark, String)>,
    /// It describes an agent, whose names decide who that is.
    is_detail: bool,
}

/// FNV-1a of some texts. A path as text could be far longer than its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Mark(u64);

impl Mark {
    const EMPTY: Self = Self(0xcbf2_9ce4_8422_2325);

    fn and(self, text: &str) -> Self {
        let add = |sum: u64, byte| (sum ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        Self(text.bytes().chain([0]).fold(self.0, add))
    }

    fn of_all(self, element: Element) -> Self {
        let own = self.and(element.name()).and(&value(element));
        element.children().fold(own, Self::of_all).and("")
    }
}

/// What a message's transactions have in common.
pub(crate) struct Shared {
    circumstances: BTreeMap<&'static str, Mark>,
    created: Option<NaiveDate>,
    message: Mark,
}

impl Shared {
    pub fn read(root: Element, header: Element, names: &Names) -> Self {
        let given = |name| {
            let parent = if name == "OrgnlGrpInf" { root } else { header };
            let found = parent.children().find(|it| it.name() == name)?;
            let is_sound = name != "IntrBkSttlmDt" || day(&found.token().ok()?).is_some();
            is_sound.then(|| (name, Mark::EMPTY.of_all(found)))
        };
        let created = created(header);
        let message = Mark::EMPTY.and(names.message.as_deref().unwrap_or_default());
        Self {
            circumstances: SHARED.into_iter().filter_map(given).collect(),
            created: created.map(|it| it.date_naive()),
            message: message.and(&created.unwrap_or_default().to_rfc3339()),
        }
    }
}

impl Meaning {
    /// `ends` are its payer and its payee, wherever the message names them.
    pub(crate) fn read(
        item: Element,
        names: &Names,
        shared: &Shared,
        ends: [Option<Agent>; 2],
        known_by: Option<Agent>,
    ) -> Self {
        let mut all = Self {
            circumstances: shared.circumstances.clone(),
            message: names.is_nameless_return().then_some(shared.message),
            known_by,
            ..Self::default()
        };
        let kind = names.kind.as_deref().unwrap_or_default();
        let top = [Mark::EMPTY; 2];
        all.note("Document", top, format!("{kind:.8}"), false);
        all.add_children(item, top, false);
        for (role, agent) in ENDS.into_iter().zip(ends) {
            all.add_agent(role, Mark::EMPTY.and(role), agent);
        }
        // A TxId is unique only for a time.
        if all.known_by.is_some() && !all.circumstances.contains_key("IntrBkSttlmDt") {
            let created = shared.created.unwrap_or_default().to_string();
            all.circumstances
                .insert("CreDtTm", Mark::EMPTY.and(&created));
        }
        all
    }

    fn add_children(&mut self, parent: Element, [path, place]: [Mark; 2], is_detail: bool) {
        let mut counts = BTreeMap::new();
        for child in parent.children() {
            let name = child.name();
            if let Some(known) = CIRCUMSTANCES.into_iter().find(|it| *it == name)
                && matches!(parent.name(), "CdtTrfTxInf" | "TxInf" | "PmtId")
            {
                self.circumstances.insert(known, Mark::EMPTY.of_all(child));
                continue;
            }
            let count = counts.entry(name).or_insert(0usize);
            *count += 1;
            let at @ [path, place] = [path.and(name), place.and(name).and(&count.to_string())];
            let is_end = ENDS.contains(&name) && parent.name().ends_with("TxInf");
            let mut is_detail = is_detail || is_end;
            if name == "FinInstnId"
                && !is_detail
                && let Ok(agent) = agent(parent)
            {
                self.add_agent(parent.name(), place, Some(agent));
                is_detail = true;
            }
            for (attribute, text) in child.attributes() {
                self.note(
                    name,
                    [path.and("@").and(attribute), place],
                    text.into(),
                    is_detail,
                );
            }
            let own = match name {
                "RmtInf" => forms(child),
                _ => value(child),
            };
            if !own.is_empty() || child.children().next().is_none() {
                self.note(name, at, own, is_detail);
            }
            self.add_children(child, at, is_detail);
        }
    }

    fn add_agent(&mut self, role: &str, place: Mark, agent: Option<Agent>) {
        let element = format!("{role:.35}");
        (self.agents).extend(agent.map(|it| (place, Agent { element, ..it })));
    }

    fn note(&mut self, name: &str, [path, place]: [Mark; 2], value: String, is_detail: bool) {
        let fact = self.facts.entry(path).or_insert_with(|| Fact {
            name: format!("{name:.35}"),
            values: Vec::new(),
            is_detail,
        });
        fact.values.push((place, value));
    }

    /// `are_one` says whether two agents with no kind of name in common are known to be the same.
    pub fn likeness(&self, first: &Self, are_one: impl Fn(&Agent, &Agent) -> bool) -> Likeness {
        let mut doubt = None;
        for both in pairs(&self.facts, &first.facts) {
            match both {
                Pair::Both(own, first) if own.values == first.values => {}
                Pair::Both(own, first) if !own.is_detail && own.words() != first.words() => {
                    return Likeness::Other;
                }
                Pair::One(only) if only.is_detail => {}
                Pair::Both(it, _) | Pair::One(it) => doubt = Some(&*it.name),
            }
        }
        for both in pairs(&self.agents, &first.agents) {
            match both {
                Pair::Both(own, first) => match (own.is(first), own.contradicts(first)) {
                    (false, true) => return Likeness::Other,
                    (true, false) => {}
                    (false, false) if are_one(own, first) => {}
                    _ => doubt = Some(&own.element),
                },
                Pair::One(only) => doubt = Some(&only.element),
            }
        }
        let differs = |name: &&str| self.circumstances.get(name) != first.circumstances.get(name);
        let doubt = doubt
            .or_else(|| CIRCUMSTANCES.into_iter().chain(["CreDtTm"]).find(differs))
            .or((self.message != first.message).then_some("RtrId"));
        doubt.map_or(Likeness::Same, |it| Likeness::Unclear(it.into()))
    }

    /// For a return of the whole amount, which has no equal part.
    #[must_use]
    pub fn in_the_message_of(&self, first: &Self) -> Self {
        Self {
            message: first.message,
            ..self.clone()
        }
    }

    /// Two transfers that are [`Likeness::Other`] never share this, and most spellings of one do. Ids
    /// in the ledger are derived from it, so it must never change.
    pub fn gist(&self) -> String {
        let mut text = String::new();
        for (path, fact) in self.facts.iter().filter(|it| !it.1.is_detail) {
            let _ = writeln!(text, "{:x} {}", path.0, fact.words().join(" "));
        }
        for (place, agent) in &self.agents {
            let _ = writeln!(text, "{:x} {}", place.0, agent.exact_names[0]);
        }
        text
    }

    /// The agent in its key, if that is no UETR.
    pub fn known_by(&self) -> Option<&Agent> {
        self.known_by.as_ref()
    }
}

impl Fact {
    /// What is left of it if case, spaces, order and the form of numbers mean nothing.
    fn words(&self) -> Vec<String> {
        let words = self.values.iter().flat_map(|it| it.1.split_whitespace());
        let plain = |it: &str| number(truth(it)).unwrap_or_else(|| it.to_lowercase());
        let mut words = Vec::from_iter(words.map(plain));
        words.sort_unstable();
        words
    }
}

enum Pair<'a, T> {
    Both(&'a T, &'a T),
    One(&'a T),
}

fn pairs<'a, T>(
    own: &'a BTreeMap<Mark, T>,
    other: &'a BTreeMap<Mark, T>,
) -> impl Iterator<Item = Pair<'a, T>> {
    let pair = |(at, it)| other.get(at).map_or(Pair::One(it), |to| Pair::Both(it, to));
    let rest = other.iter().filter(|(at, _)| !own.contains_key(at));
    (own.iter().map(pair)).chain(rest.map(|it| Pair::One(it.1)))
}

/// Its own text, in one spelling for the type that ISO's name for it stands for.
fn value(element: Element) -> String {
    let text = String::from_iter(element.texts());
    let (name, token) = (element.name(), text.trim_ascii());
    let ends = |all: &[&str]| all.iter().any(|it| name.ends_with(it));
    let typed = match name {
        _ if element.children().next().is_some() => Some(token.into()),
        "UETR" | "OrgnlUETR" => Some(token.to_ascii_lowercase()),
        "BICFI" | "AnyBIC" => Some(main_office(token).into()),
        _ if element.attribute("Ccy").is_some() || ends(&["Amt", "Rate"]) => number(token),
        _ if ends(&["Ind"]) => Some(truth(token).into()),
        _ if ends(&["Tm"]) => instant(element),
        _ if ends(&["Dt"]) => day(token).map(|it| it.to_string()),
        _ => None,
    };
    typed.unwrap_or(text)
}

/// Whether it is free text, structured, or both.
fn forms(remittance: Element) -> String {
    let has = |form: &&str| remittance.children().any(|it| it.name() == *form);
    Vec::from_iter(["Ustrd", "Strd"].into_iter().filter(has)).join(" ")
}

fn truth(text: &str) -> &str {
    match text {
        "true" => "1",
        "false" => "0",
        other => other,
    }
}
