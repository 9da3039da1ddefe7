//! `kedge init`: from a [`ClusterConfig`] to keys, a folder for each node, and the genesis record.
//!
//! No key is ever overwritten, so a mistaken second run harms nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use kedge_books::{Change, Member, Signer};
use kedge_node::config::{ClusterConfig, Machine, NodeConfig, NodeRole, OperatorConfig};
use kedge_node::host::KeyFolder;
use kedge_node::replica;
use kedge_store::LocalDisk;
use kedge_trust::{Anchor, Code, Epoch, Fingerprint, LedgerId, ServiceKey};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;

use super::folder::{self, Folder};
use super::{keeper_hosts, node_lists};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's description: its replicas, mirrors, banks and archive
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The operator's folder
    #[arg(long, visible_alias = "out")]
    dir: PathBuf,
    /// Keep the service that DIR already holds, and prepare only the nodes that are new in FILE
    #[arg(long)]
    add: bool,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let (cluster, folder) = (ClusterConfig::load(&self.config)?, Folder::new(&self.dir)?);
        let _turn;
        let (nodes, next) = if self.add {
            _turn = folder::take_turn(&folder.config(), folder::TURN_TIME)?;
            let next = "Then admit them with `kedge apply`.";
            (add_nodes(&folder, &cluster)?, next)
        } else {
            let nodes = prepare(&folder, &cluster)?;
            _turn = folder::take_turn(&folder.config(), folder::TURN_TIME)?;
            found(&folder, &cluster)?;
            (
                nodes,
                "Give each bank service.pem, every node's URL and its two files from banks/, and delete its key there.",
            )
        };
        let mut operator = OperatorConfig::load(&folder.config())?;
        // A file that only adds a few nodes does not take the place of the service's description.
        let lists = |known: &Member| cluster.machines().any(|(_, one)| one.name == known.name);
        let is_new = |known: &Member| nodes.contains(known);
        if !self.add || operator.nodes().any(|known| lists(known) && !is_new(known)) {
            let path = fs::canonicalize(&self.config).ok();
            operator.description = path.filter(|path| path.is_file() && path.to_str().is_some());
            operator.archive = cluster.archive.clone().or(operator.archive);
        }
        write_operator_config(&folder.config(), operator)?;
        let fingerprint = folder::anchor_in(&folder.identity())?.fingerprint();
        let mut text = format!("The service's identity is {fingerprint}.\n");
        for node in &nodes {
            text += &format!(
                "{}  is for {}\n",
                folder.node(&node.name).path().display(),
                node.url
            );
        }
        text +=
            "Move each folder to its machine, and run `kedge node --config FOLDER/node.toml`.\n";
        text += &keeper_hosts::advice(&cluster, &nodes);
        if !self.add && cluster.operators() > 1 {
            text += "Give each operator their key from operators/, and delete it there: whoever \
                     has that folder can approve alone.\n";
        }
        out.print(
            &json!({"dir": folder.path().to_string_lossy(), "fingerprint": fingerprint, "nodes": nodes}),
            text + next,
        )
    }
}

/// Makes everything but the ledger and its identity. Gives the nodes.
pub fn prepare(folder: &Folder, cluster: &ClusterConfig) -> anyhow::Result<Vec<Member>> {
    (cluster.check_whole()).map_err(|problem| Refusal::new(Code::BadSettings, problem))?;
    let mut capped = (cluster.credit_caps.iter().flatten()).filter_map(|cap| cap.bank.as_ref());
    if let Some(bank) = capped.find(|bank| !cluster.banks.contains(bank)) {
        let message = format!("credit_caps names the bank {bank:?}, which `banks` does not list");
        bail!(Refusal::new(Code::BadSettings, message));
    }
    if let Some(bank) = (cluster.unsigned.as_ref()).and_then(|it| it.stranger(&cluster.banks)) {
        let message = format!("unsigned names the bank {bank:?}, which `banks` does not list");
        bail!(Refusal::new(Code::BadSettings, message));
    }
    let taken = [folder.identity(), folder.config(), folder.operator().key];
    let of_nodes = (cluster.machines()).map(|(_, machine)| folder.node(&machine.name).config());
    if let Some(taken) = taken.into_iter().chain(of_nodes).find(|path| path.exists()) {
        let message = format!(
            "{} exists, and a new service would replace its keys; choose another folder \
             (or, for new nodes of that service, use `kedge init --add`)",
            taken.display()
        );
        bail!(Refusal::new(Code::AlreadyInitialised, message));
    }
    keeper_hosts::check(cluster, &cluster.keepers, Vec::new())?;
    folder.operator().generate("operator")?;
    if cluster.operators.is_some() || cluster.operators() > 1 {
        folder.operator().copy_to(&folder.nth_operator(1))?;
    }
    for number in 2..=cluster.operators() {
        (folder.nth_operator(number)).generate(&format!("operator{number}"))?;
    }
    cluster
        .banks
        .par_iter()
        .try_for_each(|bank| folder.bank(bank).generate(bank).map(drop))?;
    let nobody = OperatorConfig {
        identity: folder::IDENTITY.into(),
        certificate: folder::OPERATOR_CERTIFICATE.into(),
        key: folder::OPERATOR_KEY.into(),
        description: None,
        archive: cluster.archive.clone(),
        revoked_operators: Default::default(),
        replicas: Vec::new(),
        spares: Vec::new(),
        keepers: Vec::new(),
        mirrors: Vec::new(),
        removed: Vec::new(),
        sites: Default::default(),
    };
    prepare_nodes(folder, cluster, nobody)
}

