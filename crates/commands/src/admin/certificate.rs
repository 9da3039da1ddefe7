//! The operator's certificate file, which a recovery replaces, and the earlier ones kept beside it.

use std::path::{Path, PathBuf};

use kedge_protocol::{AnchorFile, AnchorPath};
use kedge_trust::{Anchor, Code, Fingerprint};
use kedge_wire::files;
use parking_lot::Mutex;

use super::folder;
use crate::output::Refusal;

/// With `--identity` the file need not hold the identity that is being recovered; it is still
/// replaced only if no other recovery has changed it meanwhile.
pub struct Published {
    file: AnchorPath,
    held: Option<Fingerprint>,
    /// The identity that is being recovered, and then each that this command tried to publish.
    line: Mutex<Vec<Anchor>>,
}

impl Published {
    pub fn new(path: PathBuf, recovered: Anchor) -> Self {
        let file = AnchorPath(path);
        Self {
            held: file.read().ok().map(|held| held.fingerprint()),
            file,
            line: Mutex::new(vec![recovered]),
        }
    }

    pub fn path(&self) -> &Path {
        &self.file.0
    }

    /// Whether any recovery has published a certificate since this one began.
    pub fn has_changed(&self) -> bool {
        self.now() != self.held
    }

    /// Whether the file holds an identity that another recovery has put there since this one began.
    pub fn is_a_rivals(&self) -> bool {
        let is_own = |now| (self.line.lock()[1..].iter()).any(|own| own.fingerprint() == now);
        self.has_changed() && self.now().is_some_and(|now| !is_own(now))
    }

    /// Where the certificate that `identity` succeeded is kept: `service.before-….pem`.
    pub fn before(&self, identity: &Fingerprint) -> PathBuf {
        (self.path()).with_extension(format!("before-{identity:.16}.pem"))
    }

    /// Refuses unless a file can be written beside this one. Leaves no trace.
    pub fn check_folder(&self) -> Result<(), Refusal> {
        files::check_writable(self.path()).map_err(|error| {
            let path = self.path().display();
            self.unsaveable(format!(
                "cannot write beside the certificate {path}: {error}"
            ))
        })
    }

    fn unsaveable(&self, why: impl std::fmt::Display) -> Refusal {
        let message = format!(
            "{why}. The new certificate could not have been saved, so the service was left alone; \
             make the folder writable, or run the command from a copy of it"
        );
        Refusal::new(Code::IoError, message)
    }

    fn now(&self) -> Option<Fingerprint> {
        self.read().ok().map(|now| now.fingerprint())
    }
}

impl AnchorFile for Published {
    fn read(&self) -> Result<Anchor, Refusal> {
        self.file.read()
    }

    fn check_replaceable(&self) -> Result<(), Refusal> {
        self.check_folder()?;
        match self.path().exists() {
            true => (self.file.check_replaceable()).map_err(|why| self.unsaveable(why)),
            false => Ok(()),
        }
    }

    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal> {
        let save = |path: &Path, anchor: &Anchor| {
            folder::replace(path, anchor.pem())
                .map_err(|error| Refusal::new(Code::IoError, format!("{error:#}")))
        };
        let mut line = self.line.lock();
        let parent = line[line.len() - 1].clone();
        line.push(successor.clone());
        save(&self.before(&successor.fingerprint()), &parent)?;
        let Ok(replaced) = self.read() else {
            return save(self.path(), successor);
        };
        if replaced != parent && replaced != *successor {
            let name = format!("replaced-{:.16}.pem", replaced.fingerprint());
            save(&self.path().with_extension(name), &replaced)?;
        }
        (self.file).replace(&[parents, self.held.as_slice()].concat(), successor)
    }
}
