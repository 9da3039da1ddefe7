//! One attempt at one node, over HTTP/2 and mutual TLS under the anchor file.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::CONTENT_TYPE;
use hyper::{Request, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kedge_trust::{Anchor, certificate_from_pem, read_pem};
use kedge_wire::{Gathered, Problem, ProblemBody, without_byte_order_mark};
use parking_lot::{Mutex, RwLock};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tower::util::MapResponse;

use crate::coalesce::Coalescer;
use crate::{Error, Settings};

/// hyper rather than a browser-like client, which would rewrite the path of an account named `..`.
type Http = legacy::Client<HttpsConnector<MapResponse<HttpConnector, Gather>>, Full<Bytes>>;
type Gather = fn(TokioIo<TcpStream>) -> TokioIo<Gathered<TcpStream>>;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection that answers no ping for this long is dropped, so that a new one can be made.
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Thousands of calls fail at once at a recovery, and one look at the file serves them all.
const ANCHOR_READ_GAP: Duration = Duration::from_millis(5);
/// Large enough for a page of transactions to arrive without waiting for credit.
const WINDOW: u32 = 16 << 20;

pub(crate) struct Transport {
    anchor_file: PathBuf,
    identity: Arc<SingleCertAndKey>,
    pool: RwLock<Pool>,
    coalescer: Mutex<Coalescer>,
}

/// Connections that were verified against one anchor.
struct Pool {
    anchor: Vec<u8>,
    read_at: Instant,
    http: Arc<Http>,
}

/// How an attempt ended, other than with a 200.
pub(crate) enum Failure {
    /// The node answered with an error of the API's.
    Answered { status: u16, problem: Problem },
    /// No connection was made, so nothing was sent.
    NotSent(String),
    /// The request may have arrived, but its answer did not.
    Lost(String),
}

impl Transport {
    pub(crate) fn new(settings: &Settings) -> Result<Self, Error> {
        let identity = Arc::new(read_identity(&settings.certificate, &settings.key)?.into());
        let anchor = read_anchor(&settings.anchor)?;
        let http = connector(&anchor, &identity).map_err(unusable(&settings.anchor))?;
        let pool = RwLock::new(Pool {
            anchor,
            read_at: Instant::now(),
            http,
        });
        Ok(Self {
            anchor_file: settings.anchor.clone(),
            identity,
            pool,
            coalescer: Mutex::default(),
        })
    }

    /// POSTs `body` if there is one, and otherwise GETs.
    pub(crate) async fn send(&self, url: Uri, body: Option<Bytes>) -> Result<Bytes, Failure> {
        let departure = self.coalescer.lock().join(Instant::now().into());
        if let Some(departure) = departure {
            tokio::time::sleep_until(departure).await;
        }
        let left = Instant::now();
        let request = match body {
            Some(_) => Request::post(url.clone()).header(CONTENT_TYPE, "application/json"),
            None => Request::get(url.clone()),
        };
        let request = request.body(Full::new(body.unwrap_or_default()));
        let response = self
            .pool
            .read()
            .http
            .request(request.expect("its parts are valid"));
        let response = response.await.map_err(|error| match error.is_connect() {
            true => Failure::NotSent(self.explain(&url, &error)),
            false => Failure::Lost(self.explain(&url, &error)),
        })?;
        self.coalescer.lock().note_latency(left.elapsed());
        let status = response.status().as_u16();
        let body = response.into_body().collect().await;
        let body = body
            .map_err(|error| Failure::Lost(self.explain(&url, &error)))?
            .to_bytes();
        if status == 200 {
            return Ok(body);
        }
        Err(match serde_json::from_slice::<ProblemBody>(&body) {
            Ok(body) => Failure::Answered {
                status,
                problem: body.error,
            },
            Err(_) => Failure::Lost(format!("HTTP status {status} without a Kedge error")),
        })
    }

    /// Puts a broken connection into words. A recovery may be behind it, so the anchor file gets
    /// another look.
    fn explain(&self, url: &Uri, error: &dyn std::error::Error) -> String {
        self.follow_anchor_file();
        let cause = std::iter::successors(Some(error), |&error| error.source()).last();
        let mut story = format!("{url}: {}", cause.unwrap_or(error));
        if story.contains("invalid peer certificate") {
            story += &format!(
                "; the node does not verify against {}. After a disaster recovery, get the new \
                 certificate from the operator",
                self.anchor_file.display()
            );
        }
        story
    }

    /// Starts afresh if the anchor file has changed. A file that cannot be used, perhaps because
    /// it is being copied, changes nothing; the next failure looks again.
    fn follow_anchor_file(&self) {
        let mut pool = self.pool.write();
        if pool.read_at.elapsed() < ANCHOR_READ_GAP {
            return;
        }
        pool.read_at = Instant::now();
        if let Ok(anchor) = read_anchor(&self.anchor_file)
            && anchor != pool.anchor
            && let Ok(http) = connector(&anchor, &self.identity)
        {
            (pool.anchor, pool.http) = (anchor, http);
        }
    }
}

fn connector(anchor: &[u8], identity: &Arc<SingleCertAndKey>) -> Result<Arc<Http>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(anchor.into())?;
    let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_cert_resolver(identity.clone());
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    tcp.set_keepalive(Some(PING_TIMEOUT));
    let gather: Gather = |socket| TokioIo::new(Gathered::new(socket.into_inner()));
    let https = HttpsConnectorBuilder::new()
        .with_tls_config(tls)
        .https_only()
        .enable_http2();
    let http = legacy::Client::builder(TokioExecutor::new())
        .timer(TokioTimer::new())
        .http2_only(true)
        .http2_initial_stream_window_size(WINDOW)
        .http2_initial_connection_window_size(WINDOW)
        .http2_keep_alive_interval(PING_TIMEOUT)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .build(https.wrap_connector(MapResponse::new(tcp, gather)));
    Ok(Arc::new(http))
}

fn read_identity(certificate: &Path, key: &Path) -> Result<CertifiedKey, Error> {
    let der = certificate_from_pem(&read(certificate)?).map_err(unusable(certificate))?;
    let private = PrivateKeyDer::from_pem_slice(without_byte_order_mark(&read(key)?))
        .map_err(|_| unusable(key)("it holds no unencrypted PEM private key"))?;
    CertifiedKey::from_der(vec![der.into()], private, &aws_lc_rs::default_provider()).map_err(
        |error| {
            unusable(key)(format!(
                "it is not a supported key of {} ({error})",
                certificate.display()
            ))
        },
    )
}

/// The DER certificate in the anchor file.
fn read_anchor(path: &Path) -> Result<Vec<u8>, Error> {
    let pem = read(path)?;
    Anchor::from_pem(&pem)
        .and_then(|_| certificate_from_pem(&pem))
        .map_err(unusable(path))
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::File::open(path)
        .and_then(read_pem)
        .map_err(unusable(path))
}

fn unusable<E: Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| Error::File {
        path: path.into(),
        cause: cause.to_string(),
    }
}