/// Prepares, with empty disks, the nodes of `cluster` that the folder does not know yet.
pub fn add_nodes(folder: &Folder, cluster: &ClusterConfig) -> anyhow::Result<Vec<Member>> {
    let operator = OperatorConfig::load(&folder.config())?;
    let anchor = folder::anchor_in(&operator.identity)?;
    if (operator.revoked_operators).contains(&folder::usable_key_in(&operator.certificate)?) {
        let message = format!(
            "the key of {} has been revoked, and new machines would obey it. Put an operator's \
             present certificate and key in its place",
            operator.certificate.display()
        );
        bail!(Refusal::new(Code::KeyInvalid, message));
    }
    // A file of new machines alone says nothing of the archive. Without it they could not recover from there.
    let mut cluster = cluster.clone();
    if cluster.archive.is_none()
        && let Some(path) = node_lists::find_description(folder, &operator)
    {
        let whole = ClusterConfig::load(&path)?;
        cluster.archive = whole.archive;
        cluster.disk_budget = cluster.disk_budget.or(whole.disk_budget);
        cluster.leader_timeout = cluster.leader_timeout.or(whole.leader_timeout);
    }
    cluster.archive = cluster.archive.or(operator.archive.clone());

    // A run that was interrupted has left its mark in each folder that it began.
    let is_unfinished = |node: &&Member| {
        cluster.machines().any(|(_, it)| it.name == node.name)
            && folder.node(&node.name).unfinished().exists()
    };
    let mut nodes = Vec::from_iter(operator.nodes().filter(is_unfinished).cloned());
    let machines = new_machines(folder, &cluster, &operator)?;
    if machines.is_empty() && nodes.is_empty() {
        let message =
            "every node in the file is prepared already; add the new one, under a new name";
        bail!(Refusal::new(Code::BadSettings, message));
    }
    let keepers = machines.iter().filter(|it| it.0 == NodeRole::Keeper);
    let known = operator.nodes().chain(&operator.removed);
    let mut taken = Vec::from_iter(known.map(|node| (node.key, node.name.as_str())));
    taken.extend((folder.operator_keys().into_iter()).map(|key| (key, "an operator")));
    keeper_hosts::check(&cluster, keepers.map(|it| it.1), taken)?;
    (machines.par_iter()).try_for_each(|(_, machine)| folder.node(&machine.name).begin())?;
    nodes.extend(prepare_nodes(folder, &cluster, operator)?);
    hand_out(folder, &nodes, &anchor)?;
    (nodes.iter()).try_for_each(|node| fs::remove_file(folder.node(&node.name).unfinished()))?;
    Ok(nodes)
}

