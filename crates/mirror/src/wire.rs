//! What mirrors say to each other and to replicas.
//!
//! A stream starts with an [`StreamPurpose`] that names its purpose. A message is a 32-bit length and a
//! postcard value. Pieces and blocks follow their message as raw bytes, so that they are read once
//! into the buffer that keeps them. No length is believed before it is checked against a limit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use kedge_api::query::{Answer, Query};
use kedge_books::{Member, Principal};
use kedge_peer::{Limits, Network, Stream};
use kedge_protocol::{Refusal, Retired};
use kedge_trust::{Fingerprint, Hash, Seqno};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::time::timeout;

use super::pieces::PieceNumber;
use super::position::Position;

const VERSION: u8 = 1;
/// Twice the outline of a snapshot that has every account that can be numbered.
const LARGEST_MESSAGE: usize = 64 << 20;
/// The memory that a claimed length gets before its bytes have come.
const FIRST_ROOM: usize = 4 << 20;
/// A longer call ends the connection that all of a mirror's reads share. So there is ample room for
/// any query that fits a request's head of 16 KiB.
pub const CALL_LIMITS: Limits = Limits {
    call_bytes: 64 << 10,
    open_calls: 128,
};
/// Both ends of a stream say something at least this often.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A peer that neither sends nor takes a byte for this long is taken for dead.
pub const SILENCE: Duration = Duration::from_secs(10);

/// The first message of a stream. `insist` says that no other node would do.
#[derive(Debug, Serialize, Deserialize)]
pub enum StreamPurpose {
    /// [`Call`]s follow, in the framing of [`kedge_peer`].
    Calls,
    /// [`Ask`]s follow, answered by [`Give`]s.
    Pieces { identity: Fingerprint, insist: bool },
    /// Asks for [`Feed`] messages.
    Feed {
        identity: Fingerprint,
        after: Seqno,
        insist: bool,
    },
}

impl StreamPurpose {
    pub fn identity(&self) -> Option<Fingerprint> {
        match self {
            Self::Calls => None,
            Self::Pieces { identity, .. } | Self::Feed { identity, .. } => Some(*identity),
        }
    }

    /// After a recovery, nodes under different identities have nothing to give each other. Calls
    /// go ahead, so that the reply can say so.
    pub fn suits(&self, own: &Fingerprint) -> bool {
        self.identity().is_none_or(|identity| identity == *own)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// `spki` is the caller's own public key, for its HTTPS certificate.
    Introduce {
        spki: Vec<u8>,
    },
    Confirm,
    Query(Principal, Query),
    /// For a mirror that needs only its certificate. An introduction may wait for a snapshot to load.
    Certify {
        spki: Vec<u8>,
    },
    Retired(Retired),
    /// The caller's signed admission, for this challenge.
    Admission(Hash),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Introduction(Box<Introduction>),
    /// With the root there.
    Confirmed(Seqno, Option<Hash>),
    Answer(Answer),
    Certificate(Vec<u8>),
    Retired(Retired),
    Admission(Bytes),
}

/// A reply, with the identity under which it was made.
pub type Replied = Result<(Fingerprint, Reply), Refusal>;

/// What a mirror needs before it has a ledger of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct Introduction {
    pub position: Position,
    /// The position reflects the ledger up to here.
    pub as_of: Seqno,
    /// Snapshots before this seqno are too old to go on from. `None` if there is no snapshot yet.
    pub floor: Option<Seqno>,
    /// From a replica only.
    pub certificate: Option<Vec<u8>>,
}

/// From the node that fetches pieces.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Once, after the offer: the snapshot to be kept and served for as long as the stream lives.
    Hold(Seqno),
    Piece(PieceNumber),
    Alive,
}

/// From the node that serves pieces. It refuses by closing the stream.
#[derive(Debug, Serialize, Deserialize)]
pub enum Give {
    /// The snapshot that this node recommends.
    Offer(Offer),
    /// Pieces that it has newly got; none, as a heartbeat.
    Have(Vec<PieceNumber>),
    /// Followed by `size` bytes, which are the piece when unpacked.
    Piece { number: PieceNumber, size: usize },
}

/// A snapshot, as a peer describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub receipt: Bytes,
    pub outline: Bytes,
}

/// From the node that relays the ledger.
#[derive(Debug, Serialize, Deserialize)]
pub enum Feed {
    /// It has no slot, and feeds these mirrors.
    Full(Vec<Member>),
    /// It no longer holds the blocks asked for.
    Gone,
    /// The first message to a mirror that has a slot, and the heartbeat.
    Accepted,
    /// A signed `Dispatch`, which its blocks follow.
    Run(Bytes),
    /// The receipt of the newest snapshot.
    Published(Bytes),
}

/// What a node has sent to mirrors since it started.
#[derive(Debug, Default)]
pub struct Meter {
    pub snapshot_bytes: AtomicU64,
    pub bytes: AtomicU64,
}

