//! A reader's place in the ledger, and whether what it has read is still there.
//!
//! After an accepted loss, seqnos are used again. A reader who went on from its old place would
//! keep payments that no longer exist, and miss those that took their seqnos. So a cursor names
//! the identity under which it was read, and that identity's successor says where it ended.
//! A successor may also have kept more than it can vouch for. So the cursor that a reader is given
//! has the root of what it has read, by which it goes on if that is all there. That root also
//! shows a rollback of every disk, which leaves the identity as it was. Its time shows one
//! that lies before a recorded loss, when the root would differ either way.

use std::fmt;
use std::str::FromStr;

use kedge_protocol::Refusal;
use kedge_trust::{Checkpoint, Code, Endorsement, Epoch, Fingerprint, Hash, Link, Seqno, Time};
use serde::{Deserialize, Serialize};

/// Banks store cursors, so these fields and their order are a format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    version: u8,
    /// Where the next page starts.
    pub(super) next: Seqno,
    /// The last seqno that the reader has been told about.
    pub(super) seen: Seqno,
    epoch: Epoch,
    identity: [u8; 8],
    /// The lowest seqno at which its history had been cut by a loss, or else `seen`.
    uncut: Seqno,
}

/// A cursor as a reader has it. Release 0.3.0 gives no root or time, and passes over them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub cursor: Cursor,
    /// The ledger's at the last seqno that the reader has been told about.
    pub(super) root: Option<Hash>,
    /// That transaction's. It is given only with a root.
    pub(super) time: Option<Time>,
}

const VERSION: u8 = 1;
const CHECK_BYTES: usize = 4;

/// What a reader has read that is gone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The last seqno kept.
    pub after: Seqno,
    /// The epoch that began there.
    pub epoch: Epoch,
}

/// The identities that a ledger has had.
pub(super) struct Lineage<'a> {
    pub epoch: Epoch,
    pub identity: Fingerprint,
    /// Oldest first. Any that are missing are the oldest.
    pub links: &'a [Link],
    /// The last committed seqno.
    pub end: Seqno,
}

impl Lineage<'_> {
    pub fn cursor(&self, next: Seqno) -> Cursor {
        let seen = Seqno(next.0.saturating_sub(1)).min(self.end);
        Cursor {
            version: VERSION,
            next,
            seen,
            epoch: self.epoch,
            identity: short(self.identity),
            uncut: self.losses().map(|loss| loss.after).fold(seen, Seqno::min),
        }
    }

    /// Whether the links reach back far enough to judge a cursor of that epoch.
    pub fn reaches(&self, epoch: Epoch) -> bool {
        self.epoch.0.saturating_sub(self.links.len() as u64) <= epoch.0
    }

    /// Where the next page starts, or what the reader has lost.
    pub fn check(&self, cursor: &Cursor) -> Result<Result<Seqno, Loss>, Refusal> {
        let mut claims = self.links.iter().map(Link::claims);
        let kept = match claims.find(|claims| claims.epoch.0 - 1 == cursor.epoch.0) {
            Some(successor) if short(successor.previous.fingerprint()) == cursor.identity => {
                // A recovery that knew of no loss cannot say where this one began.
                if successor.lost_after().is_none() && cursor.seen > successor.last {
                    return Err(cursor.diverged());
                }
                Loss::at(successor)
            }
            // Its own identity is short of it only if every disk was rolled back. That may have
            // been to any earlier seqno, so the reader is told that it has [`Cursor::diverged`].
            _ if short(self.identity) == cursor.identity => Loss {
                after: self.end,
                epoch: self.epoch,
            },
            // A recovery went back behind the cursor's identity. The two histories part where one
            // of them was cut.
            _ => {
                let earlier = self.losses().find(|loss| loss.epoch <= cursor.epoch);
                let (after, epoch) =
                    earlier.map_or((Seqno(0), self.epoch), |loss| (loss.after, loss.epoch));
                Loss {
                    after: after.min(cursor.uncut),
                    epoch,
                }
            }
        };
        Ok((cursor.seen <= kept.after)
            .then_some(cursor.next)
            .ok_or(kept))
    }

    /// Oldest first, and so lowest first.
    pub fn losses(&self) -> impl Iterator<Item = Loss> {
        let claims = self.links.iter().map(Link::claims);
        claims
            .filter(|claims| claims.lost_after().is_some())
            .map(Loss::at)
    }
}

