//! What some consecutive segments do to any state, added up from their leaves alone.
//!
//! A delta needs the state that it starts from, so lost deltas can only be made again in order.
//! A tally needs none: each leaf claims its outcome, and the claims fix what moves. Nothing is
//! checked here. The state that a tally gives is a guess, to be borne out by executing.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use kedge_trust::leaf::Kind;
use kedge_trust::merkle::Frontier;
use kedge_trust::{Format, Seqno, Time};
use rayon::prelude::*;

use super::holds::HoldIndex;
use super::rules::IndexedState;
use super::{Executor, day, format};
use crate::block::Block;
use crate::cache::{GROUP, stream};
use crate::closing::{DayClosed, closes_for};
use crate::effects::Effects;
use crate::orders;
use crate::outcome::Outcome;
use crate::record::{
    self, AccountRecord, ChangeRecord, EmptyRequestRecord, PaymentRecord, RecordedAccountChange,
};
use crate::state::channels::Channel;
use crate::state::day::{Currency, Flows};
use crate::state::delta::{unzigzag, zigzag};
use crate::state::holds::OpenHold;
use crate::wire::{self, Malformed, Put, Reader};

/// Accounts are dealt out among this many lanes, so that each can be added up in cache.
const LANES: usize = 1024;
/// Blocks are counted in at most this many groups at once, each with lanes of its own.
const TASKS: usize = 8;
const MISFIT: Malformed = Malformed("a tally does not fit the state");

#[derive(Default)]
pub struct Tally {
    /// The first block with a time, and each that holds more than payments, less those, as a `long`.
    blocks: Vec<u8>,
    /// The last block that holds anything, for its time.
    last: Option<Block>,
    /// The last request on each channel, by its bank's name and its own.
    channels: BTreeMap<[Box<[u8]>; 2], Channel>,
    /// The holds that were placed and have not ended, and the earlier ones that have.
    holds: BTreeMap<Seqno, Option<Placement>>,
    /// What has been paid since the last business day began, by payer's bank, payee's bank and currency.
    paid: BTreeMap<[Vec<u8>; 3], u128>,
    has_time: bool,
    lanes: Vec<Lane>,
    dealer: RandomState,
}

/// A hold's deadline, and the body of its ending.
type Placement = (Time, Vec<u8>);

/// What some accounts have gained: each id as a `short` and its amount, perhaps more than once.
#[derive(Default)]
struct Lane {
    moves: Vec<u8>,
    /// Their length when they were last added up.
    summed: usize,
}

impl Lane {
    fn add_up(&mut self) {
        let mut net = HashMap::with_capacity_and_hasher(self.summed / 16, RandomState::default());
        for (id, amount) in moves_in(&self.moves).flatten() {
            let sum: &mut i64 = net.entry(id).or_default();
            *sum = sum.wrapping_add(amount);
        }
        let mut sums = Vec::with_capacity(self.moves.len());
        (net.into_iter()).for_each(|(id, sum)| put_move(&mut sums, id, sum));
        (self.summed, self.moves) = (sums.len(), sums);
    }
}

fn put_move(moves: &mut Vec<u8>, id: &[u8], amount: i64) {
    moves.put_short(id);
    moves.put_varint(zigzag(amount));
}

fn moves_in(moves: &[u8]) -> impl Iterator<Item = Result<(&[u8], i64), Malformed>> {
    let mut reader = Reader::new(moves);
    std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| Ok((reader.short()?, unzigzag(reader.varint()?))))
    })
}

/// Some blocks' share of [`Tally::paid`].
type Paid<'a> = HashMap<[&'a [u8]; 3], u128, RandomState>;

/// What one block adds besides.
#[derive(Default)]
struct Counted<'a> {
    others: Vec<u8>,
    requests: Vec<(&'a [u8], Channel)>,
    holds: Vec<(Seqno, Option<Placement>)>,
    begins_day: bool,
}

