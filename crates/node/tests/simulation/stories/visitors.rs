//! One operator's dry run lets an unlisted machine read the keepers' files, and nobody approves it.

use kedge_books::Change;
use kedge_protocol::steps::KeeperLook;
use kedge_protocol::{Connection, ListFiles, Request as _, TypedCall};
use kedge_store::LEDGER;
use kedge_trust::{Code, OwnKey};

use super::keepers::kept;
use crate::runner::for_seeds;
use crate::world::{Outcome, Process, SECOND, TICK, World};

fn run<T: Send + 'static>(world: &mut World, work: impl Future<Output = T> + Send + 'static) -> T {
    let process = Process::new(0);
    let mut task = process.spawn(work);
    loop {
        process.run_for(TICK);
        world.step();
        if let Outcome::Done(result) = task.outcome() {
            return result;
        }
    }
}

#[test]
fn a_dry_runs_machine_reads_only_until_its_operator_is_revoked() {
    for_seeds(0..2, |seed| {
        let mut world = kept(seed, 3, 0);
        let [key, visitor] = [53, 54].map(|byte| OwnKey::from_seed([byte; 32]).fingerprint());
        let connect = |world: &World, caller, keeper: usize| {
            Connection::new(world.net.port(caller), world.keepers[keeper].member.clone())
        };
        let refusals = |world: &mut World| {
            [0, 1, 2].map(|keeper| {
                let call = TypedCall::for_files(ListFiles(LEDGER.into()));
                let keeper = connect(world, visitor, keeper);
                let listed = run(world, async move { keeper.ask(&call, 5 * SECOND).await });
                listed.err().map(|refusal| refusal.code)
            })
        };
        world.change(&[0, 1, 2], vec![Change::AddOperator { key }]);
        world.run_for(SECOND);
        assert_eq!(refusals(&mut world), [Some(Code::NotAdmitted); 3]);

        for keeper in 0..3 {
            let look = KeeperLook {
                succession: None,
                visitors: vec![visitor],
                points: Default::default(),
            };
            let call = look.under(world.anchor().fingerprint());
            let keeper = connect(&world, key, keeper);
            let looking = async move { keeper.ask(&call, 5 * SECOND).await };
            run(&mut world, looking).unwrap();
        }
        assert_eq!(refusals(&mut world), [None; 3]);

        world.change(&[0, 1, 2], vec![Change::RevokeKey { key }]);
        world.run_for(SECOND);
        assert_eq!(refusals(&mut world), [Some(Code::NotAdmitted); 3]);
        world.finish();
    });
}
