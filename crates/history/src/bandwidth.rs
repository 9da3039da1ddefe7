//! Lets bulk transfers have only what payments and signs of life leave of a link.
//!
//! Seven new replicas each read eight segments at once. The links' queues fill, payments and
//! heartbeats wait in them, the backlog grows, and the followers elect another leader.
//!
//! So a transfer goes in short reads, and each source has a [`Window`] of bytes in flight, which
//! shrinks as soon as those reads show a queue. That needs no knowledge of any link, and sees a queue
//! wherever it is: at this node, at the source, or on the source's disk.

mod window;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kedge_reader::{is_all_in_memory, read_all};
use kedge_store::FileSource;
use parking_lot::{Condvar, Mutex};

use self::window::{READS, Window};
use crate::budget;

/// The longest queue that transfers keep up, while payments flow and while only heartbeats do.
const BUSY_QUEUE: Duration = Duration::from_millis(8);
const QUIET_QUEUE: Duration = Duration::from_millis(25);
/// Checks keep to their least window for this long after a more urgent transfer.
const PRECEDENCE: Duration = Duration::from_millis(200);
/// Transfers that hang hold up no other for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// A bucket spends about as much on a short read as on one of this length, and a busy one looks like a
/// queue. With shorter reads, the nodes of an import keep it busy and get their ids at the least rate.
const SHORTEST_FETCH_FROM_A_BUCKET: u64 = 1 << 20;

/// What a transfer is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// Reading what the node or the next disaster needs, such as the filters of ids.
    Fetch,
    /// Writing that. A write takes longer than a read, with no queue at all.
    Upload,
    /// Verifying or refilling old history, which gives way to both.
    Check,
}

/// One node's bulk transfers.
#[derive(Default)]
pub(crate) struct Bandwidth {
    lanes: Mutex<HashMap<(String, Purpose), Arc<Lane>>>,
    urgent_at: Arc<Mutex<Option<Instant>>>,
}

/// The transfers to or from one source, for one purpose.
pub(crate) struct Lane {
    purpose: Purpose,
    window: Mutex<Window>,
    room: Condvar,
    urgent_at: Arc<Mutex<Option<Instant>>>,
}

impl Bandwidth {
    pub fn lane(&self, source: &dyn FileSource, purpose: Purpose) -> Arc<Lane> {
        let new = || Lane {
            purpose,
            window: Mutex::new(Window::new(Instant::now())),
            room: Condvar::new(),
            urgent_at: self.urgent_at.clone(),
        };
        let mut lanes = self.lanes.lock();
        let lane = lanes.entry((source.label(), purpose));
        lane.or_insert_with(|| Arc::new(new())).clone()
    }

    /// The same files, read with what the links have to spare.
    pub fn spare(&self, source: Arc<dyn FileSource>, purpose: Purpose) -> Arc<dyn FileSource> {
        let lane = self.lane(&*source, purpose);
        match is_all_in_memory() {
            true => source,
            false => Arc::new(Paced { source, lane }),
        }
    }
}

impl Lane {
    /// Does a transfer of that many bytes, once the window has room.
    pub fn carry<T, E>(&self, bytes: u64, transfer: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let mut window = self.window.lock();
        while !window.has_room() && !self.room.wait_for(&mut window, LONGEST_WAIT).timed_out() {}
        window.begin(bytes);
        drop(window);
        let began = Instant::now();
        let done = transfer();
        let (now, mut urgent_at) = (Instant::now(), self.urgent_at.lock());
        let queue = match self.purpose {
            Purpose::Check if urgent_at.is_some_and(|at| now < at + PRECEDENCE) => None,
            _ if budget::is_busy() => Some(BUSY_QUEUE),
            _ => Some(QUIET_QUEUE),
        };
        if self.purpose != Purpose::Check && done.is_ok() {
            *urgent_at = Some(now);
        }
        drop(urgent_at);
        let mut window = self.window.lock();
        window.end(bytes);
        // A failure may have come from this machine, and then says nothing of the link.
        if done.is_ok() {
            window.learn(began..now, queue);
        }
        drop(window);
        self.room.notify_all();
        done
    }
}

