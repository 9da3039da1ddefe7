//! What the workers share: this replica's inventory, its peers' holdings, and what follows from both.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kedge_store::{FileSource, Index, ReplicaId, SegmentName};
use kedge_trust::{Evidence, Seqno, Time};

use super::arrears::{Arrears, Inherited};
use super::inventory::{
    ArchiveHoldings, ArchiveInventory, Arrival, Holdings, Inventory, Known, Reach,
};
use super::salvage::Salvaged;
use super::{Peer, Settings};
use crate::History;
use crate::seqnos::Seqnos;

/// An archive that has not answered for this long counts as failing.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a new segment takes to be verified by a peer, and heard of here.
const NEWS_DELAY: Duration = Duration::from_secs(3);

pub(super) struct State {
    pub settings: Settings,
    pub inventory: Inventory,
    /// Whether the note has been read. Until then the inventory is empty, and no other job begins.
    pub has_started: bool,
    /// A note whose tree this disk alone could not prove. No old segment is read until others have
    /// been asked about it.
    pub unproved_note: Option<Inventory>,
    /// `None` until they have been asked once.
    pub peers: Option<Vec<Peer>>,
    pub leader: Option<ReplicaId>,
    /// Where the sealed segments ended at two moments, the later of which is `noted_at`. Peers have
    /// had time to tell of the earlier.
    pub recent_tops: [Seqno; 2],
    noted_at: Duration,
    pub inherited: Inherited,
    pub snapshot: Option<Evidence>,
    /// Whether nothing relies on this node yet, nor will until it holds what its peers do.
    pub is_newcomer: bool,
    /// No segment beyond this is dropped, whatever the budget.
    pub droppable: Seqno,
    /// Damaged copies replaced since the start.
    pub repaired: u64,
    /// Where the ledger has had an archive, for all that this disk knows.
    pub former_archive: Option<String>,
    /// Those that have yet to be asked about that.
    pub former_members: Vec<Arc<dyn FileSource>>,
    /// When a majority was last asked for the commit point, and what it confirmed.
    pub confirmed: Option<(Duration, Seqno)>,
    pub wants_confirmation: bool,
    /// The part of the disk budget that segments cannot have.
    pub reserved: u64,
    /// How far the files that take that part have been made, if there are any.
    pub derived: Option<Seqno>,
    pub clock: Time,
    pub disk: DiskState,
    /// What the index takes of the disk budget.
    pub index_bytes: Arc<AtomicU64>,
    /// `None` if there is no archive.
    pub archive: Option<ArchiveState>,
}

#[derive(Default)]
pub(super) struct DiskState {
    pub work: Progress,
    /// Copies that were found bad or gone, and have not been replaced yet.
    pub damaged: Seqnos,
    /// Under a budget: what the disk lacks, and the archive may stand in for.
    pub absent: Seqnos,
    pub has_been_listed: bool,
    pub salvaged: Salvaged,
}

#[derive(Default)]
pub(super) struct ArchiveState {
    pub work: Progress,
    pub recognition: Recognition,
    pub has_answered: bool,
    /// When the look at the marker that is still under way began.
    pub asked_at: Option<Duration>,
    /// Why the last attempt to upload the end of the log failed.
    pub upload_failure: Option<String>,
    /// The same for older segments.
    pub fill_failure: Option<String>,
    /// The same for a snapshot.
    pub snapshot_failure: Option<String>,
    pub was_used: bool,
    pub lost: Seqnos,
    /// What this replica has verified there since it started.
    pub checked: Seqnos,
    /// The same of each peer, when it was last heard.
    pub checked_by: BTreeMap<ReplicaId, Seqnos>,
    /// What a listing has shown to be written since it was verified, or perhaps so.
    pub written: Seqnos,
    /// What is there, but cannot be read.
    pub cold: Seqnos,
    /// Whether another history has been written there.
    pub has_rival: bool,
    /// Where a note there says that it has moved to. It is read only while segments are missing.
    pub moved_to: Option<String>,
    pub reach: Option<Reach>,
    /// Where this identity's newest run ends, by its name alone.
    pub listed_end: Option<Index>,
    /// What was sealed before the start, and no listing has shown to be absent. On new machines it
    /// takes hours to verify, and is not late for that.
    pub presumed: Seqnos,
    pub arrears: Arrears,
}

