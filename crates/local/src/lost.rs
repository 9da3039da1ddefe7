//! Compares the logs of ended identities with the ledger that went on, and keeps what that lacks.
//!
//! This is the only way in which such a log leaves a disk. [`kedge_rules::ended`] says why.

use std::collections::BTreeMap;

use kedge_books::Block;
use kedge_rules::discard;
use kedge_rules::ended::{self, Fate};
use kedge_store::{
    COMMIT, Disk, Entry, Error, FileSource, Head, LostBranch, Result, Sealed, SegmentFile,
    SegmentName, Tail, remove_log,
};
use kedge_trust::{BlockHeader, Checkpoint, Epoch, Fingerprint, Link, Seqno};

/// An ended identity's log on this disk, as it compares with the ledger.
pub(crate) struct EndedLog {
    pub branch: LostBranch,
    fate: Fate,
    is_damaged: bool,
}

/// Compares every ended log on `disk` with the ledger that `links` led to, which `holds` a checkpoint
/// or cannot say. Changes nothing.
pub(crate) fn compare(
    disk: &dyn FileSource,
    links: &[Link],
    holds: &dyn Fn(Checkpoint) -> Option<bool>,
) -> Result<Vec<EndedLog>> {
    let mut logs = Vec::new();
    for (identity, since) in ended_identities(disk, links)? {
        let is_ancestor = since[0].claims().previous.fingerprint() == identity;
        match Tail::read(disk, &identity) {
            Ok(Some(log)) if is_ancestor || log.has_opened() => {
                let end = is_ancestor.then(|| &since[0]);
                logs.push(compare_one(disk, &log, (end, since), holds)?);
            }
            Err(Error::Damaged { .. }) if is_ancestor => {
                logs.push(EndedLog::unreadable(identity, &since[0]));
            }
            Ok(_) | Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(logs)
}

/// The identities with open segments here that the ledger has left behind, each with the links that
/// came after it. Besides ancestors, those are their rivals, which another recovery superseded.
fn ended_identities<'a>(
    disk: &dyn FileSource,
    links: &'a [Link],
) -> Result<BTreeMap<Fingerprint, &'a [Link]>> {
    let mut ended = BTreeMap::new();
    for name in SegmentName::list_open(disk)? {
        let is_its_end = |link: &Link| name.is_open_under(&link.claims().previous.fingerprint());
        let is_its_start = |link: &Link| name.is_open_under(&link.signer().fingerprint());
        if let Some(at) = links.iter().position(is_its_end) {
            ended.insert(links[at].claims().previous.fingerprint(), &links[at..]);
        } else if !links.iter().any(is_its_start)
            && let Ok(head) = Head::read(disk, &name.to_string())
            && let Some(at) = links.iter().position(|link| is_rival(link, &head))
        {
            ended.insert(head.key.fingerprint(), &links[at..]);
        }
    }
    Ok(ended)
}

fn is_rival(link: &Link, head: &Head) -> bool {
    let is_drill = (head.link.as_ref()).is_some_and(|own| own.claims().completeness.is_drill());
    (link.claims().ledger, link.claims().epoch) == (head.ledger, head.epoch) && !is_drill
}

