//! Sealed segments for a mirror whose ledger has a gap, from the node that feeds it.
//!
//! After its opening, the stream carries the calls by which replicas read each other's files. The
//! reader proves every byte under a root of its own log.

use std::future::ready;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_books::Member;
use kedge_peer::{self as peer, Limits, Network, Stream};
use kedge_protocol::files::{self, PeerFiles};
use kedge_protocol::{Call, Connection, Refusal, Reply};
use kedge_rules::rights;
use kedge_store::{FileSource, RANGES, SegmentName};
use kedge_tasks::in_background;
use kedge_trust::{Code, Fingerprint};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::relay::Follower;
use super::slots::StreamSlots;
use super::wire::{self, Meter, StreamPurpose};

/// Room for every mirror that the replicas feed.
const SLOTS: usize = 8;
const BYTES_A_SECOND: f64 = 24e6;
const LIMITS: Limits = Limits {
    call_bytes: 1 << 10,
    open_calls: 4,
};

/// The files of `donor`. Reads fail once `cancelled`.
pub fn of(own: &Follower, donor: Member, cancelled: &CancellationToken) -> Arc<dyn FileSource> {
    let network = Arc::new(ForSegments(own.network.clone(), own.anchor.fingerprint()));
    Arc::new(PeerFiles::new(Connection::new(network, donor), cancelled))
}

struct ForSegments(Arc<dyn Network>, Fingerprint);

#[async_trait]
impl Network for ForSegments {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        wire::open(&*self.0, peer, StreamPurpose::Segments { identity: self.1 }).await
    }

    fn call_in_place(
        &self,
        peer: &Member,
        call: &dyn Fn() -> Vec<u8>,
    ) -> Option<io::Result<Vec<u8>>> {
        self.0.call_in_place(peer, call)
    }
}

/// A disk's sealed segments, and the ranges that prove them. Its log may hold what is not released.
struct SealedOnly(Arc<dyn FileSource>);

fn is_given(name: &str) -> bool {
    matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. })) || name.starts_with(RANGES)
}

impl SealedOnly {
    fn with(&self, name: &str) -> io::Result<&dyn FileSource> {
        is_given(name)
            .then_some(&*self.0)
            .ok_or(io::ErrorKind::NotFound.into())
    }
}

impl FileSource for SealedOnly {
    fn label(&self) -> String {
        self.0.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.0.list_after(folder, after, limit)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.with(name)?.read(name, range)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.with(name)?.read_end(name, count)
    }
}

/// What one node spends on such streams, all together.
#[derive(Default)]
pub struct Donor {
    slots: StreamSlots,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Donor {
    /// Serves `disk` to `mirror`, as long as that `is_admitted` once a reply is at hand.
    pub async fn serve(
        &self,
        (mirror, stream): (&Member, Stream),
        (disk, meter): (Arc<dyn FileSource>, Arc<Meter>),
        is_admitted: impl Fn() -> bool + Clone + Send + Sync + 'static,
    ) -> io::Result<()> {
        let answer = |call| {
            let (turn, disk, meter) = (self.turn.clone(), disk.clone(), meter.clone());
            let is_admitted = is_admitted.clone();
            ready(async move {
                let refused = || Refusal::new(Code::NotAdmitted, "a mirror may not read that");
                let _turn = turn.lock().await;
                let (Call::Files(call), Some(reader)) =
                    (call, rights::file_reader(None, is_admitted()))
                else {
                    return Reply::Err(refused());
                };
                let reply =
                    in_background(move || files::answer(reader, &SealedOnly(disk), call)).await?;
                meter.bytes.fetch_add(reply.len() as u64, Relaxed);
                sleep(Duration::from_secs_f64(reply.len() as f64 / BYTES_A_SECOND)).await;
                is_admitted().then_some(reply).ok_or_else(refused)
            })
        };
        let serving = peer::serve(stream, LIMITS, answer);
        self.slots.serve(mirror, SLOTS, serving).await
    }
}
