//! How a keeper that vouches for nothing joins the identity of a last resort or an import.
//!
//! [`kedge_rules::keepers::may_enlist`] decides. Any other keeper moves only on the keepers' signatures.

use kedge_books::{Change, Plan, Proposal};
use kedge_history::Coverage;
use kedge_local::changes_in;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{AskVacancy, Enlist, Enlisted, Lacking, Vacancy};
use kedge_rules::keepers::{Disk, may_enlist, once_enlisted};
use kedge_trust::{Anchor, Code, Fingerprint, Statement, Term};

use super::{Held, Keeper};

impl Held {
    /// Whether the log is just an opening, which brings in every keeper of its list.
    pub(super) fn is_founding(&self) -> bool {
        if self.log.end().entry.term != Term(0) {
            return false;
        }
        let changes = changes_in(self.log.ledger.window.read().range(0..u64::MAX));
        let is_added = |key: &Fingerprint| {
            (changes.iter()).any(|(_, it)| matches!(it, Change::AddKeeper(new) if new.key == *key))
        };
        let directory = self.log.reach.borrow().newest_directory().clone();
        (directory.keeper_list(&self.log.ledger.identity))
            .is_none_or(|list| list.keys().iter().all(is_added))
    }
}

impl Keeper {
    pub(super) fn vacancy(
        &self,
        caller: Fingerprint,
        identity: Fingerprint,
        step: AskVacancy,
    ) -> Result<Vacancy, Refusal> {
        self.check_vacant(caller)?;
        if !step.is_dry_run {
            self.check_enlistment_is_approved(step.approval.as_ref())?;
        }
        let is_whole = self.stance().note.standing.disk == Disk::Whole;
        Ok(Vacancy {
            has_lapsed: !is_whole && self.pledger.under(&identity).is_some(),
        })
    }

    pub(super) async fn enlist(
        &self,
        caller: Fingerprint,
        Enlist { lineage, approval }: Enlist,
    ) -> Result<Enlisted, Refusal> {
        let anchor = Anchor::from_pem(lineage.certificate.as_bytes())?;
        let identity = anchor.fingerprint();
        let mut lists = lineage.keeper_lists.iter().map(|it| &it.statement);
        let first = lists.find(|it| anchor.keepers() == Some(it.hash()));
        if !first.is_some_and(|it| it.keys().contains(&self.host.setup.key)) {
            let why = "the certificate does not name this keeper";
            return Err(Refusal::new(Code::BadRequest, why));
        }
        if identity != self.identity() {
            self.check_vacant(caller)?;
            self.check_enlistment_is_approved(approval.as_ref())?;
        } else if !self.obeys(&caller) {
            return Err(self.stranger(&caller));
        }
        self.life.lock().enlisted = Some(identity);
        if identity != self.identity() {
            self.go_on(lineage).await?;
        }
        let (pledger, disk) = (self.pledger.clone(), self.stance().note.standing.disk);
        if once_enlisted(disk, pledger.under(&identity).is_some()) != disk {
            let renewing = self.change_note(move |note, _| {
                let (standing, has_counted) = (&mut note.standing, pledger.under(&identity));
                if standing.identity == identity {
                    standing.disk = once_enlisted(standing.disk, has_counted.is_some());
                }
            });
            renewing.await?;
        }
        Ok(self.enlisted(&identity))
    }

    fn enlisted(&self, identity: &Fingerprint) -> Enlisted {
        if let Ok(held) = self.held(identity) {
            let status = held.upkeep.status();
            let has_looked = status.coverage != Coverage::Partial || !status.missing.is_empty();
            return Enlisted::Holds(Lacking {
                seqnos: status.missing,
                is_in_vain: status.has_sought_in_vain,
                is_settled: has_looked && held.log.ledger.ids.has_all_there_is(),
            });
        }
        let life = self.life.lock();
        let unsupplied = (life.waiting.clone()).filter(|_| life.unsupplied_since.is_some());
        (life.unloadable.clone().or(unsupplied)).map_or(Enlisted::Restoring, Enlisted::Unsupplied)
    }

    /// The last resort may replace the operators, and nothing is released until its keepers count.
    fn obeys(&self, key: &Fingerprint) -> bool {
        self.is_operator(key) || (self.is_configured(key) && self.held(&self.identity()).is_err())
    }

    fn is_configured(&self, key: &Fingerprint) -> bool {
        let setup = &self.host.setup;
        setup.operator == *key || setup.other_operators.contains(key)
    }

    /// A keeper that vouches for nothing still obeys its folder's operator. It may have copied its
    /// ledger from the very backup that is being recovered, which lists only a revoked key.
    fn check_vacant(&self, caller: Fingerprint) -> Result<(), Refusal> {
        let is_whole = self.stance().note.standing.disk == Disk::Whole;
        if !self.is_operator(&caller) && (is_whole || !self.is_configured(&caller)) {
            let message = format!(
                "it does not take key {caller} for an operator's. Put that operator's certificate in \
                 its folder, as operator.pem, and restart it on an empty disk"
            );
            return Err(Refusal::new(Code::NotAdmitted, message));
        }
        let is_founding = (self.held(&self.identity())).is_ok_and(|held| held.is_founding());
        match may_enlist(self.stance().note.standing.disk, is_founding) {
            true => Ok(()),
            false => Err(Refusal::new(Code::BadRequest, "it still has a ledger")),
        }
    }

    /// A keeper that is catching up knows how many operators are needed, and one must not take it away.
    fn check_enlistment_is_approved(&self, approval: Option<&Proposal>) -> Result<(), Refusal> {
        let held = self.held(&self.identity()).ok();
        let Some(held) = held.filter(|held| !held.is_founding()) else {
            return Ok(());
        };
        let directory = held.log.reach.borrow().released_directory().clone();
        let threshold = directory.threshold();
        let names_it = |it: &&Proposal| {
            matches!(&it.plan, Plan::Recovery(plan)
                if plan.new_keepers().iter().any(|it| it.key == self.host.setup.key))
        };
        let checked = match approval.filter(names_it) {
            _ if threshold.needed == 1 => Ok(()),
            Some(it) => threshold.check_signers(&it.approval(), &directory.operators()),
            None => Err(threshold.unapproved()),
        };
        checked.map_err(|why| Refusal::new(Code::NotApproved, why))
    }
}
