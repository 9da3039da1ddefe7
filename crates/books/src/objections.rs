//! What is demanded of a caller's request for changes, besides its approvals and its precondition.

use std::collections::BTreeSet;

use kedge_trust::{Epoch, Format, Time};

use crate::{Change, Directory, Intent, Request, Trial};

impl Directory {
    /// The intent with which `request` is to be recorded in a block of that format, epoch and time.
    pub fn intent_of(
        &self,
        (request, is_forced): (&Request, bool),
        (format, epoch, time): (Format, Epoch, Time),
    ) -> Result<Intent, String> {
        let changes = request.changes();
        let is_forced = self.allow_force(changes, is_forced, format)?;
        (changes.iter().find_map(|it| untimely(it, self, epoch))).map_or(Ok(()), Err)?;
        Ok(Intent {
            version: self.newest_version().next(time),
            forced_out: forced_out(changes, is_forced),
            ..Intent::default()
        })
    }

    /// Refuses a request that would end a freeze which its authors may not have seen.
    pub fn check_freezes(&self, request: &Request, trial: Trial) -> Result<(), String> {
        let objection = |change| frozen_anew(change, self).filter(|_| trial.unfreezes);
        (request.changes().iter().find_map(objection)).map_or(Ok(()), Err)
    }
}

/// A replica is listed, and never started. Another's keys are stolen, and it is removed by force.
/// If it waited for that newcomer, it would vote, and be sent every payment, for good.
fn forced_out(changes: &[Change], is_forced: bool) -> BTreeSet<String> {
    let replaces = changes.iter().any(|it| matches!(it, Change::AddReplica(_)));
    let removed = changes.iter().filter_map(|change| match change {
        Change::RemoveReplica { name } if is_forced && !replaces => Some(name.clone()),
        _ => None,
    });
    removed.collect()
}

/// Why `change` would act on a loss or a stop that its authors cannot have meant.
fn untimely(change: &Change, directory: &Directory, now: Epoch) -> Option<String> {
    match change {
        // A mistyped epoch would release the holds of a loss that has yet to happen.
        Change::ReleaseHolds { epoch } if !(1..=now.0).contains(&epoch.0) => Some(format!(
            "no recovery began epoch {epoch}; `kedge recoveries` lists them"
        )),
        // While a plan is being approved, the bank finds a second theft and stops again.
        Change::LiftStop { bank, version } if directory.last_stop(bank)?.0 != (*version)? => {
            Some(format!(
                "the bank {bank:?} has been stopped since this plan was made, and stays so. Ask it \
             why, and make a new plan"
            ))
        }
        _ => None,
    }
}

/// Why `change` could end a freeze that its authors have not seen.
///
/// A plan to unfreeze is approved, and kept. An operator finds a theft, and freezes the account.
/// Another runs the plan, and the thief pays.
fn frozen_anew(change: &Change, directory: &Directory) -> Option<String> {
    let Change::Unfreeze { account, as_of } = change else {
        return None;
    };
    (directory.account_version(account).0 > (*as_of)?).then(|| {
        format!(
            "the account {account:?} may have been frozen since this plan was made, so nothing was \
             unfrozen. Ask the other operators, and make a new plan"
        )
    })
}
