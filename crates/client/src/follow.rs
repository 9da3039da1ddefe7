//! The check of every new connection: the follower's conversation, over HTTPS.
//!
//! Invariant: until the node's certificate has verified, it is sent nothing but the fingerprint of
//! the certificate that is held, and the caller's newest checkpoint; and none of its refusals is
//! passed on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kedge_successor::{Lead, Node, Proved, Refused, Seen, Stop, Verified, trace};
use kedge_trust::{Admission, Anchor, Code, Fingerprint, Followed, Halt, Hash, Lineage, Seqno};
use kedge_wire::{ListedNode, Problem, SignedCheckpoint, from_json};
use rustls::CertificateError::{BadSignature, UnknownIssuer};
use rustls::Error::InvalidCertificate;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::Halted;
use crate::connection::{Connection, Failure, Reply};
use crate::transport::Transport;
use crate::trust::{Era, Held, Rank, Trust, is_before};

const OTHER_IDENTITY: &str = "it serves under another identity. If that lasts, it missed a recovery \
    or was left out of one, as its log will say";

const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// A check is overtaken when another adopts the successor first, or a late reply is stored.
const ATTEMPTS: usize = 3;

/// How long a node that is no replica may be believed after its key was revoked.
const ADMISSION_LIFETIME: Duration = Duration::from_secs(1);

/// A node's pass, which holds for one era.
#[derive(Clone, Copy)]
pub(crate) struct Pass {
    pub(crate) era: Era,
    pub(crate) rank: Rank,
    /// A checkpoint that the node could not prove, so that it may have been rolled back.
    pub(crate) unread: Option<Seqno>,
}

/// Checks a node, and adopts what it leads to. With `confirm` it must show that it commits, even
/// under a certificate that names no roster, and leave no checkpoint unproved.
pub(crate) async fn check(
    node: &Connection,
    transport: &Arc<Transport>,
    confirm: bool,
) -> Result<Pass, Failure> {
    let attempts = async {
        for _ in 0..ATTEMPTS {
            let held = transport.trust.held().await;
            let (era, node) = (held.ticket.era, Asked::new(node, &transport.trust));
            match check_once(node, transport, held, confirm).await {
                Ok(Some(pass)) => return Ok(pass),
                Ok(None) => {}
                // A person has accepted the loss meanwhile, perhaps through another process, and
                // the halt is over what was given up.
                Err(Failure::Halted(_)) if transport.trust.held().await.ticket.era != era => {}
                Err(failure) => return Err(failure),
            }
        }
        Err(ended(node))
    };
    let late = || Failure::NotSent(format!("https://{} did not answer", node.address));
    let checked = timeout(CHECK_TIMEOUT, attempts).await.map_err(|_| late())?;
    checked.map_err(|failure| before_sending(failure, node, &transport.trust))
}

/// What a failed check means for the request that was to follow it.
///
/// A thief of a mirror's key tells each bank that its key is revoked. If that were final, it could
/// stop them all while the replicas elect a leader.
fn before_sending(failure: Failure, node: &Connection, trust: &Trust) -> Failure {
    let is_about_key = matches!(failure.code(), Some(Code::UnknownKey | Code::Forbidden));
    let anchor = trust.newest();
    let may_be_replica = match anchor.roster() {
        Some(_) => !trust.rules_out(node.key()),
        None => node.is_named_replica(&anchor),
    };
    match failure {
        Failure::Answered {
            status: 401 | 403, ..
        } if is_about_key && may_be_replica => failure,
        Failure::Answered { status: 503, .. } | Failure::Halted(_) => failure,
        other => Failure::NotSent(other.to_string()),
    }
}

/// A certificate from release 0.1.0 names no roster, so the node's own must say what it is. That of
/// a replica which is not upgraded reads as a mirror's, and a thief of a mirror's key would pass for one.
fn rank(node: &Connection, anchor: &Anchor, trust: &Trust) -> Rank {
    match anchor.roster() {
        Some(_) => trust.rank(node.key()),
        None if node.is_named_replica(anchor) => Rank::Replica,
        None => Rank::Other,
    }
}

