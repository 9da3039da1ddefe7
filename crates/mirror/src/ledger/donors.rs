//! Whom a mirror asks for the sealed segments that it lacks.
//!
//! They come down the tree like the feed, so the replicas' work does not grow with the fleet. But a
//! parent may have a smaller budget than its child, which then takes its turn at the replicas.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_history::{Peer, Seqnos};
use kedge_store::ReplicaId;
use kedge_trust::{Seqno, Time};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::hold::Held;
use super::{Job, Keeping};
use crate::segments;

/// A mirror waits this long for each that ranks before it, so a parent's turn comes first.
const WAIT_A_PLACE: Duration = Duration::from_secs(1);
/// A turn ends once it has brought nothing for this long, in which the upkeep tries at least once.
const TURN: Duration = Duration::from_secs(12);
/// The wait doubles after each turn that leaves a gap, since the service itself may have that one.
const MOST_DOUBLINGS: u32 = 6;

/// When a mirror goes past its parent.
struct Turns {
    /// Its oldest gap, and since when neither that nor `is_on` has changed.
    gap: Option<RangeInclusive<Seqno>>,
    since: Instant,
    is_on: bool,
    failed: u32,
}

impl Turns {
    fn new() -> Self {
        Self {
            gap: None,
            since: Instant::now(),
            is_on: false,
            failed: 0,
        }
    }

    fn asks_replicas(&mut self, missing: &Seqnos, place: usize) -> bool {
        let Some(gap) = missing.runs().next() else {
            *self = Self::new();
            return false;
        };
        if self.gap.replace(gap) != self.gap {
            self.since = Instant::now();
        }
        let wait = WAIT_A_PLACE * ((place as u32 + 1) << self.failed.min(MOST_DOUBLINGS));
        if self.since.elapsed() >= if self.is_on { TURN } else { wait } {
            self.failed += u32::from(self.is_on);
            (self.is_on, self.since) = (!self.is_on, Instant::now());
        }
        self.is_on
    }
}

impl Keeping {
    /// Tells the upkeep what to keep, and whom to ask for it. It connects only while it lacks any.
    pub(super) async fn name_donors(self: &Arc<Self>, held: &Arc<Held>) -> Infallible {
        let (reading, mut peers) = (CancellationToken::new(), Vec::<Peer>::new());
        let _reads_end_with_this = reading.clone().drop_guard();
        let (ledger, mut turns, mut had) = (held.clone(), Turns::new(), Seqnos::default());
        // A disk that cannot be listed is reported by the trimming, which does this again.
        let _ = self.blocking(move |this| this.forgo(&ledger)).await;
        loop {
            let history = held.upkeep.status();
            had |= &(Seqnos::up_to(Seqno(history.sealed)) - &history.missing);
            let lost = had.clone() & &history.missing;
            let why = (history.damage_alarm.is_some() && !lost.is_empty())
                .then(|| format!("no node has given it the seqnos {lost}"));
            self.store().report(Job::Mending, why);

            let peer = |donor: Member| {
                let id = ReplicaId::of(&donor.key);
                let known = peers.iter().find(|known| known.id == id).cloned();
                known.unwrap_or_else(|| Peer {
                    files: segments::of(&self.mirror.follower, donor, &reading),
                    is_member: false,
                    votes: false,
                    holdings: None,
                    checked: None,
                    id,
                })
            };
            let place = self.mirror.position().map_or(0, |it| it.place);
            let mut donors = self.donors(turns.asks_replicas(&history.missing, place));
            donors.retain(|_| !history.missing.is_empty() || history.arrival.is_none());
            peers = donors.into_iter().map(peer).collect();
            held.upkeep.hear(peers.clone(), None, Time::UNSET).await;
        }
    }

    /// The parent comes first.
    fn donors(&self, with_replicas: bool) -> Vec<Member> {
        let parent = self.mirror.follower.parent.lock().clone();
        let replicas = self.mirror.position().map(|it| it.replicas.clone());
        let mut donors = replicas.unwrap_or_default();
        match donors.iter().position(|it| Some(it) == parent.as_ref()) {
            Some(place) => donors.rotate_left(place),
            None if with_replicas => donors = parent.into_iter().chain(donors).collect(),
            None => donors = Vec::from_iter(parent),
        }
        donors
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn few_of_a_fleet_ask_the_replicas_at_once_for_a_gap_that_nobody_can_fill() {
        let mut fleet = Vec::from_iter((0..1000).map(|place| (place, Turns::new())));
        let (missing, mut most) = (Seqnos::up_to(Seqno(9)), 0);
        for _ in 0..2000 {
            let ask = |(place, turns): &mut (usize, Turns)| turns.asks_replicas(&missing, *place);
            most = most.max(fleet.iter_mut().map(ask).filter(|asks| *asks).count());
            tokio::time::sleep(WAIT_A_PLACE).await;
        }
        assert!(most < 30, "{most} at once");
        assert!(fleet.iter().all(|(_, turns)| turns.failed > 0));
    }
}
