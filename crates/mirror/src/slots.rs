//! A hard limit on the streams that one node serves.
//!
//! When every slot is taken, a mirror with a better claim displaces the one with the worst. So the
//! mirrors nearest the replicas are the lowest in rank, and whoever is refused is referred to
//! living mirrors that it may follow.

use std::io;
use std::sync::Arc;

use kedge_books::Member;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::position::Rank;

/// Why a mirror should have a slot. The earlier variant wins, and then the lower rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// The node is the mirror's own parent in the tree.
    Child,
    Stranger,
    /// A stranger that has others to ask. It displaces nobody.
    Passing,
}

impl Claim {
    /// A replica sends its whole backlog to each mirror that it slots, so its slots change hands
    /// only for a mirror that nobody else would take.
    pub fn at_replica(insists: bool) -> Self {
        if insists {
            Self::Stranger
        } else {
            Self::Passing
        }
    }
}

struct Occupant {
    member: Member,
    claim: Claim,
    /// Cancelled when the slot is lost or given up.
    vacated: CancellationToken,
}

impl Occupant {
    fn priority(&self) -> (Claim, Rank<'_>) {
        (self.claim, Rank::of(&self.member))
    }
}

/// The slots of one node for one kind of stream.
#[derive(Clone, Default)]
pub struct StreamSlots(Arc<Mutex<Vec<Occupant>>>);

/// A taken slot, given up when dropped.
pub struct StreamSlot(CancellationToken);

impl StreamSlots {
    /// Gives `member` a slot, or returns those who keep it out. A mirror holds one slot at most, so its
    /// new stream replaces one that died silently.
    pub fn take(
        &self,
        member: &Member,
        claim: Claim,
        capacity: usize,
    ) -> Result<StreamSlot, Vec<Member>> {
        let mut occupants = self.0.lock();
        for old in occupants
            .iter()
            .filter(|occupant| occupant.member.key == member.key)
        {
            old.vacated.cancel();
        }
        occupants.retain(|occupant| !occupant.vacated.is_cancelled());
        let vacated = CancellationToken::new();
        occupants.push(Occupant {
            member: member.clone(),
            claim,
            vacated: vacated.clone(),
        });
        occupants.sort_by(|a, b| a.priority().cmp(&b.priority()));
        let kept = capacity.min(occupants.len());
        occupants
            .drain(kept..)
            .for_each(|displaced| displaced.vacated.cancel());
        // Once it has a slot, it is a stranger like any other.
        for occupant in occupants.iter_mut() {
            occupant.claim = occupant.claim.min(Claim::Stranger);
        }
        if vacated.is_cancelled() {
            return Err(occupants
                .iter()
                .map(|occupant| occupant.member.clone())
                .collect());
        }
        Ok(StreamSlot(vacated))
    }

    /// Runs `serving` for as long as `member` has a slot, if it gets one.
    pub async fn serve(
        &self,
        member: &Member,
        capacity: usize,
        serving: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        match self.take(member, Claim::Stranger, capacity) {
            Ok(slot) => slot.while_held(serving).await,
            Err(_) => Ok(()),
        }
    }
}

impl StreamSlot {
    /// Runs `serving` for as long as the slot is held.
    pub async fn while_held(
        &self,
        serving: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        self.0.run_until_cancelled(serving).await.unwrap_or(Ok(()))
    }

    #[cfg(test)]
    pub fn is_lost(&self) -> bool {
        self.0.is_cancelled()
    }
}

impl Drop for StreamSlot {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::position::tests::members;

    #[test]
    fn a_better_claim_displaces_the_worst_and_the_refused_learn_whom_to_ask() {
        let (slots, fleet) = (StreamSlots::default(), members("mirror", 12));
        let child = slots.take(&fleet[11], Claim::Child, 2).unwrap();
        let stranger = slots.take(&fleet[5], Claim::Stranger, 2).unwrap();
        let referred = slots.take(&fleet[9], Claim::Stranger, 2).err().unwrap();
        assert_eq!(referred, [fleet[11].clone(), fleet[5].clone()]);

        let senior = slots.take(&fleet[1], Claim::Stranger, 2).unwrap();
        assert!(stranger.is_lost() && !child.is_lost());
        drop(senior);
        assert!(slots.take(&fleet[9], Claim::Stranger, 2).is_ok());
    }

    #[test]
    fn a_mirror_with_others_to_ask_takes_only_a_free_slot() {
        let (slots, fleet) = (StreamSlots::default(), members("mirror", 12));
        let take =
            |mirror: usize, insists| slots.take(&fleet[mirror], Claim::at_replica(insists), 1);
        let accepted = take(5, false).unwrap();
        assert!(take(1, false).is_err());
        assert!(take(9, true).is_err());
        assert!(!accepted.is_lost());
        assert!(take(1, true).is_ok());
    }

    #[test]
    fn a_mirror_holds_one_slot_at_most() {
        let (slots, fleet) = (StreamSlots::default(), members("mirror", 1));
        let first = slots.take(&fleet[0], Claim::Stranger, 2).unwrap();
        let second = slots.take(&fleet[0], Claim::Stranger, 2).unwrap();
        assert!(first.is_lost() && !second.is_lost());
    }
}
