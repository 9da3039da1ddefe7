//! Takes the leader's entries: syncs them, judges them meanwhile, and answers.
//!
//! Invariant: an answer is made after the sync and the verdict, from the standing as it is then. So whatever an
//! unfenced answer confirms was in the log before any fence, and that fence's report shows it.

use std::sync::Arc;
use std::time::Duration;

use kedge_local::end_of;
use kedge_protocol::Refusal;
use kedge_protocol::keeper::{Delivery, Keep};
use kedge_rules::keepers::{Answer, Append};
use kedge_trust::{Checkpoint, Code, Fingerprint};
use tokio::time::{Instant, timeout_at};

use super::note::Stance;
use super::{Held, Keeper};

/// Going on under a recorded successor takes a sync or two.
const GOING_ON: Duration = Duration::from_secs(1);

impl Keeper {
    /// A successor opens while the keepers go on under it, so its leader may call first. A refusal
    /// would cost every bank that leader's pause and another round trip.
    pub(super) async fn until_gone_on(&self, identity: &Fingerprint) {
        let is_on_its_way = || {
            let stance = self.stance();
            let mut records = (stance.note.standing.ending.iter()).flat_map(|it| &it.fence.record);
            records.any(|(_, next)| next.opening.head.key.fingerprint() == *identity)
                || stance.note.standing.identity == *identity
                    && (self.identity() != *identity || self.life.lock().has_just_followed)
        };
        let deadline = Instant::now() + GOING_ON;
        loop {
            let news = self.changed.notified();
            let waits = self.held(identity).is_err() && is_on_its_way();
            if !waits || timeout_at(deadline, news).await.is_err() {
                return;
            }
        }
    }

    /// Queues the entries behind those sent before, and returns the wait for the answer.
    pub(super) async fn keep(
        self: Arc<Self>,
        held: Arc<Held>,
        caller: Fingerprint,
        keep: Keep,
    ) -> Result<impl Future<Output = Result<Answer, Refusal>>, Refusal> {
        self.note_pulse(&held, keep.pulse).await?;
        if let Some(delivery) = keep.delivery {
            let taken = self.take(&held, caller, delivery).await;
            taken.inspect_err(|why| self.note_refusal(caller, why))?;
        }
        if let Some(signed) = keep.released {
            (held.log).note_released(Checkpoint::verify(&signed, &self.anchor.load())?);
        }
        let judged = held.log.until_held();
        Ok(async move {
            judged.await;
            let (answer, _) = self.answer_for(&held)?;
            if !answer.counts && held.lists().contains(&self.host.id) {
                self.stirred.notify_one();
            }
            Ok(answer)
        })
    }

    /// Refuses if `held` has meanwhile given way to another log, for which the keeper now speaks.
    pub(super) fn answer_for(&self, held: &Arc<Held>) -> Result<(Answer, Arc<Stance>), Refusal> {
        let (answer, stance) = self.answer(|| Some(held.log.end()));
        match Arc::ptr_eq(held, &self.held(&answer.identity)?) {
            true => Ok((answer, stance)),
            false => Err(Refusal::catching_up(
                "this keeper has loaded its ledger again",
            )),
        }
    }

    /// Entries that do not come next are no error: the answer shows where the log ends.
    async fn take(
        &self,
        held: &Held,
        caller: Fingerprint,
        delivery: Delivery,
    ) -> Result<(), Refusal> {
        let (ledger, after) = (&held.log.ledger, delivery.after);
        if !delivery.is_signed_by(&ledger.head.key) {
            let why = "the service key has not signed these entries as committed";
            return Err(Refusal::new(Code::BadRequest, why));
        }
        let mut entries = Vec::from(delivery.entries);
        let through = entries
            .last()
            .and_then(end_of)
            .map_or(after, |end| end.checkpoint());
        self.check_derived(held, &entries)?;
        self.hold_leap_back(&mut entries);
        let holds = |point: &Checkpoint| ledger.checkpoint_at(point.seqno) == Some(*point);
        let admit = |end| {
            let verdict = (self.stance().note.standing).append(end, (after, through), holds);
            if after == through && matches!(verdict, Append::Gap | Append::Branch) {
                self.life.lock().stranded_by = Some(caller);
            }
            verdict == Append::Take
        };
        held.log.append(entries, admit).await
    }

    /// No sound leader sends what is refused for its content.
    fn note_refusal(&self, caller: Fingerprint, why: &Refusal) {
        if !why.is(Code::CatchingUp) && !why.is(Code::LedgerDamaged) && !why.is(Code::IoError) {
            let is_first = !std::mem::replace(&mut self.life.lock().has_refused, true);
            if is_first {
                self.host.alarm(format!(
                    "the replica with key {caller} sent entries that no sound leader makes: {why}. \
                     Its keys may be in the wrong hands: run a recovery onto clean machines"
                ));
            }
        }
    }
}
