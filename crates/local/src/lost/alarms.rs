//! The alarms about lost branches that outlast a restart, and end when their cause does.
//!
//! A stolen key is revoked, and only a mirror that is down hears of it. A recovery accepts the loss,
//! and lists the key again. Nothing can repeat the revocation unasked, since a retired key's
//! signature proves nothing. So the node that knows names the key until an operator has done it.

use kedge_books::{Change, Directory};
use kedge_rules::ended;
use kedge_store::{Disk, Error, FileSource, LostBranch, Result, Tail, read_note, write_note};
use kedge_trust::{Fingerprint, Link};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::listing;
use crate::changes::changes_of;

#[derive(Default)]
pub struct Alarms(Mutex<Raised>);

#[derive(Default)]
struct Raised {
    noted: Vec<String>,
    /// Of the branches whose loss this run has seen a recovery accept.
    accepted: Vec<String>,
}

/// The fields of this and the next are frozen: a list of them is the format of a note.
#[derive(Serialize, Deserialize)]
struct Revocation {
    of: Subject,
    /// How the lost branch listed it again, if it did.
    undone_by: Option<Change>,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Subject {
    Key(Fingerprint),
    Node(String),
    /// A bank's leave to pay, which a stop revokes.
    Paying(String),
}

impl Alarms {
    /// Blocks.
    pub fn read(disk: &dyn Disk) -> Self {
        let alarms = Self::default();
        alarms.review(disk, &[], None);
        alarms
    }

    pub fn list(&self) -> Vec<String> {
        let raised = self.0.lock();
        [&raised.noted[..], &raised.accepted].concat()
    }

    /// Whether a review could end one.
    pub fn are_raised(&self) -> bool {
        !self.0.lock().noted.is_empty()
    }

    /// Reads the notes again, and ends the alarms that `links` or `directory` have answered. The
    /// directory must be from after the last link. Blocks.
    pub fn review(&self, disk: &dyn Disk, links: &[Link], directory: Option<&Directory>) {
        let failed = |error| format!("cannot go through what this node has set aside: {error}");
        let mut noted = Vec::new();
        let branches = LostBranch::list(disk).map_err(|error| noted.push(failed(error)));
        for branch in branches.unwrap_or_default() {
            let found = [
                self.unless_accepted(disk, &branch, links),
                unless_revoked(disk, &branch, directory),
            ];
            let found = found.into_iter().filter_map(Result::transpose);
            noted.extend(found.map(|alarm| alarm.unwrap_or_else(failed)));
        }
        let mut raised = self.0.lock();
        for news in noted.iter().filter(|it| !raised.noted.contains(it)) {
            tracing::error!("alarm: {news}");
        }
        raised.noted = noted;
    }

