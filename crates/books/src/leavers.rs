//! The replicas that operators have removed, as the ledger records them from format 4 on.
//!
//! A replica is unlisted long before it has left: it votes until its successor does, and may alone
//! hold some history. A recovery in between makes every node forget that, so the ledger keeps it.
//!
//! Invariants: no leaver's key is in force. One that has lost its site never gets it back.

use std::collections::BTreeMap;

use kedge_trust::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::{Change, Directory, Member};

/// Its fields are part of the ledger's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaver {
    pub member: Member,
    /// The site that it counts for, until a roster drops it or it is removed by force.
    pub site: Option<String>,
    /// Whether a majority of those that stayed has been seen to have its history.
    pub has_handed_over: bool,
}

pub(crate) type Leavers = BTreeMap<Fingerprint, Leaver>;

impl Directory {
    /// Those that were not taken back. A replica that a recovery left out is none.
    pub fn leavers(&self) -> impl Iterator<Item = &Leaver> + Clone {
        self.versions.leavers.values()
    }

    /// The replica that an operator's `change` would make a leaver of. One that has yet to vote is only
    /// unlisted, and without rosters nothing tells that.
    pub(crate) fn leaver_by(&self, change: &Change) -> Option<Leaver> {
        let member = match change {
            Change::RemoveReplica { name } => self.replica(name)?,
            Change::RemoveSpare { name } if self.seats_move() => self.replica(name)?,
            _ => return None,
        };
        let roster = self.lineage().last_roster();
        (roster.is_none_or(|it| it.keys().contains(&member.key))).then(|| Leaver {
            member: member.clone(),
            site: roster.map(|_| self.site_of(&member.name).into()),
            has_handed_over: false,
        })
    }

    /// The leavers once this directory has taken up `change`, which has made `new` one of them.
    pub(crate) fn leavers_after(&self, change: &Change, new: Option<Leaver>) -> Leavers {
        let mut leavers = self.versions.leavers.clone();
        leavers.extend(new.map(|it| (it.member.key, it)));
        leavers.retain(|key, _| self.principal(key).is_none());
        for (key, leaver) in &mut leavers {
            let is_dropped =
                matches!(change, Change::Roster(next) if !next.statement.keys().contains(key));
            let is_forced = self.is_forced_out(&leaver.member.name);
            leaver.site.take_if(|_| is_dropped || is_forced);
            leaver.has_handed_over |= *change == Change::HandedOver { key: *key };
        }
        leavers
    }
}
