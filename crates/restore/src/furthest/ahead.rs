//! Asks an object store, all at once, what a search is going to ask it one request after another.
//!
//! A recovery searches the archive in each dry run, at its look and behind its fence, and each search
//! asks nearly what the last did. Only the questions are remembered. Every answer is the store's
//! own, given during this search, so a file that has come, gone or been mended is never missed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::thread;

use bytes::Bytes;
use kedge_store::{
    Conflict, FileSource, HighWaterMark, LONGEST_NOTE, Marker, SNAPSHOTS, UNCONFIRMED, UNSEALED,
};
use parking_lot::Mutex;

use super::runs::FIRST_PAGE;

const MOST_EXPECTED: usize = 32;
/// A longer read is of entries, which the next search knows.
const LONGEST_EXPECTED: usize = 1 << 20;

/// The requests that a search is expected to make.
#[derive(Clone, Debug)]
pub struct Expected(Vec<Request>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    List(String),
    Page(String, String, usize),
    Read(String, u64, u64),
    End(String, u64),
}

#[derive(Clone, Default)]
struct Answer {
    files: Vec<(String, u64)>,
    bytes: Bytes,
    length: u64,
}

type Slot = Arc<OnceLock<Result<Answer, (ErrorKind, String)>>>;

/// An object store for the length of one search, in which it is asked nothing twice.
pub struct ReadAhead {
    store: Arc<dyn FileSource>,
    /// Each with whether the search has asked for it.
    answers: Mutex<BTreeMap<Request, (Slot, bool)>>,
}

/// Those with which every search begins.
impl Default for Expected {
    fn default() -> Self {
        let note = |name: &str| Request::Read(name.into(), 0, LONGEST_NOTE);
        Self(vec![
            note(Marker::FILE),
            note(Conflict::FILE),
            note(kedge_store::Moved::FILE),
            note(HighWaterMark::FILE),
            Request::List(SNAPSHOTS.into()),
            Request::Page(UNSEALED.into(), String::new(), FIRST_PAGE),
            Request::Page(UNCONFIRMED.into(), String::new(), FIRST_PAGE),
        ])
    }
}

impl Expected {
    pub fn count(&self) -> usize {
        self.0.len()
    }
}

impl ReadAhead {
    pub fn begin(store: Arc<dyn FileSource>, expected: &Expected) -> Arc<Self> {
        let answers = Mutex::default();
        let ahead = Arc::new(Self { store, answers });
        for request in expected.0.iter().cloned() {
            let ahead = ahead.clone();
            thread::spawn(move || drop(ahead.answer(request, false)));
        }
        ahead
    }

    /// What the next search is likely to ask.
    pub fn expected(&self) -> Expected {
        let is_short = |slot: &Slot| {
            let answer = slot.get().and_then(|answer| answer.as_ref().ok());
            answer.is_none_or(|answer| answer.bytes.len() <= LONGEST_EXPECTED)
        };
        let answers = self.answers.lock();
        let asked = (answers.iter()).filter(|(_, (slot, was_asked))| *was_asked && is_short(slot));
        let asked = asked.map(|(request, _)| request.clone());
        Expected(asked.take(MOST_EXPECTED).collect())
    }

    fn answer(&self, request: Request, is_asked: bool) -> io::Result<Answer> {
        let slot = {
            let mut answers = self.answers.lock();
            let (slot, was_asked) = answers.entry(request.clone()).or_default();
            *was_asked |= is_asked;
            slot.clone()
        };
        let ask = || (self.ask(request)).map_err(|error| (error.kind(), error.to_string()));
        (slot.get_or_init(ask).clone()).map_err(|(kind, message)| io::Error::new(kind, message))
    }

    fn ask(&self, request: Request) -> io::Result<Answer> {
        let (store, mut answer) = (&self.store, Answer::default());
        match request {
            Request::List(folder) => answer.files = store.list(&folder)?,
            Request::Page(folder, after, limit) => {
                let names = store.list_after(&folder, &after, limit)?.into_iter();
                answer.files = names.map(|name| (name, 0)).collect();
            }
            Request::Read(name, start, end) => answer.bytes = store.read(&name, start..end)?,
            Request::End(name, count) => {
                (answer.bytes, answer.length) = store.read_end(&name, count)?;
            }
        }
        Ok(answer)
    }
}

impl FileSource for ReadAhead {
    fn label(&self) -> String {
        self.store.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        Ok(self.answer(Request::List(folder.into()), true)?.files)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        let page = self.answer(Request::Page(folder.into(), after.into(), limit), true)?;
        Ok(page.files.into_iter().map(|(name, _)| name).collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let request = Request::Read(name.into(), range.start, range.end);
        Ok(self.answer(request, true)?.bytes)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        let answer = self.answer(Request::End(name.into(), count), true)?;
        Ok((answer.bytes, answer.length))
    }

    fn is_object_store(&self) -> bool {
        self.store.is_object_store()
    }

    fn as_bucket(&self) -> Option<&kedge_store::Archive> {
        self.store.as_bucket()
    }

    fn is_archive(&self) -> bool {
        self.store.is_archive()
    }
}
