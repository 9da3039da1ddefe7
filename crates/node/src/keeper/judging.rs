//! How much of its own disk a keeper takes as judged when it starts.

use std::sync::Arc;

use kedge_local::{AppendOnly, OpenLedger, Owner};
use kedge_rules::keepers::Disk;
use kedge_rules::safeguards::Safeguard::KeepersJudgeAgainAfterACrash;
use kedge_store::Index;
use kedge_tasks::offload;

use super::Keeper;

impl Keeper {
    /// Starts the keeper's log on a loaded ledger. It holds at once only what a whole disk has pledged.
    ///
    /// A false block is synced, and the power fails before its verdict. If the keeper then showed all that
    /// its disk has, that block would count towards a release.
    pub(super) async fn take_over(&self, ledger: Arc<OpenLedger>) -> AppendOnly {
        let (pledger, identity) = (self.pledger.clone(), ledger.identity);
        let is_whole = self.stance().note.standing.disk == Disk::Whole;
        let pledged = match KeepersJudgeAgainAfterACrash.is_kept() {
            true => (pledger.under(&identity).filter(|_| is_whole)).map(|it| it.index),
            false => Some(Index(u64::MAX)),
        };
        offload(move || {
            let own = pledger.clone();
            let log = AppendOnly::new(ledger, pledged, move |last| own.note(identity, last));
            let noted = pledger.note(identity, log.end().entry);
            noted.unwrap_or_else(|why| pledger.fail(why));
            log
        })
        .await
    }
}
