//! Following a recovery that this replica or spare missed, by replacing its own anchor file.
//!
//! Invariants:
//! - Once it has verified a successor, or a listed node has told of one, it never serves the parent
//!   again, whether or not it follows.
//!   Three replicas sleep through a recovery, wake, hear of it, and find themselves left behind. A
//!   fourth comes back from an old image, and the four acknowledge payments that the service lacks.
//! - One that was left behind keeps its anchor, under which it serves its files and says where the
//!   service went.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Change, Member};
use kedge_local::lost::{self, Answers};
use kedge_node_follow::{
    AFTER_SLEEP, Proof, Search, Successor, members, read_parent, testimony, write_parent,
};
use kedge_protocol::Refusal;
use kedge_rules::discard;
use kedge_rules::safeguards::Safeguard;
use kedge_store::{Entry, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, BlockHeader, Checkpoint, Fingerprint, Followed, Lineage, Link, Pins};
use tokio::time::{sleep, timeout};

use super::{planned_stop, whereabouts};
use crate::replica::Replica;
use crate::replica::operators::changes_in;

/// The first look comes this long after a recovery's last step here, so as not to race its next.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While the service commits, only one look in this many is made. Operators may have taken these
/// replicas for dead when they were only cut off.
const WHILE_COMMITTING: u64 = 5;
/// How long the archive is waited for, unless the caller allows more.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Mirrors asked at a time. They tell each other.
const MIRRORS_ASKED: usize = 8;
/// The checkpoints of its own log that a replica asks a successor about: one for each segment that
/// is lost, and a few more.
const MOST_COMPARED: usize = 500;
/// A comparison that is cut short is noted only once in this many looks, since a whole one says more.
const COMPARISONS_TRIED: u64 = 10;

impl Replica {
    /// Looks for a successor of `anchor`, for as long as that is the anchor.
    pub(crate) async fn follow(self: &Arc<Self>, anchor: &Anchor) -> Infallible {
        let (search, mut applied) = (self.search_for_successor(anchor), None);
        let (mut has_compared, mut has_noted) = (false, false);
        self.lasting.lock().has_compared = false;
        for turn in 1.. {
            sleep(LOOK_EVERY).await;
            let mut commits = false;
            if let Ok(running) = self.open() {
                let now = running.engine.core.applied.borrow().entry;
                commits = std::mem::replace(&mut applied, now) != now
                    || running.engine.catch_up().await.is_ok();
            }
            if self.is_held() || commits && turn % WHILE_COMMITTING != 0 {
                continue;
            }
            let pins = self.pins(anchor).await;
            let mut nodes = self.outsiders(turn as usize);
            let mut found = None;
            if !commits {
                nodes.extend(self.addresses());
                // A canvass gives up on a node that is far away or busy.
                found = search.look(&nodes, (&nodes, AFTER_SLEEP), &pins).await;
            }
            if found.is_none() {
                found = search.canvass(&nodes, &pins).await;
            }
            if let Some(keepers) = search.keepers() {
                *self.unattended.shown.lock() = Some(keepers);
            }
            // Only a replica that commits is sure to know who is listed.
            if found.is_none() && commits {
                self.heed_witnesses(anchor).await;
            }
            let (mut trouble, mut went_on) = (None, None);
            if let Some(found) = found {
                trouble = self.adopt(anchor, &search, &found).await.err();
                if !has_compared && (trouble.is_some() || search.has_halted()) {
                    let is_left_out = trouble.is_some();
                    let (links, followed) = (found.lineage.links, Some(found.followed));
                    went_on = Some((anchor.fingerprint(), links, followed, is_left_out));
                }
            }
            // It was given the new certificate by hand, and may have no place under it.
            let earlier = (self.host.durable_state.get().opened)
                .filter(|opened| *opened != anchor.fingerprint() && self.running().is_none());
            if earlier.is_some() && !has_compared {
                self.await_comparison(anchor.fingerprint()).await;
            }
            if let Some(earlier) = earlier.filter(|_| !has_compared && went_on.is_none())
                && self.host.service_key(&anchor.fingerprint()).is_none()
                && let Some((links, followed)) = search
                    .links_since(&self.with_noted_mirrors(nodes).await, earlier)
                    .await
            {
                went_on = Some((earlier, links, followed, true));
            }
            if let Some((earlier, links, followed, is_left_out)) = went_on {
                // The replicas may not answer one that is left out.
                let is_due = turn % COMPARISONS_TRIED == 0 || is_left_out && !has_noted;
                if is_due || !is_left_out {
                    let mut held = Answers::new();
                    if let Some(followed) = &followed {
                        (held, has_compared) = self
                            .compare_with(&search, (earlier, &links, followed))
                            .await;
                    }
                    if is_due || has_compared {
                        has_noted = true;
                        self.set_aside_beyond(links, held).await;
                        self.lasting.lock().has_compared = has_compared;
                    }
                }
            }
            (search.alarm().into_iter()).for_each(|alarm| self.host.alarm(alarm));
            let trouble = trouble.map(|why| why.message);
            self.lasting.lock().not_following = trouble.or(search.halt());
        }
        unreachable!("the turns have no end")
    }

