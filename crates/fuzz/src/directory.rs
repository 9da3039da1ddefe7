//! A whole data directory in which one frame of one segment, snapshot or note is the input.
//!
//! The frame gets a right length and checksums, and a sealed segment's offsets are moved to match,
//! as a forger would do. Every reader then runs, and must refuse or give the true answer.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kedge_history::{History, Maintenance, Pace, Settings, Vetted};
use kedge_local::lost;
use kedge_restore::{Options, Sources, audit, inspect, own_log, restore};
use kedge_store::{Hole, MemoryDisk, ReplicaId, Sealed, SegmentName, Tail, write_atomic};
use kedge_trust::{Format, Seqno};

use crate::sample::{Sample, samples};
use crate::{pick, picking};

// The frame of docs/formats/segments.md.
pub const HEADER: usize = 16;
const MARKER: &[u8] = b"\xffK";

struct Frame {
    sample: &'static Sample,
    file: &'static str,
    bytes: Range<usize>,
}

/// Of each sample. One byte could not pick among them all.
static FRAMES: LazyLock<Vec<Vec<Frame>>> = LazyLock::new(|| samples().map(frames_of).collect());

/// Every frame but most entries, which are alike and would crowd the rest out.
fn frames_of(sample: &'static Sample) -> Vec<Frame> {
    let mut frames = Vec::new();
    for (file, bytes) in &sample.files {
        let (mut start, mut entries) = (0, 0);
        while bytes[start..].starts_with(MARKER) {
            let end = start
                + HEADER
                + u32::from_be_bytes(bytes[start + 4..][..4].try_into().unwrap()) as usize;
            let is_entry = bytes[start + 2] == b'E';
            entries += usize::from(is_entry);
            if !is_entry || entries <= 2 || file.contains("-open-") {
                frames.push(Frame {
                    sample,
                    file,
                    bytes: start..end,
                });
            }
            start = end;
        }
    }
    frames
}

pub fn seeds<const SAMPLE: usize>() -> Vec<Vec<u8>> {
    picking(
        FRAMES[SAMPLE]
            .iter()
            .map(|frame| &frame.sample.files[frame.file][frame.bytes.clone()][HEADER..]),
    )
}

pub fn run<const SAMPLE: usize>(input: &[u8]) {
    let Some((frame, body)) = pick(&FRAMES[SAMPLE], input) else {
        return;
    };
    let sample = frame.sample;
    let (disk, forged) = (Arc::new(MemoryDisk::new(0)), forge(frame, body));
    // Without the snapshots after it, a segment's delta is on the path of every restore.
    let needed_from = SegmentName::parse(frame.file).map_or(Seqno(u64::MAX), |name| name.first());
    let is_later = |name: &str| {
        name.ends_with(".snapshot") && *name >= *kedge_store::snapshot::name(needed_from)
    };
    for (name, bytes) in sample.files.iter().filter(|(name, _)| !is_later(name)) {
        write_atomic(
            &*disk,
            name,
            if name == frame.file { &forged } else { bytes },
        )
        .unwrap();
    }
    mends_and_sets_aside(sample, Arc::new(disk.backup()));
    restores_only_the_true_state(sample, &disk);
    serves_only_the_true_history(sample, disk);
}

/// These only have to end, since a restore verifies whatever they leave.
fn mends_and_sets_aside(sample: &Sample, shared: Arc<MemoryDisk>) {
    let disk = &*shared;
    if let Ok(Some(own)) = Tail::read(disk, &sample.anchor.fingerprint())
        && let Some(hole) = own
            .damage
            .as_ref()
            .and_then(|damage| Hole::at(disk, damage))
    {
        drop(hole.fill(disk, &own, &own));
    }
    drop(lost::note_beyond_given(disk, sample.chain.links(), &[]));
    let began = sample.chain.links().last().map(|link| link.claims().last);
    let kept = lost::Kept::AtLeast(began.unwrap_or_default().next());
    let listing = lost::Listing::beyond(shared, &kept, &[]);
    for log in listing.unwrap_or_default().logs {
        drop(log.read(|_, _| Ok::<_, kedge_store::Error>(())));
    }
}

