//! Tallies, which a divided replay makes from blocks that nothing has verified, and then applies.

use bytes::Bytes;
use kedge_books::{Block, Executor, Tally};
use kedge_trust::Term;

use crate::messages::{requests, signer};
use crate::state::BLOCKS;
use crate::{pick, picking};

/// Each block, then each block's tally, then the same at the highest seqnos.
pub fn seeds() -> Vec<Vec<u8>> {
    let tallies = BLOCKS.iter().map(|(_, block)| tally_of(block).unwrap());
    let moved = BLOCKS.iter().map(|(_, block)| {
        let mut block = block.clone();
        block.first.0 = u64::MAX - 1 - u64::from(block.count);
        tally_of(&block).unwrap()
    });
    [crate::state::blocks(), picking(tallies), picking(moved)].concat()
}

fn tally_of(block: &Block) -> Option<Vec<u8>> {
    let mut tally = Tally::default();
    tally.add(std::slice::from_ref(block)).ok()?;
    Some(tally.encode())
}

/// The input is a block on a disk, or a peer's tally. The worker executes on from whatever state it
/// gives, and only then learns that it was false.
pub fn run(input: &[u8]) {
    let Some(((before, true_block), bytes)) = pick(&BLOCKS, input) else {
        return;
    };
    let of_block = || tally_of(&Block::decode(Bytes::copy_from_slice(bytes)).ok()?);
    let tally = of_block().unwrap_or_else(|| bytes.to_vec());
    let mut truth: Executor = before.clone();
    truth.replay(true_block).unwrap();
    truth.commit();
    let (mut guess, end) = (before.clone(), truth.state().frontier().clone());
    if guess.apply_tally(&tally, end).is_ok() {
        guess.digest();
        let (next, _) = truth.execute(&requests()[..4], &signer(), Term(1));
        let _ = guess.replay_hashed(&[next], truth.state().frontier().clone());
        guess.digest();
    }
}
