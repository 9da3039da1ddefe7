//! Answers other replicas and the operator's recovery command, and nobody else.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use kedge_history::Maintenance;
use kedge_protocol::Refusal;
use kedge_protocol::steps::FetchFound;
use kedge_protocol::{
    Append, AskChecked, AskHoldings, AskLeanedOn, AskOperators, AskReplay, Call, CallRoll,
    CannotSend, Certify, CommitTime, Compare, Confirm, CouldRelease, Dismiss, FetchEntries,
    FetchKey, FileCall, Inclusion, LeaveToken, LogEnd, LogStart, MayBeVouchedFor, OwnEvidence,
    Permit, Ping, PreVote, Promise, Redeem, ReplicaCall, Reply, ReportLoss, Request, Roll,
    ServiceCall, SignOpened, SignRoster, Submit, SubmitAll, TakeOver, TimeSync, VoteAsked, Vouch,
};
use kedge_rules::clearance::Clearance;
use kedge_rules::rights::{FileReader, KeyHolder, Peer};
use kedge_store::ReplicaId;
use kedge_trust::Fingerprint;

use super::files;
use crate::replica::job::Runner;
use crate::replica::restarting::{abstaining, loss, planned_stop};
use crate::replica::{Replica, Running};

type Work = BoxFuture<'static, Reply>;

pub fn done(answer: Reply) -> Work {
    ready(answer).boxed()
}

impl Replica {
    /// A healthy replica that is fetching a snapshot must not be taken for a suspect one.
    fn is_reloading(&self, identity: &Fingerprint) -> bool {
        self.engine(identity).is_none()
            && self.host.clearance(identity) == Clearance::Cleared
            && !self.host.durable_state.get().is_fenced(identity)
    }

    fn not_serving(&self) -> Refusal {
        Refusal::catching_up(format!("{} is not serving", self.host.setup.name))
    }

    /// Takes one call, in the order of its connection, and returns the rest of the work.
    pub(crate) async fn accept(self: &Arc<Self>, caller: Fingerprint, call: Call) -> Work {
        let work = match call {
            Call::Service(identity, ServiceCall::Dismiss(_))
                if identity != self.anchor.load().fingerprint() =>
            {
                let replica = self.clone();
                Some(async move { replica.hear_successor(identity, caller).await }.boxed())
            }
            Call::Service(identity, call) => match self.peer(caller) {
                Some(peer) => Some(self.accept_for_service(peer, identity, call).await),
                None => self.serve_keeper(caller, identity, call).map(done),
            },
            Call::Replica(identity, ReplicaCall::Roll(_)) => {
                let may_ask = self.peer(caller).is_some()
                    || self.may_recover(&caller)
                    || self.has_just_listed(&identity, &caller);
                may_ask.then(|| done(CallRoll::reply(self.presence(&identity))))
            }
            Call::Replica(identity, ReplicaCall::Key(_)) => self
                .key_holder(&identity, caller)
                .map(|holder| self.send_key(holder, &identity)),
            Call::Replica(identity, ReplicaCall::Loss(report)) => self
                .peer(caller)
                .map(|peer| self.hear_of_loss(peer, identity, report)),
            Call::Replica(identity, ReplicaCall::Operators(_)) => {
                self.file_reader(caller).map(|_| {
                    let replica = self.clone();
                    async move {
                        let view = replica.tell_operators(&identity).await;
                        let revoked = replica.host.operators.revoked_since(&identity);
                        AskOperators::reply(Ok((view, Some(revoked))))
                    }
                    .boxed()
                })
            }
            Call::Replica(_, ReplicaCall::NoNotice(never)) => match never {},
            Call::Replica(identity, ReplicaCall::Holdings(_)) => self.peer(caller).map(|peer| {
                done(AskHoldings::reply(self.ask_maintenance(
                    peer,
                    &identity,
                    Maintenance::holdings,
                )))
            }),
            Call::Replica(identity, ReplicaCall::Checked(_)) => self.peer(caller).map(|peer| {
                done(AskChecked::reply(self.ask_maintenance(
                    peer,
                    &identity,
                    |own| Some(own.checked()),
                )))
            }),
            Call::Replica(identity, ReplicaCall::LeanedOn(_)) => self.peer(caller).map(|peer| {
                let own = self.ask_maintenance(peer, &identity, |own| Some(own.leaned_on()));
                done(AskLeanedOn::reply(own))
            }),
            Call::Replica(identity, ReplicaCall::Entries(wanted)) => {
                self.file_reader(caller).map(|_| {
                    done(FetchEntries::reply(Ok(self
                        .ledger
                        .entries(&identity, &wanted))))
                })
            }
            Call::Replica(_, ReplicaCall::Found(wanted)) => (self.file_reader(caller))
                .map(|_| done(FetchFound::reply(Ok(self.searches.part(&wanted))))),
            Call::Files(call) => self
                .file_reader(caller)
                .map(|reader| self.send_file(reader, call)),
            Call::Keeper(..) => None,
            Call::Recovery(identity, step) if !self.may_recover(&caller) => {
                let mandated = self.mandated(caller, identity, *step);
                mandated.map(|step| match step {
                    Ok(step) => self.accept_step(Runner::Node, identity, step),
                    Err(refusal) => done(Err(refusal)),
                })
            }
            Call::Recovery(identity, step) => {
                Some(match self.check_approved(identity, &step).await {
                    Ok(()) => self.accept_step(Runner::Operator(caller), identity, *step),
                    Err(refusal) => done(Err(refusal)),
                })
            }
        };
        work.unwrap_or_else(|| done(Err(self.stranger(&caller))))
    }

