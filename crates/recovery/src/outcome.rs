//! What a recovery reports: what it did, or in a dry run what it would do.

use std::collections::BTreeSet;
use std::fmt;

use kedge_books::Member;
use kedge_protocol::Minted;
use kedge_restore::{Path, Report, Warning};
use kedge_store::ReplicaId;
use kedge_trust::{Code, Completeness, Fingerprint, Seqno};
use serde::Serialize;

use super::contacts::{Contacts, id_of};
use super::look::Seen;
use super::new_replicas::NewReplicas;
use super::reports::Choice;
use super::stopwatch::{StepTime, Stopwatch};

/// A recovery that has opened.
#[derive(Debug, Clone, Serialize)]
pub struct Outcome {
    /// The restore of the replica that minted the identity, with the recovery's own warnings.
    #[serde(flatten)]
    pub report: Report,
    /// The grounds for going ahead, as the new identity signed them.
    pub completeness: Completeness,
    /// Whether a caller that holds the certificate which the command began with follows by itself.
    pub followed: bool,
    /// Each replica that had restored the state by the time the command ended.
    pub replicas: Vec<ReplicaWork>,
    /// The replicas on which the old identity was ended.
    pub stopped: Vec<String>,
    /// The replicas of the new identity.
    pub onto: Vec<Member>,
    /// The parent's replicas that did not answer, and are not among those.
    pub lost: Vec<String>,
    /// Where the time went, in order, up to the first commit.
    pub steps: Vec<StepTime>,
}

#[derive(Debug, Clone, Serialize)]
pub struct ReplicaWork {
    pub name: String,
    pub path: Path,
    pub bytes_read: u64,
    pub reads: u64,
    pub seconds: f64,
}

/// What a recovery would do if it were run now.
#[derive(Debug, Clone, Serialize)]
pub struct Preview {
    /// The identity that it would end.
    pub identity: Fingerprint,
    /// Where the chosen log ends now. A service that is running will have gone further.
    pub seqno: Seqno,
    /// The replica that has that log.
    pub holder: String,
    pub completeness: Completeness,
    /// The replicas that answered, and would be stopped.
    pub stops: Vec<String>,
    /// The replicas of the new identity.
    pub onto: Vec<Member>,
    /// How many operators must approve it, and the version of the directory that they would sign for.
    pub operators_needed: u32,
    pub version: u64,
    pub warnings: Vec<Warning>,
}

impl Outcome {
    pub(super) fn new(
        contacts: &Contacts<'_>,
        choice: &Choice,
        minted: &Minted,
        new: &NewReplicas<'_>,
        minter: ReplicaId,
        stopped: &BTreeSet<ReplicaId>,
    ) -> Self {
        let work = |member: &Member| {
            let report = &new.restored().get(&id_of(member))?.report;
            Some(ReplicaWork {
                name: member.name.clone(),
                path: report.path,
                bytes_read: report.bytes_read,
                reads: report.reads,
                seconds: report.seconds,
            })
        };
        let is_lost = |old: &&Member| {
            !stopped.contains(&id_of(old)) && new.members.iter().all(|one| one.key != old.key)
        };
        let lost = new.restored()[&minter].replicas.iter().filter(is_lost);
        let link = minted.opening.head.link.as_ref();
        let mut report = new.restored()[&minter].report.clone();
        report.warnings.extend(choice.warnings.iter().cloned());
        Self {
            report,
            completeness: link.map_or(choice.completeness, |link| link.claims().completeness),
            replicas: new.members.iter().filter_map(work).collect(),
            stopped: names(contacts, stopped),
            onto: new.members.clone(),
            lost: lost.map(|member| member.name.clone()).collect(),
            steps: Vec::new(),
            followed: false,
        }
    }

