//! Checks a whole segment on every core, with the same verdict as executing it in order.
//!
//! Each leaf claims an outcome, and the claims say what happens to every balance. So it is enough
//! to follow each account alone through its own *legs*, and check that its balance allows what is
//! claimed. If all legs pass, the first claim is what executing would give, so the balances after
//! it are too, and so on to the last.
//!
//! Accounts are opened ahead of all payments, each of which sees only those before its own leaf.
//! A block that changes the directory, a limit, the date or the format is rare, and is executed in order. So
//! is one with a hold, an ending or another optional part, and so the sums that are held stand still
//! while legs are taken.

use std::sync::Arc;

use kedge_trust::Seqno;
use kedge_trust::leaf::Kind;
use rayon::prelude::*;

use super::divergence::Divergence;
use super::holds::Reserved;
use super::replay::{self, Prepared, ReplayStep};
use super::rules::{IndexedState, Plan};
use super::{day, format};
use crate::batch::RequestOrigin;
use crate::block::Block;
use crate::cache::stream;
use crate::effects::Effects;
use crate::outcome::{Outcome, Reason};
use crate::record::{self, AccountRecord, PaymentRecord};
use crate::state::accounts::AccountNumber;
use crate::state::channels::Channel;
use crate::state::day::Flows;
use crate::wire::{Put, Reader};

/// The chunks of accounts are dealt out among this many lanes, which are settled at once.
const LANES: usize = 32;
/// Blocks are grouped into at most this many tasks, since a block may be a single payment.
const TASKS: usize = 128;

/// Executes consecutive blocks, leaving the tree to the caller. An error spoils the books.
pub(super) fn replay(books: &mut IndexedState, blocks: &[Block]) -> Result<(), Divergence> {
    let mut next = books.state.seqno().next();
    for block in blocks {
        replay::expect_first(block, next)?;
        next.0 = next.0.saturating_add(block.count.into());
    }
    let scanned: Vec<_> = blocks.par_iter().map(Scanned::new).collect();
    let mut rest = &scanned[..];
    while let Some(next) = rest.first() {
        let is_plain =
            |it: &&Scanned<'_>| it.is_plain && !day::is_turned_by(&books.state, it.block);
        let plain = rest.iter().take_while(is_plain).count();
        match plain {
            0 => {
                let mut effects = Effects::begin(&books.state, 0);
                replay::replay(books, (next.block, None), &mut effects)?;
            }
            _ => replay_plain(books, &rest[..plain])?,
        }
        rest = &rest[plain.max(1)..];
    }
    Ok(())
}

struct Scanned<'a> {
    block: &'a Block,
    opens: Vec<AccountRecord<'a>>,
    /// False if it must be executed in order, or needs a closer look to say what is wrong with it.
    is_plain: bool,
}

impl<'a> Scanned<'a> {
    fn new(block: &'a Block) -> Self {
        stream(&block.records);
        let mut opens = Vec::new();
        let is_plain = block.records().all(|leaf| match record::open(leaf) {
            Ok((Kind::Account, body)) => AccountRecord::read(body)
                .map(|account| opens.push(account))
                .is_ok(),
            Ok((kind @ Kind::ExtendedPayment, body)) => {
                PaymentRecord::read(kind, body).is_ok_and(|it| it.order.parts.is_empty())
            }
            Ok((Kind::Change | Kind::AccountChange | Kind::Upgrade | Kind::HoldEnding, _))
            | Ok((Kind::Position | Kind::DayClosed, _))
            | Err(_) => false,
            Ok(_) => true,
        });
        Self {
            block,
            opens,
            is_plain,
        }
    }

    fn cannot_open(&self) -> Divergence {
        Divergence::at(
            self.block.first,
            "an account in this block cannot be opened",
        )
    }
}

