//! Judges an operator's request at the end of the log, and adds what the ledger is to record with it.

use std::collections::BTreeSet;

use kedge_books::{Change, Directory, Intent, Precondition, Present, Reply, Request, Signer};
use kedge_local::machine::Machine;
use kedge_protocol::Removals;
use kedge_trust::{Epoch, Fingerprint, Term, Time};

use crate::engine::members;

/// Who sent a request, and on what terms.
#[derive(Clone, Copy)]
pub struct Sender {
    pub key: Fingerprint,
    pub precondition: Option<Precondition>,
    pub removals: Removals,
}

impl Sender {
    /// The request as it is to be executed next, in a block of that term and time; or else its answer.
    pub(super) fn judge(
        self,
        request: Request,
        (machine, signer): (&mut Machine, &Signer),
        (term, time): (Term, Time),
    ) -> Result<Request, Reply> {
        let state = machine.executor.state();
        let (directory, format) = (state.directory().clone(), state.format());
        let now = Precondition {
            epoch: signer.epoch,
            term,
            version: directory.newest_version(),
            seen: machine.committed_seqno(),
        };
        let present = Present {
            directory: &directory,
            now,
            changed: machine.executor.last_change(),
        };
        let changes = match &request {
            Request::Changes(changes) => &changes[..],
            _ => &[],
        };
        if let Some(why) = members::objection(&directory, changes) {
            return Err(Reply::Changes(Err(why)));
        }
        let is_forced = self.removals == Removals::Forced && request.removes_a_log_holder();
        let is_forced = (directory.allow_force(changes, is_forced, format))
            .map_err(|why| Reply::Changes(Err(why)))?;
        let objection = |change| untimely(change, &directory, signer.epoch);
        if let Some(why) = changes.iter().find_map(objection) {
            return Err(Reply::Changes(Err(why)));
        }
        let named = self.precondition.filter(|it| *it != Precondition::NEW);
        let version = now.version.next(time);
        let intent = Intent {
            version,
            replaces: named.map(|it| it.version),
            forced_out: forced_out(changes, is_forced),
            ..Intent::default()
        };
        let asked = request.clone().asked_by(self.key, intent);
        let trial = machine.executor.try_out(&asked, signer);
        (present.check((self.key, &request), self.precondition, trial))
            .map_err(Reply::TurnedBack)?;
        let objection = |change| frozen_anew(change, &directory).filter(|_| trial.unfreezes);
        if let Some(why) = changes.iter().find_map(objection) {
            return Err(Reply::Changes(Err(why)));
        }
        Ok(asked)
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
