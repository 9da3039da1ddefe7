//! The log keeps what it synced, and never takes damage for its end.

use std::sync::Arc;

use kedge_store::{
    Disk, Entry, Error, FileSource, Index, LEDGER, Log, MemoryDisk, Payload, Result, SET_ASIDE,
    Tail,
};

use kedge_trust::Format;

use crate::fixture::{Ledger, Node, entries_on, genesis_head, identity, members, tail};

/// Three open segments, with a change of leader and of members in the second.
fn ledger(format: Format) -> Ledger {
    let mut ledger = Ledger::in_format(format, 1, 4, 12);
    ledger.fill_segment(2);
    ledger.elect();
    ledger.push(Payload::Members(members(2).into()), None);
    ledger.fill_segment(6);
    ledger.pay(1);
    ledger.pay(1);
    ledger
}

fn create(format: Format, disk: &MemoryDisk) -> Log {
    Log::create(Arc::new(disk.clone()), genesis_head(format)).unwrap()
}

fn reopen(disk: &MemoryDisk) -> Log {
    Log::open(Arc::new(disk.clone()), &tail(disk)).unwrap()
}

fn written(format: Format, seed: u64, entries: &[Entry]) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    let mut log = create(format, &disk);
    log.append(entries).unwrap();
    log.sync().unwrap();
    disk
}

fn files(disk: &MemoryDisk) -> Vec<(String, bytes::Bytes)> {
    let read = |(name, length): (String, u64)| (name.clone(), disk.read(&name, 0..length).unwrap());
    let is_segment = |(name, _): &(String, u64)| name.ends_with(".segment");
    let listed = disk.list(LEDGER).unwrap();
    listed.into_iter().filter(is_segment).map(read).collect()
}

#[test]
fn a_tail_tells_where_the_log_stands() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let mut tail = tail(&written(format, 0, &entries));
        assert_eq!((tail.segments.len(), &tail.damage), (3, &None));
        assert_eq!(tail.last_id(), entries.last().map(|entry| entry.id));
        assert_eq!(
            tail.last_seqno(),
            entries.last().unwrap().block().unwrap().last()
        );
        assert_eq!(tail.membership().unwrap().1, members(2));
        assert!(tail.has_opened());
        tail.truncate_after(entries[1].id);
        assert_eq!(tail, Tail::new(genesis_head(format), entries[..2].to_vec()));
        assert_eq!(tail.membership().unwrap().1, members(3));
        assert!(!tail.has_opened());
    }
}

#[test]
fn synced_entries_survive_a_power_loss_at_any_write() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let whole = written(format, 0, &entries);
        for (seed, writes) in (0..30).flat_map(|seed| (0..40).map(move |writes| (seed, writes))) {
            let disk = MemoryDisk::new(seed * 100 + writes);
            let mut log = create(format, &disk);
            disk.fail_after(writes);
            let mut store = |run: &[Entry]| log.append(run).and_then(|()| log.sync());
            let runs = entries.chunks(1 + seed as usize % 4);
            let synced = runs.take_while(|run| store(run).is_ok()).flatten().count();

            let (disk, story) = (disk.power_loss(), format!("seed {seed}, {writes} writes"));
            let found = entries_on(&disk);
            assert_eq!(tail(&disk).damage, None, "{story}");
            assert!(
                found.len() >= synced && entries.starts_with(&found),
                "{story}"
            );
            reopen(&disk).append(&entries[found.len()..]).unwrap();
            assert_eq!(files(&disk), files(&whole), "{story}");
        }
    }
}

#[test]
fn opening_makes_durable_what_a_killed_process_left_unsynced() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for seed in 0..20 {
            let disk = MemoryDisk::new(seed);
            create(format, &disk).append(&entries).unwrap();
            reopen(&disk.restart());
            assert_eq!(entries_on(&disk.power_loss()), entries, "seed {seed}");
        }
    }
}

