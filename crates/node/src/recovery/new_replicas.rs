//! The steps that the new epoch's replicas take: restore, install the new identity, and open.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::Member;
use kedge_restore::Report;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code, Completeness};
use tokio::time::{Instant, sleep};

use super::choose_log::{Choice, Surveys};
use super::gather::gather;
use super::roster::{Roster, id_of};
use crate::Refusal;
use crate::protocol::steps::{Install, Look, Mint, Open};
use crate::protocol::{CallRoll, Prepare, Request};
use crate::rules::fence::Ballot;
use crate::rules::quorum::Quorum;

/// How long a replica that has its new anchor may take to open.
const OPENING: Duration = Duration::from_secs(60);
/// Once the service is open, how long the command waits for the other replicas to be open too.
const GRACE: Duration = Duration::from_secs(1);

pub struct NewReplicas<'a> {
    roster: &'a Roster<'a>,
    pub members: Vec<Member>,
}

impl<'a> NewReplicas<'a> {
    /// Those that the operator named, or else the voters of the chosen log.
    pub fn new(roster: &'a Roster<'a>, choice: &Choice) -> Self {
        let kept = choice
            .replicas
            .iter()
            .map(|member| roster.member(id_of(member)).clone());
        let members = roster
            .plan
            .replicas
            .clone()
            .unwrap_or_else(|| kept.collect());
        Self { roster, members }
    }

    fn ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.members.iter().map(id_of)
    }

    /// Whether those that `have` done a step are enough for the new epoch to be recovered in turn.
    fn are_enough(&self, have: impl Fn(&ReplicaId) -> bool) -> bool {
        Quorum::new([self.ids().collect()]).outlasts_a_rollback(have)
    }

    /// Refuses unless enough are running. Those that were too slow to be `seen` are asked again.
    pub async fn check_running(&self, seen: &Surveys) -> Result<(), Refusal> {
        let enough =
            |late: &Surveys| self.are_enough(|id| seen.contains_key(id) || late.contains_key(id));
        if enough(&Surveys::new()) {
            return Ok(());
        }
        let look = Look {
            anchor: self.roster.anchor(),
        };
        let absent = self.ids().filter(|id| !seen.contains_key(id));
        let late = gather(
            absent.map(|id| self.roster.ask(id, look.clone())),
            enough,
            Duration::ZERO,
        )
        .await;
        if enough(&late.answers) {
            return Ok(());
        }
        let reasons: Vec<_> = late
            .refusals
            .iter()
            .map(|refusal| refusal.message.as_str())
            .collect();
        let message = format!(
            "the new identity needs one more than a majority of its {} replicas running ({}); start \
             them, on empty disks if need be, or name other replicas",
            self.members.len(),
            reasons.join("; ")
        );
        Err(Refusal::new(Code::TooFewReplicas, message))
    }

    /// Restores the chosen log until enough agree on the state. Returns one of them, with its report.
    pub async fn prepare(
        &self,
        ballot: Ballot,
        fenced: &Surveys,
        choice: &Choice,
    ) -> Result<(ReplicaId, Report), Refusal> {
        let others = fenced.iter().filter(|(id, _)| **id != choice.holder);
        let step = Prepare {
            anchor: self.roster.anchor(),
            ballot,
            holder: self.roster.member(choice.holder).clone(),
            last: choice.log.last,
            shared: others
                .filter_map(|(_, survey)| survey.log_summary.as_ref()?.last)
                .max(),
            sources: fenced
                .keys()
                .map(|id| self.roster.member(*id).clone())
                .collect(),
            choices: self.roster.plan.choices.clone(),
        };
        let agreed = |reports: &BTreeMap<ReplicaId, Report>| {
            let digest = |id: &ReplicaId| reports.get(id).map(|report| report.state_digest);
            let mut holder_first = [choice.holder]
                .into_iter()
                .chain(self.ids())
                .filter(|id| reports.contains_key(id));
            holder_first.find(|this| self.are_enough(|id| digest(id) == digest(this)))
        };
        let asked = self.ids().map(|id| self.roster.ask_long(id, step.clone()));
        let prepared = gather(asked, |reports| agreed(reports).is_some(), Duration::ZERO).await;
        let id = agreed(&prepared.answers)
            .ok_or_else(|| prepared.shortfall("restore the same state"))?;
        Ok((id, prepared.answers[&id].clone()))
    }

    /// Has `minter` make the new identity, and enough store it. Returns one of those, and the certificate.
    pub async fn install(
        &self,
        ballot: Ballot,
        completeness: Completeness,
        minter: ReplicaId,
    ) -> Result<(ReplicaId, String), Refusal> {
        let import = &self.roster.plan.import;
        let mint = Mint {
            ballot,
            completeness,
            replicas: self.members.clone(),
            changes: import.clone().unwrap_or_default(),
            replace_keys: import.is_some(),
        };
        let minted = self.roster.ask(minter, mint).await.1?;
        tracing::info!("restored the state, and minted a new identity");
        let certificate = minted.certificate.clone();
        let step = Install {
            ballot,
            minted,
            minter: self.roster.member(minter).clone(),
        };
        let asked = self.ids().map(|id| self.roster.ask_long(id, step.clone()));
        let enough = |done: &BTreeMap<ReplicaId, ()>| self.are_enough(|id| done.contains_key(id));
        let installed = gather(asked, enough, Duration::ZERO).await;
        match installed.answers.keys().next() {
            Some(first) if enough(&installed.answers) => Ok((*first, certificate)),
            _ => Err(installed.shortfall("store the new identity")),
        }
    }

    /// Hands them their new anchor, and waits until the service has committed under it.
    pub async fn open(&self, anchor: &Anchor, first: ReplicaId) -> Result<(), Refusal> {
        let asked = self
            .ids()
            .map(async |id| (id, self.open_one(anchor, id, id == first).await));
        // One replica that has applied an entry of the new epoch shows that a majority committed it.
        // One that a rival has fenced ends the wait too, since the others may then never open.
        let opened = gather(asked, |ended| !ended.is_empty(), GRACE).await;
        match opened.answers.values().max() {
            Some(OpenOutcome::Done) => Ok(()),
            Some(OpenOutcome::Fenced) => Err(Refusal::superseded()),
            None => Err(opened.shortfall("open")),
        }
    }

    async fn open_one(
        &self,
        anchor: &Anchor,
        id: ReplicaId,
        first: bool,
    ) -> Result<OpenOutcome, Refusal> {
        let step = Open {
            certificate: anchor.pem().into(),
            first,
        };
        self.roster.ask_long(id, step).await.1?;
        let (roll, began) = (CallRoll.under(anchor.fingerprint()), Instant::now());
        while began.elapsed() < OPENING {
            match self.roster.call(id, &roll).await.1 {
                Ok(answer) if answer.presence.fenced => return Ok(OpenOutcome::Fenced),
                Ok(answer) if answer.is_cleared() => return Ok(OpenOutcome::Done),
                Err(refusal) if !refusal.is(Code::CatchingUp) => return Err(refusal),
                _ => sleep(Duration::from_millis(5) + began.elapsed() / 20).await,
            }
        }
        Err(Refusal::new(
            Code::NoReply,
            format!("{} did not open", self.roster.member(id).name),
        ))
    }
}

/// How one replica's wait to open has ended, the better last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum OpenOutcome {
    Fenced,
    Done,
}
