//! One stream from a source of pieces. Only what verifies leaves this module.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::Network;
use kedge_tasks::watch;
use kedge_trust::Fingerprint;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::held_snapshot::{Checked, Form};
use super::picker::SourceId;
use super::{HeldSnapshot, PieceNumber};
use crate::wire::{self, Ask, Give, HEARTBEAT, Offer, Reader, StreamPurpose, Writer, lie};

/// If no snapshot is chosen by then, the source is asked again: it may have a newer one to offer.
const OFFER_STANDS: Duration = Duration::from_secs(2);

/// What happened at a source.
pub enum Event {
    /// Not yet verified.
    Offered(Offer),
    /// It holds the chosen snapshot, and takes requests here.
    Joined(mpsc::UnboundedSender<PieceNumber>),
    Has(Vec<PieceNumber>),
    Piece(Checked),
    Lost,
}

/// What every link of one fetch shares.
#[derive(Clone)]
pub struct Fetcher {
    pub network: Arc<dyn Network>,
    pub identity: Fingerprint,
    pub events: mpsc::Sender<(SourceId, Event)>,
    pub chosen: watch::Receiver<Option<Arc<HeldSnapshot>>>,
}

impl Fetcher {
    /// Fetches from `peer` until the stream fails.
    pub async fn run(&self, id: SourceId, peer: &Member, insist: bool) -> io::Error {
        let Err(error) = self.converse(id, peer, insist).await;
        self.report(id, Event::Lost).await;
        error
    }

    async fn converse(&self, id: SourceId, peer: &Member, insist: bool) -> io::Result<Infallible> {
        let stream = wire::open(
            &*self.network,
            peer,
            StreamPurpose::Pieces {
                identity: self.identity,
                insist,
            },
        )
        .await?;
        let (mut reader, mut writer) = wire::split(stream, Arc::default());
        let offer = match (reader.message().await, id) {
            (Ok(Give::Offer(offer)), _) => offer,
            // One that is still starting refuses the stream in the replicas' own protocol.
            (_, SourceId::Replica(_)) => return Err(io::Error::other("it makes no offer yet")),
            (Ok(_), _) => return Err(lie("the stream did not begin with an offer")),
            (Err(error), _) => return Err(error),
        };
        self.report(id, Event::Offered(offer)).await;
        let mut chosen = self.chosen.clone();
        let chosen = timeout(OFFER_STANDS, chosen.wait_for(Option::is_some))
            .await?
            .map(|chosen| chosen.clone());
        let held_snapshot = chosen.ok().flatten().ok_or(io::ErrorKind::Interrupted)?;
        writer.send(&Ask::Hold(held_snapshot.seqno())).await?;
        // The picker's window bounds this queue.
        let (requests, to_ask) = mpsc::unbounded_channel();
        self.report(id, Event::Joined(requests)).await;
        tokio::select! {
            ended = ask(writer, to_ask) => ended,
            ended = self.listen(id, reader, &held_snapshot) => ended,
        }
    }

    async fn listen(
        &self,
        id: SourceId,
        mut reader: Reader,
        held_snapshot: &HeldSnapshot,
    ) -> io::Result<Infallible> {
        loop {
            let event = match reader.message().await? {
                Give::Have(pieces) if held_snapshot.could_have(&pieces) => Event::Has(pieces),
                Give::Piece { number, size } if held_snapshot.could_pack_into(number, size) => {
                    let checked =
                        held_snapshot.check(number, Form::Packed(reader.body(size).await?));
                    Event::Piece(checked.ok_or_else(|| {
                        lie(format!(
                            "piece {number} does not match the snapshot's outline"
                        ))
                    })?)
                }
                Give::Piece { number, size } => {
                    return Err(lie(format!(
                        "the snapshot has no piece {number} of {size} bytes"
                    )));
                }
                Give::Have(_) | Give::Offer(_) => {
                    return Err(lie("an offer that fits no snapshot"));
                }
            };
            self.report(id, event).await;
        }
    }

    async fn report(&self, id: SourceId, event: Event) {
        // The fetch ends its links when it stops listening.
        let _ = self.events.send((id, event)).await;
    }
}

async fn ask(
    mut writer: Writer,
    mut requests: mpsc::UnboundedReceiver<PieceNumber>,
) -> io::Result<Infallible> {
    let mut batch = Vec::new();
    loop {
        match timeout(HEARTBEAT, requests.recv_many(&mut batch, 64)).await {
            Ok(0) => return Err(io::ErrorKind::Interrupted.into()),
            Ok(_) => {}
            Err(_) => writer.put(&Ask::Alive, &[]).await?,
        }
        for number in batch.drain(..) {
            writer.put(&Ask::Piece(number), &[]).await?;
        }
        writer.flush().await?;
    }
}
