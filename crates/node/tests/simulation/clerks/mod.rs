//! Operators' clients that change accounts and the directory, and a network that delivers any
//! client's write again, at any later time and to any replica.
//!
//! Each clerk is the only one to write its subject. So what it was last told holds until it next
//! sends something, whatever else arrives meanwhile.

mod subjects;

use std::collections::BTreeMap;
use std::time::Duration;

use kedge_api::query::{Query, StateQuery};
use kedge_api::service::{Acknowledgement, Service};
use kedge_books::{
    Change, Detail, Precondition, Principal, Reply, Request, Transaction, TurnedBack,
};
use kedge_protocol::Refusal;
use kedge_trust::Seqno;
use kedge_wire::Listing;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::banks::{Banks, Line};
use crate::world::{Machine, OPERATOR, SECOND, Task, World, approved};
pub use subjects::Nodes;
use subjects::{Subject, Write, is_guarded};

pub struct Clerks {
    random: StdRng,
    clerks: Vec<Clerk>,
    pub nodes: Option<Nodes>,
    needs_approvals: bool,
    pub is_writing: bool,
    /// Every attempt that was sent, or held up on its way.
    attempts: Vec<Attempt>,
    /// Each acknowledged write, and the seqnos from and up to which it must hold.
    promises: Vec<(Write, Seqno, Seqno)>,
}

type Attempt = (Request, Precondition);

struct Clerk {
    /// The write that it is making, or made last.
    write: Write,
    /// Its next attempt, if it is still trying.
    attempt: Option<Attempt>,
    line: Line<Heard>,
}

enum Heard {
    /// The directory was read, and the operators have signed for that version.
    Approved(Request),
    Answer(Acknowledgement),
}

type Call = Option<Task<Result<Heard, Refusal>>>;

fn send(machine: &Machine, (request, precondition): Attempt) -> Call {
    machine.request(|replica| async move {
        let answer = replica.submit_with(OPERATOR, request, Some(precondition));
        answer.await.map(Heard::Answer)
    })
}

fn have_approved(machine: &Machine, changes: Vec<Change>) -> Call {
    machine.request(|replica| async move {
        let identity = replica.status().fingerprint;
        let answer = replica.query(Principal::Operator, Query::State(StateQuery::Directory));
        let listing: Listing = serde_json::from_slice(&answer.await?.into_body().unwrap()).unwrap();
        Ok(Heard::Approved(approved(
            identity,
            listing.version,
            changes,
        )))
    })
}

/// One operator sends an approved attempt with only its own signature.
fn send_alone(machine: &Machine, (mut request, precondition): Attempt) {
    if let Request::Changes(changes) = &mut request
        && let [Change::Approved(approval), ..] = &mut changes[..]
    {
        approval.signatures.truncate(1);
        send(machine, (request, precondition));
    }
}

impl World {
    /// Sets a clerk to work on each subject that this service has.
    pub fn hire_clerks(&mut self, nodes: Option<Nodes>) {
        use Subject::*;
        let everyone = Vec::from_iter(0..self.machines.len());
        self.change(&everyone, vec![subjects::bank(), subjects::cap()]);
        self.insist(everyone, |it| async move {
            it.submit(OPERATOR, subjects::account()).await
        });
        let subjects = [Limit, Frozen, SnapshotEvery, Mirror, Key(0), Stopped].into_iter();
        let subjects = subjects
            .chain(nodes.iter().flat_map(|_| [Seat, Keeper, Site]))
            .chain(self.lookout.as_ref().map(|_| RecoverAfter));
        let clerk = |subject| Clerk {
            write: (subject, 0),
            attempt: None,
            line: Line::new(),
        };
        self.clerks = Some(Clerks {
            random: StdRng::from_rng(&mut self.random),
            clerks: subjects.map(clerk).collect(),
            nodes,
            needs_approvals: self.operator.gathers_approvals,
            is_writing: true,
            attempts: Vec::new(),
            promises: Vec::new(),
        });
        self.run_for(SECOND);
    }

    /// Checks that no acknowledged change was undone, and says how many there were.
    pub fn dismiss_clerks(&mut self) -> usize {
        self.expect("the clerks have their answers", |world| {
            world.clerks.iter().all(Clerks::is_idle)
        });
        self.run_for(SECOND);
        let Some(clerks) = self.clerks.take() else {
            return 0;
        };
        self.expect("there is a leader", |world| world.leader().is_some());
        clerks.check(&self.read_ledger(self.leader().unwrap()));
        clerks.promises.len()
    }
}

impl Clerks {
    fn is_idle(&self) -> bool {
        self.clerks.iter().all(|clerk| clerk.attempt.is_none())
    }

