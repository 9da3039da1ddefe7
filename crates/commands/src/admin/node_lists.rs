//! Keeps the operator's lists of nodes true as nodes are seated, moved, removed or lost:
//! `operator.toml`, the `cluster.toml` that it names, and a local cluster's `cluster.json`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use kedge_books::Member;
use kedge_node::config::{ClusterConfig, Machine, NodeRole, OperatorConfig};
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
    Keepers,
    Mirrors,
    Removed,
}

impl From<NodeRole> for List {
    fn from(role: NodeRole) -> Self {
        match role {
            NodeRole::Replica => Self::Replicas,
            NodeRole::Spare => Self::Spares,
            NodeRole::Keeper => Self::Keepers,
            NodeRole::Mirror => Self::Mirrors,
        }
    }
}

/// The lost nodes go, the spares that took their seats become replicas, and all get the ledger's sites.
///
/// The operator deletes a stolen replica's table, and recovers before he applies the file. If the table
/// were written again, `kedge apply` would keep that replica. So only what the recovery did is described.
pub fn after_recovery(config: &Path, outcome: &Outcome) -> anyhow::Result<()> {
    let _turn = folder::take_turn(config, folder::TURN_TIME)?;
    let before = OperatorConfig::load(config)?;
    let has_joined = |name: &str| outcome.joined.iter().any(|it| it == name);
    let lost = (outcome.lost.iter()).map(|name| (name.as_str(), List::Removed));
    let seated = (outcome.onto.iter())
        .filter(|node| {
            has_joined(&node.name) || before.replicas.iter().all(|it| it.key != node.key)
        })
        .map(|node| (node.name.as_str(), List::Replicas));
    let keepers = (outcome.new_keepers.iter()).map(|node| (node.name.as_str(), List::Keepers));
    let has_joined =
        |name: &str| has_joined(name) || outcome.new_keepers.iter().any(|it| it.name == name);
    let moves = Vec::from_iter(lost.chain(seated).chain(keepers));
    // `operator.toml` comes last, since it tells a rerun what is left to do.
    describe(config, &moves, has_joined).and(file(config, &moves))?;
    let filed = before.sites;
    let moved = Vec::from_iter((outcome.sites.iter()).filter(|it| filed.get(it.0) != Some(it.1)));
    match moved.is_empty() {
        true => Ok(()),
        false => set_sites(config, &moved),
    }
}

/// Moves each named node to its list. `config` is the absolute path of `operator.toml`.
pub fn refile<'a>(
    config: &Path,
    moves: impl IntoIterator<Item = (&'a str, List)>,
) -> anyhow::Result<()> {
    let moves = Vec::from_iter(moves);
    file(config, &moves)?;
    describe(config, &moves, |_| true)
}

/// Those of `moves` whose nodes the file knows.
fn known<'a>(operator: &'a OperatorConfig, moves: &[(&str, List)]) -> Vec<(&'a Member, List)> {
    let named = |name| (operator.nodes().chain(&operator.removed)).find(|node| node.name == name);
    Vec::from_iter(
        moves
            .iter()
            .filter_map(|&(name, to)| Some((named(name)?, to))),
    )
}

/// Makes `moves` in `operator.toml`.
fn file(config: &Path, moves: &[(&str, List)]) -> anyhow::Result<()> {
    let before = OperatorConfig::load(config)?;
    let mut operator = before.clone();
    for (node, to) in known(&before, moves) {
        for (list, nodes) in [
            (List::Replicas, &mut operator.replicas),
            (List::Spares, &mut operator.spares),
            (List::Keepers, &mut operator.keepers),
            (List::Mirrors, &mut operator.mirrors),
            (List::Removed, &mut operator.removed),
        ] {
            match list == to {
                true if nodes.contains(node) => {}
                true => nodes.push(node.clone()),
                false => nodes.retain(|other| other != node),
            }
        }
    }
    let folder = Folder::new(&config.with_file_name("."))?;
    if operator != before {
        init::write_operator_config(config, operator)?;
        if Listing::path(&folder).exists() {
            // It goes on listing a removed node, whose process and folder may still be there.
            Listing::read(&folder)?.write(&folder)?;
        }
    }
    Ok(())
}

/// Makes `moves` in `cluster.toml`. A node that has no table gets one if it `is_new`.
fn describe(
    config: &Path,
    moves: &[(&str, List)],
    is_new: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    let operator = OperatorConfig::load(config)?;
    let folder = Folder::new(&config.with_file_name("."))?;
    edit_description(&folder, &operator, |document| {
        move_tables(document, &operator, &known(&operator, moves), is_new)
    })
}

/// Makes `operator.toml` agree with `cluster`, which the service now matches. The nodes that it has
/// `removed` are filed as such.
pub fn adopt(config: &Path, cluster: &ClusterConfig, removed: &[String]) -> anyhow::Result<()> {
    let before = OperatorConfig::load(config)?;
    let mut operator = before.clone();
    operator.archive = cluster.archive.clone().or(operator.archive);
    let OperatorConfig {
        replicas,
        spares,
        keepers,
        mirrors,
        removed: gone,
        sites,
        ..
    } = &mut operator;
    let machines = BTreeMap::from_iter(cluster.machines().map(|(_, it)| (&it.name, it)));
    for node in [replicas, spares, keepers, mirrors, gone]
        .into_iter()
        .flatten()
    {
        if let Some(machine) = machines.get(&node.name) {
            node.url.clone_from(&machine.url);
            sites.extend(machine.site.clone().map(|site| (node.name.clone(), site)));
        }
    }
    if operator != before {
        init::write_operator_config(config, operator)?;
    }
    let listed = cluster
        .machines()
        .map(|(role, it)| (it.name.as_str(), role.into()));
    let gone = removed.iter().map(|name| (name.as_str(), List::Removed));
    file(config, &Vec::from_iter(listed.chain(gone)))
}

