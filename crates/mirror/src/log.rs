//! The end of the log on a mirror's disk: what a recovery would lose if it had only the archive.
//!
//! The files are open segments, as a replica writes them, and are never sealed.
//!
//! Invariants:
//! - An entry is written before it is executed, and synced within about a second. The note
//!   [`Synced`] then covers it if it looks like a lost write.
//! - [`COMMIT`] comes with the first entries, since it tells a mirror's disk from a replica's.
//! - A file is deleted only once the archive holds all of it, or to stay within the bound. What
//!   follows the [base](super::base) goes only for the bound. With no base, a file goes only if the
//!   archive holds all before it too.
//! - What the service's history turns out to lack is set aside, and never deleted. Nor is a file that
//!   has yet to be compared with that history, whatever the archive holds at its seqnos.

use std::collections::{BTreeSet, VecDeque};
use std::error::Error;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use kedge_books::Directory;
use kedge_local::lost;
use kedge_store::snapshot;
use kedge_store::{
    COMMIT, Disk, DiskFile, Entry, EntryId, Head, Index, LEDGER, LostBranch, OpenSegment,
    SET_ASIDE, SegmentName, Synced, Tail, block_ends, end_of_zeros, keep_copy, move_aside,
    move_forked, remove_log,
};
use kedge_trust::{Checkpoint, Fingerprint, Link, Seqno};
use parking_lot::Mutex;

use super::reconcile::Comparison;
use super::relay::{Archived, Logged};

/// About four minutes of a full load.
const MOST_BYTES: u64 = 1 << 30;
/// Without an archive, what precedes the base can only lengthen a backup or a disk that is behind.
const MOST_BYTES_WITHOUT_ARCHIVE: u64 = 128 << 20;
const MOST_FILES: usize = 4096;
pub(super) const LONGEST_CHECKPOINT: u64 = 1 << 10;

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

/// Where an unbroken part of a log ends, and its files.
pub(super) type Stretch = (Checkpoint, Vec<String>);

/// Every method blocks. A disk that fails raises an alarm, and the mirror serves on.
pub(super) struct Log {
    disk: Arc<dyn Disk>,
    writing: Mutex<Writing>,
    /// Whether [`COMMIT`] has been written since the start. Held while it is.
    noting: Mutex<bool>,
    /// The note on the disk. Held throughout a sync.
    syncing: Mutex<Option<Synced>>,
    /// Counts the signs that a file may be of another history.
    doubts: AtomicU64,
    alarms: Mutex<Alarms>,
    lost: lost::Alarms,
}

#[derive(Default)]
struct Writing {
    /// `None` until a segment begins, and after any break in the entries.
    open: Option<Open>,
    /// The last block's signed header, and the signed checkpoint there. Only with `open`.
    end: Option<(Bytes, Bytes)>,
    unsynced: Vec<String>,
    /// As of the last append, unless that has been synced.
    archived: Option<Archived>,
    /// The doubts that have been settled. Until all are, any file may be all that is left of a payment.
    settled: Option<u64>,
    /// The files that stay in doubt, since the replicas could not say whether their history holds them.
    uncompared: BTreeSet<String>,
    /// Whether it [was ahead](Self::is_ahead) when it was last reconciled.
    was_ahead: bool,
    /// Whether it [was contradicted](Comparison::is_contradicted) then.
    was_contradicted: bool,
    /// Whether the disk then refused the note of what is still to compare.
    was_unnoted: bool,
    /// The cut of the base on the disk.
    base: Option<Seqno>,
    /// As of the last sync.
    footing: Option<Footing>,
}

/// What the log's unbroken end rests on.
#[derive(Clone, Copy)]
pub(super) struct Footing {
    /// Its first seqno.
    pub since: Seqno,
    /// Whether the archive holds all before that, or there is nothing before.
    pub joins_archive: bool,
    /// Whether what follows the base has taken half of the bound.
    pub is_long: bool,
}

