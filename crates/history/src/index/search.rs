//! From an account to the stretches of the ledger that may mention it.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;

use kedge_books::TILE;
use kedge_trust::Seqno;

use super::file::NodeFile;
use super::{AccountIndex, Key, LEVELS, Node, Shared, Topic, seqnos_of, tile_of};
use crate::History;

/// The most tiles in one stretch.
const STRETCH: u64 = 32;
const MOST_MISSED: usize = 64;

/// The children of a node that may mention the account. `None` if the index cannot say.
type Children = Option<BTreeSet<u16>>;

pub(crate) struct Search<'a> {
    shared: &'a Shared,
    history: &'a History,
    keys: Vec<Key>,
    /// The tiles that the unfinished run covers, and those of them that mention the account.
    recent: (Range<u64>, BTreeSet<u16>),
    /// The node last read at each level.
    read: [Option<(Node, Children)>; LEVELS as usize],
}

impl<'a> Search<'a> {
    pub fn new(index: &'a AccountIndex, history: &'a History, id: &str, topics: &[Topic]) -> Self {
        let shared = &*index.0;
        let keys = Vec::from_iter(topics.iter().map(|topic| shared.key(*topic, id.as_bytes())));
        let recent = shared.recent.read();
        let found = recent.postings.iter().filter(|(key, _)| keys.contains(key));
        Self {
            recent: (recent.tiles.clone(), found.map(|(_, tile)| *tile).collect()),
            shared,
            history,
            keys,
            read: Default::default(),
        }
    }

    /// The first stretch of `seqnos` that may mention the account. Nothing before it does.
    pub fn first_in(&mut self, seqnos: RangeInclusive<Seqno>) -> Option<RangeInclusive<Seqno>> {
        let (from, last) = seqnos.into_inner();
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
        let shape = self.shared.shape;
        for level in (0..LEVELS).rev() {
            let node = shape.node_over(tile, level);
            let (tiles, bits) = (
                shape.tiles(node),
                shape.tile_bits(level) - shape.child_bits(level),
            );
            let Some(children) = self.children(node) else {
                continue;
            };
            let own = ((tile - tiles.start) >> bits) as u16;
            match children.range(own..).next() {
                Some(&next) if next == own => {}
                Some(&next) => return tiles.start + (u64::from(next) << bits),
                None => return tiles.end,
            }
        }
        if tile > self.recent.0.end + 2 * STRETCH {
            self.shared.is_wanted.store(true, Ordering::Relaxed);
        }
        tile
    }

    fn children(&mut self, node: Node) -> &Children {
        let (shared, history, keys) = (self.shared, self.history, &self.keys);
        let read = &mut self.read[usize::from(node.level)];
        read.take_if(|(known, _)| *known != node);
        &read
            .get_or_insert_with(|| (node, look_up(shared, history, node, keys)))
            .1
    }
}

fn look_up(shared: &Shared, history: &History, node: Node, keys: &[Key]) -> Children {
    if *seqnos_of(shared.shape.tiles(node)).end() > history.seqno() {
        return None;
    }
    let (file, mut children) = (NodeFile::open(shared, history, node), BTreeSet::new());
    for key in keys {
        let postings = file
            .as_ref()
            .and_then(|file| file.postings(&**history.disk(), key.bucket()));
        let Some(postings) = postings else {
            let mut missed = shared.missed.lock();
            if missed.len() < MOST_MISSED {
                missed.insert(node, key.bucket());
            }
            shared.is_wanted.store(true, Ordering::Relaxed);
            return None;
        };
        let own = postings.into_iter().filter(|(found, _)| found == key);
        children.extend(own.map(|(_, child)| child));
    }
    Some(children)
}
