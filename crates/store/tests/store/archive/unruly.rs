//! A server on loopback that serves one file under every name, as well or as badly as it is told.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use bytes::Bytes;

#[derive(Clone, Copy, Debug)]
pub enum Mood {
    Honest,
    /// Sends a little at a time.
    Slow,
    /// Answers 503.
    Busy,
    /// Answers with this status and code, and quotes the request's token, as Amazon does.
    Refuses(u16, &'static str),
    /// Never answers.
    Silent,
    /// Sends half, then nothing.
    Stalls,
    /// Sends half, then closes.
    HangsUp,
    SendsTooMuch,
    WrongRange,
}

pub struct Unruly {
    url: String,
}

impl Unruly {
    /// Each request meets the next mood, and the last one lasts.
    pub fn start(file: Bytes, moods: &[Mood]) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let moods = Vec::from(moods)
            .into_iter()
            .chain(std::iter::repeat(moods[moods.len() - 1]));
        thread::spawn(move || {
            for (stream, mood) in listener.incoming().flatten().zip(moods) {
                let file = file.clone();
                thread::spawn(move || answer(stream, &file, mood));
            }
        });
        Self { url }
    }

    pub fn url(&self) -> &str {
        &self.url
    }
}

fn answer(mut stream: TcpStream, file: &[u8], mood: Mood) -> io::Result<()> {
    let (mut first, last) = requested_range(&stream, file.len());
    let mut body = file[first..=last].to_vec();
    match mood {
        Mood::Busy => {
            return stream
                .write_all(b"HTTP/1.1 503 Busy\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        }
        Mood::Refuses(status, code) => {
            let body = format!("<Error><Code>{code}</Code><Token-0>FwoSECRET</Token-0></Error>");
            let head = "connection: close\r\ncontent-length";
            return write!(
                stream,
                "HTTP/1.1 {status} X\r\n{head}: {}\r\n\r\n{body}",
                body.len()
            );
        }
        Mood::Silent => return stream.read(&mut [0]).map(drop),
        Mood::SendsTooMuch => body.extend_from_slice(file),
        Mood::WrongRange => first += 1,
        _ => {}
    }
    write!(
        stream,
        "HTTP/1.1 206 Partial Content\r\nconnection: close\r\netag: \"1\"\r\n\
         last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\ncontent-length: {}\r\n\
         content-range: bytes {first}-{last}/{}\r\n\r\n",
        body.len(),
        file.len()
    )?;
    match mood {
        Mood::Slow => body.chunks(2000).try_for_each(|chunk| {
            thread::sleep(Duration::from_millis(20));
            stream.write_all(chunk)
        }),
        Mood::HangsUp => stream.write_all(&body[..body.len() / 2]),
        Mood::Stalls => {
            stream.write_all(&body[..body.len() / 2])?;
            stream.read(&mut [0]).map(drop)
        }
        _ => stream.write_all(&body),
    }
}

/// The first and last byte that the request asks for.
fn requested_range(stream: &TcpStream, length: usize) -> (usize, usize) {
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    let headers: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let range = headers
        .iter()
        .find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let (first, last) = range.map_or((0, usize::MAX), |(first, last)| {
        (first.parse().unwrap(), last.parse().unwrap())
    });
    (first, last.min(length - 1))
}
