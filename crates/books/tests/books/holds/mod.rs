//! A hold ends once, a group is applied whole or not at all, and a payment is returned once.

mod model;
mod paths;
pub mod seeded;
mod stories;

use kedge_books::*;

use crate::harness::payment;

pub fn with_id(id: &str, from: &str, to: &str, amount: u64) -> Payment {
    Payment {
        id: Some(id.parse().unwrap()),
        ..payment(from, to, amount)
    }
}

pub fn held(payment: Payment, ms: u32, decider: Option<&str>) -> Payment {
    let decider = decider.map(String::from);
    let hold = Some(Hold { ms, decider });
    Payment { hold, ..payment }
}

pub fn returning(payment: Payment, bank: &str, id: &str) -> Payment {
    let (bank, id) = (bank.into(), id.parse().unwrap());
    let returns = Some(Box::new(PaymentName { bank, id }));
    Payment { returns, ..payment }
}

pub fn message(payment: Payment) -> Payment {
    Payment {
        amount: 0,
        hold: None,
        returns: None,
        attachment: Some(Attachment(vec![1])),
        ..payment
    }
}

pub fn request(bank: &str, payments: &[Payment], atomic: bool) -> Request {
    let payments = payments.iter().map(Payment::borrowed);
    Request::Payments(match atomic {
        true => Batch::atomic(bank, None, payments).unwrap(),
        false => Batch::on(bank, None, payments).unwrap(),
    })
}

pub fn decision(bank: &str, id: &str, confirm: bool) -> Decision {
    let (bank, id) = (bank.into(), id.parse().unwrap());
    Decision {
        bank,
        id,
        confirm,
        was_settled: false,
    }
}

pub fn decide(bank: &str, decisions: &[Decision], atomic: bool) -> Request {
    Request::decisions(bank, decisions.to_vec(), atomic).unwrap()
}
