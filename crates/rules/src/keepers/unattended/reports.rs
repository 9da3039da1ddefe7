//! Which reports of silence allow a fence.
//!
//! Each keeper hands out a random *challenge*, and soon forgets it. Whoever asks for a report quotes
//! the challenges of all keepers, and the report repeats them. So every keeper can tell by its own
//! clock that another's report is recent, though it may hear the leader itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_store::ReplicaId;

use super::Fenced;
use crate::quorum::Quorum;
use crate::safeguards::Safeguard::{FencesMakeARecoveryDue, SilenceIsFresh, SilenceNeedsAMajority};

/// How long a keeper accepts a challenge. It hands it out for the first quarter of that.
pub const CHALLENGE_LIFE: Duration = Duration::from_secs(8);
/// How long a node goes by a report that it has received.
pub const OVERLAP: Duration = Duration::from_millis(500);

/// The challenges that one process of a keeper has drawn, with their times, oldest first.
#[derive(Debug, Clone, Default)]
pub struct Challenges(Vec<(Duration, u64)>);

impl Challenges {
    /// The challenge to hand out now. Nobody may be able to foretell `random`.
    pub fn issue(&mut self, now: Duration, random: impl FnOnce() -> u64) -> u64 {
        self.0.retain(|(drawn, _)| now < *drawn + CHALLENGE_LIFE);
        match self.0.last() {
            Some(&(drawn, challenge)) if now < drawn + CHALLENGE_LIFE / 4 => challenge,
            _ => {
                let challenge = random();
                self.0.push((now, challenge));
                challenge
            }
        }
    }

    /// Whether a report that has `quoted` these was signed within [`CHALLENGE_LIFE`].
    pub fn is_fresh(&self, now: Duration, quoted: &[u64]) -> bool {
        (self.0.iter()).any(|(drawn, one)| now < *drawn + CHALLENGE_LIFE && quoted.contains(one))
    }
}

/// A report about this identity, whose signature a keeper has checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reported {
    pub keeper: ReplicaId,
    /// See [`Challenges::is_fresh`].
    pub is_fresh: bool,
    /// Its keeper was fenced when it signed.
    pub is_fenced: bool,
}

/// Why reports allow no fence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unauthorised {
    #[error("too few keepers have reported that the service is silent")]
    TooFew,
    #[error("the keepers' reports of silence are too old")]
    Stale,
}

/// Whether `reports` let a listed replica or spare fence a keeper whose `own` fence is as given. Old
/// ones will do only to finish what has begun. A keeper may have several among them.
///
/// A spare keeps the reports from one outage, which ends by itself, or collects them from three links
/// that flap in turn. A week later it closes a healthy service, and is handed the next key.
pub fn authorise(
    keepers: &Quorum,
    reports: impl IntoIterator<Item = Reported>,
    own: Fenced,
) -> Result<(), Unauthorised> {
    let (mut all, mut fresh) = (BTreeSet::new(), BTreeSet::new());
    let mut has_begun = own != Fenced::No;
    for report in reports
        .into_iter()
        .filter(|it| keepers.contains(&it.keeper))
    {
        all.insert(report.keeper);
        if report.is_fresh || !SilenceIsFresh.is_kept() {
            fresh.insert(report.keeper);
            has_begun |= report.is_fenced && FencesMakeARecoveryDue.is_kept();
        }
    }
    let are_enough = |ids: &BTreeSet<_>| match SilenceNeedsAMajority.is_kept() {
        true => keepers.may_elect(|id| ids.contains(id)),
        false => !ids.is_empty(),
    };
    if !are_enough(&all) {
        Err(Unauthorised::TooFew)
    } else if !has_begun && !are_enough(&fresh) {
        Err(Unauthorised::Stale)
    } else {
        Ok(())
    }
}

/// The last that a replica or spare has heard from each keeper. `W` is a signed report.
#[derive(Debug, Clone)]
pub struct Hearing<W>(BTreeMap<ReplicaId, Heard<W>>);

#[derive(Debug, Clone)]
struct Heard<W> {
    at: Duration,
    challenge: u64,
    report: Option<(W, bool)>,
}

impl<W> Default for Hearing<W> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<W> Hearing<W> {
    /// Notes a reply: the keeper's challenge, and any report, with whether that brings the reports of
    /// an automatic fence that the keeper holds.
    pub fn note(
        &mut self,
        at: Duration,
        keeper: ReplicaId,
        challenge: u64,
        report: Option<(W, bool)>,
    ) {
        let heard = Heard {
            at,
            challenge,
            report,
        };
        self.0.insert(keeper, heard);
    }

    /// What to quote in the next question.
    pub fn challenges(&self) -> Vec<u64> {
        self.0.values().map(|heard| heard.challenge).collect()
    }

    /// The keeper's report, if that is recent.
    pub fn report(&self, now: Duration, keeper: &ReplicaId) -> Option<&W> {
        self.recent(now, keeper).map(|(word, _)| word)
    }

    /// All the recent ones.
    pub fn reports(&self, now: Duration) -> Vec<&W> {
        (self.0.keys().filter_map(|id| self.report(now, id))).collect()
    }

    fn recent(&self, now: Duration, keeper: &ReplicaId) -> Option<&(W, bool)> {
        let heard = self.0.get(keeper).filter(|it| now <= it.at + OVERLAP)?;
        heard.report.as_ref()
    }

    /// The reports with which to fence, if a recovery is due.
    ///
    /// The leader's links to three keepers fail one after another, and each mends before the next. It
    /// can always release, yet a node that added up those reports would end its identity.
    pub fn due(&self, now: Duration, keepers: &Quorum) -> Option<Vec<&W>> {
        let recent = |id: &ReplicaId| self.recent(now, id);
        let reports = Vec::from_iter(keepers.voters().iter().filter_map(recent));
        let has_begun = reports.iter().any(|(_, is_fenced)| *is_fenced);
        (has_begun || keepers.may_elect(|id| recent(id).is_some()))
            .then(|| reports.into_iter().map(|(word, _)| word).collect())
    }
}
