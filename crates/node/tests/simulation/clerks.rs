//! Operators' clients that change accounts and the directory, and a network that delivers any
//! client's write again, at any later time and to any replica.
//!
//! Each clerk is the only one to write its subject. So what it was last told holds until it next
//! sends something, whatever else arrives meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_api::service::{Acknowledgement, Service};
use kedge_books::{
    AccountChange, Change, Detail, Member, NewAccount, Precondition, Reply, Request, Transaction,
    TurnedBack,
};
use kedge_protocol::Refusal;
use kedge_trust::{Fingerprint, Seqno};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::banks::{Banks, Line};
use crate::world::{Machine, OPERATOR, Task};

const ACCOUNT: &str = "C0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Limit,
    Frozen,
    SnapshotEvery,
    Mirror,
    Key(u32),
}

/// The value is a number, or 1 for frozen or listed.
type Write = (Subject, u64);

pub struct Clerks {
    random: StdRng,
    clerks: Vec<Clerk>,
    pub is_writing: bool,
    /// Every attempt that was sent, or held up on its way.
    attempts: Vec<(Write, Precondition)>,
    /// Each acknowledged write, and the seqnos from and up to which it must hold.
    promises: Vec<(Write, Seqno, Seqno)>,
}

struct Clerk {
    /// The write that it is making, or made last.
    write: Write,
    /// What its next attempt carries, if it is still trying.
    precondition: Option<Precondition>,
    line: Line<Acknowledgement>,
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

fn key(number: u32) -> Fingerprint {
    let mut bytes = [0xC1; 32];
    bytes[..4].copy_from_slice(&number.to_le_bytes());
    Fingerprint(bytes)
}

fn request((subject, value): Write) -> Request {
    let account = |credit_limit, frozen| {
        let id = ACCOUNT.into();
        let change = AccountChange {
            id,
            credit_limit,
            frozen,
        };
        Request::account_changes(vec![change]).unwrap()
    };
    let name = "mirror".to_owned();
    Request::Changes(vec![match (subject, value) {
        (Subject::Limit, _) => return account(Some(value), None),
        (Subject::Frozen, _) => return account(None, Some(value == 1)),
        (Subject::SnapshotEvery, _) => Change::SnapshotEvery(value),
        (Subject::Mirror, 0) => Change::RemoveMirror { name },
        (Subject::Mirror, _) => Change::AddMirror(Member {
            name,
            url: "https://mirror".into(),
            key: Fingerprint([0xC2; 32]),
        }),
        (Subject::Key(number), 0) => Change::RevokeKey { key: key(number) },
        (Subject::Key(number), _) if number % 2 == 0 => Change::AddAuditor { key: key(number) },
        (Subject::Key(number), _) => Change::AddBank {
            name: "bank1".into(),
            key: key(number),
        },
    }])
}

/// What `transaction` sets.
fn writes_in(transaction: &Transaction) -> Vec<Write> {
    let of_key = |listed: &Fingerprint, value| {
        let number = u32::from_le_bytes(listed.0[..4].try_into().unwrap());
        Vec::from_iter((key(number) == *listed).then_some((Subject::Key(number), value)))
    };
    match &transaction.detail {
        Detail::Account(it) if it.id == ACCOUNT => vec![(Subject::Limit, 0), (Subject::Frozen, 0)],
        Detail::AccountChange(it) => vec![
            (Subject::Limit, it.credit_limit),
            (Subject::Frozen, it.frozen.into()),
        ],
        Detail::Change { change, .. } => match change {
            Change::SnapshotEvery(every) => vec![(Subject::SnapshotEvery, *every)],
            Change::AddMirror(_) => vec![(Subject::Mirror, 1)],
            Change::RemoveMirror { .. } => vec![(Subject::Mirror, 0)],
            Change::AddAuditor { key } | Change::AddBank { key, .. } => of_key(key, 1),
            Change::RevokeKey { key } => of_key(key, 0),
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

fn send(
    machine: &Machine,
    (write, precondition): (Write, Precondition),
) -> Option<Task<Result<Acknowledgement, Refusal>>> {
    machine.request(|replica| async move {
        (replica.submit_with(OPERATOR, request(write), Some(precondition))).await
    })
}

impl Clerks {
    pub fn new(seed: u64) -> Self {
        use Subject::*;
        let clerk = |subject| Clerk {
            write: (subject, 0),
            precondition: None,
            line: Line::new(),
        };
        Self {
            random: StdRng::seed_from_u64(seed),
            clerks: [Limit, Frozen, SnapshotEvery, Mirror, Key(0)]
                .map(clerk)
                .into(),
            is_writing: true,
            attempts: Vec::new(),
            promises: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.clerks.iter().all(|clerk| clerk.precondition.is_none())
    }

    pub fn acknowledged(&self) -> usize {
        self.promises.len()
    }

    pub fn step(&mut self, now: Duration, machines: &[Machine], banks: &Banks) {
        let random = &mut self.random;
        for clerk in &mut self.clerks {
            if let Some(answer) = clerk.line.poll(now, random) {
                let from = clerk.take(answer);
                (self.promises).extend(from.map(|from| (clerk.write, from, Seqno(u64::MAX))));
            } else if !clerk.line.is_ready(now) {
            } else if let Some(precondition) = clerk.precondition {
                self.attempts.push((clerk.write, precondition));
                if self.is_writing && random.random_ratio(1, 5) {
                    // The attempt is held up, and its sender gives up.
                    clerk.precondition = None;
                } else {
                    let machine = machines.choose(random).unwrap();
                    (clerk.line).begin(now, send(machine, (clerk.write, precondition)));
                }
            } else if self.is_writing && random.random_ratio(1, 50) {
                clerk.begin(random);
                let own = (self.promises.iter_mut()).rfind(|(it, ..)| it.0 == clerk.write.0);
                if let Some((_, from, until)) = own {
                    *until = banks.record.known_committed().max(*from).min(*until);
                }
            }
        }
        if random.random_ratio(1, 10) {
            let machine = machines.choose(random).unwrap();
            // The latest are the likeliest to pass for new.
            let latest = *[5, 25, usize::MAX].choose(random).unwrap();
            let recent = &self.attempts[self.attempts.len().saturating_sub(latest)..];
            match (random.random_range(0..10), recent.choose(random)) {
                (0, _) => {
                    drop(machine.request(|it| async move { it.submit(OPERATOR, account()).await }))
                }
                (1 | 2, _) | (_, None) => banks.repeat_any(machine, random),
                (_, Some(attempt)) => drop(send(machine, *attempt)),
            }
        }
    }

    /// Checks that no acknowledged change was undone in `ledger`.
    pub fn check(&self, ledger: &[Transaction]) {
        let mut history = BTreeMap::<Subject, Vec<(Seqno, u64)>>::new();
        for transaction in ledger {
            for (subject, value) in writes_in(transaction) {
                (history.entry(subject).or_default()).push((transaction.seqno, value));
            }
        }
        for &((subject, value), from, until) in &self.promises {
            let values = history.get(&subject).map_or(&[][..], Vec::as_slice);
            let then = values.iter().rfind(|(seqno, _)| *seqno <= from);
            let later = (values.iter()).filter(|(seqno, _)| from < *seqno && *seqno <= until);
            let mut held = [then.unwrap_or(&(from, 0))]
                .into_iter()
                .chain(later)
                .copied()
                .collect::<Vec<_>>();
            held.retain(|(_, found)| *found != value);
            assert!(
                held.is_empty(),
                "{subject:?} was acknowledged as {value} at seqno {from}, and undone: {held:?}"
            );
        }
    }
}

impl Clerk {
    fn begin(&mut self, random: &mut StdRng) {
        self.precondition = Some(Precondition::NEW);
        self.write = match self.write {
            (Subject::Key(number), 0) => (Subject::Key(number + random.random_range(0..2)), 1),
            (Subject::Key(number), _) => (Subject::Key(number), 0),
            (Subject::SnapshotEvery, _) => (Subject::SnapshotEvery, random.random_range(60..63)),
            (Subject::Limit, _) => (Subject::Limit, random.random_range(0..3)),
            (subject, _) => (subject, random.random_range(0..2)),
        };
    }

    /// Gives the seqno at which its write holds, if that is the answer.
    fn take(&mut self, answer: Result<Acknowledgement, Refusal>) -> Option<Seqno> {
        let Acknowledgement { reply, checkpoint } = answer.ok()?;
        self.precondition = None;
        match reply {
            Reply::TurnedBack(TurnedBack::Stale(given) | TurnedBack::Overtaken(given)) => {
                self.precondition = Some(given);
                None
            }
            Reply::Changes(Ok(())) | Reply::AccountChanges(_) => Some(checkpoint.unwrap().seqno),
            other => panic!("{:?}: {other:?}", self.write),
        }
    }
}
