//! Nodes whose answers a test dictates.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api as api;
use kedge_api::query::{Answer, HistoryQuery, Query};
use kedge_api::service::PeerKind;
use kedge_api::service::{Acknowledgement, Readiness, Role, Service, Status, Submission};
use kedge_books::{
    Batch, Fate, Outcome, Payment, Placed, Precondition, Principal, Reply, Request, TurnedBack,
};
use kedge_client::wire::SignedCheckpoint;
use kedge_client::{Client, Settings};
use kedge_peer::Stream;
use kedge_peer::tls::NodeKey;
use kedge_protocol::Refusal;
use kedge_trust::{
    Admission, Checkpoint, Epoch, Fingerprint, LedgerId, Lineage, Order, Scope, Seqno, ServiceKey,
    generate_credentials,
};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::sync::watch;

pub struct Stage {
    folder: tempfile::TempDir,
    pub nodes: Vec<Arc<Node>>,
}

pub struct Node {
    pub url: String,
    pub key: NodeKey,
    pub script: Mutex<Script>,
    /// Payments and reads of this bank wait until it changes.
    pub stalled: watch::Sender<Option<&'static str>>,
}

#[derive(Default)]
pub struct Script {
    certificate: Option<Vec<u8>>,
    pub keys: HashMap<Fingerprint, Principal>,
    /// The term in which the node claims to lead.
    pub leads: Option<u64>,
    /// What the next requests get. After these, payments settle.
    pub refusals: VecDeque<Refusal>,
    /// The sequence numbers of the requests that arrived.
    pub seen: Vec<u64>,
    /// The ids in each request that has them. They are numbers, and each settles at that seqno.
    pub ids: Vec<Vec<u64>>,
    /// What such requests get in turn if they have this id. The last refusal goes on for ever.
    pub spoils: (u64, Vec<Refusal>),
    /// The scope that it names, and the orders that came with those requests, once they have verified.
    pub scope: Option<Scope>,
    pub orders: Vec<Option<Order>>,
    /// What the next changes get, if no refusal is due. After these they are made.
    pub turns_back: VecDeque<TurnedBack>,
    /// What came with the changes that arrived.
    pub preconditions: Vec<Option<Precondition>>,
    /// The checkpoint in its acknowledgements, and in its answers about the state.
    pub names: Option<Checkpoint>,
    /// Whether it answers about the state with no checkpoint, and revokes no key meanwhile.
    pub is_plain: bool,
    /// Whether it refuses every read.
    pub is_unable: bool,
    /// How many reads have arrived, and how often it was asked for its status.
    pub reads: usize,
    pub statuses: usize,
    /// Its answer to `GET /v1/checkpoint`.
    pub proves: Option<SignedCheckpoint>,
    /// The checkpoint that comes with that answer, for the caller to keep.
    pub offers: Option<Checkpoint>,
    /// What the next requests for a proof get instead, and the seqnos from which one was asked.
    pub proof_refusals: VecDeque<Refusal>,
    pub proofs_from: Vec<Seqno>,
    /// Its answer to `GET /v1/succession`.
    pub lineage: Option<Lineage>,
    /// Its answer to `GET /v1/nodes/KEY`, for the admission that was asked for.
    pub admits: Option<Box<dyn Fn(Admission) -> Bytes + Send>>,
}

