//! HTTP/2, on the `h2` crate itself.
//!
//! hyper's server hides three things that are needed here: refusing a stream without a reply that
//! would itself wait for the caller's window, pacing what is read, and `100 Continue`.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, DATE, EXPECT};
use axum::http::{Request, Response, StatusCode};
use bytes::{Buf, Bytes};
use futures::future::OptionFuture;
use h2::server::SendResponse;
use h2::{Ping, PingPong, Reason, RecvStream};
use hyper::body::{Frame, SizeHint};
use kedge_peer::tls::Socket;
use kedge_wire::Gathered;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use super::connection::{Admitted, Connection, READ_HEAD_BYTES, Unsent};

const PREFACE_TIMEOUT: Duration = Duration::from_secs(10);
const PING_GAP: Duration = Duration::from_secs(30);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// `h2` decodes all that it can read before it hands over one request, and a head can grow a
/// hundredfold. So it reads this much, and no more until every request has been admitted.
const TURN_BYTES: usize = 16 << 10;
/// `h2` can keep a stream whose reply never left for as long as the connection lasts. After this
/// many a connection is asked to close, and after twice as many it is closed.
const MOST_ABANDONED: usize = 512;

struct Limits {
    streams: u32,
    stream_window: u32,
    connection_window: u32,
}

/// One stream for each channel that a bank may have, and as many again for its reads.
const LISTED: Limits = Limits {
    streams: 8192,
    stream_window: 2 << 20,
    connection_window: 8 << 20,
};
const UNLISTED: Limits = Limits {
    streams: 8,
    stream_window: 65_535,
    connection_window: 65_535,
};

