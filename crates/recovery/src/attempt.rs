//! One attempt to end one identity and open its successor.

use std::collections::BTreeSet;

use futures::future::try_join;
use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Deliver, NOTED_STEPS, RaiseFence, Verdict};
use kedge_protocol::{DiskReport, Successor};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_tasks::{Asking, Gathered};
use kedge_trust::{Anchor, Lineage};
use tokio::time::{Instant, sleep};
use tracing::info;

use super::choose_log;
use super::contacts::{Contacts, Round, STALL_TIMEOUT, WATCH_INTERVAL, are_enough, id_of};
use super::fenced::Fenced;
use super::look::{self, LONGEST_GRACE, Seen};
use super::new_replicas::NewReplicas;
use super::outcome::Outcome;
use super::reports::{Reports, ample};
use super::stopwatch::Stopwatch;
use super::{AnchorFile, Milestone, refusals, signatures};

/// Each new attempt doubles the stall timeout, so that a slow network cannot keep it from ending.
const MOST_STALLS: u32 = 4;

pub enum Conclusion {
    Opened(Box<Outcome>),
    /// An earlier attempt's successor is now published, and must be recovered in turn.
    Adopted(Anchor),
    /// A replica fell silent, and a new attempt can do without it.
    Stalled,
    /// The replicas' states differ, and some may have come from memory that has gone wrong.
    Disagreed,
}

/// A successor that is final and published.
struct Concluded {
    anchor: Anchor,
    /// With its succession, if enough replicas signed that.
    lineage: Option<Lineage>,
    /// Why one did not.
    doubt: Option<String>,
}

enum Setback {
    Refused(Refusal),
    Stalled,
}

impl From<Refusal> for Setback {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

pub struct Attempt<'a> {
    contacts: &'a Contacts<'a>,
    /// The certificate with which the command began.
    held: &'a Anchor,
    published: &'a dyn AnchorFile,
    stopwatch: &'a mut Stopwatch,
    /// How many attempts before this one have stalled.
    stalls: u32,
}

impl<'a> Attempt<'a> {
    pub fn new(
        contacts: &'a Contacts<'a>,
        held: &'a Anchor,
        published: &'a dyn AnchorFile,
        stopwatch: &'a mut Stopwatch,
        stalls: u32,
    ) -> Self {
        Self {
            contacts,
            held,
            published,
            stopwatch,
            stalls,
        }
    }

    pub async fn run(mut self) -> Result<Conclusion, Refusal> {
        match self.take_steps().await {
            Ok(conclusion) => Ok(conclusion),
            Err(Setback::Refused(refusal)) => Err(refusal),
            Err(Setback::Stalled) => {
                self.stopwatch.lap("stalled");
                Ok(Conclusion::Stalled)
            }
        }
    }

