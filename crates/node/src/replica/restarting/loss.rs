//! Finding out that a leader lacks committed transactions, and telling every replica.
//!
//! [`kedge_rules::discard`] has the rules. Ledgers are compared by their signed roots, never by
//! entry ids: nothing signs those, and disks that forgot a term can use it again.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_node_follow::tell_of_loss;
use kedge_protocol::Refusal;
use kedge_protocol::{Checkpoint, Compare, ReportLoss, Request};
use kedge_rules::clearance::Clearance;
use kedge_rules::discard::{self, Finding, Loss};
use kedge_rules::ended;
use kedge_store::{LostBranch, ReplicaId};
use kedge_tasks::offload;
use kedge_trust::{BlockHeader, Fingerprint, Link, Seqno, Term};
use tokio::time::{sleep, timeout};

use super::roll::SYNC_TIMEOUT;
use crate::host::durable_state::descends;
use crate::replica::{Replica, Running};

/// How long a checkpoint is looked for in sealed history, which may lie in a slow archive.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// A comparison that is still not exact when its retries are this far apart is acted on as it is.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// The end of the block that holds `seqno`, in this replica's own ledger.
async fn checkpoint_at(running: &Running, seqno: Seqno) -> Option<Checkpoint> {
    if let Some(recent) = running.engine.checkpoint_at(seqno) {
        return Some(recent);
    }
    let (history, key) = (
        running.maintenance.history(),
        running.engine.core.ledger.head.key,
    );
    let reading = offload(move || {
        let block = history.blocks_from(seqno, 1).ok()?.into_iter().next()?;
        let header = BlockHeader::verify(&block.signature, &key).ok()?;
        (header.size == block.last()).then_some(Checkpoint {
            seqno: header.size,
            root: header.root,
        })
    });
    timeout(HISTORY_TIMEOUT, reading).await.ok()?
}

/// A leader's answer to a follower's commit point.
pub async fn judge(running: &Running, asked: Compare) -> Result<Finding, Refusal> {
    let engine = &running.engine;
    let leads = engine.leads().ok_or_else(Refusal::no_leader)?;
    if !discard::may_judge(leads.term, asked.term) {
        engine.confirm().await?;
    }
    if asked.committed.seqno > engine.log_summary().seqno {
        return Ok(Finding::Lacking);
    }
    Ok(match checkpoint_at(running, asked.committed.seqno).await {
        Some(own) if own == asked.committed => Finding::Held,
        Some(_) => Finding::Lacking,
        None => Finding::Unknown,
    })
}

/// Asks the leader of `term` whether it holds what this replica knows to be committed, and notes the
/// loss if it does not. `None` if it gives no answer.
pub async fn compare(
    replica: &Replica,
    running: &Running,
    leader: &Member,
    term: Term,
) -> Option<Finding> {
    let (engine, host) = (&running.engine, &replica.host);
    let committed = engine
        .commit_checkpoint()
        .filter(|_| engine.log_summary().counts);
    let Some(committed) = committed else {
        engine.note_finding(term, Finding::Held);
        return Some(Finding::Held);
    };
    let finding = ask(running, leader, committed).await?;
    engine.note_finding(term, finding);
    if finding == Finding::Lacking {
        let (after, is_exact) = last_shared(running, leader, committed.seqno).await;
        let loss = Loss {
            after,
            is_exact,
            through: committed.seqno,
            witness: host.setup.name.clone(),
        };
        host.note_loss(engine.core.identity, loss).await;
    }
    Some(finding)
}

async fn ask(running: &Running, leader: &Member, committed: Checkpoint) -> Option<Finding> {
    let (core, term) = (&running.engine.core, running.engine.term());
    let call = Compare { committed, term }.under(core.identity);
    core.host
        .connection(leader)
        .ask(&call, SYNC_TIMEOUT)
        .await
        .ok()
}

