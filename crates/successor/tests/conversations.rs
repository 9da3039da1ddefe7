//! The recorded conversations that banks, nodes and the Python client all pass.
//!
//! Each line of `conversations.jsonl` takes the certificate, pins and lineage of one `case` of
//! `trust`'s `approvals.jsonl` or `keepers.jsonl`, and adds a node's `answers` by path.
//! `KEDGE_WRITE_GOLDEN=1` records them again from the scripts here.

use std::collections::BTreeMap;
use std::path::Path;

use futures::executor::block_on;
use kedge_successor::{Node, Refused, Seen, Stop, trace};
use kedge_trust::merkle::{Nodes, consistency_proof, leaf_hash, root_of};
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Hash, Lineage, Pins, Seqno, ServiceKey};
use kedge_wire::SignedCheckpoint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Deserialize)]
struct Case {
    name: String,
    held: String,
    pins: Pins,
    lineage: Lineage,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Conversation {
    name: String,
    case: String,
    /// Whether the node's certificate is under the one that is held.
    is_vouched: bool,
    seen: Option<Checkpoint>,
    objection: Option<String>,
    parent_commits: bool,
    /// A status and a body, in which `"lineage"` stands for the case's. Any other path is silent.
    answers: BTreeMap<String, (u16, Value)>,
    bank: String,
    node: String,
}

/// What is wrong with the node, or special about the caller.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    Nothing,
    /// The ledger ends before the caller's checkpoint.
    Shorter,
    /// It has grown past it, with other transactions.
    Forked,
    Closed,
    Silent,
    Unread,
    /// The successor does not list the caller's key.
    Unlisted,
    Stranger,
    NoKedge,
    SignsWithOtherKey,
    NoCheckpoint,
    Objects,
    ParentCommits,
}

/// The case, the twist, and what a bank and a node each conclude.
const SCRIPTS: &[(&str, Twist, &str, &str)] = {
    use Twist::*;
    &[
        ("nothing-new", Nothing, "stays", "stays"),
        (
            "nothing-new",
            Shorter,
            "history_diverged",
            "history_diverged",
        ),
        (
            "nothing-new",
            Forked,
            "history_diverged",
            "history_diverged",
        ),
        ("nothing-new", Unread, "owes", "owes"),
        ("nothing-new", Closed, "later", "later"),
        ("lossless", Nothing, "follows", "follows"),
        ("lossless", NoCheckpoint, "follows", "follows"),
        ("lossless", Objects, "follows", "follows"),
        ("lossless", Forked, "history_diverged", "history_diverged"),
        ("lossless", Unread, "history_unread", "later"),
        ("lossless", Closed, "later", "later"),
        ("lossless", Silent, "later", "later"),
        ("lossless", NoKedge, "later", "later"),
        (
            "lossless",
            Stranger,
            "succession_invalid",
            "succession_invalid",
        ),
        (
            "lossless",
            SignsWithOtherKey,
            "succession_invalid",
            "succession_invalid",
        ),
        ("all-replicas-lost", Nothing, "follows", "follows"),
        ("all-replicas-lost", Shorter, "loss_accepted", "sets_aside"),
        ("all-replicas-lost", Forked, "loss_accepted", "sets_aside"),
        (
            "all-replicas-lost",
            NoCheckpoint,
            "loss_accepted",
            "follows",
        ),
        ("all-replicas-lost", Objects, "loss_accepted", "follows"),
        ("all-replicas-lost", ParentCommits, "later", "follows"),
        ("all-replicas-lost", Closed, "later", "later"),
        ("all-replicas-lost", Unread, "history_unread", "later"),
        ("all-replicas-lost", Unlisted, "loss_accepted", "later"),
        ("lossless", Unlisted, "later", "later"),
        ("attested-disks", Objects, "disks_attested", "follows"),
        ("attested-disks", Forked, "history_diverged", "sets_aside"),
        ("superseded", Nothing, "follows", "follows"),
        ("a-rival", Nothing, "loss_accepted", "loss_accepted"),
        (
            "a-drill",
            Nothing,
            "succession_invalid",
            "succession_invalid",
        ),
        ("one-approval", Nothing, "loss_accepted", "loss_accepted"),
        ("one-approval", Closed, "later", "later"),
        ("kept", Nothing, "stays", "stays"),
        ("through-keepers", Nothing, "follows", "follows"),
        ("through-keepers", NoCheckpoint, "follows", "follows"),
        ("through-keepers", Objects, "follows", "follows"),
        ("through-keepers", ParentCommits, "follows", "follows"),
        (
            "through-keepers",
            Forked,
            "history_diverged",
            "history_diverged",
        ),
        ("through-keepers", Closed, "later", "later"),
        (
            "attested-keepers",
            Nothing,
            "disks_attested",
            "disks_attested",
        ),
        (
            "replicas-sign-for-keepers",
            Nothing,
            "succession_invalid",
            "succession_invalid",
        ),
    ]
};

