//! `kedge gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use kedge_client::Client;
use kedge_gateway::Tls;
use kedge_peer::tls::{Acceptor, NodeKey};
use kedge_trust::Fingerprint;
use serde_json::json;
use tokio::net::TcpListener;

use super::connection::Connection;
use super::messages;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Gateway {
    /// Take ISO 20022 too, by this CSV with the header agent,bank,account,currency,hold
    #[arg(long, value_name = "FILE")]
    agents: Option<PathBuf>,
    /// Any but a loopback address needs TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:20022")]
    listen: SocketAddr,
    /// Speak HTTPS under this certificate, and any intermediate ones that follow it
    #[arg(long, value_name = "PEM", requires_all = ["tls_key", "callers"])]
    tls_cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A key that may call, as `kedge key new` printed it; repeat the flag for each
    #[arg(long = "caller", value_name = "FINGERPRINT", requires = "tls_cert")]
    callers: Vec<Fingerprint>,
    #[command(flatten)]
    connection: Connection,
}

impl Gateway {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (address, tls) = (self.listen, self.tls()?);
        ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "anyone who can reach {address} could spend this bank's money; listen on loopback, or \
             give --tls-cert, --tls-key and --caller"
        );
        let agents = self.agents.as_deref().map(messages::agents).transpose()?;
        let client = Client::new(self.connection.settings()?)?;
        let gateway = kedge_gateway::Gateway::new(client, agents);
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let interruption = crate::interruption()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr()?);
        out.print(&json!({ "url": url }), format!("Listening at {url}"))?;
        tokio::select! {
            () = interruption => Ok(()),
            never = kedge_gateway::serve(gateway, listener, tls) => match never {},
        }
    }

    fn tls(&self) -> anyhow::Result<Option<Tls>> {
        let (Some(certificate), Some(key)) = (&self.tls_cert, &self.tls_key) else {
            return Ok(None);
        };
        let acceptor = Acceptor::new(NodeKey::load(certificate, key)?);
        (acceptor.present_for_http1(&std::fs::read(certificate)?))
            .with_context(|| format!("cannot use {}", certificate.display()))?;
        let callers = self.callers.clone();
        Ok(Some(Tls { acceptor, callers }))
    }
}
