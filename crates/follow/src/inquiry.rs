//! The two questions that any node may put to any other, whatever identities they are under.
//!
//! A stream for them begins with [`MARK`], which begins no frame of another protocol. The answers
//! are those of `GET /v1/succession` and `GET /v1/checkpoint`, and prove themselves.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::query::{HistoryQuery, Query};
use kedge_api::service::Service;
use kedge_books::Member;
use kedge_peer::{self as peer, Dialer, Limits, Network, Stream};
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint, Lineage, Seqno};
use kedge_wire::{SignedCheckpoint, from_json};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

const MARK: u8 = 0xff;
const LIMITS: Limits = Limits {
    call_bytes: 256,
    open_calls: 1,
};
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An inquirer speaks at once. A replica may connect long before its first call.
const MARK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Question {
    Lineage(Fingerprint),
    Checkpoint(Option<Seqno>),
}

type Answer = Result<Bytes, Refusal>;

/// Serves `stream` if it is an inquiry from the holder of `key`, and otherwise gives it back.
pub async fn unless_inquiry(
    service: Arc<dyn Service>,
    key: Fingerprint,
    stream: Stream,
) -> Option<Stream> {
    // Later reads are larger than the buffer, and so go around it.
    let mut stream = BufReader::with_capacity(1, stream);
    if !matches!(
        timeout(MARK_TIMEOUT, stream.fill_buf()).await,
        Ok(Ok([MARK]))
    ) {
        return Some(Box::new(stream));
    }
    let accept = |question| std::future::ready(answer(service.clone(), key, question));
    let _ended = timeout(
        3 * ANSWER_TIMEOUT,
        peer::serve(stream.into_inner(), LIMITS, accept),
    )
    .await;
    None
}

async fn answer(service: Arc<dyn Service>, key: Fingerprint, question: Question) -> Answer {
    match (question, service.principal(&key)) {
        (_, Ok(None)) => Err(Refusal::new(
            Code::UnknownKey,
            format!("the key {key} is not listed"),
        )),
        (Question::Lineage(from), _) => {
            let json = serde_json::to_vec(&service.lineage(Some(from))?);
            Ok(json.expect("a lineage is plain data").into())
        }
        (Question::Checkpoint(from), Ok(Some(caller))) => {
            let query = Query::History(HistoryQuery::Checkpoint(from));
            Ok(service
                .query(caller, query)
                .await?
                .into_body()
                .unwrap_or_default())
        }
        (Question::Checkpoint(_), Err(closed)) => Err(closed),
    }
}

/// A connection for inquiries, to whoever is at a node's address.
pub(super) struct Inquiry(Dialer<Question, Answer>);

struct Marked(Arc<dyn Network>);

#[async_trait]
impl Network for Marked {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let mut stream = self.0.connect_to_anyone_at(peer).await?;
        stream.write_all(&[MARK]).await.map(|()| stream)
    }
}

impl Inquiry {
    pub(super) fn new(network: Arc<dyn Network>, node: Member) -> Self {
        Self(Dialer::new(Arc::new(Marked(network)), node))
    }

    pub(super) async fn lineage(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        self.ask(Question::Lineage(from)).await
    }

    pub(super) async fn checkpoint(
        &self,
        from: Option<Seqno>,
    ) -> Result<SignedCheckpoint, Refusal> {
        self.ask(Question::Checkpoint(from)).await
    }

    async fn ask<T: DeserializeOwned>(&self, question: Question) -> Result<T, Refusal> {
        let silent = || Refusal::new(Code::Unreachable, "it gives no answer that can be read");
        let asked = timeout(ANSWER_TIMEOUT, self.0.call(&question, ANSWER_TIMEOUT)).await;
        let json = asked.map_err(|_| silent())?.map_err(|_| silent())??;
        from_json(&json).map_err(|_| silent())
    }
}
