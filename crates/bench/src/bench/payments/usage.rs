//! How much memory and processor time the replicas of a local cluster use.

use kedge_node::config::NodeRole;

use kedge_commands::cluster::Cluster;

/// `None` if the replicas are on other machines, or this one has no `/proc`.
pub fn largest_replica_mib(cluster: &Cluster) -> Option<u64> {
    let listing = cluster.listing().ok()?;
    listing
        .with_role(NodeRole::Replica)
        .filter_map(|node| resident_mib(node.pid?))
        .max()
}

/// Each replica's processor time so far, in seconds. Empty where the above is `None`.
pub fn processor_seconds(cluster: &Cluster) -> Vec<f64> {
    let listing = cluster.listing().ok();
    let replicas = listing
        .iter()
        .flat_map(|listing| listing.with_role(NodeRole::Replica));
    replicas.filter_map(|node| seconds_of(node.pid?)).collect()
}

/// A process's processor time so far.
pub fn seconds_of(pid: u32) -> Option<f64> {
    const TICKS_A_SECOND: f64 = 100.0;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks = user_and_system.map(|ticks| ticks.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / TICKS_A_SECOND)
}

/// Whether a thread of the process is in a wait that no signal ends, as for a disk.
pub fn waits_for_disk(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"));
    threads.into_iter().flatten().flatten().any(|thread| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        (stat.rsplit_once(") ")).is_some_and(|(_, rest)| rest.starts_with('D'))
    })
}

pub fn resident_mib(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? / 1024)
}
