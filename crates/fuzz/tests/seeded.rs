//! Every target, on seeded mutations of its well-formed inputs.
//!
//! `KEDGE_FUZZ_SEED` picks other mutations, and `KEDGE_FUZZ_TIMES` multiplies their number.
//! `KEDGE_FUZZ_TARGET` runs one target.

use std::panic::catch_unwind;

use kedge_fuzz::TARGETS;
use peak_alloc::PeakAlloc;
use rand::prelude::*;

#[global_allocator]
static MEMORY: PeakAlloc = PeakAlloc;

/// No input here is over 100 KB, whatever lengths it claims.
const MOST_MEMORY: usize = 16 << 20;

/// The largest numbers in the encodings that are in use, and a deeply nested CBOR array.
const EXTREMES: [&[u8]; 8] = [
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\x3f",
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff",
    b"\xff\xff\xff\x7f",
    b"\x9b\x00\x00\x00\x01\x00\x00\x00\x00",
    b"\x5b\x00\x00\x00\x01\x00\x00\x00\x00",
    &[0x81; 600],
];

fn mutate(input: &mut Vec<u8>, random: &mut StdRng) {
    // The first byte picks what the input stands in for, and counts lie near the start.
    let reach = if random.random_bool(0.4) {
        input.len().min(48)
    } else {
        input.len()
    };
    let at = random.random_range(1..reach.max(2)).min(input.len());
    let mut upto = |most: usize| input.len().min(at + random.random_range(1..=most));
    let (short, long) = (at..upto(1), at..upto(64));
    let extreme = EXTREMES[random.random_range(0..EXTREMES.len())];
    let byte = input.get(at).copied().unwrap_or_default();
    let (replaced, by) = match random.random_range(0..10) {
        0 | 1 => (short, vec![byte ^ (1 << random.random_range(0..8))]),
        2 => (short, vec![byte.wrapping_add(1)]),
        3 => (short, vec![byte.wrapping_sub(1)]),
        4 => (short, vec![0]),
        5 => (short, extreme.to_vec()),
        6 => (at..input.len().min(at + extreme.len()), extreme.to_vec()),
        7 => (long, Vec::new()),
        8 => (at..at, input[long].to_vec()),
        _ => (at..input.len(), Vec::new()),
    };
    input.splice(replaced, by);
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// One test, since the allocator counts for the whole process.
#[test]
fn no_input_panics_takes_much_memory_or_is_accepted_when_false() {
    let seed = setting("KEDGE_FUZZ_SEED", 1);
    let only = std::env::var("KEDGE_FUZZ_TARGET").unwrap_or_default();
    for target in TARGETS.iter().filter(|target| target.name.contains(&only)) {
        let (seeds, random) = ((target.seeds)(), &mut StdRng::seed_from_u64(seed));
        seeds.iter().for_each(|input| (target.run)(input));
        let runs = match target.name {
            "directory-2" | "directory-3" | "client" | "search" | "terms" => 600,
            "directory-4" => 100,
            "file" | "note" | "tally" => 5_000,
            _ => 20_000,
        };
        for run in 0..runs * setting("KEDGE_FUZZ_TIMES", 1) {
            let mut input = seeds.choose(random).unwrap().clone();
            (0..[1, 1, 2, 4][run as usize % 4]).for_each(|_| mutate(&mut input, random));
            let before = MEMORY.current_usage();
            MEMORY.reset_peak_usage();
            let survived = catch_unwind(|| (target.run)(&input)).is_ok();
            let used = MEMORY.peak_usage().saturating_sub(before);
            assert!(
                survived && used < MOST_MEMORY,
                "{}, seed {seed}, run {run}, {used} bytes used: {input:02x?}",
                target.name
            );
        }
    }
}
