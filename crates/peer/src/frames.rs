//! The bytes of calls and replies.
//!
//! A frame is a length, then the protocol version, a call number and a postcard value.

use std::io;

use bytes::{Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;
use tokio_util::codec::{Decoder, FramedRead, LengthDelimitedCodec};

const VERSION: u8 = 1;
/// Above the largest block, which holds one 16 MiB request.
pub const LARGEST_FRAME: usize = 64 << 20;
/// Calls under way on one connection.
pub const OPEN_CALLS: usize = 32_768;
/// The number of a frame that answers no call, and only says that a call's bytes keep coming.
pub const STILL_RECEIVING: u64 = u64::MAX;

/// Splits a stream into frames of at most `longest` bytes. Calls `on_part` whenever bytes arrive
/// and leave a frame unfinished, which is all the progress that a slow link shows.
pub fn read<R: AsyncRead, F: FnMut()>(
    from: R,
    longest: usize,
    on_part: F,
) -> FramedRead<R, Parts<F>> {
    let codec = LengthDelimitedCodec::builder()
        .max_frame_length(longest)
        .new_codec();
    FramedRead::new(from, Parts { codec, on_part })
}

pub struct Parts<F> {
    codec: LengthDelimitedCodec,
    on_part: F,
}

impl<F: FnMut()> Decoder for Parts<F> {
    type Item = BytesMut;
    type Error = io::Error;

    fn decode(&mut self, received: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        let frame = self.codec.decode(received)?;
        if frame.is_none() && !received.is_empty() {
            (self.on_part)();
        }
        Ok(frame)
    }
}

/// A whole frame, with its length, so that writing it takes no further copy.
pub fn encode(number: u64, value: &impl Serialize) -> Bytes {
    let mut frame = vec![0; size_of::<u32>()];
    postcard::to_io(&(VERSION, number, value), &mut frame).expect("messages have a postcard form");
    let (length, rest) = frame.split_at_mut(size_of::<u32>());
    length.copy_from_slice(&u32::try_from(rest.len()).unwrap_or(u32::MAX).to_be_bytes());
    frame.into()
}

pub fn split(frame: &[u8]) -> io::Result<(u64, &[u8])> {
    match postcard::take_from_bytes::<(u8, u64)>(frame).map_err(io::Error::other)? {
        ((VERSION, number), body) => Ok((number, body)),
        ((other, _), _) => Err(io::Error::other(format!(
            "the peer speaks protocol version {other}, and this node version {VERSION}"
        ))),
    }
}

/// Reads one frame's call number and value.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<(u64, T)> {
    let (number, body) = split(frame)?;
    Ok((
        number,
        postcard::from_bytes(body).map_err(io::Error::other)?,
    ))
}

/// Writes frames as they come, flushing once for all that are waiting.
pub async fn pump(
    mut frames: mpsc::Receiver<Bytes>,
    to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut sink = BufWriter::new(to);
    let mut batch = Vec::new();
    while frames.recv_many(&mut batch, 256).await > 0 {
        for frame in batch.drain(..) {
            sink.write_all(&frame).await?;
        }
        sink.flush().await?;
    }
    Ok(())
}
