//! What the command asks of mirrors, and how little of their answers it believes.

use std::collections::BTreeMap;

use kedge_books::Member;
use kedge_protocol::{AskSource, Call, Refusal, SourceReport};
use kedge_restore::Warning;
use kedge_trust::{BlockHeader, Checkpoint, Code, Lineage, Link, Pins, Seqno, Term};

use super::{Machine, Step, Topic, require};
use crate::{Health, Ids, Plan, id_of};

/// A mirror cannot make the command compare more claims than this.
pub const MOST_CLAIMS: usize = 256;

/// What the identity signed, of all that a mirror says.
#[derive(Clone, Copy)]
pub struct Tip {
    pub end: Option<(Term, Checkpoint)>,
    pub committed: Option<Checkpoint>,
}

impl Tip {
    pub fn of(plan: &Plan, report: &SourceReport) -> Self {
        let header = (report.header.as_ref())
            .and_then(|signed| BlockHeader::verify(signed, &plan.anchor.key()).ok());
        let end = |BlockHeader {
                       term, size, root, ..
                   }| (term, Checkpoint { seqno: size, root });
        Self {
            end: header.map(end),
            committed: (report.checkpoint.as_ref())
                .and_then(|signed| Checkpoint::verify(signed, &plan.anchor).ok()),
        }
    }

    pub fn points(self) -> impl Iterator<Item = Checkpoint> {
        self.end
            .map(|(_, end)| end)
            .into_iter()
            .chain(self.committed)
    }
}

impl Machine {
    /// Asks every mirror that has not been asked. A drill calls none.
    pub(super) fn ask_mirrors(&mut self) {
        let all = self.plan.mirrors.iter().filter(|_| !self.plan.drill);
        let fresh = Ids::from_iter(
            all.map(id_of)
                .filter(|id| !self.rounds.mirrors.was_asked(id)),
        );
        self.call_mirrors(&fresh, None);
    }

    /// Lets the machines read from the mirrors, or sends those to where a successor has `opened`.
    pub(super) fn call_mirrors(&mut self, ids: &Ids, opened: Option<Vec<Member>>) {
        let plan = self.plan.clone();
        let ask = AskSource {
            identity: plan.anchor.fingerprint(),
            has_opened: opened.is_some(),
            // It brings their lineages, which a recovery whose disks suffice can do without.
            with_mirrors: opened.is_none() && (self.is_dry_run || self.may_lose()),
            replicas: opened.unwrap_or_else(|| plan.machines().cloned().collect()),
        };
        for mirror in plan.mirrors.iter().filter(|one| ids.contains(&id_of(one))) {
            self.health.remove(&id_of(mirror));
            self.call(Topic::Mirror, mirror, Call::Files(ask.clone().into()));
        }
    }

    fn may_lose(&self) -> bool {
        self.plan.attestation.accept_loss_after.is_some() || self.rounds.fences.answers.is_empty()
    }

    /// Each mirror that says it has gone on to a later identity, with the steps that lead there.
    fn gone_on(&self) -> impl Iterator<Item = (&str, &Lineage)> {
        let answers = self.rounds.mirrors.answers.iter();
        let lineages =
            answers.filter_map(|(id, it)| Some((self.plan.name(id), it.lineage.as_ref()?)));
        lineages.filter(|(_, lineage)| !lineage.links.is_empty())
    }

    fn is_superseded(&self, lineage: &Lineage) -> bool {
        (lineage.links.iter())
            .any(|link| self.plan.supersedes.contains(&link.signer().fingerprint()))
    }

    /// Refuses an identity whose successor a mirror has followed, by the replicas' own word.
    ///
    /// Every disk is lost after a recovery, and a backup is of the identity before. The operator goes
    /// back to that certificate, and accepts a loss after its end. The mirrors hold all that followed.
    pub(super) fn check_mirrors_current(&self) -> Result<(), Refusal> {
        let mut followed = self
            .gone_on()
            .filter(|(_, lineage)| !self.is_superseded(lineage));
        let later = followed.find_map(|(name, lineage)| {
            lineage.verify(&self.plan.anchor, &Pins::default()).ok()?;
            Some((name, lineage.links.last()?.signer().fingerprint()))
        });
        later.map_or(Ok(()), |(name, later)| {
            let message = format!(
                "identity {} was succeeded by {later}, which {name} has followed, so that mirror may \
                 hold later payments; recover with the newest certificate",
                self.plan.anchor.fingerprint()
            );
            Err(Self::superseding_hint(Refusal::new(Code::StaleIdentity, message)))
        })
    }

    /// Anyone can mint a successor, so one that nobody vouches for stops nothing.
    pub(super) fn unvouched_successor(&self) -> Option<Warning> {
        let (name, lineage) = self
            .gone_on()
            .find(|(_, lineage)| !self.is_superseded(lineage))?;
        let message = format!(
            "{name} says that it has gone on to the LATER identity {}. If that is so, it may hold \
             later payments: recover with that certificate",
            lineage.links.last()?.signer().fingerprint()
        );
        Some(Warning::new(Code::StaleIdentity, message))
    }

    /// Where the successors that mirrors have followed, and the operators abandon, left the history.
    pub(super) fn partings_on_mirrors(&self) -> impl Iterator<Item = Seqno> {
        let abandoned = self
            .gone_on()
            .filter(|(_, lineage)| self.is_superseded(lineage));
        let first = abandoned.filter_map(|(_, lineage)| lineage.links.first());
        let named =
            first.filter(|link| self.plan.supersedes.contains(&link.signer().fingerprint()));
        let signed = named
            .filter(|link| link.check_signature().is_ok())
            .map(Link::claims);
        signed.map(|link| link.lost_after().unwrap_or(link.last))
    }

    /// A mirror answers from memory, so one that is quiet is not waited for, any more than a dark one.
    pub(super) fn await_mirrors(&self) -> Step<()> {
        let is_due = |id| matches!(self.health_of(id), Health::Unheard | Health::Live);
        require(!self.rounds.mirrors.pending.iter().any(is_due))
    }

    /// The highest checkpoint that each bank has claimed to any node.
    pub(super) fn claims(&self, is_fenced: bool) -> BTreeMap<&str, Checkpoint> {
        let on_nodes = (self.reports(is_fenced).answers.values()).flat_map(|one| &one.claims);
        let mirrors = self.rounds.mirrors.answers.values();
        let on_mirrors = mirrors.flat_map(|one| one.claims.iter().take(MOST_CLAIMS));
        let mut highest = BTreeMap::new();
        for (bank, claim) in on_nodes.chain(on_mirrors) {
            let known = highest.entry(bank.as_str()).or_insert(*claim);
            *known = (*claim).max(*known);
        }
        highest
    }
}
