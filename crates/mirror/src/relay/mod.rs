//! The live feed, passed down a tree of mirrors.
//!
//! A replica signs each [`Run`] of blocks that it knows to be committed, and that signature is the
//! commit point up to which mirrors apply. A mirror checks a run before it keeps or relays it, so
//! a lying parent can delay its children but never mislead them.

mod backlog;
mod follow;
mod run;
mod search;
mod serve;

use bytes::Bytes;
use kedge_tasks::watch;
use kedge_trust::Seqno;

pub use backlog::{Backlog, Gone, Span};
pub use follow::Follower;
pub use run::{RUN_BYTES, Run, fed_block, runs_of};
pub use serve::{Supply, serve};

/// A mirror's slots for followers: its own children, and as many orphans.
pub const SLOTS: usize = 2 * super::position::FAN_OUT;

/// What a node has to relay.
pub struct Relayed<T> {
    /// `None` while the node has no place in the ledger.
    pub backlog: Option<Backlog<T>>,
    /// The newest snapshot's seqno and receipt.
    pub published: Option<(Seqno, Bytes)>,
    /// On a mirror, the end of the backlog's last run that may revoke another.
    pub revocation: Seqno,
}

/// Readers wake at each change.
pub type Relay<T> = watch::Sender<Relayed<T>>;

impl<T> Default for Relayed<T> {
    fn default() -> Self {
        Self {
            backlog: None,
            published: None,
            revocation: Seqno(0),
        }
    }
}

impl<T: Span> Relayed<T> {
    pub fn end(&self) -> Seqno {
        self.backlog.as_ref().map_or(Seqno(0), Backlog::end)
    }

    pub fn read(&self, after: Seqno, bytes: usize) -> Result<Vec<T>, Gone> {
        self.backlog.as_ref().ok_or(Gone)?.read(after, bytes)
    }

    pub fn publish(&mut self, seqno: Seqno, receipt: Bytes) {
        if self
            .published
            .as_ref()
            .is_none_or(|(known, _)| *known < seqno)
        {
            self.published = Some((seqno, receipt));
        }
    }

    pub fn trim(&mut self, seqno: Option<Seqno>) {
        if let Some((backlog, seqno)) = self.backlog.as_mut().zip(seqno) {
            backlog.trim(seqno);
        }
    }
}
