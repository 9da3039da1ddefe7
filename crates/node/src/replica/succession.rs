//! Minting and installing a new identity on a restored state.

use std::sync::Arc;

use kedge_books::{Change, Directory, Member, Principal, Signer};
use kedge_restore::Finished;
use kedge_store::Membership;
use kedge_trust::{Anchor, Completeness, Epoch, Fingerprint};

use crate::Refusal;
use crate::engine::Loaded;
use crate::host::Host;
use crate::protocol::Minted;

/// The changes that make the directory name exactly `replicas`, around the operator's own.
///
/// A ledger that does not list the `operator` who recovers it has lost the change of that key, or
/// its operator has lost theirs. Either way, the keys that it does list must not come back.
pub fn opening_changes(
    old: &Directory,
    replicas: &[Member],
    operator: Fingerprint,
    mut own: Vec<Change>,
    replace_keys: bool,
) -> Vec<Change> {
    let is_new_operator = old.principal(&operator).is_none();
    let admission = Change::AddOperator { key: operator };
    if is_new_operator && !own.contains(&admission) {
        own.push(admission);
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
    let gives_way = |role: &Principal| match role {
        Principal::Operator => replace_keys || is_new_operator,
        Principal::Bank(_) => replace_keys,
        Principal::Replica(_) | Principal::Mirror(_) => false,
    };
    let revoked = old
        .keys()
        .filter(|(key, role)| gives_way(role) && !is_renewed(key));
    let revoked: Vec<_> = revoked
        .map(|(key, _)| Change::RevokeKey { key: *key })
        .collect();
    removed.chain(added).chain(own).chain(revoked).collect()
}

/// Makes a key and its epoch's opening. Blocks.
pub fn mint(
    host: &Host,
    mut finished: Finished,
    completeness: Completeness,
    replicas: Vec<Member>,
    changes: Vec<Change>,
) -> Result<(Finished, Minted), Refusal> {
    let (ledger, epoch) = (finished.head().ledger, Epoch(finished.head().epoch.0 + 1));
    let signer = Signer {
        key: Arc::new(host.setup.vault.generate()),
        ledger,
        epoch,
    };
    let opening = finished.succeed(&signer, completeness, Membership::of(replicas), changes)?;
    host.setup.vault.put(&signer.key)?;
    let certificate = signer.key.certificate(signer.ledger, signer.epoch);
    Ok((
        finished,
        Minted {
            certificate,
            opening,
        },
    ))
}

/// Verifies the opening and stores it; from then on this disk counts in the new epoch. Blocks.
pub fn install(host: &Host, finished: Finished, minted: Minted) -> Result<Loaded, Refusal> {
    let Minted {
        certificate,
        opening,
    } = minted;
    let successor = Anchor::from_pem(certificate.as_bytes())?;
    let installed = finished.install(&*host.setup.disk, &successor, &opening)?;
    host.durable_state
        .update(|durable_state| durable_state.counts_for.insert(successor.fingerprint()))?;
    let kedge_restore::Installed {
        executor,
        sealer,
        chain,
        first_cut,
        ..
    } = installed;
    Ok(Loaded {
        executor,
        sealer,
        chain,
        cut: first_cut,
        snapshot: None,
        tail: opening.tail(),
    })
}
