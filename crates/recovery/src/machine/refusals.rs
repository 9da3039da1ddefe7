//! Why a recovery will not go ahead, in words that name the machine and the next step.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::steps::{Found, Gap, Prepared};
use kedge_protocol::{Refusal, Successor};
use kedge_restore::{Fork, Warning};
use kedge_rules::choice;
use kedge_rules::disks::LogSummary;
use kedge_rules::quorum::Quorum;
use kedge_rules::safeguards::Safeguard::RemovedReplicasHaveNoVeto;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code, Completeness, Seqno};

use super::Machine;
use super::choose::{Choice, Reports, is_serving, log_summaries};
use crate::outcome::{LossToAccept, names};
use crate::round::Obstacle;
use crate::seats::{FEWEST, are_enough};
use crate::{Ids, Refused, id_of};

impl Machine {
    fn trouble_of(&self, id: &ReplicaId, is_fenced: bool) -> Option<Refusal> {
        let reports = self.reports(is_fenced);
        let Some(report) = reports.answers.get(id) else {
            return reports.refusals.get(id).cloned();
        };
        let trouble = report.trouble.as_ref()?;
        let message = format!("{}: {trouble}", self.plan.name(id));
        Some(Refusal::new(trouble.code, message))
    }

    /// What is wrong with each machine that was heard from, under its name.
    pub(super) fn troubles(&self, is_fenced: bool) -> impl Iterator<Item = Refusal> {
        (self.everyone().into_iter()).filter_map(move |id| self.trouble_of(&id, is_fenced))
    }

    /// Refuses an identity that some machine saw replaced. A mere file is no proof of that.
    pub(super) fn check_current(&self, is_fenced: bool) -> Result<(), Refusal> {
        let (reports, looks) = (self.reports(is_fenced), &self.rounds.looks.answers);
        let successor = |id| reports.answers.get(id).or(looks.get(id))?.replaced_by;
        let is_witness = |id| match successor(id) {
            Some(successor) => !self.plan.supersedes.contains(&successor),
            None => reports
                .refusals
                .get(id)
                .is_some_and(|why| Obstacle::Replaced.is(why)),
        };
        let everyone = self.everyone();
        let witness = everyone.iter().find(|id| is_witness(*id));
        (witness.and_then(|id| self.trouble_of(id, is_fenced))).map_or(Ok(()), Err)
    }

    /// A removed replica has no say. Where no disk remembers its removal, it is one that is not among the
    /// found history's `replicas`, while a majority of those take the operator's key.
    fn with_a_say(&self, replicas: Option<&[Member]>, is_fenced: bool) -> Vec<&Member> {
        let reports = &self.reports(is_fenced).answers;
        let departed = BTreeSet::from_iter(reports.values().flat_map(|report| &report.departed));
        let current = replicas.map(|all| Ids::from_iter(all.iter().map(id_of)));
        let current = current
            .filter(|ids| Quorum::new([ids.clone()]).may_elect(|id| reports.contains_key(id)));
        let has_left = |one: &Member| {
            let is_unlisted = current
                .as_ref()
                .is_some_and(|ids| !ids.contains(&id_of(one)));
            departed.contains(&one.key) || (is_unlisted && !self.plan.is_spare(&id_of(one)))
        };
        let has_say = |one: &&Member| !(has_left(one) && RemovedReplicasHaveNoVeto.is_kept());
        self.plan.machines().filter(has_say).collect()
    }

