//! The files of ISO 20022: the agents, a message to pay, and a statement.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use kedge_books::Date;
use kedge_client::wire::files;
use kedge_client::{Movement, Statement};
use kedge_gateway::{Agents, Route, is_dated_ahead, known_as, new_header, open_day};
use kedge_iso20022::cash::{Account, Balance, Entry, Page};
use kedge_iso20022::{Body, Item, MAX_MESSAGE_BYTES, Transfer, Writer};
use kedge_trust::{Hash, Time};
use serde::Deserialize;
use tempfile::NamedTempFile;

use super::connection::Connection;
use super::pay::hold_millis;
use super::rows::{self, Cell, Numbered, Order, Row};
use crate::admin::folder;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Agent {
    agent: String,
    bank: String,
    account: String,
    currency: String,
    #[serde(default)]
    hold: String,
}

impl Row for Agent {
    const COLUMNS: &[(&str, Cell)] = &[
        ("agent", Cell::Text),
        ("bank", Cell::Text),
        ("account", Cell::Text),
        ("currency", Cell::Text),
        ("hold", Cell::Text),
    ];
    const NEVER_CUT: &[&str] = &["agent", "bank", "account", "hold"];
    const FEWEST_CELLS: usize = 4;
}

pub fn agents(path: &Path) -> anyhow::Result<Agents> {
    let mut agents = Agents::default();
    for Numbered { line, row } in rows::read_numbered::<Agent>(path)? {
        let unusable = |why: &str| anyhow!("cannot use {}: line {line}: {why}", path.display());
        let hold = (!row.hold.is_empty()).then(|| hold_millis(&row.hold));
        let route = Route {
            bank: row.bank,
            account: row.account,
            currency: row.currency,
            hold_millis: hold.transpose().map_err(unusable)?,
        };
        (agents.add(&row.agent, route)).map_err(|why| unusable(&why))?;
    }
    Ok(agents)
}

/// The payments that a gateway would make of the message, numbered by their places in it.
pub async fn orders(
    path: &Path,
    agents: &Agents,
    connection: &Connection,
) -> anyhow::Result<Vec<Numbered<Order>>> {
    let unusable = || format!("cannot use {}", path.display());
    let message = kedge_iso20022::read(&folder::read_at_most(path, MAX_MESSAGE_BYTES)?);
    let transfers = match message.body.with_context(unusable)? {
        Body::Transfers(all) => all,
        Body::Announcements(_, why) => return Err(why).with_context(unusable),
        _ => bail!("{}: only a pacs.008, pacs.009 or pacs.004 pays", unusable()),
    };
    let open_day = match transfers.iter().any(is_dated_ahead) {
        true => open_day(&connection.client()?.trusting_no_mirror()).await?,
        false => None,
    };
    let order = |(line, Item { names, content, .. }): (usize, Item<Transfer>)| {
        let payment = content.and_then(|it| agents.payment(&names, &it, open_day));
        let mut payment = payment.with_context(|| format!("{}: transaction {line}", unusable()))?;
        let id = payment.id.take().map(Into::into);
        let row = Order { id, payment };
        Ok(Numbered { line, row })
    };
    (1..).zip(transfers).map(order).collect()
}

/// Saves it as camt.053 if it adds up, and counts its movements.
pub async fn save_statement(
    mut statement: Statement,
    (since, until): (Option<Time>, Time),
    path: &Path,
) -> anyhow::Result<usize> {
    let unwritable = || format!("cannot write {}", path.display());
    let path = &folder::destination(path)?;
    let draft = NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")));
    let mut draft = draft.with_context(unwritable)?;
    let (closing, header) = (statement.closing.clone(), new_header());
    let account = Account {
        id: &closing.id,
        currency: &closing.currency,
    };
    let first = Balance {
        minor_units: statement.opening_balance,
        time: &since.unwrap_or(Time::from_millis(0)).to_string(),
    };
    let last = Balance {
        minor_units: closing.balance,
        time: &until.to_string(),
    };
    let (mut out, mut count) = (Writer::file(), 0);
    (account.begin_statement(&mut out, &header, first, last)).with_context(unwritable)?;
    while let Some(movements) = statement.next().await? {
        count += movements.len();
        for movement in &movements {
            (account.entry(&mut out, &entry(movement, None))).with_context(unwritable)?;
        }
        (draft.write_all(out.take().as_bytes())).with_context(unwritable)?;
    }
    account.end_statement(&mut out);
    (draft.write_all(out.take().as_bytes())).with_context(unwritable)?;
    files::publish(draft, path).with_context(unwritable)?;
    Ok(count)
}

