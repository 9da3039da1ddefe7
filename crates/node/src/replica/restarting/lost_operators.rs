//! The note of the operators, when it is of a history that a rollback of every disk has lost. The
//! service reopens so only if no node at the roll call has such a note, as after images of every replica.
//!
//! It still keeps out of recoveries a key whose revocation was lost, and lets in the one that took its
//! place. But once the new history changes the operators, that is the later word, whatever its seqno.

use std::collections::BTreeSet;
use std::time::Duration;

use kedge_books::Directory;
use kedge_local::changes_in;
use kedge_protocol::{Refusal, Roll};
use kedge_rules::clearance::Clearance;
use kedge_store::{read_note, write_note};
use kedge_tasks::offload;
use kedge_trust::Fingerprint;
use tokio::time::sleep;

use crate::engine::Engine;

/// In the data directory: the lost note's identity and seqno, and the operators with which the ledger
/// went on.
const WENT_ON_WITH: &str = "operators-after-rollback";
const INTERVAL: Duration = Duration::from_millis(50);

fn operators(directory: &Directory) -> (BTreeSet<Fingerprint>, u64) {
    (directory.operators(), directory.threshold().needed.into())
}

/// Whether this replica's log ends with other operators than the last note in `rolls` has, or than any
/// from beyond its end. Seqnos alone would not tell, since the log or a note may be of another history.
pub fn are_not_in_log<'a>(engine: &Engine, rolls: impl Iterator<Item = &'a Roll>) -> bool {
    let notes = Vec::from_iter(rolls.filter_map(|roll| roll.operators_noted.as_ref()));
    let (last, end) = (
        notes.iter().map(|note| note.seqno).max(),
        engine.log_summary().seqno,
    );
    let applied = engine.core.applied.borrow().entry;
    let mut directory = Directory::clone(&engine.core.directory.load());
    for (_, change) in changes_in(&engine.entries_after(applied)) {
        let _the_leader_has_judged_it = directory.apply(&change);
    }
    (notes.iter())
        .filter(|note| note.seqno > end || Some(note.seqno) == last)
        .any(|note| {
            operators(&directory) != (note.keys.clone(), note.threshold.needed.into())
                // An approval that was spent since would count again.
                || note.threshold.version > directory.threshold().version
        })
}

/// The ledger must be current, so that a note from beyond its end is of a lost history.
pub async fn review(engine: &Engine) -> Result<(), Refusal> {
    let (host, identity) = (engine.core.host.clone(), engine.core.identity);
    let noted = host.operators.noted();
    let (seqno, directory) = engine.view(|view| (view.seqno(), view.directory())).await;
    let Some((_, lost)) = noted.filter(|(under, it)| *under == identity && it.seqno > seqno) else {
        return Ok(());
    };
    offload(move || {
        let (disk, of, now) = (
            &*host.setup.disk,
            (identity, lost.seqno),
            operators(&directory),
        );
        let first = read_note::<((_, _), (_, _))>(disk, WENT_ON_WITH)
            .ok()
            .flatten();
        let first = first.filter(|(about, _)| *about == of).map(|(_, it)| it);
        let agrees = now == (lost.keys, lost.threshold.needed.into());
        if agrees || first.as_ref().is_some_and(|first| *first != now) {
            return host.operators.take_back(lost.seqno, seqno, &directory);
        }
        host.alarm(format!(
            "the ledger was rolled back, and has lost a change of the operators that held at seqno \
             {}. Check `kedge directory`, and make that change again",
            lost.seqno
        ));
        match first {
            Some(_) => Ok(()),
            None => Ok(write_note(disk, WENT_ON_WITH, &(of, now))?),
        }
    })
    .await
}

/// Reviews the note whenever the operators change. Returns only if it cannot be written.
pub async fn run(engine: &Engine) {
    let (core, mut reviewed) = (&engine.core, None);
    loop {
        sleep(INTERVAL).await;
        let applied = core.applied.borrow().seqno;
        if core.clearance() != Clearance::Cleared
            || !core.host.operators.is_after(&core.identity, applied)
        {
            continue;
        }
        let now = Some(operators(&core.directory.load()));
        if now != reviewed && engine.catch_up().await.is_ok() {
            if let Err(cause) = review(engine).await {
                return core.host.fail(cause);
            }
            reviewed = now;
        }
    }
}
