//! How a keeper that has been away learns of a successor, or of keepers that it never knew.
//!
//! Once there is a list, it follows only what a majority of that has signed. A successor that rests on
//! the operators' approval alone has done without its keepers.

use std::convert::Infallible;
use std::time::Duration;

use kedge_books::Member;
use kedge_node_follow::Search;
use kedge_protocol::keeper::{AskLineage, Introduce};
use kedge_protocol::{Connection, Refusal, Request};
use kedge_rules::keepers::{Disk, Fenced};
use kedge_tasks::gather;
use kedge_trust::{Anchor, Code, Fingerprint, Lineage, Link, Pins};
use tokio::time::sleep;

use super::Keeper;

const INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the keepers' succession by `link` says that the recovery started by itself.
pub fn is_automatic(lineage: &Lineage, link: &Link) -> bool {
    let mut successions = lineage.keeper_successions.iter().map(|it| &it.statement);
    successions.any(|it| it.automatic && it.link == *link)
}

impl Keeper {
    /// Looks for a successor while the keeper has no rounds: it is loading, or a recovery has it rest.
    /// Operators may also withdraw that recovery on other keepers.
    pub(super) async fn await_successor(&self) -> Infallible {
        loop {
            if let Ok(held) = self.held(&self.identity())
                && self.stance().note.standing.fenced() == Fenced::ByOperators
                && self.stance().waking.counts()
            {
                let round = self.greet_all(&held, held.log.end().checkpoint(), true);
                self.hear(&held, round.await).await;
            }
            let fellows = Some(self.fellows()).filter(|known| !known.is_empty());
            self.follow(fellows.unwrap_or_else(|| self.contacts()))
                .await;
            sleep(INTERVAL).await;
        }
    }

    /// Keepers are named, and a recovery comes before the first list. No keeper signs its succession, so
    /// they would stay behind for good. One that has never counted, and knows of no list, has vouched for
    /// nothing. It follows as a spare does.
    pub(super) async fn follow_until_listed(&self) -> Infallible {
        let setup = &self.host.setup;
        loop {
            sleep(INTERVAL).await;
            let anchor = self.anchor.load_full();
            let identity = anchor.fingerprint();
            let is_unlisted = || {
                let standing = &self.stance().note.standing;
                standing.identity == identity
                    && matches!(standing.disk, Disk::New | Disk::Emptied)
                    && anchor.keepers().is_none()
                    && (self.directory()).is_none_or(|it| it.keeper_list(&identity).is_none())
            };
            let mut halt = None;
            if is_unlisted() {
                let search = Search::new(setup.network.clone(), Anchor::clone(&anchor), &setup.key);
                let found = search.canvass(&self.contacts(), &Pins::default()).await;
                if let Some(successor) = found.filter(|_| is_unlisted()) {
                    let _found_again = self.go_on(successor.lineage).await;
                }
                halt = search.halt();
            }
            self.life.lock().halted = halt;
        }
    }

    /// Shows a keeper that does not know this one how it came to be listed.
    pub(super) async fn introduce_to(&self, fellow: &Connection) -> Option<()> {
        let show = async |from| {
            let call = Introduce(self.lineage_from(from).ok()?.into()).under(self.identity());
            fellow
                .ask(&call, CALL_TIMEOUT)
                .await
                .ok()
                .filter(|theirs| *theirs != from)
        };
        show(show(self.identity()).await?).await.map(drop)
    }

    /// Takes up `lineage`, if it proves `caller` to be a keeper. Gives this keeper's identity.
    pub(super) async fn be_introduced(&self, caller: Fingerprint, lineage: Lineage) -> Fingerprint {
        let (anchor, directory) = (
            self.anchor.load_full(),
            self.directory().unwrap_or_default(),
        );
        let newest = lineage.check_kept(&anchor, directory.keeper_list(&anchor.fingerprint()));
        if let Some(list) = newest.ok().filter(|list| list.keys().contains(&caller)) {
            self.life.lock().later_list = Some(list);
            if !lineage.links.is_empty() {
                let _shown_again = self.go_on(lineage).await;
            }
        }
        self.identity()
    }

    /// Goes on under a successor that one of `nodes` shows.
    pub(super) async fn follow(&self, nodes: Vec<Member>) {
        let (anchor, directory) = (
            self.anchor.load_full(),
            self.directory().unwrap_or_default(),
        );
        let (call, known) = (
            &AskLineage.under(anchor.fingerprint()),
            directory.keeper_list(&anchor.fingerprint()),
        );
        let ask = async |node: Member| {
            let connection = self.host.connection(&node);
            let shown = connection.ask(call, CALL_TIMEOUT).await.and_then(|lineage| {
                let claimed = lineage.claimed(&anchor).ok().filter(|_| !lineage.links.is_empty());
                let claimed = claimed.ok_or_else(|| Refusal::catching_up("it shows no successor"))?;
                lineage.check_kept(&anchor, known).map(|_| lineage).map_err(|why| {
                    let message = format!(
                        "{} has gone on under identity {}, which this keeper does not follow: {why}. \
                         If the operator confirms it, put that certificate in its service.pem",
                        node.name,
                        claimed.fingerprint()
                    );
                    Refusal::new(Code::NotApproved, message)
                })
            });
            (connection.id(), shown)
        };
        let asked = Vec::from_iter(nodes.into_iter().map(ask));
        let got = gather(asked, |_| true, Duration::ZERO).await;
        let refused = got
            .refusals
            .into_values()
            .find(|why| why.is(Code::NotApproved));
        self.life.lock().not_following = refused.map(|why| why.message);
        if let Some(lineage) = got.answers.into_values().next() {
            let _asked_again = self.go_on(lineage).await;
        }
    }
}
