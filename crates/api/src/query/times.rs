//! Where a caller's time falls in the ledger, unless the ledger's times cannot say.
//!
//! Without this: a statement for last week counts the payments from before yesterday's upgrade,
//! which have no time, into its opening balance. It adds up, and is wrong.

use kedge_books::Transaction;
use kedge_protocol::Refusal;
use kedge_trust::{Code, Seqno, Time};

use super::Ledger;
use super::history::unreadable;

/// A leap of more milliseconds than this, to a time as far in the future, is no clock's drift.
const LEAP: u64 = 3600 * 1000;

impl Ledger {
    /// The first seqno from `from` on whose time is `time` or later.
    pub(super) fn first_at(&self, time: Time, from: Seqno) -> Result<Seqno, Refusal> {
        let history = &self.history;
        let first = history.first_at(time, from).map_err(unreadable)?;
        if first == from {
            return Ok(first);
        }
        let time_of = |seqno| history.time_of(seqno).map_err(unreadable);
        let (before, after) = (time_of(Seqno(first.0 - 1))?, time_of(first)?);
        let began_undated = || {
            let genesis = history.leaf(Seqno(1)).map_err(unreadable)?;
            Ok::<_, Refusal>(genesis.is_some_and(|leaf| !Transaction::is_salted(&leaf)))
        };
        let why = match (before, after) {
            (None, _) if after != Some(time) && began_undated()? => format!(
                "the transactions before seqno {first} are from before the upgrade from 0.1.0, and \
                 have no time. {}",
                after.map_or("Go".into(), |after| format!("Give {after} or later, or go"))
            ),
            (Some(before), Some(after))
                if after.millis() > before.max(self.now).millis() + LEAP && time > before =>
            {
                format!(
                    "the ledger's time leapt from {before} to {after} at seqno {first}, which is \
                     still in the future by this node's clock. Give {before} or earlier, or go"
                )
            }
            _ => return Ok(first),
        };
        let message = format!("{time} cannot be placed: {why} by seqno, with `from` and `as_of`");
        Err(Refusal::new(Code::BadRequest, message))
    }
}
