//! What is asked on every new connection: where the service has gone, and whether its history
//! still holds what this caller saw. The steps are those of `docs/formats/succession.md`.
//!
//! Invariant: until the node's certificate has verified, it is sent nothing but the fingerprint of
//! the certificate that is held, and nothing that it says is believed unless it is signed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use kedge_trust::{Anchor, Checkpoint, Code, Followed, Halt, Lineage};
use kedge_wire::{SignedCheckpoint, from_json};
use tokio::time::timeout;

use crate::Halted;
use crate::connection::{Connection, Failure};
use crate::trust::{Era, Held, Proved, Trust};

const CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// Checks a node, and adopts what it leads to. With `confirm` it must show that it commits, even if
/// this caller has no checkpoint for it to hold.
pub(crate) async fn check(
    node: &Connection,
    trust: &Arc<Trust>,
    confirm: bool,
) -> Result<Era, Failure> {
    let held = trust.held().await;
    let check = Check {
        is_vouched: node.is_under(&held.anchor).is_ok(),
        node,
        trust,
        held: &held,
    };
    let late = || Failure::NotSent(format!("https://{} did not answer", node.address));
    let checked = timeout(CHECK_TIMEOUT, check.run(confirm)).await;
    let (followed, proved) = checked
        .map_err(|_| late())?
        .map_err(Failure::before_sending)?;
    let era = trust.settle(&held, followed, proved).await;
    era.ok_or_else(|| ended(node))
}

pub(crate) async fn claimed(node: &Connection) -> Option<Anchor> {
    let lineage: Lineage = from_json(&node.ask("/v1/succession").await.ok()?.body).ok()?;
    let claimed = Anchor::from_pem(lineage.certificate.as_bytes()).ok()?;
    node.is_under(&claimed).is_ok().then_some(claimed)
}

struct Check<'a> {
    node: &'a Connection,
    trust: &'a Trust,
    held: &'a Held,
    /// Whether the node's certificate is under the one that is held.
    is_vouched: bool,
}