#[test]
fn a_restart_after_a_failed_sync_counts_nothing_that_is_only_in_memory() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for (seed, synced) in (0..5).flat_map(|seed| (0..entries.len()).map(move |n| (seed, n))) {
            let disk = written(format, seed, &entries[..synced]);
            let mut log = reopen(&disk);
            disk.fail_once_after(1);
            let stored = log.append(&entries[synced..=synced]);
            assert!(stored.and_then(|()| log.sync()).is_err());

            let disk = disk.restart();
            assert_eq!(reopen(&disk).last_id(), Some(entries[synced].id));
            let found = entries_on(&disk.power_loss());
            assert_eq!(found, entries[..=synced], "seed {seed}, entry {synced}");
        }
    }
}

#[test]
fn a_running_log_finds_a_bit_that_has_flipped_anywhere_in_its_last_file() {
    let entries = ledger(Format::NEWEST).entries();
    let (name, bytes) = files(&written(Format::NEWEST, 0, &entries)).pop().unwrap();
    for byte in (0..bytes.len() as u64).step_by(7) {
        let disk = written(Format::NEWEST, 0, &entries);
        let mut log = reopen(&disk);
        (0..3).for_each(|_| log.check_in_place().unwrap());
        disk.flip_bit(&name, 8 * byte).unwrap();
        assert!(
            matches!(log.check_in_place(), Err(Error::Damaged { .. })),
            "{byte}"
        );
        assert!(matches!(log.sync(), Err(Error::Poisoned)));
    }
}

#[test]
fn a_log_that_grows_between_all_checks_is_still_read_again_from_its_start() {
    let entries = ledger(Format::NEWEST).entries();
    let mut cases = 0;
    for count in 1..entries.len() {
        let disk = written(Format::NEWEST, 0, &entries[..count]);
        let mut log = reopen(&disk);
        log.check_in_place().unwrap();
        let (name, bytes) = files(&disk).pop().unwrap();
        log.append(&entries[count..=count]).unwrap();
        log.sync().unwrap();
        if files(&disk).pop().unwrap().0 == name {
            disk.flip_bit(&name, 8 * (bytes.len() as u64 - 1)).unwrap();
            let checked = log.check_in_place();
            assert!(matches!(checked, Err(Error::Damaged { .. })), "{count}");
            cases += 1;
        }
    }
    assert!(cases > 1);
}

#[test]
fn a_log_is_cut_where_its_entries_lie_however_they_were_encoded() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let disk = written(format, 0, &entries[..3]);
        // The same head, with its epoch as a varint of two bytes.
        let padded = |file: &mut Vec<u8>| {
            let length = genesis_head(format).encode().len() + 1;
            file.splice(32..33, [0x80, 0]);
            file[4..8].copy_from_slice(&(length as u32 - 16).to_be_bytes());
            for (place, covered) in [(8, 16..length), (12, 0..12)] {
                let checksum = crc32fast::hash(&file[covered]);
                file[place..place + 4].copy_from_slice(&checksum.to_be_bytes());
            }
        };
        let name = genesis_head(format).open_name().to_string();
        disk.tamper(&name, padded).unwrap();
        let mut log = reopen(&disk);
        assert_eq!(entries_on(&disk), entries[..3]);
        log.truncate_after(Some(Index(1))).unwrap();
        assert_eq!(entries_on(&disk), entries[..2]);
    }
}

#[test]
fn a_truncated_log_is_the_log_that_never_went_further() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for kept in 0..=entries.len() {
            let disk = written(format, 0, &entries);
            let mut log = reopen(&disk);
            log.truncate_after(entries[..kept].last().map(|entry| entry.id.index))
                .unwrap();
            assert_eq!(files(&disk), files(&written(format, 0, &entries[..kept])));
            log.append(&entries[kept..]).unwrap();
            assert_eq!(files(&disk), files(&written(format, 0, &entries)));
        }
    }
}

