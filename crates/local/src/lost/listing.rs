//! Finds the lost transactions in a data directory, for the banks.
//!
//! The operator wipes a disk once this has listed it. So whatever could not be read, or could not be
//! told from the ledger that went on, is named, and never passes for nothing.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::iter::successors;
use std::sync::Arc;

use kedge_books::Block;
use kedge_restore::{Backup, Identity, identities};
use kedge_store::{
    Ancestry, COMMIT, Entry, Error, FileSource, Head, HighWaterMark, LEDGER, LostBranch, LostLogs,
    MovedLog, OpenSegment, Result, SET_ASIDE, Sealed, SegmentFile, SegmentName, Tail, block_ends,
    has_forked,
};
use kedge_trust::{Checkpoint, Epoch, Fingerprint, Link, PublicKey, Seqno};

use super::{awaiting, committed, is_a_mirrors};

#[derive(Default)]
pub struct Listing {
    pub logs: Vec<Log>,
    /// Why the directory may hold more.
    pub unread: Vec<String>,
    /// What it has set aside for an earlier recovery than the one that was asked about.
    pub earlier: Vec<LostBranch>,
    /// Whether nothing shows that the ledger kept what it holds up to the seqno that was asked about.
    pub is_uncompared: bool,
}

/// A lost branch, and where it is read.
pub struct Log {
    pub branch: LostBranch,
    /// Up to this seqno the ledger may have kept the branch after all.
    pub doubtful: Seqno,
    /// Whether a recovery accepted its loss; `None` if nothing at hand tells.
    pub is_accepted: Option<bool>,
    source: Arc<dyn FileSource>,
    tail: Tail,
    /// A mirror's files from before a gap in its log, in order.
    before_gap: Vec<OpenSegment>,
}

/// What is known of the ledger that went on, on a node that has not compared its logs with it.
///
/// A recovery keeps a block that it cannot show to be committed, and dates its loss before it. That
/// block is listed as lost, and its bank pays it again. So a seqno alone shows nothing to be lost.
pub enum Kept {
    /// What this recovery's link says.
    By(Box<Link>),
    /// On the operator's word, all up to this seqno and nothing beyond.
    Exactly(Seqno),
    AtLeast(Seqno),
}

impl Kept {
    /// Finds among `links` the recovery that went on from `after` in the history on `disk`.
    ///
    /// A machine misses two recoveries. The operator gives the seqno of the second, which lies beyond
    /// its log; nothing is listed; and the disk is wiped. So the one that ended its log is taken.
    pub fn by_one_of(links: &[Link], disk: &dyn FileSource, after: Seqno) -> Result<Option<Self>> {
        let known = known_on(disk)?;
        let ran_last = match HighWaterMark::read(disk)? {
            Some(mark) => Some(mark.identity),
            None => (known.iter().rfind(|it| it.has_opened(disk))).map(Identity::fingerprint),
        };
        let own = known.iter().find(|it| Some(it.fingerprint()) == ran_last);
        let line = line_from(own.and_then(|own| own.link.as_ref()), &known);
        let is_own = |key: PublicKey| {
            Some(key.fingerprint()) == ran_last || line.iter().any(|it| it.claims().previous == key)
        };
        let mut related = links.iter().filter(|link| is_own(link.claims().previous));
        let named = related.clone().find(|link| goes_on_from(link, after));
        let missed = related.find(|link| !is_own(link.signer()) && link.claims().last < after);
        Ok(named
            .or(missed)
            .map(|link| Self::By(Box::new(link.clone()))))
    }
}

/// Whether `after` is a seqno that the operator may have been given for `link`'s recovery.
pub fn goes_on_from(link: &Link, after: Seqno) -> bool {
    (surely_kept(link)..=link.claims().last).contains(&after)
}

fn surely_kept(link: &Link) -> Seqno {
    link.claims().lost_after().unwrap_or(link.claims().last)
}

