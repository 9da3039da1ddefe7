//! `kedge follow`, for a bank that calls the service with an HTTP stack of its own.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use kedge_client::wire::checkpoint_from_header;
use kedge_client::{Client, Current, Error, Halt, Halted, OwnStack, Supplied};
use kedge_trust::{Checkpoint, Code, Fingerprint};
use kedge_wire::files::{self, Readers};
use serde_json::json;
use tokio::time::timeout;

use super::connection::Connection;
use super::targets;
use crate::output::{Output, Refusal};
use crate::runtime::interruption;

/// A machine that loses power closes no connection, so the nodes are also asked this often.
const LOOK_EVERY: Duration = Duration::from_millis(700);
const LONGEST_URLS_FILE: usize = 1 << 20;
const UNRESTORED: &str = "the identity is accepted, but some payments that were rejected could still \
    settle. Run this again before you pay";

#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    connection: Connection,
    /// Keep this file current too, with one replica's URL a line. Those in it are also called
    #[arg(long, value_name = "FILE")]
    urls: Option<PathBuf>,
    /// Keep this file current too, with every node as a target for Prometheus's `file_sd_configs`
    #[arg(long, value_name = "FILE")]
    targets: Option<PathBuf>,
    /// Catch up and exit
    #[arg(long)]
    once: bool,
    /// Go on with this identity, whatever it has lost. Confirm it with the operator first
    #[arg(long, value_name = "FINGERPRINT")]
    accept: Option<Fingerprint>,
    /// The newest Kedge-Checkpoint that your own stack was given, now that it has stopped. Only with
    /// it is a recovery that accepted a loss followed, if it holds that checkpoint
    #[arg(long, value_name = "SEQNO:ROOT", value_parser = checkpoint)]
    checkpoint: Option<Checkpoint>,
    /// A file in which your stack stores that header before it acts on each reply. It serves only if
    /// this command has been running since before the recovery
    #[arg(long, value_name = "FILE", conflicts_with = "checkpoint")]
    checkpoint_file: Option<PathBuf>,
}

