//! Finds the files that a delete or an overwrite hides in a bucket with versioning, and puts them
//! back.
//!
//! Ransomware overwrites every object, with the right that each replica has. Object Lock keeps the
//! earlier versions. A recovery reads only the newest, and offers to lose what the bucket holds.
//!
//! A version is judged against its name: a segment's holds its root, a run's its identity, and a
//! piece's its hash. That only chooses among versions. Readers still prove all under the anchor.

use std::io::ErrorKind;

use kedge_reader::{Window, prefetch, read_all};
use kedge_store::bounds::longest_length;
use kedge_store::snapshot::{PieceFile, SnapshotFile};
use kedge_store::{
    Archive, Changed, Conflict, FileSource, Head, InFile, LEDGER, LONGEST_RUN, Marker, PIECES,
    RANGES, SET_ASIDE, SNAPSHOTS, Sealed, SegmentName, Terms, UNCONFIRMED, UNSEALED, Unsealed,
    UnsealedName, Version, block_ends, check_note, if_sound, read_note,
};
use kedge_trust::{Anchor, Checkpoint, Code, Sidecar};
use serde::Serialize;

use crate::signed::check_blocks_after;
use crate::{Error, Warning};

/// A search looks at the versions of this many of the newest runs, and reads at most as many files.
const PROBED: usize = 64;
/// So many whole files are in memory at once.
const WINDOW: Window = Window::new(8, u64::MAX);

/// Whose files count.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Epochs {
    /// The operator's certificate is one recovery old. If its successor's files stayed hidden, nothing
    /// would show that, and a recovery would drop all that they hold.
    All,
    /// The operators may have moved an abandoned successor's files away on purpose.
    UpToAnchor,
}

/// What [`put_back`] did.
#[derive(Debug, Default, Serialize)]
pub struct PutBack {
    /// How many files read again as they should.
    pub restored: u64,
    /// The changed files of which no version verifies. They stay as they are.
    pub unverified: Vec<String>,
}

/// Makes the newest version that verifies the current one, for every file of `anchor`'s ledger that
/// was deleted or overwritten. It removes nothing, and can be interrupted and run again.
pub fn put_back(archive: &Archive, anchor: &Anchor) -> Result<PutBack, Error> {
    let restore = |file: &Changed| {
        let (name, sound) = (&file.name, newest_sound(file, (anchor, Epochs::All))?);
        if let Some(version) = sound.filter(|it| !it.is_current()) {
            let bytes = version.read(name, 0..u64::MAX).in_file(name)?;
            archive.put(name, bytes).in_file(name)?;
        }
        Ok(sound.map(|it| !it.is_current()))
    };
    let mut done = PutBack::default();
    let mut restore_in = |folder| {
        let files = archive.changed(folder, usize::MAX).in_file(folder)?;
        prefetch(
            &files,
            WINDOW,
            |_| 0,
            restore,
            |outcomes| {
                for (file, outcome) in files.iter().zip(outcomes) {
                    let outcome: kedge_store::Result<Option<bool>> = outcome;
                    match outcome? {
                        Some(was_hidden) => done.restored += u64::from(was_hidden),
                        None => done.unverified.push(file.name.clone()),
                    }
                }
                Ok(())
            },
        )
    };
    // The marker comes last, so that nobody takes a part of the archive for all of it.
    for folder in [
        PIECES,
        SNAPSHOTS,
        RANGES,
        LEDGER,
        SET_ASIDE,
        UNSEALED,
        UNCONFIRMED,
        "",
    ] {
        restore_in(folder).map_err(|error| Error::storage(archive, error))?;
    }
    Ok(done)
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
    let marker = top.iter().filter(|file| file.name == Marker::FILE);
    let newest = (runs.iter().take(PROBED)).chain(segments.iter().rev().take(PROBED));
    let mut outcome = Probe::NothingHidden;
    for file in marker.chain(newest).chain(ends.iter().take(PROBED)) {
        let is_hidden = |epochs| {
            newest_sound(file, (anchor, epochs))
                .map(|sound| sound.is_some_and(|it| !it.is_current()))
        };
        match is_hidden(Epochs::UpToAnchor) {
            Ok(true) => {
                return Probe::Problem(format!(
                    "keeps sound earlier versions of files that were deleted or overwritten, such \
                     as {} (`kedge archive restore` puts them back)",
                    file.name
                ));
            }
            Ok(false) if matches!(outcome, Probe::Doubt(_)) => continue,
            Ok(false) => {}
            Err(error) => return unread(&error),
        }
        match is_hidden(Epochs::All) {
            Ok(true) => {
                let message = format!(
                    "{} keeps files of a later identity that were deleted or overwritten, such as {}. \
                     Unless you moved them away, this certificate is out of date: run `kedge archive \
                     restore`, and accept no loss before that",
                    archive.label(),
                    file.name
                );
                outcome = Probe::Doubt(Warning::new(Code::HistoryDiverged, message));
            }
            Ok(false) => {}
            Err(error) => return unread(&error),
        }
    }
    outcome
}