impl Listing {
    /// What the node has set aside, having compared its logs with the ledger that went on. Blocks.
    pub fn noted(disk: Arc<dyn FileSource>) -> Result<Self> {
        let mut listing = Self::default();
        let source: Arc<dyn FileSource> = Arc::new(LostLogs(disk.clone()));
        for branch in LostBranch::list(&*disk)? {
            if !branch.is_exact {
                listing.unread.push(format!(
                    "nothing has shown that the ledger holds the log of identity {} up to seqno \
                     {}, so if disks were rolled back, give --after the last seqno from before \
                     that, and --nothing-kept",
                    branch.identity, branch.after
                ));
            }
            match listing.read(&*source, &branch.identity)? {
                Some(tail) => listing.logs.push(Log {
                    doubtful: if branch.is_exact {
                        branch.after
                    } else {
                        branch.last
                    },
                    is_accepted: Some(branch.is_accepted),
                    branch,
                    source: source.clone(),
                    tail,
                    before_gap: Vec::new(),
                }),
                None => (listing.unread).push(format!("the log of {} is gone", branch.file())),
            }
        }
        // Damage hides how far a log went. That of today's identity was mended from other nodes.
        let today = HighWaterMark::read(&*disk)?.map(|mark| mark.identity);
        let has_ended = |name: &SegmentName| !today.is_some_and(|it| name.is_open_under(&it));
        for source in with_moved_logs(&disk)? {
            for name in SegmentName::list_open(&*source)?
                .into_iter()
                .filter(has_ended)
            {
                listing.note_damage(&*source, Tail::of_file(&*source, &name.to_string()))?;
            }
        }
        if let Some(identity) = awaiting::awaited(&*disk)? {
            listing.unread.push(format!(
                "this node has not been able to compare its log with the ledger of identity \
                 {identity}, so give --after"
            ));
        } else if is_a_mirrors(&*disk) && !awaiting::is_compared(&*disk)? {
            listing.unread.push(
                "nothing shows that this mirror has compared its log with the ledger, so give --after"
                    .into(),
            );
        }
        if has_forked(&*disk)? {
            listing.unread.push(format!(
                "the service's history forked from this mirror's, whose files are in {SET_ASIDE}/, \
                 so give --after the last seqno from before the rollback"
            ));
        }
        let known = known_on(&*disk)?;
        for log in &mut listing.logs {
            // What cannot be read has just been named.
            (log.before_gap, _) = before_gap(&*disk, &log.branch, &log.tail)?;
            let ends = links_after(&log.branch.identity, &known, &*disk);
            log.judge_noted(ends.first().copied().filter(|_| ends.len() == 1))?;
        }
        if is_a_mirrors(&*disk) {
            listing.join_logs();
        }
        Ok(listing)
    }