/// How a worker's jobs on old segments stand.
#[derive(Default)]
pub(super) struct Progress {
    /// Copies that failed a read, to be checked first.
    pub doubted: Seqnos,
    /// What it has tried and failed at, and why it last failed.
    pub failed: Seqnos,
    pub problem: Option<String>,
    pub is_scrubbing: bool,
    /// Whether the sample that follows each start has been checked.
    pub is_sampled: bool,
    /// Whether the place has been listed since the start.
    pub is_listed: bool,
}

/// What the last look at the archive's marker found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Recognition {
    #[default]
    Unknown,
    Recognised,
    /// It could not be read. What was verified there is presumably still there.
    Failing(String),
    /// What is there is not the archive, so nothing in it counts.
    Refused(String),
}

impl ArchiveState {
    pub fn recognition(&self, now: Duration) -> Recognition {
        match self.asked_at {
            Some(asked_at) if now > asked_at + SILENCE_TIMEOUT => {
                Recognition::Failing("it does not answer".into())
            }
            _ => self.recognition.clone(),
        }
    }

    /// Whether its verified copies count.
    pub fn counts(&self) -> bool {
        matches!(
            self.recognition,
            Recognition::Recognised | Recognition::Failing(_)
        )
    }
}

impl State {
    pub fn new(history: &History, settings: Settings) -> Self {
        let (head, archive) = (history.open().head(), history.archive());
        let recognition = match history.chain().is_drill() {
            // A drill only reads, and what it reads is verified.
            true => Recognition::Recognised,
            false => Recognition::Unknown,
        };
        Self {
            inventory: Inventory {
                owner: (head.ledger, settings.id),
                tree: (head.start.seqno(), head.start.root()),
                arrival: Arrival::Emptied,
                disk: Default::default(),
                archive: ArchiveInventory {
                    place: archive.map(|archive| archive.label()).unwrap_or_default(),
                    ..Default::default()
                },
            },
            settings,
            has_started: false,
            unproved_note: None,
            peers: None,
            leader: None,
            recent_tops: [head.start.seqno(); 2],
            noted_at: Duration::ZERO,
            inherited: Inherited::default(),
            snapshot: None,
            is_newcomer: false,
            droppable: Seqno(u64::MAX),
            repaired: 0,
            former_archive: None,
            former_members: Vec::new(),
            confirmed: None,
            wants_confirmation: false,
            reserved: 0,
            derived: None,
            clock: Time::UNSET,
            disk: DiskState::default(),
            index_bytes: Arc::default(),
            archive: archive.map(|_| ArchiveState {
                has_answered: recognition == Recognition::Recognised,
                work: Progress {
                    is_listed: history.chain().is_drill(),
                    ..Default::default()
                },
                recognition,
                presumed: Seqnos::up_to(head.start.seqno()),
                ..Default::default()
            }),
        }
    }

    /// For the archive's workers, which exist only if it does.
    pub fn archive(&mut self) -> &mut ArchiveState {
        self.archive.as_mut().expect("there is an archive")
    }

    /// All sealed history.
    pub fn sealed(&self) -> Seqnos {
        Seqnos::up_to(self.inventory.tree.0)
    }

    pub fn has_yet_to_ask_archive(&self, now: Duration) -> bool {
        (self.archive.as_ref())
            .is_some_and(|it| it.recognition(now) == Recognition::Unknown && !it.has_answered)
    }

    /// Whether the archive may stand in for the disk.
    pub fn may_lean(&self) -> bool {
        self.settings.disk_budget.is_some() && self.archive.is_some()
    }