struct Open {
    identity: Fingerprint,
    /// The first seqno of the files that have led up to this one without a break.
    since: Seqno,
    name: String,
    file: Box<dyn DiskFile>,
    /// Whether no later file of that identity is there.
    is_last: bool,
    next: Index,
    /// What the file holds from `next` on, since a restarted mirror is fed some entries again.
    ahead: VecDeque<Entry>,
    /// The file's bytes before those.
    length: u64,
    /// Where the file's last entry that fills a sector with zeros ends, or 0.
    zeros_until: u64,
}

#[derive(Default)]
struct Alarms {
    failure: Option<String>,
    /// Stays until a sync succeeds, which an append says nothing of.
    sync_failure: Option<String>,
    set_aside: BTreeSet<String>,
}

impl Log {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let snapshots = snapshot::list(&*disk).unwrap_or_default();
        let writing = Mutex::new(Writing {
            base: snapshots.first().map(|oldest| oldest.seqno),
            ..Writing::default()
        });
        Self {
            lost: lost::Alarms::read(&*disk),
            syncing: Mutex::new(Synced::read(&*disk)),
            disk,
            writing,
            noting: Mutex::default(),
            doubts: AtomicU64::default(),
            alarms: Mutex::default(),
        }
    }

    pub fn alarms(&self) -> Vec<String> {
        let alarms = self.alarms.lock();
        alarms
            .set_aside
            .iter()
            .chain(alarms.failure.as_ref().or(alarms.sync_failure.as_ref()))
            .cloned()
            .chain(self.lost.list())
            .collect()
    }

    /// `None` until a segment has begun and been synced, and after a break.
    pub fn footing(&self) -> Option<Footing> {
        let writing = self.writing.lock();
        let since = writing.open.as_ref()?.since;
        writing.footing.filter(|footing| footing.since >= since)
    }

    /// Lets what precedes the cut `base` go when the bound requires it.
    pub fn rest_on(&self, base: Option<Seqno>) {
        let writing = &mut *self.writing.lock();
        writing.base = base;
        (writing.footing.iter_mut()).for_each(|footing| footing.is_long = false);
    }

    /// Adds blocks that are about to be executed. `checkpoint` is the signed one at their end.
    pub fn append(&self, blocks: &[Logged], checkpoint: &Bytes, archived: Archived) {
        self.write(blocks, checkpoint, archived);
        // If it is held, the file is being written.
        if self.noting.try_lock().is_some_and(|is_noted| !*is_noted) {
            self.report(self.note_commit());
        }
    }

    fn write(&self, blocks: &[Logged], checkpoint: &Bytes, archived: Archived) {
        let Some(last) = blocks.last() else { return };
        let writing = &mut *self.writing.lock();
        writing.archived = Some(archived);
        let mut bytes = Vec::new();
        let written = blocks.iter().try_for_each(|logged| {
            if let Some(head) = &logged.place.head {
                writing.flush(&mut bytes)?;
                writing.open = Some(self.begin(head, writing.open.as_ref())?);
            }
            logged
                .entries()
                .try_for_each(|entry| self.add(&mut writing.open, &entry, &mut bytes))
        });
        let written = written.and_then(|()| writing.flush(&mut bytes));
        if written.is_err() {
            (writing.open, writing.end) = (None, None);
        }
        if writing.open.is_some() {
            self.alarms.lock().failure = None;
            let is_end = !writing.is_ahead();
            writing.end = is_end.then(|| (last.block.signature.clone(), checkpoint.clone()));
        }
        self.report(written);
    }

    /// Keeps nothing more until a segment begins.
    pub fn interrupt(&self) {
        let mut writing = self.writing.lock();
        (writing.open, writing.end) = (None, None);
    }

    /// [`Self::interrupt`], for books that begin again from a snapshot.
    ///
    /// A mirror is cut off while every disk is rolled back. It is then too far behind to be fed, so no
    /// entry ever contradicts its log.
    pub fn begin_afresh(&self) {
        self.interrupt();
        self.compare_again();
    }

    /// `before` is the file that has just ended.
    fn begin(&self, head: &Head, before: Option<&Open>) -> Outcome<Open> {
        let (name, start) = (head.open_name().to_string(), head.encode());
        let mut zeros_until = 0;
        let (file, ahead) = match self.read(&name) {
            Some(held) if held.head == *head => {
                let (mut sound, mut frame) = (start.len() as u64, Vec::new());
                for entry in &held.entries {
                    entry.encode(&mut frame);
                    zeros_until = end_of_zeros(&frame, sound).unwrap_or(zeros_until);
                    sound += frame.len() as u64;
                    frame.clear();
                }
                if self.disk.length(&name)? > sound {
                    keep_copy(&*self.disk, &name)?;
                }
                let mut file = self.disk.open(&name)?;
                file.truncate(sound)?;
                (file, held.entries.into())
            }
            other => {
                match other {
                    Some(_) => self.set_aside(&name)?,
                    None => self.keep_unreadable(&name)?,
                }
                let mut file = self.disk.create(&name)?;
                file.append(&start)?;
                (file, VecDeque::new())
            }
        };
        let (next, length) = (Index::after(head.previous), start.len() as u64);
        let identity = head.key.fingerprint();
        let is_later = |(other, _): &(SegmentName, u64)| {
            other.is_open_under(&identity) && other.first() > head.first()
        };
        // With short segments, a listing for each would be most of a mirror's work.
        let follows_last = before.is_some_and(|it| it.is_last && it.identity == identity);
        let is_last = follows_last || !self.files()?.iter().any(is_later);
        let before = before.filter(|it| it.identity == identity && it.next == next);
        Ok(Open {
            identity,
            since: before.map_or(head.first(), |before| before.since),
            is_last,
            name,
            file,
            next,
            ahead,
            length,
            zeros_until,
        })
    }

    fn add(&self, open: &mut Option<Open>, entry: &Entry, bytes: &mut Vec<u8>) -> Outcome {
        let Some(open) = open else { return Ok(()) };
        if entry.id.index != open.next {
            return Err(
                format!("the feed gave entry {} in place of {}", entry.id, open.next).into(),
            );
        }
        let before = bytes.len();
        match open.ahead.pop_front() {
            Some(held) if held == *entry => {}
            // Every replica was rolled back, and the service has gone another way.
            Some(_) => {
                let shared = self.disk.read(&open.name, 0..open.length)?;
                self.set_aside(&open.name)?;
                (open.file, open.ahead) = (self.disk.create(&open.name)?, VecDeque::new());
                open.file.append(&shared)?;
                open.zeros_until = open.zeros_until.min(open.length);
                entry.encode(bytes);
            }
            None => entry.encode(bytes),
        }
        if bytes.len() > before {
            open.zeros_until =
                end_of_zeros(&bytes[before..], open.length).unwrap_or(open.zeros_until);
        }
        open.next = Index::after(Some(entry.id));
        open.length += entry.encoded_len() as u64;
        Ok(())
    }

    /// Makes what has been added durable, and deletes what is no longer needed.
    pub fn sync(&self) {
        let noted = &mut *self.syncing.lock();
        let (zeros, unsynced, archived, may_trim) = {
            let mut writing = self.writing.lock();
            let last = writing.open.as_ref().filter(|open| open.is_last);
            (
                last.map(|open| (open.name.clone(), open.zeros_until)),
                std::mem::take(&mut writing.unsynced),
                writing.archived.take(),
                writing.settled == Some(self.doubts()),
            )
        };
        let Some(archived) = archived else { return };
        let has_failed = self.alarms.lock().sync_failure.is_some();
        let mut sync = || {
            let kept = self.trim(&archived, may_trim)?;
            for name in unsynced.iter().filter(|name| kept.contains(name)) {
                // A failed sync may have left the bytes in memory only, and marked as written.
                if has_failed {
                    self.disk.rewrite(name)?;
                }
                self.disk.sync_file(name)?;
                self.disk.uncache(name);
            }
            self.note_commit()?;
            // There is no folder until the first segment begins.
            if !kept.is_empty() {
                self.disk.sync_folder(LEDGER)?;
            }
            if let Some((name, length)) = &zeros {
                Synced::set(noted, &*self.disk, name, *length)?;
            }
            Ok(())
        };
        let synced = sync();
        if synced.is_ok() {
            self.alarms.lock().sync_failure = None;
        } else {
            let writing = &mut *self.writing.lock();
            writing.unsynced.retain(|name| !unsynced.contains(name));
            writing.unsynced.extend(unsynced);
            writing.archived.get_or_insert(archived);
        }
        self.raise(|alarms| &mut alarms.sync_failure, synced);
    }

    /// Brings the file [`COMMIT`] up to the log's end. It proves itself, so it is not synced.
    pub fn note_commit(&self) -> Outcome {
        let mut is_noted = self.noting.lock();
        let end = self.writing.lock().end.clone();
        if let Some((_, checkpoint)) = &end {
            let draft = format!("{COMMIT}.partial");
            self.disk.create(&draft)?.append(checkpoint)?;
            self.disk.rename(&draft, COMMIT)?;
            *is_noted = true;
        }
        Ok(())
    }

    /// Returns the names that are left. A file ends no later than the next begins.
    fn trim(&self, archived: &Archived, may_delete: bool) -> Outcome<Vec<String>> {
        let (base, since, open, uncompared) = {
            let writing = self.writing.lock();
            let open = writing.open.as_ref();
            let (since, name) = open.map(|it| (it.since, it.name.clone())).unzip();
            (writing.base, since, name, writing.uncompared.clone())
        };
        let (spared, files): (Vec<_>, Vec<_>) = (self.files()?.into_iter())
            .partition(|(name, _)| uncompared.contains(&name.to_string()));
        // A restarted mirror has yet to be fed what it holds from there on.
        let unfed = open.and_then(|name| SegmentName::parse(&name));
        let is_fed = |name: SegmentName| unfed.is_none_or(|open| name.first() < open.first());
        let holds = |first: Seqno, next: Seqno| {
            (archived.as_ref()).is_some_and(|it| *it.start() <= first && next <= it.end().next())
        };
        let (mut bytes, mut kept, mut is_long) = (0, Vec::<SegmentName>::new(), false);
        let mut next: Option<Seqno> = None;
        for (name, length) in files.into_iter().rev() {
            let follows_base = Some(name.first()) > base;
            let needed_from = if follows_base { Seqno(1) } else { name.first() };
            let most = match follows_base || archived.is_some() {
                true => MOST_BYTES,
                false => MOST_BYTES_WITHOUT_ARCHIVE,
            };
            bytes += length;
            let is_too_much = bytes > most || kept.len() >= MOST_FILES;
            // The archive may be lost with the replicas, and a base serves only under its log.
            let is_spent = |next| !(follows_base && base.is_some()) && holds(needed_from, next);
            if may_delete && is_fed(name) && next.is_some_and(|next| is_too_much || is_spent(next))
            {
                self.disk.remove(&name.to_string())?;
            } else {
                kept.push(name);
                is_long |= follows_base && (bytes > MOST_BYTES / 2 || kept.len() > MOST_FILES / 2);
            }
            next = Some(name.first());
        }
        let footing = since.zip(kept.last()).map(|(since, oldest)| {
            let since = since.max(oldest.first());
            Footing {
                since,
                joins_archive: since == Seqno(1) || holds(Seqno(1), since),
                is_long,
            }
        });
        self.writing.lock().footing = footing;
        kept.extend(spared.iter().map(|(name, _)| name));
        Ok(kept.iter().map(SegmentName::to_string).collect())
    }

    /// Deletes nothing more until it has been reconciled with another identity's history. If that
    /// `has_forked` from this log, no file is known to be part of it.
    pub fn doubt(&self, has_forked: bool) {
        self.report(self.note_commit());
        self.compare_again();
        let all_aside =
            || (self.files()?.iter()).try_for_each(|(name, _)| self.set_aside(&name.to_string()));
        if has_forked {
            self.interrupt();
            self.report(all_aside());
        }
    }

    /// Counts a doubt. Does not block.
    pub fn compare_again(&self) {
        self.doubts.fetch_add(1, SeqCst);
    }

    pub fn is_reconciled(&self) -> bool {
        self.writing.lock().settled == Some(self.doubts())
    }

    pub fn has_uncompared(&self) -> bool {
        let writing = self.writing.lock();
        writing.was_ahead || writing.was_contradicted || !writing.uncompared.is_empty()
    }

    /// Whether the note of what is still to compare was refused, or the feed has since reached that.
    pub fn has_a_stale_note(&self) -> bool {
        let writing = self.writing.lock();
        writing.was_unnoted || (writing.was_ahead && !writing.is_ahead())
    }

    pub fn doubts(&self) -> u64 {
        self.doubts.load(SeqCst)
    }

    /// Has the disk show that it is not, until it has been with the history of `identity`.
    pub fn await_reconciling(&self, identity: Fingerprint) {
        let note = || {
            lost::await_comparison(&*self.disk, identity)?;
            let own = self.names_under(&identity)?;
            Ok(lost::await_answers(&*self.disk, identity, &own)?)
        };
        if !self.is_reconciled() || self.has_uncompared() {
            self.report(note());
        }
    }

    /// Has the disk show for good that what lies before a gap in an ended log was not compared.
    pub fn give_up_comparing(&self) {
        self.report(lost::give_up_comparing(&*self.disk).map_err(Into::into));
    }

    fn names_under(&self, identity: &Fingerprint) -> Outcome<BTreeSet<String>> {
        let names = self.files()?.into_iter().map(|(name, _)| name);
        let own = names.filter(|name| name.is_open_under(identity));
        Ok(own.map(|name| name.to_string()).collect())
    }

    /// Reviews the alarms about what was set aside, by today's `directory`.
    pub fn review(&self, directory: &Directory) {
        if self.lost.are_raised() {
            self.lost.review(&*self.disk, &[], Some(directory));
        }
    }

    /// Sets aside what the history that `links` led to lacks, by them and a `comparison`, and reviews
    /// the alarms about that by its `directory`.
    pub fn reconcile(&self, links: &[Link], comparison: &Comparison, directory: &Directory) {
        let (identity, answers) = (comparison.identity, &comparison.answers);
        let reconcile = || {
            let mut uncompared = comparison.uncompared.clone();
            let is_ahead = self.writing.lock().is_ahead();
            let is_in_doubt = is_ahead || comparison.is_contradicted;
            let awaiting = match is_in_doubt || comparison.doubts != self.doubts() {
                true => self.names_under(&identity)?,
                false => uncompared.clone(),
            };
            // A full disk takes no note until the log is trimmed, and that waits for this.
            let noted = match lost::await_answers(&*self.disk, identity, &awaiting) {
                Err(error) if !uncompared.is_empty() => return Err(error.into()),
                noted => noted,
            };
            self.close_gaps(links)?;
            let alarms = lost::note_beyond_given(&*self.disk, links, answers)?;
            alarms.iter().for_each(|alarm| tracing::error!("{alarm}"));
            self.alarms.lock().set_aside.extend(alarms);
            for branch in LostBranch::list(&*self.disk)? {
                remove_log(&*self.disk, &branch.identity, false)?;
            }
            if lost::next_to_compare(&*self.disk, links, answers)?.is_some() {
                let names = self.files()?.into_iter().map(|(name, _)| name);
                let ended = names.filter(|name| !name.is_open_under(&identity));
                uncompared.extend(ended.map(|name| name.to_string()));
            }
            let writing = &mut *self.writing.lock();
            (writing.settled, writing.uncompared) = (Some(comparison.doubts), uncompared);
            (writing.was_ahead, writing.was_contradicted) = (is_ahead, comparison.is_contradicted);
            writing.was_unnoted = noted.is_err();
            Ok(noted?)
        };
        self.report(reconcile());
        self.lost.review(&*self.disk, links, Some(directory));
    }

    /// The stretches of the log of `identity`, newest first, but the one that is being written.
    pub fn left_behind(&self, identity: &Fingerprint) -> Vec<Stretch> {
        let open = (self.writing.lock().open.as_ref()).map(|open| open.name.clone());
        self.stretches_without(open.as_ref(), identity)
    }

    /// Sets aside the stretch with that `end`, which the service's history lacks.
    pub fn set_aside_stretch(&self, identity: &Fingerprint, end: Checkpoint) {
        let writing = self.writing.lock();
        let open = writing.open.as_ref().map(|open| &open.name);
        let stretches = self.stretches_without(open, identity).into_iter();
        let mut names = stretches.filter(|it| it.0 == end).flat_map(|it| it.1);
        self.report(names.try_for_each(|name| self.set_aside(&name)));
    }

    fn stretches_without(&self, open: Option<&String>, identity: &Fingerprint) -> Vec<Stretch> {
        let (mut stretches, mut later) = (Vec::<(_, Vec<_>)>::new(), None);
        for file in self.segments(identity) {
            if later.is_none() || file.next_head() != later {
                let ends = block_ends(&file.head, file.entries.iter());
                let end = ends.last().copied();
                stretches.push((end.unwrap_or(Checkpoint::of(&file.head.start)), Vec::new()));
            }
            if let Some((_, names)) = stretches.last_mut() {
                names.push(file.head.open_name().to_string());
            }
            later = Some(file.head);
        }
        stretches.retain(|(_, names)| open.is_none_or(|open| !names.contains(open)));
        stretches
    }

    /// Only a log without a gap can be compared, so what lies before one is kept unexamined.
    pub fn close_gaps(&self, links: &[Link]) -> Outcome {
        let mut parents = links.iter().map(|it| it.claims().previous.fingerprint());
        parents.try_for_each(|parent| self.close_gaps_of(&parent))
    }

    fn close_gaps_of(&self, identity: &Fingerprint) -> Outcome {
        while let Some(log) = Tail::read(&*self.disk, identity)?.filter(|log| log.damage.is_some())
        {
            let is_later = |(name, _): &(SegmentName, u64)| {
                name.is_open_under(identity) && name.first() > log.last_seqno()
            };
            if !self.files()?.iter().any(is_later) {
                break;
            }
            for segment in log.segments {
                move_aside(&*self.disk, &segment.head.open_name().to_string())?;
            }
        }
        Ok(())
    }

    /// Whether the log ends where the books do. After a restart it may hold more.
    pub fn is_level(&self) -> bool {
        self.writing.lock().end.is_some()
    }

    /// The signed header of the last block that the log holds under `identity`, and the newest
    /// signed checkpoint.
    pub fn end(&self, identity: &Fingerprint) -> (Option<Bytes>, Option<Bytes>) {
        let in_memory = {
            let writing = self.writing.lock();
            let open = writing
                .open
                .as_ref()
                .filter(|open| open.identity == *identity);
            open.and(writing.end.clone())
        };
        match in_memory {
            Some((header, checkpoint)) => (Some(header), Some(checkpoint)),
            None => (
                self.segments(identity).find_map(|log| last_header(&log)),
                self.disk.read(COMMIT, 0..LONGEST_CHECKPOINT).ok(),
            ),
        }
    }

    /// Whether the disk can be read, and has no segment of any identity. Blocks.
    pub fn is_blank(&self) -> bool {
        self.files().is_ok_and(|files| files.is_empty())
    }

    /// The entries after `previous`, if a segment begins there and no gap follows.
    pub fn entries_after(
        &self,
        identity: &Fingerprint,
        previous: Option<EntryId>,
    ) -> Option<Vec<Entry>> {
        let mut later: Vec<OpenSegment> = Vec::new();
        for log in self.segments(identity) {
            if later
                .last()
                .is_some_and(|next| log.next_head().as_ref() != Some(&next.head))
            {
                later.clear();
            }
            let is_first = log.head.previous == previous;
            later.push(log);
            if is_first {
                return Some(
                    later
                        .into_iter()
                        .rev()
                        .flat_map(|log| log.entries)
                        .collect(),
                );
            }
        }
        None
    }

    /// Newest first.
    fn segments(&self, identity: &Fingerprint) -> impl Iterator<Item = OpenSegment> {
        let names = self.files().unwrap_or_default().into_iter().rev();
        let own = names.filter(|(name, _)| name.is_open_under(identity));
        own.filter_map(|(name, _)| self.read(&name.to_string()))
    }

    /// In order of their first seqnos, with their lengths.
    fn files(&self) -> Outcome<Vec<(SegmentName, u64)>> {
        let parse = |(name, length): (String, u64)| Some((SegmentName::parse(&name)?, length));
        let files = self.disk.list(LEDGER)?.into_iter().filter_map(parse);
        Ok(files
            .filter(|(name, _)| matches!(name, SegmentName::Open { .. }))
            .collect())
    }

    /// As much of a file as is sound.
    fn read(&self, name: &str) -> Option<OpenSegment> {
        Tail::of_file(&*self.disk, name).ok()?.segments.pop()
    }

    fn set_aside(&self, name: &str) -> Outcome {
        // The files that followed it are of the same history.
        self.compare_again();
        tracing::error!("setting {name} aside, since the service's history has forked from it");
        self.alarms.lock().set_aside.insert(format!(
            "the service's history has forked from the one that this mirror executed, so its disks \
             were rolled back. What this mirror held is in {SET_ASIDE}/; have every bank reconcile"
        ));
        Ok(move_forked(&*self.disk, name)?)
    }

    /// A file whose head is damaged may still hold the only copy of some payments.
    fn keep_unreadable(&self, name: &str) -> Outcome {
        match self.disk.length(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error.into()),
            Ok(0) => Ok(()),
            Ok(_) => {
                tracing::warn!("setting {name} aside, since it cannot be read");
                Ok(move_aside(&*self.disk, name)?)
            }
        }
    }

    fn report(&self, outcome: Outcome) {
        self.raise(|alarms| &mut alarms.failure, outcome);
    }

    fn raise(&self, kind: fn(&mut Alarms) -> &mut Option<String>, outcome: Outcome) {
        if let Err(error) = outcome {
            let alarm =
                format!("this mirror cannot keep its log, so a recovery could not use it: {error}");
            if kind(&mut self.alarms.lock())
                .replace(alarm.clone())
                .is_none()
            {
                tracing::error!("{alarm}");
            }
        }
    }
}

