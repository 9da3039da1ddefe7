//! Keeps the settings in `cluster.toml` true as commands change them, or the next `kedge apply`
//! would change them back.

use std::path::Path;

use kedge_books::Change;
use kedge_node::config::{OperatorConfig, RecoverAfter, TimeOfDay, Unsigned};
use kedge_wire::Listing;
use toml_edit::{DocumentMut, Item, Table, Value, value};

use super::folder::Folder;
use super::node_lists::{edit_description, put_tables, set_sites, tables_of};

/// Writes down the settings among `changes`. `config` is the absolute path of `operator.toml`.
///
/// A file that lists caps, or those who need not sign, lists them all. So those come from the ledger
/// as it is `now`.
pub fn note(config: &Path, changes: &[Change], now: Option<&Listing>) -> anyhow::Result<()> {
    let sites = Vec::from_iter(changes.iter().filter_map(|change| match change {
        Change::Site { name, site } => Some((name, site)),
        _ => None,
    }));
    if !sites.is_empty() {
        set_sites(config, &sites)?;
    }
    let folder = Folder::new(&config.with_file_name("."))?;
    edit_description(&folder, &OperatorConfig::load(config)?, |document| {
        let before = document.to_string();
        let has_a_cap = changes
            .iter()
            .any(|it| matches!(it, Change::CreditCap { .. }));
        let caps = now.filter(|_| has_a_cap && !document.contains_key("credit_caps"));
        let unlisted = Vec::from_iter(caps.iter().flat_map(|it| &it.credit_caps).map(|it| {
            Change::CreditCap {
                bank: it.bank.clone(),
                currency: it.currency.clone(),
                amount: Some(it.amount),
            }
        }));
        if let Some(now) = now.and_then(|it| it.signatures.as_ref())
            && changes.iter().any(is_about_signing)
        {
            set(document, "unsigned", Value::from_iter(Unsigned::of(now).0));
        }
        unlisted
            .iter()
            .chain(changes)
            .for_each(|change| follow(document, change));
        document.to_string() != before
    })
}

/// Whether [`note`] needs the ledger's listing for it.
pub fn is_one_of_a_list(change: &Change) -> bool {
    matches!(change, Change::CreditCap { .. }) || is_about_signing(change)
}

fn is_about_signing(change: &Change) -> bool {
    matches!(
        change,
        Change::RequireSignatures(_) | Change::AllowUnsigned { .. }
    )
}

fn follow(document: &mut DocumentMut, change: &Change) {
    match change {
        Change::BanksFollow(which) => set(document, "banks_follow", which.to_string()),
        Change::RecoverAfter(millis) => {
            set(
                document,
                "recover_after",
                RecoverAfter(millis.map(u32::from)).to_string(),
            );
        }
        Change::DayEnds(rule) => {
            set(document, "day_ends", TimeOfDay(rule.minute).to_string());
            set(document, "time_zone", &rule.zone);
        }
        Change::OperatorsNeeded(needed) => {
            let needed = i64::from(*needed);
            set(document, "operators_needed", needed);
            if (document.get("operators").and_then(Item::as_integer)).is_some_and(|it| it < needed)
            {
                set(document, "operators", needed);
            }
        }
        Change::CreditCap {
            bank,
            currency,
            amount,
        } => {
            let names = [
                ("bank", bank.as_deref()),
                ("currency", Some(currency.as_str())),
            ];
            let is_it = |table: &Table| {
                names
                    .iter()
                    .all(|(key, text)| table.get(key).and_then(Item::as_str) == *text)
            };
            let mut tables = tables_of(document, "credit_caps");
            let place = tables.iter().position(is_it).unwrap_or_else(|| {
                let named = names
                    .iter()
                    .filter_map(|&(key, text)| Some((key, value(text?))));
                tables.push(named.collect());
                tables.len() - 1
            });
            match amount {
                Some(amount) => set(&mut tables[place], "amount", amount.cast_signed()),
                None => drop(tables.remove(place)),
            }
            put_tables(document, "credit_caps", tables);
        }
        _ => {}
    }
}

/// A comment beside the old value stays.
fn set(table: &mut Table, key: &str, new: impl Into<Value>) {
    let mut new = new.into();
    if let Some(old) = table.get(key).and_then(Item::as_value) {
        new.decor_mut().clone_from(old.decor());
    }
    table[key] = Item::Value(new);
}
