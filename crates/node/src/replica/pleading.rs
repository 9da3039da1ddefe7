//! Tells the keepers when a silence is no disaster: the replicas are reopening, on hold, or being stopped.
//!
//! A plea only ever delays a recovery that would start by itself, or ends that delay. A node that knows `recover_after`
//! to be off makes none, unless the keepers are changing.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_node_follow::Search;
use kedge_peer::Version;
use kedge_protocol::keeper::Plea;
use kedge_protocol::{Connection, Request};
use kedge_rules::clearance::Clearance;
use kedge_rules::quorum::Quorum;
use kedge_rules::roll_call::Presence;
use kedge_store::{ReplicaId, read_note, write_note};
use kedge_tasks::{gather, offload, watch};
use kedge_trust::{Fingerprint, Pins};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Replica;
use super::restarting::roll::{self, RollWatch};

const FILE: &str = "keepers";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REPEAT: Duration = Duration::from_millis(100);
const ASK_AGAIN: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the pause between two loads that fail.
const DISK_FAILS_FOR: Duration = Duration::from_secs(3);
/// How long a node that stops waits for the other keepers, once a majority has heard it.
const GRACE: Duration = Duration::from_millis(200);

/// Whom to plead with. It is stored, since a replica that restores or is on hold has no directory.
/// The order of the fields is part of the format.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Audience {
    keepers: Vec<Member>,
    voters: Quorum,
}

impl Replica {
    /// Runs until the replica stops.
    pub(super) async fn plead(self: Arc<Self>) {
        let disk = self.host.setup.disk.clone();
        let stored = offload(move || read_note(&*disk, FILE)).await;
        let mut audience = stored.ok().flatten().unwrap_or_default();
        tokio::select! {
            biased;
            () = self.leaving.cancelled() => {}
            () = self.stopping.cancelled() => return,
            never = self.keep_pleading(&mut audience) => match never {},
        }
        let call = &Plea::Stopping.under(self.anchor.load().fingerprint());
        let tell = async |keeper: Member| {
            let connection = self.host.connection(&keeper);
            (connection.id(), connection.ask(call, CALL_TIMEOUT).await)
        };
        let keepers = self.audience(&audience).unwrap_or(audience).keepers;
        let enough = kedge_trust::majority(keepers.len());
        let told = Vec::from_iter(keepers.into_iter().map(tell));
        gather(told, |heard| heard.len() >= enough, GRACE).await;
    }

