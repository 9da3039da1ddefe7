//! Gives up an operator's recovery, so that one which starts by itself may finish it.
//!
//! The fence stays, since nothing lifts one. Only its precedence over unattended runs ends.

use std::sync::Arc;

use futures::future::join_all;
use kedge_peer::{Network, Version};
use kedge_protocol::steps::{KeeperLook, KeeperWithdraw, SignedWithdraw};
use kedge_protocol::{Connection, Refusal, Request};
use kedge_restore::Warning;
use kedge_rules::fence::Ballot;
use kedge_trust::Code;
use serde::Serialize;

use crate::round::Obstacle;
use crate::timers::GONE_AFTER;
use crate::{Ids, Plan};

const MINORITY: &str = "a majority of the keepers must take the withdrawal, and too few have";

#[derive(Debug, Serialize)]
pub struct Withdrawal {
    /// The keepers on which an operator's recovery kept any other from starting.
    pub withdrawn: Vec<String>,
    /// Why each keeper that was not told was not.
    pub warnings: Vec<Warning>,
}

/// Tells every keeper of `plan`, and refuses unless a majority has stored it.
pub async fn withdraw(plan: Plan, network: Arc<dyn Network>) -> Result<Withdrawal, Refusal> {
    let identity = plan.anchor.fingerprint();
    let look = &KeeperLook {
        succession: plan.succession,
        visitors: Vec::new(),
        points: Default::default(),
    }
    .under(identity);
    let looks = plan.keepers.into_iter().map(async |keeper| {
        let keeper = Connection::new(network.clone(), keeper);
        let report = keeper.ask(look, GONE_AFTER).await?;
        Ok((keeper, report.word.statement))
    });
    let mut refusals = Vec::new();
    let looks = answers(join_all(looks).await, &mut refusals);
    let words = || looks.iter().map(|(_, word)| word);
    let furthest = words().max_by_key(|it| it.report.answer.end);
    let are_enough =
        |ids: Ids| furthest.is_some_and(|it| it.report.keepers.may_elect(|id| ids.contains(id)));
    // Keepers copy a withdrawal from each other, so it is not sent to a minority.
    if !are_enough(looks.iter().map(|(keeper, _)| keeper.id()).collect()) {
        return Err(too_few(MINORITY, &refusals));
    }
    // A killed run has fenced two keepers, and only the other three answer. They would store nothing,
    // and the next of them to restart would copy the operators' fence.
    if !refusals.is_empty() && words().all(|it| it.fence.is_none()) {
        let problem =
            "no keeper that answers is fenced, so none could pass a withdrawal on to the others";
        return Err(too_few(problem, &refusals));
    }
    let ballots = words().flat_map(|it| &it.fence).map(|it| it.ballot);
    let step = KeeperWithdraw {
        ballot: Ballot::above(ballots, plan.attempt),
        approval: plan.approval,
    };
    let signed = (plan.own_key).map(|key| SignedWithdraw::by(&key, identity, step.clone()));
    let (signed, plain) = (&signed.map(|it| it.under(identity)), &step.under(identity));
    let told = looks.iter().map(async |(keeper, _)| {
        let is_new = keeper.version().await? >= Version::V4;
        let call = signed.as_ref().filter(|_| is_new).unwrap_or(plain);
        Ok((keeper, keeper.ask(call, GONE_AFTER).await?))
    });
    let told = answers(join_all(told).await, &mut refusals);

    if !are_enough(told.iter().map(|(keeper, _)| keeper.id()).collect()) {
        return Err(too_few(MINORITY, &refusals));
    }
    let withdrawn = told.iter().filter(|(_, had_any)| *had_any);
    Ok(Withdrawal {
        withdrawn: withdrawn.map(|(it, _)| it.peer().name.clone()).collect(),
        warnings: (refusals
            .into_iter()
            .map(|it| Warning::new(it.code, it.message)))
        .collect(),
    })
}

fn answers<T>(replies: Vec<Result<T, Refusal>>, refusals: &mut Vec<Refusal>) -> Vec<T> {
    let answer = |reply: Result<T, _>| reply.map_err(|why| refusals.push(why)).ok();
    replies.into_iter().filter_map(answer).collect()
}

fn too_few(problem: &str, refusals: &[Refusal]) -> Refusal {
    let is_telling =
        |why: &&Refusal| matches!(Obstacle::of(why), Obstacle::TurnedAway | Obstacle::Replaced);
    refusals.iter().find(is_telling).cloned().unwrap_or_else(|| {
        let reasons = String::from_iter(refusals.iter().map(|why| format!("{why}\n")));
        let message = format!(
            "{problem}.\n{reasons}See that they run and that operator.toml lists them, and run the same command again"
        );
        Refusal::new(Code::TooFewKeepers, message)
    })
}
