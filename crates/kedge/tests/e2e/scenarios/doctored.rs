//! An operator's key in the hands of a recover command that has been changed.

mod keepers;

use std::fs;

use kedge_books::Member;
use kedge_protocol::statements::Grounds;
use kedge_protocol::steps::{Install, LogEnd, Mint, Open, RaiseFence, Record, SignatureOrDoubt};
use kedge_protocol::{Choices, DiskReport, Prepare, RecoveryStep, Request, Successor};
use kedge_rules::fence::Ballot;
use kedge_trust::{Anchor, Code, Completeness, Signed};
use serde::de::DeserializeOwned;

use super::busy_cluster;
use super::rights::{ask, key_at, key_of};
use crate::harness::{Cluster, Node, Witness, eventually};

struct Command<'a> {
    cluster: &'a Cluster,
    nodes: Vec<Node>,
    anchor: Anchor,
}

impl Command<'_> {
    fn ask<S>(&self, node: &Node, step: S) -> S::Reply
    where
        S: Request<Family = RecoveryStep, Reply: DeserializeOwned>,
    {
        let operator = key_at(&self.cluster.dir().join("operator"));
        ask(&operator, node, &step.under(self.anchor.fingerprint())).unwrap()
    }

    fn members(&self) -> Vec<Member> {
        let member = |node: &Node| Member {
            name: node.name.clone(),
            url: node.url.clone(),
            key: key_of(node).fingerprint(),
        };
        self.nodes.iter().map(member).collect()
    }

    fn fence(&self, ballot: Ballot) -> Vec<DiskReport> {
        let step = RaiseFence {
            anchor: self.anchor.pem().into(),
            ballot,
            everyone: self.members(),
            verify: true,
            abandons: Default::default(),
            approval: None,
        };
        (self.nodes.iter().map(|node| self.ask(node, step.clone()))).collect()
    }

    /// Has every replica install a successor that ends with the log of the one at `holder`.
    fn mint(&self, ballot: Ballot, reports: &[DiskReport], holder: usize) -> Successor {
        let (members, log) = (
            self.members(),
            reports[holder].log_summary.as_ref().unwrap(),
        );
        let prepare = Prepare {
            anchor: self.anchor.pem().into(),
            ballot,
            holder: members[holder].clone(),
            log: LogEnd::Entry(log.last, log.seqno),
            root: None,
            found: None,
            shared: log.last,
            sources: vec![members[holder].clone()],
            choices: Choices::default(),
        };
        (self.nodes.iter()).for_each(|node| drop(self.ask(node, prepare.clone())));
        let mint = Mint {
            ballot,
            completeness: Completeness::Quorum { disks: 3, of: 3 },
            replicas: members.clone(),
            sites: Default::default(),
            sites_needed: None,
            changes: Vec::new(),
            replace_keys: false,
            lineages: Vec::new(),
            witnessed: None,
        };
        let minted = self.ask(&self.nodes[0], mint);
        let install = Install {
            time_floor: None,
            ballot,
            minted: minted.clone(),
            minter: members[0].clone(),
        };
        let attested = self
            .nodes
            .iter()
            .flat_map(|node| self.ask(node, install.clone()));
        let rosters = &minted.lineage.rosters;
        let grounds = Grounds {
            link: minted.lineage.links[0].clone(),
            rosters: vec![rosters[0].statement.clone()],
            new_roster: rosters[1].statement.clone(),
            reports: reports.iter().flat_map(|one| one.signed.clone()).collect(),
            installation: Signed {
                statement: minted.installation.statement,
                signatures: attested.collect(),
            },
        };
        Successor {
            certificate: minted.certificate,
            replicas: members,
            lineage: None,
            grounds: Some(grounds),
        }
    }

    /// Fences anew, and asks every replica to sign `successor`.
    fn record(&self, ballot: Ballot, successor: &Successor) -> Vec<SignatureOrDoubt> {
        let reports = self.fence(ballot);
        let record = |(node, own): (&Node, &DiskReport)| {
            let step = Record {
                ballot,
                start: own.start,
                successor: successor.clone(),
                signatures: Vec::new(),
                reports: reports.iter().flat_map(|one| one.signed.clone()).collect(),
            };
            self.ask(node, step)
        };
        self.nodes.iter().zip(&reports).map(record).collect()
    }
}

