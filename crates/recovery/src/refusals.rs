//! Why a recovery will not go ahead, in words that name the replica and the next step.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::Successor;
use kedge_protocol::steps::{Found, Prepared};
use kedge_restore::Warning;
use kedge_rules::choice;
use kedge_rules::disks::LogSummaries;
use kedge_store::ReplicaId;
use kedge_tasks::Gathered;
use kedge_trust::{Anchor, Code, Seqno};

use super::Plan;
use super::contacts::{Contacts, are_enough, id_of};
use super::reports::{Choice, Reports, log_summaries};

/// What is wrong with each replica that was heard from, under its name.
fn troubles(contacts: &Contacts<'_>, reports: &Reports) -> Vec<Refusal> {
    let on_disk = reports.answers.iter().filter_map(|(id, report)| {
        let trouble = report.trouble.as_ref()?;
        let message = format!("{}: {trouble}", contacts.name(id));
        Some(Refusal::new(trouble.code, message))
    });
    on_disk.chain(reports.refusals.values().cloned()).collect()
}

fn is_storage(refusal: &Refusal) -> bool {
    refusal.is(Code::StorageFailed) || refusal.is(Code::IoError)
}

/// Refuses an identity that some replica saw replaced. A mere file is no proof of that.
pub fn check_current(contacts: &Contacts<'_>, reports: &Reports) -> Result<(), Refusal> {
    let witnesses = reports
        .answers
        .iter()
        .filter(|(_, report)| report.saw_replaced);
    let mut stale = witnesses.filter_map(|(id, report)| Some((id, report.trouble.as_ref()?)));
    let refused = reports
        .refusals
        .values()
        .find(|why| why.is(Code::StaleIdentity));
    match (stale.next(), refused) {
        (Some((id, why)), _) => Err(Refusal::new(
            why.code,
            format!("{}: {why}", contacts.name(id)),
        )),
        (None, Some(why)) => Err(why.clone()),
        (None, None) => Ok(()),
    }
}

/// With too few disks, refuses while any replica has one that could yet take part. No loss is
/// offered or accepted then: the ledger on it may be whole.
pub fn check_nothing_is_withheld(
    contacts: &Contacts<'_>,
    reports: &Reports,
) -> Result<(), Refusal> {
    let troubles = troubles(contacts, reports);
    for code in [
        Code::RecoverySuperseded,
        Code::NotAdmitted,
        Code::NotApproved,
    ] {
        if let Some(refusal) = troubles.iter().find(|trouble| trouble.is(code)) {
            return Err(refusal.clone());
        }
    }
    let failing = Vec::from_iter(
        troubles
            .into_iter()
            .filter(is_storage)
            .map(|why| why.message),
    );
    if failing.is_empty() {
        return Ok(());
    }
    let message = format!(
        "too few disks can take part, because these are full or failing: {}. Their ledgers may be \
         whole, so copy nothing over them. Free space or mend the mount, and run this command \
         again. To go on without a disk that cannot be mended, stop its replica",
        failing.join("; ")
    );
    Err(Refusal::new(Code::StorageFailed, message))
}

/// Refuses unless enough of the new replicas are running, on disks that can be written.
pub fn check_running(
    contacts: &Contacts<'_>,
    reports: &Reports,
    recovered: &[Member],
) -> Result<(), Refusal> {
    let members = contacts.new_members(recovered);
    let obstacle = |id: &ReplicaId| match reports.answers.get(id) {
        Some(report) => report.trouble.clone().filter(is_storage),
        None => Some(Refusal::new(Code::NoReply, absence(contacts, reports, id))),
    };
    if are_enough(&members, |id| obstacle(id).is_none()) {
        return Ok(());
    }
    let obstacles = || {
        members
            .iter()
            .filter_map(|member| Some((member, obstacle(&id_of(member))?)))
    };
    let reasons = grouped(obstacles().map(|(member, why)| (member.name.as_str(), why.message)));
    let is_turned_away = |member: &Member| {
        (reports.refusals.get(&id_of(member))).is_some_and(|why| why.is(Code::NotAdmitted))
    };
    let (code, advice) = if obstacles().any(|(_, why)| is_storage(&why)) {
        (Code::StorageFailed, "free space or mend those disks")
    } else if members.iter().any(is_turned_away) {
        (Code::NotAdmitted, "use a key that they admit")
    } else {
        (
            Code::TooFewReplicas,
            "start them, on empty disks if need be",
        )
    };
    let message = format!(
        "the new identity needs one more than a majority of its {} replicas running ({reasons}); \
         {advice}, or name other replicas",
        members.len()
    );
    Err(Refusal::new(code, message))
}

