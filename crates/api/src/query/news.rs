//! What a stretch of the ledger touched, by which a node knows which feeds to wake.
//!
//! It is only a hint. A feed that is woken runs its own query, under its own caller's rights.

use kedge_books::{Mention, hold_parties, is_closing, mention, parties, readers};
use kedge_history::History;
use kedge_trust::{Seqno, Time, leaf};
use kedge_wire::Kinds;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{PageQuery, Start};

/// A longer stretch is taken to concern everyone.
const MOST_TRANSACTIONS: u64 = 1 << 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// The stretch's last transaction, and its time.
    pub end: Seqno,
    time: Option<Time>,
    /// Sorted. `None` stands for all.
    keys: Option<Vec<u32>>,
}

/// What a feed waits for.
pub struct Interest {
    /// Any of these wakes it. With none, any transaction does.
    keys: Vec<u32>,
    /// The same among what its bank may read. Being woken by more would show in the node's metrics.
    own_key: Option<u32>,
    /// Whether it also shows changes to keys and accounts.
    has_changes: bool,
    from: Seqno,
    since: Option<Time>,
    until: Option<Time>,
}

#[derive(Clone, Copy)]
enum Topic {
    Account,
    Bank,
    Reference,
    Change,
    /// A bank's holds and their endings.
    Holds = 5,
}

impl Topic {
    fn key(self, text: impl AsRef<[u8]>) -> u32 {
        xxh3_64_with_seed(text.as_ref(), self as u64) as u32
    }

    fn key_of_bank(self, bank: &[u8], text: &[u8]) -> u32 {
        xxh3_64_with_seed(text, xxh3_64_with_seed(bank, self as u64)) as u32
    }
}

impl News {
    /// Of all after `seen`.
    pub(super) fn after(history: &History, seen: Seqno) -> Self {
        let (end, mut keys) = (history.seqno(), Vec::new());
        let note = |_, leaf: &[u8]| {
            if let Some(Mention::Payment {
                from,
                to,
                reference,
                ..
            }) = mention(leaf)
            {
                keys.extend([from, to].map(|id| Topic::Account.key(id)));
                keys.push(Topic::Reference.key(reference));
                let topics = [
                    parties(leaf).map(|_| Topic::Bank),
                    hold_parties(leaf).map(|_| Topic::Holds),
                ];
                for bank in readers(leaf) {
                    keys.extend(topics.iter().flatten().map(|topic| topic.key(bank)));
                    keys.extend([from, to].map(|id| Topic::Account.key_of_bank(bank, id)));
                    keys.push(Topic::Reference.key_of_bank(bank, reference));
                }
            } else if !is_closing(leaf)
                && !matches!(
                    leaf::kind(leaf),
                    Some(leaf::Kind::Evidence | leaf::Kind::IdRuns)
                )
            {
                keys.push(Topic::Change.key(""));
            }
            false
        };
        let is_short = (end.0.checked_sub(seen.0)).is_some_and(|count| count <= MOST_TRANSACTIONS);
        let is_read = is_short && history.select(seen.next()..=end, note).is_ok();
        keys.sort_unstable();
        keys.dedup();
        Self {
            end,
            time: history.time_of(end).ok().flatten(),
            keys: is_read.then_some(keys),
        }
    }

    pub fn may_concern(&self, feed: &Interest) -> bool {
        let Some(keys) = &self.keys else {
            return true;
        };
        let has = |key| keys.binary_search(&key).is_ok();
        let has_come = |time: Time| self.time.is_none_or(|now| now >= time);
        let is_named = feed.keys.is_empty() || feed.keys.iter().copied().any(has);
        let is_touched = (is_named && feed.own_key.is_none_or(has))
            || (feed.has_changes && has(Topic::Change.key("")));
        let has_begun = self.end >= feed.from && feed.since.is_none_or(has_come);
        (has_begun && is_touched) || feed.until.is_some_and(has_come)
    }
}

impl Interest {
    /// That of a page for `bank`, or else for one who reads everything.
    pub fn of(
        bank: Option<&str>,
        page: &PageQuery,
        reference: Option<&str>,
        is_by_id: bool,
    ) -> Self {
        let account = (page.filter.account.as_deref()).map(|id| (Topic::Account, id));
        let subject = reference.map(|text| (Topic::Reference, text)).or(account);
        let own = |((topic, text), bank): ((Topic, &str), &str)| {
            topic.key_of_bank(bank.as_bytes(), text.as_bytes())
        };
        let topics: &[_] = match page.filter.kinds {
            Some(Kinds::Holds) => &[Topic::Holds],
            _ if is_by_id => &[Topic::Bank, Topic::Holds],
            _ => &[Topic::Bank],
        };
        Self {
            keys: match subject {
                Some((topic, text)) => vec![topic.key(text)],
                None => (topics.iter().filter_map(|it| Some(it.key(bank?)))).collect(),
            },
            own_key: subject.zip(bank).map(own),
            // A cancellation is news as a change is.
            has_changes: is_by_id || matches!(page.filter.kinds, Some(Kinds::All | Kinds::Changes)),
            from: match page.start {
                Start::From(from) => from,
                Start::Cursor(cursor) => cursor.next,
            },
            since: page.filter.since,
            until: page.filter.until,
        }
    }
}
