//! When an entry is in enough sites to be *released*: applied, and so acknowledged, read and fed to
//! mirrors. Raft commits on a majority, which two near sites can make between them.
//!
//! With keepers, an entry is released once a majority of those has it too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kedge_books::Directory;
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Fingerprint, Term};

use crate::keepers::Kept;
use crate::quorum::Quorum;

/// The replicas and spares by site, and how many sites must have a payment.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Sites {
    nodes: BTreeMap<String, BTreeSet<ReplicaId>>,
    needed: u32,
}

impl Sites {
    pub fn new<'a>(nodes: impl IntoIterator<Item = (ReplicaId, &'a str)>, needed: u32) -> Self {
        let mut by_site = BTreeMap::<String, BTreeSet<_>>::new();
        for (id, site) in nodes {
            by_site.entry(site.into()).or_default().insert(id);
        }
        Self {
            nodes: by_site,
            needed,
        }
    }

    /// A replica that is being replaced counts for its site until the roster drops it.
    pub fn of(directory: &Directory) -> Self {
        let leavers = (directory.leavers())
            .filter_map(|it| Some((ReplicaId::of(&it.member.key), it.site.as_deref()?)));
        Self::new(listed(directory).chain(leavers), directory.sites_needed())
    }

    /// As they will be once all have left.
    pub fn of_listed(directory: &Directory) -> Self {
        Self::new(listed(directory), directory.sites_needed())
    }

    pub fn needed(&self) -> u32 {
        self.needed
    }

    /// The names of the sites in which some node `has` it.
    pub fn with(&self, has: impl Fn(&ReplicaId) -> bool) -> impl Iterator<Item = &str> {
        let found = self
            .nodes
            .iter()
            .filter(move |(_, ids)| ids.iter().any(&has));
        found.map(|(site, _)| site.as_str())
    }

    /// The nodes of the site in which `node` stands, itself included.
    pub fn mates(&self, node: ReplicaId) -> Option<&BTreeSet<ReplicaId>> {
        self.nodes.values().find(|ids| ids.contains(&node))
    }

    /// Whether these nodes stand in enough sites. A majority always stands in one.
    pub fn suffice(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        self.needed <= 1 || self.with(has).count() >= self.needed as usize
    }

    /// How many of the nodes that `work` may fail, whichever they are, and leave enough sites.
    /// `None` where one site is enough.
    pub fn failures_survived(&self, work: impl Fn(&ReplicaId) -> bool) -> Option<usize> {
        let working = self.nodes.values();
        let mut sizes = Vec::from_iter(working.map(|ids| ids.iter().filter(|id| work(id)).count()));
        sizes.sort_unstable();
        let others = self.needed.checked_sub(1).filter(|others| *others > 0)?;
        let fatal: usize = sizes.iter().rev().skip(others as usize).sum();
        Some(fatal.saturating_sub(1))
    }

    /// Whether nothing can be released without one of these nodes. So their logs hold all that was
    /// acknowledged, perhaps on one disk, and once they are fenced the identity is shut out.
    ///
    /// One of five spares is fenced, and their site is taken for closed. The other four go on
    /// acknowledging to the old leader, who pays what the recovery lacks.
    pub fn meet_every_release(&self, has: impl Fn(&ReplicaId) -> bool) -> bool {
        !self.suffice(|id| !has(id))
    }

    /// Whether a leader may vouch for `returning`, given who has said since its start that they are
    /// not fenced. Only a lone node that no payment can ever do without is taken at its own word,
    /// since it could have no witness.
    ///
    /// A recovery fences two sites of four. One spare there is rolled back, and forgets its fence.
    /// The old leader vouches for it, has three sites again, and pays what the recovery lacks.
    pub fn may_vouch(
        &self,
        returning: ReplicaId,
        is_unfenced: impl Fn(&ReplicaId) -> bool,
    ) -> bool {
        let is_witness = |id: &ReplicaId| *id != returning && is_unfenced(id);
        let has_word = |site: &BTreeSet<ReplicaId>| match site.len() {
            1 => !self.suffice(|id| *id != returning),
            _ => site.iter().any(is_witness),
        };
        self.suffice(is_witness) || self.mates(returning).is_none_or(has_word)
    }

    /// Whether `node` is a site by itself, and so can have no witness there. Only then does the token
    /// of a planned stop stand in for one: a fence voids it.
    ///
    /// A larger site's last running node is stopped, and imaged with its token. A recovery fences the
    /// site, and the image is put back. The old leader honours it, and pays what the recovery lacks.
    pub fn is_lone(&self, node: ReplicaId) -> bool {
        self.mates(node).is_some_and(|site| site.len() == 1)
    }

    /// Whether payments would wait for a token of `stopping`, given who has answered since its stop.
    pub fn need_token(&self, stopping: ReplicaId, answers: impl Fn(&ReplicaId) -> bool) -> bool {
        self.is_lone(stopping)
            && !self.may_vouch(stopping, &answers)
            && self.suffice(|id| *id == stopping || answers(id))
    }
}

