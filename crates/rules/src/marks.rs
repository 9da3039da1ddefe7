//! What a roll call makes of the notes that replicas keep outside their data directories.
//!
//! Three replicas are cut off, and two of them crash. Two of the four that went on are rolled back,
//! and come up on their side. Those five have a roll call, and none of the last payments.
//!
//! The extra disk makes up for one rollback, even of a whole machine. The notes make up for the
//! rollback of any number of data directories.

use std::collections::BTreeMap;

use kedge_store::{EntryId, Index, ReplicaId};
use kedge_trust::Term;
use serde::{Deserialize, Serialize};

use crate::clearance::Candidacy;
use crate::disks::LogSummary;
use crate::safeguards::Safeguard;

/// The last term in which a replica voted, and the last entry that it acknowledged. Each is noted
/// before anybody hears of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pledge {
    pub term: Term,
    pub last: EntryId,
}

impl Pledge {
    /// That of a replica that has noted nothing.
    pub const NONE: Self = Self {
        term: Term(0),
        last: EntryId {
            term: Term(0),
            index: Index(0),
        },
    };
}

/// The notes of those that answered a roll.
#[derive(Debug, Clone, Default)]
pub struct Marks {
    /// The furthest entry that any has known to be committed.
    reached: Option<EntryId>,
    pledges: BTreeMap<ReplicaId, Pledge>,
}

impl Marks {
    pub fn of(noted: impl IntoIterator<Item = (ReplicaId, Option<EntryId>, Pledge)>) -> Self {
        let mut marks = Self::default();
        for (id, reached, pledge) in noted {
            marks.reached = marks.reached.max(reached);
            marks.pledges.insert(id, pledge);
        }
        marks
    }

    /// Whether `log` has all that was committed, if those that `help` take no later entry.
    ///
    /// A pledge may be of an entry that never committed, so one alone holds nothing up.
    pub fn admit(&self, log: &LogSummary, help: impl Fn(&ReplicaId) -> bool) -> bool {
        let pledged = |id: &ReplicaId| self.pledges.get(id).map(|pledge| pledge.last);
        let has_no_more = |id: &ReplicaId| help(id) && pledged(id) <= log.last;
        log.last >= self.reached && log.quorum.meets_every_commit(has_no_more)
            || !Safeguard::ProgressIsMarked.is_kept()
    }

    /// `candidacy`, in a term that is as far above the votes that disks have forgotten as above the rest.
    pub fn raise(&self, candidacy: Candidacy) -> Candidacy {
        let above = self.pledges.values().map(|pledge| Term(pledge.term.0 + 2));
        Candidacy {
            term: above.fold(candidacy.term, Term::max),
            ..candidacy
        }
    }
}
