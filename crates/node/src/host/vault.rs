//! Where a replica keeps the service's private key, and whom it obeys: beside its own key, never in
//! the data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_store::{LocalDisk, Miss, encode_note, if_sound, read_note, write_note};
use kedge_trust::{Code, Fingerprint, ServiceKey};
use kedge_wire::files::{self, DRAFT, Readers};
use parking_lot::Mutex;

use super::{ChosenNote, MarksNote, OperatorsNote, PledgeNote};

/// To keep only this one's key is to keep none.
pub const NO_IDENTITY: Fingerprint = Fingerprint([0; 32]);

pub trait Vault: Send + Sync {
    /// A key that was never used before. It is not stored yet.
    fn generate(&self) -> ServiceKey {
        ServiceKey::generate()
    }

    /// The key of `identity`, unless it is missing or damaged. An unread one is an error.
    fn get(&self, identity: &Fingerprint) -> io::Result<Option<ServiceKey>>;

    /// Stores a key durably.
    fn put(&self, key: &ServiceKey) -> io::Result<()>;

    /// Destroys every other identity's key.
    fn keep_only(&self, identity: &Fingerprint) -> io::Result<()>;

    /// Fails unless a key could be stored, and those that are here destroyed. Changes nothing.
    fn check_changeable(&self) -> io::Result<()> {
        Ok(())
    }

    /// The last note that was stored. A damaged one is an error, never `None`.
    fn operators(&self) -> Result<Option<OperatorsNote>, Refusal>;

    /// Stores the note durably.
    fn put_operators(&self, note: &OperatorsNote) -> Result<(), Refusal>;

    /// Empty if none was stored. A damaged one is an error.
    fn chosen(&self) -> Result<ChosenNote, Refusal>;

    /// Stores the note durably.
    fn put_chosen(&self, note: &ChosenNote) -> Result<(), Refusal>;

    /// Empty if none was stored. A damaged one is an error.
    fn marks(&self) -> Result<MarksNote, Refusal>;

    /// Stores the note durably.
    fn put_marks(&self, note: &MarksNote) -> Result<(), Refusal>;

    /// It is written over itself, so damage reads as none. A failed read is an error.
    fn pledge(&self) -> Result<Option<PledgeNote>, Refusal>;

    /// Whether there is a file that [`Self::pledge`] takes for none.
    fn has_damaged_pledge(&self) -> bool {
        false
    }

    /// Stores the note durably with one sync.
    fn put_pledge(&self, note: &PledgeNote) -> Result<(), Refusal>;

    /// The run whose planned stop no fence has followed, unless that is not known.
    fn planned_stop(&self) -> Option<u64>;

    fn put_planned_stop(&self, run: Option<u64>) -> Result<(), Refusal>;

    /// Where the replicas and spares last were. They are only hints, so damage reads as none.
    fn contacts(&self) -> Vec<Member>;

    fn put_contacts(&self, members: &[Member]) -> Result<(), Refusal>;
}

/// A [`Vault`] of files named `service-<fingerprint>.key`, in a folder that no other node uses.
pub struct KeyFolder(pub PathBuf);

const PREFIX: &str = "service-";
const OPERATORS: &str = "operators";
const CHOSEN: &str = "chosen";
const MARKS: &str = "marks";
const PLEDGE: &str = "pledge";
const CONTACTS: &str = "contacts";
const PLANNED_STOP: &str = "planned-stop";

/// Held while key files change. Destroying the others would otherwise zero the draft of a new one.
static KEY_FILES: Mutex<()> = Mutex::new(());

impl KeyFolder {
    /// Every service key's file, and every draft of one.
    fn key_files(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for file in fs::read_dir(&self.0)? {
            let file = file?;
            let name = file.file_name().to_string_lossy().into_owned();
            let hex = name
                .strip_prefix(PREFIX)
                .and_then(|rest| rest.split('.').next());
            let is_ours = hex.is_some_and(|hex| hex.parse::<Fingerprint>().is_ok())
                && (name.ends_with(".key") || name.ends_with(DRAFT));
            paths.extend(is_ours.then(|| file.path()));
        }
        Ok(paths)
    }

    /// For a note that failed. The `advice`, which ends in its removal, is only for one that is damaged.
    fn refusal(&self, note: &str, error: kedge_store::Error, advice: &str) -> Refusal {
        let path = self.0.join(note);
        let message = match error.miss() {
            Miss::Damaged => format!("{error}. {advice} {}", path.display()),
            _ => format!("{error}. Keep {}, and mend its disk", path.display()),
        };
        Refusal::new(Code::IoError, message)
    }

