//! The leader's side: from requests to leaves.

mod decide;
mod instruct;
mod ordered;
mod pay;
mod returns;

use kedge_trust::leaf::Kind;
use kedge_trust::{
    Epoch, Fingerprint, Format, LedgerId, Link, OrderFault, PublicKey, Seqno, Signature,
};

pub(super) use self::instruct::redo;
use super::recent::RecentIds;
use super::rules::IndexedState;
use super::{Signer, day, format};
use crate::account::{AccountChange, AccountChangeOutcome, AccountOutcome, NewAccount};
use crate::block::{Block, LeafWriter};
use crate::directory::Change;
use crate::effects::Effects;
use crate::intent::{self, Intent};
use crate::orders::{Demands, Finding, Unadmitted};
use crate::record::{AccountRecord, GenesisRecord};
use crate::request::{NewAccounts, Reply, Request};
use crate::stamp::Stamp;
use crate::wire;

/// Executes `requests` in order, and returns their unsigned block and a reply to each.
pub(super) fn execute(
    (books, recent): (&mut IndexedState, &mut RecentIds),
    requests: &[Request],
    (stamp, signer): (Stamp, &Signer),
    effects: &mut Effects,
) -> (Block, Vec<Reply>) {
    let first = Seqno(books.state.seqno().0 + 1);
    let is_upgrade = matches!(requests, [Request::Upgrade(to, _)] if books.state.format < *to);
    let stamp = (is_upgrade || format::is_stamped(books.state.format)).then_some(Stamp {
        time: stamp.time.max(books.state.time),
        ..stamp
    });
    let leaves = LeafWriter::new(first, stamp, requests.iter().map(Request::weight).sum());
    recent.begin_block(books.state.seqno());
    let mut draft = Draft {
        books,
        recent,
        effects,
        leaves,
    };
    let mut replies = Vec::with_capacity(requests.len());
    // An opening's changes are the recovery's own, which was approved as a whole.
    let is_opening = matches!(
        requests.first(),
        Some(Request::Genesis { .. } | Request::Endorsement(_))
    );
    let place = Place {
        ledger: signer.ledger,
        epoch: signer.epoch,
        key: Some(signer.key.public()),
    };
    if let Some(stamp) = stamp.filter(|_| !is_opening && !is_upgrade) {
        for (kind, body) in day::begin_block(&mut draft.books.state, first, stamp.time) {
            draft.record(kind, &body);
        }
    }
    let is_payments = |request: &Request| request.paying_bank().is_some();
    for run in requests.chunk_by(|a, b| is_payments(a) && is_payments(b)) {
        let time = draft.time().unwrap_or_default();
        let demands = Demands::of(&draft.books.state, signer.ledger, time);
        let admitted =
            (demands.as_ref().filter(|_| !is_opening)).map(|it| it.admit_request(&run[0]));
        if let Some(Err(why)) = admitted {
            replies.push(match why {
                Unadmitted::Unsigned => Reply::OrderRefused(OrderFault::Missing, time),
                Unadmitted::False(why) => Reply::Changes(Err(why.into())),
            });
            continue;
        }
        let asked_under = |changes| (!is_opening).then(|| place.identity_for(changes));
        let findings = demands.as_ref().filter(|_| !is_opening);
        match &run[0] {
            Request::Payments(_) | Request::Cancel(_) | Request::Decisions(_) => {
                draft.pay_all(run, demands.as_ref(), &mut replies);
            }
            Request::Expire => replies.push(draft.expire()),
            Request::Instructed(it) => replies.push(draft.instruct(it, place)),
            Request::Accounts(accounts) => replies.push(draft.open_all(accounts)),
            Request::AccountChanges(changes) => {
                replies.push(draft.change_accounts(&changes.0, None))
            }
            Request::AccountChangesBy(asked, changes) => {
                replies.push(draft.change_accounts(&changes.0, Some(asked)))
            }
            Request::Changes(changes) => replies.push(Reply::Changes(draft.change(
                changes,
                None,
                asked_under(changes),
            ))),
            Request::ChangesBy(asked, changes) => replies.push(Reply::Changes(draft.change(
                changes,
                Some(asked),
                asked_under(changes),
            ))),
            Request::Evidence(it) => {
                replies.push(draft.record_finding((&Finding::Evidence(*it), &[]), findings))
            }
            Request::IdRuns(it) => {
                replies.push(draft.record_finding((&Finding::IdRuns(it.clone()), &[]), findings))
            }
            Request::Vouched(it, signatures) => {
                replies.push(draft.record_finding((it, signatures), findings))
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
    recent.end_block(block.last());
    format::follow(&mut books.state, &block).expect("the block was made for this state");
    day::end_block(&mut books.state, &block, effects);
    (block, replies)
}

/// Under whom a block is made.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub ledger: LedgerId,
    pub epoch: Epoch,
    /// The identity's. Whoever only replays a block does not know it.
    pub key: Option<PublicKey>,
}

impl Place {
    /// The identity for which `changes` must be approved. A replay goes by the one that the approval names,
    /// which keepers check before they write the block.
    fn identity_for(&self, changes: &[Change]) -> Fingerprint {
        match (self.key, changes.first()) {
            (Some(key), _) => key.fingerprint(),
            (None, Some(Change::Approved(approval))) => approval.statement.identity,
            (None, _) => Fingerprint([0; 32]),
        }
    }
}

/// A block in the making.
struct Draft<'a> {
    books: &'a mut IndexedState,
    recent: &'a mut RecentIds,
    effects: &'a mut Effects,
    leaves: LeafWriter,
}

impl Draft<'_> {
    fn open_all(&mut self, accounts: &NewAccounts) -> Reply {
        let accounts = accounts.as_slice();
        self.books.review_debts();
        (self.books).fetch_ids(accounts.iter().map(|account| account.id.as_str()));
        Reply::Accounts(accounts.iter().map(|account| self.open(account)).collect())
    }

    fn open(&mut self, account: &NewAccount) -> AccountOutcome {
        let record = AccountRecord::of(account);
        if self.books.opening_passes_cap(&record) {
            return AccountOutcome::OverCap;
        }
        let outcome = self.books.open(&record, self.effects);
        if outcome == AccountOutcome::Opened {
            self.leaves.push(Kind::Account, |out| record.put(out));
        }
        outcome
    }

    fn change_accounts(
        &mut self,
        changes: &[AccountChange],
        asked: Option<&(Fingerprint, Intent)>,
    ) -> Reply {
        let by = asked.map(|(key, _)| *key);
        if let Err(refusal) = self.books.require(Format::V2) {
            return Reply::Changes(Err(refusal));
        }
        let state = &self.books.state;
        if state.directory.guards_accounts(state.format)
            && let Some(change) = changes.iter().find(|it| self.books.unfreezes(it))
        {
            let advice = state.directory.threshold().unapproved();
            return Reply::Changes(Err(format!("it would unfreeze {:?}. {advice}", change.id)));
        }
        self.books.review_debts();
        let outcomes = Vec::from_iter(changes.iter().map(|it| self.change_account(it, by)));
        if let Some(mut intent) = self.intent(asked) {
            let mut records = Vec::new();
            for (change, outcome) in changes.iter().zip(&outcomes) {
                if let AccountChangeOutcome::Changed | AccountChangeOutcome::Unchanged = outcome {
                    intent.account_groups.insert(intent::group_of(&change.id));
                }
                if *outcome == AccountChangeOutcome::Unchanged {
                    records.push(Change::AccountRestated(change.clone()));
                }
            }
            if !intent.account_groups.is_empty() {
                records.push(Change::Intent(intent));
                let recorded = self.record_changes(&records, by);
                recorded.expect("the directory refuses none of these");
            }
        }
        Reply::AccountChanges(outcomes)
    }

    fn change_account(
        &mut self,
        change: &AccountChange,
        by: Option<Fingerprint>,
    ) -> AccountChangeOutcome {
        if self.books.change_passes_cap(change) {
            return AccountChangeOutcome::OverCap;
        }
        match self.books.change_account(change, by, self.effects) {
            Ok(record) => {
                let body = wire::pack(&record);
                self.leaves
                    .push(Kind::AccountChange, |out| out.extend(body));
                AccountChangeOutcome::Changed
            }
            Err(outcome) => outcome,
        }
    }

    /// What was `asked`, if the ledger's format records that.
    fn intent(&self, asked: Option<&(Fingerprint, Intent)>) -> Option<Box<Intent>> {
        let (_, intent) = asked.filter(|_| self.books.state.format >= Format::V4)?;
        Some(intent.clone().into())
    }

    fn change(
        &mut self,
        changes: &[Change],
        asked: Option<&(Fingerprint, Intent)>,
        asked_under: Option<Fingerprint>,
    ) -> Result<(), String> {
        let directory = &self.books.state.directory;
        let by = asked.map(|(key, _)| *key);
        let authorize = |identity| directory.authorize(identity, changes, by.is_some());
        let changes = asked_under.map_or(Ok(changes), authorize)?;
        // A recovery is never refused for its settings: it may have no better ones to choose from.
        if asked_under.is_some() {
            directory.after(changes)?;
        }
        let of_accounts = Vec::from_iter(changes.iter().filter_map(Change::of_account));
        let is_unknown = |it: &&AccountChange| self.books.find(it.id.as_bytes()).is_none();
        if let Some(unknown) = of_accounts.iter().find(is_unknown) {
            return Err(format!("there is no account {:?}", unknown.id));
        }
        // The resend of a plan that was just carried out may add force to it.
        let has_news = changes.iter().any(Change::says_what_holds);
        let is_forced = |name: &String| directory.is_forced_out(name);
        let intent = (self.intent(asked))
            .filter(|intent| has_news || !intent.forced_out.iter().all(is_forced))
            .map(|mut intent| {
                let groups = of_accounts.iter().map(|it| intent::group_of(&it.id));
                intent.account_groups.extend(groups);
                Change::Intent(intent)
            });
        // Two operators sign a plan to list a key, while one is enough. It is listed without the plan, and
        // revoked. Once approvals are on, one of them could list it again by that plan.
        let turns_approvals_on = self.books.state.format >= Format::V5
            && by.is_some()
            && directory.threshold().needed == 1
            && (changes.iter()).any(|it| matches!(it, Change::OperatorsNeeded(2..)));
        let lapse = turns_approvals_on.then_some(Change::Reopened);
        self.record_changes(intent.iter().chain(changes).chain(&lapse), by)?;
        for change in &of_accounts {
            self.change_account(change, by);
        }
        Ok(())
    }

    fn record_changes<'a>(
        &mut self,
        changes: impl IntoIterator<Item = &'a Change>,
        by: Option<Fingerprint>,
    ) -> Result<(), String> {
        let changes = changes.into_iter().map(|change| (change, by));
        for change in self.books.change(changes, self.effects)? {
            self.record(Kind::Change, &change.encode());
        }
        Ok(())
    }

    fn record_finding(
        &mut self,
        (finding, signatures): (&Finding, &[Signature]),
        demands: Option<&Demands>,
    ) -> Reply {
        let (kind, body) = finding.leaf();
        let admitted = match demands {
            Some(demands) => demands.admit_finding((kind, &body), signatures.into()),
            None if kind == Kind::IdRuns => self.books.require(Format::V4),
            None => Ok(()),
        };
        if admitted.is_err() {
            return Reply::Changes(admitted);
        }
        self.record(kind, &body);
        if demands.is_some_and(|it| it.vouchers().is_some()) {
            self.record(Kind::Vouching, &wire::pack(&signatures));
        }
        Reply::Recorded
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
