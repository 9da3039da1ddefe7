//! Clients that pay and read by the documented rules, at whichever replica they happen on.
//!
//! They reach every machine whatever the partition, and accept any identity. So a deposed leader or
//! a replaced service that still answers is found out.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use kedge_api::query::{Answer, HistoryQuery, Query, StateQuery};
use kedge_api::service::Service;
use kedge_books::{
    Batch, Change, Detail, Instruction, NewAccount, OfferedOrder, Payment, Precondition, Principal,
    RecordedPayment, Reply, Request, Signers, Transaction, TurnedBack,
};
use kedge_node::replica::Replica;
use kedge_protocol::{Acknowledgement, Refusal, Submission};
use kedge_trust::{
    Code, Fingerprint, Hash, Order, OrderFault, OwnKey, Seed, Seqno, SignedOrder, Time,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::dealers::Dealers;
use crate::record::Record;
use crate::tellers::Tellers;
use crate::world::{BEGINNING, Machine, OPERATOR, Outcome, Task};

pub const BANKS: u8 = 3;
const ACCOUNTS: u8 = 12;
/// One more account, which no payment touches.
pub const DORMANT: &str = "A12";
/// Low enough that whether a payment settles depends on all that came before it.
pub const CREDIT_LIMIT: u64 = 1000;
/// After this long a client gives up on an attempt, which may still be applied later.
const TIMEOUT: Duration = Duration::from_millis(1500);

pub fn bank_name(bank: u8) -> String {
    format!("bank{bank}")
}

pub fn bank_key(bank: u8) -> Fingerprint {
    Fingerprint([bank; 32])
}

pub fn account_id(account: u8) -> String {
    format!("A{account}")
}

pub fn admissions() -> impl Iterator<Item = Change> {
    (0..BANKS).map(|bank| Change::AddBank {
        name: bank_name(bank),
        key: bank_key(bank),
    })
}

/// The key with which a bank signs.
pub fn signing_key(bank: u8) -> OwnKey {
    OwnKey::from_seed([60 + bank; 32])
}

/// The same for the operator, where all must sign.
pub fn operators_pen() -> OwnKey {
    let [first, _] = crate::world::approvers();
    first
}

/// Lists the keys of those who sign, and requires them to. Unless `all_sign`, the first bank and the
/// operator do not.
pub fn signatures(all_sign: bool) -> impl Iterator<Item = Change> {
    let of_bank = |bank| {
        let (name, key) = (bank_name(bank), signing_key(bank).fingerprint());
        let required = Change::RequireSignatures(Signers::Bank(name.clone()));
        [Change::AddBank { name, key }, required]
    };
    let key = operators_pen().fingerprint();
    let all = [
        Change::AddOperator { key },
        Change::RequireSignatures(Signers::All),
    ];
    let banks = (u8::from(!all_sign)..BANKS).flat_map(of_bank);
    banks.chain(all.into_iter().filter(move |_| all_sign))
}

/// How the banks and the operator send their requests.
#[derive(Clone, Copy, Default)]
pub struct Pen {
    /// Whether the ledger began with [`signatures`].
    pub signs: bool,
    pub all_sign: bool,
    now: Duration,
}

impl Pen {
    fn key_of(self, bank: u8) -> Option<OwnKey> {
        (self.signs && (bank > 0 || self.all_sign)).then(|| signing_key(bank))
    }

    /// Sends an operator's request. If it is signed, it is sent until it is no longer turned back.
    pub async fn instruct(
        self,
        replica: Arc<Replica>,
        request: Request,
        precondition: Option<Precondition>,
    ) -> Result<Acknowledgement, Refusal> {
        thread_local!(static ORDERS: Cell<u64> = const { Cell::new(0) });
        if !self.all_sign {
            return replica.submit_with(OPERATOR, request, precondition).await;
        }
        let scope = replica.scope().ok_or_else(Refusal::no_leader)?;
        let what = Instruction::new(request.clone(), true).unwrap();
        let (mut time, mut previous) = (BEGINNING + self.now.as_millis() as u64, None);
        let mut submission = Submission::new(OPERATOR, request);
        loop {
            let times = [time, time + Order::LONGEST_LIFE].map(Time::from_millis);
            let seed = Seed(Hash::sha256(&ORDERS.replace(ORDERS.get() + 1).to_le_bytes()).0);
            let order = what.order(scope, times.into(), &seed, previous);
            let order = SignedOrder::by(&operators_pen(), order);
            submission.order = Some(OfferedOrder::of(&order, &seed));
            let done = replica.submit_as(submission.clone()).await?;
            match done.reply {
                Reply::OrderRefused(OrderFault::Early | OrderFault::Expired, now) => {
                    time = now.millis()
                }
                Reply::OrderTurnedBack(TurnedBack::Stale(it) | TurnedBack::Overtaken(it), hash) => {
                    (submission.precondition, previous) = (Some(it), Some(hash))
                }
                _ => return Ok(done),
            }
        }
    }

    /// Where the ledger's time is far from the true one, the bank signs again by the ledger's.
    pub async fn submit(
        self,
        replica: Arc<Replica>,
        bank: u8,
        request: Request,
    ) -> Result<Reply, Refusal> {
        let unsigned = Submission::new(bank_key(bank), request);
        let Some(key) = self.key_of(bank) else {
            return Ok(replica.submit_as(unsigned).await?.reply);
        };
        let scope = replica.scope().ok_or_else(Refusal::no_leader)?;
        let mut time = BEGINNING + self.now.as_millis() as u64;
        loop {
            let times = [time, time + Order::LONGEST_LIFE].map(Time::from_millis);
            let seed = Seed(Hash::sha256(&time.to_le_bytes()).0);
            let order = unsigned.request.order(scope, times.into(), &seed).unwrap();
            let signed = Submission {
                order: Some(OfferedOrder::of(&SignedOrder::by(&key, order), &seed)),
                ..unsigned.clone()
            };
            match replica.submit_as(signed).await?.reply {
                Reply::OrderRefused(OrderFault::Early | OrderFault::Expired, now) => {
                    time = now.millis()
                }
                reply => return Ok(reply),
            }
        }
    }

    /// Checks that all which a signing bank has sent, and nothing else of the banks', is listed as signed.
    pub fn check(self, ledger: &[Transaction]) {
        let bank_of = |name: &str| (0..BANKS).find(|it| bank_name(*it) == name);
        let keys = Vec::from_iter((0..BANKS).map(|it| Some(self.key_of(it)?.fingerprint())));
        for transaction in ledger {
            let sender = match &transaction.detail {
                Detail::Payment(it) | Detail::Hold(it) if it.held_at.is_none() => &it.bank,
                Detail::Cancellation { bank, .. } => bank,
                _ => continue,
            };
            let key = bank_of(sender).and_then(|it| keys[usize::from(it)]);
            assert_eq!(transaction.signed_by, key, "{transaction:?}");
        }
    }
}

pub fn accounts() -> Request {
    let accounts = (0..=ACCOUNTS).map(|account| NewAccount {
        id: account_id(account),
        bank: bank_name(account % BANKS),
        currency: "EUR".into(),
        credit_limit: CREDIT_LIMIT,
    });
    Request::accounts(accounts.collect()).unwrap()
}

pub fn any_payment(bank: u8, now: Duration, random: &mut StdRng) -> Payment {
    Payment {
        from: account_id(bank + BANKS * random.random_range(0..ACCOUNTS / BANKS)),
        to: account_id(random.random_range(0..ACCOUNTS)),
        amount: random.random_range(1..CREDIT_LIMIT),
        currency: "EUR".into(),
        reference: format!("{now:?}"),
        ..Default::default()
    }
}

/// A payment as the ledger must show it.
pub fn recorded(
    bank: u8,
    turn: (&str, u64),
    payment: Payment,
    outcome: kedge_books::Outcome,
) -> Detail {
    Detail::Payment(RecordedPayment::new(
        &bank_name(bank),
        turn,
        payment,
        outcome,
    ))
}

pub struct Banks {
    pub record: Record,
    pub pen: Pen,
    /// The machines that are asked; all of them if this is empty.
    pub targets: Vec<usize>,
    random: StdRng,
    payers: Vec<Payer>,
    pub tellers: Tellers,
    pub dealers: Dealers,
    readers: Vec<Reader>,
    is_paying: bool,
    is_halted: bool,
}

/// One caller's wait for one answer, and its rest before the next.
pub struct Line<T> {
    task: Option<Task<Result<T, Refusal>>>,
    /// When it gives up, or else when it may call again.
    until: Duration,
}

/// One bank's channel.
struct Payer {
    bank: u8,
    /// The last sequence number that was acknowledged.
    sequence: u64,
    payments: Vec<Payment>,
    /// Whether an attempt at `payments` may have been applied.
    is_in_doubt: bool,
    /// Each request that was acknowledged, with its sequence number and its first seqno.
    past: Vec<(u64, Vec<Payment>, Seqno)>,
    line: Line<Reply>,
}

struct Reader {
    /// What it asked, and the last seqno that any client knew to be committed before that.
    asked: Option<(Query, Seqno)>,
    line: Line<Answer>,
}

impl Banks {
    pub fn new(seed: u64) -> Self {
        let payer = |bank| Payer {
            bank,
            sequence: 0,
            payments: Vec::new(),
            is_in_doubt: false,
            past: Vec::new(),
            line: Line::new(),
        };
        let reader = |_| Reader {
            asked: None,
            line: Line::new(),
        };
        Self {
            record: Record::default(),
            pen: Pen::default(),
            targets: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            payers: (0..BANKS).map(payer).collect(),
            tellers: Tellers::default(),
            dealers: Dealers::default(),
            readers: (0..2).map(reader).collect(),
            is_paying: false,
            is_halted: false,
        }
    }

    /// Takes over a transaction from the ledger.
    pub fn remember(&mut self, transaction: Transaction) {
        let Some(payment) = transaction.payment() else {
            return self.record.note(transaction);
        };
        let payer = self
            .payers
            .iter_mut()
            .find(|payer| bank_name(payer.bank) == payment.bank);
        payer.unwrap().sequence = payment.sequence;
        self.record.note_acknowledged(transaction);
    }

    pub fn pay_with_ids_too(&mut self) {
        (self.tellers, self.dealers) = (Tellers::new(3), Dealers::new(2));
    }

    pub fn resume(&mut self) {
        (self.is_paying, self.is_halted) = (true, false);
    }

    /// Sends nothing more, not even what is in doubt.
    pub fn halt(&mut self) {
        (self.is_paying, self.is_halted) = (false, true);
    }

    pub fn awaits_nothing(&self) -> bool {
        (self.payers.iter()).all(|payer| payer.line.task.is_none())
            && (self.readers.iter()).all(|reader| reader.line.task.is_none())
    }

    /// Checks that `ledger` bears out all that the halted banks were told up to `kept`, and makes it
    /// their record. What they were told beyond that may be lost.
    pub fn reconcile(&mut self, ledger: &[Transaction], kept: Seqno) {
        for transaction in ledger.iter().filter(|it| it.seqno <= kept) {
            let is_in_doubt = |payer: &Payer| {
                transaction.payment().is_some_and(|payment| {
                    payer.is_in_doubt
                        && payment.bank == bank_name(payer.bank)
                        && payment.sequence == payer.sequence + 1
                })
            };
            if self.payers.iter().any(is_in_doubt) {
                self.record.note_acknowledged(transaction.clone());
            }
        }
        self.record.forget_after(kept);
        (self.record).check(&ledger[..ledger.len().min(kept.0 as usize)]);
        for payer in &mut self.payers {
            (payer.sequence, payer.is_in_doubt) = (0, false);
        }
        ledger.iter().for_each(|it| self.remember(it.clone()));
    }

    /// Begins no new request. Those in doubt are still sent again.
    pub fn wind_down(&mut self) {
        self.is_paying = false;
    }

    pub fn stop_reading(&mut self) {
        self.readers.clear();
    }

    pub fn is_reading(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        let is_idle = |payer: &Payer| !payer.is_in_doubt && payer.line.task.is_none();
        self.payers.iter().all(is_idle) && self.tellers.is_idle() && self.dealers.is_idle()
    }

    /// How many requests were acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.payers.iter().map(|payer| payer.sequence).sum()
    }

    /// Delivers a request that was acknowledged to `machine` once more.
    pub fn repeat_any(&self, machine: &Machine, random: &mut StdRng) {
        let payer = self.payers.choose(random).unwrap();
        let latest = *[2, usize::MAX].choose(random).unwrap();
        let recent = &payer.past[payer.past.len().saturating_sub(latest)..];
        let Some((sequence, payments, told)) = recent.choose(random).cloned() else {
            return;
        };
        let batch = Batch::new(&bank_name(payer.bank), "main", sequence, &payments);
        let (pen, bank, request) = (self.pen, payer.bank, Request::Payments(batch.unwrap()));
        machine.request(|replica| async move {
            match pen.submit(replica, bank, request).await {
                Ok(Reply::Payments { first, .. }) => assert_eq!(first, told, "paid twice"),
                Ok(Reply::SequenceConflict { expected }) => assert!(expected > sequence + 1),
                other => assert!(other.is_err(), "{other:?}"),
            }
        });
    }

    pub fn step(&mut self, now: Duration, machines: &[Machine]) {
        self.pen.now = now;
        let (pen, random, record) = (self.pen, &mut self.random, &mut self.record);
        let pick = |random: &mut StdRng| match self.targets.as_slice() {
            [] => &machines[random.random_range(0..machines.len())],
            some => &machines[some[random.random_range(0..some.len())]],
        };
        for payer in &mut self.payers {
            if let Some(reply) = payer.line.poll(now, random) {
                payer.take(reply, record);
            } else if payer.line.is_ready(now)
                && (self.is_paying || (payer.is_in_doubt && !self.is_halted))
            {
                payer.send((now, pen), pick(random), random);
            }
        }
        self.tellers
            .step((now, self.is_paying, pen), pick, random, record);
        self.dealers.step((now, self.is_paying, pen), pick, random);
        for reader in &mut self.readers {
            if let Some(Ok(answer)) = reader.line.poll(now, random) {
                let (query, floor) = reader.asked.take().expect("it asked");
                record.note_answer(&query, floor, answer);
            } else if reader.line.is_ready(now) && self.is_paying {
                reader.send(now, pick(random), random, record.known_committed());
            }
        }
    }
}