    fn path(&self, identity: &Fingerprint) -> PathBuf {
        self.0.join(format!("{PREFIX}{identity}.key"))
    }
}

impl Vault for KeyFolder {
    fn get(&self, identity: &Fingerprint) -> io::Result<Option<ServiceKey>> {
        let path = self.path(identity);
        let key = match fs::read(&path) {
            Ok(pem) => ServiceKey::from_pem(pem).ok(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                let message = format!("{} cannot be read: {error}", path.display());
                return Err(io::Error::new(error.kind(), message));
            }
        };
        Ok(key.filter(|key| key.public().fingerprint() == *identity))
    }

    fn put(&self, key: &ServiceKey) -> io::Result<()> {
        let _alone = KEY_FILES.lock();
        // A second copy would leave the first on the device, where nothing could overwrite it.
        if self.get(&key.public().fingerprint())?.is_some() {
            return File::open(&self.0)?.sync_all();
        }
        let path = self.path(&key.public().fingerprint());
        files::replace(&path, key.to_pem().as_bytes(), Readers::Owner)
    }

    fn keep_only(&self, identity: &Fingerprint) -> io::Result<()> {
        let _alone = KEY_FILES.lock();
        for path in self.key_files()? {
            if path != self.path(identity) {
                files::overwrite(&path, "")?;
                fs::remove_file(path)?;
            }
        }
        File::open(&self.0)?.sync_all()
    }

    fn check_changeable(&self) -> io::Result<()> {
        let _alone = KEY_FILES.lock();
        let named = |path: &Path, error: io::Error| {
            io::Error::new(
                error.kind(),
                format!("{} cannot be written: {error}", path.display()),
            )
        };
        files::check_writable(&self.path(&NO_IDENTITY)).map_err(|error| named(&self.0, error))?;
        for path in self.key_files()? {
            File::options()
                .write(true)
                .open(&path)
                .map_err(|error| named(&path, error))?;
        }
        Ok(())
    }

    fn operators(&self) -> Result<Option<OperatorsNote>, Refusal> {
        let folder = LocalDisk::new(&self.0);
        let whole = |(note, threshold, past)| OperatorsNote::with(note, threshold, past);
        let join = |(note, threshold)| whole((note, threshold, Default::default()));
        // Only bytes that were read can be of another layout.
        let read = || match if_sound(read_note(&folder, OPERATORS))? {
            Some(found) => Ok(found.map(whole)),
            None => match if_sound(read_note(&folder, OPERATORS))? {
                Some(found) => Ok(found.map(join)),
                None => read_note(&folder, OPERATORS),
            },
        };
        let advice = "Check that operator.pem is the operator's current certificate, then remove";
        read().map_err(|error| self.refusal(OPERATORS, error, advice))
    }

    fn put_operators(&self, note: &OperatorsNote) -> Result<(), Refusal> {
        let folder = LocalDisk::new(&self.0);
        Ok(match note.threshold == Default::default() {
            _ if note.past != Default::default() => {
                write_note(&folder, OPERATORS, &(note, note.threshold, &note.past))
            }
            true => write_note(&folder, OPERATORS, note),
            false => write_note(&folder, OPERATORS, &(note, note.threshold)),
        }?)
    }

    fn chosen(&self) -> Result<ChosenNote, Refusal> {
        let advice = "It lists the approved plans that this machine has carried out. Destroy the \
                      operators' copies of those plans, then remove";
        let note = read_note(&LocalDisk::new(&self.0), CHOSEN);
        Ok((note.map_err(|error| self.refusal(CHOSEN, error, advice))?).unwrap_or_default())
    }

    fn put_chosen(&self, note: &ChosenNote) -> Result<(), Refusal> {
        Ok(write_note(&LocalDisk::new(&self.0), CHOSEN, note)?)
    }

    fn marks(&self) -> Result<MarksNote, Refusal> {
        let advice = "It keeps a data directory that was rolled back from reopening an old service. \
                      While the other replicas are open, remove";
        let note = read_note(&LocalDisk::new(&self.0), MARKS);
        Ok((note.map_err(|error| self.refusal(MARKS, error, advice))?).unwrap_or_default())
    }

    fn put_marks(&self, note: &MarksNote) -> Result<(), Refusal> {
        Ok(write_note(&LocalDisk::new(&self.0), MARKS, note)?)
    }