    /// Asks other nodes and the archive about a successor, and fences this replica if there is one.
    /// A roll call's candidate asks first, since the replicas that a recovery took for lost may all
    /// come back. Says whether the identity has ended. Keepers hold the fence, so the archive is waited for
    /// only a moment, or with this `patience`.
    pub(crate) async fn look_for_recovery(&self, patience: Duration) -> bool {
        let (anchor, nodes) = (self.anchor.load_full(), self.outsiders(0));
        let (pins, search) = (self.pins(&anchor).await, self.search_for_successor(&anchor));
        let in_archive = timeout(patience.max(ARCHIVE_TIMEOUT), self.heed_archive(&anchor));
        let listed = async {
            let found = search.canvass(&nodes, &pins).await;
            self.heed_successor(&anchor, found).await;
        };
        let _each_fences_for_itself =
            tokio::join!(in_archive, listed, self.heed_witnesses(&anchor));
        (self.host.durable_state.get()).is_fenced(&anchor.fingerprint())
    }

    /// Like [`Self::heed_notice`], and also asks the nodes of any later epoch that the archive shows.
    pub(super) async fn heed_archive(&self, anchor: &Anchor) -> Result<bool, String> {
        let unlisted = async {
            if let Some(running) = self.running() {
                let epoch = running.engine.core.ledger.head.epoch;
                let unlisted = whereabouts::of_later_epoch(&self.host, epoch).await?;
                let (pins, search) = (self.pins(anchor).await, self.search_for_successor(anchor));
                let mut found = search
                    .look(&unlisted, (&self.outsiders(0), AFTER_SLEEP), &pins)
                    .await;
                // An old keeper's "no successor" ends that look, and it knows of no last resort.
                if found.is_none() && !unlisted.is_empty() {
                    found = search.canvass(&unlisted, &pins).await;
                }
                self.heed_successor(anchor, found).await;
            }
            Ok(())
        };
        let ancestors = self.heed_ancestors_after_a_restart(anchor);
        match tokio::join!(self.heed_notice(anchor), unlisted, ancestors) {
            (Ok(true), Err(why), ()) => Err(why),
            (read, ..) => read,
        }
    }

    async fn heed_successor(&self, anchor: &Anchor, found: Option<Successor>) {
        if let Some(found) = found {
            let fenced = self.fence_for(anchor, Some(found.lineage)).await;
            self.unless_failed(fenced).await;
        }
    }

    /// Whether this identity has keepers, as of the end of this replica's log.
    pub(crate) fn has_keepers(&self) -> bool {
        self.running().is_some_and(|running| {
            let core = &running.engine.core;
            let applied = core.applied.borrow().entry;
            core.directory.load().keeper_list(&core.identity).is_some()
                || changes_in(&running.engine.entries_after(applied))
                    .into_iter()
                    .any(|(_, change)| matches!(change, Change::KeeperList(_)))
        })
    }

