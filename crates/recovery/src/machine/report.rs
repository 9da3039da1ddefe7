//! From what the machine has learnt to what it tells the operator.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::steps::Prepared;
use kedge_restore::Warning;
use kedge_rules::admission::dismissed_spares;
use kedge_trust::{
    Anchor, Checkpoint, Code, Completeness, Fingerprint, Lineage, Pins, Route, Seqno,
};

use super::Machine;
use super::choose::Choice;
use super::conclude::Concluding;
use super::successors::link_of;
use crate::outcome::{Claim, Source, SourceKind, names};
use crate::round::Obstacle;
use crate::{Findings, Following, Grounds, Ids, Outcome, Preview, ReplicaWork, Unreported, id_of};

impl Machine {
    /// The site of each of `members` that names one, and of each spare that stays and has been placed.
    pub(super) fn sites_of(&self, members: &[Member]) -> BTreeMap<String, String> {
        let (plan, mut sites) = (&self.plan, self.plan.sites.clone());
        sites.retain(|name, _| {
            let is_among = |nodes: &[Member]| nodes.iter().any(|one| one.name == *name);
            is_among(members) || is_among(&self.new_keepers) || plan.places(name)
        });
        sites
    }

    /// The spares that the history lists. Where that is not known, the operator's file stands in.
    /// An import keeps none.
    pub(super) fn listed_spares(&self) -> Vec<Member> {
        if self.plan.is_import() {
            return Vec::new();
        }
        let listed = BTreeMap::from_iter(self.settings().sites);
        let is_listed = |one: &&Member| listed.is_empty() || listed.contains_key(&id_of(one));
        let in_file = || self.plan.spares.iter().filter(is_listed).cloned().collect();
        self.outlook().map_or_else(in_file, |it| it.spares.clone())
    }

    /// Whether the banks cannot be led to the identity that the command began with. Only its own plan's
    /// approvals lead them through a step that no keepers signed, and only once it opens.
    pub(super) fn strands_banks(&self) -> bool {
        let is_new_plan =
            (self.plan.approval.as_ref()).is_none_or(|it| it.identity == self.held.fingerprint());
        let is_replaced = is_new_plan
            && self.plan.anchor == self.held
            && !self.has_opened()
            && self.unfinished_subject().is_none();
        self.unreported.iter().any(|it| it.is_stranded)
            || (is_replaced && self.plan.unreported.iter().any(Unreported::needs_plan))
    }

    /// The identity and version for which a new plan is made, if the banks still need one to leave theirs.
    ///
    /// A run accepts a loss, publishes its certificate and is killed. A plan for that identity says nothing
    /// of the step to it, so every bank would halt.
    fn unfinished_subject(&self) -> Option<(Fingerprint, u64)> {
        let earlier = self
            .plan
            .unreported
            .as_ref()
            .filter(|it| it.needs_plan() && !it.is_stranded)?;
        let is_new_plan =
            self.is_dry_run && self.plan.approval.is_none() && self.settings().follows_approved;
        (is_new_plan && !self.has_opened())
            .then_some((self.banks_anchor().fingerprint(), earlier.version?))
    }

    /// Whether a bank has called under this identity, whatever the run that made it failed to say.
    pub(super) fn have_banks_come(&self) -> bool {
        self.has_opened() && !self.claims(false).is_empty()
    }

    /// How banks would come by the certificate of a recovery on these grounds.
    fn following(&self, completeness: Completeness) -> Following {
        let settings = self.settings();
        let is_rerun = !self.have_banks_come();
        let needs_plan = is_rerun && self.plan.unreported.iter().any(Unreported::needs_plan);
        let is_stranded = is_rerun && self.strands_banks();
        match (self.unreported_loss().filter(|_| is_rerun)).unwrap_or(completeness) {
            _ if self.held.roster().is_none() || self.plan.is_import() => Following::ByHand,
            _ if self.replacing_operator().is_some() || is_stranded => Following::ByHand,
            Completeness::Quorum { .. } | Completeness::MajorityRunning { .. } if !needs_plan => {
                Following::Keepers
            }
            Completeness::Drill { .. } => Following::ByHand,
            _ if settings.follows_approved => Following::Approved,
            _ => Following::ByHand,
        }
    }

