//! Answering a mirror's calls: introductions, commit points and reads of history.

use std::io;
use std::sync::atomic::Ordering;

use kedge_api::feed::ReplicaStatus;
use kedge_api::query::Query;
use kedge_api::{Portion, Shares};
use kedge_books::{Member, Principal};
use kedge_peer::tls::host_and_port;
use kedge_peer::{self as peer, Stream};
use kedge_protocol::Refusal;
use kedge_tasks::pool::Pool;
use kedge_trust::{Admission, Code, Fingerprint};

use super::{CALL_SLOTS, Visit};
use crate::position::Position;
use crate::wire::{CALL_LIMITS, Call, Introduction, Replied, Reply};

impl Visit {
    pub(super) async fn answer_calls(&self, stream: Stream) -> io::Result<()> {
        let accept = |call| std::future::ready(self.clone().metered(call));
        let serving = peer::serve(stream, CALL_LIMITS, accept);
        self.seeder
            .call_slots
            .serve(&self.mirror, CALL_SLOTS, serving)
            .await
    }

    async fn metered(self, call: Call) -> Replied {
        let replied = self.answer(call).await;
        let bytes =
            postcard::serialize_with_flavor(&replied, postcard::ser_flavors::Size::default());
        self.seeder
            .meter
            .bytes
            .fetch_add(bytes.unwrap_or(0) as u64, Ordering::Relaxed);
        replied
    }

    async fn answer(&self, call: Call) -> Replied {
        let replica = self.source.replica_status();
        let replica = replica
            .ok_or_else(|| Refusal::catching_up("the replica has no verified ledger yet"))?;
        let reply = match call {
            Call::Introduce { spki } => {
                Reply::Introduction(Box::new(self.introduce(replica.clone(), spki).await?))
            }
            Call::Certify { spki } => Reply::Certificate(certify(&self.mirror, &replica, &spki)?),
            Call::Confirm => {
                let point = self.source.confirm().await?;
                Reply::Confirmed(point.seqno, Some(point.root))
            }
            Call::Admission(challenge) => {
                self.source.confirm().await?;
                let (now, mirror) = (self.source.replica_status(), self.mirror.key);
                let role = now.and_then(|now| now.directory.principal(&mirror));
                if !matches!(role, Some(Principal::Mirror(_))) {
                    return Err(not_admitted());
                }
                Reply::Admission(Admission { mirror, challenge }.sign(&replica.signer.key))
            }
            Call::Query(caller, query) => {
                let reads = match &query {
                    Query::History(query) if query.is_urgent() => &self.seeder.urgent_reads,
                    _ => &self.seeder.forwarded_reads,
                };
                let _room = room_in(reads, caller.clone())?;
                let answer = self.source.query(caller, query).await;
                self.while_admitted().ok_or_else(|| {
                    Refusal::catching_up("the replica no longer serves this mirror")
                })?;
                Reply::Answer(answer?)
            }
            Call::Retired(never) => match never {},
        };
        Ok((replica.signer.key.public().fingerprint(), reply))
    }

    async fn introduce(
        &self,
        replica: ReplicaStatus,
        spki: Vec<u8>,
    ) -> Result<Introduction, Refusal> {
        let mirror = self.mirror.clone();
        let place = move || {
            let position = Position::in_directory(&mirror.key, &replica.directory);
            (position, certify(&mirror, &replica, &spki))
        };
        let (position, certificate) = Pool::Introductions.run(place).await;
        let (position, certificate) = (position.ok_or_else(not_admitted)?, certificate?);
        self.stock_up().await;
        self.seeder.stock.rally();
        let as_of = self.seeder.relay.borrow().end();
        Ok(Introduction {
            position,
            as_of,
            floor: self.seeder.stock.floor(),
            certificate: Some(certificate),
        })
    }
}

/// A certificate for the key that the stream proved and the host that the operator admitted, so
/// that a mirror can pass for nobody else.
fn certify(mirror: &Member, replica: &ReplicaStatus, spki: &[u8]) -> Result<Vec<u8>, Refusal> {
    if Fingerprint::of_spki(spki) != mirror.key {
        return Err(not_admitted());
    }
    let (host, _port) = host_and_port(&mirror.url)?;
    let certificate = replica.signer.key.issue(spki, &[host]);
    certificate.map_err(|error| Refusal::new(error.code(), error.to_string()))
}

fn room_in(reads: &Shares, caller: Principal) -> Result<Portion, Refusal> {
    reads.take(Some(caller), 1).ok_or_else(Refusal::overloaded)
}

fn not_admitted() -> Refusal {
    Refusal::new(
        Code::UnknownKey,
        "the key is not that of an admitted mirror",
    )
}
