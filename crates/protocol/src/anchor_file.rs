//! The file in which the operator keeps the newest certificate.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use kedge_trust::{Anchor, Code, Fingerprint, read_pem};
use kedge_wire::files::{self, Readers};

use crate::Refusal;

pub trait AnchorFile: Send + Sync {
    fn read(&self) -> Result<Anchor, Refusal>;

    /// Refuses unless a certificate could be saved here. The one that is here stays.
    fn check_replaceable(&self) -> Result<(), Refusal>;

    /// Replaces the certificate atomically and durably, but only if the file still holds one of
    /// `parents`. A file that already holds `successor` is left as it is.
    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal>;
}

/// An [`AnchorFile`] on the local file system.
pub struct AnchorPath(pub PathBuf);

impl AnchorPath {
    /// The file behind any links, and a lock on its folder, since the file itself is replaced.
    fn locked(&self) -> io::Result<(PathBuf, File)> {
        let path = fs::canonicalize(&self.0)?;
        let folder = File::open(path.parent().unwrap_or(&path))?;
        folder.lock().map(|()| (path, folder))
    }

    fn failed(&self, doing: &str, error: &dyn std::fmt::Display) -> String {
        format!(
            "cannot {doing} the certificate {}: {error}",
            self.0.display()
        )
    }
}

impl AnchorFile for AnchorPath {
    fn read(&self) -> Result<Anchor, Refusal> {
        let pem = File::open(&self.0)
            .and_then(read_pem)
            .map_err(|error| Refusal::new(Code::IoError, self.failed("read", &error)))?;
        Anchor::from_pem(&pem)
            .map_err(|error| Refusal::new(error.code(), self.failed("use", &error)))
    }

    /// Replaces the file with its own content, since nothing less shows that it can be replaced.
    fn check_replaceable(&self) -> Result<(), Refusal> {
        let rewrite = || {
            let (path, _lock) = self.locked()?;
            files::replace(&path, &read_pem(File::open(&path)?)?, Readers::Anyone)
        };
        rewrite().map_err(|error| Refusal::new(Code::IoError, self.failed("replace", &error)))
    }

    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal> {
        let failed = |error: io::Error| Refusal::new(Code::IoError, self.failed("replace", &error));
        let (path, folder) = self.locked().map_err(failed)?;
        let found = self.read()?.fingerprint();
        if found == successor.fingerprint() {
            return folder.sync_all().map_err(failed);
        }
        if !parents.contains(&found) {
            let message = format!(
                "{} now holds identity {found}, so another recovery has gone further; \
                 check the service's status before you recover again",
                self.0.display()
            );
            return Err(Refusal::new(Code::RecoverySuperseded, message));
        }
        files::replace(&path, successor.pem().as_bytes(), Readers::Anyone).map_err(failed)
    }
}
