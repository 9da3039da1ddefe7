//! Following a recovery that this replica missed, by replacing its own anchor file.
//!
//! Invariant: it follows only to an identity whose roster lists it. One that was left behind keeps
//! its anchor, under which it serves its files and says where the service went.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_follow::{Search, Successor, members};
use kedge_protocol::Refusal;
use kedge_rules::discard;
use kedge_store::{Entry, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, BlockHeader, Checkpoint};
use tokio::time::sleep;

use super::Replica;

/// The first look comes this long after a recovery's last step here, so as not to race its next.
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// Looks for a successor of `anchor` whenever nothing commits under it.
    pub(super) async fn follow(self: &Arc<Self>, anchor: &Anchor) -> Infallible {
        let setup = &self.host.setup;
        let search = Search::new(setup.network.clone(), anchor.clone(), &setup.key);
        let mut applied = None;
        loop {
            sleep(LOOK_EVERY).await;
            if self.is_held() {
                continue;
            }
            if let Ok(running) = self.open() {
                let now = running.engine.core.applied.borrow().entry;
                if std::mem::replace(&mut applied, now) != now
                    || running.engine.catch_up().await.is_ok()
                {
                    continue;
                }
            }
            let (directory, identity) = (self.known_directory(), anchor.fingerprint());
            let pinned =
                (directory.as_ref()).and_then(|known| known.lineage().rosters_of(&identity).pop());
            let found = search
                .look(&self.addresses(), pinned, || self.checkpoint(anchor))
                .await;
            let trouble = match found {
                Some(found) => self.adopt(anchor, found).await.err().map(|why| why.message),
                None => search.halt(),
            };
            self.lasting.lock().not_following = trouble;
        }
    }

    /// The replicas of the anchor's newest roster that this replica has noted.
    pub(super) fn rostered(&self) -> Vec<Member> {
        let durable_state = self.host.durable_state.get();
        let noted = durable_state
            .lineages
            .get(&self.anchor.load().fingerprint());
        let last = noted.and_then(|noted| noted.rosters.last());
        last.map_or(Vec::new(), |last| members(&last.statement))
    }

    /// Everywhere that a replica has been said to be.
    fn addresses(&self) -> Vec<Member> {
        let mut all = self.contacts();
        all.extend(self.host.setup.peers.iter().cloned());
        all.retain(|member| member.key != self.host.setup.key);
        all.sort_by(|one, other| one.url.cmp(&other.url));
        all.dedup_by(|one, other| one.url == other.url);
        all
    }

    /// The newest checkpoint in this replica's log.
    async fn checkpoint(self: &Arc<Self>, anchor: &Anchor) -> Option<Checkpoint> {
        if let Some(engine) = self.engine(&anchor.fingerprint()) {
            return engine.commit_checkpoint();
        }
        let (replica, anchor) = (self.clone(), anchor.clone());
        offload(move || committed_in(&replica.read_log(&anchor).ok()?)).await
    }

    async fn adopt(&self, parent: &Anchor, found: Successor) -> Result<(), Refusal> {
        let (host, parent) = (self.host.clone(), parent.fingerprint());
        let Successor {
            followed, lineage, ..
        } = found;
        let identity = followed.anchor().fingerprint();
        if !followed.roster().keys().contains(&host.setup.key) {
            return Err(Refusal::recovering(format!(
                "the service has gone on as identity {identity}, without this replica"
            )));
        }
        offload(move || {
            (host.durable_state).update(|durable_state| durable_state.note_lineage(lineage))?;
            host.setup.anchor.replace(&[parent], followed.anchor())
        })
        .await?;
        tracing::info!("following the service to identity {identity}");
        Ok(())
    }
}

fn committed_in(log: &Tail) -> Option<Checkpoint> {
    let head = log.head();
    let commit = discard::signed_commit(log.entries(), &head.key);
    let block = (log.entries().rev().filter_map(Entry::block)).find(|block| block.last() <= commit);
    match block.and_then(|block| BlockHeader::verify(&block.signature, &head.key).ok()) {
        Some(header) => Some(Checkpoint {
            seqno: header.size,
            root: header.root,
        }),
        None => (head.start.size() > 0).then(|| Checkpoint::of(&head.start)),
    }
}
