//! The service key, every replica's key and one operator's, in the hands of changed programs.

mod openings;
mod unattended;

use std::fs;

use kedge_books::{Change, Member, Proposal};
use kedge_protocol::steps::{
    Deliver, Install, KeeperFence, KeeperGrounds, KeeperRecord, KeeperReport, KeptSuccessor, Mint,
    RaiseFence,
};
use kedge_protocol::{Choices, Prepare, RecoveryStep, Request};
use kedge_rules::fence::Ballot;
use kedge_rules::keepers::End;
use kedge_trust::{Anchor, Code, Completeness, OwnKey, Pins, Signed};
use serde::de::DeserializeOwned;

use crate::harness::{Cluster, Node, Witness, eventually, kedge};
use crate::scenarios::rights::{ask, key_at, key_of};

const BALLOT: Ballot = Ballot {
    round: 1,
    attempt: 0,
};
const FIVE: Completeness = Completeness::Quorum { disks: 5, of: 5 };

struct Intruder {
    cluster: Cluster,
    anchor: Anchor,
    /// Whether his successors revoke every operator's and bank's key, as an import does.
    imports: bool,
}

fn member(node: &Node) -> Member {
    Member {
        name: node.name.clone(),
        url: node.url.clone(),
        key: key_of(node).fingerprint(),
    }
}

impl Intruder {
    fn of(flags: &str) -> (Self, Witness) {
        let cluster = Cluster::up(&format!("--replicas 3 --keepers 5 --banks 1 {flags}"));
        let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
        let witness = Witness::of(&cluster);
        witness.pay(1);
        cluster.settle();
        (
            Self {
                cluster,
                anchor,
                imports: false,
            },
            witness,
        )
    }

    fn ask<S>(&self, node: &Node, step: S) -> Result<S::Reply, Code>
    where
        S: Request<Family = RecoveryStep, Reply: DeserializeOwned>,
    {
        let operator = key_at(&self.cluster.dir().join("operator"));
        ask(&operator, node, &step.under(self.anchor.fingerprint()))
    }

    fn own_keys(&self) -> Vec<OwnKey> {
        let replicas = self.cluster.replicas().into_iter();
        let files = replicas.map(|node| node.data.with_file_name("node.key"));
        let files = files.chain([self.cluster.dir().join("operator.key")]);
        files
            .map(|file| OwnKey::from_pem(&fs::read(file).unwrap()).unwrap())
            .collect()
    }

    fn seats(&self) -> Vec<Member> {
        self.cluster.replicas().iter().map(member).collect()
    }

    fn fence(
        &self,
        keeper: &Node,
        approval: Option<Proposal>,
        ends: &[End],
    ) -> Result<KeeperReport, Code> {
        self.ask(keeper, self.fence_step(approval, ends))
    }

    fn fence_step(&self, approval: Option<Proposal>, ends: &[End]) -> KeeperFence {
        KeeperFence {
            ballot: BALLOT,
            approval,
            silences: Vec::new(),
            readers: self.seats().iter().map(|one| one.key).collect(),
            points: ends.iter().map(End::checkpoint).collect(),
        }
    }

    /// Has the replicas install a successor that ends where `holder` does, and makes these changes.
    fn mint(
        &self,
        (holder, end): (&Node, End),
        completeness: Completeness,
        changes: Vec<Change>,
    ) -> KeptSuccessor {
        let (replicas, anchor) = (self.cluster.replicas(), self.anchor.pem().to_owned());
        for node in &replicas {
            let fence = RaiseFence {
                anchor: anchor.clone(),
                ballot: BALLOT,
                everyone: self.seats(),
                verify: false,
                approval: None,
                abandons: None,
            };
            self.ask(node, fence).unwrap();
            let prepare = Prepare {
                anchor: anchor.clone(),
                ballot: BALLOT,
                holder: member(holder),
                log: end.into(),
                root: Some(end.root),
                found: None,
                shared: None,
                sources: vec![member(holder)],
                choices: Choices::default(),
            };
            self.ask(node, prepare).unwrap();
        }
        let mint = Mint {
            ballot: BALLOT,
            completeness,
            replicas: self.seats(),
            sites: Default::default(),
            sites_needed: Default::default(),
            changes,
            replace_keys: self.imports,
            lineages: Vec::new(),
            witnessed: None,
        };
        let minted = self.ask(&replicas[0], mint).unwrap();
        let install = Install {
            ballot: BALLOT,
            minted: minted.clone(),
            minter: member(&replicas[0]),
            time_floor: Default::default(),
        };
        let signatures = replicas
            .iter()
            .flat_map(|node| self.ask(node, install.clone()).unwrap());
        KeptSuccessor {
            installation: Signed {
                signatures: signatures.collect(),
                statement: minted.installation.statement,
            },
            opening: minted.opening,
            lineage: minted.lineage,
            is_automatic: false,
            grounds: self.grounds(&[]).into(),
        }
    }

