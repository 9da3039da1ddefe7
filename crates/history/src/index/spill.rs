//! Keeps the index within its share of a disk budget, by moving old files to the archive.
//!
//! A file that has moved leaves an empty one in its place. Its buckets carry this node's codes, so
//! the archive can no more falsify them than the disk can. Lower levels go first, since a search
//! reads those only where a higher one has a match.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kedge_store::{Disk, FileSource, write_atomic};

use super::{LEVELS, Node, Shared, memo, tile_of};
use crate::History;

/// The files above the runs may fill one part in so many of the budget.
const SHARES: u64 = 4;

/// Stores a file in the archive, and reads it back.
pub(crate) type Upload = Box<dyn Fn(&str, Bytes) -> io::Result<()> + Send>;

/// What may stay on the disk.
pub(super) struct Limits {
    pub budget: u64,
    /// The first run that keeps its file.
    pub oldest_kept: u64,
    /// Nodes that may have yet to be made from their children.
    pub unmade: Vec<Node>,
}

impl Shared {
    /// Each node has a folder of its own there, which is the one that it had in release 0.4.0.
    fn archived_name(&self, node: Node) -> String {
        let owner = blake3::keyed_hash(&self.former_secret, b"folder").to_hex();
        format!(
            "index/{}/{}-{}.accounts",
            &owner[..16],
            node.level,
            node.position
        )
    }

    /// The source that has `node`'s file, and its name there.
    pub(super) fn locate(
        &self,
        history: &History,
        node: Node,
    ) -> Option<(Arc<dyn FileSource>, String)> {
        Some(match history.disk().length(&node.name()).ok()? {
            0 => (history.archive()?.clone(), self.archived_name(node)),
            _ => (history.disk().clone(), node.name()),
        })
    }

    /// Deletes old runs, counts the rest, and moves one file if they are too many. Gives whether it did.
    pub(super) fn spill(
        &self,
        history: &History,
        disk: &dyn Disk,
        limits: &Limits,
        upload: Option<&Upload>,
    ) -> io::Result<bool> {
        let (end, mut files) = (tile_of(history.seqno().next()), Vec::new());
        for level in 0..LEVELS {
            let count = self.shape.node_over(end, level).position;
            files.extend(Node::list(disk, level, count)?);
        }
        // A file is read whole once more, to make its parent.
        let has_parent = |node: &Node| {
            let parent = self
                .shape
                .node_over(self.shape.tiles(*node).start, node.level + 1);
            self.shape.tiles(parent).end <= end && !limits.unmade.contains(&parent)
        };
        let is_spent =
            |node: &Node| node.level == 0 && node.position < limits.oldest_kept && has_parent(node);
        for (run, _) in files.extract_if(.., |(node, _)| is_spent(node)) {
            disk.remove(&run.name())?;
        }
        let memo = disk.length(memo::NAME).unwrap_or(0);
        let bytes = files.iter().map(|(_, length)| length).sum::<u64>();
        self.bytes.store(bytes + memo, Relaxed);
        files.retain(|(node, length)| node.level > 0 && *length > 0);
        let is_over = files.iter().map(|(_, length)| length).sum::<u64>() > limits.budget / SHARES;
        let oldest = files
            .into_iter()
            .map(|(node, _)| node)
            .filter(has_parent)
            .min();
        let Some((node, upload)) = oldest.filter(|_| is_over).zip(upload) else {
            return Ok(false);
        };
        upload(
            &self.archived_name(node),
            disk.read(&node.name(), 0..u64::MAX)?,
        )?;
        write_atomic(disk, &node.name(), &[])?;
        Ok(true)
    }
}
