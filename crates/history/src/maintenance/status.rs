//! What a replica may claim of its history: only what it, or a peer, has read and verified.

use std::time::Duration;

use kedge_trust::Seqno;

use super::FORMER_ARCHIVE;
use super::arrears::PROMISED;
use super::inventory::{Arrival, Reach};
use super::state::{ArchiveState, Recognition, State};
use crate::seqnos::Seqnos;

/// How much of the sealed history a replica has verified copies of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Coverage {
    #[default]
    Partial,
    /// It has sought the rest in vain, every other replica says that it lacks that too, and it
    /// has their files of that part which nobody can prove.
    AllThereIs,
    Complete,
}

/// How the history stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MaintenanceStatus {
    /// `None` until the note has been read, and the disk listed.
    pub arrival: Option<Arrival>,
    pub coverage: Coverage,
    /// The sealed transactions, and those of them that have no verified copy here.
    pub sealed: u64,
    pub missing: Seqnos,
    /// Whether it has sought all of those, and found none.
    pub has_sought_in_vain: bool,
    /// The fewest verified copies of any sealed segment, on members' disks and in the archive.
    pub copies: u64,
    /// The committed transactions that are not known to be in the archive, if there is one.
    pub unarchived: u64,
    /// Those that are, if there is one.
    pub archived: Option<Seqnos>,
    /// Whether the archive has this epoch's opening, and a state from which that is reached.
    pub opening_archived: bool,
    /// The transactions that the scrub in progress has checked, and all that it has to.
    pub scrub: Option<(u64, u64)>,
    /// Damaged copies replaced since the start.
    pub repaired: u64,
    /// Why the archive takes no uploads, or that they are late, and what the operator can do.
    pub archive_alarm: Option<String>,
    /// Damage that could not be repaired.
    pub damage_alarm: Option<String>,
    /// Why some job is being put off.
    pub problem: Option<String>,
}

impl State {
    pub fn status(&self, committed: Seqno, now: Duration) -> MaintenanceStatus {
        if !self.has_started {
            return MaintenanceStatus::default();
        }
        let (missing, archive) = (self.missing(), self.archive.as_ref());
        MaintenanceStatus {
            arrival: Some(self.inventory.arrival)
                .filter(|arrival| self.disk.has_been_listed || *arrival != Arrival::Whole),
            coverage: self.coverage(&missing),
            has_sought_in_vain: self.untried().is_empty(),
            sealed: self.inventory.tree.0.0,
            copies: self.copies(),
            unarchived: archive.map_or(0, |_| {
                (Seqnos::up_to(committed) - &self.in_archive()).count()
            }),
            archived: archive.map(|_| self.in_archive()),
            opening_archived: self.archive_can_reopen(),
            scrub: self.scrub(),
            repaired: self.repaired,
            archive_alarm: self.archive_alarm(now),
            damage_alarm: self.damage_alarm(&missing),
            problem: self.problem(),
            missing,
        }
    }

    fn coverage(&self, missing: &Seqnos) -> Coverage {
        let awaits_listing = self.archive.as_ref().is_some_and(|archive| {
            archive.recognition == Recognition::Recognised && !archive.work.is_listed
        });
        if !self.disk.work.is_sampled
            || (awaits_listing && !self.inventory.archive.leaned_on.is_empty())
        {
            Coverage::Partial
        } else if missing.is_empty() {
            Coverage::Complete
        } else if self.is_on_no_member(missing) && self.has_all_there_is(missing) {
            Coverage::AllThereIs
        } else {
            Coverage::Partial
        }
    }

    /// Whether a disk that owes its history has what else there is of the `missing` part. A new one
    /// also waits while a damaged copy, or an archive that is out of reach, may yet give more.
    fn has_all_there_is(&self, missing: &Seqnos) -> bool {
        let is_searched = |own: &ArchiveState| own.recognition == Recognition::Recognised;
        match self.inventory.arrival {
            Arrival::Whole => true,
            Arrival::Behind => self.has_salvaged(missing),
            Arrival::Emptied => {
                self.has_salvaged(missing)
                    && self.disk.salvaged.problem.is_none()
                    && self.archive.as_ref().is_none_or(is_searched)
                    && (self.in_archive() & missing).is_empty()
            }
        }
    }