impl<T> Line<T> {
    pub fn new() -> Self {
        Self {
            task: None,
            until: Duration::ZERO,
        }
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.task.is_none() && now >= self.until
    }

    pub fn begin(&mut self, now: Duration, task: Option<Task<Result<T, Refusal>>>) {
        self.until = if task.is_some() { now + TIMEOUT } else { now };
        self.task = task;
    }

    pub fn poll(&mut self, now: Duration, random: &mut StdRng) -> Option<Result<T, Refusal>> {
        let result = match self.task.as_mut()?.outcome() {
            Outcome::Done(result) => result,
            Outcome::Pending if now < self.until => return None,
            Outcome::Pending | Outcome::Lost => Err(Refusal::outcome_unknown()),
        };
        self.task = None;
        self.until = now + Duration::from_millis(random.random_range(0..100));
        Some(result)
    }
}

impl Payer {
    /// A request that was refused for certain is never sent again, so if it is applied after all,
    /// the ledger holds a payment that nobody acknowledged.
    fn send(&mut self, (now, pen): (Duration, Pen), machine: &Machine, random: &mut StdRng) {
        if !self.is_in_doubt {
            let payment = |_| any_payment(self.bank, now, random);
            self.payments = (0..=self.sequence % 4).map(payment).collect();
        }
        let batch = Batch::new(
            &bank_name(self.bank),
            "main",
            self.sequence + 1,
            &self.payments,
        );
        let (bank, request) = (self.bank, Request::Payments(batch.unwrap()));
        let task = machine.request(|replica| pen.submit(replica, bank, request));
        self.line.begin(now, task);
    }

