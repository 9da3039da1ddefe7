//! Reads each kind of message. The elements that are used are alike in all versions with a UETR.
//!
//! What the transactions share is read once. It may be megabytes long, and they a thousand.

use std::sync::Arc;

use chrono::NaiveDate;

use crate::amount::decimal;
use crate::element::Element;
use crate::meaning::Shared;
use crate::message::main_office;
use crate::parse::TagLimits;
use crate::reports::Groups;
use crate::terms::{check_is_direct, check_is_no_copy, is_of_four_digits};
use crate::{
    Agent, Amount, Body, Described, Fault, Item, Key, Kind, MAX_PACKED_BYTES, MAX_SINGLE_BYTES,
    MAX_TRANSACTIONS, Meaning, Message, Names, Original, Query, Recall, Single, Terms, Transfer,
    Verdict, Writer, parse,
};

const TOTALS: [&str; 3] = ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];

/// Where a transaction names itself, and the transfer that it is or speaks of.
struct NamePaths {
    /// Its instruction's id, its end-to-end id and its own.
    ids: [&'static str; 3],
    uetr: &'static str,
    /// Without that, the transfer's `TxId`, and the first of these agents.
    transaction: &'static str,
    /// None is in the group's header, so that no repeat under another header has another key.
    agents: &'static [&'static str],
}

const OF_TRANSFER: NamePaths = NamePaths {
    ids: ["PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"],
    uetr: "PmtId/UETR",
    transaction: "PmtId/TxId",
    agents: &["DbtrAgt", "Dbtr", "InstgAgt"],
};
const OF_QUERY: NamePaths = NamePaths {
    ids: ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"],
    uetr: "OrgnlUETR",
    transaction: "OrgnlTxId",
    agents: &["OrgnlTxRef/DbtrAgt", "OrgnlTxRef/Dbtr/Agt", "InstgAgt"],
};
const OF_VERDICT: NamePaths = NamePaths {
    agents: &["OrgnlTxRef/DbtrAgt", "OrgnlTxRef/Dbtr/Agt", "InstdAgt"],
    ..OF_QUERY
};
const OF_RETURN: NamePaths = NamePaths {
    ids: ["OrgnlInstrId", "OrgnlEndToEndId", "RtrId"],
    ..OF_VERDICT
};

impl NamePaths {
    fn agent(&self, item: Element) -> Option<Agent> {
        (self.agents.iter()).find_map(|path| agent_at(item, path)?.ok())
    }

    fn key(&self, item: Element, last_resort: Option<&Agent>) -> Result<Key, Fault> {
        if let Some(uetr) = item.find(self.uetr)? {
            let key = Key::of_uetr(&uetr.token()?);
            return key.ok_or_else(|| uetr.malformed("is not a UUID of version 4"));
        }
        let lacking = |what: &str| {
            let problem = format!("is missing, so it needs {what}");
            Fault::new("CH21", format!("{}/{} {problem}", item.name(), self.uetr))
        };
        let id = item.id_at(self.transaction)?;
        let id = id.ok_or_else(|| lacking(self.transaction))?;
        let [.., own] = self.ids;
        item.find(own)?.ok_or_else(|| lacking(own))?;
        let agent = self
            .agent(item)
            .or(last_resort.cloned())
            .ok_or_else(|| lacking(self.agents[0]))?;
        Key::of_transaction(&agent.exact_names[0], &id).ok_or_else(|| {
            lacking("a TxId that is provided, and an agent with no _, of 60 bytes in all at most")
        })
    }
}

pub fn read(bytes: &[u8]) -> Message {
    let mut names = Names::default();
    let body = read_body(bytes, TagLimits::OF_MESSAGE, &mut names);
    Message { names, body }
}

/// The one transfer in what travels with a payment.
pub fn read_single(bytes: &[u8]) -> Option<Item<Transfer>> {
    let (Body::Transfers(all) | Body::Announcements(all, _)) = read_packed(bytes)? else {
        return None;
    };
    let [only] = <[_; 1]>::try_from(all).ok()?;
    Some(only)
}

/// The same for a recall or its answer.
pub fn read_recall(bytes: &[u8]) -> Option<Recall> {
    match read_packed(bytes)? {
        Body::Recall(recall) => Some(*recall),
        _ => None,
    }
}

