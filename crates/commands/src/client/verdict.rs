//! What `kedge status` concludes about the whole service, from what its nodes confirmed just now.

use kedge_client::wire::{Listing, Readiness, Recovery, Role, Status};
use kedge_node::config::{RecoverAfter, Unsigned};
use kedge_trust::Completeness;
use serde::Serialize;

use super::keeper_health;
use super::machines::Machines;
use super::site_losses::{self, SiteLoss};
use super::wrong_time::WrongTime;

/// A node that was asked.
pub struct Witness<'a> {
    pub name: &'a str,
    pub role: Role,
    pub status: Option<&'a Status>,
}

#[derive(Serialize)]
pub struct StatusSummary {
    #[serde(rename = "verdict")]
    pub words: String,
    /// The parts of `words`. The first says whether the service takes payments.
    #[serde(skip)]
    pub sentences: Vec<String>,
    pub can_commit: bool,
    /// How many more machines may fail, whichever they are. `None` unless all voters were asked.
    pub failures_survived: Option<usize>,
    /// What the loss of each named site, and of each pair, would do now.
    pub site_losses: Vec<SiteLoss>,
    /// `None` unless the directory could be read.
    pub recover_after: Option<RecoverAfter>,
    /// Those who need not sign. `None` unless the directory could be read, and the ledger takes orders.
    pub unsigned: Option<Unsigned>,
}

impl StatusSummary {
    pub fn of(
        nodes: &[Witness],
        recoveries: Option<&[Recovery]>,
        listing: Option<&Listing>,
    ) -> Self {
        let with =
            |roles: &[Role]| Vec::from_iter(nodes.iter().filter(|node| roles.contains(&node.role)));
        let replicas = with(&[Role::Leader, Role::Follower]);
        let heard = keeper_health::heard(nodes);
        let works = |name: &str| {
            heard.is_some_and(|heard| heard.working.iter().any(|it| it == name))
                || nodes
                    .iter()
                    .any(|node| node.name == name && node.confirming().is_some())
        };
        let is_whole = has_all_history(nodes.iter().filter_map(|node| node.status));
        let has_history = |name: &str| {
            (nodes.iter().filter(|node| node.name == name)).any(|node| match node.role {
                Role::Keeper => keeper_health::is_complete(nodes, name),
                _ => node.status.is_some_and(is_whole),
            })
        };
        let machines = &listing.map(Machines::of).unwrap_or_default();
        let foresee = |listing| {
            site_losses::foresee((listing, machines), voters(&replicas), works, has_history)
        };
        let losses = listing.map(foresee).unwrap_or_default();
        let by_keepers = heard.map(|heard| keeper_health::margin(heard, machines));
        // A mirror confirms only that it is current, which it also is while the leader's blocks wait.
        let is_overruled =
            |it: &Status| it.role == Role::Mirror && !with(&[Role::Leader]).is_empty();
        let can_commit = (nodes.iter().filter_map(Witness::confirming)).any(|it| !is_overruled(it));
        let time = WrongTime::of(&replicas, listing).filter(|_| can_commit);
        let refusal = time.as_ref().and_then(WrongTime::refusal);
        let (words, failures_survived) = match (can_commit, refusal.clone()) {
            (true, None) => margin(&replicas, machines, by_keepers),
            (true, Some(words)) => (words, None),
            (false, _) => (stopped(&replicas), None),
        };
        // While nothing commits, no spare can confirm that it is current, and none falls behind.
        let is_warm = |node: &Witness| {
            node.status.is_some_and(is_whole) && (node.confirming().is_some() || !can_commit)
        };
        let spares = with(&[Role::Spare]).into_iter();
        let mirrors = with(&[Role::Mirror]).into_iter();
        let first = std::iter::once(words).chain(keeper_health::in_words(nodes, listing, machines));
        let unsigned = listing.and_then(|it| it.signatures.as_ref().map(Unsigned::of));
        let sentences = [
            time.as_ref().and_then(WrongTime::warning),
            site_losses::in_words(&losses),
            count_of(spares.map(|it| (it.name, is_warm(it))), "spares are warm"),
            count_of(
                mirrors.map(|it| (it.name, it.confirming().is_some())),
                "mirrors are current",
            ),
            of_strength(nodes),
            of_readiness(nodes),
            of_snapshots(&replicas, &with(&[Role::Keeper])),
            listing.and_then(of_stops),
            unsigned.as_ref().and_then(of_exemptions),
            (listing.filter(|it| it.signatures.is_none())).map(|_| of_old_format(nodes)),
            of_faults(nodes),
            of_departures(nodes),
        ];
        let sentences = sentences
            .into_iter()
            .chain(recoveries.into_iter().flatten().map(of_loss))
            .chain([(can_commit && recoveries.is_none()).then(|| {
                "The recoveries could not be read, so no accepted loss is named here.".into()
            })]);
        let sentences = Vec::from_iter(first.chain(sentences.flatten()));
        Self {
            words: sentences.join(" "),
            sentences,
            can_commit: can_commit && refusal.is_none(),
            failures_survived,
            site_losses: losses,
            unsigned,
            recover_after: listing.map(|it| RecoverAfter(it.recover_after_ms)),
        }
    }
}