    pub(super) fn findings(&self, choice: &Choice, how: Completeness, is_fenced: bool) -> Findings {
        let (plan, reports) = (&self.plan, &self.reports(is_fenced).answers);
        let mut last = BTreeMap::<(SourceKind, &str), Seqno>::new();
        let mut note = |kind, name, seqno: Seqno| {
            let known = last.entry((kind, name)).or_default();
            *known = seqno.max(*known);
        };
        for (id, report) in reports {
            let searched = self.rounds.searches.answers.get(id);
            let in_files = searched.and_then(|searched| searched.on_disk);
            let kind = if plan.is_spare(id) {
                SourceKind::Spare
            } else {
                SourceKind::Replica
            };
            if let Some(seqno) = report
                .log_summary
                .as_ref()
                .map(|log| log.seqno)
                .max(in_files)
            {
                note(kind, plan.name(id), seqno);
            }
            if let Some((archive, Ok(seqno))) = report
                .archive
                .as_ref()
                .zip(searched.and_then(|it| it.archived.as_ref()))
            {
                note(SourceKind::Archive, archive, *seqno);
            }
        }
        for (id, report) in &self.keeper_reports(is_fenced).answers {
            if let Some(end) = report.end() {
                note(SourceKind::Keeper, plan.name(id), end.seqno);
            }
        }
        let source = |((kind, name), last): ((_, &str), _)| Source {
            name: name.into(),
            kind,
            last,
        };
        let claim = |(name, seen): (&str, Checkpoint)| {
            let held = match choice.signed() {
                Some(_) if seen.seqno > choice.ending().0 => Some(false),
                Some(signed) => self.compared(signed.end, seen).flatten(),
                None => (is_fenced && seen.seqno > choice.seqno()).then_some(false),
            };
            Claim {
                name: name.into(),
                seen: seen.seqno,
                held,
                found: held.filter(|is_held| !is_held),
            }
        };
        Findings {
            following: self.following(how),
            sources: last.into_iter().map(source).collect(),
            banks: self.claims(is_fenced).into_iter().map(claim).collect(),
            may_lose: choice.signed().is_some(),
            searches: self.sources.costs.clone(),
        }
    }

    /// What the operator should know although the recovery can go ahead.
    fn warnings(&self, choice: &Choice, members: &[Member], is_fenced: bool) -> Vec<Warning> {
        let (plan, looks) = (&self.plan, &self.rounds.looks);
        let troubles = self
            .troubles(is_fenced)
            .filter(|why| !Obstacle::Empty.is(why));
        let mut all = Vec::from_iter(troubles.map(|why| Warning::new(why.code, why.message)));
        let mut warn = |code, those: Vec<&Member>, what: &str| {
            let message = format!("{}: {what}", names(those.iter().copied()));
            all.extend((!those.is_empty()).then(|| Warning::new(code, message)));
        };
        let seated =
            |wanted: &dyn Fn(&Member) -> bool| members.iter().filter(|it| wanted(it)).collect();
        warn(
            Code::UnknownNode,
            seated(&|member| plan.machine(&id_of(member)).is_none()),
            "not in the operator's file, and left alone; it rejoins once it has the new certificate",
        );
        warn(
            Code::NoReply,
            seated(&|member| self.seating.dead.contains(&id_of(member))),
            "silent, and no spare can take the seat; it rejoins if it comes back",
        );
        let is_silent = |spare: &&Member| {
            looks.pending.contains(&id_of(spare)) && self.seating.dead.contains(&id_of(spare))
        };
        let silent = plan.spares.iter().filter(is_silent).collect();
        warn(
            Code::NoReply,
            silent,
            "this spare does not answer, and cannot be used",
        );
        let spares = self.listed_spares();
        let dismissed = dismissed_spares(
            (&choice.replicas, &spares),
            members,
            (choice.completeness, &self.seating.lost_spares),
        );
        if self.is_dry_run && !plan.is_drill() {
            warn(
                Code::BelowStrength,
                dismissed.clone(),
                "this spare gets no seat, so it is taken for lost and removed",
            );
        }
        let archive_of = |id| {
            looks
                .answers
                .get(&id)
                .map(|report| report.archive.is_some())
        };
        if !plan.is_drill()
            && looks
                .answers
                .values()
                .any(|report| report.archive.is_some())
        {
            warn(
                Code::ArchiveNotSet,
                seated(&|member| archive_of(id_of(member)) == Some(false)),
                "no archive is set in its node.toml, as one is on other machines, so it will upload \
                 nothing",
            );
        }
        let strength = choice.replicas.len().max(self.seating.strength);
        if plan.replicas.is_none() && members.len() < strength {
            let message = format!(
                "there are machines for only {} of the {strength} replicas; add more once the service \
                 is open",
                members.len()
            );
            all.push(Warning::new(Code::BelowStrength, message));
        }
        if let Some(key) = self
            .replacing_operator()
            .filter(|_| self.recovered.is_some())
        {
            let message = format!(
                "root on these machines has named key {key}, which the ledger does not list. It \
                 becomes the ONLY operator, and needs nobody's approval"
            );
            all.push(Warning::new(Code::NotApproved, message));
        }
        if self.is_dry_run && self.strands_banks() && self.settings().follows_approved {
            let message = "banks follow an interrupted recovery only by its own plan, so run that \
                 again if its machines live. Otherwise plan from the certificate that the banks hold, \
                 with --identity and the oldest service.before-….pem of this disaster, and --supersede \
                 the identity that followed it";
            all.push(Warning::new(Code::HandOutCertificate, message));
        }
        if let Some(Completeness::LossAccepted { after, .. }) = self.unreported_loss()
            && self.is_dry_run
        {
            let message =
                format!("an interrupted recovery has accepted a loss after seqno {after}");
            all.push(Warning::new(Code::LossAccepted, message));
        }
        let staying = || members.iter().chain(&self.seating.kept_spares);
        let misplaced = (self.misplaced.iter()).filter(|it| staying().any(|one| one.name == *it.0));
        all.extend(misplaced.map(|(name, (filed, site))| {
            let message = format!(
                "{name} is in site {site} by the recovered ledger, and in {filed} by operator.toml. It \
                 is taken to be in {site}. If that is wrong, run `kedge policy --site {name}={filed}` \
                 as soon as the service is open"
            );
            Warning::new(Code::BadSettings, message)
        }));
        let unwilling = self.unwilling_mirrors().filter(|_| choice.is_lossy());
        all.extend(unwilling.map(|why| Warning::new(Code::NotAdmitted, why)));
        let earlier = self.unreported.iter().flat_map(|it| &it.warnings);
        all.extend(earlier.filter(|it| !choice.warnings.contains(it)).cloned());
        all.extend(choice.warnings.iter().cloned());
        if self.is_dry_run {
            all.extend(self.last_resort_warnings(choice, false));
            all.extend(self.trial_warnings());
        }
        all
    }

