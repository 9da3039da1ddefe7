//! Admitted mirrors that lie about pieces, sizes and the feed.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use kedge_api::service::Service;
use kedge_books::{Block, Signer};
use kedge_peer::{self as peer, Stream};
use kedge_protocol::Refusal;
use kedge_store::MemoryDisk;
use kedge_trust::{Code, Epoch, LedgerId, Seqno, ServiceKey};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::fleet::{Fleet, Running, until};
use super::ledger::{SNAPSHOT_EVERY, account};
use super::seconds;
use crate::Mirror;
use crate::packing::pack;
use crate::pieces::{self, Ungated};
use crate::position::Position;
use crate::relay::runs_of;
use crate::wire::{
    self, Ask, Call, Feed, Give, HEARTBEAT, Introduction, Replied, Reply, StreamPurpose,
};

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
    if let StreamPurpose::Feed { after, .. } = opening {
        writer.send(&Feed::Accepted).await?;
        if let Lie::WrongBytes = lie {
            forged_run(after).put(&mut writer).await?;
        }
        loop {
            writer.send(&Feed::Accepted).await?;
            sleep(HEARTBEAT).await;
        }
    }
    let held_snapshot = mirror.swarm.stock.recommended().await;
    let mut offer = held_snapshot.offer().clone();
    if let Lie::WrongOutline = lie {
        let mut outline = held_snapshot.outline().clone();
        outline.pieces[0].size = u32::MAX;
        offer.outline = outline.encode().into();
    }
    writer.send(&Give::Offer(offer)).await?;
    writer
        .send(&Give::Have((0..held_snapshot.len()).collect()))
        .await?;
    loop {
        let Ask::Piece(number) = reader.message().await? else {
            continue;
        };
        count();
        let mut bytes = held_snapshot.piece(number).unwrap_or_default().to_vec();
        bytes.resize(held_snapshot.size(number).unwrap() as usize, 0);
        *bytes.last_mut().unwrap() ^= 1;
        let bytes = pack(&bytes);
        let size = if let Lie::AbsurdPiece = lie {
            1 << 50
        } else {
            bytes.len()
        };
        writer.put(&Give::Piece { number, size }, &bytes).await?;
        writer.flush().await?;
    }
}

fn forged_run(after: Seqno) -> crate::relay::Run {
    let block = Block {
        signature: Bytes::new(),
        first: after.next(),
        count: 1,
        stamp: None,
        records: Bytes::new(),
        closes: None,
    };
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger: LedgerId([7; 16]),
        epoch: Epoch(0),
    };
    runs_of(&[block], &signer).remove(0)
}

/// Two of the liars are parents that keep their streams alive and pass nothing down.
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

#[tokio::test(start_paused = true)]
async fn a_snapshot_for_which_only_the_service_key_speaks_answers_no_read() {
    for later in [0, 1000] {
        let mut fleet = Fleet::new(3, 1);
        fleet.ledger.forge_the_snapshot(later);
        fleet.start_replicas();
        let running = [fleet.start(0)];
        for _ in 0..90 {
            assert_eq!(running[0].balance(&account(0)).await.ok(), None);
            sleep(seconds(1)).await;
        }
        fleet.ledger.pay(SNAPSHOT_EVERY);
        let alarms = fleet.alarms_once_current(&running, seconds(90)).await;
        assert_eq!(alarms.iter().any(|it| it.contains("forged")), later == 0);
    }
}

