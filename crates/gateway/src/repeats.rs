//! Whether a transfer is the payment that the ledger has.
//!
//! Invariant: ACSC is said only of a message's own money, and RJCT only if that never moved. Where the
//! messages do not tell, neither is said.

use std::collections::HashSet;

use kedge_books::RecordedPayment;
use kedge_client::{PaymentId, StandIn, Transaction};
use kedge_iso20022::{Agent, Fault, Item, Likeness, Transfer};

use crate::agents::id_of_key;
use crate::inbox::attached;
use crate::unanswered::Unanswered;
use crate::{Agents, Gateway};

/// An account with more names than this is a clearer's, and those are of many agents.
const MAX_NAMES: usize = 8;

impl Agents {
    /// `whole` is the amount of the payment that `item` returns, if that is known.
    pub(crate) fn likeness(
        &self,
        item: &Item<Transfer>,
        paid: &RecordedPayment,
        whole: Option<u64>,
    ) -> Likeness {
        let Some(first) = attached(paid) else {
            return self.likeness_to_bare(item, paid);
        };
        let account = |it: &Agent| Some(&self.route(it, &paid.currency).ok()?.account);
        let are_one =
            |own: &Agent, first: &Agent| account(own).is_some() && account(own) == account(first);
        let whole =
            (whole == Some(paid.amount)).then(|| item.meaning.in_the_message_of(&first.meaning));
        let likeness = (whole.as_ref().unwrap_or(&item.meaning)).likeness(&first.meaning, are_one);
        // Two agents may share an account, and each has its own TxIds.
        if likeness == Likeness::Same
            && let Some((own, first)) = item.meaning.known_by().zip(first.meaning.known_by())
            && !(own.exact_names.iter()).any(|it| first.exact_names.contains(it))
        {
            return Likeness::Unclear("its agent's name".into());
        }
        likeness
    }

    /// A bank may have made the same payment as JSON.
    fn likeness_to_bare(&self, item: &Item<Transfer>, paid: &RecordedPayment) -> Likeness {
        let differs = |it: &Transfer| {
            let ends = [(&it.payer, &paid.from), (&it.payee, &paid.to)];
            let is_another = |(agent, used): (_, &String)| {
                (self.route(agent, &paid.currency)).is_ok_and(|it| it.account != *used)
            };
            (it.amount.minor_units(), it.amount.currency()) != (paid.amount, &*paid.currency)
                || ends.into_iter().any(is_another)
        };
        match item.content.as_ref().is_ok_and(differs) {
            true => Likeness::Other,
            false => Likeness::Unclear("Document".into()),
        }
    }
}

impl Gateway {
    /// A cancellation is of no transfer, and a stand-in of any.
    pub(crate) async fn likeness(
        &self,
        item: &Item<Transfer>,
        found: &Transaction,
    ) -> Result<Likeness, Unanswered> {
        let Some(paid) = found.payment() else {
            return Ok(Likeness::Other);
        };
        if StandIn::is(found) {
            return Ok(Likeness::Same);
        }
        let mut whole = None;
        if let Some(name) = (paid.returns.as_ref()).filter(|_| item.names.is_nameless_return()) {
            let original = self.payment_of(&name.bank, name.id).await?;
            whole = original.and_then(|it| Some(it.payment()?.amount));
        }
        Ok(self.agents.likeness(item, paid, whole))
    }

    /// What the ledger has of a transfer with no UETR under another name of its agent, unless it has
    /// something under `own`.
    pub(crate) async fn under_another_name(
        &self,
        item: &Item<Transfer>,
        own: PaymentId,
    ) -> Result<Option<(PaymentId, Transaction)>, Unanswered> {
        let Some((agent, key)) = item.meaning.known_by().zip(item.names.key.as_ref()) else {
            return Ok(None);
        };
        let listed = (item.content.iter())
            .map(|it| self.agents.names_beside(agent, it.amount.currency()))
            .filter(|it| it.len() <= MAX_NAMES)
            .flatten();
        let listed = listed.filter(|it| !agent.exact_names.contains(it));
        let keyed = |name| Some((id_of_key(&key.under(String::as_str(name))?), name));
        let others = agent.exact_names[1..].iter().chain(listed);
        let (mut ids, names): (Vec<_>, Vec<_>) = others.filter_map(keyed).unzip();
        if ids.is_empty() {
            return Ok(None);
        }
        self.client.restore_rejections(&ids).await?;
        ids.push(own);
        let mut found = self.client.payments(&ids).await?;
        if found.pop().flatten().is_some() {
            return Ok(None);
        }
        for ((id, name), found) in ids.into_iter().zip(names).zip(found) {
            let Some(found) = found else { continue };
            // Two agents may share an account, and each has its own TxIds.
            let is_alike = |paid| self.agents.likeness(item, paid, None) != Likeness::Other;
            let paid = found.payment().filter(|it| attached(it).is_some());
            if agent.exact_names.contains(name) || paid.is_some_and(is_alike) {
                return Ok(Some((id, found)));
            }
        }
        Ok(None)
    }
}

/// For each, whether it is a return with no `RtrId` that an earlier one of its message equals.
pub(crate) fn twins(all: &[Item<Transfer>]) -> Vec<bool> {
    let mut seen = HashSet::new();
    let is_twin =
        |it: &Item<Transfer>| it.names.is_nameless_return() && !seen.insert(it.meaning.gist());
    all.iter().map(is_twin).collect()
}

/// It goes with no status.
pub(crate) fn unclear(element: &str) -> Fault {
    let text = match element {
        "RtrId" => {
            "an equal return with no RtrId came first; if this is another, give it one".into()
        }
        _ => format!(
            "a payment has its UETR, TxId or RtrId, and {element} does not show that this is the \
             same; ask with a pacs.028, and if this is another, give it a new id"
        ),
    };
    Fault::new("AM05", text)
}
