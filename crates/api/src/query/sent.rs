//! The answer to a bank that asks which of some payments it has sent.

use kedge_books::Transaction;
use kedge_history::Sought;
use kedge_protocol::Refusal;
use kedge_trust::{Checkpoint, Code, Seqno, Time, leaf};
use kedge_wire::{Found, SearchRequest, Unread};

use super::history::unreadable;
use super::{Answer, Ledger, PageQuery, Start, json};

impl Ledger {
    pub(super) fn sent(
        &self,
        bank: &str,
        page: &PageQuery,
        asked: &SearchRequest,
        seen: Option<Checkpoint>,
    ) -> Result<Answer, Refusal> {
        let (history, since) = (&self.history, page.filter.since);
        let from = match self.start(Some(bank), page.start)? {
            Ok(from) => since.map_or(from, |since| self.no_later_than(since, from)),
            Err(loss) => return Ok(Answer::HistoryLost(loss)),
        };
        let request = asked.request.as_ref().map(|it| (&*it.channel, it.sequence));
        let sought = Sought::new(bank, &asked.payments, &asked.references, request);
        // Every disk is rolled back, and the ledger grows past the cursor again. The search would miss
        // the payments that took those seqnos, and the bank would pay them twice.
        if let (Start::Cursor(cursor), Some(seen)) = (page.start, seen)
            && seen != history.checkpoint()
        {
            match history.root_at(seen.seqno) {
                Ok(root) if root == Some(seen.root) => {}
                Ok(_) => return Err(cursor.diverged()),
                // Whichever history the cursor is of, it then passes over nothing.
                Err(_) if self.has_none_up_to(seen.seqno, &sought) => {}
                Err(error) => return Err(unreadable(error)),
            }
        }
        let (found, unread) =
            (history.sent(&self.index, &sought, from, page.limit)).map_err(unreadable)?;
        let unread = unread.map(|seqnos| Unread {
            first: *seqnos.start(),
            last: *seqnos.end(),
            until: history.time_of(seqnos.end().next()).ok().flatten(),
            may_predate_ids: self.committed.directory.may_predate_format_4(),
        });
        let transactions = found.leaves.iter().map(|leaf| Transaction::decode(leaf));
        let next = found.next.unwrap_or(history.seqno().next());
        Ok(self.answer_with(json(&Found {
            transactions: transactions.collect::<Result<_, _>>().map_err(unreadable)?,
            is_last: found.next.is_none(),
            cursor: self.place(next).to_string(),
            time: history.time_of(history.seqno()).map_err(unreadable)?,
            unread,
        })))
    }

    fn has_none_up_to(&self, last: Seqno, sought: &Sought) -> bool {
        let Ok((page, unread)) = self.history.sent(&self.index, sought, Seqno(1), 1) else {
            return false;
        };
        let found = page.leaves.iter().filter_map(|it| leaf::seqno(it));
        let unsearched = unread.map(|seqnos| *seqnos.start()).or(page.next);
        found.chain(unsearched).all(|seqno| seqno > last)
    }

    /// Where a search that must miss nothing of `time` or later begins.
    fn no_later_than(&self, time: Time, from: Seqno) -> Seqno {
        match self.first_at(time, from) {
            Ok(first) => first,
            // What has no time, or a false one, may be a minute old.
            Err(refusal) if refusal.is(Code::BadRequest) => from,
            Err(_) => self.history.safely_before(time, from),
        }
    }
}
