//! A peer, for one search that may look for many files that it lacks.
//!
//! S3 stops answering, and every node has dropped the old segments. A bank's search bisects for where
//! they end, and asks each peer 800 times, in turn. At 30 ms that outlasts every attempt, and no file is paid.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::FileSource;
use parking_lot::Mutex;

/// A folder with this many files is not remembered. A peer that has so many lacks few.
const MOST_NAMES: usize = 4096;

/// Lists a folder when it first misses a file there, and from then on goes by that listing.
pub(super) struct ListedOnce {
    peer: Arc<dyn FileSource>,
    folders: Mutex<HashMap<String, Listing>>,
}

#[derive(Clone)]
enum Listing {
    /// In order.
    Whole(Arc<[String]>),
    TooLong,
    Failed(ErrorKind, String),
}

impl ListedOnce {
    pub fn over(peer: Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        let folders = Mutex::default();
        Arc::new(Self { peer, folders })
    }

    fn listing(&self, folder: &str) -> Listing {
        let list = || match self.peer.list_after(folder, "", MOST_NAMES) {
            Ok(names) if names.len() < MOST_NAMES => Listing::Whole(names.into()),
            Ok(_) => Listing::TooLong,
            Err(why) => Listing::Failed(why.kind(), why.to_string()),
        };
        let mut folders = self.folders.lock();
        folders.entry(folder.into()).or_insert_with(list).clone()
    }

    fn unless_absent<T>(&self, name: &str, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let folder = name.rsplit_once('/').map_or("", |(folder, _)| folder);
        match self.folders.lock().get(folder) {
            Some(Listing::Whole(names))
                if names.binary_search_by(|it| (**it).cmp(name)).is_err() =>
            {
                return Err(ErrorKind::NotFound.into());
            }
            Some(Listing::Failed(kind, why)) => return Err(io::Error::new(*kind, why.clone())),
            _ => {}
        }
        let answer = read();
        if answer.is_err() {
            self.listing(folder);
        }
        answer
    }
}

impl FileSource for ListedOnce {
    fn label(&self) -> String {
        self.peer.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.peer.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        match self.listing(folder) {
            Listing::Whole(names) => {
                let later = names.iter().skip_while(|name| name.as_str() <= after);
                Ok(later.take(limit).cloned().collect())
            }
            Listing::TooLong => self.peer.list_after(folder, after, limit),
            Listing::Failed(kind, why) => Err(io::Error::new(kind, why)),
        }
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.unless_absent(name, || self.peer.read(name, range))
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.unless_absent(name, || self.peer.read_end(name, count))
    }
}