impl Stage {
    pub async fn new(nodes: usize) -> Self {
        let mut stage = Self {
            folder: tempfile::tempdir().unwrap(),
            nodes: Vec::new(),
        };
        for _ in 0..nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("https://{}", listener.local_addr().unwrap());
            let node = Arc::new(Node {
                url,
                key: new_key(),
                script: Mutex::default(),
                stalled: Default::default(),
            });
            tokio::spawn(api::serve(listener, node.key.clone(), node.clone()));
            stage.nodes.push(node);
        }
        stage.hand_out(&stage.recover());
        stage
    }

    /// Gives the nodes a new identity, and returns its certificate.
    pub fn recover(&self) -> String {
        let identity = ServiceKey::generate();
        self.issue(&identity);
        identity.certificate(LedgerId::generate(), Epoch(0))
    }

    pub fn issue(&self, identity: &ServiceKey) {
        for node in &self.nodes {
            let issued = identity.issue_own(&node.key.spki(), &["127.0.0.1".into()]);
            node.script.lock().certificate = Some(issued.unwrap());
        }
    }

    pub fn hand_out(&self, certificate: &str) {
        std::fs::write(self.file("service.pem"), certificate).unwrap();
    }

    /// Adds a bank with a new key.
    pub fn bank(&self, name: &str) -> Client {
        Client::new(self.settings(name)).unwrap()
    }

    pub fn settings(&self, name: &str) -> Settings {
        let credentials = generate_credentials(name);
        let (certificate, key) = (
            self.file(&format!("{name}.pem")),
            self.file(&format!("{name}.key")),
        );
        std::fs::write(&certificate, credentials.certificate_pem).unwrap();
        std::fs::write(&key, credentials.key_pem).unwrap();
        let fingerprint = NodeKey::load(&certificate, &key).unwrap().fingerprint();
        for node in &self.nodes {
            node.script
                .lock()
                .keys
                .insert(fingerprint, Principal::Bank(name.into()));
        }
        let urls = self.nodes.iter().map(|node| &node.url);
        Settings {
            trusts_mirrors: true,
            ..Settings::new(urls, self.file("service.pem"), certificate, key)
        }
    }

    /// The same client, once it has checked the first node. That syncs its files, which on a busy
    /// disk takes longer than an [`impatient`] one waits.
    pub async fn connected(&self, bank: Client) -> Client {
        self.nodes[0].script.lock().is_plain = true;
        bank.sequence("gw").await.unwrap();
        self.nodes[0].script.lock().is_plain = false;
        bank
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

pub fn new_key() -> NodeKey {
    let credentials = generate_credentials("node");
    NodeKey::from_pem(
        credentials.certificate_pem.as_bytes(),
        credentials.key_pem.as_bytes(),
    )
    .unwrap()
}

pub fn payments(count: usize, reference_bytes: usize) -> Vec<Payment> {
    let reference = "r".repeat(reference_bytes);
    vec![
        Payment {
            from: "a".into(),
            to: "b".into(),
            amount: 1,
            currency: "EUR".into(),
            reference,
            ..Default::default()
        };
        count
    ]
}

/// A client that makes one attempt.
pub fn impatient(client: &Client) -> Client {
    client.with_patience(Duration::ZERO)
}

pub async fn until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll)
        .await
        .expect("the test hung");
}

impl Node {
    fn settle_by_id(&self, batch: &Batch) -> Result<Reply, Refusal> {
        let ids = Vec::from_iter(batch.ids().flatten().map(|it| it.as_str().parse().unwrap()));
        let mut script = self.script.lock();
        script.ids.push(ids.clone());
        let (spoilt, refusals) = &mut script.spoils;
        match &refusals[..] {
            [last] if ids.contains(spoilt) => return Err(last.clone()),
            [_, ..] if ids.contains(spoilt) => return Err(refusals.remove(0)),
            _ => {}
        }
        let settled = |id| {
            Fate::New(Placed {
                seqno: Seqno(id),
                time: None,
                outcome: Some(Outcome::Settled),
                expires: None,
            })
        };
        Ok(Reply::Fates(ids.into_iter().map(settled).collect()))
    }

    async fn stall(&self, bank: &str) {
        let mut stalled = self.stalled.subscribe();
        let _ = stalled.wait_for(|stalled| *stalled != Some(bank)).await;
    }
}

#[async_trait]
impl Service for Node {
    fn status(&self) -> Status {
        self.script.lock().statuses += 1;
        let leads = self.script.lock().leads;
        let role = leads.map_or(Role::Follower, |_| Role::Leader);
        let status = Status::starting("node", role, Fingerprint([0; 32]));
        Status {
            state: Readiness::Open,
            term: leads.unwrap_or(0),
            ..status
        }
    }

