//! The HTTPS API, and the commands that call it.

mod abandoned;
mod access;
mod capped;
mod certificates;
mod checkpoints;
mod commands;
mod contract;
mod day;
mod feeds;
mod files;
mod greedy;
mod holds;
mod input;
mod load;
mod losses;
mod reruns;
mod statements;
mod status;

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Caller, Cluster, Kedge, Reply, kedge};

/// Three replicas and three banks, with the accounts `a1` and `a2` of bank01, `b` of bank02 and
/// `c` of bank03, each in EUR with a credit limit of 100. Calls go to a follower.
struct Service {
    cluster: Cluster,
    url: String,
    operator: Caller,
}

impl Service {
    fn up(flags: &str) -> Self {
        let service = Self::on(Cluster::up(&format!("--replicas 3 --banks 3 {flags}")));
        let owners = [
            ("a1", "bank01"),
            ("a2", "bank01"),
            ("b", "bank02"),
            ("c", "bank03"),
        ];
        service.open(&owners.map(|(id, bank)| account(id, bank, "EUR", 100)));
        service
    }

    /// The same replicas, on a history that `kedge synth` made.
    fn importing(history: &std::path::Path, flags: &str) -> Self {
        let cluster = Cluster::empty();
        let up = cluster.command("up --replicas 3").words(flags);
        up.with("--from", history.join("data"))
            .with("--identity", history.join("service.pem"))
            .ok();
        cluster.settle();
        Self::on(cluster)
    }

    fn on(cluster: Cluster) -> Self {
        let leader = cluster.leader().name;
        let follower = cluster
            .replicas()
            .into_iter()
            .find(|node| node.name != leader)
            .unwrap();
        Self {
            operator: cluster.operator(),
            url: follower.url,
            cluster,
        }
    }

    fn open(&self, accounts: &[Value]) -> Value {
        ok(self.post(
            &self.operator,
            "/v1/accounts",
            &json!({ "accounts": accounts }),
        ))["results"]
            .take()
    }

    fn get(&self, caller: &Caller, path: &str) -> Reply {
        definite(|| caller.get(&self.url, path))
    }

    fn post(&self, caller: &Caller, path: &str, body: &Value) -> Reply {
        definite(|| caller.post(&self.url, path, body))
    }

    fn pay(&self, bank: &Caller, sequence: u64, payments: &[Value]) -> Reply {
        self.post(bank, "/v1/payments", &request("gw", sequence, payments))
    }

    fn balance(&self, id: &str) -> i64 {
        ok(self.get(&self.operator, &format!("/v1/accounts/{id}")))["balance"]
            .as_i64()
            .unwrap()
    }

    /// `kedge WORDS --dir D`.
    fn command(&self, words: &str) -> Kedge {
        kedge(words).with("--dir", self.cluster.dir())
    }

    /// Plain curl, as bank01.
    fn curl(&self, path: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.current_dir(self.cluster.dir())
            .args(["-sS", "--noproxy", "*", "--retry", "20"]);
        curl.args("--cacert service.pem --cert banks/bank01.pem --key banks/bank01.key".split(' '));
        curl.arg(format!("{}{path}", self.url));
        curl
    }
}

/// Repeats a call, as the retry rules say, through an election that a busy test machine causes.
fn definite(call: impl Fn() -> reqwest::Result<Reply>) -> Reply {
    crate::harness::eventually("a definite answer", || {
        Some(call().unwrap()).filter(|reply| !matches!(reply.status, 503 | 504))
    })
}

fn account(id: &str, bank: &str, currency: &str, credit_limit: i64) -> Value {
    json!({"id": id, "bank": bank, "currency": currency, "credit_limit": credit_limit})
}

fn payment(from: &str, to: &str, amount: i64) -> Value {
    json!({"from": from, "to": to, "amount": amount, "currency": "EUR", "reference": ""})
}

fn request(channel: &str, sequence: u64, payments: &[Value]) -> Value {
    json!({"channel": channel, "sequence": sequence, "payments": payments})
}

#[track_caller]
fn ok(reply: Reply) -> Value {
    assert_eq!(reply.status, 200, "{reply:?}");
    reply.json()
}

/// Checks the status and the form of an error, and gives its `error` object.
#[track_caller]
fn refused(reply: Reply, status: u16, code: &str) -> Value {
    let error = reply.json()["error"].take();
    assert_eq!(
        (reply.status, error["code"].as_str()),
        (status, Some(code)),
        "{error}"
    );
    assert!(!error["message"].as_str().unwrap().is_empty());
    error
}
