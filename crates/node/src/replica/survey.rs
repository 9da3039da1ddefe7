//! What a replica tells a recovery about its disk. Nothing here changes anything.

use kedge_restore::{Options, Report, Sources, own_log, restore};
use kedge_store::{EntryId, Tail};
use kedge_trust::{Anchor, Code};

use super::Replica;
use crate::Refusal;
use crate::protocol::{Choices, DiskReport};
use crate::rules::discard;
use crate::rules::quorum::Quorum;

impl Choices {
    pub(super) fn into_options(self) -> Options {
        let Self {
            snapshot,
            full_replay,
            receipts,
        } = self;
        Options {
            snapshot,
            full_replay,
            receipts,
            ..Options::default()
        }
    }
}

impl Replica {
    /// Also gives the log, if it had to be read from the disk. Blocks.
    pub(super) fn survey(&self, anchor: &Anchor) -> (DiskReport, Option<Tail>) {
        let (identity, durable_state) = (anchor.fingerprint(), self.host.durable_state.get());
        let engine = self.engine(&identity);
        let (tail, trouble) = match (durable_state.check_current(&identity), &engine) {
            (Err(stale), _) => (None, Some(stale)),
            (_, Some(_)) => (None, None),
            (_, None) => self.read_log(anchor),
        };
        let describe = |tail: &Tail| {
            let (_, membership) = tail.membership()?;
            let mut log_summary = self.host.log_summary(
                &identity,
                tail.last_id(),
                (
                    tail.last_seqno(),
                    discard::signed_commit(tail.entries(), &anchor.key()),
                ),
                Quorum::of(&membership),
            );
            log_summary.counts &= trouble.is_none();
            Some((log_summary, membership))
        };
        let running = engine.filter(|_| trouble.is_none());
        let (log_summary, membership) = running
            .map(|engine| (engine.log_summary(), engine.membership()))
            .or_else(|| describe(tail.as_ref()?))
            .unzip();
        let survey = DiskReport {
            start: self.host.start,
            log_summary,
            members: membership
                .unwrap_or_default()
                .members
                .into_values()
                .collect(),
            fence: durable_state.fences.get(&identity).cloned(),
            trouble,
        };
        (survey, tail)
    }

    /// A damaged log still offers the part before the damage, but does not count.
    fn read_log(&self, anchor: &Anchor) -> (Option<Tail>, Option<Refusal>) {
        let (source, identity) = (self.offered(), anchor.fingerprint());
        match own_log(&*source, anchor).map_err(Refusal::from) {
            Ok(tail) => (Some(tail), None),
            Err(damage) if damage.is(Code::LedgerDamaged) => {
                (Tail::read(&*source, &identity).ok().flatten(), Some(damage))
            }
            Err(failure) if failure.is(Code::StorageFailed) => {
                let message = format!("{} {failure}", self.host.setup.name);
                (None, Some(Refusal { message, ..failure }))
            }
            Err(trouble) => (None, Some(trouble)),
        }
    }

    /// Restores this replica's own log as a recovery would. Blocks.
    pub(super) fn rehearse(
        &self,
        anchor: &Anchor,
        choices: Choices,
        last: Option<EntryId>,
    ) -> Result<Report, Refusal> {
        let own = self.offered();
        let tail = own_log(&*own, anchor)?;
        // A receipt that this log lacks would then say nothing about the ledger.
        if tail.last_id() < last {
            return Err(Refusal::catching_up(
                "this disk holds less than was looked at",
            ));
        }
        let sources = [own]
            .into_iter()
            .chain(self.host.archive_source())
            .collect();
        Ok(
            restore(&Sources { sources }, anchor, &tail, &choices.into_options())?
                .finish(&tail)?
                .report,
        )
    }
}
