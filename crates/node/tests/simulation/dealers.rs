//! Banks' workers that place holds and atomic groups, and decide the holds. They share their deals, so
//! a confirmation races a refusal, the deadline and its own repeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::Outcome::{Expired, Held, Released, Settled};
use kedge_books::{
    Batch, Decision, Fate, Hold, Payment, PaymentId, Placed, Reason, Reply, Request, Transaction,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::banks::{BANKS, Line, Pen, any_payment, bank_name};
use crate::world::Machine;

/// The reference of every payment that [`Dealers::check`] accounts for.
pub const DEAL: &str = "deal";
pub const LONGEST_HOLD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Dealers {
    deals: Vec<Deal>,
    lines: Vec<(Line<Reply>, Asked)>,
}

/// One hold, or a group. A group's holds have one decider, who decides them atomically.
struct Deal {
    bank: u8,
    decider: Option<u8>,
    payments: Vec<Payment>,
    /// Every place that any answer gave, by the payment's number.
    told: Vec<(usize, Placed)>,
    /// Whether each decision that was sent confirmed.
    decisions: Vec<bool>,
}

#[derive(Clone, Copy, Default)]
struct Asked {
    deal: usize,
    is_decision: bool,
    /// How many of the deal's answers had come by then.
    known: usize,
}

impl Dealers {
    pub fn new(count: usize) -> Self {
        Self {
            deals: Vec::new(),
            lines: Vec::from_iter((0..count).map(|_| (Line::new(), Asked::default()))),
        }
    }

    /// The latest time of any answer.
    pub fn last_dealt(&self) -> Option<kedge_trust::Time> {
        let told = self.deals.iter().flat_map(|deal| &deal.told);
        told.filter_map(|(_, place)| place.time).max()
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered().next().is_none()
    }

    /// Every status that an answer gave.
    pub fn statuses(&self) -> BTreeSet<&'static str> {
        let told = self.deals.iter().flat_map(|deal| &deal.told);
        BTreeSet::from_iter(told.filter_map(|(_, it)| Some(it.outcome?.status())))
    }

    fn unanswered(&self) -> impl Iterator<Item = usize> {
        (0..self.deals.len()).filter(|deal| self.deals[*deal].told.is_empty())
    }

    pub fn step<'a>(
        &mut self,
        (now, is_paying, pen): (Duration, bool, Pen),
        pick: impl Fn(&mut StdRng) -> &'a Machine,
        random: &mut StdRng,
    ) {
        let mut lines = std::mem::take(&mut self.lines);
        for (line, asked) in &mut lines {
            match line.poll(now, random) {
                Some(Ok(Reply::Fates(fates))) => self.deals[asked.deal].take(*asked, fates),
                Some(Ok(other)) => panic!("a deal gets {other:?}"),
                None if line.is_ready(now) && (is_paying || !self.is_idle()) => {
                    let number = self.choose((now, is_paying), random);
                    let deal = &mut self.deals[number];
                    let (bank, request) = deal.request(random);
                    *asked = Asked {
                        deal: number,
                        is_decision: matches!(request, Request::Decisions(_)),
                        known: deal.told.len(),
                    };
                    let task = pick(random).request(|it| pen.submit(it, bank, request));
                    line.begin(now, task);
                }
                Some(Err(_)) | None => {}
            }
        }
        self.lines = lines;
    }

    fn choose(&mut self, (now, is_paying): (Duration, bool), random: &mut StdRng) -> usize {
        let count = self.deals.len();
        if !is_paying || self.unanswered().count() > 2 {
            return self.unanswered().choose(random).unwrap();
        }
        if count == 0 || random.random_ratio(1, 3) {
            self.deals.push(Deal::new(count, now, random));
            return count;
        }
        let latest = *[2, 2, 5, count].choose(random).unwrap();
        random.random_range(count.saturating_sub(latest)..count)
    }

    /// Checks a ledger in which every hold's time is up.
    pub fn check(&self, ledger: &[Transaction]) {
        let mut leaves = BTreeMap::<_, Vec<_>>::new();
        for transaction in ledger {
            if let Some(payment) = transaction.payment().filter(|it| it.reference == DEAL) {
                leaves.entry(payment.id).or_default().push(transaction);
            }
        }
        for deal in &self.deals {
            deal.check(&Vec::from_iter(
                deal.payments.iter().map(|it| &leaves[&it.id][..]),
            ));
        }
    }
}

