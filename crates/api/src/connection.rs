//! One HTTPS connection: what its requests hold, and when it must close.
//!
//! Invariants:
//! - A request counts against its caller's share from its arrival until the last byte of its reply
//!   has left, whatever the reply is. So a caller who does not read fills only its own share.
//! - A handler runs to its end even if its caller leaves, since the work that it began does.
//! - A connection's limits are chosen for whoever held its key when it was made. It closes when
//!   that changes.
//! - No request is taken, and no reply given, once the certificate that the caller verified is no
//!   longer the node's. A mirror follows an accepted loss, and answers on an old connection. The bank
//!   takes that for the history that it knows, and never looks for its own payments.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::header::EXPECT;
use axum::http::{HeaderMap, Method, Request, Response, StatusCode, Uri};
use axum::response::IntoResponse;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint};
use kedge_wire::{
    AUTHORSHIP_HEADER, CHECKPOINT_HEADER, FORCE_HEADER, PRECONDITION_HEADER,
    SIGNED_CHECKPOINT_HEADER, checkpoint_from_header, checkpoint_to_header,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::caller::{HungUp, ProvenKey};
use super::error::ApiError;
use super::reads::WantsAuthorship;
use super::shares::{Holder, Portion};
use super::writes::{Forced, GivenPrecondition, order_in};
use super::{Api, body, https_threads, routes};

pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;
/// A longer head is read this far, so that its connection can go on. Beyond that the library for
/// HTTP/2 answers by itself, with a bare 431.
pub(super) const READ_HEAD_BYTES: usize = 64 << 10;
/// What a request costs to hold, apart from its path, its body and its reply.
const REQUEST_BYTES: usize = 8 << 10;
/// The same for one that is only told that there is no room for it.
const REFUSAL_BYTES: usize = 2 << 10;
/// How long a connection without a listed key stays open.
const UNLISTED_LIFETIME: Duration = Duration::from_secs(30);
/// How long the requests under way have to finish, once a connection is to close.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(15);
const HOLDER_CHECK_GAP: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    api: Arc<Api>,
    router: Router,
    key: Option<Fingerprint>,
    /// What the node presented.
    certificate: Vec<u8>,
    /// Who held the key when the connection was made.
    pub(super) holder: Holder,
    /// Takes no further requests once this fires.
    pub(super) closing: CancellationToken,
}

/// A request that has room, if only for a refusal.
pub(super) struct Admitted {
    request: Request<Body>,
    room: Portion,
    /// Why it gets no handler.
    refusal: Option<Refuse>,
}

#[derive(Clone, Copy)]
enum Refuse {
    OverShare,
    LongHead,
}

impl Admitted {
    /// For a read, the way to tell its handler that the caller has gone.
    pub(super) fn on_hanging_up(&mut self) -> Option<HungUp> {
        let hung_up = (self.request.method() == Method::GET).then(HungUp::default)?;
        self.request.extensions_mut().insert(hung_up.clone());
        Some(hung_up)
    }
}

/// A reply's body, which keeps its request's room taken.
pub(super) struct Unsent {
    bytes: Bytes,
    _room: Portion,
}

impl Connection {
    pub(super) fn new(
        api: Arc<Api>,
        router: Router,
        key: Option<Fingerprint>,
        certificate: Vec<u8>,
    ) -> Arc<Self> {
        Arc::new(Self {
            holder: key.and_then(|key| api.service.principal(&key).ok().flatten()),
            api,
            router,
            key,
            certificate,
            closing: CancellationToken::new(),
        })
    }

    /// Ends when the connection must be dropped, whatever it is doing.
    pub(super) async fn overdue(&self) {
        let opened = Instant::now();
        let watch = async {
            while self.holder.is_some() || opened.elapsed() < UNLISTED_LIFETIME {
                sleep(HOLDER_CHECK_GAP).await;
                self.present_holder();
            }
            self.closing.cancel();
        };
        self.closing.run_until_cancelled(watch).await;
        sleep(CLOSING_TIMEOUT).await;
    }

    /// Who holds the key now, as far as the node can tell. A change closes the connection.
    fn present_holder(&self) -> Holder {
        match self.key.map(|key| self.api.service.principal(&key)) {
            Some(Ok(holder)) => {
                if holder != self.holder {
                    self.closing.cancel();
                }
                holder
            }
            Some(Err(_)) | None => self.holder.clone(),
        }
    }

    /// If so the connection closes, and its caller need not wait to come back for the new one.
    fn is_retired(&self) -> bool {
        let is_retired = self.api.service.certificate().as_ref() != Some(&self.certificate);
        if is_retired {
            self.closing.cancel();
        }
        is_retired
    }