/// What a new ledger's directory, or an imported one's, must be told of this cluster.
pub fn admissions(folder: &Folder, cluster: &ClusterConfig) -> anyhow::Result<Vec<Change>> {
    let operator = OperatorConfig::load(&folder.config())?;
    let mut changes = vec![
        Change::SnapshotEvery(
            (cluster
                .snapshot_every
                .unwrap_or(ClusterConfig::SNAPSHOT_EVERY))
            .get(),
        ),
        Change::AddOperator {
            key: folder.operator().fingerprint()?,
        },
    ];
    let others = other_operators(folder, cluster)?;
    // An earlier release may have made the folder for an import, with one key.
    let needed = match cluster.operators_needed {
        None if others.is_empty() => 1,
        _ => cluster.operators_needed(),
    };
    changes.extend(others.into_iter().map(|key| Change::AddOperator { key }));
    changes.extend((needed > 1).then_some(Change::OperatorsNeeded(needed)));
    for name in &cluster.banks {
        changes.push(Change::AddBank {
            name: name.clone(),
            key: folder.bank(name).fingerprint()?,
        });
    }
    changes.extend(operator.mirrors.iter().cloned().map(Change::AddMirror));
    changes.extend(operator.spares.iter().cloned().map(Change::AddSpare));
    changes.extend(operator.keepers.iter().cloned().map(Change::AddKeeper));
    changes.extend((operator.nodes()).filter_map(|node| operator.site_change(&node.name)));
    changes.extend(cluster.banks_follow.map(Change::BanksFollow));
    changes.extend(cluster.recover_after.map(|it| it.change()));
    changes.extend(cluster.day_ends());
    changes.extend(cluster.credit_caps.iter().flatten().map(|it| it.change()));
    changes.extend((cluster.unsigned.clone().unwrap_or_default()).at_first(&cluster.banks));
    Ok(changes)
}

/// Mints the first identity, and writes the genesis record to every replica's data directory.
pub fn found(folder: &Folder, cluster: &ClusterConfig) -> anyhow::Result<()> {
    let operator = OperatorConfig::load(&folder.config())?;
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger: LedgerId::generate(),
        epoch: Epoch(0),
    };
    let changes = admissions(folder, cluster)?;
    let (opening, anchor) = replica::genesis(&signer, &operator.replicas, changes)?;
    operator.replicas.par_iter().try_for_each(|member| {
        let node = folder.node(&member.name);
        let (disk, vault) = (
            Arc::new(LocalDisk::new(node.data())),
            KeyFolder(node.path().into()),
        );
        replica::found(disk, &vault, member.key, &signer.key, &opening)
            .with_context(|| format!("cannot write the genesis record of {}", member.name))
    })?;
    operator.keepers.par_iter().try_for_each(|member| {
        let written = opening.write(&LocalDisk::new(folder.node(&member.name).data()));
        written.with_context(|| format!("cannot write the genesis record of {}", member.name))
    })?;
    hand_out(folder, &Vec::from_iter(operator.nodes().cloned()), &anchor)?;
    folder::replace(&folder.identity(), anchor.pem())
}

pub fn hand_out(folder: &Folder, nodes: &[Member], anchor: &Anchor) -> anyhow::Result<()> {
    let give = |node: &Member| folder::replace(&folder.node(&node.name).identity(), anchor.pem());
    nodes.par_iter().try_for_each(give)
}

fn prepare_nodes(
    folder: &Folder,
    cluster: &ClusterConfig,
    mut operator: OperatorConfig,
) -> anyhow::Result<Vec<Member>> {
    let machines = new_machines(folder, cluster, &operator)?;
    let nodes = machines.par_iter().map(|(_, machine)| {
        let Machine { name, url, .. } = machine;
        let node = folder.node(name);
        folder::create_private(node.path())
            .with_context(|| format!("cannot make {}", node.path().display()))?;
        let key = match &machine.certificate {
            Some(file) => node.keys().take_certificate(file)?,
            None => node.keys().generate(name)?,
        };
        Ok(Member {
            name: name.clone(),
            url: url.clone(),
            key,
        })
    });
    let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
    for ((role, machine), node) in machines.iter().zip(&nodes) {
        // An earlier node at that URL is gone, and so is an earlier one of that name.
        for list in [
            &mut operator.replicas,
            &mut operator.spares,
            &mut operator.mirrors,
        ] {
            let gone = list.extract_if(.., |earlier| earlier.url == node.url);
            operator.removed.extend(gone);
        }
        operator.removed.retain(|earlier| earlier.name != node.name);
        operator.sites.remove(&node.name);
        (operator.sites).extend(machine.site.clone().map(|site| (node.name.clone(), site)));
        match role {
            NodeRole::Spare => operator.spares.push(node.clone()),
            NodeRole::Replica => operator.replicas.push(node.clone()),
            NodeRole::Keeper => operator.keepers.push(node.clone()),
            NodeRole::Mirror => operator.mirrors.push(node.clone()),
        }
    }
    let certificate = folder::read(&folder.path().join(&operator.certificate))?;
    let mut other_operators = other_operators(folder, cluster)?;
    other_operators.retain(|key| !operator.revoked_operators.contains(key));
    machines.par_iter().try_for_each(|&(role, machine)| {
        let node = folder.node(&machine.name);
        fs::create_dir_all(node.data())?;
        folder::replace(
            &node.path().join(folder::OPERATOR_CERTIFICATE),
            &certificate,
        )?;
        write_settings(
            node.config(),
            "node",
            &NodeConfig {
                other_operators: other_operators.clone(),
                ..node_config(cluster, role, machine, &operator)?
            },
        )
    })?;
    write_operator_config(&folder.config(), operator)?;
    Ok(nodes)
}

