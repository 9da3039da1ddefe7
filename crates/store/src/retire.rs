//! Clears away the open segments of epochs that have ended.

use kedge_trust::{Completeness, Endorsement, Link};

use crate::{
    disk::{self, Disk},
    error::{Error, InFile, Result},
    log::move_aside,
    segment::SegmentName,
    source::LEDGER,
    tail::Tail,
};

/// Removes the open segments of the epochs that `links` endorse. Call it once no recovery can ask
/// for those logs again.
///
/// What a recovery that lost nothing endorsed is in sealed segments. Any other file may hold the
/// only trace of a payment that was written off, so it goes to `set-aside/`.
pub fn retire_logs(disk: &dyn Disk, links: &[Link]) -> Result<()> {
    if links.is_empty() {
        return Ok(());
    }
    for name in SegmentName::list_open(disk)? {
        let mut ended = links.iter().map(Link::claims);
        let Some(end) = ended.rfind(|end| name.is_open_under(&end.previous.fingerprint())) else {
            continue;
        };
        let name = name.to_string();
        match Tail::of_file(disk, &name) {
            Ok(log) if is_superseded(&log, end) => {
                disk.remove(&name).in_file(&name)?;
                disk::sync_folder(disk, LEDGER)?;
            }
            Ok(_) | Err(Error::Damaged { .. }) => move_aside(disk, &name)?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn is_superseded(log: &Tail, end: &Endorsement) -> bool {
    let is_lossless = matches!(
        end.completeness,
        Completeness::Quorum { .. } | Completeness::MajorityRunning { .. }
    );
    is_lossless && log.damage.is_none() && log.last_seqno() <= end.last
}