/// Searches back from a seqno that is `lost`, in growing strides, as far as the epoch's start.
/// Whatever cannot be compared is taken for lost, and the result is then not exact.
async fn last_shared(running: &Running, leader: &Member, mut lost: Seqno) -> (Seqno, bool) {
    let links = running.engine.core.chain.links().iter();
    let mut shared = links
        .map(|link| link.claims().last)
        .max()
        .unwrap_or_default();
    let (mut stride, mut is_exact) = (1u64, true);
    while lost.0 > shared.0 + 1 {
        let probe = Seqno(lost.0 - stride.min((lost.0 - shared.0) / 2));
        let compared = async {
            let own = checkpoint_at(running, probe).await?;
            Some((own.seqno, ask(running, leader, own).await?))
        };
        match compared.await {
            Some((end, Finding::Held)) => shared = end,
            other => {
                is_exact &= matches!(other, Some((_, Finding::Lacking)));
                (lost, stride) = (probe, stride.saturating_mul(4));
            }
        }
    }
    (shared, is_exact)
}

/// Asks each leader whose entries the gate is holding back. Never returns.
pub async fn settle_doubts(replica: &Replica, running: &Running) {
    loop {
        let doubted = running.engine.doubted().await;
        let is_it = |member: &Member| ReplicaId::of(&member.key) == doubted.replica;
        if let Some(leader) = replica.contacts().into_iter().find(is_it) {
            compare(replica, running, &leader, doubted.term).await;
        }
        sleep(RETRY).await;
    }
}

/// Has the ledger compare what the disk holds of earlier identities with its own history, once the
/// replica is open and until that history can be read. Then ends its alarms when they are answered.
/// Never returns.
pub async fn compare_ended(replica: &Replica, running: &Running) {
    let (ledger, mut changes) = (&running.engine.core.ledger, replica.host.watch_clearance());
    if !ledger.chain.links().is_empty() {
        while running.engine.core.clearance() != Clearance::Cleared {
            let _ = changes.changed().await;
        }
        let mut wait = RETRY;
        loop {
            let is_exact = ledger.compare_ended(running.maintenance.history()).await;
            review_alarms(running).await;
            for ended in (running.counted_for.iter()).filter(|_| is_exact || wait > PATIENCE) {
                if let Some(loss) = hidden_loss(replica, *ended).await {
                    hear_of_hidden(replica, replica.host.setup.key, *ended, loss).await;
                }
            }
            if is_exact {
                break;
            }
            sleep(wait).await;
            wait = LONGEST_RETRY.min(wait * 2);
        }
        while replica.host.lost_branches.are_raised() {
            sleep(LOOK_INTERVAL).await;
            review_alarms(running).await;
        }
    }
    std::future::pending().await
}

async fn review_alarms(running: &Running) {
    let core = running.engine.core.clone();
    offload(move || {
        let (host, directory) = (&core.host, core.directory.load_full());
        (host.lost_branches).review(&*host.setup.disk, core.chain.links(), Some(&directory));
    })
    .await;
}

/// Tells every other replica, again and again, since some may be down. Never returns.
pub async fn spread(replica: &Replica, identity: Fingerprint, loss: &Loss) {
    let keep_telling = async |member: Member| loop {
        tell(replica, &member, identity, loss).await;
        sleep(REPORT_INTERVAL).await;
    };
    join_all(replica.contacts().into_iter().map(keep_telling)).await;
    std::future::pending().await
}

async fn tell(replica: &Replica, member: &Member, identity: Fingerprint, loss: &Loss) {
    let call = ReportLoss(loss.clone()).under(identity);
    let _ = replica
        .host
        .connection(member)
        .ask(&call, SYNC_TIMEOUT)
        .await;
}

/// What this disk's log of `ended` has been found to hold, and no link admits.
async fn hidden_loss(replica: &Replica, ended: Fingerprint) -> Option<Loss> {
    let host = replica.host.clone();
    let noted = offload(move || LostBranch::read(&*host.setup.disk, &ended)).await;
    let branch = noted.ok()?.filter(|branch| !branch.is_accepted)?;
    Some(Loss {
        after: branch.after,
        is_exact: branch.is_exact,
        through: branch.committed,
        witness: replica.host.setup.name.clone(),
    })
}