fn read_packed(bytes: &[u8]) -> Option<Body> {
    let bytes = Some(bytes).filter(|it| it.len() <= MAX_PACKED_BYTES)?;
    let is_packed = bytes.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
    let unpacked = is_packed.then(|| zstd::bulk::decompress(bytes, MAX_SINGLE_BYTES));
    let unpacked = unpacked.transpose().ok()?;
    let bytes = unpacked.as_deref().unwrap_or(bytes);
    read_body(bytes, TagLimits::OF_SINGLE, &mut Names::default()).ok()
}

fn read_body(bytes: &[u8], limits: TagLimits, names: &mut Names) -> Result<Body, Fault> {
    let text = parse::decode(bytes)?;
    let tree = parse::tree(&text, limits)?;
    let (document, kind) = parse::document(&tree)?;
    names.kind = Some(format!("{kind:.35}"));
    let (root, item, body): (_, _, fn(&Group) -> _) = match kind.get(..13) {
        Some("pacs.008.001.") => ("FIToFICstmrCdtTrf", "CdtTrfTxInf", transfers),
        Some("pacs.009.001.") => ("FICdtTrf", "CdtTrfTxInf", transfers),
        Some("pacs.004.001.") => ("PmtRtr", "TxInf", transfers),
        Some("pacs.028.001.") => ("FIToFIPmtStsReq", "TxInf", queries),
        Some("pacs.002.001.") => ("FIToFIPmtStsRpt", "TxInfAndSts", verdicts),
        Some("camt.056.001.") => return recall(Element(document), kind, names, false),
        Some("camt.029.001.") => return recall(Element(document), kind, names, true),
        _ => {
            let known = "pacs.008, pacs.009, pacs.004, pacs.028, pacs.002, camt.056 or camt.029";
            return Err(Fault::new(
                "AG03",
                format!("Document is a {kind:.35}, and must be a {known}"),
            ));
        }
    };
    let root = Element(document).need(root)?;
    let header = root.need("GrpHdr")?;
    names.message = Some(header.need("MsgId")?.id()?);
    parse::check_names(document)?;
    let items = root.all(item).collect::<Result<Vec<_>, _>>()?;
    match items.len() {
        0 => Err(root.lacks(item)),
        1..=MAX_TRANSACTIONS => body(&Group {
            is_no_copy: check_is_no_copy(Element(document)),
            names,
            kind,
            root,
            header,
            items,
            payer: None,
        }),
        _ => Err(items[0].fault("AM18", format_args!("occurs over {MAX_TRANSACTIONS} times"))),
    }
}

struct Group<'a> {
    is_no_copy: Result<(), Fault>,
    names: &'a Names,
    kind: &'a str,
    root: Element<'a>,
    header: Element<'a>,
    items: Vec<Element<'a>>,
    /// The agent for a key, where a transaction names none.
    payer: Option<Agent>,
}

fn transfers(group: &Group) -> Result<Body, Fault> {
    let (header, is_return) = (group.header, group.names.is_return());
    let (paths, amount) = match is_return {
        true => (OF_RETURN, "RtrdIntrBkSttlmAmt"),
        false => (OF_TRANSFER, "IntrBkSttlmAmt"),
    };
    // A return's `OrgnlTxRef` has the agents as the original had them.
    let (payers, payees): (&[_], &[_]) = match is_return {
        true => (
            &["RtrChain/DbtrAgt", "OrgnlTxRef/CdtrAgt"],
            &[
                "RtrChain/IntrmyAgt1",
                "RtrChain/CdtrAgt",
                "OrgnlTxRef/DbtrAgt",
            ],
        ),
        false => (&["DbtrAgt", "Dbtr"], &["IntrmyAgt1", "CdtrAgt", "Cdtr"]),
    };
    group.check_totals(amount)?;
    let (head, tail) = (group.head_of_singles(), group.tail_of_singles());
    let (payer, payee) = (
        group.agent("InstgAgt", payers),
        group.agent("InstdAgt", payees),
    );
    let day_of_all = day_of(header);
    let (terms_of_all, original) = (Terms::of_header(header), group.original());
    let terms = |item: &Element, day, agents: [&Agent; 2]| {
        if is_return {
            check_can_be_returned(original(*item)?.kind())?;
        } else {
            check_chain(item, agents)?;
        }
        terms_of_all.clone()?.with(*item, day)
    };
    let transfer = |item: Element, names: &Names, key| {
        let day = day_of(item)?.or(day_of_all.clone()?);
        let amount = Amount::read(item.need(amount)?)?;
        let (payer, payee) = (payer(&item)?, payee(&item)?);
        Ok(Transfer {
            key,
            amount,
            terms: terms(&item, day.transpose()?, [&payer, &payee]),
            payer,
            payee,
            original: is_return.then(|| Original::read(item, names)).flatten(),
            single: single(&head, item, &tail)?,
        })
    };
    let mut all = group.each(paths, |_| Ok(group.names.clone()), transfer);
    let shared = Shared::read(group.root, header, group.names);
    for (read, item) in all.iter_mut().zip(&group.items) {
        let ends = [payer(item).ok(), payee(item).ok()];
        let key = read.names.key.as_ref();
        let key = key.filter(|it| it.uetr().is_none() && !is_return);
        let known_by = key.and_then(|_| OF_TRANSFER.agent(*item));
        read.meaning = Meaning::read(*item, &read.names, &shared, ends, known_by);
    }
    Ok(
        match group
            .is_no_copy
            .clone()
            .and(check_is_direct(header, "SttlmInf"))
        {
            Ok(()) => Body::Transfers(all),
            Err(why) => Body::Announcements(all, why),
        },
    )
}

