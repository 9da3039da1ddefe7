//! The accounts and changes that a block may have under no order, outside an opening.
//!
//! Invariant: the leader asks this before it records a change, and whoever judges its block asks the same.
//! So no race with another change makes a sound leader's block false.

use kedge_trust::{Fingerprint, OrderFault, Roster};

use super::Demands;
use crate::directory::{Change, Directory, Principal};
use crate::request::Request;

/// Why a change may not stand as it is.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unadmitted {
    #[error("{}", OrderFault::Missing)]
    Unsigned,
    #[error("{0}")]
    False(&'static str),
}

impl Demands {
    /// For accounts, and changes to them.
    pub fn admit_unsigned_operator(&self) -> Result<(), OrderFault> {
        match self.directory.operators_must_sign() {
            true => Err(OrderFault::Missing),
            false => Ok(()),
        }
    }

    /// For any request of the leader's but a bank's payments, cancellations and decisions.
    pub fn admit_request(&self, request: &Request) -> Result<(), Unadmitted> {
        let (changes, by) = match request {
            Request::Accounts(_) | Request::AccountChanges(_) | Request::AccountChangesBy(..) => {
                return (self.admit_unsigned_operator()).map_err(|_| Unadmitted::Unsigned);
            }
            Request::Changes(changes) => (changes, None),
            Request::ChangesBy(asked, changes) => (changes, Some(asked.0)),
            _ => return Ok(()),
        };
        self.admit_unsigned_changes(changes.iter().map(|change| (change, by)))
    }

    /// Each change comes with the key that is said to have asked for it.
    pub fn admit_unsigned_changes<'a>(
        &self,
        changes: impl IntoIterator<Item = (&'a Change, Option<Fingerprint>)>,
    ) -> Result<(), Unadmitted> {
        let (directory, mut every) = (&*self.directory, self.directory.snapshot_every());
        for (change, by) in changes {
            match (change, by) {
                (Change::Roster(next), _) if !directory.may_go_on_to(&next.statement) => {
                    return Err(Unadmitted::False(
                        "the roster is no step towards the listed replicas",
                    ));
                }
                // He has the keys of replicas from before the keepers, and signs their succession without end.
                (Change::Succession(it), _) if !self.links.contains(&it.statement.link) => {
                    return Err(Unadmitted::False("the succession is not of this ledger"));
                }
                (Change::SnapshotEvery(now), None) => every = *now,
                _ if directory.may_be_unsigned(change, by) => {}
                _ => return Err(Unadmitted::Unsigned),
            }
        }
        // A leader lowers the setting to close a full segment. It then puts it back, as far as the default.
        let before = directory.snapshot_every();
        match (before.min(Directory::DEFAULT_SNAPSHOT_EVERY)..=before).contains(&every) {
            false if directory.operators_must_sign() => Err(Unadmitted::Unsigned),
            _ => Ok(()),
        }
    }
}

impl Directory {
    fn may_be_unsigned(&self, change: &Change, by: Option<Fingerprint>) -> bool {
        let is_free = |bank: &str| !self.signing().is_some_and(|it| it.binds(bank));
        match (change, by.and_then(|key| self.principal(&key))) {
            (Change::AcknowledgeLoss { bank, .. }, _) => is_free(bank),
            (_, Some(Principal::Bank(own))) if !is_free(&own) => false,
            (Change::Stop { bank }, Some(Principal::Bank(own))) if *bank == own => true,
            (Change::Intent(intent), Some(Principal::Bank(_)))
                if intent.forced_out.is_empty() && intent.account_groups.is_empty() =>
            {
                true
            }
            // Each is signed by keepers, or comes at most once for each event, or changes nothing.
            (
                Change::Roster(_)
                | Change::Succession(_)
                | Change::Policy(_)
                | Change::KeeperList(_)
                | Change::KeeperSuccession(_)
                | Change::Opened(_)
                | Change::HandedOver { .. }
                | Change::TimePassed,
                _,
            ) if by.is_none() => true,
            _ => !self.operators_must_sign(),
        }
    }

    /// An intruder has the replicas' keys, and signs roster after roster, which every bank must then read.
    /// Each that passes here is nearer to the directory than the one before, so they come to an end.
    fn may_go_on_to(&self, next: &Roster) -> bool {
        let last = self.lineage().last_roster();
        let Some(current) = last.filter(|it| it.identity == next.identity) else {
            return true;
        };
        let listed = Vec::from_iter(self.replicas().map(Into::into));
        self.lineage().has_roster(next)
            || current.may_become(next, &listed)
                && next.replicas != current.replicas
                && next.replicas.is_sorted()
                && next.keys().len() == next.replicas.len()
    }
}
