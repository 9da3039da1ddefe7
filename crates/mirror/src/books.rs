//! The mirror's own books: executing the backlog, and making a snapshot at each cut.
//!
//! Blocks are executed by the replicas' own engine, which checks every outcome and root. At each
//! snapshot that the replicas publish, the mirror compares its digest with the ledger's evidence,
//! and only then offers that snapshot to others.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use kedge_api::query::ReadState;
use kedge_books::{Block, Directory, Executor, Member, State, View};
use kedge_rules::rights::OwnDirectory;
use kedge_tasks::offload;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Epoch, Format, Seqno};
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use super::Mirror;
use super::pieces::{HeldSnapshot, Stock, proven_evidence};
use super::relay::{RUN_BYTES, Run, Span};
use super::rounds::Setback;

/// Cuts kept until their evidence comes. It comes within the next segment, if at all.
const PENDING_CUTS: usize = 3;

/// How far the books have come.
#[derive(Clone)]
pub(super) struct Applied {
    pub seqno: Seqno,
    pub epoch: Option<Epoch>,
    pub format: Format,
    pub directory: Arc<Directory>,
    own: Option<OwnDirectory>,
    pub executor: Arc<RwLock<Executor>>,
}

impl ReadState for Applied {
    /// Reads the books, which may have gone further by now.
    async fn read<T: Send>(&self, read: impl FnOnce(&View) -> T + Send) -> T {
        read(&self.executor.read().committed())
    }
}

impl Applied {
    pub fn links(&self) -> Vec<kedge_trust::Link> {
        self.executor.read().state().links().to_vec()
    }

    /// The only nodes whose word on a commit point counts, once the books are the anchor's own.
    pub fn replicas(&self) -> Option<Vec<Member>> {
        self.own.map(|own| own.confirmers(&self.directory))
    }
}

/// Open from when a verified state is loaded until the round ends.
#[derive(Default)]
pub(super) struct MirrorState(watch::Sender<Option<Applied>>);

impl MirrorState {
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
    /// Opens the books, and keeps them up with the backlog.
    pub(super) async fn keep_books(
        self: &Arc<Self>,
        executor: Executor,
        mut epoch: Option<Epoch>,
    ) -> Result<Infallible, Setback> {
        let executor = Arc::new(RwLock::new(executor));
        let mut relay = self.follower.relay.subscribe();
        let mut cuts: VecDeque<State> = VecDeque::new();
        let mut own = None;
        loop {
            let seqno = self.show(&executor, epoch, own);
            let (runs, end, published) = {
                let relayed = relay.borrow_and_update();
                (
                    relayed.read(seqno, RUN_BYTES)?,
                    relayed.end(),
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
            if own.is_none() {
                let blocks = last.blocks().map_err(Setback::diverged)?;
                own = blocks
                    .last()
                    .and_then(|block| OwnDirectory::after(block, &self.swarm.anchor));
            }
            // A snapshot can wait until the mirror has caught up.
            let live = Span::last(last) == end
                || self.swarm.stock.oldest().is_none() && self.is_rejoining();
            let (mirror, executor) = (self.clone(), executor.clone());
            cuts.extend(
                offload(move || execute(&executor, &runs, live.then_some(&mirror.swarm.stock)))
                    .await?,
            );
            cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
        }
    }

    /// Lets readers and peers see what has been executed, and returns its last seqno.
    fn show(
        &self,
        executor: &Arc<RwLock<Executor>>,
        epoch: Option<Epoch>,
        own: Option<OwnDirectory>,
    ) -> Seqno {
        let (seqno, directory) = {
            let executor = executor.read();
            (executor.tip(), executor.state().directory().clone())
        };
        self.learn(&directory, seqno);
        self.books.0.send_replace(Some(Applied {
            seqno,
            epoch,
            format: executor.read().state().format(),
            directory,
            own,
            executor: executor.clone(),
        }));
        seqno
    }

    fn publish(&self, mut state: State, receipt: Bytes) -> Result<(), Setback> {
        let evidence = proven_evidence(&receipt, &self.swarm.anchor).map_err(Setback::diverged)?;
        state.check(&evidence).map_err(Setback::diverged)?;
        self.swarm
            .stock
            .add(Arc::new(HeldSnapshot::of_state(receipt, state)));
        let oldest = self.swarm.stock.oldest().filter(|_| !self.is_rejoining());
        self.follower
            .relay
            .send_modify(|relayed| relayed.trim(oldest));
        Ok(())
    }
}

/// Executes the blocks of `runs` that are new. If there is a `stock` to put them in, returns the
/// states at the last cuts among them.
fn execute(
    executor: &RwLock<Executor>,
    runs: &[Run],
    stock: Option<&Stock>,
) -> Result<Vec<State>, Setback> {
    let mut cuts = Vec::new();
    let blocks: Result<Vec<_>, _> = runs.iter().map(Run::blocks).collect();
    for block in blocks.map_err(Setback::diverged)?.into_iter().flatten() {
        // Replicas divide the ledger into different runs, so those of a new parent can overlap.
        if block.first <= executor.read().tip() {
            continue;
        }
        if opens_epoch(&block) {
            executor.write().begin_epoch();
            cuts.extend(stock.map(|stock| cut(executor, stock)));
        }
        {
            let mut executor = executor.write();
            executor.replay(&block).map_err(Setback::diverged)?;
            executor.commit();
        }
        if block.closes.is_some() {
            cuts.extend(stock.map(|stock| cut(executor, stock)));
        }
        cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
    }
    Ok(cuts)
}

fn opens_epoch(block: &Block) -> bool {
    block.records().next().and_then(leaf::kind) == Some(Kind::Endorsement)
}

/// Hashes in place, so that the executor remembers the hashes of the pieces that never change.
fn cut(executor: &RwLock<Executor>, stock: &Stock) -> State {
    stock.make_room();
    let mut executor = executor.write();
    executor.digest();
    RwLockWriteGuard::downgrade(executor).state().clone()
}

#[cfg(test)]
mod tests {
    use kedge_books::{Change, Request, Signer};
    use kedge_trust::{LedgerId, ServiceKey, Term};

    use super::*;
    use crate::relay::runs_of;

    #[test]
    fn a_block_in_two_runs_is_executed_once() {
        let key = Arc::new(ServiceKey::from_seed([1; 32]));
        let signer = Signer {
            key,
            ledger: LedgerId([1; 16]),
            epoch: Epoch(0),
        };
        let mut leader = Executor::new(State::empty());
        let blocks = [100, 200, 300].map(|every| {
            let request = Request::Changes(vec![Change::SnapshotEvery(every)]);
            leader.execute(&[request], &signer, Term(1)).0
        });
        let runs = [
            runs_of(&blocks[..2], &signer),
            runs_of(&blocks[1..], &signer),
        ]
        .concat();

        let mirror = RwLock::new(Executor::new(State::empty()));
        execute(&mirror, &runs, None).unwrap();
        assert_eq!(mirror.write().digest(), leader.digest());
    }
}