    pub(super) fn preview(&self, choice: &Choice, onto: Vec<Member>) -> Preview {
        let threshold = self.settings().threshold;
        let (seqno, completeness) = choice.ending();
        // It is never below the seqno that the plan takes to be committed.
        let floor = choice.signed().map(|signed| match completeness {
            Completeness::LossAccepted { after, .. } if after > signed.committed.seqno => {
                let is_held = |it: &_| self.compared(signed.end, *it) == Some(Some(true));
                let mut held = self.witnessed(false).into_iter().filter(is_held);
                held.find(|it| it.seqno >= after).unwrap_or(signed.end)
            }
            _ => signed.committed,
        });
        // A disk may have returned with a longer tail than the attempt that is to be finished has kept.
        let adopted = choice
            .adopts
            .as_ref()
            .and_then(link_of)
            .map(|it| it.claims());
        let within_adopted =
            |floor: Checkpoint| match adopted.as_ref().filter(|it| it.last < floor.seqno) {
                Some(end) => Checkpoint {
                    seqno: end.last,
                    root: end.root,
                },
                None => floor,
            };
        let branch =
            (choice.kept().filter(|_| choice.is_lossy())).map(|kept| kept.choice.end.checkpoint());
        let identity = self.plan.anchor.fingerprint();
        let (subject, version) = self
            .unfinished_subject()
            .unwrap_or((identity, threshold.version));
        // Banks hold the floor against the end of the identity that the plan is for.
        let end = (self.unreported.as_ref()).and_then(|it| it.end.filter(|_| subject != identity));
        let within_subject = |floor: Checkpoint| end.map_or(floor, |end| floor.min(end));
        Preview {
            identity,
            subject,
            seqno,
            holder: self.plan.name(&choice.holder).into(),
            // An earlier loss has its warning.
            grounds: Grounds::new(
                choice.kept().is_some(),
                (self.weakest([completeness].into_iter()))
                    .filter(|how| lost_after(*how).is_none() && !self.has_opened())
                    .unwrap_or(completeness),
            ),
            accepts_loss_after: [completeness, choice.completeness]
                .into_iter()
                .chain(self.unreported_loss().filter(|_| subject != identity))
                .filter_map(lost_after)
                .min(),
            // Where histories conflict, only its end is sure to tell this one from the others.
            floor: match choice.forks().is_empty() {
                true => floor.max(self.plan.floor).max(branch),
                false => choice.signed().map(|signed| signed.end),
            }
            .map(within_adopted)
            .map(within_subject),
            abandons: choice.abandons.clone(),
            findings: self.findings(choice, completeness, false),
            stops: self.names_of(&self.rounds.looks.answered()),
            sites: self.sites_of(&onto),
            new_keepers: self.new_keepers.clone(),
            kept_spares: self.seating.kept_spares.clone(),
            removed: self.removed(choice, &onto),
            to_survey: self.to_survey(choice, None),
            operators_needed: if self.plan.is_drill() {
                1
            } else {
                threshold.needed.max(self.plan.importers_needed())
            },
            version,
            settings: self.settings(),
            to_stage: self.to_stage(choice, &onto),
            staged: crate::Staged::default(),
            warnings: self.warnings(choice, &onto, false),
            onto,
        }
    }

