//! Damage to the files on a disk.

use kedge_store::snapshot::{self, sidecar_name};
use kedge_store::{
    Disk, FileSource, LEDGER, MemoryDisk, Offsets, PIECES, SNAPSHOTS, Sealed, SegmentName,
};
use kedge_trust::{Link, ServiceKey, Sidecar};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Removes, damages or forges one snapshot, sidecar or piece, most often a recent one.
pub fn spoil_snapshots(disk: &MemoryDisk, random: &mut StdRng) {
    let mut snapshots = snapshot::list(disk).unwrap();
    match (random.random_range(0..5), snapshots.pop()) {
        (_, None) => {}
        (0, Some(_)) => spoil(disk, &files(disk, PIECES), random),
        (1, Some(_)) => spoil(disk, &files(disk, SNAPSHOTS), random),
        (2, Some(newest)) => forge(disk, &sidecar_name(&newest.name), random),
        (3, Some(newest)) => spoil(disk, &[newest.name], random),
        // Only the oldest is left, as in the worst disaster.
        (_, Some(newest)) => {
            let later = snapshots.iter().skip(1).chain([&newest]);
            later.for_each(|snapshot| drop(disk.remove(&snapshot.name)));
        }
    }
}

/// Damages, forges or cuts off what was derived in one of the newest sealed segments: its index,
/// terms, slice, delta, manifest or summary. Its transactions stay.
pub fn spoil_slices(disk: &MemoryDisk, random: &mut StdRng) {
    let mut names = files(disk, LEDGER);
    names.retain(|name| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. })));
    let open = |name: &String| Sealed::open_end(disk, name).ok();
    let newest = names[names.len().saturating_sub(8)..].choose(random);
    let Some((victim, other)) = newest
        .and_then(open)
        .zip(names.choose(random).and_then(open))
    else {
        return;
    };
    let (own, others) = (victim.summary().offsets, other.summary().offsets);
    let false_slice = disk
        .read(other.name(), others.terms..others.summary)
        .unwrap();
    let (way, at) = (
        random.random_range(0..3),
        random.random_range(own.index..victim.length()),
    );
    let spoil = |bytes: &mut Vec<u8>| match way {
        0 => bytes[at as usize] ^= 1,
        1 => bytes.truncate(at as usize),
        // Another segment's sections, with every checksum right.
        _ => {
            bytes.truncate(own.terms as usize);
            bytes.extend_from_slice(&false_slice);
            let moved = |offset: u64| offset - others.terms + own.terms;
            let mut summary = victim.summary().clone();
            summary.offsets = Offsets {
                slice: moved(others.slice),
                delta: moved(others.delta),
                manifest: moved(others.manifest),
                summary: moved(others.summary),
                ..own
            };
            summary.encode(bytes);
        }
    };
    disk.tamper(victim.name(), spoil).unwrap();
}

/// Removes, damages or falsifies one sealed segment, or puts another in its place.
pub fn spoil_history(disk: &MemoryDisk, random: &mut StdRng) {
    let mut names = files(disk, LEDGER);
    names.retain(|name| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. })));
    spoil(disk, &names, random);
}

/// Flips a bit in, or punches a hole into, an open segment or one of the node's notes.
pub fn spoil_log(disk: &MemoryDisk, random: &mut StdRng) {
    let mut names = open_segments(disk);
    if random.random_ratio(1, 4) {
        names = files(disk, "");
    }
    if let Some(name) = names.choose(random) {
        let has_hole = random.random();
        let rot = |bytes: &mut Vec<u8>| {
            let (at, middle) = (random.random_range(0..bytes.len()), bytes.len() / 2);
            match has_hole && bytes.len() > 4096 {
                true => bytes[at / 2..middle.min(at / 2 + 512)].fill(0),
                false => bytes[at] ^= 1 << (at % 8),
            }
        };
        disk.tamper(name, rot).unwrap();
    }
}

pub fn open_segments(disk: &MemoryDisk) -> Vec<String> {
    let mut names = files(disk, LEDGER);
    names.retain(|name| matches!(SegmentName::parse(name), Some(SegmentName::Open { .. })));
    names
}

pub fn files(disk: &MemoryDisk, folder: &str) -> Vec<String> {
    let listed = disk.list(folder).unwrap().into_iter();
    let whole = listed.filter(|(name, length)| *length > 0 && !name.ends_with(".partial"));
    whole.map(|(name, _)| name).collect()
}

fn spoil(disk: &MemoryDisk, names: &[String], random: &mut StdRng) {
    let Some(name) = names.choose(random) else {
        return;
    };
    tracing::info!("spoiling {name}");
    let at = random.random_range(0..disk.length(name).unwrap().max(1));
    // A disk that is doomed or full may refuse, which leaves the file as it was.
    let _ = match random.random_range(0..5) {
        0 if at > 0 => disk.flip_bit(name, at * 8),
        1 => disk.tamper(name, |bytes| bytes.truncate(at as usize)),
        2 => disk.tamper(name, |bytes| falsify(bytes, at as usize, random)),
        3 => {
            let other = disk.read(names.choose(random).unwrap(), 0..u64::MAX);
            other.and_then(|other| disk.tamper(name, |bytes| *bytes = other.to_vec()))
        }
        _ => disk.remove(name),
    };
}

/// Changes a bit in the body of the frame around byte `at`, and mends that frame's checksums. Only a
/// hash or a signature can then tell. The layout is that of docs/formats/data-directory.md.
fn falsify(bytes: &mut [u8], at: usize, random: &mut StdRng) {
    const HEADER: usize = 16;
    let frame_at = |start: usize| {
        let header = bytes.get(start..start + HEADER)?;
        let length = u32::from_be_bytes(header[4..8].try_into().unwrap()) as usize;
        let is_frame = header[12..] == crc32fast::hash(&header[..12]).to_be_bytes();
        Some(start..start + HEADER + length)
            .filter(|frame| is_frame && length > 0 && frame.end <= bytes.len())
    };
    let Some(frame) = (0..=at).rev().find_map(frame_at) else {
        return;
    };
    let (header, body) = bytes[frame].split_at_mut(HEADER);
    body[random.random_range(0..body.len())] ^= 1 << random.random_range(0..8);
    header[8..12].copy_from_slice(&crc32fast::hash(body).to_be_bytes());
    let check = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&check.to_be_bytes());
}

/// Leaves a sidecar well-formed, but with one link signed by a stranger.
fn forge(disk: &MemoryDisk, name: &str, random: &mut StdRng) {
    let forge = |bytes: &mut Vec<u8>| {
        if let Ok(mut sidecar) = Sidecar::from_bytes(bytes)
            && let Some(link) = sidecar.links.first_mut()
        {
            *link = Link::sign(link.claims(), &ServiceKey::from_seed(random.random()));
            *bytes = sidecar.to_bytes();
        }
    };
    let _ = disk.tamper(name, forge);
}