    /// A keeper has no service key, and asks for the two signatures that it needs.
    fn serve_keeper(
        &self,
        caller: Fingerprint,
        identity: Fingerprint,
        call: ServiceCall,
    ) -> Option<Reply> {
        let engine = self.engine(&identity).filter(|_| self.is_keeper(&caller))?;
        match call {
            ServiceCall::Certify(Certify(spki)) => {
                Some(Certify::reply(engine.certify(&spki, &caller)))
            }
            ServiceCall::SignEvidence(inclusion) => {
                Some(Inclusion::reply(engine.sign_evidence(inclusion)))
            }
            _ => None,
        }
    }

    fn presence(&self, identity: &Fingerprint) -> Result<Roll, Refusal> {
        match self.is_reloading(identity) {
            true => Err(self.not_serving()),
            false => Ok(self.answer_roll(identity)),
        }
    }

    fn send_key(&self, _: KeyHolder, identity: &Fingerprint) -> Work {
        let key = self.host.service_key(identity).map(|key| key.to_pem());
        done(FetchKey::reply(
            key.ok_or_else(|| Refusal::catching_up("no such key is here")),
        ))
    }

    fn ask_maintenance<T>(
        &self,
        _: Peer,
        identity: &Fingerprint,
        ask: impl FnOnce(&Maintenance) -> Option<T>,
    ) -> Result<T, Refusal> {
        let running = self
            .running()
            .filter(|running| running.engine.core.identity == *identity);
        let answer = running.and_then(|running| ask(running.maintenance.upkeep()));
        answer.ok_or_else(|| self.not_serving())
    }

    fn send_file(self: &Arc<Self>, reader: FileReader, call: FileCall) -> Work {
        let source = self.offered();
        match call {
            FileCall::Replay(_) => done(AskReplay::reply(Ok(self.replay.status()))),
            FileCall::Tally(call) => done(self.replay.read_tally(call)),
            FileCall::Relayed(call) => self.clone().pass_on(call).boxed(),
            call => files::serve(reader, source, call).boxed(),
        }
    }

    /// Answers a call for files on the caller's thread: see [`kedge_peer::Network::call_in_place`].
    #[cfg(feature = "faults")]
    pub fn answer_in_place(&self, caller: Fingerprint, call: FileCall) -> Reply {
        let reader = (self.file_reader(caller)).ok_or_else(|| self.stranger(&caller))?;
        files::answer(reader, &*self.offered(), call)
    }

    fn hear_of_loss(
        self: &Arc<Self>,
        peer: Peer,
        identity: Fingerprint,
        ReportLoss(loss): ReportLoss,
    ) -> Work {
        let replica = self.clone();
        async move {
            match identity == replica.anchor.load().fingerprint() {
                true => replica.host.note_loss(identity, loss).await,
                false => loss::hear_of_hidden(&replica, peer.key(), identity, loss).await,
            }
            ReportLoss::reply(Ok(()))
        }
        .boxed()
    }

    async fn accept_for_service(
        self: &Arc<Self>,
        peer: Peer,
        identity: Fingerprint,
        call: ServiceCall,
    ) -> Work {
        let Some(running) = self
            .running()
            .filter(|running| running.engine.core.identity == identity)
        else {
            return done(Err(self.not_serving()));
        };
        if !call.suits_a_spare() && self.is_only_a_spare(&running.engine, &peer.key()) {
            return done(Err(self.stranger(&peer.key())));
        }
        let replica = self.clone();
        match call {
            ServiceCall::Append(append) => running
                .engine
                .append(append)
                .await
                .map(Append::reply)
                .boxed(),
            // The request for the vote may be right behind it.
            ServiceCall::Permit(_) => done(answer(self, &running, peer, call).await),
            call => async move { answer(&replica, &running, peer, call).await }.boxed(),
        }
    }
}

