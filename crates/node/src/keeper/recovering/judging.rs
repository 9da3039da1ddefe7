//! Checks the signatures on what a recovery shows a keeper. The decisions are those of
//! [`kedge_rules::approvals`], [`kedge_rules::keepers`] and [`kedge_rules::opening`].

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::{Directory, Member, Proposal};
use kedge_local::changes_in;
use kedge_protocol::Refusal;
use kedge_protocol::statements::certificate_hash;
use kedge_protocol::steps::{Acceptance, KeeperGrounds, KeptSuccessor};
use kedge_restore::evidence_in;
use kedge_rules::approvals::{self, Subject};
use kedge_rules::fence::Ballot;
use kedge_rules::keepers::{self, Choice, End, Grounds, Reports};
use kedge_rules::opening::{Opening, may_record_cut};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Code, Fingerprint, Hash, RecoveryPlan, Signed, Term};

use crate::keeper::following::is_automatic;
use crate::keeper::{Held, Keeper, shares};

/// More than any two lists have. Further reports are not looked at.
pub const MOST_WORDS: usize = 256;

/// A recovery's choice, as this keeper has made it again.
pub struct Chosen {
    pub choice: Choice,
    pub reports: Reports,
    /// The hash of an earlier attempt's successor, which may be final.
    pub adopted: Option<Hash>,
    /// The listed keepers that the recovery names as having the log, the best first.
    pub sources: Vec<Member>,
}

impl Keeper {
    /// Refuses unless the `directory` at `end` allows a recovery with that `approval`. Gives the plan, if
    /// one is needed. Until the end `is_chosen`, the plan may be for a version that this keeper lacks.
    pub(super) fn approved_plan<'a>(
        &self,
        (held, directory): (&Held, &Directory),
        (end, is_chosen): (End, bool),
        approval: Option<&'a Proposal>,
    ) -> Result<Option<&'a RecoveryPlan>, Refusal> {
        let (operators, threshold) = (directory.operators(), directory.threshold());
        if threshold.needed == 1 {
            return Ok(None);
        }
        let (ledger, is_unopened) = (&held.log.ledger, end.entry.term == Term(0));
        let parent = ledger
            .chain
            .links()
            .last()
            .map(|it| it.claims().previous.fingerprint());
        let origin = (parent, parent.is_some_and(|it| self.continues(it)));
        let subject = match approval {
            Some(one) if one.identity == ledger.identity || self.continues(one.identity) => {
                Subject::Same
            }
            Some(one) if is_unopened && approvals::goes_through(one, origin, &threshold) => {
                Subject::UnopenedSuccessor
            }
            _ => Subject::Other,
        };
        let is_current = approval.map_or(Ok(()), |it| {
            approvals::check_version(it, subject, (&threshold, is_chosen))
        });
        let plan = is_current
            .and_then(|()| approvals::approved(approval, subject, (&operators, &threshold)));
        plan.map(Some)
            .map_err(|why| Refusal::new(Code::NotApproved, why))
    }

    /// Whether only recoveries that started by themselves lead from `earlier` to this keeper's identity.
    /// If those voided a plan, spares in the wrong hands could outrun the operators for ever.
    fn continues(&self, earlier: Fingerprint) -> bool {
        (self.lineage_from(earlier))
            .is_ok_and(|it| it.links.iter().all(|link| is_automatic(&it, link)))
    }
}

/// Refuses unless `directory` lists `key` as an operator's.
pub fn check_operator(directory: &Directory, key: Fingerprint) -> Result<(), Refusal> {
    directory
        .operators()
        .contains(&key)
        .then_some(())
        .ok_or_else(|| {
            let message = format!("its ledger does not list key {key} as an operator's");
            Refusal::new(Code::NotAdmitted, message)
        })
}

/// Chooses from the reports that listed keepers signed behind this attempt's fence. Only people can
/// attest that no disk was restored, or choose among branches: that of the first source.
pub fn choose(held: &Held, grounds: &KeeperGrounds, is_automatic: bool) -> Result<Chosen, Refusal> {
    let identity = held.log.ledger.identity;
    let signed = grounds.words.iter().take(MOST_WORDS).filter_map(|word| {
        let (said, answer) = (&word.statement, &word.statement.report.answer);
        let signer = ReplicaId::of(&word.signatures.first()?.signer(said)?);
        let is_of_this_fence =
            answer.identity == identity && said.fence.as_ref()?.ballot == grounds.ballot;
        (answer.keeper == signer && is_of_this_fence).then_some((signer, said))
    });
    let (mut words, mut listed) = (BTreeMap::from_iter(signed), held.lists().voters());
    // This keeper may have missed a change of the list. The newcomer, whom the operators have named
    // before that, may be the only one to know of it.
    let directory = held.log.reach.borrow().newest_directory().clone();
    listed.extend(directory.keepers().map(|one| ReplicaId::of(&one.key)));
    let known = Vec::from_iter(listed.iter().filter_map(|id| words.get(id)));
    listed.extend(known.iter().flat_map(|word| word.report.keepers.voters()));
    words.retain(|id, _| listed.contains(id));
    let reports = Reports::from_iter(words.iter().map(|(id, word)| (*id, word.report.clone())));
    let mut unnamed = BTreeSet::from_iter(reports.keys().copied());
    let mut sources = grounds.sources.clone();
    sources.retain(|it| unnamed.remove(&ReplicaId::of(&it.key)));
    let holder = grounds.sources.first().map(|it| ReplicaId::of(&it.key));
    let choice = match is_automatic {
        true => keepers::choose(identity, &reports, false),
        false => keepers::choose_by_hand(identity, &reports, grounds.is_attested, holder),
    };
    Ok(Chosen {
        choice: choice
            .map_err(|_| invalid("the keepers' reports do not prove any log to be whole"))?,
        adopted: kedge_rules::fence::adopted(words.values().flat_map(|it| &it.fence)).copied(),
        reports,
        sources,
    })
}

