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
use kedge_books::{Block, Directory, Executor, Member, Signatures, State, View};
use kedge_rules::rights::OwnDirectory;
use kedge_tasks::{offload, watch};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Anchor, Checkpoint, Epoch, Format, Lineage, Link, Seqno};
use parking_lot::{RwLock, RwLockWriteGuard};

use super::Mirror;
use super::backing::Claim;
use super::known::{NOTED_STEPS, is_whole};
use super::pieces::{HeldSnapshot, Stock, proven_evidence};
use super::relay::{RUN_BYTES, Run, Span};
use super::roots::Roots;
use super::rounds::Setback;

/// Cuts kept until their evidence comes. It comes within the next segment, if at all.
const PENDING_CUTS: usize = 3;

/// How far the books have come.
#[derive(Clone)]
pub(super) struct Applied {
    pub seqno: Seqno,
    /// `None` in format 1.
    pub checkpoint: Option<Checkpoint>,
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
    pub fn links(&self) -> Vec<Link> {
        self.executor.read().state().links().to_vec()
    }

    pub fn lineage(&self, anchor: &Anchor, links: &[Link]) -> Lineage {
        self.directory.lineage().lineage(anchor, links)
    }

    /// Whether the books have reached the anchor's epoch.
    pub fn is_own(&self) -> bool {
        self.own.is_some()
    }

    /// The only nodes whose word on a commit point counts, once the books are the anchor's own.
    pub fn replicas(&self) -> Option<Vec<Member>> {
        self.own.map(|own| own.confirmers(&self.directory))
    }
}

struct Executed {
    /// The states at the last cuts.
    cuts: Vec<State>,
    own: Option<OwnDirectory>,
    claim: Option<Claim>,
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

