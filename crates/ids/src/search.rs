//! One look-up: from ids to leads, which takes only memory, and from leads to transactions.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_books::{IdEntry, IdKey, TILE};
use kedge_history::History;
use kedge_reader::read_all;
use kedge_trust::{Seqno, Time, leaf};

use crate::cover::Lead;
use crate::follow::View;

/// More reads than this are made several at a time.
const READS_IN_TURN: usize = 16;

/// An id, with the time in it if it is a UUIDv7.
pub type Sought = (IdKey, Option<Time>);

/// Where each id may be, by its position among those sought. An id that has no lead is unused.
pub type Leads = Vec<(usize, IdKey, Lead)>;

/// The leaves that were found, each with its id's position.
pub type Found = Vec<(usize, Bytes)>;

/// Which sources a search may wait for.
#[derive(Clone, Copy)]
pub enum Reach {
    OwnDisk,
    All,
}

impl View {
    /// Where these ids may have been used after that seqno.
    pub fn screen(&self, ids: impl Iterator<Item = Sought>, after: Seqno) -> Leads {
        let mut leads = Vec::new();
        for (position, (key, date)) in ids.enumerate() {
            let open = self.open.read().get(&key).copied();
            if let Some(seqno) = open.filter(|seqno| *seqno <= self.history.seqno()) {
                leads.push((position, key, Lead::At(seqno)));
            } else if let Some(last) = &self.sealed.last {
                let sealed = self.cover.leads(|| last.fingerprint(&key), date, after);
                leads.extend(sealed.map(|lead| (position, key, lead)));
            }
        }
        leads
    }

    /// The seqnos that the leads give, each with its id's position. Blocks, but only for this disk.
    pub fn matches(&self, leads: &Leads) -> kedge_store::Result<Vec<(usize, Seqno)>> {
        let (files, mut all) = (self.files().near(), Vec::new());
        for ((position, ..), seqnos) in leads.iter().zip(read_each(leads, |it| it.2.seqnos(&files)))
        {
            all.extend(seqnos?.into_iter().map(|seqno| (*position, seqno)));
        }
        Ok(all)
    }

    /// Follows every lead to its end. Fails, with its position, if an id was neither found nor ruled
    /// out. Blocks.
    pub fn resolve(&self, leads: &Leads, reach: Reach) -> Result<Found, (usize, String)> {
        let (files, history) = match reach {
            Reach::OwnDisk => (self.files().near(), self.history.on_own_disk()),
            Reach::All => (self.files(), self.history.impatient()),
        };
        let matches = read_each(leads, |(.., lead)| lead.seqnos(&files));
        let leaves = leaves_at(
            &history,
            matches.iter().flatten().flatten().copied().collect(),
        );
        let (mut found, mut doubts) = (BTreeMap::new(), Vec::new());
        for ((position, key, _), seqnos) in leads.iter().zip(&matches) {
            doubts.extend(
                seqnos
                    .as_ref()
                    .err()
                    .map(|why| (*position, why.to_string())),
            );
            for seqno in seqnos.iter().flatten() {
                match &leaves[seqno] {
                    Ok(leaf) if IdEntry::in_leaf(leaf).any(|id| id.key() == *key) => {
                        // An id that was forgotten may have been used again. Each leaf begins with its seqno.
                        let newest = found.remove(position).max(Some(leaf.clone()));
                        found.extend(newest.map(|leaf| (*position, leaf)));
                    }
                    // Another id has the same fingerprint.
                    Ok(_) => {}
                    Err(why) => doubts.push((*position, why.clone())),
                }
            }
        }
        let doubt = doubts
            .into_iter()
            .find(|(position, _)| !found.contains_key(position));
        doubt.map_or_else(|| Ok(found.into_iter().collect()), Err)
    }
}

/// Reads neighbours together, since the payments of a repeated request lie side by side.
fn leaves_at(history: &History, mut seqnos: Vec<Seqno>) -> BTreeMap<Seqno, Result<Bytes, String>> {
    seqnos.sort_unstable();
    seqnos.dedup();
    let groups = Vec::from_iter(seqnos.chunk_by(|a, b| b.0 - a.0 <= TILE));
    let read = read_each(&groups, |group| {
        history.select(group[0]..=group[group.len() - 1], |seqno, _| {
            group.binary_search(&seqno).is_ok()
        })
    });
    let mut leaves = BTreeMap::new();
    for (group, read) in groups.iter().zip(read) {
        let why = read
            .as_ref()
            .map_or_else(ToString::to_string, |_| String::new());
        leaves.extend(group.iter().map(|seqno| (*seqno, Err(why.clone()))));
        leaves.extend(
            read.into_iter()
                .flatten()
                .filter_map(|it| Some((leaf::seqno(&it)?, Ok(it)))),
        );
    }
    leaves
}

fn read_each<I: Sync, T: Send>(items: &[I], read: impl Fn(&I) -> T + Sync) -> Vec<T> {
    let turns = Vec::from_iter(items.chunks(READS_IN_TURN.max(items.len() / READS_IN_TURN)));
    let read = |turn: &&[I]| Vec::from_iter(turn.iter().map(&read));
    match turns.as_slice() {
        [only] => read(only),
        _ => read_all(&turns, read).into_iter().flatten().collect(),
    }
}
