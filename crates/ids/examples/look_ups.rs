//! What ids cost: bytes for each, merging, a restart, and look-ups of used and unused ones.
//!
//! `cargo run --release --example look_ups -- SEGMENTS`, each of 200,000 ids. It writes under TMPDIR.

#[path = "../tests/ids/lists.rs"]
mod lists;

use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_ids::{Files, Shelf, Upkeep};
use kedge_store::LocalDisk;
use kedge_store::ids::{IDS, SealedIds};
use kedge_trust::Seqno;

const EACH: u64 = 200_000;
const PROBES: u64 = 500_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let segments: u64 = std::env::args().nth(1).map_or(Ok(100), |it| it.parse())?;
    let (folder, count) = (tempfile::tempdir()?, segments * EACH);
    let files = Files {
        disk: Arc::new(LocalDisk::new(folder.path())),
        others: Vec::new(),
    };
    let (mut upkeep, mut sealed) = (Upkeep::new(Arc::default(), &[1; 32]), SealedIds::default());
    let mut merging = Duration::ZERO;
    for _ in 0..segments {
        let (segment, began) = (
            lists::seal(&*files.disk, &mut sealed, EACH, None),
            Instant::now(),
        );
        while upkeep.step(&files, &sealed, Duration::ZERO) {}
        merging += began.elapsed();
        files.disk.remove(&segment)?;
    }
    drop(upkeep);
    let listed = files.disk.list(IDS)?;
    let runs = listed
        .iter()
        .filter(|(name, _)| name.ends_with(".run"))
        .count();
    let bytes: u64 = listed.iter().map(|(_, length)| length).sum();
    println!(
        "{count} ids in {runs} runs: {:.2} bytes of disk each",
        bytes as f64 / count as f64
    );
    println!("upkeep: {:?} for each id", merging.div_f64(count as f64));

    let (shelf, began) = (Arc::<Shelf>::default(), Instant::now());
    let mut upkeep = Upkeep::new(shelf.clone(), &[1; 32]);
    while !shelf.cover(&sealed).is_ready() {
        assert!(upkeep.step(&files, &sealed, Duration::ZERO));
    }
    let memory = shelf.memory_bytes() as f64 / count as f64;
    println!(
        "restart: {:?} for {memory:.2} bytes of memory each",
        began.elapsed()
    );

    let cover = shelf.cover(&sealed);
    for (what, seqnos) in [("unused", count + 1..2 * count), ("used", 1..count + 1)] {
        let seqnos = Vec::from_iter((0..PROBES).map(|_| rand::random_range(seqnos.clone())));
        let began = Instant::now();
        for seqno in seqnos {
            let found = cover.matches(&files, lists::fingerprint(seqno), None)?;
            assert_eq!(found.contains(&Seqno(seqno)), seqno <= count);
        }
        println!("{what} id: {:?}", began.elapsed().div_f64(PROBES as f64));
    }
    Ok(())
}
