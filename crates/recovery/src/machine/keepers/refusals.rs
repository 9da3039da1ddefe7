//! Why a recovery cannot go through its keepers, or may not go without them.

use std::cmp::Ordering;

use kedge_books::{Member, Principal};
use kedge_protocol::Refusal;
use kedge_restore::Warning;
use kedge_rules::discard::Loss;
use kedge_rules::keepers::{self, PossibleLoss};
use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Code};

use super::Kept;
use crate::id_of;
use crate::machine::Machine;
use crate::machine::choose::is_serving;
use crate::machine::refusals::grouped;
use crate::outcome::names;
use crate::round::{Obstacle, Round};

const LAST_RESORT: &str = "take the last resort: start three keepers or more on empty disks, and add \
                           --without-keepers, which records a possible loss";
pub(super) const UNCOMPARED: &str =
    "some keepers lag, and the others cannot read their own logs where those end";
pub(super) const ATTEST: &str = "their administrators, and if none of those disks was restored or damaged, \
                      attest to that with --disks-intact";

impl Machine {
    /// Why each of these keepers has not done what `round` asks.
    pub(super) fn reasons_of<'a, T>(
        &self,
        round: &Round<T>,
        ids: impl IntoIterator<Item = &'a ReplicaId>,
    ) -> String {
        let unanswered = ids.into_iter().filter(|id| !round.answers.contains_key(id));
        grouped(unanswered.map(|id| {
            let name = self.plan.name(id);
            let why = round
                .refusals
                .get(id)
                .map_or("no answer", |why| &why.message);
            let why = why.strip_prefix(name).unwrap_or(why);
            (name, why.trim_start_matches([':', ' ']).to_owned())
        }))
    }

    pub(super) fn check_keepers_are_current(&self, is_fenced: bool) -> Result<(), Refusal> {
        let round = self.keeper_reports(is_fenced);
        match round
            .refused(Obstacle::Replaced)
            .or(round.refused(Obstacle::Outbid))
        {
            None => Ok(()),
            Some(_) if is_fenced => Err(Refusal::superseded()),
            Some(why) => {
                let message = format!("{why}; recover with the newest certificate");
                Err(Refusal::new(why.code, message))
            }
        }
    }

    pub(super) fn too_few_keepers(&self, why: PossibleLoss, is_fenced: bool) -> Refusal {
        let (round, anchor) = (self.keeper_reports(is_fenced), &self.plan.anchor);
        let words = self.keepers_words(is_fenced);
        let empty = (round.refusals.values()).filter(|why| !Obstacle::Silent.is(why));
        let has_no_list = anchor.keepers().is_none()
            && 2 * (words.len() + empty.count()) > self.plan.keepers.len()
            && words.values().all(|it| it.keepers.voters().is_empty());
        let unsure = words
            .iter()
            .filter(|(id, it)| it.keepers.contains(id) && !it.answer.is_whole());
        let doubt = "may have lost what it held, so its ledger proves nothing";
        let reasons = [
            self.reasons_of(round, &self.all_keepers()),
            grouped(unsure.map(|(id, _)| (self.plan.name(id), doubt.to_owned()))),
        ]
        .join("\n");
        let reasons = reasons.trim_matches('\n');
        let attested = keepers::choose_by_hand(anchor.fingerprint(), &words, true, None);
        if let Some(refusal) = round.refused(Obstacle::TurnedAway) {
            let message = format!("too few keepers accept this recovery.\n{reasons}");
            return Refusal::new(refusal.code, message);
        }
        let message = match why {
            _ if self.plan.keepers.is_empty() => format!(
                "the certificate names keepers at {}, and operator.toml lists none. Add their \
                 [[keepers]] tables",
                anchor.keeper_urls().join(", ")
            ),
            _ if has_no_list => format!(
                "the replicas logged their first list of keepers, and were lost before these keepers \
                 got it. So the keepers vouch for no payment. Bring the replicas back, or \
                 {LAST_RESORT}"
            ),
            PossibleLoss::Conflict if !keepers::are_rivals(&words) => format!(
                "{UNCOMPARED}.\n{reasons}\nBring the archive or the other keepers back, or run a \
                 recovery by hand"
            ),
            PossibleLoss::Conflict if self.is_unattended() => format!(
                "the keepers hold rival histories, among which only operators may choose.\n{reasons}\n\
                 Bring the other keepers back, or run a recovery by hand"
            ),
            PossibleLoss::Conflict => format!(
                "the keepers hold rival histories with different lists of keepers.\n{reasons}\nBring \
                 the other keepers back"
            ),
            _ if attested.is_ok() => format!(
                "a bare majority of the keepers answers with whole ledgers, and not all of those have \
                 kept running.\n{reasons}\nBring another keeper back. Or ask {ATTEST}"
            ),
            _ if words.len() == self.plan.keepers.len() => format!(
                "every keeper answers, and too few of them vouch for any one history.\n{reasons}\nIf \
                 they have only just started, run this again. Otherwise put back their latest disks, \
                 or {LAST_RESORT}"
            ),
            PossibleLoss::TooFew { heard, of } => format!(
                "only {heard} of the {} keepers answer with their ledgers.\n{reasons}\nBring more of \
                 them back, and nothing is lost. If they are gone for good, {LAST_RESORT}",
                if of == 0 { self.plan.keepers.len() } else { of }
            ),
        };
        Refusal::new(Code::TooFewKeepers, message)
    }

    pub(super) fn keepers_unheard(&self) -> Refusal {
        let message = format!(
            "operator.toml lists keepers, and too few answer to say whether the service has used \
             them.\n{}\nStart them. If they were never added, delete their tables from that file. If \
             they are gone for good, {LAST_RESORT}",
            self.reasons_of(&self.rounds.keeper_looks, &self.all_keepers())
        );
        Refusal::new(Code::TooFewKeepers, message)
    }

    /// Nothing that answers shows a list of the identity's keepers.
    pub(super) fn no_keepers(&self) -> Refusal {
        // A wrong certificate must not lead the operator to the last resort.
        let is_foreign = |why: Refusal| why.message.contains("another service's ledger");
        let has_log = (self.rounds.looks.answers.values()).any(|it| it.log_summary.is_some());
        if !has_log && self.troubles(false).any(is_foreign) {
            return self.no_ledger(false);
        }
        let outlooks =
            (self.rounds.looks.answers.values()).filter_map(|it| it.details()?.outlook.as_ref());
        let roles = Vec::from_iter(outlooks.flat_map(|it| it.roles.values()));
        let message = if roles.iter().any(|it| matches!(it, Principal::Keeper(_))) {
            format!(
                "the ledger names keepers, and none of them answers with it. Nothing was changed.\n\
                 Put their disks back, and nothing is lost. Otherwise {LAST_RESORT}"
            )
        } else {
            let (found, or_else) = match roles.is_empty() {
                true => (
                    "nothing that answers shows that the service has keepers",
                    "If it has, see that they run and that operator.toml has their [[keepers]] \
                     tables, and nothing is lost. If it has none, and its",
                ),
                false => ("the service has no keepers", "If its"),
            };
            format!(
                "{found}, and this release opens none without. Nothing was changed.\n{or_else} replicas \
                 still have their disks, run them and this command with release 0.5.0, and add keepers \
                 there: that loses nothing, and halts no bank. Otherwise {LAST_RESORT}"
            )
        };
        Refusal::new(Code::TooFewKeepers, message)
    }

    /// Most keepers are restored from one night's images, and agree with each other. A replica has the
    /// service's signature on later payments. The link would say that nothing is lost.
    pub(super) fn check_not_outrun(&self, kept: &Kept, is_fenced: bool) -> Result<(), Refusal> {
        // The loss that is accepted covers all that follows the parting.
        if kept.choice.loss_after.is_some() {
            return Ok(());
        }
        let is_growing = !is_fenced && self.rounds.looks.answers.values().any(is_serving);
        let (own, compared) = (
            kept.choice.end.checkpoint(),
            &self.rounds.keeper_comparisons.answers,
        );
        let (end, holder) = (
            own.seqno,
            [Some(kept.holder()), compared.get(&kept.choice.holder)],
        );
        let is_lacking = |point: &Checkpoint| match point.seqno.cmp(&end) {
            Ordering::Greater => !is_growing,
            Ordering::Equal => *point != own,
            Ordering::Less => holder.iter().flatten().any(|it| it.lacks.contains(point)),
        };
        self.check_no_loss_is_known(kept, is_fenced)?;
        let Some(shown) = self.shown_by_machines(is_fenced).filter(is_lacking).max() else {
            return Ok(());
        };
        let message = format!(
            "a replica or spare shows acknowledged transactions up to seqno {}, which the keepers' \
             ledger, up to seqno {end}, does not hold. If that machine is an old image or may be in \
             the wrong hands, copy its disk and stop it. Otherwise several keepers were rolled back: \
             bring back their later disks, or {LAST_RESORT}",
            shown.seqno
        );
        Err(Refusal::new(Code::TooFewKeepers, message))
    }

    /// The keepers and most replicas are put back from images, and recovered. A good disk returns under the
    /// old identity, and stops the service. The next recovery would reopen it, and never record that loss.
    ///
    /// Rolled-back replicas stop too, while the keepers have everything. So it must be certain that they do not.
    fn check_no_loss_is_known(&self, kept: &Kept, is_fenced: bool) -> Result<(), Refusal> {
        let (end, inherited) = (kept.choice.end.seqno, kept.holder().outlook.inherited);
        let is_certain =
            |loss: &&Loss| loss.through > end || (loss.is_exact && loss.after <= inherited);
        let logs = (self.reports(is_fenced).answers.values()).flat_map(|it| &it.log_summary);
        let known = logs.flat_map(|log| &log.loss).find(is_certain);
        known.map_or(Ok(()), |Loss { after, through, witness, .. }| {
            let message = format!(
                "{witness} has shown acknowledged transactions after seqno {after}, up to {through}, \
                 which the keepers' ledger does not hold. So several keepers were rolled back: bring \
                 back their later disks, or {LAST_RESORT}"
            );
            Err(Refusal::new(Code::TooFewKeepers, message))
        })
    }

    pub(super) fn check_floor_is_kept(&self, kept: &Kept, is_fenced: bool) -> Result<(), Refusal> {
        let (end, words) = (kept.choice.end, self.keepers_words(is_fenced));
        // An earlier attempt may have recorded another branch than this one would take.
        let recorded = kept.recorded_end();
        let is_held = |it: &_| {
            *it == end.checkpoint()
                || words[&kept.choice.holder].holds.contains(it)
                || recorded.is_some_and(|end| {
                    *it == end
                        || (it.seqno < end.seqno
                            && words.values().any(|word| word.has(&end) && word.has(it)))
                })
        };
        self.plan.floor.filter(|it| !is_held(it)).map_or(Ok(()), |floor| {
            let message = format!(
                "the keepers' ledger, which ends at seqno {}, does not hold seqno {} with the root {}. \
                 Check the floor",
                end.seqno, floor.seqno, floor.root
            );
            Err(Refusal::new(Code::TooFewLedgers, message))
        })
    }

    pub(super) fn keepers_suffice(&self, kept: &Kept) -> Refusal {
        let (heard, of) = kept.choice.completeness().disks();
        let message = format!(
            "{heard} of the {of} keepers answer, which proves that nothing is lost. Leave out \
             --without-keepers"
        );
        Refusal::new(Code::BadSettings, message)
    }

    /// A keeper that runs and takes no part may have a whole ledger, which is no loss to accept.
    pub(super) fn check_no_keeper_withholds(&self) -> Result<(), Refusal> {
        let round = &self.rounds.keeper_looks;
        round.refused(Obstacle::TurnedAway).map_or(Ok(()), |why| {
            let message =
                format!("{why}. No recovery goes on without a keeper that runs and turns it away");
            Err(Refusal::new(why.code, message))
        })
    }

    /// The nodes learn such a keeper's address from the recovery, and forget it when they restart.
    pub(super) fn moved_keepers(&self, kept: &Kept) -> Option<Warning> {
        let has_moved = |listed: &&Member| {
            let id = id_of(listed);
            kept.reports.contains_key(&id)
                && (self.plan.keeper(&id)).is_some_and(|reached| reached.url != listed.url)
        };
        let listed = &kept.holder().keepers;
        let moved = names(listed.iter().filter(has_moved));
        let message = format!(
            "{moved}: the ledger has another URL than operator.toml. Once the service is open, and \
             before any node restarts, correct that with `kedge apply`"
        );
        (!moved.is_empty()).then(|| Warning::new(Code::BadSettings, message))
    }

    pub(super) fn absent_keepers(&self, kept: &Kept, is_fenced: bool) -> Vec<Warning> {
        let reasons = self.reasons_of(
            self.keeper_reports(is_fenced),
            &kept.choice.keepers.voters(),
        );
        let message =
            format!("these keepers take no part, and follow when they return:\n{reasons}");
        Vec::from_iter((!reasons.is_empty()).then(|| Warning::new(Code::NoReply, message)))
    }
}
