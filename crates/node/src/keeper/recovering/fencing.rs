//! Who may fence a keeper, and take the steps behind that fence: operators by their approvals, and a
//! listed replica or spare by the keepers' reports of silence.
//!
//! Invariant: a fence is stored with the authority that this keeper has checked for it.

use std::time::Duration;

use kedge_books::Proposal;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Authority, KeeperFence, KeeperReport};
use kedge_rules::keepers::unattended::{Fenced, Reported, authorise, may_outbid};
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint, Signed, Silence};
use tokio::time::Instant;

use super::judging::{MOST_WORDS, check_operator};
use super::{Runner, refusal_of};
use crate::keeper::{Held, Keeper};

impl Keeper {
    pub(super) async fn be_fenced(
        &self,
        runner: Runner,
        identity: Fingerprint,
        step: KeeperFence,
    ) -> Result<KeeperReport, Refusal> {
        let (held, ballot) = (self.until_held(&identity).await?, step.ballot);
        let authority = match runner {
            Runner::Operator(key) => {
                let approval = step.approval;
                self.check_may_fence(&held, key, approval.as_ref()).await?;
                Authority::Operator {
                    key,
                    approval: approval.map(Box::new),
                }
            }
            Runner::Node(key) => {
                let reports = self.check_silences(&held, step.silences)?;
                Authority::Silence { key, reports }
            }
        };
        let last_call = self.recovering.last_call.clone();
        let raising = self.change_note(move |note, _| {
            let standing = &mut note.standing;
            let rival = last_call
                .lock()
                .filter(|(key, _)| Runner::Node(*key) != runner);
            let is_at_work = standing.fenced() == Fenced::Automatically
                && (standing.ending.iter()).any(|it| {
                    !may_outbid(it.fence.ballot, ballot, rival.map(|(_, at)| at.elapsed()))
                });
            if standing.identity != identity || runner.is_automatic() && is_at_work {
                return Err(Refusal::superseded());
            }
            standing.fence(ballot, authority).map_err(refusal_of)?;
            let holder = (standing.ending.as_ref()).and_then(|it| it.authority.runner());
            *last_call.lock() = holder.map(|key| (key, Instant::now()));
            Ok(())
        });
        raising.await??;
        self.welcome(runner, step.readers);
        let mut report = self.report(&held, &step.points).await?;
        if (report.word.statement.fence.iter()).any(|fence| fence.ballot != ballot) {
            return Err(Refusal::superseded());
        }
        report.word = Signed::by(&self.host.setup.own_key, report.word.statement);
        Ok(report)
    }

    pub(super) async fn check_may_fence(
        &self,
        held: &Held,
        operator: Fingerprint,
        approval: Option<&Proposal>,
    ) -> Result<(), Refusal> {
        let end = held.executed_end().await;
        let directory = held.log.reach.borrow().directory_at(end.seqno).clone();
        check_operator(&directory, operator)?;
        (self.approved_plan((held, &directory), (end, false), approval)).map(drop)
    }

    /// Those of `reports` that keepers of this identity have signed, if they allow a fence.
    fn check_silences(
        &self,
        held: &Held,
        reports: Vec<Signed<Silence>>,
    ) -> Result<Vec<Signed<Silence>>, Refusal> {
        let lists = held.lists();
        let checked = reports
            .into_iter()
            .take(MOST_WORDS)
            .filter_map(|mut report| {
                report.signatures.truncate(1);
                let said = &report.statement;
                let reported = Reported {
                    keeper: ReplicaId::of(&report.signatures.first()?.signer(said)?),
                    is_fresh: self.signs().is_fresh(&said.challenges),
                    is_fenced: said.is_fenced,
                };
                (said.identity == held.log.ledger.identity && lists.contains(&reported.keeper))
                    .then_some((reported, report))
            });
        let (reported, reports): (Vec<_>, _) = checked.unzip();
        authorise(&lists, reported, self.stance().note.standing.fenced())
            .map(|()| reports)
            .map_err(|why| Refusal::new(Code::Interrupted, why.to_string()))
    }

    /// Notes that the node with this key is at work, if the fence is its own.
    pub(super) fn note_step_of(&self, key: Fingerprint) {
        if self.runner() == Some(key) {
            *self.recovering.last_call.lock() = Some((key, Instant::now()));
        }
    }

    /// How long ago the node that holds the fence last called, if it has since this keeper started.
    pub(in crate::keeper) fn runner_idle_for(&self) -> Option<Duration> {
        let (key, at) = (*self.recovering.last_call.lock())?;
        (self.runner() == Some(key)).then(|| at.elapsed())
    }

    /// The replica or spare that holds the fence.
    pub(super) fn runner(&self) -> Option<Fingerprint> {
        (self.stance().note.standing.ending.as_ref()?.authority).runner()
    }

    /// Lets these machines read the ledger, if an operator has named them. Listed nodes may anyway.
    fn welcome(&self, runner: Runner, readers: Vec<Fingerprint>) {
        if !runner.is_automatic() {
            self.recovering.guests.lock().extend(readers);
        }
    }
}