    /// `None` if the certificate is retired, or the caller has not even read the refusals that it
    /// was sent.
    pub(super) fn admit(&self, request: Request<Body>) -> Option<Admitted> {
        https_threads::note_request();
        let (api, holder) = (&self.api, self.present_holder());
        if let Some(claimed) = request.headers().get(CHECKPOINT_HEADER)
            && let Some(claimed) = checkpoint_from_header(claimed.as_bytes())
            && let Some(Principal::Bank(bank)) = &holder
        {
            api.service.note_claim(bank, claimed);
        }
        if self.is_retired() {
            return None;
        }
        let is_too_long = head_bytes(&request) > MAX_HEAD_BYTES;
        let mut request = self.trimmed(request);
        if is_too_long {
            *request.uri_mut() = Uri::default();
        }
        let target = request.uri().path_and_query();
        let path_bytes = target.map_or(0, |target| target.as_str().len());
        let (room, refusal) = match api.memory.take(holder.clone(), REQUEST_BYTES + path_bytes) {
            Some(room) => (room, is_too_long.then_some(Refuse::LongHead)),
            None => (
                api.refusals.take(holder, REFUSAL_BYTES + path_bytes)?,
                Some(Refuse::OverShare),
            ),
        };
        Some(Admitted {
            request,
            room,
            refusal,
        })
    }

    /// Copies the little of a head that is read. The original can be large, and keeps alive the
    /// whole buffer that it arrived in.
    fn trimmed(&self, request: Request<Body>) -> Request<Body> {
        let (head, body) = request.into_parts();
        // A body that nobody will read must not wait in memory.
        let mut request = Request::new(match head.method {
            Method::POST => body,
            _ => Body::empty(),
        });
        let target = head.uri.path_and_query().map(|target| target.as_str());
        *request.uri_mut() = Uri::try_from(target.unwrap_or("/")).unwrap_or_default();
        *request.method_mut() = head.method;
        if head.headers.contains_key(EXPECT) {
            request.extensions_mut().insert(body::AwaitsContinue);
        }
        if let Some(header) = head.headers.get(PRECONDITION_HEADER) {
            let text = header.to_str().unwrap_or_default();
            (request.extensions_mut()).insert(GivenPrecondition(text.parse()));
        }
        if (head.headers.get(FORCE_HEADER)).is_some_and(|value| value == "true") {
            request.extensions_mut().insert(Forced);
        }
        if (head.headers.get(AUTHORSHIP_HEADER)).is_some_and(|value| value == "true") {
            request.extensions_mut().insert(WantsAuthorship);
        }
        if head.headers.contains_key(kedge_wire::SIGNER_HEADER) {
            request.extensions_mut().insert(routes::WantsSigner);
        }
        if let Some(order) = order_in(&head.headers) {
            request.extensions_mut().insert(order);
        }
        request.extensions_mut().insert(ProvenKey(self.key));
        request
    }

    /// `None` if the certificate has been retired meanwhile.
    pub(super) async fn answer(&self, admitted: Admitted) -> Option<Response<Unsent>> {
        let Admitted {
            request,
            mut room,
            refusal,
        } = admitted;
        let is_write = request.method() == Method::POST;
        let mut reply = if let Some(refusal) = refusal {
            Box::pin(body::discard(request)).await;
            match refusal {
                Refuse::OverShare => over_share().await,
                Refuse::LongHead => long_head().await,
            }
        } else {
            whole(routes::route(&self.api, &self.router, request).await).await
        };
        // A write has happened, and its reply is no larger than a few times its body, which fitted.
        if is_write || refusal.is_some() {
            room.overdraw(reply.body().len());
        } else if !room.grow_by(reply.body().len()) {
            reply = over_share().await;
        }
        self.sign_checkpoint(reply.headers_mut());
        (!self.is_retired()).then(|| reply.map(|bytes| Unsent { bytes, _room: room }))
    }

    /// Puts a signed checkpoint in the place of a bare one, on a node that has such.
    fn sign_checkpoint(&self, headers: &mut HeaderMap) {
        if headers.contains_key(CHECKPOINT_HEADER)
            && let Some((checkpoint, signed)) = self.api.service.signed_checkpoint()
        {
            let value = |text: String| text.try_into().expect("it is ASCII");
            headers.insert(CHECKPOINT_HEADER, value(checkpoint_to_header(checkpoint)));
            headers.insert(
                SIGNED_CHECKPOINT_HEADER,
                value(BASE64_STANDARD.encode(signed)),
            );
        }
    }
}

async fn over_share() -> Response<Bytes> {
    whole(ApiError::from(Refusal::overloaded()).into_response()).await
}

pub(super) async fn malformed_head() -> Response<Bytes> {
    whole(
        ApiError::malformed("the request's first line or headers are not HTTP/1.1").into_response(),
    )
    .await
}

pub(super) async fn long_head() -> Response<Bytes> {
    let message = format!(
        "the request's URL and headers are over {MAX_HEAD_BYTES} bytes, or it has over 100 headers"
    );
    let error = ApiError::new(Code::TooLarge, message);
    whole((StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, error).into_response()).await
}

fn head_bytes(request: &Request<Body>) -> usize {
    let target = request.uri().path_and_query();
    let headers = (request.headers().iter()).map(|(name, value)| name.as_str().len() + value.len());
    target.map_or(0, |target| target.as_str().len()) + headers.sum::<usize>()
}

async fn whole(reply: Response<Body>) -> Response<Bytes> {
    let (head, body) = reply.into_parts();
    let body = body.collect().await.expect("replies are made in memory");
    Response::from_parts(head, body.to_bytes())
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
