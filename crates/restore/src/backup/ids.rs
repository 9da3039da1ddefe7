//! The runs in which payment ids are looked up. A replica under a disk budget has dropped the segments
//! from which they could be made again, so a backup without them could not tell a new id from a used one.
//!
//! They are copied before the log is read, so that the log vouches for them. A node checks each byte
//! as it uses it. Invariant: a run is removed only once the backup has a whole one that it was merged into.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kedge_store::ids::{IDS, TOP_LEVEL, lists_in};
use kedge_store::{FileSource, InFile, if_present};

use super::{ATTEMPTS, Copier};
use crate::Error;

/// The numbers of the lists in one run.
type Lists = RangeInclusive<u64>;

/// `None` unless the file is a run's.
pub(super) fn lists_of(name: &str) -> Option<Lists> {
    let mut fields = name.strip_prefix(IDS)?.strip_prefix('/')?.split('-');
    let last: u64 = fields.next()?.parse().ok()?;
    let level = fields.next()?.parse().ok().filter(|it| *it <= TOP_LEVEL)?;
    Some(last.checked_sub(lists_in(level))? + 1..=last)
}

fn is_header(name: &str) -> bool {
    name.ends_with(".run")
}

fn files_on(source: &dyn FileSource) -> Result<BTreeMap<String, u64>, Error> {
    let listed = source.list(IDS).in_file(IDS);
    let listed = listed.map_err(|error| Error::storage(source, error))?;
    Ok(BTreeMap::from_iter(
        listed
            .into_iter()
            .filter(|(name, _)| lists_of(name).is_some()),
    ))
}

impl Copier<'_> {
    /// Gives the headers of the runs that the backup now has whole. It begins again if the node merges some meanwhile.
    pub(super) fn id_runs(&mut self) -> Result<Vec<String>, Error> {
        let mut held = files_on(self.to)?;
        'attempts: for _ in 0..4 * ATTEMPTS {
            // A node writes a run's header after its parts, and so does this order.
            let files = files_on(self.from)?;
            for (name, &length) in &files {
                // Only the node can check a header, so the backup's is compared with that every time.
                if held.insert(name.clone(), length) != Some(length) || is_header(name) {
                    let read = if_present(self.from.read(name, 0..length).in_file(name));
                    match read.map_err(|error| Error::storage(self.from, error))? {
                        Some(bytes) => {
                            self.write_if_new(name, &bytes)?;
                            if !(self.is_sound_run)(self.from, name, &bytes) {
                                // It is then read back like an older file, and mended or named.
                                self.written.remove(name);
                            }
                        }
                        None => {
                            held.remove(name);
                            continue 'attempts;
                        }
                    }
                }
            }
            return Ok(files.into_keys().filter(|name| is_header(name)).collect());
        }
        Err(Error::BackupRefused(format!(
            "{} is still making its runs of payment ids; try again, or back up another replica",
            self.from.label()
        )))
    }

    pub(super) fn remove_merged(&self, headers: &[String]) -> Result<(), Error> {
        let whole = Vec::from_iter(headers.iter().filter_map(|name| lists_of(name)));
        let is_merged = |lists: Lists| {
            let holds = |run: &Lists| run.contains(lists.start()) && run.contains(lists.end());
            !whole.contains(&lists) && whole.iter().any(holds)
        };
        let names = files_on(self.to)?.into_keys();
        self.remove(IDS, names.filter(|it| lists_of(it).is_some_and(is_merged)))
    }
}
