//! A bank that pays through the Python client, in a process of its own. It is given each request as a
//! line of JSON, and answers with another, so that its payments are timed and audited like any others.

use std::collections::HashMap;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, anyhow, ensure};
use kedge_client::{Payment, Settings};
use parking_lot::Mutex;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::oneshot;

use super::sender::Reply;

/// A busy Python bank's requests in flight. Each takes a thread and a connection.
pub const PYTHON_THREADS: u16 = 16;
/// For each of a busy Python bank's, since an even share would take all of its one core.
pub const RUST_SHARES: usize = 6;

type Outcome = Result<Reply, String>;
/// The requests that await an answer, by number. `None` once the process has ended.
type Waiting = Mutex<Option<HashMap<u64, oneshot::Sender<Outcome>>>>;

pub struct Python {
    process: Child,
    input: tokio::sync::Mutex<ChildStdin>,
    waiting: Arc<Waiting>,
    next: AtomicU64,
}

impl Python {
    /// Returns once it is ready to pay, with a client in each of `threads`.
    pub async fn start(settings: Settings, threads: usize) -> anyhow::Result<Self> {
        let arguments = json!({
            "urls": settings.urls,
            "identity": settings.anchor,
            "certificate": settings.certificate,
            "key": settings.key,
            "patience": settings.patience.as_secs(),
        });
        let mut command = Command::new("python3");
        command.args(["-c", include_str!("bank.py")]);
        command.args([arguments.to_string(), threads.to_string()]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = (command.kill_on_drop(true).spawn()).context("cannot start python3")?;
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        ensure!(
            lines.next_line().await?.is_some(),
            "a Python bank did not start; `pip install ./python`, or give --only-rust"
        );
        let waiting = Arc::new(Waiting::new(Some(HashMap::new())));
        let answered = waiting.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await
                && let Ok((number, outcome)) = serde_json::from_str::<(u64, Outcome)>(&line)
                && let Some(caller) = answered.lock().as_mut().and_then(|it| it.remove(&number))
            {
                let _has_given_up = caller.send(outcome);
            }
            answered.lock().take();
        });
        Ok(Self {
            input: process.stdin.take().expect("it is piped").into(),
            process,
            waiting,
            next: 0.into(),
        })
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.id()
    }

    pub async fn pay(&self, payments: &[Payment]) -> anyhow::Result<Reply> {
        const ENDED: &str = "a Python bank has ended";
        let (number, (caller, outcome)) = (self.next.fetch_add(1, Relaxed), oneshot::channel());
        (self.waiting.lock().as_mut().context(ENDED)?).insert(number, caller);
        let line = serde_json::to_string(&(number, payments))? + "\n";
        self.input.lock().await.write_all(line.as_bytes()).await?;
        (outcome.await.context(ENDED)?).map_err(|why| anyhow!("a Python bank failed: {why}"))
    }
}