    pub fn are_own(&self) -> bool {
        self.0.borrow().as_ref().is_some_and(Applied::is_own)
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
    /// Opens the books, and keeps them up with the backlog. They are not the anchor's own, and so answer no
    /// read, until that has borne out any `claim`.
    pub(super) async fn keep_books(
        self: &Arc<Self>,
        executor: Arc<RwLock<Executor>>,
        mut epoch: Option<Epoch>,
        mut claim: Option<Claim>,
    ) -> Result<Infallible, Setback> {
        let mut relay = self.follower.relay.subscribe();
        let mut cuts: VecDeque<State> = VecDeque::new();
        let mut own = None;
        *self.roots.lock() = Roots::default();
        self.note_root(&executor.read());
        loop {
            claim.take_if(|it| it.holds(&self.swarm.anchor, executor.read().state()));
            if claim.is_none() {
                self.offer_to_successor(&executor);
            }
            let seqno = self.show(&executor, epoch, own.filter(|_| claim.is_none()));
            let (runs, end, published) = {
                let relayed = relay.borrow_and_update();
                (
                    relayed.read(seqno, RUN_BYTES)?,
                    relayed.end(),
                    relayed.published.clone(),
                )
            };
            if let Some((cut, receipt)) = published.filter(|_| claim.is_none())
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
            // A snapshot can wait until the mirror has caught up.
            let live = Span::last(last) == end
                || self.swarm.stock.oldest().is_none() && self.is_rejoining();
            let (mirror, books) = (self.clone(), executor.clone());
            let execute = move || mirror.execute(&books, &runs, live, (own, claim));
            let executed = offload(execute).await?;
            cuts.extend(executed.cuts);
            cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
            if own.is_none() && executed.own.is_some() {
                tracing::info!("the books have reached this identity's own blocks");
            }
            (own, claim) = (executed.own, executed.claim);
        }
    }

    /// Executes the blocks of `runs` that are new. Takes no cuts unless `is_live`.
    fn execute(
        &self,
        executor: &RwLock<Executor>,
        runs: &[Run],
        is_live: bool,
        (own, claim): (Option<OwnDirectory>, Option<Claim>),
    ) -> Result<Executed, Setback> {
        let (home, anchor) = (&self.home, &self.swarm.anchor);
        let mut executed = Executed {
            cuts: Vec::new(),
            own,
            claim,
        };
        for run in runs {
            let _turn = home.executing.lock();
            if self.stopped.is_cancelled() {
                break;
            }
            let opened = run.open().map_err(Setback::diverged)?;
            // Replicas divide the ledger into different runs, so those of a new parent can overlap.
            let (tip, blocks) = (executor.read().tip(), &opened.blocks);
            let (old, new) = blocks.split_at(blocks.partition_point(|it| it.first() <= tip));
            if old.last().is_some_and(|block| block.last() > tip) {
                let why = format!("no block of the service's ends at seqno {tip}");
                return Err(Setback::diverged(why));
            }
            self.mirror_status.lock().checkpoint = Some(opened.checkpoint);
            let stock = is_live.then_some(&self.swarm.stock);
            for block in new {
                if let Some(claim) = &mut executed.claim {
                    (claim.note(anchor, executor.read().state(), block))
                        .map_err(Setback::Forged)?;
                }
                replay(executor, block, stock, &mut executed.cuts)?;
                self.note_root(&executor.read());
            }
            if executed.own.is_none() {
                executed.own = new
                    .last()
                    .and_then(|last| OwnDirectory::after(last, anchor));
            }
        }
        Ok(executed)
    }

    /// Lets the next identity go on from these books.
    fn offer_to_successor(&self, executor: &Arc<RwLock<Executor>>) {
        let mut kept = self.home.books.lock();
        if !self.stopped.is_cancelled() {
            kept.get_or_insert_with(|| executor.clone());
        }
    }

    fn note_root(&self, executor: &Executor) {
        let end = Checkpoint::of(executor.committed().frontier());
        self.roots.lock().note(end);
    }

    /// Lets readers and peers see what has been executed, and returns its last seqno.
    fn show(
        &self,
        executor: &Arc<RwLock<Executor>>,
        epoch: Option<Epoch>,
        own: Option<OwnDirectory>,
    ) -> Seqno {
        let (seqno, checkpoint, format, directory) = {
            let executor = executor.read();
            let state = executor.state();
            (
                executor.tip(),
                executor.committed().checkpoint(),
                state.format(),
                state.directory().clone(),
            )
        };
        let executor = executor.clone();
        let applied = Applied {
            seqno,
            checkpoint,
            epoch,
            format,
            directory,
            own,
            executor,
        };
        self.learn(&applied, seqno);
        let is_known = self.books.applied().is_some_and(|before| {
            before.is_own() && Arc::ptr_eq(&before.directory, &applied.directory)
        });
        if !is_known
            && !self
                .home
                .known
                .borrow()
                .is_after(self.swarm.anchor.fingerprint(), seqno)
        {
            self.note_known(&applied);
        }
        self.books.0.send_replace(Some(applied));
        seqno
    }

    pub(super) fn note_known(&self, applied: &Applied) {
        let anchor = &self.swarm.anchor;
        if applied.is_own() {
            let links = applied.links();
            let lineage =
                applied.lineage(anchor, &links[links.len().saturating_sub(NOTED_STEPS)..]);
            self.home.known.send_modify(|known| {
                if self.stopped.is_cancelled() {
                    return;
                }
                known.take((anchor.fingerprint(), applied.seqno), &applied.directory);
                // The word for the last step reaches the ledger a moment after the opening.
                if is_whole(&lineage)
                    || known
                        .lineage
                        .as_ref()
                        .is_none_or(|it| it.certificate != lineage.certificate)
                {
                    known.lineage = Some(lineage);
                }
            });
        }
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

/// Executes `block`. If there is a `stock` to put them in, adds the states at its cuts.
pub(super) fn replay(
    executor: &RwLock<Executor>,
    block: &Block,
    stock: Option<&Stock>,
    cuts: &mut Vec<State>,
) -> Result<(), Setback> {
    if opens_epoch(block) {
        executor.write().begin_epoch();
        cuts.extend(stock.map(|stock| cut(executor, stock)));
    }
    {
        let mut executor = executor.write();
        // A mirror is sent only what the keepers have judged.
        (executor.replay_as(block, Signatures::Presumed)).map_err(Setback::diverged)?;
        executor.commit();
    }
    if block.closes.is_some() {
        cuts.extend(stock.map(|stock| cut(executor, stock)));
    }
    cuts.drain(..cuts.len().saturating_sub(PENDING_CUTS));
    Ok(())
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
