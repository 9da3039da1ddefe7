//! Brings the ledger to the end that a recovery has chosen, and ends its epoch there.
//!
//! The log is the node's own, cut or extended by the few entries that it lacks, or else a whole copy
//! of another's. The state is the one in memory if that log holds its commit point, whatever its
//! size, and is restored otherwise. Entries that are fetched are verified before they are executed.

use kedge_books::Member;
use kedge_protocol::steps::LogEnd;
use kedge_protocol::{FetchEntries, Refusal};
use kedge_restore::{Finished, Options, Report, Sources, holds, verify_blocks};
use kedge_rules::discard;
use kedge_store::{Draft, Entry, EntryId, Head, Index, Tail};
use kedge_tasks::offload;
use kedge_trust::merkle::CompactRange;
use kedge_trust::{Anchor, Checkpoint, Code, Hash};
use tokio::task::JoinHandle;

use crate::ledger::{entries_after, last_root};
use crate::open::Books;
use crate::{LocalLedger, OpenLedger, Supply};

/// Where an epoch is to end.
#[derive(Clone)]
pub struct Goal {
    pub anchor: Anchor,
    pub end: LogEnd,
    /// The root there. Disks that were rolled back can use a term again, and end another history
    /// with the same entry and seqno.
    pub root: Option<Hash>,
    /// The name of a node whose log ends there.
    pub holder: String,
    /// That node, if the log is its own and not one that it has found.
    pub kept_by: Option<Member>,
    /// The best log among the other fenced disks, if there are any.
    pub shared: Option<EntryId>,
    /// What the operators were promised that the history holds.
    pub floor: Option<Checkpoint>,
    /// Restore, although the state in memory would do.
    pub from_files: bool,
    /// The nodes have restored different states, so this one holds its log against the others'.
    pub compares_logs: bool,
    pub options: Options,
}

impl Goal {
    /// `log` as far as the goal, if it leads there.
    fn cut(&self, mut log: Tail) -> Option<Tail> {
        log.truncate_after(self.end.last()?);
        let has_root = self.root.is_none_or(|root| last_root(&log) == Some(root));
        (log.head().key == self.anchor.key() && self.end.is_end_of(&log) && has_root).then_some(log)
    }
}

/// Why an epoch was not ended with one log.
enum Unended {
    /// The anchor did not sign that log as it stands, so another may do.
    FalseLog(Refusal),
    Failed(Refusal),
}

impl LocalLedger {
    /// The verified state at the goal, with the epoch ended. `own` is this node's [log](Self::log),
    /// or one that it has found, and `fetch` asks the holder for entries. The loan must have been taken
    /// back. The log's files stay as they are.
    pub async fn end_epoch(
        &self,
        goal: Goal,
        own: Option<Tail>,
        fetch: impl AsyncFnOnce(FetchEntries) -> Option<Vec<Entry>>,
        mut supply: Supply,
    ) -> Result<Finished, Refusal> {
        let mut joined = match own {
            Some(own) => self.join(own, &goal, fetch).await,
            None => None,
        };
        if let Some(log) = joined.clone().filter(|_| goal.compares_logs) {
            let (files, wanted) = (supply.clone(), goal.clone());
            if let Some(theirs) = offload(move || outvoting(&log, &files, &wanted)).await {
                self.owner.alarm(
                    "its open log differs from the others' in what no key signs, so the recovery \
                     takes theirs. Find out who altered its files"
                        .to_owned(),
                );
                joined = Some(theirs);
            }
        }
        if let Some(log) = joined {
            match self.end_with(log, &goal, &supply).await {
                Ok(finished) => return Ok(finished),
                Err(Unended::Failed(refusal)) => return Err(refusal),
                Err(Unended::FalseLog(why)) => self.owner.alarm(format!("{why}; asking others")),
            }
        }
        let (files, wanted) = (supply.clone(), goal.clone());
        let log = offload(move || whole_log(&files, &wanted)).await?;
        supply.needs_peer = true;
        let ended = self.end_with(log, &goal, &supply).await;
        ended.map_err(|(Unended::Failed(refusal) | Unended::FalseLog(refusal))| refusal)
    }

    /// Starts on the sealed copy of `own`'s first segment, as far as the goal's log goes.
    pub fn begin_draft(&self, own: &Tail, end: LogEnd) -> Option<JoinHandle<Option<Draft>>> {
        let (last, mut first) = (end.last()?, own.segments[0].clone());
        first.entries.retain(|entry| entry.id <= last);
        let disk = self.disk.clone();
        // If it fails, the installation writes the whole copy, and reports what is wrong.
        let write = move || Draft::write(disk, first.head, first.entries.into()).ok();
        Some(tokio::spawn(offload(write)))
    }