    async fn take_steps(&mut self) -> Result<Conclusion, Setback> {
        let contacts = self.contacts;
        let seen = look::look(contacts, false).await?;
        seen.check_approved(contacts.plan)?;
        self.published.check_replaceable()?;
        self.stopwatch.lap("look");

        let (early, mut fences) = fence(contacts, &seen, self.stalls > 0).await?;
        self.pass(Milestone::Fence, "fence");
        if let Some(successor) = early.choice.adopts.clone() {
            info!("finishing an earlier recovery, which stopped after recording its identity");
            let members = &successor.replicas;
            fences.beside(self.confirm(&early, members)).await?;
            let concluded = fences.beside(self.conclude(&early, &successor)).await?;
            return Ok(Conclusion::Adopted(concluded.anchor));
        }

        let mut new = NewReplicas::new(contacts, &early);
        let guess = new.members.clone();
        let lacks_log = |live: &BTreeSet<_>| {
            let restoring = contacts.restoring();
            !live.contains(&early.choice.holder) && !are_enough(&guess, |id| restoring.contains(id))
        };
        let restoring = self.unless_stalled(&early, &guess, lacks_log, new.prepare(&early));
        let restored = (fences.beside(try_join(restoring, self.confirm(&early, &guess)))).await;
        // The chosen log may be a false one, which only a second, slower fence will not count.
        if restored.is_err() && self.stalls == 0 && new.lacked_a_true_log() {
            return Err(Setback::Stalled);
        }
        if restored.is_err() && new.disagree() && !contacts.plan.choices.from_files {
            self.stopwatch.lap("stalled");
            return Ok(Conclusion::Disagreed);
        }
        let (minter, ()) = restored?;
        self.pass(Milestone::Choose, "restore");

        refusals::check_late(contacts, &fences.got, &early.choice)?;
        let (fenced, members) = (early.widened(&fences.got), new.members.clone());
        let needed = [minter, fenced.choice.holder];
        let lacks_minter = |live: &BTreeSet<_>| needed.iter().any(|id| !live.contains(id));
        let installing = new.install(&fenced, minter);
        let installing = self.unless_stalled(&fenced, &members, lacks_minter, installing);
        let (minted, ()) =
            (fences.beside(try_join(installing, self.confirm(&fenced, &members)))).await?;
        self.pass(Milestone::Mint, "mint");

        let successor = Successor {
            certificate: minted.certificate.clone(),
            replicas: members,
            lineage: Some(minted.lineage.last(NOTED_STEPS)),
            grounds: signatures::grounds(&fenced, &minted, new.attested()),
        };
        let concluding = new.beside(self.conclude(&fenced, &successor));
        let Concluded {
            anchor,
            lineage,
            doubt,
        } = fences.beside(concluding).await?;
        // Callers know only the old addresses, so the replicas that stay behind point the way.
        let behind = &fences.got.ids() - &successor.replicas.iter().map(id_of).collect();
        let whole = lineage.as_ref().map(|signed| {
            let mut whole = minted.lineage.clone();
            whole.successions.extend(signed.successions.last().cloned());
            whole
        });
        let mut told = deliver(contacts, behind, whole.as_ref());
        let opening = new.open(&anchor, lineage.as_ref(), self.stopwatch);
        told.beside(fences.beside(opening)).await?;
        let stopped = fences.got.ids();
        let mut outcome = Outcome::new(contacts, &fenced.choice, &minted, &new, minter, &stopped);
        let lineage = whole.as_ref().unwrap_or(&minted.lineage);
        outcome.note_following(signatures::warning(self.held, lineage, doubt.as_ref()));
        let is_archived = outcome.completeness.is_drill() || new.is_archived(&anchor).await;
        Ok(Conclusion::Opened(Box::new(
            outcome.opened(is_archived, self.stopwatch),
        )))
    }

    fn pass(&mut self, milestone: Milestone, step: &'static str) {
        self.stopwatch.lap(step);
        (self.contacts.plan.passed)(milestone);
    }

    async fn confirm(&self, fenced: &Fenced, members: &[Member]) -> Result<(), Setback> {
        let lacks_disks = |live: &BTreeSet<_>| !fenced.is_final(live);
        let confirming = fenced.confirm(self.contacts);
        (self.unless_stalled(fenced, members, lacks_disks, confirming)).await
    }

