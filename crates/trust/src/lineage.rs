//! All that leads from one identity to a later one, as any node may tell it. `follow` verifies it.

mod layout;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Anchor, ApprovedPlan, Chain, Epoch, Fingerprint, Halt, KeeperList, KeeperSuccession, Link,
    Opened, Policy, Roster, Signed, Statement, Succession,
};

/// The reply to `GET /v1/succession`. Each list is oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Lineage {
    /// The node's certificate, in PEM form.
    pub certificate: String,
    /// Each later identity's endorsement of its parent.
    pub links: Vec<Link>,
    /// Every roster of those identities. One that a certificate names needs no signatures.
    pub rosters: Vec<Signed<Roster>>,
    /// One for each link, unless the replicas signed none.
    pub successions: Vec<Signed<Succession>>,
    /// The last policy of each of those identities. One that a certificate names needs no signatures.
    #[serde(default)]
    pub policies: Vec<Signed<Policy>>,
    /// The plan of each recovery that banks may follow by its approvals.
    #[serde(default)]
    pub plans: Vec<ApprovedPlan>,
    /// For each of those plans, what opened under it.
    #[serde(default)]
    pub opened: Vec<Signed<Opened>>,
    /// Every list of those identities' keepers. One that a certificate names needs no signatures.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keeper_lists: Vec<Signed<KeeperList>>,
    /// One for each link from an identity with keepers, unless they signed none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keeper_successions: Vec<Signed<KeeperSuccession>>,
}

impl Lineage {
    /// The identity that the node says is the newest, if the links lead from it back to `held`.
    /// That shows nothing: it is for a person to look at, and perhaps to accept.
    pub fn claimed(&self, held: &Anchor) -> Result<Anchor, Halt> {
        let claimed = Anchor::from_pem(self.certificate.as_bytes()).map_err(Halt::invalid)?;
        let reaches = match self.links.first().map(Link::claims) {
            None => claimed == *held,
            Some(first) => {
                let back_to = Epoch(first.epoch.0.saturating_sub(1));
                let chain = Chain::walk(&claimed, &self.links, back_to).map_err(Halt::invalid)?;
                chain.links() == self.links && first.previous == held.key()
            }
        };
        let foreign = || {
            format!(
                "identity {} does not descend from {}",
                claimed.fingerprint(),
                held.fingerprint()
            )
        };
        if reaches {
            Ok(claimed)
        } else {
            Err(Halt::invalid(foreign()))
        }
    }

    /// The replicas' word for `link`.
    pub fn succession_by(&self, link: &Link) -> Option<&Signed<Succession>> {
        (self.successions.iter()).find(|one| one.statement.link == *link)
    }

    /// The keepers' word for `link`.
    pub fn keeper_succession_by(&self, link: &Link) -> Option<&Signed<KeeperSuccession>> {
        (self.keeper_successions.iter()).find(|one| one.statement.link == *link)
    }

    /// Whether its successions say that every one of its recoveries started by itself.
    pub fn is_unattended(&self) -> bool {
        let mut successions = self
            .links
            .iter()
            .map(|link| self.keeper_succession_by(link));
        successions.all(|it| it.is_some_and(|it| it.statement.automatic))
    }

    /// Whether it has the replicas' word for `link`, or the keepers'.
    pub fn has_succession_by(&self, link: &Link) -> bool {
        self.succession_by(link).is_some() || self.keeper_succession_by(link).is_some()
    }

    /// The last policy of `identity`.
    pub fn policy_of(&self, identity: &Fingerprint) -> Option<&Policy> {
        let mut policies = self.policies.iter().map(|one| &one.statement);
        policies.rfind(|policy| policy.identity == *identity)
    }

    /// The last plan that was approved for a recovery of `identity`.
    pub fn plan_for(&self, identity: Fingerprint) -> Option<&ApprovedPlan> {
        (self.plans.iter()).rfind(|one| one.approval.statement.identity == identity)
    }

    /// The word of `approved`'s replicas on what opened under it.
    pub fn opened_under(&self, approved: &ApprovedPlan) -> Option<&Signed<Opened>> {
        let approval = approved.approval.statement.hash();
        (self.opened.iter()).find(|one| one.statement.approval == approval)
    }

    /// Whether the last link could have a succession, and has none here. A node may simply not have
    /// been given it yet.
    pub fn lacks_last_succession(&self) -> bool {
        self.links.last().is_some_and(|link| {
            let parent = link.claims().previous.fingerprint();
            let has_keepers =
                (self.keeper_lists.iter()).any(|one| one.statement.identity == parent);
            link.claims().needs_succession(has_keepers)
                && (self.rosters.iter()).any(|one| one.statement.identity == parent)
                && !self.has_succession_by(link)
        })
    }

    /// Whether some step can be followed only by an approval, and the last plan still lacks its
    /// replicas' word. Keepers also sign for a recovery that admits a possible loss.
    pub fn awaits_opened(&self) -> bool {
        let is_signed =
            |link: &Link| link.claims().may_be_followed() && self.has_succession_by(link);
        !self.links.iter().all(is_signed)
            && (self.plans.last()).is_some_and(|last| self.opened_under(last).is_none())
    }

    /// Whether it has the word of the keepers, the old replicas or the new on its last step.
    pub fn is_vouched_for(&self) -> bool {
        (self.links.last()).is_some_and(|link| self.has_succession_by(link))
            || (self.opened.iter()).any(|one| one.statement.certificate == self.certificate)
    }

