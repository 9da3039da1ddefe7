//! A replica or spare serves no identity that lacks a list of keepers. Only a drill has none.
//!
//! It waits before it has opened its log, so 0.5.0 can still start on the disk, and a last resort can
//! still read it.

use std::time::Duration;

use kedge_books::Change;
use kedge_local::Loaded;
use kedge_protocol::Refusal;
use kedge_trust::Anchor;
use tokio::time::sleep;

use super::roll::{RollWatch, Rolls};
use crate::engine::Engine;
use crate::replica::Replica;
use crate::replica::operators::changes_in;

const INTERVAL: Duration = Duration::from_millis(250);

impl Replica {
    fn must_show_keepers(&self, anchor: &Anchor) -> bool {
        let setup = &self.host.setup;
        anchor.keepers().is_none() && !setup.is_drill()
    }

    /// Returns once the identity is known to have keepers: by the `loaded` log, or by other nodes, while
    /// a replica runs that can bring it the list. This replica may only have been away when they were added.
    pub(crate) async fn until_kept(&self, anchor: &Anchor, loaded: &Loaded) {
        let (identity, directory) = (
            anchor.fingerprint(),
            loaded.executor.committed().directory(),
        );
        let is_logged = || {
            (changes_in(loaded.tail.entries()).iter()).any(|(_, change)| {
                matches!(change, Change::KeeperList(it) if it.statement.identity == identity)
            })
        };
        if !self.must_show_keepers(anchor)
            || directory.keeper_list(&identity).is_some()
            || is_logged()
        {
            return;
        }
        self.lasting.lock().restoring = None;
        self.wait_because(Refusal::recovering(format!(
            "identity {identity} has no keepers, and this release serves none without. Nothing was \
             changed. Start every node with release 0.5.0, add keepers with `kedge keeper add`, and \
             then upgrade: that loses nothing, and halts no bank. Or take the last resort, `kedge \
             recover --without-keepers`, which records a possible loss"
        )));
        // Replicas that all lack the list would elect a leader that knows of no keeper.
        let any_runs =
            |rolls: &Rolls| (rolls.values()).any(|(_, it)| it.presence.log_summary.is_some());
        while self.known_keepers().is_none()
            || !any_runs(&RollWatch::new(self, identity).once(any_runs).await)
        {
            sleep(INTERVAL).await;
        }
        self.wait_because(Refusal::catching_up(
            "this replica has missed the adding of keepers",
        ));
    }

    /// Returns if the engine is current and has no list after all, as when a leader of 0.5.0 has cut
    /// off a first one that was never committed.
    pub(crate) async fn until_unkept(&self, anchor: &Anchor, engine: &Engine) {
        if !self.must_show_keepers(anchor) {
            return std::future::pending().await;
        }
        while !(self.open().is_ok() || engine.is_leading()) || self.has_keepers() {
            sleep(INTERVAL).await;
        }
    }
}
