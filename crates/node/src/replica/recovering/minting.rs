//! Minting and installing a new identity on a restored state.

use std::num::NonZeroU32;
use std::sync::Arc;

use kedge_books::{Change, Directory, Member, Principal, Signer};
use kedge_protocol::Minted;
use kedge_protocol::Refusal;
use kedge_protocol::statements::{Installation, certificate_hash};
use kedge_protocol::steps::{LogEnd, Mint, NOTED_STEPS};
use kedge_restore::{EpochPlan, Finished, FirstSegment};
use kedge_rules::admission::dismissed_spares;
use kedge_rules::keepers::listing;
use kedge_rules::opening::may_record_cut;
use kedge_store::{Membership, ReplicaId};
use kedge_trust::{
    Anchor, BanksFollow, Chain, Completeness, Epoch, Fingerprint, Format, Hash, Link, Roster,
    RosterEntry, Signature, Signed, Statement,
};

use super::{approvals, bridging};
use crate::host::Host;
use crate::opening::{
    Inputs, add_first_keepers, add_first_policy, change_of_seats, changed, last_steps, scope,
    with_roster,
};
use crate::replica::operators::NewOperators;

/// An opening has evidence for so many of its parent's newest cuts. The others get no snapshot.
const MOST_CUTS_RECORDED: usize = 256;

