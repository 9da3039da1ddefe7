//! Keeping belief and the files in step.

use std::io;

use kedge_trust::BanksFollow;

use super::files::{Certificate, Lock};
use super::record::{self, Record};
use super::state::State;
use super::{Belief, Trust};

/// What the files held when they were last read or written.
pub(super) struct InFiles {
    certificate: Certificate,
    state: Option<State>,
    record: Option<Record>,
    /// Whether this process has found the record in order, or written it.
    pub(super) has_begun: bool,
    has_warned: bool,
    /// The bank's choice, until the state's file has it. Another process's older one must not win.
    choice: Option<BanksFollow>,
}

impl InFiles {
    pub(super) fn new(
        certificate: Certificate,
        state: Option<State>,
        choice: Option<BanksFollow>,
    ) -> Self {
        Self {
            certificate,
            state,
            has_begun: false,
            record: None,
            has_warned: false,
            choice,
        }
    }

    /// Whether the certificate may be replaced. One that was never held may be the only copy of the next.
    fn is_left_by(&self, state: &State) -> bool {
        let found = self.certificate.anchor.fingerprint();
        state.has_held(found) || state.replaces == Some(found)
    }

    /// Has the certificate replaced by that of `state`.
    pub(super) fn give_way(&self, state: &mut State) {
        let in_file = self.certificate.anchor.fingerprint();
        state.replaces = Some(in_file).filter(|it| *it != state.identity);
    }

    pub(super) fn has_state(&self) -> bool {
        self.state.is_some()
    }

    /// Whether the state's file has every checkpoint that is unproved in `state`.
    pub(super) fn has_unproved_of(&self, state: &State) -> bool {
        let is_stored = |it| {
            self.state
                .as_ref()
                .is_some_and(|own| own.unproved.contains(it))
        };
        state.unproved.iter().all(is_stored)
    }
}

impl Trust {
    /// Brings belief and the files up to date with each other. Blocks.
    pub(crate) fn save(&self) -> io::Result<()> {
        if self.is_in_step() {
            return Ok(());
        }
        let (lock, mut in_files) = (self.files.lock(), self.in_files.lock());
        self.reread(&mut in_files);
        self.write(&mut in_files, &lock?)
    }

    /// Reads the files without the lock, and says whether there is nothing to write. In an outage
    /// every client checks every node hundreds of times a second, and replies need that lock.
    fn is_in_step(&self) -> bool {
        let mut in_files = self.in_files.lock();
        self.reread(&mut in_files);
        let belief = self.belief.lock();
        let is_in_step = in_files.state.as_ref() == Some(&belief.state)
            && self.certificate_due(&in_files, &belief).is_none()
            && in_files.record == Some(Record::under(&belief.state, in_files.record));
        if is_in_step {
            (in_files.has_begun, in_files.choice) = (true, None);
        }
        is_in_step
    }

    /// What the certificate's file is to be replaced by.
    ///
    /// A bank's own stack is told of a payment that a recovery loses. A gateway in the same folder
    /// follows, having lost nothing. With the new certificate, the stack would pay on. So past a
    /// possible loss only a person replaces it, or `kedge follow` by the stack's checkpoint.
    fn certificate_due(&self, in_files: &InFiles, belief: &Belief) -> Option<Certificate> {
        let due = Certificate {
            anchor: belief.anchor.clone(),
            crossed: belief.state.crossed.clone(),
            ..in_files.certificate.clone()
        };
        let may_write = due.crossed.is_none() || self.own_stack.is_some() && belief.has_crossed;
        let is_outdated = in_files.is_left_by(&belief.state) && due != in_files.certificate;
        (may_write && !self.files.is_apart && is_outdated).then_some(due)
    }

    /// Saves, for a caller that otherwise goes on in memory.
    pub(crate) fn refresh(&self) {
        if let Err(error) = self.save() {
            self.warn(&mut self.in_files.lock(), &error);
        }
    }