    /// Refuses now if machines that cannot be done without would refuse their fences.
    ///
    /// A replica was down while two operators' keys were replaced. It turns down the new ones' approval,
    /// when the others are fenced already. It cannot take a peer's word for them, or one operator with one
    /// stolen replica would need nobody's approval.
    pub(super) fn check_approvers(
        &self,
        choice: &Choice,
        members: &[Member],
    ) -> Result<(), Refusal> {
        let (plan, looks, settings) = (&self.plan, &self.rounds.looks.answers, self.settings());
        let (signers, at_most) = match &plan.approval {
            Some(proposal) => (proposal.approval().signers(), u32::MAX),
            None => (settings.operators.clone(), settings.threshold.needed),
        };
        let objects = |one: &&Member| {
            let details = looks.get(&id_of(one)).and_then(|it| it.details());
            (details.and_then(|it| it.approvers.as_ref())).is_some_and(|(keys, threshold)| {
                at_most.min(keys.intersection(&signers).count() as u32) < threshold.needed
            })
        };
        let mut stale = self.with_a_say(Some(&choice.replicas), false);
        // Where today's operators have not approved either, it is the plan that is at fault.
        let is_approved =
            signers.intersection(&settings.operators).count() as u32 >= settings.threshold.needed;
        stale.retain(|one| is_approved && objects(one));
        let is_willing = |id: &ReplicaId| stale.iter().all(|one| id_of(one) != *id);
        let has_disks = |reports: &Reports| {
            let mut logs = log_summaries(reports);
            logs.retain(|id, _| is_willing(id));
            choice::meet_every_majority(&logs, plan.attestation.disks_intact)
        };
        // An unopened identity that is passed over needs the fences of its own disks.
        let mut of_unopened =
            (self.unopened.iter()).map(|it| &self.rounds.enquiries[&(*it, false)]);
        let can_do_without = !choice.is_lossy()
            && of_unopened.all(|seen| has_disks(&seen.answers))
            && are_enough(members, |id| looks.contains_key(id) && is_willing(id));
        if stale.is_empty() || can_do_without || plan.is_copy() {
            return Ok(());
        }
        let message = format!(
            "{} missed changes to the operators, and would refuse to be fenced without the approval \
             of those from before. Stop each until the service is open, unless enough of those can sign \
             too. If one holds history that is needed, first put a `kedge backup` of it on a clean \
             machine, and start that with --hold",
            names(stale)
        );
        Err(Refusal::new(Code::NotApproved, message))
    }

    /// Refuses while any machine has a disk that could yet take part. No loss is
    /// offered or accepted then: the ledger on it may be whole.
    pub(super) fn check_nothing_is_withheld(
        &self,
        found: Option<&Found>,
        is_fenced: bool,
    ) -> Result<(), Refusal> {
        let listed = (self.with_a_say(found.map(|it| &it.replicas[..]), is_fenced)).into_iter();
        let troubles =
            Vec::from_iter(listed.filter_map(|one| self.trouble_of(&id_of(one), is_fenced)));
        let of_kind = |obstacle: Obstacle| troubles.iter().filter(move |why| obstacle.is(why));
        if let Some(refusal) = of_kind(Obstacle::Outbid)
            .chain(of_kind(Obstacle::TurnedAway))
            .next()
        {
            return Err(refusal.clone());
        }
        let failing = Vec::from_iter(of_kind(Obstacle::Storage).map(|why| why.message.as_str()));
        if failing.is_empty() {
            return Ok(());
        }
        let message = format!(
            "these disks are full or failing: {}. Their ledgers may \
             be whole, so copy nothing over them. Free space or mend the mount, and run this command \
             again. To go on without a disk that cannot be mended, stop its replica",
            failing.join("; ")
        );
        Err(Refusal::new(Code::StorageFailed, message))
    }

    /// Why each archive that some machine is set to use was read by none.
    pub(super) fn unread_archives(&self, is_fenced: bool) -> Vec<String> {
        let mut archives = BTreeMap::<&str, Result<(), String>>::new();
        for (id, report) in &self.reports(is_fenced).answers {
            let Some(archive) = &report.archive else {
                continue;
            };
            let searched = self.rounds.searches.answers.get(id);
            let known = (archives.entry(archive))
                .or_insert_with(|| Err(format!("no machine searched {archive}")));
            if let Some(read) = searched
                .and_then(|it| it.archived.clone())
                .filter(|_| known.is_err())
            {
                *known = read.map(drop);
            }
        }
        archives.into_values().filter_map(Result::err).collect()
    }

    /// A source that could not be read is not an empty source.
    ///
    /// The archive's mount is missing. The search ends at a stale disk, and the operator accepts the
    /// loss of all that follows. The archive held every payment of it.
    pub(super) fn check_archives_read(&self, is_fenced: bool) -> Result<(), Refusal> {
        let mut unread = self.unread_archives(is_fenced);
        unread.extend(self.unset_archive());
        self.check_none_is_unread(unread)
    }