/// `end` is the link that ended the log's own identity, if that is an ancestor.
fn compare_one(
    disk: &dyn FileSource,
    log: &Tail,
    (end, since): (Option<&Link>, &[Link]),
    holds: &dyn Fn(Checkpoint) -> Option<bool>,
) -> Result<EndedLog> {
    let (head, next) = (log.head(), since[0].claims());
    let accepted = since.iter().filter_map(|it| it.claims().lost_after()).min();
    let vouched = accepted.map_or(next.last, |after| after.min(next.last));
    let mut is_exact = true;
    let mut is_held = |own: Checkpoint| match own.seqno.cmp(&next.last) {
        std::cmp::Ordering::Equal => own.root == next.root,
        std::cmp::Ordering::Greater if end.is_some() => false,
        _ => holds(own).unwrap_or_else(|| {
            is_exact = false;
            own.seqno <= vouched
        }),
    };
    let (mut head_now, mut sealed) = (head.clone(), None);
    let mut shared = ended::last_shared(&block_ends(head, log.entries()), &mut is_held);
    while shared.is_none() {
        let files = match &sealed {
            Some(files) => files,
            None => sealed.insert(SegmentFile::list(disk)?),
        };
        let Some(segment) = sealed_before(disk, files, &head_now) else {
            break;
        };
        head_now = segment.head().clone();
        if is_held(Checkpoint::of(&head_now.start)) {
            let entries = segment.entries(disk).unwrap_or_default();
            shared = ended::last_shared(&block_ends(&head_now, entries.iter()), &mut is_held);
        }
    }
    // The branch began in segments that this disk no longer has.
    let after = shared.unwrap_or(vouched.min(Seqno(head_now.start.size().saturating_sub(1))));
    // Whatever shares the root at which the link ends shares all before it.
    is_exact |= end.is_some() && shared == Some(next.last);
    let committed = committed(disk, log);
    let fate = ended::fate(after, (committed, log.last_seqno()), accepted);
    Ok(EndedLog {
        branch: LostBranch {
            identity: head.key.fingerprint(),
            epoch: head.epoch,
            after,
            committed,
            last: log.last_seqno(),
            is_accepted: fate != Fate::Hidden,
            is_exact,
        },
        is_damaged: log.damage.is_some(),
        fate,
    })
}

fn committed(disk: &dyn FileSource, log: &Tail) -> Seqno {
    let head = log.head();
    match disk.read(COMMIT, 0..1) {
        // A mirror is fed only what is committed.
        Ok(_) => log.last_seqno(),
        Err(_) => discard::signed_commit(log.entries(), &head.key).max(head.start.seqno()),
    }
}

/// Where a segment starts, and where each of its blocks ends.
fn block_ends<'a>(head: &Head, entries: impl Iterator<Item = &'a Entry>) -> Vec<Checkpoint> {
    let blocks = (entries.filter_map(Entry::block)).filter(|block| block.count > 0);
    let headers = blocks.filter_map(|block| BlockHeader::peek(&block.signature).ok());
    let ends = headers.map(|header| Checkpoint {
        seqno: header.size,
        root: header.root,
    });
    [Checkpoint::of(&head.start)]
        .into_iter()
        .chain(ends)
        .collect()
}

/// The sealed segment among `files` that ends where `head` starts.
fn sealed_before(disk: &dyn FileSource, files: &[SegmentFile], head: &Head) -> Option<Sealed> {
    let end = (head.start.seqno(), (&head.start.root()).into());
    let ends_there = |file: &&SegmentFile| matches!(file.name, SegmentName::Sealed { last, root, .. } if (last, root) == end);
    let open = |file: &SegmentFile| Sealed::open(disk, &file.name.to_string(), file.length).ok();
    let mut segments = files.iter().filter(ends_there).filter_map(open);
    segments.find(|segment| segment.first() < head.first())
}

impl EndedLog {
    fn unreadable(identity: Fingerprint, end: &Link) -> Self {
        let (last, epoch) = (end.claims().last, end.claims().epoch);
        let branch = LostBranch {
            identity,
            epoch: Epoch(epoch.0.saturating_sub(1)),
            after: last,
            committed: last,
            last,
            is_accepted: true,
            is_exact: true,
        };
        Self {
            branch,
            fate: Fate::Held,
            is_damaged: true,
        }
    }

    fn is_lost(&self) -> bool {
        matches!(self.fate, Fate::WrittenOff | Fate::Hidden)
    }

    /// Keeps what the ledger lacks, and gives the alarm if that is news.
    pub fn set_aside(&self, disk: &dyn Disk) -> Result<Option<String>> {
        let branch = &self.branch;
        let noted = LostBranch::read(disk, &branch.identity)?;
        // A crash in the midst of its removal leaves only the end of a log that was copied whole.
        if (noted.as_ref())
            .is_some_and(|it| it == branch || (it.is_exact && it.last >= branch.last))
        {
            return Ok(None);
        }
        if self.is_lost() {
            branch.write(disk)?;
        } else if let Some(noted) = noted.filter(|_| branch.is_exact) {
            noted.withdraw(disk)?;
        }
        Ok((self.is_lost() && branch.committed > branch.after).then(|| alarm(branch)))
    }