impl Follow {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let mut settings = self.connection.settings()?;
        for url in self
            .listed()
            .lines()
            .filter(|url| kedge_peer::tls::host_and_port(url).is_ok())
        {
            if !settings.urls.iter().any(|given| given == url) {
                settings.urls.push(url.into());
            }
        }
        let in_file = self.checkpoint_file.clone().map(Supplied::File);
        settings.own_stack = Some(OwnStack {
            newest: self.checkpoint.map(Supplied::Checkpoint).or(in_file),
        });
        let client = Client::new(settings)?;
        let (held, interrupted) = (client.identity(), interruption()?);
        let mut current = None;
        let keeping_targets = async {
            match &self.targets {
                Some(path) if !self.once => targets::keep(&client, path, out).await,
                _ => std::future::pending().await,
            }
        };
        let outcome = tokio::select! {
            outcome = self.follow(&client, &mut current, out) => outcome,
            Err(error) = keeping_targets => Err(error),
            () = interrupted, if !self.once => Ok(()),
        };
        match outcome {
            Ok(()) => {
                let (identity, urls) = (client.identity(), current.map(|now| now.urls));
                let report =
                    json!({"fingerprint": identity, "changed": identity != held, "urls": urls});
                out.print(&report, format!("The service is identity {identity}."))
            }
            Err(error) => match error.downcast_ref() {
                Some(Error::Halted(halted)) => report(halted, out),
                _ => Err(error),
            },
        }
    }

    async fn follow(
        &self,
        client: &Client,
        current: &mut Option<Current>,
        out: Output,
    ) -> anyhow::Result<()> {
        let mut decision = self.accept;
        if let Some(identity) = decision
            && accept(client, identity, out).await?
        {
            decision = None;
        }
        loop {
            match client.catch_up().await {
                Ok(now) => {
                    if let Some(identity) = decision.take().filter(|it| !client.has_held(*it)) {
                        match client.accept_later(identity).await? {
                            true => continue,
                            false => return Err(not_accepted(identity, now.identity).into()),
                        }
                    }
                    self.list(&now.urls)?;
                    if self.accept.is_some() && current.is_none() {
                        restore_rejections(client).await?;
                    }
                    if !self.once && current.as_ref() != Some(&now) {
                        out.say(format_args!(
                            "Following identity {} at {}",
                            now.identity,
                            now.urls.join(", ")
                        ));
                    }
                    *current = Some(now);
                }
                Err(Error::Halted(halted)) => match decision.take() {
                    Some(identity) if client.accept(identity).await? => continue,
                    _ if self.once || halted.is_credible() => {
                        return Err(Error::Halted(halted).into());
                    }
                    // The replicas, or the segment that they cannot read, may yet come back.
                    _ => out.say(format_args!("Still waiting: {halted}")),
                },
                Err(error @ Error::Unavailable { .. }) if !self.once => {
                    out.say(format_args!("Still waiting: {error}"));
                    continue;
                }
                Err(error) => return Err(error.into()),
            }
            if self.once {
                if let Some(path) = &self.targets {
                    targets::write(&client.nodes().await?, path)?;
                }
                return Ok(());
            }
            let _ = timeout(LOOK_EVERY, client.until_disturbed()).await;
        }
    }

    /// The file of URLs, which need not exist yet.
    fn listed(&self) -> String {
        let read = |path| files::read_at_most(path, LONGEST_URLS_FILE).ok();
        String::from_utf8_lossy(&self.urls.as_deref().and_then(read).unwrap_or_default()).into()
    }

    fn list(&self, urls: &[String]) -> anyhow::Result<()> {
        let given = self.connection.settings()?.urls;
        let urls = if urls.is_empty() { &given } else { urls };
        let text = String::from_iter(urls.iter().map(|url| format!("{url}\n")));
        let Some(path) = self.urls.as_ref().filter(|_| self.listed() != text) else {
            return Ok(());
        };
        let target = path.canonicalize().unwrap_or_else(|_| path.clone());
        files::replace(&target, text.as_bytes(), Readers::Anyone)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Carries out a person's decision, and says whether it has been used.
async fn accept(client: &Client, identity: Fingerprint, out: Output) -> Result<bool, Error> {
    if identity != client.identity() {
        return client.accept_later(identity).await;
    }
    client.accept_followed().await?;
    // For an identity that is held already, the checkpoints are given up only if it halts.
    match client.with_patience(Duration::ZERO).catch_up().await {
        Err(Error::Halted(halted)) => {
            let is_accepted = client.accept(identity).await?;
            if is_accepted {
                out.say(format_args!("Accepted, although {}.", halted.halt));
            }
            Ok(is_accepted)
        }
        _ => Ok(false),
    }
}

async fn restore_rejections(client: &Client) -> anyhow::Result<()> {
    let others = client.restore_all_rejections().await;
    let others = others.map_err(Error::in_doubt).context(UNRESTORED)?;
    if others.is_empty() {
        return Ok(());
    }
    let message = format!("{UNRESTORED}, with a key of each of the banks {others:?}");
    Err(Refusal::new(Code::Forbidden, message).into())
}

fn not_accepted(wanted: Fingerprint, found: Fingerprint) -> Refusal {
    let message = format!(
        "identity {wanted} was not accepted, because the nodes that answer are under identity \
         {found}. Do not pay yet. Check the fingerprint, add the URL of one of its nodes to --url, \
         and run this again"
    );
    Refusal::new(Code::Unavailable, message)
}

fn checkpoint(text: &str) -> Result<Checkpoint, &'static str> {
    checkpoint_from_header(text.trim().as_bytes())
        .ok_or("give the value of a Kedge-Checkpoint header: a seqno, a colon and 64 hex digits")
}

/// Shows what a person must decide about.
fn report(halted: &Halted, out: Output) -> anyhow::Result<()> {
    let mut claims = json!({"url": halted.url, "fingerprint": halted.claimed});
    match halted.halt {
        Halt::LossAccepted { epoch, .. } | Halt::DisksAttested { epoch, .. } => {
            claims["epoch"] = json!(epoch)
        }
        Halt::HistoryDiverged(seen) | Halt::HistoryUnread(seen) => claims["seen"] = json!(seen),
        Halt::SuccessionInvalid(_) => {}
    }
    if let Some(after) = halted.after {
        claims["after"] = json!(after);
    }
    let error = Refusal::new(halted.halt.code(), halted.to_string());
    let text = format!("error ({}): {error}", error.code);
    out.print_failing(
        &json!({ "claims": claims }),
        super::table::printable(&text),
        error,
    )
}
