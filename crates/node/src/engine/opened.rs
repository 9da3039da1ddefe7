//! The word of an approved plan's replicas that this identity has opened.
//!
//! Each of them asks all the others as it starts, and is answered the moment that they are cleared.
//! So each has the word one trip after the opening, and it waits for no leader and no command.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::{Refusal, Request as _, SignOpened};
use kedge_rules::approvals;
use kedge_rules::clearance::Clearance;
use kedge_store::ReplicaId;
use kedge_tasks::{gather, offload};
use kedge_trust::{Code, Lineage, Opened, Signature, Signed, Statement, spare_majority};
use tokio::time::{sleep, timeout};

use super::Engine;

/// How long a replica that is asked waits to be cleared.
const CLEARING_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Gathers the word and notes it, for callers and for the ledger. It gives up only if too many
/// replicas never chose this identity.
pub async fn gather_word(engine: &Engine) {
    let Some((opened, mut lineage)) = engine.awaited_word() else {
        return;
    };
    let approved = &lineage.plans[lineage.plans.len() - 1];
    let (host, call) = (&engine.core.host, SignOpened(opened.clone()));
    let call = &call.under(engine.core.identity);
    let ask = async |member: Member| {
        let (id, mut pause) = (ReplicaId::of(&member.key), SHORTEST_PAUSE);
        while engine.awaited_word().is_some() {
            let answer = match member.key == host.setup.key {
                true => engine.sign_opened(&opened).await,
                false => host.connection(&member).ask(call, CALL_TIMEOUT).await,
            };
            if answer
                .as_ref()
                .err()
                .is_none_or(|why| why.is(Code::NotApproved))
            {
                return (id, answer);
            }
            sleep(pause).await;
            pause = (pause * 5 / 4).min(LONGEST_PAUSE);
        }
        (id, Err(Refusal::superseded()))
    };
    let needed = spare_majority(approved.plan.onto.len());
    let is_enough = |got: &BTreeMap<_, Signature>| got.len() >= needed;
    let asked = Vec::from_iter(approved.plan.onto.iter().map(Member::from).map(ask));
    let got = gather(asked, is_enough, Duration::ZERO).await.answers;
    if !is_enough(&got) {
        return;
    }
    lineage.opened.push(Signed {
        statement: opened,
        signatures: got.into_values().collect(),
    });
    let host = host.clone();
    let noting = move || {
        host.durable_state
            .update(|state| state.note_lineage(lineage))
    };
    match offload(noting).await {
        Ok(()) => engine.lineage_noted.notify_one(),
        Err(cause) => engine.core.host.fail(cause),
    }
}

impl Engine {
    /// The word that this identity still lacks, and the lineage that this replica noted as it
    /// installed it.
    fn awaited_word(&self) -> Option<(Opened, Lineage)> {
        let (opened, noted) = self.own_word()?;
        let is_it = |one: &Signed<Opened>| one.statement == opened;
        let is_recorded = (self.core.directory.load().lineage().opened().last()).is_some_and(is_it);
        (!is_recorded && !noted.opened.iter().any(is_it)).then_some((opened, noted))
    }

    /// What this replica would say, if it installed this identity and chose it for a plan.
    fn own_word(&self) -> Option<(Opened, Lineage)> {
        let (host, identity) = (&self.core.host, self.core.identity);
        let noted = host.durable_state.get().lineages.get(&identity)?.clone();
        let opened = Opened {
            approval: noted.plans.last()?.approval.statement.hash(),
            certificate: noted.certificate.clone(),
        };
        (host.chosen.get(&opened.approval)?.identity == identity).then_some((opened, noted))
    }

    pub async fn sign_opened(&self, opened: &Opened) -> Result<Signature, Refusal> {
        if self.own_word().is_none_or(|(own, _)| own != *opened) {
            let message = "this replica did not choose that certificate for that plan";
            return Err(Refusal::new(Code::NotApproved, message));
        }
        let (core, chosen) = (&self.core, self.core.host.chosen.get(&opened.approval));
        let is_cleared = || core.clearance() == Clearance::Cleared;
        let mut clearance = core.host.watch_clearance();
        let clearing = async {
            while !approvals::may_say_opened(chosen, core.identity, is_cleared()) {
                let _the_host_keeps_the_sender = clearance.changed().await;
            }
        };
        let closed = |_| Refusal::catching_up("this replica has not opened");
        timeout(CLEARING_TIMEOUT, clearing).await.map_err(closed)?;
        let (host, approval) = (core.host.clone(), opened.approval);
        offload(move || host.chosen.note_opened(&approval)).await?;
        Ok(core.host.setup.own_key.sign(opened))
    }
}
