//! The other replicas, as maintenance needs them: their files, and what they say that they hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_history::{Holdings, Peer};
use kedge_protocol::{AskHoldings, Connection, Request};
use kedge_store::{FileSource, ReplicaId};
use kedge_trust::Fingerprint;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::replica::{Replica, files};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Replicas that start together, as after a recovery, must soon know whose turn it is to upload.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Peers {
    replica: Arc<Replica>,
    identity: Fingerprint,
    stopping: CancellationToken,
    contacts: BTreeMap<ReplicaId, Contact>,
}

struct Contact {
    member: Member,
    files: Arc<dyn FileSource>,
    /// Only members are asked.
    answers: Option<(watch::Receiver<Option<Holdings>>, AbortOnDropHandle<()>)>,
}

impl Peers {
    pub fn new(
        replica: &Arc<Replica>,
        identity: Fingerprint,
        stopping: &CancellationToken,
    ) -> Self {
        Self {
            replica: replica.clone(),
            identity,
            stopping: stopping.clone(),
            contacts: BTreeMap::new(),
        }
    }

    /// Keeps in touch with just `members` and `former` ones, and gives their latest answers.
    pub fn update(&mut self, members: BTreeMap<ReplicaId, Member>, former: &[Member]) -> Vec<Peer> {
        let former = former
            .iter()
            .map(|member| (ReplicaId::of(&member.key), (member.clone(), false)));
        let members = members.into_iter().map(|(id, member)| (id, (member, true)));
        let mut wanted: BTreeMap<_, _> = former.chain(members).collect();
        wanted.remove(&self.replica.host.id);
        self.contacts.retain(|id, contact| {
            let is_same = |(member, is_member): &(Member, bool)| {
                *member == contact.member && *is_member == contact.answers.is_some()
            };
            wanted.get(id).is_some_and(is_same)
        });
        wanted.retain(|id, _| !self.contacts.contains_key(id));
        for (id, (member, is_member)) in wanted {
            let contact = Contact {
                files: files::of_peer(&self.replica.host, &member, &self.stopping),
                answers: is_member.then(|| self.keep_asking(&member)),
                member,
            };
            self.contacts.insert(id, contact);
        }
        let peer = |(id, contact): (&ReplicaId, &Contact)| Peer {
            id: *id,
            files: contact.files.clone(),
            is_member: contact.answers.is_some(),
            holdings: (contact.answers.as_ref()).and_then(|(answers, _)| answers.borrow().clone()),
        };
        self.contacts.iter().map(peer).collect()
    }

    /// A connection of its own, since a call that times out ends the one that it is on.
    fn keep_asking(
        &self,
        member: &Member,
    ) -> (watch::Receiver<Option<Holdings>>, AbortOnDropHandle<()>) {
        let host = &self.replica.host;
        let connection = Connection::new(host.setup.network.clone(), member.clone());
        let (call, (answer, answers)) = (AskHoldings.under(self.identity), watch::channel(None));
        let began = Instant::now();
        let task = tokio::spawn(async move {
            loop {
                answer.send_replace(connection.ask(&call, ANSWER_TIMEOUT).await.ok());
                sleep((began.elapsed() / 4).clamp(FIRST_POLL_INTERVAL, POLL_INTERVAL)).await;
            }
        });
        (answers, AbortOnDropHandle::new(task))
    }
}