/// Tells the replicas that went on of a loss that no link admits, once this replica has found one. It
/// stays under the old certificate or has no seat under the new, so no operator would see its alarm.
pub async fn spread_hidden(replica: &Replica) -> Infallible {
    loop {
        sleep(LOOK_INTERVAL).await;
        if replica.running().is_some() {
            continue;
        }
        let (state, anchor) = (
            replica.host.durable_state.get(),
            replica.anchor.load().fingerprint(),
        );
        for ended in &state.counts_for {
            let is_succeeded = (state.lineages.values()).any(|it| descends(it, ended));
            // Under the new certificate it may yet be seated, and compare exactly.
            if (is_succeeded || *ended != anchor)
                && let Some(loss) = hidden_loss(replica, *ended).await
                && (loss.is_exact || *ended == anchor)
            {
                let (network, lost) = (&replica.host.setup.network, (loss.after, loss.through));
                // It does not know whether it still has a seat.
                let tell = async |member: Member| {
                    tell(replica, &member, *ended, &loss).await;
                    tell_of_loss(network.clone(), member, *ended, lost).await;
                };
                join_all(replica.addresses().into_iter().map(tell)).await;
            }
        }
    }
}

/// Takes up the `loss` that `witness` has found under an `ended` identity. One that no link records
/// stops this replica if the witness is a listed replica. A spare's word only raises an alarm.
pub async fn hear_of_hidden(
    replica: &Replica,
    witness: Fingerprint,
    ended: Fingerprint,
    loss: Loss,
) {
    // Only an open replica is sure to know who is listed.
    let Ok(running) = replica.open() else {
        return;
    };
    let core = &running.engine.core;
    let links = core.chain.links().iter().map(Link::claims);
    if !is_unrecorded(&running, ended, loss.after) {
        return;
    }
    let is_replica = core.directory.load().replicas().any(|it| it.key == witness);
    if is_replica && !core.chain.is_drill() {
        // A comparison that is not exact shows only that they had parted by then. A record errs early.
        let earlier = links.take_while(|link| link.previous.fingerprint() != ended);
        let inherited = earlier.last().map(|link| link.last).unwrap_or_default();
        let after = if loss.is_exact {
            loss.after
        } else {
            loss.after.min(inherited)
        };
        return replica
            .host
            .note_loss(core.identity, Loss { after, ..loss })
            .await;
    }
    raise_alarm(replica, &loss.witness, ended, (loss.after, loss.through));
}

/// Takes up the word of a replica that had a seat under `ended`, and is listed no more.
///
/// It only raises an alarm, and one for each such key. A thief of that machine has the retired key
/// too, and could otherwise stop the service after every recovery.
pub fn hear_from_unseated(
    replica: &Replica,
    witness: Fingerprint,
    ended: Fingerprint,
    (after, through): (Seqno, Seqno),
) {
    let (Ok(running), Ok(lineage)) = (replica.open(), replica.lineage_from(ended)) else {
        return;
    };
    let rosters = lineage.rosters.iter().map(|it| &it.statement);
    let mut seated = (rosters.filter(|it| it.identity == ended)).flat_map(|it| &it.replicas);
    if let Some(seat) = seated.find(|it| it.key == witness)
        && replica.peer(witness).is_none()
        && is_unrecorded(&running, ended, after)
        && replica.lasting.lock().unseated.insert(witness)
    {
        raise_alarm(replica, &seat.name, ended, (after, through));
    }
}

fn is_unrecorded(running: &Running, ended: Fingerprint, after: Seqno) -> bool {
    let links = running.engine.core.chain.links().iter().map(Link::claims);
    let since = links.skip_while(|link| link.previous.fingerprint() != ended);
    ended::is_unrecorded(after, since.map(|link| link.lost_after()))
}

fn raise_alarm(
    replica: &Replica,
    witness: &str,
    ended: Fingerprint,
    (after, through): (Seqno, Seqno),
) {
    let alarm = format!(
        "committed transactions are lost: {witness} holds a ledger of identity {ended} that was \
         committed up to seqno {through}, and the service went on from seqno {after} without the \
         rest. No recovery admits that. `kedge lost --data DIR` on {witness} lists them for the banks"
    );
    replica.host.alarm_of_loss(alarm);
}
