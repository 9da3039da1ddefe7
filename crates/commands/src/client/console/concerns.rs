//! What needs a person, each thing once, with the nodes that it concerns and the next step.

use std::collections::HashSet;

use kedge_client::wire::Role;
use kedge_trust::Code;

use crate::client::survey::{Answer, Node, Survey};

pub struct Concern<'a> {
    pub nodes: Vec<&'a str>,
    pub what: &'a str,
    pub next: &'static str,
}

/// In the order of the nodes.
pub fn of(survey: &Survey) -> Vec<Concern<'_>> {
    let mut all = Vec::<Concern>::new();
    for node in &survey.nodes {
        for (what, next) in own(node, survey.verdict.can_commit) {
            let name = node.witness().name;
            match all.iter_mut().find(|it| (it.what, it.next) == (what, next)) {
                Some(known) => known.nodes.push(name),
                None => all.push(Concern {
                    nodes: vec![name],
                    what,
                    next,
                }),
            }
        }
    }
    all
}

/// A node's own words give the step wherever one is known.
fn own(node: &Node, is_open: bool) -> Vec<(&str, &'static str)> {
    let status = match &node.answer {
        Answer::Status(status) => status,
        Answer::Failed { error, .. } => {
            let next = match node.role {
                _ if !matches!(error.code, Code::Unavailable | Code::Unreachable) => {
                    "Do as it says, or else check this console's key and certificate."
                }
                Role::Keeper => "Call the keeper's host, and restart no keeper that works.",
                _ if is_open => "Start what is down, or replace it: docs/operator/running.md.",
                _ => "Start what is down. If it is lost, see docs/operator/disaster.md.",
            };
            // Without its URL, the same reason is given once for all nodes.
            let why = error.message.trim_start_matches(&node.url);
            return vec![(why.trim_start_matches([':', ' ']), next)];
        }
    };
    let alarms = status.alarms.iter();
    let alarms = alarms.map(|it| (&**it, "Do as it says, or else read the node's log."));
    let others = [
        (
            status.message.as_deref(),
            "Do as it says, or else wait for it to open.",
        ),
        (status.recovery_due.as_deref(), "Recover at a quiet time."),
    ];
    let others = others
        .into_iter()
        .filter_map(|(what, next)| Some((what?, next)));
    let mut said = HashSet::new();
    Vec::from_iter(alarms.chain(others).filter(|(what, _)| said.insert(*what)))
}
