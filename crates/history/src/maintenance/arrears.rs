//! For how long each committed transaction has waited for the archive.
//!
//! Without this: the archive answers every small read, and leaves each upload hanging; nothing fails,
//! so nothing raises an alarm; and every disk is lost an hour later.

use std::collections::VecDeque;
use std::time::Duration;

use kedge_store::{Entry, Index};
use kedge_trust::{Seqno, Time};

use crate::seqnos::Seqnos;

/// The archive is promised to trail by no more.
pub const PROMISED: Duration = Duration::from_secs(15);
/// Transactions that begin to wait within this time are counted together.
const GRAIN: Duration = Duration::from_millis(250);
/// No more of the time between two notes counts. A process that was paused has yet to hear what
/// its peers have uploaded meanwhile.
const LONGEST_STEP: Duration = Duration::from_secs(2);
/// After a start, a sound archive shows what it has, or gets the rest, within this time.
const FIRST_UPLOAD: Duration = Duration::from_secs(3);

/// The blocks with transactions that the log held at the start: each one's index, last seqno and time.
#[derive(Default)]
pub(super) struct Inherited(Vec<(Index, Seqno, Option<Time>)>);

impl Inherited {
    pub fn of<'a>(log: impl Iterator<Item = &'a Entry>) -> Self {
        Self(Vec::from_iter(log.filter_map(|entry| {
            let block = entry.block().filter(|it| it.count > 0)?;
            let time = block.stamp.and_then(|it| it.time.known());
            Some((entry.id.index, block.last(), time))
        })))
    }

    pub fn end(&self) -> Seqno {
        self.0.last().map_or(Seqno(0), |(_, last, _)| *last)
    }
}

#[derive(Default)]
pub(super) struct Arrears {
    /// With how long each has waited, oldest first. All that is overdue is in the first.
    waiting: VecDeque<(Seqnos, Duration)>,
    noted_at: Duration,
}

impl Arrears {
    /// Takes in all that the archive is `owed` by `now`. What it had, and has lost, waits afresh.
    pub fn note(&mut self, mut owed: Seqnos, now: Duration) {
        let passed = now.saturating_sub(self.noted_at).min(LONGEST_STEP);
        self.noted_at = now.max(self.noted_at);
        for (seqnos, waited) in std::mem::take(&mut self.waiting) {
            let still = seqnos & &owed;
            owed -= &still;
            self.push(still, waited + passed);
        }
        self.push(owed, Duration::ZERO);
    }

    fn push(&mut self, seqnos: Seqnos, waited: Duration) {
        match self.waiting.back_mut() {
            _ if seqnos.is_empty() => {}
            Some((last, longer)) if waited > PROMISED || *longer < waited + GRAIN => {
                *last |= &seqnos
            }
            _ => self.waiting.push_back((seqnos, waited)),
        }
    }

    /// The longest wait of any transaction after `seqno`.
    pub fn longest_after(&self, seqno: Seqno) -> Duration {
        let is_after = |seqnos: &Seqnos| seqnos.runs().any(|run| *run.end() > seqno);
        let oldest = self.waiting.iter().find(|(seqnos, _)| is_after(seqnos));
        oldest.map_or(Duration::ZERO, |(_, waited)| *waited)
    }

    /// How many transactions have waited for longer than is promised, if any, and the longest wait.
    pub fn overdue(&self) -> Option<(u64, Duration)> {
        let (seqnos, waited) = self.waiting.front()?;
        (*waited > PROMISED).then(|| (seqnos.count(), *waited))
    }

    /// The same by the ledger's times, for what is `inherited` and lies beyond both the last known
    /// upload and the archive's listing.
    ///
    /// Uploads hang, and the replicas restart every ten seconds. None ever counts to fifteen.
    pub fn overdue_from_before(
        &self,
        inherited: &Inherited,
        (uploaded, listed_end): (Seqno, Option<Index>),
        clock: Time,
    ) -> Option<(u64, Duration)> {
        let is_shown =
            |(index, last, _): &(Index, Seqno, _)| *last <= uploaded || Some(*index) < listed_end;
        let (shown, rest) = inherited.0.split_at(inherited.0.partition_point(is_shown));
        let age = |time: Option<Time>| {
            Duration::from_millis(time.map_or(0, |it| clock.millis().saturating_sub(it.millis())))
        };
        let late = &rest[..rest.partition_point(|(.., time)| age(*time) > PROMISED)];
        let ((.., oldest), (_, last, _)) = (late.first()?, late.last()?);
        let before = Seqnos::up_to(shown.last().map_or(uploaded, |(_, last, _)| *last));
        let (owed, waited) = self.waiting.front()?;
        let count = ((Seqnos::up_to(*last) - &before) & owed).count();
        (count > 0 && *waited > FIRST_UPLOAD).then(|| (count, age(*oldest)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A transaction a second, with the archive so many `behind`.
    fn after_an_hour(behind: u32) -> Arrears {
        let mut arrears = Arrears::default();
        for last in 1..=3600_u32 {
            let archived = Seqnos::up_to(Seqno(last.saturating_sub(behind).into()));
            arrears.note(Seqnos::up_to(Seqno(last.into())) - &archived, SECOND * last);
        }
        arrears
    }

    #[test]
    fn an_archive_that_moves_is_overdue_only_if_it_trails_too_far() {
        assert_eq!(after_an_hour(16).overdue(), None);
        assert_eq!(after_an_hour(17).overdue(), Some((1, 16 * SECOND)));
    }

    #[test]
    fn a_long_outage_takes_no_more_memory() {
        let arrears = after_an_hour(u32::MAX);
        assert_eq!(arrears.overdue(), Some((3584, 3599 * SECOND)));
        assert_eq!(arrears.waiting.len(), 17);
    }

    #[test]
    fn a_pause_of_the_process_raises_no_alarm() {
        let mut arrears = after_an_hour(8);
        arrears.note(Seqnos::from(Seqno(3593)..=Seqno(3600)), SECOND * 7200);
        assert_eq!(arrears.overdue(), None);
    }
}
