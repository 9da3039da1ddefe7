//! A reader that follows the ledger, and keeps its place.

use std::time::{Duration, Instant};

use kedge_books::Transaction;
use kedge_trust::{Code, Epoch, Fingerprint};
use kedge_wire::{PageParameters, PassedLoss, Problem};
use tokio::time::sleep;

use crate::{Client, Error};

/// Short enough that a node which has fallen silent is soon left.
const WAIT_SECONDS: f64 = 10.0;

/// The transactions that the caller may see, each once and in order, as they commit.
///
/// Store [`Feed::cursor`] together with what each batch did. If what was read has since been lost,
/// [`Feed::next`] fails with `history_lost`, and [`Error::lost_after`] says what was kept. So it does
/// if it starts at a seqno beyond a loss, since a seqno cannot say which history it means.
pub struct Feed {
    client: Client,
    parameters: PageParameters,
    reconciled: Option<Fingerprint>,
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
            reconciled: None,
        }
    }
}

impl Feed {
    /// For an auditor or the operator, who cannot acknowledge a loss: nothing that this reader
    /// holds was lost by a recovery up to the one that made `identity`.
    pub fn reconciled(mut self, identity: Fingerprint) -> Self {
        self.reconciled = Some(identity);
        self
    }

    /// The next batch, which is empty if nothing came for a while. Dropping the call loses nothing.
    pub async fn next(&mut self) -> Result<Vec<Transaction>, Error> {
        let asked = Instant::now();
        let page = self.client.page(&self.parameters).await?;
        if !page.losses.is_empty() {
            let reconciled = self.reconciled_epoch().await?;
            if let Some(loss) = page.losses.iter().find(|loss| loss.epoch > reconciled) {
                return Err(passed(*loss));
            }
        }
        // Once `until` has passed no node holds the request, and a loop of calls would spin.
        if self.parameters.until.is_some() && page.transactions.is_empty() && page.next.is_none() {
            let wait = Duration::try_from_secs_f64(self.parameters.wait.unwrap_or_default());
            sleep(wait.unwrap_or_default().saturating_sub(asked.elapsed())).await;
        }
        self.parameters.go_on_from(page.cursor);
        Ok(page.transactions)
    }

    /// An epoch alone would not do. A recovery goes back behind another, and gets its number.
    async fn reconciled_epoch(&self) -> Result<Epoch, Error> {
        let recoveries = self.client.recoveries().await?;
        let own = (recoveries.iter()).find(|it| Some(it.fingerprint) == self.reconciled);
        Ok(own.map_or(Epoch(0), |it| it.epoch))
    }

    /// The place after the last batch.
    pub fn cursor(&self) -> Option<&str> {
        self.parameters.cursor.as_deref()
    }
}

fn passed(PassedLoss { after, epoch }: PassedLoss) -> Error {
    let problem = Problem {
        code: Code::HistoryLost.name().into(),
        message: format!(
            "the recovery into epoch {epoch} lost what came after seqno {after}. Undo what you read \
             of that and read from {}, or else start with `Feed::reconciled`",
            after.next()
        ),
        after: Some(after),
        epoch: Some(epoch),
        ..Problem::default()
    };
    let status = 409;
    Error::Refused { status, problem }
}
