//! One run of the program.

use std::ffi::OsStr;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;

use super::deadline::Deadline;

/// A command line, begun with `words` split at spaces. Add paths with [`Kedge::with`].
pub fn kedge(words: &str) -> Kedge {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kedge"));
    command.stdin(Stdio::null());
    Kedge(command).words(words)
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
        self.run()
    }

    #[track_caller]
    fn run(&mut self) -> Output {
        self.0.stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = self.0.spawn().unwrap();
        let pid = Pid::from_child(&child);
        let mut deadline = Deadline::then(move || _ = kill_process(pid, Signal::KILL));
        let output = child.wait_with_output().unwrap();
        assert!(deadline.meet(), "{:?} hung after {output:?}", self.0);
        output
    }

    /// Starts the command under `--json` without waiting for it.
    pub fn spawn(self) -> Child {
        self.spawn_with_log(Stdio::null())
    }

    pub fn spawn_with_log(mut self, log: impl Into<Stdio>) -> Child {
        self.0.arg("--json").stdout(Stdio::piped());
        self.0.stderr(log).spawn().unwrap()
    }

    /// Runs under `--json`, and gives the result or the refusal.
    #[track_caller]
    pub fn result(mut self) -> Result<Value, Refusal> {
        self.0.arg("--json");
        let output = self.run();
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
        let output = self.run();
        assert!(output.status.success(), "{:?} gave {output:?}", self.0);
        String::from_utf8(output.stdout).unwrap()
    }
}
