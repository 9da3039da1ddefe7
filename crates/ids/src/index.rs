//! The ids of one open ledger, as the rest of a node uses them.
//!
//! Each look-up is its caller's own task. It waits for a disk only if a filter matches, and for
//! another machine only if this disk fails it, and those two kinds of wait have separate threads.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kedge_books::{BankId, IdRole, IdRunRoot, Lookup, Request, hold_parties};
use kedge_protocol::Refusal;
use kedge_protocol::keeper::IdMatches;
use kedge_tasks::{offload, watch};
use kedge_trust::{Seqno, Time, leaf};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use crate::Shelf;
use crate::cover::{Lead, NO_FILTERS};
use crate::follow::View;
use crate::keepers::Question;
use crate::race::race;
use crate::search::{Found, Leads, Reach, Sought};

/// Up to this many ids take less time to hash and screen than to hand to another thread.
const INLINE_IDS: usize = 64;
/// How many look-ups may wait at once for this disk, and as many of each kind for other machines.
const WAITING: usize = 64;
/// How long a look-up waits for filters that are on their way, and how long it may take in all.
const FILTERS_TIMEOUT: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(8);

/// The position of an id that was neither found nor ruled out, and why.
type Doubt = (usize, String);

/// What a search found.
pub struct Searched {
    /// How far it reached.
    pub through: Seqno,
    pub found: Found,
    /// A UUIDv7 up to this date may have been used and forgotten.
    pub forgotten: Option<Time>,
}

impl Searched {
    /// A node that lacks runs does not know what was forgotten before them, so a keeper tells it.
    fn by(view: &View, found: Found, forgotten: Option<Time>) -> Self {
        Self {
            through: view.history.seqno(),
            found,
            forgotten: forgotten.max(view.cover.newest_forgotten()),
        }
    }
}

/// Cloning is cheap.
#[derive(Clone)]
pub struct Ids(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub shelf: Arc<Shelf>,
    /// `None` until [`Ids::run`] has begun.
    pub view: watch::Sender<Option<Arc<View>>>,
    /// For the keepers, once [`Ids::consult`] has begun.
    pub questions: Mutex<Option<mpsc::Sender<Question>>>,
    /// Whether no keeper may be able to look old ids up, as far as a leader has heard.
    pub doubts_keepers: AtomicBool,
    near: Arc<Semaphore>,
    /// For other nodes' questions, behind which none of this node's own must wait.
    pub asked: Arc<Semaphore>,
    far: Arc<Semaphore>,
    /// For the transactions that a keeper names, which must not wait behind the searches that it overtook.
    named: Arc<Semaphore>,
    pub problem: Mutex<Option<String>>,
}

impl Ids {
    pub fn new(shelf: Arc<Shelf>) -> Self {
        Self(Arc::new(Shared {
            shelf,
            view: watch::Sender::new(None),
            questions: Mutex::default(),
            doubts_keepers: true.into(),
            near: Arc::new(Semaphore::new(WAITING)),
            asked: Arc::new(Semaphore::new(WAITING)),
            far: Arc::new(Semaphore::new(WAITING)),
            named: Arc::new(Semaphore::new(WAITING)),
            problem: Mutex::default(),
        }))
    }

    /// The ids of `request`, not yet looked for.
    pub async fn begin(request: &Request) -> Lookup {
        let request = request.clone();
        briefly(request.items(), move || request.lookup()).await
    }

    /// Extends `lookup` to all that this node has committed, which it waits to see reach `at_least`.
    pub async fn extend(&self, lookup: &mut Lookup, at_least: Seqno) -> Result<(), Refusal> {
        let ids = lookup.claims.iter().map(|claim| (claim.key, claim.date));
        let item = |position: usize| lookup.claims[position].item.into();
        let searched = self
            .search(ids.collect(), item, lookup.through, at_least)
            .await?;
        for (position, leaf) in searched.found {
            lookup.claims[position].found(leaf);
        }
        for claim in &mut lookup.claims {
            claim.is_too_old |= claim.date.is_some() && claim.date <= searched.forgotten;
        }
        lookup.through = searched.through;
        lookup.remembers_all = self.forgotten_before().is_none();
        Ok(())
    }

    /// The leaves that use any of `ids` in what this node has committed, which reaches `at_least`. The
    /// time is that before which it may have forgotten ids.
    pub async fn used(
        &self,
        ids: Arc<[Sought]>,
        at_least: Seqno,
    ) -> Result<(Found, Option<Time>), Refusal> {
        let Searched { found, .. } = self.search(ids, |it| it, Seqno(0), at_least).await?;
        Ok((found, self.forgotten_before()))
    }

