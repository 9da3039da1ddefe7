//! A world that begins with the disks that release 0.1.0 left. `released/README.md` tells their story.

use std::fs;
use std::path::Path;

use kedge_books::Member;
use kedge_node::host::Vault;
use kedge_store::{FileSource, LEDGER, LocalDisk, PIECES, SNAPSHOTS, write_atomic};
use kedge_trust::{Anchor, Fingerprint, ServiceKey};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{Shape, World};

/// The key that this ledger lists.
const OPERATOR: Fingerprint = Fingerprint([0xAA; 32]);

impl World {
    /// No replica is running yet, and only the last resort can open them. The banks remember all that
    /// the released program told them.
    pub fn released(seed: u64) -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released");
        let read = |name: &str| fs::read(folder.join(name)).unwrap();
        let members: Vec<Member> = serde_json::from_slice(&read("replicas.json")).unwrap();
        let anchor = Anchor::from_pem(&read("service.pem")).unwrap();
        let key = ServiceKey::from_pem(read("service.key")).unwrap();
        let shape = Shape::of(members.len());
        let mut random = StdRng::seed_from_u64(seed);
        super::simulate_blocking_work(rand::Rng::random(&mut random), shape.disk_time);
        let mut world = Self::assemble(random, shape, members, anchor);
        world.operator.key = OPERATOR;
        for machine in &mut world.machines {
            machine.operator = OPERATOR;
            let old = LocalDisk::new(folder.join(&machine.member.name));
            for within in ["", LEDGER, SNAPSHOTS, PIECES] {
                for (name, length) in old.list(within).unwrap() {
                    write_atomic(&machine.disk, &name, &old.read(&name, 0..length).unwrap())
                        .unwrap();
                }
            }
            machine.vault.put(&key).unwrap();
        }
        let told = read("transactions.jsonl");
        let told = serde_json::Deserializer::from_slice(&told).into_iter();
        told.for_each(|transaction| world.banks.remember(transaction.unwrap()));
        world.turn_to_the_last_resort();
        world
    }
}
