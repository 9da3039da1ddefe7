//! A replica's or spare's part in a recovery that starts by itself.
//!
//! ```text
//! vigil    asks the keepers for reports of silence, and the other nodes for signs of life
//! running  waits for this node's turn, and runs the machine of `kedge recover` under its key
//! mandate  takes another node's steps, on the keepers' word
//! changing has the leader run one, to go on with the keepers that the operators have named
//! forecast has the leader try the first step without the replicas, to warn beforehand
//! ```
//!
//! Invariant: nothing here is trusted. The keepers decide whether a run may fence, and record only a
//! successor that has lost nothing and seats listed nodes. All the waits only keep rivals apart.

mod changing;
mod forecast;
mod mandate;
mod running;
mod strength;
mod vigil;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use kedge_api::service::Service;
use kedge_books::Member;
use kedge_peer::{Network, Stream};
use kedge_protocol::Connections;
use kedge_trust::KeeperList;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::mandate::Mandate;
use self::vigil::Signs;
use super::Replica;

const PIPE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Unattended {
    /// The newest list of keepers that another node has proved to this one.
    pub shown: Mutex<Option<KeeperList>>,
    signs: Mutex<Signs>,
    /// A keeper has reported.
    news: Notify,
    mandate: Mutex<Option<Mandate>>,
    /// When another node's run last looked at this one.
    looked_at: Mutex<Option<Instant>>,
    /// What the service waits for, while it has no leader.
    trouble: Mutex<Option<String>>,
    /// What would keep it from recovering if its replicas were lost now.
    obstacle: Mutex<Option<forecast::Obstacle>>,
    /// What keeps this leader from changing the keepers.
    holdup: Mutex<Option<String>>,
    /// Held while the disk is timed, so that one that hangs keeps only one thread.
    timing: Arc<tokio::sync::Mutex<()>>,
    /// Held by this node's one run.
    running: tokio::sync::Mutex<()>,
}

impl Replica {
    /// Recovers the service whenever its keepers call for that.
    pub(super) async fn stand_by(self: Arc<Self>) -> Infallible {
        let network = Arc::new(WithItself(self.clone()));
        let connections = Arc::new(Connections::new(network.clone()));
        tokio::select! {
            biased;
            never = self.keep_vigil(&connections) => never,
            never = self.take_turns(network.clone(), &connections) => never,
            never = self.change_keepers(network.clone()) => never,
            never = self.keep_forecasting(network) => never,
        }
    }

    /// Whatever `recover_after` is: a change of keepers may be taken back once they are fenced.
    fn may_stand_by(&self) -> bool {
        !self.is_held() && !self.host.setup.is_drill()
    }

    /// The anchor's keepers, unless this node may call none.
    pub(super) fn known_keepers(&self) -> Option<KeeperList> {
        self.may_stand_by().then_some(())?;
        let (identity, directory) = (self.anchor.load().fingerprint(), self.known_directory());
        let (state, shown) = (self.host.durable_state.get(), self.unattended.shown.lock());
        let own = directory.iter().flat_map(|it| it.keeper_list(&identity));
        let noted = (state.lineages.get(&identity)).and_then(|it| it.keeper_lists.last());
        let lists = own.chain(noted.map(|it| &it.statement)).chain(&*shown);
        let lists = lists.filter(|list| list.identity == identity);
        lists.max_by_key(|list| list.version).cloned()
    }

    /// The replicas and spares: by the keepers if they have called for a recovery, or else by this
    /// node's directory. That may still list a node that has left, so it counts only while this one is
    /// open, or if it asks for recoveries.
    fn listed(&self) -> BTreeSet<Member> {
        let own = || {
            let directory = self.known_directory()?;
            let counts = self.open().is_ok()
                || directory.recover_after().is_some()
                || directory.keepers_are_changing(&self.anchor.load().fingerprint());
            counts.then(|| directory.log_holders().cloned().collect())
        };
        let reported = self.signs().reported.clone();
        reported.or_else(own).unwrap_or_default()
    }

    fn note_trouble(&self, trouble: Option<String>) {
        let before = std::mem::replace(&mut *self.unattended.trouble.lock(), trouble.clone());
        if let Some(why) = trouble.filter(|why| Some(why) != before.as_ref()) {
            tracing::warn!("{why}");
        }
    }

    /// They end by themselves, with their cause.
    pub(super) fn add_unattended_alarms(&self, status: &mut kedge_wire::Status) {
        let trouble = self.unattended.trouble.lock().clone();
        status.cannot_recover = self.lasting_obstacle().map(|why| {
            format!("the service could not recover by itself if its replicas were lost now: {why}")
        });
        status.below_strength = self.open().ok().and_then(|it| strength::alarm(&it.engine));
        let holdup = (self.unattended.holdup.lock().as_ref())
            .map(|why| format!("the keepers have yet to change as the operators asked: {why}"));
        let alarms = [
            trouble,
            holdup,
            status.cannot_recover.clone(),
            status.below_strength.clone(),
        ];
        status.alarms.extend(alarms.into_iter().flatten());
    }
}

/// The node's network, on which it reaches itself too. Its own URL may lead nowhere from inside.
struct WithItself(Arc<Replica>);

#[async_trait]
impl Network for WithItself {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let (replica, own) = (self.0.clone(), self.0.host.setup.key);
        if peer.key != own {
            return replica.host.setup.network.connect(peer).await;
        }
        let (near, far) = tokio::io::duplex(PIPE_BYTES);
        tokio::spawn(async move { replica.serve_peer(own, Box::new(far)).await });
        Ok(Box::new(near))
    }
}
