//! Holds what is counted as verified against a listing. A name is no copy, but no name is none.
//!
//! The scrub takes a day to come round. Without this, a replica says `history_complete` of files
//! that were deleted while it was stopped, and nobody sees a bucket's rule expire old segments.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use kedge_reader::Reader;
use kedge_store::{FileSource, LEDGER, SegmentFile, SegmentName};
use kedge_trust::{Hash, Seqno};

use super::Maintenance;
use super::inventory::Arrival;
use super::recognise::GuardedArchive;
use super::state::seqnos_of;
use crate::seqnos::Seqnos;
use crate::{Error, History};

/// A place is listed again after this long for each of its segments, or the least.
const GAP_A_SEGMENT: Duration = Duration::from_millis(10);
const LEAST_GAP: Duration = Duration::from_secs(10);

/// The listings of one place.
#[derive(Default)]
pub(super) struct Census {
    due_at: Duration,
    /// Whether each name that another has contested is of this history.
    is_own: HashMap<SegmentName, bool>,
    /// The archive's files at its last listing.
    versions: Option<HashMap<SegmentName, u64>>,
}

impl Census {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.due_at
    }

    /// Makes a disk that lacks any sealed segment owe its history.
    ///
    /// Without that: three replicas come back through a snapshot, and say `open` with a gap behind
    /// it; the operator replaces the other four disks; and the gap is then on none.
    pub fn count_disk(
        &mut self,
        maintenance: &Maintenance,
        history: &History,
        now: Duration,
    ) -> io::Result<()> {
        let disk = history.disk();
        let names = sealed_names(&**disk)?;
        let reader = history.reader().over(vec![disk.clone()]);
        let (listed, unproved) = self.count(&names, &[], (history, &reader), now);
        let counted = maintenance.state.lock().inventory.disk.verified.clone();
        let listed = listed | &(unproved & &counted);
        let gone = counted.clone() - &listed;
        let files = (!gone.is_empty()).then(|| SegmentFile::list(&**disk));
        let files = files.transpose()?;
        let mut state = maintenance.state.lock();
        gone.runs().for_each(|run| state.remove_local(run, 0));
        if let Some(files) = files {
            let verified = &state.inventory.disk.verified;
            let kept = (files.iter()).filter(|file| verified.meets(seqnos_of(file.name)));
            state.inventory.disk.bytes = kept.map(|file| file.length).sum();
        }
        if !state.may_lean() {
            state.disk.damaged |= &gone;
        } else if state.disk.work.is_listed {
            state.disk.absent |= &gone;
        } else {
            // A drop is noted before it is made, and a crash may have come between.
            state.inventory.archive.leaned_on -= &listed;
            state.disk.absent = state.sealed() - &listed;
        }
        let mut lacking = match state.disk.has_been_listed {
            true => gone,
            false => state.sealed() - &listed,
        };
        if state.may_lean() {
            lacking -= &state.inventory.archive.leaned_on;
        }
        if !lacking.is_empty() {
            state.inventory.arrival = state.inventory.arrival.max(Arrival::Behind);
        }
        (state.disk.work.is_listed, state.disk.has_been_listed) = (true, true);
        Ok(())
    }

    /// Puts the copies that count and are not there first in line, and has those read again that
    /// were written since the last listing.
    pub fn count_archive(
        &mut self,
        archive: &GuardedArchive,
        history: &History,
        now: Duration,
    ) -> Result<(), Error> {
        let counted = archive.state().inventory.archive.archived.clone();
        let files = archive.archive.list_versions(LEDGER);
        let files = files.map_err(|it| archive.failed(LEDGER, it))?.into_iter();
        let versions = files.filter_map(|(name, version)| Some((sealed_name(&name)?, version)));
        let versions = HashMap::<_, _>::from_iter(versions);
        let mut names = Vec::from_iter(versions.keys().copied());
        names.sort_by_cached_key(SegmentName::to_string);
        archive.confirm()?;
        // The disk's own worker reports a disk that cannot be listed.
        let on_disk = sealed_names(&**history.disk()).unwrap_or_default();
        let (listed, unproved) = self.count(&names, &on_disk, (history, &history.reader()), now);
        let turn = archive.state().scrub_turn(now).unwrap_or((0, 1));
        let written = self.written_since(versions, turn);
        let mut state = archive.state();
        let archive = state.archive();
        archive.written |= &written;
        archive.work.doubted |= &(counted - &listed);
        archive.presumed = (listed | &unproved) & &archive.presumed;
        // One cold copy that can be read again leads to the others.
        if let Some(cold) = archive.cold.runs().next() {
            archive.work.doubted.insert(*cold.start()..=*cold.start());
        }
        archive.work.is_listed = true;
        Ok(())
    }

    /// What has changed since the last listing. A file that is new may have changed between its
    /// upload and this listing, so one replica of those that take a turn reads it once more.
    fn written_since(
        &mut self,
        versions: HashMap<SegmentName, u64>,
        (rank, of): (usize, usize),
    ) -> Seqnos {
        let (before, mut written) = (self.versions.take(), Seqnos::default());
        for (name, version) in &versions {
            let is_its_turn = Hash::sha256(name.to_string().as_bytes()).0[0] as usize % of == rank;
            match before.as_ref().map(|before| before.get(name)) {
                Some(Some(old)) if old != version => written.insert(seqnos_of(*name)),
                Some(None) if is_its_turn => written.insert(seqnos_of(*name)),
                _ => {}
            }
        }
        self.versions = Some(versions);
        written
    }

    /// The seqnos that `names` claim, but for those of other branches: after a loss, a file of the
    /// lost payments would hide that the one with the same seqnos has gone. A name is proved only if
    /// another, among these or those `elsewhere`, claims some of its seqnos. Those for which that
    /// fails come second.
    fn count(
        &mut self,
        names: &[SegmentName],
        elsewhere: &[SegmentName],
        (history, reader): (&History, &Reader),
        now: Duration,
    ) -> (Seqnos, Seqnos) {
        let (contested, top) = (contested(names, elsewhere), history.sealed_top());
        let (mut listed, mut unproved) = (Seqnos::default(), Seqnos::default());
        for name in names {
            if contested.meets(seqnos_of(*name))
                && !self.is_own.contains_key(name)
                && name.first() <= top.seqno()
                && let Ok(own) = reader.segment(&top, name.first())
            {
                self.is_own.insert(*name, own.name() == *name);
            }
            match self.is_own.get(name) {
                Some(false) => {}
                None if contested.meets(seqnos_of(*name)) => unproved.insert(seqnos_of(*name)),
                Some(true) | None => listed.insert(seqnos_of(*name)),
            }
        }
        let count = names.len().try_into().unwrap_or(u32::MAX);
        self.due_at = now + LEAST_GAP.max(GAP_A_SEGMENT * count);
        (listed, unproved)
    }
}

pub(super) fn sealed_names(source: &dyn FileSource) -> io::Result<Vec<SegmentName>> {
    let names = source.list_after(LEDGER, "", usize::MAX)?;
    Ok(names.iter().filter_map(|name| sealed_name(name)).collect())
}

fn sealed_name(name: &str) -> Option<SegmentName> {
    SegmentName::parse(name).filter(|name| !seqnos_of(*name).is_empty())
}

/// The seqnos that two different names claim.
fn contested(names: &[SegmentName], others: &[SegmentName]) -> Seqnos {
    let mut all = [names, others].concat();
    all.sort_by_key(SegmentName::first);
    all.dedup();
    let (mut contested, mut reached) = (Seqnos::default(), Seqno(0));
    for seqnos in all.into_iter().map(seqnos_of) {
        if *seqnos.start() <= reached {
            contested.insert(*seqnos.start()..=reached.min(*seqnos.end()));
        }
        reached = reached.max(*seqnos.end());
    }
    contested
}
