//! The ledger's outcomes in ISO's codes.

use kedge_books::Reason;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_iso20022::status::{ALREADY_RETURNED, Status, Told};
use kedge_iso20022::{Fault, Names, Objection};

pub(crate) fn told(names: Names, result: PaymentResult, objection: Option<Objection>) -> Told {
    let rejected = |code, text| Status::Rejected(Fault::new(code, text));
    let status = match (result.status, result.reason) {
        (PaymentStatus::Settled, _) => Status::Settled {
            time: result.time.map(|it| it.to_string()),
        },
        (PaymentStatus::Held, _) => Status::Pending,
        (PaymentStatus::Released, _) => {
            let fault = Fault::new("MS03", "released: the payee's bank refused it");
            match objection {
                Some(objection) => Status::Refused(fault, objection),
                None => Status::Rejected(fault),
            }
        }
        (PaymentStatus::Expired, _) => {
            rejected("AB05", "expired: the payee's bank did not answer in time")
        }
        (PaymentStatus::Cancelled, _) => rejected(
            "DS02",
            "cancelled: a gateway has rejected this UETR, or the payer's bank has cancelled it",
        ),
        // It is the decision that was refused, and not the payment.
        (_, Some(why @ (Reason::UnknownHold | Reason::NotDecider | Reason::Unreconciled))) => {
            Status::Untold(fault(why))
        }
        (_, Some(why)) => Status::Rejected(fault(why)),
        (_, None) => rejected("MS03", "the service gave no reason"),
    };
    let seqno = Some(result.seqno.0).filter(|it| *it > 0);
    Told {
        names,
        status,
        seqno,
    }
}

pub(crate) fn fault(reason: Reason) -> Fault {
    let (code, text) = match reason {
        Reason::UnknownAccount => (
            "AC01",
            "the ledger lacks the account of InstgAgt or InstdAgt",
        ),
        Reason::NotOwner => ("AG01", "the account of InstgAgt is another bank's"),
        Reason::SameAccount => ("AG01", "InstgAgt and InstdAgt have the same account"),
        Reason::CurrencyMismatch => ("AM03", "Ccy is not the currency of both accounts"),
        Reason::InsufficientFunds => ("AM04", "the account of InstgAgt has too little"),
        Reason::Overflow => ("AM13", "the balance of InstdAgt would be too great"),
        Reason::AccountFrozen => ("AC06", "the account of InstgAgt or InstdAgt is frozen"),
        Reason::TooLate => ("TM01", "it reached the ledger after its deadline"),
        Reason::GroupFailed => ("NARR", "another payment of its atomic request failed"),
        Reason::UnknownDecider => ("AGNT", "its decider is no bank"),
        Reason::TooManyHolds => ("NARR", "too many of this bank's payments are pending"),
        Reason::UnknownOriginal => (
            "AG09",
            "OrgnlUETR names no payment that settled from InstdAgt to this bank",
        ),
        Reason::ReturnMismatch => (
            "AM09",
            "RtrdIntrBkSttlmAmt is more than was paid, or the agents differ",
        ),
        Reason::AlreadyReturned => (ALREADY_RETURNED, "OrgnlUETR has been returned already"),
        Reason::BankStopped => ("AG01", "this bank's payments are stopped"),
        Reason::IdConflict => ("AM05", "its UETR, TxId or RtrId is that of another payment"),
        Reason::IdFromTheFuture | Reason::IdTooOld => {
            ("DT01", "the date in its id is out of range")
        }
        Reason::UnknownHold => ("AG09", "OrgnlUETR names no hold from InstdAgt to this bank"),
        Reason::Unreconciled => (
            "NARR",
            "OrgnlUETR is overdue, and this bank has yet to acknowledge a loss",
        ),
        Reason::NotDecider => ("AG01", "another bank decides on OrgnlUETR"),
    };
    Fault::new(code, format!("{}: {text}", reason.as_str()))
}
