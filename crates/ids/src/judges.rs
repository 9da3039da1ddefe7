//! A leader books no id that no keeper can look up.
//!
//! Keepers hold a block only once one of them has looked its ids up. A block that none can judge holds
//! up every later one, though payments on channels and new UUIDv7s need no run at all.

use std::sync::atomic::Ordering::Relaxed;

use kedge_books::{IdKey, Lookup};
use kedge_protocol::Refusal;
use kedge_trust::Seqno;

use crate::Ids;
use crate::follow::View;
use crate::keepers::Unanswered;
use crate::search::Sought;

impl Ids {
    /// Asks the keepers about an id that may be anywhere. While one can tell, no request waits for them.
    pub async fn try_keepers(&self) {
        let view = self.until(|_| true).await;
        let mut key = IdKey(Default::default());
        key.0[..8].copy_from_slice(&view.history.seqno().0.to_le_bytes());
        match self.can_keepers_tell(&view, [(key, None)]).await {
            Err(Unanswered::Unheard) => {}
            told => self.0.doubts_keepers.store(told.is_err(), Relaxed),
        }
    }

    /// Refuses a request with new ids if the keepers say that they could not judge them. Keepers that are
    /// silent hold no block anyway.
    pub async fn check_judges(&self, lookup: &Lookup) -> Result<(), Refusal> {
        let Some(view) = self.view().filter(|_| self.0.doubts_keepers.load(Relaxed)) else {
            return Ok(());
        };
        let new = lookup.claims.iter().filter(|it| it.is_unused());
        let new = Vec::from_iter(new.map(|it| (it.key, it.date)));
        match self.can_keepers_tell(&view, new).await {
            Err(Unanswered::Blind) => Err(Refusal::catching_up(
                "no keeper can tell now whether an id of the request has been used, so nothing was \
                 done; send the same request again later",
            )),
            _ => Ok(()),
        }
    }

    async fn can_keepers_tell(
        &self,
        view: &View,
        ids: impl IntoIterator<Item = Sought>,
    ) -> Result<(), Unanswered> {
        let may_be_sealed =
            |(_, date): &Sought| (view.sealed.last).is_some_and(|last| last.so_far.may_hold(*date));
        match Vec::from_iter(ids.into_iter().filter(may_be_sealed)) {
            none if none.is_empty() => Ok(()),
            ids => self.ask_keepers(view, ids, Seqno(0)).await.map(drop),
        }
    }
}
