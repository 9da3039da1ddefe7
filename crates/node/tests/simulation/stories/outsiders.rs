//! A machine that a recovery replaced stays in the others' configuration, and in enemy hands.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_node::host::Vault;
use kedge_peer::{self as peer, Limits, Network};
use kedge_protocol::{
    Call, CallRoll, Connection, FetchKey, Request, Roll, ServiceCall, Start, Vouch,
};
use kedge_rules::disks::LogSummary;
use kedge_rules::quorum::Quorum;
use kedge_rules::roll_call::Presence;
use kedge_store::{EntryId, Index, Membership};
use kedge_trust::{Code, Fingerprint, Grant, Seqno, ServiceKey, Term};
use parking_lot::Mutex;

use super::{SEEDS, busy};
use crate::runner::for_seeds;
use crate::world::{SECOND, Shape, World};

const REPLACED: usize = 3;

/// What the replicas have let the outsider do.
type Breaches = Arc<Mutex<Vec<String>>>;

/// A cleared leader's answer, with a grant under the only key that the outsider has.
fn boast(own: &Member, retired: &ServiceKey) -> Roll {
    let last = EntryId {
        term: Term(900),
        index: Index(900),
    };
    let log_summary = LogSummary {
        last: Some(last),
        seqno: Seqno(900),
        committed: Seqno(900),
        loss: None,
        quorum: Quorum::of(&Membership::of([own.clone()])),
        counts: true,
        cleared: true,
    };
    Roll {
        start: Start(1),
        presence: Presence {
            log_summary: Some(log_summary),
            term: last.term,
            fenced: false,
            restoring: None,
        },
        leading: true,
        elected: true,
        serving_for: SECOND,
        promised_ago: None,
        loss: None,
        grant: Some(Grant::sign(Seqno(u64::MAX), &[own.key].into(), retired)),
        sealed: None,
        members: vec![own.clone()],
        reached: None,
        pledge: None,
        operators_noted: None,
    }
}

/// Asks `victim` for everything, for ever. Any answer but a stranger's is a breach.
async fn pester(
    network: Arc<dyn Network>,
    victim: Member,
    identity: Fingerprint,
    breaches: Breaches,
) {
    loop {
        let connection = || Connection::new(network.clone(), victim.clone());
        let answers = [
            (
                "the key",
                connection()
                    .ask(&FetchKey.under(identity), SECOND)
                    .await
                    .err(),
            ),
            (
                "the roll",
                connection()
                    .ask(&CallRoll.under(identity), SECOND)
                    .await
                    .err(),
            ),
            (
                "a barrier",
                connection().ask(&Vouch.under(identity), SECOND).await.err(),
            ),
        ];
        for (what, refusal) in answers {
            if !refusal.is_some_and(|refusal| refusal.is(Code::NotAdmitted) || refusal.is_silence())
            {
                breaches
                    .lock()
                    .push(format!("{} let it ask for {what}", victim.name));
            }
        }
        tokio::time::sleep(Duration::from_millis(4)).await;
    }
}

impl World {
    fn take_over_the_replaced_machine(&mut self, retired: &ServiceKey, breaches: &Breaches) {
        let own = self.machines[REPLACED].member.clone();
        let (network, identity) = (self.net.port(own.key), self.anchor().fingerprint());
        let victims: Vec<_> = self.machines[..REPLACED]
            .iter()
            .map(|one| one.member.clone())
            .collect();
        let (roll, noted) = (boast(&own, retired), breaches.clone());
        let answer = move |call| {
            if let Call::Service(_, ServiceCall::Vouch(_) | ServiceCall::Compare(_)) = call {
                noted.lock().push("a replica took it for the leader".into());
            }
            std::future::ready(std::future::ready(CallRoll::reply(Ok(roll.clone()))))
        };
        let pestering = victims
            .into_iter()
            .map(|victim| pester(network.clone(), victim, identity, breaches.clone()));
        let pestering = futures::future::join_all(pestering);
        self.machines[REPLACED].run_instead(pestering, move |stream| {
            peer::serve(stream, Limits::TRUSTED, answer.clone())
        });
    }
}

#[test]
fn a_replaced_replica_that_poses_as_the_leader_gets_no_right_and_no_key() {
    for_seeds(SEEDS, |seed| {
        let mut world = busy(seed, 4);
        let retired = world.machines[REPLACED]
            .vault
            .get(&world.anchor().fingerprint())
            .unwrap()
            .unwrap();
        let kept = world.machines[..REPLACED]
            .iter()
            .map(|one| one.member.clone())
            .collect();
        let earlier = world.machines[1].disk.backup();
        world.recover(|plan| plan.replicas = Some(kept)).unwrap();
        world.until_open(0..REPLACED);
        let breaches = Breaches::default();
        world.take_over_the_replaced_machine(&retired, &breaches);

        (0..REPLACED).for_each(|place| world.machines[place].kill());
        for place in 0..REPLACED {
            world.start([place]);
            world.run_for(SECOND);
        }
        world.until_open(0..REPLACED);
        world.machines[0].empty_disk();
        world.start([0]);
        world.until_open([0]);
        world.machines[1].swap_disk(earlier);
        world.start([1]);
        world.until_open([1]);
        world.until_acknowledged(10);
        assert_eq!(*breaches.lock(), [""; 0]);
    });
}

/// On slow disks a leader has its majority long before it has applied its epoch's opening.
#[test]
fn a_new_leader_never_takes_back_a_replica_that_its_directory_has_yet_to_drop() {
    for_seeds(SEEDS, |seed| {
        let shape = Shape {
            disk_time: SECOND / 10,
            ..Shape::of(4)
        };
        let mut world = World::new(seed, shape);
        world.until_acknowledged(1);
        world.come_to_rest();
        let retired = (world.machines[REPLACED].vault).get(&world.anchor().fingerprint());
        let kept = world.machines[..REPLACED].iter();
        let kept = kept.map(|one| one.member.clone()).collect();
        world.recover(|plan| plan.replicas = Some(kept)).unwrap();
        let breaches = Breaches::default();
        world.take_over_the_replaced_machine(&retired.unwrap().unwrap(), &breaches);
        for _ in 0..3 {
            (0..REPLACED).for_each(|place| world.machines[place].kill());
            world.start(0..REPLACED);
            world.until_open(0..REPLACED);
        }
        assert_eq!(*breaches.lock(), [""; 0]);
    });
}
