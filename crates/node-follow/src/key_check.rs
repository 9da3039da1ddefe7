//! Asks the service whether it lists a key, for a node that does not follow its log.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::{Member, Principal};
use kedge_peer::Network;
use kedge_successor::Node as _;
use kedge_trust::{DrillPass, Fingerprint, Roster, Signed};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::HEAD_START;
use crate::inquiry::Inquiry;

/// One question is under way at a time, and serves all who waited for it to begin. So however busy
/// the asking node is, it costs the service one connection.
#[derive(Default)]
pub struct KeyCheck(Mutex<Rounds>);

#[derive(Default)]
struct Rounds {
    /// The connection that answered last.
    witness: Option<Arc<Inquiry>>,
    /// When each question was last put, and its answer.
    answers: HashMap<(Fingerprint, Principal), (Instant, Option<bool>)>,
}

impl KeyCheck {
    /// Whether `key` has `role`, by a node that has caught up since this call. `None` if none has.
    pub async fn lists(
        &self,
        network: &Arc<dyn Network>,
        nodes: impl FnOnce() -> Vec<Member>,
        pass: Option<&Signed<DrillPass>>,
        (key, role): (Fingerprint, &Principal),
    ) -> Option<bool> {
        let (arrived, question) = (Instant::now(), (key, role.clone()));
        let mut rounds = self.0.lock().await;
        if let Some((_, answer)) = rounds.answers.get(&question).filter(|it| it.0 > arrived) {
            return *answer;
        }
        let (began, witness) = (Instant::now(), rounds.witness.clone());
        let delay = witness.as_ref().map_or(Duration::ZERO, |_| HEAD_START);
        let anew = |node| (Arc::new(Inquiry::of_holder(network.clone(), node)), delay);
        let first = witness.map(|witness| (witness, Duration::ZERO));
        let ask = async |(inquiry, delay): (Arc<Inquiry>, Duration)| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let answer = inquiry.lists(key, role, pass).await?;
            Some((inquiry, answer))
        };
        let inquiries = Vec::from_iter(first.into_iter().chain(nodes().into_iter().map(anew)));
        let asked = FuturesUnordered::from_iter(inquiries.into_iter().map(ask));
        let (witness, answer) = pin!(asked.filter_map(std::future::ready))
            .next()
            .await
            .unzip();
        rounds.witness = witness;
        rounds.answers.insert(question, (began, answer));
        answer
    }
}

/// The first roster that `verify` finds in the lineage which one of `nodes` shows for `identity`.
pub async fn roster_without(
    network: &Arc<dyn Network>,
    nodes: Vec<Member>,
    identity: Fingerprint,
    verify: impl Fn(&[Signed<Roster>]) -> Option<Roster>,
) -> Option<Roster> {
    let ask = async |node| {
        let inquiry = Inquiry::of_anyone_at(network.clone(), node);
        verify(&inquiry.lineage(identity).await.ok()?.rosters)
    };
    let asked = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
    pin!(asked.filter_map(std::future::ready)).next().await
}

/// Whether this node is a replica or a spare, by one of `nodes` that has caught up since this call.
/// `None` if none has.
pub async fn is_listed(network: &Arc<dyn Network>, nodes: Vec<Member>) -> Option<bool> {
    let ask = async |node| {
        Inquiry::of_holder(network.clone(), node)
            .lists_asker()
            .await
    };
    let asked = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
    pin!(asked.filter_map(std::future::ready)).next().await
}

/// Those of `keys` that are no operators' now, if `node` has caught up since this call.
pub async fn no_operators(
    network: &Arc<dyn Network>,
    node: Member,
    keys: &BTreeSet<Fingerprint>,
) -> Option<BTreeSet<Fingerprint>> {
    let inquiry = Inquiry::of_holder(network.clone(), node);
    Some(&inquiry.no_operators(keys.clone()).await? & keys)
}
