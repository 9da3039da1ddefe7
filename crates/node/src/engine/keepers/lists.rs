//! Moves the signed list of keepers, one step at a time, to those that the operators have named.
//!
//! A majority of each list signs the next. The first has none before it, so the replicas sign that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kedge_books::{Change, Member};
use kedge_protocol::keeper::{HasHistory, KeeperCall, SignList};
use kedge_protocol::{Refusal, Request, SignFirstList};
use kedge_rules::clearance::Clearance;
use kedge_rules::keepers::next_list;
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};
use kedge_tasks::gather;
use kedge_trust::{KeeperList, Signature, Signed};
use tokio::time::sleep;

use crate::engine::Engine;
use crate::keeper::listing::{ids, is_due, list_of, wanted};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A keeper has caught up if it holds what was applied this many polls ago.
const LAG: usize = 5;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(engine: &Engine) {
    let mut applied = VecDeque::from([None; LAG]);
    loop {
        sleep(POLL_INTERVAL).await;
        applied.push_back(engine.core.applied.borrow().entry);
        // Only an entry of its own term shows that the directory is the newest.
        let is_own = |entry: &EntryId| engine.leads().is_some_and(|won| won.term == entry.term);
        if let Some(lately) = applied.pop_front().flatten().filter(is_own) {
            engine.step_keepers(lately).await;
        }
    }
}

impl Engine {
    /// Records the next list, if one is due and its keepers hold the entry `lately`.
    async fn step_keepers(&self, lately: EntryId) -> Option<bool> {
        let (core, directory) = (&self.core, self.core.directory.load_full());
        directory.keepers().next()?;
        let (current, release) = (directory.keeper_list(&core.identity), &core.log.release);
        let (lists, wanted) = (release.keeper_lists(), wanted(&directory));
        (lists == Quorum::new(current.map(ids))).then_some(())?;
        let keepers = match lists.voters() == wanted {
            true => wanted,
            false => next_list(&lists, &wanted, |id| {
                release.is_keeper_ready(id, Some(lately))
            })?,
        };
        let statement = list_of(&directory, &core.ledger.head, &keepers)?;
        // Five keepers are replaced in turn, each by one that has only a snapshot so far. The replicas
        // are then lost, and with them the last copy of every earlier payment.
        for keeper in statement.keepers.iter().map(Member::from) {
            let (connection, call) = (
                core.host.connection(&keeper),
                HasHistory.under(core.identity),
            );
            if !lists.contains(&connection.id())
                && connection.ask(&call, CALL_TIMEOUT).await != Ok(true)
            {
                return None;
            }
        }
        let signatures = match current {
            Some(current) if current.keepers == statement.keepers => None,
            Some(current) => self.ask_keepers(current, SignList(statement.clone())).await,
            None => {
                let (request, own) = (
                    SignFirstList(statement.clone()),
                    self.sign_first_list(&statement),
                );
                self.ask_majority(&self.roster()?, request, own).await
            }
        }?;
        let signed = Signed {
            statement,
            signatures,
        };
        Some(self.record(Change::KeeperList(signed.into())).await)
    }

    /// The signatures that a majority of `current` gives for `request`.
    pub(in crate::engine) async fn ask_keepers(
        &self,
        current: &KeeperList,
        request: impl Request<Family = KeeperCall, Reply = Signature>,
    ) -> Option<Vec<Signature>> {
        let call = &request.under(self.core.identity);
        let ask = async |keeper: Member| {
            let connection = self.core.host.connection(&keeper);
            (connection.id(), connection.ask(call, CALL_TIMEOUT).await)
        };
        let list = Quorum::new([ids(current)]);
        let is_enough =
            |got: &BTreeMap<ReplicaId, Signature>| list.may_elect(|id| got.contains_key(id));
        let asked = Vec::from_iter(current.keepers.iter().map(Member::from).map(ask));
        let got = gather(asked, is_enough, Duration::ZERO).await.answers;
        is_enough(&got).then(|| got.into_values().collect())
    }

    pub fn sign_first_list(&self, first: &KeeperList) -> Result<Signature, Refusal> {
        let (core, directory) = (&self.core, self.core.directory.load());
        (core.clearance() == Clearance::Cleared
            && directory.keeper_list(&core.identity).is_none()
            && is_due(&directory, &core.ledger.head, &Quorum::default(), first))
        .then(|| core.host.setup.own_key.sign(first))
        .ok_or_else(|| Refusal::catching_up("this replica has not committed that change"))
    }
}
