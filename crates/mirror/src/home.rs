//! What belongs to a mirror's process, and so outlasts every round and every recovery.

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_api::Claims;
use kedge_books::{Executor, Member};
use kedge_tasks::{offload, watch};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use super::Setup;
use super::contacts::Contacts;
use super::known::Known;
use super::ledger::Store;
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
    pub store: Store,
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
            store: Store::new(disk.clone()),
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
