//! The directory of the history that will be recovered, which the plan and the seats go by.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::{Member, Principal};
use kedge_protocol::steps::{DiskDetails, Outlook, Rehearse, Settings, signed_policy};
use kedge_protocol::{DiskReport, Refusal};
use kedge_restore::Warning;
use kedge_rules::admission::{self, OperatorsAt};
use kedge_store::ReplicaId;
use kedge_trust::{BanksFollow, Code, Fingerprint, KeeperList, Lineage, Policy, Seqno, Signed};

use super::choose::{Basis, Choice};
use super::{Machine, Step, Stop, Topic, require};
use crate::id_of;
use crate::round::Obstacle;

#[derive(Clone)]
pub struct Recovered {
    end: Seqno,
    settings: Settings,
    outlook: Option<Outlook>,
    replicas: Vec<Member>,
    /// Only from a rehearsal. Otherwise the machines' and the keepers' lineages have them.
    keeper_lists: Vec<Signed<KeeperList>>,
}

/// As a minter would have them, if it heard these machines.
fn newest_operators(
    listed: &OperatorsAt,
    machines: &[&DiskDetails],
    signed: Option<&Policy>,
) -> OperatorsAt {
    let notes = machines.iter().filter_map(|it| it.operators.as_ref());
    let newest = admission::newest_operators(listed, notes, signed);
    let witnesses = (machines.iter()).filter_map(|it| Some((it.operators.as_ref()?, &it.revoked)));
    admission::without_revoked(newest, listed, witnesses)
}

impl Machine {
    /// Takes the directory from a machine that has `choice` loaded, or else has the holder restore it.
    /// That also checks the receipts, and shows whether it can be restored at all.
    pub(super) fn learn_directory(&mut self, choice: &Choice, is_fenced: bool) -> Step<()> {
        let (reports, end) = (&self.reports(is_fenced).answers, choice.seqno());
        if let Some(holder) = choice.kept().map(|it| it.holder()) {
            let (settings, outlook) = (holder.settings.clone(), Some(holder.outlook.clone()));
            self.recovered = Some(Recovered {
                end,
                settings,
                outlook,
                replicas: choice.replicas.clone(),
                keeper_lists: Vec::new(),
            });
            return Ok(());
        }
        let has_it = |report: &&DiskReport| {
            let same_end = (choice.signed()).is_none_or(|it| Some(it.end.root) == report.root);
            report.settings.is_some() && same_end
        };
        let holders = [choice.holder].into_iter().chain(choice.holders.clone());
        let loaded = holders.filter_map(|id| reports.get(&id)).find(has_it);
        let loaded = loaded.map(|report| Recovered {
            end,
            settings: report.settings.clone().unwrap_or_default(),
            outlook: report.details().and_then(|it| it.outlook.clone()),
            replicas: report.replicas.clone(),
            keeper_lists: Vec::new(),
        });
        // A drill's own restore is soon enough, unless its plan or its seats go by the directory.
        let is_needed = self.is_dry_run
            || choice.found().is_some()
            || self.plan.approval.is_some()
            || self.files_sites()
            || reports.values().any(|it| it.named_by_root.is_some());
        // A full replay that meets a gap behind the fence would close a service that was healthy.
        let must_replay = self.plan.choices.full_replay;
        // Any log may lack early history, which the last resort must name.
        let is_due = must_replay
            || self.is_last_resort()
            || !self.plan.choices.receipts.is_empty()
            || (loaded.is_none() && is_needed);
        self.recovered = loaded.or(self.recovered.take());
        if is_fenced || !is_due {
            return Ok(());
        }
        let subject = Some((choice.holder, end));
        if self.sources.rehearsing != subject {
            require(self.rounds.rehearsals.pending.is_empty())?;
            (self.sources.rehearsing, self.rounds.rehearsals) = (subject, Default::default());
            let answered = self.rounds.looks.answers.keys();
            let sources = answered.filter_map(|id| self.plan.machine(id).cloned());
            let step = Rehearse {
                mirrors: Default::default(),
                anchor: self.plan.anchor.pem().into(),
                choices: self.plan.choices.clone(),
                log: choice.end,
                found: choice.found(),
                sources: Some(sources.chain(self.keepers_left()).collect()),
            };
            self.ask(Topic::Rehearse, [choice.holder], step);
        }
        let rehearsals = &self.rounds.rehearsals;
        self.look_again_if_quiet(rehearsals, "restore the history")?;
        require(rehearsals.pending.is_empty())?;
        let Some(rehearsed) = rehearsals.answers.get(&choice.holder).cloned() else {
            if let Some(why) = rehearsals
                .refused(Obstacle::Damaged)
                .filter(|_| must_replay)
            {
                return Err(why.clone().into());
            }
            // The holder's next search passes over that copy.
            if let Some(why) = rehearsals.refused(Obstacle::NoTrueLog) {
                return Err(Stop::Again(why.clone()));
            }
            // Without its directory, only unsigned bytes would say who the replicas are.
            if choice.found().is_some() && self.recovered.is_none() {
                let why = rehearsals.shortfall("restore the history");
                return Err(match rehearsals.refused(Obstacle::Silent) {
                    Some(_) => Stop::Again(why),
                    None => why.into(),
                });
            }
            // Any other failure may be this one disk's, which the others can make up for.
            let denial = rehearsals.refused(Obstacle::Receipt);
            return denial.map_or(Ok(()), |why| Err(self.unless_disks_fell_silent(why).into()));
        };
        match rehearsed.outlook.transpose() {
            Ok(outlook) => {
                let settings = rehearsed.settings;
                self.recovered = Some(Recovered {
                    end,
                    settings,
                    outlook,
                    replicas: rehearsed.replicas,
                    keeper_lists: rehearsed.keeper_lists,
                });
                Ok(())
            }
            Err(gap) => {
                let why = Self::beyond_gap(gap);
                if self.gap.is_some_and(|it| it.first <= gap.first) {
                    return Err(why.into());
                }
                self.gap = Some(gap);
                Err(Stop::Again(why))
            }
        }
    }

