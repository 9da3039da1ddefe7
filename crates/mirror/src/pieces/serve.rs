//! Serving one peer's stream of pieces, on a mirror or a replica.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use kedge_tasks::offload;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{HeldSnapshot, PieceNumber, Stock};
use crate::wire::{Ask, Give, HEARTBEAT, Reader, Writer, lie};

/// News of pieces is gathered for this long, since a packet costs more than its bytes.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(15);
/// How long a peer may wait for a snapshot that this node is about to have.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);

/// Gives a piece as it travels, once it may go.
pub trait Gate: Sync {
    fn pass(
        &self,
        of: Arc<HeldSnapshot>,
        number: PieceNumber,
    ) -> impl Future<Output = Option<Bytes>> + Send;
}

/// A mirror sends as fast as it can.
pub struct Ungated;

impl Gate for Ungated {
    async fn pass(&self, of: Arc<HeldSnapshot>, number: PieceNumber) -> Option<Bytes> {
        match of.as_received(number) {
            Some(packed) => Some(packed),
            None => offload(move || of.packed(number)).await,
        }
    }
}

/// Offers a snapshot, and then serves the one that the peer chooses until the stream ends.
pub async fn serve(
    mut reader: Reader,
    mut writer: Writer,
    stock: &Stock,
    gate: &impl Gate,
) -> io::Result<()> {
    let offered = timeout(SNAPSHOT_TIMEOUT, stock.recommended()).await?;
    writer.send(&Give::Offer(offered.offer().clone())).await?;
    let Ask::Hold(seqno) = reader.message().await? else {
        return Err(lie("a piece was asked for before its snapshot"));
    };
    let held_snapshot = timeout(SNAPSHOT_TIMEOUT, stock.hold(seqno)).await?;
    drop(offered);
    // An honest peer asks for each piece once, so this queue never blocks its heartbeats.
    let (asks, asked) = mpsc::channel(held_snapshot.len() + 1);
    tokio::select! {
        ended = listen(reader, asks) => ended,
        ended = give(writer, &held_snapshot, asked, gate) => ended,
    }
}

async fn listen(mut reader: Reader, asks: mpsc::Sender<PieceNumber>) -> io::Result<()> {
    loop {
        match reader.message().await? {
            Ask::Piece(number) => asks.try_send(number).map_err(lie)?,
            Ask::Alive => {}
            Ask::Hold(_) => return Err(lie("a second snapshot was asked for on one stream")),
        }
    }
}

async fn give(
    mut writer: Writer,
    held_snapshot: &Arc<HeldSnapshot>,
    mut asked: mpsc::Receiver<PieceNumber>,
    gate: &impl Gate,
) -> io::Result<()> {
    let mut arrivals = held_snapshot.arrivals();
    let mut told = 0;
    let mut pace = interval(ANNOUNCE_EVERY);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut wanted = None;
    loop {
        let news = arrivals.borrow_and_update()[told..].to_vec();
        told += news.len();
        match wanted {
            Some(number) => give_piece(&mut writer, held_snapshot, number, news, gate).await?,
            None => writer.send(&Give::Have(news)).await?,
        }
        pace.reset();
        let announcement = async {
            pace.tick().await;
            let _heartbeat = timeout(HEARTBEAT, arrivals.changed()).await;
        };
        wanted = tokio::select! {
            biased;
            number = asked.recv() => number,
            () = announcement => None,
        };
    }
}

async fn give_piece(
    writer: &mut Writer,
    held_snapshot: &Arc<HeldSnapshot>,
    number: PieceNumber,
    news: Vec<PieceNumber>,
    gate: &impl Gate,
) -> io::Result<()> {
    let mut pass = std::pin::pin!(gate.pass(held_snapshot.clone(), number));
    let bytes = loop {
        match timeout(HEARTBEAT, &mut pass).await {
            Ok(bytes) => break bytes,
            Err(_) => writer.send(&Give::Have(Vec::new())).await?,
        }
    };
    let bytes = bytes.ok_or_else(|| lie(format!("piece {number} was not offered")))?;
    let size = bytes.len();
    if !news.is_empty() {
        writer.put(&Give::Have(news), &[]).await?;
    }
    writer
        .meter()
        .snapshot_bytes
        .fetch_add(size as u64, Ordering::Relaxed);
    writer.put(&Give::Piece { number, size }, &bytes).await?;
    writer.flush().await
}
