//! Judges returns against their originals, which the look-up has read from the ledger.
//!
//! Invariant: a payment has at most one return that is held or settled. A held one is in the state,
//! so its release or expiry frees the original. A settled one is found under the original's id.

use std::collections::HashSet;

use kedge_trust::Seqno;

use super::Draft;
use crate::batch::Order;
use crate::executor::together::Blame;
use crate::id_check::{OriginalClaims, PaymentClaims};
use crate::outcome::{Outcome, Reason};
use crate::record::PaymentRecord;

impl Draft<'_> {
    /// How far the look-up must go on, if an original has settled since it was made.
    pub(super) fn unread_original(&self, claims: &PaymentClaims<'_>) -> Option<Seqno> {
        let unread = (claims.original?.settlements().into_iter()).filter_map(|claim| {
            let placed = self.recent.since_lookup(&claim.key)?.placed;
            (placed.outcome == Some(Outcome::Settled)).then_some(placed.seqno)
        });
        unread.max()
    }

    /// The first of some payments that stand together which may not return what it names.
    pub(super) fn bad_return<'a>(
        &self,
        members: impl Iterator<Item = (&'a Order<'a>, PaymentClaims<'a>)>,
    ) -> Option<Blame> {
        let mut named = HashSet::new();
        members.enumerate().find_map(|(member, (order, claims))| {
            let claims = claims.original?;
            let again = (!named.insert(claims.returned.key)).then_some(Reason::AlreadyReturned);
            Some((member, self.check_return(order, claims).err().or(again)?))
        })
    }

    fn check_return(&self, order: &Order<'_>, claims: OriginalClaims<'_>) -> Result<(), Reason> {
        let mut found = claims
            .settlements()
            .into_iter()
            .filter_map(|it| it.earlier());
        let settled = found.find(|(used, _)| used.placed.outcome == Some(Outcome::Settled));
        // Only the payee learns that there is such a payment: its sender owns the account `from`.
        let (seqno, original) = settled
            .and_then(|(used, leaf)| Some((used.placed.seqno, PaymentRecord::in_leaf(leaf)?)))
            .filter(|(_, original)| self.owner(order.from) == Some(original.payee_bank))
            .ok_or(Reason::UnknownOriginal)?;
        let original = original.order;
        if (order.from, order.to) != (original.to, original.from) || order.amount > original.amount
        {
            return Err(Reason::ReturnMismatch);
        }
        // An earlier return is that of another payment, whose id was forgotten and used again.
        let is_settled = (self.use_of(claims.returned)).is_some_and(|it| it.placed.seqno > seqno);
        match is_settled || self.books.open_hold(&claims.returned.key).is_some() {
            true => Err(Reason::AlreadyReturned),
            false => Ok(()),
        }
    }

    fn owner(&self, account: &[u8]) -> Option<&[u8]> {
        let (_, terms) = self.books.find(account)?;
        Some(self.books.state.directory.bank_name(terms.bank).as_bytes())
    }
}
