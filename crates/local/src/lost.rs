//! Compares the logs of ended identities with the ledger that went on, and keeps what that lacks.
//!
//! This is the only way in which such a log leaves a disk. [`kedge_rules::ended`] says why.

mod alarms;
mod awaiting;
mod listing;

use std::cell::OnceCell;
use std::collections::BTreeMap;

use kedge_rules::discard;
use kedge_rules::ended::{self, Fate};
use kedge_store::{
    Ancestry, COMMIT, Disk, Error, FileSource, Head, LostBranch, Result, SegmentName, Tail,
    block_ends, remove_log,
};
use kedge_trust::{Checkpoint, Epoch, Fingerprint, Link, Seqno};

pub use self::alarms::Alarms;
pub use self::awaiting::{await_comparison, note_uncompared};
pub use self::listing::{Kept, Listing, Log, goes_on_from};
use self::listing::{known_on, line_from};

/// An ended identity's log on this disk, as it compares with the ledger.
pub(crate) struct EndedLog {
    pub branch: LostBranch,
    fate: Fate,
    is_damaged: bool,
    /// Whether a recovery since has accepted a loss.
    is_behind_loss: bool,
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
                logs.push(EndedLog::unreadable(identity, since));
            }
            Ok(_) | Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(logs)
}

/// The identities with open segments here that the ledger has left behind, each with the links that
/// came after it. Besides ancestors, those are their rivals, which another recovery superseded, and
/// what descends from a rival.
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
            && let Some(at) = superseded_at(disk, links, &head)?
        {
            ended.insert(head.key.fingerprint(), &links[at..]);
        }
    }
    Ok(ended)
}

/// The link that took the place of `head`'s identity, which is not on their chain.
///
/// The operators go back behind two recoveries. The second of those has no link of its own epoch.
fn superseded_at(disk: &dyn FileSource, links: &[Link], head: &Head) -> Result<Option<usize>> {
    let is_drill = (head.link.as_ref()).is_some_and(|own| own.claims().completeness.is_drill());
    let Some(newest) = links
        .last()
        .filter(|it| it.claims().ledger == head.ledger && !is_drill)
    else {
        return Ok(None);
    };
    if head.epoch <= newest.claims().epoch {
        return Ok(links.iter().position(|it| it.claims().epoch == head.epoch));
    }
    // Otherwise it may be the links that are out of date.
    let known = known_on(disk)?;
    let line = line_from(head.link.as_ref(), &known);
    let is_later = line
        .iter()
        .any(|it| it.claims().previous == newest.signer());
    Ok((!is_later).then_some(links.len() - 1))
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
        // No replica answers for the empty tree, and an open question ends the comparison.
        _ if own.seqno == Seqno(0) => true,
        _ => holds(own).unwrap_or_else(|| {
            is_exact = false;
            own.seqno <= vouched
        }),
    };
    let (mut head_now, mut sealed) = (head.clone(), None);
    let mut shared = ended::last_shared(&block_ends(head, log.entries()), &mut is_held);
    while shared.is_none() {
        let ancestry = match &sealed {
            Some(ancestry) => ancestry,
            None => sealed.insert(Ancestry::list(disk)?),
        };
        let Some(segment) = ancestry.before(&head_now) else {
            break;
        };
        let seqnos = segment.head().start.seqno()..head_now.start.seqno();
        head_now = segment.head().clone();
        if is_held(Checkpoint::of(&head_now.start)) {
            shared = match segment.entries(disk) {
                Ok(all) => ended::last_shared(&block_ends(&head_now, all.iter()), &mut is_held),
                // Rot in the segment where an accepted loss began is no sign of an earlier one.
                Err(_) => accepted
                    .filter(|it| seqnos.contains(it))
                    .or(Some(seqnos.start)),
            };
        }
    }
    // The branch began in segments that this disk no longer has.
    let after = shared.unwrap_or(vouched.min(Seqno(head_now.start.size().saturating_sub(1))));
    // Whatever shares the root at which the link ends shares all before it.
    is_exact |= shared == Some(next.last);
    let committed = committed(disk, log);
    let fate = ended::fate(after, (committed, log.last_seqno()), accepted);
    // They may have parted anywhere before the gap.
    is_exact &= shared.is_some() || fate != Fate::Hidden;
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
        is_behind_loss: accepted.is_some(),
        fate,
    })
}

