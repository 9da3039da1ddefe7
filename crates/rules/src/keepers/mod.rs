//! The decisions by which keepers know where the ledger ends, and whether an identity is over.
//!
//! A keeper is a node that somebody else administers. It only appends, and nothing is released
//! until a majority of keepers has it. Keepers may crash or fall silent. Any number may lose what
//! they held and know it, or one at a time without knowing, while a majority loses nothing. They do
//! not understate what they hold.
//!
//! Invariant: what a majority of keepers that count has once held, be it an entry, a fence or a
//! record, some member of every later such majority holds.
//!
//! Logs are compared only by asking whether one *holds* an [`End`]: whether it has that root at that
//! seqno. Wherever a log does not hold a keeper's end, that keeper is as good as silent. Keepers are
//! named as replicas are, by [`ReplicaId::of`](kedge_store::ReplicaId::of) their keys.

mod accepting;
mod answer;
mod branches;
mod ending;
mod founding;
mod lists;
mod past;
mod recovery;
mod release;
mod standing;
#[cfg(test)]
mod tests;
pub mod times;
pub mod unattended;
pub mod verdict;
mod waking;

pub use accepting::{Accepting, needs_acceptances};
pub use answer::{Answer, End, Lead, Start, Starts, Tally};
pub use branches::{are_rivals, choose_by_hand};
pub use ending::{Authority, Ending, Fenced, LONGEST_JUMP, NotFenced};
pub use founding::{may_enlist, once_enlisted};
pub use lists::{List, ids, in_force, keepers_in, listing, may_follow, next_list, wanted};
pub use past::{Past, outruns, settled};
pub use recovery::{Choice, Grounds, PossibleLoss, Report, Reports, choose};
pub use release::Kept;
pub use standing::{Append, Disk, Standing};
pub use waking::{Heard, Waking, Witness};
