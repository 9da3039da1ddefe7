//! The other nodes, as the upkeep needs them: their files, and what they say that they hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use kedge_books::Member;
use kedge_history::{Holdings, Peer, Seqnos};
use kedge_protocol::{AskChecked, AskHoldings, Connection, Request};
use kedge_store::{FileSource, Membership, ReplicaId};
use kedge_tasks::watch;
use kedge_trust::Fingerprint;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Host;
use crate::replica::files_over;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Replicas that start together, as after a recovery, must soon know whose turn it is to upload.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Holders {
    host: Arc<Host>,
    identity: Fingerprint,
    stopping: CancellationToken,
    contacts: BTreeMap<ReplicaId, Contact>,
    wants_checks: Arc<AtomicBool>,
}

/// What a member last said, if it answered.
#[derive(Clone, Default)]
struct Heard {
    holdings: Option<Holdings>,
    checked: Option<Seqnos>,
}

struct Contact {
    member: Member,
    files: Arc<dyn FileSource>,
    /// Only members are asked.
    answers: Option<(watch::Receiver<Heard>, AbortOnDropHandle<()>)>,
}

impl Holders {
    pub fn new(host: &Arc<Host>, identity: Fingerprint, stopping: &CancellationToken) -> Self {
        Self {
            host: host.clone(),
            identity,
            stopping: stopping.clone(),
            contacts: BTreeMap::new(),
            wants_checks: Arc::default(),
        }
    }

    /// Whether to ask the members what they have verified in the archive, too.
    pub fn ask_for_checks(&self, is_wanted: bool) {
        self.wants_checks.store(is_wanted, Relaxed);
    }

    /// Keeps in touch with just `members` and `former` ones, and gives their latest answers.
    pub fn update(&mut self, membership: Membership, former: &[Member]) -> Vec<Peer> {
        let Membership {
            members, voters, ..
        } = membership;
        let former = former
            .iter()
            .map(|member| (ReplicaId::of(&member.key), (member.clone(), false)));
        let members = members.into_iter().map(|(id, member)| (id, (member, true)));
        let mut wanted: BTreeMap<_, _> = former.chain(members).collect();
        wanted.remove(&self.host.id);
        self.contacts.retain(|id, contact| {
            let is_same = |(member, is_member): &(Member, bool)| {
                *member == contact.member && *is_member == contact.answers.is_some()
            };
            wanted.get(id).is_some_and(is_same)
        });
        wanted.retain(|id, _| !self.contacts.contains_key(id));
        for (id, (member, is_member)) in wanted {
            let contact = Contact {
                files: files_over(self.connect(&member), &self.stopping),
                answers: is_member.then(|| self.keep_asking(&member)),
                member,
            };
            self.contacts.insert(id, contact);
        }
        let peer = |(id, contact): (&ReplicaId, &Contact)| {
            let heard = (contact.answers.as_ref()).map(|(answers, _)| answers.borrow().clone());
            let Heard { holdings, checked } = heard.unwrap_or_default();
            Peer {
                id: *id,
                files: contact.files.clone(),
                is_member: contact.answers.is_some(),
                votes: voters.iter().any(|set| set.contains(id)),
                holdings,
                checked,
            }
        };
        self.contacts.iter().map(peer).collect()
    }

    /// The folder that this replica was started to import, as a former member that holds history.
    pub fn imported(&self) -> Option<Peer> {
        Some(Peer {
            id: ReplicaId::default(),
            files: self.host.setup.import.clone()?,
            is_member: false,
            votes: false,
            holdings: None,
            checked: None,
        })
    }

    /// A connection of its own, since a call that times out ends the one that it is on.
    fn connect(&self, member: &Member) -> Connection {
        Connection::new(self.host.setup.network.clone(), member.clone())
    }

    fn keep_asking(&self, member: &Member) -> (watch::Receiver<Heard>, AbortOnDropHandle<()>) {
        let connection = self.connect(member);
        let (identity, wants_checks) = (self.identity, self.wants_checks.clone());
        let (began, (answer, answers)) = (Instant::now(), watch::channel(Heard::default()));
        let task = tokio::spawn(async move {
            loop {
                // In this order, so that the holdings cover the checks.
                let checked = match wants_checks.load(Relaxed) {
                    true => connection
                        .ask(&AskChecked.under(identity), ANSWER_TIMEOUT)
                        .await
                        .ok(),
                    false => None,
                };
                let holdings = connection
                    .ask(&AskHoldings.under(identity), ANSWER_TIMEOUT)
                    .await
                    .ok();
                answer.send_replace(Heard { holdings, checked });
                sleep((began.elapsed() / 4).clamp(FIRST_POLL_INTERVAL, POLL_INTERVAL)).await;
            }
        });
        (answers, AbortOnDropHandle::new(task))
    }
}
