//! Whether a lead's history holds what the caller has seen, and what follows if it does not.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use kedge_trust::{Checkpoint, Code, Followed, Halt, Provisional, Route};
use kedge_wire::SignedCheckpoint;

use crate::{Lead, Node, Refused, Stop};

/// A node that leaves more than so many checkpoints unproved does not pass at all.
const MOST_OWED: usize = 16;

/// Who follows, and what it has been told is committed.
#[derive(Clone, Debug)]
pub enum Seen {
    /// A mirror, a spare or a replica. It follows an approved successor whatever that lost.
    Node(Option<Checkpoint>),
    Bank {
        /// Several if the bank's processes may have seen different histories.
        checkpoints: BTreeSet<Checkpoint>,
        /// Why the bank follows no approved successor: it chose so, or these may not be its newest.
        objection: Option<String>,
        /// Whether a replica of the identity that is held has just shown that it commits.
        parent_commits: bool,
    },
}

/// A lead that the caller may adopt.
#[derive(Clone, Debug, Default)]
pub struct Proved {
    /// `None` if the lead came without a lineage, and so is the identity that is held.
    pub followed: Option<Followed>,
    /// The checkpoint that the identity signed just now.
    pub newest: Option<Checkpoint>,
    /// Those whose proofs need a segment that is out of reach. Payments and a change of identity wait
    /// for them, and nothing else does.
    pub owed: BTreeSet<Checkpoint>,
    /// For a node: the approved history lacks its checkpoint, so it must set entries aside.
    pub lacks: bool,
}

/// A node's answer about one checkpoint.
pub(crate) enum Answer {
    Holds(Checkpoint, SignedCheckpoint),
    Lacks(Halt),
    Unread,
}

impl Lead {
    /// Has `node` show that this identity is open, and that its history holds what was `seen`.
    pub async fn prove<N: Node>(&self, node: &N, seen: &Seen) -> Result<Proved, Stop<N::Error>> {
        let provisional = match self.route() {
            Some(Route::Approved(provisional)) => Some(provisional),
            _ => None,
        };
        let checkpoints = match seen {
            Seen::Node(checkpoint) => Vec::from_iter(*checkpoint),
            Seen::Bank { checkpoints, .. } => Vec::from_iter(checkpoints.iter().copied()),
        };
        if let Some(stop) = provisional.and_then(|provisional| objection(provisional, seen)) {
            return Err(stop.if_open(node).await);
        }
        let waits = self.is_successor() && matches!(seen, Seen::Node(_));
        let ask = |checkpoint| self.ask(node, checkpoint, waits);
        let answers = match (
            try_join_all(checkpoints.iter().map(ask)).await,
            provisional,
            seen,
        ) {
            (Err(Stop::Later(refusal)), Some(loss), Seen::Bank { .. })
                if refusal.code() == Some(Code::UnknownKey) =>
            {
                let why = "it does not list this caller's key, which may have been lost too";
                return Err(self.halt(loss.halt().clone(), Some(why.into())));
            }
            (answers, ..) => answers?,
        };
        let (mut owed, mut lacks, mut held) = (BTreeSet::new(), false, None);
        for (checkpoint, answer) in checkpoints.into_iter().zip(answers) {
            match (answer, provisional, seen) {
                (Answer::Holds(newest, signed), ..) => held = Some((checkpoint, newest, signed)),
                (Answer::Unread, ..) => _ = owed.insert(checkpoint),
                (Answer::Lacks(_), Some(_), Seen::Node(_)) => lacks = true,
                (Answer::Lacks(diverged), Some(loss), _) if loss.lost_after().is_some() => {
                    return Err(self.halt(loss.halt().clone(), Some(diverged.to_string())));
                }
                (Answer::Lacks(diverged), ..) => return Err(self.halt(diverged, None)),
            }
        }
        // A recovery from a mirror's snapshot leaves a hole, and the bank's last payment lies in it.
        // No proof will ever come, and the bank would be told to try again for ever.
        if let Some(unread) = owed
            .first()
            .filter(|_| self.is_successor() || owed.len() > MOST_OWED)
        {
            return Err(self.halt(Halt::HistoryUnread(unread.seqno), None));
        }
        let newest = match &held {
            Some((_, newest, _)) => Some(*newest),
            None if !owed.is_empty() => None,
            None => Some(self.verified(&node.checkpoint(None).await.map_err(Stop::Later)?)?),
        };
        let followed = match (self.route().cloned(), seen, held) {
            (None, ..) => None,
            (Some(Route::Signed(followed)), ..) => Some(followed),
            (Some(Route::Approved(provisional)), Seen::Node(_), _) => {
                Some(provisional.whatever_it_lost())
            }
            (Some(Route::Approved(provisional)), _, held) => {
                let (seen, _, by) = held.expect("a bank with no checkpoint objects");
                let confirmed = provisional.confirm(&seen, &by.signed, &by.proof);
                Some(confirmed.map_err(|halt| self.halt(halt, None))?)
            }
        };
        Ok(Proved {
            followed,
            newest,
            owed,
            lacks,
        })
    }

    /// A caller that `waits` for a proof which cannot be read asks again later.
    pub(crate) async fn ask<N: Node>(
        &self,
        node: &N,
        seen: &Checkpoint,
        waits: bool,
    ) -> Result<Answer, Stop<N::Error>> {
        match node.checkpoint(Some(seen.seqno)).await {
            Ok(signed) => {
                let newest = self.verified(&signed)?;
                Ok(match newest.holds(seen, &signed.proof) {
                    Ok(()) => Answer::Holds(newest, signed),
                    Err(diverged) => Answer::Lacks(diverged),
                })
            }
            Err(refusal) => match refusal.code() {
                Some(Code::HistoryDiverged | Code::BadRequest) => {
                    Ok(Answer::Lacks(Halt::HistoryDiverged(seen.seqno)))
                }
                Some(Code::HistoryUnread) if !waits => Ok(Answer::Unread),
                _ => Err(Stop::Later(refusal)),
            },
        }
    }

    pub(crate) fn verified<E>(&self, answer: &SignedCheckpoint) -> Result<Checkpoint, Stop<E>> {
        Checkpoint::verify(&answer.signed, self.anchor())
            .map_err(|why| self.halt(Halt::SuccessionInvalid(why.to_string()), None))
    }

    fn halt<E>(&self, halt: Halt, why: Option<String>) -> Stop<E> {
        Stop::halt(halt, Some(self.anchor().clone()), why)
    }
}

/// What keeps a bank from an approved successor, whatever its history holds.
///
/// A gateway is told of a payment, and its machine crashes before the checkpoint is on disk. The
/// recovery loses that payment. The older checkpoint is in the new history, and the bank pays on.
fn objection<E>(successor: &Provisional, seen: &Seen) -> Option<Stop<E>> {
    let why = match seen {
        Seen::Node(_) => return None,
        Seen::Bank {
            parent_commits: true,
            ..
        } => return Some(Stop::ParentCommits),
        Seen::Bank {
            objection: Some(why),
            ..
        } => why.clone(),
        Seen::Bank { checkpoints, .. } if checkpoints.is_empty() => {
            "this caller has no checkpoint, so it cannot tell what it was told".into()
        }
        Seen::Bank { .. } => return None,
    };
    let claimed = Some(successor.anchor().clone());
    Some(Stop::halt(successor.halt().clone(), claimed, Some(why)))
}