    fn forgotten_before(&self) -> Option<Time> {
        self.view()?.sealed.forgotten_before()
    }

    /// The roots of the runs that this node goes by.
    pub fn roots(&self) -> Vec<IdRunRoot> {
        let of = |view: Arc<View>| view.cover.runs().map(|run| run.record()).collect();
        self.view().map(of).unwrap_or_default()
    }

    /// How far a look-up that begins now will see.
    pub fn seen(&self) -> Seqno {
        self.view().map_or(Seqno(0), |view| view.history.seqno())
    }

    /// Whether extending `lookup` would now take nothing but memory.
    pub fn is_quick(&self, lookup: &Lookup) -> bool {
        let ids = lookup.claims.iter().map(|claim| (claim.key, claim.date));
        let leads = self.view().map(|view| view.screen(ids, lookup.through));
        leads.is_some_and(|leads| leads.iter().all(|(.., lead)| matches!(lead, Lead::At(_))))
    }

    /// For each id, the leaf that used it and then any that ended its hold, in the ledger up to `end`.
    /// In their request, `before` others precede these ids.
    pub async fn leaves(
        &self,
        ids: &[BankId<'_>],
        before: usize,
        end: Seqno,
    ) -> Result<Vec<Vec<Bytes>>, Refusal> {
        let (mut leaves, mut items) = (vec![Vec::new(); ids.len()], Vec::from_iter(0..ids.len()));
        for role in [IdRole::Payment, IdRole::Ending] {
            let sought = items
                .iter()
                .map(|&at| (ids[at].key().to(role), ids[at].date()))
                .collect();
            let Searched { found, .. } = self
                .search(sought, |position| before + items[position], Seqno(0), end)
                .await?;
            for (position, leaf) in found {
                let own: &mut Vec<Bytes> = &mut leaves[items[position]];
                // Each begins with its seqno. An earlier ending is that of a use which was forgotten.
                if leaf::seqno(&leaf) <= Some(end) && own.last() < Some(&leaf) {
                    own.push(leaf);
                }
            }
            items.retain(|&at| {
                leaves[at]
                    .first()
                    .is_some_and(|it| hold_parties(it).is_some())
            });
        }
        Ok(leaves)
    }

    /// What became of `ids` after `after`. `item` gives each id's place in its request.
    async fn search(
        &self,
        ids: Arc<[Sought]>,
        item: impl Fn(usize) -> usize,
        after: Seqno,
        at_least: Seqno,
    ) -> Result<Searched, Refusal> {
        let searching = async {
            let view = self.reaching(at_least).await;
            let leads = screen(&view, &ids, after).await;
            let searched = match leads.iter().any(|(.., lead)| lead.is_far_until().is_some()) {
                true => Box::pin(self.search_far(view, leads, &ids, after)).await,
                false => self.search_alone(view, leads, &ids, after).await,
            };
            searched.map_err(|(at, why)| unknown(&format!("id number {}", item(at) + 1), &why))
        };
        let searched = timeout(TIMEOUT, searching).await;
        searched.unwrap_or_else(|_| Err(unknown("an id", "the search took too long")))
    }

    async fn search_alone(
        &self,
        mut view: Arc<View>,
        mut leads: Leads,
        ids: &Arc<[Sought]>,
        after: Seqno,
    ) -> Result<Searched, Doubt> {
        let began = Instant::now();
        loop {
            let doubt = match self.resolve(&view, leads, &self.0.far).await {
                Ok(found) => return Ok(Searched::by(&view, found, None)),
                Err(doubt) => doubt,
            };
            // A filter may be about to arrive, or a merge may just have replaced the run.
            let changed = self.next_cover(&view);
            let left = FILTERS_TIMEOUT.checked_sub(began.elapsed());
            view = (timeout(left.unwrap_or_default(), changed).await.ok())
                .filter(|_| left.is_some())
                .ok_or(doubt)?;
            leads = screen(&view, ids, after).await;
        }
    }

    /// Asks the keepers about the leads that this node cannot follow. If they fail or are slow, it
    /// also tries by itself.
    async fn search_far(
        &self,
        view: Arc<View>,
        leads: Leads,
        ids: &Arc<[Sought]>,
        after: Seqno,
    ) -> Result<Searched, Doubt> {
        let (mut near, mut far, mut through) = (Leads::new(), Vec::new(), Seqno(0));
        for lead in &leads {
            match lead.2.is_far_until() {
                Some(last) => {
                    far.push(lead.0);
                    through = through.max(last);
                }
                None => near.push(lead.clone()),
            }
        }
        far.dedup();
        let ask_keepers = || {
            let sought = far.iter().map(|position| ids[*position]).collect();
            self.ask_keepers(&view, sought, through).map(Result::ok)
        };
        let follow = async |matches: IdMatches| {
            // The keeper may have come further. The executor answers for that part.
            for (at, seqno) in matches.seqnos {
                if (after.next()..=view.history.seqno()).contains(&seqno) {
                    near.push((far[at], ids[far[at]].0, Lead::At(seqno)));
                }
            }
            let found = self.resolve(&view, near, &self.0.named).await.ok()?;
            Some(Searched::by(&view, found, matches.forgotten))
        };
        let alone = self.search_alone(view.clone(), leads, ids, after);
        race(ask_keepers, follow, alone).await
    }

    /// If this disk fails it, it waits for one of the places that are `far`.
    async fn resolve(
        &self,
        view: &Arc<View>,
        leads: Leads,
        far: &Arc<Semaphore>,
    ) -> Result<Found, Doubt> {
        if leads.is_empty() {
            return Ok(Vec::new());
        }
        // No read could settle such an id, so none is made for the others.
        let mut by_id = leads.chunk_by(|a, b| a.0 == b.0);
        if let Some(own) = by_id.find(|own| own.iter().all(|it| matches!(it.2, Lead::Unknown(_)))) {
            return Err((own[0].0, NO_FILTERS.into()));
        }
        let leads = Arc::new(leads);
        let within = async |threads: &Arc<Semaphore>, reach| {
            // The thread keeps its place even if the caller gives up, so that hung reads stay few.
            let place = threads.clone().acquire_owned().await;
            let (view, leads) = (view.clone(), leads.clone());
            offload(move || (view.resolve(&leads, reach), drop(place)).0).await
        };
        match within(&self.0.near, Reach::OwnDisk).await {
            Ok(found) => Ok(found),
            // A merge replaces a run during a keeper's look-up. It asks a dark keeper for the deleted
            // file, and waits 8 s. With two keepers down, so does every payment.
            Err(doubt) if leads.iter().any(|it| self.0.shelf.has_dropped(&it.2)) => Err(doubt),
            Err((_, why)) => {
                tracing::debug!("a look-up of ids reads other machines: {why}");
                within(far, Reach::All).await
            }
        }
    }

    /// Waits for runs whose roots a ledger that reaches `at_least` lacks. A leader records them.
    pub async fn unvouched(&self, at_least: Seqno) -> Vec<IdRunRoot> {
        loop {
            let view = self.until(|it| it.sealed.last.is_some() && it.history.seqno() >= at_least);
            let view = view.await;
            match view.unvouched() {
                none if none.is_empty() => drop(self.next_cover(&view).await),
                some => return some,
            }
        }
    }

    pub(crate) fn view(&self) -> Option<Arc<View>> {
        self.0.view.borrow().clone()
    }

    pub(crate) async fn reaching(&self, seqno: Seqno) -> Arc<View> {
        self.until(|view| view.history.seqno() >= seqno).await
    }

    /// Waits for a cut or a step of the upkeep.
    async fn next_cover(&self, view: &View) -> Arc<View> {
        self.until(|now| !Arc::ptr_eq(&now.cover, &view.cover))
            .await
    }

    pub(crate) async fn until(&self, is_wanted: impl Fn(&View) -> bool) -> Arc<View> {
        let mut shown = self.0.view.subscribe();
        let view = shown
            .wait_for(|view| view.as_deref().is_some_and(&is_wanted))
            .await;
        (view.expect("this holds the sender").clone()).expect("it was waited for")
    }
}

async fn screen(view: &Arc<View>, ids: &Arc<[Sought]>, after: Seqno) -> Leads {
    let (view, ids) = (view.clone(), ids.clone());
    briefly(ids.len(), move || view.screen(ids.iter().copied(), after)).await
}

/// Does `work` on that many ids, here if they are few.
async fn briefly<T: Send + 'static>(ids: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    match ids <= INLINE_IDS {
        true => work(),
        false => offload(work).await,
    }
}

/// `why` names the node's files, so it is for the log alone.
fn unknown(which: &str, why: &str) -> Refusal {
    tracing::debug!("a look-up of ids failed: {why}");
    Refusal::catching_up(format!(
        "this node cannot tell now whether {which} of the request has been used, so nothing was \
         done; send the same request again later"
    ))
}

#[cfg(test)]
mod tests;
