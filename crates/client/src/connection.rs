//! One HTTP/2 connection to a node that may or may not be the service's.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kedge_trust::{
    Anchor, Checkpoint, Fingerprint, certificate_fingerprint, certificate_names_replica,
};
use kedge_wire::{
    AUTHORSHIP_HEADER, CHECKPOINT_HEADER, FORCE_HEADER, Gathered, KEEPERS_HEADER, ORDER_HEADER,
    POLICY_HEADER, PRECONDITION_HEADER, Problem, ProblemBody, SEED_HEADER,
    SIGNED_CHECKPOINT_HEADER, SIGNER_HEADER, Signer, checkpoint_from_header, checkpoint_to_header,
};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::time::timeout;

use crate::pulse::{Length, Pulse};
use crate::uplink::Uplink;
use crate::write::Write;
use crate::{Halted, tls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that answers no ping for this long is dropped, so that a new one can be made.
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Large enough for a page of transactions to arrive without waiting for credit.
const WINDOW: u32 = 16 << 20;
/// The most that is read of one reply from a node that is not trusted yet.
const UNTRUSTED_BYTES: usize = 16 << 20;
/// A request or a reply beyond this takes a while on a slow link.
pub(crate) const LONG_BYTES: usize = 32 << 10;

pub(crate) struct Connection {
    pub(crate) address: Authority,
    pub(crate) pulse: Arc<Pulse>,
    /// When it was given the last challenge by which it proved that it is admitted.
    pub(crate) admitted_at: Mutex<Option<Instant>>,
    /// What the node last said of the caller's key.
    pub(crate) signer: Mutex<Option<Signer>>,
    host: ServerName<'static>,
    certificate: CertificateDer<'static>,
    /// hyper rather than a browser-like client, which would rewrite the path of an account named `..`.
    sender: SendRequest<Full<Bytes>>,
}

/// A 200.
pub(crate) struct Reply {
    pub(crate) body: Bytes,
    pub(crate) checkpoint: Option<Checkpoint>,
    /// A mirror's: the checkpoint under the service's signature, in base64.
    pub(crate) signed: Option<HeaderValue>,
    pub(crate) versions: Versions,
}

/// Those of the newest policy and list of keepers that a node has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Versions {
    pub(crate) policy: Option<u64>,
    pub(crate) keepers: Option<u64>,
}

/// How an attempt ended, other than with a 200.
#[derive(Clone)]
pub(crate) enum Failure {
    /// The node answered with an error of the API's.
    Answered { status: u16, problem: Problem },
    /// The request was not sent.
    NotSent(String),
    /// It was not sent, because of what the node says has become of the service.
    Halted(Box<Halted>),
    /// The request may have arrived, but its answer did not.
    Lost(String),
}

impl Connection {
    pub(crate) async fn open(
        address: Authority,
        tls: tls::Connector,
        pulse: Arc<Pulse>,
    ) -> Result<Self, Failure> {
        let opened = timeout(
            HANDSHAKE_TIMEOUT,
            Self::handshake(address.clone(), tls, pulse),
        )
        .await;
        let opened = opened.unwrap_or_else(|late| Err(late.into()));
        opened.map_err(|error| Failure::NotSent(story(&address, &*error)))
    }

    async fn handshake(
        address: Authority,
        tls: tls::Connector,
        pulse: Arc<Pulse>,
    ) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let name = address.host().trim_matches(['[', ']']);
        let host = ServerName::try_from(name.to_owned())?;
        let socket = kedge_wire::tcp::connect(name, address.port_u16().unwrap_or(443));
        let socket = timeout(CONNECT_TIMEOUT, socket).await??;
        pulse.beat();
        let socket = Uplink::new(socket, pulse.clone())?;
        let stream = tls.connect(host.clone(), Gathered::new(socket)).await?;
        pulse.beat();
        let shown = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let certificate = shown.ok_or("it showed no certificate")?.clone();
        let (sender, driver) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .initial_stream_window_size(WINDOW)
            .initial_connection_window_size(WINDOW)
            .keep_alive_interval(PING_TIMEOUT)
            .keep_alive_timeout(PING_TIMEOUT)
            .handshake(TokioIo::new(stream))
            .await?;
        tokio::spawn(driver);
        Ok(Self {
            address,
            pulse,
            admitted_at: Mutex::default(),
            signer: Mutex::default(),
            host,
            certificate,
            sender,
        })
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    /// The key that the node has shown that it holds.
    pub(crate) fn key(&self) -> Option<Fingerprint> {
        certificate_fingerprint(&self.certificate).ok()
    }

    /// Whether `anchor` has issued it the certificate of a replica.
    pub(crate) fn is_named_replica(&self, anchor: &Anchor) -> bool {
        certificate_names_replica(&self.certificate) && self.is_under(anchor).is_ok()
    }