impl Tally {
    /// Adds the next blocks.
    pub fn add(&mut self, blocks: &[Block]) -> Result<(), Malformed> {
        let count = |blocks| {
            let (mut lanes, mut paid) = (vec![Vec::new(); LANES], Paid::default());
            let counted = <[Block]>::iter(blocks).map(|it| self.count(it, &mut lanes, &mut paid));
            Ok((counted.collect::<Result<Vec<_>, _>>()?, lanes, paid))
        };
        let tasks = blocks.par_chunks(blocks.len() / TASKS + 1).map(count);
        let tasks = tasks.collect::<Result<Vec<_>, Malformed>>()?;
        self.lanes.resize_with(LANES, Lane::default);
        let lanes = self.lanes.par_iter_mut().enumerate().with_min_len(32);
        lanes.for_each(|(number, lane)| {
            (tasks.iter()).for_each(|(_, lanes, _)| lane.moves.extend_from_slice(&lanes[number]));
            if lane.moves.len() > 2 * lane.summed {
                lane.add_up();
            }
        });
        for (counted, _, paid) in &tasks {
            if counted.iter().any(|it| it.begins_day) {
                self.paid.clear();
            }
            for (names, amount) in paid {
                *self.paid.entry(names.map(Vec::from)).or_default() += amount;
            }
        }
        let counted = tasks.into_iter().flat_map(|(counted, ..)| counted);
        for (block, counted) in blocks.iter().zip(counted) {
            for (bank, channel) in counted.requests {
                (self.channels).insert([bank.into(), channel.name.clone()], channel);
            }
            for (seqno, placement) in counted.holds {
                if placement.is_some() || self.holds.remove(&seqno).is_none() {
                    self.holds.insert(seqno, placement);
                }
            }
            let has_time = block.stamp.is_some_and(|it| it.time.known().is_some());
            if !counted.others.is_empty() || (has_time && !self.has_time) {
                self.has_time |= has_time;
                self.blocks.put_long(&wire::pack(&Block {
                    records: counted.others.into(),
                    ..block.clone()
                }));
            }
        }
        let last = blocks.iter().rfind(|block| block.count > 0);
        self.last = last.cloned().or(self.last.take());
        Ok(())
    }

    fn count<'a>(
        &self,
        block: &'a Block,
        lanes: &mut [Vec<u8>],
        paid: &mut Paid<'a>,
    ) -> Result<Counted<'a>, Malformed> {
        stream(&block.records);
        let (mut counted, mut outcomes) = (Counted::default(), Vec::new());
        let time = block.stamp.and_then(|stamp| stamp.time.known());
        let closed = block.records().next().and_then(|it| closes_for(it, None));
        counted.begins_day = block.begins_format() == Some(Format::V5)
            || closed.is_some_and(|it| it.last.next() == block.first);
        if counted.begins_day {
            paid.clear();
        }
        for (seqno, leaf) in (block.first.0..).zip(block.records()) {
            let (origin, digest) = match record::open(leaf)? {
                (kind @ (Kind::Payment | Kind::ExtendedPayment | Kind::HoldEnding), body) => {
                    let payment = PaymentRecord::read(kind, body)?;
                    outcomes.extend(payment.origin.has_channel().then_some(payment.outcome));
                    if payment.outcome == Outcome::Settled {
                        let order = payment.order;
                        let names = [payment.origin.bank, payment.payee_bank, order.currency];
                        *paid.entry(names).or_default() += order.amount as u128;
                        let debit = (order.from, order.amount.wrapping_neg());
                        for (id, amount) in [debit, (order.to, order.amount)] {
                            let lane = self.dealer.hash_one(id) as usize % LANES;
                            put_move(&mut lanes[lane], id, amount);
                        }
                    }
                    if let Some(expires) = payment.order.expires(payment.outcome, time) {
                        let placement = (expires, payment.ending(Seqno(seqno)));
                        counted.holds.push((Seqno(seqno), Some(placement)));
                    }
                    counted.holds.extend(payment.held_at.map(|it| (it, None)));
                    (payment.origin, payment.request_digest())
                }
                (Kind::EmptyRequest, body) => {
                    EmptyRequestRecord::read(body).map(|it| (it.origin, Some(it.digest)))?
                }
                (Kind::Cancellation | Kind::Order | Kind::Position, _) => continue,
                (Kind::Omitted, _) if orders::instructed_by(leaf).is_none() => continue,
                _ => {
                    counted.others.put_medium(leaf);
                    continue;
                }
            };
            if let Some(digest) = digest {
                let channel = Channel {
                    name: origin.channel.into(),
                    sequence: origin.sequence,
                    digest: (block.stamp).map_or(digest, |stamp| stamp.mask(Seqno(seqno), digest)),
                    first: Seqno(seqno + 1 - outcomes.len().max(1) as u64),
                    time,
                    outcomes: std::mem::take(&mut outcomes),
                };
                counted.requests.push((origin.bank, channel));
            }
        }
        Ok(counted)
    }

    /// What [`Executor::apply_tally`] takes.
    pub fn encode(mut self) -> Vec<u8> {
        self.lanes.par_iter_mut().for_each(Lane::add_up);
        let (mut out, mut channels) = (Vec::new(), Vec::new());
        for ([bank, _], channel) in &self.channels {
            channels.put_short(bank);
            channel.put(&mut channels);
        }
        let time = self.last.and_then(|block| block.stamp).map(|it| it.time);
        out.extend(time.unwrap_or_default().encode());
        out.put_long(&self.blocks);
        out.put_long(&channels);
        out.put_long(&wire::pack(&self.paid));
        (self.lanes.into_iter()).for_each(|lane| out.put_long(&lane.moves));
        for (seqno, placement) in self.holds {
            let (expires, ending) = placement.unwrap_or_default();
            out.put_varint(seqno.0);
            out.extend(expires.encode());
            out.put_medium(&ending);
        }
        out
    }
}