/// The choice that `successor` was made from, by the reports that it carries.
///
/// A thief of one keeper's key reports a record that no keeper has judged. The others would sign it.
pub fn choice_behind(held: &Held, successor: &KeptSuccessor) -> Result<Choice, Refusal> {
    let (grounds, is_automatic) = (&successor.grounds, successor.is_automatic);
    if (grounds.words.iter()).any(|it| it.statement.runner.is_some() != is_automatic) {
        return Err(invalid("it is untrue about who asked for it"));
    }
    let chosen = choose(held, grounds, is_automatic)?;
    match chosen.adopted {
        Some(_) => Err(invalid("another successor may be final")),
        None => Ok(chosen.choice),
    }
}

/// Refuses unless as many keepers have accepted that successor under that ballot as must record it.
pub fn check_accepted(
    choice: &Choice,
    (ballot, successor): (Ballot, Hash),
    acceptances: &[Signed<Acceptance>],
) -> Result<(), Refusal> {
    let answers = acceptances.iter().take(MOST_WORDS).filter_map(|word| {
        let said = &word.statement;
        let signer = ReplicaId::of(&word.signatures.first()?.signer(said)?);
        ((said.answer.keeper, said.ballot, said.successor) == (signer, ballot, successor))
            .then(|| said.answer.clone())
    });
    choice.is_final(answers).then_some(()).ok_or_else(|| {
        let message = "too few keepers have accepted that successor";
        Refusal::new(Code::Interrupted, message)
    })
}

/// Refuses `successor` unless it is what the `plan`, the `choice` and the `directory` at its end allow.
/// All else is [made again](super::remaking), or checked as it is stored.
pub fn check_successor(
    directory: &Directory,
    choice: &Choice,
    plan: Option<&RecoveryPlan>,
    successor: &KeptSuccessor,
) -> Result<(), Refusal> {
    let grounds = choice.grounds;
    let KeptSuccessor {
        opening,
        lineage,
        installation,
        is_automatic,
        ..
    } = successor;
    shares::part_to_note(lineage).map_err(|why| invalid(why.message))?;
    let (certificate, voters) = (
        Anchor::from_pem(lineage.certificate.as_bytes())?,
        successor.replicas(),
    );
    let link = (opening.head.link.as_ref()).filter(|link| {
        link.claims().completeness == choice.completeness()
            && !link.claims().operators_replaced
            && lineage.links.last() == Some(link)
    });
    let link =
        link.ok_or_else(|| invalid("its link does not say what the keepers' reports show"))?;
    if plan.is_some_and(|plan| !approvals::is_as_planned(plan, &voters, link.claims().completeness))
    {
        let what = if grounds == Grounds::Attested {
            "replicas or grounds"
        } else {
            "replicas"
        };
        let message = format!("the new identity's {what} are not those of the approved plan");
        return Err(Refusal::new(Code::NotApproved, message));
    }
    // A command that minted the key itself could sign any history with it.
    let (said, holders) = (&installation.statement, installation.signers());
    let seats = Quorum::new([voters.iter().map(|one| ReplicaId::of(&one.key)).collect()]);
    let is_in_custody = (said.certificate, said.link)
        == (certificate_hash(&lineage.certificate), link.hash())
        && holders.contains(&said.minter)
        && seats.contains(&ReplicaId::of(&said.minter))
        && seats.outlasts_a_rollback(|id| holders.iter().any(|key| ReplicaId::of(key) == *id));
    if !is_in_custody {
        return Err(invalid(
            "too few of its replicas say that they minted and stored its key",
        ));
    }
    let mut cuts = evidence_in(opening).filter(|_| *is_automatic);
    if !cuts.all(|it| may_record_cut(directory, it.seqno, choice.end.seqno)) {
        return Err(invalid("its opening has digests of an earlier cut"));
    }
    let changes = Vec::from_iter(
        changes_in(&opening.entries)
            .into_iter()
            .map(|(_, change)| change),
    );
    let opening = Opening {
        certificate: &certificate,
        voters: &voters,
        changes: &changes,
        lineage,
    };
    match is_automatic {
        true => opening.check_automatic(&choice.identity, directory, grounds),
        false => opening.check(&choice.identity, directory, plan),
    }
    .map_err(invalid)
}

pub fn invalid(why: impl std::fmt::Display) -> Refusal {
    Refusal::new(
        Code::OpeningInvalid,
        format!("it will not record that successor: {why}"),
    )
}