#[test]
fn the_replicas_sign_no_shortened_history_whatever_the_command_shows_them() {
    let (cluster, witness) = busy_cluster(3);
    cluster.replicas()[2].kill();
    witness.pay(1);
    cluster.crash();
    let nodes = cluster.replicas();
    // On hold the third does not catch up.
    let hold = |node: &Node| {
        let config = node.data.with_file_name("node.toml");
        let mut command = crate::harness::kedge("node --hold").with("--config", config);
        command.0.stdin(std::process::Stdio::piped());
        Held(command.spawn())
    };
    let _held = Vec::from_iter(nodes.iter().map(hold));
    for node in &nodes {
        let address = node.url.trim_start_matches("https://");
        eventually("it listens", || std::net::TcpStream::connect(address).ok());
    }
    let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
    let command = Command {
        cluster: &cluster,
        nodes,
        anchor,
    };
    let ballot = |round| Ballot { round, attempt: 0 };
    let reports = command.fence(ballot(1));
    let short = command.mint(ballot(1), &reports, 2);
    let whole = command.mint(ballot(1), &reports, 0);
    let altered = |successor: &Successor, alter: &dyn Fn(&mut Grounds)| {
        let mut successor = successor.clone();
        alter(successor.grounds.as_mut().unwrap());
        successor
    };
    let assert_doubted = |round, successor: &Successor, words: &str| {
        for verdict in command.record(ballot(round), successor) {
            let doubt = verdict.unwrap_err();
            assert!(doubt.contains(words), "{doubt}");
        }
    };

    assert_doubted(2, &short, "does not end where the best log does");
    let hidden = altered(&short, &|grounds| drop(grounds.reports.drain(..2)));
    assert_doubted(3, &hidden, "show less than the link claims");
    let forged = altered(&short, &|grounds| {
        let shortest = grounds.reports[2].statement.clone();
        (grounds.reports.iter_mut()).for_each(|one| one.statement = shortest.clone());
    });
    assert_doubted(4, &forged, "show less than the link claims");
    // Even the true history is not signed over records that may be of another successor.
    assert_doubted(5, &whole, "another successor may be final");
}

#[test]
fn no_step_of_one_operator_stops_a_service_that_needs_two() {
    let cluster = Cluster::up("--replicas 3 --banks 1 --operators 3 --operators-needed 2");
    let witness = Witness::of(&cluster);
    witness.pay(1);
    let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
    let (identity, pem) = (anchor.fingerprint(), anchor.pem().to_owned());
    let command = Command {
        cluster: &cluster,
        nodes: cluster.replicas(),
        anchor,
    };
    let members = command.members();
    let ballot = Ballot {
        round: 1,
        attempt: 0,
    };
    let fence = RaiseFence {
        anchor: pem.clone(),
        ballot,
        everyone: members.clone(),
        verify: true,
        abandons: Default::default(),
        approval: None,
    };
    let prepare = Prepare {
        root: None,
        found: None,
        anchor: pem.clone(),
        ballot,
        holder: members[0].clone(),
        log: LogEnd::Entry(None, Default::default()),
        shared: None,
        sources: members,
        choices: Choices::default(),
    };
    let open = Open {
        certificate: pem,
        first: true,
        lineage: None,
        notices: None,
        drill_pass: None,
    };
    let operator = key_at(&cluster.dir().join("operators/operator1"));
    for node in &command.nodes {
        for refusal in [
            ask(&operator, node, &fence.clone().under(identity)).err(),
            ask(&operator, node, &prepare.clone().under(identity)).err(),
            ask(&operator, node, &open.clone().under(identity)).err(),
        ] {
            assert_eq!(refusal, Some(Code::NotApproved));
        }
    }
    witness.pay(1);
    witness.check();
}

struct Held(std::process::Child);

impl Drop for Held {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
