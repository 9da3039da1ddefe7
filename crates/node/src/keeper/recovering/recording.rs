//! How a keeper comes to hold a successor, records it, and goes on under it.
//!
//! Invariant: it records only a successor whose opening is on its disk, with the log up to that.
//! Otherwise the record outlives the log's only copy, and no later run can finish it or pass it over.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use kedge_books::{Directory, Member};
use kedge_local::{Goal, Loaded, Supply};
use kedge_protocol::Refusal;
use kedge_protocol::steps::{
    Acceptance, KeeperAccept, KeeperGrounds, KeeperRecord, KeeperRecorded,
};
use kedge_restore::{Finished, FirstSegment, Options};
use kedge_rules::keepers::{Choice, End, needs_acceptances};
use kedge_store::Tail;
use kedge_tasks::offload;
use kedge_trust::{Anchor, Chain, Code, Fingerprint, Lineage, Pins, Route, Signed};
use tokio::time::sleep;

use super::judging::{self, Chosen};
use super::{Runner, refusal_of, remaking};
use crate::keeper::{Held, Keeper};

const HEAD_START: Duration = Duration::from_millis(200);

/// The state at a recovery's chosen end.
pub struct EndedEpoch {
    end: End,
    finished: Finished,
    /// As it is at that end.
    directory: Arc<Directory>,
    /// The opening that was last stored after it, and its identity's chain.
    stored: Option<(FirstSegment, Chain)>,
}

impl EndedEpoch {
    pub(super) fn ends_at(&self, end: End) -> bool {
        self.end == end
    }

    pub(super) fn has_stored(&self, successor: &Anchor) -> bool {
        (self.stored.iter()).any(|(opening, _)| opening.head.key == successor.key())
    }

    /// The ledger of the identity whose opening was stored.
    pub(super) fn enter(self) -> Option<Loaded> {
        let (opening, chain) = self.stored?;
        let installed = self.finished.enter(chain, &opening);
        Some(Loaded::installed(installed, opening.tail()))
    }
}

impl Keeper {
    pub(super) async fn prepare(
        &self,
        runner: Runner,
        identity: Fingerprint,
        grounds: &KeeperGrounds,
    ) -> Result<(), Refusal> {
        let mut slot = self.recovering.ended.lock().await;
        let chosen = self.admit(runner, identity, grounds).await?;
        (self.reach(&mut slot, &chosen.choice, &chosen.sources).await).map(drop)
    }

    pub(super) fn accept_successor(
        &self,
        runner: Runner,
        identity: Fingerprint,
        KeeperAccept { ballot, successor }: KeeperAccept,
    ) -> Result<Signed<Acceptance>, Refusal> {
        if self.runner().map(Runner::Node) != Some(runner) {
            return Err(Refusal::superseded());
        }
        let answer = (self.note.accept(identity, ballot, successor)).map_err(refusal_of)?;
        let acceptance = Acceptance {
            ballot,
            successor,
            answer,
        };
        Ok(Signed::by(&self.host.setup.own_key, acceptance))
    }

    /// An earlier attempt's successor may be final, and goes first. It is judged like a new one, by the
    /// grounds of that attempt. The signature leaves this keeper only once the record is durable.
    pub(super) async fn record(
        &self,
        runner: Runner,
        identity: Fingerprint,
        KeeperRecord { grounds, successor }: KeeperRecord,
        acceptances: &[Signed<Acceptance>],
    ) -> Result<KeeperRecorded, Refusal> {
        let mut slot = self.recovering.ended.lock().await;
        let Chosen {
            choice,
            reports,
            adopted,
            sources,
        } = self.admit(runner, identity, &grounds).await?;
        let (ballot, anchor) = (
            grounds.ballot,
            Anchor::from_pem(successor.lineage.certificate.as_bytes())?,
        );
        let succession = successor.succession(ballot, &choice.keepers);
        let succession = succession.ok_or_else(|| judging::invalid("it names no keepers"))?;
        let is_of_this_attempt =
            *successor.grounds == grounds && successor.is_automatic == runner.is_automatic();
        match adopted {
            Some(hash) if hash != successor.hash() => {
                return Err(judging::invalid("another successor may be final"));
            }
            None if !is_of_this_attempt => {
                return Err(judging::invalid(
                    "it is untrue about the attempt that made it",
                ));
            }
            _ => {}
        }
        let first = judging::choice_behind(&*self.held(&identity)?, &successor)?;
        let directory = self.reach(&mut slot, &first, &sources).await?;
        if let Runner::Operator(key) = runner
            && is_of_this_attempt
        {
            judging::check_operator(&directory, key)?;
        }
        let (held, approval) = (self.held(&identity)?, successor.grounds.approval.as_ref());
        let plan = match successor.is_automatic {
            true => None,
            false => self.approved_plan((&held, &directory), (first.end, true), approval)?,
        };
        judging::check_successor(&directory, &first, plan, &successor)?;
        let mut ended = slot.take().expect("the chosen log was reached");
        let (parent, shown) = (self.anchor.load_full(), successor.clone());
        let remake = move || (remaking::check(&mut ended.finished, &parent, &shown), ended);
        let (remade, ended) = offload(remake).await;
        *slot = Some(ended);
        remade?;
        // The format is checked as the opening is stored.
        if needs_acceptances(runner.is_automatic(), successor.opening.head.format) {
            judging::check_accepted(&choice, (ballot, successor.hash()), acceptances)?;
        }
        // Otherwise any listed node could have every keeper drop its state, and restore another.
        if !runner.is_automatic() {
            let goal = (identity, first.end);
            (self.take_minters_bytes(&mut slot, goal, &successor.opening, &sources)).await;
        }
        let ended = slot.take().ok_or_else(|| {
            let message = "no other keeper gives it the log that the new replicas have restored";
            Refusal::new(Code::LogUnavailable, message)
        })?;
        let (stored, ended) = self.store(ended, &anchor, successor.opening.clone()).await;
        *slot = Some(ended);
        stored?;
        let recording = self.change_note(move |note, waking| {
            if note.standing.identity != identity {
                return Err(Refusal::superseded());
            }
            note.standing
                .record(ballot, successor, &reports)
                .map_err(refusal_of)?;
            waking.attest(&note.standing, &choice, &reports);
            Ok(waking.answer(&note.standing, Some(choice.end)))
        });
        let answer = recording.await??;
        let signature = self.host.setup.own_key.sign(&succession);
        Ok(KeeperRecorded { answer, signature })
    }