fn committed(disk: &dyn FileSource, log: &Tail) -> Seqno {
    let head = log.head();
    match is_a_mirrors(disk) {
        // A mirror is fed only what is committed.
        true => log.last_seqno(),
        false => discard::signed_commit(log.entries(), &head.key).max(head.start.seqno()),
    }
}

/// A mirror writes [`COMMIT`] with its first entries. A power cut may take that, but not `known`.
fn is_a_mirrors(disk: &dyn FileSource) -> bool {
    [COMMIT, "known"]
        .iter()
        .any(|name| disk.read(name, 0..1).is_ok())
}

impl EndedLog {
    fn unreadable(identity: Fingerprint, since: &[Link]) -> Self {
        let (last, epoch) = (since[0].claims().last, since[0].claims().epoch);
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
            is_behind_loss: since.iter().any(|it| it.claims().lost_after().is_some()),
        }
    }

    fn is_lost(&self) -> bool {
        matches!(self.fate, Fate::WrittenOff | Fate::Hidden)
    }

    /// Keeps what the ledger lacks, and gives the alarms that are news and end with the process. The
    /// others are raised by the next [review](Alarms::review).
    pub fn set_aside(&self, disk: &dyn Disk) -> Result<Vec<String>> {
        let (branch, mut news) = (&self.branch, Vec::new());
        let noted = LostBranch::read(disk, &branch.identity)?;
        // A crash in the midst of its removal leaves only the end of a log that was copied whole.
        if (noted.as_ref())
            .is_some_and(|it| it == branch || (it.is_exact && it.last >= branch.last))
        {
            return Ok(news);
        }
        if self.is_lost() {
            news.extend(alarms::note_revocations(disk, branch)?);
            branch.write(disk)?;
        } else if let Some(noted) = noted.filter(|_| branch.is_exact) {
            noted.withdraw(disk)?;
        }
        if self.is_lost() && branch.committed > branch.after {
            news.extend(branch.is_accepted.then(|| alarms::of_branch(branch)));
        } else if self.is_damaged && self.is_behind_loss {
            news.push(format!(
                "this node's log of identity {} is damaged, and may hold transactions whose loss \
                 the operators accepted. Its files are kept, and `kedge lost --data DIR` names \
                 them. A restart of the node ends this alarm",
                branch.identity
            ));
        }
        Ok(news)
    }

    /// Clears the log away, once it has been [set aside](Self::set_aside) and no recovery can ask
    /// for it again.
    pub fn retire(&self, disk: &dyn Disk) -> Result<()> {
        let is_sole_copy = !self.is_lost() && (self.is_damaged || self.fate == Fate::Uncommitted);
        remove_log(disk, &self.branch.identity, is_sole_copy)
    }
}

/// Whether the ledger that went on holds each of some checkpoints.
pub type Answers = Vec<(Checkpoint, bool)>;

/// What `answers` say of `own`.
pub fn answer(answers: &[(Checkpoint, bool)], own: Checkpoint) -> Option<bool> {
    let found = answers.iter().find(|(asked, _)| *asked == own);
    found.map(|(_, is_held)| *is_held)
}

/// The next checkpoint on `disk` that it would help to have an answer for. Blocks.
pub fn next_to_compare(
    disk: &dyn FileSource,
    links: &[Link],
    answers: &[(Checkpoint, bool)],
) -> Result<Option<Checkpoint>> {
    let next = OnceCell::new();
    compare(disk, links, &|own| {
        let known = answer(answers, own);
        if known.is_none() {
            next.get_or_init(|| own);
        }
        known
    })?;
    Ok(next.into_inner())
}

/// Sets aside what `disk` holds beyond `links`, on a node that cannot read the ledger which they led
/// to, and has had some `answers` from those who can. Gives any new alarms that need no
/// [review](Alarms::review). The logs stay where they are. Blocks.
pub fn note_beyond_given(
    disk: &dyn Disk,
    links: &[Link],
    answers: &[(Checkpoint, bool)],
) -> Result<Vec<String>> {
    let logs = compare(disk, links, &|own| answer(answers, own))?;
    let alarms = logs.iter().map(|log| log.set_aside(disk));
    let alarms = alarms.collect::<Result<Vec<_>>>()?.concat();
    awaiting::note_compared(disk, links, &logs).map(|()| alarms)
}