    /// The identity that the operators set out to end, before any that a rerun went through.
    pub(super) fn origin(&self) -> Fingerprint {
        let approved = self
            .plan
            .approval
            .as_ref()
            .map(|approved| approved.identity);
        approved.unwrap_or(self.banks_anchor().fingerprint())
    }

    /// The certificate that the banks are taken to hold.
    pub(super) fn banks_anchor(&self) -> Anchor {
        let origin = self.unreported.as_ref().map(|it| it.origin.as_bytes());
        (origin.and_then(|pem| Anchor::from_pem(pem).ok())).unwrap_or_else(|| self.held.clone())
    }

    fn unreported_loss(&self) -> Option<Completeness> {
        self.unreported.as_ref()?.loss
    }

    /// The weakest grounds among `steps` and those of the runs that were killed.
    ///
    /// A run rests on the operator's word for three keepers of five, and is killed. All five hold what it
    /// minted. By that count the rerun would call it proven that nothing is lost.
    fn weakest(&self, steps: impl Iterator<Item = Completeness>) -> Option<Completeness> {
        let earlier = (self.unreported.iter()).flat_map(|it| [it.loss, it.bare_majority]);
        let all = Vec::from_iter(earlier.flatten().chain(steps));
        earliest_loss(all.iter().copied()).or(barest(all.into_iter()))
    }

    /// All that has been done once the successor in `concluding` is published.
    pub(super) fn done_so_far(&self, concluding: &Concluding) -> Unreported {
        let (choice, members) = (&concluding.fenced.choice, &concluding.successor.replicas);
        let link = link_of(&concluding.successor);
        let how = link.map_or(choice.completeness, |link| link.claims().completeness);
        let restored = (concluding.minted.as_ref()).map(|it| &it.restored);
        let (replicas, spares) = match restored {
            Some(restored) => (&restored.replicas, restored.spares.clone()),
            None => (&choice.replicas, self.listed_spares()),
        };
        let is_silent = |old: &&Member| !self.rounds.fences.answers.contains_key(&id_of(old));
        let dismissed = dismissed_spares(
            (replicas, &spares),
            members,
            (how, &self.seating.lost_spares),
        );
        // The real service keeps the spares that a drill's copy drops.
        let dismissed = dismissed.into_iter().filter(|_| !self.plan.is_drill());
        let keepers = self.keepers_left_behind();
        // Another service's node may have the name of one of the importer's own.
        let lost = (replicas
            .iter()
            .filter(is_silent)
            .chain(dismissed)
            .chain(&keepers))
        .filter(|_| !self.plan.is_import());
        let mut done = self.unreported.clone().unwrap_or_else(|| Unreported {
            origin: self.held.pem().into(),
            version: self.plan.approval.as_ref().map(|it| it.version),
            end: link.map(|it| Checkpoint {
                seqno: it.claims().last,
                root: it.claims().root,
            }),
            loss: None,
            bare_majority: None,
            is_unsigned: false,
            plans: BTreeSet::new(),
            is_stranded: false,
            is_last_resort: false,
            warnings: Vec::new(),
            lost: Vec::new(),
            joined: BTreeSet::new(),
        });
        // The note may be an old one, from a run that was killed once its identity had opened.
        (done.lost).retain(|name| replicas.iter().chain(&spares).all(|one| one.name != *name));
        let is_new = |name: &String| !done.lost.contains(name);
        let lost = Vec::from_iter(lost.map(|one| one.name.clone()).filter(is_new));
        done.lost.extend(lost);
        let kept = choice
            .kept()
            .into_iter()
            .flat_map(|it| &it.holder().keepers);
        let staying = Vec::from_iter(members.iter().chain(&self.new_keepers).chain(kept));
        (done.lost).retain(|name| staying.iter().all(|one| one.name != *name));
        done.is_last_resort |= self.is_last_resort();
        let is_unlisted =
            |new: &&Member| replicas.iter().chain(&spares).all(|it| it.key != new.key);
        (done.joined).extend(members.iter().filter(is_unlisted).map(|it| it.name.clone()));
        done.is_stranded = self.strands_banks();
        let own = self
            .plan
            .approval
            .iter()
            .map(|it| Fingerprint(it.plan.hash().0));
        done.plans.extend(own.chain(self.plan.supersedes.clone()));
        done.warnings.retain(|it| !choice.warnings.contains(it));
        let is_of_history = |it: &&Warning| {
            matches!(
                it.code,
                Code::HistoryIncomplete | Code::HistoryDiverged | Code::SourceUnread
            )
        };
        done.warnings
            .extend(choice.warnings.iter().filter(is_of_history).cloned());
        (done.warnings).extend(self.last_resort_warnings(choice, true));
        done.is_unsigned |= concluding.signed.is_none();
        done.bare_majority = barest(done.bare_majority.into_iter().chain([how]));
        done.loss = earliest_loss(done.loss.into_iter().chain([how]));
        done
    }

