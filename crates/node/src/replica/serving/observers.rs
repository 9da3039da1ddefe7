//! Who may see how a replica is while it cannot open.
//!
//! After a restart its directory is that of its last snapshot, until a leader says what is committed.
//! Judged by that, a monitor that was added since would be blind in the very outage that it is for.

use std::sync::Arc;

use kedge_books::{Directory, Principal};
use kedge_protocol::Refusal;
use kedge_store::EntryId;
use kedge_trust::Fingerprint;
use parking_lot::Mutex;

use crate::engine::Engine;
use crate::replica::Replica;
use crate::replica::operators::changes_in;

/// The directory at the end of the log, committed or not. It decides nothing else.
#[derive(Default)]
pub struct LoggedDirectory(Mutex<Option<(LogEnd, Arc<Directory>)>>);

type LogEnd = (Fingerprint, Option<EntryId>);

impl Replica {
    /// As `principal`, but by the whole log while the replica is not open.
    pub(crate) fn observer_with(&self, key: &Fingerprint) -> Result<Option<Principal>, Refusal> {
        let closed = match self.open() {
            Ok(running) => return Ok(running.engine.core.directory.load().principal(key)),
            Err(_) if self.is_operator(key) => return Ok(Some(Principal::Operator)),
            Err(closed) => closed,
        };
        if let Some(running) = self.running() {
            self.note_logged_directory(&running.engine);
        }
        let logged = self.logged_directory.0.lock().clone();
        let principal = logged.and_then(|(_, directory)| directory.principal(key));
        principal.map(Some).ok_or(closed)
    }

    pub(crate) fn note_logged_directory(&self, engine: &Engine) {
        let mut logged = self.logged_directory.0.lock();
        let end = (engine.core.identity, engine.log_summary().last);
        if logged.as_ref().is_some_and(|(noted, _)| *noted == end) {
            return;
        }
        let applied = engine.core.applied.borrow().entry;
        let mut directory = Directory::clone(&engine.core.directory.load());
        for (_, change) in changes_in(&engine.entries_after(applied)) {
            let _applied_meanwhile = directory.apply(&change);
        }
        *logged = Some((end, Arc::new(directory)));
    }
}