impl Writing {
    /// Whether the disk holds entries that have not been fed again, which is what compares them.
    ///
    /// Every disk is rolled back, and nobody pays. No entry contradicts the lost ones; `kedge lost`
    /// lists nothing; and the mirror is wiped.
    fn is_ahead(&self) -> bool {
        (self.open.as_ref()).is_some_and(|open| !open.ahead.is_empty() || !open.is_last)
    }

    fn flush(&mut self, bytes: &mut Vec<u8>) -> Outcome {
        if let Some(open) = &mut self.open {
            open.file.append(&std::mem::take(bytes))?;
            if !self.unsynced.contains(&open.name) {
                self.unsynced.push(open.name.clone());
            }
        }
        Ok(())
    }
}

fn last_header(log: &OpenSegment) -> Option<Bytes> {
    let block = log.entries.iter().rev().find_map(Entry::block)?;
    Some(Bytes::copy_from_slice(&block.signature))
}

#[cfg(test)]
mod tests {
    use kedge_store::LocalDisk;

    use super::*;

    #[test]
    fn a_log_in_which_no_segment_has_begun_raises_no_alarm() {
        let folder = tempfile::tempdir().unwrap();
        let log = Log::new(Arc::new(LocalDisk::new(folder.path())));
        log.writing.lock().archived = Some(None);
        log.sync();
        assert_eq!(log.alarms(), [""; 0]);
    }
}