    /// `lineage` is all that the new replicas can show a bank.
    pub(super) fn outcome(
        &self,
        concluding: &Concluding,
        minter: &Prepared,
        lineage: Lineage,
    ) -> Outcome {
        let (choice, members) = (&concluding.fenced.choice, &concluding.successor.replicas);
        let (restored, stopped) = (&self.rounds.restores.answers, self.rounds.fences.answered());
        let link = link_of(&concluding.successor);
        let completeness = link.map_or(choice.completeness, |link| link.claims().completeness);
        // A rerun's own link says nothing of the loss that its first attempt accepted.
        let steps = lineage
            .since(self.origin())
            .map(|since| since.links)
            .unwrap_or_default();
        let grounds = steps.iter().map(|link| link.claims().completeness);
        let earliest = earliest_loss(grounds.clone().chain(self.unreported_loss()));
        // If that identity has served since, this is another recovery.
        let is_another = self.has_opened() && !self.rounds.mints.answers.is_empty();
        let weakest = self.weakest(grounds.chain([completeness]));
        let completeness = weakest.filter(|_| !is_another).unwrap_or(completeness);
        let mut findings = self.findings(choice, completeness, true);
        let mut report = minter.report.clone();
        report.warnings.extend(self.warnings(choice, members, true));
        let mut warn = |code, message: String| report.warnings.push(Warning { code, message });

        let since = |held: &Anchor| lineage.since(held.fingerprint()).unwrap_or(lineage.clone());
        let mut held = self.banks_anchor();
        let has_moved_on = is_another && self.have_banks_come();
        if has_moved_on && held != self.held {
            if since(&held).verify(&held, &Pins::default()).is_err() {
                let message = format!(
                    "an earlier recovery did not live to report. Any bank or mirror that still has \
                     the certificate {} must be handed the new one",
                    held.fingerprint()
                );
                warn(Code::HandOutCertificate, message);
            }
            held = self.held.clone();
        }
        let since = since(&held);
        let own_steps = if has_moved_on { &since.links } else { &steps };
        let is_approved = own_steps
            .iter()
            .any(|link| !link.claims().may_be_followed())
            && (lineage.opened.iter()).any(|it| it.statement.certificate == lineage.certificate);
        findings.following = match since.verify(&held, &Pins::default()) {
            Ok(Route::Signed(_)) if is_approved => Following::Approved,
            Ok(Route::Signed(_)) => Following::Keepers,
            Ok(Route::Approved(_)) => Following::Approved,
            Err(_) if completeness.is_drill() => Following::ByHand,
            Err(unfollowed) => {
                let message = format!(
                    "as it stands, banks and mirrors cannot follow this recovery by themselves: \
                     {}. Hand them the new certificate, and have each bank run \
                     `kedge follow --once --accept`",
                    unfollowed.halt,
                );
                warn(Code::HandOutCertificate, message);
                Following::ByHand
            }
        };
        if let Some(Completeness::LossAccepted { after, .. }) =
            earliest.filter(|it| *it != completeness)
        {
            let message = format!("an earlier recovery has accepted a loss after seqno {after}");
            warn(Code::LossAccepted, message);
        }
        if let Completeness::LossAccepted { after, .. } = completeness {
            let next = match findings.following {
                Following::Approved => {
                    "Running clients that were told of none of it go on. Tell the banks"
                }
                _ => "Tell the banks",
            };
            let message = format!(
                "a loss was accepted: whatever was acknowledged after seqno {after} may be gone, \
                 and its seqnos used again. {next}"
            );
            warn(Code::LossAccepted, message);
        }
        let archivings = &self.rounds.archivings;
        if archivings.answers.is_empty() && archivings.pending.len() + archivings.refusals.len() > 0
        {
            let message = "the archive does not hold the new identity's opening yet. Until it \
                 does, the new certificate cannot recover from the archive alone, so keep the one \
                 that it replaced";
            warn(Code::NotArchived, message.into());
        }

        let work = |member: &Member| {
            let report = &restored.get(&id_of(member))?.report;
            Some(ReplicaWork {
                name: member.name.clone(),
                path: report.path,
                bytes_read: report.bytes_read,
                reads: report.reads,
                seconds: report.seconds,
            })
        };
        Outcome {
            is_archived: !archivings.answers.is_empty() || choice.kept().is_some(),
            report,
            grounds: Grounds::new(choice.kept().is_some(), completeness),
            followed: findings.following != Following::ByHand,
            findings,
            replicas: members.iter().filter_map(work).collect(),
            stopped: self.names_of(&stopped),
            onto: members.clone(),
            new_keepers: concluding.founders().to_vec(),
            sites: (self.sites_of(members).into_iter())
                .filter(|(name, site)| name != site)
                .collect(),
            lost: (self.unreported.iter().flat_map(|it| it.lost.clone())).collect(),
            removed: self.removed(choice, members),
            to_survey: self.to_survey(choice, Some(concluding.anchor.fingerprint())),
            joined: (self.unreported.iter().flat_map(|it| it.joined.clone())).collect(),
            steps: Vec::new(),
        }
    }