    /// Whether the archive has this epoch's log, and every segment back to a snapshot or to genesis.
    ///
    /// The log alone will not do: the archive is away for an hour, and returns during a recovery; the
    /// opening is uploaded first, so the operator keeps no copy; and every disk is then lost.
    fn archive_can_reopen(&self) -> bool {
        let own = &self.inventory.archive;
        let theirs = self.archive_holdings().map(|theirs| theirs.snapshot);
        let cuts = theirs.chain([own.snapshot]).flatten().map(|it| it.seqno);
        let needed = |reach: Reach| {
            let cut = cuts.filter(|cut| *cut <= reach.sealed).max();
            Seqnos::up_to(reach.sealed) - &Seqnos::up_to(cut.unwrap_or_default())
        };
        let counts = self.archive.as_ref().is_some_and(ArchiveState::counts);
        counts && (self.reach().map(needed)).is_some_and(|it| (it - &own.archived).is_empty())
    }

    /// The transactions in the archive, sealed or not.
    fn in_archive(&self) -> Seqnos {
        if !self
            .archive
            .as_ref()
            .is_some_and(|archive| archive.counts())
        {
            return Seqnos::default();
        }
        let mut archived = self.inventory.archive.archived.clone();
        if let Some(reach) = self.reach() {
            archived.insert(reach.sealed.next()..=reach.seqno);
        }
        archived
    }

    /// What has yet to be uploaded. That leaves out the history of which no copy is at hand, which has
    /// an alarm of its own.
    pub fn owed_to_archive(&self, committed: Seqno) -> Seqnos {
        (self.archive.as_ref()).map_or_else(Seqnos::default, |archive| {
            let unfound = self.missing() & &self.disk.work.failed;
            Seqnos::up_to(committed)
                - &self.in_archive()
                - &archive.presumed
                - &archive.lost
                - &unfound
        })
    }

    fn copies(&self) -> u64 {
        let (sealed, mut archived) = (Seqnos::up_to(self.recent_tops[0]), self.in_archive());
        self.archive
            .iter()
            .for_each(|archive| archived -= &archive.cold);
        let theirs = self
            .members()
            .filter_map(|peer| Some(&peer.holdings.as_ref()?.on_disk));
        let places: Vec<_> = theirs
            .chain([&self.inventory.disk.verified])
            .chain(self.archive.as_ref().map(|_| &archived))
            .collect();
        // The fewest copies are where some place's gap begins.
        let gaps = places.iter().map(|held| sealed.clone() - held);
        let starts = gaps.flat_map(|gaps| Vec::from_iter(gaps.runs().map(|run| *run.start())));
        let copies = starts.map(|seqno| places.iter().filter(|held| held.contains(seqno)).count());
        copies.min().unwrap_or(places.len()) as u64
    }

    /// Verifying copies for the first time is a scrub too.
    fn scrub(&self) -> Option<(u64, u64)> {
        let in_archive = self.archive.as_ref().map(|archive| &archive.work);
        let scrubs = [
            (Some(&self.disk.work), &self.inventory.disk.scrub),
            (in_archive, &self.inventory.archive.scrub),
        ];
        let first = (self.untried().count(), self.inventory.tree.0.0);
        let (left, total) = (scrubs.into_iter())
            .filter(|(work, _)| work.is_some_and(|work| work.is_scrubbing))
            .map(|(_, place)| (place.left.count(), place.total))
            .chain(Some(first).filter(|(left, _)| *left > 0))
            .reduce(|sum, more| (sum.0 + more.0, sum.1 + more.1))?;
        Some((total.saturating_sub(left), total))
    }

