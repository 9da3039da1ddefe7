//! Where a replica keeps the service's private key: beside its own, never in the data directory.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use kedge_trust::{Fingerprint, ServiceKey};

pub trait Vault: Send + Sync {
    /// A key that was never used before. It is not stored yet.
    fn generate(&self) -> ServiceKey {
        ServiceKey::generate()
    }

    /// The key of `identity`, unless it is missing or damaged.
    fn get(&self, identity: &Fingerprint) -> Option<ServiceKey>;

    /// Stores a key durably.
    fn put(&self, key: &ServiceKey) -> io::Result<()>;

    /// Destroys every other identity's key.
    fn keep_only(&self, identity: &Fingerprint) -> io::Result<()>;
}

/// A [`Vault`] of files named `service-<fingerprint>.key`, in a folder that no other node uses.
pub struct KeyFolder(pub PathBuf);

const PREFIX: &str = "service-";

impl KeyFolder {
    fn path(&self, identity: &Fingerprint) -> PathBuf {
        self.0.join(format!("{PREFIX}{identity}.key"))
    }
}

impl Vault for KeyFolder {
    fn get(&self, identity: &Fingerprint) -> Option<ServiceKey> {
        let key = ServiceKey::from_pem(fs::read(self.path(identity)).ok()?).ok()?;
        (key.public().fingerprint() == *identity).then_some(key)
    }

    fn put(&self, key: &ServiceKey) -> io::Result<()> {
        let path = self.path(&key.public().fingerprint());
        let draft = path.with_extension("new.key");
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&draft)?;
        file.write_all(key.to_pem().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(&self.0)?.sync_all()
    }

    fn keep_only(&self, identity: &Fingerprint) -> io::Result<()> {
        for file in fs::read_dir(&self.0)? {
            let (file, kept) = (file?, self.path(identity));
            let name = file.file_name().to_string_lossy().into_owned();
            let hex = name
                .strip_prefix(PREFIX)
                .and_then(|rest| rest.split('.').next());
            let is_ours =
                hex.is_some_and(|hex| hex.parse::<Fingerprint>().is_ok()) && name.ends_with(".key");
            if is_ours && file.path() != kept {
                fs::remove_file(file.path())?;
            }
        }
        File::open(&self.0)?.sync_all()
    }
}
