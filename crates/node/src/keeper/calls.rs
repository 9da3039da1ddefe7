//! Answers replicas, spares, the other keepers and the operator's recovery command, and nobody else.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use kedge_protocol::keeper::{
    AgreeToChange, AskEntries, AskLineage, AskPast, AskWithdrawal, AskWitnessed, AwaitSilence,
    FindIds, Greet, GreetTimed, HasHistory, Introduce, Keep, KeepTimed, KeeperCall, Plea, Probe,
    VouchFor, VouchForPolicy,
};
use kedge_protocol::{
    AskHoldings, Call, FetchEntries, Reading, Refusal, ReplicaCall, Reply, Request,
};
use kedge_rules::keepers::Answer;
use kedge_rules::rights::{self, FileReader};
use kedge_trust::{Code, Fingerprint};

use super::{Held, Keeper};
use crate::replica::serve_files;

type Work = BoxFuture<'static, Reply>;

impl Keeper {
    /// Takes one call, in the order of its connection, and returns the rest of the work.
    /// Each is judged as it comes, whether or not the caller `was_known` when it connected.
    pub(super) async fn accept(
        self: &Arc<Self>,
        (caller, was_known): (Fingerprint, bool),
        call: Call,
    ) -> Work {
        let work = match call {
            Call::Keeper(_, KeeperCall::Introduce(Introduce(lineage))) => {
                let keeper = self.clone();
                Some(async move { Introduce::reply(Ok(keeper.be_introduced(caller, *lineage).await)) }.boxed())
            }
            Call::Keeper(identity, KeeperCall::Keep(keep)) => {
                let answer = self.keep_for((caller, was_known), identity, keep).await;
                Some(async { Keep::reply(answer.await) }.boxed())
            }
            Call::Keeper(identity, KeeperCall::KeepTimed(KeepTimed(keep))) => {
                let answer = self.keep_for((caller, was_known), identity, keep).await;
                let keeper = self.clone();
                let timed = async move { Ok((answer.await?, Reading::at(keeper.latest_time()))) };
                Some(async { KeepTimed::reply(timed.await) }.boxed())
            }
            // A node that stops may not wait for the answer.
            Call::Keeper(identity, KeeperCall::Plead(plea)) => {
                let heard = match self.held_for_node(&identity, &caller) {
                    Ok(held) => self.hear_plea(&held, caller, plea).await,
                    Err(refusal) => Err(refusal),
                };
                Some(done(Plea::reply(heard)))
            }
            Call::Keeper(identity, call) => {
                Some(self.clone().reply(caller, identity, call).boxed())
            }
            Call::Replica(identity, ReplicaCall::Entries(wanted)) => {
                let entries = |_| FetchEntries::reply(Ok(self.ledger.entries(&identity, &wanted)));
                self.file_reader(&caller).map(entries).map(done)
            }
            Call::Replica(identity, ReplicaCall::Holdings(_)) if self.is_fellow(&caller) => {
                let own = self
                    .held(&identity)
                    .ok()
                    .and_then(|held| held.upkeep.maintenance.holdings());
                let not_yet = || Refusal::catching_up("it has yet to read its history");
                Some(done(AskHoldings::reply(own.ok_or_else(not_yet))))
            }
            Call::Files(call) => self.file_reader(&caller).map(|reader| {
                let disk = self.host.setup.disk.clone();
                serve_files(reader, disk, call).boxed()
            }),
            Call::Recovery(identity, step) => {
                Some(self.clone().accept_step(caller, identity, *step).boxed())
            }
            Call::Service(..) | Call::Replica(..) => None,
        };
        work.unwrap_or_else(|| done(Err(self.stranger(&caller))))
    }

