//! The questions that any node may put to any other, whatever identities they are under.
//!
//! A stream for them begins with [`MARK`], which begins no frame of another protocol. The answers
//! about the lineage and the checkpoint are those of the HTTPS API, and prove themselves.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::Lineages;
use kedge_api::query::{HistoryQuery, Query};
use kedge_api::service::Service;
use kedge_books::{Member, Principal};
use kedge_peer::{self as peer, Dialer, Limits, Network, Stream};
use kedge_protocol::Refusal;
use kedge_successor::{Node, Refused};
use kedge_trust::{Anchor, Checkpoint, Code, DrillPass, Fingerprint, Lineage, Seqno, Signed};
use kedge_wire::{SignedCheckpoint, from_json};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

const MARK: u8 = 0xff;
const LIMITS: Limits = Limits {
    call_bytes: 4096,
    open_calls: 1,
};
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An inquirer speaks at once. A replica may connect long before its first call.
const MARK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Question {
    Lineage(Fingerprint),
    Checkpoint(Option<Seqno>),
    /// Whether the key has that role now. Only listed nodes are told.
    Lists(Fingerprint, Principal),
    /// Whether the history holds a checkpoint, for a replica of that earlier identity which is listed
    /// no more. It learns nothing of what came after.
    Holds(Fingerprint, Checkpoint),
    /// Whether the asker is a replica or a spare now.
    ListsAsker,
    /// [`Self::Lists`], from the host of a drill.
    ListsForDrill(Fingerprint, Principal, Signed<DrillPass>),
    /// No question, but the word of a former replica on what was lost of its identity.
    Lost(Fingerprint, (Seqno, Seqno)),
    /// Which of these keys are no operators' now, for a machine that is only prepared.
    NoOperators(BTreeSet<Fingerprint>),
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
    let lineages = Arc::new(Lineages::default());
    let accept =
        |question| std::future::ready(answer(service.clone(), lineages.clone(), key, question));
    let _ended = timeout(
        3 * ANSWER_TIMEOUT,
        peer::serve(stream.into_inner(), LIMITS, accept),
    )
    .await;
    None
}

async fn answer(
    service: Arc<dyn Service>,
    lineages: Arc<Lineages>,
    key: Fingerprint,
    question: Question,
) -> Answer {
    match (question, service.principal(&key)) {
        // A spare that is only prepared, and a replica that a recovery left behind, are not listed.
        (Question::Lineage(from), _) => lineages.json(&key, || service.lineage(Some(from))).await,
        (Question::Lists(listed, role), _) => lists(&*service, (key, None), (listed, role)).await,
        (Question::ListsForDrill(listed, role, pass), _) => {
            lists(&*service, (key, Some(pass)), (listed, role)).await
        }
        (Question::ListsAsker, _) => {
            service.refresh().await?;
            let role = service.principal(&key)?;
            let is_listed = matches!(role, Some(Principal::Replica(_) | Principal::Spare(_)));
            Ok(is_listed.to_string().into())
        }
        (Question::NoOperators(mut keys), _) => {
            service.refresh().await?;
            keys.retain(|key| {
                service
                    .principal(key)
                    .is_ok_and(|it| it != Some(Principal::Operator))
            });
            Ok(serde_json::to_vec(&keys).expect("keys are strings").into())
        }
        (Question::Holds(earlier, seen), _) => {
            let is_held = holds(&*service, (key, earlier), seen).await?;
            Ok(is_held.to_string().into())
        }
        (Question::Lost(ended, lost), _) => {
            service.note_hidden_loss(key, ended, lost);
            Ok("null".into())
        }
        (Question::Checkpoint(_), Ok(None)) => Err(unlisted(key)),
        (Question::Checkpoint(from), Ok(Some(caller))) => checkpoint(&*service, caller, from).await,
        (Question::Checkpoint(_), Err(closed)) => Err(closed),
    }
}

async fn lists(
    service: &dyn Service,
    (asker, pass): (Fingerprint, Option<Signed<DrillPass>>),
    (key, role): (Fingerprint, Principal),
) -> Answer {
    let is_operator = |key| matches!(service.principal(&key), Ok(Some(Principal::Operator)));
    let admits = |pass: Signed<DrillPass>| {
        let signer = || pass.signatures.first()?.signer(&pass.statement);
        pass.statement.hosts.contains(&asker) && signer().is_some_and(is_operator)
    };
    let is_node = service.principal(&asker)?.is_some_and(|it| it.is_node());
    if !(is_node || pass.is_some_and(admits)) {
        return Err(unlisted(asker));
    }
    Ok(service.lists(&key, &role).await?.to_string().into())
}

fn unlisted(key: Fingerprint) -> Refusal {
    Refusal::new(Code::UnknownKey, format!("the key {key} is not listed"))
}

async fn checkpoint(service: &dyn Service, caller: Principal, from: Option<Seqno>) -> Answer {
    let query = Query::History(HistoryQuery::Checkpoint(from));
    let answer = service.query(caller, query).await?;
    Ok(answer.into_body().unwrap_or_default())
}

