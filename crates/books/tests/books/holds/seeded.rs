//! Random requests around deadlines, freezes, limits, overflow, losses and leaps of the clock.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kedge_books::limits::{MAX_AMOUNT, MAX_HOLD_MILLIS};
use kedge_books::*;
use kedge_trust::{Epoch, Format, Time};
use rand::prelude::*;

use super::model::{BANKS, Line, Model, Terms, Told};
use super::*;
use crate::harness::*;

const ACCOUNTS: usize = 9;

pub struct Run {
    rng: StdRng,
    pub leader: Leader,
    /// At the tip, and before each uncommitted block.
    model: Model,
    before: VecDeque<Model>,
    /// The committed leaves, as a node's index finds them.
    index: HashMap<IdKey, Bytes>,
    sent: Vec<(&'static str, Vec<Payment>, bool)>,
    epoch: u64,
    has_messages: bool,
    seen: BTreeSet<String>,
}

/// A request, and what it does to the model.
type Step = (Request, Box<dyn FnOnce(&mut Model) -> Vec<Told>>);

fn silent(request: Request, change: impl FnOnce(&mut Model) + 'static) -> Step {
    let change = |model: &mut Model| {
        change(model);
        Vec::new()
    };
    (request, Box::new(change))
}

impl Run {
    /// Executes and commits that many blocks, comparing every answer and account with the model.
    pub fn of(seed: u64, blocks: usize) -> Self {
        Self::beginning_in(Format::V4, seed).run(blocks)
    }

    /// The same in format 5, to which every other seed upgrades on the way.
    pub fn with_days(seed: u64, blocks: usize) -> Self {
        if seed.is_multiple_of(2) {
            return Self::beginning_in(Format::V5, seed).run(blocks);
        }
        let mut run = Self::of(seed, blocks / 3);
        let links = run.leader.executor.state().links().to_vec();
        run.execute(vec![silent(Request::Upgrade(Format::V5, links), |_| {})]);
        run.commit(1);
        run.run(blocks - blocks / 3)
    }

    /// The same in format 5, with payments of the amount 0 among the others.
    pub fn with_messages(seed: u64, blocks: usize) -> Self {
        let mut run = Self::beginning_in(Format::V5, seed);
        run.has_messages = true;
        run.run(blocks)
    }

    fn run(mut self, blocks: usize) -> Self {
        for _ in 0..blocks {
            self.turn();
        }
        self.commit(self.before.len());
        self
    }

    fn beginning_in(format: Format, seed: u64) -> Self {
        println!("seed {seed}");
        let (mut leader, mut model) = (Leader::empty_in(format), Model::default());
        let (ledger, key) = (signer().ledger, signer().key.public());
        let banks = (1..).zip(BANKS).map(|(key, name)| add_bank(name, key));
        leader.commit(&[
            Request::Genesis { ledger, key },
            Request::Changes(banks.collect()),
        ]);
        for number in 0..ACCOUNTS {
            let (id, bank) = (number.to_string(), BANKS[number % 3]);
            let currency = if number < 7 { "EUR" } else { "SEK" };
            let (limit, frozen) = ([100, MAX_AMOUNT, 0, 30][number % 4], false);
            leader.ask(open([account(&id, bank, currency, limit)]));
            model.accounts.insert(
                id,
                Terms {
                    bank,
                    currency,
                    limit,
                    frozen,
                },
            );
        }
        Self {
            rng: StdRng::seed_from_u64(seed),
            leader,
            model,
            before: VecDeque::new(),
            index: HashMap::new(),
            sent: Vec::new(),
            epoch: 0,
            has_messages: false,
            seen: BTreeSet::new(),
        }
    }