    async fn keep_for(
        self: &Arc<Self>,
        (caller, was_known): (Fingerprint, bool),
        identity: Fingerprint,
        keep: Keep,
    ) -> BoxFuture<'static, Result<Answer, Refusal>> {
        // The leader of an identity that has ended is told so, and nothing of the successor's log.
        if self.stance().note.ended.contains(&identity) && was_known {
            return ready(Ok(self.answer(|| None).0)).boxed();
        }
        // A newcomer has no part in the record, and its successor may be waiting for it.
        if was_known && identity != self.identity() {
            self.stirred.notify_one();
        }
        self.until_gone_on(&identity).await;
        let taken = match self.held_for_replica(&identity, &caller) {
            Ok(held) => self.clone().keep(held, caller, keep).await,
            Err(refusal) => Err(refusal),
        };
        async { taken?.await }.boxed()
    }

    async fn reply(
        self: Arc<Self>,
        caller: Fingerprint,
        identity: Fingerprint,
        call: KeeperCall,
    ) -> Reply {
        match call {
            KeeperCall::SignList(_) => Err(Refusal::new(
                Code::BadSettings,
                "the keepers change once every node is upgraded",
            )),
            KeeperCall::AgreeToChange(asked) => {
                let held = self.held_for_replica(&identity, &caller)?;
                AgreeToChange::reply(self.agree_to_change(&held, asked).await)
            }
            KeeperCall::VouchForPolicy(VouchForPolicy(policy)) => {
                let held = self.held_for_replica(&identity, &caller)?;
                VouchForPolicy::reply(self.sign_policy(&held, &policy))
            }
            KeeperCall::VouchFor(VouchFor(finding)) => {
                let held = self.held_for_replica(&identity, &caller)?;
                VouchFor::reply(self.vouch_for(&held, &finding))
            }
            KeeperCall::Probe(Probe) => {
                let (answer, _) = self.answer_for(&self.held_for_replica(&identity, &caller)?)?;
                Probe::reply(Ok(answer))
            }
            KeeperCall::HasHistory(HasHistory) => {
                let held = self.held_for_replica(&identity, &caller)?;
                HasHistory::reply(Ok(self.has_history(&held)))
            }
            KeeperCall::Greet(greet) if self.is_fellow(&caller) => {
                Greet::reply(self.be_greeted(caller, greet).await)
            }
            KeeperCall::GreetTimed(GreetTimed(greet)) if self.is_fellow(&caller) => {
                let greeted = self.be_greeted(caller, greet).await?;
                GreetTimed::reply(Ok((greeted, self.allowed_time())))
            }
            KeeperCall::Entries(asked) if self.is_fellow(&caller) => {
                AskEntries::reply(Ok(self.held(&identity)?.entries(asked).await))
            }
            KeeperCall::Past(AskPast) if self.is_fellow(&caller) => {
                let (answer, stance) = self.answer_for(&self.held(&identity)?)?;
                AskPast::reply(Ok((answer, stance.proofs.past.clone())))
            }
            KeeperCall::Withdrawal(AskWithdrawal) if self.is_fellow(&caller) => {
                AskWithdrawal::reply(Ok(self.stance().proofs.withdrawal.clone()))
            }
            KeeperCall::Witnessed(AskWitnessed) if self.is_fellow(&caller) => {
                AskWitnessed::reply(Ok(self.witnessed(&*self.held(&identity)?)))
            }
            KeeperCall::Lineage(AskLineage) if self.may_read(&caller) => {
                AskLineage::reply(self.lineage_from(identity))
            }
            KeeperCall::AwaitSilence(asked) => {
                AwaitSilence::reply(self.await_silence(caller, identity, asked).await)
            }
            KeeperCall::FindIds(asked) => {
                self.until_gone_on(&identity).await;
                let held = self.held(&identity)?;
                if !held.has_replica(&caller) && !held.has_node(&caller) && !self.is_fellow(&caller)
                {
                    return Err(self.stranger(&caller));
                }
                let holds = |point| held.holds_at_hand(point).map(|it| it == Some(true));
                FindIds::reply(held.log.ledger.ids.find(asked, holds).await)
            }
            _ => Err(self.stranger(&caller)),
        }
    }

    /// The service key alone feeds no keeper: it may have been copied from a replica that has left.
    fn held_for_replica(
        &self,
        identity: &Fingerprint,
        key: &Fingerprint,
    ) -> Result<Arc<Held>, Refusal> {
        let held = Some(self.held(identity)?).filter(|held| held.has_replica(key));
        held.ok_or_else(|| self.stranger(key))
    }

    /// The same for a replica or a spare, whose call shows that this keeper can be reached.
    pub(super) fn held_for_node(
        &self,
        identity: &Fingerprint,
        key: &Fingerprint,
    ) -> Result<Arc<Held>, Refusal> {
        let held = Some(self.held(identity)?).filter(|held| held.has_node(key));
        (held.inspect(|_| self.signs().note_call())).ok_or_else(|| self.stranger(key))
    }

    fn file_reader(&self, key: &Fingerprint) -> Option<FileReader> {
        rights::file_reader(None, self.may_read(key))
    }

    /// Answers a call for files on the caller's thread: see [`kedge_peer::Network::call_in_place`].
    #[cfg(feature = "faults")]
    pub fn answer_in_place(&self, caller: Fingerprint, call: kedge_protocol::FileCall) -> Reply {
        let reader = (self.file_reader(&caller)).ok_or_else(|| self.stranger(&caller))?;
        kedge_protocol::files::answer(reader, &*self.host.setup.disk, call)
    }
}

fn done(answer: Reply) -> Work {
    ready(answer).boxed()
}
