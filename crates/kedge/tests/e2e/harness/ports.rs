//! Keeps a cluster's ports its own while its nodes are down.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use serde_json::Value;
use tokio::net::TcpSocket;

const INTERVAL: Duration = Duration::from_millis(100);

/// Binds each port of a cluster once its node has first let go of it, until this is dropped.
/// `kedge cluster` gives no bound port to another cluster, and the node can still listen there.
pub struct HeldPorts {
    _release: Sender<()>,
}

impl HeldPorts {
    pub fn of(folder: PathBuf) -> Self {
        let (_release, released) = mpsc::channel();
        std::thread::spawn(move || {
            let mut held = BTreeMap::new();
            while released.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                for address in addresses_in(&folder).unwrap_or_default() {
                    if !held.contains_key(&address) {
                        held.extend(hold(address).map(|socket| (address, socket)));
                    }
                }
            }
        });
        Self { _release }
    }
}

fn addresses_in(folder: &Path) -> Option<Vec<SocketAddr>> {
    let listing = std::fs::read(folder.join("cluster.json")).ok()?;
    let listing: Value = serde_json::from_slice(&listing).ok()?;
    let address = |node: &Value| node["url"].as_str()?.strip_prefix("https://")?.parse().ok();
    listing["nodes"].as_array()?.iter().map(address).collect()
}

/// Fails while the node listens.
fn hold(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}
