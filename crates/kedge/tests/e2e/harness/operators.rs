//! Operators who plan and approve, each with a key of their own.

use std::path::{Path, PathBuf};

use super::{Cluster, Kedge, kedge};

/// `kedge approve PLAN`, by the holder of `credentials` with the endings `.pem` and `.key`.
pub fn approval(plan: &Path, credentials: &Path) -> Kedge {
    let [cert, key] = ["pem", "key"].map(|ending| credentials.with_extension(ending));
    (kedge("approve").arg(plan).with("--cert", cert)).with("--key", key)
}

impl Cluster {
    pub fn approval(&self, plan: &Path, operator: u32) -> Kedge {
        approval(
            plan,
            &self.dir().join(format!("operators/operator{operator}")),
        )
    }

    pub fn approve(&self, plan: &Path, operators: &[u32]) {
        for operator in operators {
            self.approval(plan, *operator).ok();
        }
    }

    /// Saves `command`'s plan under `name`, and has these operators approve it.
    pub fn planned(&self, command: Kedge, name: &str, operators: &[u32]) -> PathBuf {
        let plan = self.dir().join(name);
        command.arg("--dry-run").with("--plan", &plan).ok();
        self.approve(&plan, operators);
        plan
    }

    /// Plans `command`, has the first two operators approve it, and carries it out.
    pub fn carry_out(&self, command: impl Fn() -> Kedge) -> serde_json::Value {
        let plan = self.planned(command(), "carried-out.json", &[1, 2]);
        command().with("--approved", plan).ok()
    }

    /// `kedge WORDS --dir D`.
    pub fn change(&self, words: &str) -> Kedge {
        kedge(words).with("--dir", self.dir())
    }

    /// [`Self::recover`], by the last resort.
    pub fn last_resort(&self) -> Kedge {
        self.recover().arg("--without-keepers")
    }

    /// `kedge recover` on the nodes as they are.
    pub fn recover(&self) -> Kedge {
        kedge("recover").with("--config", self.dir().join("operator.toml"))
    }
}