/// A configured peer may be a mirror, and so may lie about who the replicas are.
#[tokio::test(start_paused = true)]
async fn a_lying_introducer_cannot_make_a_read_stale() {
    let fleet = Fleet::new(3, 2);
    let liar = fleet.start(0);
    fleet
        .all_current(std::slice::from_ref(&liar), seconds(20))
        .await;
    let position =
        Position::of(&fleet.mirrors[1].key, &fleet.mirrors, &fleet.mirrors[..1]).unwrap();
    let introduction = Introduction {
        position,
        as_of: Seqno(u64::MAX),
        floor: Some(Seqno(0)),
        certificate: Some(vec![1]),
    };
    let (identity, mirror) = (fleet.ledger.anchor().fingerprint(), liar.mirror.clone());
    liar.port.listen(move |_, mut stream| {
        let (introduction, mirror) = (introduction.clone(), mirror.clone());
        async move {
            let answer = |call| {
                let reply = match call {
                    Call::Introduce { .. } => Reply::Introduction(Box::new(introduction.clone())),
                    _ => Reply::Confirmed(Seqno(1), None),
                };
                ready(ready(Replied::Ok((identity, reply))))
            };
            let _ended = match wire::opening(&mut stream).await {
                Ok(StreamPurpose::Calls) => peer::serve(stream, wire::CALL_LIMITS, answer).await,
                Ok(StreamPurpose::Pieces { .. }) => {
                    let (reader, writer) = wire::split(stream, Arc::default());
                    pieces::serve(reader, writer, &mirror.swarm.stock, &Ungated).await
                }
                _ => Ok(()),
            };
        }
    });

    let dupe = [fleet.start_with(1, Arc::new(MemoryDisk::new(0)), fleet.mirrors[..1].to_vec())];
    fleet.all_current(&dupe, seconds(30)).await;
    assert_ne!(dupe[0].node.certificate(), Some(vec![1]));
}

/// A removed replica may run on at a configured address, and know nothing of the mirror.
#[tokio::test(start_paused = true)]
async fn peers_that_refuse_a_mirror_do_not_keep_it_from_the_one_that_would_introduce_it() {
    for (willing, code) in [Code::NotAdmitted, Code::BadRequest, Code::NotAdmitted]
        .into_iter()
        .enumerate()
    {
        let fleet = Fleet::new(3, 1);
        let others = fleet
            .seeders
            .iter()
            .enumerate()
            .filter(|(number, _)| *number != willing);
        for (_, (_, port)) in others {
            port.listen(move |_, mut stream| async move {
                let refuse =
                    |_: Call| ready(ready(Replied::Err(Refusal::new(code, "who is this?"))));
                if let Ok(StreamPurpose::Calls) = wire::opening(&mut stream).await {
                    let _ended = peer::serve(stream, wire::CALL_LIMITS, refuse).await;
                }
            });
        }
        let mirror = fleet.start(0);
        until(seconds(60), "the mirror is introduced", || {
            mirror.mirror.position().is_some()
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_bytes_from_an_admitted_mirror_harm_a_node() {
    let fleet = Fleet::new(1, 2);
    let honest = [fleet.start(0)];
    fleet.all_current(&honest, seconds(20)).await;
    let cut = honest[0].mirror.status().snapshot_seqno.unwrap();
    let identity = fleet.ledger.anchor().fingerprint();
    let port = fleet.wires.plug(fleet.mirrors[1].key);
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let (insist, after) = (
            true,
            Seqno(random.random::<u64>() >> random.random_range(0..64)),
        );
        let opening = match seed % 3 {
            0 => StreamPurpose::Calls,
            1 => StreamPurpose::Pieces { identity, insist },
            _ => StreamPurpose::Feed {
                identity,
                after: if seed % 5 == 0 {
                    Seqno(u64::MAX)
                } else {
                    after
                },
                insist,
            },
        };
        let target = [&fleet.replicas[0], &fleet.mirrors[0]][seed as usize % 2];
        let stream = wire::open(&super::network::Through(port.clone()), target, opening)
            .await
            .unwrap();
        let (_reader, mut writer) = wire::split(stream, Arc::default());
        let _ = writer.send(&Ask::Hold(cut)).await;
        let _ = writer.send(&Ask::Piece(after.0 as usize)).await;
        let noise: [u8; 12] = random.random();
        let _ = writer.put(&noise.map(|byte| byte % 4), &noise).await;
        sleep(seconds(1) / 50).await;
    }
    assert!(!fleet.wires.has_panicked());
    fleet.all_current(&honest, seconds(20)).await;
}
