//! The sealer's thread: turns committed entries into sealed segments, evidence and snapshots.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread::{Scope, ScopedJoinHandle};

use anyhow::{Context, anyhow};
use kedge_books::{Committed, State};
use kedge_store::{Cut, Entry, Head, Sealer};
use kedge_trust::{Evidence, Receipt, leaf};

use super::snapshots::{self, Keep, Taken};
use super::target::Target;

const QUEUED_ENTRIES: usize = 32;
/// Small segments are written many at once, since each waits for a sync or a round trip.
const SEGMENTS_IN_FLIGHT: usize = 64;
/// One upload to S3 moves only some 20 MB a second.
const BYTES_IN_FLIGHT: u64 = 2 << 30;

/// What the service tells the sealer.
pub enum Feed {
    BeginEpoch(Head),
    /// `snapshot` says whether to take one, if the entry closes its segment.
    Entry {
        entry: Entry,
        committed: Option<Box<Committed>>,
        snapshot: bool,
    },
    /// The receipt for an evidence record that was just fed.
    Receipt(Receipt),
    EndEpoch {
        snapshot: bool,
    },
    /// Ends the last epoch, but leaves its last segment open.
    Stop,
}

/// Where a segment ended.
pub struct End {
    pub head: Head,
    pub evidence: Evidence,
}

impl End {
    fn of(cut: &Cut) -> Self {
        Self {
            head: cut.segment().head().clone(),
            evidence: cut.evidence,
        }
    }
}

#[derive(Default)]
pub struct Written {
    pub ledger_bytes: u64,
    pub snapshots: usize,
}

pub type Thread<'scope, T> = ScopedJoinHandle<'scope, anyhow::Result<T>>;

pub fn join<T>(thread: Thread<'_, T>) -> anyhow::Result<T> {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The service's end of the thread, which stops once this is dropped.
pub struct Sealing {
    feed: SyncSender<Feed>,
    cuts: Receiver<End>,
}

impl Sealing {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        target: &'scope Target,
        keep: Keep,
    ) -> (Self, Thread<'scope, Written>) {
        let ((feed, fed), (computed, cuts)) = (sync_channel(QUEUED_ENTRIES), channel());
        let thread = scope.spawn(move || {
            let (to_publish, publishing) = sync_channel(2);
            let publisher =
                scope.spawn(move || snapshots::publish_all(target.disk(), keep, publishing));
            let worker = Worker {
                scope,
                target,
                computed,
                to_publish,
                taken: VecDeque::new(),
                writers: VecDeque::new(),
                ledger_bytes: 0,
            };
            let ledger_bytes = worker.run(fed);
            Ok(Written {
                snapshots: join(publisher)?,
                ledger_bytes: ledger_bytes?,
            })
        });
        (Self { feed, cuts }, thread)
    }

    pub fn feed(&self, feed: Feed) -> anyhow::Result<()> {
        self.feed
            .send(feed)
            .map_err(|_| anyhow!("the sealer has stopped"))
    }

    /// Waits for the next cut.
    pub fn next_cut(&self) -> anyhow::Result<End> {
        self.cuts.recv().context("the sealer has stopped")
    }
}

struct Worker<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    target: &'scope Target,
    computed: Sender<End>,
    to_publish: SyncSender<(Taken, Receipt)>,
    /// Snapshots that wait for their receipts, oldest first.
    taken: VecDeque<Taken>,
    /// With the size of the segment that each is writing.
    writers: VecDeque<(Thread<'scope, u64>, u64)>,
    ledger_bytes: u64,
}

impl Worker<'_, '_> {
    /// Returns the size of the ledger.
    fn run(mut self, fed: Receiver<Feed>) -> anyhow::Result<u64> {
        let Ok(Feed::BeginEpoch(genesis)) = fed.recv() else {
            return Ok(0);
        };
        let mut sealer = Sealer::new(State::empty(), genesis, None, None);
        for feed in fed {
            match feed {
                Feed::BeginEpoch(head) => sealer.begin_epoch(head),
                Feed::Entry {
                    entry,
                    committed,
                    snapshot,
                } => {
                    if let Some(cut) = sealer.feed(&entry, committed.as_deref()) {
                        self.seal(cut, snapshot.then(|| sealer.state()))?;
                    }
                }
                Feed::Receipt(receipt) => self.publish(receipt)?,
                Feed::EndEpoch { snapshot } => {
                    self.seal(last_cut(&mut sealer), snapshot.then(|| sealer.state()))?
                }
                Feed::Stop => {
                    self.ledger_bytes += self.target.write_tail(sealer.open_part())?;
                    self.computed.send(End::of(&last_cut(&mut sealer)))?;
                }
            }
        }
        self.await_writers(0)?;
        Ok(self.ledger_bytes)
    }

    fn seal(&mut self, cut: Cut, snapshot: Option<&State>) -> anyhow::Result<()> {
        // If the service has stopped, it has an error of its own to report.
        let _ = self.computed.send(End::of(&cut));
        self.taken.extend(snapshot.map(|state| Taken {
            state: state.clone(),
            cut: cut.clone(),
        }));
        self.await_writers(SEGMENTS_IN_FLIGHT - 1)?;
        let (target, size) = (self.target, cut.length());
        let writer = self.scope.spawn(move || target.write_sealed(cut));
        self.writers.push_back((writer, size));
        Ok(())
    }

    fn publish(&mut self, receipt: Receipt) -> anyhow::Result<()> {
        let is_its_receipt =
            |taken: &mut Taken| taken.cut.evidence.encode() == leaf::body(receipt.leaf());
        let Some(taken) = self.taken.pop_front_if(is_its_receipt) else {
            return Ok(());
        };
        self.to_publish
            .send((taken, receipt))
            .map_err(|_| anyhow!("the writer of snapshots has stopped"))
    }

    fn await_writers(&mut self, leaving: usize) -> anyhow::Result<()> {
        while (self.writers.len() > leaving
            || self.writers.iter().map(|(_, size)| size).sum::<u64>() > BYTES_IN_FLIGHT)
            && let Some((writer, _)) = self.writers.pop_front()
        {
            self.ledger_bytes += join(writer)?;
        }
        Ok(())
    }
}

fn last_cut(sealer: &mut Sealer) -> Cut {
    sealer
        .end_epoch()
        .expect("an opening block or evidence follows every cut")
}
