//! Banks' workers that pay by id. They share their orders, so one id goes to several replicas at once,
//! races its own cancellation, and is sent again long after it was answered.

use std::time::Duration;

use kedge_books::{
    Batch, Cancelled, Detail, Fate, Payment, PaymentId, Placed, Reason, Reply, Request, Transaction,
};
use kedge_trust::Time;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use crate::banks::{BANKS, Line, Pen, any_payment, bank_name, recorded};
use crate::record::Record;
use crate::world::{BEGINNING, Machine};

/// While a bank has so many orders without an answer, it makes no new one.
const MOST_OPEN: usize = 4;

#[derive(Default)]
pub struct Tellers {
    /// How often an id was answered that had been answered before.
    pub repeats: usize,
    orders: Vec<Order>,
    /// Each with what it last asked.
    lines: Vec<(Line<Reply>, Vec<Item>)>,
}

struct Order {
    bank: u8,
    id: PaymentId,
    payment: Payment,
    place: Option<Placed>,
    was_called_new: bool,
}

#[derive(Clone, Copy)]
struct Item {
    order: usize,
    /// It has the order's id, and another amount.
    is_altered: bool,
}

impl Tellers {
    pub fn new(count: usize) -> Self {
        Self {
            lines: (0..count).map(|_| (Line::new(), Vec::new())).collect(),
            ..Self::default()
        }
    }

    pub fn is_idle(&self) -> bool {
        self.orders.iter().all(|order| order.place.is_some())
    }

    pub fn step<'a>(
        &mut self,
        (now, is_paying, pen): (Duration, bool, Pen),
        pick: impl Fn(&mut StdRng) -> &'a Machine,
        random: &mut StdRng,
        record: &mut Record,
    ) {
        let mut lines = std::mem::take(&mut self.lines);
        for (line, items) in &mut lines {
            match line.poll(now, random) {
                Some(Ok(Reply::Fates(fates))) => {
                    assert_eq!(fates.len(), items.len());
                    items
                        .iter()
                        .zip(fates)
                        .for_each(|(item, fate)| self.take(*item, fate, record));
                }
                Some(Ok(other)) => panic!("a request with ids gets {other:?}"),
                None if line.is_ready(now) && (is_paying || !self.is_idle()) => {
                    let bank = random.random_range(0..BANKS);
                    let count = random.random_range(1..4);
                    *items = (0..count)
                        .filter_map(|_| self.item(bank, (now, is_paying), random))
                        .collect();
                    let task = self.request(bank, items, random).and_then(|request| {
                        pick(random).request(|it| pen.submit(it, bank, request))
                    });
                    line.begin(now, task);
                }
                Some(Err(_)) | None => {}
            }
        }
        self.lines = lines;
    }

    fn item(
        &mut self,
        bank: u8,
        (now, is_paying): (Duration, bool),
        random: &mut StdRng,
    ) -> Option<Item> {
        let own = (0..self.orders.len()).filter(|order| self.orders[*order].bank == bank);
        let open = own
            .clone()
            .filter(|order| self.orders[*order].place.is_none());
        let order = match random.random_range(0..5) {
            0 => own.choose(random)?,
            1 | 2 if is_paying && open.clone().count() < MOST_OPEN => {
                // Every bank numbers its orders alike, since an id is only its own.
                let id = match random.random() {
                    true => PaymentId::new(&format!("order {}", own.count())).unwrap(),
                    false => PaymentId::v7(
                        Time::from_millis(BEGINNING + now.as_millis() as u64),
                        random.random(),
                    ),
                };
                let payment = Payment {
                    id: Some(id),
                    ..any_payment(bank, now, random)
                };
                self.orders.push(Order {
                    bank,
                    id,
                    payment,
                    place: None,
                    was_called_new: false,
                });
                self.orders.len() - 1
            }
            _ => open.choose(random)?,
        };
        let is_paid = self.orders[order]
            .place
            .is_some_and(|it| it.outcome.is_some());
        let is_altered = is_paid && random.random_ratio(1, 4);
        Some(Item { order, is_altered })
    }

    fn request(&self, bank: u8, items: &[Item], random: &mut StdRng) -> Option<Request> {
        let payment = |item: &Item| {
            let mut payment = self.orders[item.order].payment.clone();
            payment.amount += u64::from(item.is_altered);
            payment
        };
        let (bank, payments) = (bank_name(bank), Vec::from_iter(items.iter().map(payment)));
        Some(match items {
            [] => return None,
            [only] if !only.is_altered && random.random_ratio(1, 3) => {
                Request::cancel(&bank, self.orders[only.order].id)
            }
            _ => Request::Payments(
                Batch::on(&bank, None, payments.iter().map(Payment::borrowed)).unwrap(),
            ),
        })
    }

    fn take(&mut self, item: Item, fate: Fate, record: &mut Record) {
        let order = &mut self.orders[item.order];
        let (bank, id) = (order.bank, order.id);
        let place = match fate {
            _ if item.is_altered => {
                return assert_eq!(fate, Fate::Refused(Reason::IdConflict), "{id:?}");
            }
            Fate::New(place) if !std::mem::replace(&mut order.was_called_new, true) => place,
            Fate::Repeated(place) => place,
            _ => panic!("{id:?} was at {:?}, and is now {fate:?}", order.place),
        };
        if let Some(earlier) = order.place.replace(place) {
            assert_eq!(earlier, place, "{id:?} has two places");
            self.repeats += 1;
        }
        let Placed {
            seqno,
            time,
            outcome,
            ..
        } = place;
        let transaction = |detail| Transaction {
            seqno,
            time,
            detail,
            signed_by: None,
        };
        match outcome {
            Some(outcome) => record.note_acknowledged(transaction(recorded(
                bank,
                ("", 0),
                order.payment.clone(),
                outcome,
            ))),
            None => record.note(transaction(Detail::Cancellation {
                status: Cancelled::Cancelled,
                bank: bank_name(bank),
                id,
            })),
        }
    }
}