    pub fn step(&mut self, now: Duration, machines: &[Machine], banks: &Banks) {
        for clerk in 0..self.clerks.len() {
            self.work(clerk, now, machines, banks);
        }
        let random = &mut self.random;
        if random.random_ratio(1, 10) {
            let machine = machines.choose(random).unwrap();
            // The latest are the likeliest to pass for new.
            let latest = *[5, 25, usize::MAX].choose(random).unwrap();
            let recent = &self.attempts[self.attempts.len().saturating_sub(latest)..];
            match (random.random_range(0..10), recent.choose(random).cloned()) {
                (0, _) => {
                    drop(machine.request(|it| async move {
                        it.submit(OPERATOR, subjects::account()).await
                    }))
                }
                (1 | 2, _) | (_, None) => banks.repeat_any(machine, random),
                (3, Some(attempt)) if self.needs_approvals => send_alone(machine, attempt),
                (_, Some(attempt)) => drop(send(machine, attempt)),
            }
        }
    }

    fn work(&mut self, clerk: usize, now: Duration, machines: &[Machine], banks: &Banks) {
        let (clerk, random) = (&mut self.clerks[clerk], &mut self.random);
        // A node needs time to join.
        let rest = match clerk.write.0 {
            Subject::Seat | Subject::Keeper => 300,
            _ => 50,
        };
        if let Some(heard) = clerk.line.poll(now, random) {
            let from = heard
                .ok()
                .and_then(|it| clerk.take(it, self.needs_approvals));
            (self.promises).extend(from.map(|from| (clerk.write, from, Seqno(u64::MAX))));
        } else if !clerk.line.is_ready(now) {
        } else if let Some(attempt) = clerk.attempt.clone() {
            self.attempts.push(attempt.clone());
            if self.is_writing && random.random_ratio(1, 5) {
                // The attempt is held up, and its sender gives up.
                clerk.attempt = None;
            } else {
                (clerk.line).begin(now, send(machines.choose(random).unwrap(), attempt));
            }
        } else if self.is_writing && random.random_ratio(1, rest) {
            clerk.write = subjects::write_after(clerk.write, random);
            match subjects::request(clerk.write, self.nodes.as_ref(), self.needs_approvals) {
                Request::Changes(changes) if self.needs_approvals && is_guarded(clerk.write) => {
                    let machine = machines.choose(random).unwrap();
                    clerk.line.begin(now, have_approved(machine, changes));
                }
                request => clerk.attempt = Some((request, Precondition::NEW)),
            }
            let own = (self.promises.iter_mut()).rfind(|(it, ..)| it.0 == clerk.write.0);
            if let Some((_, from, until)) = own {
                *until = banks.record.known_committed().max(*from).min(*until);
            }
        }
    }

    fn check(&self, ledger: &[Transaction]) {
        let mut history = BTreeMap::<Subject, Vec<(Seqno, u64, bool)>>::new();
        for transaction in ledger {
            let is_a_recoverys = matches!(transaction.detail, Detail::Change { by: None, .. });
            for (subject, value) in subjects::writes_in(transaction, self.nodes.as_ref()) {
                let values = history.entry(subject).or_default();
                values.push((transaction.seqno, value, is_a_recoverys));
            }
        }
        for &((subject, value), from, until) in &self.promises {
            // A recovery may seat or unseat a listed machine, but never brings a removed one back.
            let may_move = subject == Subject::Seat && value != 0;
            let values = (history.get(&subject).into_iter().flatten())
                .filter(|(.., is_a_recoverys)| !(may_move && *is_a_recoverys))
                .map(|&(seqno, found, _)| (seqno, found));
            let then = values.clone().rfind(|(seqno, _)| *seqno <= from);
            let later = values.filter(|(seqno, _)| from < *seqno && *seqno <= until);
            let mut held = Vec::from_iter([then.unwrap_or((from, 0))].into_iter().chain(later));
            held.retain(|(_, found)| *found != value);
            assert!(
                held.is_empty(),
                "{subject:?} was acknowledged as {value} at seqno {from}, and undone: {held:?}"
            );
        }
    }
}

impl Clerk {
    /// Gives the seqno at which its write holds, if that is the answer.
    fn take(&mut self, heard: Heard, needs_approvals: bool) -> Option<Seqno> {
        let Acknowledgement { reply, checkpoint } = match heard {
            Heard::Answer(answer) => answer,
            Heard::Approved(request) => {
                self.attempt = Some((request, Precondition::NEW));
                return None;
            }
        };
        let (request, sent) = self.attempt.take().expect("it asked");
        let is_approved = needs_approvals && is_guarded(self.write);
        match reply {
            Reply::TurnedBack(TurnedBack::Stale(given) | TurnedBack::Overtaken(given)) => {
                // A stop or a freeze needs no approval, so only a precondition keeps an older plan from lifting it.
                assert!(
                    !is_approved
                        || sent == Precondition::NEW
                        || matches!(self.write.0, Subject::Stopped | Subject::Frozen),
                    "{:?} was approved, and is held back",
                    self.write
                );
                self.attempt = Some((request, given));
                None
            }
            Reply::Changes(Ok(())) | Reply::AccountChanges(_) => Some(checkpoint.unwrap().seqno),
            // Another plan, a roll call or a recovery came first.
            Reply::Changes(Err(why)) if is_approved && why.starts_with("the approval is") => None,
            other => panic!("{:?}: {other:?}", self.write),
        }
    }
}
