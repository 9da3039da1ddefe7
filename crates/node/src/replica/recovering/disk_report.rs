//! What a replica tells a recovery about its disk. Nothing here changes anything.

use std::time::Duration;

use kedge_books::{Change, Directory, Member};
use kedge_local::Summary;
use kedge_protocol::steps::{DiskDetails, Outlook, Settings};
use kedge_protocol::{DiskReport, Refusal};
use kedge_restore::{intact_log, own_log, signed_end};
use kedge_rules::clearance::Clearance;
use kedge_rules::discard;
use kedge_rules::disks::LogSummary;
use kedge_rules::histories::SignedEnd;
use kedge_rules::quorum::Quorum;
use kedge_store::{Entry, EntryId, Membership, ReplicaId, Tail};
use kedge_trust::{Anchor, Checkpoint, Code, Fingerprint, Lineage, Term};

use crate::replica::Replica;
use crate::replica::operators::changes_in;

impl Replica {
    /// The report before a fence, which also finds out whether the disk could take one. Blocks.
    pub(crate) fn look(&self, anchor: &Anchor) -> DiskReport {
        let report = self.disk_report(anchor);
        match kedge_store::check_writable(&*self.host.setup.disk) {
            Err(error) if report.replaced_by.is_none() => {
                let place = self.host.setup.disk.label();
                let message = format!("{place} cannot be written: {error}");
                DiskReport {
                    log_summary: None,
                    signed_end: None,
                    trouble: Some(Refusal::new(Code::StorageFailed, message)),
                    ..report
                }
            }
            _ if report.replaced_by.is_some() => report,
            _ => DiskReport {
                trouble: self.check_seatable().err().or(report.trouble),
                ..report
            },
        }
    }

    /// The certificate or the key is a mounted secret. The recovery closes a healthy service, and only
    /// then finds that this machine cannot take the new identity.
    fn check_seatable(&self) -> Result<(), Refusal> {
        let setup = &self.host.setup;
        let checked =
            (setup.anchor.check_replaceable()).and_then(|()| Ok(setup.vault.check_changeable()?));
        checked.map_err(|why| {
            let message = format!(
                "{why}. A recovery replaces the certificate and the service key, so copy them \
                 into the node's own folder, and let the node write there"
            );
            Refusal::new(Code::StorageFailed, message)
        })
    }