impl Executor {
    /// Moves on to the cut whose tree is `end`, by the tally of all that lies between. After an error
    /// the executor is spoilt and must be dropped.
    pub fn apply_tally(&mut self, tally: &[u8], end: Frontier) -> Result<(), Malformed> {
        self.assert_all_committed();
        let (books, mut reader) = (&mut self.books, Reader::new(tally));
        let (time, mut blocks) = (reader.time()?, Reader::new(reader.long()?));
        let mut unopened = Vec::new();
        while !blocks.is_empty() {
            take_records(
                books,
                &wire::unpack(blocks.long()?, MISFIT.0)?,
                &mut unopened,
            )?;
        }
        open_all(books, &mut unopened);
        let mut channels = Reader::new(reader.long()?);
        while !channels.is_empty() {
            let bank = books.state.directory.bank_number(channels.short()?);
            let channel = Arc::new(Channel::read(&mut channels)?);
            books.state.channels.set(bank.ok_or(MISFIT)?, channel);
        }
        let paid = wire::unpack(reader.long()?, MISFIT.0)?;
        let mut lanes = Vec::new();
        while !reader.is_empty() && lanes.len() < LANES {
            lanes.push(reader.long()?);
        }
        take_holds(books, &mut reader)?;
        add_sums(books, &lanes)?;
        add_paid(books, &paid)?;
        (books.state.time, books.state.frontier) = (time.max(books.state.time), end);
        self.cut = self.tip();
        Ok(())
    }
}

/// Call it once the balances are right, since the opening positions follow from those.
fn add_paid(
    books: &mut IndexedState,
    paid: &BTreeMap<[Vec<u8>; 3], u128>,
) -> Result<(), Malformed> {
    let (state, mut flows) = (&mut books.state, Flows::default());
    for ([payer, payee, currency], amount) in paid {
        let number = |name| state.directory.bank_number(name).ok_or(MISFIT);
        flows.pay(
            [number(payer)?, number(payee)?],
            Currency::new(currency),
            *amount,
        );
    }
    state.add_flows(&flows);
    if let Some(day) = &mut state.days.open {
        Arc::make_mut(day).find_openings(&state.accounts);
    }
    Ok(())
}