    /// What every log holds beyond what was `kept`, if the node has not run since. Blocks.
    ///
    /// A log that descends from a recovery which accepted that very loss is likely the living
    /// ledger's. It is listed only if its identity is among the `abandoned`.
    pub fn beyond(
        disk: Arc<dyn FileSource>,
        kept: &Kept,
        abandoned: &[Fingerprint],
    ) -> Result<Self> {
        let (after, link) = match kept {
            Kept::By(link) => (surely_kept(link), Some(&**link)),
            Kept::Exactly(after) | Kept::AtLeast(after) => (*after, None),
        };
        let mut listing = Self::default();
        let mark = HighWaterMark::read(&*disk)?;
        let known = known_on(&*disk)?;
        let noted = LostBranch::list(&*disk)?;
        // Before the logs, which a running mirror writes first.
        let executed = executed_by_a_mirror(&*disk);
        let (mut reached, mut furthest) = (None, after);
        let (mut compared, mut newest) = (Compared::default(), None::<Tail>);
        // A node that has run since may have only the copies of a log that it set aside.
        let copies: Arc<dyn FileSource> = Arc::new(LostLogs(disk.clone()));
        for source in with_moved_logs(&disk)?.into_iter().chain([copies]) {
            for tail in listing.stretches_on(&*source, after)? {
                let identity = tail.head().key.fingerprint();
                if mark.is_some_and(|mark| mark.identity == identity) {
                    reached = reached.max(Some(tail.last_seqno()));
                }
                if !tail.has_opened() {
                    continue;
                }
                compared.add(&*source, &tail, link)?;
                if Arc::ptr_eq(&source, &disk)
                    && compared.newest == Some((tail.head().epoch, tail.last_seqno()))
                {
                    newest = Some(tail.clone());
                }
                if tail.last_seqno() <= after {
                    continue;
                }
                furthest = furthest.max(tail.last_seqno());
                let mut last = tail.last_seqno();
                if let Some(branch) = noted.iter().find(|it| it.identity == identity)
                    && let Some(end) = ended_earlier(branch, (after, link), &known, &*disk)
                {
                    last = last.min(end);
                    if !listing.earlier.contains(branch) {
                        listing.earlier.push(branch.clone());
                    }
                    if last <= after {
                        continue;
                    }
                }
                let links = line_from(tail.head().link.as_ref(), &known);
                let is_living = links
                    .iter()
                    .any(|own| Some(own.signer()) == link.map(Link::signer));
                let is_its_loss =
                    |own: &Link| own.claims().lost_after().is_some() && goes_on_from(own, after);
                // Two recoveries from one backup date their losses alike, and the second ends this log.
                let has_ended = link.is_some_and(|it| it.claims().previous == tail.head().key);
                if !abandoned.contains(&identity)
                    && (is_living || !has_ended && links.into_iter().any(is_its_loss))
                {
                    listing.unread.push(format!(
                        "the log of identity {identity} goes on from a recovery after seqno \
                         {after}. If `kedge recoveries` lists that identity, and no later loss after \
                         that seqno, this node has run since: leave out --after. If not, add \
                         --abandoned {identity}"
                    ));
                    continue;
                }
                let branch = LostBranch {
                    identity,
                    epoch: tail.head().epoch,
                    after,
                    committed: committed(&*source, &tail),
                    last,
                    is_accepted: !is_living
                        && link.is_some_and(|it| it.claims().lost_after().is_some()),
                    is_exact: false,
                };
                let mut log = Log {
                    doubtful: branch.last,
                    // Some recovery that is unknown here may have.
                    is_accepted: branch.is_accepted.then_some(true),
                    branch,
                    source: source.clone(),
                    tail,
                    before_gap: Vec::new(),
                };
                match kept {
                    Kept::By(link) if !is_living => {
                        listing.unread.extend(log.parted_before(link)?);
                        log.leave_out_kept(link)?;
                    }
                    // A mirror that has forked holds the living history too, under the same identity.
                    // A log that is not committed so far may have parted before: see `doubt_resent`.
                    Kept::Exactly(_) if !has_forked(&*disk)? && log.branch.committed >= after => {
                        log.doubtful = after;
                    }
                    _ => {}
                }
                if log.branch.last > log.branch.after {
                    listing.logs.push(log);
                }
            }
        }
        if is_a_mirrors(&*disk) {
            listing.join_logs();
        }
        listing.is_uncompared = match kept {
            Kept::Exactly(_) => false,
            _ => !compared.is_kept_until(after) || has_forked(&*disk)?,
        };
        if let Some(mark) = mark.filter(|it| it.seqno > after && Some(it.seqno) > reached) {
            listing.unread.push(format!(
                "the log of identity {} once reached seqno {}, and no longer does",
                mark.identity, mark.seqno
            ));
        }
        if let Some(log) = newest
            && (Backup::lacks_next_segment(&*disk, &log)
                || log.torn.is_some() && Backup::has_unknown_end(&*disk, &log))
        {
            listing.unread.push(format!(
                "this copy of the log of identity {} is cut short after seqno {}",
                log.head().key.fingerprint(),
                log.last_seqno()
            ));
        }
        if let Some(executed) = executed.filter(|seqno| *seqno > furthest) {
            listing.unread.push(format!(
                "this mirror's log once reached seqno {executed}, and no longer does"
            ));
        }
        let is_beyond = |file: &SegmentFile| matches!(file.name, SegmentName::Sealed { last, .. } if last > furthest);
        if let Some(file) = SegmentFile::list(&*disk)?.into_iter().rfind(is_beyond) {
            (listing.unread).push(format!("no log here goes on from {}", file.name));
        }
        Ok(listing)
    }

    /// On a mirror, what precedes one identity's log may be in its parent's, still unsealed.
    fn join_logs(&mut self) {
        let ends_of = |log: &Log| {
            let ends = block_ends(log.tail.head(), log.tail.entries()).into_iter();
            Vec::from_iter(ends.skip(1).filter(|end| end.seqno <= log.branch.last))
        };
        let ends = HashSet::<_>::from_iter(self.logs.iter().flat_map(ends_of));
        for log in &mut self.logs {
            let start = Checkpoint::of(&log.tail.head().start);
            if ends.contains(&start) {
                log.branch.after = log.branch.after.max(start.seqno);
            }
        }
    }

