//! Every closing, against what the ledger's transactions add up to.

use std::collections::BTreeMap;

use kedge_api::query::{HistoryQuery, Query};
use kedge_books::{Change, ClosedDay, DayClosed, Detail, Transaction};

use crate::books::Books;
use crate::world::World;

impl World {
    /// No story puts an end off or brings it on, so each date ends by the rule.
    pub fn check_closings(&mut self, place: usize, ledger: &[Transaction]) {
        let ends = Vec::from_iter(ledger.iter().filter_map(|it| match it.detail {
            Detail::DayClosed(day) => Some(day),
            _ => None,
        }));
        for [one, next] in ends.array_windows() {
            assert_eq!((one.next, one.last.next()), (next.date, next.first));
        }
        for DayClosed {
            date,
            first,
            last,
            next,
        } in ends
        {
            let (own, rest) = ledger.split_at(last.0 as usize);
            let rule = own.iter().rev().find_map(|it| match &it.detail {
                Detail::Change {
                    change: Change::DayEnds(rule),
                    ..
                } => Some(rule.clone()),
                _ => None,
            });
            let rule = rule.unwrap_or_default();
            let (end, after) = (rule.end_of(date), rest[0].time.unwrap());
            assert!(
                own[own.len() - 1].time < Some(end) && end <= after,
                "{date}"
            );
            assert_eq!(next, rule.date_at(after));
            let closing = self.ask(&[place], Query::History(HistoryQuery::Closing(date)));
            let closing: ClosedDay = serde_json::from_slice(&closing).unwrap();
            let said = (closing.positions.into_iter())
                .map(|it| (it.bank, [it.opening, it.closing, it.held.cast_signed()]));
            let (before, now) = (sums(&own[..first.index() as usize]), sums(own));
            let opening = |bank: &String| before.get(bank).map_or(0, |it| it.0);
            let due = (now.iter()).map(|(bank, it)| (bank.clone(), [opening(bank), it.0, it.1]));
            assert_eq!(Vec::from_iter(said), Vec::from_iter(due), "{date}");
        }
    }
}

/// Each bank's balances, and what it has on hold.
fn sums(ledger: &[Transaction]) -> BTreeMap<String, (i128, i128)> {
    let (mut books, mut sums) = (Books::default(), BTreeMap::<_, (i128, i128)>::new());
    (0..ledger.len()).for_each(|place| books.post(&ledger[place..]));
    for transaction in ledger {
        if let Detail::Account(account) = &transaction.detail {
            let own = sums.entry(account.bank.clone()).or_default();
            own.0 += i128::from(books.balances[&account.id]);
            own.1 += i128::from(books.held[&account.id]);
        }
    }
    sums
}