async fn check_once(
    node: Asked<'_>,
    transport: &Arc<Transport>,
    held: Held,
    confirm: bool,
) -> Result<Option<Pass>, Failure> {
    let trust = &transport.trust;
    let (lead, proved) = match node.is_under(&held.anchor) {
        true => node.stay(&held, confirm).await?,
        false => node.move_on(&held, transport).await?,
    };
    // A bank is handed the new certificate, or a drill's. It would pay at the old replicas, whose
    // addresses it has pinned.
    if let Some(handed) = held.handed.filter(|it| !lead.passes(*it)) {
        let file = trust.path().display();
        let why = format!("this node has not come by way of identity {handed}, which {file} holds");
        let (claimed, halted) = (Some(handed), node.halted(Halt::SuccessionInvalid(why)));
        return Err(Failure::Halted(Box::new(Halted { claimed, ..halted })));
    }
    let rank = rank(node.connection, lead.anchor(), trust);
    if rank != Rank::Replica {
        node.check_admitted(lead.anchor()).await?;
    }
    // Without this, a bank that is told nothing more before a disaster could not follow.
    let is_first = !held.is_answered && (rank == Rank::Replica || held.checkpoints.is_empty());
    let first = proved.newest.filter(|_| is_first);
    if let Some(first) = first.filter(|_| held.checkpoints.is_empty()) {
        let earlier = lead.before(&node, first.seqno).await?;
        trust.note_before_first(earlier).await;
    }
    let unread = proved.owed.first().map(|owed| owed.seqno);
    let Some(era) = trust.settle(held, lead, proved).await else {
        return Ok(None);
    };
    if let Some(seqno) = unread.filter(|_| confirm) {
        return Err(self::unread(node.connection, trust, seqno));
    }
    let ticket = trust.ticket(era);
    if trust.is_for_own_stack() {
        trust.note_answer(ticket, first, rank);
    } else if trust.deliver(ticket, first, rank).await.is_err() {
        return Ok(None);
    }
    Ok(Some(Pass { era, rank, unread }))
}

/// For a node that cannot read the proof of a checkpoint at `seqno`.
pub(crate) fn unread(node: &Connection, trust: &Arc<Trust>, seqno: Seqno) -> Failure {
    let halted = Asked::new(node, trust).halted(Halt::HistoryUnread(seqno));
    let claimed = Some(trust.anchor().fingerprint());
    Failure::Halted(Box::new(Halted { claimed, ..halted }))
}

/// Takes what a node's lineage proves: newer pins, or a successor.
pub(crate) async fn learn_from(node: &Connection, trust: &Arc<Trust>) {
    learn_if_new(node, trust, None).await;
}

/// A lineage as it came, with what the caller held when it asked.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Told {
    era: Era,
    from: Fingerprint,
    json: Bytes,
}

/// The same, unless the node says only what is `known`, as every keeper does throughout an outage.
/// That is neither read nor verified again.
pub(crate) async fn learn_if_new(
    node: &Connection,
    trust: &Arc<Trust>,
    known: Option<Told>,
) -> Option<Told> {
    let (era, from) = (trust.era(), trust.anchor().fingerprint());
    let reply = node.ask(&lineage_path(from), trust.claim()).await.ok();
    let told = reply.map(|it| Told {
        era,
        from,
        json: it.body,
    });
    if told.is_some() && told == known {
        return None;
    }
    let (held, mut asked) = (trust.held().await, Asked::new(node, trust));
    asked.told = told;
    let lead = trace(&asked, &held.anchor, &held.pins).await.ok()?;
    trust.learn(&held, &lead);
    trust.blocking(Trust::refresh).await;
    asked.told
}

fn lineage_path(from: Fingerprint) -> String {
    format!("/v1/succession?from={from}")
}

/// Has a node that is no replica show again that it is admitted, unless it has just done so.
pub(crate) async fn admit_again(node: &Connection, trust: &Arc<Trust>) -> Result<(), Failure> {
    if (*node.admitted_at.lock()).is_some_and(|at| at.elapsed() < ADMISSION_LIFETIME) {
        return Ok(());
    }
    Asked::new(node, trust)
        .check_admitted(&trust.anchor())
        .await
}

/// Has a mirror show again that its history holds all that this folder was told.
///
/// Every replica is rolled back, and the mirror goes on with their new history while a reader's
/// connection stays open. Its larger checkpoint would replace the bank's only proof of the loss.
pub(crate) async fn prove_again(node: &Connection, trust: &Arc<Trust>) -> Result<(), Failure> {
    let held = trust.held().await;
    let (lead, seen) = (Lead::staying(&held.anchor), held.seen());
    if let Ok(proved) = lead.prove(&Asked::new(node, trust), &seen).await
        && trust.settle(held, lead, proved).await.is_some()
    {
        return Ok(());
    }
    Err(Failure::Lost(format!(
        "https://{} has not shown that it holds what this caller was told",
        node.address
    )))
}