    fn turn(&mut self) {
        match self.rng.random_range(0..40) {
            0 => self.recover(),
            1 | 2 if !self.before.is_empty() => {
                self.leader.executor.rollback();
                self.model = self.before.pop_back().unwrap();
            }
            _ => {
                let count = self.rng.random_range(1..4);
                let mut steps = Vec::from_iter((0..count).map(|_| self.step()));
                if let Some(today) = self.leader.executor.committed().day() {
                    steps.extend(self.word_on(today));
                }
                if self.leader.executor.state().format() >= Format::V5 {
                    // No bank's request follows a change in its block.
                    steps.sort_by_key(|(request, _)| matches!(request, Request::Changes(_)));
                }
                self.execute(steps);
            }
        }
        let committed = self.rng.random_range(0..=self.before.len());
        self.commit(committed);
        let (model, mut sums) = (self.before.front().unwrap_or(&self.model), HashMap::new());
        for (id, terms) in &model.accounts {
            let shown = self.leader.executor.committed().account(id).unwrap();
            assert_eq!(
                (shown.balance.into(), shown.held.into()),
                (model.balance(id), model.held(id))
            );
            *sums.entry(terms.currency).or_insert(0) += i128::from(shown.balance);
        }
        assert!(sums.values().all(|sum| *sum == 0));
    }

    /// Now and then, what an operator says about the business day.
    fn word_on(&mut self, (date, end): (Date, Time)) -> Option<Step> {
        let until = Time::from_millis(end.millis() + self.pick(&[1, 3_600_000]));
        let change = match self.rng.random_range(0..80) {
            0 => Change::CloseDay { date },
            1 => Change::PostponeDay { date, until },
            2 => Change::DayEnds(DayRule {
                minute: self.rng.random_range(1..=DayRule::MIDNIGHT),
                ..DayRule::default()
            }),
            _ => return None,
        };
        Some(silent(Request::Changes(vec![change]), |_| {}))
    }

    fn recover(&mut self) {
        self.epoch += 1;
        let (epoch, is_loss) = (self.epoch, self.rng.random());
        let opening = self.leader.recovery(Epoch(epoch), is_loss);
        self.execute(vec![silent(opening, move |model| {
            _ = is_loss.then(|| model.lose(epoch))
        })]);
        self.commit(self.before.len());
    }

    fn execute(&mut self, steps: Vec<Step>) {
        const DAY: i64 = MAX_HOLD_MILLIS as i64;
        let leap = match self.rng.random_range(0..25) {
            0 => self.pick(&[DAY - 1, DAY, 400 * DAY, -20, -DAY]),
            _ => self.pick(&[0, 1, 1, 2]),
        };
        let now = Time::from_millis(self.leader.time.millis().wrapping_add_signed(leap));
        self.before.push_back(self.model.clone());
        self.model.now = now.max(self.leader.executor.state().time()).millis();
        let requests = Vec::from_iter(steps.iter().map(|(request, _)| self.looked_up(request)));
        let (_, replies) = self.leader.execute_at(now, &requests);
        for ((request, change), reply) in steps.into_iter().zip(replies) {
            let fates = match reply {
                Reply::LookAgain(_) | Reply::AfterExpiries | Reply::Changes(Err(_)) => continue,
                Reply::Fates(fates) => fates,
                _ => Vec::new(),
            };
            let told = Vec::from_iter(fates.iter().map(|fate| match fate {
                Fate::New(it) => Told::New(it.outcome.unwrap(), it.expires.map(Time::millis)),
                Fate::Repeated(it) => {
                    Told::Again(it.outcome.unwrap(), it.expires.map(Time::millis))
                }
                Fate::Refused(why) => Told::Refused(*why),
            }));
            assert_eq!(told, change(&mut self.model), "{request:?}");
            self.seen.extend(
                told.iter()
                    .map(|it| format!("{it:?}").split(',').next().unwrap().into()),
            );
        }
    }

    /// As another node forwards it, and the leader then looks it up.
    fn looked_up(&self, request: &Request) -> Request {
        let request: Request =
            postcard::from_bytes(&postcard::to_stdvec(request).unwrap()).unwrap();
        let mut lookup = request.lookup();
        lookup.through = self.leader.executor.committed().seqno();
        for claim in &mut lookup.claims {
            if let Some(leaf) = self.index.get(&claim.key) {
                claim.found(leaf.clone());
            }
        }
        request.looked_up(Arc::new(lookup))
    }

