//! When a keeper reports that the service has fallen silent.

use std::time::Duration;

use kedge_store::ReplicaId;
use serde::{Deserialize, Serialize};

use super::Fenced;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::FencesMakeARecoveryDue;

/// How much longer a keeper waits for replicas that are enough for an election or a roll call. It is
/// bounded, since replicas that were all rolled back are enough, and never reopen.
pub const REOPENING: Duration = Duration::from_secs(15);
/// Without `recover_after`, how long a keeper waits for a successor that no operator made to open.
///
/// The leader changes the keepers, and one of three replicas dies before the successor's roll call. Nobody
/// attends, and that one failure would close the service.
pub const UNOPENED: Duration = Duration::from_secs(5);
/// An automatic recovery that comes this long after the last is no recurrence.
pub const CALM: Duration = Duration::from_secs(300);
/// The wait doubles at most so often.
const MOST_DOUBLINGS: u32 = 6;

/// All that a keeper knows of the silence.
#[derive(Debug, Clone, Copy)]
pub struct Vigil {
    /// The directory's setting.
    pub recover_after: Option<Duration>,
    /// See [`Recurrences`].
    pub recurrences: u32,
    pub counts: bool,
    /// Since it heard a leader that could commit, began to count, went on under this identity, or saw
    /// a hold or a planned stop end: whichever was last.
    pub silent_for: Duration,
    /// A replica hears enough others for an election or a roll call, or a node hears a leader that
    /// has a majority, and may hand over.
    pub is_reopening: bool,
    /// A replica runs with `--hold`.
    pub is_held: bool,
    /// See [`is_planned_stop`].
    pub is_stopped: bool,
    pub fenced: Fenced,
}

impl Vigil {
    /// How long until the keeper reports, if it ever does as things stand.
    ///
    /// A run fences one keeper, and dies. The others hear the leader, so nobody finishes it. Restarts
    /// then copy the fence, one keeper at a time, until they close the service.
    pub fn due_in(&self) -> Option<Duration> {
        let is_due = FencesMakeARecoveryDue.is_kept();
        match self.fenced {
            _ if self.is_held => None,
            Fenced::ByOperators => None,
            // Whatever the setting has become, since nothing else reopens a fenced service.
            Fenced::Automatically if is_due => Some(Duration::ZERO),
            _ if self.is_stopped => None,
            Fenced::Withdrawn if is_due => self.recover_after.map(|_| Duration::ZERO),
            _ if !self.counts => None,
            _ => Some(self.wait()?.saturating_sub(self.silent_for)),
        }
    }

    /// Whether the keeper lets the leader fence it, to go on with other keepers.
    pub fn allows_a_change(&self) -> bool {
        self.counts && !self.is_held && self.fenced == Fenced::No
    }

    /// A successor needs two seconds to open, and the setting is one. If the wait did not grow, each
    /// would be recovered before it could take a payment.
    fn wait(&self) -> Option<Duration> {
        let factor = 1 << self.recurrences.min(MOST_DOUBLINGS);
        let wait = self.recover_after?.saturating_mul(factor);
        Some(wait.saturating_add(REOPENING * u32::from(self.is_reopening)))
    }
}

/// The automatic recoveries that a keeper has followed, each within [`CALM`] of the one before.
#[derive(Debug, Clone, Copy, Default)]
pub struct Recurrences {
    count: u32,
    last: Duration,
}

impl Recurrences {
    pub fn note(&mut self, now: Duration) {
        (self.count, self.last) = (self.count(now).saturating_add(1), now);
    }

    pub fn count(&self, now: Duration) -> u32 {
        match now.saturating_sub(self.last) < CALM {
            true => self.count,
            false => 0,
        }
    }
}

/// Whether so many `voters` were stopped on purpose that the service would be silent even if all the
/// others ran. Fewer excuse nothing: a disaster may strike in the middle of a rolling upgrade.
pub fn is_planned_stop(voters: &Quorum, has_stopped: impl Fn(&ReplicaId) -> bool) -> bool {
    voters.may_commit(|_| true) && !voters.may_commit(|id| !has_stopped(id))
}

/// What a keeper saw as the service fell silent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lull {
    Planned,
    Unannounced,
}

/// Whether a keeper that took its own stop for the service's has been wrong, by what others `saw`.
///
/// Two keepers are stopped for patching. The replicas and a third keeper are lost, and the two return.
/// They would wait for a leader for ever, and the last two are no majority.
pub fn refutes_planned_stop(saw: &[Lull]) -> bool {
    saw.contains(&Lull::Unannounced) && !saw.contains(&Lull::Planned)
}