/// Checks that a node which may confirm no read is a replica of an identity that has not ended.
pub(crate) async fn check_replica(node: &Connection, trust: &Arc<Trust>) -> Result<(), Failure> {
    learn_from(node, trust).await;
    let held = trust.held().await;
    Asked::new(node, trust).check_not_stopped(&held)?;
    match rank(node, &held.anchor, trust) == Rank::Replica {
        true => Ok(()),
        false => Err(Failure::NotSent(format!(
            "no roster lists https://{} as a replica",
            node.address
        ))),
    }
}

/// The identity that a node says is its own.
#[derive(Clone)]
pub(crate) struct Claimed {
    pub(crate) anchor: Anchor,
    /// It has the pins.
    pub(crate) followed: Option<Followed>,
    /// What the recoveries admit that lead to it from the identity that is held.
    pub(crate) admits: Vec<Halt>,
}

/// `None` unless the node's certificate bears it out.
pub(crate) async fn claimed(node: &Connection, held: Fingerprint) -> Option<Claimed> {
    // A key that a recovery may have lost is told only of the way across that recovery.
    let reply = match node.ask(&lineage_path(held), None).await {
        Err(_no_way_from_there) => node.ask("/v1/succession", None).await,
        reply => reply,
    };
    let lineage: Lineage = from_json(&reply.ok()?.body).ok()?;
    let claimed = Anchor::from_pem(lineage.certificate.as_bytes()).ok()?;
    node.is_under(&claimed).ok()?;
    let admits = lineage.links.iter().filter_map(Halt::claimed_by).collect();
    let own = lineage.since(claimed.fingerprint()).unwrap_or(lineage);
    Some(Claimed {
        followed: own.accept(&claimed).ok(),
        anchor: claimed,
        admits,
    })
}

/// A node as the follower sees it.
struct Asked<'a> {
    connection: &'a Connection,
    trust: &'a Arc<Trust>,
    /// Whether it offers its checkpoints for keeping, which it does not in format 1.
    offers_checkpoints: AtomicBool,
    /// What it has just said, and need not be asked again.
    told: Option<Told>,
}

impl<'a> Asked<'a> {
    fn new(connection: &'a Connection, trust: &'a Arc<Trust>) -> Self {
        Self {
            connection,
            trust,
            offers_checkpoints: false.into(),
            told: None,
        }
    }

    /// For a node under the identity that is held.
    async fn stay(&self, held: &Held, confirm: bool) -> Result<(Lead, Proved), Failure> {
        self.check_not_stopped(held)?;
        let (staying, seen) = (Lead::staying(&held.anchor), held.seen());
        // Release 0.1.0 has neither rosters nor checkpoints.
        if !confirm && held.checkpoints.is_empty() && held.anchor.roster().is_none() {
            return Ok((staying, Proved::default()));
        }
        let traced = async {
            let lead = trace(self, &held.anchor, &held.pins).await;
            lead.inspect(|lead| self.trust.learn(held, lead))
        };
        let (lead, proved) = tokio::join!(traced, staying.prove(self, &seen));
        match (lead, proved) {
            (Ok(lead), _) if lead.is_successor() => Err(ended(self.connection)),
            (Ok(lead), Ok(proved)) => Ok((lead, self.offered(proved))),
            (Err(stop), _) | (_, Err(stop)) => Err(self.failure(stop, held).await),
        }
    }

    fn check_not_stopped(&self, held: &Held) -> Result<(), Failure> {
        let Some(stop) = &held.stop else {
            return Ok(());
        };
        Err(Failure::Halted(Box::new(Halted {
            is_credible: true,
            why: Some(stop.why.clone()),
            claimed: Some(stop.claimed),
            ..self.halted(stop.halt())
        })))
    }