    /// Gives a history that was searched for the replicas of its directory. Only a disk that counts
    /// keeps its own membership, which the directory may run ahead of.
    ///
    /// Nothing signs a membership. Whoever can write to the archive puts his own key in a dead
    /// replica's place. The plan keeps that seat, and he fetches the new service key.
    pub(super) fn name_replicas(&self, choice: &mut Choice) {
        let Some(recovered) = self.recovered.as_ref().filter(|_| !choice.log().counts) else {
            return;
        };
        choice.replicas.clone_from(&recovered.replicas);
        choice.replicas.sort();
        choice.members.clone_from(&choice.replicas);
        let voters = choice.voters();
        if let Basis::Furthest(found) = &mut choice.basis {
            Arc::make_mut(found).log.quorum = voters;
        }
    }

    /// Whether the sites are still the operator's file's, and not a plan's or a new service's.
    fn files_sites(&self) -> bool {
        !self.plan.sites.is_empty() && self.plan.approval.is_none() && !self.plan.is_import()
    }

    /// Takes each site that the directory names in place of the file's, which may be from before a move.
    pub(super) fn correct_sites(&mut self) {
        let recorded = BTreeMap::from_iter(self.settings().sites);
        let differs = |one: &Member| {
            let (filed, site) = (self.plan.sites.get(&one.name)?, recorded.get(&id_of(one))?);
            (site != filed && *site != one.name)
                .then(|| (one.name.clone(), (filed.clone(), site.clone())))
        };
        let machines = self.plan.machines().filter(|_| self.files_sites());
        for (name, (filed, site)) in Vec::from_iter(machines.filter_map(differs)) {
            (Arc::make_mut(&mut self.plan).sites).insert(name.clone(), site.clone());
            self.misplaced.insert(name, (filed, site));
        }
    }

    /// Takes the warning of a hole out of `choice`. A rehearsal of that very history has the last word.
    pub(super) fn take_hole(&self, choice: &mut Choice) -> Option<Warning> {
        let is_hole = |it: &mut Warning| it.code == Code::HistoryIncomplete;
        let searched = choice.warnings.extract_if(.., is_hole).last();
        let is_rehearsed = self.sources.rehearsing == Some((choice.holder, choice.seqno()));
        match self.rounds.rehearsals.answers.get(&choice.holder) {
            Some(rehearsed) if is_rehearsed || searched.is_none() => rehearsed.hole.clone(),
            _ => searched,
        }
    }

    pub(super) fn outlook(&self) -> Option<&Outlook> {
        self.recovered.as_ref()?.outlook.as_ref()
    }

    pub(super) fn keeper_lists(&self) -> &[Signed<KeeperList>] {
        self.recovered.as_ref().map_or(&[], |it| &it.keeper_lists)
    }

    /// The seqno up to which every history of this identity is the same.
    pub(super) fn inherited(&self) -> Seqno {
        self.outlook().map_or(Seqno(0), |it| it.inherited)
    }

    /// The settings that this recovery goes by. Operators that root has replaced approve nothing.
    pub(super) fn settings(&self) -> Settings {
        let mut settings = self.recorded_settings();
        if let Some(key) = self.replacing_operator() {
            (settings.threshold.needed, settings.follows_approved) = (1, false);
            settings.operators = [key].into();
        }
        settings
    }

