//! Checks the receipts that banks hand in against the ledger that a recovery has chosen.
//!
//! A chain shows that history is authentic, not that it is complete. A receipt is signed only over
//! committed transactions, so one that the ledger does not bear out shows a loss.

use kedge_books::Block;
use kedge_store::{Entry, Tail};
use kedge_trust::{Receipt, Seqno};

use crate::ledger::Ledger;
use crate::{Error, Options};

pub(crate) fn check(ledger: &mut Ledger, tail: &Tail, options: &Options) -> Result<(), Error> {
    let parse = |(file, bytes): &(String, _)| Ok((file.clone(), sound(ledger, file, bytes)?));
    let mut receipts: Vec<(String, Receipt)> = options
        .receipts
        .iter()
        .map(parse)
        .collect::<Result<_, Error>>()?;
    let lacks = |file: &str, problem: String| Error::ReceiptNotInLedger {
        file: file.to_owned(),
        problem,
    };

    // The one that reaches furthest says best how much is missing.
    let end = tail.last_seqno();
    let furthest = receipts.iter().max_by_key(|(_, receipt)| receipt.size());
    if let Some((file, receipt)) = furthest.filter(|(_, receipt)| receipt.size() > end) {
        let (size, missing) = (receipt.size(), receipt.size().0 - end.0);
        return Err(lacks(
            file,
            format!(
                "shows that the ledger reached seqno {size}, but this one ends at seqno {end}, so at least {missing} transactions are missing"
            ),
        ));
    }
    receipts.sort_by_key(|(_, receipt)| receipt.seqno());
    let mut blocks = Vec::new();
    for (file, receipt) in &receipts {
        let seqno = receipt.seqno();
        if leaf_in(&blocks, seqno).is_none() {
            blocks = blocks_around(ledger, tail, seqno, options)?;
        }
        if leaf_in(&blocks, seqno).as_deref() != Some(receipt.leaf()) {
            return Err(lacks(
                file,
                format!("is for another transaction than this ledger holds at seqno {seqno}"),
            ));
        }
        if receipt.epoch() > ledger.chain.epoch()
            || ledger
                .chain
                .key_of(receipt.epoch())
                .is_some_and(|key| key != receipt.signer())
        {
            let signer = receipt.signer().fingerprint();
            return Err(lacks(
                file,
                format!("is signed by identity {signer}, which this ledger's chain does not hold"),
            ));
        }
    }
    Ok(())
}

/// Parses a receipt and checks its signature, whoever made it.
fn sound(ledger: &Ledger, file: &str, bytes: &bytes::Bytes) -> Result<Receipt, Error> {
    let invalid = |error: kedge_trust::Error| Error::ReceiptInvalid {
        file: file.to_owned(),
        problem: error.to_string(),
    };
    let receipt = Receipt::from_bytes(bytes).map_err(invalid)?;
    match receipt.verify(&ledger.anchor, None) {
        Err(error) if !error.wants_collection() => Err(invalid(error)),
        _ => Ok(receipt),
    }
}

fn blocks_around(
    ledger: &mut Ledger,
    tail: &Tail,
    seqno: Seqno,
    options: &Options,
) -> Result<Vec<Block>, Error> {
    if seqno > ledger.top.size() {
        return Ok(tail.entries().filter_map(Entry::block).cloned().collect());
    }
    ledger.prove_back_to(Seqno(seqno.0.saturating_sub(1)), &options.progress)?;
    ledger
        .segment_of(seqno)
        .map_or(Ok(Vec::new()), |segment| ledger.blocks(segment))
}

fn leaf_in(blocks: &[Block], seqno: Seqno) -> Option<bytes::Bytes> {
    blocks
        .get(blocks.partition_point(|block| block.last() < seqno))?
        .leaf(seqno)
}