/// The return of a direct debit, or of a return, moves money the other way.
fn check_can_be_returned(original: Kind) -> Result<(), Fault> {
    let is_sound =
        original.may_tell_of_a_transfer() || matches!(original, Kind::Recall | Kind::Unknown);
    require_kind(is_sound, "no transfer that can be returned")
}

/// The debtor's agent pays only if nobody stands between, and then pays the very next agent.
fn check_chain(item: &Element, [payer, payee]: [&Agent; 2]) -> Result<(), Fault> {
    let is_guessed = |agent: &Agent, roles: &[&str]| {
        (agent.element.rsplit('/').next()).is_some_and(|it| roles.contains(&it))
    };
    for between in item.children() {
        let lacking = match between.name() {
            name if name.starts_with("PrvsInstgAgt") && !is_guessed(payer, &["InstgAgt"]) => {
                "InstgAgt"
            }
            "IntrmyAgt2" | "IntrmyAgt3" if is_guessed(payee, &["CdtrAgt", "Cdtr"]) => "InstdAgt",
            _ => continue,
        };
        return Err(between.fault("CH21", format_args!("is given, so {lacking} must be too")));
    }
    Ok(())
}

fn require_kind(is_sound: bool, what: &str) -> Result<(), Fault> {
    let text = || format!("OrgnlMsgNmId names {what}, such as a pacs.008");
    (is_sound.then_some(())).ok_or_else(|| Fault::new("AG03", text()))
}

fn queries(group: &Group) -> Result<Body, Fault> {
    let query = |item: Element, original: &Names, key| {
        // The UETR of a recall is that of its transfer, which has settled although the recall has not.
        let is_payment = original.is_return() || original.kind().may_be_a_transfer();
        require_kind(is_payment, "no transfer or return")?;
        let about = Described::read(item, original)?;
        Ok(Query { key, about })
    };
    Ok(Body::Queries(group.each(OF_QUERY, group.original(), query)))
}

fn verdicts(group: &Group) -> Result<Body, Fault> {
    let groups = Groups::read(group.root);
    let payer = group.agent("InstdAgt", &["OrgnlTxRef/DbtrAgt"]);
    let verdict = |item: Element, original: &Names, key| {
        // To accept a request to cancel a transfer must not settle that transfer.
        let may_be_held = original.kind().may_tell_of_a_transfer();
        require_kind(may_be_held, "no transfer that can be held")?;
        group.is_no_copy.clone()?;
        let (accepts, objection) = groups.verdict(item, original)?;
        Ok(Verdict {
            key,
            objection,
            payer: payer(&item)?,
            accepts,
            about: Described::read(item, original)?,
        })
    };
    Ok(Body::Verdicts(group.each(
        OF_VERDICT,
        group.original(),
        verdict,
    )))
}

