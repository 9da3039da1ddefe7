//! Answers from the committed state.

use kedge_books::{Directory, Principal, View};
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::Seqno;
use kedge_wire::{
    Account, Accounts, ChannelPosition, Channels, Controls, DaySoFar, Listing, MAX_PAGE,
    NamedChannel, Nodes,
};
use serde::Serialize;

use super::{Answer, StateQuery, days, forbidden, json, not_found, only_bank};

/// A node's committed state. Payments wait while it is read, so each read is short.
pub trait ReadState: Sync {
    fn read<T: Send>(&self, read: impl FnOnce(&View) -> T + Send)
    -> impl Future<Output = T> + Send;
}

pub async fn from_state(
    state: &impl ReadState,
    caller: &Principal,
    query: StateQuery,
) -> Result<Answer, Refusal> {
    match (query, only_bank(caller)?) {
        (StateQuery::Account(id), reader) => answer(state, |view| account(view, reader, &id)).await,
        (StateQuery::Accounts { after, limit }, reader) => {
            accounts(state, reader, after, limit.min(MAX_PAGE)).await
        }
        (StateQuery::Channel(name), Some(bank)) => {
            answer(state, |view| {
                Ok(ChannelPosition {
                    sequence: view.channel(bank, &name),
                })
            })
            .await
        }
        (StateQuery::Channels, Some(bank)) => {
            let named = |(channel, sequence)| NamedChannel { channel, sequence };
            let all = |view: &View| view.channels(bank).into_iter().map(named).collect();
            answer(state, |view| {
                Ok(Channels {
                    channels: all(view),
                })
            })
            .await
        }
        (StateQuery::Controls, Some(bank)) => answer(state, |view| Ok(controls(view, bank))).await,
        (StateQuery::Channel(_) | StateQuery::Channels | StateQuery::Controls, None) => {
            Err(forbidden(caller, "banks"))
        }
        (StateQuery::Day, _) => answer(state, days::today).await,
        (StateQuery::Positions, reader) => positions(state, reader).await,
        (StateQuery::Nodes, _) => answer(state, |view| Ok(nodes(&view.directory()))).await,
        (StateQuery::Directory, None) => {
            let read = |view: &View| Listing {
                storage_format: Some(view.format().into()),
                ..listing(&view.directory(), view.seqno())
            };
            answer(state, |view| Ok(read(view))).await
        }
        (StateQuery::Directory, Some(_)) => Err(forbidden(caller, "auditors and the operator")),
    }
}

async fn answer<T: Serialize + Send>(
    state: &impl ReadState,
    read: impl FnOnce(&View) -> Result<T, Refusal> + Send,
) -> Result<Answer, Refusal> {
    let (body, checkpoint) = state.read(|view| (read(view), view.checkpoint())).await;
    Ok(Answer::new(json(&body?), checkpoint))
}

pub(super) fn account(view: &View, reader: Option<&str>, id: &str) -> Result<Account, Refusal> {
    let account = view.account(id);
    let account = account.filter(|account| reader.is_none_or(|bank| bank == account.bank));
    let account = account.ok_or_else(|| not_found(format_args!("account {id:?}")))?;
    Ok(shown(view, account))
}

fn shown(view: &View, account: kedge_books::Account) -> Account {
    Account {
        id: account.id,
        bank: account.bank,
        currency: account.currency,
        credit_limit: account.credit_limit,
        frozen: account.frozen,
        balance: account.balance,
        held: Some(account.held),
        as_of: view.seqno(),
    }
}

async fn accounts(
    state: &impl ReadState,
    reader: Option<&str>,
    after: String,
    limit: usize,
) -> Result<Answer, Refusal> {
    let (all, bank) = (
        state.read(|view| view.account_ids()).await,
        reader.map(String::from),
    );
    let mut ids = offload(move || all.after(bank.as_deref(), &after, limit + 1)).await;
    let is_last = ids.len() <= limit;
    ids.truncate(limit);
    let read = |view: &View| {
        let accounts = view.accounts(&ids).into_iter();
        Ok(Accounts {
            accounts: accounts.map(|it| shown(view, it)).collect(),
            next: ids.last().filter(|_| !is_last).cloned(),
        })
    };
    answer(state, read).await
}

