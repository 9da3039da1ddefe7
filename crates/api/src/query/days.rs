//! Answers about business days. The state says where each closing lies, so only its own leaves are read.

use std::ops::RangeInclusive;

use kedge_books::{ClosedDay, Date, View, closes_for};
use kedge_protocol::Refusal;
use kedge_trust::{Code, Format, Seqno, leaf};
use kedge_wire::{BusinessDay, ProvenDay};

use super::history::unreadable;
use super::{Answer, Ledger, json};

pub(super) fn today(view: &View) -> Result<BusinessDay, Refusal> {
    match view.day() {
        Some((date, ends)) => Ok(BusinessDay { date, ends }),
        None if view.format() >= Format::V5 => Err(Refusal::catching_up(
            "the ledger is new, and has no date yet; try again",
        )),
        None => Err(Refusal::new(
            Code::NotFound,
            "business days begin with format 5, once every replica, spare and keeper runs a release \
             that writes it; `kedge status` shows their versions",
        )),
    }
}

/// Where the closing of `date` lies.
pub(super) fn place(view: &View, date: Date) -> Result<RangeInclusive<Seqno>, Refusal> {
    if let Some(seqnos) = view.closing_of(date) {
        return Ok(seqnos);
    }
    let message = match today(view)? {
        BusinessDay { date: today, ends } if date >= today => {
            format!("{date} has not closed: the business date is {today}, which ends at {ends}")
        }
        _ => format!(
            "{date} has no closing: it is before the first business date, or the service passed over it"
        ),
    };
    Err(Refusal::new(Code::NotFound, message))
}

impl Ledger {
    pub(super) fn closing(
        &self,
        reader: Option<&str>,
        date: Date,
        is_proven: bool,
    ) -> Result<Answer, Refusal> {
        let seqnos = self.committed.closing.clone().expect("the query names it");
        let is_wanted = |_, leaf: &[u8]| closes_for(leaf, reader).is_some_and(|it| it.date == date);
        let leaves = self.history.select(seqnos, is_wanted).map_err(unreadable)?;
        let closing = ClosedDay::of(&leaves).map_err(unreadable)?;
        if !is_proven {
            return Ok(self.answer_with(json(&closing)));
        }
        let mut receipts = Vec::new();
        for seqno in leaves.iter().filter_map(|leaf| leaf::seqno(leaf)) {
            receipts.extend(
                self.history
                    .receipt(seqno, &self.signer)
                    .map_err(unreadable)?,
            );
        }
        Ok(self.answer_with(json(&ProvenDay::new(closing, &receipts))))
    }
}