impl Check<'_> {
    async fn run(&self, confirm: bool) -> Result<(Option<Followed>, Proved), Failure> {
        let held = &self.held.anchor;
        if self.is_vouched {
            let (followed, proved) = tokio::join!(self.follow(), self.prove(held, confirm));
            let followed = followed?;
            return match &followed {
                Some(onward) if onward.anchor() != held => Err(ended(self.node)),
                _ => Ok((followed, proved?)),
            };
        }
        let followed = self.follow().await?;
        let anchor = followed.as_ref().map_or(held, Followed::anchor);
        self.node
            .is_under(anchor)
            .map_err(|why| self.unverified(why))?;
        let proved = self.prove(anchor, true).await?;
        Ok((followed, proved))
    }

    /// Where the node's lineage leads. `None` if it gives none, and needs none.
    async fn follow(&self) -> Result<Option<Followed>, Failure> {
        let Held { anchor, pinned, .. } = self.held;
        if self.is_vouched && anchor.roster().is_none() {
            return Ok(None);
        }
        let path = format!("/v1/succession?from={}", anchor.fingerprint());
        let lineage = match self.node.ask(&path).await {
            Ok(reply) => from_json::<Lineage>(&reply.body).map_err(|why| why.to_string()),
            Err(Failure::Answered { .. }) if self.is_vouched => return Ok(None),
            Err(Failure::Answered { status: 404, .. }) => Err(format!(
                "the node knows of nothing that leads from identity {} to its own",
                anchor.fingerprint()
            )),
            Err(failure) if self.is_vouched => return Err(failure),
            Err(failure) => return Err(self.unverified(failure)),
        };
        let lineage = match lineage {
            Ok(lineage) => lineage,
            Err(why) => {
                return Err(self
                    .halt_if_open(Halt::SuccessionInvalid(why), claimed(self.node).await)
                    .await);
            }
        };
        match lineage.follow(anchor, pinned.as_ref()) {
            Ok(followed) => {
                self.trust.learn(self.held, &followed);
                Ok(Some(followed))
            }
            Err(_) if self.is_vouched && lineage.links.is_empty() && pinned.is_none() => Ok(None),
            Err(halt) => Err(self.halt_if_open(halt, lineage.claimed(anchor).ok()).await),
        }
    }

    /// Has the node prove, under `anchor`, that its history holds each checkpoint that is held.
    async fn prove(&self, anchor: &Anchor, confirm: bool) -> Result<Proved, Failure> {
        let (seen, mut proved) = (&self.held.checkpoints, Proved::default());
        if seen.is_empty() && confirm {
            proved.newest = self.node.ask("/v1/checkpoint").await?.checkpoint;
        }
        let proofs = seen.iter().map(|seen| self.prove_one(anchor, seen));
        let proofs = try_join_all(proofs).await?;
        let mut unread = BTreeSet::new();
        for (seen, newest) in seen.iter().zip(proofs) {
            proved.newest = proved.newest.max(newest);
            unread.extend(newest.is_none().then_some(*seen));
        }
        proved.owed = unread.first().copied();
        Ok(proved)
    }

    /// The checkpoint that holds `seen`. `None` if the proof needs a segment that is out of reach:
    /// payments never wait for the archive, so then only a change of identity waits.
    async fn prove_one(
        &self,
        anchor: &Anchor,
        seen: &Checkpoint,
    ) -> Result<Option<Checkpoint>, Failure> {
        let holding = match self
            .node
            .ask(&format!("/v1/checkpoint?from={}", seen.seqno))
            .await
        {
            Ok(reply) => from_json::<SignedCheckpoint>(&reply.body)
                .map_err(|why| Halt::SuccessionInvalid(why.to_string()))
                .and_then(|signed| signed.holding(seen, anchor)),
            Err(Failure::Answered { status, problem }) => match Code::named(&problem.code) {
                Code::HistoryDiverged | Code::BadRequest => Err(Halt::HistoryDiverged(seen.seqno)),
                Code::HistoryUnread if self.is_vouched => return Ok(None),
                _ => return Err(Failure::Answered { status, problem }),
            },
            Err(failure) => return Err(failure),
        };
        holding
            .map(Some)
            .map_err(|halt| self.halt(halt, Some(anchor.clone())))
    }

    /// A closed node may lack the newest roster, or be under an identity that never opens.
    async fn halt_if_open(&self, halt: Halt, claimed: Option<Anchor>) -> Failure {
        if let Err(closed @ Failure::Answered { status: 503, .. }) =
            self.node.ask("/v1/checkpoint").await
        {
            return closed;
        }
        self.halt(halt, claimed)
    }

    fn halt(&self, halt: Halt, claimed: Option<Anchor>) -> Failure {
        let is_listed = |key| self.trust.rostered(&key);
        let is_known = self.is_vouched || self.node.key().is_some_and(is_listed);
        Failure::Halted(Box::new(Halted {
            is_credible: match halt {
                Halt::LossAccepted { .. } | Halt::DisksAttested { .. } => is_known,
                // A replica that lags may lack the newest roster.
                Halt::SuccessionInvalid(_) => is_known && !self.is_vouched,
                Halt::HistoryDiverged(_) => true,
            },
            is_by_hand: self.held.anchor.roster().is_none(),
            halt,
            claimed: claimed.map(|claimed| claimed.fingerprint()),
            url: format!("https://{}", self.node.address),
            file: self.trust.path().into(),
            in_doubt: false,
        }))
    }

    fn unverified(&self, why: impl std::fmt::Display) -> Failure {
        Failure::NotSent(format!(
            "https://{} does not verify against {}: {why}",
            self.node.address,
            self.trust.path().display()
        ))
    }
}

fn ended(node: &Connection) -> Failure {
    Failure::NotSent(format!(
        "https://{} is under an identity that has ended",
        node.address
    ))
}