    pub fn is_over_budget(&self) -> bool {
        let budget = self.settings.disk_budget;
        budget.is_some_and(|budget| {
            self.inventory.disk.bytes + self.reserved + self.index_bytes.load(Relaxed) > budget
        })
    }

    /// The sealed history of which this replica has verified no copy that counts.
    pub fn missing(&self) -> Seqnos {
        let missing = self.sealed() - &self.inventory.disk.verified;
        match self
            .archive
            .as_ref()
            .filter(|archive| self.may_lean() && archive.counts())
        {
            Some(archive) => {
                missing - &(self.inventory.archive.leaned_on.clone() - &archive.work.doubted)
            }
            None => missing,
        }
    }

    /// Whether an empty place may hide an archive that this disk never saw.
    pub fn may_have_missed_the_archive(&self) -> bool {
        let own = &self.inventory.archive;
        own.known.is_none() && self.former_archive.as_ref() == Some(&own.place)
    }

    /// What is missing, and has not yet been sought in vain.
    pub fn untried(&self) -> Seqnos {
        self.missing() - &self.disk.work.failed
    }

    /// Whether all that is `missing` has been sought in vain, and every member says that it has no
    /// verified copy either.
    pub fn is_on_no_member(&self, missing: &Seqnos) -> bool {
        let lacks_it_too = |peer: &Peer| {
            let theirs = peer.holdings.as_ref().filter(|theirs| !theirs.is_verifying);
            theirs.is_some_and(|theirs| (missing.clone() & &theirs.on_disk).is_empty())
        };
        self.untried().is_empty() && self.peers.is_some() && self.members().all(lacks_it_too)
    }

    /// Whether the members' disks have been searched for unproved files of all that is `missing`.
    pub fn has_salvaged(&self, missing: &Seqnos) -> bool {
        (missing.clone() - &self.disk.salvaged.seqnos).is_empty()
    }

    pub fn members(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().flatten().filter(|peer| peer.is_member)
    }

    /// The members that answered and have the same archive, with what they said of it.
    pub fn sharers(&self) -> impl Iterator<Item = (ReplicaId, &ArchiveHoldings)> + Clone {
        self.members().filter_map(|peer| {
            let archive = peer.holdings.as_ref()?.archive.as_ref()?;
            (archive.place == self.inventory.archive.place).then_some((peer.id, archive))
        })
    }

    /// The same, but for those that know another marker than this replica does.
    pub fn archive_holdings(&self) -> impl Iterator<Item = &ArchiveHoldings> {
        let own = self.inventory.archive.generation();
        let holdings = self.sharers().map(|(_, holdings)| holdings);
        holdings.filter(move |theirs| theirs.known.as_ref().map(|known| known.generation) == own)
    }

    /// How many replicas come before this one in the archive's upkeep, and how many take part. The
    /// leader comes last, having the least time to spare.
    pub fn turn(&self) -> (usize, usize) {
        self.turn_by(|id| (Some(id) == self.leader, id))
    }

    /// The same for the scrub, once the members have had time to answer. Replicas begin their passes
    /// hours apart, so their shares make a whole only if they follow from nothing but who they are.
    pub fn scrub_turn(&self, now: Duration) -> Option<(usize, usize)> {
        let has_heard = self.members().all(|peer| peer.holdings.is_some());
        (has_heard || now >= NEWS_DELAY).then(|| self.turn_by(|id| id))
    }

    fn turn_by<T: Ord>(&self, order: impl Fn(ReplicaId) -> T) -> (usize, usize) {
        let working = self.sharers().filter(|(_, theirs)| theirs.is_working);
        let before = (working.clone()).filter(|(id, _)| order(*id) < order(self.settings.id));
        (before.count(), working.count() + 1)
    }

    /// How far the archive holds the log, by anyone's upload.
    pub fn reach(&self) -> Option<Reach> {
        let own = self.archive.as_ref()?.reach;
        self.archive_holdings()
            .map(|theirs| theirs.reach)
            .fold(own, Ord::max)
    }

