//! The leader's side: from requests to leaves.

use std::ops::Range;

use kedge_trust::leaf::Kind;
use kedge_trust::{Fingerprint, Format, Link, PublicKey, Seqno};

use super::format;
use super::rules::{IndexedState, Plan, Sent, Turn};
use crate::account::{AccountChange, AccountChangeOutcome, AccountOutcome, NewAccount};
use crate::batch::Batch;
use crate::block::{Block, LeafWriter};
use crate::directory::{BankNumber, Change, Directory};
use crate::effects::Effects;
use crate::record::{AccountRecord, GenesisRecord, PaymentRecord};
use crate::request::{Reply, Request};
use crate::stamp::Stamp;
use crate::state::channels::Channel;
use crate::wire;

/// Executes `requests` in order, and returns their unsigned block and a reply to each.
pub(super) fn execute(
    books: &mut IndexedState,
    requests: &[Request],
    (stamp, identity): (Stamp, &PublicKey),
    effects: &mut Effects,
) -> (Block, Vec<Reply>) {
    let first = Seqno(books.state.seqno().0 + 1);
    let is_upgrade = matches!(requests, [Request::Upgrade(to, _)] if books.state.format < *to);
    let stamp = (is_upgrade || format::is_stamped(books.state.format)).then_some(Stamp {
        time: stamp.time.max(books.state.time),
        ..stamp
    });
    let leaves = LeafWriter::new(first, stamp, requests.iter().map(Request::weight).sum());
    let mut draft = Draft {
        books,
        effects,
        leaves,
    };
    let mut replies = Vec::with_capacity(requests.len());
    // An opening's changes are the recovery's own, which was approved as a whole.
    let is_opening = matches!(
        requests.first(),
        Some(Request::Genesis { .. } | Request::Endorsement(_))
    );
    let asked_under = (!is_opening).then_some(identity);
    let is_payments = |request: &Request| matches!(request, Request::Payments(_));
    for run in requests.chunk_by(|a, b| is_payments(a) && is_payments(b)) {
        match &run[0] {
            Request::Payments(_) => draft.pay_all(run, &mut replies),
            Request::Accounts(accounts) => {
                draft.books.fetch_ids(
                    accounts
                        .as_slice()
                        .iter()
                        .map(|account| account.id.as_str()),
                );
                let outcomes = accounts
                    .as_slice()
                    .iter()
                    .map(|account| draft.open(account));
                replies.push(Reply::Accounts(outcomes.collect()));
            }
            Request::AccountChanges(changes) => {
                replies.push(draft.change_accounts(&changes.0, None))
            }
            Request::AccountChangesBy(key, changes) => {
                replies.push(draft.change_accounts(&changes.0, Some(*key)))
            }
            Request::Changes(changes) => {
                replies.push(Reply::Changes(draft.change(changes, None, asked_under)))
            }
            Request::ChangesBy(key, changes) => replies.push(Reply::Changes(draft.change(
                changes,
                Some(*key),
                asked_under,
            ))),
            Request::Evidence(evidence) => {
                replies.push(draft.record(Kind::Evidence, &evidence.encode()))
            }
            Request::Genesis { ledger, key } => {
                let record = GenesisRecord {
                    ledger: *ledger,
                    key: *key,
                    format: Some(draft.books.state.format).filter(|own| *own >= Format::V3),
                };
                replies.push(draft.record(Kind::Genesis, &record.encode()))
            }
            Request::Endorsement(link) => {
                replies.push(draft.record(Kind::Endorsement, link.bytes()))
            }
            Request::Upgrade(to, links) => {
                if is_upgrade {
                    draft.upgrade(*to, links);
                }
                replies.push(Reply::Recorded);
            }
        }
    }
    let block = draft.leaves.finish();
    format::follow(&mut books.state, &block).expect("the block was made for this state");
    (block, replies)
}

/// The payments of a run of batches, with a plan for each.
struct Planned<'a> {
    payments: Vec<Sent<'a>>,
    plans: Vec<Plan>,
}

/// A block in the making.
struct Draft<'a> {
    books: &'a mut IndexedState,
    effects: &'a mut Effects,
    leaves: LeafWriter,
}

