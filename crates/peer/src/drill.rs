//! Keeps a drill's streams apart from the service's, on the same machines, ports and keys.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::Member;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use crate::{Network, Stream};

/// The first byte of a drill's stream, and of no frame.
const MARK: u8 = 0xfe;
/// A drill sends it at once. A replica may connect long before its first call.
const MARK_TIMEOUT: Duration = Duration::from_secs(2);

/// Reaches only the drill on each machine, never the node that hosts it.
pub struct DrillNetwork(pub Arc<dyn Network>);

#[async_trait]
impl Network for DrillNetwork {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let mut stream = self.0.connect(peer).await?;
        stream.write_u8(MARK).await?;
        stream.flush().await.map(|()| stream)
    }
}

/// Whether `stream` came from a [`DrillNetwork`], and the rest of it.
pub async fn is_for_drill(stream: Stream) -> (bool, Stream) {
    // Later reads are larger than the buffer, and so go around it.
    let mut stream = BufReader::with_capacity(1, stream);
    match timeout(MARK_TIMEOUT, stream.fill_buf()).await {
        Ok(Ok([MARK])) => (true, stream.into_inner()),
        _ => (false, Box::new(stream)),
    }
}