#[test]
fn banks_and_nodes_pass_the_recorded_conversations() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut cases: Vec<Case> = lines(&folder.join("../trust/tests/golden/approvals.jsonl"));
    cases.extend(lines(&folder.join("../trust/tests/golden/keepers.jsonl")));
    let case = |name: &str| cases.iter().find(|case| case.name == name).unwrap();
    let scripted = SCRIPTS.iter().map(|script| record(case(script.0), script));
    let path = folder.join("tests/conversations.jsonl");
    if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some() {
        let text = scripted.clone().map(|one| json!(one).to_string() + "\n");
        std::fs::write(&path, String::from_iter(text)).unwrap();
    }
    let recorded: Vec<Conversation> = lines(&path);
    assert!(recorded == Vec::from_iter(scripted), "record them again");
    for talk in &recorded {
        let bank = Seen::Bank {
            checkpoints: talk.seen.into_iter().collect(),
            objection: talk.objection.clone(),
            parent_commits: talk.parent_commits,
        };
        let node = Replay(talk, case(&talk.case));
        assert_eq!(node.verdict(&bank), talk.bank, "{}", talk.name);
        assert_eq!(
            node.verdict(&Seen::Node(talk.seen)),
            talk.node,
            "{}",
            talk.name
        );
    }
}

