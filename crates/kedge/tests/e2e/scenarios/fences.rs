//! A replica that restarts just as its answer to a fence is on the wire.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use super::busy_cluster;
use crate::harness::{Cluster, Node, kedge};

/// Relays the connections to `node`, until `is_over`. The first bytes that the node sends after
/// changing its fence are held until it has been restarted, and later connections wait for that.
fn relay_and_restart(listener: TcpListener, cluster: &Cluster, node: &Node, is_over: &AtomicBool) {
    let standing = || fs::read(node.data.join("standing")).unwrap();
    let before = standing();
    let connect = |operator: &TcpStream| {
        let replica = TcpStream::connect(node.url.trim_start_matches("https://")).unwrap();
        let (mut from, mut to) = (operator.try_clone().unwrap(), replica.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
        replica
    };
    let (operator, _) = listener.accept().unwrap();
    let replica = connect(&operator);
    let (mut bytes, mut is_fenced) = ([0; 1 << 16], false);
    while !is_fenced {
        let length = (&replica).read(&mut bytes).unwrap();
        assert!(length > 0, "the replica hung up before it was fenced");
        is_fenced = standing() != before;
        if is_fenced {
            node.kill();
            cluster.start(std::slice::from_ref(node));
        }
        (&operator).write_all(&bytes[..length]).unwrap();
    }
    operator.shutdown(Shutdown::Write).unwrap();
    for operator in listener.incoming().take_while(|_| !is_over.load(Relaxed)) {
        let mut operator = operator.unwrap();
        let mut replica = connect(&operator);
        thread::spawn(move || io::copy(&mut replica, &mut operator));
    }
}

#[test]
fn a_fence_whose_replica_has_restarted_since_does_not_count() {
    let (cluster, witness) = busy_cluster(3);
    let settings = cluster.dir().join("operator.toml");
    // From here on the replicas are idle, and only another fence changes their notes.
    kedge("recover --die-after fence")
        .with("--config", &settings)
        .output();
    let (node, identity) = (
        &cluster.replicas()[0],
        fs::read(cluster.identity()).unwrap(),
    );

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let relay = format!("https://{}", listener.local_addr().unwrap());
    let relayed = cluster.dir().join("relayed.toml");
    let text = fs::read_to_string(&settings).unwrap();
    fs::write(&relayed, text.replace(&node.url, &relay)).unwrap();
    let (address, is_over) = (listener.local_addr().unwrap(), AtomicBool::new(false));
    let result = thread::scope(|scope| {
        scope.spawn(|| relay_and_restart(listener, &cluster, node, &is_over));
        // Of that replica nothing else is needed than its fence.
        let recover = kedge("recover --onto replica2,replica3");
        let result = recover.with("--config", &relayed).result();
        is_over.store(true, Relaxed);
        TcpStream::connect(address).unwrap();
        result
    });
    let refusal = result.unwrap_err();
    assert_eq!(refusal.code, "too_few_replicas");
    let why = "confirm their fences (replica1 has restarted)";
    assert!(refusal.message.contains(why), "{refusal:?}");
    assert_eq!(fs::read(cluster.identity()).unwrap(), identity);

    kedge("recover").with("--config", &settings).ok();
    witness.pay(1);
    witness.check();
}