    async fn keep_pleading(&self, audience: &mut Audience) -> Infallible {
        let (plea, mut tellers, mut roll) = (watch::Sender::new(None), BTreeMap::new(), None);
        loop {
            if let Some(news) = self.audience(audience).filter(|now| now != audience) {
                let disk = self.host.setup.disk.clone();
                audience.clone_from(&news);
                if let Err(why) = offload(move || write_note(&*disk, FILE, &news)).await {
                    tracing::warn!("cannot note who the keepers are: {why}");
                }
            }
            if audience.keepers.is_empty() && self.is_held() {
                audience.keepers = self.ask_for_keepers().await.unwrap_or_default();
            }
            tellers.retain(|keeper, _| audience.keepers.contains(keeper));
            for keeper in &audience.keepers {
                tellers.entry(keeper.clone()).or_insert_with(|| {
                    let telling = tell(self.host.connection(keeper), plea.subscribe());
                    AbortOnDropHandle::new(tokio::spawn(telling))
                });
            }
            let (identity, running) = (self.anchor.load().fingerprint(), self.running());
            let voters = (running.as_ref()).map(|it| Quorum::of(&it.engine.membership()));
            let voters = voters.as_ref().unwrap_or(&audience.voters);
            let is_unwritable = running.iter().any(|it| it.engine.hung_for().is_some())
                || (self.lasting.lock().disk_failed)
                    .is_some_and(|it| it.elapsed() < DISK_FAILS_FOR);
            let seeks_leader = !audience.keepers.is_empty()
                && voters.contains(&self.host.id)
                && !running.is_some_and(|it| it.engine.is_at_work())
                && !self.host.is_fenced(&identity)
                && !self.is_held()
                && !is_unwritable;
            roll.take_if(|(under, _)| !seeks_leader || *under != identity);
            let next = match seeks_leader {
                true => {
                    let (_, roll) =
                        roll.get_or_insert_with(|| (identity, RollWatch::new(self, identity)));
                    roll.next().await;
                    let own = (self.host.id, self.answer_roll(&identity).presence);
                    can_reopen(voters, &roll::presences(&roll.rolls, own))
                        .then_some(Plea::Reopening)
                }
                false if self.is_held() => Some(Plea::Held),
                false => is_unwritable.then_some(Plea::Unwritable),
            };
            let next = Some((identity, next.unwrap_or(Plea::Running)));
            plea.send_if_modified(|last| std::mem::replace(last, next) != next);
            if !seeks_leader {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// The keepers at the certificate's URLs, for a node that is held with an empty disk.
    async fn ask_for_keepers(&self) -> Option<Vec<Member>> {
        let (setup, anchor) = (&self.host.setup, self.anchor.load_full());
        anchor
            .keepers()
            .filter(|_| !setup.is_drill() && setup.import.is_none())?;
        let search = Search::new(setup.network.clone(), (*anchor).clone(), &setup.key);
        search
            .look(&[], (&[], Duration::ZERO), &Pins::default())
            .await;
        let Some(list) = search.keepers() else {
            sleep(ASK_AGAIN).await;
            return None;
        };
        Some(list.keepers.iter().map(Member::from).collect())
    }

    /// The audience by the directory, unless that may be older than what is `known`.
    fn audience(&self, known: &Audience) -> Option<Audience> {
        let engine = self.running()?.engine.clone();
        let (core, directory) = (&engine.core, engine.core.directory.load());
        (core.clearance() == Clearance::Cleared || known.keepers.is_empty()).then_some(())?;
        // The successor of a change of keepers is recovered in turn, if it seems unable to open.
        let may_recover =
            directory.recover_after().is_some() || directory.keepers_are_changing(&core.identity);
        let list = directory
            .keeper_list(&core.identity)
            .filter(|_| may_recover);
        Some(list.map_or_else(Audience::default, |list| Audience {
            keepers: list.keepers.iter().map(Member::from).collect(),
            voters: Quorum::of(&engine.membership()),
        }))
    }
}

/// Whether those who answer are enough for an election, or for a roll call.
fn can_reopen(voters: &Quorum, answers: &BTreeMap<ReplicaId, Presence>) -> bool {
    let has_disk =
        |it: &Presence| it.restoring.is_some() || it.log_summary.iter().any(|log| log.counts);
    !answers.values().any(|it| it.fenced)
        && (voters.may_elect(|id| answers.get(id).is_some_and(Presence::is_cleared))
            || voters.outlasts_a_rollback(|id| answers.get(id).is_some_and(has_disk)))
}

/// Keeps one keeper told.
async fn tell(keeper: Arc<Connection>, mut plea: watch::Receiver<Option<(Fingerprint, Plea)>>) {
    loop {
        let latest = *plea.borrow_and_update();
        let is_known = async || keeper.version().await.is_ok_and(|it| it >= Version::V4);
        let is_settled = match latest {
            Some((_, Plea::Unwritable)) if timeout(CALL_TIMEOUT, is_known()).await != Ok(true) => {
                false
            }
            Some((identity, plea)) => {
                keeper
                    .ask(&plea.under(identity), CALL_TIMEOUT)
                    .await
                    .is_ok()
                    && plea == Plea::Running
            }
            None => true,
        };
        let changed = match is_settled {
            true => plea.changed().await,
            false => timeout(REPEAT, plea.changed()).await.unwrap_or(Ok(())),
        };
        if changed.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{LocalDisk, encode_note};

    use super::*;

    #[test]
    fn the_golden_note_opens_whole() {
        let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v4");
        let audience: Audience = read_note(&LocalDisk::new(golden), FILE).unwrap().unwrap();
        assert!(encode_note(&audience) == std::fs::read(format!("{golden}/{FILE}")).unwrap());
        let names = Vec::from_iter(audience.keepers.iter().map(|keeper| &keeper.name));
        assert_eq!(names, ["k1", "k2", "k4"]);
        assert_eq!(audience.voters.voters().len(), 3);
    }
}