struct Paced {
    source: Arc<dyn FileSource>,
    lane: Arc<Lane>,
}

impl Paced {
    fn read_length(&self) -> u64 {
        let length = self.lane.window.lock().read_length();
        match self.lane.purpose == Purpose::Fetch && self.source.is_object_store() {
            true => length.max(SHORTEST_FETCH_FROM_A_BUCKET),
            false => length,
        }
    }
}

impl FileSource for Paced {
    fn label(&self) -> String {
        self.source.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.source.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.source.list_after(folder, after, limit)
    }

    /// The range may go far past the file's end, so the first part is read alone.
    fn read(&self, name: &str, mut range: Range<u64>) -> io::Result<Bytes> {
        let read = |part: &Range<u64>| {
            let length = part.end.saturating_sub(part.start);
            (self.lane).carry(length, || self.source.read(name, part.clone()))
        };
        let mut whole = Vec::new();
        loop {
            let length = self.read_length();
            if whole.is_empty() && range.end.saturating_sub(range.start) <= length {
                return read(&range);
            }
            let starts = range.clone().step_by(length as usize);
            let starts = starts.take(if whole.is_empty() { 1 } else { READS as usize });
            let parts = Vec::from_iter(starts.map(|at| at..range.end.min(at + length)));
            for (part, bytes) in parts.iter().zip(read_all(&parts, read)) {
                let bytes = bytes?;
                whole.extend_from_slice(&bytes);
                range.start = part.end;
                if range.is_empty() || (bytes.len() as u64) < part.end - part.start {
                    return Ok(whole.into());
                }
            }
        }
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        (self.lane).carry(count, || self.source.read_end(name, count))
    }

    fn is_object_store(&self) -> bool {
        self.source.is_object_store()
    }

    fn is_archive(&self) -> bool {
        self.source.is_archive()
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{MemoryDisk, write_atomic};

    use super::*;

    /// Notes the length of each read.
    #[derive(Default)]
    struct Bucket(Mutex<Vec<u64>>);

    impl FileSource for Bucket {
        fn label(&self) -> String {
            "bucket".into()
        }

        fn list(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
            Ok(Vec::new())
        }

        fn read(&self, _: &str, range: Range<u64>) -> io::Result<Bytes> {
            self.0.lock().push(range.end - range.start);
            Ok(range.map(|_| 0).collect())
        }

        fn is_object_store(&self) -> bool {
            true
        }
    }

    #[test]
    fn what_a_node_needs_of_a_bucket_is_read_a_mebibyte_at_a_time() {
        let bucket = Arc::new(Bucket::default());
        let paced = Bandwidth::default().spare(bucket.clone(), Purpose::Fetch);
        assert_eq!(paced.read("file", 0..3 << 20).unwrap().len(), 3 << 20);
        assert_eq!(*bucket.0.lock(), [1 << 20; 3]);
    }

    #[test]
    fn a_read_in_parts_gives_what_one_read_gives() {
        let disk = Arc::new(MemoryDisk::new(0));
        let file = Vec::from_iter((0..3u32 << 20).map(|at| (at % 251) as u8));
        write_atomic(&*disk, "file", &file).unwrap();
        let ends = [0, 1, 128 << 10, (1 << 20) + 7, 3 << 20, 4 << 20, u64::MAX];
        for (start, end) in ends[..5]
            .iter()
            .flat_map(|start| ends.map(|end| (*start, end)))
        {
            let paced = Bandwidth::default().spare(disk.clone(), Purpose::Check);
            let range = start..end.max(start);
            assert!(
                paced.read("file", range.clone()).unwrap() == disk.read("file", range).unwrap()
            );
        }
    }
}
