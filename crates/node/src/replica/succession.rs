//! Minting and installing a new identity on a restored state.

use std::collections::BTreeSet;
use std::sync::Arc;

use kedge_books::{Change, Directory, Member, Principal, Signer};
use kedge_restore::{Finished, FirstSegment, Installed};
use kedge_store::Membership;
use kedge_trust::{Anchor, Chain, Completeness, Epoch, Fingerprint};

use crate::Refusal;
use crate::engine::Loaded;
use crate::host::Host;
use crate::protocol::Minted;
use crate::protocol::steps::Mint;

/// The changes that make the directory name exactly these replicas and `operators`, around the
/// operator's own.
fn opening_changes(old: &Directory, step: &Mint, operators: &BTreeSet<Fingerprint>) -> Vec<Change> {
    let (replicas, mut own) = (&step.replicas, step.changes.clone());
    for &key in operators {
        let admission = Change::AddOperator { key };
        if old.principal(&key) != Some(Principal::Operator) && !own.contains(&admission) {
            own.push(admission);
        }
    }
    let is_kept = |member: &Member| {
        replicas
            .iter()
            .any(|new| new.name == member.name && new.key == member.key)
    };
    let removed = old.replicas().filter(|member| !is_kept(member));
    let removed = removed.map(|member| Change::RemoveReplica {
        name: member.name.clone(),
    });
    let added = replicas
        .iter()
        .filter(|new| old.replica(&new.name) != Some(new))
        .cloned()
        .map(Change::AddReplica);
    let is_renewed = |key: &Fingerprint| {
        own.iter().any(|change| matches!(change, Change::AddBank { key: new, .. } | Change::AddOperator { key: new } if new == key))
    };
    let gives_way = |key: &Fingerprint, role: &Principal| match role {
        Principal::Operator => !operators.contains(key),
        Principal::Replica(_) | Principal::Mirror(_) => false,
        _ => step.replace_keys,
    };
    let revoked = old
        .keys()
        .filter(|(key, role)| gives_way(key, role) && !is_renewed(key));
    let revoked = Vec::from_iter(revoked.map(|(key, _)| Change::RevokeKey { key: *key }));
    // A drill must not hand the real service's mirrors to anyone who reads its directory.
    let mirrors = old.mirrors().filter(|_| step.completeness.is_drill());
    let dismissed = mirrors.map(|mirror| Change::RemoveMirror {
        name: mirror.name.clone(),
    });
    (removed
        .chain(dismissed)
        .chain(added)
        .chain(own)
        .chain(revoked))
    .collect()
}

/// Makes a key and its epoch's opening. Blocks.
pub fn mint(
    host: &Host,
    finished: &mut Finished,
    mut step: Mint,
    operators: &BTreeSet<Fingerprint>,
) -> Result<Minted, Refusal> {
    if finished.chain.is_drill() {
        let ((disks, of), after) = (step.completeness.disks(), finished.report.seqno);
        step.completeness = Completeness::Drill { disks, of, after };
    }
    let (ledger, epoch) = (finished.head().ledger, Epoch(finished.head().epoch.0 + 1));
    let signer = Signer {
        key: Arc::new(host.setup.vault.generate()),
        ledger,
        epoch,
    };
    let changes = opening_changes(&finished.executor.committed().directory(), &step, operators);
    let membership = Membership::of(step.replicas);
    let opening = finished.succeed(&signer, step.completeness, membership, changes)?;
    host.setup.vault.put(&signer.key)?;
    Ok(Minted {
        certificate: signer.key.certificate(ledger, epoch),
        opening,
    })
}

/// Verifies the opening and stores it; from then on this disk counts in the new epoch. Gives the
/// new identity's chain. Blocks.
pub fn install(host: &Host, finished: &mut Finished, minted: &Minted) -> Result<Chain, Refusal> {
    let successor = Anchor::from_pem(minted.certificate.as_bytes())?;
    let chain = finished.store(&*host.setup.disk, &successor, &minted.opening)?;
    host.durable_state
        .update(|durable_state| durable_state.counts_for.insert(successor.fingerprint()))?;
    Ok(chain)
}

/// What the new identity's first engine starts from.
pub fn enter(finished: Finished, chain: Chain, opening: &FirstSegment) -> Loaded {
    let Installed {
        executor,
        sealer,
        chain,
        first_cut,
        ..
    } = finished.enter(chain, opening);
    Loaded {
        executor,
        sealer,
        chain,
        cut: first_cut,
        snapshot: None,
        report: None,
        tail: opening.tail(),
    }
}
