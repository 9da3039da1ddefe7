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
    pub(crate) fn note(&mut self, asked: &PageParameters, page: &Page) {
        let after_last = page.transactions.last().map(|last| last.seqno.next());
        for from in [page.next, after_last].into_iter().flatten() {
            self.0.push_front((place(asked, from), page.cursor.clone()));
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
