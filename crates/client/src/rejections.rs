//! Rejections that a bank has acted on, noted beside its state so that a loss cannot undo them.
//!
//! A transfer is rejected, and the bank refunds its customer or pays under another id. A recovery
//! loses the rejection. The first message is delivered again, and this time it settles.

mod file;
mod releases;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kedge_books::{Outcome, Payment, PaymentId, Transaction};
use kedge_trust::{Code, Seqno, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::file::{Line, Note, Noted};
pub use self::releases::Release;
use crate::error::unusable;
use crate::{Client, Error};

const RESTORED_AT_ONCE: usize = 1024;
/// The service takes each cancellation, and each read by seqno, in a request of its own.
const IN_FLIGHT: usize = 64;
/// The least time that the disk is given, however impatient the client.
const SHORTEST_WRITE: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct Rejection {
    pub id: PaymentId,
    /// A payment with that id which is sure to be rejected. Without one, the id is cancelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<Box<Payment>>,
}

impl Rejection {
    /// The `not_after` of a stand-in.
    pub fn long_ago() -> Time {
        Time::from_millis(1)
    }

    /// For a payment that may be retried. To cancel its id would also bar its retries.
    pub fn retriable(id: PaymentId, payment: Payment) -> Self {
        let stand_in = Some(Box::new(Payment {
            id: Some(id),
            not_after: Some(Self::long_ago()),
            attachment: None,
            ..payment
        }));
        Self { id, stand_in }
    }
}

/// Those of one client's folder.
pub struct Rejections {
    client: Client,
    /// As it was given. One that reaches only a mirror, and trusts it, must still learn its bank's name.
    reader: Client,
    path: PathBuf,
    bank: OnceLock<String>,
    noted: Mutex<Noted>,
}

impl Rejections {
    /// Reads what has been noted so far. Blocks.
    pub fn open(client: &Client) -> Result<Self, Error> {
        Self::open_with(client, Noted::read)
    }

    /// The same for a caller that will restore only these ids. It holds no other notes in memory.
    pub fn open_about(client: &Client, ids: HashSet<PaymentId>) -> Result<Self, Error> {
        Self::open_with(client, |path| Noted::read_about(path, ids))
    }

    fn open_with(
        client: &Client,
        read: impl FnOnce(&Path) -> io::Result<Noted>,
    ) -> Result<Self, Error> {
        let ledger = client.anchor().minted_for().map(|(it, _)| it.to_string());
        let name = format!("rejected-{}", ledger.unwrap_or_default());
        let path = client.route.transport.trust.beside_state(&name);
        Ok(Self {
            noted: read(&path).map_err(unusable(&path))?.into(),
            client: client.clone().trusting_no_mirror(),
            reader: client.clone(),
            bank: OnceLock::new(),
            path,
        })
    }

    /// Returns once these, which the bank is about to act on, are on disk.
    pub async fn note(&self, new: Vec<Rejection>) -> Result<(), Error> {
        let seqnos = self.seqnos_of(&new).await?;
        let placed = new.into_iter().map(|it| (seqnos.get(&it.id).copied(), it));
        self.note_at(placed.collect()).await
    }

    /// [`Self::note`] for a caller that knows where the ledger has each. Once [`Self::bank`] is
    /// known this makes no call, so it works though the service has just died.
    pub async fn note_at(&self, new: Vec<(Option<Seqno>, Rejection)>) -> Result<(), Error> {
        if new.is_empty() {
            return Ok(());
        }
        let bank = self.bank().await?;
        let notes = (new.into_iter()).map(|(seqno, rejection)| Note { rejection, seqno });
        let is_news = |new: &Note| {
            self.noted
                .lock()
                .find(bank, new.rejection.id)
                .is_none_or(|old| {
                    let has_moved = new.seqno.is_some() && new.seqno != old.seqno;
                    match (&old.rejection.stand_in, &new.rejection.stand_in) {
                        (None, Some(_)) => true,
                        (Some(_), None) => false,
                        _ => has_moved,
                    }
                })
        };
        let lines = notes.filter(is_news).map(|it| Line::Note(bank.into(), it));
        self.append(lines.collect()).await
    }

    /// Notes that these, which are about to be noted, were rejected as one atomic request.
    pub async fn note_group(&self, members: Vec<PaymentId>) -> Result<(), Error> {
        let bank = self.bank().await?;
        if (members.iter()).all(|id| self.noted.lock().group_of(bank, *id).is_some()) {
            return Ok(());
        }
        self.append(vec![Line::Group(bank.into(), members)]).await
    }

    /// Uses up again each of these ids that was noted, and that a loss has taken from the ledger.
    pub async fn restore(&self, mut ids: Vec<PaymentId>) -> Result<(), Error> {
        ids.retain(|id| self.noted.lock().has(*id));
        for ids in ids.chunks(RESTORED_AT_ONCE) {
            let Some(bank) = self.bank_if_any().await? else {
                break;
            };
            self.restore_groups(bank, ids).await?;
            let own = |id: &PaymentId| self.noted.lock().find(bank, *id).cloned();
            let own = Vec::from_iter(ids.iter().filter_map(own));
            let ids = Vec::from_iter(own.iter().map(|it| it.rejection.id));
            let found = self.client.payments(&ids).await?;
            let missing = own.iter().zip(found).filter(|(_, found)| found.is_none());
            let missing = Vec::from_iter(missing.map(|(it, _)| self.unless_forgotten(bank, it)));
            let lost: Vec<_> = stream::iter(missing).buffered(IN_FLIGHT).collect().await;
            let (mut stand_ins, mut others) = (Vec::new(), Vec::new());
            for rejection in lost.into_iter().flatten() {
                match rejection.stand_in {
                    Some(stand_in) => stand_ins.push(*stand_in),
                    None => others.push(rejection.id),
                }
            }
            if !stand_ins.is_empty() {
                self.client.pay_by_id(&mut stand_ins).await?;
            }
            let cancelled = stream::iter(others).map(|id| self.client.cancel(id));
            let cancelled = cancelled.buffer_unordered(IN_FLIGHT);
            cancelled.try_collect::<Vec<_>>().await?;
            // Their seqnos may have changed.
            self.note(own.into_iter().map(|it| it.rejection).collect())
                .await?;
        }
        Ok(())
    }

    /// Puts back whole each lost group that has one of these ids.
    ///
    /// A group is rejected, and a loss takes that. If its stand-ins came one by one, nothing would
    /// keep half of it from being retried.
    async fn restore_groups(&self, bank: &str, ids: &[PaymentId]) -> Result<(), Error> {
        let groups = ids
            .iter()
            .filter_map(|id| self.noted.lock().group_of(bank, *id));
        let groups = HashMap::<_, _>::from_iter(groups.map(|members| (members[0], members)));
        for members in groups.into_values() {
            let note = |id: &PaymentId| self.noted.lock().find(bank, *id).cloned();
            let Some(notes) = members.iter().map(note).collect::<Option<Vec<_>>>() else {
                continue;
            };
            if self
                .client
                .payments(&members)
                .await?
                .iter()
                .all(Option::is_none)
                && self.unless_forgotten(bank, &notes[0]).await.is_some()
            {
                let all = Vec::from_iter(notes.into_iter().map(|it| it.rejection));
                let stand_ins = all.iter().filter_map(|it| it.stand_in.as_deref().cloned());
                self.client
                    .pay_atomically(&mut Vec::from_iter(stand_ins))
                    .await?;
                self.note(all).await?;
            }
        }
        Ok(())
    }

    /// [`Self::restore`] for all, once a person has accepted an identity. Only a bank's own key can
    /// use up its ids, so this gives the banks that have yet to do the same.
    pub async fn restore_all(&self) -> Result<Vec<String>, Error> {
        let ids = self.noted.lock().ids();
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let trust = &self.client.route.transport.trust;
        let decisions = trust.decisions();
        self.restore(ids.clone()).await?;
        self.release_again(ids).await?;
        if let Some(bank) = self.bank_if_any().await? {
            self.append(vec![Line::Restored(bank.into(), decisions)])
                .await?;
        }
        Ok(self.noted.lock().unrestored(decisions))
    }

    /// Whether `bar` was noted against a payment with the id `first` that the ledger still has. The
    /// caller has found that id unused, so it has been forgotten rather than lost.
    pub async fn has_outlived(&self, bar: PaymentId, first: PaymentId) -> Result<bool, Error> {
        if !self.noted.lock().has(bar) {
            return Ok(false);
        }
        let bank = self.bank().await?;
        let Some(seqno) = self.noted.lock().find(bank, bar).and_then(|it| it.seqno) else {
            return Ok(false);
        };
        let kept = self.client.transaction(seqno).await.ok();
        let kept = kept.as_ref().and_then(Transaction::payment);
        Ok(kept.is_some_and(|it| it.bank == bank && it.id == Some(first)))
    }

    /// An id that the service has forgotten is free for a new payment. Its transaction is still
    /// in the ledger, which a lost one's is not. If that cannot be read, it counts as lost.
    async fn unless_forgotten(&self, bank: &str, note: &Note) -> Option<Rejection> {
        if let Some(seqno) = note.seqno
            && let Ok(kept) = self.client.transaction(seqno).await
            && kept.payment().is_some_and(|it| it.bank == bank)
            && failed(&kept) == Some(note.rejection.id)
        {
            return None;
        }
        Some(note.rejection.clone())
    }

    /// Where the ledger has those with a stand-in as failed. The others' ids are never used again.
    async fn seqnos_of(&self, all: &[Rejection]) -> Result<HashMap<PaymentId, Seqno>, Error> {
        let ids = Vec::from_iter(
            all.iter()
                .filter_map(|it| it.stand_in.as_ref().and(Some(it.id))),
        );
        let found = self.client.payments(&ids).await?.into_iter().flatten();
        Ok(found
            .filter_map(|it| Some((failed(&it)?, it.seqno)))
            .collect())
    }

    async fn append(&self, lines: Vec<Line>) -> Result<(), Error> {
        if lines.is_empty() {
            return Ok(());
        }
        let (trust, path) = (&self.client.route.transport.trust, self.path.clone());
        let write = trust.blocking(move |_| Ok((file::append(&path, &lines)?, lines)));
        let written = timeout(self.client.patience.max(SHORTEST_WRITE), write).await;
        let written = written.unwrap_or_else(|late| Err(io::Error::from(late)));
        let (left, lines) = written.map_err(|error| Error::Unavailable {
            last: format!("cannot write {}: {error}", self.path.display()),
        })?;
        let mut noted = self.noted.lock();
        match left {
            Some(left) => *noted = left,
            None => lines.into_iter().for_each(|it| noted.add(it)),
        }
        Ok(())
    }

    /// [`Self::bank`], or none for a caller that is no bank.
    pub async fn bank_if_any(&self) -> Result<Option<&str>, Error> {
        match self.bank().await {
            Err(no_bank) if no_bank.code() == Code::Forbidden => Ok(None),
            bank => bank.map(Some),
        }
    }

    /// The name of the client's bank. Each caller asks until it is known, since in turn they would
    /// use up their patience one after another.
    pub async fn bank(&self) -> Result<&str, Error> {
        if let Some(known) = self.bank.get() {
            return Ok(known);
        }
        let name = self.reader.controls().await?.bank;
        Ok(self.bank.get_or_init(|| name))
    }
}

/// Its id, if it is a payment that moved no money and never will.
fn failed(transaction: &Transaction) -> Option<PaymentId> {
    let payment = transaction.payment()?;
    (payment.id).filter(|_| !matches!(payment.outcome, Outcome::Settled | Outcome::Held))
}