fn lines<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    let text = std::fs::read_to_string(path).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn record(case: &Case, &(_, twist, bank, node): &(&str, Twist, &str, &str)) -> Conversation {
    let held = Anchor::from_pem(case.held.as_bytes()).unwrap();
    let own = Anchor::from_pem(case.lineage.certificate.as_bytes()).unwrap();
    let mut keys = (0..=255).map(|seed| ServiceKey::from_seed([seed; 32]));
    let key = keys.find(|key| (key.public() == own.key()) != (twist == Twist::SignsWithOtherKey));
    let leaves = |branch: u8, size: u8| {
        Vec::from_iter((0..size).map(|at| leaf_hash(&[at, branch * (at / 5)])))
    };
    let tip = |leaves: &[Hash]| Checkpoint {
        seqno: Seqno(leaves.len() as u64),
        root: root_of(leaves),
    };
    let ledger = leaves(u8::from(twist == Twist::Forked), 13);
    let (ledger_id, epoch) = own.minted_for().unwrap();
    let signed = tip(&ledger).sign(&key.unwrap(), ledger_id, epoch);
    let answer = |proof| {
        let Checkpoint { seqno, root } = tip(&ledger);
        let signed = signed.to_vec();
        (
            200,
            json!(SignedCheckpoint {
                seqno,
                root,
                signed,
                proof
            }),
        )
    };
    let mut tree = Nodes::new();
    tree.add_leaves(0, &ledger);
    let proof = consistency_proof(ledger[6], 7, 13, &tree.inclusion_proof(6, 13).unwrap());
    let refusal = |status, code: Code| (status, json!({"error": {"code": code, "message": ""}}));
    let mut answers = BTreeMap::new();
    let from = |identity| format!("/v1/succession?from={identity}");
    answers.insert(from(held.fingerprint()), refusal(404, Code::NotFound));
    let first = case
        .lineage
        .links
        .first()
        .map(|link| link.claims().previous);
    let lineage = match twist {
        Twist::Stranger => refusal(404, Code::NotFound),
        Twist::NoKedge => (404, json!("Not Found")),
        _ => (200, json!("lineage")),
    };
    answers.insert(from(first.unwrap_or(held.key()).fingerprint()), lineage);
    let closed = (twist == Twist::Closed).then(|| refusal(503, Code::Recovering));
    let closed = closed.or((twist == Twist::Unlisted).then(|| refusal(403, Code::UnknownKey)));
    let proved = match twist {
        Twist::Shorter => refusal(409, Code::HistoryDiverged),
        Twist::Unread => refusal(503, Code::HistoryUnread),
        _ => answer(proof),
    };
    if twist != Twist::Silent {
        answers.insert(
            "/v1/checkpoint?from=7".into(),
            closed.clone().unwrap_or(proved),
        );
        answers.insert(
            "/v1/checkpoint".into(),
            closed.unwrap_or(answer(Vec::new())),
        );
    }
    Conversation {
        name: format!("{}, {twist:?}", case.name),
        case: case.name.clone(),
        is_vouched: own == held,
        seen: (twist != Twist::NoCheckpoint).then(|| tip(&leaves(0, 7))),
        objection: (twist == Twist::Objects).then(|| "the bank always stops".into()),
        parent_commits: twist == Twist::ParentCommits,
        answers,
        bank: bank.into(),
        node: node.into(),
    }
}

struct Replay<'a>(&'a Conversation, &'a Case);

struct Refusal(Option<Code>);

impl Replay<'_> {
    fn verdict(&self, seen: &Seen) -> &'static str {
        let held = Anchor::from_pem(self.1.held.as_bytes()).unwrap();
        let outcome = block_on(async {
            let lead = trace(self, &held, &self.1.pins).await?;
            Ok((lead.is_successor(), lead.prove(self, seen).await?))
        });
        match outcome {
            Ok((true, proved)) if proved.lacks => "sets_aside",
            Ok((true, _)) => "follows",
            Ok((false, proved)) if !proved.owed.is_empty() => "owes",
            Ok((false, _)) => "stays",
            Err(Stop::Halt(halted)) => {
                assert_eq!(halted.is_drill, self.1.name == "a-drill");
                halted.halt.code().name()
            }
            Err(Stop::Later(_) | Stop::ParentCommits) => "later",
        }
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Refusal> {
        match self.0.answers.get(path).ok_or(Refusal(None))? {
            (200, body) if body == "lineage" => Ok(T::deserialize(json!(self.1.lineage)).unwrap()),
            (200, body) => Ok(T::deserialize(body).unwrap()),
            (_, body) => Err(Refusal(body["error"]["code"].as_str().map(Code::named))),
        }
    }
}

impl Node for Replay<'_> {
    type Error = Refusal;

    async fn lineage(&self, from: Fingerprint) -> Result<Lineage, Refusal> {
        self.get(&format!("/v1/succession?from={from}"))
    }

    async fn checkpoint(&self, from: Option<Seqno>) -> Result<SignedCheckpoint, Refusal> {
        let query = from.map_or(String::new(), |from| format!("?from={from}"));
        self.get(&format!("/v1/checkpoint{query}"))
    }

    fn is_under(&self, _: &Anchor) -> bool {
        self.0.is_vouched
    }
}

impl Refused for Refusal {
    fn code(&self) -> Option<Code> {
        self.0
    }
}