    pub(super) fn check_none_is_unread(&self, unread: Vec<String>) -> Result<(), Refusal> {
        if unread.is_empty() || self.plan.without_archive || self.plan.is_drill() {
            return Ok(());
        }
        let message = format!(
            "the archive may hold more than the machines do, so no loss is named.\n\
             {}\nMend that and run this command again. If the archive is gone for good, \
             add --without-archive",
            unread.join("\n")
        );
        Err(Refusal::new(Code::ArchiveUnread, message))
    }

    /// Refuses unless enough of the new replicas are running, on disks that can be written.
    pub(super) fn check_running(&self, members: &[Member]) -> Result<(), Refusal> {
        let looks = &self.rounds.looks;
        let is_ready = |id: &ReplicaId| {
            self.seating.ready.iter().any(|(one, _)| id_of(one) == *id)
                || (looks.answers.get(id)).is_some_and(|report| {
                    report.replaced_by.is_none()
                        && !report.trouble.iter().any(|why| Obstacle::Storage.is(why))
                })
        };
        let unready = Vec::from_iter(members.iter().filter(|one| !is_ready(&id_of(one))));
        let troubles = unready
            .iter()
            .filter_map(|one| self.trouble_of(&id_of(one), false));
        let troubles = Vec::from_iter(troubles);
        let any = |obstacle: Obstacle| troubles.iter().find(|why| obstacle.is(why));
        // A machine on which the service itself runs turns a drill away.
        if let Some(refusal) = any(Obstacle::Other).filter(|_| self.plan.is_drill()) {
            return Err(refusal.clone());
        }
        if are_enough(members, is_ready) {
            return Ok(());
        }
        let (code, advice) = match (any(Obstacle::Storage), any(Obstacle::TurnedAway)) {
            (Some(_), _) => (Code::StorageFailed, "free space or mend those disks"),
            (_, Some(why)) => (why.code, "use a key that they admit"),
            _ => (
                Code::TooFewReplicas,
                "start them, on empty disks if need be",
            ),
        };
        let is_unusable = |spare: &&Member| !members.contains(spare) && !is_ready(&id_of(spare));
        let unready = [
            unready,
            Vec::from_iter(self.plan.spares.iter().filter(is_unusable)),
        ]
        .concat();
        let message = format!(
            "the new identity needs one more than a majority of its {} replicas running.\n{}\n\
             Either {advice}, or name other replicas",
            members.len(),
            self.absences(unready, false)
        );
        Err(Refusal::new(code, message))
    }

    /// With one operator needed, no change of the directory makes a plan lapse. One from before a stolen
    /// replica's removal would hand it the new key.
    pub(super) fn check_none_removed(
        &self,
        choice: &Choice,
        members: &[Member],
    ) -> Result<(), Refusal> {
        let (plan, settings) = (&self.plan, self.settings());
        if plan.approval.is_none() && !plan.proposes || settings.threshold.needed > 1 {
            return Ok(());
        }
        let is_removed = |one: &&Member| {
            let is_listed = choice.replicas.iter().any(|it| it.key == one.key)
                || settings.sites.iter().any(|(id, _)| *id == id_of(one));
            let mut reports = self.rounds.looks.answers.values();
            let is_filed = plan.removed.iter().any(|it| it.key == one.key);
            (is_filed && plan.machine(&id_of(one)).is_none())
                || (!is_listed && reports.any(|it| it.departed.contains(&one.key)))
        };
        let removed = Vec::from_iter(members.iter().filter(is_removed));
        if removed.is_empty() || plan.is_import() {
            return Ok(());
        }
        let message = format!(
            "the plan would give the new key to {}, which the service has removed. Make a new plan \
             without it",
            names(removed)
        );
        Err(Refusal::new(Code::NotApproved, message))
    }

    /// Refuses to leave fewer replicas than `choice` lists, unless the operator has asked for that.
    pub(super) fn check_may_shrink(
        &self,
        choice: &Choice,
        members: &[Member],
    ) -> Result<(), Refusal> {
        let plan = &self.plan;
        // Three of seven are being patched, and the others take payments. That is no disaster.
        let serves = |id: &ReplicaId| self.rounds.looks.answers.get(id).is_some_and(is_serving);
        let is_open = !choice.is_lossy() && choice.voters().may_commit(serves);
        let are_gone = (self.are_replicas_gone(choice) && !is_open)
            || plan.attestation.disks_intact
            || plan.proposes;
        if (are_gone || choice.adopts.is_some())
            && members.len() >= FEWEST.min(choice.replicas.len())
        {
            return Ok(());
        }
        let is_dropped = |old: &&Member| members.iter().all(|one| one.key != old.key);
        let message = format!(
            "the service would go on without {}, and no machine can take their seats. Start them or \
             more spares; or, if they are gone, name the replicas with --onto {}",
            names(choice.replicas.iter().filter(is_dropped)),
            names(members).replace(' ', "")
        );
        Err(Refusal::new(Code::TooFewReplicas, message))
    }

