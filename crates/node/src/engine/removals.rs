//! The leader refuses a removal that would stop payments, or after which one more restart could close
//! the service until a recovery.

use std::time::Duration;

use futures::future::join_all;
use kedge_books::{Change, Directory, Member, Precondition, Reply, Request};
use kedge_protocol::{Acknowledgement, CallRoll, Refusal, Removals, Request as _};
use kedge_rules::quorum::Quorum;
use kedge_rules::removal;
use kedge_rules::sites::Sites;
use kedge_store::ReplicaId;
use kedge_trust::{Code, Fingerprint};
use tokio::time::timeout;

use super::Engine;
use super::members::{by_id, is_cleared};

/// A replica that is only busy may miss one.
const ROLLS_BEFORE_REFUSAL: usize = 3;
/// Longer than a node that has just failed still passes for one that answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

const FORCE: &str = "If a node must go now, as when its keys are stolen, add --force, or the header \
    `Kedge-Force: true`. Where operators must approve, that takes a new plan with --force";

impl Engine {
    /// Applies a request that another replica has passed on.
    pub async fn propose_forwarded(
        &self,
        key: Fingerprint,
        request: Request,
        precondition: Option<Precondition>,
        removals: Option<Removals>,
    ) -> Result<Acknowledgement, Refusal> {
        if removals == Some(Removals::Forced) || !request.removes_a_log_holder() {
            return self
                .propose(key, request, precondition, Removals::Forced)
                .await;
        }
        Box::pin(self.propose_checked(key, request, precondition)).await
    }

    /// Applies a request here, as the leader, unless it leaves too few nodes at work. One such is
    /// judged at a time, by the directory at the end of the log.
    pub async fn propose_checked(
        &self,
        key: Fingerprint,
        request: Request,
        precondition: Option<Precondition>,
    ) -> Result<Acknowledgement, Refusal> {
        let _one_at_a_time = self.removing.lock().await;
        let newest = || {
            let release = &self.core.log.release;
            let leads = self.has_majority() && release.has_signed_in(self.term());
            (release.newest_directory().filter(|_| leads)).ok_or_else(Refusal::no_leader)
        };
        let mut listed = newest()?;
        while let Request::Changes(changes) = &request {
            if let Err(why) = self.check_removals(&listed, changes).await {
                let tip = self.log_summary().last.ok_or_else(Refusal::no_leader)?;
                self.confirm_refusal(&why, tip).await?;
                let (reply, checkpoint) = (Reply::Changes(Err(why)), None);
                return Ok(Acknowledgement { reply, checkpoint });
            }
            // A forced removal may have been made while a dark replica kept the roll waiting.
            let checked = std::mem::replace(&mut listed, newest()?);
            if checked.log_holders().eq(listed.log_holders()) {
                break;
            }
        }
        self.propose(key, request, precondition, Removals::Checked)
            .await
    }

    async fn check_removals(&self, listed: &Directory, changes: &[Change]) -> Result<(), String> {
        let mut after = listed.clone();
        for change in changes {
            let _the_executor_judges_that = after.apply(change);
        }
        if removal::mistakes_replicas(listed, changes, &after) {
            return Err(format!(
                "a spare that is to be removed is a replica now, and only {} would be left. Give \
                 the seats back first, or in the same plan, with `kedge apply`. {FORCE}",
                after.replicas().len()
            ));
        }
        self.check_sites(listed, &after).await?;
        self.check_disks(listed, &after).await
    }

    /// A node that is added counts if it runs, since it is fed at once.
    async fn check_sites(&self, listed: &Directory, after: &Directory) -> Result<(), String> {
        let (now, next) = (Sites::of(listed), Sites::of_listed(after));
        // The executor refuses to leave too few sites on the list.
        if next.needed() <= 1 || !next.suffice(|_| true) {
            return Ok(());
        }
        let mut added = by_id(after.log_holders());
        added.retain(|id, _| now.mates(*id).is_none());
        let mut run = join_all(added.values().map(|node| self.is_running(node)))
            .await
            .into_iter();
        added.retain(|_, _| run.next() == Some(true));
        let is_new = |id: &ReplicaId| added.contains_key(id);
        let works = |id: &ReplicaId| is_new(id) || self.core.log.release.is_answering(id);
        let answered = self.until_answered(|_, has| next.suffice(|id| is_new(id) || has(id)));
        let _ = timeout(ANSWER_TIMEOUT, answered).await;
        if next.suffice(works) || !now.suffice(works) {
            return Ok(());
        }
        Err(format!(
            "payments would stop, since they need {} sites and only these would have a node at work: \
             {}. Start another node of its site, or lower the number with `kedge policy \
             --sites-needed`. {FORCE}",
            next.needed(),
            Vec::from_iter(next.with(works)).join(", ")
        ))
    }

    /// One that is not listed yet may hang up on this replica, but only after it has proved its key.
    async fn is_running(&self, node: &Member) -> bool {
        let (connection, call) = (
            self.core.host.connection(node),
            CallRoll.under(self.core.identity),
        );
        let answer = connection.ask(&call, ANSWER_TIMEOUT).await;
        !answer.is_err_and(|why| why.is(Code::Unreachable))
    }

    /// A replica that is added counts, since none leaves before that one votes.
    async fn check_disks(&self, listed: &Directory, after: &Directory) -> Result<(), String> {
        let quorum = |of: &Directory| Quorum::new([by_id(of.replicas()).into_keys().collect()]);
        let (now, next) = (quorum(listed), quorum(after));
        if next == now {
            return Ok(());
        }
        // One that is no longer listed still votes while it waits for a newcomer, and leaves without it.
        let (voters, members) = (self.log_summary().quorum, self.membership().members);
        let voting = members.iter().filter(|(id, _)| voters.contains(id));
        let asked = by_id(voting.map(|(_, voter)| voter).chain(listed.replicas()));
        let mut idle = Vec::from_iter(asked.into_values());
        for _ in 0..ROLLS_BEFORE_REFUSAL {
            let mut work = join_all(idle.iter().map(|it| is_cleared(self, it)))
                .await
                .into_iter();
            idle.retain(|_| work.next() == Some(false));
            let works = |id: &ReplicaId| idle.iter().all(|it| ReplicaId::of(&it.key) != *id);
            let leaves_too_few = |from| removal::leaves_too_few_disks(from, &next, works);
            if idle.is_empty() || !(leaves_too_few(&now) || leaves_too_few(&voters)) {
                return Ok(());
            }
        }
        Err(format!(
            "too few replicas would be at work to reopen after a restart. These are not at work: {}. \
             Start, replace or remove them first. {FORCE}",
            Vec::from_iter(idle.iter().map(|replica| replica.name.as_str())).join(", ")
        ))
    }
}
