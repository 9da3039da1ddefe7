//! One attempt to end one identity and open its successor.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::Report;
use kedge_store::ReplicaId;
use kedge_trust::Anchor;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use tracing::info;

use super::census::{self, Choice, Surveys};
use super::gather::{Gathered, gather};
use super::{AnchorFile, Milestone, Plan};
use crate::Refusal;
use crate::peer::Network;
use crate::protocol::{Call, Link, Links, Minted, Prepare, Roll, Step, Successor, Survey};
use crate::rules::disks;
use crate::rules::fence::{self, Ballot};
use crate::service::Progress;

/// For a step that reads at most the open segments.
const BRIEF: Duration = Duration::from_secs(10);
/// For a step that writes a few segments.
const WRITING: Duration = Duration::from_secs(120);
/// For a restore, which may replay terabytes. A lost connection ends it sooner.
const RESTORING: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long stragglers get, once enough replicas have answered a brief step.
const GRACE: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub enum Ending {
    Opened(Box<Report>),
    /// An earlier attempt's successor is now published, and must be recovered in turn.
    Adopted(Successor),
}

pub struct Attempt<'a> {
    plan: &'a Plan,
    published: &'a dyn AnchorFile,
    network: Arc<dyn Network>,
    links: Links,
    /// Every replica heard of. The operator's address for one overrides the ledger's.
    known: BTreeMap<ReplicaId, Member>,
    ballot: Ballot,
}

fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}

impl<'a> Attempt<'a> {
    pub fn new(plan: &'a Plan, network: Arc<dyn Network>, published: &'a dyn AnchorFile) -> Self {
        let (known, ballot) = Default::default();
        let mut attempt = Self {
            plan,
            published,
            links: Links::new(network.clone()),
            network,
            known,
            ballot,
        };
        attempt.learn(plan.replicas.iter().flatten().chain(&plan.contacts));
        attempt
    }

    pub async fn run(mut self) -> Result<Ending, Refusal> {
        self.look().await?;
        let (fenced, choice) = self.fence().await?;
        (self.plan.passed)(Milestone::Fence);
        if let Some(successor) = self.adoptable(&fenced).await? {
            info!("finishing an earlier recovery, which stopped after recording its identity");
            self.conclude(&fenced, &choice, &successor).await?;
            return Ok(Ending::Adopted(successor));
        }
        let replicas = self.new_replicas(&choice);
        let (report, ready) = self.prepare(&fenced, &choice, &replicas).await?;
        (self.plan.passed)(Milestone::Choose);
        let (certificate, first) = self.install(&choice, &replicas, ready).await?;
        (self.plan.passed)(Milestone::Mint);
        let successor = Successor {
            certificate,
            replicas,
        };
        let anchor = self.conclude(&fenced, &choice, &successor).await?;
        self.open(&anchor, &successor, first).await?;
        Ok(Ending::Opened(Box::new(report)))
    }

    /// Refuses here whatever can be refused without stopping a service that may be healthy.
    async fn look(&mut self) -> Result<(), Refusal> {
        let seen = self.survey(|_, anchor| Step::Look { anchor }).await;
        let choice = census::choose(self.plan, &seen.answers, &seen.refusals)?;
        let replicas = self.new_replicas(&choice);
        let absent = replicas
            .iter()
            .filter(|member| !seen.answers.contains_key(&id_of(member)));
        let retry = absent.map(|member| self.ask(id_of(member), self.look_step(), BRIEF));
        let enough = |late: &Surveys| {
            is_enough(&replicas, |id| {
                seen.answers.contains_key(id) || late.contains_key(id)
            })
        };
        if !enough(&Surveys::new()) && !enough(&gather(retry, enough, Duration::ZERO).await.answers)
        {
            return Err(too_few_running(&replicas, &seen));
        }
        if !self.plan.choices.receipts.is_empty() {
            let step = Step::Rehearse {
                anchor: self.anchor(),
                choices: self.plan.choices.clone(),
            };
            // Any other failure may be this one disk's, which the others can make up for.
            match self.ask::<Report>(choice.holder, step, RESTORING).await.1 {
                Err(refusal) if refusal.code.starts_with("receipt_") => return Err(refusal),
                _ => {}
            }
        }
        let ballots = seen
            .answers
            .values()
            .filter_map(|survey| Some(survey.fence.as_ref()?.ballot));
        self.ballot = Ballot::above(ballots, self.plan.attempt);
        Ok(())
    }

