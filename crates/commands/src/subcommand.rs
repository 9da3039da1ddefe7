//! Runs another `kedge` command as a process of its own, exactly as an operator would.

use std::ffi::OsStr;
use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::process::Command;

use crate::output::Refusal;

pub struct Subcommand(Command);

#[derive(Deserialize)]
struct Refused {
    error: Refusal,
}

impl Subcommand {
    /// A command line that begins with `words`, split at spaces.
    pub fn new(words: &str) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(words.split_whitespace()).arg("--json");
        command.stdin(Stdio::null()).kill_on_drop(true);
        Ok(Self(command))
    }

    pub fn with(mut self, flag: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.arg(flag).arg(value);
        self
    }

    /// The command's result, or its refusal as the error.
    pub async fn run<T: DeserializeOwned>(mut self) -> anyhow::Result<T> {
        let output = self.0.output().await?;
        if output.status.success() {
            return Ok(serde_json::from_slice(&output.stdout)?);
        }
        let refused: Refused = serde_json::from_slice(&output.stdout).with_context(|| {
            let log = String::from_utf8_lossy(&output.stderr);
            format!("{:?} ended with {}: {log}", self.0.as_std(), output.status)
        })?;
        bail!(refused.error)
    }

    /// Runs a command that is meant to be killed before it ends.
    pub async fn run_to_its_death(mut self) -> anyhow::Result<()> {
        let output = self.0.output().await?;
        let said = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.code().is_none(),
            "{:?} was not killed: {said}",
            self.0.as_std()
        );
        Ok(())
    }
}
