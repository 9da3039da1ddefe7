//! Where segments end, and which blocks a follower refuses.

use kedge_books::*;
use kedge_trust::{BlockHeader, Format, Seqno, Term};

use crate::harness::*;

fn payments(sequence: u64, count: usize) -> Request {
    pay(
        "north",
        "gw",
        sequence,
        &vec![payment("n1", "s1", 1); count],
    )
}

fn with_segments_of(format: Format, transactions: u64) -> Leader {
    let mut leader = Leader::small_in(format);
    leader.ask(Request::Changes(vec![Change::SnapshotEvery(transactions)]));
    leader.executor.begin_epoch();
    leader
}

#[test]
fn a_segment_closes_with_the_block_that_fills_it_committed_or_not() {
    for format in Format::ALL {
        let mut leader = with_segments_of(format, 10);
        let closes = |leader: &mut Leader, sequence, count| {
            leader
                .execute(&[payments(sequence, count)])
                .0
                .closes
                .is_some()
        };
        assert_eq!(
            [(1, 9), (2, 3), (3, 9)].map(|(sequence, count)| closes(&mut leader, sequence, count)),
            [false, true, false]
        );
        leader.executor.rollback();
        leader.executor.rollback();
        assert!(
            closes(&mut leader, 2, 1),
            "the cut that was rolled back is forgotten"
        );
        leader.commit_oldest();
        leader.commit_oldest();
        assert!(!closes(&mut leader, 3, 9));
    }
}

#[test]
fn from_format_4_a_setting_closes_a_segment_although_its_block_puts_it_back() {
    for format in [Format::V3, Format::V4] {
        let mut leader = with_segments_of(Format::V2, 100);
        leader.ask(Request::Upgrade(format, Vec::new()));
        let mut follower = leader.follower();
        let both = Request::Changes([1, 100].map(Change::SnapshotEvery).into());
        let (block, _) = leader.execute(&[both]);
        assert_eq!(block.closes.is_some(), format == Format::V4);
        assert_eq!(follower.replay(&block), Ok(()));
        assert_eq!(leader.execute(&[payments(1, 5)]).0.closes, None);
    }
}

#[test]
fn neither_evidence_alone_nor_an_opening_block_closes_a_segment() {
    for format in Format::ALL {
        let mut leader = with_segments_of(format, 1);
        let (_, evidence) = leader.shadow.cut();
        assert_eq!(
            leader.execute(&[Request::Evidence(evidence)]).0.closes,
            None
        );
        assert_eq!(
            leader
                .executor
                .execute(&[payments(1, 5)], &signer(), Term(0))
                .0
                .closes,
            None
        );
    }
}

#[test]
fn leader_and_follower_both_find_the_evidence_among_payments() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let (mut follower, (_, evidence)) = (leader.follower(), leader.shadow.cut());
        let (block, _) =
            leader.execute(&[payments(1, 2), Request::Evidence(evidence), payments(2, 1)]);
        follower.replay(&block).unwrap();
        for committed in [leader.executor.commit(), follower.commit()] {
            assert!(committed.evidence().eq(block.leaf(Seqno(8))));
        }
    }
}

#[test]
fn a_block_is_signed_with_its_tree_and_the_commit_point_before_it() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        leader.execute(&[payments(1, 2)]);
        let (empty, _) = leader.execute(&[]);
        let header = BlockHeader::verify(&empty.signature, &signer().key.public()).unwrap();
        assert_eq!(
            (header.commit, header.size, empty.last()),
            (Seqno(5), Seqno(7), Seqno(7))
        );
        assert_eq!(header.root, leader.executor.state().frontier().root());
    }
}

#[test]
fn a_block_from_other_books_is_refused_and_changes_nothing() {
    for format in Format::ALL {
        let mut richer = Leader::empty_in(format);
        richer.commit(&[
            Request::Changes(vec![add_bank("north", 1), add_bank("south", 2)]),
            open([
                account("n1", "north", "EUR", 1000),
                account("n2", "north", "EUR", 0),
                account("s1", "south", "EUR", 0),
            ]),
        ]);
        let (block, _) = richer.execute(&[
            open([account("s2", "south", "EUR", 0)]),
            pay(
                "north",
                "gw",
                1,
                &[payment("n1", "s2", 60), payment("n1", "s2", 60)],
            ),
        ]);

        let mut follower = Leader::small_in(format).follower();
        let before = follower.digest();
        let refusals = [
            follower.replay(&block),
            follower
                .clone()
                .replay_hashed(&[block], richer.executor.state().frontier().clone()),
        ];
        for refusal in refusals.map(Result::unwrap_err) {
            assert_eq!(refusal.seqno, Seqno(8));
            assert!(refusal.detail.contains("recorded as settled"), "{refusal}");
        }
        assert_eq!(
            (follower.digest(), follower.committed().account("s2")),
            (before, None)
        );
    }
}

#[test]
fn a_block_is_refused_twice_over_or_with_a_false_end_of_segment() {
    for format in Format::ALL {
        let mut leader = Leader::small_in(format);
        let mut follower = leader.follower();
        let (block, _) = leader.execute(&[payments(1, 1)]);
        let closes = Some(leader.executor.state().frontier().clone());
        assert!(
            follower
                .replay(&Block {
                    closes,
                    ..block.clone()
                })
                .is_err()
        );
        assert_eq!(follower.replay(&block), Ok(()));
        assert!(follower.replay(&block).is_err());
    }
}