    /// The key that root has put in the operators' place, if no machine still holds to theirs.
    pub(super) fn replacing_operator(&self) -> Option<Fingerprint> {
        let reports = || self.rounds.looks.answers.values();
        let key = reports().find_map(|report| report.named_by_root);
        // Keepers take no word of root's.
        let key = key.filter(|_| !self.goes_through_keepers());
        let key = key.filter(|_| !self.plan.is_copy())?;
        let is_listed = self.recorded_settings().operators.contains(&key);
        (!is_listed && reports().all(|report| report.threshold.is_none())).then_some(key)
    }

    /// The history's settings, with the operators and the version by the newest word on them.
    fn recorded_settings(&self) -> Settings {
        let reports = || self.rounds.looks.answers.values();
        let signed = self.signed_policy();
        let unknown = || Settings {
            follows_approved: self.plan.anchor.policy().is_some(),
            operators: (signed.iter().flat_map(|it| it.operators.clone())).collect(),
            ..Settings::default()
        };
        let recovered = self.recovered.as_ref();
        let mut settings = recovered.map_or_else(unknown, |it| it.settings.clone());
        let listed = OperatorsAt {
            seqno: recovered.map_or(Seqno(0), |it| it.end),
            keys: settings.operators.clone(),
            threshold: settings.threshold,
        };
        let details = Vec::from_iter(reports().filter_map(DiskReport::details));
        let newest = match self.goes_through_keepers() {
            true => listed,
            false => newest_operators(&listed, &details, signed.as_ref()),
        };
        if let Some(later) = signed.filter(|it| it.version > settings.threshold.version) {
            settings.follows_approved &= later.banks_follow == BanksFollow::Approved;
        }
        // A replica refuses the fence of a plan that is older than its own log, unless it has keepers.
        // Those refuse a plan for a change that none of them got.
        let logged = reports().filter_map(|report| report.threshold);
        let logged = logged.filter(|_| !self.goes_through_keepers());
        let thresholds = logged.chain([newest.threshold]);
        settings.threshold =
            (thresholds.max_by_key(|it| (it.version, it.needed))).unwrap_or_default();
        settings.operators = newest.keys;
        // The lost part lowered the number. No approval is then recorded, so none leads a bank on.
        let (needed, operators) = (settings.threshold.needed, settings.operators.len());
        settings.follows_approved &= BanksFollow::Approved.check(needed, operators).is_ok();
        settings
    }

    /// The newest policy that the replicas signed, of those that machines have noted and mirrors show.
    fn signed_policy(&self) -> Option<Policy> {
        let noted = (self.rounds.looks.answers.values()).filter_map(|it| it.signed_policy.clone());
        let mirrored = self.mirrored_policy().map(|(_, policy)| policy);
        noted.chain(mirrored).max_by_key(|policy| policy.version)
    }

    pub(super) fn mirrored_policy(&self) -> Option<(&Lineage, Policy)> {
        let mirrors = self.rounds.mirrors.answers.values();
        let mut lineages = Vec::from_iter(mirrors.filter_map(|report| report.lineage.as_ref()));
        lineages.dedup();
        let with_policy = |it| Some((it, signed_policy(it, &self.plan.anchor)?));
        (lineages.into_iter().filter_map(with_policy)).max_by_key(|(_, policy)| policy.version)
    }

    /// Refuses if the minter would not hear the one machine that knows today's operators. It would bring
    /// back a revoked key that the plan does not show.
    fn check_notes_are_believed(&self, members: &[Member]) -> Result<(), Refusal> {
        let Some(Recovered {
            end, settings: own, ..
        }) = (self.recovered.as_ref()).filter(|_| !self.goes_through_keepers())
        else {
            return Ok(());
        };
        let planned = self.recorded_settings();
        let signers = match &self.plan.approval {
            Some(proposal) => proposal.approval().signers(),
            None if planned.threshold.needed > 1 => planned.operators.clone(),
            None => Default::default(),
        };
        let believes_seats = admission::believes_seats(&signers, &own.operators, &own.threshold);
        let is_believed = |id: &ReplicaId| {
            own.sites.iter().any(|(it, _)| it == id)
                || (believes_seats && members.iter().any(|it| id_of(it) == *id))
        };
        let looks = self.rounds.looks.answers.iter();
        let notes = looks.filter_map(|(id, it)| Some((id, it.details()?)));
        let (believed, others): (Vec<_>, Vec<_>) = notes.partition(|(id, _)| is_believed(id));
        let listed = OperatorsAt {
            seqno: *end,
            keys: own.operators.clone(),
            threshold: own.threshold,
        };
        let believed = Vec::from_iter(believed.into_iter().map(|(_, details)| details));
        let minted = newest_operators(&listed, &believed, self.signed_policy().as_ref());
        let witness = others.iter().find(|(_, it)| {
            (it.operators.as_ref()).is_some_and(|note| note.keys == planned.operators)
                || !it.revoked.keys.is_disjoint(&minted.keys)
        });
        let Some((id, _)) = witness
            .filter(|_| minted.keys != planned.operators && self.replacing_operator().is_none())
        else {
            return Ok(());
        };
        let message = format!(
            "{} knows of changes to the operators that the recovered ledger lacks, and that ledger \
             does not list it. It is believed only if it gets a seat, by a plan that enough of that \
             ledger's operators could approve. Name it with --onto; or stop it until the service is \
             open, and then revoke those keys again",
            self.plan.name(id)
        );
        Err(Refusal::new(Code::UnknownNode, message))
    }

