//! Which of one identity's signed histories goes on, when too few disks count to go by entry ids.
//!
//! Histories are told apart by their roots. A clone or a rolled-back service shares the identity,
//! the terms and the seqnos of the real one.

use std::cmp::Reverse;

use kedge_trust::{Checkpoint, Completeness, Endorsement, Term};
use serde::{Deserialize, Serialize};

use super::safeguards::Safeguard::{DeadBranchesArePassedOver, SuccessorsAreHeeded};

/// What an identity signed of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedEnd {
    /// That of the last block.
    pub term: Term,
    pub end: Checkpoint,
    /// The highest signed commit point that it holds.
    pub committed: Checkpoint,
}

/// Places in the list that was ranked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ranking {
    pub best: usize,
    /// Those that conflict with the best beyond what an election explains.
    pub forks: Vec<usize>,
}

/// Ranks `histories`, which are listed most trusted first. `holds` says whether the history at a
/// place has a checkpoint's root at its seqno.
///
/// The best holds the highest commit point, and only then do term and size count:
///
/// A leader of term 3 signs a block, sends it to a spare and is deposed. The next leader commits
/// payments of term 2, which a mirror gets. By term alone the spare wins, and they are lost.
///
/// Where commit points contradict each other, the side that is listed first wins:
///
/// Images of the replicas run for a test, and upload to the real archive. They elect more often and
/// pay more than the real service. By any count they win, and the real disk's payments are lost.
pub fn rank(histories: &[SignedEnd], holds: impl Fn(usize, Checkpoint) -> bool) -> Option<Ranking> {
    let holds_commit = |place: usize, of: usize| holds(place, histories[of].committed);
    let mut side: Vec<usize> = Vec::new();
    for place in 0..histories.len() {
        let agrees = |other: &usize| holds_commit(place, *other) || holds_commit(*other, place);
        if side.iter().all(agrees) {
            side.push(place);
        }
    }
    let highest = *(side.iter()).max_by_key(|place| histories[**place].committed.seqno)?;
    side.retain(|place| *place == highest || holds_commit(*place, highest));
    let order = |place: &usize| {
        let SignedEnd { term, end, .. } = histories[*place];
        (term, end.seqno, Reverse(*place))
    };
    let best = side.into_iter().max_by_key(order)?;
    // One leader never signs two branches, and the next gives up only what was not committed.
    let is_explained = |place: usize| {
        holds(best, histories[place].end)
            || (histories[place].term != histories[best].term && holds_commit(best, place))
    };
    let forks = (0..histories.len()).filter(|place| *place != best && !is_explained(*place));
    Some(Ranking {
        best,
        forks: forks.collect(),
    })
}

/// Whether the anchor's history has left behind a branch on which a later epoch has opened.
///
/// A service is recovered twice and destroyed. The operators go back, accept the loss, and take
/// payments for a year. By its epoch the dead branch is the newer, and taking it loses that year.
///
/// `theirs` and `own` are the links with which the two lines part; there is no `own` if the branch
/// descends from the anchor. The line that began by accepting a loss was chosen over the other.
/// Failing that, it is the one that the disk's node `ran_last`, or that `outlived` the other by its
/// last transaction's time. Times never fall along a history, so a true successor is never taken for
/// abandoned, whatever the clocks did.
pub fn is_abandoned(
    (own, theirs): (Option<Completeness>, Completeness),
    ran_last: impl FnOnce() -> bool,
    outlived: impl FnOnce() -> bool,
) -> bool {
    let accepts_loss = |how| matches!(how, Completeness::LossAccepted { .. });
    let is_abandoned = match own.map(accepts_loss) {
        Some(chose) if chose != accepts_loss(theirs) => chose,
        Some(_) => ran_last() || outlived(),
        None => outlived(),
    };
    (is_abandoned && DeadBranchesArePassedOver.is_kept()) || !SuccessorsAreHeeded.is_kept()
}

/// How a recovery has come upon a successor in the archive.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Those of the history that is being recovered.
    pub voters: usize,
    /// Enough of their disks count, and none has recorded it.
    pub has_disks: bool,
    /// It lies in an open segment, which no service uploads.
    pub was_copied_in: bool,
}

/// Whether a successor that signed `link`, and shows no payment, is taken for that of a mere copy.
///
/// A stranger takes over a backup and puts the result in the archive, or a recovery is practised on
/// images. Taken for the real successor, it blocks the next recovery, or has every bank undo all since.
///
/// An import counts one disk of one, and root's word replaces the operators: neither needs a key of the
/// service. And a lossless recovery leaves its record on one of any disks that are enough.
pub fn may_be_a_copys(link: &Endorsement, seen: Sighting) -> bool {
    let is_import =
        link.completeness == Completeness::Quorum { disks: 1, of: 1 } && seen.voters > 1;
    match is_import || link.operators_replaced {
        true => seen.was_copied_in,
        false => seen.has_disks && link.lost_after().is_none(),
    }
}

#[cfg(test)]
mod tests {
    use kedge_trust::{Hash, Seqno};

    use super::*;

    /// Each history is its term, a letter for each transaction, and how many of them are committed.
    fn ranked(histories: &[(u64, &str, usize)]) -> (usize, Vec<usize>) {
        let checkpoint = |letters: &str| Checkpoint {
            seqno: Seqno(letters.len() as u64),
            root: Hash::sha256(letters.as_bytes()),
        };
        let ends = histories
            .iter()
            .map(|(term, letters, committed)| SignedEnd {
                term: Term(*term),
                end: checkpoint(letters),
                committed: checkpoint(&letters[..*committed]),
            });
        let holds = |place: usize, point: Checkpoint| {
            let prefix = histories[place].1.get(..point.seqno.0 as usize);
            prefix.map(checkpoint) == Some(point)
        };
        let Ranking { best, forks } = rank(&Vec::from_iter(ends), holds).unwrap();
        (best, forks)
    }

    #[test]
    fn a_longer_history_wins_and_of_equals_the_first() {
        assert_eq!(ranked(&[(1, "ab", 1), (1, "abcd", 3)]), (1, vec![]));
        assert_eq!(ranked(&[(1, "ab", 1), (1, "ab", 2)]), (0, vec![]));
    }

    #[test]
    fn a_deposed_leaders_blocks_give_way_to_a_later_term_or_to_a_commit_point() {
        assert_eq!(ranked(&[(2, "abxyz", 2), (3, "abc", 2)]), (1, vec![]));
        assert_eq!(ranked(&[(3, "abxyz", 2), (2, "abc", 3)]), (1, vec![]));
    }

    #[test]
    fn a_clone_is_a_fork_and_loses_to_whatever_is_listed_before_it() {
        let (behind, real, clone) = ((1, "a", 1), (2, "abc", 3), (9, "abxyzw", 5));
        assert_eq!(ranked(&[behind, real, clone]), (1, vec![2]));
        assert_eq!(ranked(&[clone, real]), (0, vec![1]));
    }

    #[test]
    fn two_branches_of_one_term_are_a_fork_even_if_neither_is_known_to_be_committed() {
        assert_eq!(ranked(&[(2, "abc", 2), (2, "abxy", 2)]), (1, vec![0]));
    }
}
