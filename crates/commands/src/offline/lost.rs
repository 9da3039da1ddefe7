//! `kedge lost`: what a node held beyond the point from which a recovery went on.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use kedge_books::{Transaction, changes_bank, parties};
use kedge_local::lost;
use kedge_store::{FileSource, LEDGER, LocalDisk, LostBranch, LostLogs, SET_ASIDE};
use kedge_trust::{Fingerprint, Seqno};
use serde::Serialize;
use serde_json::json;

use super::check_data_directory;
use crate::admin::folder;
use crate::client::rows::{csv_writer, make_inert};
use crate::client::table::{layout, word};
use crate::output::Output;

const COLUMNS: [&str; 15] = [
    "seqno",
    "time",
    "kind",
    "bank",
    "channel",
    "sequence",
    "from",
    "to",
    "amount",
    "currency",
    "status",
    "reason",
    "reference",
    "committed",
    "identity",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a replica, a spare or a mirror, which may be running
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Only what this bank could read: the payments that it sent, those settled to it, and the changes to its keys and accounts
    #[arg(long, value_name = "NAME")]
    bank: Option<String>,
    /// For a node that has not run since the recovery: the seqno from which the service went on
    #[arg(long, value_name = "SEQNO")]
    after: Option<u64>,
    /// Save them in this file
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

#[derive(Serialize)]
struct Lost {
    #[serde(flatten)]
    transaction: Transaction,
    /// If false, it may or may not have been acknowledged.
    committed: bool,
    /// The identity that recorded it. Its seqno has been used again since.
    identity: Fingerprint,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        check_data_directory(&self.data)?;
        ensure!(
            [LEDGER, SET_ASIDE]
                .iter()
                .any(|it| self.data.join(it).is_dir()),
            "{} holds no ledger; give --data a node's data directory",
            self.data.display()
        );
        let disk = Arc::new(LocalDisk::new(&self.data));
        let (mut transactions, mut branches, mut text) = (Vec::new(), Vec::new(), String::new());
        let (noted, logs): (_, Arc<dyn FileSource>) = match self.after {
            Some(after) => (Vec::from_iter(lost::beyond(&*disk, Seqno(after))?), disk),
            None => (LostBranch::list(&*disk)?, Arc::new(LostLogs(disk))),
        };
        for branch in noted {
            let held = self.read(&*logs, &branch, &mut transactions)?;
            let unread = (branch.last.0.saturating_sub(branch.after.0)).saturating_sub(held);
            writeln!(text, "{}", describe(&branch, unread))?;
            branches.push(json!({
                "identity": branch.identity,
                "epoch": branch.epoch,
                "after": branch.after,
                "committed": branch.committed,
                "last": branch.last,
                "accepted": branch.is_accepted,
                "exact": branch.is_exact,
                "unread": unread,
            }));
        }
        let rows = transactions.iter().map(|lost| {
            let fields = json!(lost);
            COLUMNS.map(|name| word(&fields[name]))
        });
        let count = transactions.len();
        match &self.csv {
            Some(file) => {
                save(file, rows).with_context(|| format!("cannot write {}", file.display()))?;
                write!(text, "Saved {count} transactions as {}.", file.display())?;
            }
            None if count > 0 => text += &layout(COLUMNS, rows),
            None if branches.is_empty() && self.after.is_some() => {
                text += "This node's log holds nothing after that seqno."
            }
            None if branches.is_empty() => {
                text += "This node has set nothing aside. If it has not yet run with the newest \
                         certificate, start it so, or give --after."
            }
            None => text += "None of it concerns that bank.",
        }
        let report = json!({"branches": branches, "count": count, "transactions": transactions});
        out.print(&report, text)
    }

    /// Adds the wanted transactions of `branch`, and counts all of it that the disk has.
    fn read(
        &self,
        logs: &dyn FileSource,
        branch: &LostBranch,
        wanted: &mut Vec<Lost>,
    ) -> anyhow::Result<u64> {
        let mut held = 0;
        lost::read(logs, branch, |block| {
            for leaf in block.leaves_from(block.first.max(branch.after.next())) {
                let transaction = Transaction::decode(&leaf)?;
                held += 1;
                if self.bank.as_ref().is_none_or(|bank| concerns(&leaf, bank)) {
                    wanted.push(Lost {
                        committed: transaction.seqno <= branch.committed,
                        identity: branch.identity,
                        transaction,
                    });
                }
            }
            anyhow::Ok(())
        })?;
        Ok(held)
    }
}

fn concerns(leaf: &[u8], bank: &str) -> bool {
    parties(leaf).is_some_and(|parties| parties.include(bank)) || changes_bank(leaf, bank)
}

fn describe(branch: &LostBranch, unread: u64) -> String {
    let (first, last, identity): (Seqno, _, _) =
        (branch.after.next(), branch.last, branch.identity);
    let how = match branch.is_accepted {
        true => "The operators accepted their loss.",
        false => "NO RECOVERY ADMITS THEIR LOSS.",
    };
    let mut text = format!("Seqnos {first} to {last} of identity {identity} are lost. {how}");
    if !branch.is_exact {
        text += " This node has not read the new ledger, so the two may part elsewhere.";
    }
    if unread > 0 {
        text += &format!(" {unread} of them are no longer on this disk: ask another node.");
    }
    text
}

fn save(file: &Path, rows: impl Iterator<Item = [String; 15]>) -> anyhow::Result<()> {
    let mut csv = csv_writer(Vec::new())?;
    csv.write_record(COLUMNS)?;
    for mut row in rows {
        row.iter_mut().for_each(make_inert);
        csv.write_record(row)?;
    }
    folder::replace(file, &csv.into_inner()?)
}