    fn archive_alarm(&self, now: Duration) -> Option<String> {
        let (Some(archive), place) = (&self.archive, &self.inventory.archive.place) else {
            // One that never uploads leaves no gap there, and with no archive it drops nothing.
            let former = self.former_archive.as_ref();
            return former
                .filter(|_| !self.settings.only_reads_archive)
                .map(|place| {
                    format!(
                        "this ledger has had the archive {place}, and this node has none set. Set \
                     `archive` in its node.toml. To do without one, delete {FORMER_ARCHIVE} from \
                     every node's data directory. Then restart it"
                    )
                });
        };
        let failure = match archive.recognition(now) {
            Recognition::Refused(why) => {
                return Some(format!(
                    "the archive {place} gets no uploads, and no segment is dropped: {why}. Mount \
                     or configure the right one; to use this one as it is, run `kedge archive init`"
                ));
            }
            Recognition::Failing(why) => Some(why),
            _ if archive.has_rival => {
                return Some(format!(
                    "another history of this ledger has been written to the archive {place}: by \
                     copies of the replicas, by another recovery, or before every disk was rolled \
                     back. Find out which is the real service, and stop the other or give it an \
                     archive of its own. Then run `kedge archive init`"
                ));
            }
            Recognition::Unknown | Recognition::Recognised => [
                &archive.upload_failure,
                &archive.fill_failure,
                &archive.snapshot_failure,
            ]
            .into_iter()
            .find_map(Clone::clone),
        };
        let Some(failure) = failure else {
            let newest = (self.inventory.archive.known.iter()).find_map(|it| it.newest.as_ref());
            let shown = (
                newest.map_or(Seqno(0), |it| it.reach.seqno),
                archive.listed_end,
            );
            let earlier = (archive.arrears).overdue_from_before(&self.inherited, shown, self.clock);
            let (count, waited) = archive.arrears.overdue().or(earlier)?;
            return Some(format!(
                "the archive is late: {count} transactions have waited over {} s to reach {place}, the \
                 oldest for {} s. Give up no disk. Unless a new archive is being filled, look for \
                 uploads that are slow or hang",
                PROMISED.as_secs(),
                waited.as_secs()
            ));
        };
        Some(format!(
            "the archive {place} is failing, so new payments are on the replicas only: {failure}"
        ))
    }

    fn damage_alarm(&self, missing: &Seqnos) -> Option<String> {
        let moved_to = self.archive.as_ref().and_then(|it| it.moved_to.as_ref());
        if let Some(to) = moved_to.filter(|_| !missing.is_empty()) {
            return Some(format!(
                "the segments with seqnos {missing} are missing, and the archive has a note that it \
                 has moved to {to:?}. Set that as `archive` in each machine's node.toml, and restart \
                 it. If the service never used that place, delete {}",
                kedge_store::Moved::FILE
            ));
        }
        let mut beyond_repair = self.disk.damaged.clone() & &self.disk.work.failed;
        // What never reached any member, as after a move or an import, is no better off.
        if self.disk.work.is_sampled && self.is_on_no_member(missing) {
            beyond_repair |= missing;
        }
        if let Some(archive) = &self.archive {
            beyond_repair |= &archive.lost;
        }
        let cold = self.archive.as_ref().map(|archive| &archive.cold);
        if let Some(cold) =
            cold.filter(|cold| (beyond_repair.clone() - cold).is_empty() && !cold.is_empty())
        {
            return Some(format!(
                "the archive's segments with seqnos {cold} are in cold storage, where they count as \
                 no copy and no recovery can read them. Uploads go on. Restore them, and exempt the \
                 archive from the rule that moved them"
            ));
        }
        let problem = self.problem().map(|problem| format!(" (last: {problem})"));
        (!beyond_repair.is_empty()).then(|| {
            format!(
                "the segments with seqnos {beyond_repair} are damaged or missing, and no good copy \
                 is at hand; put one back from a backup, or start a former replica that has it{}",
                problem.unwrap_or_default()
            )
        })
    }

    fn problem(&self) -> Option<String> {
        let in_archive = self.archive.as_ref().map(|archive| &archive.work.problem);
        let is_stuck = !self.missing().is_empty();
        (self.disk.salvaged.problem.clone().filter(|_| is_stuck))
            .or_else(|| self.disk.work.problem.clone())
            .or_else(|| in_archive?.clone())
    }
}