/// The changes that make the directory name exactly these replicas and `operators`, around the
/// operator's own.
fn opening_changes(old: &Directory, step: &Mint, new: &NewOperators) -> Vec<Change> {
    let operators = &new.keys;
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
    // The lost part has taken a key from its role, and made it an operator's. A key has only one.
    let promoted = operators.iter().filter(|_| !new.are_replaced);
    let freed = promoted.filter_map(|&key| match old.principal(&key)? {
        Principal::Bank(_) | Principal::Auditor => Some(Change::RevokeKey { key }),
        Principal::Mirror(name) => Some(Change::RemoveMirror { name }),
        Principal::Spare(name) => Some(Change::RemoveSpare { name }),
        Principal::Operator | Principal::Replica(_) | Principal::Keeper(_) => None,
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
        Principal::Replica(_)
        | Principal::Spare(_)
        | Principal::Keeper(_)
        | Principal::Mirror(_) => false,
        _ => step.replace_keys,
    };
    let revoked = old
        .keys()
        .filter(|(key, role)| gives_way(key, role) && !is_renewed(key));
    let revoked = Vec::from_iter(revoked.map(|(key, _)| Change::RevokeKey { key: *key }));
    // The mirrors of the service that a drill or an import has copied must not read the copy.
    let is_copy = step.completeness.is_drill() || step.replace_keys;
    let mirrors = old.mirrors().filter(|_| is_copy);
    let dismissed = mirrors.map(|mirror| Change::RemoveMirror {
        name: mirror.name.clone(),
    });
    // A drill or an import must not feed the real service's keepers.
    let leaves_keepers = is_copy || brings_keepers(step);
    let dismissed = dismissed.chain(old.keepers().filter(|_| leaves_keepers).map(|keeper| {
        Change::RemoveKeeper {
            name: keeper.name.clone(),
        }
    }));
    // Removing the last keeper turns it off.
    let recover_after = (old.recover_after()).filter(|_| !is_copy && brings_keepers(step));
    let recover_after =
        recover_after.map(|it| Change::RecoverAfter(NonZeroU32::new(it.as_millis() as u32)));
    // Keys can be revoked only while few enough are needed.
    let is_own_count = |change: &&Change| matches!(change, Change::OperatorsNeeded(_));
    let needed = match own.iter().rfind(is_own_count) {
        Some(Change::OperatorsNeeded(needed)) => *needed,
        _ => new.threshold.needed,
    };
    let before = old.threshold().needed;
    let is_changing = needed != before || !revoked.is_empty();
    let lowered = (is_changing && before > 1).then_some(Change::OperatorsNeeded(1));
    let raised = (is_changing && needed > 1).then_some(Change::OperatorsNeeded(needed));
    (removed
        .chain(lowered)
        .chain(freed)
        .chain(dismissed)
        .chain(uninherited(old, &step.changes).filter(|_| step.replace_keys))
        .chain(added)
        .chain(own)
        .chain(recover_after)
        .chain(revoked)
        .chain(raised))
    .collect()
}

/// Whether the opening names its keepers anew, as those of the last resort and of an import do.
fn brings_keepers(step: &Mint) -> bool {
    (step.changes.iter()).any(|it| matches!(it, Change::AddKeeper(_)))
}

/// What else an import takes away before its `own` changes: the other service's spares, and the settings
/// that its operators chose. Stops on banks stay, and so do caps unless it has its own.
fn uninherited(old: &Directory, own: &[Change]) -> impl Iterator<Item = Change> {
    let spares = old.spares().map(|spare| Change::RemoveSpare {
        name: spare.name.clone(),
    });
    let has_caps = own.iter().any(|it| matches!(it, Change::CreditCap { .. }));
    let caps = old.credit_caps().filter(move |_| has_caps);
    let caps = caps.map(|(currency, bank, _)| Change::CreditCap {
        bank: bank.map(Into::into),
        currency: currency.into(),
        amount: None,
    });
    let defaults = [
        Change::BanksFollow(BanksFollow::default()),
        Change::ForgetIdsAfter(None),
        Change::DayEnds(Default::default()),
    ];
    let alters = |change: &Change| old.clone().apply(change) == Ok(true);
    spares
        .chain(caps)
        .chain(defaults.into_iter().filter(alters))
}

/// Ends `changes` with the replicas' sites, and removes the spares that are lost.
fn place_replicas(old: &Directory, step: &Mint, changes: &mut Vec<Change>) {
    let imported = step.replace_keys.then(|| changed(old, changes));
    let old = imported.as_ref().unwrap_or(old);
    // A plan may place a spare that its first run has removed.
    let after = changed(old, if step.replace_keys { &[] } else { changes });
    let is_moved = |(name, site): &(&String, &String)| {
        let is_node = old.spare(name).is_some() || step.replicas.iter().any(|it| it.name == **name);
        match after.keeper(name) {
            Some(_) => after.site_of(name) != *site,
            None => is_node && old.site_of(name) != *site,
        }
    };
    let moved = step.sites.iter().filter(is_moved);
    changes.extend(moved.map(|(name, site)| Change::Site {
        name: name.clone(),
        site: site.clone(),
    }));
    let replicas = Vec::from_iter(old.replicas().cloned());
    let spares = Vec::from_iter(old.spares().cloned());
    let lost = (step.witnessed.as_ref()).map_or(&[][..], |it| &it.lost_spares);
    let dismissed = dismissed_spares(
        (&replicas, &spares),
        &step.replicas,
        (step.completeness, lost),
    );
    changes.extend(dismissed.iter().map(|spare| Change::RemoveSpare {
        name: spare.name.clone(),
    }));
    // An earlier release's ledger would refuse to have nodes in fewer sites than it needed.
    changes.extend((old.sites_needed() > 1).then_some(Change::SitesNeeded(1)));
}

/// The keepers that a leader's `changes` ask for, unless the operators have named others since.
fn next_keepers(old: &Directory, parent: &Anchor, changes: &[Change]) -> Option<Vec<RosterEntry>> {
    let next = changes.iter().filter_map(|change| match change {
        Change::AddKeeper(keeper) => Some(ReplicaId::of(&keeper.key)),
        _ => None,
    });
    listing(old, &parent.fingerprint(), &next.collect())
}

/// Makes a key and its epoch's opening. With no `operators`, nobody has asked for it, and only the
/// seats and the list of keepers change. Blocks.
pub fn mint(
    host: &Host,
    finished: &mut Finished,
    (parent, log): &(Anchor, LogEnd),
    mut step: Mint,
    operators: Option<&NewOperators>,
) -> Result<Minted, Refusal> {
    if finished.chain.is_drill() {
        let ((disks, of), after) = (step.completeness.disks(), finished.report.seqno);
        step.completeness = Completeness::Drill { disks, of, after };
    }
    bridging::narrow(&mut step, finished.executor.committed().format());
    let (ledger, epoch) = (finished.head().ledger, Epoch(finished.head().epoch.0 + 1));
    let signer = Signer {
        key: Arc::new(host.setup.vault.generate()),
        ledger,
        epoch,
    };
    let (directory, identity) = (
        finished.executor.committed().directory(),
        signer.key.public(),
    );
    let mut changes = match operators {
        Some(operators) => opening_changes(&directory, &step, operators),
        None => change_of_seats(&directory, &step.replicas),
    };
    if operators.is_some() && finished.executor.committed().format() >= Format::V3 {
        place_replicas(&directory, &step, &mut changes);
    }
    let next = (operators.is_none()).then(|| next_keepers(&directory, parent, &step.changes));
    let own = directory.keeper_list(&parent.fingerprint());
    let inputs = Inputs {
        identity,
        replicas: &step.replicas,
        keepers: next.flatten().or(own.map(|list| list.keepers.clone())),
        noted: &step.lineages,
        changes,
    };
    let (changes, names) = inputs.complete(finished, parent);
    let mut epoch_plan = EpochPlan {
        // An import says so even under the same operators, or a test copy's orders would pay in the original.
        operators_replaced: operators.is_some_and(|it| it.are_replaced || step.replace_keys),
        ..finished.epoch_plan(step.completeness, Membership::of(step.replicas), changes)
    };
    let end = finished.report.seqno;
    (epoch_plan.evidence)
        .retain(|it| operators.is_some() || may_record_cut(&directory, it.seqno, end));
    // An intruder can leave any number of cuts, and keepers take only so much evidence in one segment.
    epoch_plan.evidence.sort_by_key(|it| it.seqno);
    let older = epoch_plan.evidence.len().saturating_sub(MOST_CUTS_RECORDED);
    epoch_plan.evidence.drain(..older);
    let opening = finished.succeed_by(&signer, epoch_plan)?;
    host.setup.vault.put(&signer.key)?;
    let successor = (signer.key).anchor_in(Some(scope(finished, &opening)), names.all(), epoch);
    let minter = host.setup.key;
    let installation = installation(&successor, &opening, *log, minter);
    Ok(Minted {
        certificate: successor.pem().into(),
        lineage: last_steps(names.records, &successor, &finished.chain, &opening),
        installation: Signed::by(&host.setup.own_key, installation),
        opening,
    })
}

/// Verifies the opening and stores it; from then on this disk counts in the new epoch. Gives the
/// new identity's chain, and this replica's word for it. Blocks.
pub fn install(
    host: &Host,
    finished: &mut Finished,
    (parent, log): &(Anchor, LogEnd),
    minted: &Minted,
) -> Result<(Chain, Option<Signature>), Refusal> {
    let (successor, opening) = (
        Anchor::from_pem(minted.certificate.as_bytes())?,
        &minted.opening,
    );
    let membership = opening
        .tail()
        .membership()
        .map(|(_, all)| all)
        .unwrap_or_default();
    let members = Vec::from_iter(membership.members.values().cloned());
    let noted = std::slice::from_ref(&minted.lineage);
    let (records, roster) = with_roster(finished, parent, noted, successor.key(), &members);
    // Nothing signs the membership, and those whom it names are given the key.
    if successor.roster() != Some(roster.hash()) || membership != Membership::of(members) {
        let why = "its replicas are not the roster that its certificate names";
        return Err(kedge_restore::Error::BadOpening(why.into()).into());
    }
    // A replica that is named as the minter must not become one by signing.
    let minter = minted.installation.statement.minter;
    let own = installation(&successor, opening, *log, minter);
    let agrees =
        own == minted.installation.statement && minted.installation.signers().contains(&minter);
    let lineage = last_steps(records, &successor, &finished.chain, opening);
    approvals::check_custody(host, &successor, &lineage, agrees.then_some(minter))?;
    let chain = finished.store(&*host.setup.disk, &successor, opening)?;
    host.durable_state.update(|durable_state| {
        durable_state.counts_for.insert(successor.fingerprint());
        durable_state.note_lineage(lineage.last(NOTED_STEPS));
    })?;
    Ok((chain, agrees.then(|| host.setup.own_key.sign(&own))))
}

fn installation(
    successor: &Anchor,
    opening: &FirstSegment,
    log: LogEnd,
    minter: Fingerprint,
) -> Installation {
    Installation {
        certificate: certificate_hash(successor.pem()),
        link: opening.head.link.as_ref().map_or(Hash([0; 32]), Link::hash),
        log,
        minter,
    }
}

/// The opening of a new ledger on `replicas`, and the certificate that names them.
pub fn genesis(
    signer: &Signer,
    replicas: &[Member],
    mut changes: Vec<Change>,
) -> Result<(FirstSegment, Anchor), Refusal> {
    let (identity, entries) = (
        signer.key.public().fingerprint(),
        replicas.iter().map(Into::into),
    );
    let roster = Roster::after(None, signer.ledger, identity, entries.collect());
    changes.splice(..0, replicas.iter().cloned().map(Change::AddReplica));
    changes.extend(Some(Change::Roster(Signed::new(roster.clone()).into())).filter(Change::fits));
    let keepers = add_first_keepers(
        &Directory::default(),
        None,
        &mut changes,
        (signer.ledger, identity),
    );
    let policy = add_first_policy(&Directory::default(), &mut changes, identity);
    let anchor =
        signer
            .key
            .anchor_with_keepers(&roster, policy.as_ref(), keepers.as_ref(), signer.epoch);
    let membership = Membership::of(replicas.iter().cloned());
    Ok((FirstSegment::genesis(signer, membership, changes)?, anchor))
}
