//! A small S3 bucket on loopback with Object Lock, which can expire a key, refuse uploads or hang.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::{Mutex, MutexGuard};

pub struct Bucket {
    pub url: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    /// The one access key that is good.
    pub key: String,
    pub refuses_uploads: bool,
    pub hangs: bool,
    pub objects: BTreeMap<String, Vec<u8>>,
    pub refuses_to_list_segments: bool,
    /// The objects that a rule has moved to cold storage.
    pub cold: BTreeSet<String>,
    /// How often each range of each object has been asked for.
    pub read: BTreeMap<(String, String), usize>,
}

/// A status, further headers and a body.
type Reply = (u16, String, Vec<u8>);

impl Bucket {
    /// It is `s3://bucket`.
    pub fn start(key: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::new(Mutex::new(State {
            key: key.into(),
            ..State::default()
        }));
        let shared = state.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = shared.clone();
                thread::spawn(move || serve(stream, &state));
            }
        });
        Self { url, state }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

fn serve(mut stream: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let header = |name: &str| {
        head.iter()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    };
    let mut body = vec![0; header("content-length").map_or(0, |length| length.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let mut words = head.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ');
    let (method, target) = (
        words.next().unwrap(),
        words.next().unwrap().replace("%2F", "/"),
    );
    if state.lock().hangs {
        return stream.read(&mut [0]).map(drop);
    }
    let error = |status, code: &str| {
        (
            status,
            String::new(),
            format!("<Error><Code>{code}</Code><Token-0>SECRET</Token-0></Error>").into(),
        )
    };
    let (mut state, name) = (state.lock(), target.trim_start_matches("/bucket/"));
    let (status, headers, body) = match method {
        _ if !header("authorization")
            .unwrap()
            .contains(&format!("={}/", state.key)) =>
        {
            error(400, "ExpiredToken")
        }
        "PUT" if state.refuses_uploads => error(403, "AccessDenied"),
        "PUT"
            if header("x-amz-checksum-sha256")
                .or(header("content-md5"))
                .is_none() =>
        {
            error(400, "InvalidRequest")
        }
        "PUT" => {
            state.cold.remove(name);
            state.objects.insert(name.into(), body);
            (200, String::new(), Vec::new())
        }
        _ if state.refuses_to_list_segments && target.contains("prefix=ledger/") => {
            error(403, "AccessDenied")
        }
        "GET" if state.cold.contains(name) => error(403, "InvalidObjectState"),
        _ if target.contains("list-type=2") => state.list(&target),
        _ if target.contains("versions=") => error(501, "NotImplemented"),
        _ => {
            let range = header("range");
            *(state
                .read
                .entry((name.into(), range.unwrap_or_default().into())))
            .or_default() += 1;
            (state.objects.get(name))
                .map_or(error(404, "NoSuchKey"), |object| part_of(object, range))
        }
    };
    drop(state);
    write!(
        stream,
        "HTTP/1.1 {status} X\r\nconnection: close\r\netag: \"1\"\r\ncontent-length: {}\r\n\
         last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n{headers}\r\n",
        body.len()
    )?;
    stream.write_all(if method == "HEAD" { &[] } else { &body })
}

fn part_of(object: &[u8], range: Option<&str>) -> Reply {
    let Some((first, last)) = range.and_then(|range| range.strip_prefix("bytes=")?.split_once('-'))
    else {
        return (200, String::new(), object.into());
    };
    let (length, last): (_, usize) = (object.len(), last.parse().unwrap());
    let part = first
        .parse()
        .map_or(length.saturating_sub(last)..length, |first| {
            first..length.min(last + 1)
        });
    if part.is_empty() {
        return (416, String::new(), Vec::new());
    }
    let header = format!(
        "content-range: bytes {}-{}/{length}\r\n",
        part.start,
        part.end - 1
    );
    (206, header, object[part].into())
}

impl State {
    /// All in one page.
    fn list(&self, target: &str) -> Reply {
        let parameter = |name: &str| {
            target
                .split(['?', '&'])
                .find_map(|pair| pair.strip_prefix(name))
                .unwrap_or_default()
        };
        let (prefix, after) = (
            parameter("prefix="),
            parameter("start-after=").replace("%7E", "~"),
        );
        let is_listed = |name: &&String| {
            **name > after
                && name
                    .strip_prefix(prefix)
                    .is_some_and(|rest| !rest.contains('/'))
        };
        let contents = self.objects.keys().filter(is_listed).map(|name| {
            let size = self.objects[name].len();
            format!("<Contents><Key>{name}</Key><Size>{size}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>")
        });
        let page = format!(
            "<ListBucketResult>{}</ListBucketResult>",
            String::from_iter(contents)
        );
        (200, String::new(), page.into())
    }
}
