//! The note by which a backup knows that its last refresh did not finish.
//!
//! That can leave the old log, a gap, and newer segments. So can a clone's files that were copied in by
//! hand, and those must not pass for the old log's sequel. Only a refresh has checked its source.

use kedge_store::{FileSource, read_note, write_note};

use super::{Backup, Copier};
use crate::Error;

const NOTE: &str = "refreshing";

impl Backup {
    pub fn is_half_refreshed(data: &dyn FileSource) -> bool {
        read_note::<()>(data, NOTE).is_ok_and(|note| note.is_some())
    }
}

impl Copier<'_> {
    pub(super) fn begin_refresh(&self) -> Result<(), Error> {
        write_note(self.to, NOTE, &()).map_err(|error| Error::storage(self.to, error))
    }

    pub(super) fn end_refresh(&self) -> Result<(), Error> {
        self.remove("", [NOTE.to_owned()].into_iter())
    }
}
