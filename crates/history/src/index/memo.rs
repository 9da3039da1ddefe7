//! What the index holds only in memory, saved for the next start under a disk budget.
//!
//! A file is believed only with the ledger's root where it ends, and the growing run has no file.
//! Both come from segments that a budget drops. The archive falls silent, and a replica restarts: it
//! can rule out nothing, so every file of payments is refused.
//!
//! Invariant: a memo speaks only of the ledger up to one root. It is taken only under this node's
//! code, and if this history has that very root, so a false or old one can hide nothing.

use std::ops::Range;

use kedge_books::TILE;
use kedge_store::{Disk, write_atomic};
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};

use super::{Key, Recent, Shared};
use crate::History;

const FOLDER: &str = "index/memo";
pub(super) const NAME: &str = "index/memo/newest";
/// Several times that of a run which is all but whole.
const LARGEST: u64 = 32 << 20;

#[derive(Serialize, Deserialize)]
struct Memo {
    /// Where the sealed segments ended, and the ledger's root there.
    top: (u64, [u8; 32]),
    /// The least recently used first.
    roots: Vec<(u64, [u8; 32])>,
    tiles: Range<u64>,
    postings: Vec<(u32, u16)>,
}

/// Where the sealed segments and the growing run end, and how many roots are known.
pub(super) type Extent = (Seqno, u64, usize);

/// It changes when a new memo would say more.
pub(super) fn extent(shared: &Shared, top: Seqno) -> Extent {
    let tiles = shared.recent.read().tiles.end.min(top.0 / TILE);
    (top, tiles, shared.roots.lock().len())
}

pub(super) fn save(shared: &Shared, history: &History, disk: &dyn Disk) -> kedge_store::Result<()> {
    let top = &history.open().head().start;
    let sealed = top.seqno().0 / TILE;
    let roots = Vec::from_iter(shared.roots.lock().iter().map(|it| (*it.0, it.1.0)));
    let recent = shared.recent.read();
    let tiles = match recent.tiles.start..recent.tiles.end.min(sealed) {
        tiles if tiles.is_empty() => 0..0,
        tiles => tiles,
    };
    let postings = (recent.postings.iter()).filter(|it| tiles.start + u64::from(it.1) < tiles.end);
    let memo = Memo {
        top: (top.seqno().0, top.root().0),
        roots: Vec::from_iter(roots.into_iter().rev().filter(|it| it.0 <= sealed)),
        postings: postings.map(|(key, tile)| (key.0, *tile)).collect(),
        tiles,
    };
    drop(recent);
    let mut bytes = postcard::to_stdvec(&memo).expect("numbers have a postcard form");
    bytes.extend(code(shared, &bytes));
    write_atomic(disk, NAME, &bytes)
}

/// Takes in the memo, if it is of this history. Gives where it ends. Reads only the node's own disk.
pub(super) fn load(shared: &Shared, history: &History, disk: &dyn Disk) -> Option<Seqno> {
    // Anything else here is one that a crash left unfinished.
    for (name, _) in disk.list(FOLDER).ok()?.iter().filter(|it| it.0 != NAME) {
        let _ = disk.remove(name);
    }
    let (bytes, _) = disk.read_end(NAME, LARGEST).ok()?;
    let (packed, found) = bytes.split_last_chunk()?;
    (code(shared, packed) == *found).then_some(())?;
    let memo: Memo = postcard::from_bytes(packed).ok()?;
    let (top, start) = (Seqno(memo.top.0), &history.open().head().start);
    let root = match top == start.seqno() {
        true => start.root(),
        false => history.on_own_disk().root_at(top).ok()??,
    };
    (root.0 == memo.top.1).then_some(())?;
    for (tiles, root) in memo.roots {
        shared.roots.lock().put(tiles, Hash(root));
    }
    let postings = memo.postings.into_iter();
    *shared.recent.write() = Recent {
        tiles: memo.tiles,
        postings: postings.map(|(key, tile)| (Key(key), tile)).collect(),
    };
    Some(top)
}

fn code(shared: &Shared, packed: &[u8]) -> [u8; 32] {
    let key = blake3::derive_key("kedge account index memo", &shared.secret);
    let mut hasher = blake3::Hasher::new_keyed(&key);
    hasher.update(&[shared.shape.run_bits, shared.shape.fan_bits]);
    hasher.update(packed).finalize().into()
}