    /// `own` made to end at the goal: cut if it reaches so far, and otherwise extended.
    ///
    /// After a crash under load the logs differ by a few entries. Those are all that cross the
    /// network, where the holder's open segment may be tens of megabytes.
    async fn join(
        &self,
        mut own: Tail,
        goal: &Goal,
        fetch: impl AsyncFnOnce(FetchEntries) -> Option<Vec<Entry>>,
    ) -> Option<Tail> {
        if let Some(cut) = goal.cut(own.clone()) {
            return Some(cut);
        }
        // What follows the commit point may be a deposed leader's, so it is asked for again.
        let applied = (self.loaded(&goal.anchor.fingerprint())).map(|it| it.applied.borrow().entry);
        match last_committed(&own).max(applied.flatten()) {
            Some(committed) if Some(committed) > own.head().previous => {
                own.truncate_after(committed)
            }
            _ => own = Tail::new(own.head().clone(), Vec::new()),
        }
        // Nothing signs an entry's id, so the source confirms those that were only read from files.
        let open = &own.segments[own.segments.len() - 1];
        let wanted = match applied {
            Some(_) => FetchEntries::beyond(own.last_id(), &[]),
            None => FetchEntries::beyond(open.head.previous, &open.entries),
        };
        own.extend(fetch(wanted).await?).ok()?;
        goal.cut(own)
    }

    async fn end_with(&self, log: Tail, goal: &Goal, supply: &Supply) -> Result<Finished, Unended> {
        check_floor(&log, goal, supply).await?;
        let loaded = self.loaded(&goal.anchor.fingerprint());
        if let Some(open) = loaded.filter(|open| open.has_books()) {
            let rest = rest_of(&open, &log).filter(|_| !goal.from_files);
            if let Some((rest, own)) = &rest {
                check_new(&open, &goal.anchor, rest.clone(), *own).await?;
            }
            // If they are of no use, they make room for the restore.
            let books = (open.take_books().await).and_then(|books| back_to(books, log.last_id()));
            if let Some((books, (rest, _))) = books.zip(rest) {
                match offload(move || finish(books, &open, &rest)).await {
                    Ok(finished) => return Ok(finished),
                    Err(error @ kedge_restore::Error::Diverged { .. }) => {
                        (self.owner).alarm(format!("{error}; restoring from the files instead"));
                    }
                    Err(error) => tracing::warn!("{error}; restoring from the files instead"),
                }
            }
        }
        let (owner, goal, supply) = (self.owner.clone(), goal.clone(), supply.clone());
        offload(move || {
            let finished = supply.finish(&*owner, &goal, log.clone());
            finished.map_err(|refusal| match verify_blocks(&goal.anchor, &log) {
                Ok(()) => Unended::Failed(refusal),
                Err(falsehood) => Unended::FalseLog(falsehood.into()),
            })
        })
        .await
    }
}

/// Operators approve a history that reaches some payment. One of them runs a command that names a
/// clone's history of the same length, and the payment is gone with the others' signatures on it.
async fn check_floor(log: &Tail, goal: &Goal, supply: &Supply) -> Result<(), Unended> {
    let Some(floor) = goal.floor else {
        return Ok(());
    };
    let sources = supply.near().into_iter().chain(supply.peers.clone());
    let (sources, log) = (Vec::from_iter(sources), log.clone());
    let is_held = offload(move || holds(&Sources { sources }, &log, floor)).await;
    let message = format!(
        "the chosen history does not hold seqno {} as the approved plan has it",
        floor.seqno
    );
    (is_held
        .map_err(|why| Unended::Failed(why.into()))?
        .then_some(()))
    .ok_or_else(|| Unended::Failed(Refusal::new(Code::NotApproved, message)))
}

/// The last entry that `log` itself shows to be committed.
fn last_committed(log: &Tail) -> Option<EntryId> {
    let commit = discard::signed_commit(log.entries(), &log.head().key);
    let is_under = |entry: &&Entry| {
        (entry.block()).is_some_and(|block| block.count > 0 && block.last() <= commit)
    };
    log.entries().rfind(is_under).map(|entry| entry.id)
}

