//! Whether the signatures on this identity's recovery may still come.
//!
//! A bank halts if it is told that there are none. So a replica says that only once a majority of the
//! voters neither holds them nor is gathering them. A majority stores a succession before it is
//! published, so one of those would know. No clock decides it: on a loaded machine the signatures
//! take longer, and a bank that has lost nothing would call for a person.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::keeper::AskLineage;
use kedge_protocol::{MayBeVouchedFor, Request as _};
use kedge_rules::clearance::Clearance;
use kedge_rules::quorum::Quorum;
use kedge_tasks::{gather, offload};
use kedge_trust::{Anchor, Lineage, Link};
use tokio::time::sleep;

use super::{Engine, opened};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Vouching {
    has_gathered: AtomicBool,
    is_ruled_out: AtomicBool,
}

pub async fn run(engine: Arc<Engine>) {
    opened::gather_word(&engine).await;
    let mut clearance = engine.core.host.watch_clearance();
    while engine.core.clearance() != Clearance::Cleared {
        let _the_host_keeps_the_sender = clearance.changed().await;
    }
    engine.vouching.has_gathered.store(true, SeqCst);
    while engine.lacks_word() {
        if engine.fetch_succession().await {
            continue;
        }
        if engine.majority_rules_out_a_word().await {
            return engine.vouching.is_ruled_out.store(true, SeqCst);
        }
        sleep(PAUSE).await;
    }
}

impl Engine {
    /// Whether a caller should wait for signatures that this replica lacks.
    pub fn awaits_word(&self) -> bool {
        !self.vouching.is_ruled_out.load(SeqCst) && self.lacks_word()
    }

    pub fn may_be_vouched_for(&self) -> bool {
        !self.vouching.has_gathered.load(SeqCst)
            || !self.lacks_word()
            || self.unrecorded().is_some_and(|it| !it.is_empty())
    }

    /// Whether the last recovery could have a succession, or its plan a word, that this replica lacks.
    fn lacks_word(&self) -> bool {
        let (core, directory) = (&self.core, self.core.directory.load());
        let (records, state) = (directory.lineage(), core.host.durable_state.get());
        let noted = state.lineages.get(&core.identity);
        let is_unopened = |plan| noted.and_then(|noted| noted.opened_under(plan)).is_none();
        self.unsigned_link().is_some() || records.unopened_plan().is_some_and(is_unopened)
    }

    /// The last recovery's link, if it could have a succession that this replica lacks.
    fn unsigned_link(&self) -> Option<&Link> {
        let (core, directory) = (&self.core, self.core.directory.load());
        let (records, state) = (directory.lineage(), core.host.durable_state.get());
        let noted = state.lineages.get(&core.identity);
        core.chain.links().last().filter(|link| {
            let lists = records.keeper_lists_of(&link.claims().previous.fingerprint());
            link.claims().needs_succession(!lists.is_empty())
                && !records.has_succession_by(link)
                && !noted.is_some_and(|noted| noted.has_succession_by(link))
        })
    }

    /// Notes the succession from a keeper, and says whether that gave it.
    ///
    /// The seats restart as the recovery delivers it, and are handed the certificate alone. It would
    /// never reach the ledger, and no replica could lead a bank across that recovery.
    async fn fetch_succession(&self) -> bool {
        let Some(link) = self.unsigned_link() else {
            return false;
        };
        let (host, directory) = (self.core.host.clone(), self.core.directory.load_full());
        let call = &AskLineage.under(link.claims().previous.fingerprint());
        // Nothing else in a keeper's answer is checked here, so nothing else is kept.
        let checked = |shown: Lineage| {
            let anchor = Anchor::from_pem(shown.certificate.as_bytes()).ok()?;
            let (succession, mut records) = (
                shown.keeper_successions.last()?,
                directory.lineage().clone(),
            );
            let is_sound = anchor.fingerprint() == self.core.identity
                && succession.statement.link == *link
                && records.add_keeper_succession(succession) == Ok(true);
            is_sound.then(|| records.lineage(&anchor, slice::from_ref(link)))
        };
        let ask = async |keeper: Member| {
            let connection = host.connection(&keeper);
            let shown = connection.ask(call, CALL_TIMEOUT).await;
            (connection.id(), shown.map(checked))
        };
        let asked = Vec::from_iter(directory.keepers().cloned().map(ask));
        let is_enough = |got: &BTreeMap<_, Option<_>>| got.values().any(Option::is_some);
        let got = gather(asked, is_enough, Duration::ZERO).await.answers;
        let Some(lineage) = got.into_values().flatten().next() else {
            return false;
        };
        let noting = move || (host.durable_state).update(|state| state.note_lineage(lineage));
        match offload(noting).await {
            Ok(()) => self.lineage_noted.notify_one(),
            Err(cause) => self.core.host.fail(cause),
        }
        self.unsigned_link().is_none()
    }

    async fn majority_rules_out_a_word(&self) -> bool {
        let (host, call) = (&self.core.host, &MayBeVouchedFor.under(self.core.identity));
        let ask = async |member: Member| {
            let connection = host.connection(&member);
            let answer = match member.key == host.setup.key {
                true => Ok(self.may_be_vouched_for()),
                false => connection.ask(call, CALL_TIMEOUT).await,
            };
            (connection.id(), answer)
        };
        let membership = self.membership();
        let quorum = Quorum::new(membership.voters);
        let is_enough = |got: &BTreeMap<_, bool>| quorum.may_elect(|id| got.contains_key(id));
        let asked = Vec::from_iter(membership.members.into_values().map(ask));
        let got = gather(asked, is_enough, PAUSE).await.answers;
        is_enough(&got) && !got.into_values().any(|may| may)
    }
}