#[test]
fn a_crash_while_truncating_leaves_a_clean_prefix() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for (seed, writes) in (0..20).flat_map(|seed| (0..8).map(move |writes| (seed, writes))) {
            let disk = written(format, seed, &entries);
            let mut log = reopen(&disk);
            disk.fail_after(writes);
            let done = log.truncate_after(Some(Index(2))).is_ok();
            let (disk, story) = (disk.power_loss(), format!("seed {seed}, {writes} writes"));
            let found = entries_on(&disk);
            assert_eq!(tail(&disk).damage, None, "{story}");
            assert!(entries.starts_with(&found) && found.len() >= 3, "{story}");
            assert!(!done || found.len() == 3, "{story}");
        }
    }
}

#[test]
fn no_flipped_bit_passes_for_the_end_of_the_log() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let whole = written(format, 0, &entries);
        for (name, length) in whole.list(LEDGER).unwrap() {
            for byte in 0..length {
                let disk = whole.backup();
                disk.flip_bit(&name, byte * 8 + byte % 8).unwrap();
                match Tail::read(&disk, &identity()) {
                    Ok(Some(tail)) => {
                        assert_eq!(
                            tail.damage.as_ref().map(|at| &at.file),
                            Some(&name),
                            "{byte}"
                        );
                        assert!(
                            tail.entries()
                                .zip(&entries)
                                .all(|(found, due)| found == due)
                        );
                    }
                    other => assert!(matches!(other, Err(Error::Damaged { .. })), "{name} {byte}"),
                }
            }
        }
    }
}

#[test]
fn zeros_in_a_reference_do_not_make_rot_pass_for_an_unfinished_write() {
    for format in Format::ALL {
        let mut ledger = Ledger::in_format(format, 1, 4, 1000);
        ledger.pay_for(0, 3, |_| "\0".repeat(1024));
        let entries = ledger.entries();
        let whole = written(format, 0, &entries);
        let (name, length) = whole.list(LEDGER).unwrap().remove(0);
        let start = length - entries.last().unwrap().encoded_len() as u64;
        for byte in start..length {
            let disk = whole.backup();
            disk.flip_bit(&name, byte * 8 + byte % 8).unwrap();
            assert!(tail(&disk).damage.is_some(), "{byte}");
        }
        let disk = unsynced(format, &entries);
        let last_sector = (length as usize - 1) / 512 * 512;
        (disk.tamper(&name, |file| file[last_sector - 512..].fill(0))).unwrap();
        assert!(tail(&disk).torn.is_some());
    }
}

/// A log whose last entry was written, and its process killed before the sync.
fn unsynced(format: Format, entries: &[Entry]) -> MemoryDisk {
    let (last, earlier) = entries.split_last().unwrap();
    let disk = written(format, 0, earlier);
    reopen(&disk).append(std::slice::from_ref(last)).unwrap();
    disk.restart()
}

fn flip_the_last_byte(disk: &MemoryDisk) {
    let (name, length) = disk.list(LEDGER).unwrap().pop().unwrap();
    disk.flip_bit(&name, length * 8 - 1).unwrap();
}

#[test]
fn only_the_sync_tells_rot_from_an_unfinished_write_whatever_the_references() {
    let kinds: [fn(usize) -> String; 4] = [
        |_| "\0".repeat(512) + "x",
        |_| "\0".repeat(512) + "xx",
        |n| ["\0", "x"][n % 2].repeat(1024),
        |n| "\0x".repeat(512 - n % 2),
    ];
    for reference in kinds {
        let (format, mut ledger) = (
            Format::NEWEST,
            Ledger::in_format(Format::NEWEST, 1, 4, 1000),
        );
        ledger.pay_for(0, 600, reference);
        let entries = ledger.entries();
        let (synced, reopened) = (written(format, 0, &entries), unsynced(format, &entries));
        reopen(&reopened);
        for disk in [synced.power_loss(), reopened.power_loss()] {
            flip_the_last_byte(&disk);
            assert!(tail(&disk).damage.is_some());
        }
        let whole = unsynced(format, &entries);
        let (name, length) = whole.list(LEDGER).unwrap().remove(0);
        for sector in (length as usize / 512 - 20..length as usize / 512).map(|at| at * 512) {
            let disk = whole.backup();
            (disk.tamper(&name, |file| file[sector..sector + 512].fill(0))).unwrap();
            assert_eq!(tail(&disk).damage, None, "{sector}");
        }
    }
}

