//! Banks, mirrors and late replicas that are handed nothing after a recovery.

mod approved;
mod banks;
mod files;
mod last_resort;
mod left_behind;
mod nodes;
mod sleepers;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;

use kedge_client::{Client, Error, Settings};
use kedge_trust::{Anchor, Fingerprint};
use serde_json::{Value, json};

use crate::harness::{Cluster, Kedge, Node, Witness, eventually, kedge};

/// `bank01`, with a folder and a copy of today's certificate of its own.
struct Bank {
    keys: PathBuf,
    identity: PathBuf,
}

impl Bank {
    fn of(cluster: &Cluster, name: &str) -> Self {
        let identity = cluster.dir().join(name).join("service.pem");
        fs::create_dir(cluster.dir().join(name)).unwrap();
        fs::copy(cluster.identity(), &identity).unwrap();
        let keys = cluster.dir().join("banks/bank01");
        Self { keys, identity }
    }

    fn command(&self, words: &str, urls: &str) -> Kedge {
        kedge(words)
            .with("--url", urls)
            .with("--identity", &self.identity)
            .with("--cert", self.keys.with_extension("pem"))
            .with("--key", self.keys.with_extension("key"))
    }

    fn pay(&self, urls: &str) -> Kedge {
        self.command(
            "pay --from payer --to payee --amount 1 --currency EUR",
            urls,
        )
    }

    fn follow(&self, words: &str, urls: &str) -> Kedge {
        self.command("follow", urls)
            .words(words)
            .with("--urls", self.urls_file())
    }

    fn settings(&self, urls: &str) -> Settings {
        let [certificate, key] = ["pem", "key"].map(|end| self.keys.with_extension(end));
        Settings::new(urls.split(','), &self.identity, certificate, key)
    }

    /// One that has paid once.
    fn gateway(&self, urls: &str) -> Gateway {
        let gateway = Gateway {
            client: Client::new(self.settings(urls)).unwrap(),
            runtime: tokio::runtime::Runtime::new().unwrap(),
        };
        gateway.pay().unwrap();
        gateway
    }

    fn urls_file(&self) -> PathBuf {
        self.identity.with_file_name("urls")
    }

    fn holds(&self) -> Fingerprint {
        identity_in(&self.identity)
    }
}

/// A client that keeps running, and so can go past a possible loss.
struct Gateway {
    client: Client,
    runtime: tokio::runtime::Runtime,
}

impl Gateway {
    /// Gives the identity under which it paid.
    fn pay(&self) -> Result<Fingerprint, Error> {
        let payment = json!({"from": "payer", "to": "payee", "amount": 1, "currency": "EUR"});
        let mut payments = [serde_json::from_value(payment).unwrap()];
        self.runtime
            .block_on(self.client.pay_by_id(&mut payments))?;
        Ok(self.client.identity())
    }
}

/// A process that ends with its test.
struct Own(Child);

impl Drop for Own {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A cluster in which `bank01` has the accounts `payer` and `payee`.
fn up(flags: &str) -> (Cluster, Witness) {
    let cluster = Cluster::up(&format!("--banks 1 --snapshot-every 50 {flags}"));
    let witness = Witness::of(&cluster);
    let account =
        |id| json!({"id": id, "bank": "bank01", "currency": "EUR", "credit_limit": 1 << 30});
    witness.operate(
        "/v1/accounts",
        &json!({"accounts": [account("payer"), account("payee")]}),
    );
    (cluster, witness)
}

fn paid(witness: &Witness) -> u64 {
    witness.read("/v1/accounts/payee").json()["balance"]
        .as_u64()
        .unwrap()
}

fn identity_in(path: &Path) -> Fingerprint {
    Anchor::from_pem(&fs::read(path).unwrap())
        .unwrap()
        .fingerprint()
}

/// The operator's own command, which unlike `cluster recover` hands no node the certificate.
fn recover(cluster: &Cluster, words: &str) -> Value {
    kedge("recover")
        .words(words)
        .with("--config", cluster.dir().join("operator.toml"))
        .ok()
}

/// Recovers onto three new replicas, and gives the old ones, which still run.
fn move_every_replica(cluster: &Cluster, witness: &Witness) -> Vec<Node> {
    let old = cluster.replicas();
    (0..3).for_each(|_| _ = cluster.command("add").ok());
    let new = cluster.replicas().split_off(old.len());
    let names = Vec::from_iter(new.iter().map(|node| node.name.as_str()));
    recover(cluster, &format!("--onto {}", names.join(",")));
    witness.move_to(new.iter().map(|node| node.url.clone()).collect());
    for node in &new {
        eventually("history is filled in", || {
            (cluster.wait_open(node)["history_complete"] == true).then_some(())
        });
    }
    old
}

fn urls(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.url.as_str())).join(",")
}
