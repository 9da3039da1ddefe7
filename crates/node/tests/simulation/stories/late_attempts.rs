//! Every attempt at a change is delivered again, however late, and to any replica.

use kedge_api::service::Service;
use kedge_books::{
    AccountChange, AccountChangeOutcome, Change, Member, Precondition, Reply, Request, TurnedBack,
};
use kedge_trust::Fingerprint;
use rand::Rng;

use super::{SEEDS, busy};
use crate::banks::account_id;
use crate::runner::for_seeds;
use crate::world::{OPERATOR, World};

/// Something that an operator turns on and off.
#[derive(Clone, Copy, Debug)]
enum Switch {
    HighLimit,
    Thawed,
    Auditor,
    Mirror,
}

/// What was asked for, and the precondition that came with it.
type Attempt = (Switch, bool, Option<Precondition>);

const REPLICAS: usize = 5;
const SWITCHES: [Switch; 4] = [
    Switch::HighLimit,
    Switch::Thawed,
    Switch::Auditor,
    Switch::Mirror,
];
const AUDITOR: Fingerprint = Fingerprint([0xa1; 32]);
const MIRROR: Fingerprint = Fingerprint([0xa2; 32]);

impl Switch {
    fn request(self, on: bool) -> Request {
        let account = |credit_limit, frozen| {
            let id = account_id(0);
            Request::account_changes(vec![AccountChange {
                id,
                credit_limit,
                frozen,
            }])
            .unwrap()
        };
        let (name, url) = ("late".into(), "https://late".into());
        Request::Changes(vec![match (self, on) {
            (Self::HighLimit, _) => return account(Some((1 << 50) + u64::from(on)), None),
            (Self::Thawed, _) => return account(None, Some(!on)),
            (Self::Auditor, true) => Change::AddAuditor { key: AUDITOR },
            (Self::Auditor, false) => Change::RevokeKey { key: AUDITOR },
            (Self::Mirror, true) => Change::AddMirror(Member {
                name,
                url,
                key: MIRROR,
            }),
            (Self::Mirror, false) => Change::RemoveMirror { name },
        }])
    }
}

impl World {
    fn attempt(&mut self, (switch, on, precondition): Attempt) -> Reply {
        let first = self.random.random_range(0..REPLICAS);
        let done = self.insist((first..REPLICAS).chain(0..first), |replica| async move {
            (replica.submit_with(OPERATOR, switch.request(on), precondition)).await
        });
        done.reply
    }

    /// Gives the attempts that it took, of which the last was never sent if it `gives_up`.
    fn turn(&mut self, switch: Switch, on: bool, gives_up: bool) -> Vec<Attempt> {
        let mut attempts = vec![(switch, on, Some(Precondition::NEW))];
        while let Reply::TurnedBack(TurnedBack::Stale(given) | TurnedBack::Overtaken(given)) =
            self.attempt(attempts[attempts.len() - 1])
        {
            attempts.push((switch, on, Some(given)));
            if gives_up {
                break;
            }
        }
        attempts
    }

    fn has_role(&mut self, key: Fingerprint) -> bool {
        self.insist(0..REPLICAS, |replica| async move {
            replica.refresh().await?;
            Ok(replica.principal(&key)?.is_some())
        })
    }
}

#[test]
fn no_late_attempt_undoes_an_acknowledged_change() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, REPLICAS);
        let (mut sent, mut acknowledged) = (Vec::new(), [false; SWITCHES.len()]);
        for _ in 0..12 {
            let switch = SWITCHES[world.random.random_range(0..SWITCHES.len())];
            let [abandoned, on] = [(); 2].map(|()| world.random.random_bool(0.5));
            sent.extend(world.turn(switch, abandoned, true));
            sent.extend(world.turn(switch, on, false));
            if !matches!(switch, Switch::HighLimit) {
                sent.push((switch, true, None));
            }
            acknowledged[switch as usize] = on;
            if world.random.random_bool(0.3) {
                let leader = world.by_rank()[0];
                world.machines[leader].kill();
                world.start([leader]);
                world.until_open(0..REPLICAS);
            }
            for attempt @ (switch, asked, _) in sent.clone() {
                let holds = acknowledged[switch as usize];
                match (world.attempt(attempt), switch) {
                    (Reply::TurnedBack(_), _) => assert_ne!(asked, holds, "{attempt:?}"),
                    (_, Switch::Auditor) => assert_eq!(world.has_role(AUDITOR), holds),
                    (_, Switch::Mirror) => assert_eq!(world.has_role(MIRROR), holds),
                    (reply, _) => {
                        let unchanged = vec![AccountChangeOutcome::Unchanged];
                        assert_eq!(reply, Reply::AccountChanges(unchanged), "{attempt:?}");
                    }
                }
            }
        }
    });
}
