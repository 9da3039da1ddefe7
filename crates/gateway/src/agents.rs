//! Turns a transfer between agents into a payment between accounts.

use std::collections::HashMap;

use chrono::NaiveDate;
use kedge_books::limits::{MAX_ATTACHMENT_BYTES, MAX_NAME_BYTES, check_name};
use kedge_client::{Attachment, Hold, Payment, PaymentId, PaymentName};
use kedge_iso20022::{
    Agent, Amount, Fault, Key, MAX_KEY_BYTES, MAX_PACKED_BYTES, Names, Transfer, main_office,
};
use kedge_trust::Hash;

use crate::terms;

const _: () = assert!(MAX_PACKED_BYTES <= MAX_ATTACHMENT_BYTES && MAX_KEY_BYTES <= MAX_NAME_BYTES);

/// An agent's account in one currency.
pub struct Route {
    pub bank: String,
    pub account: String,
    pub currency: String,
    /// How long a transfer to it waits for its bank's word.
    pub hold_millis: Option<u32>,
}

#[derive(Default)]
pub struct Agents {
    /// No list is empty, and each is of one bank.
    routes: HashMap<String, Vec<Route>>,
    banks_by_account: HashMap<String, String>,
    names_by_account: HashMap<String, Vec<String>>,
}

impl Agents {
    pub fn add(&mut self, agent: &str, route: Route) -> Result<(), String> {
        for (field, name) in [
            ("agent", agent),
            ("bank", &route.bank),
            ("account", &route.account),
        ] {
            check_name(field, name).map_err(|why| why.to_string())?;
        }
        Amount::new(0, &route.currency).map_err(|why| why.text)?;
        let routes = self.routes.entry(main_office(agent).into()).or_default();
        if routes.iter().any(|it| it.currency == route.currency) {
            return Err(format!("{agent:?} has two accounts in {}", route.currency));
        }
        let owner = self
            .banks_by_account
            .insert(route.account.clone(), route.bank.clone());
        if (routes.iter().map(|it| &it.bank).chain(&owner)).any(|it| *it != route.bank) {
            return Err(format!(
                "{agent:?} or its account is listed under two banks"
            ));
        }
        let names = self.names_by_account.entry(route.account.clone());
        names.or_default().push(main_office(agent).into());
        routes.push(route);
        Ok(())
    }

    /// The payment to send for `transfer`, if it may be sent now. `open_day` is from [`crate::open_day`].
    pub fn payment(
        &self,
        names: &Names,
        transfer: &Transfer,
        open_day: Option<NaiveDate>,
    ) -> Result<Payment, Fault> {
        let terms = transfer.terms.as_ref().map_err(Fault::clone)?;
        let mut payment = self.movement(names, transfer)?;
        terms::apply(terms, transfer, self, open_day, &mut payment)?;
        Ok(payment)
    }

    /// The same, whatever its terms say.
    pub(crate) fn movement(&self, names: &Names, transfer: &Transfer) -> Result<Payment, Fault> {
        let currency = transfer.amount.currency();
        let from = self.route(&transfer.payer, currency)?;
        let to = self.route(&transfer.payee, currency)?;
        let original = || PaymentName {
            bank: to.bank.clone(),
            id: id_of_key(&transfer.key),
        };
        let hold = to.hold_millis.filter(|_| !names.is_return());
        Ok(Payment {
            id: Some(id_of(names, &transfer.key)),
            from: from.account.clone(),
            to: to.account.clone(),
            amount: transfer.amount.minor_units(),
            currency: currency.into(),
            reference: names.end_to_end.clone().unwrap_or_default(),
            hold: hold.map(|ms| Hold { ms, decider: None }),
            not_after: None,
            returns: names.is_return().then(|| Box::new(original())),
            attachment: Some(Attachment(transfer.attachment()?)),
        })
    }

    pub(crate) fn bank(&self, agent: &Agent) -> Result<&str, Fault> {
        Ok(&self.routes(agent)?[0][0].bank)
    }

    /// All the names that lead to the agent's account.
    pub(crate) fn names_beside(&self, agent: &Agent, currency: &str) -> &[String] {
        let route = self.route(agent, currency).ok();
        (route.and_then(|it| self.names_by_account.get(&it.account))).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn owner(&self, account: &str) -> Option<&str> {
        self.banks_by_account.get(account).map(String::as_str)
    }

    /// For each of the agent's names that is listed, its routes. They are all of one bank.
    fn routes(&self, agent: &Agent) -> Result<Vec<&[Route]>, Fault> {
        let listed = |name: &String| {
            let name = main_office(name);
            let bare = || self.routes.get(routing_number(name)?);
            self.routes.get(name).or_else(bare).map(Vec::as_slice)
        };
        let found = Vec::from_iter(agent.exact_names.iter().filter_map(listed));
        let Some(first) = found.first() else {
            let (element, name) = (&agent.element, &agent.exact_names[0]);
            let text = format!("{element} {name:?} is not in the file of agents");
            return Err(Fault::new("RC01", text));
        };
        match found.iter().all(|it| it[0].bank == first[0].bank) {
            true => Ok(found),
            false => Err(ambiguous(agent, "banks")),
        }
    }

    pub(crate) fn route(&self, agent: &Agent, currency: &str) -> Result<&Route, Fault> {
        let routes = self.routes(agent)?;
        let element = &agent.element;
        let found = routes[0].iter().find(|it| it.currency == currency);
        let found = found.ok_or_else(|| {
            let text = format!("{element} has no {currency} account in the file of agents");
            Fault::new("AM03", text)
        })?;
        let is_another = |it: &Route| it.currency == currency && it.account != found.account;
        match routes.into_iter().flatten().any(is_another) {
            true => Err(ambiguous(agent, "accounts")),
            false => Ok(found),
        }
    }
}

fn ambiguous(Agent { element, .. }: &Agent, what: &str) -> Fault {
    let text = format!("{element} has names of two {what} in the file of agents");
    Fault::new("RC01", text)
}

/// A file may list a routing number of the United States without its system.
fn routing_number(name: &str) -> Option<&str> {
    let is_one = |it: &&str| it.len() == 9 && it.bytes().all(|it| it.is_ascii_digit());
    name.strip_prefix("USABA:").filter(is_one)
}

pub(crate) fn id_of_key(key: &Key) -> PaymentId {
    PaymentId::new(key.as_str()).expect("it is short text")
}

/// A return has only its original's key, and one that was rejected must not bar the next. So its
/// own id goes in too. A release that derived this otherwise could not answer for earlier returns.
pub(crate) fn id_of(names: &Names, key: &Key) -> PaymentId {
    if !names.is_return() {
        return id_of_key(key);
    }
    let own = names.transaction.as_deref().unwrap_or_default().as_bytes();
    // A question about such a return has no room for the original's TxId.
    let Some(uetr) = key.uetr() else {
        return hashed("return", own);
    };
    let id = format!("{uetr}-return-{}", hex::encode(&Hash::sha256(own).0[..10]));
    PaymentId::new(&id).expect("it is 64 bytes")
}

pub(crate) fn hashed(prefix: &str, bytes: &[u8]) -> PaymentId {
    let hash = hex::encode(&Hash::sha256(bytes).0[..16]);
    PaymentId::new(&format!("{prefix}-{hash}")).expect("it is short text")
}
