//! Compresses each of the leader's entries once, for all its followers and keepers.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, join_all};
use kedge_protocol::{Entries, pack};
use kedge_store::{Entry, EntryId};
use kedge_tasks::offload;
use parking_lot::Mutex;

/// A shorter entry is sent plain. Blocks are that short only while the link has room.
const SHORTEST_BYTES: usize = 4 << 10;
/// A longer entry takes long enough to pack that it would delay other tasks.
const INLINE_BYTES: usize = 64 << 10;
/// Counted before packing. Keepers are sent a block only once it is committed, so this covers the
/// blocks that are in flight at the peak.
const REMEMBERED_BYTES: usize = 48 << 20;
const REMEMBERED_ENTRIES: usize = 128;

/// Packs the entries of one log, in which an id names one entry, and remembers the newest.
#[derive(Default)]
pub struct Packer {
    newest: Mutex<BTreeMap<EntryId, (usize, Packing)>>,
}

/// Any sender that waits for it drives it, so a stalled one holds up no other.
type Packing = Shared<BoxFuture<'static, Bytes>>;

impl Packer {
    pub fn would_pack(entry: &Entry) -> bool {
        entry.encoded_len() >= SHORTEST_BYTES
    }

    pub async fn pack(&self, plain: Vec<Entry>) -> Entries {
        let packing = |it| OptionFuture::from(Self::would_pack(it).then(|| self.packing(it)));
        let packed = join_all(Vec::from_iter(plain.iter().map(packing))).await;
        Entries::new(plain, packed)
    }

    fn packing(&self, entry: &Entry) -> Packing {
        let mut newest = self.newest.lock();
        if let Some((_, begun)) = newest.get(&entry.id) {
            return begun.clone();
        }
        let (id, length) = (entry.id, entry.encoded_len());
        let entry = entry.clone();
        let work = move || pack(&entry);
        let packing = match length <= INLINE_BYTES {
            true => async move { work() }.boxed().shared(),
            false => offload(work).boxed().shared(),
        };
        newest.insert(id, (length, packing.clone()));
        while newest.len() > REMEMBERED_ENTRIES
            || newest.values().map(|(length, _)| length).sum::<usize>() > REMEMBERED_BYTES
        {
            newest.pop_first();
        }
        packing
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{Index, Membership, Payload, ReplicaId};
    use kedge_trust::Term;

    use super::*;

    fn entry((term, index): (u64, u64)) -> Entry {
        let members = Membership {
            voters: vec![(0..4000).map(ReplicaId).collect()],
            ..Membership::default()
        };
        let (term, index) = (Term(term), Index(index));
        Entry {
            id: EntryId { term, index },
            payload: Payload::Members(members.into()),
        }
    }

    #[tokio::test]
    async fn an_entry_is_packed_once_whatever_a_laggard_is_sent() {
        let packer = Packer::default();
        let pack = |id| packer.packing(&entry(id));
        let first = pack((1, 1000)).await;
        for index in 0..300 {
            pack((1, index)).await;
        }
        assert_eq!(pack((1, 1000)).await.as_ptr(), first.as_ptr());
        assert_ne!(pack((2, 1000)).await, first);
        assert_eq!(packer.newest.lock().len(), REMEMBERED_ENTRIES);
    }
}
