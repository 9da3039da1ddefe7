//! Another node's segments and snapshots, as just another source.

use std::io;
use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_store::FileSource;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{CHUNK, PAGE};
use crate::{
    Connection, FileCall, ListFiles, ListPage, ListUnsealed, ReadEnd, ReadFile, Refusal, Request,
    TypedCall,
};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNKS_AT_ONCE: usize = 4;
/// A peer that fell silent is passed over for this long, so that it costs one wait and not one a file.
const SHUNNED: Duration = Duration::from_secs(10);

/// A peer's files, over a connection of their own.
pub struct PeerFiles {
    connection: Connection,
    pub idle_timeout: Duration,
    runtime: Handle,
    cancelled: CancellationToken,
    silent_since: Mutex<Option<Instant>>,
    /// Each call that is under way holds this, for whoever counts them.
    pub calls: Weak<()>,
}

impl PeerFiles {
    /// Reads fail once `cancelled`.
    pub fn new(connection: Connection, cancelled: &CancellationToken) -> Self {
        Self {
            connection,
            idle_timeout: READ_TIMEOUT,
            runtime: Handle::current(),
            cancelled: cancelled.clone(),
            silent_since: Mutex::default(),
            calls: Weak::new(),
        }
    }

    fn ask<R: Request<Family = FileCall>>(&self, request: R) -> io::Result<R::Reply> {
        // Reads come from threads of their own, and a simulation's clock is its runtime's.
        let _clock = self.runtime.enter();
        if self
            .silent_since
            .lock()
            .is_some_and(|since| since.elapsed() < SHUNNED)
        {
            return Err(io::Error::other(format!(
                "{} is not answering",
                self.label()
            )));
        }
        let call = TypedCall::for_files(request);
        let _waiting = self.calls.upgrade();
        let asking = || {
            let asking = self.connection.ask(&call, self.idle_timeout);
            self.runtime
                .block_on(self.cancelled.run_until_cancelled(asking))
        };
        let answer = self.connection.ask_in_place(&call).or_else(asking);
        let answer = answer.ok_or_else(|| io::Error::other("the read was called off"))?;
        if answer.as_ref().is_err_and(Refusal::is_silence) {
            *self.silent_since.lock() = Some(Instant::now());
        }
        answer.map_err(io::Error::other)
    }
}

impl FileSource for PeerFiles {
    fn label(&self) -> String {
        self.connection.peer().name.clone()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.ask(ListFiles(folder.into()))
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        let mut names = Vec::<String>::new();
        loop {
            let wanted = (limit - names.len()).min(PAGE);
            let page = self.ask(ListPage {
                folder: folder.into(),
                after: names.last().map_or(after, String::as_str).into(),
                limit: wanted,
            })?;
            let is_last = page.len() < wanted;
            names.extend(page.into_iter().take(wanted));
            if is_last || names.len() == limit {
                return Ok(names);
            }
        }
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.ask(ListUnsealed)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        let call = ReadEnd {
            name: name.into(),
            count,
        };
        let (bytes, length) = self.ask(call)?.ok_or(io::ErrorKind::NotFound)?;
        if count.min(length) <= CHUNK {
            return Ok((bytes, length));
        }
        Ok((
            self.read(name, length.saturating_sub(count)..length)?,
            length,
        ))
    }

    /// A read to the end is of an open segment, which a recovery waits for. So after the first chunk
    /// it asks for several at once.
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let chunk = |start: &u64| {
            let (name, start, end) = (name.into(), *start, range.end);
            let chunk = self.ask(ReadFile { name, start, end })?;
            chunk.ok_or(io::Error::from(io::ErrorKind::NotFound))
        };
        let mut chunks = Vec::<Bytes>::new();
        loop {
            let at_once = match range.end == u64::MAX && !chunks.is_empty() {
                true => CHUNKS_AT_ONCE,
                false => 1,
            };
            let start_of = |place| range.start + place as u64 * CHUNK;
            let starts = Vec::from_iter((chunks.len()..).take(at_once).map(start_of));
            for (start, next) in starts.iter().zip(read_all(&starts, chunk)) {
                let next = next?;
                let is_last = next.len() as u64 != CHUNK || start + CHUNK >= range.end;
                if is_last && chunks.is_empty() {
                    return Ok(next);
                }
                chunks.push(next);
                if is_last {
                    return Ok(chunks.concat().into());
                }
            }
        }
    }
}
