//! The answer to a bank that asks which of some payments it has sent.

use kedge_history::{Page, Sought};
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
            Ok(from) => from,
            Err(loss) => return Ok(Answer::HistoryLost(loss)),
        };
        let request = asked.request.as_ref().map(|it| (&*it.channel, it.sequence));
        let sought = Sought::new(bank, &asked.payments, &asked.references, request);
        let search = |from| {
            let from = since.map_or(from, |since| self.no_later_than(since, from));
            (history.sent(&self.index, &sought, from, page.limit)).map_err(unreadable)
        };
        // Every disk is rolled back, and the ledger grows past the cursor again. The search would miss
        // the payments that took those seqnos, and the bank would pay them twice.
        let (found, unread) = match (page.start, seen) {
            (Start::Cursor(cursor), Some(seen)) if seen != history.checkpoint() => {
                match history.root_at(seen.seqno) {
                    Ok(root) if root == Some(seen.root) => search(from)?,
                    Ok(_) => return Err(cursor.diverged()),
                    // A first page that gets as far, and repeats nothing, serves whichever history the
                    // cursor is of. The copy that proved it for the last page may be gone for good.
                    Err(error) => (search(Seqno(1)).ok())
                        .filter(|(first, _)| goes_on_after(first, seen.seqno))
                        .ok_or_else(|| unreadable(error))?,
                }
            }
            _ => search(from)?,
        };
        let unread = unread.map(|seqnos| Unread {
            first: *seqnos.start(),
            last: *seqnos.end(),
            until: history.time_of(seqnos.end().next()).ok().flatten(),
            may_predate_ids: self.committed.directory.may_predate_format_4(),
        });
        let next = found.next.unwrap_or(history.seqno().next());
        Ok(self.answer_with(json(&Found {
            transactions: self.transactions(&found.leaves)?,
            is_last: found.next.is_none(),
            cursor: self.place(next).to_string(),
            time: history.time_of(history.seqno()).map_err(unreadable)?,
            unread,
        })))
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

fn goes_on_after(page: &Page, last: Seqno) -> bool {
    let found = page.leaves.iter().filter_map(|it| leaf::seqno(it));
    found.chain(page.next).all(|seqno| seqno > last)
}