    pub(super) fn opened(mut self, is_archived: bool, stopwatch: &Stopwatch) -> Self {
        if let Completeness::LossAccepted { after, .. } = self.completeness {
            let message = format!(
                "a loss was accepted: whatever was acknowledged after seqno {after} is gone, and \
                 its seqnos will be used again. Tell the banks"
            );
            self.warn(Code::LossAccepted, message);
        }
        if !is_archived {
            let message = "the archive does not hold the new identity's opening yet. Until it \
                 does, the new certificate cannot recover from the archive alone, so keep the one \
                 that it replaced";
            self.warn(Code::NotArchived, message.into());
        }
        self.steps.clone_from(&stopwatch.steps);
        self
    }

    /// Takes in why callers will not follow, if they will not. Nobody is meant to follow a drill.
    pub(super) fn note_following(&mut self, obstacle: Option<Warning>) {
        self.followed = obstacle.is_none();
        let obstacle = obstacle.filter(|_| !self.completeness.is_drill());
        self.report.warnings.extend(obstacle);
    }

    fn warn(&mut self, code: Code, message: String) {
        self.report.warnings.push(Warning { code, message });
    }
}

impl Preview {
    pub(super) fn of(contacts: &Contacts<'_>, seen: &Seen) -> Self {
        let (Seen { reports, choice }, policy) = (seen, seen.policy());
        Self {
            operators_needed: policy.needed,
            version: policy.version,
            identity: contacts.plan.anchor.fingerprint(),
            seqno: choice.log.seqno,
            holder: contacts.name(&choice.holder).into(),
            completeness: choice.completeness,
            stops: names(contacts, &reports.ids()),
            onto: contacts.new_members(&choice.replicas),
            warnings: choice.warnings.clone(),
        }
    }
}

fn names(contacts: &Contacts<'_>, ids: &BTreeSet<ReplicaId>) -> Vec<String> {
    let sorted = BTreeSet::from_iter(ids.iter().map(|id| contacts.name(id).to_owned()));
    Vec::from_iter(sorted)
}

fn grounds(completeness: Completeness) -> String {
    match completeness {
        Completeness::Quorum { disks, of } => {
            format!("{disks} of {of} disks count: nothing is lost")
        }
        Completeness::MajorityRunning { disks, of } => {
            format!("{disks} of {of} disks count, and all kept running: nothing is lost")
        }
        Completeness::MajorityAttested { disks, of } => {
            format!("{disks} of {of} disks count: nothing is lost if they are intact, as attested")
        }
        Completeness::LossAccepted { disks, of, after } => {
            format!("{disks} of {of} disks count: LOSS ACCEPTED after seqno {after}")
        }
        Completeness::Drill { after, .. } => {
            format!("This is a DRILL, on a copy up to seqno {after}")
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}.", self.report, grounds(self.completeness))?;
        if !self.lost.is_empty() {
            let onto = Vec::from_iter(self.onto.iter().map(|member| member.name.as_str()));
            writeln!(
                f,
                "It runs on {}, without {}.",
                onto.join(", "),
                self.lost.join(", ")
            )?;
        }
        let time = |step: &StepTime| format!("{} {:.2}", step.name, step.seconds);
        let steps = Vec::from_iter(self.steps.iter().map(time));
        write!(f, "Seconds in each step: {}.", steps.join(", "))
    }
}

impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Warning { code, message } in &self.warnings {
            writeln!(f, "Warning ({code}): {message}")?;
        }
        let onto = Vec::from_iter(self.onto.iter().map(|member| member.name.as_str()));
        writeln!(f, "It would stop {}.", self.stops.join(", "))?;
        writeln!(
            f,
            "It would restore the ledger of identity {} from {}, which now ends at seqno {}.",
            self.identity, self.holder, self.seqno
        )?;
        writeln!(f, "{}.", grounds(self.completeness))?;
        if self.operators_needed > 1 {
            writeln!(
                f,
                "It needs the approval of {} operators.",
                self.operators_needed
            )?;
        }
        write!(f, "It would open a new identity on {}.", onto.join(", "))
    }
}