    fn take(&mut self, reply: Result<Reply, Refusal>, record: &mut Record) {
        const NEVER_APPLIED: [Code; 4] = [
            Code::Recovering,
            Code::NoLeader,
            Code::CatchingUp,
            Code::Overloaded,
        ];
        let (first, time, outcomes) = match reply {
            Ok(Reply::Payments {
                first,
                time,
                outcomes,
            }) => (first, time, outcomes),
            Err(refusal) if refusal.is(Code::OutcomeUnknown) => return self.is_in_doubt = true,
            Err(refusal) if NEVER_APPLIED.contains(&refusal.code) => return,
            other => panic!(
                "P1 or P4: bank {} after request {}: {other:?}",
                self.bank, self.sequence
            ),
        };
        assert_eq!(outcomes.len(), self.payments.len());
        (self.sequence, self.is_in_doubt) = (self.sequence + 1, false);
        (self.past).push((self.sequence, self.payments.clone(), first));
        for ((seqno, payment), outcome) in (first.0..).zip(self.payments.drain(..)).zip(outcomes) {
            let detail = recorded(self.bank, ("main", self.sequence), payment, outcome);
            record.note_acknowledged(Transaction {
                time,
                seqno: Seqno(seqno),
                detail,
                signed_by: None,
            });
        }
    }
}

impl Reader {
    fn send(&mut self, now: Duration, machine: &Machine, random: &mut StdRng, floor: Seqno) {
        let any = Seqno(random.random_range(1..=floor.0.max(1)));
        let page = |from| Query::page(from, 20);
        let query = match random.random_range(0..20) {
            0 => Query::History(HistoryQuery::Receipt(any)),
            1 => page(any),
            2..6 => page(Seqno(floor.0.max(1))),
            _ => Query::State(StateQuery::Account(account_id(
                random.random_range(0..ACCOUNTS),
            ))),
        };
        self.asked = Some((query.clone(), floor));
        let task = machine.request(|replica| async move {
            let answer = replica.query(Principal::Operator, query).await;
            let is_denied = answer
                .as_ref()
                .is_err_and(|refusal| refusal.is(Code::NotFound));
            assert!(!is_denied, "P4: {answer:?}");
            answer
        });
        self.line.begin(now, task);
    }
}
