//! The rosters and successions that a ledger keeps, from which any node can give a [`Lineage`].
//!
//! Invariants: each roster follows the one before, and one that changes an identity's replicas is
//! signed by a majority of that one. Each succession has enough signatures, and a link has at most one.

use serde::{Deserialize, Serialize};

use crate::{Anchor, Fingerprint, Lineage, Link, Roster, Signed, Statement, Succession};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineageRecords {
    rosters: Vec<Signed<Roster>>,
    successions: Vec<Signed<Succession>>,
}

impl LineageRecords {
    /// Oldest first.
    pub fn rosters(&self) -> &[Signed<Roster>] {
        &self.rosters
    }

    pub fn successions(&self) -> &[Signed<Succession>] {
        &self.successions
    }

    pub fn last_roster(&self) -> Option<&Roster> {
        self.rosters.last().map(|last| &last.statement)
    }

    /// One identity's rosters, oldest first.
    pub fn rosters_of(&self, identity: &Fingerprint) -> Vec<&Roster> {
        let all = self.rosters.iter().map(|roster| &roster.statement);
        all.filter(|roster| roster.identity == *identity).collect()
    }

    pub fn has_roster(&self, roster: &Roster) -> bool {
        self.rosters.iter().any(|known| known.statement == *roster)
    }

    /// The replicas' word for `link`.
    pub fn succession_by(&self, link: &Link) -> Option<&Signed<Succession>> {
        (self.successions.iter()).find(|known| known.statement.link == *link)
    }

    /// Says whether `roster` is new. An identity's first needs no signatures, so the caller answers
    /// for it.
    pub fn add_roster(&mut self, roster: &Signed<Roster>) -> Result<bool, String> {
        let next = &roster.statement;
        if self.has_roster(next) {
            return Ok(false);
        }
        let fits = |last: &Roster| match last.identity == next.identity {
            true => last.is_replaced_by(roster),
            false => next.follows(last),
        };
        if !self.last_roster().is_none_or(fits) {
            return Err(format!(
                "roster {} does not follow the last one, by the word of a majority of it",
                next.version
            ));
        }
        self.rosters.push(roster.clone());
        Ok(true)
    }

    /// Says whether `succession` is new.
    pub fn add_succession(&mut self, succession: &Signed<Succession>) -> Result<bool, String> {
        if self.succession_by(&succession.statement.link).is_some() {
            return Ok(false);
        }
        let parent = succession.statement.link.claims().previous.fingerprint();
        succession.successor(parent, &self.rosters_of(&parent))?;
        self.successions.push(succession.clone());
        Ok(true)
    }

    /// Takes in what `lineage` adds to the past of `anchor`. It need not be trusted: the anchor's
    /// certificate fixes its first roster, and that one all before it.
    pub fn complete(&mut self, anchor: &Anchor, lineage: &Lineage) {
        let (named, identity) = (anchor.roster(), anchor.fingerprint());
        let is_named = |roster: &Roster| Some(roster.hash()) == named;
        if self.rosters_of(&identity).is_empty() {
            let mut longer = self.clone();
            for roster in &lineage.rosters {
                if longer.add_roster(roster).is_ok() && is_named(&roster.statement) {
                    *self = longer;
                    break;
                }
            }
        }
        for succession in &lineage.successions {
            let _unfit = self.add_succession(succession);
        }
    }

    /// What leads to `anchor` along `links`, which are oldest first and end in its own.
    pub fn lineage(&self, anchor: &Anchor, links: &[Link]) -> Lineage {
        Lineage::along(anchor, links, &self.rosters, &self.successions)
    }
}

/// Those of `links`, which are oldest first, that lead from the identity `from` to `anchor`.
pub fn links_between<'a>(
    links: &'a [Link],
    from: Fingerprint,
    anchor: &Anchor,
) -> Option<&'a [Link]> {
    if from == anchor.fingerprint() {
        return Some(&[]);
    }
    let endorses = |link: &Link| link.claims().previous.fingerprint() == from;
    let own = links
        .iter()
        .position(|link| link.signer() == anchor.key())?;
    Some(&links[links[..=own].iter().position(endorses)?..=own])
}
