//! How the service finds a mirror that cannot find it.
//!
//! A mirror is down while a recovery moves every replica to a new machine. No address that it knows
//! answers again, unless it knows of keepers, and only the service still knows the mirror's.
//!
//! The caller sends [`MARK`]. The mirror answers with its identity, and whether it is astray. If it is,
//! the caller sends a lineage. That only tells the mirror whom to ask, and so may come from anyone.

use std::io;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::{Network, Stream};
use kedge_trust::{Anchor, Fingerprint, Lineage, Pins, Route};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

/// It begins no frame of another protocol.
const MARK: u8 = 0xfe;
const WITHIN: Duration = Duration::from_secs(5);
const LONGEST_LINEAGE: u32 = 1 << 20;

/// Tells `mirror` the `lineage` from its identity on, if it is astray. Gives its identity if it is not.
pub async fn announce(
    network: &dyn Network,
    mirror: &Member,
    lineage: impl Fn(Fingerprint) -> Option<Lineage>,
) -> io::Result<Option<Fingerprint>> {
    let talk = async {
        let mut stream = network.connect(mirror).await?;
        stream.write_all(&[MARK]).await?;
        stream.flush().await?;
        let mut held = Fingerprint([0; 32]);
        stream.read_exact(&mut held.0).await?;
        if stream.read_u8().await? == 0 {
            return Ok(Some(held));
        }
        if let Some(lineage) = lineage(held) {
            let json = serde_json::to_vec(&lineage)?;
            stream.write_u32(json.len() as u32).await?;
            stream.write_all(&json).await?;
            stream.shutdown().await?;
        }
        Ok(None)
    };
    timeout(WITHIN, talk).await?
}

/// Serves `stream` if it is an announcement, and otherwise gives it back. A node that `is_astray` is
/// to `hear` of the replicas that the lineage proves to lead on from the identity `held`.
pub async fn unless_announcement(
    stream: Stream,
    (held, is_astray): (&Anchor, bool),
    hear: impl FnOnce(Vec<Member>),
) -> Option<Stream> {
    let mut stream = BufReader::with_capacity(1, stream);
    if !matches!(timeout(WITHIN, stream.fill_buf()).await, Ok(Ok([MARK]))) {
        return Some(Box::new(stream));
    }
    let mut stream = stream.into_inner();
    let listen = async {
        let answer = [&held.fingerprint().0[..], &[is_astray.into()]].concat();
        stream.write_all(&answer).await.ok()?;
        stream.flush().await.ok()?;
        let length = stream.read_u32().await.ok()?;
        (is_astray && length <= LONGEST_LINEAGE).then_some(())?;
        let mut json = Vec::new();
        (stream.take(length.into()).read_to_end(&mut json).await).ok()?;
        let lineage: Lineage = kedge_wire::from_json(&json).ok()?;
        let followed = match lineage.verify(held, &Pins::default()).ok()? {
            Route::Signed(followed) => followed,
            Route::Approved(provisional) => provisional.whatever_it_lost(),
        };
        Some(crate::members(followed.roster()))
    };
    if let Ok(Some(replicas)) = timeout(WITHIN, listen).await {
        hear(replicas);
    }
    None
}
