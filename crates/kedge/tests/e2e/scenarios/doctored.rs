//! An operator's key in the hands of a recover command that has been changed.

mod keepers;

use std::fs;

use kedge_books::Member;
use kedge_protocol::steps::{LogEnd, Open, RaiseFence};
use kedge_protocol::{Choices, Prepare, Request};
use kedge_rules::fence::Ballot;
use kedge_trust::{Anchor, Code};

use super::rights::{ask, key_at, key_of};
use crate::harness::{Cluster, Node, Witness};

fn member(node: &Node) -> Member {
    Member {
        name: node.name.clone(),
        url: node.url.clone(),
        key: key_of(node).fingerprint(),
    }
}

#[test]
fn no_step_of_one_operator_stops_a_service_that_needs_two() {
    let cluster = Cluster::up("--replicas 3 --banks 1 --operators 3 --operators-needed 2");
    let witness = Witness::of(&cluster);
    witness.pay(1);
    let anchor = Anchor::from_pem(&fs::read(cluster.identity()).unwrap()).unwrap();
    let (identity, pem) = (anchor.fingerprint(), anchor.pem().to_owned());
    let nodes = cluster.replicas();
    let members = Vec::from_iter(nodes.iter().map(member));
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
    for node in &nodes {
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
