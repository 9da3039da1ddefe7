//! The files of ISO 20022: the agents, a message to pay, and a statement.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use kedge_client::wire::files;
use kedge_client::{Movement, Statement};
use kedge_gateway::{Agents, Route, new_header};
use kedge_iso20022::cash::{Account, Balance, Entry};
use kedge_iso20022::{Body, Item, MAX_MESSAGE_BYTES, Transfer, Uetr, Writer};
use kedge_trust::Time;
use serde::Deserialize;
use tempfile::NamedTempFile;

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
pub fn orders(path: &Path, agents: &Agents) -> anyhow::Result<Vec<Numbered<Order>>> {
    let unusable = || format!("cannot use {}", path.display());
    let message = kedge_iso20022::read(&folder::read_at_most(path, MAX_MESSAGE_BYTES)?);
    let transfers = match message.body.with_context(unusable)? {
        Body::Transfers(all) => all,
        Body::Announcements(_, why) => return Err(why).with_context(unusable),
        _ => bail!("{}: only a pacs.008, pacs.009 or pacs.004 pays", unusable()),
    };
    let order = |(line, Item { names, content, .. }): (usize, Item<Transfer>)| {
        let payment = content.and_then(|it| agents.payment(&names, &it));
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
            (account.entry(&mut out, &entry(movement))).with_context(unwritable)?;
        }
        (draft.write_all(out.take().as_bytes())).with_context(unwritable)?;
    }
    account.end_statement(&mut out);
    (draft.write_all(out.take().as_bytes())).with_context(unwritable)?;
    files::publish(draft, path).with_context(unwritable)?;
    Ok(count)
}

fn entry(movement: &Movement) -> Entry<'_> {
    let id = movement.returns.or(movement.id);
    Entry {
        seqno: movement.seqno.0,
        time: movement.time.map(|it| it.to_string()),
        minor_units: movement.amount,
        is_pending: false,
        is_return: movement.returns.is_some(),
        uetr: id.and_then(|it| Uetr::new(it.as_str())),
        counterparty: &movement.counterparty,
        reference: &movement.reference,
    }
}
