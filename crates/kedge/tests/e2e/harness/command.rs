//! One run of the program.

use std::ffi::OsStr;
use std::process::{Child, Command, Output, Stdio};

use serde::Deserialize;
use serde_json::Value;

/// A command line, begun with `words` split at spaces. Add paths with [`Kedge::with`].
pub fn kedge(words: &str) -> Kedge {
    Kedge(Command::new(env!("CARGO_BIN_EXE_kedge"))).words(words)
}

pub struct Kedge(pub Command);

#[derive(Debug, Deserialize)]
pub struct Refusal {
    pub code: String,
    pub message: String,
}

impl Kedge {
    pub fn words(mut self, words: &str) -> Self {
        self.0.args(words.split_whitespace());
        self
    }

    pub fn arg(mut self, argument: impl AsRef<OsStr>) -> Self {
        self.0.arg(argument);
        self
    }

    pub fn with(self, flag: &str, value: impl AsRef<OsStr>) -> Self {
        self.arg(flag).arg(value)
    }

    pub fn output(mut self) -> Output {
        self.0.output().unwrap()
    }

    /// Starts the command under `--json` without waiting for it.
    pub fn spawn(mut self) -> Child {
        self.0.arg("--json").stdout(Stdio::piped());
        self.0.stderr(Stdio::null()).spawn().unwrap()
    }

    /// Runs under `--json`, and gives the result or the refusal.
    #[track_caller]
    pub fn result(mut self) -> Result<Value, Refusal> {
        let output = self.0.arg("--json").output().unwrap();
        match (
            output.status.code(),
            serde_json::from_slice::<Value>(&output.stdout),
        ) {
            (Some(0), Ok(value)) => Ok(value),
            (Some(1), Ok(value)) => Err(Refusal::deserialize(&value["error"]).unwrap()),
            _ => panic!("{:?} gave {output:?}", self.0),
        }
    }

    /// Runs under `--json`, and must succeed.
    #[track_caller]
    pub fn ok(self) -> Value {
        let line = format!("{:?}", self.0);
        self.result().expect(&line)
    }

    /// Runs under `--json`, and must be refused with exit status 1.
    #[track_caller]
    pub fn refused(self) -> Refusal {
        let line = format!("{:?}", self.0);
        self.result().expect_err(&line)
    }

    /// Runs without `--json`, must succeed, and gives standard output.
    #[track_caller]
    pub fn text(mut self) -> String {
        let output = self.0.output().unwrap();
        assert!(output.status.success(), "{:?} gave {output:?}", self.0);
        String::from_utf8(output.stdout).unwrap()
    }
}
