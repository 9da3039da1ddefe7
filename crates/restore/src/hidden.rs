//! Finds the files that a delete or an overwrite hides in a bucket with versioning, and puts them
//! back.
//!
//! Ransomware overwrites every object, with the right that each replica has. Object Lock keeps the
//! earlier versions. A recovery reads only the newest, and offers to lose what the bucket holds.
//!
//! Anyone can make a checksum right, so a version is judged by the hash in its name or by a signed
//! root. That only chooses among versions. Readers still prove all under the anchor.

mod runs;
mod segments;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use kedge_reader::{Window, prefetch, read_all};
use kedge_store::ids::{IDS, SealedIds};
use kedge_store::snapshot::{PieceFile, SnapshotFile};
use kedge_store::{
    Archive, Changed, Conflict, FileSource, Head, InFile, LEDGER, LONGEST_RUN, Marker, PIECES,
    Prefix, RANGES, Ranges, SET_ASIDE, SNAPSHOTS, Terms, UNCONFIRMED, UNSEALED, UnsealedName,
    Version, check_note, if_sound, read_note,
};
use kedge_trust::{Anchor, Code, Hash, Seqno, Sidecar};
use serde::Serialize;

use self::segments::{Versions, evidence_for};
use crate::anchored::AnchoredLedger;
use crate::{Error, Sources, Warning, furthest, unattended_lineage};

type Stored<T> = kedge_store::Result<T>;

/// Whether these bytes are the file of that name in `ids/`, by its header on the source and the roots
/// that the ledger records.
pub type IdsCheck = fn(&dyn FileSource, &SealedIds, &str, &[u8]) -> bool;

/// A search looks at the versions of this many of the newest runs and segments.
const PROBED: usize = 64;
/// So many whole files are in memory at once.
const WINDOW: Window = Window::new(8, u64::MAX);

/// Whose files count.
#[derive(Clone, Copy)]
enum Whose<'a> {
    /// The operator's certificate is one recovery old. If its successor's files stayed hidden, nothing
    /// would show that, and a recovery would drop all that they hold.
    AllEpochs(&'a Anchor),
    /// The operators may have moved an abandoned successor's files away on purpose.
    UpTo(&'a Anchor),
}

impl Whose<'_> {
    fn anchor(&self) -> &Anchor {
        let (Self::AllEpochs(anchor) | Self::UpTo(anchor)) = self;
        anchor
    }

    fn owns(self, head: &Head) -> bool {
        let counts = |(ledger, epoch)| {
            head.ledger == ledger && (head.epoch < epoch || matches!(self, Self::AllEpochs(_)))
        };
        head.key == self.anchor().key() || self.anchor().minted_for().is_none_or(counts)
    }

    fn terms(self, head: &Head) -> Terms {
        match head.key == self.anchor().key() {
            true => Terms::Signed,
            false => Terms::Spent,
        }
    }
}

/// What is to become of one file.
struct Choice<'a> {
    /// The best version, unless a plain read gives the same.
    hidden: Option<&'a Version>,
    is_verified: bool,
}

/// What [`put_back`] did.
#[derive(Debug, Default, Serialize)]
pub struct PutBack {
    /// How many files were given an earlier version.
    pub restored: u64,
    /// The changed files of which no version verifies. One is replaced only by a version of which more does.
    pub unverified: Vec<String>,
}

/// Makes the best version the current one, for every file of `anchor`'s ledger that was deleted or
/// overwritten. It removes nothing, and can be interrupted and run again.
pub fn put_back(
    archive: &Arc<Archive>,
    anchor: &Anchor,
    is_ids: IdsCheck,
) -> Result<PutBack, Error> {
    let mut work = Restoring {
        archive,
        whose: Whose::AllEpochs(anchor),
        restored: BTreeSet::new(),
        unverified: Vec::new(),
    };
    (work.all(is_ids)).map_err(|error| Error::storage(&**archive, error))?;
    Ok(PutBack {
        restored: work.restored.len() as u64,
        unverified: work.unverified,
    })
}

struct Restoring<'a> {
    archive: &'a Arc<Archive>,
    whose: Whose<'a>,
    restored: BTreeSet<String>,
    unverified: Vec<String>,
}

