//! The file of a folder's rejections, which is only appended to.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_books::{Payment, PaymentId};
use kedge_trust::{Seqno, Time};
use kedge_wire::files::lock_within;
use kedge_wire::{PaymentResult, PaymentStatus};
use serde::{Deserialize, Serialize};

use crate::trust::{LOCK_TIMEOUT, open_own};

/// A longer file takes the place of the one before it, once that [may go](may_go).
const LONGEST_FILE: u64 = 16 << 20;
/// How long a note is kept at least, however many follow it.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);
/// The name of the file whose lock [`open_to_append`] takes. It is never replaced.
const GUARD: &str = ".rejections.lock";
const GUARD_TIMEOUT: Duration = Duration::from_secs(5);
const GUARD_POLL: Duration = Duration::from_millis(1);

/// Each begins with its bank, since several may share a folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Line {
    Note(String, Note),
    /// All of the bank's were put back, after so many of a person's decisions.
    Restored(String, u64),
    /// These were rejected as one atomic request. It is tried first, since a list of three could
    /// also be read as a release's fields.
    Group(String, Vec<PaymentId>),
    Release(String, Release),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) id: PaymentId,
    /// Without one, the id is cancelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) stand_in: Option<Box<Payment>>,
    /// Where the ledger had it, if it has a stand-in. For a bar, where it had the payment that came first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) seqno: Option<Seqno>,
    /// With it, a reader of old pages does not displace the note of an id's later use.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) time: Option<Time>,
}

/// The ending of a hold that moved no money.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Release {
    pub(super) payer: String,
    pub(super) hold: PaymentId,
    time: Time,
    /// Release 0.6.0 wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) seqno: Option<Seqno>,
}

impl Note {
    pub(super) fn cancelling(id: PaymentId) -> Self {
        Self {
            id,
            stand_in: None,
            seqno: None,
            time: None,
        }
    }
}

impl Release {
    /// If that is how the hold that `payer` sent has ended.
    pub(super) fn of(payer: &str, ending: PaymentResult) -> Option<Self> {
        use PaymentStatus::{Expired, Released};
        let time = (ending.time).filter(|_| matches!(ending.status, Released | Expired))?;
        Some(Self {
            payer: payer.into(),
            hold: ending.id?,
            time,
            seqno: Some(ending.seqno),
        })
    }
}

impl Line {
    /// `None` for one that a crash has cut short.
    pub(super) fn read(line: &[u8]) -> Option<Self> {
        serde_json::from_slice(line).ok()
    }

    pub(super) fn ids(&self) -> Vec<PaymentId> {
        match self {
            Self::Note(_, note) => vec![note.id],
            Self::Restored(..) => Vec::new(),
            Self::Group(_, members) => members.clone(),
            Self::Release(_, release) => vec![release.hold],
        }
    }
}

/// A note begins with its id, which is found without reading the rest. No string can hold these bytes.
pub(super) fn ids_in(line: &[u8]) -> Vec<PaymentId> {
    const START: &[u8] = b"{\"id\":";
    let Some(at) = line.windows(START.len()).position(|it| it == START) else {
        return Line::read(line).map_or_else(Vec::new, |it| it.ids());
    };
    let mut rest = serde_json::Deserializer::from_slice(&line[at + START.len()..]);
    Vec::from_iter(PaymentId::deserialize(&mut rest))
}

/// What some of the lines say.
#[derive(Default)]
pub(super) struct Noted {
    by_id: HashMap<PaymentId, Vec<(String, Note)>>,
    /// The last of each bank's, for each payer.
    releases: HashMap<PaymentId, Vec<(String, Release)>>,
    restored: HashMap<String, u64>,
    /// For each bank, by member.
    groups: HashMap<String, HashMap<PaymentId, Arc<[PaymentId]>>>,
}

impl Extend<Line> for Noted {
    fn extend<T: IntoIterator<Item = Line>>(&mut self, lines: T) {
        lines.into_iter().for_each(|line| self.add(line));
    }
}

impl Noted {
    pub(super) fn add(&mut self, line: Line) {
        match line {
            Line::Note(bank, note) => {
                let of_id = self.by_id.entry(note.id).or_default();
                of_id.reserve_exact(1);
                of_id.push((bank, note));
            }
            Line::Group(bank, members) => {
                let members = Arc::<[_]>::from(members);
                let of_bank = self.groups.entry(bank).or_default();
                of_bank.extend(members.iter().map(|id| (*id, members.clone())));
            }
            Line::Restored(bank, decisions) => _ = self.restored.insert(bank, decisions),
            Line::Release(bank, release) => {
                let of_id = self.releases.entry(release.hold).or_default();
                of_id.retain(|(name, it)| (name, &it.payer) != (&bank, &release.payer));
                of_id.reserve_exact(1);
                of_id.push((bank, release));
            }
        }
    }

