//! Answering calls for a node's files, and making them.

mod peer;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use kedge_rules::rights::FileReader;
use kedge_store::packed::Sent;
use kedge_store::{
    COMMIT, FileSource, HighWaterMark, LEDGER, PIECES, RANGES, SET_ASIDE, SNAPSHOTS, SYNCED,
    UNCONFIRMED, UNSEALED,
};
use kedge_trust::Code;

pub use self::peer::PeerFiles;
use crate::{
    AskReplay, FileCall, ListFiles, ListPage, ListUnsealed, ReadArchive, ReadEnd, ReadFile,
    ReadPacked, ReadTally, Refusal, Reply, Request,
};

/// The most that one call reads.
pub const CHUNK: u64 = 4 << 20;
/// The most names that one call lists.
pub const PAGE: usize = 16 << 10;

fn check_folder(folder: &str) -> Result<(), Refusal> {
    let is_shared = [
        LEDGER,
        SNAPSHOTS,
        PIECES,
        UNSEALED,
        UNCONFIRMED,
        RANGES,
        SET_ASIDE,
        kedge_store::ids::IDS,
    ]
    .contains(&folder);
    is_shared
        .then_some(())
        .ok_or_else(|| Refusal::new(Code::NotFound, format!("{folder} is not shared")))
}

fn list(source: &dyn FileSource, folder: &str) -> Result<Vec<(String, u64)>, Refusal> {
    check_folder(folder)?;
    Ok(source.list(folder)?)
}

fn page(source: &dyn FileSource, call: ListPage) -> Reply {
    let list = |()| Ok(source.list_after(&call.folder, &call.after, call.limit.min(PAGE))?);
    ListPage::reply(check_folder(&call.folder).and_then(list))
}

fn unsealed(source: &dyn FileSource) -> Reply {
    ListUnsealed::reply(source.list_unsealed().map_err(Refusal::from))
}

fn read(source: &dyn FileSource, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Refusal> {
    let end = (range.end).clamp(range.start, range.start.saturating_add(CHUNK));
    if_shared(name, || source.read(name, range.start..end))
}

fn end(source: &dyn FileSource, ReadEnd { name, count }: ReadEnd) -> Reply {
    ReadEnd::reply(if_shared(&name, || {
        source.read_end(&name, count.min(CHUNK))
    }))
}

/// Whether `name` is in one of the folders that peers may read.
pub fn is_shared(name: &str) -> bool {
    check_folder(folder_of(name)).is_ok()
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// `None` if there is no such file.
pub fn if_shared<T>(
    name: &str,
    read: impl FnOnce() -> io::Result<T>,
) -> Result<Option<T>, Refusal> {
    let notes = [
        HighWaterMark::FILE,
        COMMIT,
        SYNCED,
        kedge_history::FORMER_ARCHIVE,
    ];
    if !notes.contains(&name) {
        check_folder(folder_of(name))?;
    }
    match read() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(Some(read?)),
    }
}

pub fn not_relaying() -> Refusal {
    Refusal::new(Code::NotFound, "this node fetches for nobody")
}

/// Answers another node's call for the files of `source`. Blocks.
pub fn answer(_: FileReader, source: &dyn FileSource, call: FileCall) -> Reply {
    match call {
        FileCall::List(ListFiles(folder)) => ListFiles::reply(list(source, &folder)),
        FileCall::Read(ReadFile { name, start, end }) => {
            ReadFile::reply(read(source, &name, start..end))
        }
        FileCall::Packed(ReadPacked(part)) => {
            let packed = |bytes: Option<Bytes>| bytes.map(|it| Sent::Plain(it).packed());
            ReadPacked::reply(read(source, &part.name, part.range).map(packed))
        }
        FileCall::Page(call) => page(source, call),
        FileCall::Unsealed(_) => unsealed(source),
        FileCall::End(call) => end(source, call),
        // Only a running replica helps with a restore. Without one, the caller does all itself.
        FileCall::Replay(_) => AskReplay::reply(Ok(None)),
        FileCall::Tally(_) => ReadTally::reply(Ok(None)),
        FileCall::Archived(_) => ReadArchive::reply(Ok(None)),
        FileCall::Relayed(_) => Err(not_relaying()),
        FileCall::Source(_) => Err(Refusal::new(Code::BadRequest, "this node is no mirror")),
    }
}
