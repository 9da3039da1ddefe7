//! A keeper makes a successor's opening, certificate and lineage again, as its minter should have.
//!
//! Invariant: it records only the same bytes. So the minter chooses nothing but its key, the block's secret,
//! the cuts that have evidence, and the [`Inputs`], which [`kedge_rules::opening`] judges.

use kedge_books::Change;
use kedge_local::changes_in;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{KeptSuccessor, NOTED_STEPS};
use kedge_restore::Finished;
use kedge_store::Membership;
use kedge_trust::{Anchor, Format, Lineage};

use super::judging::invalid;
use crate::opening::{Inputs, change_of_seats, last_steps, scope};

/// `finished` stands at the end of `parent`'s epoch, and is left as it was. Blocks.
pub fn check(
    finished: &mut Finished,
    parent: &Anchor,
    successor: &KeptSuccessor,
) -> Result<(), Refusal> {
    let (opening, lineage) = (&successor.opening, &successor.lineage);
    let certificate = Anchor::from_pem(lineage.certificate.as_bytes())?;
    let (replicas, state) = (successor.replicas(), finished.executor.committed());
    let recorded = Vec::from_iter(changes_in(&opening.entries).into_iter().map(|it| it.1));
    let list = recorded.iter().find_map(|change| match change {
        Change::KeeperList(list) => Some(&list.statement),
        _ => None,
    });
    let inputs = Inputs {
        identity: certificate.key(),
        replicas: &replicas,
        keepers: list.map(|it| it.keepers.clone()),
        noted: &[words_among(&recorded), lineage.clone()],
        changes: match successor.is_automatic {
            true => change_of_seats(&state.directory(), &replicas),
            false => recorded.clone(),
        },
    };
    // Release 0.5.0 may have recorded it, which gave no scope, and picked other steps.
    let may_be_older = state.format() < Format::V5;
    let (changes, names) = inputs.complete(finished, parent);
    if !opening.is_made_of(&mut finished.executor, Membership::of(replicas), changes) {
        return Err(invalid("its opening is not the one that is due"));
    }
    let is_minted = |scope| certificate.is_minted_as(scope, names.all(), opening.head.epoch);
    if !(is_minted(Some(scope(finished, opening))) || may_be_older && is_minted(None))
        || certificate.pem() != lineage.certificate
    {
        return Err(invalid("its certificate is not the one that is due"));
    }
    let due = last_steps(names.records, &certificate, &finished.chain, opening);
    match may_be_older || due.last(NOTED_STEPS) == *lineage {
        true => Ok(()),
        false => Err(invalid("its lineage is not the one that is due")),
    }
}

/// The signed words on earlier recoveries.
fn words_among(changes: &[Change]) -> Lineage {
    let mut words = Lineage::default();
    for change in changes.iter().cloned() {
        match change {
            Change::Succession(word) => words.successions.push(*word),
            Change::KeeperSuccession(word) => words.keeper_successions.push(*word),
            Change::Opened(word) => words.opened.push(*word),
            _ => {}
        }
    }
    words
}
