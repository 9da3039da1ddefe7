//! What a replica tells a recovery about its disk. Nothing here changes anything.

use std::sync::Arc;

use kedge_books::{Change, Member};
use kedge_local::Summary;
use kedge_protocol::DiskReport;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Found, LogEnd, Rehearse};
use kedge_restore::{Report, Sources, furthest, intact_log, own_log, restore};
use kedge_rules::disks::LogSummary;
use kedge_rules::quorum::Quorum;
use kedge_store::{Entry, FileSource, Membership, Tail};
use kedge_trust::{Anchor, Code, Fingerprint, Term};

use super::Replica;
use super::operators::changes_in;

impl Replica {
    /// The report before a fence, which also finds out whether the disk could take one. Blocks.
    pub(super) fn look(&self, anchor: &Anchor) -> DiskReport {
        let report = self.disk_report(anchor);
        match kedge_store::check_writable(&*self.host.setup.disk) {
            Err(error) if !report.saw_replaced => {
                let place = self.host.setup.disk.label();
                let message = format!("{place} cannot be written: {error}");
                DiskReport {
                    log_summary: None,
                    trouble: Some(Refusal::new(Code::StorageFailed, message)),
                    ..report
                }
            }
            _ => report,
        }
    }

    /// Blocks.
    pub(super) fn disk_report(&self, anchor: &Anchor) -> DiskReport {
        let (identity, durable_state) = (anchor.fingerprint(), self.host.durable_state.get());
        let vote = durable_state.vote.filter(|(under, _)| *under == identity);
        let trouble = durable_state.check_current(&identity).err();
        let mut report = DiskReport {
            start: self.host.start,
            log_summary: None,
            root: None,
            members: Vec::new(),
            replicas: Vec::new(),
            voted: vote.map_or(Term(0), |(_, vote)| vote.term),
            fence: durable_state.fences.get(&identity).cloned(),
            saw_replaced: trouble.is_some(),
            policy: (self.known_operators().map(|view| view.policy)).unwrap_or_default(),
            trouble,
            signed: None,
            lineage: None,
        };
        if report.saw_replaced {
            return report;
        }
        let summary = match self.ledger.loaded(&identity) {
            Some(open) => Ok(open.summary()),
            None => self.read_log(anchor).map(|tail| Summary::from(&tail)),
        };
        match summary {
            Ok(summary) => {
                let found = self.describe(&identity, &summary);
                (report.log_summary, report.root) = (Some(found.log), summary.root);
                (report.members, report.replicas) = (found.members, found.replicas);
            }
            Err(trouble) => report.trouble = Some(trouble),
        }
        report
    }

    /// This replica's log, if it is whole. Blocks.
    pub(super) fn read_log(&self, anchor: &Anchor) -> Result<Tail, Refusal> {
        // A replica that still serves under the anchor knows better than a file that says otherwise.
        let is_current = **self.anchor.load() == *anchor
            && (self.host.durable_state.get().counts_for).contains(&anchor.fingerprint());
        let read = if is_current { intact_log } else { own_log };
        self.ledger.log(anchor, &*self.offered(), read)
    }

    fn describe(&self, identity: &Fingerprint, log: &Summary) -> Found {
        let (members, quorum) = (members_of(&log.membership), Quorum::of(&log.membership));
        let listed = match &log.directory {
            Some(directory) => directory.replicas().cloned().collect(),
            None => members.clone(),
        };
        Found {
            log: (self.host).log_summary(identity, log.last, (log.seqno, log.committed), quorum),
            end: LogEnd::Entry(log.last, log.seqno),
            replicas: replicas_after(listed, &log.unapplied),
            members,
            warnings: Vec::new(),
        }
    }

    /// The furthest history on this disk and in the archive. Blocks.
    pub(super) fn search(&self, anchor: &Anchor) -> Result<Found, Refusal> {
        let found = furthest(&self.near(), anchor)?;
        let described = self.describe(&anchor.fingerprint(), &Summary::from(&found.tail));
        Ok(Found {
            log: LogSummary {
                counts: false,
                ..described.log
            },
            end: LogEnd::Signed(found.signed.term, found.signed.end.seqno),
            warnings: found.warnings,
            ..described
        })
    }

    /// Restores this replica's own log as a recovery would. Blocks.
    pub(super) fn rehearse(&self, step: Rehearse) -> Result<Report, Refusal> {
        let (anchor, sources) = (Anchor::from_pem(step.anchor.as_bytes())?, self.near());
        let tail = match step.log {
            LogEnd::Signed(..) => furthest(&sources, &anchor)?.tail,
            LogEnd::Entry(last, _) => Some(self.read_log(&anchor)?)
                // A receipt that this log lacks would then say nothing about the ledger.
                .filter(|tail| tail.last_id() >= last)
                .ok_or_else(|| Refusal::catching_up("this disk holds less than was looked at"))?,
        };
        let restored = restore(&sources, &anchor, &tail, &step.choices.into_options())?;
        Ok(restored.finish(&tail)?.report)
    }

    fn near(&self) -> Sources {
        let own: [Arc<dyn FileSource>; 1] = [self.offered()];
        let sources = own.into_iter().chain(self.host.archive_source()).collect();
        Sources { sources }
    }
}

fn members_of(membership: &Membership) -> Vec<Member> {
    membership.members.values().cloned().collect()
}

/// `replicas`, once the changes in `entries` are made.
fn replicas_after<'a>(
    mut replicas: Vec<Member>,
    entries: impl IntoIterator<Item = &'a Entry>,
) -> Vec<Member> {
    for (_, change) in changes_in(entries) {
        match change {
            Change::RemoveReplica { name } => replicas.retain(|known| known.name != name),
            Change::AddReplica(member) => {
                replicas.retain(|known| known.name != member.name);
                replicas.push(member);
            }
            _ => {}
        }
    }
    replicas.sort();
    replicas
}