    /// Says whether `line` is worth writing.
    pub(super) fn add_if_news(&mut self, line: &Line) -> bool {
        let is_news = match line {
            Line::Note(bank, new) => {
                self.find(bank, new.id)
                    .is_none_or(|old| match (&old.stand_in, &new.stand_in) {
                        (None, Some(_)) => true,
                        (Some(_), None) => false,
                        _ => new.seqno.is_some() && new.seqno != old.seqno && new.time >= old.time,
                    })
            }
            Line::Group(bank, all) => all.iter().any(|id| self.group_of(bank, *id).is_none()),
            Line::Restored(..) => true,
            Line::Release(bank, new) => (self.releases(bank, new.hold))
                .find(|old| old.payer == new.payer)
                .is_none_or(|old| new.seqno != old.seqno && new.time >= old.time),
        };
        self.extend(is_news.then(|| line.clone()));
        is_news
    }

    pub(super) fn ids(&self) -> Vec<PaymentId> {
        let only_released = (self.releases.keys()).filter(|id| !self.by_id.contains_key(id));
        self.by_id.keys().chain(only_released).copied().collect()
    }

    /// Those of every group.
    pub(super) fn members(&self) -> impl Iterator<Item = PaymentId> {
        self.groups.values().flat_map(HashMap::keys).copied()
    }

    /// Those that `bank` was told of, whichever bank's holds had that id.
    pub(super) fn releases(&self, bank: &str, id: PaymentId) -> impl Iterator<Item = &Release> {
        let all = self.releases.get(&id).into_iter().flatten();
        all.filter_map(move |(name, it)| (name == bank).then_some(it))
    }

    /// The last with a stand-in, if any has one. A cancellation would bar the retry that was sent.
    pub(super) fn find(&self, bank: &str, id: PaymentId) -> Option<&Note> {
        let own = (self.by_id.get(&id)?.iter()).filter(|(name, _)| name == bank);
        let (_, own) = own.max_by_key(|(_, it)| it.stand_in.is_some())?;
        Some(own)
    }

    pub(super) fn group_of(&self, bank: &str, id: PaymentId) -> Option<Arc<[PaymentId]>> {
        self.groups.get(bank)?.get(&id).cloned()
    }

    /// The banks whose rejections have not been put back since the last of so many `decisions`.
    pub(super) fn unrestored(&self, decisions: u64) -> Vec<String> {
        let mut banks = BTreeSet::from_iter(self.by_id.values().flatten().map(|(bank, _)| bank));
        banks.extend(self.releases.values().flatten().map(|(bank, _)| bank));
        let is_due = |bank: &&String| self.restored.get(*bank) != Some(&decisions);
        banks.into_iter().filter(is_due).cloned().collect()
    }
}

pub(super) fn older(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

/// A transfer is rejected. A large file with a wrong account follows, and its notes displace that
/// one. A loss takes the rejection, and the transfer settles.
fn may_go(older: &Path) -> bool {
    match older.metadata().and_then(|it| it.modified()) {
        Ok(written) => written.elapsed().is_ok_and(|age| age > KEPT_FOR),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// Gives the file, and a lock that keeps it at `path` until that is dropped.
///
/// Another user's file is replaced by a copy, which would lack what was appended meanwhile. So those who
/// append share the lock, and one who copies has it alone.
fn open_to_append(path: &Path) -> io::Result<(File, File)> {
    let name = path.with_file_name(GUARD);
    let mut options = OpenOptions::new();
    options.append(true).create(true);
    let guard = options
        .open(&name)
        .or_else(|it| File::open(&name).or(Err(it)))?;
    let began = Instant::now();
    while let Err(error) = guard.try_lock_shared() {
        if !matches!(error, TryLockError::WouldBlock) || began.elapsed() > GUARD_TIMEOUT {
            return Err(error.into());
        }
        std::thread::sleep(GUARD_POLL);
    }
    let file = match options.open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            guard.unlock()?;
            lock_within(&guard, GUARD_TIMEOUT)?;
            open_own(path, &mut options)
        }
        opened => opened,
    };
    Ok((file?, guard))
}

pub(super) fn append(path: &Path, lines: &[Line]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for line in lines {
        // It comes first, so that a line which a crash has cut short spoils no other.
        bytes.push(b'\n');
        serde_json::to_writer(&mut bytes, line)?;
    }
    let (mut file, guard) = open_to_append(path)?;
    // A writer that was paused with the lock stops no other. Only the change of files must wait.
    let is_locked = lock_within(&file, LOCK_TIMEOUT).is_ok();
    file.write_all(&bytes)?;
    let is_long = path.metadata().is_ok_and(|it| it.len() > LONGEST_FILE);
    if is_locked && is_long && may_go(&older(path)) {
        fs::rename(path, older(path))?;
    }
    if is_locked {
        file.unlock()?;
    }
    guard.unlock()?;
    file.sync_data()?;
    // Whoever has made the file may have been paused before syncing its name.
    File::open(path.with_file_name("."))?.sync_all()
}