/// Saves a business date as a camt.053 for each page, and gives their files and the count of movements.
/// No page has its name until all of them have added up.
pub async fn save_pages(
    mut statement: Statement,
    date: Date,
    size: NonZeroUsize,
    path: &Path,
) -> anyhow::Result<(Vec<PathBuf>, usize)> {
    let (closing, date) = (statement.closing.clone(), date.to_string());
    let account = Account {
        id: &closing.id,
        currency: &closing.currency,
    };
    // A date that closes again after a loss is another statement.
    let own =
        Hash::sha256(format!("{} {} {}", closing.as_of, closing.balance, closing.id).as_bytes());
    let id = format!("{date}-{}", hex::encode(&own.0[..12]));
    let (mut drafts, mut waiting) = (Vec::new(), Vec::new());
    let (mut balance, mut count, mut is_whole) = (statement.opening_balance, 0, false);
    while !is_whole || !waiting.is_empty() {
        while !is_whole && waiting.len() <= size.get() {
            match statement.next().await? {
                Some(more) => waiting.extend(more),
                None => is_whole = true,
            }
        }
        let movements = Vec::from_iter(waiting.drain(..size.get().min(waiting.len())));
        let page = Page {
            statement: &id,
            date: &date,
            number: drafts.len() + 1,
            is_last: waiting.is_empty(),
            balances: [balance, movements.last().map_or(balance, |it| it.balance)],
        };
        (balance, count) = (page.balances[1], count + movements.len());
        let name = name_of_page(path, page.number);
        let target = folder::destination(&name)?;
        let write = || -> anyhow::Result<_> {
            let mut out = Writer::file();
            account.begin_page(&mut out, &new_header(), &page)?;
            for movement in &movements {
                account.entry(&mut out, &entry(movement, Some(&date)))?;
            }
            account.end_statement(&mut out);
            let mut draft = NamedTempFile::new_in(target.parent().unwrap_or(Path::new(".")))?;
            draft.write_all(out.as_str().as_bytes())?;
            // Closed, since there may be more pages than descriptors.
            Ok(draft.into_temp_path())
        };
        let draft = write().with_context(|| format!("cannot write {}", name.display()))?;
        drafts.push((name, draft, target));
    }
    let mut names = Vec::new();
    for (name, draft, target) in drafts {
        let reopened = File::open(&draft).map(|file| NamedTempFile::from_parts(file, draft));
        (reopened.and_then(|draft| files::publish(draft, &target)))
            .with_context(|| format!("cannot write {}", name.display()))?;
        names.push(name);
    }
    Ok((names, count))
}

fn name_of_page(path: &Path, number: usize) -> PathBuf {
    let mut name = path.file_stem().unwrap_or_default().to_owned();
    name.push(format!("-{number:05}"));
    if let Some(extension) = path.extension() {
        name.push(".");
        name.push(extension);
    }
    path.with_file_name(name)
}

fn entry<'a>(movement: &'a Movement, date: Option<&'a str>) -> Entry<'a> {
    let (is_return, key) = known_as(movement.id, movement.returns);
    Entry {
        seqno: movement.seqno.0,
        time: movement.time.map(|it| it.to_string()),
        date,
        minor_units: movement.amount,
        is_pending: false,
        is_return,
        key,
        counterparty: &movement.counterparty,
        reference: &movement.reference,
    }
}
