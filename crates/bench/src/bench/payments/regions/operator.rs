//! The runbook's steps, with no pause between them.

use std::fs;
use std::path::PathBuf;

use anyhow::ensure;
use serde_json::Value;

use super::activity::Watch;
use super::faults::{Fault, Mishap};
use super::machines::Machines;
use super::network::Place;
use super::report::Phases;
use super::{Arguments, places};

pub const FIRST_COMMAND: &str = "first command";
pub const LAST_APPROVAL: &str = "last approval";

/// Prepares and starts empty machines, and returns their names once they listen.
pub async fn prepare(
    machines: &mut Machines<'_>,
    role: &str,
    places: &[Place],
) -> anyhow::Result<Vec<String>> {
    let names = machines.describe(role, places)?;
    (machines.command("init --config cluster.toml --dir office --add")).await?;
    machines.start(&names)?;
    machines.until_listening(&names).await?;
    Ok(names)
}

pub async fn approve(machines: &Machines<'_>, plan: &str) -> anyhow::Result<()> {
    for operator in ["office/operators/operator2", "office/operators/operator3"] {
        let words = format!("approve {plan} --cert {operator}.pem --key {operator}.key");
        machines.command(&words).await?;
    }
    Ok(())
}

/// Recovers, and gives the command's report, with a watch on any new machines.
pub async fn recover(
    arguments: &Arguments,
    machines: &mut Machines<'_>,
    phases: &Phases,
) -> anyhow::Result<(Value, Option<Watch>)> {
    let mut words = "recover --config office/operator.toml".to_owned();
    let (mut oldest, mut watch) = (None, None);
    if arguments.fault == Fault::EveryMachine {
        let clean = prepare(machines, "spare", &places::CLEAN).await?;
        watch = Some(Watch::begin(machines, &clean, arguments.link()));
        if !arguments.any_snapshot && !arguments.with.contains(&Mishap::ArchiveSilent) {
            oldest = oldest_snapshot(machines)?;
        }
    }
    if let Some(oldest) = &oldest {
        words += &format!(" --snapshot {oldest}");
    }
    let senders = places::KEEPERS.into_iter().chain([places::ARCHIVE]);
    let sent = || senders.clone().map(|it| machines.network.sent(it).get());
    let before = Vec::from_iter(sent());
    phases.note(FIRST_COMMAND);
    (machines.command(&format!("{words} --dry-run --plan plan.json"))).await?;
    phases.note("dry run done");
    *phases.fed.lock() = Vec::from_iter(sent().zip(before).map(|(now, then)| now - then));
    approve(machines, "plan.json").await?;
    phases.note(LAST_APPROVAL);
    let report = (machines.command(&format!("{words} --approved plan.json"))).await?;
    phases.note("command done");
    ensure!(
        (oldest.iter()).all(|it| report["snapshot"]["file"]
            .as_str()
            .is_some_and(|used| used.ends_with(it))),
        "the recovery did not start from {oldest:?}: {report}"
    );
    Ok((report, watch))
}

/// A copy of the archive's, if that is still there, with its sidecar. Its pieces have to cross a link.
fn oldest_snapshot(machines: &Machines<'_>) -> anyhow::Result<Option<String>> {
    let files = fs::read_dir(machines.path("archive/snapshots"));
    let files = files.into_iter().flatten().flatten();
    let is_snapshot = |path: &PathBuf| path.extension().is_some_and(|it| it == "snapshot");
    let files = files.map(|it| it.path()).filter(is_snapshot);
    let Some(oldest) = files.min() else {
        return Ok(None);
    };
    let copy = machines.path("oldest.snapshot");
    fs::copy(&oldest, &copy)?;
    let [sidecar, its_copy] = [oldest, copy].map(|it| it.with_extension("endorsements"));
    if sidecar.exists() {
        fs::copy(sidecar, its_copy)?;
    }
    Ok(Some("oldest.snapshot".into()))
}
