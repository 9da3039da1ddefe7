//! The alarm that stays on after a recovery that nobody attended, until the service is whole again.

use kedge_books::Member;
use kedge_rules::strength::full_strength;
use kedge_store::ReplicaId;
use kedge_trust::KeeperList;

use crate::engine::Engine;

/// Every node knows how many replicas there are. Only the leader knows who has come back.
pub fn alarm(engine: &Engine) -> Option<String> {
    let (directory, core) = (engine.core.directory.load(), &engine.core);
    let (state, link) = (core.host.durable_state.get(), core.chain.links().last()?);
    let noted = state.lineages.get(&core.identity);
    let recorded = directory.lineage().keeper_successions().iter();
    (recorded.chain(noted.into_iter().flat_map(|it| &it.keeper_successions)))
        .rfind(|it| it.statement.link == *link && it.statement.automatic)?;
    let directory = directory.with_successions(noted);
    let (has, had) = (directory.replicas().len(), full_strength(&directory));
    // A recovery that only changed the keepers has lost no machine.
    let lists = directory.lineage().keeper_lists();
    let ancestors = directory.automatic_ancestors(core.identity);
    let had_outage = !(ancestors.iter()).all(|it| KeeperList::changed_after(lists, it));
    let is_away = |node: &&Member| {
        had_outage && engine.is_leading() && !engine.has_taken_entries(ReplicaId::of(&node.key))
    };
    let away = Vec::from_iter(directory.log_holders().filter(is_away).map(|it| &*it.name));
    let lacks = [
        (has < had).then(|| format!("it has {has} replicas instead of {had}")),
        (!away.is_empty()).then(|| format!("it has not heard from {}", away.join(", "))),
    ];
    let lacks = Vec::from_iter(lacks.into_iter().flatten());
    (!lacks.is_empty()).then(|| {
        format!(
            "the service has recovered by itself, and is below full strength: {}. Bring the lost \
             machines back or replace them, and run `kedge apply`",
            lacks.join(", and ")
        )
    })
}
