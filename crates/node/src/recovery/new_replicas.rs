//! The steps that the new epoch's replicas take: restore, install the new identity, and open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use kedge_books::Member;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code, Lineage, Signature};

use super::fenced::Fenced;
use super::gather::{Asking, Gathered};
use super::outcome::Stopwatch;
use super::roster::{Roster, Round, STALL_TIMEOUT, WATCH_INTERVAL, id_of};
use crate::Refusal;
use crate::protocol::steps::{AwaitArchive, AwaitOpen, Install, Mint, Open, Prepared};
use crate::protocol::{Minted, Prepare, Request};
use crate::rules::admission;
use crate::rules::quorum::Quorum;

/// Once the service is open, the other replicas that are at work get an eighth of the time so far
/// to open too, within these bounds.
const OPEN_GRACE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

const ARCHIVE_GRACE: Duration = Duration::from_millis(250);

/// The new identity's replicas, if the directory lists `recovered`.
pub fn members(roster: &Roster<'_>, recovered: &[Member]) -> Vec<Member> {
    let members = admission::replicas_after(roster.plan.replicas.as_deref(), recovered);
    members.iter().map(|one| roster.corrected(one)).collect()
}

/// Whether those that `have` done a step are enough for the new epoch to be recovered in turn.
pub fn are_enough(members: &[Member], have: impl Fn(&ReplicaId) -> bool) -> bool {
    Quorum::new([members.iter().map(id_of).collect()]).outlasts_a_rollback(have)
}

pub struct NewReplicas<'a> {
    roster: &'a Roster<'a>,
    /// A guess, until they have restored the directory.
    pub members: Vec<Member>,
    restores: Round<'a, Prepared>,
    installs: Round<'a, Option<Signature>>,
}

impl<'a> NewReplicas<'a> {
    pub fn new(roster: &'a Roster<'a>, fenced: &Fenced) -> Self {
        Self {
            roster,
            members: members(roster, &fenced.choice.replicas),
            restores: Asking::new([]),
            installs: Asking::new([]),
        }
    }

    /// What each replica that has finished its restore says of it.
    pub fn restored(&self) -> &BTreeMap<ReplicaId, Prepared> {
        &self.restores.got.answers
    }

    /// Whether some replica could get no true copy of the chosen log.
    pub fn lacked_a_true_log(&self) -> bool {
        (self.restores.got.refusals.values()).any(|why| why.is(Code::Interrupted))
    }

    /// The word of each replica that has stored the new identity.
    pub fn attested(&self) -> Vec<Signature> {
        self.installs
            .got
            .answers
            .values()
            .flatten()
            .cloned()
            .collect()
    }