async fn answer(replica: &Replica, running: &Running, peer: Peer, call: ServiceCall) -> Reply {
    let (engine, own_start, caller) = (
        &*running.engine,
        replica.host.start,
        ReplicaId::of(&peer.key()),
    );
    let withheld = || Refusal::catching_up("this replica gives that roll call no vote");
    match call {
        ServiceCall::Append(append) => Append::reply(engine.append(append).await.await),
        ServiceCall::Vote(asked) => VoteAsked::reply(engine.vote(asked, true).await),
        ServiceCall::PreVote(PreVote(asked)) => PreVote::reply(engine.vote(asked, false).await),
        ServiceCall::LogStart(LogStart { vote, base }) => {
            LogStart::reply(engine.check_log_start(vote, base).await)
        }
        ServiceCall::Promise(Promise {
            candidacy,
            last,
            start,
        }) => {
            let may = start == own_start && engine.log_summary().counts;
            Promise::reply(
                (may && engine.promise(candidacy, last).await?)
                    .then_some(())
                    .ok_or_else(withheld),
            )
        }
        ServiceCall::Permit(Permit { candidacy, start }) => {
            if start != own_start || engine.candidacy() != candidacy {
                return Err(withheld());
            }
            engine
                .core
                .host
                .change_clearance(engine.core.identity, |clearance| {
                    clearance.permit(candidacy)
                });
            engine.renew_promise();
            Permit::reply(Ok(()))
        }
        ServiceCall::Vouch(_) => {
            let barrier = engine.barrier().await?;
            engine.deposits.lock().remove(&caller);
            Vouch::reply(Ok(barrier))
        }
        ServiceCall::Compare(asked) => Compare::reply(loss::judge(running, asked).await),
        ServiceCall::TakeOver(asked) => TakeOver::reply(engine.take_over(asked).await),
        ServiceCall::LeaveToken(LeaveToken(token)) => {
            LeaveToken::reply(planned_stop::keep(engine, caller, token).await)
        }
        ServiceCall::Redeem(asked) => {
            Redeem::reply(planned_stop::honour(replica, engine, caller, asked).await)
        }
        ServiceCall::Submit(all) => {
            Submit::reply(Ok(engine.propose_all(all.into_submissions()).await))
        }
        ServiceCall::SubmitAll(SubmitAll(all)) => {
            SubmitAll::reply(Ok(engine.propose_all(all).await))
        }
        ServiceCall::SignRoster(SignRoster(next)) => SignRoster::reply(engine.sign_roster(&next)),
        ServiceCall::SignFirstList(never) | ServiceCall::SignPolicy(never) => match never {},
        ServiceCall::MayBeVouchedFor(_) => MayBeVouchedFor::reply(Ok(engine.may_be_vouched_for())),
        ServiceCall::SignOpened(SignOpened(word)) => {
            SignOpened::reply(engine.sign_opened(&word).await)
        }
        ServiceCall::Dismiss(Dismiss(rosters)) => replica.hear_dismissal(engine, &rosters).await,
        ServiceCall::Certify(Certify(spki)) => Certify::reply(engine.certify(&spki, &peer.key())),
        ServiceCall::SignEvidence(inclusion) => Inclusion::reply(engine.sign_evidence(inclusion)),
        ServiceCall::LogEnd(_) => LogEnd::reply(Ok(engine.log_summary().last)),
        ServiceCall::CouldRelease(_) => {
            CouldRelease::reply(Ok(abstaining::could_release(engine).await))
        }
        ServiceCall::CannotSend(_) => {
            engine.note_cannot_send(caller);
            CannotSend::reply(Ok(()))
        }
        ServiceCall::TimeSync(_) => TimeSync::reply(replica.time_a_sync().await),
        ServiceCall::Ping(_) => Ping::reply(engine.ping()),
        ServiceCall::CommitTime(_) => CommitTime::reply(engine.commit_time().await),
        ServiceCall::Confirm(Confirm(time)) => {
            engine.note_asked(caller);
            Confirm::reply(engine.confirm_to(time).await)
        }
        ServiceCall::Evidence(OwnEvidence(seqno)) => OwnEvidence::reply(Ok(engine
            .seal_progress
            .borrow()
            .unattested
            .iter()
            .find(|cut| cut.seqno == seqno)
            .copied())),
    }
}
