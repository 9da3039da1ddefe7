//! The archive, as an S3 bucket in a place of its own, so that what it sends crosses a link.
//!
//! It serves a folder, checks no signature, and lists a whole folder in one page.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path as Key, Query, State};
use axum::http::header::{CONTENT_RANGE, ETAG, LAST_MODIFIED, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use kedge_store::{FileSource, LocalDisk};
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::block_in_place;

use super::network::Network;
use super::places;

pub const LOCATION: &str = "s3://archive";
const PORT: u16 = 9000;
const VERSION: [(axum::http::HeaderName, &str); 2] = [
    (ETAG, "\"1\""),
    (LAST_MODIFIED, "Thu, 01 Jan 2026 00:00:00 GMT"),
];

type Folder = State<Arc<Path>>;

/// Serves until it is dropped.
pub struct Bucket(Option<Runtime>);

impl Bucket {
    pub fn start(network: &Network, folder: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let mut threads = Builder::new_multi_thread();
        threads.on_thread_start(network.door(places::ARCHIVE));
        let threads = threads.worker_threads(4).enable_all().build()?;
        let routes = Router::new()
            .route("/archive", get(list))
            .route("/archive/{*name}", get(read).put(write))
            .layer(DefaultBodyLimit::disable())
            .with_state(Arc::<Path>::from(folder));
        let listening = threads.spawn(TcpListener::bind((places::ARCHIVE.address(), PORT)));
        let listener = threads.block_on(listening)??;
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        threads.spawn(axum::serve(listener, routes).into_future());
        Ok(Self(Some(threads)))
    }

    /// What a program needs to find it.
    pub fn variables() -> [(&'static str, String); 3] {
        let endpoint = format!("http://{}:{PORT}", places::ARCHIVE.address());
        [
            ("AWS_ENDPOINT", endpoint),
            ("AWS_ACCESS_KEY_ID", "bench".into()),
            ("AWS_SECRET_ACCESS_KEY", "bench".into()),
        ]
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        self.0
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

async fn list(State(folder): Folder, Query(query): Query<HashMap<String, String>>) -> Response {
    if query.contains_key("versions") {
        return refusal(StatusCode::NOT_IMPLEMENTED, "NotImplemented");
    }
    let asked = |name: &str| query.get(name).map_or("", String::as_str);
    answer(|| {
        let files = LocalDisk::new(&*folder).list(asked("prefix").trim_end_matches('/'))?;
        let later = files
            .iter()
            .filter(|(name, _)| **name > *asked("start-after"));
        let contents = String::from_iter(later.map(|(name, size)| {
            format!("<Contents><Key>{name}</Key><Size>{size}</Size></Contents>")
        }));
        Ok(format!("<ListBucketResult>{contents}</ListBucketResult>").into_response())
    })
}

async fn read(State(folder): Folder, Key(name): Key<String>, headers: HeaderMap) -> Response {
    let range = headers.get(RANGE).and_then(|it| it.to_str().ok());
    let range = range.and_then(|it| it.strip_prefix("bytes=")?.split_once('-'));
    answer(|| {
        let files = LocalDisk::new(&*folder);
        let (_, length) = files.read_end(&name, 0)?;
        let part = match range.map(|(first, last)| (first.parse(), last.parse::<u64>())) {
            None => return Ok((VERSION, files.read(&name, 0..length)?).into_response()),
            Some((Ok(first), last)) => first..last.map_or(length, |last| length.min(last + 1)),
            Some((Err(_), count)) => length.saturating_sub(count.unwrap_or(0))..length,
        };
        if part.is_empty() {
            return Ok(refusal(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange"));
        }
        let place = format!("bytes {}-{}/{length}", part.start, part.end - 1);
        let (place, bytes) = ([(CONTENT_RANGE, place)], files.read(&name, part)?);
        Ok((StatusCode::PARTIAL_CONTENT, VERSION, place, bytes).into_response())
    })
}

async fn write(State(folder): Folder, Key(name): Key<String>, bytes: Bytes) -> Response {
    answer(|| {
        let (path, outside) = (folder.join(name), folder.parent().unwrap_or(&folder));
        let whole = NamedTempFile::new_in(outside)?;
        std::fs::write(&whole, bytes)?;
        std::fs::create_dir_all(path.parent().unwrap_or(&folder))?;
        whole.persist(path)?;
        Ok(VERSION.into_response())
    })
}

fn answer(work: impl FnOnce() -> io::Result<Response>) -> Response {
    block_in_place(work).unwrap_or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => refusal(StatusCode::NOT_FOUND, "NoSuchKey"),
        _ => refusal(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
    })
}

fn refusal(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>")).into_response()
}
