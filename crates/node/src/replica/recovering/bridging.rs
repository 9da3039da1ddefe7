//! How an old ledger comes by what its format cannot record: keepers, or an import's settings of format 5.
//!
//! An upgrade is a block of its own that closes a segment, and no opening may do that. So the last
//! resort or an import first mints a *bridge*: an identity with no keepers, which never opens. Its
//! replicas each end it with the same upgrade, as its first leader would have. Its successor names the
//! keepers, and has the settings.

use std::sync::Arc;

use kedge_books::{Change, Request, Signer};
use kedge_protocol::steps::Mint;
use kedge_restore::Finished;
use kedge_store::{Entry, EntryId, Index, Payload, Tail};
use kedge_trust::{Format, Term};

use crate::host::Host;

/// The format in which a bridge ends. It must not differ between programs, or a key could sign two upgrades.
const BEYOND: Format = Format::V5;

/// Leaves in `step` only what a bridge from a ledger in `format` needs, if it needs one.
pub fn narrow(step: &mut Mint, format: Format) {
    let is_keeper = |it: &Change| matches!(it, Change::AddKeeper(_));
    let is_too_new = |it: &Change| it.format() > format;
    if step.changes.iter().any(is_too_new) && step.changes.iter().any(is_keeper) {
        (step.changes).retain(|it| {
            matches!(
                it,
                Change::AddOperator { .. } | Change::Approved(_) | Change::Plan(_)
            )
        });
    }
}

/// `log` with the upgrade after it, if it is a bridge's, this node has its key, and `finished` stands
/// at its end. The block depends on nothing else, so the key never signs two. Blocks.
pub fn upgraded(host: &Host, finished: &mut Finished, mut log: Tail) -> Option<Tail> {
    let (head, last) = (finished.head(), log.last_id()?);
    (last.term == Term(0) && finished.executor.committed().format() < BEYOND).then_some(())?;
    let signer = Signer {
        key: Arc::new(host.service_key(&head.key.fingerprint())?),
        ledger: head.ledger,
        epoch: head.epoch,
    };
    let id = EntryId {
        term: Term(1),
        index: Index::after(Some(last)),
    };
    let upgrade = Request::Upgrade(BEYOND, finished.chain.links().to_vec());
    let (block, _) = finished.executor.execute(&[upgrade], &signer, id.term);
    finished.executor.rollback();
    let payload = Payload::Block(block.into());
    log.extend(vec![Entry { id, payload }]).ok()?;
    Some(log)
}
