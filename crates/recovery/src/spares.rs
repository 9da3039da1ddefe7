//! Which waiting spares take the places of the replicas that do not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::Member;
use kedge_store::ReplicaId;
use kedge_trust::Code;

use super::contacts::{Contacts, id_of};
use super::reports::Reports;

/// A replica that is merely slow gets this long to answer before a spare takes its place.
pub const SPARE_GRACE: Duration = Duration::from_millis(500);

/// A spare for each of `replicas` that is silent, in the order of the operator's file, as long as
/// there are any. There are none if the operator has named the replicas.
pub fn stand_ins(
    contacts: &Contacts<'_>,
    reports: &Reports,
    replicas: &[Member],
) -> BTreeMap<ReplicaId, Member> {
    let is_lost = |id: &ReplicaId| {
        let is_silent = reports.refusals.get(id).is_none_or(|why| why.is_silence());
        contacts.listed().contains_key(id) && !reports.answers.contains_key(id) && is_silent
    };
    let is_ready = |spare: &&Member| {
        let unfit = [Code::StorageFailed, Code::StaleIdentity];
        let report = reports.answers.get(&id_of(spare));
        report.is_some_and(|report| !unfit.iter().any(|code| report.has_trouble(*code)))
            && replicas.iter().all(|replica| replica.key != spare.key)
    };
    let spares = (contacts.plan.spares.iter()).filter(|_| contacts.plan.replicas.is_none());
    let lost = replicas.iter().map(id_of).filter(is_lost);
    lost.zip(spares.filter(is_ready).cloned()).collect()
}
