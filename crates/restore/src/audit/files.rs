//! Checks the files of one source that the ledger's own history does not pass through.
//!
//! A file is ours if it has a name that Kedge gives. Each of those must be whole, of this ledger,
//! and signed by the identity that it names. Any other file is only named in a warning.

use std::collections::HashSet;

use kedge_reader::{Window, place, prefetch, read_all};
use kedge_store::bounds::longest_length;
use kedge_store::snapshot::{PieceFile, SnapshotFile};
use kedge_store::{
    FileSource, Head, HighWaterMark, InFile, Index, LEDGER, Marker, OpenSegment, PIECES, RANGES,
    Ranges, SET_ASIDE, SNAPSHOTS, Sealed, SegmentName, Tail, UNSEALED, Unsealed, UnsealedName,
    check_note, read_doubled_note,
};
use kedge_trust::{Chain, Code, Hash, LedgerId, Seqno, Sidecar, merkle};

use super::Findings;
use crate::furthest::idle_branch;
use crate::signed::{check_blocks, holds_own_link};
use crate::{Error, Warning};

/// The notes that Kedge keeps at the top of a data directory or an archive.
const NOTES: &[&str] = &[
    HighWaterMark::FILE,
    Marker::FILE,
    kedge_store::Moved::FILE,
    kedge_store::SYNCED,
    "archive-at",
    "archive-was",
    "archives-left",
    "compared",
    "contacts",
    "contents",
    "kedge-archive-conflict",
    "keeper",
    "keeper-judging",
    "keeper-proofs",
    "keepers",
    "known",
    "mirrors",
    "notice-version",
    "notices",
    "older-segments",
    "operators-after-rollback",
    "parent",
    "refreshing",
    "revoked-operators",
    "seen",
    "standing",
    "time-floor",
    "uncompared",
    "unseated",
    "unseen",
    "verified",
];
/// What the name of a recovery's notice in the archive begins with.
const NOTICE: &str = "kedge-archive-ended-";
/// The note that a node rewrites in place and never syncs.
const HINT: &str = "tail";
/// No piece is longer, so no more of one is read.
const LONGEST_PIECE: u64 = 1 << 30;
const WHOLE_FILES: Window = Window::new(8, 512 << 20);
/// A warning names this many of its files.
const NAMED: usize = 20;

/// What the audit has established, to hold other files against.
pub(super) struct Truth<'a> {
    pub ledger: LedgerId,
    pub chain: &'a Chain,
    /// The sealed segments whose every copy was checked.
    pub audited: &'a HashSet<SegmentName>,
    /// Segments, runs and snapshots that end before this are left unread.
    pub since: Seqno,
}

/// What a file turned out to be, if it is not damaged.
enum FileFound {
    Sound,
    /// Sound in itself, but no part of the anchor's history.
    Unused,
    NotOurs,
}

struct Files<'a> {
    source: &'a dyn FileSource,
    truth: &'a Truth<'a>,
}

pub(super) fn check(
    source: &dyn FileSource,
    truth: &Truth,
    found: &mut Findings,
) -> Result<(), Error> {
    let files = Files { source, truth };
    let (mut unused, mut strays) = (Vec::new(), Vec::new());
    for folder in ["", LEDGER, SNAPSHOTS, PIECES, RANGES] {
        let listed = files.list(folder)?;
        // What is passed over must not hold up the window of what is read.
        let weigh =
            |(name, length): &(String, u64)| if files.is_skipped(name) { 0 } else { *length };
        let check = |(name, _): &(String, u64)| files.check(folder, name);
        prefetch(&listed, WHOLE_FILES, weigh, check, |verdicts| {
            for ((name, _), verdict) in listed.iter().zip(verdicts) {
                match verdict {
                    Ok(FileFound::Sound) => {}
                    Ok(FileFound::Unused) => unused.push(name.clone()),
                    Ok(FileFound::NotOurs) => strays.push(name.clone()),
                    Err(_) if files.is_gone(name) => {}
                    Err(damage) => found.damage.push(damage),
                }
            }
        });
    }
    files.check_runs((&mut unused, &mut strays), &mut found.damage)?;
    let set_aside = files.list(SET_ASIDE)?.into_iter().map(|(name, _)| name);
    let lists = [
        (
            Code::UnusedFiles,
            "are sound, but no part of this history, and were not executed",
            unused,
        ),
        (
            Code::StrayFile,
            "are not Kedge's, and were not checked",
            strays,
        ),
        (
            Code::NotChecked,
            "are logs that the node gave up, and were not checked",
            set_aside.collect(),
        ),
    ];
    for (code, what, names) in lists.into_iter().filter(|(.., names)| !names.is_empty()) {
        let more = if names.len() > NAMED { ", …" } else { "" };
        let (count, named) = (names.len(), names[..names.len().min(NAMED)].join(", "));
        let message = format!("{count} files in {} {what}: {named}{more}", source.label());
        found.warnings.push(Warning::new(code, message));
    }
    Ok(())
}