pub(super) async fn serve(
    connection: Arc<Connection>,
    mut stream: TlsStream<Socket>,
) -> io::Result<()> {
    let limits = match connection.holder {
        Some(_) => {
            stream.get_mut().0.read_ahead();
            LISTED
        }
        None => UNLISTED,
    };
    let credit = Arc::new(AtomicUsize::new(TURN_BYTES));
    let (incoming, outgoing) = tokio::io::split(Gathered::new(stream));
    let incoming = Paced {
        incoming,
        credit: credit.clone(),
    };
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(limits.streams)
        .max_header_list_size(READ_HEAD_BYTES as u32)
        .initial_window_size(limits.stream_window)
        .initial_connection_window_size(limits.connection_window)
        .handshake(tokio::io::join(incoming, outgoing));
    let streams = timeout(PREFACE_TIMEOUT, handshake).await?;
    let mut streams = streams.map_err(io::Error::other)?;
    let mut silent = pin!(until_silent(streams.ping_pong().expect("it is taken once")));
    let mut closing = Some(Box::pin(connection.closing.cancelled()));
    let abandoned = Abandoned::default();
    poll_fn(|context| {
        if silent.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        match abandoned.count() / MOST_ABANDONED {
            0 => {}
            1 => connection.closing.cancel(),
            _ => {
                return Poll::Ready(Err(io::Error::other(
                    "the caller leaves its replies unread",
                )));
            }
        }
        if closing
            .take_if(|closing| closing.as_mut().poll(context).is_ready())
            .is_some()
        {
            streams.graceful_shutdown();
        }
        while let Poll::Ready(next) = streams.poll_accept(context) {
            match next.transpose().map_err(io::Error::other)? {
                Some((request, respond)) => begin(&connection, request, respond, &abandoned),
                None => return Poll::Ready(Ok(())),
            }
        }
        if credit.swap(TURN_BYTES, Relaxed) == 0 {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

/// Ends when the caller stops answering pings, as it does if it stops reading.
async fn until_silent(mut pings: PingPong) {
    loop {
        sleep(PING_GAP).await;
        if timeout(PING_TIMEOUT, pings.ping(Ping::opaque()))
            .await
            .is_err()
        {
            return;
        }
    }
}

fn begin(
    connection: &Arc<Connection>,
    request: Request<RecvStream>,
    mut respond: SendResponse<Outgoing>,
    abandoned: &Abandoned,
) {
    let header = |name| request.headers().get(name)?.to_str().ok();
    let expects = header(EXPECT).is_some_and(|what| what.eq_ignore_ascii_case("100-continue"));
    let wanted = expects.then(Arc::<AtomicBool>::default);
    let announced = header(CONTENT_LENGTH).and_then(|length| length.parse().ok());
    let request = request.map(|stream| {
        Body::new(Incoming {
            stream,
            announced,
            wanted: wanted.clone(),
        })
    });
    match connection.admit(request) {
        Some(admitted) => {
            let (connection, abandoned) = (connection.clone(), abandoned.clone());
            tokio::spawn(exchange(connection, admitted, wanted, respond, abandoned));
        }
        None => {
            abandoned.add();
            respond.send_reset(Reason::REFUSED_STREAM);
        }
    }
}

/// An error here means that the caller has reset the stream or gone.
async fn exchange(
    connection: Arc<Connection>,
    mut admitted: Admitted,
    mut wanted: Option<Arc<AtomicBool>>,
    mut respond: SendResponse<Outgoing>,
    abandoned: Abandoned,
) -> Result<(), h2::Error> {
    let mut hung_up = admitted.on_hanging_up();
    let mut answer = pin!(connection.answer(admitted));
    let reply = poll_fn(|context| {
        if let Some(hung_up) = hung_up.take_if(|_| respond.poll_reset(context).is_ready()) {
            hung_up.0.cancel();
        }
        let reply = answer.as_mut().poll(context);
        if reply.is_pending() && wanted.take_if(|wanted| wanted.load(Relaxed)).is_some() {
            let mut go_on = Response::new(());
            *go_on.status_mut() = StatusCode::CONTINUE;
            let _ = respond.send_informational(go_on);
        }
        reply
    });
    let (mut head, unsent) = reply.await.ok_or(Reason::CANCEL)?.into_parts();
    let date = httpdate::fmt_http_date(SystemTime::now()).try_into();
    head.headers.insert(DATE, date.expect("a date is ASCII"));
    let mut body = respond.send_response(Response::from_parts(head, ()), false)?;
    // An empty body cannot be seen to leave.
    if !unsent.has_remaining() {
        abandoned.add();
    }
    // `h2` loses count of a stream that is let go while its reply waits for the caller's window.
    body.reserve_capacity(unsent.remaining());
    let (_on_drop, gone) = (body.capacity() < unsent.remaining())
        .then(oneshot::channel)
        .unzip();
    let outgoing = Outgoing {
        unsent,
        abandoned,
        _on_drop,
    };
    body.send_data(outgoing, true)?;
    OptionFuture::from(gone).await;
    Ok(())
}

/// Counts a connection's streams whose replies may not have left.
#[derive(Clone, Default)]
struct Abandoned(Arc<AtomicUsize>);

impl Abandoned {
    fn add(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    fn count(&self) -> usize {
        self.0.load(Relaxed)
    }
}

struct Outgoing {
    unsent: Unsent,
    abandoned: Abandoned,
    _on_drop: Option<oneshot::Sender<()>>,
}

impl Buf for Outgoing {
    fn remaining(&self) -> usize {
        self.unsent.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.unsent.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.unsent.advance(count);
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        if self.has_remaining() {
            self.abandoned.add();
        }
    }
}

/// A request's body.
struct Incoming {
    stream: RecvStream,
    announced: Option<u64>,
    /// Set when a handler first reads, if the caller waits for that.
    wanted: Option<Arc<AtomicBool>>,
}

impl hyper::body::Body for Incoming {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        if let Some(wanted) = self.wanted.take() {
            wanted.store(true, Relaxed);
        }
        let piece = ready!(self.stream.poll_data(context));
        Poll::Ready(piece.map(|piece| {
            let piece = piece?;
            self.stream.flow_control().release_capacity(piece.len())?;
            Ok(Frame::data(piece))
        }))
    }

    fn size_hint(&self) -> SizeHint {
        self.announced.map(SizeHint::with_exact).unwrap_or_default()
    }
}

/// Reads while it has credit. Whoever renews the credit must poll again.
struct Paced<R> {
    incoming: R,
    credit: Arc<AtomicUsize>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Paced<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (credit, room) = (self.credit.load(Relaxed), into.remaining());
        if credit == 0 {
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.incoming).poll_read(context, into))?;
        let left = credit.saturating_sub(room - into.remaining());
        self.credit.store(left, Relaxed);
        Poll::Ready(Ok(()))
    }
}