    async fn fence(&mut self) -> Result<(Surveys, Choice), Refusal> {
        let ballot = self.ballot;
        let fenced = self
            .survey(|everyone, anchor| Step::Fence {
                anchor,
                ballot,
                everyone,
            })
            .await;
        if let Some(outbid) = fenced
            .refusals
            .iter()
            .find(|refusal| refusal.is("recovery_superseded"))
        {
            return Err(outbid.clone());
        }
        let choice = census::choose(self.plan, &fenced.answers, &fenced.refusals)?;
        info!(
            "fenced {} replicas; {} has the best log, up to seqno {}",
            fenced.answers.len(),
            self.known[&choice.holder].name,
            choice.log.seqno
        );
        Ok((fenced.answers, choice))
    }

    /// The successor that an earlier attempt recorded, unless the operator has written off every
    /// disk that holds it.
    async fn adoptable(&mut self, fenced: &Surveys) -> Result<Option<Successor>, Refusal> {
        let Some(successor) = fence::adopted(fenced.values().filter_map(|s| s.fence.as_ref()))
        else {
            return Ok(None);
        };
        self.learn(&successor.replicas);
        let anchor = Anchor::from_pem(successor.certificate.as_bytes())?;
        let look = Call::Recovery(
            anchor.fingerprint(),
            Box::new(Step::Look {
                anchor: anchor.pem().into(),
            }),
        );
        let asked = successor
            .replicas
            .iter()
            .map(|member| self.call::<Survey>(id_of(member), &look, BRIEF));
        let surveys = gather(asked, census::is_ample, Duration::ZERO)
            .await
            .answers;
        let holdings = census::holdings(&surveys);
        let has_opened = holdings
            .values()
            .any(|held| held.last.is_some_and(|last| last.term.0 > 0));
        let retired = |survey: &Survey| {
            survey
                .trouble
                .as_ref()
                .is_some_and(|t| t.is("stale_identity"))
        };
        if has_opened || surveys.values().any(retired) {
            let message = format!(
                "identity {} was succeeded by {}, which has opened; recover with the newest certificate",
                self.plan.anchor.fingerprint(),
                anchor.fingerprint()
            );
            return Err(Refusal::new("stale_identity", message));
        }
        let written_off = holdings.is_empty() && self.plan.attestation.accept_loss_after.is_some();
        Ok((!written_off).then(|| successor.clone()))
    }

    /// Restores the chosen log on the new replicas, until enough agree on the state.
    async fn prepare(
        &self,
        fenced: &Surveys,
        choice: &Choice,
        replicas: &[Member],
    ) -> Result<(Report, ReplicaId), Refusal> {
        let step = Step::Prepare(Prepare {
            anchor: self.anchor(),
            ballot: self.ballot,
            holder: self.known[&choice.holder].clone(),
            last: choice.log.last,
            sources: fenced.keys().map(|id| self.known[id].clone()).collect(),
            choices: self.plan.choices.clone(),
        });
        let agreed = |reports: &BTreeMap<ReplicaId, Report>| {
            let holder_first = reports
                .get_key_value(&choice.holder)
                .into_iter()
                .chain(reports);
            let same = |id: &ReplicaId, as_this: &Report| {
                reports
                    .get(id)
                    .is_some_and(|report| report.state_digest == as_this.state_digest)
            };
            let mut agreeing =
                holder_first.filter(|(_, this)| is_enough(replicas, |id| same(id, this)));
            agreeing.next().map(|(id, report)| (report.clone(), *id))
        };
        let asked = replicas
            .iter()
            .map(|member| self.ask(id_of(member), step.clone(), RESTORING));
        let prepared = tokio::select! {
            biased;
            prepared = gather(asked, |reports| agreed(reports).is_some(), Duration::ZERO) => prepared,
            never = self.tell_progress(replicas) => match never {},
        };
        agreed(&prepared.answers).ok_or_else(|| prepared.shortfall("restore the same state"))
    }