    /// The nodes that an identity on `members` lists no more, with those that a killed run has dropped.
    fn removed(&self, choice: &Choice, members: &[Member]) -> Vec<String> {
        if self.plan.is_copy() || self.is_unattended() {
            return Vec::new();
        }
        let (spares, lost) = (self.listed_spares(), &self.seating.lost_spares[..]);
        let old = (&choice.replicas[..], &spares[..]);
        let dismissed = dismissed_spares(old, members, (choice.completeness, lost));
        let keepers = self.keepers_left_behind();
        let dropped = choice.replicas.iter().chain(dismissed).chain(&keepers);
        let dropped = dropped.map(|one| one.name.clone());
        let earlier = self.unreported.iter().flat_map(|it| it.lost.clone());
        let mut names = BTreeSet::from_iter(dropped.chain(earlier));
        let staying = members.iter().chain(&self.seating.kept_spares);
        staying.for_each(|one| _ = names.remove(&one.name));
        names.into_iter().collect()
    }

    fn names_of(&self, ids: &Ids) -> Vec<String> {
        let sorted = BTreeSet::from_iter(ids.iter().map(|id| self.plan.name(id).to_owned()));
        Vec::from_iter(sorted)
    }
}

fn lost_after(how: Completeness) -> Option<Seqno> {
    match how {
        Completeness::LossAccepted { after, .. } => Some(after),
        _ => None,
    }
}

fn earliest_loss(grounds: impl Iterator<Item = Completeness>) -> Option<Completeness> {
    let losses = grounds.filter(|how| lost_after(*how).is_some());
    losses.min_by_key(|how| lost_after(*how))
}

/// The first grounds that rest on the operator's word for a bare majority, or else on its running.
fn barest(grounds: impl Iterator<Item = Completeness>) -> Option<Completeness> {
    let rank = |how: &Completeness| match how {
        Completeness::MajorityAttested { .. } => Some(0),
        Completeness::MajorityRunning { .. } => Some(1),
        _ => None,
    };
    grounds.filter(|how| rank(how).is_some()).min_by_key(rank)
}