    /// Each unbroken stretch of every log on `source`. A mirror that began afresh from a snapshot has
    /// several. A break is no harm if all that is missing lies up to `after`.
    fn stretches_on(&mut self, source: &dyn FileSource, after: Seqno) -> Result<Vec<Tail>> {
        let mut stretches = Vec::new();
        for identity in self.identities_on(source)? {
            let mut next = Tail::read(source, &identity).transpose();
            while let Some(mut read) = next.take() {
                if let Ok(tail) = &mut read {
                    next = tail.beyond_damage(source).transpose();
                    if matches!(&next, Some(Ok(next)) if next.head().start.seqno() <= after) {
                        tail.damage = None;
                    }
                    // A mirror writes only what is committed, so even an unfinished write hides some.
                    let torn = tail.torn.clone().filter(|_| is_a_mirrors(source));
                    tail.damage = tail.damage.take().or(torn);
                }
                stretches.extend(self.note_damage(source, read)?);
            }
        }
        Ok(stretches)
    }

    /// Those with an open segment on `source`.
    fn identities_on(&mut self, source: &dyn FileSource) -> Result<Vec<Fingerprint>> {
        let mut found = Vec::new();
        for name in SegmentName::list_open(source)? {
            match Head::read(source, &name.to_string()) {
                Ok(head) if found.contains(&head.key.fingerprint()) => {}
                Ok(head) => found.push(head.key.fingerprint()),
                Err(error) => drop(self.note_damage(source, Err(error))?),
            }
        }
        Ok(found)
    }

    fn read(&mut self, source: &dyn FileSource, identity: &Fingerprint) -> Result<Option<Tail>> {
        match Tail::read(source, identity).transpose() {
            Some(read) => self.note_damage(source, read),
            None => Ok(None),
        }
    }

    /// Gives as much of a log as could be read.
    fn note_damage(&mut self, source: &dyn FileSource, read: Result<Tail>) -> Result<Option<Tail>> {
        let (tail, damage) = match read {
            Ok(tail) => (Some(tail.clone()), tail.damage.map(|it| it.to_string())),
            Err(damage @ Error::Damaged { .. }) => (None, Some(damage.to_string())),
            // A running node has sealed it.
            Err(error) if error.is_not_found() => (None, None),
            Err(error) => return Err(error),
        };
        let damage = damage.map(|damage| format!("in {}, {damage}", source.label()));
        self.unread
            .extend(damage.filter(|it| !self.unread.contains(it)));
        Ok(tail)
    }
}

/// How the logs of one disk stand to the root at which a recovery ended their identity.
///
/// Every other disk is rolled back and pays on, and a loss is accepted beyond this log's end. Nothing
/// is listed, and the only copy is wiped. A log that merely lagged looks just the same.
#[derive(Default)]
struct Compared {
    /// Where the newest log ends.
    newest: Option<(Epoch, Seqno)>,
    /// The same for those that have that root.
    with_root: Option<(Epoch, Seqno)>,
}

impl Compared {
    fn add(&mut self, source: &dyn FileSource, tail: &Tail, link: Option<&Link>) -> Result<()> {
        let end = Some((tail.head().epoch, tail.last_seqno()));
        self.newest = self.newest.max(end);
        if let Some(link) = link
            && Ancestry::list(source)?.holds(tail, end_of(link)) == Some(true)
        {
            self.with_root = self.with_root.max(end);
        }
        Ok(())
    }

    fn is_kept_until(&self, after: Seqno) -> bool {
        let is_listed = self.newest.is_some_and(|(_, last)| last > after);
        self.with_root.is_some() && (self.with_root == self.newest || is_listed)
    }
}

/// Where `link` ended the identity before it.
fn end_of(link: &Link) -> Checkpoint {
    let (seqno, root) = (link.claims().last, link.claims().root);
    Checkpoint { seqno, root }
}

/// How far the log reached, by the note that only a mirror keeps.
fn executed_by_a_mirror(disk: &dyn FileSource) -> Option<Seqno> {
    Some(Checkpoint::peek(&disk.read(COMMIT, 0..u64::MAX).ok()?)?.seqno)
}