    /// Records the successor until it is final, has its replicas store the succession, and only then
    /// publishes it.
    async fn conclude(
        &mut self,
        fenced: &Fenced,
        successor: &Successor,
    ) -> Result<Concluded, Setback> {
        let (contacts, members) = (self.contacts, &successor.replicas);
        let mut verdicts = Default::default();
        // A drill succeeds nothing, so a real recovery that meets its machines must find no record.
        if !contacts.plan.drill {
            let lacks_disks = |live: &BTreeSet<_>| !fenced.is_final(live);
            let recording = fenced.record(contacts, successor);
            verdicts = (self.unless_stalled(fenced, members, lacks_disks, recording)).await?;
        }
        self.pass(Milestone::Record, "record");
        let lineage = signatures::signed(fenced, successor, &verdicts);
        let mut delivered = deliver(contacts, members.iter().map(id_of), lineage.as_ref());
        let voters = Quorum::new([members.iter().map(id_of).collect()]);
        let is_kept = |got: &Gathered<()>| voters.may_commit(|id| got.answers.contains_key(id));
        delivered.until(is_kept).await;
        let anchor = Anchor::from_pem(successor.certificate.as_bytes()).map_err(Refusal::from)?;
        (self.published).replace(&[contacts.plan.anchor.fingerprint()], &anchor)?;
        info!("recorded and published identity {}", anchor.fingerprint());
        self.pass(Milestone::Publish, "publish");
        let doubt = |(id, verdict): (_, &Verdict)| {
            Some(format!(
                "{} says: {}",
                contacts.name(id),
                verdict.as_ref().err()?
            ))
        };
        Ok(Concluded {
            doubt: (verdicts.iter().find_map(doubt)).filter(|_| successor.grounds.is_some()),
            anchor,
            lineage,
        })
    }

    /// Does `work`, unless it `is_stuck` with the replicas that are live while a new attempt with
    /// those would not be.
    async fn unless_stalled<T>(
        &self,
        fenced: &Fenced,
        members: &[Member],
        is_stuck: impl Fn(&BTreeSet<ReplicaId>) -> bool,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Setback> {
        let (stall_timeout, began) = (STALL_TIMEOUT * (1 << self.stalls), Instant::now());
        let has_stalled = || {
            let live = self.contacts.live(stall_timeout);
            self.stalls < MOST_STALLS
                && is_stuck(&live)
                && fenced.could_do_with(&live)
                && are_enough(members, |id| live.contains(id))
        };
        let stall = async {
            while began.elapsed() < stall_timeout || !has_stalled() {
                sleep(WATCH_INTERVAL / 4).await;
            }
        };
        tokio::select! {
            biased;
            result = work => result.map_err(|why| if has_stalled() { Setback::Stalled } else { why.into() }),
            () = stall => Err(Setback::Stalled),
        }
    }
}

fn deliver<'a>(
    contacts: &'a Contacts<'a>,
    to: impl IntoIterator<Item = ReplicaId>,
    lineage: Option<&Lineage>,
) -> Round<'a, ()> {
    let round = |lineage: &Lineage| contacts.round(to, Deliver(lineage.clone()));
    lineage.map_or_else(|| Asking::new([]), round)
}

/// Fences every listed replica, and chooses as soon as enough have answered. Also gives the round,
/// in which the others may yet answer.
async fn fence<'a>(
    contacts: &'a Contacts<'a>,
    seen: &Seen,
    verify: bool,
) -> Result<(Fenced, Round<'a, DiskReport>), Refusal> {
    let ballot = seen.ballot(contacts.plan.attempt);
    let step = RaiseFence {
        anchor: contacts.anchor(),
        ballot,
        everyone: contacts.listed().values().cloned().collect(),
        verify,
        approval: contacts.plan.approval.clone(),
    };
    let mut fences = contacts.round(contacts.listed().keys().copied(), step);
    // A replica that was silent a moment ago is not waited for a second time.
    let is_complete = |got: &Reports| seen.reports.answers.keys().all(|id| got.has(id));
    let is_ample = |got: &Reports| ample(&got.answers).is_some();
    let has_lost_none = |got: &Reports| got.answers.len() >= seen.reports.answers.len();
    (fences.until(|got| is_ample(got) || (is_complete(got) && has_lost_none(got)))).await;
    fences.linger(LONGEST_GRACE, is_complete).await;

    let reports = fences.got.clone();
    let choice = fences
        .beside(choose_log::choose(contacts, &reports))
        .await?;
    info!(
        "fenced {} replicas; {} has the best log, up to seqno {}",
        reports.answers.len(),
        contacts.name(&choice.holder),
        choice.log.seqno
    );
    let fenced = Fenced {
        ballot,
        reports: reports.answers,
        choice,
    };
    Ok((fenced, fences))
}