    /// Puts the newest checkpoint in the state, which outlasts a crash of the machine. Blocks.
    pub(crate) fn close(&self) {
        {
            let mut belief = self.belief.lock();
            let Some(own) = belief.own else { return };
            belief.state.checkpoint = belief.state.checkpoint.max(Some(own));
        }
        self.refresh();
    }

    /// Takes in what a person or another process has put in the files. A certificate that cannot be
    /// used, perhaps because it is being copied, changes nothing.
    pub(super) fn reread(&self, in_files: &mut InFiles) {
        let certificate = self.files.read_certificate();
        let certificate = certificate.unwrap_or_else(|_| in_files.certificate.clone());
        let stored = self.files.read_state();
        // A person has deleted the state, to make the client forget.
        let is_forgotten = !in_files.has_begun && !self.files.state.exists();
        in_files.record = record::read(&self.record_path).filter(|_| !is_forgotten);
        let mut belief = self.belief.lock();
        let mut state = belief.state.clone();
        if let Some(mut theirs) = stored.clone().filter(|_| stored != in_files.state) {
            theirs.meet(&certificate);
            state.merge(theirs, in_files.state.as_ref());
        }
        if certificate != in_files.certificate {
            state.meet(&certificate);
        }
        state.follow = in_files.choice.or(state.follow);
        if state != belief.state {
            belief.change_to(state);
        }
        let unaccepted = self.files.unaccepted(&belief.state);
        belief.era.0 += u64::from(unaccepted.is_some() && belief.stop().is_none());
        belief.unaccepted = unaccepted;
        let found = certificate.anchor.fingerprint();
        let has_changed = std::mem::replace(&mut belief.in_file, found) != found;
        belief.era.0 += u64::from(has_changed && belief.state.is_handed(found));
        if in_files.record.is_some() {
            belief.recorded = Record::under(&belief.state, in_files.record).checkpoint;
        }
        (in_files.certificate, in_files.state) = (certificate, stored);
    }

    /// Writes what is believed. The files were read under `lock`. A failure deletes nothing.
    pub(super) fn write(&self, in_files: &mut InFiles, lock: &Lock) -> io::Result<()> {
        let (state, certificate) = {
            let mut belief = self.belief.lock();
            if in_files.certificate.anchor != belief.anchor && in_files.is_left_by(&belief.state) {
                belief.state.replaces = Some(in_files.certificate.anchor.fingerprint());
            }
            (
                belief.state.clone(),
                self.certificate_due(in_files, &belief),
            )
        };
        let record = Record::under(&state, in_files.record);
        let recorded = match in_files.record == Some(record) {
            true => Ok(()),
            false => record::write(&self.record_path, &record).map(drop),
        };
        in_files.has_begun |= recorded.is_ok();
        if in_files.state.as_ref() != Some(&state) {
            self.files.write_state(lock, &state)?;
            in_files.state = Some(state);
        }
        in_files.choice = None;
        if let Some(certificate) = certificate {
            match self
                .files
                .write_certificate(lock, &in_files.certificate.anchor, &certificate)
            {
                Ok(()) => in_files.certificate = certificate,
                Err(error) => self.warn(in_files, &error),
            }
        }
        recorded
    }

    /// Fails unless the certificate's file holds the identity that is believed, or need not.
    pub(crate) fn check_certificate_written(&self) -> io::Result<()> {
        let in_files = self.in_files.lock();
        let due = self.certificate_due(&in_files, &self.belief.lock());
        match due.is_none_or(|due| due.anchor == in_files.certificate.anchor) {
            true => Ok(()),
            false => Err(io::Error::other("it cannot be replaced")),
        }
    }

    pub(super) fn warn(&self, in_files: &mut InFiles, error: &io::Error) {
        if error.kind() != io::ErrorKind::WouldBlock
            && !std::mem::replace(&mut in_files.has_warned, true)
        {
            tracing::warn!(
                "cannot write {} or its certificate, so what is learnt of the service may be kept \
                 only in memory; give the state a path that can be written: {error}",
                self.files.state.display()
            );
        }
    }
}
