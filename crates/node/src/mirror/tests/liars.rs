//! Admitted mirrors that lie about pieces, sizes and the feed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use kedge_books::{Block, Signer};
use kedge_trust::{Epoch, LedgerId, Seqno, ServiceKey};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::fleet::{Fleet, Running};
use super::seconds;
use crate::mirror::Mirror;
use crate::mirror::relay::runs_of;
use crate::mirror::wire::{self, Ask, Feed, Give, HEARTBEAT, Opening};
use crate::peer::Stream;

#[derive(Clone, Copy)]
enum Lie {
    WrongBytes,
    AbsurdPiece,
    AbsurdMessage,
    WrongOutline,
}

/// Makes `liar` answer every stream with `lie`, and counts the lies told.
fn corrupt(liar: &Running, lie: Lie, told: &Arc<AtomicUsize>) {
    let (mirror, told) = (liar.mirror.clone(), told.clone());
    liar.port.listen(move |_, stream| {
        let (mirror, told) = (mirror.clone(), told.clone());
        async move { drop(deceive(&mirror, stream, lie, &told).await) }
    });
}

async fn deceive(
    mirror: &Mirror,
    mut stream: Stream,
    lie: Lie,
    told: &AtomicUsize,
) -> io::Result<()> {
    let opening = wire::opening(&mut stream).await?;
    let count = || told.fetch_add(1, Ordering::Relaxed);
    if let Lie::AbsurdMessage = lie {
        count();
        stream.write_u32(u32::MAX).await?;
        return tokio::io::copy(&mut tokio::io::repeat(0), &mut stream)
            .await
            .map(drop);
    }
    let (mut reader, mut writer) = wire::split(stream, Arc::default());
    if let Opening::Feed { after, .. } = opening {
        writer.send(&Feed::Seated).await?;
        if let Lie::WrongBytes = lie {
            forged_run(after).put(&mut writer).await?;
        }
        loop {
            writer.send(&Feed::Seated).await?;
            sleep(HEARTBEAT).await;
        }
    }
    let holding = mirror.swarm.stock.recommended().await;
    let mut offer = holding.offer().clone();
    if let Lie::WrongOutline = lie {
        let mut outline = holding.outline().clone();
        outline.pieces[0].size = u32::MAX;
        offer.outline = outline.encode().into();
    }
    writer.send(&Give::Offer(offer)).await?;
    writer
        .send(&Give::Have((0..holding.len()).collect()))
        .await?;
    loop {
        let Ask::Piece(number) = reader.message().await? else {
            continue;
        };
        count();
        let mut bytes = holding.piece(number).unwrap_or_default().to_vec();
        bytes.resize(holding.size(number).unwrap() as usize, 0);
        *bytes.last_mut().unwrap() ^= 1;
        let size = if let Lie::AbsurdPiece = lie {
            1 << 50
        } else {
            bytes.len() as u64
        };
        writer.put(&Give::Piece { number, size }, &bytes).await?;
        writer.flush().await?;
    }
}

fn forged_run(after: Seqno) -> crate::mirror::relay::Run {
    let block = Block {
        signature: Bytes::new(),
        first: after.next(),
        count: 1,
        leaves: Bytes::new(),
        closes: None,
    };
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger: LedgerId([7; 16]),
        epoch: Epoch(0),
    };
    runs_of(&[block], &signer).remove(0)
}

/// Scenario 20. Two of the liars are parents that keep their streams alive and pass nothing down.
#[tokio::test(start_paused = true)]
async fn peers_that_lie_cost_only_the_pieces_that_they_spoilt() {
    let fleet = Fleet::new(7, 40);
    let mut running = fleet.start_all();
    let told = Arc::new(AtomicUsize::new(0));
    let lies = [
        (14, Lie::WrongOutline),
        (12, Lie::AbsurdMessage),
        (10, Lie::AbsurdPiece),
        (8, Lie::WrongBytes),
    ];
    let _liars = lies.map(|(number, lie)| {
        let liar = running.remove(number);
        corrupt(&liar, lie, &told);
        liar
    });
    fleet.all_current(&running, seconds(40)).await;

    assert!(told.load(Ordering::Relaxed) >= 12);
    let size = fleet.ledger.snapshot_bytes();
    let received: u64 = running
        .iter()
        .map(|honest| honest.port.down.carried())
        .sum();
    assert!(
        received < running.len() as u64 * size * 6 / 5,
        "{received} bytes for a snapshot of {size}"
    );
}