impl Restoring<'_> {
    fn all(&mut self, is_ids: IdsCheck) -> Stored<()> {
        let (archive, whose) = (&**self.archive, self.whose);
        let changed = |folder| archive.changed(folder, usize::MAX).in_file(folder);
        for folder in [PIECES, SNAPSHOTS, RANGES, SET_ASIDE, UNCONFIRMED] {
            self.each(&changed(folder)?, |file| by_its_name(file, whose))?;
        }
        let files = changed(LEDGER)?;
        let mut segments = Vec::new();
        for (file, read) in files
            .iter()
            .zip(on_all(&files, |it| Versions::read(it, whose))?)
        {
            segments.extend(read.map(|versions| (file, versions)));
        }
        let better =
            (segments.iter_mut()).filter_map(|(file, it)| Some((*file, it.take_better()?)));
        self.put(&Vec::from_iter(better))?;
        let files = changed(UNSEALED)?;
        let groups = Vec::from_iter(by_segment(&files));
        let chosen = on_all(&groups, |group| choose_runs(archive, group, whose))?;
        self.settle(files.iter().zip(chosen.into_iter().flatten()))?;

        let ids = changed(IDS)?;
        let ledger = (!(segments.is_empty() && ids.is_empty())).then(|| self.ledger());
        let (ledger, names) = (ledger.flatten(), segments.iter().map(|(_, it)| it.name));
        let evidence = (ledger.as_ref())
            .map(|it| evidence_for(it, names))
            .unwrap_or_default();
        self.settle(
            (segments.iter()).map(|(file, it)| (*file, it.choose(evidence.get(&it.name)))),
        )?;
        let cut = ledger.and_then(|it| it.newest_proven_cut(Seqno(0)).ok()?);
        let recorded = cut
            .and_then(|it| Some(it.manifest?.ids().clone()))
            .unwrap_or_default();
        // A run's parts are judged by its header.
        let is_part = |file: &Changed| file.name.ends_with(|it: char| it.is_ascii_digit());
        let (parts, headers): (Vec<_>, Vec<_>) = ids.into_iter().partition(is_part);
        for files in [headers, parts] {
            self.each(&files, |file| {
                first_sound(file, file.versions.iter().rev(), |version| {
                    let bytes = version
                        .read(&file.name, 0..LONGEST_RUN)
                        .in_file(&file.name)?;
                    Ok(is_ids(archive, &recorded, &file.name, &bytes))
                })
            })?;
        }
        // The marker comes last, so that nobody takes a part of the archive for all of it.
        self.each(&changed("")?, |file| by_its_name(file, whose))
    }

    /// The ledger as far as the archive now leads, unless that cannot be proved.
    fn ledger(&self) -> Option<AnchoredLedger> {
        let (sources, held) = (Sources::one(self.archive.clone()), self.whose.anchor());
        let newest = unattended_lineage(&sources, held, &[]).and_then(|it| it.claimed(held).ok());
        let anchor = newest.as_ref().unwrap_or(held);
        let end = furthest(&sources, anchor).ok()?;
        AnchoredLedger::open(&sources, anchor, &end.tail).ok()
    }

    fn each<'f>(
        &mut self,
        files: &'f [Changed],
        choose: impl Fn(&'f Changed) -> Stored<Choice<'f>> + Sync,
    ) -> Stored<()> {
        self.settle(files.iter().zip(on_all(files, choose)?))
    }

    fn settle<'f>(&mut self, all: impl Iterator<Item = (&'f Changed, Choice<'f>)>) -> Stored<()> {
        let mut hidden = Vec::new();
        for (file, choice) in all {
            hidden.extend(choice.hidden.map(|version| (file, version)));
            (self.unverified).extend((!choice.is_verified).then(|| file.name.clone()));
        }
        self.put(&hidden)
    }

    fn put(&mut self, hidden: &[(&Changed, &Version)]) -> Stored<()> {
        let archive = self.archive;
        self.restored
            .extend(on_all(hidden, |(Changed { name, .. }, version)| {
                let bytes = version.read(name, 0..u64::MAX).in_file(name)?;
                archive
                    .put(name, bytes)
                    .in_file(name)
                    .map(|()| name.clone())
            })?);
        Ok(())
    }
}

fn on_all<'a, T: Sync, R: Send>(
    items: &'a [T],
    work: impl Fn(&'a T) -> Stored<R> + Sync,
) -> Stored<Vec<R>> {
    let items = Vec::from_iter(items);
    prefetch(&items, WINDOW, |_| 0, |it| work(it), |all| all.collect())
}

fn by_segment(files: &[Changed]) -> impl Iterator<Item = &[Changed]> {
    files.chunk_by(|one, next| runs::segment_of(&one.name) == runs::segment_of(&next.name))
}

fn choose_runs<'a>(
    archive: &Archive,
    group: &'a [Changed],
    whose: Whose,
) -> Stored<Vec<Choice<'a>>> {
    match group
        .iter()
        .any(|it| UnsealedName::parse(&it.name).is_some())
    {
        true => runs::choose(archive, group, whose),
        false => group.iter().map(|it| by_its_name(it, whose)).collect(),
    }
}

/// What a search learns of the versions of the marker, the segments and the newest runs.
pub(crate) enum Probe {
    NothingHidden,
    /// What follows the archive's name in a sentence.
    Problem(String),
    /// Versions may not be listed, or a later identity's are hidden. Either may be as it is meant to be.
    Doubt(Warning),
}

