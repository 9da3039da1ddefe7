//! The runbook's steps, with no pause between them.

use std::fs;

use anyhow::ensure;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::time::{Duration, sleep, timeout};

use super::faults::Fault;
use super::machines::Machines;
use super::network::Place;
use super::report::Phases;
use super::{Arguments, LONGEST_WAIT, places};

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
    let listening = async {
        for machine in machines.all.iter().filter(|it| names.contains(&it.name)) {
            let address = machine.url.trim_start_matches("https://");
            while TcpStream::connect(address).await.is_err() {
                sleep(Duration::from_millis(10)).await;
            }
        }
    };
    timeout(LONGEST_WAIT, listening).await?;
    Ok(names)
}

pub async fn approve(machines: &Machines<'_>, plan: &str) -> anyhow::Result<()> {
    for operator in ["office/operators/operator2", "office/operators/operator3"] {
        let words = format!("approve {plan} --cert {operator}.pem --key {operator}.key");
        machines.command(&words).await?;
    }
    Ok(())
}

/// Recovers, and gives the command's report.
pub async fn recover(
    arguments: &Arguments,
    machines: &mut Machines<'_>,
    phases: &Phases,
) -> anyhow::Result<Value> {
    let mut words = "recover --config office/operator.toml".to_owned();
    let mut oldest = None;
    if arguments.fault == Fault::EveryMachine {
        prepare(machines, "spare", &places::CLEAN).await?;
        oldest = oldest_snapshot(machines);
    }
    if let Some(oldest) = &oldest {
        words += &format!(" --snapshot {oldest}");
    }
    phases.note(FIRST_COMMAND);
    (machines.command(&format!("{words} --dry-run --plan plan.json"))).await?;
    phases.note("dry run done");
    approve(machines, "plan.json").await?;
    phases.note(LAST_APPROVAL);
    let report = (machines.command(&format!("{words} --approved plan.json"))).await?;
    phases.note("command done");
    ensure!(
        oldest.is_none() || !report["snapshot"].is_null(),
        "the recovery did not start from {oldest:?}: {report}"
    );
    Ok(report)
}

/// The archive's, if that is still there.
fn oldest_snapshot(machines: &Machines<'_>) -> Option<String> {
    let files = fs::read_dir(machines.path("archive/snapshots")).ok()?;
    let names = files.filter_map(|file| file.ok()?.file_name().into_string().ok());
    let oldest = names.filter(|name| name.ends_with(".snapshot")).min()?;
    Some(format!("archive/snapshots/{oldest}"))
}