#[test]
fn a_write_in_the_place_of_truncated_zeros_may_be_unfinished() {
    let (format, mut ledger) = (
        Format::NEWEST,
        Ledger::in_format(Format::NEWEST, 1, 4, 1000),
    );
    (0..2).for_each(|_| ledger.pay_for(0, 3, |_| "\0".repeat(1024)));
    let entries = ledger.entries();
    let (last, kept) = entries.split_last().unwrap();
    let disk = written(format, 0, &entries);
    let mut log = reopen(&disk);
    (log.truncate_after(kept.last().map(|entry| entry.id.index))).unwrap();
    let rotten = disk.backup();
    flip_the_last_byte(&rotten);
    assert!(tail(&rotten).damage.is_some());
    log.append(std::slice::from_ref(last)).unwrap();
    let (name, length) = disk.list(LEDGER).unwrap().remove(0);
    let lost = (length as usize / 512 - 2) * 512;
    disk.tamper(&name, |file| file[lost..].fill(0)).unwrap();
    assert!(tail(&disk).torn.is_some());
}

#[test]
fn an_unfinished_write_does_not_excuse_rot_in_the_entry_before_it() {
    let (format, mut ledger) = (
        Format::NEWEST,
        Ledger::in_format(Format::NEWEST, 1, 4, 1000),
    );
    ledger.pay(8);
    let disk = written(format, 0, &ledger.entries());
    flip_the_last_byte(&disk);
    let (name, _) = disk.list(LEDGER).unwrap().remove(0);
    disk.tamper(&name, |file| file.extend([0; 2000])).unwrap();
    assert!(tail(&disk).damage.is_some());
}

#[test]
fn nor_do_they_in_a_batch_in_which_some_fill_whole_sectors() {
    for (format, longer) in Format::ALL.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        // With one of these lengths, the references begin at every offset of a sector.
        let mut ledger = Ledger::in_format(format, 1, 4, 1000);
        ledger.pay_for(0, 900, |n| "\0".repeat(1024 - longer * (n % 2)));
        let disk = written(format, 0, &ledger.entries());
        let (name, length) = disk.list(LEDGER).unwrap().remove(0);
        disk.flip_bit(&name, (length - 3) * 8).unwrap();
        assert!(tail(&disk).damage.is_some(), "format {format}");
    }
}

#[test]
fn a_sector_that_is_lost_from_a_long_reference_is_an_unfinished_write() {
    for format in Format::ALL {
        let mut ledger = Ledger::in_format(format, 1, 4, 1000);
        ledger.pay_for(0, 20, |n| "x".repeat(1024 - n));
        let entries = ledger.entries();
        let whole = written(format, 0, &entries);
        let (name, length) = whole.list(LEDGER).unwrap().remove(0);
        let start = length as usize - entries.last().unwrap().encoded_len();
        for sector in ((start + 16).next_multiple_of(512)..length as usize - 512).step_by(512) {
            let disk = whole.backup();
            (disk.tamper(&name, |file| file[sector..sector + 512].fill(0))).unwrap();
            assert!(tail(&disk).torn.is_some(), "{sector}");
        }
    }
}

