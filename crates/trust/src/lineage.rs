//! Following a service forwards, from a certificate that is held to its newest.
//!
//! ```text
//! certificate ──names──► roster ──majority signs──► roster … ──sign──► succession ──► certificate …
//! ```
//!
//! Any node may supply the [`Lineage`], and none is trusted. Endorsements prove nothing forwards,
//! since anyone can mint one: here they only say why a person must decide.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Chain, Code, Completeness, Epoch, Fingerprint, Link, Roster, Seqno, Signed, Statement,
    Succession,
};

/// All that leads from one identity to a node's own. It is the reply to `GET /v1/succession`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The node's certificate, in PEM form.
    pub certificate: String,
    /// Each later identity's endorsement of its parent, oldest first.
    pub links: Vec<Link>,
    /// Every roster of those identities, oldest first. One that a certificate names needs no
    /// signatures.
    pub rosters: Vec<Signed<Roster>>,
    /// One for each link, unless the replicas signed none.
    pub successions: Vec<Signed<Succession>>,
}

/// Where a verified [`Lineage`] leads. The caller must still find its newest
/// [checkpoint](crate::Checkpoint) in that identity's history before it sends a payment.
#[derive(Clone, Debug)]
pub struct Followed {
    anchor: Anchor,
    roster: Roster,
}

impl Followed {
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// The newest roster, which the caller pins from now on.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }
}

/// Why a caller does not follow by itself, the gravest first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Halt {
    #[error(
        "identity {identity} (epoch {epoch}) says that transactions after seqno {after} may be lost"
    )]
    LossAccepted {
        epoch: Epoch,
        identity: Fingerprint,
        after: Seqno,
    },
    #[error(
        "identity {identity} (epoch {epoch}) says that it rests on the operator's word that a bare \
         majority of disks was intact"
    )]
    DisksAttested { epoch: Epoch, identity: Fingerprint },
    #[error("the succession is invalid: {0}")]
    SuccessionInvalid(String),
    #[error("the service's history does not hold seqno {0} as this caller saw it committed")]
    HistoryDiverged(Seqno),
}

impl Halt {
    pub fn code(&self) -> Code {
        match self {
            Self::LossAccepted { .. } => Code::LossAccepted,
            Self::DisksAttested { .. } => Code::DisksAttested,
            Self::SuccessionInvalid(_) => Code::SuccessionInvalid,
            Self::HistoryDiverged(_) => Code::HistoryDiverged,
        }
    }

    /// What `link` itself admits.
    fn claimed_by(link: &Link) -> Option<Self> {
        let (epoch, identity) = (link.claims().epoch, link.signer().fingerprint());
        match link.claims().completeness {
            Completeness::Quorum { .. } | Completeness::MajorityRunning { .. } => {
                link.claims().operators_replaced.then(|| {
                    invalid(format!(
                        "identity {identity} says that root on the replicas replaced the operators"
                    ))
                })
            }
            Completeness::LossAccepted { after, .. } => Some(Self::LossAccepted {
                epoch,
                identity,
                after,
            }),
            Completeness::MajorityAttested { .. } => Some(Self::DisksAttested { epoch, identity }),
            Completeness::Drill { .. } => Some(invalid(format!("identity {identity} is a drill"))),
        }
    }
}

fn invalid(why: impl ToString) -> Halt {
    Halt::SuccessionInvalid(why.to_string())
}

impl Lineage {
    /// Verifies every step from `held`. `pinned` is the newest roster that the caller has verified.
    ///
    /// A thief holds the keys of four machines that were replaced one by one. They are a majority
    /// of the certificate's roster, and sign a successor. A caller who has pinned a later roster
    /// sees that this path goes around it.
    pub fn follow(&self, held: &Anchor, pinned: Option<&Roster>) -> Result<Followed, Halt> {
        let claimed = self.claimed(held)?;
        if let Some(halt) = self.links.iter().filter_map(Halt::claimed_by).min() {
            return Err(halt);
        }
        let (mut anchor, mut rest) = (held.clone(), &self.rosters[..]);
        let mut rosters = take_rosters(&anchor, None, &mut rest)?;
        let pinned = pinned.filter(|pinned| pinned.identity == held.fingerprint());
        if let Some(pinned) = pinned.filter(|pinned| !rosters.contains(pinned)) {
            return Err(invalid(format!(
                "it leaves out roster {}, which this caller has seen",
                pinned.version
            )));
        }
        for link in &self.links {
            let epoch = link.claims().epoch;
            let succession = self
                .successions
                .iter()
                .find(|one| one.statement.link == *link);
            anchor = succession
                .ok_or_else(|| "the replicas signed none".to_owned())
                .and_then(|succession| succession.successor(anchor.fingerprint(), &rosters))
                .map_err(|why| invalid(format!("for epoch {epoch}, {why}")))?;
            rosters = take_rosters(&anchor, rosters.last().copied(), &mut rest)?;
        }
        assert_eq!(anchor, claimed, "the links were walked back from it");
        let roster = rosters[rosters.len() - 1].clone();
        Ok(Followed { anchor, roster })
    }