    /// Blocks.
    pub(crate) fn disk_report(&self, anchor: &Anchor) -> DiskReport {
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
            token_holder: Default::default(),
            fence: durable_state.fences.get(&identity).cloned(),
            replaced_by: durable_state.opened.filter(|_| trouble.is_some()),
            threshold: (self.known_operators().map(|view| view.threshold))
                .filter(|_| self.host.operators.noted().is_some()),
            signed_policy: (durable_state.lineages.get(&identity))
                .and_then(|noted| noted.policy_of(&identity).cloned()),
            named_by_root: self.named_by_root(),
            settings: None,
            signed_end: None,
            departed: self
                .host
                .peers
                .lock()
                .listing()
                .removed()
                .iter()
                .copied()
                .collect(),
            archive: self.host.archive_source().map(|archive| archive.label()),
            has_searched: self.searches.has_read_archive(),
            fetched_from: *self.searches.fetched_from.lock(),
            claims: self
                .claims
                .highest(&identity, self.known_directory().as_deref()),
            trouble,
            signed: Default::default(),
            lineage: None,
            details: None,
        };
        let (operators, lineages) = (&self.host.operators, durable_state.lineages.values());
        let leads_on = |lineage: &Lineage| !lineage.links.is_empty();
        let is_suspect = self.host.clearance(&identity) != Clearance::Cleared;
        let mut details = DiskDetails {
            operators: operators.noted().map(|_| self.noted_under(&identity)),
            is_noted_here: (operators.noted()).is_some_and(|(under, _)| under == identity),
            revoked: operators.revoked_since(&identity),
            onward: (lineages
                .filter_map(|it| it.since(identity))
                .filter(leads_on))
            .collect(),
            has_served: durable_state.opened.is_some()
                || operators.noted().is_some()
                || operators.is_overruled(),
            approvers: self.approvers().map(|view| (view.keys, view.threshold)),
            is_held: self.is_held(),
            is_import: self.import.lock().is_some(),
            is_own: durable_state.opened == Some(identity),
            marked: self.host.marks.committed(&identity).filter(|_| is_suspect),
            links: self.known_links(),
            former_archive: kedge_history::former_archive(&*self.host.setup.disk)
                .unwrap_or_else(|why| Some(format!("that an unread note names ({why})"))),
            ..DiskDetails::default()
        };
        if report.replaced_by.is_some() {
            report.details = Some(details);
            return report;
        }
        let loaded = self.ledger.loaded(&identity);
        let summary = match &loaded {
            Some(open) => Ok(open.summary()),
            None => self.read_log(anchor).map(|tail| {
                details.committed = signed_commit(&tail);
                Summary::from(&tail)
            }),
        };
        match summary {
            Ok(summary) => {
                let (log, members, replicas) = self.describe(&identity, &summary);
                (report.log_summary, report.root) = (Some(log), summary.root);
                (report.members, report.replicas) = (members, replicas);
                if let Some((open, applied)) = loaded.zip(summary.directory.as_deref()) {
                    let link = open.chain.links().last();
                    let directory = foreseen(applied, &summary.unapplied);
                    let (settings, outlook) =
                        (Settings::of(&directory), Outlook::of(&directory, link));
                    let listed = directory.keeper_list(&identity);
                    report.lineage = listed.map(|_| lists_of_keepers(&directory, anchor));
                    (report.settings, details.outlook) = (Some(settings), Some(outlook));
                }
                report.signed_end = self.loaded_end(&identity, summary.last);
            }
            Err(trouble) => report.trouble = Some(trouble),
        }
        report.details = Some(details);
        report
    }

    pub(crate) fn take_claim(&self, bank: &str, claimed: Checkpoint) {
        let (identity, directory) = (self.anchor.load().fingerprint(), self.known_directory());
        (self.claims).note((identity, directory.as_deref()), (bank, claimed));
    }

    pub(crate) fn was_led_within(&self, span: Duration) -> bool {
        self.running().is_some_and(|it| it.engine.is_led(span))
    }

    /// This replica's log, if it is whole. Blocks.
    pub(crate) fn read_log(&self, anchor: &Anchor) -> Result<Tail, Refusal> {
        // A replica that still serves under the anchor knows better than a file that says otherwise.
        let is_current = **self.anchor.load() == *anchor
            && (self.host.durable_state.get().counts_for).contains(&anchor.fingerprint());
        let read = if is_current { intact_log } else { own_log };
        // An import's bridge is on this disk, and not in the folder that is imported.
        let is_installed = self.installed.lock().contains(&anchor.fingerprint());
        match is_installed {
            true => self.ledger.log(anchor, &*self.host.setup.disk, read),
            false => self.ledger.log(anchor, &*self.offered(), read),
        }
    }

    /// What the identity signed of the log in memory, up to the entry `last`.
    fn loaded_end(&self, identity: &Fingerprint, last: Option<EntryId>) -> Option<SignedEnd> {
        let mut log = self.ledger.loaded(identity)?.tail()?;
        log.truncate_after(last?);
        let signed = signed_end(&log)?;
        // Only what is committed is ever sealed.
        let committed = signed.committed.max(Checkpoint::of(&log.head().start));
        Some(SignedEnd {
            committed,
            ..signed
        })
    }

    /// With the log's newest members, and the replicas that its directory seems to list.
    pub(crate) fn describe(
        &self,
        identity: &Fingerprint,
        log: &Summary,
    ) -> (LogSummary, Vec<Member>, Vec<Member>) {
        let (members, quorum) = (members_of(&log.membership), Quorum::of(&log.membership));
        let votes = |member: &&Member| quorum.contains(&ReplicaId::of(&member.key));
        let listed = match &log.directory {
            Some(directory) => directory.replicas().cloned().collect(),
            None => members.iter().filter(votes).cloned().collect(),
        };
        let mut summary =
            (self.host).log_summary(identity, log.last, (log.seqno, log.committed), quorum);
        // An opening that this very process wrote cannot have been rolled back.
        let is_unopened = log.last.is_some_and(|last| last.term == Term(0));
        summary.cleared |= is_unopened && self.installed.lock().contains(identity);
        (summary, members, replicas_after(listed, &log.unapplied))
    }
}

/// The directory as a recovery would find it, once the changes in `entries` are made.
///
/// The power fails, and no replica has applied anything since its last cut. By that directory the
/// plan names operators who have been replaced, and sites that cannot open the new identity.
pub(crate) fn foreseen<'a>(
    before: &Directory,
    entries: impl IntoIterator<Item = &'a Entry>,
) -> Directory {
    let mut directory = before.clone();
    for (_, change) in changes_in(entries) {
        let _the_leader_has_judged_it = directory.apply(&change);
    }
    directory
}

/// The highest commit point that the identity signed in a log that is not verified yet.
fn signed_commit(log: &Tail) -> Option<Checkpoint> {
    let committed = signed_end(log)?.committed;
    let is_signed = committed.seqno <= discard::signed_commit(log.entries(), &log.head().key);
    is_signed.then_some(committed)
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

/// The lineage of `anchor` alone, with the lists that it has left behind with no operator's recovery. An
/// operator's file from before those may still have a keeper that was removed.
fn lists_of_keepers(directory: &Directory, anchor: &Anchor) -> Lineage {
    let mut lineage = directory.lineage().lineage(anchor, &[]);
    let earlier = directory.automatic_ancestors(anchor.fingerprint());
    let lists = directory.lineage().keeper_lists().iter();
    let left = lists.filter(|it| earlier.contains(&it.statement.identity));
    lineage.keeper_lists.splice(..0, left.cloned());
    lineage
}
