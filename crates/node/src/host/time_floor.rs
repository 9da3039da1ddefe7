//! The latest time for which a read was answered, so that no transaction is dated before it.
//!
//! Without this: a bank closes its day at 18:00 on a quiet ledger; the leader dies; the clocks that
//! are left read a minute less; and the next payment, dated 17:59, is on neither day's statement.

use std::sync::Arc;

use kedge_store::{Disk, read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::Time;
use parking_lot::Mutex;

const FILE: &str = "time-floor";

pub struct TimeFloor {
    disk: Arc<dyn Disk>,
    times: Mutex<Times>,
    storing: Mutex<()>,
}

struct Times {
    known: Time,
    durable: Time,
    is_writing: bool,
}

impl TimeFloor {
    /// A majority holds the floor, so a damaged note is mended from the others' word.
    pub fn read(disk: Arc<dyn Disk>) -> Arc<Self> {
        let noted = read_note(&*disk, FILE).inspect_err(|error| tracing::warn!("{error}"));
        let time = noted.ok().flatten().unwrap_or(Time::UNSET);
        let times = Mutex::new(Times {
            known: time,
            durable: time,
            is_writing: false,
        });
        Arc::new(Self {
            disk,
            times,
            storing: Mutex::default(),
        })
    }

    pub fn get(&self) -> Time {
        self.times.lock().known
    }

    /// What a restart would find.
    pub fn durable(&self) -> Time {
        self.times.lock().durable
    }

    /// Holds at once, and is stored in the background, so that no payment waits for it.
    pub fn raise(self: &Arc<Self>, time: Time) {
        let mut times = self.times.lock();
        times.known = times.known.max(time);
        if times.known > times.durable && !std::mem::replace(&mut times.is_writing, true) {
            let floor = self.clone();
            tokio::spawn(offload(move || {
                (floor.store()).unwrap_or_else(|error| tracing::warn!("{error}"));
                floor.times.lock().is_writing = false;
            }));
        }
    }

    /// Blocks.
    pub fn raise_durably(&self, time: Time) -> kedge_store::Result<()> {
        let mut times = self.times.lock();
        times.known = times.known.max(time);
        drop(times);
        self.store()
    }

    fn store(&self) -> kedge_store::Result<()> {
        let _one_at_a_time = self.storing.lock();
        let time = self.get();
        if time > self.durable() {
            write_note(&*self.disk, FILE, &time)?;
            self.times.lock().durable = time;
        }
        Ok(())
    }
}
