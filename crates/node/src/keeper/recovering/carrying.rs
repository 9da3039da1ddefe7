//! Carries a keeper's state over into a successor, whether or not it had a part in the record.
//!
//! A recovery goes on once its record is final, so a keeper that is a moment late learns of the
//! successor without its opening. A restore would keep it from counting for as long as the state
//! takes to load. Instead it reads the opening, and the few entries before it, from the others' files.
//!
//! Invariant: nothing that is read here is believed. The opening must follow from the keeper's own
//! state, and be the work of the successor that the keepers signed.

use std::time::Duration;

use kedge_local::{AppendOnly, Loaded, end_of};
use kedge_protocol::Refusal;
use kedge_restore::FirstSegment;
use kedge_store::{FileSource, Sealed, SegmentFile, SegmentName, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Endorsement, Lineage, Term};
use tokio::time::timeout;

use super::recording::EndedEpoch;
use crate::keeper::{Keeper, shares};

/// For a step that is under way, and again for the others' files. A restore needs neither.
const PATIENCE: Duration = Duration::from_secs(2);
/// A keeper that lacks more of the parent's segments restores instead.
const MOST_SEGMENTS: usize = 4;

impl Keeper {
    /// Leaves the anchor for good, for the successor to which the verified `lineage` leads. That is
    /// finished even if the caller is called off, as the supervisor's job is on the way.
    pub(in crate::keeper) async fn go_on(&self, lineage: Lineage) -> Result<(), Refusal> {
        let successor = Anchor::from_pem(lineage.certificate.as_bytes())?;
        // Before the state is taken out of the ledger for it.
        check_last_list(&shares::part_to_note(&lineage)?, &successor)?;
        let keeper = self.this.upgrade().expect("the caller holds it");
        let work = async move {
            let mut slot = timeout(PATIENCE, keeper.recovering.ended.lock()).await.ok();
            if successor.fingerprint() == keeper.identity() {
                return Ok(());
            }
            let loaded = match &mut slot {
                Some(slot) => keeper.carry_over(slot.take(), &successor, &lineage).await,
                None => None,
            };
            keeper.order_onward(lineage, loaded).await
        };
        let work = (self.supervisor).spawn(self.stopping.clone().run_until_cancelled_owned(work));
        let stopped = || Err(Refusal::catching_up("this keeper is stopping"));
        work.await.ok().flatten().unwrap_or_else(stopped)
    }

    /// The successor's ledger at its opening, from the state in memory.
    async fn carry_over(
        &self,
        mut ended: Option<EndedEpoch>,
        successor: &Anchor,
        lineage: &Lineage,
    ) -> Option<Loaded> {
        if !ended.as_ref().is_some_and(|it| it.has_stored(successor)) {
            let link = lineage.links.last()?.claims();
            ended = self.store_missed(ended, successor, link).await;
        }
        ended?.enter()
    }

    async fn store_missed(
        &self,
        earlier: Option<EndedEpoch>,
        successor: &Anchor,
        link: &Endorsement,
    ) -> Option<EndedEpoch> {
        let held = self.held(&link.previous.fingerprint()).ok()?;
        let is_within = held.log.reach.borrow().released <= link.last;
        (is_within && self.answer(|| None).0.is_whole()).then_some(())?;
        let (own, reading) = (held.log.ledger.tail()?, self.stopping.child_token());
        let (fellows, _reads_end_with_this) = (self.fellows(), reading.clone().drop_guard());
        let asked = self.files_of(&fellows, &reading).into_iter().map(|source| {
            let (own, successor, link) = (own.clone(), successor.clone(), *link);
            Box::pin(async move {
                let read = move || read_missed(&*source, own, &successor, &link);
                offload(read).await.ok_or(())
            })
        });
        let asked = Some(Vec::from_iter(asked)).filter(|it| !it.is_empty())?;
        let first = timeout(PATIENCE, futures::future::select_ok(asked)).await;
        let ((log, opening), _slower) = first.ok()?.ok()?;
        reading.cancel();
        let end = (log.entries().next_back().and_then(end_of)).unwrap_or(held.log.end());
        (end.seqno == link.last && end.root == link.root).then_some(())?;
        let goal = (held.log.ledger.identity, end);
        let ended = match earlier.filter(|it| it.ends_at(end)) {
            Some(ended) => ended,
            None => (self
                .end_epoch(goal, |_| Some(log), self.supply_of(&fellows))
                .await)
                .ok()?,
        };
        let (stored, ended) = self.store(ended, successor, opening).await;
        let unfit = |why: &_| tracing::warn!("the successor is restored from files: {why}");
        stored.inspect_err(unfit).ok().map(|()| ended)
    }
}

/// A keeper copies its log from those on the last list that it has noted. A verifier skips a list that
/// names some earlier identity, so anyone could have added one.
fn check_last_list(noted: &Lineage, successor: &Anchor) -> Result<(), Refusal> {
    let own = noted.since(successor.fingerprint()).unwrap_or_default();
    let last = noted.keeper_lists.last().map(|it| &it.statement);
    let is_sound = successor.keepers().is_none()
        || own
            .check_kept(successor, None)
            .is_ok_and(|it| Some(&it) == last);
    let why = "the last list of keepers in that lineage is not its successor's";
    (is_sound.then_some(())).ok_or_else(|| Refusal::new(Code::BadRequest, why))
}

/// The keeper's `own` log up to where `link` ends it, and the opening that follows, as `source` has
/// them. Blocks.
fn read_missed(
    source: &dyn FileSource,
    mut own: Tail,
    successor: &Anchor,
    link: &Endorsement,
) -> Option<(Tail, FirstSegment)> {
    let files = SegmentFile::list(source).ok()?;
    let sealed =
        |file: &SegmentFile| Sealed::open(source, &file.name.to_string(), file.length).ok();
    let mut first = files
        .iter()
        .filter(|it| it.name.first() == link.last.next());
    let (head, mut entries) = first.find_map(|file| match file.name {
        SegmentName::Sealed { .. } => {
            let sealed = sealed(file).filter(|it| it.head().key == successor.key())?;
            Some((sealed.head().clone(), sealed.entries(source).ok()?))
        }
        name => {
            (name.is_open_under(&successor.fingerprint())).then_some(())?;
            let open = Tail::of_file(source, &name.to_string()).ok()?;
            Some((open.head().clone(), open.entries().cloned().collect()))
        }
    })?;
    entries.retain(|entry| entry.id.term == Term(0));

    // The opening's head names the segment before it, and so on back.
    let (mut lacking, mut after) = (Vec::new(), head.clone());
    while after.start.seqno() > own.last_seqno() {
        let name = after
            .earlier
            .last()
            .filter(|_| lacking.len() < MOST_SEGMENTS)?;
        let segment = sealed(files.iter().find(|it| it.name == *name)?)?;
        after = segment.head().clone();
        lacking.push(segment);
    }
    for segment in lacking.iter().rev() {
        let (last, entries) = (own.last_id(), segment.entries(source).ok()?);
        (own.extend(entries.into_iter().filter(|it| Some(it.id) > last))).ok()?;
    }
    AppendOnly::trim(&mut own, link.last);
    Some((own, FirstSegment { head, entries }))
}