async fn positions(state: &impl ReadState, reader: Option<&str>) -> Result<Answer, Refusal> {
    let read = |view: &View| {
        (
            days::today(view),
            view.seqno(),
            view.day_totals(),
            view.checkpoint(),
        )
    };
    let (day, as_of, totals, checkpoint) = state.read(read).await;
    let (day, all) = (day?, offload(|| totals.positions()).await.into_iter());
    let own = all.filter(|it| reader.is_none_or(|bank| bank == it.bank));
    let positions = own.map(Into::into).collect();
    Ok(Answer::new(
        json(&DaySoFar {
            day,
            as_of,
            positions,
        }),
        checkpoint,
    ))
}

fn controls(view: &View, bank: &str) -> Controls {
    let directory = view.directory();
    let cap = |currency: &str| Some((currency.into(), directory.credit_cap(bank, currency)?));
    Controls {
        bank: bank.into(),
        stopped: directory.is_stopped(bank),
        credit_caps: directory.credit_caps().filter_map(|it| cap(it.0)).collect(),
        as_of: view.seqno(),
    }
}

fn nodes(directory: &Directory) -> Nodes {
    Nodes {
        replicas: directory.replicas().cloned().collect(),
        spares: directory.spares().cloned().collect(),
        keepers: directory.keepers().cloned().collect(),
        mirrors: directory.mirrors().cloned().collect(),
    }
}

pub fn listing(directory: &Directory, as_of: Seqno) -> Listing {
    let banks = directory.banks().iter();
    let roster = directory.lineage().last_roster();
    let list = roster.and_then(|roster| directory.keeper_list(&roster.identity));
    let (removed_nodes, removed_nodes_complete) = directory.removed_nodes();
    let caps = directory
        .credit_caps()
        .map(|(currency, bank, amount)| kedge_wire::CreditCap {
            bank: bank.map(Into::into),
            currency: currency.into(),
            amount,
        });
    let mut listing = Listing {
        stopped_banks: (banks.clone())
            .filter_map(|it| Some((it.clone(), directory.last_stop(it)?.0)))
            .collect(),
        operator: Vec::new(),
        auditors: Vec::new(),
        banks: banks.map(|name| (name.clone(), Vec::new())).collect(),
        replicas: directory.replicas().cloned().collect(),
        mirrors: directory.mirrors().cloned().collect(),
        spares: directory.spares().cloned().collect(),
        keepers: directory.keepers().cloned().collect(),
        listed_keepers: (list.iter().flat_map(|list| &list.keepers))
            .map(|keeper| keeper.name.clone())
            .collect(),
        sites: (directory
            .log_holders()
            .chain(directory.keepers())
            .chain(directory.mirrors()))
        .filter_map(|node| Some((node.name.clone(), directory.named_site(&node.name)?.into())))
        .collect(),
        banks_follow: directory.banks_follow(),
        snapshot_every: directory.snapshot_every(),
        forget_ids_after: directory.forget_ids_after().map(u32::from),
        recover_after_ms: directory.recover_after().map(|it| it.as_millis() as u32),
        day_rule: Some(directory.day_rule().clone()).filter(|it| *it != Default::default()),
        credit_caps: caps.collect(),
        signatures: directory.signing().map(|it| kedge_wire::Signatures {
            operators: it.operators,
            banks: it.banks,
            unsigned: (directory.banks().iter())
                .filter(|bank| !it.binds(bank))
                .cloned()
                .collect(),
        }),
        removed_nodes,
        removed_nodes_complete,
        forced_out: directory.forced_out().cloned().collect(),
        automatic_ancestors: roster
            .map_or(Vec::new(), |it| directory.automatic_ancestors(it.identity)),
        last_request: directory.newest_version().0,
        storage_format: None,
        operators_needed: directory.threshold().needed,
        version: directory.threshold().version,
        as_of,
    };
    for (key, holder) in directory.keys() {
        match holder {
            Principal::Operator => listing.operator.push(*key),
            Principal::Auditor => listing.auditors.push(*key),
            Principal::Bank(name) => listing.banks.entry(name.clone()).or_default().push(*key),
            Principal::Replica(_)
            | Principal::Spare(_)
            | Principal::Keeper(_)
            | Principal::Mirror(_) => {}
        }
    }
    listing
}