    /// For a node under any other.
    async fn move_on(
        &self,
        held: &Held,
        transport: &Arc<Transport>,
    ) -> Result<(Lead, Proved), Failure> {
        let lead = match &held.successor {
            // A keeper has shown the lineage, and a node under its end need not show it again.
            Some(known) if self.is_under(known.anchor()) => Ok(known.clone()),
            _ => trace(self, &held.anchor, &held.pins).await,
        };
        let lead = match lead {
            Ok(lead) => lead,
            Err(Stop::Later(why)) if why.code() != Some(Code::Recovering) => {
                return Err(self.unverified(format_args!("{OTHER_IDENTITY}: {why}")));
            }
            // Anybody can say this. It is a reason to wait, and nothing else of it is kept.
            Err(Stop::Later(_)) => {
                let message = format!(
                    "https://{} says that the service is being recovered",
                    self.connection.address
                );
                let problem = Problem {
                    code: Code::Recovering.name().into(),
                    message,
                    ..Problem::default()
                };
                let status = 503;
                return Err(Failure::Answered { status, problem });
            }
            Err(stop) => return Err(self.failure(stop, held).await),
        };
        self.trust.learn(held, &lead);
        let issued = self.connection.is_under(lead.anchor());
        issued.map_err(|why| match why {
            InvalidCertificate(UnknownIssuer | BadSignature) => self.unverified(OTHER_IDENTITY),
            other => self.unverified(other),
        })?;
        // A bank that slept through a lossless recovery holds none of the identities that may live.
        let pinned = held.pins.roster.iter().map(|roster| (&held.anchor, roster));
        let ended = lead
            .forsaken()
            .iter()
            .map(|(anchor, roster)| (anchor, roster));
        let mut parents = Vec::from_iter(pinned.chain(ended));
        parents.dedup();
        let seen = match lead.is_approved() {
            true => Seen::Bank {
                checkpoints: held.given.clone(),
                objection: held.objection_to(&lead),
                parent_commits: transport.commits(&parents).await,
            },
            false => held.seen(),
        };
        match lead.prove(self, &seen).await {
            Ok(proved) => Ok((lead, self.offered(proved))),
            Err(stop) => Err(self.failure(stop, held).await),
        }
    }

    /// Has a node that is no replica show that the service has not revoked it.
    async fn check_admitted(&self, anchor: &Anchor) -> Result<(), Failure> {
        let mirror = self.connection.key().unwrap_or(Fingerprint([0; 32]));
        let (challenge, asked_at) = (Hash(rand::random()), Instant::now());
        let (asked, path) = (
            Admission { mirror, challenge },
            format!("/v1/nodes/{mirror}?challenge={challenge}"),
        );
        let why = match self.get::<ListedNode>(&path).await {
            Ok(answer) if asked.is_proved_by(&answer.signed, anchor) => {
                *self.connection.admitted_at.lock() = Some(asked_at);
                return Ok(());
            }
            Ok(_) => "the service did not sign its answer".into(),
            Err(failure) => failure.to_string(),
        };
        let unless = match anchor.roster() {
            Some(_) => "",
            None => " (or is not upgraded yet)",
        };
        Err(Failure::NotSent(format!(
            "https://{} is no replica{unless}, and has not shown that it is an admitted mirror: {why}",
            self.connection.address
        )))
    }

    fn offered(&self, mut proved: Proved) -> Proved {
        proved
            .newest
            .take_if(|_| !self.offers_checkpoints.load(Relaxed));
        proved
    }