    /// The peers to ask for the segment that holds `seqno`: first those that say they have it, each
    /// `turn` beginning with the next of them, and the leader after the followers.
    pub fn holders(&self, seqno: Seqno, turn: usize) -> Vec<Arc<dyn FileSource>> {
        let rank = |peer: &&Peer| match &peer.holdings {
            Some(theirs) if theirs.on_disk.contains(seqno) => {
                usize::from(Some(peer.id) == self.leader)
            }
            Some(_) => 2,
            None if !peer.is_member => 3,
            None => 4,
        };
        let mut peers: Vec<_> = self.peers.iter().flatten().collect();
        peers.sort_by_key(rank);
        let best = peers.partition_point(|peer| rank(peer) == rank(&peers[0]));
        peers[..best].rotate_left(turn % best.max(1));
        peers.into_iter().map(|peer| peer.files.clone()).collect()
    }

    /// [`Self::holders`], since only peers vouch for a log's entry ids; then an archive that answers.
    pub fn donors(
        &self,
        history: &History,
        seqno: Seqno,
        turn: usize,
        now: Duration,
    ) -> Vec<Arc<dyn FileSource>> {
        let answers = |own: &ArchiveState| {
            own.has_answered && !matches!(own.recognition(now), Recognition::Failing(_))
        };
        let archive = history
            .archive()
            .filter(|_| self.archive.as_ref().is_some_and(answers));
        let mut donors = self.holders(seqno, turn);
        donors.extend(archive.map(|archive| archive.clone() as Arc<dyn FileSource>));
        donors
    }

    /// The disk's copy counts no more.
    pub fn remove_local(&mut self, seqnos: RangeInclusive<Seqno>, length: u64) {
        let own = &mut self.inventory.disk;
        if own.verified.meets(seqnos.clone()) {
            own.bytes = own.bytes.saturating_sub(length);
        }
        own.first_file.take_if(|_| seqnos.contains(&Seqno(1)));
        own.verified.remove(seqnos.clone());
        self.disk.work.doubted.remove(seqnos);
    }

    /// Puts the copies that count, and have failed a read, first in line.
    pub fn take_doubts(&mut self, history: &History) {
        let (mut local, mut archived) = (Seqnos::default(), Seqnos::default());
        for name in history.vetted().take_doubted() {
            local.insert(seqnos_of(name));
        }
        for fault in history.reader().take_faults() {
            let source = Arc::as_ptr(&fault.copy.source);
            if std::ptr::addr_eq(source, Arc::as_ptr(history.disk())) {
                local.insert(seqnos_of(fault.copy.name));
            } else if fault.copy.source.is_archive() && fault.damaged {
                archived.insert(seqnos_of(fault.copy.name));
            }
        }
        self.disk.work.doubted = (local | &self.disk.work.doubted) & &self.inventory.disk.verified;
        if let Some(archive) = &mut self.archive {
            archive.work.doubted =
                (archived | &archive.work.doubted) & &self.inventory.archive.archived;
        }
    }

    pub fn hear(&mut self, peers: Vec<Peer>, leader: Option<ReplicaId>, now: Duration) {
        if self.peers.is_none() && self.archive.is_none() {
            let former = peers.iter().filter(|peer| !peer.is_member);
            self.former_members = former.map(|peer| peer.files.clone()).collect();
        }
        (self.peers, self.leader) = (Some(peers), leader);
        if now >= self.noted_at + NEWS_DELAY {
            (self.recent_tops, self.noted_at) = ([self.recent_tops[1], self.inventory.tree.0], now);
        }
        if self.has_started {
            self.learn_from_peers();
            self.lean_on_peers_checks();
        }
    }

