//! What a replica tells a recovery about its disk. Nothing here changes anything.

use std::sync::Arc;

use kedge_books::{Change, Member};
use kedge_protocol::DiskReport;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Found, LogEnd, Rehearse};
use kedge_restore::{Report, Sources, furthest, intact_log, own_log, restore, verify_blocks};
use kedge_rules::discard;
use kedge_rules::disks::LogSummary;
use kedge_rules::quorum::Quorum;
use kedge_store::{Entry, FileSource, Membership, Tail};
use kedge_trust::{Anchor, BlockHeader, Code, Fingerprint, Hash, Term};

use super::Replica;
use super::operators::changes_in;
use super::reuse::FileLengths;
use crate::engine::Engine;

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
        let stopped = || (self.at_hand.engine(&identity)).filter(|engine| engine.is_intact());
        if let Some(engine) = self.engine(&identity).or_else(stopped) {
            describe_running(&engine, &mut report);
            return report;
        }
        match self.read_log(anchor) {
            Ok(tail) => {
                let found = self.describe(&identity, &tail);
                (report.log_summary, report.root) = (Some(found.log), last_root(&tail));
                (report.members, report.replicas) = (found.members, found.replicas);
            }
            Err(trouble) => report.trouble = Some(trouble),
        }
        report
    }

    /// The disk's log, if it is whole. Its signatures are left to the restore, unless one has failed.
    pub(super) fn read_log(&self, anchor: &Anchor) -> Result<Tail, Refusal> {
        let (source, identity) = (self.offered(), anchor.fingerprint());
        let files = self.open_files();
        if let Some(read) = self.at_hand.log(&identity, &files) {
            return Ok(read);
        }
        // A replica that still serves under the anchor knows better than a file that says otherwise.
        let is_current = **self.anchor.load() == *anchor
            && self.host.durable_state.get().counts_for.contains(&identity);
        let tail = match is_current {
            true => intact_log(&*source, anchor)?,
            false => own_log(&*source, anchor)?,
        };
        if self.at_hand.is_log_distrusted() {
            verify_blocks(anchor, &tail)?;
        }
        self.at_hand.keep_log(files, tail.clone());
        Ok(tail)
    }

    fn open_files(&self) -> FileLengths {
        let source = self.offered();
        let names = source.list_unsealed().unwrap_or_default().into_iter();
        let with_length = |name: String| Some((name.clone(), source.read_end(&name, 0).ok()?.1));
        names.filter_map(with_length).collect()
    }

    fn describe(&self, identity: &Fingerprint, tail: &Tail) -> Found {
        let membership = tail
            .membership()
            .map(|(_, known)| known)
            .unwrap_or_default();
        let (last, seqno) = (tail.last_id(), tail.last_seqno());
        let committed = discard::signed_commit(tail.entries(), &tail.head().key);
        let members = members_of(&membership);
        Found {
            log: (self.host).log_summary(
                identity,
                last,
                (seqno, committed),
                Quorum::of(&membership),
            ),
            end: LogEnd::Entry(last, seqno),
            replicas: replicas_after(members.clone(), tail.entries()),
            members,
            warnings: Vec::new(),
        }
    }

    /// The furthest history on this disk and in the archive. Blocks.
    pub(super) fn search(&self, anchor: &Anchor) -> Result<Found, Refusal> {
        let found = furthest(&self.near(), anchor)?;
        let described = self.describe(&anchor.fingerprint(), &found.tail);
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

fn describe_running(engine: &Engine, report: &mut DiskReport) {
    let applied = engine.core.applied.borrow().entry;
    let listed = engine.core.directory.load().replicas().cloned().collect();
    report.log_summary = Some(engine.log_summary());
    report.root = engine.last_root();
    report.members = members_of(&engine.membership());
    report.replicas = replicas_after(listed, &engine.entries_after(applied));
}

fn last_root(tail: &Tail) -> Option<Hash> {
    match tail.entries().rev().find_map(Entry::block) {
        Some(block) => Some(BlockHeader::peek(&block.signature).ok()?.root),
        None => Some(tail.head().start.root()),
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
