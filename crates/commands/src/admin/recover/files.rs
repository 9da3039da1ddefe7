//! Brings the operator's files up to date with a recovery: lost replicas go, and the spares that took
//! their seats become replicas.

use std::path::Path;

use anyhow::Context;
use kedge_books::Member;
use kedge_node::config::OperatorConfig;
use kedge_recovery::Outcome;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table};

use crate::admin::folder::{self, Folder};
use crate::admin::init;
use crate::cluster::Listing;

/// `config` is `operator.toml`.
pub fn update(config: &Path, outcome: &Outcome) -> anyhow::Result<()> {
    let mut operator = OperatorConfig::load(config)?;
    let is_lost = |replica: &mut Member| outcome.lost.contains(&replica.name);
    let lost = Vec::from_iter(operator.replicas.extract_if(.., is_lost));
    let seated = (operator.spares).extract_if(.., |spare| outcome.onto.contains(spare));
    let seated = Vec::from_iter(seated);
    if lost.is_empty() && seated.is_empty() {
        return Ok(());
    }
    operator.replicas.extend(seated.iter().cloned());
    (operator.sites).retain(|name, _| !outcome.lost.contains(name));
    let description = operator.description.clone();
    init::write_operator_config(config, operator)?;

    let folder = Folder::new(&config.with_file_name("."))?;
    if Listing::path(&folder).exists() {
        // It goes on listing a lost node, whose process and folder may still be there.
        Listing::read(&folder)?.write(&folder)?;
    }
    let description = description.unwrap_or_else(|| folder.path().join("cluster.toml"));
    match description.exists() {
        true => update_description(&description, &lost, &seated),
        false => Ok(()),
    }
}

/// The operator wrote this file, so all else in it stays as it is, comments included.
fn update_description(path: &Path, lost: &[Member], seated: &[Member]) -> anyhow::Result<()> {
    let parse = || anyhow::Ok(String::from_utf8(folder::read(path)?)?.parse::<DocumentMut>()?);
    let mut document = parse().with_context(|| format!("cannot update {}", path.display()))?;
    let is_among = |table: &Table, nodes: &[Member]| {
        let has = |key, value: &str| table.get(key).and_then(Item::as_str) == Some(value);
        (nodes.iter()).any(|node| has("name", &node.name) && has("url", &node.url))
    };
    let mut take = |key| {
        let tables = document
            .remove(key)
            .and_then(|item| item.into_array_of_tables().ok());
        tables.unwrap_or_default()
    };
    let (mut replicas, mut spares): (ArrayOfTables, _) = (take("replicas"), take("spares"));
    replicas.retain(|table| !is_among(table, lost));
    replicas.extend(
        spares
            .iter()
            .filter(|table| is_among(table, seated))
            .cloned(),
    );
    spares.retain(|table| !is_among(table, seated));
    for (key, tables) in [("replicas", replicas), ("spares", spares)] {
        document.insert(key, Item::ArrayOfTables(tables));
    }
    folder::replace(path, document.to_string())
}
