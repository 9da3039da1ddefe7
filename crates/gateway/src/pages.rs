//! Ends an inbox's page before an item that cannot be explained.
//!
//! A part of a return comes while its original cannot be read. Were it shown as a plain credit, the
//! bank's cursor would pass it for good. So that item waits, and those before it do not.

use futures::{StreamExt, stream};
use kedge_client::wire::{Page, PageParameters};

use crate::Gateway;
use crate::unanswered::Unanswered;

/// Of the other payments that one page needs. The service may take each in a request of its own.
const IN_FLIGHT: usize = 64;

impl Gateway {
    /// What `reads` give for the transactions of `page`, and a shorter page if one of them fails.
    pub(crate) async fn as_far_as_read<T>(
        &self,
        which: &PageParameters,
        page: &Page,
        reads: Vec<impl Future<Output = Result<T, Unanswered>>>,
    ) -> Result<(Option<Page>, Vec<T>), Unanswered> {
        let (mut reads, mut found) = (stream::iter(reads).buffered(IN_FLIGHT), Vec::new());
        let why = loop {
            match reads.next().await {
                None => return Ok((None, found)),
                Some(Ok(read)) => found.push(read),
                Some(Err(why)) if found.is_empty() => return Err(why),
                Some(Err(why)) => break why,
            }
        };
        drop(reads);
        let shorter = PageParameters {
            limit: Some(found.len()),
            ..which.clone()
        };
        let start = self.client.page(&shorter).await?;
        match page.transactions[..found.len()].starts_with(&start.transactions) {
            true => Ok((Some(start), found)),
            false => Err(why),
        }
    }
}
