//! Callers who take all that they can, on nodes whose memory and descriptors are capped.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::capped::cap_growth;
use super::{Service, account, ok, payment, request};
use crate::harness::{Node, eventually, kedge};

type Tls = StreamOwned<ClientConnection, TcpStream>;

const HEADERS: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn socket(node: &Node) -> std::io::Result<TcpStream> {
    let address = node.url.trim_start_matches("https://").parse().unwrap();
    let socket = TcpStream::connect_timeout(&address, Duration::from_secs(5))?;
    socket.set_read_timeout(Some(Duration::from_secs(60)))?;
    socket.set_write_timeout(Some(Duration::from_secs(1)))?;
    Ok(socket)
}

/// A finished handshake, as the holder of `NAME.key` or with no certificate.
fn connect(service: &Service, node: &Node, name: Option<&str>, alpn: &str) -> Option<Tls> {
    let file = |ending| {
        service
            .cluster
            .dir()
            .join(name.unwrap())
            .with_extension(ending)
    };
    let mut roots = RootCertStore::empty();
    let anchor = CertificateDer::from_pem_file(service.cluster.identity());
    roots.add(anchor.unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots);
    let mut config = match name {
        None => config.with_no_client_auth(),
        Some(_) => {
            let chain = vec![CertificateDer::from_pem_file(file("pem")).unwrap()];
            let key = PrivateKeyDer::from_pem_file(file("key")).unwrap();
            config.with_client_auth_cert(chain, key).unwrap()
        }
    };
    config.alpn_protocols = vec![alpn.into()];
    let tls = ClientConnection::new(Arc::new(config), "127.0.0.1".try_into().unwrap());
    let mut tls = StreamOwned::new(tls.unwrap(), socket(node).ok()?);
    tls.conn.complete_io(&mut tls.sock).ok()?;
    Some(tls)
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The start of a connection whose streams may be sent `window` bytes each.
fn preface(window: u32) -> Vec<u8> {
    let settings = frame(4, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings].concat()
}

/// A request's head in HPACK, with short literal values.
fn head(method: &str, path: &str, more: &[(&str, &str)]) -> Vec<u8> {
    let fields = [
        (":method", method),
        (":scheme", "https"),
        (":authority", "kedge"),
        (":path", path),
    ];
    let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let field = |(name, value): &(&str, &str)| [vec![0], literal(name), literal(value)].concat();
    fields.iter().chain(more).flat_map(field).collect()
}

#[test]
fn callers_who_never_take_their_replies_hold_bounded_memory() {
    let service = Service::up("");
    kedge("key new")
        .arg(service.cluster.dir().join("unknown"))
        .ok();
    let leader = service.cluster.leader();
    cap_growth(leader.pid, 768 << 20);
    // Each byte of this names a whole header in HPACK's table.
    let swollen = [head("GET", "/v1/status", &[]), vec![0x90; 250]].concat();
    let heads = [
        (head("GET", "/v1/openapi.json", &[]), END_STREAM),
        (head("GET", "/nowhere", &[]), END_STREAM),
        (head("POST", "/v1/payments", &[]), 0),
        (swollen, 0),
    ];
    let mut held = Vec::new();
    for name in [None, Some("unknown"), Some("banks/bank02")] {
        for (head, flags) in heads.iter().cycle().take(48) {
            let request = |n: u32| frame(HEADERS, END_HEADERS | flags, 2 * n + 1, head);
            let bytes = [preface(0), (0..8000).flat_map(request).collect()].concat();
            let mut tls = connect(&service, &leader, name, "h2").expect("the node listens");
            // The node may hang up at any point.
            let _ = tls.write_all(&bytes).and_then(|()| tls.flush());
            held.push(tls);
        }
    }
    let bank = service.cluster.bank("bank01");
    let body = request("gw", 1, &[payment("a1", "b", 1)]);
    ok(super::definite(|| {
        bank.post(&leader.url, "/v1/payments", &body)
    }));
    assert!(leader.is_running());
}

#[test]
fn idle_sockets_starve_neither_the_log_nor_peers_nor_listed_callers() {
    const DESCRIPTORS: u64 = 160;
    let service = Service::up("--snapshot-every 20");
    service.open(&[account("deep", "bank01", "EUR", 1 << 40)]);
    kedge("key new")
        .arg(service.cluster.dir().join("unknown"))
        .ok();
    let nodes = service.cluster.replicas();
    for node in &nodes {
        let (current, maximum) = (Some(DESCRIPTORS), Some(DESCRIPTORS));
        prlimit(
            Pid::from_raw(node.pid),
            Resource::Nofile,
            Rlimit { current, maximum },
        )
        .unwrap();
    }
    let done = AtomicBool::new(false);
    let flood = |node: &Node, started: std::sync::mpsc::Sender<()>| {
        let mut held = VecDeque::new();
        for turn in (0..).take_while(|_| !done.load(Ordering::Relaxed)) {
            let tls = |name, alpn| connect(&service, node, name, alpn).map(|tls| tls.sock);
            held.extend(match turn % 8 {
                0 => tls(None, "h2"),
                1 => tls(Some("unknown"), "http/1.1"),
                2 => tls(Some("banks/bank02"), "http/1.1"),
                _ => socket(node).ok(),
            });
            if held.len() > 250 {
                held.pop_front();
                let _ = started.send(());
            }
        }
    };
    std::thread::scope(|threads| {
        let _stop = Stop(&done);
        for node in &nodes {
            let (started, is_full) = std::sync::mpsc::channel();
            threads.spawn(|| flood(node, started));
            is_full.recv_timeout(Duration::from_secs(120)).unwrap();
        }
        // Each is a new connection, and most of them seal a segment and write a snapshot.
        for sequence in 1..=10 {
            let body = request("gw", sequence, &vec![payment("deep", "b", 1); 25]);
            let url = &nodes[sequence as usize % nodes.len()].url;
            eventually("a payment", || {
                let reply = service
                    .cluster
                    .bank("bank01")
                    .post(url, "/v1/payments", &body);
                reply.ok().filter(|reply| reply.status == 200)
            });
        }
        service.cluster.command("recover").ok();
        assert_eq!(service.command("balance b").ok()["balance"], 250);
    });
    for node in &nodes {
        assert!(node.is_running(), "{} has ended", node.name);
        assert_eq!(
            service.cluster.wait_open(node)["alarms"],
            serde_json::json!([])
        );
    }
}

/// Ends a flood even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_caller_who_expects_100_continue_over_http2_is_asked_for_its_body() {
    let service = Service::up("");
    let leader = service.cluster.leader();
    let mut tls = connect(&service, &leader, Some("banks/bank01"), "h2").unwrap();
    let head = head("POST", "/v1/payments", &[("expect", "100-continue")]);
    let start = [preface(65_535), frame(HEADERS, END_HEADERS, 1, &head)];
    tls.write_all(&start.concat()).unwrap();
    let next_on_the_stream = |tls: &mut Tls| loop {
        let mut header = [0; 9];
        tls.read_exact(&mut header).unwrap();
        let mut payload =
            vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        tls.read_exact(&mut payload).unwrap();
        if header[8] == 1 {
            return payload;
        }
    };
    // `:status` with the value 100 in HPACK's Huffman code.
    assert_eq!(next_on_the_stream(&mut tls), [0x48, 0x82, 0x08, 0x01]);
    let body = request("gw", 1, &[payment("a1", "b", 1)]).to_string();
    tls.write_all(&frame(0, END_STREAM, 1, body.as_bytes()))
        .unwrap();
    next_on_the_stream(&mut tls);
    assert!(next_on_the_stream(&mut tls).ends_with(b"}"));
}
