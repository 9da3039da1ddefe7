//! The tries at one payment: `X`, and after each rejection `X~retry1`, `X~retry2`...
//!
//! Invariant: a try is sent only once the ledger shows that the one before it moved no money. So at
//! most one settles, and a cancelled one is the last.
//!
//! A loss takes a row's rejection. Its file is sent again, and this time the row settles. The file
//! of rejected rows is sent again too, and would pay it a second time.
//!
//! Other banks know a payment by its very id, so a try is never sent under another's. Each earlier
//! one that the ledger lacks is first used up by a stand-in, which is sure to be rejected.

use std::fmt;
use std::iter::successors;
use std::str::FromStr;

use kedge_books::Invalid;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Client, Error, PaymentId, Transaction};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::ids::hashed;

const RETRY: &str = "~retry";
/// Stands, in the ledger, for an id that has no room for a retry's number.
const SHORTENED: &str = "long-id-";
/// How many forgotten tries [`last_remembered`] looks past.
const MOST_FORGOTTEN: usize = 1000;

/// As people write it, which may be longer than an id, it always shows the first try's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Try {
    pub first: PaymentId,
    pub number: u32,
}

/// The last try that the ledger has.
pub struct Last {
    pub of: Try,
    pub result: PaymentResult,
    pub transaction: Transaction,
}

impl Try {
    /// Its id in the ledger. A release that derived another would pay its predecessor's files again.
    pub fn id(self) -> PaymentId {
        self.to_string().parse().unwrap_or_else(|_| {
            let first = hashed(SHORTENED, self.first.as_str());
            Self { first, ..self }.id()
        })
    }

    pub fn next(self) -> Self {
        let number = self.number + 1;
        Self { number, ..self }
    }

    /// Those of the tries before it.
    pub fn earlier_ids(self) -> impl Iterator<Item = PaymentId> {
        successors(self.previous(), |it| it.previous()).map(Self::id)
    }

    pub fn previous(self) -> Option<Self> {
        let number = self.number.checked_sub(1)?;
        Some(Self { number, ..self })
    }

    /// The one try that could still be made, if the ledger has `last`.
    pub fn open_after(self, last: Option<&Last>) -> Option<Self> {
        match last {
            None => Some(self.first.into()),
            Some(last) => has_failed(last.result).then(|| last.of.next()),
        }
    }
}

/// Whether it moved no money and never will, so that the payment may be tried again.
pub fn has_failed(result: PaymentResult) -> bool {
    use PaymentStatus::{Expired, Rejected, Released};
    matches!(result.status, Rejected | Released | Expired)
}

/// [`last`] for one payment, even if the service has forgotten the ids of its first tries.
pub async fn last_remembered(client: &Client, of: Try) -> Result<Option<Last>, Error> {
    if let Some(found) = last(client, &[of]).await?.pop().flatten() {
        return Ok(Some(found));
    }
    let series = successors(Some(of), |it| Some(it.next())).take(MOST_FORGOTTEN + 1);
    let ids = Vec::from_iter(series.clone().map(Try::id));
    let used = series.zip(client.payments(&ids).await?);
    let latest = used.filter_map(|(it, found)| found.and(Some(it))).max();
    Ok(last(client, latest.as_slice()).await?.pop().flatten())
}

/// For each of these tries, the last at the same payment, which may be earlier or later.
pub async fn last(client: &Client, tries: &[Try]) -> Result<Vec<Option<Last>>, Error> {
    let mut all = Vec::from_iter(tries.iter().map(|_| None));
    let mut sought = Vec::from_iter(tries.iter().copied().enumerate());
    while !sought.is_empty() {
        let ids = Vec::from_iter(sought.iter().map(|(_, it)| it.id()));
        let step = |((at, of), found): ((usize, Try), Option<Transaction>)| {
            let Some(transaction) = found else {
                return Some((at, of.previous().filter(|_| all[at].is_none())?));
            };
            let result = PaymentResult::of(&transaction)?;
            all[at] = Some(Last {
                of,
                result,
                transaction,
            });
            has_failed(result).then(|| (at, of.next()))
        };
        let found = client.payments(&ids).await?;
        sought = sought.into_iter().zip(found).filter_map(step).collect();
    }
    Ok(all)
}

impl From<PaymentId> for Try {
    fn from(first: PaymentId) -> Self {
        Self { first, number: 0 }
    }
}

impl FromStr for Try {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let retry = text.rsplit_once(RETRY).and_then(|(first, number)| {
            let (first, number) = (first.parse().ok()?, number.parse::<u16>().ok()?.into());
            Some(Self { first, number }).filter(|it| it.to_string().eq_ignore_ascii_case(text))
        });
        match retry {
            Some(_) if text.starts_with(SHORTENED) => Err(Invalid::Field {
                field: "id".into(),
                problem: format!(
                    "hides its first try; give that one's id, and then the same {RETRY}"
                ),
            }),
            Some(retry) => Ok(retry),
            None => text.parse::<PaymentId>().map(Self::from),
        }
    }
}

impl fmt::Display for Try {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number {
            0 => self.first.fmt(f),
            number => write!(f, "{}{RETRY}{number}", self.first),
        }
    }
}

impl Serialize for Try {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Try {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?
            .parse()
            .map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_series_never_repeats_an_id_and_leads_back_to_its_first() {
        for first in ["7", "a~retry0", "a~retry01", "~retry", &"é".repeat(32)] {
            let series = successors(first.parse::<Try>().ok(), |it| Some(it.next()));
            let series = Vec::from_iter(series.take(600));
            let ids = HashSet::<_>::from_iter(series.iter().map(|it| it.id()));
            assert_eq!(ids.len(), 600);
            for each in series {
                assert_eq!(
                    (each.to_string().parse(), each.first.as_str()),
                    (Ok(each), first)
                );
            }
        }
        let third = "7".parse::<Try>().unwrap().next().next();
        assert_eq!(third.id().as_str(), "7~retry2");
    }
}
