//! What a disk or an archive has of the sealed history, for the verdict of a recovery.

use kedge_history::Seqnos;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{CheckSealed, SealedHistory};
use kedge_reader::read_all;
use kedge_store::{FileSource, LEDGER, Sealed, SegmentName};
use kedge_trust::Anchor;

/// An operator waits for the verdict, and payments may be flowing.
const MOST_BYTES: u64 = 64 << 20;
const MOST_FILES: usize = 512;

/// Takes the upkeep's word for what that has `verified`, and reads a little of the rest. Blocks.
pub fn check(
    source: &dyn FileSource,
    anchor: &Anchor,
    verified: &Seqnos,
    step: &CheckSealed,
) -> Result<SealedHistory, Refusal> {
    let seqnos_of = |name: SegmentName| SealedHistory::named(&[name], &[]).unread;
    let listed = source.list(LEDGER)?.into_iter();
    let files = listed.filter_map(|(name, length)| Some((SegmentName::parse(&name)?, length)));
    let files = Vec::from_iter(files.filter(|(_, length)| *length > 0));
    let names = Vec::from_iter(files.iter().map(|(name, _)| *name));
    let mut found = SealedHistory {
        end: SealedHistory::named(&names, &step.identities).end,
        ..SealedHistory::default()
    };
    let (mut due, mut bytes_left) = (Vec::new(), MOST_BYTES);
    for (name, length) in files {
        let seqnos = seqnos_of(name);
        if (seqnos.clone() - verified - &step.sound).is_empty() {
            found.sound |= &seqnos;
        } else if length <= bytes_left && due.len() < MOST_FILES {
            bytes_left -= length;
            due.push((name, length));
        } else {
            found.unread |= &seqnos;
        }
    }
    let ledger = anchor.minted_for().map(|(ledger, _)| ledger);
    let is_ours = |it: &Sealed| ledger.is_none_or(|ledger| it.head().ledger == ledger);
    let is_sound = |(name, length): &(SegmentName, u64)| {
        let name = name.to_string();
        let file = source.read(&name, 0..*length).ok()?;
        Some(Sealed::parse(&name, &file).is_ok_and(|it| is_ours(&it) && it.split(&file).is_ok()))
    };
    for ((name, _), is_sound) in due.iter().zip(read_all(&due, is_sound)) {
        match is_sound {
            Some(true) => found.sound |= &seqnos_of(*name),
            Some(false) => {}
            None => found.unread |= &seqnos_of(*name),
        }
    }
    Ok(found)
}
