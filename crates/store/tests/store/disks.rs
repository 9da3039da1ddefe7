//! The real disk and the fake one agree, and the fake one is as cruel as it claims.

use std::{collections::BTreeSet, io};

use kedge_store::{
    Disk, Error, FileSource, HighWaterMark, LocalDisk, MemoryDisk, remove_partial_files,
    write_atomic,
};
use kedge_trust::Seqno;

use crate::fixture::identity;

fn behaves_as_a_disk(disk: &dyn Disk) {
    assert_eq!(disk.list("ledger").unwrap(), []);
    let mut file = disk.create("ledger/b").unwrap();
    file.append(b"hello world").unwrap();
    file.truncate(5).unwrap();
    file.append(b"!").unwrap();
    disk.open("ledger/b").unwrap().append(b"?").unwrap();
    write_atomic(disk, "ledger/a", b"one").unwrap();
    write_atomic(disk, "ledger/deeper/c", b"").unwrap();
    let listed = [("ledger/a".to_owned(), 3), ("ledger/b".to_owned(), 7)];
    assert_eq!(disk.list("ledger").unwrap(), listed);
    assert_eq!(disk.read("ledger/b", 3..u64::MAX).unwrap(), "lo!?");
    assert_eq!(disk.read("ledger/b", u64::MAX - 1..u64::MAX).unwrap(), "");
    disk.rename("ledger/b", "ledger/a").unwrap();
    assert_eq!(disk.length("ledger/a").unwrap(), 7);
    disk.remove("ledger/a").unwrap();
    let gone = disk.read("ledger/a", 0..1).unwrap_err();
    assert_eq!(gone.kind(), io::ErrorKind::NotFound);
}

#[test]
fn the_fake_disk_behaves_like_a_real_one() {
    let folder = tempfile::tempdir().unwrap();
    behaves_as_a_disk(&LocalDisk::new(folder.path().join("new données/data")));
    behaves_as_a_disk(&MemoryDisk::new(0));
}

#[test]
fn a_power_loss_drops_keeps_or_tears_only_what_was_not_synced() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let disk = MemoryDisk::new(seed);
        write_atomic(&disk, "file", b"safe").unwrap();
        let mut file = disk.open("file").unwrap();
        file.append(&[1; 2000]).unwrap();
        disk.create("unsynced name").unwrap().sync().unwrap();
        let disk = disk.power_loss();
        assert!(file.append(b"from the dead").is_err());
        let bytes = disk.read("file", 0..u64::MAX).unwrap();
        assert!(bytes.starts_with(b"safe"), "seed {seed}");
        outcomes.insert(match (bytes.len(), bytes.last()) {
            (4, _) => "dropped",
            (2004, Some(1)) => "kept",
            (2004, _) => "zeroed",
            _ => "torn",
        });
        outcomes.insert(disk.length("unsynced name").map_or("unnamed", |_| "named"));
    }
    assert_eq!(outcomes.len(), 6, "{outcomes:?}");
}

#[test]
fn a_note_is_old_or_new_after_a_crash_at_any_write() {
    let reach = |seqno| HighWaterMark {
        identity: identity(),
        seqno: Seqno(seqno),
    };
    for (seed, writes) in (0..20).flat_map(|seed| (0..6).map(move |writes| (seed, writes))) {
        let disk = MemoryDisk::new(seed);
        assert_eq!(HighWaterMark::read(&disk).unwrap(), None);
        reach(1).write(&disk).unwrap();
        disk.fail_after(writes);
        let written = reach(2).write(&disk).is_ok();
        let disk = disk.power_loss();
        let found = HighWaterMark::read(&disk).unwrap().unwrap();
        let allowed = found == reach(2) || (found == reach(1) && !written);
        assert!(allowed, "seed {seed}, {writes} writes");
        remove_partial_files(&disk).unwrap();
        assert_eq!(disk.list("").unwrap().len(), 1);
    }
}

