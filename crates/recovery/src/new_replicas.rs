//! The steps that the new epoch's replicas take: restore, install the new identity, and open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{AwaitArchive, AwaitOpen, Install, Mint, Open, Prepared};
use kedge_protocol::{Minted, Prepare, Request};
use kedge_store::ReplicaId;
use kedge_tasks::{Asking, Gathered};
use kedge_trust::{Anchor, Code, Lineage, Signature};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::contacts::{Contacts, Round, STALL_TIMEOUT, WATCH_INTERVAL, are_enough, id_of};
use super::fenced::Fenced;
use super::stopwatch::Stopwatch;

/// Once the service is open, the other replicas that are at work get an eighth of the time so far
/// to open too, within these bounds.
const OPEN_GRACE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

const ARCHIVE_GRACE: Duration = Duration::from_millis(250);

pub struct NewReplicas<'a> {
    contacts: &'a Contacts<'a>,
    /// A guess, until they have restored the directory.
    pub members: Vec<Member>,
    restores: Round<'a, Prepared>,
    installs: Round<'a, Option<Signature>>,
}

impl<'a> NewReplicas<'a> {
    pub fn new(contacts: &'a Contacts<'a>, fenced: &Fenced) -> Self {
        Self {
            contacts,
            members: contacts.new_members(&fenced.choice.replicas),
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

    pub fn disagree(&self) -> bool {
        BTreeSet::from_iter(self.restored().values().map(Prepared::digests)).len() > 1
    }

    /// Lets the slower replicas finish their steps for as long as `work` takes.
    pub async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        self.restores.beside(self.installs.beside(work)).await
    }

    /// Restores the chosen log until enough agree on the state, and returns one of those.
    pub async fn prepare(&mut self, fenced: &Fenced) -> Result<ReplicaId, Refusal> {
        let (contacts, step) = (self.contacts, prepare_step(self.contacts, fenced));
        let listed = |members: &[Member]| -> BTreeSet<_> {
            let ids = members.iter().map(id_of);
            ids.filter(|id| contacts.listed().contains_key(id))
                .collect()
        };
        let named = |got: &Gathered<Prepared>| -> BTreeSet<_> {
            let lists = got
                .answers
                .values()
                .map(|one| contacts.new_members(&one.replicas));
            lists.flat_map(|members| listed(&members)).collect()
        };
        let agreed = |got: &Gathered<Prepared>| {
            let digest = |id: &ReplicaId| got.answers.get(id).map(Prepared::digests);
            let is_agreed = |(this, one): &(&ReplicaId, &Prepared)| {
                let members = contacts.new_members(&one.replicas);
                listed(&members).contains(this)
                    && are_enough(&members, |id| digest(id) == digest(this))
            };
            let live = contacts.live(Duration::MAX);
            let candidates = got.answers.iter().filter(is_agreed).map(|(id, _)| *id);
            candidates.max_by_key(|id| (live.contains(id), *id == fenced.choice.holder))
        };
        let (mut asked, mut fresh) = (BTreeSet::new(), listed(&self.members));
        while !fresh.is_empty() {
            (self.restores).add(fresh.iter().map(|id| contacts.ask(*id, step.clone())));
            asked.extend(fresh);
            let has_news = |got: &_| agreed(got).is_some() || !named(got).is_subset(&asked);
            self.restores.until(has_news).await;
            fresh = &named(&self.restores.got) - &asked;
        }
        let got = &self.restores.got;
        let id = agreed(got).ok_or_else(|| super::refusals::disagreement(contacts, got))?;
        self.members = contacts.new_members(&got.answers[&id].replicas);
        Ok(id)
    }

    /// Has `minter` make the new identity, and enough store it.
    pub async fn install(&mut self, fenced: &Fenced, minter: ReplicaId) -> Result<Minted, Refusal> {
        let (contacts, ballot) = (self.contacts, fenced.ballot);
        let mint = Mint {
            ballot,
            completeness: fenced.choice.completeness,
            replicas: self.members.clone(),
            changes: contacts.plan.import.clone().unwrap_or_default(),
            replace_keys: contacts.plan.import.is_some(),
            lineages: fenced.lineages(),
        };
        let minted = self.restores.beside(contacts.ask(minter, mint)).await.1?;
        tracing::info!("restored the state, and minted a new identity");
        let step = Install {
            ballot,
            minted: minted.clone(),
            minter: contacts.listed()[&minter].clone(),
        };
        self.installs = contacts.round(self.members.iter().map(id_of), step);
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
        let (contacts, members) = (self.contacts, &self.members);
        let all_have = |got: &Gathered<Prepared>| {
            let lacking = &contacts.live(STALL_TIMEOUT) - &contacts.restoring();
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
        let (contacts, installed) = (self.contacts, self.installs.got.ids());
        let first = installed.first().copied();
        let step = |id: ReplicaId| Open {
            certificate: anchor.pem().into(),
            first: Some(id) == first,
            lineage: lineage.cloned(),
        };
        let missed = Mutex::new(BTreeSet::new());
        let open_one = |id: ReplicaId| {
            let (step, missed) = (step(id), &missed);
            async move {
                let opening = async {
                    let handed = contacts.ask(id, step).await.1;
                    handed.inspect_err(|_| _ = missed.lock().insert(id))?;
                    contacts
                        .call(id, &AwaitOpen.under(anchor.fingerprint()))
                        .await
                };
                (id, opening.await)
            }
            .boxed()
        };
        // One that was restarting just then may be needed for the others' roll call.
        let hand_over_again = async {
            loop {
                sleep(STALL_TIMEOUT).await;
                let back = &contacts.live(STALL_TIMEOUT) & &missed.lock();
                for id in back {
                    if contacts.ask(id, step(id)).await.1.is_ok() {
                        missed.lock().remove(&id);
                    }
                }
            }
        };
        let ids = self.members.iter().map(id_of);
        let mut opens = Asking::new(
            ids.filter(|id| contacts.listed().contains_key(id))
                .map(open_one),
        );
        // One replica that has applied an entry of the new epoch shows that a majority committed it.
        // One that a rival has fenced ends the wait too, since the others may then never open.
        let is_outbid = |got: &Gathered<_>| got.refusals.values().any(Refusal::is_superseded);
        tokio::select! {
            biased;
            () = self.beside(opens.until(|got| !got.answers.is_empty() || is_outbid(got))) => {}
            () = hand_over_again => {}
        }
        stopwatch.lap("open");

        let grace = (stopwatch.total() / 8).clamp(OPEN_GRACE.0, OPEN_GRACE.1);
        let live = contacts.live(grace + OPEN_GRACE.1);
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
        let (contacts, call) = (self.contacts, AwaitArchive.under(anchor.fingerprint()));
        let ask = async |id| (id, contacts.call(id, &call).await);
        let mut asked = Asking::new(Vec::from_iter(self.installs.got.ids().into_iter().map(ask)));
        self.beside(asked.linger(ARCHIVE_GRACE, |got| !got.answers.is_empty()))
            .await;
        !asked.got.answers.is_empty()
    }
}

fn prepare_step(contacts: &Contacts<'_>, fenced: &Fenced) -> Prepare {
    let Fenced {
        choice, reports, ..
    } = fenced;
    let others = reports.iter().filter(|(id, _)| **id != choice.holder);
    let mut sources = Vec::from_iter(reports.keys());
    sources.sort_by_key(|id| (**id != choice.holder, !choice.holders.contains(id)));
    Prepare {
        anchor: contacts.anchor(),
        ballot: fenced.ballot,
        holder: contacts.listed()[&choice.holder].clone(),
        log: choice.end,
        shared: (others.filter_map(|(_, report)| report.log_summary.as_ref()?.last)).max(),
        sources: (sources.iter().map(|id| contacts.listed()[id].clone())).collect(),
        choices: contacts.plan.choices.clone(),
    }
}
