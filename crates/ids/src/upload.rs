//! Keeps a copy of each merged run in the archive, so that a recovery onto empty machines fetches
//! filters, and need not make them again from every segment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kedge_history::{ArchiveTurn, Error};
use kedge_store::ids::IDS;
use kedge_store::{InFile, if_sound};

use crate::follow::View;

const LIST_EVERY: Duration = Duration::from_secs(30);
/// Copies that were there already are compared no faster than one in this time.
const COMPARE_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Uploader {
    next_listing: Duration,
    next_comparison: Duration,
    /// The version of each file in the last listing.
    listed: BTreeMap<String, u64>,
    /// The files that were found right, or written, and have not been seen to change.
    sound: BTreeSet<String>,
}

impl Uploader {
    /// Uploads or compares one file, and says whether there was one. Blocks.
    pub fn step(
        &mut self,
        archive: &ArchiveTurn,
        view: &View,
        now: Duration,
    ) -> Result<bool, Error> {
        let runs = Vec::from_iter(
            view.lasting()
                .filter(|run| run.span.level > 0 && run.is_stored()),
        );
        let failed = |error| Error::storage(archive.files(), error);
        if !runs.is_empty() && now >= self.next_listing {
            let listed = BTreeMap::from_iter(
                archive
                    .files()
                    .list_versions(IDS)
                    .in_file(IDS)
                    .map_err(failed)?,
            );
            let is_unchanged = |name: &String| {
                (listed.get(name))
                    .is_some_and(|now| self.listed.get(name).is_none_or(|then| then == now))
            };
            self.sound.retain(is_unchanged);
            (self.listed, self.next_listing) = (listed, now + LIST_EVERY);
        }
        let mut files = runs.iter().flat_map(|run| {
            let parts = run
                .parts
                .iter()
                .map(move |part| (part.name.clone(), run, Some(part)));
            parts.chain([(run.header_name(), run, None)])
        });
        let is_due = |name: &String| {
            !self.sound.contains(name)
                && (now >= self.next_comparison || !self.listed.contains_key(name))
        };
        let Some((name, run, part)) = files.find(|(name, ..)| is_due(name)) else {
            return Ok(false);
        };
        let near = view.files().near();
        let own: Bytes = match part {
            Some(part) => part
                .file(&near)
                .map_err(|error| Error::storage(&*near.disk, error))?,
            None => run.header_file(None).into(),
        };
        let mut held = None;
        if self.listed.contains_key(&name) {
            self.next_comparison = now + COMPARE_EVERY;
            let read = archive
                .files()
                .read(&name, 0..own.len() as u64 + 1)
                .in_file(&name);
            // A copy in cold storage is of no use to a recovery.
            if !read.as_ref().is_err_and(kedge_store::Error::is_cold) {
                held = if_sound(read).map_err(failed)?;
            }
        }
        if held.as_ref() != Some(&own) {
            archive.put(&name, own)?;
        }
        self.sound.insert(name);
        Ok(true)
    }
}
