//! Holds what is counted as verified against a listing. A name is no copy, but no name is none.
//!
//! The scrub takes a day to come round. Without this, a replica says `history_complete` of files
//! that were deleted while it was stopped, and nobody sees a bucket's rule expire old segments.

use std::io;
use std::time::Duration;

use kedge_store::{FileSource, LEDGER, SegmentFile, SegmentName};

use super::Maintenance;
use super::recognise::GuardedArchive;
use super::state::seqnos_of;
use crate::seqnos::Seqnos;
use crate::{Error, History};

/// The archive is listed again after this long for each of its segments, or the least.
const GAP_A_SEGMENT: Duration = Duration::from_millis(10);
const LEAST_GAP: Duration = Duration::from_secs(10);

/// The seqnos that the segments' names on `source` claim, and how many names there are.
fn listed(source: &dyn FileSource) -> io::Result<(Seqnos, u32)> {
    let (names, mut seqnos) = (
        source.list_after(LEDGER, "", usize::MAX)?,
        Seqnos::default(),
    );
    for name in names.iter().filter_map(|name| SegmentName::parse(name)) {
        seqnos.insert(seqnos_of(name));
    }
    Ok((seqnos, names.len().try_into().unwrap_or(u32::MAX)))
}

impl Maintenance {
    /// Runs once after a start, before anything is dropped.
    pub(super) fn count_disk(&self, history: &History) -> io::Result<()> {
        let disk = &**history.disk();
        let (listed, _) = listed(disk)?;
        let counted = self.state.lock().inventory.disk.verified.clone();
        let gone = counted.clone() - &listed;
        let files = (!gone.is_empty()).then(|| SegmentFile::list(disk));
        let files = files.transpose()?;
        let mut state = self.state.lock();
        gone.runs().for_each(|run| state.remove_local(run, 0));
        if let Some(files) = files {
            let kept = files
                .iter()
                .filter(|file| counted.meets(seqnos_of(file.name)));
            state.inventory.disk.bytes = kept.map(|file| file.length).sum();
        }
        if state.may_lean() {
            // A drop is noted before it is made, and a crash may have come between.
            state.inventory.archive.leaned_on -= &listed;
            state.disk.absent = state.sealed() - &listed;
        } else {
            state.disk.damaged |= &gone;
        }
        state.disk.work.is_listed = true;
        Ok(())
    }
}

impl GuardedArchive {
    /// Puts the copies that count and are not there first in line. Gives the time until the next.
    pub fn count(&self) -> Result<Duration, Error> {
        let counted = self.state().inventory.archive.archived.clone();
        let (listed, names) = listed(&*self.archive).map_err(|error| self.failed(LEDGER, error))?;
        self.confirm()?;
        let mut state = self.state();
        let archive = state.archive();
        archive.work.doubted |= &(counted - &listed);
        // One cold copy that can be read again leads to the others.
        if let Some(cold) = archive.cold.runs().next() {
            archive.work.doubted.insert(*cold.start()..=*cold.start());
        }
        archive.work.is_listed = true;
        Ok(LEAST_GAP.max(GAP_A_SEGMENT * names))
    }
}