fn replay_plain(books: &mut IndexedState, run: &[Scanned<'_>]) -> Result<(), Divergence> {
    for scanned in run {
        format::follow(&mut books.state, scanned.block)?;
    }
    let placed = open_all(books, run)?;
    let tasks = placed
        .par_chunks(placed.len().div_ceil(TASKS))
        .with_max_len(1);
    let tasks: Vec<_> = tasks.map(|blocks| Claims::of(books, blocks)).collect();
    let mut tasks = tasks.into_iter().collect::<Result<Vec<_>, _>>()?;
    for (origin, channel) in tasks.iter_mut().flat_map(|task| task.requests.drain(..)) {
        let bank = replay::admit(books, &origin)
            .map_err(|detail| Divergence::at(channel.first, detail))?;
        if origin.has_channel() {
            books.state.channels.set(bank, channel);
        }
    }
    (tasks.iter()).for_each(|task| books.state.add_flows(&task.flows));
    settle(books, &tasks)
}

/// A block, and how many accounts are open before it.
type Placed<'a> = (&'a Scanned<'a>, usize);

/// Opens the accounts of all the blocks, unless an id was taken before them.
fn open_all<'a>(
    books: &mut IndexedState,
    run: &'a [Scanned<'a>],
) -> Result<Vec<Placed<'a>>, Divergence> {
    let before = books.state.account_count();
    let encode = |scanned: &Scanned<'_>| {
        let (mut all, mut one) = (Vec::new(), Vec::new());
        books.fetch_ids(scanned.opens.iter().map(|account| account.id));
        for account in &scanned.opens {
            let terms = books
                .terms_of(account)
                .filter(|_| books.find(account.id.as_bytes()).is_none());
            one.clear();
            terms
                .ok_or_else(|| scanned.cannot_open())?
                .put(account.id.as_bytes(), &mut one);
            all.put_medium(&one);
        }
        Ok(all)
    };
    let encoded: Vec<_> = run.par_iter().map(encode).collect();
    let encoded = encoded.into_iter().collect::<Result<Vec<_>, _>>()?;
    books
        .state
        .accounts
        .open_all(encoded.iter().flat_map(|all| {
            let mut reader = Reader::new(all);
            std::iter::from_fn(move || reader.medium().ok())
        }));
    books.index.extend(&books.state.accounts, before);
    let place = |open: &mut usize, scanned: &'a Scanned<'a>| {
        Some((
            scanned,
            std::mem::replace(open, *open + scanned.opens.len()),
        ))
    };
    Ok(run.iter().scan(before, place).collect())
}

/// What some consecutive blocks claim, in order, with all that needs no balance checked.
struct Claims<'a> {
    requests: Vec<(RequestOrigin<'a>, Arc<Channel>)>,
    lanes: [Vec<Leg>; LANES],
    flows: Flows,
}

