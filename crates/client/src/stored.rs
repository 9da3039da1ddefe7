//! The certificate's file, and the one beside it that holds the pinned roster and the newest
//! checkpoint. The Python client shares both, and `docs/formats/succession.md` describes them.
//!
//! Invariants: each is replaced atomically, under a lock on their folder. The state is written
//! first and names the certificate that it replaces, so a crash between the two loses nothing.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use kedge_trust::{Anchor, Checkpoint, Fingerprint, Roster};
use kedge_wire::files::{self, Readers};
use serde::{Deserialize, Serialize};

use crate::error::unusable;
use crate::{Error, tls};

const LONGEST_STATE: usize = 1 << 20;
/// A process that was paused while it held the lock must not stop the others' payments.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub(crate) identity: Fingerprint,
    pub(crate) replaces: Option<Fingerprint>,
    pub(crate) roster: Option<Roster>,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) owed: Option<Checkpoint>,
    /// How often a person has accepted an identity, which running processes thereby learn.
    pub(crate) decisions: u64,
}

pub(crate) struct Files {
    pub(crate) certificate: PathBuf,
}

impl Files {
    pub(crate) fn beside(certificate: &Path) -> Self {
        Self {
            certificate: certificate.into(),
        }
    }

    /// The certificate, and its state. A certificate that the state does not name is a person's decision.
    pub(crate) fn read(&self) -> Result<(Anchor, Option<Stored>), Error> {
        let pem = tls::read(&self.certificate)?;
        let anchor = Anchor::from_pem(&pem).map_err(unusable(&self.certificate))?;
        let identity = anchor.fingerprint();
        let stored = self.read_state().map(|stored| {
            match stored.identity == identity || stored.replaces == Some(identity) {
                true => stored,
                false => Stored {
                    identity,
                    replaces: None,
                    roster: None,
                    checkpoint: None,
                    owed: None,
                    decisions: stored.decisions.saturating_add(1),
                },
            }
        });
        Ok((anchor, stored))
    }

    /// Keeps other writers out, `kedge recover` among them, until it is dropped.
    pub(crate) fn lock(&self) -> io::Result<File> {
        let (path, began) = (self.certificate.canonicalize()?, Instant::now());
        let folder = File::open(path.parent().unwrap_or(&path))?;
        loop {
            match folder.try_lock() {
                Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(1));
                }
                locked => return Ok(locked.map(|()| folder)?),
            }
        }
    }

    pub(crate) fn write(&self, stored: &Stored, anchor: Option<&Anchor>) -> io::Result<()> {
        let (certificate, state) = self.paths()?;
        files::replace(&state, &serde_json::to_vec(stored)?, Readers::Anyone)?;
        anchor.map_or(Ok(()), |anchor| {
            files::replace(&certificate, anchor.pem().as_bytes(), Readers::Anyone)
        })
    }

    fn read_state(&self) -> Option<Stored> {
        let (_, path) = self.paths().ok()?;
        let json = files::read_at_most(&path, LONGEST_STATE).ok()?;
        let damaged = |error: &_| {
            tracing::warn!(
                "{} is damaged, and is begun afresh: {error}",
                path.display()
            )
        };
        serde_json::from_slice(&json).inspect_err(damaged).ok()
    }

    /// Both files, behind any links.
    fn paths(&self) -> io::Result<(PathBuf, PathBuf)> {
        let certificate = self.certificate.canonicalize()?;
        let mut state = certificate.clone().into_os_string();
        state.push(".state");
        Ok((certificate, state.into()))
    }
}
