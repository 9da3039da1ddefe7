//! What clerks change, the request for each change, and how the ledger shows it.

use std::num::NonZeroU32;

use kedge_books::{AccountChange, Change, Detail, Member, NewAccount, Request, Transaction};
use kedge_trust::Fingerprint;
use rand::Rng;
use rand::rngs::StdRng;

const ACCOUNT: &str = "C0";
/// It never pays, so it can be stopped.
const BANK: &str = "idle bank";
/// The node whose site changes.
const MOVING: &str = "k0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Limit,
    Frozen,
    SnapshotEvery,
    Mirror,
    Key(u32),
    Stopped,
    /// One machine is not listed, a spare or a replica.
    Seat,
    Keeper,
    Site,
    RecoverAfter,
}

/// The value is a number, or 1 for frozen, stopped or listed, or 2 for a replica.
pub type Write = (Subject, u64);

/// The machines that only clerks list and remove.
pub struct Nodes {
    pub seat: Member,
    pub keeper: Member,
}

pub fn account() -> Request {
    let account = NewAccount {
        id: ACCOUNT.into(),
        bank: "bank0".into(),
        currency: "EUR".into(),
        credit_limit: 0,
    };
    Request::accounts(vec![account]).unwrap()
}

pub fn bank() -> Change {
    Change::AddBank {
        name: BANK.into(),
        key: Fingerprint([0xC3; 32]),
    }
}

/// Where approvals are required, no limit can rise without one.
pub fn cap() -> Change {
    Change::CreditCap {
        bank: None,
        currency: "EUR".into(),
        amount: Some(i64::MAX.unsigned_abs()),
    }
}

fn key(number: u32) -> Fingerprint {
    let mut bytes = [0xC1; 32];
    bytes[..4].copy_from_slice(&number.to_le_bytes());
    Fingerprint(bytes)
}

pub fn write_after(last: Write, random: &mut StdRng) -> Write {
    use Subject::*;
    match last {
        (Key(number), 0) => (Key(number + random.random_range(0..2)), 1),
        (Key(number), _) => (Key(number), 0),
        (SnapshotEvery, _) => (SnapshotEvery, random.random_range(60..63)),
        (RecoverAfter, _) => (RecoverAfter, random.random_range(1000..1003)),
        (subject @ (Limit | Seat | Site), _) => (subject, random.random_range(0..3)),
        (subject, _) => (subject, random.random_range(0..2)),
    }
}

pub fn request((subject, value): Write, nodes: Option<&Nodes>, needs_approvals: bool) -> Request {
    use Subject::*;
    let account = |credit_limit, frozen| {
        let id = ACCOUNT.into();
        let change = AccountChange {
            id,
            credit_limit,
            frozen,
        };
        Request::account_changes(vec![change]).unwrap()
    };
    let node = match subject {
        Seat => nodes.unwrap().seat.clone(),
        Keeper => nodes.unwrap().keeper.clone(),
        _ => Member {
            name: "mirror".into(),
            url: "https://mirror".into(),
            key: Fingerprint([0xC2; 32]),
        },
    };
    let name = node.name.clone();
    Request::Changes(vec![match (subject, value) {
        (Limit, _) => return account(Some(value), None),
        (Frozen, 0) if needs_approvals => Change::Unfreeze {
            account: ACCOUNT.into(),
            as_of: None,
        },
        (Frozen, _) => return account(None, Some(value == 1)),
        (SnapshotEvery, _) => Change::SnapshotEvery(value),
        (RecoverAfter, _) => Change::RecoverAfter(NonZeroU32::new(value as u32)),
        (Mirror, 0) => Change::RemoveMirror { name },
        (Mirror, _) => Change::AddMirror(node),
        (Seat, 0) => Change::RemoveReplica { name },
        (Seat, 1) => Change::AddSpare(node),
        (Seat, _) => Change::AddReplica(node),
        (Keeper, 0) => Change::RemoveKeeper { name },
        (Keeper, _) => Change::AddKeeper(node),
        (Stopped, 0) => Change::LiftStop {
            bank: BANK.into(),
            version: None,
        },
        (Stopped, _) => Change::Stop { bank: BANK.into() },
        (Site, _) => Change::Site {
            name: MOVING.into(),
            site: value.to_string(),
        },
        (Key(number), 0) => Change::RevokeKey { key: key(number) },
        (Key(number), _) if number % 2 == 0 => Change::AddAuditor { key: key(number) },
        (Key(number), _) => Change::AddBank {
            name: "bank1".into(),
            key: key(number),
        },
    }])
}

/// Whether one operator may not ask for it alone, where two are needed.
pub fn is_guarded(write: Write) -> bool {
    use Subject::*;
    !matches!(write, (Limit, _) | (Frozen | Stopped, 1))
}

/// What `transaction` sets.
pub fn writes_in(transaction: &Transaction, nodes: Option<&Nodes>) -> Vec<Write> {
    use Subject::*;
    match &transaction.detail {
        Detail::Account(it) if it.id == ACCOUNT => vec![(Limit, 0), (Frozen, 0)],
        Detail::AccountChange(it) => vec![(Limit, it.credit_limit), (Frozen, it.frozen.into())],
        Detail::Change { change, .. } => Vec::from_iter(write_of(change, nodes)),
        _ => Vec::new(),
    }
}

fn write_of(change: &Change, nodes: Option<&Nodes>) -> Option<Write> {
    use Subject::*;
    let of_key = |listed: &Fingerprint, value| {
        let number = u32::from_le_bytes(listed.0[..4].try_into().unwrap());
        (key(number) == *listed).then_some((Key(number), value))
    };
    let of_seat = |name: &str, value| (nodes?.seat.name == name).then_some((Seat, value));
    let of_keeper = |name: &str, value| (nodes?.keeper.name == name).then_some((Keeper, value));
    match change {
        Change::SnapshotEvery(every) => Some((SnapshotEvery, *every)),
        Change::RecoverAfter(millis) => Some((RecoverAfter, millis.map_or(0, u32::from).into())),
        Change::AddMirror(_) => Some((Mirror, 1)),
        Change::RemoveMirror { .. } => Some((Mirror, 0)),
        Change::AddAuditor { key } | Change::AddBank { key, .. } => of_key(key, 1),
        Change::RevokeKey { key } => of_key(key, 0),
        Change::Stop { .. } => Some((Stopped, 1)),
        Change::LiftStop { .. } => Some((Stopped, 0)),
        Change::RemoveReplica { name } | Change::RemoveSpare { name } => of_seat(name, 0),
        Change::AddSpare(node) => of_seat(&node.name, 1),
        Change::AddReplica(node) => of_seat(&node.name, 2),
        Change::RemoveKeeper { name } => of_keeper(name, 0),
        Change::AddKeeper(node) => of_keeper(&node.name, 1),
        Change::Site { name, site } if name == MOVING => Some((Site, site.parse().unwrap())),
        _ => None,
    }
}