    /// Says every few seconds how far one of the restoring replicas has come.
    async fn tell_progress(&self, replicas: &[Member]) -> Infallible {
        loop {
            sleep(PROGRESS_INTERVAL).await;
            for replica in replicas {
                // A connection of its own, since a late reply would end the one that the restore is on.
                let link = Link::new(self.network.clone(), self.known[&id_of(replica)].clone());
                let watch = Call::Recovery(self.plan.anchor.fingerprint(), Box::new(Step::Watch));
                if let Ok(Some(Progress {
                    phase,
                    done,
                    total,
                    seconds_left,
                })) = link.ask(&watch, PROGRESS_INTERVAL).await
                {
                    let left = seconds_left.map(|left| format!(", about {left:.0} s left"));
                    let (phase, percent) = (phase.replace('_', " "), done * 100 / total.max(1));
                    info!(
                        "{}: {phase}, {percent}%{}",
                        replica.name,
                        left.unwrap_or_default()
                    );
                    break;
                }
            }
        }
    }

    /// Returns the new certificate, and a replica that holds its epoch.
    async fn install(
        &self,
        choice: &Choice,
        replicas: &[Member],
        minter: ReplicaId,
    ) -> Result<(String, ReplicaId), Refusal> {
        let ballot = self.ballot;
        let mint = Step::Mint {
            ballot,
            completeness: choice.completeness,
            replicas: replicas.to_vec(),
            changes: self.plan.import.clone().unwrap_or_default(),
            replace_keys: self.plan.import.is_some(),
        };
        let minted: Minted = self.ask(minter, mint, WRITING).await.1?;
        info!("restored the state, and minted a new identity");
        let certificate = minted.certificate.clone();
        let step = Step::Install {
            ballot,
            minted,
            minter: self.known[&minter].clone(),
        };
        let asked = replicas
            .iter()
            .map(|member| self.ask(id_of(member), step.clone(), RESTORING));
        let enough =
            |done: &BTreeMap<ReplicaId, ()>| is_enough(replicas, |id| done.contains_key(id));
        let installed = gather(asked, enough, Duration::ZERO).await;
        match installed.answers.keys().next() {
            Some(first) if enough(&installed.answers) => Ok((certificate, *first)),
            _ => Err(installed.shortfall("store the new identity")),
        }
    }

    /// Records the successor until it is final, and only then publishes it.
    async fn conclude(
        &self,
        fenced: &Surveys,
        choice: &Choice,
        successor: &Successor,
    ) -> Result<Anchor, Refusal> {
        let holdings = census::holdings(fenced);
        let is_final = |recorded: BTreeSet<_>| disks::is_final(&holdings, &choice.log, &recorded);
        let asked = fenced.iter().map(|(id, survey)| {
            let step = Step::Record {
                ballot: self.ballot,
                start: survey.start,
                successor: successor.clone(),
            };
            self.ask::<()>(*id, step, WRITING)
        });
        let recorded = gather(
            asked,
            |done| is_final(done.keys().copied().collect()),
            Duration::ZERO,
        )
        .await;
        if !is_final(recorded.ids()) {
            return Err(recorded.shortfall("record the new identity"));
        }
        (self.plan.passed)(Milestone::Record);
        let anchor = Anchor::from_pem(successor.certificate.as_bytes())?;
        self.published
            .replace(&[self.plan.anchor.fingerprint()], &anchor)?;
        info!("recorded and published identity {}", anchor.fingerprint());
        (self.plan.passed)(Milestone::Publish);
        Ok(anchor)
    }