    /// A key has one role, so neither a seat nor root's word can give it another.
    fn check_keys_are_free(&self, members: &[Member]) -> Result<(), Refusal> {
        let operators = self.settings().operators;
        let listed = |key: &Fingerprint| self.outlook()?.roles.get(key);
        if let Some(key) = self.replacing_operator()
            && let Some(holder) = listed(&key).filter(|it| **it != Principal::Operator)
        {
            let message = format!(
                "root has named key {key}, which belongs to {holder} in the recovered ledger. Name \
                 a key of its own, from `kedge key new`"
            );
            return Err(Refusal::new(Code::NotAdmitted, message));
        }
        members.iter().try_for_each(|Member { name, key, .. }| {
            let as_operator = operators.contains(key).then_some(&Principal::Operator);
            match as_operator.or(listed(key)) {
                None | Some(Principal::Replica(_)) => Ok(()),
                Some(Principal::Spare(own)) if own == name => Ok(()),
                Some(holder) => {
                    let message = format!(
                        "{name} can get no seat, since its key belongs to {holder} in the recovered \
                         ledger. Prepare the machine under a new name, or leave it out with --onto"
                    );
                    Err(Refusal::new(Code::UnknownNode, message))
                }
            }
        })
    }

    /// Refuses now what the minter would refuse behind the fence.
    pub(super) fn check_directory(&self, members: &[Member]) -> Result<(), Refusal> {
        let (plan, settings) = (&self.plan, self.settings());
        if self.recovered.is_none() || plan.is_copy() {
            return Ok(());
        }
        if let Some(key) = plan.operator.filter(|it| !settings.operators.contains(it)) {
            let message = format!(
                "the ledger that would be recovered does not list key {key} as an operator's. Put \
                 the `certificate` and `key` of an operator that it lists in operator.toml. If none \
                 is left, root can replace them all, by starting the machines with --hold"
            );
            return Err(Refusal::new(Code::NotAdmitted, message));
        }
        let (version, listed) = (settings.threshold.version, &settings.sites);
        let is_believed = |id: &ReplicaId| {
            listed.iter().any(|(it, _)| it == id) || members.iter().any(|it| id_of(it) == *id)
        };
        let knows = |report: &DiskReport| report.threshold.is_some_and(|it| it.version == version);
        let witnesses =
            Vec::from_iter(self.rounds.looks.answers.iter().filter(|(_, it)| knows(it)));
        let mirrored = self.mirrored_policy().map(|(_, policy)| policy.version);
        let recovered = self
            .recovered
            .as_ref()
            .map(|it| it.settings.threshold.version);
        if let Some((id, _)) = witnesses.first()
            && settings.threshold.needed > 1
            && mirrored.max(recovered) < Some(version)
            && !witnesses.iter().any(|(id, _)| is_believed(id))
        {
            let message = format!(
                "{} knows of changes to the directory that the recovered ledger lacks, and that \
                 ledger does not list it, so no plan could suit both. Name it with --onto, or stop \
                 it until the service is open",
                plan.name(id)
            );
            return Err(Refusal::new(Code::UnknownNode, message));
        }
        self.check_notes_are_believed(members)?;
        self.check_keys_are_free(members)?;
        let mut others =
            (self.outlook().into_iter()).flat_map(|it| it.spares.iter().chain(&it.mirrors));
        let clashes = |node: &&Member| {
            members
                .iter()
                .any(|it| it.name == node.name && it.key != node.key)
        };
        others.find(clashes).map_or(Ok(()), |Member { name, .. }| {
            let message = format!(
                "the ledger lists another spare or mirror named {name}. Prepare the new machine \
                 under a name of its own, or leave it out with --onto"
            );
            Err(Refusal::new(Code::UnknownNode, message))
        })
    }
}
