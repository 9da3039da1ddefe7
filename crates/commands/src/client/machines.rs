//! Which nodes fail together because they run on one machine, as far as their URLs show.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use kedge_client::wire::Listing;
use kedge_peer::tls::host_and_port;

/// The host of each replica, spare and keeper, by its name. A node that is missing has its own.
#[derive(Default)]
pub struct Machines {
    hosts: BTreeMap<String, String>,
    /// The whole service runs on one, as for a trial. Its nodes then count one by one, since
    /// otherwise nothing could be said of it but that.
    pub is_single: bool,
}

impl Machines {
    pub fn of(listing: &Listing) -> Self {
        let nodes = (listing.replicas.iter().chain(&listing.spares)).chain(&listing.keepers);
        let mut hosts = BTreeMap::from_iter(
            nodes.filter_map(|node| Some((node.name.clone(), host_of(&node.url)?))),
        );
        let is_single = hosts.len() > 1 && BTreeSet::from_iter(hosts.values()).len() == 1;
        hosts.retain(|_, _| !is_single);
        Self { hosts, is_single }
    }

    /// The other nodes on the machine of `name`.
    pub fn beside<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a String> {
        let (own, all) = (self.hosts.get(name), self.hosts.iter());
        all.filter_map(move |(other, host)| (other != name && Some(host) == own).then_some(other))
    }

    /// How many machines may fail, whichever they are, and leave `needed` of the `working` nodes.
    pub fn margin<'a>(
        &'a self,
        working: impl IntoIterator<Item = &'a String>,
        needed: usize,
    ) -> Option<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        for name in working {
            *counts.entry(self.hosts.get(name).ok_or(name)).or_default() += 1;
        }
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable();
        let suffice = |left: &usize| counts[..*left].iter().sum::<usize>() >= needed;
        (0..=counts.len())
            .find(suffice)
            .map(|left| counts.len() - left)
    }
}

fn host_of(url: &str) -> Option<String> {
    let host = host_and_port(url).ok()?.0.to_ascii_lowercase();
    let host = host.trim_end_matches('.');
    Some(match host.parse::<IpAddr>() {
        Ok(IpAddr::V6(address)) if address.is_loopback() => "127.0.0.1".into(),
        Ok(address) => address.to_canonical().to_string(),
        Err(_) if host == "localhost" => "127.0.0.1".into(),
        Err(_) => host.into(),
    })
}
