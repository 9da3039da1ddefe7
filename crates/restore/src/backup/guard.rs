//! What a refresh may not destroy.
//!
//! Every disk is rolled back, or a loss is accepted, and the backup alone has 400 acknowledged
//! payments. The nightly refresh finds a log of a later term, and writes it over them.
//!
//! So the two logs are compared by roots. A refresh is refused if the replica has gone on without
//! something that the backup knows to be committed. Any other file of the old log that the new ledger
//! is not shown to hold is set aside before it is replaced.

use std::iter::successors;

use kedge_reader::place;
use kedge_rules::discard::signed_commit;
use kedge_store::{
    Ancestry, FileSource, Head, HighWaterMark, InFile, Marker, SegmentName, Tail, block_ends,
    keep_copy, snapshot,
};
use kedge_trust::{Checkpoint, Code, Epoch, Link, PublicKey, Seqno};

use super::{Copier, newest_log};
use crate::identities::{Identity, identities, names_on};
use crate::{Error, Warning};

/// What a folder holds before a refresh.
pub(super) struct Held {
    label: String,
    identities: Vec<Identity>,
    log: Option<Tail>,
}

impl Held {
    /// Refuses a folder that is in use for something else, or may be.
    pub fn read(to: &dyn FileSource) -> Result<Self, Error> {
        let (label, failed) = (to.label(), |error| Error::storage(to, error));
        let refuse = |what| Error::BackupRefused(format!("{label} {what}; choose another folder"));
        match to.read(Marker::FILE, 0..1).in_file(Marker::FILE) {
            Ok(_) => return Err(refuse("is an archive")),
            Err(error) if error.is_not_found() => {}
            Err(error) => return Err(failed(error)),
        }
        let identities = identities(to)?;
        let is_empty = names_on(to)?.is_empty() && snapshot::list(to).map_err(failed)?.is_empty();
        if identities.is_empty() && !is_empty {
            return Err(refuse("holds files of a ledger, and none shows of which"));
        }
        // A refresh mends what has rotted, and sets a damaged log aside.
        let log = match newest_log(to, unless_damaged(HighWaterMark::read(to)).map_err(failed)?) {
            Err(error) if error.code() == Code::LedgerDamaged => None,
            log => log?,
        };
        Ok(Self {
            label,
            identities,
            log,
        })
    }

    /// Refuses unless `tail`, on `from`, may take the place of this.
    pub fn check(&self, from: &dyn FileSource, tail: &Tail) -> Result<(), Error> {
        let (to, source, own) = (&self.label, from.label(), tail.head());
        if let Some(other) = self.identities.iter().find(|it| it.ledger != own.ledger) {
            return Err(Error::BackupRefused(format!(
                "{to} holds ledger {}, and {source} holds ledger {}; choose another folder",
                other.ledger, own.ledger
            )));
        }
        let Some(held) = &self.log else {
            return Ok(());
        };
        let other = held.head();
        if is_drill(tail) && !is_drill(held) {
            return Err(Error::BackupRefused(format!(
                "{source} holds a drill, and {to} the real ledger; choose another folder"
            )));
        }
        let ends = block_ends(other, held.entries());
        let ancestry = Ancestry::list(from).map_err(|error| Error::storage(from, error))?;
        // Terms of two identities say nothing about each other, and a rollback uses terms again.
        let is_passed = |end: &Checkpoint| {
            signed_commit(tail.entries(), &own.key).max(own.start.seqno()) > end.seqno
                && ancestry.holds(tail, *end) == Some(true)
        };
        let is_further = other.key == own.key
            && held.last_id() > tail.last_id()
            && !ends.last().is_some_and(is_passed);
        if other.epoch > own.epoch || is_further {
            return Err(Error::BackupRefused(format!(
                "{to} reaches seqno {} in epoch {}, which is further than {source} does, at seqno {} \
                 in epoch {}; back up a replica that is current, or choose another folder",
                held.last_seqno(),
                other.epoch,
                tail.last_seqno(),
                own.epoch
            )));
        }
        let commit = signed_commit(held.entries(), &other.key).max(other.start.seqno());
        let committed = ends[ends.partition_point(|end| end.seqno <= commit).max(1) - 1];
        let holds = match ancestry.holds(tail, committed) {
            Some(holds) => holds,
            None => !has_lost_since(from, own, (other, committed.seqno))?,
        };
        if !holds {
            return Err(Error::BackupRefused(format!(
                "{to} holds transactions that were committed, up to seqno {}, and {source} has gone \
                 on without some of them, as after a loss or a rollback. It may be their only copy, \
                 so keep it: `kedge lost --data {to} --after SEQNO` lists them. Back up to a new folder",
                committed.seqno
            )));
        }
        Ok(())
    }
}