/// Refuses a drill on a machine that serves the real ledger.
pub fn check_spares(contacts: &Contacts<'_>, reports: &Reports) -> Result<(), Refusal> {
    let members = Vec::from_iter(reports.answers.values().flat_map(|report| &report.members));
    let serves = |(id, member): &(&ReplicaId, &Member)| {
        let log = (reports.answers.get(id)).and_then(|report| report.log_summary.as_ref());
        members.contains(member) || log.is_some_and(|log| log.counts)
    };
    let serving = contacts.listed().iter().filter(serves);
    let names = Vec::from_iter(serving.map(|(_, member)| member.name.as_str()));
    if names.is_empty() {
        return Ok(());
    }
    let message = format!(
        "a drill would stop {}, on which the service itself runs; prepare spare machines with \
         `kedge init --add`, and name only those with --onto",
        names.join(", ")
    );
    Err(Refusal::new(Code::BadSettings, message))
}

/// No replica found anything that the anchor signed. `failures` are their searches'.
pub fn no_ledger(contacts: &Contacts<'_>, reports: &Reports, failures: &[Refusal]) -> Refusal {
    let mut reasons = BTreeMap::<&str, &Refusal>::new();
    let troubles = troubles(contacts, reports);
    // A search also covers the archive, so it says more than the same replica's report.
    for why in troubles.iter().chain(failures) {
        reasons.insert(
            why.message.split([':', ' ']).next().unwrap_or_default(),
            why,
        );
    }
    let causes = [
        Code::StaleIdentity,
        Code::StorageFailed,
        Code::LedgerDamaged,
        Code::UnknownIdentity,
    ];
    let is_cause = |code: &Code| reasons.values().any(|why| why.is(*code));
    let code = causes.into_iter().find(is_cause);
    let reasons = reasons
        .iter()
        .map(|(name, why)| (*name, without_name(name, why)));
    let message = format!(
        "{} replicas answered, and none found a usable ledger of identity {} ({}). Start the \
         replicas that have their disks; if none is left, give the replicas the archive, or copy a \
         backup into an empty data directory. Then run this command again",
        reports.answers.len(),
        contacts.plan.anchor.fingerprint(),
        grouped(reasons)
    );
    Refusal::new(code.unwrap_or(Code::TooFewLedgers), message)
}