fn take_holds(books: &mut IndexedState, reader: &mut Reader<'_>) -> Result<(), Malformed> {
    while !reader.is_empty() {
        let (seqno, expires, ending) = (Seqno(reader.varint()?), reader.time()?, reader.medium()?);
        if ending.is_empty() {
            books.state.holds.remove(seqno);
            continue;
        }
        let record = PaymentRecord::read(Kind::HoldEnding, ending)?;
        let number = |id| books.find(id).map(|(number, _)| number).ok_or(MISFIT);
        let accounts = [number(record.order.from)?, number(record.order.to)?];
        let banks = (record.hold_parties()).and_then(|it| it.numbers(&books.state.directory));
        let hold = OpenHold::new(ending, expires, accounts, banks.ok_or(MISFIT)?)?;
        books.state.holds.insert(hold);
    }
    books.holds = HoldIndex::new(&books.state);
    Ok(())
}

/// Opens the accounts whose terms are `unopened`, each a `medium`.
fn open_all(books: &mut IndexedState, unopened: &mut Vec<u8>) {
    let (before, mut terms) = (books.state.account_count(), Reader::new(unopened));
    (books.state.accounts).open_all(std::iter::from_fn(|| terms.medium().ok()));
    books.index.extend(&books.state.accounts, before);
    unopened.clear();
}

/// Takes a block from which the payments are left out. Accounts wait to be opened together.
fn take_records(
    books: &mut IndexedState,
    block: &Block,
    unopened: &mut Vec<u8>,
) -> Result<(), Malformed> {
    format::follow(&mut books.state, block).map_err(|_| MISFIT)?;
    (books.state.time) = (books.state.time).max(block.stamp.map(|it| it.time).unwrap_or_default());
    let (effects, mut encoded) = (&mut Effects::begin(&books.state, 0), Vec::new());
    for leaf in block.records() {
        match record::open(leaf)? {
            (Kind::Account, body) => {
                encoded.clear();
                let account = AccountRecord::read(body)?;
                (books.terms_of(&account).ok_or(MISFIT)?).put(account.id.as_bytes(), &mut encoded);
                unopened.put_medium(&encoded);
            }
            (Kind::AccountChange, body) => {
                open_all(books, unopened);
                _ = books.change_account(
                    &RecordedAccountChange::read(body)?.request(),
                    None,
                    effects,
                );
            }
            (Kind::Omitted, _) => {
                let order = orders::instructed_by(leaf).ok_or(MISFIT)?;
                books.note_order(&order, books.state.directory.newest_version(), effects);
            }
            (Kind::Change, body) => {
                let record = ChangeRecord::read(body)?;
                _ = books.change([(&record.change, record.by)], effects);
            }
            (Kind::DayClosed, body) => {
                let seqno = kedge_trust::leaf::seqno(leaf).ok_or(MISFIT)?;
                day::take_on_trust(&mut books.state, &DayClosed::read(body)?, seqno);
            }
            _ => {}
        }
    }
    day::end_block(&mut books.state, block, effects);
    Ok(())
}

fn add_sums(books: &mut IndexedState, lanes: &[&[u8]]) -> Result<(), Malformed> {
    let find_all = |lane: &&[u8]| {
        let (sums, mut found) = (moves_in(lane).collect::<Result<Vec<_>, _>>()?, Vec::new());
        for group in sums.chunks(GROUP) {
            let guesses = books.index.guess_all(group.iter().map(|(id, _)| *id));
            books.state.accounts.fetch_terms(&guesses);
            for (id, sum) in group {
                found.push((books.find(id).ok_or(MISFIT)?.0, *sum));
            }
        }
        Ok(found)
    };
    let found: Result<Vec<_>, Malformed> = lanes.par_iter().map(find_all).collect();
    let accounts = &mut books.state.accounts;
    for group in found?.iter().flat_map(|lane| lane.chunks(GROUP)) {
        accounts.fetch_balances(group.iter().map(|(account, _)| *account));
        for &(account, sum) in group {
            accounts.set_balance(account, accounts.balance(account).wrapping_add(sum));
        }
    }
    Ok(())
}