/// It goes whole to one bank, so it may speak of only one transfer.
fn recall(
    document: Element,
    kind: &str,
    names: &mut Names,
    is_answer: bool,
) -> Result<Body, Fault> {
    let (root, details, item, paths) = match is_answer {
        true => ("RsltnOfInvstgtn", "CxlDtls", "TxInfAndSts", OF_VERDICT),
        false => ("FIToFIPmtCxlReq", "Undrlyg", "TxInf", OF_QUERY),
    };
    let root = document.need(root)?;
    let header = root.need("Assgnmt")?;
    names.message = Some(header.need("Id")?.id()?);
    parse::check_names(document.0)?;
    check_is_no_copy(document)?;
    let only = |parent: Element<'_>, name| match parent.all(name).nth(1) {
        Some(second) => {
            Err(second?.fault("AM18", "occurs twice; send a message for each transfer"))
        }
        None => Ok(()),
    };
    only(root, details)?;
    let details = root.need(details)?;
    only(details, item)?;
    let item = details.need(item)?;
    let [assigner, assignee] = ["Assgnr/Agt", "Assgne/Agt"].map(|it| agent_at(header, it)?.ok());
    let group = Group {
        is_no_copy: Ok(()),
        names,
        kind,
        root: details,
        header,
        items: vec![item],
        payer: if is_answer { &assignee } else { &assigner }.clone(),
    };
    let read = |item: Element, original: &Names, key| {
        let names_the_recall = is_answer && original.kind() == Kind::Recall;
        require_kind(
            original.kind().may_be_a_transfer() || names_the_recall,
            "no transfer",
        )?;
        Ok((key, Described::read(item, original)?))
    };
    let found = group.each(paths, group.original(), read).remove(0);
    let (key, about) = found.content?;
    let (mut head, mut tail) = (Writer::default(), Writer::default());
    head.open_document(kind);
    tail.close("Document");
    Ok(Body::Recall(Box::new(Recall {
        is_answer,
        key,
        original: found.names,
        about,
        assigner,
        assignee,
        debtors_agent: agent_at(item, "OrgnlTxRef/DbtrAgt").and_then(Result::ok),
        single: single(&head.take().into(), root, &tail.take().into())?,
    })))
}