    /// A receipt's `denial` says nothing of the ledger while disks that this command has seen are away.
    pub(super) fn unless_disks_fell_silent(&self, denial: &Refusal) -> Refusal {
        let silent = &self.had_logs - &self.rounds.looks.answered();
        if silent.is_empty() || !denial.is(Code::ReceiptNotInLedger) {
            return denial.clone();
        }
        let message = format!(
            "{} had the ledger, and stopped answering in the course of this command. The history on \
             the others lacks one of the receipts. Start them, and run the same command again",
            names(silent.iter().filter_map(|id| self.plan.machine(id)))
        );
        Refusal::new(Code::TooFewReplicas, message)
    }

    pub(super) fn beyond_gap(Gap { first, last }: Gap) -> Refusal {
        let message = format!(
            "seqnos {first} to {last} are in no sound segment on any source, so the files that follow them \
             cannot be restored. If a backup or another archive has those segments, put them back"
        );
        Refusal::new(Code::LedgerDamaged, message)
    }

    pub(super) fn not_an_import(&self, holder: &ReplicaId) -> Refusal {
        let message = format!(
            "{} holds a ledger of its own, and was not started with --from. Leave out \
             --import",
            self.plan.name(holder)
        );
        Refusal::new(Code::TooFewLedgers, message)
    }

    /// No machine found anything that the anchor signed.
    pub(super) fn no_ledger(&self, is_fenced: bool) -> Refusal {
        if let (Some(floor), false) = (self.plan.floor, self.offers(is_fenced).is_empty()) {
            let message = format!(
                "no source that answers has the history of the plan, which reaches seqno {} with \
                 the root {}. Start the machines that the dry run found, or make a new \
                 plan",
                floor.seqno, floor.root
            );
            return Refusal::new(Code::TooFewLedgers, message);
        }
        if let Some(gap) = self.gap {
            return Self::beyond_gap(gap);
        }
        // A search also covers the archive, so it says more than the same machine's report.
        let all = Vec::from_iter(self.troubles(is_fenced).chain(self.search_failures()));
        let reasons = BTreeMap::from_iter(all.iter().map(|why| {
            let (name, rest) = why.message.split_once([':', ' ']).unwrap_or_default();
            (name, Refusal::new(why.code, rest.trim_start()))
        }));
        let causes = [
            Obstacle::Replaced,
            Obstacle::Storage,
            Obstacle::Damaged,
            Obstacle::Empty,
        ];
        let cause = (causes.iter()).find_map(|cause| reasons.values().find(|why| cause.is(why)));
        let message = format!(
            "{} machines answered, and none found a usable ledger of identity {}.\n{}\nStart the \
             replicas that have their disks; if none is left, give the machines the archive, or copy \
             a backup into an empty data directory. Then run this command again",
            self.reports(is_fenced).answers.len(),
            self.plan.anchor.fingerprint(),
            grouped(
                reasons
                    .iter()
                    .map(|(name, why)| (*name, why.message.clone()))
            )
        );
        Refusal::new(cause.map_or(Code::TooFewLedgers, |why| why.code), message)
    }