/// Notes each named node's site. A recovery's plan takes sites from `operator.toml`, and would
/// otherwise put a node that has moved back where it was prepared.
pub fn set_sites(config: &Path, sites: &[(&String, &String)]) -> anyhow::Result<()> {
    let mut operator = OperatorConfig::load(config)?;
    (operator.sites).extend(
        sites
            .iter()
            .map(|&(name, site)| (name.clone(), site.clone())),
    );
    init::write_operator_config(config, operator.clone())?;
    let folder = Folder::new(&config.with_file_name("."))?;
    edit_description(&folder, &operator, |document| {
        let mut is_changed = false;
        for key in ["replicas", "spares", "keepers", "mirrors"] {
            let mut tables = tables_of(document, key);
            let mut has_moved = false;
            for &(name, site) in sites {
                if let Some(table) = tables.iter_mut().find(|table| describes(table, name)) {
                    (table["site"], has_moved) = (value(site), true);
                }
            }
            if has_moved {
                put_tables(document, key, tables);
                is_changed = true;
            }
        }
        is_changed
    })
}

/// Saves `cluster.toml` if `edit` says that it changed it. The operator wrote this file, so all else
/// in it stays as it is, comments included.
pub(super) fn edit_description(
    folder: &Folder,
    operator: &OperatorConfig,
    edit: impl FnOnce(&mut DocumentMut) -> bool,
) -> anyhow::Result<()> {
    let Some(path) = find_description(folder, operator) else {
        return Ok(());
    };
    let update = || {
        let mut document = String::from_utf8(folder::read(&path)?)?.parse::<DocumentMut>()?;
        match edit(&mut document) {
            true => folder::replace(&path, document.to_string()),
            false => Ok(()),
        }
    };
    update().with_context(|| format!("cannot update {}", path.display()))
}

/// Release 0.2.0 and local clusters name none. Theirs is in the folder or, as in the runbook, beside it.
pub fn find_description(folder: &Folder, operator: &OperatorConfig) -> Option<PathBuf> {
    if let Some(named) = &operator.description {
        return named.exists().then(|| named.clone());
    }
    let is_ours = |path: &PathBuf| {
        let is_known = |one: &Machine| {
            (operator.nodes()).any(|node| (&node.name, &node.url) == (&one.name, &one.url))
        };
        ClusterConfig::load(path).is_ok_and(|cluster| cluster.replicas.iter().any(is_known))
    };
    ["cluster.toml", "../cluster.toml"]
        .into_iter()
        .map(|name| folder.path().join(name))
        .find(is_ours)
}

/// The service's archive. A folder of release 0.4.0 has it only in its description.
pub fn find_archive(folder: &Folder, operator: &OperatorConfig) -> Option<String> {
    let described = || {
        ClusterConfig::load(&find_description(folder, operator)?)
            .ok()?
            .archive
    };
    described().or(operator.archive.clone())
}

fn move_tables(
    document: &mut DocumentMut,
    operator: &OperatorConfig,
    moved: &[(&Member, List)],
    is_new: impl Fn(&str) -> bool,
) -> bool {
    let mut lists = [
        (List::Replicas, "replicas"),
        (List::Spares, "spares"),
        (List::Keepers, "keepers"),
        (List::Mirrors, "mirrors"),
    ]
    .map(|(list, key)| (list, key, tables_of(document, key), false));
    for &(node, to) in moved {
        let mut taken = None;
        for (_, _, tables, is_changed) in lists.iter_mut().filter(|(list, ..)| *list != to) {
            if let Some(at) = tables.iter().position(|table| describes(table, &node.name)) {
                (taken, *is_changed) = (Some(tables.remove(at)), true);
            }
        }
        if let Some((_, _, tables, is_changed)) = lists.iter_mut().find(|(list, ..)| *list == to)
            && !tables.iter().any(|table| describes(table, &node.name))
            && (taken.is_some() || is_new(&node.name))
        {
            tables.push(taken.unwrap_or_else(|| new_table(node, operator)));
            *is_changed = true;
        }
    }
    let is_changed = lists.iter().any(|(.., is_changed)| *is_changed);
    for (_, key, tables, _) in lists.into_iter().filter(|(.., is_changed)| *is_changed) {
        put_tables(document, key, tables);
    }
    is_changed
}

pub(super) fn tables_of(document: &DocumentMut, key: &str) -> Vec<Table> {
    let tables = (document.get(key).cloned()).and_then(|item| item.into_array_of_tables().ok());
    Vec::from_iter(tables.unwrap_or_default())
}

pub(super) fn put_tables(document: &mut DocumentMut, key: &str, tables: Vec<Table>) {
    document.insert(key, Item::ArrayOfTables(ArrayOfTables::from_iter(tables)));
}

fn describes(table: &Table, name: &str) -> bool {
    table.get("name").and_then(Item::as_str) == Some(name)
}

/// For a node that was prepared from another file, or is taken back.
fn new_table(node: &Member, operator: &OperatorConfig) -> Table {
    let site = operator.sites.get(&node.name).map(|site| ("site", site));
    let settings = [("name", &node.name), ("url", &node.url)].into_iter();
    (settings.chain(site).map(|(key, text)| (key, value(text)))).collect()
}
