//! From the anchor to a verified state and a log of the keeper's own, by the one restore path.
//!
//! The log is the disk's if that is sound, and otherwise a copy of another keeper's as far as that was
//! released. Of a replica's it takes only an opening that operators have enlisted it for.
//! A keeper that may have lost part of its log stops counting, and wakes again.

use std::fmt::Display;
use std::sync::Arc;

use kedge_books::Member;
use kedge_local::{AppendOnly, Loaded, Supply};
use kedge_protocol::Refusal;
use kedge_reader::Error::Storage;
use kedge_reader::read_all;
use kedge_restore::{Error, Options, intact_log, verify_blocks};
use kedge_rules::discard;
use kedge_rules::keepers::verdict::Credit;
use kedge_rules::keepers::{Disk, End};
use kedge_store::{FileSource, LEDGER, Log, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Seqno};
use tokio::time::Instant;

use super::Keeper;
use super::supervisor::Job;
use super::unpledged::pledged_part;

pub enum LogSource {
    Own,
    /// That keeper has sealed the ledger past this end of the keeper's own log.
    Beyond(Member, End),
    /// That node's log is of another history, for which the keeper's own is set aside.
    Instead(Member),
}

impl Keeper {
    pub(super) async fn load(
        &self,
        anchor: &Anchor,
        source: &LogSource,
        job: &Job,
    ) -> Result<Loaded, Refusal> {
        let own = self.own_log(anchor).await?;
        self.note_any_loss(anchor, &own).await?;
        // The first answer shows this start, and a later start can tell that its certificate is another.
        self.change_note(|_, _| ()).await?;
        let own = match (own, source) {
            // The leader may have brought more since, which the copy need not have.
            (Ok(own), LogSource::Beyond(donor, end)) if own.last_seqno() == end.seqno => {
                return self.take_copy(anchor, Some((donor, end.seqno)), job).await;
            }
            (Ok(_), LogSource::Instead(donor)) => {
                return self.take_copy(anchor, Some((donor, Seqno(0))), job).await;
            }
            (Err(_), _) => return self.take_copy(anchor, None, job).await,
            (Ok(own), _) => own,
        };
        // A log that starts the ledger is all of it, and a search for snapshots could wait for long.
        let mut contacts = self.contacts();
        contacts.retain(|_| own.head().start.size() > 0);
        // The pledge stands still while the disk is not whole.
        let pledged = (self.pledger.under(&anchor.fingerprint()))
            .filter(|_| self.stance().note.standing.disk == Disk::Whole)
            .and_then(|entry| pledged_part(&own, entry));
        let restore_own = || {
            self.restore(
                anchor,
                (own.clone(), pledged.clone()),
                self.supply(self.files_of(&contacts, &job.cancelled), false),
                job,
            )
        };
        match restore_own().await {
            Ok(loaded) => return Ok(loaded),
            Err(why) => drop(self.restore_copy(anchor, None, job).await.or(Err(why))?),
        }
        // Another's log restores. So the fault lies in this one, unless a source has only just come back.
        match restore_own().await {
            Err(why) if !job.cancelled.is_cancelled() && is_damage(&why) => {
                self.note_damage(why).await?;
                self.take_copy(anchor, None, job).await
            }
            restored => restored,
        }
    }

    /// Puts a copy in place of the disk's log: that of `donor` if it reaches the seqno, or else anyone's.
    async fn take_copy(
        &self,
        anchor: &Anchor,
        donor: Option<(&Member, Seqno)>,
        job: &Job,
    ) -> Result<Loaded, Refusal> {
        let (loaded, disk) = (
            self.restore_copy(anchor, donor, job).await?,
            self.host.setup.disk.clone(),
        );
        offload(move || {
            Log::replace(disk, &loaded.tail)?;
            Ok(loaded)
        })
        .await
    }

