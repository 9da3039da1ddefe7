//! HTTP/1.1.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use kedge_peer::tls::Socket;
use tokio_rustls::server::TlsStream;

use super::connection::{Connection, MAX_HEAD_BYTES, READ_HEAD_BYTES};
use super::unread_head::Rewording;

/// How long a connection may go without completing a request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a reply may stand still. A caller that is paused would keep its bank's share for ever.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) async fn serve(
    connection: Arc<Connection>,
    mut stream: TlsStream<Socket>,
) -> io::Result<()> {
    stream.get_ref().0.end_if_unread_for(WRITE_TIMEOUT)?;
    stream.get_mut().1.set_buffer_limit(Some(MAX_HEAD_BYTES));
    let mut stream = Rewording::new(stream);
    let served = exchange(connection, &mut stream).await;
    stream.finish().await.and(served)
}

async fn exchange(
    connection: Arc<Connection>,
    stream: &mut Rewording<TlsStream<Socket>>,
) -> io::Result<()> {
    let service = service_fn(|request: Request<Incoming>| {
        let (connection, admitted) = (connection.clone(), connection.admit(request.map(Body::new)));
        async move {
            let admitted = admitted.ok_or_else(|| io::Error::other("no room for a request"))?;
            let reply = connection.answer(admitted).await;
            let reply = reply.ok_or_else(|| io::Error::other("the certificate is retired"))?;
            io::Result::Ok(reply.map(Full::new))
        }
    });
    let serving = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // Or else a caller who hangs up would cancel its handler.
        .half_close(true)
        .max_buf_size(READ_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    tokio::pin!(serving);
    if let Some(served) = connection
        .closing
        .run_until_cancelled(serving.as_mut())
        .await
    {
        return served.map_err(io::Error::other);
    }
    serving.as_mut().graceful_shutdown();
    serving.await.map_err(io::Error::other)
}