#[test]
fn a_hole_or_a_missing_file_in_mid_log_is_damage() {
    for format in Format::ALL {
        let whole = written(format, 0, &ledger(format).entries());
        let listed = whole.list(LEDGER).unwrap();
        let has_damage = |spoil: &dyn Fn(&MemoryDisk) -> std::io::Result<()>| {
            let disk = whole.backup();
            spoil(&disk).unwrap();
            tail(&disk).damage.is_some()
        };
        let (middle, last) = (&listed[1].0, &listed[2].0);
        let body = tail(&whole).segments[2].head.encode().len();
        assert!(has_damage(&|disk| disk.remove(middle)));
        assert!(has_damage(
            &|disk| disk.tamper(middle, |file| file.truncate(file.len() - 9))
        ));
        assert!(has_damage(
            &|disk| disk.tamper(last, |file| file[body..body + 99].fill(0))
        ));
    }
}

#[test]
fn any_lost_sector_is_an_unfinished_write_or_is_filled_from_another_log() {
    let format = Format::NEWEST;
    let mut ledger = Ledger::in_format(format, 1, 4, 1000);
    (0..6).for_each(|_| ledger.pay(8));
    let mut entries = ledger.entries();
    let last = entries.last().unwrap().id;
    let blank = |more| Entry {
        id: kedge_store::EntryId {
            index: Index(last.index.0 + more),
            ..last
        },
        payload: Payload::Blank,
    };
    entries.extend((1..60).map(blank));
    let whole = written(format, 0, &entries);
    let (name, length) = whole.list(LEDGER).unwrap().remove(0);
    let (mut torn, mut filled) = (0, 0);
    for start in (512..length as usize - 512).step_by(512) {
        let disk = whole.backup();
        let lose = |file: &mut Vec<u8>| file[start..start + 512].fill(0);
        disk.tamper(&name, lose).unwrap();
        let own = tail(&disk);
        let Some(damage) = &own.damage else {
            let kept = entries_on(&disk);
            assert!(own.torn.is_some() && entries.starts_with(&kept), "{start}");
            torn += 1;
            continue;
        };
        let hole = kedge_store::Hole::at(&disk, damage).unwrap();
        assert!(!hole.fill(&disk, &own, &own).unwrap());
        assert!(hole.fill(&disk, &own, &tail(&whole)).unwrap());
        assert_eq!(tail(&disk), tail(&whole), "{start}");
        filled += 1;
    }
    assert!(torn > 0 && filled > 0, "{torn} torn, {filled} filled");
}

#[test]
fn junk_after_the_last_entry_is_dropped() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for junk in [vec![0; 5000], vec![0xFF; 3], b"junk".repeat(999)] {
            let disk = written(format, 0, &entries);
            let (last, _) = disk.list(LEDGER).unwrap().pop().unwrap();
            disk.tamper(&last, |file| file.extend(junk)).unwrap();
            assert_eq!(
                (entries_on(&disk), tail(&disk).damage),
                (entries.clone(), None)
            );
        }
    }
}

#[test]
fn a_damaged_log_is_set_aside_before_it_is_cut() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let disk = written(format, 0, &entries);
        let (middle, length) = disk.list(LEDGER).unwrap().remove(1);
        disk.flip_bit(&middle, length * 8 - 1).unwrap();
        let valid = entries_on(&disk).len();
        reopen(&disk).append(&entries[valid..]).unwrap();
        assert_eq!(files(&disk), files(&written(format, 0, &entries)));
        assert_eq!(disk.list(SET_ASIDE).unwrap().len(), 2);
    }
}

