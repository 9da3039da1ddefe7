//! Keeping belief and the files in step.

use std::io;

use kedge_trust::{Anchor, BanksFollow};

use super::Trust;
use super::files::Lock;
use super::record::{self, Record, RecordFile};
use super::state::State;

/// What the files held when they were last read or written.
pub(super) struct InFiles {
    certificate: Anchor,
    state: Option<State>,
    /// Whether this process has looked at the record yet.
    has_begun: bool,
    /// Whether the record is the folder's, and not this process's alone.
    pub(super) is_recording: bool,
    has_warned: bool,
    /// The bank's choice, until the state's file has it. Another process's older one must not win.
    choice: Option<BanksFollow>,
}

impl InFiles {
    pub(super) fn new(
        certificate: Anchor,
        state: Option<State>,
        choice: Option<BanksFollow>,
    ) -> Self {
        Self {
            certificate,
            state,
            has_begun: false,
            is_recording: false,
            has_warned: false,
            choice,
        }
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
        let saved = lock.and_then(|lock| self.write(&mut in_files, &lock).map(drop));
        self.belief.lock().is_read_only = saved.is_err() && record::is_read_only(&self.record_path);
        saved
    }

    /// Reads the files without the lock, and says whether there is nothing to write. In an outage
    /// every client checks every node hundreds of times a second, and replies need that lock.
    fn is_in_step(&self) -> bool {
        let mut in_files = self.in_files.lock();
        self.reread(&mut in_files);
        let file = RecordFile::open(&self.record_path, false);
        let Some(record) = file.ok().and_then(RecordFile::into_current) else {
            return false;
        };
        let mut belief = self.belief.lock();
        let is_in_step = in_files.state.as_ref() == Some(&belief.state)
            && (self.files.is_apart || in_files.certificate == belief.anchor)
            && belief.ticket().is_for(&record)
            && (record.shared || !self.is_beside_running_stack());
        if is_in_step {
            (belief.record, in_files.is_recording, in_files.has_begun) = (record, true, true);
            (belief.is_read_only, in_files.choice) = (false, None);
        }
        is_in_step
    }

    fn is_beside_running_stack(&self) -> bool {
        self.own_stack
            .as_ref()
            .is_some_and(|stack| stack.is_running)
    }

    /// Saves, for a caller that otherwise goes on in memory.
    pub(crate) fn refresh(&self) {
        if let Err(error) = self.save() {
            self.warn(&mut self.in_files.lock(), &error);
        }
    }

    /// Leaves the record synced, so that it still counts after the machine is restarted. Blocks.
    pub(crate) fn close(&self) {
        {
            let mut belief = self.belief.lock();
            let Some(own) = belief.own else { return };
            belief.state.checkpoint = belief.state.checkpoint.max(Some(own));
        }
        let close = || {
            let (lock, mut in_files) = (self.files.lock()?, self.in_files.lock());
            self.reread(&mut in_files);
            let (mut file, mut record) = self.write(&mut in_files, &lock)?;
            record.synced = true;
            file.write(&record)
        };
        let _warned_of_already: io::Result<()> = close();
    }

    /// Takes in what a person or another process has put in the files. A certificate that cannot be
    /// used, perhaps because it is being copied, changes nothing.
    pub(super) fn reread(&self, in_files: &mut InFiles) {
        let certificate = self.files.read_certificate();
        let certificate = certificate.unwrap_or_else(|_| in_files.certificate.clone());
        let stored = self.files.read_state();
        let mut belief = self.belief.lock();
        let mut state = belief.state.clone();
        if let Some(mut theirs) = stored.clone().filter(|_| stored != in_files.state) {
            theirs.meet(&certificate, || self.files.read_beside());
            state.merge(theirs);
        }
        if certificate != in_files.certificate {
            state.meet(&certificate, || self.files.read_beside());
        }
        state.follow = in_files.choice.or(state.follow);
        if state != belief.state {
            belief.change_to(state);
        }
        (in_files.certificate, in_files.state) = (certificate, stored);
    }

    /// Writes what is believed, and gives the folder's record. The files were read under `lock`.
    pub(super) fn write(
        &self,
        in_files: &mut InFiles,
        lock: &Lock,
    ) -> io::Result<(RecordFile, Record)> {
        let written = self.write_all(in_files, lock);
        // Another process would go by a record that lacks this one's replies.
        if written.is_err() && in_files.is_recording {
            let _may_be_gone = record::remove(&self.record_path);
        }
        in_files.is_recording = written.is_ok();
        in_files.choice.take_if(|_| written.is_ok());
        written
    }

    fn write_all(&self, in_files: &mut InFiles, lock: &Lock) -> io::Result<(RecordFile, Record)> {
        let (state, anchor) = {
            let mut belief = self.belief.lock();
            if in_files.certificate != belief.anchor {
                belief.state.replaces = Some(in_files.certificate.fingerprint());
            }
            (belief.state.clone(), belief.anchor.clone())
        };
        let is_replaced = in_files.certificate != anchor;
        let before = in_files.state.clone();
        let mut file = RecordFile::open(&self.record_path, true)?;
        let found = match &before {
            // A person has deleted the state, to make the client forget.
            None if !in_files.has_begun && !self.files.state.exists() => None,
            _ => file.record(),
        };
        let is_shared = found.as_ref().is_some_and(|found| {
            found.shared
                || before
                    .as_ref()
                    .is_some_and(|state| state.certificate.is_none())
        });
        let mut record = found
            .filter(|found| found.decisions == state.decisions)
            .unwrap_or_else(|| Record::in_doubt(state.identity, state.decisions));
        (record.identity, record.shared) = (state.identity, is_shared);
        record.shared |= self.is_beside_running_stack();
        file.write(&record)?;
        in_files.has_begun = true;
        if before.as_ref() != Some(&state) {
            if let Err(error) = self.files.write_state(lock, &state) {
                return record::remove(&self.record_path).and(Err(error));
            }
            in_files.state = Some(state);
        }
        self.belief.lock().record = record.clone();
        if is_replaced && !self.files.is_apart {
            match self.files.write_certificate(lock, &anchor) {
                Ok(()) => in_files.certificate = anchor,
                Err(error) => self.warn(in_files, &error),
            }
        }
        Ok((file, record))
    }

    /// Fails unless the certificate's file holds the identity that is believed, or need not.
    pub(crate) fn check_certificate_written(&self) -> io::Result<()> {
        let is_written = self.in_files.lock().certificate == self.anchor();
        match is_written || self.files.is_apart {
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