fn listed(directory: &Directory) -> impl Iterator<Item = (ReplicaId, &str)> {
    (directory.log_holders()).map(|node| (ReplicaId::of(&node.key), directory.site_of(&node.name)))
}

/// How far each node has synced one leader's log, by its answers in that leader's term.
///
/// Nothing is released before the term's first signed block. An earlier term's payment is committed
/// by a blank entry, and acknowledged. A spare holds a deposed leader's blocks of a term in between.
/// The replicas are lost, and those blocks outrank the payment, since nothing signs a blank entry.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Copies {
    term: Term,
    synced: BTreeMap<ReplicaId, EntryId>,
    /// The sites as each of the term's blocks left them, where that differs from the block before.
    sites: VecDeque<(EntryId, Sites)>,
    kept: Option<Kept>,
    /// The block that first lists keepers, and the sites from before it.
    first_listing: Option<(EntryId, Sites)>,
}

impl Copies {
    pub fn new(term: Term) -> Self {
        Self {
            term,
            ..Self::default()
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// The sites as the newest block left them, with the block that made them so.
    pub fn sites(&self) -> Option<&(EntryId, Sites)> {
        self.sites.back()
    }

    /// Notes the leader's next block.
    ///
    /// A block is released under the sites that it leaves, or the number could never be lowered
    /// after a loss. Those before it keep theirs: the number is lowered to two, a payment ahead of
    /// that change is acknowledged from two sites, and the change never commits.
    pub fn note_block(&mut self, block: EntryId, sites: &Sites) {
        if self.sites.back().is_none_or(|(_, last)| last != sites) {
            self.sites.push_back((block, sites.clone()));
        }
    }

    /// The keepers' part, once [`Self::keepers`] has begun it.
    pub fn kept(&self) -> Option<&Kept> {
        self.kept.as_ref()
    }

    /// The keepers' part, in which the leader of `identity` notes their lists and their answers.
    pub fn keepers(&mut self, identity: Fingerprint) -> &mut Kept {
        self.kept.get_or_insert_with(|| Kept::new(identity))
    }

    /// Notes that `block` needs the sites from `before` the first listing of keepers too. It is that
    /// listing, or the term's first block if the leader does not know the listing to be released.
    ///
    /// The listing lowers the sites needed to one, and payments are acknowledged from there. That site
    /// is lost. The others know of no keepers, and take their own logs for complete.
    pub fn note_first_listing(&mut self, block: EntryId, before: &Sites) {
        self.first_listing = Some((block, before.clone()));
    }

    /// Forgets a block that never reached the log.
    pub fn withdraw(&mut self, block: EntryId) {
        self.sites.retain(|(since, _)| *since < block);
        self.first_listing.take_if(|(since, _)| *since >= block);
        if let Some(kept) = &mut self.kept {
            kept.withdraw(block);
        }
    }

    /// Notes how far `node` has synced, or that it has less than it once said. Says if that is news.
    pub fn note_synced(&mut self, node: ReplicaId, last: Option<EntryId>) -> bool {
        let Some(last) = last else {
            self.synced.remove(&node);
            return false;
        };
        let is_news = last.term == self.term && self.synced(&node) < Some(last);
        if is_news {
            self.synced.insert(node, last);
        }
        is_news
    }

    pub fn synced(&self, node: &ReplicaId) -> Option<EntryId> {
        self.synced.get(node).copied()
    }

    /// The last entry of this term that a majority has.
    pub fn committed(&self, quorum: &Quorum) -> Option<EntryId> {
        self.last_that(|entry| quorum.may_commit(self.holders(entry)))
    }

    /// The last entry that may be applied, with all before it.
    pub fn released(&self, quorum: &Quorum) -> Option<EntryId> {
        self.last_that(|entry| {
            let sites = self.sites.iter().rfind(|(since, _)| *since <= entry);
            sites.is_some_and(|(_, sites)| sites.suffice(self.holders(entry)))
                && quorum.may_commit(self.holders(entry))
                && self.keepers_allow(entry)
        })
    }

    fn keepers_allow(&self, entry: EntryId) -> bool {
        let is_in_old_sites = |(listing, sites): &(EntryId, Sites)| {
            entry < *listing || sites.suffice(self.holders(*listing))
        };
        self.first_listing.as_ref().is_none_or(is_in_old_sites)
            && self.kept().is_none_or(|kept| kept.allows(entry))
    }

    fn holders(&self, entry: EntryId) -> impl Fn(&ReplicaId) -> bool {
        move |id| self.synced(id) >= Some(entry)
    }

    fn last_that(&self, holds: impl Fn(EntryId) -> bool) -> Option<EntryId> {
        let mut ends = Vec::from_iter(self.synced.values().copied());
        ends.extend(self.kept().and_then(Kept::through));
        ends.sort_unstable();
        ends.dedup();
        ends.into_iter().rfind(|entry| holds(*entry))
    }
}