    /// Adds what `other`, which leads to the same identity, has beyond this. Nothing is verified.
    pub fn supplement(&mut self, other: &Self) {
        fn add<T: Clone, K: Ord>(own: &mut Vec<T>, others: &[T], key: impl Fn(&T) -> K) {
            // Only the last steps are ever missing.
            let known = BTreeSet::from_iter(own.iter().rev().take(others.len() + 1).map(&key));
            own.extend(
                others
                    .iter()
                    .filter(|one| !known.contains(&key(one)))
                    .cloned(),
            );
        }
        let own = self
            .links
            .first()
            .map(|link| link.claims().previous.fingerprint());
        let own = own.or(Anchor::from_pem(self.certificate.as_bytes())
            .ok()
            .map(|own| own.fingerprint()));
        let part = own.and_then(|first| other.since(first));
        let other = part.as_ref().unwrap_or(other);
        let newest = self.rosters.last().map(|last| last.statement.version);
        let later = |roster: &&Signed<Roster>| Some(roster.statement.version) > newest;
        self.rosters
            .extend(other.rosters.iter().filter(later).cloned());
        add(&mut self.successions, &other.successions, |one| {
            one.statement.link.hash()
        });
        let newest = self.keeper_lists.last().map(|last| last.statement.version);
        let later = |list: &&Signed<KeeperList>| Some(list.statement.version) > newest;
        (self.keeper_lists).extend(other.keeper_lists.iter().filter(later).cloned());
        let kept = &other.keeper_successions;
        add(&mut self.keeper_successions, kept, |one| {
            one.statement.link.hash()
        });
        add(&mut self.policies, &other.policies, |one| {
            one.statement.identity
        });
        add(&mut self.plans, &other.plans, |one| {
            one.approval.statement.hash()
        });
        add(&mut self.opened, &other.opened, |one| {
            one.statement.approval
        });
    }

    /// The part from the identity `from` on, if that is in it.
    pub fn since(&self, from: Fingerprint) -> Option<Self> {
        let anchor = Anchor::from_pem(self.certificate.as_bytes()).ok()?;
        let links = crate::links_between(&self.links, from, &anchor)?;
        Some(self.parts().along(&anchor, links))
    }

    /// No more than the last `steps` recoveries.
    #[must_use]
    pub fn last(&self, steps: usize) -> Self {
        let first = self.links.get(self.links.len().saturating_sub(steps));
        let part = first.and_then(|link| self.since(link.claims().previous.fingerprint()));
        part.unwrap_or_else(|| self.clone())
    }

    fn parts(&self) -> Parts<'_> {
        Parts {
            rosters: &self.rosters,
            successions: &self.successions,
            policies: &self.policies,
            plans: &self.plans,
            opened: &self.opened,
            keeper_lists: &self.keeper_lists,
            keeper_successions: &self.keeper_successions,
        }
    }
}

/// The lists from which a lineage is picked.
pub(crate) struct Parts<'a> {
    pub rosters: &'a [Signed<Roster>],
    pub successions: &'a [Signed<Succession>],
    pub policies: &'a [Signed<Policy>],
    pub plans: &'a [ApprovedPlan],
    pub opened: &'a [Signed<Opened>],
    pub keeper_lists: &'a [Signed<KeeperList>],
    pub keeper_successions: &'a [Signed<KeeperSuccession>],
}

impl Parts<'_> {
    /// Picks out what belongs to `links`, which are oldest first and lead to `anchor`.
    pub fn along(&self, anchor: &Anchor, links: &[Link]) -> Lineage {
        fn pick<T: Clone>(all: &[T], belongs: impl Fn(&T) -> bool) -> Vec<T> {
            all.iter().filter(|one| belongs(one)).cloned().collect()
        }
        let parent = |link: &Link| link.claims().previous.fingerprint();
        let (parents, own) = (
            BTreeSet::from_iter(links.iter().map(parent)),
            anchor.fingerprint(),
        );
        let is_on_the_way = |identity| identity == own || parents.contains(&identity);
        let link_hashes = BTreeSet::from_iter(links.iter().map(Link::hash));
        let plans = pick(self.plans, |one| {
            parents.contains(&one.approval.statement.identity)
        });
        let approvals = BTreeSet::from_iter(plans.iter().map(|one| one.approval.statement.hash()));
        let by_identity =
            (self.policies).chunk_by(|a, b| a.statement.identity == b.statement.identity);
        let last_policies = by_identity.filter_map(<[_]>::last);
        Lineage {
            certificate: anchor.pem().into(),
            links: links.to_vec(),
            rosters: pick(self.rosters, |one| is_on_the_way(one.statement.identity)),
            successions: pick(self.successions, |one| {
                link_hashes.contains(&one.statement.link.hash())
            }),
            policies: last_policies
                .filter(|last| is_on_the_way(last.statement.identity))
                .cloned()
                .collect(),
            opened: pick(self.opened, |one| {
                approvals.contains(&one.statement.approval)
            }),
            plans,
            keeper_lists: pick(self.keeper_lists, |one| {
                is_on_the_way(one.statement.identity)
            }),
            keeper_successions: pick(self.keeper_successions, |one| {
                link_hashes.contains(&one.statement.link.hash())
            }),
        }
    }
}
