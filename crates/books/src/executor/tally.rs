//! What some consecutive segments do to any state, added up from their leaves alone.
//!
//! A delta needs the state that it starts from, so lost deltas can only be made again in order.
//! A tally needs none: each leaf claims its outcome, and the claims fix what moves. Nothing is
//! checked here. The state that a tally gives is a guess, to be borne out by executing.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use kedge_trust::Seqno;
use kedge_trust::leaf::Kind;
use kedge_trust::merkle::Frontier;
use rayon::prelude::*;

use super::rules::IndexedState;
use super::{Executor, format};
use crate::block::Block;
use crate::cache::GROUP;
use crate::effects::Effects;
use crate::payment::Outcome;
use crate::record::{self, AccountRecord, ChangeRecord, PaymentRecord, RecordedAccountChange};
use crate::state::channels::Channel;
use crate::state::delta::{unzigzag, zigzag};
use crate::wire::{self, Malformed, Put, Reader};

/// Accounts are dealt out among this many lanes, which are added up at once.
const LANES: usize = 16;
const MISFIT: Malformed = Malformed("a tally does not fit the state");

type Net = HashMap<Box<[u8]>, i64, RandomState>;

#[derive(Default)]
pub struct Tally {
    /// Each block that holds more than payments, less those, as a `long`.
    blocks: Vec<u8>,
    /// The last block that holds anything, for its time.
    last: Option<Block>,
    /// The last request on each channel, by its bank's name and its own.
    channels: BTreeMap<[Box<[u8]>; 2], Channel>,
    /// What each account has gained, by id.
    lanes: [Net; LANES],
    dealer: RandomState,
}

/// What one block adds.
#[derive(Default)]
struct Counted<'a> {
    others: Vec<u8>,
    requests: Vec<(&'a [u8], Channel)>,
    moves: Vec<(usize, &'a [u8], i64)>,
}

impl Tally {
    /// Adds the next blocks.
    pub fn add(&mut self, blocks: &[Block]) -> Result<(), Malformed> {
        let counted = blocks.par_iter().map(|block| self.count(block));
        let counted = counted.collect::<Result<Vec<_>, _>>()?;
        let lanes = self.lanes.par_iter_mut().enumerate();
        lanes.for_each(|(lane, net)| {
            let moves = counted.iter().flat_map(|counted| &counted.moves);
            for (_, id, amount) in moves.filter(|(own, ..)| *own == lane) {
                match net.get_mut(*id) {
                    Some(sum) => *sum = sum.wrapping_add(*amount),
                    None => _ = net.insert((*id).into(), *amount),
                }
            }
        });
        for (block, counted) in blocks.iter().zip(counted) {
            for (bank, channel) in counted.requests {
                (self.channels).insert([bank.into(), channel.name.clone()], channel);
            }
            if !counted.others.is_empty() {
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

    fn count<'a>(&self, block: &'a Block) -> Result<Counted<'a>, Malformed> {
        let (mut counted, mut outcomes) = (Counted::default(), Vec::new());
        for (seqno, leaf) in (block.first.0..).zip(block.records()) {
            let (Kind::Payment, body) = record::open(leaf)? else {
                counted.others.put_medium(leaf);
                continue;
            };
            let payment = PaymentRecord::read(body)?;
            outcomes.push(payment.outcome);
            if payment.outcome == Outcome::Settled {
                let (order, lane) = (payment.order, |id| {
                    self.dealer.hash_one(id) as usize % LANES
                });
                counted.moves.extend([
                    (lane(order.from), order.from, order.amount.wrapping_neg()),
                    (lane(order.to), order.to, order.amount),
                ]);
            }
            if let Some(digest) = payment.request_digest() {
                let channel = Channel {
                    name: payment.origin.channel.into(),
                    sequence: payment.origin.sequence,
                    digest: (block.stamp).map_or(digest, |stamp| stamp.mask(Seqno(seqno), digest)),
                    first: Seqno(seqno + 1 - outcomes.len() as u64),
                    time: block.stamp.and_then(|stamp| stamp.time.known()),
                    outcomes: std::mem::take(&mut outcomes),
                };
                counted.requests.push((payment.origin.bank, channel));
            }
        }
        Ok(counted)
    }

    /// What [`Executor::apply_tally`] takes.
    pub fn encode(self) -> Vec<u8> {
        let (mut out, mut channels) = (Vec::new(), Vec::new());
        for ([bank, _], channel) in &self.channels {
            channels.put_short(bank);
            channel.put(&mut channels);
        }
        let time = self.last.and_then(|block| block.stamp).map(|it| it.time);
        out.extend(time.unwrap_or_default().encode());
        out.put_long(&self.blocks);
        out.put_long(&channels);
        for net in self.lanes {
            let mut lane = Vec::new();
            for (id, sum) in net {
                lane.put_short(&id);
                lane.put_varint(zigzag(sum));
            }
            out.put_long(&lane);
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
        while !reader.is_empty() {
            add_sums(books, Reader::new(reader.long()?))?;
        }
        (books.state.time, books.state.frontier) = (time.max(books.state.time), end);
        self.cut = self.tip();
        Ok(())
    }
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
    let (effects, mut encoded) = (&mut Effects::begin(&books.state, 0), Vec::new());
    for leaf in block.records() {
        match record::open(leaf)? {
            (Kind::Account, body) => {
                encoded.clear();
                (books.terms_of(&AccountRecord::read(body)?).ok_or(MISFIT)?).put(&mut encoded);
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
            (Kind::Change, body) => {
                let record = ChangeRecord::read(body)?;
                _ = books.change([(&record.change, record.by)], effects);
            }
            _ => {}
        }
    }
    Ok(())
}

fn add_sums(books: &mut IndexedState, mut lane: Reader<'_>) -> Result<(), Malformed> {
    let mut sums = Vec::new();
    while !lane.is_empty() {
        sums.push((lane.short()?, unzigzag(lane.varint()?)));
    }
    let find = |(id, sum): &(&[u8], i64)| Some((books.find(id)?.0, *sum));
    let found: Option<Vec<_>> = sums.par_iter().with_min_len(GROUP).map(find).collect();
    let accounts = &mut books.state.accounts;
    for (account, sum) in found.ok_or(MISFIT)? {
        accounts.set_balance(account, accounts.balance(account).wrapping_add(sum));
    }
    Ok(())
}