impl<'a> Claims<'a> {
    fn of(books: &IndexedState, blocks: &[Placed<'a>]) -> Result<Self, Divergence> {
        let leaves: usize = blocks
            .iter()
            .map(|(scanned, _)| {
                scanned
                    .block
                    .records
                    .len()
                    .min(scanned.block.count as usize)
            })
            .sum();
        let lanes = std::array::from_fn(|_| Vec::with_capacity(3 * leaves / LANES));
        let mut claims = Self {
            requests: Vec::new(),
            lanes,
            flows: Flows::default(),
        };
        blocks
            .iter()
            .try_for_each(|&(scanned, open)| claims.add_block(books, scanned, open))?;
        Ok(claims)
    }

    fn add_block(
        &mut self,
        books: &IndexedState,
        scanned: &Scanned<'a>,
        open: usize,
    ) -> Result<(), Divergence> {
        // An id that was opened twice leads to only one of its accounts.
        books.fetch_ids(scanned.opens.iter().map(|account| account.id));
        let is_own = |(number, account): (usize, &AccountRecord<'_>)| {
            books
                .find(account.id.as_bytes())
                .is_some_and(|(found, _)| found.get() == number)
        };
        if !(open..).zip(&scanned.opens).all(is_own) {
            return Err(scanned.cannot_open());
        }
        for terms in scanned.opens.iter().filter_map(|it| books.terms_of(it)) {
            self.flows.open(terms.bank, terms.currency);
        }
        let prepared = Prepared::new(books, scanned.block, open)?;
        let (mut seqno, mut payments) = (scanned.block.first, prepared.judged(books));
        for step in &prepared.steps {
            let &ReplayStep::Request {
                origin,
                digest,
                count,
            } = step
            else {
                seqno = seqno.next();
                continue;
            };
            let (first, mut outcomes) = (seqno, Vec::with_capacity(count));
            for (plan, outcome, names_payee) in payments.by_ref().take(count) {
                if !(names_payee && self.add_payment(seqno, plan, outcome)) {
                    return Err(contradicted(seqno, outcome));
                }
                outcomes.push(outcome);
                seqno = seqno.next();
            }
            seqno = seqno.max(first.next());
            let channel = Channel {
                name: origin.channel.into(),
                sequence: origin.sequence,
                digest,
                first,
                time: prepared.time(),
                outcomes,
            };
            self.requests.push((origin, Arc::new(channel)));
        }
        Ok(())
    }

    /// Notes what the balances must be like for `plan` to end in `outcome`, if any can be.
    #[inline]
    fn add_payment(&mut self, seqno: Seqno, plan: Plan, outcome: Outcome) -> bool {
        let transfer = match plan {
            Ok(transfer) => transfer,
            Err(reason) => return outcome == Outcome::Rejected(reason),
        };
        let (payer, payee) = match outcome {
            Outcome::Settled => (Expect::Moves, Some(Expect::Moves)),
            Outcome::Rejected(Reason::InsufficientFunds) => (Expect::Refuses, None),
            Outcome::Rejected(Reason::Overflow) => (Expect::Allows, Some(Expect::Refuses)),
            _ => return false,
        };
        if outcome == Outcome::Settled {
            transfer.add_to(&mut self.flows);
        }
        let mut add = |account: AccountNumber, is_payer, expect| {
            let (amount, floor) = (transfer.amount, transfer.floor);
            let leg = Leg {
                seqno,
                amount,
                floor,
                account,
                is_payer,
                expect,
                outcome,
            };
            self.lanes[account.place().0 % LANES].push(leg);
        };
        add(transfer.from, true, payer);
        payee
            .into_iter()
            .for_each(|expect| add(transfer.to, false, expect));
        true
    }
}

/// One account's part in one payment.
struct Leg {
    seqno: Seqno,
    amount: i64,
    floor: i64,
    account: AccountNumber,
    is_payer: bool,
    expect: Expect,
    outcome: Outcome,
}

/// What an account's balance must make of a leg.
#[derive(Clone, Copy)]
enum Expect {
    Moves,
    /// It could move, and stays because the other account refuses.
    Allows,
    Refuses,
}

impl Leg {
    /// Whether `balance` bears the claim out.
    #[inline]
    fn take(&self, balance: &mut [u8; 8], reserved: Reserved) -> bool {
        let (before, amount) = (i64::from_le_bytes(*balance), self.amount.into());
        let (is_allowed, change) = match self.is_payer {
            true => (reserved.can_pay(before, amount, self.floor), -self.amount),
            false => (reserved.has_room(before, amount), self.amount),
        };
        match (self.expect, is_allowed) {
            (Expect::Moves, true) => *balance = (before + change).to_le_bytes(),
            (Expect::Allows, true) | (Expect::Refuses, false) => {}
            _ => return false,
        }
        true
    }
}

/// Takes every leg. The earliest that fails is the payment at which executing would have.
fn settle(books: &mut IndexedState, tasks: &[Claims<'_>]) -> Result<(), Divergence> {
    let mut lanes: [Vec<&mut [[u8; 8]]>; LANES] = Default::default();
    for (chunk, balances) in books.state.accounts.balances_mut().enumerate() {
        lanes[chunk % LANES].push(balances);
    }
    let reserved = &books.holds.reserved;
    let failures = lanes
        .par_iter_mut()
        .with_max_len(1)
        .enumerate()
        .filter_map(|(lane, chunks)| {
            let mut legs = tasks.iter().flat_map(|task| &task.lanes[lane]);
            legs.find(|leg| {
                let (chunk, slot) = leg.account.place();
                !leg.take(&mut chunks[chunk / LANES][slot], reserved.of(leg.account))
            })
        });
    failures
        .min_by_key(|leg| leg.seqno)
        .map_or(Ok(()), |leg| Err(contradicted(leg.seqno, leg.outcome)))
}

fn contradicted(seqno: Seqno, claimed: Outcome) -> Divergence {
    Divergence::at(
        seqno,
        format!("the payment is recorded as {claimed}, which the accounts do not bear out"),
    )
}
