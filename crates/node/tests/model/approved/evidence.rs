//! The model's plans and identities as real statements, and a bank's verdict on them.
//!
//! A check in the verifier cannot be switched off. So a search that goes without one shows the bank
//! whatever that check would have missed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

use kedge_books::{self as books, Change, Proposal};
use kedge_trust::{
    Anchor, ApprovedPlan, BanksFollow, Checkpoint, Completeness, Endorsement, Epoch, Fingerprint,
    Hash, LedgerId, Lineage, Link, Opened, OwnKey, Pins, Policy, RecoveryPlan, Roster, RosterEntry,
    Route, Seqno, ServiceKey, Signed, Statement, merkle,
};
use parking_lot::Mutex;

use super::{Bank, GROUPS, Identity, Plan, Safeguard};

const LEDGER: LedgerId = LedgerId([7; 16]);
/// The seeds of the operators' keys and of the parent's replicas'. The new machines' begin at 0.
const OPERATORS: [u8; 3] = [50, 51, 52];
const OLD_REPLICAS: [u8; 3] = [60, 61, 62];

/// A certificate with its pins, by its place among those that banks have held.
pub type Holding = usize;

/// An identity, with the operators and machines whose signatures for it can be had.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Shown {
    pub identity: Identity,
    pub approvers: BTreeSet<usize>,
    pub said: BTreeSet<u8>,
}

type Question = (Holding, bool, Shown);

/// Signatures are slow, so each question is put to the verifier once.
pub struct Verdicts {
    /// The parent under its two policies comes first.
    holdings: Mutex<Vec<(Anchor, Pins)>>,
    answers: Mutex<HashMap<Question, Option<Holding>>>,
}

fn signed<T: Statement>(statement: T, seeds: impl IntoIterator<Item = u8>) -> Signed<T> {
    let sign = |seed| OwnKey::from_seed([seed; 32]).sign(&statement);
    let signatures = seeds.into_iter().map(sign).collect();
    Signed {
        statement,
        signatures,
    }
}

fn entry(seed: &u8) -> RosterEntry {
    RosterEntry {
        name: format!("r{seed}"),
        url: format!("https://r{seed}"),
        key: OwnKey::from_seed([*seed; 32]).fingerprint(),
    }
}

fn machines_of(site: usize) -> Vec<u8> {
    let groups = GROUPS.iter().filter(|(own, _)| *own == site);
    groups.flat_map(|(_, seeds)| *seeds).copied().collect()
}

fn key(identity: Option<Identity>) -> ServiceKey {
    ServiceKey::from_seed(Hash::sha256(format!("{identity:?}").as_bytes()).0)
}

pub fn fingerprint(identity: Option<Identity>) -> Fingerprint {
    static NAMES: LazyLock<[Fingerprint; 2]> =
        LazyLock::new(|| [None, Some(Identity::FIRST)].map(|one| key(one).public().fingerprint()));
    assert!(identity.is_none_or(|one| one == Identity::FIRST));
    NAMES[usize::from(identity.is_some())]
}

pub fn proposal(plan: Plan) -> &'static Proposal {
    static ALL: LazyLock<BTreeMap<Plan, Proposal>> = LazyLock::new(|| {
        let recovery = |plan: Plan, version, supersedes: &[Fingerprint]| {
            let recovery = RecoveryPlan {
                onto: machines_of(plan.site()).iter().map(entry).collect(),
                accept_loss_after: Some(Seqno(1)),
                supersedes: supersedes.iter().copied().collect(),
                banks_follow: BanksFollow::Approved,
                ..RecoveryPlan::default()
            };
            (
                plan,
                Proposal::new(fingerprint(None), version, books::Plan::Recovery(recovery)),
            )
        };
        let removal = books::Plan::Changes(vec![Change::RemoveReplica { name: "r0".into() }]);
        BTreeMap::from([
            recovery(Plan::First, 0, &[]),
            recovery(Plan::Rival, 0, &[]),
            recovery(
                Plan::SupersedesFirst,
                0,
                &[fingerprint(Some(Identity::FIRST))],
            ),
            recovery(Plan::ForAVersionToCome, 1000, &[]),
            (Plan::Removal, Proposal::new(fingerprint(None), 0, removal)),
        ])
    });
    &ALL[&plan]
}

/// Adds `identity` to `lineage`, on the machines with these `seeds`.
fn found(lineage: &mut Lineage, identity: Option<Identity>, seeds: &[u8]) -> Anchor {
    let (key, epoch) = (key(identity), Epoch(lineage.links.len() as u64));
    let (before, own) = (
        lineage.rosters.last().map(|last| &last.statement),
        key.public().fingerprint(),
    );
    let roster = Roster::after(before, LEDGER, own, seeds.iter().map(entry).collect());
    let policy = Policy {
        identity: own,
        version: epoch.0,
        roster: roster.hash(),
        banks_follow: BanksFollow::Approved,
        operators: OPERATORS.iter().map(|seed| entry(seed).key).collect(),
        needed: 2,
        spares: Vec::new(),
    };
    let anchor = key.anchor_naming(&roster, Some(&policy), epoch);
    lineage.certificate = anchor.pem().into();
    lineage.rosters.push(Signed::new(roster));
    lineage.policies.push(Signed::new(policy));
    anchor
}

