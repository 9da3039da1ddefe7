//! Whether a copy of a backup holds all that the backup did.
//!
//! Without this: `tar` takes files in no set order; the stream is cut after the snapshots and the
//! newest segments; the drill, which skips the older ones, passes; and the original is given up.

use kedge_store::{FileSource, HighWaterMark};
use kedge_trust::Seqno;

use super::{Backup, newest_log, unbroken_from};
use crate::identities::names_on;
use crate::{Error, Sources};

impl Backup {
    /// Refuses if `sources` lack segments that `data` was made with. A node's own directory may lack
    /// any, as under a disk budget.
    pub fn check_copy(data: &dyn FileSource, sources: &Sources) -> Result<(), Error> {
        // Whatever cannot be read here, a restore has judged.
        let (mark, start) = match HighWaterMark::read_with_start(data) {
            Ok(Some((mark, Some(start)))) => (Some(mark), start),
            Ok(None) => (None, Seqno(1)),
            _ => return Ok(()),
        };
        let Ok(Some(tail)) = newest_log(data, mark) else {
            return Ok(());
        };
        let (mut names, mut unbroken) = (Vec::new(), tail.head().first());
        for source in &sources.sources {
            names.extend(names_on(&**source)?);
            unbroken = unbroken.min(unbroken_from(&names, &tail));
            if unbroken <= start {
                return Ok(());
            }
        }
        let why = match mark {
            Some(_) => format!("the backup was made with all from seqno {start}"),
            None => format!("there is no `{}` note to explain that", HighWaterMark::FILE),
        };
        let problem =
            format!("the segment that ends there is missing, and {why}, so this copy is not whole");
        Err(Error::damaged(
            data.label(),
            Seqno(unbroken.index()),
            problem,
        ))
    }
}