#[test]
fn a_crash_while_replacing_leaves_the_old_log_or_the_new() {
    for format in Format::ALL {
        let mut ledger = ledger(format);
        let old = ledger.entries();
        (0..3).for_each(|_| ledger.fill_segment(6));
        let mut new = tail(&written(format, 0, &ledger.entries()));
        new.segments.drain(..4);
        for (seed, writes) in (0..10).flat_map(|seed| (0..35).map(move |writes| (seed, writes))) {
            let disk = written(format, seed, &old);
            disk.fail_after(writes);
            let done = Log::replace(Arc::new(disk.clone()), &new).is_ok();
            assert!(done || writes < 34);
            let (disk, story) = (disk.power_loss(), format!("seed {seed}, {writes} writes"));
            let found = tail(&disk);
            assert_eq!(found.damage, None, "{story}");
            reopen(&disk);
            assert_eq!(tail(&disk).segments[0], found.segments[0], "{story}");
            if done || entries_on(&disk) != old {
                assert_eq!(found.segments[0], new.segments[0], "{story}");
                assert_eq!(disk.list(SET_ASIDE).unwrap().len(), 3, "{story}");
            }
        }
    }
}

#[test]
fn entries_that_do_not_follow_are_refused_whole() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let disk = written(format, 0, &entries[..3]);
        let mut log = reopen(&disk);
        let misplaced = Entry {
            id: entries[3].id,
            ..entries[1].clone()
        };
        for run in [
            vec![entries[3].clone(), entries[3].clone()],
            vec![misplaced],
        ] {
            assert!(matches!(log.append(&run), Err(Error::OutOfOrder(_))));
            assert_eq!(entries_on(&disk), entries[..3]);
        }
        log.append(&entries[3..]).unwrap();
    }
}

#[test]
fn a_failed_sync_is_never_retried() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        let disk = MemoryDisk::new(0);
        let mut log = create(format, &disk);
        log.append(&entries[..2]).unwrap();
        disk.fail_once_after(0);
        assert!(matches!(log.sync(), Err(Error::Io { .. })));
        assert!(matches!(log.sync(), Err(Error::Poisoned)));
        assert!(matches!(log.append(&entries[2..]), Err(Error::Poisoned)));
    }
}

#[test]
fn a_full_disk_loses_no_synced_entry() {
    for format in Format::ALL {
        let entries = ledger(format).entries();
        for room in (0..written(format, 0, &entries).used()).step_by(37) {
            let disk = MemoryDisk::new(room);
            let mut log = create(format, &disk);
            disk.set_capacity(room);
            let mut store = |run| -> Result<()> { log.append(run).and_then(|()| log.sync()) };
            let synced = entries
                .chunks(1)
                .take_while(|run| store(run).is_ok())
                .count();
            let disk = disk.restart();
            disk.set_capacity(u64::MAX);
            let found = entries_on(&disk).len();
            assert!(
                found >= synced && tail(&disk).damage.is_none(),
                "{room} bytes"
            );
            reopen(&disk).append(&entries[found..]).unwrap();
            assert_eq!(entries_on(&disk), entries);
        }
    }
}

/// The disk of a node that seals a segment just after each of its first listings.
struct Sealing(MemoryDisk, std::sync::Mutex<(Node, std::ops::Range<usize>)>);

impl FileSource for Sealing {
    fn label(&self) -> String {
        self.0.label()
    }

    fn list(&self, folder: &str) -> std::io::Result<Vec<(String, u64)>> {
        let (listed, (node, seals)) = (self.0.list(folder), &mut *self.1.lock().unwrap());
        if seals.next().is_some() {
            node.snapshot().unwrap();
        }
        listed
    }

    fn read(&self, name: &str, range: std::ops::Range<u64>) -> std::io::Result<bytes::Bytes> {
        self.0.read(name, range)
    }
}

#[test]
fn a_log_is_read_whole_although_one_segment_after_another_is_sealed_meanwhile() {
    for format in Format::ALL {
        let disk = MemoryDisk::new(0);
        let node = Node::new(disk.clone(), Ledger::in_format(format, 1, 4, 12));
        let read = tail(&Sealing(disk.clone(), (node, 0..20).into()));
        assert!(read.head().previous.is_some());
        assert_eq!(read, tail(&disk));
    }
}
