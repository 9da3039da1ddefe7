//! `kedge lost`: what a node held beyond the point from which a recovery went on.

mod notes;

use std::collections::HashMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kedge_books::{Detail, Transaction, changes_bank, readers};
use kedge_local::lost::{Kept, Listing, Log, goes_on_from};
use kedge_store::{LEDGER, LocalDisk, SET_ASIDE};
use kedge_trust::{Code, Fingerprint, Seqno};
use serde::Serialize;
use serde_json::json;

use super::check_data_directory;
use crate::admin::folder::{self, Folder};
use crate::client::rows::{csv_writer, make_inert};
use crate::client::table::{layout, word};
use crate::output::{Output, Refusal};

const COLUMNS: [&str; 18] = [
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
    "verdict",
    "id",
    "frozen",
];

const UNCOMPARED: &str = "nothing here shows that the ledger kept what this disk holds up to that \
    seqno, and a rollback of the other disks may have taken some. Keep this disk, start its node with \
    the new certificate, and leave out --after. Or give --nothing-kept, with the last seqno of this \
    log that you know the ledger to hold";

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
    /// With --after: an identity that began at that same loss, and was given up in its turn
    #[arg(long, value_name = "FINGERPRINT", requires = "after")]
    abandoned: Vec<Fingerprint>,
    /// With --after: the operator's folder, or the `service.recovery-….json` in it, which shows what the recovery kept beyond that [default: the folder that --data lies in]
    #[arg(long, value_name = "PATH", requires = "after")]
    recovery: Option<PathBuf>,
    /// With --after, where no recovery left a note: your word that the ledger has nothing of this log beyond that
    #[arg(long, requires = "after", conflicts_with = "recovery")]
    nothing_kept: bool,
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
    verdict: LossVerdict,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum LossVerdict {
    Lost,
    /// Nothing at hand shows that the ledger lacks it.
    MayBeKept,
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
        let (mut found, mut branches, mut text) = (Found::default(), Vec::new(), String::new());
        let Listing {
            logs,
            unread: mut doubts,
            earlier,
            is_uncompared,
        } = match self.after {
            Some(after) => Listing::beyond(
                disk.clone(),
                &self.kept(&disk, Seqno(after))?,
                &self.abandoned,
            )?,
            None => Listing::noted(disk)?,
        };
        let earlier = Vec::from_iter(earlier.iter().map(|branch| branch.identity));
        for identity in &earlier {
            writeln!(
                text,
                "What identity {identity} lost in an earlier recovery is left out. To list that, \
                 leave out --after."
            )?;
        }
        for log in &logs {
            let (branch, held) = (&log.branch, self.read(log, &mut found)?);
            let unread = (branch.last.0.saturating_sub(branch.after.0)).saturating_sub(held);
            if unread > 0 {
                doubts.push(format!(
                    "{unread} transactions of identity {} cannot be read",
                    branch.identity
                ));
            }
            writeln!(text, "{}", describe(log))?;
            branches.push(json!({
                "identity": branch.identity,
                "epoch": branch.epoch,
                "after": branch.after,
                "committed": branch.committed,
                "last": branch.last,
                "accepted": log.is_accepted,
                "exact": log.doubtful <= branch.after,
                "unread": unread,
            }));
        }
        let transactions = found.wanted;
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
            None if !doubts.is_empty() => {}
            None if branches.is_empty() && self.after.is_some() => {
                text += "This node's log holds nothing after that seqno."
            }
            None if branches.is_empty() => {
                text += "This node has set nothing aside. If it has not yet run this release with \
                         the newest certificate, start it so, or give --after."
            }
            None if self.bank.is_some() => text += "None of it concerns that bank.",
            None => text += "None of it changed anything.",
        }
        let report = json!({"branches": branches, "earlier": earlier, "count": count, "transactions": transactions});
        let (mut code, mut messages) = (Code::NotChecked, Vec::new());
        let is_unsure = |lost: &&Lost| lost.verdict == LossVerdict::MayBeKept;
        if let unsure @ 1.. = transactions.iter().filter(is_unsure).count() {
            let how = match self.after.is_some() && self.recovery.is_none() {
                true => "Add --recovery with the operator's folder, or look",
                false => "Look",
            };
            messages.push(format!(
                "the ledger may have kept {unsure} of these, which are marked may_be_kept. {how} \
                 each up in the ledger before a bank pays it again"
            ));
        }
        if !doubts.is_empty() {
            code = Code::LedgerDamaged;
            messages.push(format!(
                "this list may not be all: {}. Keep this disk, and ask the other nodes",
                doubts.join("; ")
            ));
        } else if is_uncompared {
            messages.push(UNCOMPARED.into());
        }
        if messages.is_empty() {
            return out.print(&report, text);
        }
        let message = messages.join(". Also, ");
        let text = format!("{}\nINCOMPLETE: {message}.", text.trim_end());
        out.print_failing(&report, text.trim_start(), Refusal::new(code, message))
    }

    fn kept(&self, disk: &LocalDisk, after: Seqno) -> anyhow::Result<Kept> {
        let links = match (&self.recovery, Folder::holding(&self.data)?) {
            (Some(path), _) => notes::links_in(path)?,
            (None, Some(folder)) => notes::todays(&folder)?,
            (None, None) => Vec::new(),
        };
        if let Some(kept) = Kept::by_one_of(&links, disk, after)? {
            return Ok(kept);
        }
        let is_anothers = links.iter().any(|link| goes_on_from(link, after));
        ensure!(
            self.recovery.is_none() && (self.nothing_kept || !is_anothers),
            "no note shows a recovery that ended this node's log, and went on from seqno {after}. \
             Give --recovery the folder from which the recoveries were run, and --after the \"last \
             kept\" of the first in `kedge recoveries` that this node missed"
        );
        Ok(match self.nothing_kept {
            true => Kept::Exactly(after),
            false => Kept::AtLeast(after),
        })
    }

    /// Adds the wanted transactions of `branch`, and counts all of it that the disk has.
    fn read(&self, log: &Log, found: &mut Found) -> anyhow::Result<u64> {
        let (branch, mut held) = (&log.branch, 0);
        log.read(|identity, block| {
            for leaf in block.leaves_from(block.first.max(branch.after.next())) {
                let transaction = Transaction::decode(&leaf)?;
                held += 1;
                // These only carry the signature of other transactions, and leave nothing to redo.
                let is_order = matches!(transaction.detail, Detail::Order { .. } | Detail::Omitted);
                if !is_order && self.bank.as_ref().is_none_or(|bank| concerns(&leaf, bank)) {
                    let committed = transaction.seqno <= branch.committed;
                    let verdict = match transaction.seqno <= log.doubtful {
                        true => LossVerdict::MayBeKept,
                        false => LossVerdict::Lost,
                    };
                    found.add(
                        leaf,
                        Lost {
                            transaction,
                            committed,
                            identity,
                            verdict,
                        },
                    );
                }
            }
            anyhow::Ok(())
        })?;
        Ok(held)
    }
}

