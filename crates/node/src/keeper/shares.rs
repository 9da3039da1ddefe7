//! How much of a keeper's notes each thing may take that a caller supplies.
//!
//! Invariant: the shares add up to less than a note's reader takes. So whatever an intruder has had
//! stored, the notes can be read again, and have room for the operators' fence and their successor.

use kedge_books::Change;
use kedge_protocol::Refusal;
use kedge_store::{LONGEST_NOTE, encode_note};
use kedge_trust::{Code, Lineage};
use serde::Serialize;

use super::note::Stance;

const MIB: usize = 1 << 20;
const AUTHORITY: usize = 2 * MIB;
const RECORD: usize = 5 * MIB;
/// More than a record's, so that a keeper can always go on under what it has recorded.
const LINEAGE: usize = RECORD + MIB;
const CERTIFICATE: usize = 64 << 10;
const _: () = assert!(AUTHORITY + RECORD + LINEAGE + CERTIFICATE + 2 * MIB < LONGEST_NOTE as usize);
/// The note keeps this many recoveries, if it has room. The ledger has the earlier ones.
const NOTED_STEPS: usize = 8;

/// Refuses a change that gives some part more than its share.
pub fn check(before: &Stance, after: &Stance) -> Result<(), Refusal> {
    let notes = [&before.note, &after.note];
    let endings = notes.map(|it| it.standing.ending.as_ref());
    let authorities = endings.map(|it| it.map(|it| &it.authority));
    let records = endings.map(|it| it?.fence.record.as_ref().map(|(_, successor)| successor));
    let withdrawals = [before, after].map(|it| &it.proofs.withdrawal);
    check_part("fence", authorities, AUTHORITY)?;
    check_part("withdrawal", withdrawals, AUTHORITY)?;
    check_part("successor", records, RECORD)?;
    check_part("lineage", notes.map(|it| &it.lineage), LINEAGE)?;
    check_part("certificate", notes.map(|it| &it.certificate), CERTIFICATE)
}

fn check_part<T: PartialEq + Serialize>(
    what: &str,
    [before, after]: [T; 2],
    share: usize,
) -> Result<(), Refusal> {
    (before == after || encode_note(&after).len() <= share)
        .then_some(())
        .ok_or_else(|| too_long(what))
}

/// What a note keeps of `lineage`. It refuses a padded succession, which each later lineage would carry.
pub fn part_to_note(lineage: &Lineage) -> Result<Lineage, Refusal> {
    let replicas = lineage.successions.iter().cloned().map(Box::new);
    let keepers = lineage.keeper_successions.iter().cloned().map(Box::new);
    let opened = lineage.opened.iter().cloned().map(Box::new);
    let mut words = (replicas.map(Change::Succession))
        .chain(keepers.map(Change::KeeperSuccession))
        .chain(opened.map(Change::Opened));
    if !words.all(|it| it.fits()) {
        return Err(too_long("succession"));
    }
    let mut parts = (1..=NOTED_STEPS).rev().map(|steps| lineage.last(steps));
    (parts.find(|it| encode_note(&Some(it)).len() <= LINEAGE)).ok_or_else(|| too_long("lineage"))
}

fn too_long(what: &str) -> Refusal {
    let message = format!("that {what} is longer than any that a keeper stores");
    Refusal::new(Code::BadRequest, message)
}
