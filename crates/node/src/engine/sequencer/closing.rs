//! Closes a segment that is full by its bytes, however few transactions it has.
//!
//! Without this: one operator sets `snapshot_every` very high; the open segment outgrows what any
//! reader takes of it; and the archive is said to hold payments that it cannot give back.
//!
//! Every release closes a segment by that setting alone, and checks that its leader did. So the
//! leader lowers the setting to what the segment holds, in a transaction that closes it, and raises
//! it again in the same block.

use kedge_books::{Change, Directory, Request};
use kedge_store::bounds::Fill;

/// If the directory refuses the change, it is tried again after this many entries.
const RETRY_ENTRIES: u64 = 1000;

#[derive(Default)]
pub struct Closing {
    /// How many entries the segment had at the last try.
    tried_at: Option<u64>,
}

impl Closing {
    /// The request that must have the next block to itself, if any.
    pub fn due(&mut self, fill: Fill, directory: &Directory) -> Option<Request> {
        let every = directory.snapshot_every();
        if !fill.is_full() {
            self.tried_at = None;
            return None;
        }
        if (self.tried_at).is_some_and(|tried_at| fill.entries < tried_at + RETRY_ENTRIES) {
            return None;
        }
        self.tried_at = Some(fill.entries);
        // The change is itself a transaction, provided that it changes something.
        let lowered = match fill.transactions + 1 {
            same if same == every => fill.transactions.max(1),
            other => other,
        };
        // A setting that payments cannot keep to stays lowered.
        let after = every.min(lowered.max(Directory::DEFAULT_SNAPSHOT_EVERY));
        tracing::warn!(
            "the open segment has {} bytes in {} entries, so it is closed early; snapshot_every is \
             {after} from now on",
            fill.bytes,
            fill.entries
        );
        let settings = [lowered]
            .into_iter()
            .chain((after != lowered).then_some(after));
        Some(Request::Changes(
            settings.map(Change::SnapshotEvery).collect(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the leader sets `snapshot_every` to, in turn, in its one block.
    fn settings(fill: Fill, every: u64) -> Vec<u64> {
        let (mut closing, mut directory) = (Closing::default(), Directory::default());
        directory.apply(&Change::SnapshotEvery(every)).unwrap();
        let changes = match closing.due(fill, &directory) {
            Some(Request::Changes(changes)) => changes,
            _ => Vec::new(),
        };
        assert!(closing.due(fill, &directory).is_none());
        let setting = |change| match change {
            Change::SnapshotEvery(every) => every,
            _ => panic!("it changes nothing else"),
        };
        changes.into_iter().map(setting).collect()
    }

    fn fill(bytes: u64, entries: u64, transactions: u64) -> Fill {
        Fill {
            bytes,
            entries,
            transactions,
            ..Fill::default()
        }
    }

    #[test]
    fn the_longest_payments_in_blocks_of_their_own_never_move_the_default() {
        assert_eq!(
            settings(fill(199_999 * 1800, 399_998, 199_999), 200_000),
            [0; 0]
        );
    }

    #[test]
    fn empty_blocks_close_a_segment_and_leave_the_setting() {
        let swollen = fill(15 << 20, 70_000, 12);
        assert_eq!(settings(swollen, 1000), [13, 1000]);
        assert_eq!(settings(swollen, 13), [12, 13]);
    }

    #[test]
    fn a_setting_that_is_too_high_stays_lowered() {
        let large = fill(512 << 20, 100, 500_000);
        assert_eq!(settings(large, u64::MAX), [500_001]);
    }
}