    fn principal(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        Ok(self.script.lock().keys.get(key).cloned())
    }

    fn scope(&self) -> Option<Scope> {
        self.script.lock().scope
    }

    fn has_directory(&self) -> bool {
        true
    }

    fn certificate(&self) -> Option<Vec<u8>> {
        self.script.lock().certificate.clone()
    }

    fn lineage(&self, _: Option<Fingerprint>) -> Result<Lineage, Refusal> {
        let lineage = self.script.lock().lineage.clone();
        lineage.ok_or_else(|| Refusal::catching_up("it keeps no ledger"))
    }

    async fn submit_as(&self, submission: Submission) -> Result<Acknowledgement, Refusal> {
        let Submission {
            request,
            precondition,
            order,
            ..
        } = submission;
        let Request::Payments(batch) = request else {
            let mut script = self.script.lock();
            script.preconditions.push(precondition);
            script.refusals.pop_front().map_or(Ok(()), Err)?;
            let reply = (script.turns_back.pop_front()).map_or(Reply::Recorded, Reply::TurnedBack);
            let checkpoint = None;
            return Ok(Acknowledgement { reply, checkpoint });
        };
        self.script.lock().seen.push(batch.sequence());
        let order = order.map(|offered| {
            let (signed, seed) = offered.read().unwrap();
            let request = Request::Payments(batch.clone());
            request.signed(signed.clone(), seed).unwrap();
            signed.order
        });
        self.script.lock().orders.push(order);
        let mut settled = Reply::Payments {
            time: None,
            first: Seqno(1),
            outcomes: vec![Outcome::Settled; batch.count()],
        };
        if batch.ids().all(|id| id.is_some()) {
            settled = self.settle_by_id(&batch)?;
        }
        self.stall(batch.bank()).await;
        let checkpoint = self.script.lock().names;
        self.script.lock().refusals.pop_front().map_or(
            Ok(Acknowledgement {
                reply: settled,
                checkpoint,
            }),
            Err,
        )
    }

    /// Like a node that learns, while it confirms the read, that every key was revoked.
    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        self.script.lock().reads += 1;
        if let Query::History(HistoryQuery::Checkpoint(Some(from))) = query {
            let mut script = self.script.lock();
            script.proofs_from.push(from);
            script.proof_refusals.pop_front().map_or(Ok(()), Err)?;
        }
        if self.script.lock().is_unable {
            return Err(Refusal::catching_up("it cannot read that"));
        }
        if let Principal::Bank(bank) = caller {
            self.stall(&bank).await;
        }
        if matches!(query, Query::State(_)) && self.script.lock().is_plain {
            return Ok(Answer::Body(r#"{"sequence": 7}"#.into()));
        }
        if let (Query::State(_), Some(named)) = (query, self.script.lock().names) {
            return Ok(Answer::Checkpointed {
                holds_seen: false,
                body: r#"{"sequence": 7}"#.into(),
                checkpoint: Some(named),
                nothing_yet: None,
            });
        }
        let offered = self.script.lock().offers;
        if let Some(proof) = &self.script.lock().proves {
            return Ok(Answer::Checkpointed {
                holds_seen: false,
                body: serde_json::to_vec(proof).unwrap().into(),
                checkpoint: offered,
                nothing_yet: None,
            });
        }
        self.script.lock().keys.clear();
        Ok(Answer::Body(r#"{"sequence": 7}"#.into()))
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        Ok(())
    }

    async fn committed_beyond(&self, _: Seqno) {}

    async fn admission(&self, asked: Admission) -> Result<Bytes, Refusal> {
        let script = self.script.lock();
        let sign = script.admits.as_ref().ok_or_else(Refusal::no_leader)?;
        Ok(sign(asked))
    }

    fn peer_kind(&self, _: &Fingerprint) -> PeerKind {
        PeerKind::Trusted
    }

    /// Tells the peer which key it proved.
    async fn serve_peer(&self, key: Fingerprint, mut stream: Stream) {
        let _ = stream.write_all(&key.0).await;
        let _ = stream.shutdown().await;
    }
}