impl Files<'_> {
    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let listed = self.source.list(folder).in_file(folder);
        listed.map_err(|error| Error::storage(self.source, error))
    }

    /// A running node seals, thins and drops files all the time.
    fn is_gone(&self, name: &str) -> bool {
        (self.source.read(name, 0..1).in_file(name)).is_err_and(|error| error.is_not_found())
    }

    fn is_skipped(&self, name: &str) -> bool {
        SegmentName::parse(name).is_some_and(|name| match name {
            SegmentName::Sealed { last, .. } => {
                last < self.truth.since || self.truth.audited.contains(&name)
            }
            SegmentName::Open { .. } => false,
        })
    }

    fn check(&self, folder: &str, name: &str) -> Result<FileFound, Error> {
        let file = name.rsplit('/').next().unwrap_or(name);
        if file.starts_with('.') {
            let is_being_written = file.ends_with(".partial");
            return Ok(if is_being_written {
                FileFound::Sound
            } else {
                FileFound::NotOurs
            });
        }
        match folder {
            LEDGER if self.is_skipped(name) => Ok(FileFound::Sound),
            LEDGER => match SegmentName::parse(name) {
                Some(SegmentName::Sealed { first, .. }) => self.sealed(name, first),
                Some(SegmentName::Open { first, .. }) => self.open(name, first),
                None => Ok(FileFound::NotOurs),
            },
            // The audit loads each snapshot.
            SNAPSHOTS if file.ends_with(".snapshot") => Ok(FileFound::Sound),
            // A node rewrites a sidecar in place, so a bad one is read again.
            SNAPSHOTS if file.ends_with(".endorsements") => {
                self.sidecar(name).or_else(|_| self.sidecar(name))
            }
            SNAPSHOTS => Ok(FileFound::NotOurs),
            PIECES => file
                .parse()
                .map_or(Ok(FileFound::NotOurs), |hash| self.piece(name, hash)),
            _ if name == HINT => self.hint().or_else(|_| self.hint()),
            _ => self.note(name),
        }
    }

    fn sealed(&self, name: &str, first: Seqno) -> Result<FileFound, Error> {
        let read = || {
            let sealed = Sealed::open_end(self.source, name)?;
            let longest = longest_length(sealed.last().0 - sealed.head().start.size());
            let bytes = self.source.read(name, 0..sealed.length().min(longest));
            let bytes = bytes.in_file(name)?;
            Ok((sealed.split(&bytes)?.entries, sealed))
        };
        let (entries, sealed) =
            read().map_err(|error| Error::reading(self.source, first, error))?;
        let head = sealed.head().clone();
        let is_anchors = head.key == self.truth.chain.anchor();
        self.signed(
            name,
            &OpenSegment {
                head,
                entries: entries.into(),
            },
        )?;
        Ok(if is_anchors {
            FileFound::Sound
        } else {
            FileFound::Unused
        })
    }

    fn open(&self, name: &str, first: Seqno) -> Result<FileFound, Error> {
        let read = || {
            Tail::of_file(self.source, name)
                .map_err(|error| Error::reading(self.source, first, error))
        };
        let mut log = read()?;
        // An entry that a running node was writing is whole a moment later.
        if let Some(torn) = log.torn.clone() {
            std::thread::sleep(std::time::Duration::from_millis(250));
            log = read()?;
            log.torn.take_if(|still| still.offset != torn.offset);
        }
        let (segment, chain) = (&log.segments[0], self.truth.chain);
        self.signed(name, segment)?;
        let is_on_chain = chain.key_of(segment.head.epoch) == Some(segment.head.key);
        let end = chain.end_of(segment.head.epoch).filter(|_| is_on_chain);
        // What a crash tore beyond the end that was endorsed was never part of the ledger.
        let torn = (log.torn.as_ref()).filter(|torn| end.is_none_or(|(last, _)| torn.after < last));
        if let Some(damage) = &log.damage {
            return Err(self.damaged(name, damage.after.next(), &damage.detail));
        }
        if let Some(torn) = torn {
            let problem = format!(
                "it ends in the middle of an entry, at byte {}, as after an interrupted copy (or a \
                 power cut, which a node mends as it starts)",
                torn.offset
            );
            return Err(self.damaged(name, torn.after.next(), problem));
        }
        if segment.head.previous.is_none() && log.last_seqno() < first {
            return Err(self.damaged(name, first, "it lacks its epoch's opening block"));
        }
        Ok(if is_on_chain || !log.has_opened() {
            FileFound::Sound
        } else {
            FileFound::Unused
        })
    }

    fn signed(&self, name: &str, OpenSegment { head, entries }: &OpenSegment) -> Result<(), Error> {
        self.own_head(name, head)?;
        check_blocks(head, entries).map_err(|block| self.damaged(name, block.seqno, block.problem))
    }

    fn own_head(&self, name: &str, head: &Head) -> Result<(), Error> {
        let problem = if head.ledger != self.truth.ledger {
            format!("it belongs to another service's ledger, {}", head.ledger)
        } else if !holds_own_link(head) {
            "its head lacks its identity's own endorsement".to_owned()
        } else {
            return Ok(());
        };
        Err(self.damaged(name, head.first(), problem))
    }

    /// A sidecar that a recovery has outdated is sound, as far as it leads.
    fn sidecar(&self, name: &str) -> Result<FileFound, Error> {
        let bad = |cause| Error::BadSidecar {
            file: place(self.source, name),
            cause,
        };
        let bytes = self
            .source
            .read(name, 0..Sidecar::MAX_LEN as u64 + 1)
            .in_file(name);
        let bytes = bytes.map_err(|error| Error::storage(self.source, error))?;
        let sidecar = Sidecar::from_bytes(&bytes).map_err(bad)?;
        (sidecar.links.iter())
            .try_for_each(|link| link.check_signature())
            .map_err(bad)?;
        let own = format!("{}.snapshot", name.trim_end_matches(".endorsements"));
        let Ok(SnapshotFile { receipt, .. }) = SnapshotFile::read(self.source, &own) else {
            return Ok(FileFound::Unused);
        };
        if (sidecar.seqno, sidecar.leaf_hash)
            != (receipt.seqno(), merkle::leaf_hash(receipt.leaf()))
        {
            return Err(bad(kedge_trust::Error::SidecarForeign {
                found: sidecar.seqno,
                expected: receipt.seqno(),
            }));
        }
        let endorsed = self.truth.chain.links_since(receipt.seqno()).first();
        if endorsed.is_some_and(|link| sidecar.links.contains(link)) {
            receipt
                .verify_with_chain(self.truth.chain, &sidecar.path)
                .map_err(bad)?;
        }
        Ok(FileFound::Sound)
    }

    fn piece(&self, name: &str, hash: Hash) -> Result<FileFound, Error> {
        let bytes = self.source.read(name, 0..LONGEST_PIECE).in_file(name);
        let bytes = bytes.map_err(|error| Error::storage(self.source, error))?;
        (PieceFile::of(&bytes).hash == hash)
            .then_some(FileFound::Sound)
            .ok_or_else(|| Error::BadPiece(place(self.source, name)))
    }

    fn note(&self, name: &str) -> Result<FileFound, Error> {
        match check_note(self.source, name)
            .map_err(|error| Error::reading(self.source, Seqno(0), error))?
        {
            true => Ok(FileFound::Sound),
            false if NOTES.contains(&name) || name.starts_with(NOTICE) || Ranges::is_name(name) => {
                Err(self.damaged(name, Seqno(0), "it holds no note"))
            }
            false => Ok(FileFound::NotOurs),
        }
    }

    /// Only its first frame means anything, and a power cut may leave it empty.
    fn hint(&self) -> Result<FileFound, Error> {
        let is_empty = self
            .source
            .read(HINT, 0..1)
            .is_ok_and(|bytes| bytes.is_empty());
        match read_doubled_note(self.source, HINT) {
            Err(_) if !is_empty => {
                let problem = "it is only a hint, so it can simply be removed";
                Err(self.damaged(HINT, Seqno(0), problem))
            }
            _ => Ok(FileFound::Sound),
        }
    }

    /// Checks the archive's runs, a segment's at a time.
    fn check_runs(
        &self,
        (unused, strays): (&mut Vec<String>, &mut Vec<String>),
        damage: &mut Vec<Error>,
    ) -> Result<(), Error> {
        let mut runs = Vec::new();
        for (name, _) in self.list(UNSEALED)? {
            match UnsealedName::parse(&name) {
                Some(run) => runs.push(run),
                None if name.ends_with(".partial") => {}
                None => strays.push(name),
            }
        }
        runs.retain(|run| run.first >= self.truth.since);
        for same in runs.chunk_by_mut(|a, b| (a.identity, a.first) == (b.identity, b.first)) {
            same.sort_by_key(|run| (run.indexes.start, run.indexes.end));
            if self.runs_of_one_segment(same).is_ok() {
                continue;
            }
            let is_own = |head: &Head| self.own_head("", head).is_ok();
            let idle = idle_branch(self.source, &is_own, same, None);
            let (idle, rest): (Vec<_>, _) = same.iter().cloned().partition(|it| idle.contains(it));
            unused.extend(idle.iter().map(UnsealedName::to_string));
            damage.extend(self.runs_of_one_segment(&rest).err());
        }
        Ok(())
    }

    /// Runs must agree where they overlap. Those after a hole have only their checksums to go by.
    fn runs_of_one_segment(&self, names: &[UnsealedName]) -> Result<(), Error> {
        let mut whole: Option<OpenSegment> = None;
        for names in names.chunks(WHOLE_FILES.readers) {
            let runs = read_all(names, |name| Unsealed::read(self.source, name));
            for (name, run) in names.iter().zip(runs) {
                let (file, first) = (name.to_string(), name.first);
                let Unsealed { head, entries } =
                    run.map_err(|error| Error::reading(self.source, first, error))?;
                self.own_head(&file, &head)?;
                let start = name
                    .indexes
                    .start
                    .wrapping_sub(Index::after(head.previous).0);
                let whole = whole.get_or_insert_with(|| OpenSegment {
                    head: head.clone(),
                    entries: Default::default(),
                });
                let Some(known) = whole.entries.get(start as usize..) else {
                    continue;
                };
                if head != whole.head || known.iter().zip(&entries).any(|(a, b)| a != b) {
                    return Err(self.damaged(&file, first, "it disagrees with another run"));
                }
                whole
                    .extend(entries)
                    .map_err(|error| self.damaged(&file, first, error))?;
            }
        }
        whole.map_or(Ok(()), |OpenSegment { head, entries }| {
            check_blocks(&head, &entries).map_err(|block| {
                let holder = names
                    .iter()
                    .find(|name| name.indexes.contains(&block.index.0));
                self.damaged(
                    &holder.unwrap_or(&names[0]).to_string(),
                    block.seqno,
                    block.problem,
                )
            })
        })
    }

    fn damaged(&self, name: &str, seqno: Seqno, problem: impl ToString) -> Error {
        Error::damaged(place(self.source, name), seqno, problem)
    }
}