    /// Fences this replica if a listed node runs under a successor.
    async fn heed_witnesses(&self, anchor: &Anchor) {
        let word = testimony(&self.host.setup.network, anchor, &self.witnesses()).await;
        if let Some(word) = word.filter(|_| Safeguard::WitnessesAreHeeded.is_kept()) {
            self.heed(anchor, &word.witness, word.successor.fingerprint())
                .await;
        }
    }

    pub(super) async fn heed(&self, anchor: &Anchor, witness: &str, successor: Fingerprint) {
        tracing::warn!("{witness} says that the service has gone on as identity {successor}");
        let fenced = self.fence_for(anchor, None).await;
        self.unless_failed(fenced).await;
    }

    /// A fence that cannot be stored stops the node, and whoever looked must not go on meanwhile.
    async fn unless_failed(&self, fenced: Result<(), Refusal>) {
        if let Err(cause) = fenced {
            self.host.fail(cause);
            std::future::pending().await
        }
    }

    async fn await_comparison(&self, identity: Fingerprint) {
        let disk = self.host.setup.disk.clone();
        if let Err(error) = offload(move || lost::await_comparison(&*disk, identity)).await {
            tracing::warn!("{error}");
        }
    }

    async fn with_noted_mirrors(&self, nodes: Vec<Member>) -> Vec<Member> {
        let host = self.host.clone();
        [nodes, offload(move || host.noted_mirrors()).await].concat()
    }

    /// Asks the successor's replicas which of this log's checkpoints their history holds, until it is
    /// clear where the two part. Says whether that became clear.
    ///
    /// Rolled-back disks pay more than they lost, and are then recovered. The link ends beyond the
    /// good disk's log, and shows nothing of what that holds.
    async fn compare_with(
        &self,
        search: &Search,
        (earlier, links, followed): (Fingerprint, &[Link], &Followed),
    ) -> (Answers, bool) {
        let mut answers = Answers::new();
        while answers.len() < MOST_COMPARED {
            let (host, links) = (self.host.clone(), links.to_vec());
            let known = answers.clone();
            let next = offload(move || lost::next_to_compare(&*host.setup.disk, &links, &known));
            let Ok(Some(own)) = next.await else { break };
            match search.holds(followed, earlier, own).await {
                Some(is_held) => answers.push((own, is_held)),
                None => return (answers, false),
            }
        }
        (answers, true)
    }

    /// A replica that does not follow never loads the new ledger, which would do this.
    ///
    /// The fence calls off this very task. The note is written all the same, and is no news to the
    /// next turn. So the alarm is raised where the note is written.
    async fn set_aside_beyond(&self, links: Vec<Link>, answers: Answers) {
        let host = self.host.clone();
        let failed = |error| {
            vec![format!(
                "cannot compare this log with the new ledger: {error}"
            )]
        };
        offload(move || {
            let noted = lost::note_beyond_given(&*host.setup.disk, &links, &answers);
            (noted.unwrap_or_else(failed).into_iter()).for_each(|alarm| host.alarm(alarm));
            host.lost_branches.review(&*host.setup.disk, &links, None);
        })
        .await;
    }

    fn search_for_successor(&self, anchor: &Anchor) -> Search {
        let setup = &self.host.setup;
        Search::new(setup.network.clone(), anchor.clone(), &setup.key)
    }

    pub(crate) async fn pins(&self, anchor: &Anchor) -> Pins {
        let (disk, identity) = (self.host.setup.disk.clone(), anchor.fingerprint());
        let own = self
            .lineage_from(identity)
            .ok()
            .and_then(|own| own.accept(anchor).ok());
        Pins {
            parent: offload(move || read_parent(&*disk, identity)).await,
            ..own.map(|own| own.pins()).unwrap_or_default()
        }
    }