/// Where another recovery than the one asked about ended `branch`, if one did.
///
/// Monday's loss is listed, and the bank pays it again. After Tuesday's, the node still has Monday's
/// log, whose last seqnos lie beyond Tuesday's too. They are listed anew, and paid a second time.
fn ended_earlier(
    branch: &LostBranch,
    (after, asked): (Seqno, Option<&Link>),
    known: &[Identity],
    disk: &dyn FileSource,
) -> Option<Seqno> {
    let ends_it = |link: &Link| link.claims().previous.fingerprint() == branch.identity;
    let is_asked =
        |link: &Link| asked.map_or(goes_on_from(link, after), |it| it.signer() == link.signer());
    let successors = links_after(&branch.identity, known, disk).into_iter();
    let (this, others): (Vec<_>, Vec<_>) = successors.partition(|link| is_asked(link));
    let may_be_this = !this.is_empty() || asked.is_some_and(ends_it);
    let end = others.iter().map(|link| link.claims().last).max();
    end.or(Some(branch.after).filter(|parted| *parted < after && !may_be_this))
}

/// The links of the `known` identities that opened after `identity` ended.
fn links_after<'a>(
    identity: &Fingerprint,
    known: &'a [Identity],
    disk: &dyn FileSource,
) -> Vec<&'a Link> {
    let follows = |it: &&Identity| {
        it.parent()
            .is_some_and(|key| key.fingerprint() == *identity)
    };
    let opened = known
        .iter()
        .filter(follows)
        .filter(|it| is_a_mirrors(disk) || it.has_opened(disk));
    opened.filter_map(|it| it.link.as_ref()).collect()
}

fn with_moved_logs(disk: &Arc<dyn FileSource>) -> Result<Vec<Arc<dyn FileSource>>> {
    let moved = MovedLog::list(disk)?.into_iter();
    let moved = moved.map(|moved| Arc::new(moved) as Arc<dyn FileSource>);
    Ok([disk.clone()].into_iter().chain(moved).collect())
}

pub(super) fn known_on(disk: &dyn FileSource) -> Result<Vec<Identity>> {
    identities(disk).map_err(|error| Error::Io {
        file: LEDGER.into(),
        source: std::io::Error::other(error),
    })
}

/// `link`, and those of its ancestors that are `known`.
pub(super) fn line_from<'a>(link: Option<&'a Link>, known: &'a [Identity]) -> Vec<&'a Link> {
    let earlier = |link: &&Link| {
        let parent = known.iter().find(|it| it.key == link.claims().previous)?;
        parent.link.as_ref()
    };
    successors(link, earlier).take(known.len() + 1).collect()
}

impl Log {
    /// Adds the doubts that the node's own comparison left out. `link` ended the identity.
    ///
    /// A mirror never compared what lies before a gap, so only the link shows that to be lost.
    fn judge_noted(&mut self, link: Option<&Link>) -> Result<()> {
        let (after, doubtful) = (self.branch.after, self.doubtful);
        match link {
            Some(link) if !self.before_gap.is_empty() && surely_kept(link) <= after => {
                self.leave_out_kept(link)?;
            }
            _ if !self.before_gap.is_empty() => self.doubtful = self.branch.last,
            Some(link) if link.claims().last <= after => {}
            _ => self.doubt_resent(link),
        }
        self.doubtful = self.doubtful.max(doubtful);
        Ok(())
    }

    /// Begins the branch where `link` ended the identity, if the log has that very root there.
    fn leave_out_kept(&mut self, link: &Link) -> Result<()> {
        let (end, ancestry) = (end_of(link), Ancestry::list(&*self.source)?);
        let has_end =
            |file: &OpenSegment| block_ends(&file.head, file.entries.iter()).contains(&end);
        self.doubtful = end.seqno;
        if self.before_gap.iter().any(has_end) || ancestry.holds(&self.tail, end) == Some(true) {
            self.branch.after = self.branch.after.max(end.seqno);
        } else {
            self.doubt_resent(Some(link));
        }
        Ok(())
    }