fn newest_sound<'a>(
    file: &'a Changed,
    whose: (&Anchor, Epochs),
) -> kedge_store::Result<Option<&'a Version>> {
    for version in &file.versions {
        match if_sound(verifies(version, &file.name, whose))? {
            Some(Some(true)) => return Ok(Some(version)),
            // A file of any other kind is written only once.
            Some(None) => return Ok(file.versions.last()),
            Some(Some(false)) | None => {}
        }
    }
    Ok(None)
}

/// Whether `version` holds what `name` says. `None` if the name says nothing that can be checked.
fn verifies(
    version: &Version,
    name: &str,
    (anchor, epochs): (&Anchor, Epochs),
) -> kedge_store::Result<Option<bool>> {
    let minted = anchor.minted_for();
    let is_ours = |head: &Head| {
        let counts = |(ledger, epoch)| {
            head.ledger == ledger && (head.epoch < epoch || epochs == Epochs::All)
        };
        head.key == anchor.key() || minted.is_none_or(counts)
    };
    let read = |most| version.read(name, 0..most).in_file(name);
    Ok(Some(
        if let Some(SegmentName::Sealed { first, last, .. }) = SegmentName::parse(name) {
            let sealed = Sealed::open_end(version, name)?;
            let file = read(longest_length(last.0.saturating_sub(first.0)))?;
            let (head, entries) = (sealed.head(), sealed.split(&file)?.entries);
            let terms = match head.key == anchor.key() {
                true => Terms::Signed,
                false => Terms::Spent,
            };
            is_ours(head)
                && check_blocks_after(head, &entries, 0, terms).is_ok()
                && block_ends(head, entries.iter()).pop() == Some(Checkpoint::of(sealed.end()))
        } else if let Some(run) = UnsealedName::parse(name) {
            let Unsealed { head, entries } = Unsealed::read(version, &run)?;
            let is_signed = |block: &kedge_books::Block| {
                crate::signed::signed_header(&head, &block.signature).is_ok()
            };
            is_ours(&head)
                && entries
                    .iter()
                    .filter_map(|entry| entry.block())
                    .all(is_signed)
        } else if name.starts_with(PIECES) {
            PieceFile::of(&read(LONGEST_RUN)?).name() == name
        } else if name.ends_with(".snapshot") {
            SnapshotFile::read(version, name)?.name() == name
        } else if name.ends_with(".endorsements") {
            Sidecar::from_bytes(&read(Sidecar::MAX_LEN as u64 + 1)?).is_ok()
        } else if name == Marker::FILE {
            let is_ours = |marker: Marker| minted.is_none_or(|(ledger, _)| ledger == marker.ledger);
            read_note(version, name)?.is_some_and(is_ours)
        } else if [Conflict::FILE, kedge_store::Moved::FILE].contains(&name)
            || name.starts_with(RANGES)
        {
            check_note(version, name)?
        } else {
            return Ok(None);
        },
    ))
}