    /// The identity that the node says is the newest, if the links lead from it back to `held`.
    /// That shows nothing: it is for a person to look at, and perhaps to accept.
    pub fn claimed(&self, held: &Anchor) -> Result<Anchor, Halt> {
        let claimed = Anchor::from_pem(self.certificate.as_bytes()).map_err(invalid)?;
        let reaches = match self.links.first().map(Link::claims) {
            None => claimed == *held,
            Some(first) => {
                let back_to = Epoch(first.epoch.0.saturating_sub(1));
                let chain = Chain::walk(&claimed, &self.links, back_to).map_err(invalid)?;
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
            Err(invalid(foreign()))
        }
    }

    /// Whether the last link could have a succession, and has none here. A node may simply not have
    /// been given it yet.
    pub fn lacks_last_succession(&self) -> bool {
        self.links.last().is_some_and(|link| {
            let parent = link.claims().previous.fingerprint();
            link.claims().may_be_followed()
                && (self.rosters.iter()).any(|one| one.statement.identity == parent)
                && !(self.successions.iter()).any(|one| one.statement.link == *link)
        })
    }

    /// The part from the identity `from` on, if that is in it.
    pub fn since(&self, from: Fingerprint) -> Option<Self> {
        let anchor = Anchor::from_pem(self.certificate.as_bytes()).ok()?;
        let links = crate::links_between(&self.links, from, &anchor)?;
        Some(Self::along(
            &anchor,
            links,
            &self.rosters,
            &self.successions,
        ))
    }

    /// No more than the last `steps` recoveries.
    #[must_use]
    pub fn last(&self, steps: usize) -> Self {
        let first = self.links.get(self.links.len().saturating_sub(steps));
        let part = first.and_then(|link| self.since(link.claims().previous.fingerprint()));
        part.unwrap_or_else(|| self.clone())
    }

    /// Picks out what belongs to `links`, which are oldest first and lead to `anchor`.
    pub(crate) fn along(
        anchor: &Anchor,
        links: &[Link],
        rosters: &[Signed<Roster>],
        successions: &[Signed<Succession>],
    ) -> Self {
        let parents = links
            .iter()
            .map(|link| link.claims().previous.fingerprint());
        let identities = BTreeSet::from_iter(parents.chain([anchor.fingerprint()]));
        let is_of_one = |roster: &&Signed<Roster>| identities.contains(&roster.statement.identity);
        let is_by_one = |signed: &&Signed<Succession>| links.contains(&signed.statement.link);
        Self {
            certificate: anchor.pem().into(),
            links: links.to_vec(),
            rosters: rosters.iter().filter(is_of_one).cloned().collect(),
            successions: successions.iter().filter(is_by_one).cloned().collect(),
        }
    }

    /// What a caller follows from now on, once a person has accepted `anchor`.
    pub fn accept(&self, anchor: &Anchor) -> Result<Followed, Halt> {
        let is_earlier =
            |roster: &&Signed<Roster>| roster.statement.identity != anchor.fingerprint();
        let mut rest = &self.rosters[self.rosters.iter().take_while(is_earlier).count()..];
        let rosters = take_rosters(anchor, None, &mut rest)?;
        Ok(Followed {
            anchor: anchor.clone(),
            roster: rosters[rosters.len() - 1].clone(),
        })
    }
}

/// Takes `anchor`'s rosters from the start of `rest`: the one that its certificate names, which
/// follows `before` if that is given, and then each that a majority of the last has signed.
fn take_rosters<'a>(
    anchor: &Anchor,
    before: Option<&Roster>,
    rest: &mut &'a [Signed<Roster>],
) -> Result<Vec<&'a Roster>, Halt> {
    let identity = anchor.fingerprint();
    let named = anchor.roster().ok_or_else(|| {
        invalid(format!("the certificate of identity {identity} names no roster, so its successor is handed out by hand"))
    })?;
    let first = rest.split_off_first().map(|first| &first.statement);
    let is_named = |first: &&Roster| {
        first.hash() == named
            && first.identity == identity
            && before.is_none_or(|before| first.follows(before))
    };
    let missing = || {
        invalid(format!(
            "it lacks the roster that identity {identity} began with"
        ))
    };
    let mut rosters = vec![first.filter(is_named).ok_or_else(missing)?];
    while let Some(next) = rest
        .first()
        .filter(|next| next.statement.identity == identity)
    {
        if !rosters[rosters.len() - 1].is_replaced_by(next) {
            let version = next.statement.version;
            return Err(invalid(format!(
                "roster {version} is not signed by a majority of the one before"
            )));
        }
        rosters.push(&next.statement);
        rest.split_off_first();
    }
    Ok(rosters)
}
