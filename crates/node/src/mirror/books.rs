//! The mirror's own books: executing the backlog, and making a snapshot at each cut.
//!
//! Blocks are executed by the replicas' own engine, which checks every outcome and root. At each
//! snapshot that the replicas publish, the mirror compares its digest with the ledger's evidence,
//! and only then offers that snapshot to others.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Block, Directory, Executor, Member, State, View};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Epoch, Seqno};
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use super::Mirror;
use super::pieces::{Holding, proven_evidence};
use super::relay::{RUN_BYTES, Run};
use super::rounds::Setback;
use crate::tasks::offload;

/// Cuts kept until their evidence comes. It comes within the next segment, if at all.
const PENDING_CUTS: usize = 3;

/// How far the books have come.
#[derive(Clone)]
pub(super) struct Applied {
    pub seqno: Seqno,
    pub epoch: Option<Epoch>,
    pub directory: Arc<Directory>,
    executor: Arc<RwLock<Executor>>,
}

impl Applied {
    /// Reads the books, which may have gone further by now.
    pub fn read<T>(&self, read: impl FnOnce(&View<'_>) -> T) -> T {
        read(&self.executor.read().committed())
    }

    /// The only nodes whose word on a commit point counts.
    pub fn replicas(&self) -> Vec<Member> {
        self.directory.replicas().cloned().collect()
    }
}

/// Open from when a verified state is loaded until the round ends.
#[derive(Default)]
pub(super) struct Books(watch::Sender<Option<Applied>>);

impl Books {
    pub fn applied(&self) -> Option<Applied> {
        self.0.borrow().clone()
    }

    /// Waits until the books hold `seqno`; `None` if they close first.
    pub async fn reached(&self, seqno: Seqno) -> Option<Applied> {
        self.wait(|applied| applied.is_none_or(|applied| applied.seqno >= seqno))
            .await
    }

    pub async fn opened(&self) {
        self.wait(|applied| applied.is_some()).await;
    }

    pub async fn closed(&self) {
        self.wait(|applied| applied.is_none()).await;
    }

    pub fn close(&self) {
        self.0.send_replace(None);
    }

    async fn wait(&self, until: impl Fn(Option<&Applied>) -> bool) -> Option<Applied> {
        let mut changes = self.0.subscribe();
        changes
            .wait_for(|applied| until(applied.as_ref()))
            .await
            .ok()?
            .clone()
    }
}

impl Mirror {
    /// Opens the books at `state`, and keeps them up with the backlog.
    pub(super) async fn keep_books(
        &self,
        state: State,
        mut epoch: Option<Epoch>,
    ) -> Result<Infallible, Setback> {
        let executor = Arc::new(RwLock::new(offload(|| Executor::new(state)).await));
        let mut relay = self.follower.relay.subscribe();
        let mut cuts: VecDeque<State> = VecDeque::new();
        loop {
            let seqno = self.show(&executor, epoch);
            let (runs, published) = {
                let relayed = relay.borrow_and_update();
                (
                    relayed.read(seqno, 4 * RUN_BYTES)?,
                    relayed.published.clone(),
                )
            };
            if let Some((cut, receipt)) = published
                && let Some(index) = cuts.iter().position(|state| state.seqno() == cut)
            {
                let state = cuts.drain(..=index).next_back().expect("it is there");
                self.publish(state, receipt)?;
            }
            let Some(last) = runs.last() else {
                relay.changed().await.expect("the sender is the mirror's");
                continue;
            };
            epoch = Some(last.epoch());
            let executor = executor.clone();
            cuts.extend(offload(move || execute(&executor, &runs)).await?);
            cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
        }
    }

    /// Lets readers and peers see what has been executed, and returns its last seqno.
    fn show(&self, executor: &Arc<RwLock<Executor>>, epoch: Option<Epoch>) -> Seqno {
        let (seqno, directory) = {
            let executor = executor.read();
            (executor.tip(), executor.state().directory().clone())
        };
        self.learn(&directory, seqno);
        self.books.0.send_replace(Some(Applied {
            seqno,
            epoch,
            directory,
            executor: executor.clone(),
        }));
        seqno
    }

    fn publish(&self, mut state: State, receipt: Bytes) -> Result<(), Setback> {
        let evidence = proven_evidence(&receipt, &self.swarm.anchor).map_err(Setback::diverged)?;
        state.check(&evidence).map_err(Setback::diverged)?;
        self.swarm
            .stock
            .add(Arc::new(Holding::of_state(receipt, state)));
        self.follower
            .relay
            .send_modify(|relayed| relayed.trim(self.swarm.stock.oldest()));
        Ok(())
    }
}

/// Executes the blocks of `runs` that are new, and returns the states at the last cuts among them.
fn execute(executor: &RwLock<Executor>, runs: &[Run]) -> Result<Vec<State>, Setback> {
    let blocks: Result<Vec<Block>, _> = runs.iter().flat_map(Run::blocks).collect();
    let mut blocks = blocks.map_err(Setback::diverged)?;
    let tip = executor.read().tip();
    blocks.retain(|block| block.first > tip);
    let mut cuts = Vec::new();
    for block in &blocks {
        if opens_epoch(block) {
            executor.write().begin_epoch();
            cuts.push(cut(executor));
        }
        {
            let mut executor = executor.write();
            executor.replay(block).map_err(Setback::diverged)?;
            executor.commit();
        }
        if block.closes.is_some() {
            cuts.push(cut(executor));
        }
        cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
    }
    Ok(cuts)
}

fn opens_epoch(block: &Block) -> bool {
    block.leaves().next().and_then(leaf::kind) == Some(Kind::Endorsement)
}

/// Hashes in place, so that the executor remembers the hashes of the pieces that never change.
fn cut(executor: &RwLock<Executor>) -> State {
    let mut executor = executor.write();
    executor.digest();
    RwLockWriteGuard::downgrade(executor).state().clone()
}