    /// Hands the replicas their new anchor, and waits until the service has committed under it.
    async fn open(
        &self,
        anchor: &Anchor,
        successor: &Successor,
        first: ReplicaId,
    ) -> Result<(), Refusal> {
        let (roll, began) = (Call::Roll(anchor.fingerprint()), Instant::now());
        let open_one = async |id: ReplicaId| {
            let step = Step::Open {
                certificate: successor.certificate.clone(),
                first: id == first,
            };
            self.ask::<()>(id, step, RESTORING).await.1?;
            while began.elapsed() < WRITING {
                let answer: Roll = self.call(id, &roll, BRIEF).await.1?;
                if answer.presence.fenced {
                    let message = "another recovery has taken over from this one; let it finish";
                    return Err(Refusal::new("recovery_superseded", message));
                } else if answer.is_cleared() {
                    return Ok(());
                }
                sleep(Duration::from_millis(5) + began.elapsed() / 20).await;
            }
            Err(Refusal::new(
                "no_reply",
                format!("{} did not open", self.known[&id].name),
            ))
        };
        let ids: BTreeSet<_> = successor.replicas.iter().map(id_of).collect();
        let asked = ids.iter().map(|id| async { (*id, open_one(*id).await) });
        // One replica that has applied an entry of the new epoch shows that a majority committed it.
        let opened = gather(asked, |open| !open.is_empty(), 4 * GRACE).await;
        if opened.answers.is_empty() {
            Err(opened.shortfall("open"))
        } else {
            Ok(())
        }
    }

    /// Asks every known replica, and then those that their logs name.
    async fn survey(&mut self, step: impl Fn(Vec<Member>, String) -> Step) -> Gathered<Survey> {
        let mut all = Gathered {
            answers: Surveys::new(),
            refusals: Vec::new(),
        };
        let mut asked = BTreeSet::new();
        loop {
            let fresh: Vec<_> = self
                .known
                .keys()
                .copied()
                .filter(|id| asked.insert(*id))
                .collect();
            if fresh.is_empty() {
                return all;
            }
            let step = step(self.known.values().cloned().collect(), self.anchor());
            let calls = fresh.iter().map(|id| self.ask(*id, step.clone(), BRIEF));
            let ample = |more: &Surveys| {
                census::is_ample(
                    &all.answers
                        .clone()
                        .into_iter()
                        .chain(more.clone())
                        .collect(),
                )
            };
            let more = gather(calls, ample, GRACE).await;
            all.answers.extend(more.answers);
            all.refusals.extend(more.refusals);
            if let (Some((best, _)), None) = (
                disks::best(&census::holdings(&all.answers)),
                &self.plan.import,
            ) {
                self.learn(&all.answers[&best].members);
            }
        }
    }

    fn new_replicas(&self, choice: &Choice) -> Vec<Member> {
        let kept = || {
            choice
                .replicas
                .iter()
                .map(|member| self.known.get(&id_of(member)).unwrap_or(member))
        };
        self.plan
            .replicas
            .clone()
            .unwrap_or_else(|| kept().cloned().collect())
    }

    fn learn<'m>(&mut self, members: impl IntoIterator<Item = &'m Member>) {
        for member in members {
            self.known
                .entry(id_of(member))
                .or_insert_with(|| member.clone());
        }
    }

    fn anchor(&self) -> String {
        self.plan.anchor.pem().into()
    }

    fn look_step(&self) -> Step {
        Step::Look {
            anchor: self.anchor(),
        }
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        step: Step,
        patience: Duration,
    ) -> (ReplicaId, Result<T, Refusal>) {
        let call = Call::Recovery(self.plan.anchor.fingerprint(), Box::new(step));
        self.call(id, &call, patience).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        call: &Call,
        patience: Duration,
    ) -> (ReplicaId, Result<T, Refusal>) {
        (
            id,
            self.links.to(&self.known[&id]).ask(call, patience).await,
        )
    }
}

/// Whether the replicas that `have` done a step are enough for the new epoch to be recovered.
fn is_enough(replicas: &[Member], have: impl Fn(&ReplicaId) -> bool) -> bool {
    disks::is_beyond_majority(&[replicas.iter().map(id_of).collect()], have)
}

fn too_few_running(replicas: &[Member], seen: &Gathered<Survey>) -> Refusal {
    let absent = replicas
        .iter()
        .filter(|member| !seen.answers.contains_key(&id_of(member)));
    let names: Vec<_> = absent.map(|member| member.name.as_str()).collect();
    let message = format!(
        "the new identity needs one more than a majority of its {} replicas running, and {} did not \
         answer; start them, on empty disks if need be, or name other replicas",
        replicas.len(),
        names.join(", ")
    );
    Refusal::new("too_few_replicas", message)
}
