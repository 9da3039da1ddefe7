//! Workers that are threads of one process.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{ReplayStatus, Workers};

/// One of them.
#[derive(Clone, Debug)]
pub struct Threads {
    rank: u32,
    count: u32,
    ranges: u32,
    statuses: Arc<Mutex<BTreeMap<u32, ReplayStatus>>>,
    tallies: Arc<Mutex<BTreeMap<u32, Bytes>>>,
}

impl Threads {
    /// So many workers, who divide their work into so many `ranges`.
    pub fn all(count: u32, ranges: u32) -> Vec<Self> {
        let first = Threads {
            rank: 0,
            count,
            ranges,
            statuses: Arc::default(),
            tallies: Arc::default(),
        };
        Vec::from_iter((0..count).map(|rank| Threads {
            rank,
            ..first.clone()
        }))
    }
}

impl Workers for Threads {
    fn ranges(&self, _: u64) -> u32 {
        self.ranges
    }

    fn rank(&self) -> u32 {
        self.rank
    }

    fn count(&self) -> u32 {
        self.count
    }

    fn publish(&self, status: &ReplayStatus) {
        self.statuses.lock().insert(self.rank, status.clone());
    }

    fn others(&self) -> Vec<(u32, ReplayStatus)> {
        let all = self.statuses.lock().clone().into_iter();
        all.filter(|(rank, _)| *rank != self.rank).collect()
    }

    fn share(&self, tally: Bytes) {
        self.tallies.lock().insert(self.rank, tally);
    }

    fn fetch_tally(&self, rank: u32, _: u64) -> Option<Bytes> {
        self.tallies.lock().get(&rank).cloned()
    }
}