    /// Clears the log away, once it has been [set aside](Self::set_aside) and no recovery can ask
    /// for it again.
    pub fn retire(&self, disk: &dyn Disk) -> Result<()> {
        let is_sole_copy = !self.is_lost() && (self.is_damaged || self.fate == Fate::Uncommitted);
        remove_log(disk, &self.branch.identity, is_sole_copy)
    }
}

/// Sets aside what `disk` holds beyond `links`, on a node that cannot read the ledger which they led
/// to. Gives any new alarms. The logs stay where they are. Blocks.
pub fn note_beyond(disk: &dyn Disk, links: &[Link]) -> Result<Vec<String>> {
    let logs = compare(disk, links, &|_| None)?;
    let alarms = logs.iter().map(|log| log.set_aside(disk).transpose());
    alarms.flatten().collect()
}

/// The alarms that outlast a restart: those for losses that nobody has accepted. Blocks.
pub fn alarms(disk: &dyn FileSource) -> Vec<String> {
    match LostBranch::list(disk) {
        Ok(branches) => (branches.iter().filter(|it| !it.is_accepted).map(alarm)).collect(),
        Err(error) => vec![format!("cannot tell what this node has set aside: {error}")],
    }
}

fn alarm(branch: &LostBranch) -> String {
    let LostBranch {
        identity,
        after,
        committed,
        ..
    } = branch;
    let held = format!(
        "this node holds a ledger of identity {identity} that was committed up to seqno \
         {committed}, and the service went on from seqno {after} without the rest"
    );
    match branch.is_accepted {
        true => format!(
            "{held}, as the operators accepted. `kedge lost --data DIR` lists it for the banks. \
             A restart of the node ends this alarm"
        ),
        false => format!(
            "committed transactions are lost: {held}. No recovery admits that, so it counted disks \
             that were rolled back. `kedge lost --data DIR` lists them. Once every bank has \
             reconciled, move {} out of the data directory and restart the node",
            branch.file()
        ),
    }
}

/// What the newest log on `disk` holds `after` a seqno, on the operator's word that the ledger went
/// on from there. Blocks.
pub fn beyond(disk: &dyn FileSource, after: Seqno) -> Result<Option<LostBranch>> {
    let mut heads = Vec::new();
    for name in SegmentName::list_open(disk)? {
        heads.push(Head::read(disk, &name.to_string())?);
    }
    // A later epoch that begins at that seqno or after it is the one that went on.
    let epoch_start = |head: &Head| head.link.as_ref().map(|link| link.claims().last);
    heads.retain(|head| epoch_start(head) < Some(after));
    let Some(head) = heads.iter().max_by_key(|head| head.epoch) else {
        return Ok(None);
    };
    let identity = head.key.fingerprint();
    let log = Tail::read(disk, &identity)?.filter(|log| log.last_seqno() > after);
    Ok(log.map(|log| LostBranch {
        identity,
        epoch: head.epoch,
        after,
        committed: committed(disk, &log),
        last: log.last_seqno(),
        is_accepted: true,
        is_exact: false,
    }))
}

/// Gives `each` the blocks of `branch`, in order, from `logs`, which hold its open segments. Blocks.
pub fn read<E: From<Error>>(
    logs: &dyn FileSource,
    branch: &LostBranch,
    mut each: impl FnMut(&Block) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let Some(log) = Tail::read(logs, &branch.identity)? else {
        return Ok(());
    };
    let (files, mut sealed) = (SegmentFile::list(logs)?, Vec::<Sealed>::new());
    while let head = sealed.last().map_or(log.head(), Sealed::head)
        && head.start.seqno() > branch.after
        && let Some(before) = sealed_before(logs, &files, head)
    {
        sealed.push(before);
    }
    let mut give = |entry: &Entry| {
        let lost = (entry.block()).filter(|block| block.count > 0 && block.last() > branch.after);
        lost.map_or(Ok(()), &mut each)
    };
    for segment in sealed.iter().rev() {
        segment.entries(logs)?.iter().try_for_each(&mut give)?;
    }
    log.entries().try_for_each(give)
}
