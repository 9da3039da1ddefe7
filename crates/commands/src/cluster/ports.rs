//! Finds loopback ports that a node can come back to.
//!
//! A port that the kernel picks lies in the range that it also gives to outgoing connections, and
//! one of those could take it while its node is down. These ports lie below that range.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;

use anyhow::bail;
use tokio::net::TcpSocket;

const LOWEST: u16 = 10_000;
/// Where Linux starts its range by default; other systems start higher.
const OUTGOING_FROM: u16 = 32_768;
const ATTEMPTS: usize = 200;

/// `count` free addresses. They are consecutive, so that clusters seldom meet.
pub fn free(count: usize) -> anyhow::Result<Vec<SocketAddr>> {
    let range = usable();
    if let Some(starts) = range.len().checked_sub(count) {
        for _ in 0..ATTEMPTS {
            let ports = range
                .clone()
                .skip(rand::random_range(0..=starts))
                .take(count);
            let block: Vec<_> = ports
                .map(|port| (Ipv4Addr::LOCALHOST, port).into())
                .collect();
            if block.iter().all(is_free) && block.iter().all(|address| reserve(address).is_ok()) {
                return Ok(block);
            }
        }
    }
    bail!("found no {count} free ports in a row within {range:?}; start fewer nodes")
}

fn usable() -> Range<u16> {
    let outgoing = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok();
    let from = outgoing.and_then(|range| range.split_whitespace().next()?.parse().ok());
    LOWEST
        ..from
            .filter(|&from| from > 2 * LOWEST)
            .unwrap_or(OUTGOING_FROM)
}

/// Without `SO_REUSEADDR` this also avoids a port whose node stopped a moment ago.
fn is_free(address: &SocketAddr) -> bool {
    TcpSocket::new_v4()
        .and_then(|socket| socket.bind(*address))
        .is_ok()
}

/// Keeps another cluster from choosing `address` before its node has started. Closing a connection
/// from this end leaves the port in TIME_WAIT for a minute, in which only a node can bind it.
fn reserve(address: &SocketAddr) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    let _caller = TcpStream::connect(address)?;
    listener.accept().map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chosen_port_is_kept_for_its_node() {
        let address = free(1).unwrap()[0];
        assert!(!is_free(&address));
        TcpListener::bind(address).unwrap();
    }
}
