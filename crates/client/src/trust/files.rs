//! Where the certificate and the state are, and the lock on the state's folder.
//!
//! Invariant: each is replaced atomically, under that lock. The state is written first and holds
//! the new certificate, so a crash between the two loses nothing.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kedge_trust::Anchor;
use kedge_wire::files::{self, Readers};

use super::Stop;
use super::published::Publication;
use super::state::State;
use crate::error::unusable;
use crate::{Error, Settings, tls};

const LONGEST_STATE: usize = 1 << 20;
/// A process that was paused while it held the lock must not stop the others' payments.
pub(crate) const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// Begins the line above a certificate that `kedge follow` has followed to past a possible loss.
const UNACCEPTED: &str = "Kedge-Unaccepted: ";

/// What the certificate's file holds.
#[derive(Clone, PartialEq)]
pub(super) struct Certificate {
    pub(super) anchor: Anchor,
    /// The loss on the way to it that no person has accepted. It goes wherever the file is copied.
    pub(super) crossed: Option<Stop>,
    /// Its line in the operator's list.
    pub(super) published: Option<Publication>,
    /// Whether that is a decision for this client. The operator's holds wherever he takes his folder.
    pub(super) is_decided: bool,
}

pub(super) struct Files {
    pub(super) certificate: PathBuf,
    pub(super) state: PathBuf,
    /// Whether the state has a path of its own, so that the certificate is never written.
    pub(super) is_apart: bool,
    pub(super) is_for_operator: bool,
}

/// Keeps other writers out, `kedge recover` among them, until it is dropped.
pub(super) struct Lock(#[expect(dead_code, reason = "closing it unlocks")] File);

impl Files {
    /// A certificate that is a link has its state beside the link, so that it stays when the link
    /// moves. A link to the state is left under the other name, so that both lead to one.
    pub(super) fn new(settings: &Settings) -> Self {
        let (certificate, state) = (&*settings.anchor, settings.state.as_deref());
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
            is_for_operator: settings.is_operator,
        }
    }

    pub(super) fn read_certificate(&self) -> Result<Certificate, Error> {
        let (path, bytes) = (&self.certificate, tls::read(&self.certificate)?);
        let text = String::from_utf8_lossy(&bytes);
        let marked = text
            .split_once(UNACCEPTED)
            .and_then(|(_, it)| it.split_once('\n'));
        let pem = marked.map_or(&bytes[..], |(_, pem)| pem.as_bytes());
        let crossed = marked.map(|(stop, _)| serde_json::from_str(stop));
        let anchor = Anchor::from_pem(pem).map_err(unusable(path))?;
        let published = Publication::of(anchor.fingerprint(), path).filter(|_| !self.is_apart);
        let binds = |it: &Publication| self.is_for_operator || it.is_made_at(path);
        Ok(Certificate {
            is_decided: published.as_ref().is_some_and(binds),
            published,
            anchor,
            crossed: crossed.transpose().map_err(unusable(path))?,
        })
    }

    pub(super) fn read_state(&self) -> Option<State> {
        let json = files::read_at_most(&self.state, LONGEST_STATE).ok()?;
        let path = self.state.display();
        let damaged = |error: &_| tracing::warn!("{path} is damaged, and is begun afresh: {error}");
        State::from_json(&json).inspect_err(damaged).ok()
    }

    /// The loss that an operator has accepted for `state` in a folder of which this is a copy.
    pub(super) fn accepted_elsewhere(&self, state: &State) -> Option<Stop> {
        let published = state.published.as_ref()?;
        (published.admits.clone()).filter(|_| !published.is_made_at(&self.certificate))
    }

    /// The same, if it stops this client. It is not stored, since the operator shares the state.
    pub(super) fn unaccepted(&self, state: &State) -> Option<Stop> {
        self.accepted_elsewhere(state)
            .filter(|_| !self.is_for_operator)
    }

    pub(super) fn lock(&self) -> io::Result<Lock> {
        self.lock_within(LOCK_TIMEOUT)
    }

    pub(super) fn lock_within(&self, timeout: Duration) -> io::Result<Lock> {
        let folder = File::open(self.state.parent().unwrap_or(&self.state))?;
        files::lock_within(&folder, timeout).map(|()| Lock(folder))
    }

    pub(super) fn write_state(&self, _: &Lock, state: &State) -> io::Result<()> {
        files::replace(&self.state, &serde_json::to_vec(state)?, Readers::Anyone)
    }

    pub(super) fn write_certificate(
        &self,
        _: &Lock,
        replaced: &Anchor,
        new: &Certificate,
    ) -> io::Result<()> {
        self.keep_replaced(replaced, &new.anchor)?;
        let target = self.certificate.canonicalize()?;
        let text = match &new.crossed {
            Some(stop) => format!("{UNACCEPTED}{}\n", serde_json::to_string(stop)?),
            None => String::new(),
        } + new.anchor.pem();
        files::replace(&target, text.as_bytes(), Readers::Anyone)
    }
}

/// Opens or makes a file that is written in place. Another user's is first replaced by a copy.
pub(crate) fn open_own(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    match options.create(true).truncate(false).open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied && path.exists() => {
            files::replace(path, &std::fs::read(path)?, Readers::Anyone)?;
            options.open(path)
        }
        opened => opened,
    }
}

fn names_beside(certificate: &Path) -> Vec<PathBuf> {
    let names = [Some(certificate.into()), certificate.canonicalize().ok()];
    let beside = |name: PathBuf| name.with_added_extension("state");
    names.into_iter().flatten().map(beside).collect()
}