    /// Goes on under the identity to which `lineage` leads, if the keepers have signed each step.
    pub(super) async fn take_succession(&self, mut lineage: Lineage) -> Result<(), Refusal> {
        drop(self.recovering.ended.lock().await);
        let successor = Anchor::from_pem(lineage.certificate.as_bytes())?;
        if successor.fingerprint() == self.identity() {
            return Ok(());
        }
        // Its key could sign another certificate, which names no epoch or other keepers.
        lineage.certificate = self.signed_form(&lineage, &successor).await?.pem().into();
        self.go_on(lineage).await
    }

    /// Checks that `opening` follows from the `ended` epoch, and makes both durable.
    pub(super) async fn store(
        &self,
        mut ended: EndedEpoch,
        successor: &Anchor,
        opening: FirstSegment,
    ) -> (Result<(), kedge_restore::Error>, EndedEpoch) {
        let (disk, successor) = (self.host.setup.disk.clone(), successor.clone());
        offload(move || {
            let chain = ended.finished.store(&*disk, &successor, &opening);
            let stored = chain.map(|chain| ended.stored = Some((opening, chain)));
            (stored, ended)
        })
        .await
    }

    /// The certificate of `successor` as the keepers have signed it.
    async fn signed_form(&self, lineage: &Lineage, successor: &Anchor) -> Result<Anchor, Refusal> {
        let (anchor, identity) = (self.anchor.load_full(), self.identity());
        let directory = self
            .until_held(&identity)
            .await?
            .log
            .reach
            .borrow()
            .released_directory()
            .clone();
        let pins = Pins {
            roster: directory.lineage().rosters_of(&identity).pop().cloned(),
            keepers: directory.keeper_list(&identity).cloned(),
            ..Pins::default()
        };
        let verified = || match lineage.since(identity)?.verify(&anchor, &pins) {
            Ok(Route::Signed(followed)) => Some(followed.anchor().clone()),
            _ => None,
        };
        // No bank follows an attested recovery by the keepers' word, but those that recorded it do.
        let stance = self.stance();
        let ending = stance.note.standing.ending.as_ref();
        let recorded = ending.and_then(|it| {
            let lists = it.fence.record.as_ref()?.1.lists_of_parent();
            let signed = lineage.keeper_succession_by(lineage.links.last()?)?;
            signed.successor(identity, &lists).ok()
        });
        (recorded.or_else(verified))
            .filter(|signed| signed == successor)
            .ok_or_else(|| {
                Refusal::new(
                    Code::BadRequest,
                    "the keepers have not signed that succession",
                )
            })
    }

    /// Refuses a step of any attempt but the one that this keeper was last fenced for.
    async fn admit(
        &self,
        runner: Runner,
        identity: Fingerprint,
        grounds: &KeeperGrounds,
    ) -> Result<Chosen, Refusal> {
        let (held, stance) = (self.until_held(&identity).await?, self.stance());
        (stance
            .note
            .standing
            .admit(grounds.ballot, runner.is_automatic()))
        .map_err(refusal_of)?;
        if runner.is_automatic() && self.runner().map(Runner::Node) != Some(runner) {
            return Err(Refusal::superseded());
        }
        let chosen = judging::choose(&held, grounds, runner.is_automatic())?;
        // The others may have moved, and it cannot wake without them.
        (chosen.sources.iter()).for_each(|keeper| self.host.addresses.learn(keeper));
        Ok(chosen)
    }