    /// Lets the slower replicas finish their steps for as long as `work` takes.
    pub async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        self.restores.beside(self.installs.beside(work)).await
    }

    /// Restores the chosen log until enough agree on the state, and returns one of those.
    pub async fn prepare(&mut self, fenced: &Fenced) -> Result<ReplicaId, Refusal> {
        let (roster, step) = (self.roster, prepare_step(self.roster, fenced));
        let listed = |members: &[Member]| -> BTreeSet<_> {
            let ids = members.iter().map(id_of);
            ids.filter(|id| roster.listed().contains_key(id)).collect()
        };
        let named = |got: &Gathered<Prepared>| -> BTreeSet<_> {
            let lists = got
                .answers
                .values()
                .map(|one| members(roster, &one.replicas));
            lists.flat_map(|members| listed(&members)).collect()
        };
        let agreed = |got: &Gathered<Prepared>| {
            let digest = |id: &ReplicaId| got.answers.get(id).map(Prepared::digests);
            let is_agreed = |(this, one): &(&ReplicaId, &Prepared)| {
                let members = members(roster, &one.replicas);
                listed(&members).contains(this)
                    && are_enough(&members, |id| digest(id) == digest(this))
            };
            let live = roster.live(Duration::MAX);
            let candidates = got.answers.iter().filter(is_agreed).map(|(id, _)| *id);
            candidates.max_by_key(|id| (live.contains(id), *id == fenced.choice.holder))
        };
        let (mut asked, mut fresh) = (BTreeSet::new(), listed(&self.members));
        while !fresh.is_empty() {
            (self.restores).add(fresh.iter().map(|id| roster.ask(*id, step.clone())));
            asked.extend(fresh);
            let has_news = |got: &_| agreed(got).is_some() || !named(got).is_subset(&asked);
            self.restores.until(has_news).await;
            fresh = &named(&self.restores.got) - &asked;
        }
        let got = &self.restores.got;
        let id = agreed(got).ok_or_else(|| super::refusals::disagreement(roster, got))?;
        self.members = members(roster, &got.answers[&id].replicas);
        Ok(id)
    }

    /// Has `minter` make the new identity, and enough store it.
    pub async fn install(&mut self, fenced: &Fenced, minter: ReplicaId) -> Result<Minted, Refusal> {
        let (roster, ballot) = (self.roster, fenced.ballot);
        let mint = Mint {
            ballot,
            completeness: fenced.choice.completeness,
            replicas: self.members.clone(),
            changes: roster.plan.import.clone().unwrap_or_default(),
            replace_keys: roster.plan.import.is_some(),
            lineages: fenced.lineages(),
        };
        let minted = self.restores.beside(roster.ask(minter, mint)).await.1?;
        tracing::info!("restored the state, and minted a new identity");
        let step = Install {
            ballot,
            minted: minted.clone(),
            minter: roster.listed()[&minter].clone(),
        };
        self.installs = roster.round(self.members.iter().map(id_of), step);
        let members = &self.members;
        let enough = |got: &Gathered<_>| are_enough(members, |id| got.answers.contains_key(id));
        self.restores.beside(self.installs.until(enough)).await;
        if !enough(&self.installs.got) {
            return Err(self.installs.got.shortfall("store the new identity"));
        }
        self.until_all_have_the_log().await;
        Ok(minted)
    }

    /// A slower replica may have to stand in at the opening for one that fails. It can finish by
    /// itself once it has the log, which until then it may be reading from that very replica.
    async fn until_all_have_the_log(&mut self) {
        let (roster, members) = (self.roster, &self.members);
        let all_have = |got: &Gathered<Prepared>| {
            let lacking = &roster.live(STALL_TIMEOUT) - &roster.restoring();
            (members.iter().map(id_of)).all(|id| got.has(&id) || !lacking.contains(&id))
        };
        while !all_have(&self.restores.got) {
            let waiting = self.restores.linger(WATCH_INTERVAL / 4, all_have);
            self.installs.beside(waiting).await;
        }
    }

    /// Hands them their new anchor, and waits until the service has committed under it.
    pub async fn open(
        &mut self,
        anchor: &Anchor,
        lineage: Option<&Lineage>,
        stopwatch: &mut Stopwatch,
    ) -> Result<(), Refusal> {
        let (roster, installed) = (self.roster, self.installs.got.ids());
        let first = installed.first().copied();
        let open_one = |id: ReplicaId| {
            let step = Open {
                certificate: anchor.pem().into(),
                first: Some(id) == first,
                lineage: lineage.cloned(),
            };
            async move {
                let opening = async {
                    roster.ask(id, step).await.1?;
                    roster
                        .call(id, &AwaitOpen.under(anchor.fingerprint()))
                        .await
                };
                (id, opening.await)
            }
            .boxed()
        };
        let ids = self.members.iter().map(id_of);
        let mut opens = Asking::new(
            ids.filter(|id| roster.listed().contains_key(id))
                .map(open_one),
        );
        // One replica that has applied an entry of the new epoch shows that a majority committed it.
        // One that a rival has fenced ends the wait too, since the others may then never open.
        let is_outbid = |got: &Gathered<_>| got.refusals.values().any(Refusal::is_superseded);
        (self.beside(opens.until(|got| !got.answers.is_empty() || is_outbid(got)))).await;
        stopwatch.lap("open");

        let grace = (stopwatch.total() / 8).clamp(OPEN_GRACE.0, OPEN_GRACE.1);
        let live = roster.live(grace + OPEN_GRACE.1);
        let members = Vec::from_iter(self.members.iter().map(id_of));
        let all_in = |got: &Gathered<_>| members.iter().all(|id| got.has(id) || !live.contains(id));
        self.beside(opens.linger(grace, all_in)).await;
        match opens.got.answers.values().next() {
            Some(()) => Ok(()),
            None if is_outbid(&opens.got) => Err(Refusal::superseded()),
            None => Err(opens.got.shortfall("open")),
        }
    }

    /// Whether the archive holds the opening, or does within a moment. The wait is short, since an
    /// archive that hangs must not hold up whoever waits for the command.
    pub async fn is_archived(&mut self, anchor: &Anchor) -> bool {
        if !self.restored().values().any(|one| one.has_archive) {
            return true;
        }
        let (roster, call) = (self.roster, AwaitArchive.under(anchor.fingerprint()));
        let ask = async |id| (id, roster.call(id, &call).await);
        let mut asked = Asking::new(Vec::from_iter(self.installs.got.ids().into_iter().map(ask)));
        self.beside(asked.linger(ARCHIVE_GRACE, |got| !got.answers.is_empty()))
            .await;
        !asked.got.answers.is_empty()
    }
}

fn prepare_step(roster: &Roster<'_>, fenced: &Fenced) -> Prepare {
    let Fenced {
        choice, reports, ..
    } = fenced;
    let others = reports.iter().filter(|(id, _)| **id != choice.holder);
    let mut sources = Vec::from_iter(reports.keys());
    sources.sort_by_key(|id| (**id != choice.holder, !choice.holders.contains(id)));
    Prepare {
        anchor: roster.anchor(),
        ballot: fenced.ballot,
        holder: roster.listed()[&choice.holder].clone(),
        log: choice.end,
        shared: (others.filter_map(|(_, report)| report.log_summary.as_ref()?.last)).max(),
        sources: (sources.iter().map(|id| roster.listed()[id].clone())).collect(),
        choices: roster.plan.choices.clone(),
    }
}
