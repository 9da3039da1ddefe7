//! Notes which logs a node has yet to compare with the ledger of the certificate that it holds.
//!
//! Without this: a machine returns with lost payments, and is given the new certificate. Nobody whom
//! it knows is left to ask, so it sets nothing aside; `kedge lost` lists nothing; and it is wiped.

use kedge_store::{
    Disk, FileSource, InFile, LostBranch, Result, SegmentName, if_present, if_sound, read_note,
    write_note,
};
use kedge_trust::{Fingerprint, Link};
use serde::{Deserialize, Serialize};

use super::{EndedLog, is_a_mirrors};

const NOTE: &str = "uncompared";
/// On a mirror, says that all that it holds has been compared with the ledger.
const COMPARED: &str = "compared";

/// The fields are frozen: they are the note's format.
#[derive(Serialize, Deserialize)]
struct Awaiting {
    under: Fingerprint,
    /// The names of open segments of other identities. A mirror of 0.4.0 also put its own here.
    files: Vec<String>,
}

/// Notes that the node runs under `identity`, and has compared no other log with that one's, unless
/// it has before. Blocks.
pub fn await_comparison(disk: &dyn Disk, identity: Fingerprint) -> Result<()> {
    if matches!(read_note::<Awaiting>(disk, NOTE), Ok(Some(it)) if it.under == identity) {
        return Ok(());
    }
    let others = SegmentName::list_open(disk)?.into_iter();
    let others = others.filter(|name| !name.is_open_under(&identity));
    let files = Vec::from_iter(others.map(|name| name.to_string()));
    match files.is_empty() {
        true => Ok(()),
        false => write_note(
            disk,
            NOTE,
            &Awaiting {
                under: identity,
                files,
            },
        ),
    }
}

/// Puts in doubt all of the log that a mirror of an earlier release kept. Blocks.
pub fn note_uncompared(disk: &dyn Disk) -> Result<()> {
    match if_present(disk.remove(COMPARED).in_file(COMPARED))? {
        Some(()) => disk.sync_folder("").in_file(COMPARED),
        None => Ok(()),
    }
}

/// Whether a mirror's `disk` has that note. Blocks.
pub(super) fn is_compared(disk: &dyn FileSource) -> Result<bool> {
    Ok(if_sound(read_note::<()>(disk, COMPARED))?
        .flatten()
        .is_some())
}

fn is_under(file: &str, identity: &Fingerprint) -> bool {
    SegmentName::parse(file).is_some_and(|name| name.is_open_under(identity))
}

/// Of the ended logs, leaves in the note only those that were taken for held with no root to show it.
pub(super) fn note_compared(disk: &dyn Disk, links: &[Link], logs: &[EndedLog]) -> Result<()> {
    let Ok(Some(mut noted)) = read_note::<Awaiting>(disk, NOTE) else {
        return Ok(());
    };
    let is_its_ledger = (links.iter()).any(|link| link.signer().fingerprint() == noted.under);
    let living = (links.last()).map_or(noted.under, |link| link.signer().fingerprint());
    let is_unsure = |file: &String| {
        let unsure = logs
            .iter()
            .filter(|it| !it.branch.is_exact && !it.is_lost());
        let mut identities = unsure.map(|log| &log.branch.identity);
        is_under(file, &living) || identities.any(|it| is_under(file, it))
    };
    if (is_its_ledger || links.is_empty()) && !noted.files.iter().all(is_unsure) {
        noted.files.retain(is_unsure);
        write_note(disk, NOTE, &noted)?;
    }
    Ok(())
}

/// The identity with whose ledger a log on `disk` has yet to be compared, if one has.
pub(super) fn awaited(disk: &dyn FileSource) -> Result<Option<Fingerprint>> {
    let Some(Awaiting { under, files }) = read_note(disk, NOTE)? else {
        return Ok(None);
    };
    let (open, branches) = (SegmentName::list_open(disk)?, LostBranch::list(disk)?);
    // A replica that loads the new ledger compares with that, and removes each log when it has.
    let has_loaded = !is_a_mirrors(disk) && open.iter().any(|it| it.is_open_under(&under));
    let is_left = |name: SegmentName| {
        open.contains(&name) && !branches.iter().any(|it| name.is_open_under(&it.identity))
    };
    let mut names = files.iter().filter_map(|file| SegmentName::parse(file));
    Ok((!has_loaded && names.any(is_left)).then_some(under))
}