/// Whether a node has all the history that `all` of them do. Where none has the whole of it, one that
/// is open has all that there is.
pub fn has_all_history<'a>(
    mut all: impl Iterator<Item = &'a Status>,
) -> impl Fn(&Status) -> bool + Copy {
    let is_complete = all.any(|it| it.history_complete && it.role != Role::Mirror);
    move |status| match is_complete {
        true => status.history_complete,
        false => status.state == Readiness::Open,
    }
}

impl Witness<'_> {
    fn confirming(&self) -> Option<&Status> {
        self.status.filter(|status| status.can_commit)
    }
}

fn voters<'a>(replicas: &[&'a Witness]) -> &'a [String] {
    let confirming = replicas.iter().filter_map(|node| node.confirming());
    let newest =
        confirming.max_by_key(|status| (status.epoch, status.term, status.role == Role::Leader));
    newest.map_or(&[][..], |status| &status.voters)
}

/// `by_keepers` is how many failures the keepers survive, if the leader has any.
fn margin(
    replicas: &[&Witness],
    machines: &Machines,
    by_keepers: Option<usize>,
) -> (String, Option<usize>) {
    let confirming = || replicas.iter().filter_map(|node| node.confirming());
    let voters = voters(replicas);
    let works = |voter: &&String| confirming().any(|status| status.name == **voter);
    let (working, failed): (Vec<_>, Vec<_>) = voters.iter().partition(works);
    let needed = kedge_trust::majority(voters.len());
    let spare = machines.margin(working.iter().copied(), needed);
    // Only the leader knows which keepers work.
    let has_leader = replicas.iter().any(|node| node.role == Role::Leader);
    let (Some(spare), true) = (spare, has_leader && replicas.len() >= voters.len()) else {
        let words = "The service takes payments. Too few of its replicas were asked, or answered, \
            to tell how many failures it survives.";
        return (words.into(), None);
    };
    // Under 0.5.0, a service without keepers may need several sites for a payment.
    let has_site = |status: &Status| status.site.as_ref().is_some_and(|it| *it != status.name);
    if by_keepers.is_none() && spare > 0 && confirming().any(has_site) {
        let (working, voters) = (working.len(), voters.len());
        return (
            format!("The service takes payments: {working} of {voters} replicas work."),
            None,
        );
    }
    let survived = by_keepers.map_or(spare, |by_keepers| by_keepers.min(spare));
    let outlook = match survived {
        0 => "but one more failure stops payments".into(),
        1 => "and survives one more failure".into(),
        _ => format!("and survives {survived} more failures"),
    };
    let mut words = format!(
        "The service takes payments, {outlook}: {} of {} replicas work",
        working.len(),
        voters.len()
    );
    if !failed.is_empty() {
        words += &format!(" (not {})", names(failed.iter().map(|name| name.as_str())));
    }
    if working.len() == needed && !failed.is_empty() {
        words += ". If another crashes, restarting it is not enough: the service stays closed \
            until the others return, or until a recovery";
    }
    (words + ".", Some(survived))
}

fn stopped(replicas: &[&Witness]) -> String {
    let answered = replicas.iter().filter_map(|node| node.status);
    let advice = answered.clone().filter(|status| status.message.is_some());
    let advice = advice.min_by_key(|status| status.role != Role::Leader);
    let advice = advice.and_then(|status| status.message.as_ref());
    // Release 0.1.0 speaks to no later one and confirms nothing, yet it may well be taking payments.
    let old = answered.clone().filter(|status| status.version.is_empty());
    if old.clone().next().is_some() {
        return format!(
            "An upgrade is under way, and whether payments commit cannot be told: {} still run \
             release 0.1.0. Finish it as docs/operator/upgrading.md says. No recovery is needed.",
            names(old.map(|status| status.name.as_str()))
        );
    }
    let words = match (answered.clone().count(), replicas.len()) {
        (0, _) => "No payment can commit from here: no replica answered.".into(),
        (answered, asked) => format!(
            "No payment can commit: {answered} of {asked} replicas answered, and none could confirm a commit."
        ),
    };
    let said = advice.map_or_else(String::new, |advice| format!(" One says: {advice}."));
    let next = match answered.count() < kedge_trust::majority(replicas.len()) {
        true => " Bring the others back. If they are lost, run `kedge recover --dry-run`.",
        false => "",
    };
    words + &said + next
}

/// Says how many of `nodes` are `what`, and names those that are not.
pub fn count_of<'a>(nodes: impl Iterator<Item = (&'a str, bool)>, what: &str) -> Option<String> {
    let (good, failed): (Vec<_>, Vec<_>) = nodes.partition(|(_, is_good)| *is_good);
    let count = format!("{} of {} {what}", good.len(), good.len() + failed.len());
    match failed.is_empty() {
        true => (!good.is_empty()).then(|| count + "."),
        false => Some(format!(
            "{count} (not {}).",
            names(failed.iter().map(|(name, _)| *name))
        )),
    }
}

