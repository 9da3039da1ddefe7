//! Which keepers an operator's word may move to an identity that no keeper has signed for.
//!
//! To the identity that it leaves, such a keeper is as good as destroyed. Under the new one it has
//! said nothing, like the keepers of a new ledger.

use super::standing::Disk;

/// Whether a keeper may leave for the last resort or an import. `has_kept_nothing` says that its log
/// is an opening, and that no keeper of that opening's list held anything before it.
///
/// Five keepers hold a payment. Two operators lead them all to a history without it, and no recovery
/// could bring it back. So one that vouches for anything stays behind.
pub fn may_enlist(disk: Disk, has_kept_nothing: bool) -> bool {
    match disk {
        Disk::New | Disk::Emptied => true,
        Disk::Whole => has_kept_nothing,
        Disk::Owes(_) => false,
    }
}

/// How an enlisted keeper's disk stands. What it lost under an earlier identity was given up with that.
///
/// An enlisted keeper counts, holds a payment and is emptied. A rerun enlists it again. If it passed
/// for new, it could wake others with only the opening.
pub fn once_enlisted(disk: Disk, has_counted_here: bool) -> Disk {
    match disk {
        Disk::Emptied if !has_counted_here => Disk::New,
        disk => disk,
    }
}
