//! Reads of payments by their ids.

use bytes::Bytes;
use futures::future::BoxFuture;
use kedge_books::{BankId, PaymentId, Principal, Transaction};
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::Code;
use kedge_wire::LookedUp;
use serde::{Deserialize, Serialize};

use super::history::{may_prove, unreadable};
use super::{Answer, Ledger, PageQuery, forbidden, json, not_found, only_bank};
use crate::turns::under_budget;

/// A look-up of many ids reads this many at a time, and ends early once it has that many bytes. With
/// attachments, all 8,192 would be a reply of 90 MB.
const IDS_AT_ONCE: usize = 2048;
const LOOKUP_BYTES: usize = 8 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdQuery {
    /// An id of that bank, or else of the caller.
    One(Option<String>, PaymentId),
    /// Some of the caller's.
    Many(Vec<PaymentId>),
    /// A page of any bank's transactions with that id, and with that reference if one is given.
    Page(PageQuery, PaymentId, Option<String>),
}

impl Ledger {
    pub(super) async fn answer_by_id(
        self,
        caller: Principal,
        query: IdQuery,
    ) -> Result<Answer, Refusal> {
        let reader = only_bank(&caller)?;
        match query {
            IdQuery::One(bank, id) => {
                let no_bank = || {
                    Refusal::new(
                        Code::BadRequest,
                        "each bank has its own ids; add ?bank=NAME",
                    )
                };
                let bank = bank.as_deref().or(reader).ok_or_else(no_bank)?;
                let known = self
                    .committed
                    .directory
                    .banks()
                    .iter()
                    .filter(|name| *name == bank);
                let mut leaves = self
                    .leaves(known.map(|bank| (bank.as_str(), &id)), 0)
                    .await?
                    .concat();
                leaves.retain(|leaf| may_prove(reader, leaf));
                offload(move || {
                    let standing = (self.standings(&[leaves])?.pop().flatten())
                        .ok_or_else(|| not_found(format_args!("payment with the id {id:?}")))?;
                    Ok(self.answer_with(json(&standing)))
                })
                .await
            }
            IdQuery::Many(ids) => {
                let bank = reader.ok_or_else(|| forbidden(&caller, "banks"))?;
                let (mut leaves, mut bytes) = (Vec::new(), 0);
                for part in ids.chunks(IDS_AT_ONCE) {
                    let part = self
                        .leaves(part.iter().map(|id| (bank, id)), leaves.len())
                        .await?;
                    leaves.extend(part.into_iter().take_while(|own| {
                        let has_room = bytes < LOOKUP_BYTES;
                        bytes += own.iter().map(Bytes::len).sum::<usize>();
                        has_room
                    }));
                    if bytes >= LOOKUP_BYTES {
                        break;
                    }
                }
                offload(move || {
                    let payments = self.standings(&leaves)?;
                    Ok(self.answer_with(json(&LookedUp { payments })))
                })
                .await
            }
            IdQuery::Page(page, id, reference) => {
                let banks = self.committed.directory.banks().iter();
                let leaves = self
                    .leaves(banks.map(|bank| (bank.as_str(), &id)), 0)
                    .await?;
                let mut leaves = Vec::from_iter(leaves.into_iter().flatten());
                // Each begins with its seqno.
                leaves.sort();
                let reader = reader.map(String::from);
                under_budget(move || {
                    self.page(
                        reader.as_deref(),
                        &page,
                        reference.as_deref(),
                        Some(&leaves),
                    )
                })
                .await
            }
        }
    }

    /// What has become of each id, given its leaves. Blocks.
    fn standings(&self, ids: &[Vec<Bytes>]) -> Result<Vec<Option<Transaction>>, Refusal> {
        let authors = self.authors(ids.iter().flatten())?;
        let standing = |leaves: &Vec<Bytes>| {
            let mut standing = Transaction::standing(leaves).map_err(unreadable)?;
            (standing.iter_mut()).for_each(|it| it.signed_by = authors.get(&it.seqno).copied());
            Ok(standing)
        };
        ids.iter().map(standing).collect()
    }

    /// The leaves of each id, in the history that this answer's checkpoint covers.
    fn leaves<'a>(
        &'a self,
        ids: impl Iterator<Item = (&'a str, &'a PaymentId)>,
        before: usize,
    ) -> BoxFuture<'a, Result<Vec<Vec<Bytes>>, Refusal>> {
        let ids = Vec::from_iter(ids.map(|(bank, id)| BankId {
            bank: bank.as_bytes(),
            id: id.as_bytes(),
        }));
        Box::pin(async move { self.ids.leaves(&ids, before, self.history.seqno()).await })
    }
}
