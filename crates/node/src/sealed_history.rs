//! What a disk or an archive has of the sealed history, for the verdict of a recovery.

use std::sync::Arc;

use kedge_history::Seqnos;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{CheckSealed, Linked, SealedHistory};
use kedge_reader::{Reader, Tree, WholeFile, read_all};
use kedge_store::{FileSource, Head, LEDGER, SegmentName};
use kedge_trust::{Anchor, Seqno};

/// An operator waits for the verdict, and payments may be flowing.
const MOST_BYTES: u64 = 64 << 20;
const MOST_FILES: usize = 512;

/// For a keeper on the chosen branch. Its open log ends the history, and its upkeep has proved what it has
/// `verified` against that log. Blocks.
pub fn vouch(
    disk: Arc<dyn FileSource>,
    anchor: &Anchor,
    verified: &Seqnos,
    mut step: CheckSealed,
) -> Result<SealedHistory, Refusal> {
    let mut open = SegmentName::list_open(&*disk)?;
    open.retain(|name| step.identities.iter().any(|it| name.is_open_under(it)));
    // The first may have been sealed since it was listed.
    let head = (open.iter()).find_map(|name| Head::read(&*disk, &name.to_string()).ok());
    if let Some(end) = head.as_ref().map(Tree::committed) {
        let reader = Reader::new(vec![disk.clone()]);
        let ends_of_gaps = (verified.runs().take(MOST_FILES)).map(|run| Seqno(run.start().index()));
        let before = (ends_of_gaps.filter(|it| *it > Seqno(0)))
            .filter_map(|it| reader.tree_at(&end, it).ok());
        let cut = |tree: Tree| (tree.seqno(), (&tree.frontier().root()).into());
        step.cuts.0.extend(before.chain([end.clone()]).map(cut));
    }
    let found = check(&*disk, anchor, verified, &step)?;
    let end = head.map(|it| it.start.seqno()).or(found.end);
    Ok(SealedHistory { end, ..found })
}

/// Lists the segments, and reads a little of those that are not `verified`. Blocks.
pub fn check(
    source: &dyn FileSource,
    anchor: &Anchor,
    verified: &Seqnos,
    step: &CheckSealed,
) -> Result<SealedHistory, Refusal> {
    let listed = source.list(LEDGER)?.into_iter();
    let files = listed.filter_map(|(name, length)| Some((SegmentName::parse(&name)?, length)));
    let (mut sound, mut due, mut unread) = (Seqnos::default(), Vec::new(), Vec::new());
    let mut bytes_left = MOST_BYTES;
    for (name, length) in files.filter(|(_, length)| *length > 0) {
        let seqnos = SealedHistory::seqnos_of(name);
        if seqnos.is_empty() || step.cuts.refute(name) {
            unread.push(name);
        } else if (seqnos.clone() - verified - &step.sound).is_empty() {
            sound |= &seqnos;
        } else if length <= bytes_left && due.len() < MOST_FILES {
            bytes_left -= length;
            due.push((name, length));
        } else {
            unread.push(name);
        }
    }
    let ledger = anchor.minted_for().map(|(ledger, _)| ledger);
    let read = |&(name, length): &(SegmentName, u64)| {
        let bytes = source.read(&name.to_string(), 0..length);
        bytes.map(|bytes| {
            let head = WholeFile::by_itself(name, bytes)?.sealed.head().clone();
            let root_before = (&head.start.root()).into();
            (ledger.is_none_or(|it| head.ledger == it)).then_some(Linked { name, root_before })
        })
    };
    let mut loose = Vec::new();
    for ((name, _), read) in due.iter().zip(read_all(&due, read)) {
        match read {
            Ok(linked) => loose.extend(linked),
            Err(_) => unread.push(*name),
        }
    }
    Ok(SealedHistory {
        sound,
        loose,
        ..SealedHistory::named(&unread, &step.identities, step.cuts.clone())
    })
}