fn place_of(transaction: &Transaction) -> Placed {
    let payment = transaction.payment().unwrap();
    Placed {
        seqno: transaction.seqno,
        time: transaction.time,
        outcome: Some(payment.outcome),
        expires: payment.expires,
    }
}

impl Deal {
    fn new(number: usize, now: Duration, random: &mut StdRng) -> Self {
        let (bank, count) = (random.random_range(0..BANKS), random.random_range(1..4));
        let decider = (count == 1 || random.random()).then(|| random.random_range(0..BANKS));
        let payment = |member| {
            let longest = *[200, LONGEST_HOLD.as_millis() as u32]
                .choose(random)
                .unwrap();
            Payment {
                id: Some(PaymentId::new(&format!("deal {number}.{member}")).unwrap()),
                amount: random.random_range(1..300),
                reference: DEAL.into(),
                hold: decider.map(|decider| Hold {
                    ms: random.random_range(1..=longest),
                    decider: Some(bank_name(decider)),
                }),
                ..any_payment(bank, now, random)
            }
        };
        Self {
            bank,
            decider,
            payments: (0..count).map(payment).collect(),
            told: Vec::new(),
            decisions: Vec::new(),
        }
    }

    /// A decision on it, or the deal itself, and the bank that sends that.
    fn request(&mut self, random: &mut StdRng) -> (u8, Request) {
        let (bank, is_atomic) = (bank_name(self.bank), self.payments.len() > 1);
        let was_held = self.told.iter().any(|(_, it)| it.outcome == Some(Held));
        if let Some(decider) = self
            .decider
            .filter(|_| was_held && random.random_ratio(2, 3))
        {
            let confirm = random.random_ratio(2, 3);
            self.decisions.push(confirm);
            let decisions = self.payments.iter().map(|payment| Decision {
                bank: bank.clone(),
                id: payment.id.unwrap(),
                confirm,
                was_settled: false,
            });
            let request = Request::decisions(&bank_name(decider), decisions.collect(), is_atomic);
            return (decider, request.unwrap());
        }
        let payments = self.payments.iter().map(Payment::borrowed);
        let batch = match is_atomic {
            true => Batch::atomic(&bank, None, payments),
            false => Batch::on(&bank, None, payments),
        };
        (self.bank, Request::Payments(batch.unwrap()))
    }

    fn take(&mut self, asked: Asked, fates: Vec<Fate>) {
        assert_eq!(fates.len(), self.payments.len());
        for (member, fate) in fates.into_iter().enumerate() {
            let id = self.payments[member].id;
            let place = match fate {
                Fate::New(place) | Fate::Repeated(place) => place,
                Fate::Refused(Reason::GroupFailed) if asked.is_decision => continue,
                Fate::Refused(why) => panic!("{id:?} is refused: {why:?}"),
            };
            let mut known = self.told[..asked.known].iter();
            let is_stale = known.any(|(of, it)| *of == member && it.seqno > place.seqno);
            let is_undecided = asked.is_decision && place.outcome == Some(Held);
            assert!(!is_stale && !is_undecided, "P4: {id:?} is still {place:?}");
            self.told.push((member, place));
        }
    }

    /// Each hold ends exactly once, as its banks were told, and a group settles whole or not at all.
    fn check(&self, leaves: &[&[&Transaction]]) {
        for (member, (payment, own)) in self.payments.iter().zip(leaves).enumerate() {
            let places = Vec::from_iter(own.iter().copied().map(place_of));
            assert_eq!(own[0].payment().unwrap().payment(), *payment);
            assert_eq!(own[0].seqno.0, leaves[0][0].seqno.0 + member as u64);
            let is_right = match places[..] {
                [only] => only.outcome != Some(Held),
                [hold, ending] if hold.outcome == Some(Held) => match ending.outcome {
                    _ if ending.time >= hold.expires => ending.outcome == Some(Expired),
                    Some(Settled) => self.decisions.contains(&true),
                    Some(Released) => self.decisions.contains(&false),
                    _ => false,
                },
                _ => false,
            };
            assert!(is_right, "a hold does not end once, as decided: {own:?}");
            for (_, told) in self.told.iter().filter(|(of, _)| *of == member) {
                assert!(places.contains(told), "P1: {told:?} is none of {own:?}");
            }
        }
        let settled = leaves.iter().copied().flatten();
        let settled = settled.filter(|it| place_of(it).outcome == Some(Settled));
        let is_whole = [0, leaves.len()].contains(&settled.count());
        assert!(is_whole, "a group settles in part: {leaves:?}");
    }
}
