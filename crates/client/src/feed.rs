//! A reader that follows the ledger, and keeps its place.

use kedge_books::Transaction;
use kedge_wire::PageParameters;

use crate::{Client, Error};

/// Short enough that a node which has fallen silent is soon left.
const WAIT_SECONDS: f64 = 10.0;

/// The transactions that the caller may see, each once and in order, as they commit.
///
/// Store [`Feed::cursor`] together with what each batch did. If what was read has since been lost,
/// [`Feed::next`] fails with `history_lost`, and [`Error::lost_after`] says what was kept.
pub struct Feed {
    client: Client,
    parameters: PageParameters,
}

impl Client {
    /// A feed that starts where `parameters` say.
    pub fn feed(&self, parameters: PageParameters) -> Feed {
        Feed {
            client: self.clone(),
            parameters: PageParameters {
                wait: parameters.wait.or(Some(WAIT_SECONDS)),
                ..parameters
            },
        }
    }
}

impl Feed {
    /// The next batch, which is empty if nothing came for a while. Dropping the call loses nothing.
    pub async fn next(&mut self) -> Result<Vec<Transaction>, Error> {
        let page = self.client.page(&self.parameters).await?;
        self.parameters.go_on_from(page.cursor);
        Ok(page.transactions)
    }

    /// The place after the last batch.
    pub fn cursor(&self) -> Option<&str> {
        self.parameters.cursor.as_deref()
    }
}
