//! Rejections that a bank has acted on, noted beside its state so that a loss cannot undo them.
//!
//! A transfer is rejected, and the bank refunds its customer or pays under another id. A recovery
//! loses the rejection. The first message is delivered again, and this time it settles.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::{Payment, PaymentId};
use kedge_trust::Code;
use kedge_wire::AccountsParameters;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::error::unusable;
use crate::trust::open_own;
use crate::{Client, Error};

/// A longer file takes the place of the one before it.
const LONGEST_FILE: u64 = 16 << 20;
const RESTORED_AT_ONCE: usize = 1024;
const CANCELLATIONS_IN_FLIGHT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Rejection {
    pub id: PaymentId,
    /// A payment with that id which is sure to be rejected. Without one, the id is cancelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<Box<Payment>>,
}

/// By id, and by bank, since several may share a folder. One with no account yet has no name.
type Noted = HashMap<PaymentId, Vec<(String, Rejection)>>;

/// Those of one client's folder.
pub struct Rejections {
    client: Client,
    path: PathBuf,
    bank: OnceCell<String>,
    noted: Mutex<Noted>,
}

impl Rejections {
    /// Reads what has been noted so far. Blocks.
    pub fn open(client: &Client) -> Result<Self, Error> {
        let ledger = client.anchor().minted_for().map(|(it, _)| it.to_string());
        let name = format!("rejected-{}", ledger.unwrap_or_default());
        let path = client.route.transport.trust.beside_state(&name);
        Ok(Self {
            noted: read(&path).map_err(unusable(&path))?.into(),
            client: client.clone(),
            bank: OnceCell::new(),
            path,
        })
    }

    pub fn ids(&self) -> Vec<PaymentId> {
        self.noted.lock().keys().copied().collect()
    }

    /// Returns once these, which the ledger has as failed, are on disk.
    pub async fn note(&self, mut new: Vec<Rejection>) -> Result<(), Error> {
        if new.is_empty() {
            return Ok(());
        }
        let bank = self.bank().await?;
        new.retain(|it| {
            (self.find(bank, it.id))
                .is_none_or(|old| old.stand_in.is_none() && it.stand_in.is_some())
        });
        let mut lines = Vec::new();
        for rejection in &new {
            // It comes first, so that a line which a crash has cut short spoils no other.
            lines.push(b'\n');
            serde_json::to_writer(&mut lines, &(bank, rejection))?;
        }
        let (trust, path) = (&self.client.route.transport.trust, self.path.clone());
        let left = trust.blocking(move |_| append(&path, &lines)).await;
        let left = left.map_err(|error| Error::Unavailable {
            last: format!("cannot write {}: {error}", self.path.display()),
        })?;
        let mut noted = self.noted.lock();
        match left {
            Some(left) => *noted = left,
            None => new
                .into_iter()
                .for_each(|it| add(&mut noted, (bank.into(), it))),
        }
        Ok(())
    }

    /// Uses up again each of these ids that was noted, and that the ledger now lacks.
    pub async fn restore(&self, mut ids: Vec<PaymentId>) -> Result<(), Error> {
        ids.retain(|id| self.noted.lock().contains_key(id));
        for ids in ids.chunks(RESTORED_AT_ONCE) {
            let bank = match self.bank().await {
                Err(no_bank) if no_bank.code() == Code::Forbidden => break,
                bank => bank?,
            };
            let own = Vec::from_iter(ids.iter().filter_map(|id| self.find(bank, *id)));
            let ids = Vec::from_iter(own.iter().map(|it| it.id));
            let (mut stand_ins, mut others) = (Vec::new(), Vec::new());
            for (rejection, found) in own.into_iter().zip(self.client.payments(&ids).await?) {
                match (found, rejection.stand_in) {
                    (Some(_), _) => {}
                    (None, Some(stand_in)) => stand_ins.push(*stand_in),
                    (None, None) => others.push(rejection.id),
                }
            }
            if !stand_ins.is_empty() {
                self.client.pay_by_id(&mut stand_ins).await?;
            }
            let cancelled = stream::iter(others).map(|id| self.client.cancel(id));
            let cancelled = cancelled.buffer_unordered(CANCELLATIONS_IN_FLIGHT);
            cancelled.try_collect::<Vec<_>>().await?;
        }
        Ok(())
    }

    fn find(&self, bank: &str, id: PaymentId) -> Option<Rejection> {
        let noted = self.noted.lock();
        let own = (noted.get(&id)?.iter()).filter(|(name, _)| name == bank || name.is_empty());
        // A cancellation would bar the retry that has been sent.
        let (_, own) = own.max_by_key(|(_, it)| it.stand_in.is_some())?;
        Some(own.clone())
    }

    async fn bank(&self) -> Result<&str, Error> {
        let ask = || async { self.client.own_bank().await.map_err(Some)?.ok_or(None) };
        match self.bank.get_or_try_init(ask).await {
            Ok(bank) => Ok(bank),
            Err(error) => error.map_or(Ok(""), Err),
        }
    }
}

impl Client {
    /// The name of the bank that is calling, if it has an account. Any other caller is refused.
    pub async fn own_bank(&self) -> Result<Option<String>, Error> {
        // Only a bank has controls. The operator's key would list any bank's accounts.
        self.controls().await?;
        let first = AccountsParameters {
            after: None,
            limit: Some(1),
        };
        Ok(self
            .accounts(&first)
            .await?
            .accounts
            .pop()
            .map(|it| it.bank))
    }
}

fn add(noted: &mut Noted, line: (String, Rejection)) {
    let of_id = noted.entry(line.1.id).or_default();
    of_id.reserve_exact(1);
    of_id.push(line);
}

fn older(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

fn read(path: &Path) -> io::Result<Noted> {
    let mut noted = Noted::new();
    for path in [path.into(), older(path)] {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            bytes => bytes?,
        };
        for line in bytes
            .split(|it| *it == b'\n')
            .flat_map(serde_json::from_slice)
        {
            add(&mut noted, line);
        }
    }
    Ok(noted)
}

/// Gives all that is left, if the oldest had to go.
fn append(path: &Path, lines: &[u8]) -> io::Result<Option<Noted>> {
    if lines.is_empty() {
        return Ok(None);
    }
    let mut file = open_own(path, OpenOptions::new().append(true))?;
    file.lock()?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all(lines)?;
    let is_full = path.metadata().is_ok_and(|it| it.len() > LONGEST_FILE);
    if is_full {
        fs::rename(path, older(path))?;
    }
    if is_new || is_full {
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    file.unlock()?;
    file.sync_data()?;
    is_full.then(|| read(path)).transpose()
}
