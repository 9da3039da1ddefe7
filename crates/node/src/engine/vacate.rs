//! What a stopped engine can still give a recovery: its log, and the state that it holds.

use std::time::Duration;

use kedge_books::{Executor, State};
use kedge_restore::{Held, Report};
use kedge_store::EntryId;
use kedge_trust::Chain;
use parking_lot::Mutex;
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::Engine;
use super::machine::Machine;
use super::sealer_task::SealerTask;

/// Raft's last applying ends within moments of its shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// The parts that are handed over once.
pub struct Estate {
    sealer_task: Mutex<Option<JoinHandle<Option<SealerTask>>>>,
    restored: Option<Report>,
    /// Never released, so that a read that is still under way cannot see the emptied machine.
    vacated: Mutex<Option<OwnedRwLockWriteGuard<Machine>>>,
}

impl Estate {
    pub fn new(sealer_task: JoinHandle<Option<SealerTask>>, restored: Option<Report>) -> Self {
        Self {
            sealer_task: Mutex::new(Some(sealer_task)),
            restored,
            vacated: Mutex::default(),
        }
    }
}

impl Engine {
    /// Whether this stopped engine has its state, and its log is the one on the disk.
    pub fn is_intact(&self) -> bool {
        self.estate.sealer_task.lock().is_some() && self.core.refuted().is_none()
    }

    /// Whether the log in memory has this entry, or begins right after it.
    pub fn holds(&self, id: Option<EntryId>) -> bool {
        let window = self.core.log.window.read();
        let found = id.and_then(|id| window.get(id.index)).map(|entry| entry.id);
        id == window.base() || (id.is_some() && id == found)
    }

    /// Takes the state out of a stopped engine, with the last entry committed in it. There is none
    /// if the engine stopped between committing an entry and passing it on.
    pub async fn vacate(&self) -> Option<(Held, Option<EntryId>)> {
        let sealer_task = self.estate.sealer_task.lock().take()?;
        let draining = sealer_task.await.ok()??.into_backlog();
        let (sealer, backlog) = timeout(DRAIN_TIMEOUT, draining).await.ok()?;
        let mut machine = self.core.machine.clone().write_owned().await;
        machine.roll_back_to(0);
        let executor = std::mem::replace(&mut machine.executor, Executor::new(State::empty()));
        let committed = machine.committed();
        *self.estate.vacated.lock() = Some(machine);

        let passed_on = backlog.last().map(|(entry, _)| entry.id);
        let passed_on = passed_on.or_else(|| sealer.open_part().last_id());
        let is_as_restored = committed == self.core.log.window.read().base();
        let held = Held {
            executor,
            sealer,
            backlog,
            chain: Chain::clone(&self.core.chain),
            restored: self.estate.restored.clone().filter(|_| is_as_restored),
        };
        (passed_on == committed).then_some((held, committed))
    }
}
