//! Who is sent the service's key, the roll and the files, over the replicas' own protocol.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::tls::{NodeKey, TlsNetwork};
use kedge_protocol::{CallRoll, Connection, FetchKey, ReadFile, Request, TypedCall, Vouch};
use kedge_trust::{Anchor, Code, Fingerprint};
use serde::de::DeserializeOwned;

use crate::harness::{Cluster, Node, eventually, kedge};

pub(super) fn key_at(credentials: &Path) -> NodeKey {
    NodeKey::load(
        &credentials.with_extension("pem"),
        &credentials.with_extension("key"),
    )
    .unwrap()
}

pub(super) fn key_of(node: &Node) -> NodeKey {
    key_at(&node.data.with_file_name("node"))
}

fn identity(cluster: &Cluster) -> Fingerprint {
    Anchor::from_pem(&std::fs::read(cluster.identity()).unwrap())
        .unwrap()
        .fingerprint()
}

pub(super) fn ask<T: DeserializeOwned>(
    caller: &NodeKey,
    node: &Node,
    call: &TypedCall<T>,
) -> Result<T, Code> {
    ask_within(Duration::from_secs(20), caller, node, call)
}

fn ask_within<T: DeserializeOwned>(
    time: Duration,
    caller: &NodeKey,
    node: &Node,
    call: &TypedCall<T>,
) -> Result<T, Code> {
    let member = Member {
        name: node.name.clone(),
        url: node.url.clone(),
        key: key_of(node).fingerprint(),
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let connection = Connection::new(Arc::new(TlsNetwork::new(caller)), member);
    let answer = runtime.block_on(async { connection.ask(call, time).await });
    answer.map_err(|refusal| refusal.code)
}

#[track_caller]
fn assert_has_no_right(cluster: &Cluster, caller: &NodeKey, node: &Node) {
    let identity = identity(cluster);
    let file = TypedCall::for_files(ReadFile {
        name: "ledger/any".into(),
        start: 0,
        end: 1,
    });
    let refusals = [
        ask(caller, node, &FetchKey.under(identity)).err(),
        ask(caller, node, &CallRoll.under(identity)).err(),
        ask(caller, node, &Vouch.under(identity)).err(),
        ask(caller, node, &file).err(),
    ];
    assert_eq!(refusals, [Some(Code::NotAdmitted); 4], "at {}", node.name);
}

#[test]
fn the_service_key_goes_to_the_identitys_replicas_and_to_nobody_else() {
    let cluster = Cluster::up("--replicas 4 --banks 1 --mirrors 1");
    let replaced = cluster.node("replica4");
    // It is down, and so keeps its keys.
    replaced.kill();
    kedge("replica remove replica4")
        .with("--dir", cluster.dir())
        .ok();
    cluster.command("recover").ok();
    let (replicas, replaced) = (&cluster.replicas()[..3], key_of(&replaced));
    let (bank, operator) = (
        key_at(&cluster.dir().join("banks/bank01")),
        key_at(&cluster.dir().join("operator")),
    );
    let mirror = cluster
        .nodes()
        .into_iter()
        .find(|node| node.role == "mirror")
        .unwrap();
    let (key, mirror) = (FetchKey.under(identity(&cluster)), key_of(&mirror));
    let assert_keeps_the_key = |node: &Node| {
        assert_has_no_right(&cluster, &replaced, node);
        assert_has_no_right(&cluster, &bank, node);
        assert_eq!(ask(&operator, node, &key), Err(Code::NotAdmitted));
        // A mirror is spoken to in its own protocol, which has no such call.
        assert!(ask_within(Duration::from_secs(1), &mirror, node, &key).is_err());
    };
    for node in replicas {
        cluster.wait_open(node);
        assert_keeps_the_key(node);
    }
    let sent = ask(&key_of(&replicas[0]), &replicas[1], &key).unwrap();
    assert!(sent.contains("PRIVATE KEY"));

    // The configuration still lists the replaced one, and is all that an emptied replica has.
    cluster.crash();
    replicas[0].empty_disk();
    cluster.start(&replicas[..2]);
    for node in &replicas[..2] {
        eventually("it listens", || {
            (ask(&operator, node, &key) == Err(Code::NotAdmitted)).then_some(())
        });
        assert_keeps_the_key(node);
    }
}