    /// The spares, and a few of the mirrors that differ with each `turn`.
    fn outsiders(&self, turn: usize) -> Vec<Member> {
        let directory = self.known_directory().unwrap_or_default();
        let mut spares = Vec::from_iter(directory.spares().cloned());
        let mut mirrors = Vec::from_iter(directory.mirrors().cloned());
        // Before a roll call the directory is that of the last cut, and any address is worth a try.
        if let Some(running) = self.running().filter(|_| self.open().is_err()) {
            let applied = running.engine.core.applied.borrow().entry;
            for (_, change) in changes_in(&running.engine.entries_after(applied)) {
                match change {
                    Change::AddSpare(spare) => spares.push(spare),
                    Change::AddMirror(mirror) => mirrors.push(mirror),
                    _ => {}
                }
            }
        }
        let step = mirrors.len().div_ceil(MIRRORS_ASKED).max(1);
        spares.extend(mirrors.into_iter().skip(turn % step).step_by(step));
        spares.retain(|node| node.key != self.host.setup.key);
        spares
    }

    /// The other replicas and spares, as of the end of this replica's log.
    fn witnesses(&self) -> Vec<Member> {
        let Some(running) = self.running() else {
            return Vec::new();
        };
        let applied = running.engine.core.applied.borrow().entry;
        let mut listed =
            Vec::from_iter(running.engine.core.directory.load().log_holders().cloned());
        for (_, change) in changes_in(&running.engine.entries_after(applied)) {
            match change {
                Change::AddReplica(node) | Change::AddSpare(node) => {
                    listed.retain(|known| known.name != node.name);
                    listed.push(node);
                }
                Change::RemoveReplica { name } | Change::RemoveSpare { name } => {
                    listed.retain(|known| known.name != name);
                }
                _ => {}
            }
        }
        listed.retain(|node| node.key != self.host.setup.key);
        listed
    }

    /// The replicas of the anchor's newest roster that this replica has noted.
    pub(crate) fn rostered(&self) -> Vec<Member> {
        let durable_state = self.host.durable_state.get();
        let noted = durable_state
            .lineages
            .get(&self.anchor.load().fingerprint());
        let last = noted.and_then(|noted| noted.rosters.last());
        last.map_or(Vec::new(), |last| members(&last.statement))
    }

    /// The keepers of the last list in the noted lineage.
    pub(super) fn noted_keepers(&self) -> Vec<Member> {
        let durable_state = self.host.durable_state.get();
        let noted = (durable_state.lineages).get(&self.anchor.load().fingerprint());
        let last = noted.and_then(|noted| noted.keeper_lists.last());
        Vec::from_iter(
            last.iter()
                .flat_map(|it| &it.statement.keepers)
                .map(Member::from),
        )
    }

    /// Everywhere that a replica has been said to be.
    pub(super) fn addresses(&self) -> Vec<Member> {
        let mut all = self.contacts();
        all.extend(self.host.setup.peers.iter().cloned());
        let noted = self.host.durable_state.get();
        let rosters = noted.lineages.values().filter_map(|it| it.rosters.last());
        all.extend(rosters.flat_map(|roster| members(&roster.statement)));
        let records = noted.fences.values().filter_map(|it| it.record.as_ref());
        all.extend(records.flat_map(|(_, successor)| successor.replicas.iter().cloned()));
        all.retain(|member| member.key != self.host.setup.key);
        all.sort_by(|one, other| one.url.cmp(&other.url));
        all.dedup_by(|one, other| one.url == other.url);
        all
    }

    /// The newest checkpoint in this replica's log.
    async fn checkpoint(self: &Arc<Self>, anchor: &Anchor) -> Option<Checkpoint> {
        if let Some(engine) = self.engine(&anchor.fingerprint()) {
            return engine.commit_checkpoint();
        }
        let (replica, anchor) = (self.clone(), anchor.clone());
        offload(move || committed_in(&replica.read_log(&anchor).ok()?)).await
    }