    pub(crate) fn is_under(&self, anchor: &Anchor) -> Result<(), rustls::Error> {
        tls::is_issued(&self.certificate, &self.host, anchor)
    }

    /// A GET whose reply is bounded.
    pub(crate) async fn ask(
        &self,
        path: &str,
        claim: Option<Checkpoint>,
    ) -> Result<Reply, Failure> {
        self.request(path, None, claim, UNTRUSTED_BYTES, &Length::default())
            .await
    }

    /// POSTs `body` if there is one, and otherwise GETs. `path` is already escaped. A node notes
    /// `claim` as the newest checkpoint that this bank has seen.
    pub(crate) async fn request(
        &self,
        path: &str,
        body: Option<Write>,
        claim: Option<Checkpoint>,
        longest_reply: usize,
        exchanged: &Length,
    ) -> Result<Reply, Failure> {
        let sent = body.as_ref().map_or(0, |it| it.json.len());
        exchanged.store(sent, Relaxed);
        let url = Uri::builder()
            .scheme("https")
            .authority(self.address.clone());
        let url = url.path_and_query(path).build();
        let url = url.expect("the client's own paths are escaped and short");
        let mut request = match body {
            Some(_) => Request::post(url).header(CONTENT_TYPE, "application/json"),
            None => Request::get(url),
        };
        if let Some(claim) = claim {
            request = request.header(CHECKPOINT_HEADER, checkpoint_to_header(claim));
        }
        if let Some(precondition) = body.as_ref().and_then(Write::precondition) {
            request = request.header(PRECONDITION_HEADER, precondition);
        }
        if body.as_ref().is_some_and(|it| it.is_forced) {
            request = request.header(FORCE_HEADER, "true");
        }
        if let Some(it) = body.as_ref().and_then(|it| it.order.as_ref()) {
            request = (request.header(ORDER_HEADER, &it.order)).header(SEED_HEADER, &it.seed);
        }
        if self.signer.lock().is_none() {
            request = request.header(SIGNER_HEADER, "?");
        }
        if path.ends_with("/receipt") {
            request = request.header(AUTHORSHIP_HEADER, "true");
        }
        let request = request.body(Full::new(body.map(|it| it.json).unwrap_or_default()));
        let response =
            (self.sender.clone()).try_send_request(request.expect("its parts are valid"));
        let response = response
            .await
            .map_err(|mut error| match error.take_message() {
                Some(_) => Failure::NotSent(story(&self.address, &error.into_error())),
                None => Failure::Lost(story(&self.address, &error.into_error())),
            })?;
        self.pulse.beat();
        let status = response.status().as_u16();
        if let Some(signer) = response.headers().get(SIGNER_HEADER) {
            *self.signer.lock() = Signer::from_header(signer.as_bytes());
        }
        let checkpoint = response.headers().get(CHECKPOINT_HEADER);
        let checkpoint = checkpoint.and_then(|value| checkpoint_from_header(value.as_bytes()));
        let signed = response.headers().get(SIGNED_CHECKPOINT_HEADER).cloned();
        let version = |name| response.headers().get(name)?.to_str().ok()?.parse().ok();
        let versions = Versions {
            policy: version(POLICY_HEADER),
            keepers: version(KEEPERS_HEADER),
        };
        let mut length = 0;
        let body = response.into_body().map_frame(|frame| {
            length += frame.data_ref().map_or(0, Bytes::len);
            exchanged.store(sent + length, Relaxed);
            match length > LONG_BYTES {
                true => self.pulse.streamed(),
                false => self.pulse.beat(),
            }
            frame
        });
        let body = Limited::new(body, longest_reply).collect().await;
        let body = body
            .map_err(|error| Failure::Lost(story(&self.address, &*error)))?
            .to_bytes();
        if status == 200 {
            return Ok(Reply {
                body,
                checkpoint,
                signed,
                versions,
            });
        }
        Err(match serde_json::from_slice::<ProblemBody>(&body) {
            Ok(body) => Failure::Answered {
                status,
                problem: body.error,
            },
            Err(_) => Failure::Lost(format!("HTTP status {status} without a Kedge error")),
        })
    }
}

impl Failure {
    /// Whether a write that ended so may have been applied.
    pub(crate) fn leaves_doubt(&self) -> bool {
        match self {
            Self::Lost(_) => true,
            Self::Answered { status, .. } => *status >= 500 && *status != 503,
            Self::NotSent(_) | Self::Halted(_) => false,
        }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Answered { problem, .. } => write!(out, "{} ({})", problem.message, problem.code),
            Self::NotSent(story) | Self::Lost(story) => out.write_str(story),
            Self::Halted(halted) => halted.fmt(out),
        }
    }
}

fn story(address: &Authority, error: &(dyn Error + 'static)) -> String {
    let cause = std::iter::successors(Some(error), |&error| error.source()).last();
    format!("https://{address}: {}", cause.unwrap_or(error))
}
