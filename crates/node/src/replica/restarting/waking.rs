//! A replica that has been frozen looks for a successor before it answers anyone, as one that starts does.
//!
//! Every replica is frozen, and taken for lost. The service is recovered elsewhere. They wake with their
//! leader, and would acknowledge payments until their next look.

use std::pin::pin;
use std::time::Duration;

use kedge_protocol::Refusal;
use kedge_tasks::watch;
use kedge_trust::Fingerprint;
use tokio::time::{Instant, sleep, timeout};

use crate::replica::{Replica, Running};

const PULSE: Duration = Duration::from_millis(500);
/// No operator takes a replica for lost any sooner.
const FROZEN_AFTER: Duration = Duration::from_secs(3);
/// A running service does not wait for its archive for good. After this long, a replica that woke is
/// no worse off than one that was cut off all along.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(15);

/// When this process was last seen to run, with no sleep since that it has not looked into.
pub(crate) struct Pulse(watch::Sender<Instant>);

impl Default for Pulse {
    fn default() -> Self {
        Self(watch::Sender::new(Instant::now()))
    }
}

fn is_recent(pulse: &Instant) -> bool {
    pulse.elapsed() < FROZEN_AFTER
}

impl Replica {
    /// Ends once `identity` is fenced.
    pub(crate) async fn keep_pulse(&self, identity: Fingerprint) {
        let mut last = Instant::now();
        while !self.host.durable_state.get().is_fenced(&identity) {
            self.pulse.0.send_replace(last);
            sleep(PULSE).await;
            while has_slept(&mut last) && self.running().is_some() {
                let look = self.look_for_recovery(ARCHIVE_PATIENCE);
                if beating(&mut last, look).await {
                    return;
                }
            }
        }
    }
}

/// Moves `last` up to now.
fn has_slept(last: &mut Instant) -> bool {
    let before = std::mem::replace(last, Instant::now());
    *last - before >= FROZEN_AFTER
}

/// Keeps `last` recent during `look`, unless the process sleeps again.
///
/// A replica wakes, reads that there is no notice, and is frozen again while it waits for a dark node.
/// The service is recovered. It wakes, and ends its look with what it had read before.
async fn beating<T>(last: &mut Instant, look: impl Future<Output = T>) -> T {
    let mut look = pin!(look);
    loop {
        if let Ok(found) = timeout(PULSE, &mut look).await {
            return found;
        }
        let now = Instant::now();
        if now - *last < FROZEN_AFTER {
            *last = now;
        }
    }
}

impl Running {
    /// Waits for the look that follows a sleep. False if that, or anything else, has ended the engine.
    pub(crate) async fn is_awake(&self) -> bool {
        if is_recent(&self.pulse.0.borrow()) {
            return true;
        }
        let mut pulse = self.pulse.0.subscribe();
        tokio::select! {
            biased;
            _ = self.engine.ended() => false,
            _ = pulse.wait_for(is_recent) => true,
        }
    }

    /// Takes no `write` after a sleep, and tells of no outcome, until the look is over.
    pub(crate) async fn while_awake<T>(
        &self,
        write: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        if !self.is_awake().await {
            return Err(Refusal::no_leader());
        }
        let outcome = write.await;
        match self.is_awake().await {
            true => outcome,
            false => Err(Refusal::outcome_unknown()),
        }
    }
}
