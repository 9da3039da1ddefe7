//! Where this client's own pages ended, so that a reader who pages by `from` goes on past a loss
//! that the client has followed.
//!
//! A seqno cannot say which history it means, so the service refuses it beyond a loss until the bank
//! acknowledges that. One that this client's last page led to has a cursor, which can say.

use std::collections::VecDeque;

use kedge_trust::Seqno;
use kedge_wire::{Page, PageParameters};

/// Two for each reader.
const MOST: usize = 512;

#[derive(Default)]
pub(crate) struct Places(VecDeque<(PageParameters, String)>);

impl Places {
    /// The place that a page leads on from is the first to be forgotten. Otherwise a busy reader's
    /// old places would push out a quiet one's only place.
    pub(crate) fn note(&mut self, asked: &PageParameters, page: &Page) {
        let after_last = page.transactions.last().map(|last| last.seqno.next());
        let left = (self.by_cursor(asked).as_ref().unwrap_or(asked).cursor).clone();
        for from in [page.next, after_last].into_iter().flatten() {
            let reached = place(asked, from);
            self.0.retain(|(known, _)| *known != reached);
            let is_left = |(known, cursor): &(_, String)| {
                Some(cursor) == left.as_ref() && place(known, from) == reached
            };
            self.0.make_contiguous().sort_by_key(is_left);
            self.0.push_front((reached, page.cursor.clone()));
        }
        self.0.truncate(MOST);
    }

    /// The same request by cursor, if a page has led to its `from`.
    pub(crate) fn by_cursor(&self, asked: &PageParameters) -> Option<PageParameters> {
        let wanted = place(asked, asked.from?);
        let (_, cursor) = self.0.iter().find(|(place, _)| *place == wanted)?;
        let mut asked = asked.clone();
        asked.go_on_from(cursor.clone());
        Some(asked)
    }
}

/// A cursor passes over what its page's filter left out, so a place holds the filter too.
fn place(asked: &PageParameters, from: Seqno) -> PageParameters {
    PageParameters {
        from: Some(from),
        cursor: None,
        limit: None,
        wait: None,
        ..asked.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_reader_does_not_cost_a_quiet_one_its_place() {
        let from = |seqno| place(&PageParameters::default(), Seqno(seqno));
        let mut places = Places::default();
        for seqno in [1].into_iter().chain(10..2 * MOST as u64) {
            let page = Page {
                transactions: Vec::new(),
                next: Some(Seqno(seqno + 1)),
                cursor: format!("after {seqno}"),
                losses: Vec::new(),
            };
            places.note(&from(seqno), &page);
        }
        assert!(places.by_cursor(&from(2)).is_some());
    }
}
