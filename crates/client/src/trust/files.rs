//! Where the certificate and the state are, and the lock on the state's folder.
//!
//! Invariant: each is replaced atomically, under that lock. The state is written first and holds
//! the new certificate, so a crash between the two loses nothing.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use kedge_trust::Anchor;
use kedge_wire::files::{self, Readers};

use super::state::State;
use crate::error::unusable;
use crate::{Error, tls};

const LONGEST_STATE: usize = 1 << 20;
/// A process that was paused while it held the lock must not stop the others' payments.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
/// A reply holds the lock for microseconds, and a new state for milliseconds.
const LOCK_POLLS: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(2)];

pub(super) struct Files {
    pub(super) certificate: PathBuf,
    pub(super) state: PathBuf,
    /// Whether the state has a path of its own, so that the certificate is never written.
    pub(super) is_apart: bool,
}

/// Keeps other writers out, `kedge recover` among them, until it is dropped.
pub(super) struct Lock(#[expect(dead_code, reason = "closing it unlocks")] File);

impl Files {
    /// A certificate that is a link has its state beside the link, so that it stays when the link
    /// moves. A link to the state is left under the other name, so that both lead to one.
    pub(super) fn new(certificate: &Path, state: Option<&Path>) -> Self {
        let names = state.map_or_else(|| names_beside(certificate), |state| vec![state.into()]);
        let found = names.iter().find_map(|name| name.canonicalize().ok());
        let first = || std::path::absolute(&names[0]).unwrap_or_else(|_| names[0].clone());
        let path = found.unwrap_or_else(first);
        if state.is_none() && certificate.is_symlink() {
            for name in names.iter().skip(usize::from(!path.exists())) {
                let _taken_or_read_only = symlink(&path, name);
            }
        }
        Self {
            certificate: certificate.into(),
            state: path,
            is_apart: state.is_some(),
        }
    }

    pub(super) fn read_certificate(&self) -> Result<Anchor, Error> {
        Anchor::from_pem(&tls::read(&self.certificate)?).map_err(unusable(&self.certificate))
    }

    pub(super) fn read_state(&self) -> Option<State> {
        read_state(&self.state)
    }

    /// The state of the clients that replace the certificate, if this one's is apart.
    pub(super) fn read_beside(&self) -> Option<State> {
        let names = self.is_apart.then(|| names_beside(&self.certificate))?;
        names.iter().find_map(|name| read_state(name))
    }

    pub(super) fn lock(&self) -> io::Result<Lock> {
        let began = Instant::now();
        let folder = File::open(self.state.parent().unwrap_or(&self.state))?;
        loop {
            match folder.try_lock() {
                Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_TIMEOUT => {
                    std::thread::sleep((began.elapsed() / 4).clamp(LOCK_POLLS[0], LOCK_POLLS[1]));
                }
                locked => return Ok(locked.map(|()| Lock(folder))?),
            }
        }
    }

    pub(super) fn write_state(&self, _: &Lock, state: &State) -> io::Result<()> {
        files::replace(&self.state, &serde_json::to_vec(state)?, Readers::Anyone)
    }

    pub(super) fn write_certificate(&self, _: &Lock, anchor: &Anchor) -> io::Result<()> {
        let target = self.certificate.canonicalize()?;
        files::replace(&target, anchor.pem().as_bytes(), Readers::Anyone)
    }
}

fn names_beside(certificate: &Path) -> Vec<PathBuf> {
    let names = [Some(certificate.into()), certificate.canonicalize().ok()];
    let beside = |name: PathBuf| name.with_added_extension("state");
    names.into_iter().flatten().map(beside).collect()
}

fn read_state(path: &Path) -> Option<State> {
    let json = files::read_at_most(path, LONGEST_STATE).ok()?;
    let path = path.display();
    let damaged = |error: &_| tracing::warn!("{path} is damaged, and is begun afresh: {error}");
    serde_json::from_slice(&json).inspect_err(damaged).ok()
}
