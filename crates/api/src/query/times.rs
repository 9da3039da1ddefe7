//! Where a caller's time falls in the ledger, unless the ledger's times cannot say.
//!
//! Without this: a statement for last week counts the payments from before yesterday's upgrade,
//! which have no time, into its opening balance. It adds up, and is wrong.

use kedge_books::Transaction;
use kedge_protocol::{Horizon, Refusal};
use kedge_trust::{Code, Seqno, Time};
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::history::unreadable;

/// A leap of more milliseconds than this, to a time as far in the future, is no clock's drift.
const LEAP: u64 = 3600 * 1000;
/// A time that is no more milliseconds ahead comes while a client repeats its call.
const AHEAD: u64 = 60 * 1000;

/// The answer about a time that is still to come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TooEarly {
    time: Time,
    pub(crate) now: Time,
}

impl From<TooEarly> for Refusal {
    fn from(TooEarly { time, now }: TooEarly) -> Self {
        let code = match time.millis().saturating_sub(now.millis()) {
            ..=AHEAD => Code::CatchingUp,
            _ => Code::BadRequest,
        };
        let message = format!(
            "{time} is still to come: by the service's clocks it is {now}. Ask once it has passed, \
             or give no time for how things stand now"
        );
        Self::new(code, message)
    }
}

impl Ledger {
    /// Refuses a time before which a transaction may yet be dated.
    pub(super) fn check_settled(&self, time: Time) -> Result<(), Refusal> {
        if time <= self.horizon().settled {
            return Ok(());
        }
        Err(Refusal::catching_up(format!(
            "payments may yet be dated before {time}; try again, or try another node"
        )))
    }

    pub(super) fn too_early(&self, time: Time) -> Option<TooEarly> {
        let Horizon { now, settled } = self.horizon();
        (time > now.max(settled)).then_some(TooEarly { time, now })
    }

    /// Where pages `until` a time end. One that is still to come is a feed's, and ends them nowhere yet.
    pub(super) fn page_end(&self, until: Time, from: Seqno) -> Result<Seqno, Refusal> {
        if until <= self.horizon().now {
            self.check_settled(until)?;
        }
        self.first_at(until, from)
    }

    fn horizon(&self) -> Horizon {
        self.horizon.expect("the query names a time")
    }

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
                if after.millis() > before.max(self.horizon().now).millis() + LEAP
                    && time > before =>
            {
                format!(
                    "the ledger's time leapt from {before} to {after} at seqno {first}, which is \
                     still in the future by the service's clocks. Give {before} or earlier, or go"
                )
            }
            _ => return Ok(first),
        };
        let message = format!("{time} cannot be placed: {why} by seqno, with `from` and `as_of`");
        Err(Refusal::new(Code::BadRequest, message))
    }
}
