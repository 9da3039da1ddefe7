//! Checks the receipts that banks hand in against the ledger that a recovery has chosen.
//!
//! A chain shows that history is authentic, not that it is complete. A receipt is signed only over
//! committed transactions, so one that the ledger does not bear out shows a loss.

use bytes::Bytes;
use kedge_store::{Entry, Tail};
use kedge_trust::{Checkpoint, Code, Receipt, Seqno, merkle};

use crate::anchored::AnchoredLedger;
use crate::history::History;
use crate::{Error, Options};

pub(crate) fn check(ledger: &AnchoredLedger, tail: &Tail, options: &Options) -> Result<(), Error> {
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
    let history = History::of_log(&ledger.reader, tail);
    for (file, receipt) in &receipts {
        let seqno = receipt.seqno();
        options.progress.advance(0)?;
        let unread = |error: Error| match error.code() {
            Code::LedgerDamaged => lacks(file, format!("cannot be checked, since {error}")),
            _ => error,
        };
        // Every disk is rolled back to just after a bank's payment, and the ledger grows again.
        // The leaf is still there, and all else that its receipt covered is gone.
        let (size, hash) = (receipt.size(), merkle::leaf_hash(receipt.leaf()));
        let root = merkle::root_from_inclusion(&hash, seqno.index(), size.0, receipt.path());
        let is_held =
            history.at(size).map_err(unread)? == root.map(|root| Checkpoint { seqno: size, root });
        if !is_held
            && leaf_at(ledger, tail, seqno).map_err(unread)?.as_deref() != Some(receipt.leaf())
        {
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
        if !is_held {
            return Err(lacks(
                file,
                format!("covers other transactions than this ledger holds up to seqno {size}"),
            ));
        }
    }
    Ok(())
}

/// Parses a receipt and checks its signature, whoever made it.
fn sound(ledger: &AnchoredLedger, file: &str, bytes: &Bytes) -> Result<Receipt, Error> {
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

fn leaf_at(ledger: &AnchoredLedger, tail: &Tail, seqno: Seqno) -> Result<Option<Bytes>, Error> {
    if (Seqno(1)..=ledger.top.seqno()).contains(&seqno) {
        return Ok(Some(ledger.reader.leaf(&ledger.top, seqno)?.0));
    }
    let mut blocks = tail.entries().filter_map(Entry::block);
    Ok(blocks
        .find(|block| block.last() >= seqno)
        .and_then(|block| block.leaf(seqno)))
}
