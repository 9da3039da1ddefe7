//! The file of a folder's rejections, which is only appended to.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use kedge_books::PaymentId;
use kedge_trust::Seqno;
use kedge_wire::files::lock_within;
use serde::{Deserialize, Serialize};

use super::{Rejection, Release};
use crate::trust::{LOCK_TIMEOUT, open_own};

/// A longer file takes the place of the one before it, once that [may go](may_go).
const LONGEST_FILE: u64 = 16 << 20;
/// How long a note is kept at least, however many follow it.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);

/// Each begins with its bank, since several may share a folder.
#[derive(Serialize, Deserialize)]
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
    #[serde(flatten)]
    pub(super) rejection: Rejection,
    /// Where the ledger had it, if it has a stand-in. For a bar, where it had the payment that came first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) seqno: Option<Seqno>,
}

#[derive(Default)]
pub(super) struct Noted {
    by_id: HashMap<PaymentId, Vec<(String, Note)>>,
    releases: HashMap<PaymentId, Vec<(String, Release)>>,
    restored: HashMap<String, u64>,
    /// For each bank, by member.
    groups: HashMap<String, HashMap<PaymentId, Arc<[PaymentId]>>>,
}

impl Noted {
    pub(super) fn read(path: &Path) -> io::Result<Self> {
        Self::read_if(path, |_| true)
    }

    /// Only the notes of these ids, and of the others in their groups.
    pub(super) fn read_about(path: &Path, mut ids: HashSet<PaymentId>) -> io::Result<Self> {
        let noted = Self::read_if(path, |id| ids.contains(id))?;
        let asked = ids.len();
        ids.extend(noted.groups.values().flat_map(HashMap::keys));
        match ids.len() > asked {
            true => Self::read_if(path, |id| ids.contains(id)),
            false => Ok(noted),
        }
    }

    fn read_if(path: &Path, is_wanted: impl Fn(&PaymentId) -> bool) -> io::Result<Self> {
        let open = |path: &Path| match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        };
        // The newer is opened first, since it may be about to become the older.
        let (newer, mut noted, mut bytes) = (open(path)?, Self::default(), Vec::new());
        for file in [open(&older(path))?, newer].into_iter().flatten() {
            let mut file = BufReader::with_capacity(1 << 16, file);
            while file.read_until(b'\n', &mut bytes)? > 0 {
                if noted_id(&bytes).is_none_or(|id| is_wanted(&id)) {
                    match serde_json::from_slice(&bytes) {
                        Ok(Line::Group(_, members)) if !members.iter().any(&is_wanted) => {}
                        Ok(Line::Release(_, release)) if !is_wanted(&release.hold) => {}
                        Ok(line) => noted.add(line),
                        Err(_cut_short) => {}
                    }
                }
                bytes.clear();
            }
        }
        Ok(noted)
    }

    pub(super) fn add(&mut self, line: Line) {
        match line {
            Line::Note(bank, note) => {
                let of_id = self.by_id.entry(note.rejection.id).or_default();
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
                of_id.reserve_exact(1);
                of_id.push((bank, release));
            }
        }
    }

    pub(super) fn ids(&self) -> Vec<PaymentId> {
        let only_released = self.releases.keys().filter(|id| !self.has(**id));
        self.by_id.keys().chain(only_released).copied().collect()
    }

    pub(super) fn has_release(&self, id: PaymentId) -> bool {
        self.releases.contains_key(&id)
    }

    /// Those that `bank` was told of, whichever bank's holds had that id.
    pub(super) fn releases(&self, bank: &str, id: PaymentId) -> impl Iterator<Item = &Release> {
        let all = self.releases.get(&id).into_iter().flatten();
        all.filter_map(move |(name, it)| (name == bank).then_some(it))
    }

    pub(super) fn has(&self, id: PaymentId) -> bool {
        self.by_id.contains_key(&id)
    }

    /// The last with a stand-in, if any has one. A cancellation would bar the retry that was sent.
    pub(super) fn find(&self, bank: &str, id: PaymentId) -> Option<&Note> {
        let own = (self.by_id.get(&id)?.iter()).filter(|(name, _)| name == bank);
        let (_, own) = own.max_by_key(|(_, it)| it.rejection.stand_in.is_some())?;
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

/// The id with which a note begins, found without reading the rest. No string can hold these bytes.
fn noted_id(line: &[u8]) -> Option<PaymentId> {
    const START: &[u8] = b"{\"id\":";
    let at = line.windows(START.len()).position(|it| it == START)? + START.len();
    PaymentId::deserialize(&mut serde_json::Deserializer::from_slice(&line[at..])).ok()
}

fn older(path: &Path) -> PathBuf {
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

/// Gives all that is left, if the oldest had to go.
pub(super) fn append(path: &Path, lines: &[Line]) -> io::Result<Option<Noted>> {
    let mut bytes = Vec::new();
    for line in lines {
        // It comes first, so that a line which a crash has cut short spoils no other.
        bytes.push(b'\n');
        serde_json::to_writer(&mut bytes, line)?;
    }
    let mut file = open_own(path, OpenOptions::new().append(true))?;
    // A writer that was paused with the lock stops no other. Only the change of files must wait.
    let is_locked = lock_within(&file, LOCK_TIMEOUT).is_ok();
    file.write_all(&bytes)?;
    let is_long = path.metadata().is_ok_and(|it| it.len() > LONGEST_FILE);
    let is_full = is_locked && is_long && may_go(&older(path));
    if is_full {
        fs::rename(path, older(path))?;
    }
    if is_locked {
        file.unlock()?;
    }
    file.sync_data()?;
    // Whoever has made the file may have been paused before syncing its name.
    File::open(path.with_file_name("."))?.sync_all()?;
    is_full.then(|| Noted::read(path)).transpose()
}
