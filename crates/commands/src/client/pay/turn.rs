//! Lets a distant desk get a request in on the shared channel.
//!
//! A number is stale by the time that it arrives from afar, for as long as a nearer desk keeps
//! paying. So a desk that keeps being overtaken takes the *turn*, and the others hold back. It is
//! held while the last number on a second channel is odd. No safety rests on it.

use std::time::{Duration, Instant};

use kedge_client::{Client, Error};

use super::desk;

const CHANNEL: &str = "file-turns";
/// Near desks overtake each other for less than this, and so leave the turn to those that need it.
const OVERTAKEN_FOR: Duration = Duration::from_secs(1);
/// How often one request may take the turn, if others lose patience with it.
const MOST_TAKEN: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Turn<'a> {
    client: &'a Client,
    patience: Duration,
    /// The number with which this command took it.
    held: Option<u64>,
    /// Since when other files have taken every number that this request tried.
    overtaken: Option<Instant>,
    /// The same, counting the time that it held back.
    tried: Option<Instant>,
    taken: u32,
}

impl<'a> Turn<'a> {
    pub fn new(client: &'a Client, patience: Duration) -> Self {
        Self {
            client,
            patience,
            held: None,
            overtaken: None,
            tried: None,
            taken: 0,
        }
    }

    /// Waits out another desk's turn, and ends one that lasts too long: its desk may be dead.
    /// Gives the last number.
    pub async fn wait(&mut self) -> Result<u64, Error> {
        let (seen, started) = (self.client.sequence(CHANNEL).await?, Instant::now());
        let mut last = seen;
        while last == seen && seen % 2 == 1 && self.held != Some(seen) {
            self.overtaken = None;
            if started.elapsed() > self.patience {
                desk::void(self.client, CHANNEL, seen + 1).await?;
            }
            tokio::time::sleep(LOOK_EVERY).await;
            last = self.client.sequence(CHANNEL).await?;
        }
        self.held = self.held.filter(|held| *held == last);
        Ok(last)
    }

    pub fn note_answer(&mut self) {
        (self.overtaken, self.tried, self.taken) = (None, None, 0);
    }

    /// Notes that another file took the number. False if it is time to give up.
    pub async fn note_overtaken(&mut self) -> Result<bool, Error> {
        let since = *self.overtaken.get_or_insert_with(Instant::now);
        if self.tried.get_or_insert(since).elapsed() > self.patience.saturating_mul(MOST_TAKEN + 1)
        {
            return Ok(false);
        }
        while since.elapsed() > OVERTAKEN_FOR && self.held.is_none() && self.taken < MOST_TAKEN {
            let last = self.wait().await?;
            if last % 2 == 0 && desk::void(self.client, CHANNEL, last + 1).await? {
                (self.held, self.overtaken) = (Some(last + 1), None);
                self.taken += 1;
                return Ok(true);
            }
            if since.elapsed() > self.patience {
                break;
            }
        }
        Ok(since.elapsed() <= self.patience)
    }

    /// A turn that is not given back only makes the next file wait.
    pub async fn give_back(self) {
        if let Some(held) = self.held {
            let _ = desk::void(self.client, CHANNEL, held + 1).await;
        }
    }
}