/// Rolled-back machines pay on, and a recovery gives the good one's seat to a spare. If that one could
/// not compare roots, it would find nothing lost, and its disk would be wiped.
async fn holds(
    service: &dyn Service,
    (key, earlier): (Fingerprint, Fingerprint),
    seen: Checkpoint,
) -> Result<bool, Refusal> {
    let lineage = service.lineage(Some(earlier))?;
    let mut rostered = (lineage.rosters.iter()).flat_map(|it| &it.statement.replicas);
    let asker = (rostered.find(|it| it.key == key)).ok_or_else(|| unlisted(key))?;
    let caller = Principal::Replica(asker.name.clone());
    let shown = match checkpoint(service, caller, Some(seen.seqno)).await {
        Ok(json) => from_json(&json).map_err(|_| Unanswered(None)),
        Err(refusal) => Err(Unanswered(Some(refusal.code))),
    };
    let anchor = Anchor::from_pem(lineage.certificate.as_bytes()).ok();
    let lacks = anchor.and_then(|anchor| shows_lacking(shown, &anchor, Some(seen)).ok());
    (lacks.map(|lacks| !lacks)).ok_or_else(|| Refusal::catching_up("it cannot compare that now"))
}

/// Whether the answer to a question for a checkpoint shows that the history lacks `seen`.
pub(super) fn shows_lacking(
    shown: Result<SignedCheckpoint, Unanswered>,
    anchor: &Anchor,
    seen: Option<Checkpoint>,
) -> Result<bool, Unanswered> {
    match shown {
        Ok(signed) if Checkpoint::verify(&signed.signed, anchor).is_ok() => {
            Ok(seen.is_some_and(|seen| signed.holding(&seen, anchor).is_err()))
        }
        Ok(_) => Err(Unanswered(None)),
        Err(Unanswered(Some(Code::HistoryDiverged))) => Ok(true),
        Err(unanswered) => Err(unanswered),
    }
}

/// Tells `node` what was lost of an `ended` identity. It takes no call from one that has no seat.
pub async fn tell_of_loss(
    network: Arc<dyn Network>,
    node: Member,
    ended: Fingerprint,
    lost: (Seqno, Seqno),
) {
    let _ = Inquiry::of_holder(network, node)
        .ask::<()>(Question::Lost(ended, lost))
        .await;
}

/// A connection for inquiries.
pub(super) struct Inquiry(Dialer<Question, Answer>);

/// The code of a refusal, or `None` for silence.
pub(super) struct Unanswered(pub Option<Code>);

struct Marked {
    network: Arc<dyn Network>,
    needs_key: bool,
}

#[async_trait]
impl Network for Marked {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let mut stream = match self.needs_key {
            true => self.network.connect(peer).await?,
            false => self.network.connect_to_anyone_at(peer).await?,
        };
        stream.write_all(&[MARK]).await.map(|()| stream)
    }
}

impl Inquiry {
    pub(super) fn of_anyone_at(network: Arc<dyn Network>, node: Member) -> Self {
        Self(Dialer::new(
            Arc::new(Marked {
                network,
                needs_key: false,
            }),
            node,
        ))
    }

    pub(super) fn of_holder(network: Arc<dyn Network>, node: Member) -> Self {
        Self(Dialer::new(
            Arc::new(Marked {
                network,
                needs_key: true,
            }),
            node,
        ))
    }

    pub(super) async fn lineage_from(&self, from: Fingerprint) -> Option<kedge_trust::Lineage> {
        self.ask(Question::Lineage(from)).await.ok()
    }

    pub(super) async fn lists(
        &self,
        key: Fingerprint,
        role: &Principal,
        pass: Option<&Signed<DrillPass>>,
    ) -> Option<bool> {
        let question = match pass {
            Some(pass) => Question::ListsForDrill(key, role.clone(), pass.clone()),
            None => Question::Lists(key, role.clone()),
        };
        self.ask(question).await.ok()
    }

    pub(super) async fn lists_asker(&self) -> Option<bool> {
        self.ask(Question::ListsAsker).await.ok()
    }

    pub(super) async fn no_operators(
        &self,
        keys: BTreeSet<Fingerprint>,
    ) -> Option<BTreeSet<Fingerprint>> {
        self.ask(Question::NoOperators(keys)).await.ok()
    }

    pub(super) async fn holds(&self, earlier: Fingerprint, seen: Checkpoint) -> Option<bool> {
        self.ask(Question::Holds(earlier, seen)).await.ok()
    }

    async fn ask<T: DeserializeOwned>(&self, question: Question) -> Result<T, Unanswered> {
        match timeout(ANSWER_TIMEOUT, self.0.call(&question, ANSWER_TIMEOUT)).await {
            Ok(Ok(Ok(json))) => from_json(&json).map_err(|_| Unanswered(None)),
            Ok(Ok(Err(refusal))) => Err(Unanswered(Some(refusal.code))),
            _ => Err(Unanswered(None)),
        }
    }
}

impl Node for Inquiry {
    type Error = Unanswered;

    async fn lineage(&self, from: Fingerprint) -> Result<Lineage, Unanswered> {
        self.ask(Question::Lineage(from)).await
    }

    async fn checkpoint(&self, from: Option<Seqno>) -> Result<SignedCheckpoint, Unanswered> {
        self.ask(Question::Checkpoint(from)).await
    }
}

impl Refused for Unanswered {
    fn code(&self) -> Option<Code> {
        self.0
    }
}