fn restores_only_the_true_state(sample: &Sample, disk: &Arc<MemoryDisk>) {
    let (sources, anchor) = (Sources::one(disk.clone()), &sample.anchor);
    let inspected = inspect(
        Some(&**disk),
        &sources,
        anchor,
        usize::MAX,
        &Options::default(),
    );
    let mut reports = vec![inspected.ok().and_then(|found| found.recovery)];
    if let Ok(tail) = own_log(&**disk, anchor) {
        let in_full = Options {
            full_replay: true,
            ..Options::default()
        };
        let replayed =
            restore(&sources, anchor, &tail, &in_full).and_then(|restored| restored.finish(&tail));
        reports.push(replayed.ok().map(|finished| finished.report));
        reports.push(
            audit(
                Some(&**disk),
                &sources,
                anchor,
                (Seqno(1), None),
                &Options::default(),
            )
            .ok()
            .map(|audit| audit.report),
        );
    }
    assert!(
        reports
            .iter()
            .flatten()
            .all(|report| report.state_digest == sample.digest)
    );
}

fn serves_only_the_true_history(sample: &Sample, disk: Arc<MemoryDisk>) {
    let (chain, open) = (sample.chain.clone(), sample.open.clone());
    let history = History::new(disk, None, chain, open, Vetted::default());
    let banks_page = || {
        history
            .page(Seqno(1), usize::MAX, Some("bank01"))
            .map(|page| page.leaves)
            .ok()
    };
    let before_the_scrub = banks_page();
    for (_, sealed, _) in &sample.segments {
        let (seqno, truth) = (
            sealed.first(),
            &sample.leaves[sealed.first().index() as usize..],
        );
        if let Ok(page) = history.page(seqno, 10, None) {
            assert_eq!(page.leaves, truth[..10.min(page.leaves.len())]);
        }
        if let Ok(blocks) = history.blocks_from(seqno, 1 << 20) {
            assert!(
                blocks
                    .iter()
                    .flat_map(|block| block.leaves())
                    .zip(truth)
                    .all(|(leaf, truth)| leaf == truth)
            );
        }
        let _ = history.sidecar(seqno);
    }
    let settings = Settings {
        is_first_epoch: true,
        only_reads_archive: false,
        id: ReplicaId(0),
        disk_budget: None,
        counts: true,
        is_intact: true,
    };
    let (maintenance, now) = (Maintenance::new(&history, settings), Duration::ZERO);
    maintenance.hear(&history, Vec::new(), None, now);
    for mut worker in maintenance.workers(&history) {
        let _ = (0..40).find(|_| worker.step(&history, now) == Pace::Idle);
    }
    if let Some((before, after)) = before_the_scrub.zip(banks_page()) {
        assert_eq!(before, after);
    }
}

/// The file with `body` in that frame, and everything around it made to fit.
fn forge(frame: &Frame, body: &[u8]) -> Vec<u8> {
    let (original, Range { start, end }) = (&frame.sample.files[frame.file], frame.bytes.clone());
    let mut file = original[..start].to_vec();
    put_frame(&mut file, &original[start..], body);
    let Ok(sealed) = Sealed::parse(frame.file, original) else {
        return [&file, &original[end..]].concat();
    };
    let mut summary = sealed.summary().clone();
    let at = &mut summary.offsets;
    if start as u64 == at.summary {
        let length = (file.len() - start) as u64;
        match summary.head.format {
            Format::V1 => put_frame(&mut file, &original[end..], &length.to_be_bytes()),
            _ => file.extend_from_slice(&original[end..]),
        }
    } else if (start as u64) < at.summary {
        let moved_end = file.len() as u64;
        file.extend_from_slice(&original[end..at.summary as usize]);
        for offset in [
            &mut at.entries,
            &mut at.index,
            &mut at.terms,
            &mut at.slice,
            &mut at.delta,
            &mut at.manifest,
            &mut at.summary,
        ] {
            *offset = offset
                .checked_sub(end as u64)
                .map_or(*offset, |past| moved_end + past);
        }
        summary.encode(&mut file);
    }
    file
}

/// Appends a frame of the kind that `like` begins with.
pub fn put_frame(file: &mut Vec<u8>, like: &[u8], body: &[u8]) {
    let header = [
        &like[..4],
        &(body.len() as u32).to_be_bytes(),
        &crc32fast::hash(body).to_be_bytes(),
    ]
    .concat();
    file.extend([&header[..], &crc32fast::hash(&header).to_be_bytes(), body].concat());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise every input would die at a checksum, and the target would test nothing.
    #[test]
    fn forging_a_frame_with_its_own_body_gives_the_original_file() {
        for (frames, seeds) in FRAMES.iter().zip([seeds::<0>(), seeds::<1>()]) {
            assert!(frames.len() <= 256);
            for (frame, seed) in frames.iter().zip(seeds) {
                let original = &frame.sample.files[frame.file];
                assert!(forge(frame, &seed[1..]) == *original, "{}", frame.file);
            }
        }
    }
}