    /// Ends the epoch with the chosen log, into `slot`, and gives the directory there.
    ///
    /// It syncs and executes that log as its own. One that cannot, since it is on another branch or the
    /// entries do not come, restores the log from the files of the `sources`. Its own stays until the successor
    /// is final. If it gave a branch up, and the run were killed, the next would say that nothing is lost.
    async fn reach(
        &self,
        slot: &mut Option<EndedEpoch>,
        choice: &Choice,
        sources: &[Member],
    ) -> Result<Arc<Directory>, Refusal> {
        if let Some(ended) = slot.as_ref().filter(|ended| ended.end == choice.end) {
            let directory = ended.directory.clone();
            return self.begin_rest(choice.identity).await.map(|()| directory);
        }
        *slot = None;
        self.end_rest().await?;
        let held = self.until_held(&choice.identity).await?;
        self.fetch_from_any(&held, choice.end, sources).await;
        let executed = held.log.settle().await.sound_end();
        let is_own =
            executed >= Some(choice.end) && held.holds(choice.end.checkpoint()).await == Some(true);
        let (goal, log) = ((choice.identity, choice.end), |own: Option<_>| {
            own.filter(|_| is_own)
        });
        let ended = self.end_epoch(goal, log, self.supply_of(sources)).await?;
        Ok(slot.insert(ended).directory.clone())
    }

    /// Ends the epoch again with each source's own files, while `opening` follows other bytes than `slot`.
    ///
    /// An intruder gives each keeper the same block under another header. Each works out other evidence
    /// for the same root, and would refuse every opening but one that was made from its own log.
    async fn take_minters_bytes(
        &self,
        slot: &mut Option<EndedEpoch>,
        goal: (Fingerprint, End),
        opening: &FirstSegment,
        sources: &[Member],
    ) {
        for source in sources {
            if slot
                .as_ref()
                .is_some_and(|it| !it.finished.follows_other_bytes(opening))
            {
                return;
            }
            *slot = None;
            let is_own = source.key == self.host.setup.key;
            let mut supply = self.supply_of(std::slice::from_ref(source));
            supply.own.retain(|_| is_own);
            let ended = self.end_epoch(goal, |own| own.filter(|_| is_own), supply);
            let unread = |why: &_| tracing::warn!("the log of {} is not taken: {why}", source.name);
            *slot = ended.await.inspect_err(unread).ok();
        }
    }

    /// Syncs the log up to `end`. Each source has a head start on the next, so a silent one costs only that.
    async fn fetch_from_any(&self, held: &Held, end: End, sources: &[Member]) {
        let fetch = async |(place, source): (u32, &Member)| {
            if place > 0 {
                sleep(HEAD_START * place).await;
            }
            self.fetch_if(held, source, end, || true).await;
        };
        let sources = (0..).zip(self.others_among(sources));
        let mut fetches = FuturesUnordered::from_iter(sources.map(fetch));
        while fetches.next().await.is_some() && held.log.end().seqno < end.seqno {}
    }

    /// Ends the epoch of `identity` at `end`, with the `log` that is made of the keeper's own, or else
    /// with one from the `supply`.
    pub(super) async fn end_epoch(
        &self,
        (identity, end): (Fingerprint, End),
        log: impl FnOnce(Option<Tail>) -> Option<Tail>,
        supply: Supply,
    ) -> Result<EndedEpoch, Refusal> {
        self.begin_rest(identity).await?;
        let goal = Goal {
            anchor: Anchor::clone(&self.anchor.load()),
            end: end.into(),
            root: Some(end.root),
            holder: self.host.setup.name.clone(),
            kept_by: None,
            shared: None,
            floor: None,
            from_files: false,
            compares_logs: false,
            options: Options::default(),
        };
        let own = log(self.held(&identity)?.log.ledger.tail());
        let drafting = own
            .as_ref()
            .and_then(|own| self.ledger.begin_draft(own, goal.end));
        let mut finished = self
            .ledger
            .end_epoch(goal, own, async |_| None, supply)
            .await?;
        finished.draft = OptionFuture::from(drafting)
            .await
            .and_then(Result::ok)
            .flatten();
        Ok(EndedEpoch {
            end,
            directory: finished.executor.committed().directory(),
            finished,
            stored: None,
        })
    }

    pub(super) fn supply_of(&self, keepers: &[Member]) -> Supply {
        let others = self.files_of(self.others_among(keepers), &self.stopping);
        self.supply(others, true)
    }

    fn others_among<'a>(&self, keepers: &'a [Member]) -> Vec<&'a Member> {
        keepers
            .iter()
            .filter(|one| one.key != self.host.setup.key)
            .collect()
    }
}
