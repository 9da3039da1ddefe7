//! How much memory the replicas of a local cluster hold.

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

fn resident_mib(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? / 1024)
}
