//! Judges an operator's request at the end of the log, and adds what the ledger is to record with it.

use kedge_books::{Intent, Precondition, Present, Reply, Request, Signer};
use kedge_local::machine::Machine;
use kedge_protocol::Removals;
use kedge_trust::{Fingerprint, Term, Time};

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
        if let Some(why) = members::objection(&directory, request.changes()) {
            return Err(Reply::Changes(Err(why)));
        }
        // The executor demands the rest of a signed request, since whoever judges its block must too.
        if let Request::Instructed(it) = &request
            && directory.signing().is_some()
        {
            let trial = machine.executor.try_out(&request, signer, time);
            (present.check((it.author(), request.plain()), self.precondition, trial))
                .map_err(|why| Reply::OrderTurnedBack(why, directory.orders_so_far()))?;
            return Ok(request);
        }
        let (request, refused) = (request.plain(), |why| Reply::Changes(Err(why)));
        let is_forced = self.removals == Removals::Forced && request.removes_a_log_holder();
        let intent = directory.intent_of((request, is_forced), (format, signer.epoch, time));
        let named = self.precondition.filter(|it| *it != Precondition::NEW);
        let intent = Intent {
            replaces: named.map(|it| it.version),
            ..intent.map_err(refused)?
        };
        let asked = request.clone().asked_by(self.key, intent);
        let trial = machine.executor.try_out(&asked, signer, time);
        (present.check((self.key, request), self.precondition, trial))
            .map_err(Reply::TurnedBack)?;
        directory.check_freezes(request, trial).map_err(refused)?;
        Ok(asked)
    }
}
