//! How much of what a caller has seen a history is proved to hold, once the caller must halt.
//!
//! Every disk is rolled back past a bank's payment, and the ledger grows again. A recovery then
//! accepts a loss after a later seqno. Reconciling from there, the bank would keep that payment.

use std::collections::BTreeSet;
use std::fmt;

use futures::future::join_all;
use kedge_trust::merkle::prefixes;
use kedge_trust::{Checkpoint, Code, Halt, Seqno};

use crate::prove::Answer;
use crate::{Lead, Node, Refused, Stop, is_for_good};

/// A proof from further back than this might wait for the archive, and with it a first payment.
const NEAR: u64 = 1 << 20;

pub struct Shortfall {
    /// The first checkpoint that was not proved.
    unproved: Seqno,
    is_refuted: bool,
    /// The last one before it that was.
    pub kept: Option<Seqno>,
}

impl Lead {
    /// `None` if this history holds all that was `seen`. Otherwise `earlier` checkpoints are tried.
    pub async fn shortfall<N: Node>(
        &self,
        node: &N,
        seen: &BTreeSet<Checkpoint>,
        earlier: &[Checkpoint],
    ) -> Result<Option<Shortfall>, N::Error> {
        for unproved in seen {
            let answer = self.answer(node, unproved).await?;
            if !matches!(answer, Answer::Holds(..)) {
                let mut before = Vec::from_iter(seen.iter().chain(earlier).copied());
                before.retain(|it| it.seqno < unproved.seqno);
                before.sort_unstable();
                return Ok(Some(Shortfall {
                    unproved: unproved.seqno,
                    is_refuted: matches!(answer, Answer::Lacks(_)),
                    kept: self.last_held(node, &before).await?,
                }));
            }
        }
        Ok(None)
    }

    /// Some checkpoints of this history from before `first`, for a caller that has no others.
    ///
    /// One proof reaches back only to the last power of two. If that is near, a loss may well take
    /// it too, so a second proof begins just before it.
    ///
    /// Fails only if the node may yet answer. The caller must then ask again before it stores `first`, since it
    /// never will afterwards, and would date any loss of that checkpoint from seqno 0.
    pub async fn before<N: Node>(
        &self,
        node: &N,
        first: Seqno,
    ) -> Result<Vec<Checkpoint>, N::Error> {
        let Some(from) = (1..first.0).rfind(|it| !it.is_power_of_two()) else {
            return Ok(Vec::new());
        };
        let further = Some((1 << from.ilog2()) - 1).filter(|it| *it > 1 && from - it <= NEAR);
        let proofs = further.into_iter().chain([from]);
        let all = join_all(proofs.map(|from| self.prefixes(node, from))).await;
        Ok(Result::<Vec<_>, _>::from_iter(all)?.concat())
    }

    async fn prefixes<N: Node>(&self, node: &N, from: u64) -> Result<Vec<Checkpoint>, N::Error> {
        let answer = match node.checkpoint(Some(Seqno(from))).await {
            Ok(answer) => answer,
            Err(refusal) => {
                // No first payment waits for the archive.
                let is_final = matches!(
                    refusal.code(),
                    Some(Code::HistoryUnread | Code::HistoryDiverged | Code::BadRequest)
                );
                return (is_final || is_for_good(&refusal))
                    .then(Vec::new)
                    .ok_or(refusal);
            }
        };
        let newest = self.verified::<()>(&answer).ok();
        let found = newest.and_then(|it| prefixes(from, (it.seqno.0, it.root), &answer.proof));
        let checkpoint = |(size, root)| Checkpoint {
            seqno: Seqno(size),
            root,
        };
        Ok(found.into_iter().flatten().map(checkpoint).collect())
    }

    async fn last_held<N: Node>(
        &self,
        node: &N,
        mut sorted: &[Checkpoint],
    ) -> Result<Option<Seqno>, N::Error> {
        let mut kept = None;
        while let (before, [middle, after @ ..]) = sorted.split_at(sorted.len() / 2) {
            match self.answer(node, middle).await? {
                Answer::Holds(..) => (kept, sorted) = (Some(middle.seqno), after),
                Answer::Unread => sorted = after,
                Answer::Lacks(_) => sorted = before,
            }
        }
        Ok(kept)
    }

    /// Fails only if the node may yet answer.
    async fn answer<N: Node>(&self, node: &N, seen: &Checkpoint) -> Result<Answer, N::Error> {
        match self.ask(node, seen, false).await {
            Err(Stop::Later(refusal)) if !is_for_good(&refusal) => Err(refusal),
            answer => Ok(answer.unwrap_or(Answer::Unread)),
        }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seqno = self.unproved;
        match self.is_refuted {
            true => Halt::HistoryDiverged(seqno).fmt(out),
            false => write!(
                out,
                "the node has not shown that it holds seqno {seqno} as this caller saw it"
            ),
        }
    }
}