    fn grounds(&self, reports: &[KeeperReport]) -> KeeperGrounds {
        KeeperGrounds {
            ballot: BALLOT,
            words: reports.iter().map(|one| one.word.clone()).collect(),
            is_attested: true,
            approval: None,
            sources: self.cluster.keepers().iter().map(member).collect(),
        }
    }

    fn record(
        &self,
        keeper: &Node,
        reports: &[KeeperReport],
        successor: &KeptSuccessor,
    ) -> Result<(), Code> {
        self.ask(keeper, self.recording(reports, successor))
            .map(drop)
    }

    fn recording(&self, reports: &[KeeperReport], successor: &KeptSuccessor) -> KeeperRecord {
        let grounds = self.grounds(reports);
        KeeperRecord {
            successor: KeptSuccessor {
                grounds: grounds.clone().into(),
                ..successor.clone()
            },
            grounds,
        }
    }

    /// A later attempt, in which the first keeper's stolen key says that `successor` was recorded.
    fn forged_record(&self, reports: &[KeeperReport], successor: &KeptSuccessor) -> KeeperRecord {
        let stolen = fs::read(self.cluster.keepers()[0].data.with_file_name("node.key")).unwrap();
        let mut step = self.recording(reports, successor);
        let mut word = reports[0].word.statement.clone();
        word.fence.as_mut().unwrap().record = Some((BALLOT, step.successor.hash()));
        step.grounds.words[0] = Signed::by(&OwnKey::from_pem(&stolen).unwrap(), word);
        step
    }
}

#[test]
fn no_keeper_is_fenced_by_a_plan_that_one_operator_and_every_replica_have_signed() {
    let (intruder, witness) =
        Intruder::of("--operators 3 --operators-needed 2 --banks-follow approved");
    let plan = kedge_books::Plan::Recovery(Default::default());
    let mut proposal = Proposal::new(intruder.anchor.fingerprint(), u64::MAX, plan);
    let approval = proposal.approval().statement;
    proposal.signatures = intruder
        .own_keys()
        .iter()
        .map(|key| key.sign(&approval))
        .collect();
    for keeper in intruder.cluster.keepers() {
        for shown in [None, Some(proposal.clone())] {
            assert_eq!(
                intruder.fence(&keeper, shown, &[]).err(),
                Some(Code::NotApproved)
            );
        }
    }
    witness.pay(1);
}

/// One operator is enough here, so nothing but the keepers' own checks is in his way.
#[test]
fn keepers_drop_no_payment_change_no_list_and_follow_no_forged_succession() {
    let (intruder, witness) = Intruder::of("");
    let keepers = intruder.cluster.keepers();
    let fence = |keeper, ends: &[End]| intruder.fence(keeper, None, ends).unwrap();
    // Two are fenced early, and so lack the next payment.
    let early = Vec::from_iter(keepers[3..].iter().flat_map(|one| fence(one, &[]).end()));
    witness.pay(1);
    let all = Vec::from_iter(keepers.iter().flat_map(|one| fence(one, &[]).end()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &all)));
    let (behind, ahead) = (
        (&keepers[4], early[1]),
        (&keepers[0], *all.iter().max().unwrap()),
    );
    let assert_refused = |reports: &[KeeperReport], successor: &KeptSuccessor| {
        for keeper in &keepers {
            assert_eq!(
                intruder.record(keeper, reports, successor),
                Err(Code::OpeningInvalid)
            );
        }
    };

    let short = intruder.mint(behind, FIVE, Vec::new());
    assert_refused(&reports, &short);
    assert_refused(&reports[3..], &short);
    let mut forged = reports.clone();
    for report in &mut forged[..3] {
        report.word.statement.report.answer.end = Some(behind.1);
    }
    assert_refused(&forged, &short);

    let key = OwnKey::from_seed([7; 32]).fingerprint();
    let name = keepers[0].name.clone();
    for change in [Change::RemoveKeeper { name }, Change::AddOperator { key }] {
        assert_refused(&reports, &intruder.mint(ahead, FIVE, vec![change]));
    }

    let statement = short
        .succession(BALLOT, &reports[0].word.statement.report.keepers)
        .unwrap();
    let signatures = intruder
        .own_keys()
        .iter()
        .map(|key| key.sign(&statement))
        .collect();
    let mut lineage = short.lineage.clone();
    lineage.keeper_successions.push(Signed {
        statement,
        signatures,
    });
    assert!(lineage.verify(&intruder.anchor, &Pins::default()).is_err());
    for keeper in &keepers {
        assert_eq!(
            intruder.ask(keeper, Deliver(lineage.clone())),
            Err(Code::BadRequest)
        );
    }

    // The same steps with the true log are taken, and the real command finishes them.
    let whole = intruder.mint(ahead, FIVE, Vec::new());
    assert_eq!(intruder.record(&keepers[4], &reports, &whole), Ok(()));
    assert_eq!(
        intruder.cluster.command("recover").ok()["completeness"],
        "keepers"
    );
    witness.check();
}