/// A peer broke the protocol, or sent bytes that do not verify.
pub fn lie(what: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

pub fn is_lie(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Connects to `peer` for one purpose.
pub async fn open(
    network: &dyn Network,
    peer: &Member,
    opening: StreamPurpose,
) -> io::Result<Stream> {
    let mut stream = network.connect(peer).await?;
    stream.write_all(&frame(&(VERSION, opening))).await?;
    stream.flush().await?;
    Ok(stream)
}

/// Reads the opening, and not a byte more.
pub async fn opening(stream: &mut Stream) -> io::Result<StreamPurpose> {
    match read_message(stream, 64).await? {
        (VERSION, opening) => Ok(opening),
        (other, _) => Err(io::Error::other(format!(
            "the peer speaks mirror protocol version {other}, and this node version {VERSION}"
        ))),
    }
}

/// The two directions of an opened stream.
pub fn split(stream: Stream, meter: Arc<Meter>) -> (Reader, Writer) {
    let (from, to) = tokio::io::split(stream);
    (
        Reader {
            from: BufReader::new(from),
        },
        Writer { to, meter },
    )
}

pub struct Reader {
    from: BufReader<ReadHalf<Stream>>,
}

impl Reader {
    pub async fn message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        read_message(&mut self.from, LARGEST_MESSAGE).await
    }

    /// The raw bytes that follow a message. The caller has checked `size`.
    pub async fn body(&mut self, size: usize) -> io::Result<Bytes> {
        read_exactly(&mut self.from, size).await
    }
}

pub struct Writer {
    to: WriteHalf<Stream>,
    meter: Arc<Meter>,
}

impl Writer {
    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// Writes a message and the raw bytes that follow it, to be flushed later.
    pub async fn put(&mut self, message: &impl Serialize, body: &[u8]) -> io::Result<()> {
        let head = frame(message);
        self.meter
            .bytes
            .fetch_add((head.len() + body.len()) as u64, Ordering::Relaxed);
        let mut unsent = bytes::Buf::chain(head.as_slice(), body);
        while bytes::Buf::has_remaining(&unsent) {
            if timeout(SILENCE, self.to.write_buf(&mut unsent)).await?? == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        timeout(SILENCE, self.to.flush()).await?
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.put(message, &[]).await?;
        self.flush().await
    }
}

fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame =
        postcard::to_extend(message, vec![0; 4]).expect("messages have a postcard form");
    let length = (frame.len() - 4) as u32;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    frame
}

async fn read_message<T: DeserializeOwned>(
    from: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    let length = timeout(SILENCE, from.read_u32()).await?? as usize;
    if length > limit {
        return Err(lie(format!(
            "a message of {length} bytes, where {limit} is the limit"
        )));
    }
    // A replica that has no directory yet turns a mirror away in its own protocol. That refusal
    // begins like `Feed::Gone`, which would cost the mirror its books.
    match postcard::take_from_bytes(&read_exactly(from, length).await?) {
        Ok((message, [])) => Ok(message),
        Ok(_) => Err(io::ErrorKind::ConnectionRefused.into()),
        Err(error) => Err(lie(error)),
    }
}

/// The time limit is for each read, so a slow link is not taken for a dead one.
async fn read_exactly(from: &mut (impl AsyncRead + Unpin), size: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(size.min(FIRST_ROOM)).limit(size);
    while bytes.has_remaining_mut() {
        if timeout(SILENCE, from.read_buf(&mut bytes)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into_inner().into())
}

#[cfg(test)]
mod tests {
    use {kedge_peer as peer, kedge_protocol as protocol};

    use super::*;

    #[tokio::test]
    async fn a_replicas_refusal_is_neither_a_message_nor_a_lie() {
        let (near, far) = tokio::io::duplex(1 << 10);
        let refusal = protocol::Reply::Err(Refusal::catching_up("it has no directory yet"));
        tokio::spawn(async move { peer::turn_away(Box::new(far), &refusal).await });
        let (mut reader, _writer) = split(Box::new(near), Arc::default());
        assert!(!is_lie(&reader.message::<Feed>().await.unwrap_err()));
    }

    #[tokio::test]
    async fn the_outline_of_every_account_that_can_be_numbered_fits_a_message() {
        use kedge_books::{Outline, PieceEntry, PieceId};
        let (size, hash) = (u32::MAX, kedge_trust::Hash([1; 32]));
        let ids = (0..=u32::MAX >> 14).flat_map(|at| {
            [
                PieceId::Accounts(at),
                PieceId::Balances(at),
                PieceId::Limits(at),
            ]
        });
        let outline = Bytes::from(Outline::encode(&Outline {
            frontier: Default::default(),
            pieces: ids.map(|id| PieceEntry { id, size, hash }).collect(),
        }));
        let (near, far) = tokio::io::duplex(1 << 20);
        let [(mut reader, _), (_, mut writer)] =
            [near, far].map(|it| split(Box::new(it), Arc::default()));
        let (sent, read) = tokio::join!(writer.send(&outline), reader.message::<Bytes>());
        sent.unwrap();
        assert!(read.unwrap() == outline);
    }
}