    /// Says so if this log has committed another root where `link`'s recovery dated its loss.
    ///
    /// Every other disk is rolled back and pays on, and later a loss is accepted. What the rollback took
    /// lies before that loss, so it is not listed.
    fn parted_before(&self, link: &Link) -> Result<Option<String>> {
        let (seqno, ancestry) = (link.claims().last, Ancestry::list(&*self.source)?);
        let has_parted = surely_kept(link) == seqno
            && self.branch.committed >= seqno
            && ancestry.holds(&self.tail, end_of(link)) == Some(false);
        Ok(has_parted.then(|| {
            format!(
                "the log of identity {} parted from the ledger before seqno {seqno}, as after a \
                 rollback, so give --after the last seqno from before that, and --nothing-kept",
                self.branch.identity
            )
        }))
    }

    /// For a log that may have parted from the ledger before `link` ended its identity.
    ///
    /// A leader is cut off with a request in its log. The bank sends that again, and it settles under
    /// the next leader. One of the two logs is kept, the other is listed, and the bank pays twice.
    /// That takes a side that was not committed: this log's, or a tail that the recovery kept.
    fn doubt_resent(&mut self, link: Option<&Link>) {
        let has_tail = link.is_some_and(|link| surely_kept(link) < link.claims().last);
        if has_tail || self.branch.committed <= self.branch.after {
            self.doubtful = self.doubtful.max(self.branch.last);
        }
    }

    /// Gives `each` the branch's blocks, in order, with the identity that recorded them. It begins
    /// later than it should if the disk no longer has the first. Blocks.
    pub fn read<E: From<Error>>(
        &self,
        mut each: impl FnMut(Fingerprint, &Block) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let LostBranch { after, last, .. } = self.branch;
        let each = |identity, block: &Block| match block.first <= last {
            true => each(identity, block),
            false => Ok(()),
        };
        read_after(&*self.source, (&self.before_gap, &self.tail), after, each)
    }
}

/// The files of `branch` that a mirror has moved aside, in order, since a gap parts them from `tail`.
/// Also gives why one of them cannot be read to its end.
pub(super) fn before_gap(
    disk: &dyn FileSource,
    branch: &LostBranch,
    tail: &Tail,
) -> Result<(Vec<OpenSegment>, Option<Error>)> {
    let (mut files, mut unread) = (Vec::new(), None);
    let is_before = |moved: &&MovedLog<_>| {
        moved.name.is_open_under(&branch.identity) && moved.name.first() < tail.head().first()
    };
    let moved = MovedLog::list(&disk)?;
    for moved in moved
        .iter()
        .filter(is_before)
        .filter(|_| is_a_mirrors(disk))
    {
        match Tail::of_file(moved, &moved.name.to_string()) {
            Ok(read) => {
                let damage = read.damage.map(|it| Error::damaged(&it.file, it.detail));
                unread = unread.or(damage);
                files.extend(read.segments);
            }
            Err(error) => unread = Some(error),
        }
    }
    let seqnos = branch.after.next()..=tail.head().start.seqno();
    files.retain(|file| {
        let last = file.entries.iter().rev().find_map(Entry::block);
        last.is_some_and(|block| seqnos.contains(&block.last()))
    });
    files.sort_by_key(|file| (file.head.first(), Reverse(file.entries.len())));
    files.dedup_by_key(|file| file.head.first());
    Ok((files, unread))
}

/// See [`Log::read`].
pub(super) fn read_after<E: From<Error>>(
    source: &dyn FileSource,
    (before_gap, tail): (&[OpenSegment], &Tail),
    after: Seqno,
    mut each: impl FnMut(Fingerprint, &Block) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    for file in before_gap {
        give_after(after, (&file.head, &file.entries), &mut each)?;
    }
    let mut sealed = Vec::<Sealed>::new();
    let ancestry = Ancestry::list(source)?;
    while let head = sealed.last().map_or(tail.head(), Sealed::head)
        && head.start.seqno() > after
        && let Some(before) = ancestry.before(head)
    {
        sealed.push(before);
    }
    for segment in sealed.iter().rev() {
        give_after(
            after,
            (segment.head(), &segment.entries(source)?),
            &mut each,
        )?;
    }
    (tail.segments.iter()).try_for_each(|it| give_after(after, (&it.head, &it.entries), &mut each))
}

fn give_after<E>(
    after: Seqno,
    (head, entries): (&Head, &[Entry]),
    mut each: impl FnMut(Fingerprint, &Block) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let identity = head.key.fingerprint();
    (entries.iter().filter_map(Entry::block))
        .filter(|block| block.count > 0 && block.last() > after)
        .try_for_each(|block| each(identity, block))
}