    fn pledge(&self) -> Result<Option<PledgeNote>, Refusal> {
        Ok(if_sound(read_note(&LocalDisk::new(&self.0), PLEDGE))?.flatten())
    }

    fn has_damaged_pledge(&self) -> bool {
        let read = read_note::<PledgeNote>(&LocalDisk::new(&self.0), PLEDGE);
        read.is_err_and(|error| error.miss() == Miss::Damaged)
    }

    fn put_pledge(&self, note: &PledgeNote) -> Result<(), Refusal> {
        let (path, bytes) = (self.0.join(PLEDGE), encode_note(note));
        let opened = File::options().write(true).open(&path);
        let written = match opened.and_then(|file| Ok((file.metadata()?.len(), file))) {
            Ok((length, mut file)) if length == bytes.len() as u64 => {
                (file.write_all(&bytes)).and_then(|()| file.sync_data())
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            // Whatever followed the note would make it void at every start.
            _ => files::replace(&path, &bytes, Readers::Owner),
        };
        written.map_err(|error| {
            Refusal::new(Code::StorageFailed, format!("{}: {error}", path.display()))
        })
    }

    fn contacts(&self) -> Vec<Member> {
        let noted = read_note(&LocalDisk::new(&self.0), CONTACTS);
        noted.ok().flatten().unwrap_or_default()
    }

    fn put_contacts(&self, members: &[Member]) -> Result<(), Refusal> {
        Ok(write_note(&LocalDisk::new(&self.0), CONTACTS, &members)?)
    }

    fn planned_stop(&self) -> Option<u64> {
        read_note(&LocalDisk::new(&self.0), PLANNED_STOP).ok()??
    }

    fn put_planned_stop(&self, run: Option<u64>) -> Result<(), Refusal> {
        Ok(write_note(&LocalDisk::new(&self.0), PLANNED_STOP, &run)?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn only_the_kept_key_remains_and_only_its_owner_may_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let vault = KeyFolder(folder.path().into());
        let [old, new] = [1, 2].map(|seed| ServiceKey::from_seed([seed; 32]));
        let (retired, kept) = (old.public().fingerprint(), new.public().fingerprint());
        vault.put(&old).unwrap();
        vault.put(&new).unwrap();
        let draft = format!("{}.AbC123{DRAFT}", vault.path(&retired).display());
        fs::write(draft, old.to_pem()).unwrap();

        let mut on_the_device = File::open(vault.path(&retired)).unwrap();
        vault.put(&old).unwrap();
        vault.keep_only(&kept).unwrap();
        let left = io::read_to_string(&mut on_the_device).unwrap();
        assert!(!left.is_empty() && left.bytes().all(|byte| byte == 0));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
        assert_eq!(vault.get(&kept).unwrap().unwrap().public(), new.public());
        let mode = fs::metadata(vault.path(&kept))
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, 0o600);
    }

    #[test]
    fn a_note_that_cannot_be_read_is_not_called_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let vault = KeyFolder(folder.path().into());
        let refusals = || {
            [
                vault.operators().err(),
                vault.chosen().err(),
                vault.marks().err(),
            ]
        };
        let paths = [OPERATORS, CHOSEN, MARKS].map(|name| folder.path().join(name));
        // A link to itself fails every read.
        paths.iter().for_each(|it| symlink(it, it).unwrap());
        for why in refusals().map(|it| it.unwrap().message) {
            assert!(!why.contains("remove") && !why.contains("damaged"), "{why}");
        }
        for path in paths {
            fs::remove_file(&path).unwrap();
            fs::write(path, [7; 64]).unwrap();
        }
        for why in refusals().map(|it| it.unwrap().message) {
            assert!(why.contains("remove") && why.contains("damaged"), "{why}");
        }
    }

    #[test]
    fn a_key_that_is_being_stored_is_not_destroyed_as_a_draft() {
        let folder = tempfile::tempdir().unwrap();
        let vault = KeyFolder(folder.path().into());
        for seed in 1..=50 {
            let key = ServiceKey::from_seed([seed; 32]);
            let identity = key.public().fingerprint();
            std::thread::scope(|threads| {
                let storing = threads.spawn(|| vault.put(&key).unwrap());
                while !storing.is_finished() {
                    vault.keep_only(&identity).unwrap();
                }
            });
            assert!(vault.get(&identity).unwrap().is_some());
        }
    }
}
