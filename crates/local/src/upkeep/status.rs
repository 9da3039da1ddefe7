//! What a node's status says of its history.

use kedge_history::{Coverage, Seqnos};
use kedge_rules::history::may_say_open;
use kedge_wire::{Progress, Readiness, Status};

use super::Upkeep;

impl Upkeep {
    /// Adds how the history stands to an otherwise finished `status`, which may then not say `open`.
    pub fn describe(&self, status: &mut Status) {
        let own = self.status();
        self.ledger.ids.describe(status, self.settings.disk_budget);
        // Until it has caught up, a node does not know how much history there is.
        status.history_complete =
            own.coverage == Coverage::Complete && status.state == Readiness::Open;
        status.history_copies = own.arrival.map(|_| own.copies);
        status.opening_archived = own.opening_archived;
        status.archive_failing = own.archive_alarm.is_some();
        (status.alarms).extend(own.damage_alarm.into_iter().chain(own.archive_alarm));
        // Maintenance counts now and then. An operator who is shown 0 just after a payment, or
        // before the first count, would destroy the only disks that have it.
        let since = (Seqnos::up_to(status.commit) - &own.archived.unwrap_or_default()).count();
        status.unarchived = match &self.archive {
            Some(_) if self.settings.only_reads_archive => None,
            Some(_) => Some(own.unarchived.max(since)),
            None => Some(0),
        };
        let progress = |phase: &str, done, total| Progress {
            phase: phase.into(),
            done,
            total,
            seconds_left: None,
        };
        status.scrub = (own.scrub).map(|(done, total)| progress("scrubbing", done, total));
        let may_be_open = (own.arrival).is_some_and(|arrival| may_say_open(arrival, own.coverage));
        if status.state != Readiness::Open || may_be_open {
            return;
        }
        (status.state, status.refilling) = (Readiness::CatchingUp, own.arrival.is_some());
        status.progress = Some(progress(
            "refilling",
            own.sealed - own.missing.count(),
            own.sealed,
        ));
        let mut message =
            "this node is at work, but has yet to fetch or verify part of its history".to_owned();
        if !own.missing.is_empty() {
            message += &format!(" (seqnos {})", own.missing);
        }
        message += "; replace no other disk until it is open";
        message.extend((own.problem).map(|problem| format!(". It is held up: {problem}")));
        status.message = Some(message);
    }
}