    async fn restore_copy(
        &self,
        anchor: &Anchor,
        donor: Option<(&Member, Seqno)>,
        job: &Job,
    ) -> Result<Loaded, Refusal> {
        let mut contacts = self.contacts();
        let (donors, least) = donor.map_or((contacts.len(), Seqno(0)), |(_, least)| (1, least));
        if let Some((donor, _)) = donor {
            contacts.retain(|other| other.key != donor.key);
            contacts.insert(0, donor.clone());
        }
        let mut peers = self.files_of(&contacts, &job.cancelled);
        let credit = contacts.iter().map(|it| self.credit_of(it, anchor));
        let donors = Vec::from_iter(peers[..donors].iter().cloned().zip(credit));
        let own_anchor = anchor.clone();
        let found = offload(move || first_copy(&donors, &own_anchor, least)).await;
        let (place, copy) = found.inspect_err(|_| {
            (self.life.lock().unsupplied_since).get_or_insert_with(Instant::now);
        })?;
        peers[..=place].rotate_right(1);
        self.restore(anchor, (copy, None), self.supply(peers, true), job)
            .await
    }

    fn credit_of(&self, donor: &Member, anchor: &Anchor) -> Credit {
        let stance = self.stance();
        let noted = (stance.note.lineage.as_ref()).and_then(|it| it.keeper_lists.last());
        let is_keeper = anchor.keeper_urls().contains(&donor.url)
            || self.is_fellow(&donor.key)
            || noted.is_some_and(|it| it.statement.keys().contains(&donor.key));
        // A certificate that took the place of another, with no lineage to it, was put there by a person.
        let has_followed = (stance.note.lineage.iter())
            .any(|it| (it.links.last()).is_some_and(|link| link.signer() == anchor.key()));
        let is_enlisted = self.life.lock().enlisted == Some(anchor.fingerprint())
            || !stance.note.earlier.is_empty() && !has_followed;
        Credit::of(anchor.keepers().map(|_| is_keeper), is_enlisted)
    }

    /// `pledged` is the part of `tail` that the keeper has answered for, if the rest is still to be judged.
    async fn restore(
        &self,
        anchor: &Anchor,
        (tail, pledged): (Tail, Option<Tail>),
        supply: Supply,
        job: &Job,
    ) -> Result<Loaded, Refusal> {
        self.wait_because("this keeper is verifying its ledger".into());
        self.life.lock().unsupplied_since = None;
        let (host, pledger, anchor) = (self.host.clone(), self.pledger.clone(), anchor.clone());
        let options = Options {
            progress: job.progress.clone(),
            ..Options::default()
        };
        offload(move || {
            let from = |supply: &Supply, log| supply.restore(&*pledger, &anchor, log, &options);
            // A pledge that was put back may come before the evidence of every snapshot that is left.
            let restore = |supply: &Supply| match &pledged {
                Some(pledged) => from(supply, pledged).or_else(|_| from(supply, &tail)),
                None => from(supply, &tail),
            };
            let restored = restore(&supply).or_else(|why| match without_silent(supply) {
                Some(fewer) => restore(&fewer),
                None => Err(why),
            })?;
            let tail = match pledged {
                Some(pledged) => pledger.unpledged.choose(tail, pledged)?,
                None => tail,
            };
            restored.verify(&tail)?;
            Ok(Loaded::restored(restored, tail, &host.own_sources()))
        })
        .await
    }

    pub(super) fn supply(&self, peers: Vec<Arc<dyn FileSource>>, needs_peer: bool) -> Supply {
        let host = &self.host;
        Supply {
            own: vec![host.setup.disk.clone()],
            archive: host.archive_source(),
            peers,
            needs_peer,
            restored: Arc::default(),
            keep_on: host.setup.disk.clone(),
        }
    }

    /// The disk's log, or why it has no sound one. Refuses if that could not be found out.
    async fn own_log(&self, anchor: &Anchor) -> Result<Result<Tail, Error>, Refusal> {
        let keeper = self.this.upgrade().expect("the supervisor holds it");
        let anchor = anchor.clone();
        offload(move || {
            keeper.ledger.check_own(&anchor)?;
            keeper.note.remove_partial_files()?;
            match intact_log(&*keeper.host.setup.disk, &anchor) {
                Err(unread @ Error::Ledger(Storage { .. })) => Err(unread.into()),
                Err(unsound) => Ok(Err(unsound)),
                Ok(mut tail) => {
                    AppendOnly::trim(&mut tail, Seqno(u64::MAX));
                    Ok(Ok(tail))
                }
            }
        })
        .await
    }

