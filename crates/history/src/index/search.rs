//! From accounts or texts to the stretches of the ledger that may mention it.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;

use kedge_books::TILE;
use kedge_trust::Seqno;

use super::file::NodeFile;
use super::{AccountIndex, LEVELS, Node, Posting, Shared, Wanted, seqnos_of, tile_of};
use crate::History;
use crate::budget::give_way;

/// The most tiles in one stretch.
const STRETCH: u64 = 32;
const MOST_MISSED: usize = 64;
/// A reader that has had to read this many runs blind has the index made at once.
const BLIND_RUNS: u64 = 2;

/// The children of a node, each with what it may mention, in order. `None` if the index cannot say.
type Children = Option<Vec<(u16, Wanted)>>;

pub(crate) struct Search<'a> {
    shared: &'a Shared,
    history: &'a History,
    /// In order. All are accounts, or all are texts.
    wanted: Vec<Wanted>,
    /// The nodes below this level hold them.
    levels: u8,
    /// The tiles that the unfinished run covers, and those of them that mention the account.
    recent: (Range<u64>, BTreeSet<u16>),
    /// The node last read at each level.
    read: [Option<(Node, Children)>; LEVELS as usize],
    /// The nodes that could not be used, each with the bucket that was wanted.
    missed: Vec<(Node, usize)>,
    /// How many tiles it has given out only because the index could not say.
    blind: u64,
}

impl<'a> Search<'a> {
    /// It is asked about no seqno before `from`.
    pub fn new(
        index: &'a AccountIndex,
        history: &'a History,
        mut wanted: Vec<Wanted>,
        from: Seqno,
    ) -> Self {
        let shared = &*index.0;
        wanted.sort_unstable();
        let recent = shared.recent.read();
        let is_earlier =
            |(_, tile): &Posting| recent.tiles.start + u64::from(*tile) < tile_of(from);
        let later = &recent.postings[recent.postings.partition_point(is_earlier)..];
        let found = later
            .iter()
            .filter(|(key, _)| wanted.binary_search_by_key(key, |it| it.key).is_ok());
        Self {
            recent: (recent.tiles.clone(), found.map(|(_, tile)| *tile).collect()),
            shared,
            history,
            levels: wanted.first().map_or(0, |it| it.key.levels()),
            wanted,
            read: Default::default(),
            missed: Vec::new(),
            blind: 0,
        }
    }

    /// The first stretch of `seqnos` that may mention the account. Nothing before it does.
    pub fn first_in(&mut self, seqnos: RangeInclusive<Seqno>) -> Option<RangeInclusive<Seqno>> {
        let (from, last) = seqnos.into_inner();
        self.wanted.first()?;
        let end = last.0.div_ceil(TILE);
        let start = self
            .first_tile(tile_of(from), end)
            .filter(|_| from <= last)?;
        let mut tiles = start..start + 1;
        while tiles.end < end.min(start + STRETCH) && self.skip(tiles.end) == tiles.end {
            tiles.end += 1;
        }
        let (first, stop) = seqnos_of(tiles).into_inner();
        Some(first.max(from)..=stop.min(last))
    }

    /// The last seqno that can be ruled out with no more of the index than `seqno` needs.
    pub fn reach(&self, seqno: Seqno) -> Seqno {
        let (shape, top) = (self.shared.shape, self.levels.checked_sub(1));
        let node = top.map(|top| shape.node_over(tile_of(seqno), top));
        node.map_or(Seqno(u64::MAX), |node| *seqnos_of(shape.tiles(node)).end())
    }

    /// Whether the index can say something of every part of `seqnos`.
    pub fn covers(&mut self, seqnos: RangeInclusive<Seqno>) -> bool {
        let (mut tile, shape) = (tile_of(*seqnos.start()), self.shared.shape);
        while tile * TILE < seqnos.end().0 {
            let mut nodes = (0..self.levels)
                .rev()
                .map(|level| shape.node_over(tile, level));
            tile = match nodes.find(|node| self.children(*node).is_some()) {
                Some(node) => shape.tiles(node).end,
                None if self.recent.0.contains(&tile) => self.recent.0.end,
                // The worker is never more than a stretch behind for long.
                None => {
                    return tile >= self.recent.0.end
                        && seqnos.end().0 <= (self.recent.0.end + STRETCH) * TILE;
                }
            };
        }
        true
    }

