//! Reads the log for another node: from memory, or from a segment that was sealed since it was opened.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kedge_store::{Disk, Entry, Index};
use kedge_tasks::offload;
use parking_lot::RwLock;

use crate::{OwnSegment, Window};

#[derive(Clone)]
pub struct LogReader {
    window: Arc<RwLock<Window>>,
    disk: Arc<dyn Disk>,
    /// The sealed segment that this reader is working through.
    reread: Arc<Vec<Entry>>,
}

impl LogReader {
    pub(crate) fn new(window: Arc<RwLock<Window>>, disk: Arc<dyn Disk>) -> Self {
        Self {
            window,
            disk,
            reread: Arc::default(),
        }
    }

    /// The first entries of `range`: up to `limit` bytes after the first, and not past the end of a
    /// sealed segment. An error names the segment that could not be read.
    pub async fn read(
        &mut self,
        range: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Entry>, (OwnSegment, io::Error)> {
        let segment = {
            let window = self.window.read();
            match window.evicted(Index(range.start)) {
                Some(segment) => segment,
                None => {
                    self.reread = Arc::default();
                    return Ok(take(window.range(range), limit));
                }
            }
        };
        if !(self.reread.iter()).any(|entry| entry.id.index.0 == range.start) {
            let disk = self.disk.clone();
            let read = offload(move || segment.read(&*disk)).await;
            self.reread = Arc::new(read.map_err(|error| (segment, error))?);
        }
        let is_wanted = |entry: &&Entry| range.contains(&entry.id.index.0);
        Ok(take(self.reread.iter().filter(is_wanted), limit))
    }

    /// The same for a log that ends with a block that has transactions, as `range` does. Gives none
    /// if they cannot be had here.
    pub async fn read_to_a_block(&mut self, mut range: Range<u64>, limit: usize) -> Vec<Entry> {
        let mut entries = Vec::new();
        loop {
            let more = self.read(range.clone(), limit).await.unwrap_or_default();
            if more.is_empty() {
                return more;
            }
            range.start += more.len() as u64;
            entries.extend(more);
            let is_full = |entry: &Entry| entry.block().is_some_and(|block| block.count > 0);
            if let Some(last) = entries.iter().rposition(is_full) {
                entries.truncate(last + 1);
                return entries;
            }
        }
    }
}

fn take<'a>(entries: impl Iterator<Item = &'a Entry>, limit: usize) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let fits = bytes == 0 || bytes + entry.encoded_len() <= limit;
        bytes += entry.encoded_len();
        fits
    };
    entries.take_while(fits).cloned().collect()
}