/// Whether a recovery that `from` knows of may have dropped what the log `held` had committed. A
/// replica under a disk budget lacks the segment to compare. `own` is the head of its log.
///
/// The operators go back to an earlier certificate, and the next recovery takes the number of the
/// epoch that they left. So the identity that has the backup's epoch must be the backup's.
fn has_lost_since(
    from: &dyn FileSource,
    own: &Head,
    (held, committed): (&Head, Seqno),
) -> Result<bool, Error> {
    let known = identities(from)?;
    let earlier = |(epoch, key): &(Epoch, PublicKey)| {
        let parent = known.iter().find(|it| it.key == *key)?.parent()?;
        Some((Epoch(epoch.0.checked_sub(1)?), parent))
    };
    let is_rival = successors(Some((own.epoch, own.key)), earlier)
        .any(|(epoch, key)| epoch == held.epoch && key != held.key);
    let drops = |link: &Link| {
        let claims = link.claims();
        claims.epoch > held.epoch && claims.lost_after().unwrap_or(claims.last) < committed
    };
    let has_lost = |it: &Identity| it.link.as_ref().is_some_and(drops) && it.has_opened(from);
    Ok(is_rival || known.iter().any(has_lost))
}

fn is_drill(log: &Tail) -> bool {
    (log.head().link.as_ref()).is_some_and(|link| link.claims().completeness.is_drill())
}

fn unless_damaged<T>(read: kedge_store::Result<Option<T>>) -> kedge_store::Result<Option<T>> {
    match read {
        Err(kedge_store::Error::Damaged { .. }) => Ok(None),
        read => read,
    }
}

impl Copier<'_> {
    /// Comes before the backup's open segment `name` is removed, or replaced by `next`. The backup's
    /// log is to be `tail`.
    pub(super) fn give_up(
        &mut self,
        name: SegmentName,
        next: &[u8],
        tail: &Tail,
    ) -> Result<(), Error> {
        let (to, file) = (self.to, name.to_string());
        let failed = |error| Error::storage(to, error);
        let bytes = match to.read(&file, 0..u64::MAX).in_file(&file) {
            Err(error) if error.is_not_found() => return Ok(()),
            bytes => bytes.map_err(failed)?,
        };
        if next.starts_with(&bytes) {
            return Ok(());
        }
        let old = unless_damaged(Tail::of_file(to, &file).map(Some)).map_err(failed)?;
        let what = match old.filter(|old| old.damage.is_none()) {
            None => "it is damaged".to_owned(),
            Some(old) => {
                let ends = block_ends(old.head(), old.entries());
                let (start, end) = (ends[0].seqno, ends[ends.len() - 1]);
                let ancestry = Ancestry::list(to).map_err(failed)?;
                if !old.has_opened()
                    || end.seqno == start
                    || ancestry.holds(tail, end) == Some(true)
                {
                    return Ok(());
                }
                format!(
                    "the backup's ledger is not shown to hold all of its seqnos, {} to {}",
                    Seqno::next(start),
                    end.seqno
                )
            }
        };
        let aside = keep_copy(to, &file).map_err(failed)?;
        let message = format!("{file} is kept as {}, since {what}", place(to, aside));
        self.set_aside
            .push(Warning::new(Code::UnusedFiles, message));
        Ok(())
    }
}