    fn first_tile(&mut self, mut tile: u64, end: u64) -> Option<u64> {
        while tile < end {
            match self.skip(tile) {
                same if same == tile => return Some(tile),
                later => tile = later,
            }
        }
        None
    }

    /// `tile` if it may mention the account, or else a later one before which none does.
    fn skip(&mut self, tile: u64) -> u64 {
        let (covered, found) = &self.recent;
        if covered.contains(&tile) {
            let next = found.range((tile - covered.start) as u16..).next();
            return next.map_or(covered.end, |next| covered.start + u64::from(*next));
        }
        let (shape, mut is_blind) = (self.shared.shape, true);
        for level in (0..self.levels).rev() {
            let node = shape.node_over(tile, level);
            let (tiles, bits) = (
                shape.tiles(node),
                shape.tile_bits(level) - shape.child_bits(level),
            );
            let Some(children) = self.children(node) else {
                continue;
            };
            let own = ((tile - tiles.start) >> bits) as u16;
            match children.get(children.partition_point(|it| it.0 < own)) {
                Some(&(next, _)) if next == own => is_blind = level > 0,
                Some(&(next, _)) => return tiles.start + (u64::from(next) << bits),
                None => return tiles.end,
            }
        }
        self.blind +=
            u64::from(is_blind && self.history.in_memory(Seqno(tile * TILE + 1)).is_none());
        tile
    }

    fn children(&mut self, node: Node) -> &Children {
        let level = usize::from(node.level);
        let known = self.read[level].take().filter(|(known, _)| *known == node);
        let read = known.unwrap_or_else(|| (node, self.look_up(node)));
        &self.read[level].insert(read).1
    }

    fn look_up(&mut self, node: Node) -> Children {
        let (shared, history) = (self.shared, self.history);
        if *seqnos_of(shared.shape.tiles(node)).end() > history.seqno() {
            return None;
        }
        let wanted = self.wanted_in(node);
        let mut failed = wanted.first().map_or(0, |it| it.key.bucket());
        if let Some(file) = NodeFile::open(shared, history, node) {
            match self.read_file(&file, &wanted) {
                Ok(children) => return Some(children),
                Err(bucket) => failed = bucket,
            }
            if wanted.iter().all(|it| it.is_in_former)
                && let Ok(children) = self.read_file(&file.former(), &wanted)
            {
                return Some(children);
            }
        }
        self.missed.push((node, failed));
        None
    }

    /// What the node's parent has not ruled out there.
    fn wanted_in(&self, node: Node) -> Vec<Wanted> {
        let bits = self.shared.shape.fan_bits;
        match self.read.get(usize::from(node.level) + 1) {
            Some(Some((parent, Some(children)))) if parent.position == node.position >> bits => {
                let own = (node.position % (1 << bits)) as u16;
                let here = children.iter().filter(|(child, _)| *child == own);
                here.map(|(_, wanted)| *wanted).collect()
            }
            _ => self.wanted.clone(),
        }
    }

    /// Fails with a bucket that does not verify.
    fn read_file(&self, file: &NodeFile, wanted: &[Wanted]) -> Result<Vec<(u16, Wanted)>, usize> {
        let mut children = Vec::new();
        for wanted in wanted.chunk_by(|one, next| one.key.bucket() == next.key.bucket()) {
            let bucket = wanted[0].key.bucket();
            let postings = file.postings(bucket);
            let postings = postings.ok_or(bucket)?;
            for wanted @ Wanted { key, .. } in wanted {
                let later = &postings[postings.partition_point(|it| it.0 < *key)..];
                let own = later.iter().take_while(|it| it.0 == *key);
                children.extend(own.map(|(_, child)| (*child, *wanted)));
            }
            give_way();
        }
        children.sort_unstable();
        Ok(children)
    }
}

/// Tells the worker what was missed. Short reads leave the archive to history's verification first.
impl Drop for Search<'_> {
    fn drop(&mut self) {
        let shared = self.shared;
        if self.blind == 0 && self.missed.is_empty() {
            return;
        }
        let is_long = self.blind >= BLIND_RUNS << shared.shape.run_bits;
        if is_long || shared.is_verified.load(Ordering::Relaxed) {
            let mut missed = shared.missed.lock();
            let room = MOST_MISSED.saturating_sub(missed.len());
            missed.extend(self.missed.drain(..).take(room));
            shared.is_wanted.store(true, Ordering::Relaxed);
        } else {
            shared.was_missed.store(true, Ordering::Relaxed);
        }
    }
}