    async fn failure(&self, stop: Stop<Failure>, held: &Held) -> Failure {
        let (node, url) = (
            self.connection,
            format!("https://{}", self.connection.address),
        );
        let kedge_successor::Halted {
            mut halt,
            claimed,
            mut why,
            is_drill,
        } = match stop {
            Stop::Halt(halted) => *halted,
            Stop::Later(failure) => return failure,
            Stop::ParentCommits => {
                return Failure::NotSent(format!(
                    "{url} has gone on under an approved recovery, but an identity before it still commits"
                ));
            }
        };
        let claimed = match claimed {
            None => self::claimed(node, held.anchor.fingerprint())
                .await
                .map(|claimed| claimed.anchor),
            known => known,
        };
        let is_vouched = self.is_under(&held.anchor);
        let is_by_hand = held.anchor.roster().is_none();
        // A mirror lies while the replicas are down. If that were final, it could stop every bank.
        let is_listed = rank(node, &held.anchor, self.trust) != Rank::Other;
        // A replica that lags may lack the newest roster.
        let may_lag = is_vouched && matches!(halt, Halt::SuccessionInvalid(_));
        let is_credible = is_listed && !may_lag && !halt.may_pass();
        let is_later = (claimed.as_ref()).is_some_and(|claimed| is_before(&held.anchor, claimed));
        // A recovery that admits no loss lists none, and accepting it gives up the checkpoint. Nor
        // does one that admits a later loss list what a rollback took before that.
        let mut kept = None;
        if let Some(claimed) = claimed.as_ref().filter(|_| !halt.may_pass() && !is_drill) {
            let (past, lead) = (self.trust.past().await, Lead::staying(claimed));
            match lead.shortfall(self, &held.checkpoints, &past).await {
                Ok(None) => {}
                Ok(Some(shortfall)) => {
                    kept = Some(shortfall.kept.unwrap_or(Seqno(0)));
                    let lacks = shortfall.to_string();
                    if !matches!(halt, Halt::HistoryDiverged(_)) && why.as_ref() != Some(&lacks) {
                        add(&mut why, &lacks);
                    }
                }
                Err(failure) => return failure,
            }
        }
        if !(halt.may_pass() || is_drill || may_lag) {
            held.date(&mut halt);
        }
        if let (Halt::LossAccepted { after, .. }, Some(kept)) = (&mut halt, kept)
            && kept < *after
        {
            let unproved = format!(
                "the node has not shown that it holds what this caller was told up to seqno {after} \
                 either, which the recovery says it kept"
            );
            add(&mut why, &unproved);
            *after = kept;
        }
        Failure::Halted(Box::new(Halted {
            after: halt.lost_after().or(kept),
            is_credible,
            is_by_hand,
            is_drill,
            ends: (is_credible && is_later && !is_drill).then_some(held.ticket),
            why,
            claimed: claimed.map(|claimed| claimed.fingerprint()),
            ..self.halted(halt)
        }))
    }

    fn halted(&self, halt: Halt) -> Halted {
        Halted {
            after: halt.lost_after(),
            halt,
            why: None,
            claimed: None,
            url: format!("https://{}", self.connection.address),
            in_doubt: false,
            is_credible: false,
            is_by_hand: false,
            is_drill: false,
            ends: None,
            file: self.trust.path().into(),
            state: self.trust.path_apart().map(Into::into),
        }
    }

    fn unverified(&self, why: impl std::fmt::Display) -> Failure {
        Failure::NotSent(format!(
            "https://{} does not verify against {}: {why}",
            self.connection.address,
            self.trust.path().display()
        ))
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Failure> {
        let Reply {
            body, checkpoint, ..
        } = self.connection.ask(path, self.trust.claim()).await?;
        self.offers_checkpoints
            .fetch_or(checkpoint.is_some(), Relaxed);
        let unreadable = |why| format!("https://{}{path}: {why}", self.connection.address);
        from_json(&body).map_err(|why| Failure::NotSent(unreadable(why)))
    }
}

impl Node for Asked<'_> {
    type Error = Failure;

    async fn lineage(&self, from: Fingerprint) -> Result<Lineage, Failure> {
        match self.told.as_ref().filter(|told| told.from == from) {
            Some(told) => from_json(&told.json).map_err(|why| Failure::NotSent(why.to_string())),
            None => self.get(&lineage_path(from)).await,
        }
    }

    fn verified(&self) -> Option<&Verified> {
        Some(&self.trust.verified)
    }

    async fn checkpoint(&self, from: Option<Seqno>) -> Result<SignedCheckpoint, Failure> {
        let query = from.map_or(String::new(), |from| format!("?from={from}"));
        self.get(&format!("/v1/checkpoint{query}")).await
    }

    fn is_under(&self, anchor: &Anchor) -> bool {
        self.connection.is_under(anchor).is_ok()
    }
}

impl Refused for Failure {
    fn code(&self) -> Option<Code> {
        match self {
            Self::Answered { problem, .. } => Some(Code::named(&problem.code)),
            _ => None,
        }
    }
}

impl Held {
    /// What an identity must hold that has lost nothing.
    fn seen(&self) -> Seen {
        Seen::Bank {
            checkpoints: self.checkpoints.clone(),
            objection: None,
            parent_commits: false,
        }
    }
}

fn add(why: &mut Option<String>, more: &str) {
    *why = Some(
        why.take()
            .map_or(more.into(), |why| format!("{why}; and {more}")),
    );
}

fn ended(node: &Connection) -> Failure {
    Failure::NotSent(format!(
        "https://{} is under an identity that has ended",
        node.address
    ))
}
