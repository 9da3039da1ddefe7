//! The sample ledger carried on into the newest format, with every kind of block that it has.

use std::sync::LazyLock;

use bytes::Bytes;
use kedge_books::{
    Block, Change, ClosedDay, DayRule, Executor, PieceId, Request, Shadow, Stamp, State,
    Transaction, parties,
};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Term, Time};

use crate::messages;
use crate::sample::SAMPLE;

pub static STAMPED: LazyLock<Stamped> = LazyLock::new(Stamped::make);

pub const PILE: PieceId = PieceId::Holds(0);

pub struct Stamped {
    /// Each block, after the executor that is about to replay it.
    pub blocks: Vec<(Executor, Block)>,
    /// The state before them, the tree after them, and the delta between.
    pub delta: (State, Frontier, Bytes),
    /// The piece with the hold that is still open after them.
    pub pile: Bytes,
}

impl Stamped {
    fn make() -> Self {
        let signer = messages::signer();
        let mut executor = SAMPLE.blocks[SAMPLE.blocks.len() - 1].0.clone();
        let before = executor.state().clone();
        let (mut shadow, mut blocks) = (Shadow::new(before.clone()), Vec::new());
        let upgrade = Request::Upgrade(kedge_trust::Format::NEWEST, SAMPLE.chain.links().to_vec());
        // The second of these comes after the new end of the day, and so begins with a closing.
        let rule = DayRule {
            minute: 1,
            ..DayRule::default()
        };
        let days = [rule, DayRule::default()].map(|it| Request::Changes(vec![Change::DayEnds(it)]));
        let requests = [upgrade]
            .into_iter()
            .chain(messages::requests())
            .chain(days);
        for (number, request) in (1..).zip(requests) {
            let stamp = Stamp {
                time: Time::from_millis(1_800_000_000_000 + u64::from(number)),
                secret: [number; 32],
            };
            let follower = executor.clone();
            let (block, _) = executor.execute_stamped(&[request], &signer, Term(1), stamp);
            shadow.apply(&executor.commit());
            blocks.push((follower, block));
        }
        let end = executor.state().frontier().clone();
        Self {
            blocks,
            pile: executor.state().piece(PILE).unwrap(),
            delta: (before, end, shadow.cut().0.bytes().clone()),
        }
    }
}

pub fn leaves() -> Vec<Vec<u8>> {
    let blocks = STAMPED.blocks.iter().chain(&SAMPLE.blocks[..3]);
    blocks
        .flat_map(|(_, block)| block.leaves().take(4))
        .map(Vec::from)
        .collect()
}

/// Whatever a leaf is read as can be shown.
pub fn leaf(input: &[u8]) {
    parties(input);
    kedge_books::IdUse::in_leaf(input);
    kedge_books::BankId::in_leaf(input).and_then(|id| id.date());
    kedge_books::IdEntry::in_leaf(input).for_each(|entry| _ = entry.key());
    kedge_books::hold_parties(input);
    kedge_books::mention(input);
    kedge_books::closes_for(input, Some("bank01"));
    _ = ClosedDay::of(&[input]);
    if let Ok(transaction) = Transaction::decode(input) {
        assert_eq!(Some(transaction.seqno), kedge_trust::leaf::seqno(input));
        let shown = transaction
            .time
            .map(|time| time.to_string().parse().unwrap());
        assert_eq!(shown, transaction.time);
    }
}