pub(crate) fn probe(archive: &Archive, anchor: &Anchor) -> Probe {
    let unread = |error: &dyn ToString| {
        Probe::Problem(format!(
            "has versions that could not be read ({})",
            error.to_string()
        ))
    };
    let folders = [
        (LEDGER, usize::MAX),
        (UNSEALED, PROBED),
        (UNCONFIRMED, PROBED),
        ("", PROBED),
    ];
    let listed = read_all(&folders, |(folder, limit)| archive.changed(folder, *limit));
    let [segments, runs, ends, top] = match listed.into_iter().collect::<Result<Vec<_>, _>>() {
        Ok(listed) => <[_; 4]>::try_from(listed)
            .ok()
            .expect("one for each folder"),
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::InvalidInput
            ) =>
        {
            let message = format!(
                "the versions in {} cannot be listed ({error}). If the bucket keeps any, they may \
                 hold payments that were not found: allow s3:ListBucketVersions and \
                 s3:GetObjectVersion, and try again",
                archive.label()
            );
            return Probe::Doubt(Warning::new(Code::NotChecked, message));
        }
        Err(error) => return unread(&error),
    };
    // A run is judged with all that come before it, which the first page may not reach.
    let runs = match runs.is_empty() {
        true => runs,
        false => match archive.changed(UNSEALED, usize::MAX) {
            Ok(all) => all,
            Err(error) => return unread(&error),
        },
    };
    let first_hidden = |whose: Whose| -> Stored<Option<&str>> {
        let marker = top.iter().filter(|file| file.name == Marker::FILE);
        for file in marker.chain(ends.iter().take(PROBED)) {
            if by_its_name(file, whose)?.hidden.is_some() {
                return Ok(Some(&file.name));
            }
        }
        let mut passed = 0;
        for group in by_segment(&runs) {
            let mut chosen = group.iter().zip(choose_runs(archive, group, whose)?);
            if let Some((file, _)) = chosen.find(|(_, it)| it.hidden.is_some()) {
                return Ok(Some(&file.name));
            }
            passed += group.len();
            if passed >= PROBED {
                break;
            }
        }
        for file in segments.iter().rev().take(PROBED) {
            if Versions::read(file, whose)?.is_some_and(|mut it| it.take_better().is_some()) {
                return Ok(Some(&file.name));
            }
        }
        Ok(None)
    };
    match first_hidden(Whose::UpTo(anchor)) {
        Ok(Some(name)) => {
            return Probe::Problem(format!(
                "keeps sound earlier versions of files that were deleted or overwritten, such as \
                 {name} (`kedge archive restore` puts them back)"
            ));
        }
        Ok(None) => {}
        Err(error) => return unread(&error),
    }
    match first_hidden(Whose::AllEpochs(anchor)) {
        Ok(Some(name)) => {
            let message = format!(
                "{} keeps files of a later identity that were deleted or overwritten, such as {name}. \
                 Unless you moved them away, this certificate is out of date: run `kedge archive \
                 restore`, and accept no loss before that",
                archive.label()
            );
            Probe::Doubt(Warning::new(Code::HistoryDiverged, message))
        }
        Ok(None) => Probe::NothingHidden,
        Err(error) => unread(&error),
    }
}

/// The first of `versions` that passes `check`.
fn first_sound<'a>(
    file: &'a Changed,
    versions: impl Iterator<Item = &'a Version>,
    check: impl Fn(&Version) -> Stored<bool>,
) -> Stored<Choice<'a>> {
    for version in versions {
        if if_sound(check(version))? == Some(true) {
            let is_in_place =
                (file.versions.iter()).any(|it| it.is_current() && it.is_like(version));
            return Ok(Choice {
                hidden: (!is_in_place).then_some(version),
                is_verified: true,
            });
        }
    }
    Ok(Choice {
        hidden: None,
        is_verified: false,
    })
}

/// The newest version that holds what the file's name says.
fn by_its_name<'a>(file: &'a Changed, whose: Whose) -> Stored<Choice<'a>> {
    let name = &*file.name;
    let read = |version: &Version, most| version.read(name, 0..most).in_file(name);
    let newest =
        |check: &dyn Fn(&Version) -> Stored<bool>| first_sound(file, file.versions.iter(), check);
    if UnsealedName::parse_unconfirmed(name).is_some() {
        let ending = |bytes: &[u8]| format!(".{}", Prefix::from(&Hash::sha256(bytes)));
        newest(&|it| Ok(name.ends_with(&ending(&read(it, LONGEST_RUN)?))))
    } else if name.starts_with(PIECES) {
        newest(&|it| Ok(PieceFile::of(&read(it, LONGEST_RUN)?).name() == name))
    } else if name.ends_with(".snapshot") {
        newest(&|it| Ok(SnapshotFile::read(it, name)?.name() == name))
    } else if name.ends_with(".endorsements") {
        newest(&|it| Ok(Sidecar::from_bytes(&read(it, Sidecar::MAX_LEN as u64 + 1)?).is_ok()))
    } else if name == Marker::FILE {
        let minted = whose.anchor().minted_for();
        let is_ours = |marker: Marker| minted.is_none_or(|(ledger, _)| ledger == marker.ledger);
        newest(&|it| Ok(read_note(it, name)?.is_some_and(is_ours)))
    } else if name.starts_with(RANGES) {
        newest(&|it| Ok(read_note(it, name)?.is_some_and(|it: Ranges| it.name() == name)))
    } else if [Conflict::FILE, kedge_store::Moved::FILE].contains(&name) {
        newest(&|it| check_note(it, name))
    } else {
        // A file of any other kind is written only once.
        first_sound(file, file.versions.iter().rev(), |_| Ok(true))
    }
}