#[test]
fn keepers_record_no_import_as_a_successor() {
    let (mut intruder, witness) = Intruder::of("");
    let keepers = intruder.cluster.keepers();
    let fence = |keeper, ends: &[End]| intruder.fence(keeper, None, ends).unwrap();
    let ends = Vec::from_iter(keepers.iter().flat_map(|one| fence(one, &[]).end()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &ends)));
    let furthest = keepers
        .iter()
        .zip(ends)
        .max_by_key(|(_, end)| *end)
        .unwrap();

    intruder.imports = true;
    let key = OwnKey::from_seed([7; 32]).fingerprint();
    let import = intruder.mint(furthest, FIVE, vec![Change::AddOperator { key }]);
    for keeper in &keepers {
        assert_eq!(
            intruder.record(keeper, &reports, &import),
            Err(Code::OpeningInvalid)
        );
    }
    assert_eq!(
        intruder.cluster.command("recover").ok()["completeness"],
        "keepers"
    );
    witness.check();
}

#[test]
fn keepers_judge_a_successor_that_one_keepers_key_reports_as_recorded() {
    let (intruder, _) = Intruder::of("");
    let keepers = intruder.cluster.keepers();
    let fence = |keeper, ends: &[End]| intruder.fence(keeper, None, ends).unwrap();
    let ends = Vec::from_iter(keepers.iter().flat_map(|one| fence(one, &[]).end()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &ends)));
    let furthest = keepers.iter().zip(ends).max_by_key(|(_, end)| *end);
    let key = OwnKey::from_seed([7; 32]).fingerprint();
    let successor = intruder.mint(furthest.unwrap(), FIVE, vec![Change::AddOperator { key }]);

    for keeper in &keepers[1..] {
        let step = intruder.forged_record(&reports, &successor);
        assert_eq!(intruder.ask(keeper, step).err(), Some(Code::OpeningInvalid));
    }
}

#[test]
fn keepers_that_lack_the_last_payment_sign_no_record_that_drops_it() {
    let (intruder, witness) = Intruder::of("");
    let keepers = intruder.cluster.keepers();
    let fence = |keeper, ends: &[End]| intruder.fence(keeper, None, ends).unwrap();
    let early = Vec::from_iter(
        keepers[3..]
            .iter()
            .map(|one| (one, fence(one, &[]).end().unwrap())),
    );
    witness.pay(1);
    let all = Vec::from_iter(keepers.iter().flat_map(|one| fence(one, &[]).end()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &all)));
    let behind = early.into_iter().max_by_key(|(_, end)| *end).unwrap();
    let short = intruder.mint(behind, FIVE, Vec::new());
    for keeper in &keepers[1..] {
        let step = intruder.forged_record(&reports, &short);
        assert_eq!(intruder.ask(keeper, step).err(), Some(Code::OpeningInvalid));
    }
}

#[test]
fn the_fence_of_a_revoked_key_spreads_to_no_keeper_that_restarts() {
    let (intruder, witness) = Intruder::of("");
    let (cluster, keepers) = (&intruder.cluster, intruder.cluster.keepers());
    let (away, file) = (&keepers[4], |name| cluster.dir().join(name));
    let revoked = key_at(&file("operator"));
    away.kill();
    kedge("key new").arg(file("next")).ok();
    let rotate = cluster.change("key rotate").arg(file("operator.pem"));
    rotate.arg(file("next.pem")).ok();
    for ending in ["pem", "key"] {
        let [next, own] = ["next", "operator"].map(|name| file(name).with_extension(ending));
        fs::rename(next, own).unwrap();
    }
    witness.pay(1);
    cluster.crash();

    // Alone, it cannot know of the revocation.
    cluster.start(std::slice::from_ref(away));
    let fence = || {
        intruder
            .fence_step(None, &[])
            .under(intruder.anchor.fingerprint())
    };
    ask(&revoked, away, &fence()).unwrap();
    cluster.start(&cluster.nodes());
    witness.pay(1);
    for keeper in &cluster.keepers()[..4] {
        keeper.kill();
        cluster.start(std::slice::from_ref(keeper));
        assert_eq!(
            ask(&revoked, keeper, &fence()).err(),
            Some(Code::NotAdmitted)
        );
        eventually("it counts, and is not fenced", || {
            let standing = cluster.status(keeper)?["keeper"].take();
            assert_ne!(standing["fenced"], true, "{}", keeper.name);
            (standing["counts"] == true).then_some(())
        });
    }
    witness.pay(1);
}