    /// The operator has not accepted a loss after `last`.
    pub(super) fn unaccepted(
        &self,
        found: &Choice,
        lost: Option<&Successor>,
        last: Seqno,
        is_fenced: bool,
    ) -> Refused {
        let (plan, reports) = (&self.plan, &self.reports(is_fenced).answers);
        let logs = log_summaries(reports);
        let (disks, of) = choice::tally(&logs, &found.log().quorum);
        let absent = found
            .members
            .iter()
            .filter(|one| found.log().quorum.contains(&id_of(one)));
        let (mut lines, way_on);
        let accept = format!("--accept-loss-after {last}");
        if let Some(successor) = lost {
            let identity = Anchor::from_pem(successor.certificate.as_bytes());
            let identity = identity.map_or("unknown".into(), |it| it.fingerprint().to_string());
            lines = vec![format!(
                "identity {} was succeeded by {identity} on {}, and too few of them answer with its \
                 ledger. It may have taken payments.",
                plan.anchor.fingerprint(),
                names(&successor.replicas)
            )];
            way_on = format!(
                "Start those replicas, and recover with its certificate. If they will never start \
                 again, accept the loss of all that it did with {accept}"
            );
        } else if let Some(through) = choice::lost_through(&logs, found.log()) {
            let knows =
                |(_, log): &(_, &LogSummary)| log.loss.is_some() || log.committed >= through;
            let witnesses = Vec::from_iter(logs.iter().filter(knows).map(|(id, _)| plan.name(id)));
            lines = vec![format!(
                "transactions were committed up to seqno {through}, as {} can tell, and the service \
                 went on from seqno {last} without them.",
                witnesses.join(", ")
            )];
            way_on = format!(
                "Copy every data directory first. Then reopen from the newest log, and tell the \
                 banks, with {accept}"
            );
        } else {
            let silent = absent.filter(|one| !logs.contains_key(&id_of(one)));
            lines = vec!["without the keepers, nothing shows where the ledger ended.".into()];
            lines.push(self.absences(silent.collect(), is_fenced));
            lines.retain(|line| !line.is_empty());
            way_on = format!(
                "Later payments may have been acknowledged.\nBring back any machine that may have \
                 them; or, if the others will never start again with their data, accept the loss \
                 with {accept}"
            );
        }
        lines.extend(
            found
                .warnings
                .iter()
                .map(|note| format!("{}.", note.message)),
        );
        lines.extend(self.unwilling_mirrors().map(|why| format!("{why}.")));
        lines.extend(found.forks().iter().map(|Fork { place, end, .. }| {
            let (seqno, root) = (end.seqno, end.root);
            format!("To recover the history in {place} instead, add --floor {seqno}:{root}.")
        }));
        let how = Completeness::LossAccepted {
            disks,
            of,
            after: last,
        };
        let findings = self.findings(found, how, is_fenced);
        let given = plan.attestation.accept_loss_after;
        let given = given.map_or_else(String::new, |given| format!(", not {given}"));
        lines.extend([
            findings.to_string(),
            match found.seqno() {
                end if end == last => format!("The last seqno found is {last}{given}."),
                end => format!(
                    "The history found reaches seqno {end}, and all of it would be kept. The last \
                     seqno known to be as the banks saw it is {last}{given}."
                ),
            },
            way_on,
        ]);
        let is_damaged = self
            .troubles(is_fenced)
            .any(|why| Obstacle::Damaged.is(&why));
        let code = match disks {
            0 if is_damaged && lost.is_none() => Code::LedgerDamaged,
            _ if self.unwilling_mirrors().is_some() => Code::NotAdmitted,
            _ => Code::TooFewLedgers,
        };
        Refused {
            refusal: Refusal::new(code, lines.join("\n")),
            loss: Some(LossToAccept { last, findings }.into()),
        }
    }

    /// The successor that an interrupted run recorded has a bare majority of its disks left.
    pub(super) fn bare(&self, successor: &Anchor) -> Refusal {
        let message = format!(
            "an interrupted recovery left identity {}, which only a bare majority of its disks still \
             holds. That is enough only if none of them was restored from a backup or damaged.\n\
             Bring another replica back, or attest to that with --disks-intact",
            successor.fingerprint()
        );
        Refusal::new(Code::TooFewLedgers, message)
    }

    pub(super) fn succeeded_by(&self, successor: &Anchor, may_serve: bool) -> Refusal {
        let message = format!(
            "identity {} was succeeded by {}, which has opened; recover with the newest certificate",
            self.plan.anchor.fingerprint(),
            successor.fingerprint()
        );
        let refusal = Refusal::new(Code::StaleIdentity, message);
        if may_serve {
            refusal
        } else {
            Self::superseding_hint(refusal)
        }
    }

    pub(super) fn superseding_hint(stale: Refusal) -> Refusal {
        let hint = "To abandon that identity and all that it did, name it with --supersede";
        Refusal::new(stale.code, format!("{stale}.\n{hint}"))
    }