    fn commit(&mut self, blocks: usize) {
        for _ in self.before.drain(..blocks) {
            self.leader.commit_oldest();
            for leaf in self.leader.blocks.last().unwrap().leaves() {
                for entry in IdEntry::in_leaf(&leaf) {
                    let earlier = self.index.insert(entry.key(), leaf.clone());
                    assert_eq!(earlier, None, "{entry:?} has two leaves");
                }
            }
        }
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).unwrap()
    }

    /// Mostly a recent payment with that status.
    fn line(&mut self, status: Outcome) -> Option<Line> {
        let is_any = self.rng.random_bool(0.25);
        let lines = self.model.lines.iter().rev();
        let lines = lines.filter(|it| is_any || it.status == status);
        lines
            .take(if is_any { 30 } else { 4 })
            .choose(&mut self.rng)
            .cloned()
    }

    fn step(&mut self) -> Step {
        let (bank, epoch) = (
            self.pick(&BANKS),
            self.rng.random_range(self.epoch / 2..=self.epoch),
        );
        let change = |change| Request::Changes(vec![change]);
        match self.rng.random_range(0..50) {
            0..22 => self.payments(bank),
            22..36 => self.decisions(bank),
            36..41 => silent(Request::Expire, Model::expire),
            41..44 => {
                let id = self.rng.random_range(0..ACCOUNTS).to_string();
                let (limit, frozen) = (
                    self.pick(&[0, 20, 200, MAX_AMOUNT]),
                    self.rng.random_bool(0.15),
                );
                let changed = AccountChange {
                    id: id.clone(),
                    credit_limit: Some(limit),
                    frozen: Some(frozen),
                };
                silent(
                    Request::account_changes(vec![changed]).unwrap(),
                    move |model| {
                        let terms = model.accounts.get_mut(&id).unwrap();
                        (terms.limit, terms.frozen) = (limit, frozen);
                    },
                )
            }
            44..47 => silent(
                change(Change::AcknowledgeLoss {
                    bank: bank.into(),
                    epoch: Epoch(epoch),
                }),
                move |model| {
                    model.reconciled.insert((epoch, Some(bank.into())));
                },
            ),
            47 => silent(
                change(Change::ReleaseHolds {
                    epoch: Epoch(epoch),
                }),
                move |model| {
                    model.reconciled.insert((epoch, None));
                },
            ),
            _ if self.rng.random_bool(0.15) => {
                silent(change(Change::Stop { bank: bank.into() }), move |model| {
                    _ = model.stopped.insert(bank)
                })
            }
            _ => silent(
                change(Change::LiftStop {
                    bank: bank.into(),
                    version: None,
                }),
                move |model| _ = model.stopped.remove(bank),
            ),
        }
    }

    fn payments(&mut self, bank: &'static str) -> Step {
        let count = self.rng.random_range(1..4);
        let fresh = Vec::from_iter(
            (0..count).map(|at| self.payment(bank, &format!("{}.{at}", self.sent.len()))),
        );
        let earlier = self
            .sent
            .iter()
            .rev()
            .take(15)
            .choose(&mut self.rng)
            .cloned();
        let (bank, mut payments, mut atomic) = (earlier.filter(|_| self.rng.random_bool(0.25)))
            .unwrap_or((bank, fresh.clone(), self.rng.random_bool(0.4)));
        match self.rng.random_range(0..12) {
            0 => payments[0].amount = 7,
            1 => payments[0] = fresh[0].clone(),
            2 => payments[0].attachment = Some(Attachment(vec![0, 255])),
            3 => atomic = !atomic,
            4 | 5 if self.has_messages => payments[0] = message(payments[0].clone()),
            _ => {}
        }
        self.sent.push((bank, payments.clone(), atomic));
        (
            request(bank, &payments, atomic),
            Box::new(move |model| {
                // No overdue hold may make a difference.
                let mut swept = model.clone();
                swept.expire();
                let [told, fair] = [model, &mut swept].map(|it| it.pay(bank, &payments, atomic));
                let is_new = |it: &&Told| matches!(it, Told::New(..));
                assert!(told.iter().filter(is_new).eq(fair.iter().filter(is_new)));
                told
            }),
        )
    }

