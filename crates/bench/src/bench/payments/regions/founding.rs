//! Sets the service up as the runbook does: anew, or by importing a made-up history.

use std::fs;

use bytesize::ByteSize;
use kedge_client::wire::{Readiness, Status};
use kedge_store::{FileSource, LocalDisk, PIECES, SNAPSHOTS};

use super::machines::Machines;
use super::{Arguments, bucket, operator, places};

pub async fn found(arguments: &Arguments, machines: &mut Machines<'_>) -> anyhow::Result<()> {
    let replicas = machines.describe("replica", &places::REPLICAS)?;
    machines.describe("spare", &places::SPARES)?;
    let keepers = machines.describe("keeper", &places::KEEPERS)?;
    machines.describe("mirror", &vec![places::MIRRORS; arguments.mirrors.into()])?;
    (machines.command("init --config cluster.toml --dir office")).await?;
    if let Some(size) = arguments.history {
        import(arguments, machines, size, (&replicas, &keepers)).await?;
    }
    machines.start(&machines.names(|it| it.pid().is_none()))?;
    let is_open = |it: &Status| it.state == Readiness::Open;
    let everyone = machines.names(|_| true);
    machines.until(&everyone, is_open).await.map(drop)
}

async fn import(
    arguments: &Arguments,
    machines: &mut Machines<'_>,
    ByteSize(size): ByteSize,
    (replicas, keepers): (&[String], &[String]),
) -> anyhow::Result<()> {
    let (accounts, every) = (arguments.traffic.accounts, arguments.snapshot_every);
    let synth = format!(
        "synth --dir history --size {size} --accounts {accounts} --snapshot-every {every} \
         --recoveries 24 --ids random --snapshots ends --archive {}",
        bucket::LOCATION
    );
    machines.command(&synth).await?;
    for folder in [PIECES, SNAPSHOTS] {
        let [from, to] = ["history/data", "archive"].map(|it| machines.path(it));
        fs::create_dir_all(to.join(folder))?;
        for (name, _) in LocalDisk::new(&from).list(folder)? {
            fs::hard_link(from.join(&name), to.join(&name))?;
        }
    }
    for name in machines.names(|_| true) {
        let data = machines.office.node(&name).data();
        if data.exists() {
            fs::remove_dir_all(&data)?;
            fs::create_dir(data)?;
        }
    }
    machines.start(keepers)?;
    machines.start_with(replicas, &["--hold", "--from", "history/data"])?;
    machines
        .until_listening(&[replicas, keepers].concat())
        .await?;
    let words = "recover --config office/operator.toml --import cluster.toml \
                 --identity history/service.pem";
    (machines.command(&format!("{words} --dry-run --plan import.json"))).await?;
    operator::approve(machines, "import.json").await?;
    let report = (machines.command(&format!("{words} --approved import.json"))).await?;
    let certificate = machines.path(report["certificate"].as_str().unwrap_or_default());
    let certificate = fs::read(certificate)?;
    fs::write(machines.path("office/service.pem"), &certificate)?;
    for name in machines.names(|it| it.pid().is_none()) {
        fs::write(machines.office.node(&name).identity(), &certificate)?;
    }
    Ok(())
}
