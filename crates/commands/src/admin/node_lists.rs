//! Keeps the operator's lists of nodes true as nodes are seated, made spares, removed or lost:
//! `operator.toml`, the `cluster.toml` that it names, and a local cluster's `cluster.json`.

use std::path::Path;

use anyhow::Context;
use kedge_books::Member;
use kedge_node::config::OperatorConfig;
use kedge_recovery::Outcome;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table, value};

use super::folder::{self, Folder};
use super::init;
use crate::cluster::Listing;

/// One of the lists in `operator.toml`.
#[derive(Clone, Copy, PartialEq)]
pub enum List {
    Replicas,
    Spares,
    Removed,
}

/// The lost replicas go, and the spares that took their seats become replicas.
pub fn after_recovery(config: &Path, outcome: &Outcome) -> anyhow::Result<()> {
    let lost = (outcome.lost.iter()).map(|name| (name.as_str(), List::Removed));
    let seated = (outcome.onto.iter()).map(|node| (node.name.as_str(), List::Replicas));
    refile(config, lost.chain(seated))
}

/// Moves each named node to its list. `config` is the absolute path of `operator.toml`.
pub fn refile<'a>(
    config: &Path,
    moves: impl IntoIterator<Item = (&'a str, List)>,
) -> anyhow::Result<()> {
    let before = OperatorConfig::load(config)?;
    let (mut operator, mut moved) = (before.clone(), Vec::new());
    for (name, to) in moves {
        let mut known = before.may_vote().chain(&before.removed);
        let Some(node) = known.find(|node| node.name == name) else {
            continue;
        };
        for (list, nodes) in [
            (List::Replicas, &mut operator.replicas),
            (List::Spares, &mut operator.spares),
            (List::Removed, &mut operator.removed),
        ] {
            match list == to {
                true if nodes.contains(node) => {}
                true => nodes.push(node.clone()),
                false => nodes.retain(|other| other != node),
            }
        }
        moved.push((node, to));
    }
    let folder = Folder::new(&config.with_file_name("."))?;
    if operator != before {
        init::write_operator_config(config, operator)?;
        if Listing::path(&folder).exists() {
            // It goes on listing a removed node, whose process and folder may still be there.
            Listing::read(&folder)?.write(&folder)?;
        }
    }
    let default = folder.path().join("cluster.toml");
    let description = before.description.as_ref().unwrap_or(&default);
    if !description.exists() {
        return Ok(());
    }
    let updated = update_description(description, &before, &moved);
    updated.with_context(|| format!("cannot update {}", description.display()))
}

/// The operator wrote this file, so all else in it stays as it is, comments included.
fn update_description(
    path: &Path,
    operator: &OperatorConfig,
    moved: &[(&Member, List)],
) -> anyhow::Result<()> {
    let mut document = String::from_utf8(folder::read(path)?)?.parse::<DocumentMut>()?;
    let mut lists = [(List::Replicas, "replicas"), (List::Spares, "spares")].map(|(list, key)| {
        let tables = (document.get(key).cloned()).and_then(|item| item.into_array_of_tables().ok());
        (list, key, Vec::from_iter(tables.unwrap_or_default()), false)
    });
    for &(node, to) in moved {
        let mut taken = None;
        for (_, _, tables, is_changed) in lists.iter_mut().filter(|(list, ..)| *list != to) {
            if let Some(at) = tables.iter().position(|table| describes(table, node)) {
                (taken, *is_changed) = (Some(tables.remove(at)), true);
            }
        }
        if let Some((_, _, tables, is_changed)) = lists.iter_mut().find(|(list, ..)| *list == to)
            && !tables.iter().any(|table| describes(table, node))
        {
            tables.push(taken.unwrap_or_else(|| new_table(node, operator)));
            *is_changed = true;
        }
    }
    let mut is_stale = false;
    for (_, key, tables, _) in lists.into_iter().filter(|(.., is_changed)| *is_changed) {
        document.insert(key, Item::ArrayOfTables(ArrayOfTables::from_iter(tables)));
        is_stale = true;
    }
    match is_stale {
        true => folder::replace(path, document.to_string()),
        false => Ok(()),
    }
}

fn describes(table: &Table, node: &Member) -> bool {
    table.get("name").and_then(Item::as_str) == Some(&node.name)
}

/// For a node that was prepared from another file, or is taken back.
fn new_table(node: &Member, operator: &OperatorConfig) -> Table {
    let site = operator.sites.get(&node.name).map(|site| ("site", site));
    let settings = [("name", &node.name), ("url", &node.url)].into_iter();
    (settings.chain(site).map(|(key, text)| (key, value(text)))).collect()
}