/// Too few disks count, and the operator has not accepted a loss after what was `found`.
pub fn too_few(contacts: &Contacts<'_>, reports: &Reports, found: &Found) -> Refusal {
    let logs = log_summaries(&reports.answers);
    let last = choice::last_kept(&logs, &found.log);
    if let Some(through) = choice::lost_through(&logs, &found.log) {
        return known_loss(contacts, &logs, last, through);
    }
    let (disks, of) = choice::tally(&logs, &found.log);
    let would_suffice = |(_, log)| choice::without_loss(&logs, log, true).is_ok();
    let way_on = if choice::counted(&logs).is_some_and(would_suffice) {
        "That is a bare majority, which is enough only if none of these disks was restored from a \
         backup or damaged. Bring another replica back, or attest to that with --disks-intact"
            .to_owned()
    } else {
        format!(
            "Later payments may have been acknowledged. Bring more replicas back; or, if the others \
             will never start again with their data, accept the loss with --accept-loss-after {last}"
        )
    };
    let is_absent = |member: &&Member| !logs.get(&id_of(member)).is_some_and(|log| log.counts);
    let absent = found.members.iter().filter(is_absent);
    let absent = absent.map(|member| (&*member.name, absence(contacts, reports, &id_of(member))));
    let notes = String::from_iter(
        found
            .warnings
            .iter()
            .map(|note| format!(" {}.", note.message)),
    );
    let message = format!(
        "only {disks} of the {of} replicas' disks count ({}).{notes} The last seqno found is \
         {last}{}. {way_on}",
        grouped(absent),
        mismatch(contacts.plan)
    );
    let is_damaged =
        (reports.answers.values()).any(|report| report.has_trouble(Code::LedgerDamaged));
    let code = match disks {
        0 if is_damaged => Code::LedgerDamaged,
        _ => Code::TooFewLedgers,
    };
    Refusal::new(code, message)
}

fn known_loss(
    contacts: &Contacts<'_>,
    logs: &LogSummaries,
    last: Seqno,
    through: Seqno,
) -> Refusal {
    let witnesses = logs
        .iter()
        .filter(|(_, log)| log.loss.is_some() || log.committed >= through);
    let names = Vec::from_iter(witnesses.map(|(id, _)| contacts.name(id)));
    let message = format!(
        "transactions were committed up to seqno {through}, as {} can tell, and the service went on \
         from seqno {last} without them. Copy every data directory first. Then reopen from the \
         newest log, and tell the banks, with --accept-loss-after {last}",
        names.join(", ")
    );
    Refusal::new(Code::TooFewLedgers, message)
}

/// Refuses if the replicas that were fenced too late for the choice show that it was wrong.
pub fn check_late(contacts: &Contacts<'_>, all: &Reports, chosen: &Choice) -> Result<(), Refusal> {
    check_current(contacts, all)?;
    let logs = log_summaries(&all.answers);
    match choice::lost_through(&logs, &chosen.log).filter(|_| !chosen.is_lossy()) {
        Some(through) => Err(known_loss(
            contacts,
            &logs,
            choice::last_kept(&logs, &chosen.log),
            through,
        )),
        None => Ok(()),
    }
}

pub fn successor_lost(plan: &Plan, successor: &Successor, last: Seqno) -> Refusal {
    let identity = Anchor::from_pem(successor.certificate.as_bytes());
    let identity = identity.map_or("unknown".into(), |anchor| anchor.fingerprint().to_string());
    let names = Vec::from_iter(successor.replicas.iter().map(|member| member.name.as_str()));
    let message = format!(
        "identity {} was succeeded by {identity} on {}, and none of them answers with its ledger. \
         It may have taken payments. Start those replicas, and recover with its certificate. These \
         disks end at seqno {last}{}; if the successor's will never start again, accept the loss of \
         all that it did with --accept-loss-after {last}",
        plan.anchor.fingerprint(),
        names.join(", "),
        mismatch(plan)
    );
    Refusal::new(Code::TooFewLedgers, message)
}

/// Too few of the new replicas have restored the same state.
pub fn disagreement(contacts: &Contacts<'_>, got: &Gathered<Prepared>) -> Refusal {
    let different = BTreeSet::from_iter(got.answers.values().map(Prepared::digests));
    if different.len() < 2 {
        return got.shortfall("restore the same state");
    }
    let describe = |(id, one): (&ReplicaId, &Prepared)| {
        let (state, manifest) = one.digests();
        let log = manifest
            .map(|hash| format!(", log {hash:.16}"))
            .unwrap_or_default();
        (contacts.name(id), format!("state {state:.16}{log}"))
    };
    let message = format!(
        "the replicas restored different things ({}). Run the command again; if it recurs, move the \
         odd one's data directory aside, and test its memory",
        grouped(got.answers.iter().map(describe))
    );
    Refusal::new(Code::OpeningInvalid, message)
}

