//! Answers other replicas and the operator's recovery command, and nobody else.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use kedge_books::Principal;
use kedge_trust::{Code, Fingerprint, Term};

use super::{Replica, files};
use crate::Refusal;
use crate::engine::Engine;
use crate::protocol::{
    Append, Call, CallRoll, Confirm, FetchKey, FileCall, ListFiles, OwnEvidence, Permit, PreVote,
    Promise, Reach, ReadFile, ReplicaCall, Reply, Request, Roll, ServiceCall, Start, Submit,
    VoteAsked, Vouch,
};
use crate::rules::clearance::Clearance;
use crate::rules::roll_call::Presence;
use crate::tasks::offload;

type Work = BoxFuture<'static, Reply>;

pub fn done(answer: Reply) -> Work {
    ready(answer).boxed()
}

impl Replica {
    /// Whether `key` is a replica's. The configuration has a say only until a ledger has verified.
    pub(super) fn is_replica(&self, key: &Fingerprint) -> bool {
        let is_listed = match self.known_directory() {
            Some(directory) => matches!(directory.principal(key), Some(Principal::Replica(_))),
            None => self.host.setup.peers.iter().any(|peer| peer.key == *key),
        };
        is_listed
            || self.host.was_introduced(key)
            || self
                .running()
                .is_some_and(|running| running.engine.is_member(key))
    }

    /// An identity's key goes only to that identity's own replicas, never to those that it replaced.
    fn may_hold_key(&self, identity: &Fingerprint, key: &Fingerprint) -> bool {
        let Some(engine) = self.engine(identity) else {
            return self.new_replicas.lock().contains(&(*identity, *key));
        };
        let is_listed = matches!(
            engine.core.directory.load().principal(key),
            Some(Principal::Replica(_))
        );
        engine.is_member(key) || (is_listed && self.open().is_ok())
    }

    /// A healthy replica that is fetching a snapshot must not be taken for a suspect one.
    fn is_reloading(&self, identity: &Fingerprint) -> bool {
        self.engine(identity).is_none()
            && self.host.clearance(identity) == Clearance::Cleared
            && !self.host.durable_state.get().is_fenced(identity)
    }

    fn not_serving(&self) -> Refusal {
        Refusal::catching_up(format!("{} is not serving", self.host.setup.name))
    }

    pub(super) fn stranger(&self, key: &Fingerprint) -> Refusal {
        let message = format!(
            "{} does not know key {key} in that role; use the current key. If that is the \
             operator's and this replica missed its change, put the certificate in the replica's \
             operator.pem and restart it",
            self.host.setup.name
        );
        Refusal::new(Code::NotAdmitted, message)
    }

    /// Takes one call, in the order of its connection, and returns the rest of the work.
    pub(super) async fn accept(self: &Arc<Self>, caller: Fingerprint, call: Call) -> Work {
        let is_allowed = match call {
            Call::Recovery(..) => self.is_operator(&caller),
            Call::Replica(_, ReplicaCall::Roll(_)) => {
                self.is_replica(&caller) || self.is_operator(&caller)
            }
            Call::Replica(identity, ReplicaCall::Key(_)) => self.may_hold_key(&identity, &caller),
            _ => self.is_replica(&caller),
        };
        if !is_allowed {
            return done(Err(self.stranger(&caller)));
        }
        let source = self.offered();
        match call {
            Call::Service(identity, call) => match self.engine(&identity) {
                Some(engine) => self.accept_for(engine, call).await,
                None => done(Err(self.not_serving())),
            },
            Call::Replica(identity, ReplicaCall::Roll(_)) if self.is_reloading(&identity) => {
                done(Err(self.not_serving()))
            }
            Call::Replica(identity, ReplicaCall::Roll(_)) => {
                done(CallRoll::reply(Ok(self.answer_roll(&identity))))
            }
            Call::Replica(identity, ReplicaCall::Key(_)) => {
                let key = self.host.setup.vault.get(&identity).map(|key| key.to_pem());
                done(FetchKey::reply(
                    key.ok_or_else(|| Refusal::catching_up("no such key is here")),
                ))
            }
            Call::Files(FileCall::List(ListFiles(folder))) => {
                offload(move || ListFiles::reply(files::list(&*source, &folder))).boxed()
            }
            Call::Files(FileCall::Read(ReadFile { name, start, end })) => {
                offload(move || ReadFile::reply(files::read(&*source, &name, start..end))).boxed()
            }
            Call::Recovery(identity, step) => self.accept_step(caller, identity, *step),
        }
    }

    async fn accept_for(&self, engine: Arc<Engine>, call: ServiceCall) -> Work {
        let own_start = self.host.start;
        match call {
            ServiceCall::Append(append) => engine.append(append).await.map(Append::reply).boxed(),
            call => async move { answer(&engine, own_start, call).await }.boxed(),
        }
    }

    pub(super) fn answer_roll(&self, identity: &Fingerprint) -> Roll {
        let engine = self.engine(identity);
        let engine = engine.as_deref();
        Roll {
            start: self.host.start,
            presence: Presence {
                log_summary: engine.map(Engine::log_summary),
                term: engine.map_or(Term(0), Engine::term),
                fenced: self.host.durable_state.get().is_fenced(identity),
            },
            leading: engine.is_some_and(Engine::has_majority),
            sealed: engine.and_then(Engine::sealed_end),
            members: engine
                .map(|engine| engine.membership().members.into_values().collect())
                .unwrap_or_default(),
        }
    }
}

async fn answer(engine: &Engine, own_start: Start, call: ServiceCall) -> Reply {
    let withheld = || Refusal::catching_up("this replica gives that roll call no vote");
    match call {
        ServiceCall::Append(append) => Append::reply(engine.append(append).await.await),
        ServiceCall::Vote(asked) => VoteAsked::reply(engine.vote(asked, true).await),
        ServiceCall::PreVote(PreVote(asked)) => PreVote::reply(engine.vote(asked, false).await),
        ServiceCall::Reach(Reach { vote, base }) => Reach::reply(engine.reach(vote, base).await),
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
            Permit::reply(Ok(()))
        }
        ServiceCall::Vouch(_) => Vouch::reply(engine.barrier().await),
        ServiceCall::Submit(Submit(key, request)) => {
            Submit::reply(engine.propose(Some(key), request).await)
        }
        ServiceCall::Confirm(_) => Confirm::reply(engine.confirm().await),
        ServiceCall::Evidence(OwnEvidence(seqno)) => OwnEvidence::reply(Ok(engine
            .seal_progress
            .borrow()
            .unattested
            .iter()
            .find(|cut| cut.seqno == seqno)
            .copied())),
    }
}