/// The entries of `log` after the commit point of `open`, and how many of them `open` has too.
/// `None` unless the two are the same log up to that point, or to the last transaction before it.
fn rest_of(open: &OpenLedger, log: &Tail) -> Option<(Vec<Entry>, usize)> {
    let (own, applied) = (open.tail()?, open.applied.borrow().entry);
    let mut log = log.clone();
    log.extend_back(&own);
    let from = (log.segments.iter()).position(|segment| segment.head == *own.head())?;
    log.segments.drain(..from);
    let pairs = own.entries().zip(log.entries());
    let same = pairs.take_while(|(own, other)| own == other).count() as u64;
    let committed = Index::after(applied).0 - Index::after(own.head().previous).0;
    if same < committed && same == log.entries().count() as u64 {
        return (log.last_seqno() == open.applied.borrow().seqno).then_some((Vec::new(), 0));
    }
    let shared = same.checked_sub(committed)?;
    Some((entries_after(&log, applied)?, shared as usize))
}

/// `books` without any entries after `last`, none of which has a transaction. A keeper's log ends with its
/// last transaction, and a replica has nearly always applied some such entries beyond that.
fn back_to(mut books: Books, last: Option<EntryId>) -> Option<Books> {
    books.backlog.retain(|(entry, _)| Some(entry.id) <= last);
    if books.sealer.open_part().last_id() <= last {
        return Some(books);
    }
    books.sealer.drop_idle_entries();
    (books.sealer.open_part().last_id() == last).then_some(books)
}

/// Checks that the anchor signed all of `rest` but the `own` first entries, which are known.
async fn check_new(
    open: &OpenLedger,
    anchor: &Anchor,
    mut rest: Vec<Entry>,
    own: usize,
) -> Result<(), Unended> {
    let new = rest.split_off(own);
    if new.is_empty() {
        return Ok(());
    }
    let mut start = (open.machine.read().await.executor.committed().frontier()).clone();
    let (anchor, head) = (anchor.clone(), open.head.clone());
    let check = move || {
        for block in rest.iter().filter_map(Entry::block) {
            let range = CompactRange::of_leaves(block.first.index(), &block.leaf_hashes());
            start.append(&range).expect("its own log is in order");
        }
        verify_blocks(&anchor, &Tail::new(Head { start, ..head }, new))
    };
    (offload(check).await).map_err(|falsehood| Unended::FalseLog(falsehood.into()))
}

fn finish(
    books: Books,
    open: &OpenLedger,
    rest: &[Entry],
) -> Result<Finished, kedge_restore::Error> {
    let chain = kedge_trust::Chain::clone(&open.chain);
    let report = (books.restored).unwrap_or_else(|| Report::of_memory(&chain, &books.sealer));
    let state = (books.executor, books.sealer, chain);
    Finished::after(state, report, &books.backlog, rest.iter())
}

/// The goal's log from the files of each peer that has it. Blocks.
fn copies<'a>(supply: &'a Supply, goal: &'a Goal) -> impl Iterator<Item = Tail> + 'a {
    supply.peers.iter().filter_map(|peer| {
        let mut log = goal.cut(Tail::read(&**peer, &goal.anchor.fingerprint()).ok()??)?;
        log.damage = None;
        verify_blocks(&goal.anchor, &log).is_ok().then_some(log)
    })
}

/// A log on which two peers agree, if none agrees with `own`. Blocks.
///
/// No key signs a segment's head. One of three replicas has an altered one, and seals other bytes than
/// the rest. Every recovery needs all three to agree, and so fails behind its fence.
fn outvoting(own: &Tail, supply: &Supply, goal: &Goal) -> Option<Tail> {
    let agree = |one: &Tail, other: &Tail| {
        one.segments.iter().all(|this| {
            let mut theirs = other.segments.iter();
            theirs.all(|that| this.head.first() != that.head.first() || this == that)
        })
    };
    let (mut seen, mut seconded) = (Vec::new(), None);
    for copy in copies(supply, goal) {
        if agree(own, &copy) {
            return None;
        } else if seen.iter().any(|earlier| agree(earlier, &copy)) {
            seconded.get_or_insert(copy);
        } else {
            seen.push(copy);
        }
    }
    seconded
}

/// The goal's log from a peer's files. Blocks.
fn whole_log(supply: &Supply, goal: &Goal) -> Result<Tail, Refusal> {
    copies(supply, goal).next().ok_or_else(|| {
        let (place, holder) = (supply.keep_on.label(), &goal.holder);
        let message = format!("the replica on {place} cannot read the log of {holder}");
        Refusal::new(Code::LogUnavailable, message)
    })
}