    /// Lets what a peer has verified in the archive since it was last heard stand in for the disk.
    ///
    /// Its earlier word does not. The archive's copy is damaged; this replica comes empty, and takes
    /// last week's word for it; and the peer, whose disk had the last good copy, is then retired.
    fn lean_on_peers_checks(&mut self) {
        let own = self.inventory.archive.generation();
        let is_ready = self.may_lean()
            && self.disk.work.is_listed
            && own.is_some()
            && !self.settings.only_reads_archive;
        let generation =
            |theirs: &ArchiveHoldings| theirs.known.as_ref().map(|known| known.generation);
        let same = self
            .sharers()
            .filter(|(_, theirs)| generation(theirs) == own);
        let same = Vec::from_iter(same.map(|(id, _)| id));
        let heard = self
            .members()
            .filter_map(|peer| Some((peer.id, peer.checked.clone()?)));
        let (heard, Some(archive)) = (Vec::from_iter(heard), &mut self.archive) else {
            return;
        };
        for (id, checked) in heard {
            let before = archive
                .checked_by
                .entry(id)
                .or_insert_with(|| checked.clone());
            if is_ready && same.contains(&id) {
                let since = checked.clone() - &std::mem::replace(before, checked);
                let own = &mut self.inventory.archive;
                own.leaned_on |= &(since & &self.disk.absent & &own.archived);
            }
        }
    }

    pub fn learn_from_peers(&mut self) {
        let Some(mut lost) = self.archive.as_ref().map(|archive| archive.lost.clone()) else {
            return;
        };
        let known = self
            .sharers()
            .filter_map(|(_, theirs)| theirs.known.clone());
        if let Some(known) = known.max() {
            self.learn(known);
        }
        let mut archived = self.inventory.archive.archived.clone();
        for theirs in self.archive_holdings() {
            (archived, lost) = (archived | &theirs.archived, lost | &theirs.lost);
        }
        let (sealed, own) = (self.sealed(), &mut self.inventory.archive);
        own.archived = (archived & &sealed) - &lost;
        let doubted = own.leaned_on.clone() & &lost;
        own.leaned_on = std::mem::take(&mut own.leaned_on) - &lost;
        self.disk.absent = doubted | &self.disk.absent;
    }

    /// Takes in later knowledge of the archive. Under a new marker, nothing in it is verified.
    pub fn learn(&mut self, known: Known) {
        let own = &mut self.inventory.archive;
        if own.generation().is_some_and(|own| own < known.generation) {
            *own = ArchiveInventory {
                place: std::mem::take(&mut own.place),
                ..Default::default()
            };
            let archive = self.archive();
            (archive.reach, archive.lost) = (None, Seqnos::default());
            (archive.checked, archive.checked_by) = Default::default();
        }
        let own = &mut self.inventory.archive.known;
        *own = own.take().max(Some(known));
    }

    pub fn holdings(&self) -> Option<Holdings> {
        let own = &self.inventory.archive;
        let archive = self.archive.as_ref().map(|archive| ArchiveHoldings {
            place: own.place.clone(),
            known: own.known.clone(),
            was_used: archive.was_used,
            is_working: matches!(
                archive.recognition,
                Recognition::Unknown | Recognition::Recognised
            ) && archive.upload_failure.is_none()
                && !self.may_have_missed_the_archive(),
            archived: own.archived.clone(),
            lost: archive.lost.clone(),
            reach: archive.reach,
            snapshot: own.snapshot,
        });
        // What it has left to the archive is missing while that is away, but is surely not on the disk.
        let dropped = self.disk.absent.clone() & &own.leaned_on;
        self.has_started.then(|| Holdings {
            on_disk: self.inventory.disk.verified.clone(),
            is_verifying: !(self.untried() - &dropped).is_empty(),
            archive,
        })
    }
}

/// The seqnos that a sealed segment's name claims.
pub(super) fn seqnos_of(name: SegmentName) -> RangeInclusive<Seqno> {
    match name {
        SegmentName::Sealed { first, last, .. } => first..=last,
        SegmentName::Open { .. } => Seqno(1)..=Seqno(0),
    }
}