    pub(super) fn running_unlisted(running: &[Member]) -> Refusal {
        let describe = |Member { name, url, key }: &Member| format!("{name} ({url}, key {key})");
        let message = format!(
            "the ledger's replicas {} are running, and the operator's file does not list them, so \
             nothing was changed. To practise beside them, add --drill. To end their service and \
             recover it, add their [[replicas]] tables to the file",
            Vec::from_iter(running.iter().map(describe)).join(", ")
        );
        Refusal::new(Code::UnknownNode, message)
    }

    /// Says how the new replicas' states differ, if they do.
    pub(super) fn disagreement(&self) -> Option<Refusal> {
        let restored = &self.rounds.restores.answers;
        let describe = |(id, one): (&ReplicaId, &Prepared)| {
            let (state, manifest) = one.digests();
            let log = manifest.map(|hash| format!(", log {hash:.16}"));
            (
                self.plan.name(id),
                format!("state {state:.16}{}", log.unwrap_or_default()),
            )
        };
        let message = format!(
            "the replicas restored different things.\n{}\nRun the command again; if it recurs, move \
             the odd one's data directory aside, and test its memory",
            grouped(restored.iter().map(describe))
        );
        let different = BTreeSet::from_iter(restored.values().map(Prepared::digests));
        (different.len() > 1).then(|| Refusal::new(Code::OpeningInvalid, message))
    }

    /// What the searches passed over, each thing once, and those that failed.
    pub(super) fn search_warnings(&self, best: &Found, is_fenced: bool) -> Vec<Warning> {
        let rounds = self
            .rounds
            .merges
            .answers
            .iter()
            .chain(&self.rounds.searches.answers);
        let found = rounds.filter_map(|(id, searched)| Some((id, searched.found.as_ref().ok()?)));
        let all = found.flat_map(|(id, found)| found.warnings.iter().map(move |one| (id, one)));
        let mut seen = BTreeSet::new();
        let named = (all.filter(|(_, one)| seen.insert(&one.message))).map(|(id, one)| {
            Warning::new(one.code, format!("{}: {}", self.plan.name(id), one.message))
        });
        let failed = self
            .search_failures()
            .filter(|why| !Obstacle::Empty.is(why));
        let unheld = (self.marked(is_fenced))
            .filter(|(_, point)| self.holds(best.signed.end, *point) == Some(false));
        let unread = unheld.max_by_key(|(_, point)| *point).map(|(id, point)| {
            let message = format!(
                "{} shows that seqno {} was committed, in a history that no source can supply",
                self.plan.name(id),
                point.seqno
            );
            Warning::new(Code::SourceUnread, message)
        });
        (named.chain(failed.map(|why| Warning::new(why.code, why.message))))
            .chain(unread)
            .chain(
                self.gap
                    .map(Self::beyond_gap)
                    .map(|why| Warning::new(why.code, why.message)),
            )
            .collect()
    }

    /// Why these machines' disks take no part: a line for each reason.
    fn absences(&self, members: Vec<&Member>, is_fenced: bool) -> String {
        let reports = self.reports(is_fenced);
        let why = |member: &Member| {
            let id = id_of(member);
            match (self.trouble_of(&id, is_fenced), reports.answers.get(&id)) {
                (Some(why), _) => {
                    let rest = why
                        .message
                        .strip_prefix(&member.name)
                        .unwrap_or(&why.message);
                    rest.trim_start_matches([':', ' ']).into()
                }
                (None, Some(report)) if report.log_summary.iter().any(|log| log.counts) => {
                    "its open segment ends in a term that nobody voted in".into()
                }
                (None, Some(_)) => "not caught up".into(),
                (None, None) if self.plan.machine(&id).is_some() => "no answer".into(),
                (None, None) => "not in the operator's file".to_owned(),
            }
        };
        grouped(
            members
                .iter()
                .map(|member| (member.name.as_str(), why(member))),
        )
    }
}

/// Gives each reason once, on a line of its own, with all the machines that it applies to.
pub(super) fn grouped<'a>(reasons: impl Iterator<Item = (&'a str, String)>) -> String {
    let mut names = BTreeMap::<String, BTreeSet<&str>>::new();
    for (name, reason) in reasons {
        names.entry(reason).or_default().insert(name);
    }
    let group = |(reason, names)| format!("  {}: {reason}", Vec::from_iter(names).join(", "));
    Vec::from_iter(names.into_iter().map(group)).join("\n")
}