    fn unless_accepted(
        &self,
        disk: &dyn Disk,
        branch: &LostBranch,
        links: &[Link],
    ) -> Result<Option<String>> {
        if branch.is_accepted {
            return Ok(None);
        }
        let since = (links.iter().map(Link::claims))
            .skip_while(|link| link.previous.fingerprint() != branch.identity);
        if !ended::is_recorded(branch.after, since.map(|link| link.lost_after())) {
            return Ok(Some(of_branch(branch)));
        }
        let accepted = LostBranch {
            is_accepted: true,
            ..branch.clone()
        };
        write_note(disk, &accepted.file(), &accepted)?;
        self.0.lock().accepted.push(of_branch(&accepted));
        Ok(None)
    }
}

pub(super) fn of_branch(branch: &LostBranch) -> String {
    let LostBranch {
        identity,
        after,
        committed,
        ..
    } = branch;
    let held = format!(
        "this node holds a ledger of identity {identity} that was committed up to seqno \
         {committed}, and the service went on from seqno {after} without the rest"
    );
    match branch.is_accepted {
        true => format!(
            "{held}, as the operators accepted. `kedge lost --data DIR` lists it for the banks. \
             A restart of the node ends this alarm"
        ),
        false => format!(
            "committed transactions are lost: {held}. No recovery admits that, so it counted disks \
             that were rolled back. `kedge lost --data DIR` lists them. A recovery that accepts the \
             loss ends this alarm. So does moving {} out of the data directory, once every bank \
             has reconciled",
            branch.file()
        ),
    }
}

fn revocations_file(branch: &LostBranch) -> String {
    format!("{}.revoked", branch.file())
}

/// Notes whom a lost `branch` shut out, since its sealed segments may not stay. Gives an alarm if
/// not all of it could be read.
pub(super) fn note_revocations(disk: &dyn Disk, branch: &LostBranch) -> Result<Option<String>> {
    let mut found = Vec::new();
    let searched = search(disk, branch, &mut found);
    if !found.is_empty() {
        write_note(disk, &revocations_file(branch), &found)?;
    }
    Ok(searched.err().map(|error| {
        format!(
            "the lost part of identity {}'s ledger could not be searched for revocations: {error}. \
             Check `kedge directory`. A restart of the node ends this alarm",
            branch.identity
        )
    }))
}

fn search(disk: &dyn FileSource, branch: &LostBranch, found: &mut Vec<Revocation>) -> Result<()> {
    let Some(log) = Tail::read(disk, &branch.identity)? else {
        return Ok(());
    };
    let (before_gap, unread) = listing::before_gap(disk, branch, &log)?;
    listing::read_after(disk, (&before_gap, &log), branch.after, |_, block| {
        for (seqno, change) in changes_of(block) {
            let Some((of, is_revoked)) = subject(&change).filter(|_| seqno > branch.after) else {
                continue;
            };
            let undone_by = (!is_revoked).then_some(change);
            match found.iter_mut().find(|earlier| earlier.of == of) {
                Some(earlier) => earlier.undone_by = undone_by,
                None if is_revoked => found.push(Revocation { of, undone_by }),
                None => {}
            }
        }
        Ok::<_, Error>(())
    })?;
    unread.map_or(Ok(()), Err)
}

/// Whom `change` lists or revokes, and whether it revokes.
fn subject(change: &Change) -> Option<(Subject, bool)> {
    Some(match change {
        Change::RevokeKey { key } => (Subject::Key(*key), true),
        Change::AddBank { key, .. } | Change::AddOperator { key } | Change::AddAuditor { key } => {
            (Subject::Key(*key), false)
        }
        Change::RemoveReplica { name }
        | Change::RemoveSpare { name }
        | Change::RemoveKeeper { name }
        | Change::RemoveMirror { name } => (Subject::Node(name.clone()), true),
        Change::AddReplica(node)
        | Change::AddSpare(node)
        | Change::AddKeeper(node)
        | Change::AddMirror(node) => (Subject::Node(node.name.clone()), false),
        Change::Stop { bank } => (Subject::Paying(bank.clone()), true),
        Change::LiftStop { bank, .. } => (Subject::Paying(bank.clone()), false),
        _ => return None,
    })
}

impl Revocation {
    /// Whether `directory` lists it no more, or just as the lost branch did in the end.
    fn is_met_by(&self, directory: &Directory) -> bool {
        let is_listed = match &self.of {
            Subject::Key(key) => directory.principal(key).is_some(),
            Subject::Node(name) => directory.node(name).is_some(),
            Subject::Paying(bank) => {
                directory.banks().contains(bank) && !directory.is_stopped(bank)
            }
        };
        let agrees = |again: &Change| directory.clone().apply(again) == Ok(false);
        !is_listed || self.undone_by.as_ref().is_some_and(agrees)
    }
}

/// A revocation that has been met leaves the note, so that an operator may list that key again.
fn unless_revoked(
    disk: &dyn Disk,
    branch: &LostBranch,
    directory: Option<&Directory>,
) -> Result<Option<String>> {
    let file = revocations_file(branch);
    let mut due: Vec<Revocation> = read_note(disk, &file)?.unwrap_or_default();
    let noted = due.len();
    due.retain(|it| !directory.is_some_and(|directory| it.is_met_by(directory)));
    if due.len() < noted {
        write_note(disk, &file, &due)?;
    }
    let names = Vec::from_iter(due.iter().map(|it| match &it.of {
        Subject::Key(key) => format!("the key {key}"),
        Subject::Node(name) => format!("the node {name}"),
        Subject::Paying(bank) => format!("the leave of {bank} to pay (`kedge bank stop`)"),
    }));
    Ok((!names.is_empty()).then(|| {
        format!(
            "transactions that were lost after seqno {} revoked {}. Do that again for any that \
             `kedge directory` still lists, which ends this alarm. If they are to stay, delete {file} \
             from the data directory",
            branch.after,
            names.join(", ")
        )
    }))
}
