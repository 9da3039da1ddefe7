//! The decisions that the model does not reach: late orders, bounded ballots, the first listing.

use kedge_store::{EntryId, Index, ReplicaId};
use kedge_trust::{Epoch, Fingerprint, Hash, Seqno, Term};

use super::*;
use crate::fence::Ballot;
use crate::quorum::Quorum;
use crate::release::Copies;

const IDENTITY: Fingerprint = Fingerprint([1; 32]);

#[derive(Clone)]
enum By {
    Operators,
    Silence,
}

impl Authority for By {
    fn is_automatic(&self) -> bool {
        matches!(self, Self::Silence)
    }
}

fn unfenced() -> Standing<(), By> {
    Standing::empty(ReplicaId(0), IDENTITY, Epoch(0))
}

fn round(round: u64) -> Ballot {
    Ballot { round, attempt: 0 }
}

fn list(ids: impl IntoIterator<Item = u64>) -> List {
    ids.into_iter().map(ReplicaId).collect()
}

#[test]
fn operators_suspend_automatic_runs_even_while_they_are_outbid() {
    let mut standing = unfenced();
    assert_eq!(standing.fence(round(5), By::Silence), Ok(()));
    assert_eq!(
        standing.fence(round(1), By::Operators),
        Err(NotFenced::Outbid(round(5)))
    );
    assert_eq!(
        standing.fence(round(9), By::Silence),
        Err(NotFenced::Suspended)
    );
    assert_eq!(standing.fence(round(6), By::Operators), Ok(()));
}

#[test]
fn a_late_copy_of_a_withdrawn_fence_suspends_nothing() {
    let mut standing = unfenced();
    assert_eq!(standing.withdraw(round(1)), Ok(()));
    assert_eq!(standing.fenced(), Fenced::No);
    assert_eq!(standing.fence(round(1), By::Operators), Ok(()));
    assert_eq!(standing.admit(round(1), true), Err(NotFenced::Suspended));
    assert_eq!(standing.withdraw(round(2)), Ok(()));
    let outbid = Err(NotFenced::Outbid(round(2)));
    assert_eq!(standing.fence(round(1), By::Operators), outbid);
    assert_eq!(standing.fenced(), Fenced::Withdrawn);
    assert_eq!(standing.fence(round(3), By::Silence), Ok(()));
    assert_eq!(standing.admit(round(3), true), Ok(()));
}

#[test]
fn a_request_for_the_last_round_can_still_be_outbid() {
    let mut standing = unfenced();
    let too_far = Err(NotFenced::TooFar(round(LONGEST_JUMP)));
    assert_eq!(standing.fence(round(u64::MAX), By::Operators), too_far);
    assert_eq!(
        standing.fence(round(2 * LONGEST_JUMP), By::Operators),
        Ok(())
    );
}

#[test]
fn a_successor_takes_one_step_towards_the_keepers_that_are_named() {
    let follows = |wanted, next| may_follow(&list(0..5), &list(wanted), &list(next));
    assert!(follows(2..7, 2..7) && follows(2..7, 0..6) && follows(2..7, 0..5));
    assert!(!follows(2..7, 2..8), "one is not named");
    assert!(!follows(2..7, 3..7), "one has not been removed");
    assert!(!follows(3..8, 3..8), "too few stay");
    assert!(!follows(3..8, 3..5), "too few are left");
}

#[test]
fn keepers_join_once_they_are_ready_and_before_any_leaves() {
    let next = |wanted, ready: std::ops::Range<u64>| {
        next_list(&list(0..5), &list(wanted), |id| ready.contains(&id.0))
    };
    assert_eq!(next(2..7, 2..7), Some(list(2..7)));
    assert_eq!(next(2..7, 2..6), Some(list(0..6)));
    assert_eq!(next(2..7, 0..5), None);
    assert_eq!(next(5..10, 0..10), Some(list(0..9)));
    assert_eq!(next(0..3, 2..5), None, "payments would stop");
}

#[test]
fn only_a_drill_releases_without_a_majority_of_keepers() {
    let entry = EntryId {
        term: Term(1),
        index: Index(1),
    };
    let answer = |keeper| Answer {
        keeper,
        identity: IDENTITY,
        epoch: Epoch(0),
        starts: Starts::default(),
        counts: true,
        disk: Disk::Whole,
        is_fenced: false,
        end: Some(End {
            seqno: Seqno(1),
            entry,
            root: Hash([2; 32]),
        }),
    };
    let released = |is_drill, listed: Option<List>, replicas: List, keepers: List| {
        let mut copies = Copies::new(IDENTITY, entry.term, is_drill);
        copies.note_block(entry);
        listed.inspect(|list| copies.kept.note_list(entry, list));
        for replica in replicas {
            copies.note_synced(replica, Some(entry));
        }
        for keeper in keepers {
            copies.kept.note(answer(keeper), |end| Some(end.entry));
        }
        copies.released(&Quorum::new([list(0..3)])) == Some(entry)
    };
    let three = || Some(list(10..13));
    assert!(released(false, three(), list(0..2), list(10..12)));
    assert!(!released(false, three(), list(0..1), list(10..13)));
    assert!(!released(false, three(), list(0..3), list(10..11)));
    assert!(!released(false, None, list(0..3), list(10..13)));
    assert!(released(true, None, list(0..2), list(0..0)));
    assert!(!released(true, None, list(0..1), list(0..0)));
}