    /// Stops this replica for good under `parent`. It calls off the supervisor's job, and so perhaps
    /// its own caller.
    async fn fence_for(&self, parent: &Anchor, lineage: Option<Lineage>) -> Result<(), Refusal> {
        let (host, parent) = (self.host.clone(), parent.fingerprint());
        let job = self.job.lock().clone();
        offload(move || {
            let was_fenced = host.durable_state.get().is_fenced(&parent);
            planned_stop::void(&host)?;
            host.durable_state.update(|durable_state| {
                if !was_fenced {
                    durable_state.fences.entry(parent).or_default();
                }
                lineage
                    .into_iter()
                    .for_each(|it| durable_state.note_lineage(it));
            })?;
            host.marks.note_fence(parent)?;
            if !was_fenced && !job.is_step {
                job.cancel();
            }
            Ok(())
        })
        .await
    }

    async fn adopt(
        self: &Arc<Self>,
        parent: &Anchor,
        search: &Search,
        found: &Successor,
    ) -> Result<(), Refusal> {
        self.fence_for(parent, Some(found.lineage.clone())).await?;
        let seen = self.checkpoint(parent).await;
        let (own, followed) = (self.host.setup.key, found.followed.clone());
        let identity = followed.anchor().fingerprint();
        let was_rostered =
            (found.lineage.rosters.iter()).any(|it| it.statement.keys().contains(&own));
        let mut spares = followed
            .policy()
            .into_iter()
            .flat_map(|policy| &policy.spares);
        let has_place =
            followed.roster().keys().contains(&own) || spares.any(|spare| spare.key == own);
        // Only the directory shows that one which was left out is a spare now, or is being added again.
        let is_left_out = (was_rostered && !has_place).then_some(Proof::Unlisted);
        let proof = match search.prove(found, seen).await {
            None if !search.has_halted() && self.may_go_on_unproved(found).await => {
                Some(Proof::Holds)
            }
            proof => proof,
        };
        match proof.or(is_left_out) {
            None => return Ok(()),
            Some(Proof::Unlisted) if was_rostered || seen.is_some() => {
                return Err(Refusal::recovering(format!(
                    "the service has gone on as identity {identity}, without this replica"
                )));
            }
            Some(_) => {}
        }
        let (host, parent) = (self.host.clone(), parent.fingerprint());
        offload(move || {
            write_parent(&*host.setup.disk, &followed);
            host.setup.anchor.replace(&[parent], followed.anchor())
        })
        .await?;
        tracing::info!("following the service to identity {identity}");
        Ok(())
    }

    /// Whether to take the keepers' word for a successor whose replicas do not answer. They may be lost
    /// in turn, and this node needed to recover it. A seat of an operator's is left for his command to
    /// open, unless the nodes are to manage without him.
    ///
    /// His command dies before it has handed the seats their anchor, and he withdraws. They would neither
    /// open the successor nor help to recover it.
    async fn may_go_on_unproved(&self, found: &Successor) -> bool {
        let (lineage, followed) = (&found.lineage, &found.followed);
        let last = (lineage.links.last()).and_then(|link| lineage.keeper_succession_by(link));
        let is_seated = followed.roster().keys().contains(&self.host.setup.key);
        let Some((last, keepers)) = last.zip(followed.keepers()) else {
            return false;
        };
        (self.ask_if_listed(keepers).await)
            .is_some_and(|word| last.statement.automatic || !is_seated || word.is_unattended)
    }
}

fn committed_in(log: &Tail) -> Option<Checkpoint> {
    let head = log.head();
    let commit = discard::signed_commit(log.entries(), &head.key);
    let block = (log.entries().rev().filter_map(Entry::block)).find(|block| block.last() <= commit);
    match block.and_then(|block| BlockHeader::verify(&block.signature, &head.key).ok()) {
        Some(header) => Some(Checkpoint {
            seqno: header.size,
            root: header.root,
        }),
        None => (head.start.size() > 0).then(|| Checkpoint::of(&head.start)),
    }
}