fn new_machines<'a>(
    folder: &Folder,
    cluster: &'a ClusterConfig,
    operator: &OperatorConfig,
) -> anyhow::Result<Vec<(NodeRole, &'a Machine)>> {
    let mut new = Vec::new();
    for (role, machine) in cluster.machines() {
        let is_same = |node: &Member| (&node.name, &node.url) == (&machine.name, &machine.url);
        match operator.nodes().find(|known| known.name == machine.name) {
            // It was removed or lost, and this copy of the file still has it.
            None if operator.removed.iter().any(is_same)
                || folder.node(&machine.name).is_prepared() => {}
            None => new.push((role, machine)),
            Some(known) if known.url == machine.url => {}
            Some(known) => bail!(Refusal::new(
                Code::BadSettings,
                format!(
                    "{} was prepared for {}, not {}; give a new machine a new name",
                    known.name, known.url, machine.url
                )
            )),
        }
    }
    Ok(new)
}

fn node_config(
    cluster: &ClusterConfig,
    role: NodeRole,
    machine: &Machine,
    operator: &OperatorConfig,
) -> anyhow::Result<NodeConfig> {
    let others = |nodes: &[Member]| {
        Vec::from_iter(nodes.iter().filter(|it| it.name != machine.name).cloned())
    };
    // A keeper's host has no credentials for it, and so keeps all history itself.
    let uses_archive = role != NodeRole::Mirror && machine.certificate.is_none();
    Ok(NodeConfig {
        name: machine.name.clone(),
        role: match role {
            NodeRole::Spare => NodeRole::Replica,
            role => role,
        },
        url: machine.url.clone(),
        aliases: machine.aliases.clone(),
        listen: machine.listen()?,
        data: folder::DATA.into(),
        key: folder::NODE_KEY.into(),
        certificate: folder::NODE_CERTIFICATE.into(),
        identity: folder::IDENTITY.into(),
        operator: folder::OPERATOR_CERTIFICATE.into(),
        other_operators: Vec::new(),
        archive: cluster.archive.clone().filter(|_| uses_archive),
        disk_budget: cluster.disk_budget.filter(|_| uses_archive),
        leader_timeout: cluster.leader_timeout,
        peers: match role {
            NodeRole::Keeper => [&operator.replicas, &operator.spares, &operator.keepers]
                .into_iter()
                .flat_map(|nodes| others(nodes))
                .collect(),
            _ => others(&operator.replicas),
        },
    })
}

/// The keys of the operators after the first, as far as the folder still has their certificates.
fn other_operators(folder: &Folder, cluster: &ClusterConfig) -> anyhow::Result<Vec<Fingerprint>> {
    let others = (2..=cluster.operators()).map(|number| folder.nth_operator(number));
    let present = others.filter(|files| files.certificate.exists());
    present.map(|files| files.fingerprint()).collect()
}

/// Writes `operator.toml` at an absolute `path`, with the paths in its own folder relative, so that the folder can move.
pub fn write_operator_config(path: &Path, mut operator: OperatorConfig) -> anyhow::Result<()> {
    let folder = path.parent().unwrap_or(path);
    for file in [
        &mut operator.identity,
        &mut operator.certificate,
        &mut operator.key,
    ] {
        *file = file.strip_prefix(folder).unwrap_or(file).into();
    }
    if let Some(file) = &mut operator.description {
        // The runbook has it beside the folder, and a copy of both must not refer to the original.
        let beside = file.strip_prefix(folder.parent().unwrap_or(folder));
        *file = match (file.strip_prefix(folder), beside) {
            (Ok(inside), _) => inside.into(),
            (_, Ok(beside)) => Path::new("..").join(beside),
            _ => file.clone(),
        };
    }
    write_settings(path.into(), "recover", &operator)
}

fn write_settings(path: PathBuf, command: &str, settings: &impl Serialize) -> anyhow::Result<()> {
    let heading = format!("# For `kedge {command} --config`. Relative paths start at this file.");
    folder::replace(
        &path,
        format!("{heading}\n\n{}", toml::to_string(settings)?),
    )
}