/// The leader knows most.
fn of_strength(nodes: &[Witness]) -> Option<String> {
    let confirming = nodes.iter().filter_map(Witness::confirming);
    let best =
        confirming.max_by_key(|it| (it.role == Role::Leader, it.below_strength.is_some()))?;
    Some(format!("ALARM: {}.", best.below_strength.as_ref()?))
}

fn of_readiness(nodes: &[Witness]) -> Option<String> {
    let mut confirming = nodes.iter().filter_map(Witness::confirming);
    let why = confirming.find_map(|status| status.cannot_recover.as_ref())?;
    Some(format!("ALARM: {}.", why.replace('\n', " ")))
}

/// A recovery through keepers copies nothing to the new disks before it opens. A ledger that is too short
/// for any snapshot needs none.
fn of_snapshots(replicas: &[&Witness], keepers: &[&Witness]) -> Option<String> {
    let has_one = |node: &&Witness| node.status.is_some_and(|it| it.snapshot_seqno.is_some());
    let is_open = replicas.iter().any(|node| node.confirming().is_some());
    (is_open && !replicas.iter().any(has_one) && keepers.iter().any(has_one)).then(|| {
        "No replica that answers has written a snapshot yet, so a restart may need the keepers' \
         or the archive's."
            .into()
    })
}

fn of_stops(listing: &Listing) -> Option<String> {
    let stopped = names(listing.stopped_banks.keys().map(String::as_str));
    (!stopped.is_empty()).then(|| format!("The payments of these banks are stopped: {stopped}."))
}

fn of_exemptions(Unsigned(exempt): &Unsigned) -> Option<String> {
    (!exempt.is_empty()).then(|| {
        let exempt = exempt.join(", ");
        format!("These need not sign, so an intruder could write in their name: {exempt}.")
    })
}

fn of_old_format(nodes: &[Witness]) -> String {
    let is_upgraded = |status: &Status| status.version == env!("CARGO_PKG_VERSION");
    let awaited = (nodes.iter())
        .filter(|node| node.role != Role::Mirror && !node.status.is_some_and(is_upgraded));
    let words = "Nobody signs before format 5, so an intruder could write in any name. That format \
                 begins once every replica, spare and keeper answers with this release";
    match names(awaited.map(|node| node.name)) {
        none if none.is_empty() => format!("{words}."),
        some => format!("{words}, which these do not: {some}."),
    }
}

fn of_faults(nodes: &[Witness]) -> Option<String> {
    let is_alarmed = |node: &&Witness| node.status.is_some_and(|status| !status.alarms.is_empty());
    let alarmed = names(nodes.iter().filter(is_alarmed).map(|node| node.name));
    (!alarmed.is_empty()).then(|| format!("There are alarms on {alarmed}."))
}

fn of_departures(nodes: &[Witness]) -> Option<String> {
    let mut confirming = nodes.iter().filter_map(Witness::confirming);
    let why = confirming.find_map(|status| status.recovery_due.as_ref())?;
    Some(format!("A recovery is due: {why}."))
}

fn of_loss(
    Recovery {
        epoch,
        last,
        completeness,
        ..
    }: &Recovery,
) -> Option<String> {
    match completeness {
        Completeness::LossAccepted { after, .. } => Some(format!(
            "The recovery into epoch {epoch} accepted the loss of all after seqno {after}."
        )),
        Completeness::Drill { .. } => Some(format!(
            "This is a drill, on a copy of the ledger up to seqno {last}."
        )),
        _ => None,
    }
}

pub fn names<'a>(mut names: impl Iterator<Item = &'a str>) -> String {
    const SHOWN: usize = 5;
    let shown = Vec::from_iter(names.by_ref().take(SHOWN)).join(", ");
    match names.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use kedge_trust::{Fingerprint, Seqno};

    use super::*;

    #[test]
    fn it_says_so_while_only_keepers_have_a_snapshot() {
        let is_said = |snapshots: [Option<u64>; 3]| {
            let roles = [Role::Leader, Role::Follower, Role::Keeper];
            let statuses =
                Vec::from_iter(roles.into_iter().zip(snapshots).map(|(role, cut)| Status {
                    can_commit: true,
                    snapshot_seqno: cut.map(Seqno),
                    ..Status::starting("node", role, Fingerprint([0; 32]))
                }));
            let nodes = Vec::from_iter(statuses.iter().map(|status| Witness {
                name: &status.name,
                role: status.role,
                status: Some(status),
            }));
            (StatusSummary::of(&nodes, Some(&[]), None).words).contains("has written a snapshot")
        };
        assert!(is_said([None, None, Some(9)]));
        assert!(!is_said([None, Some(9), Some(9)]));
        assert!(!is_said([None; 3]));
    }
}