impl Draft<'_> {
    /// Executes a run of batches. No account opens or changes within it, so all are planned at once.
    fn pay_all(&mut self, run: &[Request], replies: &mut Vec<Reply>) {
        let mut batches = Vec::with_capacity(run.len());
        let mut payments = Vec::with_capacity(run.iter().map(Request::items).sum());
        for request in run {
            let Request::Payments(batch) = request else {
                unreachable!("a run holds only payments")
            };
            let bank = self.books.state.directory.bank_number(batch.origin().bank);
            let start = payments.len();
            if let Some(bank) = bank {
                let open = self.books.state.account_count();
                payments.extend(batch.orders().map(|order| Sent { bank, order, open }));
            }
            batches.push((batch, bank, start..payments.len()));
        }
        let plans = self.books.plan_all(&payments);
        let planned = Planned { payments, plans };
        replies.extend(batches.into_iter().map(|(batch, bank, range)| match bank {
            Some(bank) => self.pay(batch, bank, &planned, range),
            None => Reply::UnknownBank,
        }));
    }

    /// Executes one batch, whose payments are those of `planned` in `own`.
    fn pay(
        &mut self,
        batch: &Batch,
        bank: BankNumber,
        planned: &Planned<'_>,
        own: Range<usize>,
    ) -> Reply {
        let origin = batch.origin();
        match self.books.standing(bank, origin.channel, origin.sequence) {
            Turn::Next => {}
            Turn::Repeat(last) if last.digest == *batch.digest() => {
                return Reply::Payments {
                    first: last.first,
                    time: last.time,
                    outcomes: last.outcomes.clone(),
                };
            }
            Turn::Repeat(last) => {
                return Reply::SequenceConflict {
                    expected: last.sequence + 1,
                };
            }
            Turn::Conflict { expected } => return Reply::SequenceConflict { expected },
            Turn::TooManyChannels => return Reply::TooManyChannels,
        }
        let (first, stamp) = (self.leaves.next(), self.leaves.stamp);
        let time = stamp.and_then(|stamp| stamp.time.known());
        let last = Seqno(first.0 + own.len() as u64 - 1);
        let digest = stamp.map_or(*batch.digest(), |stamp| stamp.mask(last, *batch.digest()));
        let mut outcomes = Vec::with_capacity(own.len());
        for position in own.clone() {
            let outcome = self.books.settle(&planned.plans, position, self.effects);
            outcomes.push(outcome);
            let record = PaymentRecord {
                outcome,
                payee_bank: self.books.payee_bank(planned.plans[position], outcome),
                origin,
                order: planned.payments[position].order,
                ends_request: (position + 1 == own.end).then_some(&digest.0),
            };
            self.leaves.push(Kind::Payment, |out| record.put(out));
        }
        let channel = Channel {
            name: origin.channel.into(),
            sequence: origin.sequence,
            digest: *batch.digest(),
            first,
            time,
            outcomes: outcomes.clone(),
        };
        self.books.finish_request(bank, channel, self.effects);
        Reply::Payments {
            first,
            time,
            outcomes,
        }
    }

    fn open(&mut self, account: &NewAccount) -> AccountOutcome {
        let record = AccountRecord {
            id: &account.id,
            bank: &account.bank,
            currency: &account.currency,
            credit_limit: account.credit_limit,
        };
        let outcome = self.books.open(&record, self.effects);
        if outcome == AccountOutcome::Opened {
            self.leaves.push(Kind::Account, |out| record.put(out));
        }
        outcome
    }

    fn change_accounts(&mut self, changes: &[AccountChange], by: Option<Fingerprint>) -> Reply {
        if let Err(refusal) = self.books.require(Format::V2) {
            return Reply::Changes(Err(refusal));
        }
        let change = |change| match self.books.change_account(change, by, self.effects) {
            Ok(record) => {
                let body = wire::pack(&record);
                self.leaves
                    .push(Kind::AccountChange, |out| out.extend(body));
                AccountChangeOutcome::Changed
            }
            Err(outcome) => outcome,
        };
        Reply::AccountChanges(changes.iter().map(change).collect())
    }

    fn change(
        &mut self,
        changes: &[Change],
        by: Option<Fingerprint>,
        asked_under: Option<&PublicKey>,
    ) -> Result<(), String> {
        let directory = &self.books.state.directory;
        let authorize = |identity: &PublicKey| directory.authorize(identity.fingerprint(), changes);
        let changes = asked_under.map_or(Ok(changes), authorize)?;
        // A recovery is never refused for its settings: it may have no better ones to choose from.
        if asked_under.is_some() {
            let mut after = Directory::clone(directory);
            (changes.iter()).try_for_each(|change| after.apply(change).map(drop))?;
            after.check_settings()?;
        }
        for change in self
            .books
            .change(changes.iter().map(|change| (change, by)), self.effects)?
        {
            self.record(Kind::Change, &change.encode());
        }
        Ok(())
    }

    fn upgrade(&mut self, to: Format, links: &[Link]) {
        for position in 0..format::upgrade_records(self.leaves.next(), links.len()) {
            let link = links.get(position as usize).map(Link::bytes);
            let body = [&[to.into()], link.unwrap_or_default()].concat();
            self.record(Kind::Upgrade, &body);
        }
    }

    fn record(&mut self, kind: Kind, body: &[u8]) -> Reply {
        self.effects.has_records = true;
        self.leaves.push(kind, |out| out.extend_from_slice(body));
        Reply::Recorded
    }
}
