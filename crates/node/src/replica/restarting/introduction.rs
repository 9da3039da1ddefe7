//! Telling a replica who the others are, when it knows none of them.
//!
//! A voter is down while all the others are replaced. It comes back, calls machines that are gone,
//! and turns the new ones away as strangers.
//!
//! So they show it the rosters. Those prove themselves from its own, which a grant would not: a
//! removed replica can still sign one. It only learns whom to call and who was taken back, and
//! their answers do the rest.

use std::time::Duration;

use futures::future::join_all;
use kedge_books::{Change, Member};
use kedge_node_follow::members;
use kedge_peer::Stream;
use kedge_protocol::{CallRoll, Request};
use kedge_store::ReplicaId;
use kedge_tasks::offload;
use kedge_trust::{Lineage, Route};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};

use crate::engine::Engine;
use crate::replica::Replica;
use crate::replica::operators::changes_in;

/// Begins the stream, and no frame of another protocol. The lineage follows, in JSON.
const MARK: u8 = 0xfd;
/// Enough for about a hundred changes of the roster.
const LONGEST: u64 = 512 << 10;
/// The member may have missed this many too.
const RECOVERIES_SHOWN: usize = 4;
const INTERVAL: Duration = Duration::from_secs(2);
const TIME_LIMIT: Duration = Duration::from_secs(2);

/// Shows the rosters to each member that does not answer this replica. Never returns.
pub async fn offer(replica: &Replica, engine: &Engine) {
    let (host, identity) = (&replica.host, engine.core.identity);
    let introduce = async |member: Member| {
        let (connection, call) = (host.connection(&member), CallRoll.under(identity));
        // It may be slow to turn a stranger away, and tells only a connection's first call why.
        connection.ask(&call, replica.roll_timeout()).await.err()?;
        let lineage = serde_json::to_vec(&logged_lineage(replica, engine)).ok()?;
        let mut stream = host.setup.network.connect(&member).await.ok()?;
        stream
            .write_all(&[&[MARK], &*lineage].concat())
            .await
            .ok()?;
        stream.shutdown().await.ok()?;
        // Closing with bytes unread would reset the connection before the lineage is read.
        stream.read_u8().await.ok()
    };
    loop {
        sleep(INTERVAL).await;
        let is_missed = |id: &ReplicaId| match engine.is_leading() {
            true => !engine.has_taken_entries(*id),
            false => !engine.is_led(INTERVAL),
        };
        let members = engine.membership().members.into_iter();
        let missed = members.filter(|(id, _)| *id != host.id && is_missed(id));
        join_all(missed.map(|(_, member)| timeout(TIME_LIMIT, introduce(member)))).await;
    }
}

/// With the rosters that are in the log and not applied, as they are after a restart.
fn logged_lineage(replica: &Replica, engine: &Engine) -> Lineage {
    let applied = engine.core.applied.borrow().entry;
    let mut records = engine.core.directory.load().lineage().clone();
    for (_, change) in changes_in(&engine.entries_after(applied)) {
        match change {
            Change::Roster(roster) => _ = records.add_roster(&roster),
            Change::KeeperList(list) => _ = records.add_keeper_list(&list),
            Change::Policy(policy) => _ = records.add_policy(&policy),
            _ => {}
        }
    }
    let links = engine.core.chain.links();
    let recent = &links[links.len().saturating_sub(RECOVERIES_SHOWN)..];
    records.lineage(&replica.anchor.load(), recent)
}

impl Replica {
    /// Gives a stranger's `stream` back, unless it shows rosters that this replica may need.
    pub(crate) async fn unless_introduction(&self, stream: Stream) -> Option<Stream> {
        if self.has_leader() {
            return Some(stream);
        }
        let mut stream = BufReader::with_capacity(1, stream);
        if !matches!(
            timeout(self.roll_timeout(), stream.fill_buf()).await,
            Ok(Ok([MARK]))
        ) {
            return Some(Box::new(stream));
        }
        let (mut shown, mut stream) = (Vec::new(), stream.take(LONGEST));
        if let Ok(Ok(_)) = timeout(TIME_LIMIT, stream.read_to_end(&mut shown)).await {
            self.hear_of_rosters(shown).await;
        }
        None
    }

    fn has_leader(&self) -> bool {
        self.open().is_ok_and(|it| it.engine.is_led(INTERVAL))
    }

    async fn hear_of_rosters(&self, shown: Vec<u8>) -> Option<()> {
        let anchor = self.anchor.load_full();
        let pins = self.pins(&anchor).await;
        let roster = offload(move || {
            let lineage: Lineage = serde_json::from_slice(shown.get(1..)?).ok()?;
            let followed =
                match (lineage.since(anchor.fingerprint())?.verify(&anchor, &pins)).ok()? {
                    Route::Signed(followed) => followed,
                    Route::Approved(provisional) => provisional.whatever_it_lost(),
                };
            Some(followed.roster().clone())
        });
        let shown = roster.await?;
        self.host.peers.lock().note_addresses(&members(&shown));
        let engine = self.engine(&shown.identity)?;
        let applied = engine.core.applied.borrow().seqno;
        let own = engine.roster().filter(|own| own.version < shown.version)?;
        (self.host.peers.lock()).take_back((applied, &own.keys()), &shown.keys());
        Some(())
    }
}