    fn payment(&mut self, bank: &str, id: &str) -> Payment {
        let is_any = self.rng.random_bool(0.03);
        let own = self
            .model
            .accounts
            .iter()
            .filter(|(_, it)| is_any || it.bank == bank);
        let (from, terms) = own.choose(&mut self.rng).unwrap();
        let others = (self.model.accounts.iter())
            .filter(|(id, it)| *id != from && it.currency == terms.currency);
        let to = match self.rng.random_bool(0.05) {
            true => self.rng.random_range(0..=ACCOUNTS).to_string(),
            false => others.choose(&mut self.rng).unwrap().0.clone(),
        };
        let mut payment = with_id(id, from, &to, 1);
        (payment.currency, payment.reference) = (terms.currency.into(), format!("für {id}"));
        payment.amount = self.pick(&[
            1,
            10,
            10,
            10,
            20,
            30,
            MAX_AMOUNT / 2,
            MAX_AMOUNT - 10,
            MAX_AMOUNT,
        ]);
        if let Some(Line {
            bank: sender,
            payment: first,
            ..
        }) = self.line(Outcome::Settled)
        {
            let is_payee = self
                .model
                .accounts
                .get(&first.to)
                .is_some_and(|it| it.bank == bank);
            if self.rng.random_bool(if is_payee { 0.6 } else { 0.03 }) {
                payment = returning(payment, sender, first.id.unwrap().as_str());
                if is_payee && self.rng.random_bool(0.9) {
                    (payment.from, payment.to, payment.currency) =
                        (first.to, first.from, first.currency);
                    payment.amount = self.pick(&[
                        1,
                        first.amount,
                        first.amount,
                        MAX_AMOUNT.min(first.amount + 1),
                    ]);
                    // The original may be a message.
                    payment.amount = payment.amount.max(1);
                }
            }
        }
        if self.rng.random_bool(0.1) {
            payment.not_after = Some(Time::from_millis(self.model.now + self.pick(&[0, 1, 2])));
        }
        let ms = self.pick(&[1, 2, 3, 5, 20, MAX_HOLD_MILLIS]);
        match self.rng.random_range(0..40) {
            0 => held(payment, ms, Some("nobody")),
            1..8 => held(payment, ms, Some("east")),
            8..22 => held(payment, ms, None),
            _ => payment,
        }
    }

    fn decisions(&mut self, bank: &str) -> Step {
        let (mut bank, mut decisions) = (bank.to_owned(), Vec::<Decision>::new());
        let atomic = self.rng.random_bool(0.4);
        for _ in 0..self.rng.random_range(1..4) {
            let Some(line) = self.line(Outcome::Held) else {
                return silent(Request::Expire, Model::expire);
            };
            if line.status.reason().is_none() && self.rng.random_bool(0.9) {
                bank = self.model.decider(&line.payment).into();
            }
            let id = line.payment.id.unwrap();
            if !atomic || decisions.iter().all(|it| it.id != id) {
                let mut word = decision(line.bank, id.as_str(), self.rng.random_bool(0.7));
                word.was_settled = word.confirm && self.rng.random();
                decisions.push(word);
            }
        }
        (
            decide(&bank, &decisions, atomic),
            Box::new(move |model| model.decide(&bank, &decisions, atomic)),
        )
    }
}

#[test]
fn the_books_agree_with_a_plain_model() {
    let seen = BTreeSet::from_iter((0..60).flat_map(|seed| Run::of(seed, 300).seen));
    let ended = ["Held", "Settled", "Released", "Expired"];
    let refused = [
        "IdConflict",
        "GroupFailed",
        "UnknownHold",
        "NotDecider",
        "Unreconciled",
    ];
    // The bound has a story of its own.
    let reasons = Reason::ALL.iter().filter(|it| **it != Reason::TooManyHolds);
    let expected = (reasons.map(|it| format!("New(Rejected({it:?})")))
        .chain(
            ended
                .iter()
                .flat_map(|it| [format!("New({it}"), format!("Again({it}")]),
        )
        .chain(refused.map(|it| format!("Refused({it})")));
    let missed = Vec::from_iter(expected.filter(|it| !seen.contains(it)));
    assert!(missed.is_empty(), "no run met {missed:?}");
}
