//! Where a node's lineage leads.

use std::sync::{Mutex, PoisonError};

use kedge_trust::{
    Anchor, Code, Completeness, Fingerprint, Halt, KeeperList, Lineage, Pins, Roster, Route, Seqno,
    Unfollowed,
};

use crate::{Halted, Node, Refused, Stop};

/// An identity that the lineage verifies to: the one that is held, or a successor. It is adopted
/// only through [`Lead::prove`].
#[derive(Clone, Debug)]
pub struct Lead {
    pub(crate) held: Anchor,
    /// `None` from a node under the held identity that has no lineage to give.
    pub(crate) verified: Option<(Route, Lineage)>,
}

/// The last lineage that verified. Every node gives the same one, and it has many signatures.
#[derive(Default)]
pub struct Verified(Mutex<Option<(Lineage, Anchor, Pins, Route)>>);

impl Verified {
    fn route(&self, lineage: &Lineage, held: &Anchor, pins: &Pins) -> Result<Route, Unfollowed> {
        let last = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(last) = &*last()
            && (&last.0, &last.1, &last.2) == (lineage, held, pins)
        {
            return Ok(last.3.clone());
        }
        let route = lineage.verify(held, pins)?;
        *last() = Some((lineage.clone(), held.clone(), pins.clone(), route.clone()));
        Ok(route)
    }
}

/// Asks `node` what leads from `held` to its own identity, and verifies the answer.
pub async fn trace<N: Node>(node: &N, held: &Anchor, pins: &Pins) -> Result<Lead, Stop<N::Error>> {
    let is_vouched = node.is_under(held);
    if is_vouched && held.roster().is_none() {
        return Ok(Lead::staying(held));
    }
    let is_unknown = |refusal: &N::Error| refusal.code() == Some(Code::NotFound);
    let answer = match (node.lineage(held.fingerprint()).await, &pins.parent) {
        // The operators may have abandoned `held`, and recovered its parent again.
        (Err(refusal), Some(parent)) if is_unknown(&refusal) && !is_vouched => {
            node.lineage(parent.identity()).await
        }
        (answer, _) => answer,
    };
    let lineage = match answer {
        Ok(lineage) => lineage,
        Err(refusal) if is_vouched && refusal.code().is_some() => return Ok(Lead::staying(held)),
        Err(refusal) if is_unknown(&refusal) => {
            let halt = Halt::SuccessionInvalid(format!(
                "the node knows of nothing that leads from identity {} to its own",
                held.fingerprint()
            ));
            return Err(Stop::halt(halt, None, None).if_open(node).await);
        }
        Err(refusal) => return Err(Stop::Later(refusal)),
    };
    let route = match node.verified() {
        Some(verified) => verified.route(&lineage, held, pins),
        None => lineage.verify(held, pins),
    };
    match route {
        Ok(route) => Ok(Lead {
            held: held.clone(),
            verified: Some((route, lineage)),
        }),
        // A replica that has just started may not have its rosters yet.
        Err(_) if is_vouched && lineage.links.is_empty() && pins.roster.is_none() => {
            Ok(Lead::staying(held))
        }
        Err(Unfollowed { halt, why }) => {
            let why = Some(why).filter(|why| !halt.to_string().contains(why));
            let stop = Stop::Halt(Box::new(Halted {
                halt,
                claimed: lineage.claimed(held).ok(),
                why,
                is_drill: (lineage.links.iter()).any(|link| link.claims().completeness.is_drill()),
            }));
            Err(stop.if_open(node).await)
        }
    }
}

impl Lead {
    /// The identity that is held, for a node that is under it. It needs no lineage, so its proofs
    /// can be asked for beside [`trace`].
    pub fn staying(held: &Anchor) -> Self {
        Self {
            held: held.clone(),
            verified: None,
        }
    }

    pub fn anchor(&self) -> &Anchor {
        match self.route() {
            None => &self.held,
            Some(Route::Signed(followed)) => followed.anchor(),
            Some(Route::Approved(provisional)) => provisional.anchor(),
        }
    }

    /// That identity's newest roster.
    pub fn roster(&self) -> Option<&Roster> {
        self.route().map(|route| match route {
            Route::Signed(followed) => followed.roster(),
            Route::Approved(provisional) => provisional.roster(),
        })
    }

    /// That identity's newest list of keepers, if no step rests on an approval.
    pub fn keepers(&self) -> Option<&KeeperList> {
        match self.route()? {
            Route::Signed(followed) => followed.keepers(),
            Route::Approved(_) => None,
        }
    }

    pub fn is_successor(&self) -> bool {
        *self.anchor() != self.held
    }

    /// Whether `identity` is one of the successors on the way, or an approved step has superseded it.
    pub fn passes(&self, identity: Fingerprint) -> bool {
        self.lineage().is_some_and(|lineage| {
            let mut steps = (self.forsaken().iter())
                .filter_map(|(left, _)| lineage.plan_for(left.fingerprint()));
            (lineage.links.iter()).any(|link| link.signer().fingerprint() == identity)
                || steps.any(|it| it.plan.supersedes.contains(&identity))
        })
    }

    /// Whether some step rests on the operators' approval, and so may have lost something.
    pub fn is_approved(&self) -> bool {
        self.admits().is_some()
    }

    /// What such a step admits.
    pub fn admits(&self) -> Option<&Halt> {
        match self.route()? {
            Route::Approved(provisional) => Some(provisional.halt()),
            Route::Signed(_) => None,
        }
    }

    /// Each identity that such a step has left, with its last roster.
    pub fn forsaken(&self) -> &[(Anchor, Roster)] {
        match self.route() {
            Some(Route::Approved(provisional)) => provisional.forsaken(),
            _ => &[],
        }
    }

    /// The last seqno of `ended` that the recovery from it is known to have kept.
    pub fn kept_of(&self, ended: Fingerprint) -> Option<Seqno> {
        let mut links = self.lineage()?.links.iter().map(|link| link.claims());
        let link = links.find(|link| link.previous.fingerprint() == ended)?;
        Some(match link.completeness {
            Completeness::LossAccepted { after, .. } => after.min(link.last),
            _ => link.last,
        })
    }

    /// What to pin from now on, if the lineage ends at the identity that is held.
    pub fn pins(&self) -> Option<Pins> {
        match self.route()? {
            Route::Signed(followed) if !self.is_successor() => Some(followed.pins()),
            _ => None,
        }
    }

    pub fn lineage(&self) -> Option<&Lineage> {
        self.verified.as_ref().map(|(_, lineage)| lineage)
    }

    pub(crate) fn route(&self) -> Option<&Route> {
        self.verified.as_ref().map(|(route, _)| route)
    }
}