/// The operator expects to keep more than the disks hold.
pub fn ends_sooner(plan: &Plan, last: Seqno) -> Refusal {
    let message = format!(
        "the disks end at seqno {last}{}. Enough of them count, so if the ledger went further, it \
         did so under a newer certificate or on other disks: find those. To recover what is here, \
         leave out the loss",
        mismatch(plan)
    );
    Refusal::new(Code::TooFewLedgers, message)
}

/// What the operator should know although the recovery can go ahead.
pub fn warnings(contacts: &Contacts<'_>, reports: &Reports, replicas: &[Member]) -> Vec<Warning> {
    let is_news = |why: &Refusal| !why.is(Code::UnknownIdentity);
    let mut all = Vec::from_iter(troubles(contacts, reports).into_iter().filter(is_news));
    let members = contacts.new_members(replicas);
    let unlisted =
        (members.iter()).filter(|member| !contacts.listed().contains_key(&id_of(member)));
    all.extend(unlisted.map(|member| {
        let message = format!(
            "{} is not in the operator's file, and is left alone; it rejoins once it is given the \
             new certificate",
            member.name
        );
        Refusal::new(Code::UnknownNode, message)
    }));
    all.into_iter().map(warning).collect()
}

/// What the searches passed over, each thing once, and those that failed.
pub fn of_searches(
    contacts: &Contacts<'_>,
    found: &BTreeMap<ReplicaId, Found>,
    failures: Vec<Refusal>,
) -> Vec<Warning> {
    let mut seen = BTreeSet::new();
    let all =
        (found.iter()).flat_map(|(id, found)| found.warnings.iter().map(move |one| (id, one)));
    let fresh = all.filter(|(_, one)| seen.insert(&one.message));
    let named = fresh
        .map(|(id, one)| Refusal::new(one.code, format!("{}: {}", contacts.name(id), one.message)));
    let failed = failures
        .into_iter()
        .filter(|why| !why.is(Code::UnknownIdentity));
    named.chain(failed).map(warning).collect()
}

fn warning(Refusal { code, message }: Refusal) -> Warning {
    Warning { code, message }
}

fn mismatch(plan: &Plan) -> String {
    let given = plan.attestation.accept_loss_after;
    given.map_or_else(String::new, |given| format!(", not {given}"))
}

/// Why a replica's disk takes no part.
fn absence(contacts: &Contacts<'_>, reports: &Reports, id: &ReplicaId) -> String {
    match (reports.answers.get(id), reports.refusals.get(id)) {
        (Some(report), _) => match (&report.trouble, &report.log_summary) {
            (Some(trouble), _) => trouble.message.clone(),
            (None, Some(log)) if log.counts => {
                "its open segment ends in a term that nobody voted in".into()
            }
            (None, _) => "not caught up".into(),
        },
        (None, Some(refusal)) => without_name(contacts.name(id), refusal),
        (None, None) if contacts.listed().contains_key(id) => "no answer".into(),
        (None, None) => "not in the operator's file".into(),
    }
}

fn without_name(name: &str, refusal: &Refusal) -> String {
    let rest = refusal
        .message
        .strip_prefix(name)
        .unwrap_or(&refusal.message);
    rest.trim_start_matches([':', ' ']).into()
}

/// Gives each reason once, with all the replicas that it applies to.
fn grouped<'a>(reasons: impl Iterator<Item = (&'a str, String)>) -> String {
    let mut names = BTreeMap::<String, BTreeSet<&str>>::new();
    for (name, reason) in reasons {
        names.entry(reason).or_default().insert(name);
    }
    let group = |(reason, names)| format!("{}: {reason}", Vec::from_iter(names).join(", "));
    Vec::from_iter(names.into_iter().map(group)).join("; ")
}