#[test]
fn a_damaged_note_is_an_error_and_never_absent() {
    let disk = MemoryDisk::new(0);
    let (identity, seqno) = (identity(), Seqno(9));
    HighWaterMark { identity, seqno }.write(&disk).unwrap();
    for bit in 0..disk.length(HighWaterMark::FILE).unwrap() * 8 {
        let disk = disk.backup();
        disk.flip_bit(HighWaterMark::FILE, bit).unwrap();
        assert!(matches!(
            HighWaterMark::read(&disk),
            Err(Error::Damaged { .. })
        ));
    }
}

#[test]
fn a_file_from_a_newer_release_is_named_as_such() {
    let disk = MemoryDisk::new(0);
    let (identity, seqno) = (identity(), Seqno(9));
    HighWaterMark { identity, seqno }.write(&disk).unwrap();
    let upgrade = |bytes: &mut Vec<u8>| {
        bytes[3] = 2;
        let check = crc32fast::hash(&bytes[..12]);
        bytes[12..16].copy_from_slice(&check.to_be_bytes());
    };
    disk.tamper(HighWaterMark::FILE, upgrade).unwrap();
    let found = HighWaterMark::read(&disk);
    assert!(matches!(found, Err(Error::NewerFormat { version: 2, .. })));
}

#[test]
fn the_note_of_the_tail_follows_its_writer_and_any_other_change_voids_it() {
    let folder = tempfile::tempdir().unwrap();
    let (owner, reader) = (
        LocalDisk::owned(folder.path()),
        LocalDisk::new(folder.path()),
    );
    let open = |first: u64| format!("ledger/{first:020}-open-00000000000000aa.segment");
    let sealed = format!("ledger/{:020}-{:020}-00000000000000bb.segment", 1, 9);
    let note = || std::fs::read(folder.path().join("tail")).unwrap();
    write_atomic(&owner, &open(1), b"a").unwrap();
    assert_eq!(owner.list_unsealed().unwrap(), [open(1)]);
    write_atomic(&owner, &open(10), b"b").unwrap();
    let stale = note();
    owner.rename(&open(1), &sealed).unwrap();
    write_atomic(&owner, &open(20), b"c").unwrap();

    // The note is current, so a restart goes on with it.
    let (current, owner) = (note(), LocalDisk::owned(folder.path()));
    assert_eq!(owner.list_unsealed().unwrap(), [open(10), open(20)]);
    assert_eq!(reader.list_unsealed().unwrap(), [open(10), open(20)]);
    owner.sync_folder("ledger").unwrap();
    assert!(note() == current && current != stale);

    for other in [stale, b"junk".to_vec()] {
        std::fs::write(folder.path().join("tail"), other).unwrap();
        assert_eq!(reader.list_unsealed().unwrap(), [open(10), open(20)]);
    }
    for planted in 30..60 {
        owner.remove(&open(planted - 1)).ok();
        owner.sync_folder("ledger").unwrap();
        std::fs::write(folder.path().join(open(planted)), b"d").unwrap();
        assert!(reader.list_unsealed().unwrap().contains(&open(planted)));
        write_atomic(&owner, &open(20), b"e").unwrap();
        assert!(owner.list_unsealed().unwrap().contains(&open(planted)));
    }
}

#[test]
fn a_log_that_is_being_sealed_is_never_listed_as_absent() {
    let folder = tempfile::tempdir().unwrap();
    let disk = LocalDisk::owned(folder.path());
    let open = |first: u64| format!("ledger/{first:020}-open-00000000000000aa.segment");
    disk.create(&open(0)).unwrap();
    std::thread::scope(|scope| {
        let sealer = scope.spawn(|| {
            for first in 1..20_000 {
                disk.create(&open(first)).unwrap();
                disk.remove(&open(first - 1)).unwrap();
            }
        });
        while !sealer.is_finished() {
            assert_ne!(disk.list_unsealed().unwrap(), [""; 0]);
        }
    });
}

#[test]
fn clearing_away_partial_files_spares_one_that_is_being_written() {
    let disk = MemoryDisk::new(0);
    let cleared_at_each_step = kedge_store::InterruptibleDisk {
        disk: &disk,
        is_interrupted: || remove_partial_files(&disk).is_err(),
    };
    let files = ["a", "b"].map(|name| (name.to_owned(), name));
    kedge_store::write_all_atomic(&cleared_at_each_step, &files).unwrap();
    assert_eq!(disk.read("a", 0..1).unwrap(), "a");
}