impl Loss {
    fn at(claims: &Endorsement) -> Self {
        Self {
            after: claims.lost_after().unwrap_or(claims.last),
            epoch: claims.epoch,
        }
    }
}

impl Cursor {
    /// The seqno after which the next page starts.
    pub fn position(&self) -> Seqno {
        Seqno(self.next.0.saturating_sub(1))
    }

    pub(crate) fn was_read_under(&self, identity: Fingerprint) -> bool {
        self.identity == short(identity)
    }

    /// The answer when the ledger lacks what was read, and no recovery says from where on.
    pub(crate) fn diverged(&self) -> Refusal {
        let message = format!(
            "the ledger up to seqno {} is not the one that this cursor has read, and no recovery \
             accounts for that, so the service's disks were rolled back. Send no more payments, and \
             ask the operator after which seqno to undo and read again",
            self.seen
        );
        Refusal::new(Code::HistoryDiverged, message)
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }
}

impl Place {
    /// What the ledger holds if the reader has lost nothing.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let seqno = self.cursor.seen;
        self.root.map(|root| Checkpoint { seqno, root })
    }

    /// The cursor, for a ledger that holds [`Place::checkpoint`]. No loss refuses it.
    pub fn proved(&self) -> Cursor {
        Cursor {
            seen: Seqno(0),
            ..self.cursor
        }
    }

    /// The same, moved to just after `seqno`.
    pub(crate) fn moved_after(&self, seqno: Seqno) -> Cursor {
        Cursor {
            next: seqno.next(),
            ..self.proved()
        }
    }

    pub(crate) fn time(&self) -> Option<Time> {
        self.time
    }
}

fn short(identity: Fingerprint) -> [u8; 8] {
    *identity.0.first_chunk().expect("a fingerprint is longer")
}

fn check_bytes(fields: &[u8]) -> [u8; CHECK_BYTES] {
    *blake3::hash(fields)
        .as_bytes()
        .first_chunk()
        .expect("a hash is longer")
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = postcard::to_stdvec(&self.cursor).expect("a cursor is plain data");
        if let Some(root) = self.root {
            fields.extend(root.0);
            fields.extend(
                self.time
                    .iter()
                    .flat_map(|time| time.millis().to_le_bytes()),
            );
        }
        // The letter keeps a spreadsheet from taking it for a number.
        write!(
            formatter,
            "c{}{}",
            hex::encode(&fields),
            hex::encode(check_bytes(&fields))
        )
    }
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let bytes = hex::decode(text.strip_prefix('c')?).ok()?;
            let (fields, check) = bytes.split_last_chunk()?;
            let (cursor, rest) = postcard::take_from_bytes::<Cursor>(fields).ok()?;
            let (root, rest) = rest.split_first_chunk().unzip();
            let (root, time) = (root.copied().map(Hash), rest.and_then(<[u8]>::first_chunk));
            let time = time.map(|millis| Time::from_millis(u64::from_le_bytes(*millis)));
            let is_whole = *check == check_bytes(fields) && cursor.version == VERSION;
            is_whole.then_some(Self { cursor, root, time })
        };
        read().ok_or("the cursor is not one that a page gave; pass it exactly as it came")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_cursor_reads_the_same_for_ever_and_a_changed_one_not_at_all() {
        let lineage = Lineage {
            epoch: Epoch(3),
            identity: Fingerprint([7; 32]),
            links: &[],
            end: Seqno(500),
        };
        let cursor = lineage.cursor(Seqno(301));
        let (root, time) = (Some(Hash([9; 32])), Some(Time::from_millis(1 << 40)));
        for (root, time) in [(None, None), (root, None), (root, time)] {
            let place = Place { cursor, root, time };
            let stored = place.to_string();
            assert_eq!(stored[..33], *"c01ad02ac02030707070707070707ac02");
            assert_eq!(stored.parse(), Ok(place));
            assert!(stored.replace("ad02", "ad03").parse::<Place>().is_err());
            assert!(stored[..stored.len() - 2].parse::<Place>().is_err());
        }
    }
}