    /// Stops counting if the disk's `own` log is less than the keeper once held.
    async fn note_any_loss(
        &self,
        anchor: &Anchor,
        own: &Result<Tail, Error>,
    ) -> Result<(), Refusal> {
        let pledged = self.pledger.under(&anchor.fingerprint());
        match own {
            Ok(own) if own.last_id() >= pledged => return Ok(()),
            Ok(own) => self.host.alarm_of_loss(format!(
                "this keeper's log ends at seqno {}, and once held more: it was cut or rolled back",
                own.last_seqno()
            )),
            Err(Error::NoLog { .. } | Error::UnknownIdentity { .. }) => {
                // A keeper that has only just left the parent has said nothing under this identity.
                // Nor has one whose pledge still names another.
                let has_said_nothing = self.life.lock().has_just_followed
                    || self.pledger.identity().is_some()
                    || self.stance().note.standing.disk == Disk::New;
                if has_said_nothing && pledged.is_none() {
                    return Ok(());
                }
            }
            Err(why) => return self.note_damage(why).await,
        }
        self.note_loss().await
    }

    async fn note_damage(&self, why: impl Display) -> Result<(), Refusal> {
        (self.host).alarm_of_loss(format!("this keeper's log is damaged: {why}"));
        self.note_loss().await
    }

    async fn note_loss(&self) -> Result<(), Refusal> {
        (self.change_note(|note, waking| waking.note_loss(&mut note.standing))).await
    }
}

/// `supply` without the peers that give no files, if it has any. A hole in the history is crossed only
/// once every source is known to lack it, and the state that comes of that is verified all the same.
///
/// The last resort restores a backup with a hole. Each new keeper waits for the others' copies, and for
/// those of the keepers that were destroyed, so the service never opens. Blocks.
fn without_silent(mut supply: Supply) -> Option<Supply> {
    let mut answers =
        read_all(&supply.peers, |peer| peer.list_after(LEDGER, "", 1).is_ok()).into_iter();
    let before = supply.peers.len();
    supply.peers.retain(|_| answers.next() == Some(true));
    (supply.peers.len() < before).then_some(supply)
}

fn is_damage(why: &Refusal) -> bool {
    why.is(Code::LedgerDamaged) || why.is(Code::OpeningInvalid)
}

/// The released part of the first sound log among `donors` that reaches the seqno `least`, with
/// that donor's place. Blocks.
fn first_copy(
    donors: &[(Arc<dyn FileSource>, Credit)],
    anchor: &Anchor,
    least: Seqno,
) -> Result<(usize, Tail), Refusal> {
    let copy = |(place, (donor, credit)): (usize, &(Arc<dyn FileSource>, Credit))| {
        (*credit != Credit::Nothing).then_some(())?;
        let mut tail = Tail::read(&**donor, &anchor.fingerprint()).ok()??;
        let released = match credit {
            Credit::Log => discard::signed_commit(tail.entries(), &anchor.key()),
            _ => tail.head().previous.is_none().then_some(Seqno(0))?,
        };
        AppendOnly::trim(&mut tail, released);
        tail.damage = None;
        (tail.last_seqno() >= least && verify_blocks(anchor, &tail).is_ok())
            .then_some((place, tail))
    };
    donors.iter().enumerate().find_map(copy).ok_or_else(|| {
        Refusal::catching_up(format!(
            "no other keeper gives this one the ledger of identity {}. If it is new, name it with \
             `kedge keeper add`. If the whole service is new, give it the data/ that `kedge init` \
             made. Otherwise mend its links to the other keepers",
            anchor.fingerprint()
        ))
    })
}
