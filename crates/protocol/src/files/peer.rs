//! Another node's segments and snapshots, as just another source.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_peer::Version;
use kedge_reader::read_all;
use kedge_store::packed::Sent;
use kedge_store::{Done, Fetch, FilePart, FileSource};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{CHUNK, PAGE};
use crate::{
    Connection, FileCall, ListFiles, ListPage, ListUnsealed, ReadEnd, ReadFile, ReadPacked,
    Refusal, Request, TypedCall,
};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNKS_AT_ONCE: usize = 4;
/// A peer that fell silent is passed over for this long, so that it costs one wait and not one a file.
const SHUNNED: Duration = Duration::from_secs(10);

/// A peer's files, over a connection of their own.
#[derive(Clone)]
pub struct PeerFiles {
    connection: Arc<Connection>,
    runtime: Handle,
    cancelled: CancellationToken,
    silent_since: Arc<Mutex<Option<Instant>>>,
}

impl PeerFiles {
    /// Reads fail once `cancelled`.
    pub fn new(connection: Connection, cancelled: &CancellationToken) -> Self {
        Self {
            connection: connection.into(),
            runtime: Handle::current(),
            cancelled: cancelled.clone(),
            silent_since: Arc::default(),
        }
    }

    fn ask<R: Request<Family = FileCall>>(&self, request: R) -> io::Result<R::Reply> {
        let call = TypedCall::for_files(request);
        self.ask_by(&call, |it| it, self.connection.ask(&call, READ_TIMEOUT))
    }

    /// Blocks for `asking`, unless a simulation answers `call` in place.
    fn ask_by<R: DeserializeOwned, T>(
        &self,
        call: &TypedCall<R>,
        convert: impl FnOnce(R) -> T,
        asking: impl Future<Output = Result<T, Refusal>>,
    ) -> io::Result<T> {
        // Reads come from threads of their own, and a simulation's clock is its runtime's.
        let _clock = self.runtime.enter();
        self.check_not_shunned()?;
        match self.connection.ask_in_place(call) {
            Some(answer) => self.note(answer.map(convert)),
            None => self.runtime.block_on(self.until_answered(asking)),
        }
    }

    async fn until_answered<T>(
        &self,
        asking: impl Future<Output = Result<T, Refusal>>,
    ) -> io::Result<T> {
        let answer = self.cancelled.run_until_cancelled(asking).await;
        self.note(answer.ok_or_else(|| io::Error::other("the read was called off"))?)
    }

    fn check_not_shunned(&self) -> io::Result<()> {
        match (self.silent_since.lock()).is_some_and(|since| since.elapsed() < SHUNNED) {
            true => Err(io::Error::other(format!(
                "{} is not answering",
                self.label()
            ))),
            false => Ok(()),
        }
    }

    fn note<T>(&self, answer: Result<T, Refusal>) -> io::Result<T> {
        if answer.as_ref().is_err_and(Refusal::is_silence) {
            *self.silent_since.lock() = Some(Instant::now());
        }
        answer.map_err(io::Error::other)
    }

    /// Up to a [`CHUNK`] of `part`, packed if the peer's program can do that.
    async fn packed(&self, part: FilePart) -> Result<Option<Sent>, Refusal> {
        let (connection, patience) = (&self.connection, READ_TIMEOUT);
        if connection.version().await? >= Version::V4 {
            return connection
                .ask(&TypedCall::for_files(ReadPacked(part)), patience)
                .await;
        }
        Ok(connection
            .ask(&plain(part), patience)
            .await?
            .map(Sent::Plain))
    }

    /// A log is worth packing. Other reads that block are short, or of history that nobody waits for.
    fn chunk(&self, part: FilePart) -> io::Result<Bytes> {
        let (call, is_log) = (plain(part.clone()), part.range.end == u64::MAX);
        let asking = async {
            match is_log {
                true => self.packed(part).await,
                false => Ok(self
                    .connection
                    .ask(&call, READ_TIMEOUT)
                    .await?
                    .map(Sent::Plain)),
            }
        };
        let sent = self.ask_by(&call, |bytes| bytes.map(Sent::Plain), asking)?;
        sent.ok_or(io::ErrorKind::NotFound)?.unpack(CHUNK)
    }
}

fn plain(FilePart { name, range }: FilePart) -> TypedCall<Option<Bytes>> {
    let (start, end) = (range.start, range.end);
    TypedCall::for_files(ReadFile { name, start, end })
}

impl Fetch for PeerFiles {
    fn warm(&self) {
        self.connection.warm();
    }

    fn begin(&self, part: FilePart, done: Done) {
        let this = self.clone();
        let reading = async move {
            this.check_not_shunned()?;
            let sent = this.until_answered(this.packed(part)).await?;
            Ok(sent.ok_or(io::ErrorKind::NotFound)?)
        };
        self.runtime.spawn(async { done(reading.await) });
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

    fn as_fetch(&self) -> Option<Arc<dyn Fetch>> {
        Some(Arc::new(self.clone()))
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
            let (name, range) = (name.into(), *start..range.end);
            self.chunk(FilePart { name, range })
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
