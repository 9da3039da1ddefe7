//! Prometheus's targets, which `kedge follow` keeps current.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use kedge_books::Member;
use kedge_client::Client;
use kedge_client::wire::Nodes;
use kedge_wire::files::{self, Readers};
use serde_json::json;

use crate::output::Output;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Ends only if the file cannot be written. While the service does not answer, the file stays as
/// it is: the alerts need the nodes that are down.
pub async fn keep(client: &Client, path: &Path, out: Output) -> anyhow::Result<Infallible> {
    let mut has_complained = false;
    loop {
        match client.nodes().await {
            Ok(nodes) => {
                write(&nodes, path)?;
                has_complained = false;
            }
            Err(error) if !std::mem::replace(&mut has_complained, true) => {
                out.say(format_args!("The targets stay as they are: {error}"));
            }
            Err(_) => {}
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// In the form of `file_sd_configs`. A spare has the role `replica`, so that its series go on when
/// a recovery seats it. Its own metric says which it is.
pub fn write(nodes: &Nodes, path: &Path) -> anyhow::Result<()> {
    let group = |role, lists: &[&[Member]]| {
        let urls = lists.iter().copied().flatten().map(|node| &node.url);
        let targets = urls.map(|url| url.trim_start_matches("https://").trim_end_matches('/'));
        json!({"labels": {"role": role}, "targets": Vec::from_iter(targets)})
    };
    let groups = json!([
        group("replica", &[&nodes.replicas, &nodes.spares]),
        group("keeper", &[&nodes.keepers]),
        group("mirror", &[&nodes.mirrors]),
    ]);
    let text = format!("{groups:#}\n");
    if std::fs::read(path).is_ok_and(|stored| stored == text.as_bytes()) {
        return Ok(());
    }
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    files::replace(&target, text.as_bytes(), Readers::Anyone)
        .with_context(|| format!("cannot write {}", path.display()))
}
