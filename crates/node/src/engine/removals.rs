//! The leader refuses a removal that would let one more restart close the service until a recovery.

use futures::future::join_all;
use kedge_books::{Change, Directory, Precondition, Reply, Request};
use kedge_protocol::{Acknowledgement, Refusal, Removals};
use kedge_rules::quorum::Quorum;
use kedge_rules::removal;
use kedge_store::ReplicaId;
use kedge_trust::Fingerprint;

use super::Engine;
use super::members::{by_id, is_cleared};

/// A replica that is only busy may miss one.
const ROLLS_BEFORE_REFUSAL: usize = 3;

const FORCE: &str = "If a node must go now, as when its keys are stolen, add --force, or the header \
    `Kedge-Force: true`. Where operators must approve, that takes a new plan with --force";

impl Engine {
    /// Applies a request here, as the leader, unless it leaves too few nodes at work. One such is
    /// judged at a time, by the directory at the end of the log.
    pub(super) async fn propose_checked(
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
        while let Request::Changes(changes) = request.plain() {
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
        self.check_disks(listed, &after).await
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
