//! Keeps a row refused whose id is another payment's.
//!
//! A row gets `id_conflict`, and a recovery loses the payment that has its id. The row is sent again
//! and settles, and the lost payment is shut out. So the row has ids of its own, its *bars*, one of
//! which is noted like a rejection. A transfer's are those that a gateway gives it.
//!
//! A release that derived other bars would let those rows through.

use kedge_books::{Fate, Reason, RecordedPayment};
use kedge_client::wire::{MAX_ITEMS, PaymentResult};
use kedge_client::{Error, PaymentId};
use kedge_gateway::Bars;
use kedge_iso20022::read_single;
use kedge_trust::Hash;

use super::send::Job;
use super::{IdSource, Row, ids};

impl Job {
    /// Refuses each row that is due and barred, and the rest of its group. One whose id is used is left
    /// to the service, since it may be that very payment.
    pub(super) async fn refuse_barred(&mut self) -> Result<(), Error> {
        let mut has_refused = false;
        for part in self.due().chunks(MAX_ITEMS) {
            let mut bars = Vec::new();
            for at in self.unused(part).await? {
                let row = &self.rows[at];
                for bar in row.bars(self.is_message) {
                    if !self.client.has_outlived(bar, row.asked.id()).await? {
                        bars.push((at, bar));
                    }
                }
            }
            let (rows, bars): (Vec<_>, Vec<_>) = bars.into_iter().unzip();
            self.client.restore_rejections(&bars).await?;
            let found = rows.into_iter().zip(self.client.payments(&bars).await?);
            for (at, _) in found.filter(|(_, bar)| bar.is_some()) {
                self.rows[at].refuse(Reason::IdConflict);
                has_refused = true;
            }
        }
        if self.is_atomic && has_refused {
            let others = self.due();
            let unused = self.unused(&others).await?;
            for at in others {
                let is_used = self.rows[at].given_id().is_some() && !unused.contains(&at);
                self.rows[at].refuse(match is_used {
                    true => Reason::IdConflict,
                    false => Reason::GroupFailed,
                });
            }
        }
        Ok(())
    }

    /// What keeps `row` out, now that `first` has its id. Nothing does if they are one payment, since
    /// a lost one may be sent again with another deadline, hold or group.
    pub(super) fn bars_against(&self, row: &Row, first: &RecordedPayment) -> Vec<PaymentId> {
        let payment = row.payment.unpack();
        let own = Some(ids::values(&payment)).filter(|it| *it != ids::values(&first.payment()));
        match row.given_id() {
            None => Vec::new(),
            Some(_) if self.is_message => (payment.attachment.iter())
                .filter_map(|it| read_single(&it.0))
                .flat_map(|it| Bars::if_other(&it, first))
                .collect(),
            Some(id) => Vec::from_iter(own.map(|own| bar_of(id, own))),
        }
    }

    /// Those of `rows` with a given id that the ledger lacks.
    async fn unused(&self, rows: &[usize]) -> Result<Vec<usize>, Error> {
        let given = |&at: &usize| Some((at, self.rows[at].given_id()?));
        let (rows, ids): (Vec<_>, Vec<_>) = rows.iter().filter_map(given).unzip();
        let found = rows.into_iter().zip(self.client.payments(&ids).await?);
        Ok(Vec::from_iter(
            found.filter(|(_, it)| it.is_none()).map(|(at, _)| at),
        ))
    }
}

impl Row {
    fn bars(&self, is_message: bool) -> Vec<PaymentId> {
        let payment = self.payment.unpack();
        match self.given_id() {
            None => Vec::new(),
            Some(_) if is_message => (payment.attachment.iter())
                .filter_map(|it| read_single(&it.0))
                .flat_map(|it| Bars::of(&it).all())
                .collect(),
            Some(id) => vec![bar_of(id, ids::values(&payment))],
        }
    }

    /// No other kind of id can be that of a payment with other values.
    fn given_id(&self) -> Option<PaymentId> {
        (self.source == IdSource::Given).then(|| self.asked.id())
    }

    fn refuse(&mut self, why: Reason) {
        self.tried = self.asked;
        self.set_result(PaymentResult::of_fate(
            Some(self.asked.id()),
            Fate::Refused(why),
        ));
    }
}

/// A UUIDv7's bar has its date. The service can then look for it even while old ids cannot be read.
fn bar_of(id: PaymentId, values: Hash) -> PaymentId {
    let text = format!("{}{}", hex::encode(values.0), id.as_str());
    let random = |hash: Hash| std::array::from_fn(|at| hash.0[at]);
    match id.date() {
        Some(date) => PaymentId::v7(date, random(Hash::sha256(text.as_bytes()))),
        None => ids::hashed("duplicate-row-", &text),
    }
}