/// Each transaction once, though several logs may hold it.
#[derive(Default)]
struct Found {
    wanted: Vec<Lost>,
    places: HashMap<(Fingerprint, Bytes), usize>,
}

impl Found {
    fn add(&mut self, leaf: Bytes, lost: Lost) {
        let place = *(self.places.entry((lost.identity, leaf))).or_insert(self.wanted.len());
        match self.wanted.get_mut(place) {
            Some(known) => known.committed |= lost.committed,
            None => self.wanted.push(lost),
        }
    }
}

fn concerns(leaf: &[u8], bank: &str) -> bool {
    readers(leaf).any(|it| it == bank.as_bytes()) || changes_bank(leaf, bank)
}

fn describe(
    Log {
        branch,
        doubtful,
        is_accepted,
        ..
    }: &Log,
) -> String {
    let (first, last, identity): (Seqno, _, _) =
        (branch.after.next(), branch.last, branch.identity);
    let how = match is_accepted {
        Some(true) => "The operators accepted their loss.",
        Some(false) => "NO RECOVERY ADMITS THEIR LOSS.",
        None => "Nothing here shows that a recovery gave them up.",
    };
    let are = if *doubtful < first { "are" } else { "may be" };
    format!("Seqnos {first} to {last} of identity {identity} {are} lost. {how}")
}

fn save(file: &Path, rows: impl Iterator<Item = [String; COLUMNS.len()]>) -> anyhow::Result<()> {
    let mut csv = csv_writer(Vec::new())?;
    csv.write_record(COLUMNS)?;
    for mut row in rows {
        row.iter_mut().for_each(make_inert);
        csv.write_record(row)?;
    }
    folder::replace(&folder::destination(file)?, &csv.into_inner()?)
}
