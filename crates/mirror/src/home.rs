//! What belongs to a mirror's process, and so outlasts every round and every recovery.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use kedge_api::Claims;
use kedge_books::{Executor, Member};
use kedge_local::lost;
use kedge_store::{Disk, InFile, LEDGER, SET_ASIDE, remove_partial_files};
use kedge_tasks::{offload, watch};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use super::Setup;
use super::contacts::Contacts;
use super::known::Known;
use super::wire::Meter;

/// Machines remembered from recoveries' calls.
const MOST_NAMED: usize = 64;

pub(super) struct Home {
    pub setup: Setup,
    pub contacts: Contacts,
    pub known: watch::Sender<Known>,
    /// From when a state is loaded until it is too old or wrong, or the ledger has lost part of it.
    pub books: Mutex<Option<Arc<RwLock<Executor>>>>,
    /// Held while a run is executed, so that an identity ends between two runs.
    pub executing: Mutex<()>,
    /// The alarm, if the disk holds a ledger that an earlier release kept. No snapshot is saved beside it.
    pub old_ledger: Option<String>,
    /// Whether the service's history has ever lacked what this process executed.
    pub was_contradicted: AtomicBool,
    /// Cancelled when the process stops.
    pub stopping: CancellationToken,
    pub claims: Claims,
    /// The machines that recoveries of this identity have named, newest first.
    pub named: Mutex<VecDeque<Member>>,
    /// Nodes that have just given a sign of a successor.
    pub news: watch::Sender<Vec<Member>>,
    pub meter: Arc<Meter>,
}

impl Home {
    pub fn new(setup: Setup) -> Arc<Self> {
        let disk = &setup.disk;
        Arc::new(Self {
            contacts: Contacts::read(
                [setup.key_folder.clone(), disk.clone()],
                setup.peers.clone(),
            ),
            known: watch::Sender::new(Known::read(&**disk)),
            books: Mutex::default(),
            executing: Mutex::default(),
            old_ledger: old_ledger_on(&**disk),
            was_contradicted: false.into(),
            stopping: CancellationToken::new(),
            claims: Claims::default(),
            named: Mutex::default(),
            news: watch::Sender::default(),
            meter: Arc::default(),
            setup,
        })
    }

    pub fn name(&self, machines: &[Member]) {
        let mut named = self.named.lock();
        for machine in machines.iter().take(MOST_NAMED) {
            named.retain(|other| other != machine);
            named.push_front(machine.clone());
        }
        named.truncate(MOST_NAMED);
    }

    pub async fn keep_noting(self: &Arc<Self>) {
        let mut known = self.known.subscribe();
        while known.changed().await.is_ok() {
            let (home, now) = (self.clone(), known.borrow_and_update().clone());
            offload(move || now.write(&*home.setup.disk)).await;
        }
    }
}

/// Such a ledger may be the only copy of some payments, so it stays until a person deletes it. Blocks.
fn old_ledger_on(disk: &dyn Disk) -> Option<String> {
    let look = || {
        for folder in [LEDGER, SET_ASIDE] {
            if !disk.list_after(folder, "", 1).in_file(folder)?.is_empty() {
                // Nothing compares it with the service's history from now on.
                return lost::note_uncompared(disk).map(|()| true);
            }
        }
        Ok(false)
    };
    let alarm = match look() {
        Ok(false) => {
            let _ = remove_partial_files(disk).inspect_err(|error| tracing::warn!("{error}"));
            return None;
        }
        Ok(true) => "this mirror's disk holds a ledger that an earlier release kept. The mirror \
            neither uses nor deletes it, and saves no snapshot beside it. Once the service has \
            keepers, and no bank needs `kedge lost` of this disk, stop the mirror and empty its data \
            directory"
            .into(),
        Err(error) => format!("this mirror saves no snapshot until it is restarted: {error}"),
    };
    tracing::error!("alarm: {alarm}");
    Some(alarm)
}
