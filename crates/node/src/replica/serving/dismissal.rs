//! When a replica that was removed erases its keys, and ends.
//!
//! Invariants: a majority must have dropped it, or the thief of one key could have every other erased.
//! Signed rosters show that, or else the dismissals of so many. It must still be out. And if it has a ledger, one that stayed must say that its
//! history is handed over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_node_follow::{members, roster_without};
use kedge_protocol::{Dismiss, Refusal, Reply, Request as _};
use kedge_rules::rosters::last_roster_without;
use kedge_store::{InFile, LEDGER, if_present};
use kedge_trust::{Anchor, Fingerprint, Roster, Signed, majority};
use tokio::time::sleep;

use crate::engine::Engine;
use crate::replica::Replica;

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// Answers a [`Dismiss`] under the identity that it serves.
    pub(super) async fn hear_dismissal(
        &self,
        engine: &Engine,
        rosters: &[Signed<Roster>],
    ) -> Reply {
        match engine.is_dropped_by(rosters) {
            true => self.leave(engine.core.identity, &self.contacts()).await,
            false => Dismiss::reply(Ok(())),
        }
    }

    /// Answers one under a later `identity`, if the caller is a replica of that.
    ///
    /// No roster drops one that still voted when the recovery came. It stays if it may hold payments
    /// that the recovery lost, since it must tell of them.
    pub(super) async fn hear_successor(&self, identity: Fingerprint, caller: Fingerprint) -> Reply {
        let (own, noted) = (
            self.anchor.load().fingerprint(),
            self.host.durable_state.get(),
        );
        let newest = (noted.onward(&own, &self.host.setup.key))
            .and_then(|onward| Some(onward.rosters.last()?.statement.clone()))
            .filter(|it| it.identity == identity && it.keys().contains(&caller))
            .ok_or_else(|| self.stranger(&caller))?;
        let has_nothing_to_tell = self.lasting.lock().has_compared && self.host.alarms().is_empty();
        match self.successors_roster().is_some()
            || has_nothing_to_tell && self.is_dismissed_by_most(caller, newest.keys())
        {
            true => self.leave(identity, &members(&newest)).await,
            false => Dismiss::reply(Ok(())),
        }
    }

    /// Notes the dismissal by `caller`, and says whether it completes a majority of `voters`. Each
    /// dismissal serves once.
    fn is_dismissed_by_most(&self, caller: Fingerprint, voters: BTreeSet<Fingerprint>) -> bool {
        let heard = &mut self.lasting.lock().dismissed_by;
        heard.insert(caller);
        heard.retain(|key| voters.contains(key));
        let is_majority = heard.len() >= majority(voters.len());
        heard.retain(|_| !is_majority);
        is_majority
    }

    /// The newest roster that it has verified, if its own identity dropped it and has since ended.
    fn successors_roster(&self) -> Option<Roster> {
        let (anchor, setup) = (self.anchor.load(), &self.host.setup);
        let (identity, noted) = (anchor.fingerprint(), self.host.durable_state.get());
        let rosters = &noted.onward(&identity, &setup.key)?.rosters;
        // It may have gone on as a spare, or been taken back in a part that was lost. Its disk could
        // then hold the last payments.
        self.host.service_key(&identity)?;
        let own = (noted.lineages.get(&identity)).and_then(|it| it.rosters.last());
        let is_kept = |own: &Signed<Roster>| rosters.iter().any(|it| it.statement == own.statement);
        last_roster_without(&anchor, rosters, &setup.key).filter(|_| own.is_none_or(is_kept))?;
        Some(rosters.last()?.statement.clone())
    }

    /// A replica that has lost its disk knows no peer, and takes no call. So it asks.
    pub(crate) async fn leave_if_emptied_and_removed(self: &Arc<Self>, anchor: &Anchor) {
        let (setup, identity) = (&self.host.setup, anchor.fingerprint());
        let has_counted = || !self.host.durable_state.get().counts_for.is_empty();
        let is_empty = || {
            let files = if_present(setup.disk.list_after(LEDGER, "", 1).in_file(LEDGER));
            files.is_ok_and(|it| it.unwrap_or_default().is_empty())
        };
        // This is judged before any wait: a peer that lags may yet give it the ledger's beginning.
        if has_counted() || self.host.service_key(&identity).is_none() || !is_empty() {
            return;
        }
        loop {
            sleep(ASK_EVERY).await;
            if self.is_held() || has_counted() || self.open().is_ok() {
                return;
            }
            let drops = |rosters: &[_]| last_roster_without(anchor, rosters, &setup.key);
            let newest = match self.successors_roster() {
                None => roster_without(&setup.network, self.contacts(), identity, drops).await,
                known => known,
            };
            if let Some(newest) = newest {
                let _asked_again = self.leave(newest.identity, &members(&newest)).await;
            }
        }
    }

    /// Ends this replica, if `replicas` of `identity` say that it is still out.
    async fn leave(&self, identity: Fingerprint, replicas: &[Member]) -> Reply {
        if !self.is_still_out(identity, replicas).await {
            return Err(Refusal::catching_up("it is not sure that it is out"));
        }
        self.dismissed.cancel();
        Dismiss::reply(Ok(()))
    }
}
