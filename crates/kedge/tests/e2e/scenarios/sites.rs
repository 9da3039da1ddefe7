//! Sites and warm spares, through the operator's commands.

use serde_json::json;

use crate::harness::{Cluster, Node, Witness, eventually, kedge};

fn holds_a_service_key(cluster: &Cluster, name: &str) -> bool {
    let files = std::fs::read_dir(cluster.dir().join("nodes").join(name)).unwrap();
    (files.flatten()).any(|file| file.file_name().to_string_lossy().starts_with("service-"))
}

#[test]
fn a_spare_is_added_warms_up_without_the_key_and_replaces_a_replica() {
    let cluster = Cluster::up("--replicas 3 --spares 1 --banks 1 --snapshot-every 50");
    let witness = Witness::of(&cluster);
    witness.pay(120);
    cluster.command("add --spare --site south").ok();
    cluster.change("spare add spare2").ok();
    // One that begins from the last snapshot makes none of its own.
    cluster.wait_open(&cluster.node("spare2"));
    let last = witness.pay(60);
    for name in ["spare1", "spare2"] {
        let status = eventually("the spare is warm", || {
            let status = cluster.wait_open(&cluster.node(name));
            let is_warm =
                status["commit"].as_u64() >= Some(last) && status["history_complete"] == true;
            (is_warm && status["snapshot_seqno"].as_u64() > Some(120)).then_some(status)
        });
        assert_eq!(status["role"], "spare");
        assert!(!holds_a_service_key(&cluster, name));
    }
    assert_eq!(cluster.wait_open(&cluster.node("spare2"))["site"], "south");

    cluster.node("replica3").kill();
    let voters = cluster.change("replica replace replica3 spare2").ok()["voters"].take();
    assert_eq!(voters, json!(["replica1", "replica2", "spare2"]));
    assert!(holds_a_service_key(&cluster, "spare2"));
    cluster.command("add").ok();
    assert_eq!(cluster.node("spare2").role, "replica");
    cluster.change("spare remove spare1").ok();
    assert_eq!(cluster.change("directory").ok()["spares"], json!([]));
    witness.move_to(vec![cluster.node("spare2").url]);
    witness.pay(5);
    witness.check();
}

#[test]
fn a_file_with_only_spares_adds_them_and_a_replica_answers_to_its_alias() {
    let cluster = Cluster::up("--replicas 1 --banks 1");
    let file = cluster.dir().join("more.toml");
    let spare = "[[spares]]\nname = 's'\nurl = 'https://127.0.0.1:1'\nsite = 'south'\n";
    std::fs::write(&file, spare).unwrap();
    let added = cluster.change("init --add").with("--config", &file).ok();
    assert_eq!(added["nodes"][0]["name"], "s");
    let whole = kedge("init")
        .with("--config", &file)
        .with("--dir", cluster.dir().join("new"));
    assert!(whole.refused().message.contains("no replica"));

    let node = cluster.node("replica1");
    let by_name = node.url.replace("127.0.0.1", "localhost");
    assert!(cluster.operator().get(&by_name, "/v1/status").is_err());
    node.kill();
    let settings = node.data.with_file_name("node.toml");
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(&settings, format!("aliases = ['localhost']\n{text}")).unwrap();
    cluster.start(std::slice::from_ref(&node));
    cluster.wait_open(&node);
    assert_eq!(
        cluster
            .operator()
            .get(&by_name, "/v1/status")
            .unwrap()
            .status,
        200
    );
}

#[test]
fn an_emptied_node_finds_the_service_although_all_in_its_settings_are_gone() {
    let cluster = Cluster::up("--replicas 1 --spares 4 --banks 1");
    for words in ["add spare1", "add spare2", "replace replica1 spare3"] {
        cluster.change(&format!("replica {words}")).ok();
    }
    cluster.node("replica1").kill();
    for name in ["spare1", "spare4"] {
        let node = cluster.node(name);
        node.kill();
        node.empty_disk();
        cluster.start(std::slice::from_ref(&node));
        cluster.wait_open(&node);
    }
}

#[test]
fn a_node_can_be_added_after_a_recovery_gave_a_spare_a_lost_replicas_place() {
    let cluster = Cluster::up("--replicas 5 --spares 1 --banks 1");
    cluster.node("replica5").kill();
    assert_eq!(cluster.recover().ok()["lost"], json!(["replica5"]));
    assert_eq!(cluster.command("add --spare").ok()["name"], "spare2");
    assert_eq!(cluster.node("spare1").role, "replica");
}

#[test]
fn warm_spares_are_seated_before_one_whose_disk_is_empty() {
    let cluster = Cluster::up("--replicas 3 --spares 4 --banks 1");
    let last = Witness::of(&cluster).pay(5);
    for node in cluster.servers() {
        cluster.until_holds(&node, last);
    }
    let cold = cluster.node("spare1");
    cluster.replicas().iter().for_each(Node::kill);
    cold.kill();
    cold.empty_disk();
    cluster.start(std::slice::from_ref(&cold));
    let recover = || cluster.recover();
    eventually("the empty one could take a seat", || {
        let onto_it = recover().words("--dry-run --onto spare1,spare2,spare3");
        onto_it.result().ok()
    });
    let onto = recover().ok()["onto"].take();
    let onto = onto.as_array().unwrap().iter();
    let mut names = Vec::from_iter(onto.map(|one| one["name"].as_str().unwrap()));
    names.sort_unstable();
    assert_eq!(names, ["spare2", "spare3", "spare4"]);
}