fn lineage_to(shown: &Shown, without: Option<Safeguard>) -> Lineage {
    let (mut lineage, identity, plan) = (Lineage::default(), shown.identity, shown.identity.plan());
    let (mut parent, onto) = (
        found(&mut lineage, None, &OLD_REPLICAS),
        machines_of(plan.site()),
    );
    for step in (identity == Identity::Rerun)
        .then_some(Identity::FIRST)
        .into_iter()
        .chain([identity])
    {
        let (disks, of, epoch) = (0, 3, lineage.links.len() as u64 + 1);
        let after = Seqno(epoch + 1 - u64::from(step == Identity::FromBackup));
        let claims = Endorsement {
            ledger: LEDGER,
            epoch: Epoch(epoch),
            previous: parent.key(),
            first: lineage
                .links
                .last()
                .map_or(Seqno(1), |last| last.claims().last.next()),
            last: after,
            root: Hash::default(),
            previous_link: lineage.links.last().map(Link::hash),
            completeness: match step == Identity::Drill && without != Some(Safeguard::NoDrill) {
                true => Completeness::Drill { disks, of, after },
                false => Completeness::LossAccepted { disks, of, after },
            },
            operators_replaced: false,
        };
        lineage.links.push(Link::sign(&claims, &key(Some(step))));
        parent = found(&mut lineage, Some(step), &onto);
    }
    let (books::Plan::Recovery(recovery), approval) =
        (&proposal(plan).plan, proposal(plan).approval().statement)
    else {
        unreachable!("only a recovery mints");
    };
    let counts =
        |one: &usize| shown.approvers.contains(one) || without == Some(Safeguard::TwoApprovals);
    let silent = onto.iter().filter(|seed| !shown.said.contains(seed));
    let unneeded = silent.take(usize::from(
        without == Some(Safeguard::OneMoreThanAMajority),
    ));
    let opened = Opened {
        approval: approval.hash(),
        certificate: lineage.certificate.clone(),
    };
    lineage
        .opened
        .push(signed(opened, shown.said.iter().chain(unneeded).copied()));
    lineage.plans.push(ApprovedPlan {
        plan: recovery.clone(),
        approval: signed(approval, (0..3).filter(counts).map(|one| OPERATORS[one])),
    });
    lineage
}

fn tree(leaves: &[Hash]) -> Checkpoint {
    Checkpoint {
        seqno: Seqno(leaves.len() as u64),
        root: merkle::root_of(leaves),
    }
}

impl Verdicts {
    pub fn new() -> Self {
        let mut lineage = Lineage::default();
        let parent = found(&mut lineage, None, &OLD_REPLICAS);
        let first = lineage.accept(&parent).unwrap().pins();
        let moved = Policy {
            version: 1,
            ..lineage.policies[0].statement.clone()
        };
        lineage.policies = vec![signed(moved, OLD_REPLICAS)];
        let second = lineage.accept(&parent).unwrap().pins();
        Self {
            holdings: vec![(parent.clone(), first), (parent, second)].into(),
            answers: Mutex::default(),
        }
    }

    /// What a bank holds that has paid under the parent at that `version`.
    pub fn pin(&self, version: u64) -> Holding {
        version as usize
    }

    /// What `bank` holds if it follows what it is `shown`.
    pub fn follow(&self, bank: Bank, shown: Shown, without: Option<Safeguard>) -> Option<Holding> {
        let forgets = bank.identity.is_none() && without == Some(Safeguard::PinnedPolicy);
        let saw_last = bank.saw_last && without != Some(Safeguard::Checkpoint);
        let question = (if forgets { 0 } else { bank.holding }, saw_last, shown);
        let known = self.answers.lock().get(&question).copied();
        known.unwrap_or_else(|| {
            let answer = self.verify(&question, without);
            *self.answers.lock().entry(question).or_insert(answer)
        })
    }

    fn verify(
        &self,
        (holding, saw_last, shown): &Question,
        without: Option<Safeguard>,
    ) -> Option<Holding> {
        let (held, pins) = self.holdings.lock()[*holding].clone();
        let whole = lineage_to(shown, without);
        let lineage = whole.since(held.fingerprint()).unwrap_or(whole);
        let Route::Approved(provisional) = lineage.verify(&held, &pins).ok()? else {
            unreachable!("no old replica signs");
        };
        // Two payments and then the opening. In trees so small, a proof is the leaves that follow.
        let mut leaves = Vec::from_iter([1, 2, 3].map(|leaf| merkle::leaf_hash(&[leaf])));
        let seen = tree(&leaves[..=usize::from(*saw_last)]);
        if shown.identity == Identity::FromBackup {
            leaves.remove(1);
        }
        let newest = tree(&leaves).sign(&key(Some(shown.identity)), LEDGER, Epoch(1));
        let followed = provisional
            .confirm(&seen, &newest, &leaves[seen.seqno.0 as usize..])
            .ok()?;
        let (mut holdings, now) = (
            self.holdings.lock(),
            (followed.anchor().clone(), followed.pins()),
        );
        holdings.iter().position(|known| *known == now).or_else(|| {
            holdings.push(now);
            Some(holdings.len() - 1)
        })
    }
}