impl<'a> Group<'a> {
    fn each<T>(
        &self,
        paths: NamePaths,
        message_of: impl Fn(Element<'a>) -> Result<Names, Fault>,
        content: impl Fn(Element<'a>, &Names, Key) -> Result<T, Fault>,
    ) -> Vec<Item<T>> {
        let read = |&item: &Element<'a>| {
            let (message, key) = (message_of(item), paths.key(item, self.payer.as_ref()));
            let ids = paths.ids.map(|path| item.id_at(path));
            let mut faults = ids.iter().filter_map(|it| it.as_ref().err());
            let fault = faults.next().or(message.as_ref().err()).cloned();
            let [instruction, end_to_end, transaction] = ids.map(Result::unwrap_or_default);
            let names = Names {
                instruction,
                end_to_end,
                transaction,
                key: key.clone().ok(),
                ..message.unwrap_or_default()
            };
            Item {
                spelling: (fault.is_none() && key.is_ok()).then(|| spelling(item)),
                meaning: Meaning::default(),
                content: fault
                    .map_or(key, Err)
                    .and_then(|it| content(item, &names, it)),
                names,
            }
        };
        self.items.iter().map(read).collect()
    }

    /// Finds the message that a transaction speaks of.
    fn original(&self) -> impl Fn(Element) -> Result<Names, Fault> {
        let names = |original: Element| {
            Ok(Names {
                message: original.id_at("OrgnlMsgId")?,
                kind: original.id_at("OrgnlMsgNmId")?,
                ..Names::default()
            })
        };
        let mut groups = (self.root.children()).filter(|it| it.name().starts_with("OrgnlGrpInf"));
        let of_all = groups.next().map_or_else(|| Ok(Names::default()), names);
        let of_all = of_all.and_then(|first| {
            let groups = Vec::from_iter(groups);
            let is_one = |it: &Element| names(*it).is_ok_and(|it| it.message == first.message);
            let message = (first.message.clone()).filter(|_| groups.iter().all(is_one));
            match groups
                .into_iter()
                .find(|it| !names(*it).is_ok_and(|it| it.kind() == first.kind()))
            {
                Some(other) => Err(other.fault(
                    "CH21",
                    "names several kinds of message, so each transaction needs its own OrgnlGrpInf",
                )),
                None => Ok(Names { message, ..first }),
            }
        });
        move |item| (item.find("OrgnlGrpInf")?).map_or_else(|| of_all.clone(), names)
    }

    /// Finds a transaction's agent in that role, or else the header's, or else the first of `others`.
    ///
    /// It takes a reference: rustc 1.95 can let a closure overwrite an argument that the next call
    /// is given too.
    fn agent(&self, role: &str, others: &[&str]) -> impl Fn(&Element) -> Result<Agent, Fault> {
        let of_all = agent_at(self.header, role);
        move |&item| {
            let found = agent_at(item, role).or_else(|| of_all.clone());
            let found = found.or_else(|| others.iter().find_map(|path| agent_at(item, path)));
            found.unwrap_or_else(|| Err(item.lacks(role)))
        }
    }

    fn check_totals(&self, amount: &str) -> Result<(), Fault> {
        let (stated, count) = (self.header.need("NbOfTxs")?, self.items.len());
        if stated.token()?.parse() != Ok(count) {
            return Err(stated.fault("AM18", format_args!("must be {count}")));
        }
        for name in TOTALS {
            if let Some(total) = self.header.find(name)? {
                let mut sum = 0u128;
                for item in &self.items {
                    sum = sum.saturating_add(decimal(item.need(amount)?)?);
                }
                if decimal(total)? != sum {
                    return Err(total.fault("AM10", format_args!("is not the sum of {amount}")));
                }
            }
        }
        Ok(())
    }

    /// Each payee sees only its own transaction, so it is not shown the totals of several.
    fn head_of_singles(&self) -> Arc<str> {
        let mut out = Writer::default();
        out.open_document(self.kind);
        out.open(self.root.name(), []);
        out.within("GrpHdr", |out| {
            for part in self.header.children() {
                match part.name() {
                    "NbOfTxs" => out.text("NbOfTxs", "1"),
                    name if TOTALS.contains(&name) && self.items.len() > 1 => {}
                    _ => part.copy(out),
                }
            }
        });
        self.copy_shared("OrgnlGrpInf", &mut out);
        out.take().into()
    }

    fn tail_of_singles(&self) -> Arc<str> {
        let mut out = Writer::default();
        self.copy_shared("SplmtryData", &mut out);
        out.close(self.root.name());
        out.close("Document");
        out.take().into()
    }

    fn copy_shared(&self, name: &str, out: &mut Writer) {
        let shared = self.root.children().filter(|it| it.name() == name);
        shared.for_each(|it| it.copy(out));
    }
}

fn single(head: &Arc<str>, item: Element, tail: &Arc<str>) -> Result<Single, Fault> {
    let (head, own, tail) = (head.clone(), spelling(item), tail.clone());
    // The header is counted later, since a repeat may come under a longer one.
    if own.len() + tail.len() > MAX_SINGLE_BYTES {
        return Err(item.malformed(format_args!("with GrpHdr is over {MAX_SINGLE_BYTES} bytes")));
    }
    Ok(Single { head, own, tail })
}

fn spelling(element: Element) -> String {
    let mut out = Writer::default();
    element.copy(&mut out);
    out.take()
}

/// The outer fault is in finding it, and the inner one in reading it.
fn day_of(parent: Element) -> Result<Option<Result<NaiveDate, Fault>>, Fault> {
    Ok(parent.find("IntrBkSttlmDt")?.map(date))
}

pub(crate) fn agent_at(parent: Element, path: &str) -> Option<Result<Agent, Fault>> {
    let found = parent.find(path).transpose();
    found.map(|it| it.and_then(agent))
}

fn date(element: Element) -> Result<NaiveDate, Fault> {
    day(&element.token()?).ok_or_else(|| element.fault("DT01", "is not a date such as 2027-01-31"))
}

pub(crate) fn day(text: &str) -> Option<NaiveDate> {
    let (date, zone) = NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok()?;
    let is_zone = zone.is_empty() || zone.starts_with(['Z', '+', '-']);
    (is_of_four_digits(date) && is_zone).then_some(date)
}

pub(crate) fn agent(element: Element) -> Result<Agent, Fault> {
    let id = element.need("FinInstnId")?;
    let member = id.id_at("ClrSysMmbId/MmbId")?;
    let system = id.id_at("ClrSysMmbId/ClrSysId/Cd")?;
    let within = |system: Option<String>| Some(format!("{}:{}", system?, member.as_ref()?));
    let in_system = within(system);
    let exact = (in_system.clone())
        .or(within(id.id_at("ClrSysMmbId/ClrSysId/Prtry")?))
        .or(member.clone());
    let (bic, lei) = (id.id_at("BICFI")?, id.id_at("LEI")?);
    let office = bic.as_deref().map(main_office);
    let entity = (lei.as_deref()).filter(|_| office.is_none_or(|it| it.len() <= 8));
    let by_kind = [office, exact.as_deref(), entity].map(|it| it.map(String::from));
    let exact_names = by_kind.iter().flatten().cloned().collect();
    let names = Vec::from_iter([bic, in_system, member, lei].into_iter().flatten());
    if names.is_empty() {
        return Err(element.fault("RC01", "has no BICFI, ClrSysMmbId or LEI"));
    }
    let element = element.path();
    Ok(Agent {
        element,
        names,
        exact_names,
        by_kind,
    })
}
