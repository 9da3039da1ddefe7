//! A segment's list of ids, and the files of a run.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use kedge_ids::{Files, Shelf, Upkeep};
use kedge_store::ids::{IDS, IdList, IdPrint, IdTotals, SealedIds};
use kedge_store::{MemoryDisk, Prefix, SegmentName, write_atomic};
use kedge_trust::Seqno;

use crate::directory::put_frame;

const COUNT: u64 = 20;

/// A list, and then its run's files.
static SAMPLE: LazyLock<(SealedIds, Vec<(String, Bytes)>)> = LazyLock::new(|| {
    let segment = SegmentName::Sealed {
        first: Seqno(1),
        last: Seqno(COUNT),
        root: Prefix::from(&kedge_trust::Hash::default()),
    };
    let totals = IdTotals {
        count: COUNT,
        undated: COUNT,
        dates: None,
    };
    let (list, mut frame) = (
        IdList {
            before: None,
            totals,
            prints: prints().collect(),
        },
        Vec::new(),
    );
    let sealed = SealedIds {
        last: Some(list.put(
            [1; 32],
            (segment, kedge_trust::Time::UNSET),
            (0, &mut frame),
        )),
        ..SealedIds::default()
    };
    let mut all = vec![(segment.to_string(), frame.into())];
    let disk = tended(&sealed, &all).disk;
    let read = |(name, length): (String, _)| (name.clone(), disk.read(&name, 0..length).unwrap());
    all.extend(disk.list(IDS).unwrap().into_iter().map(read));
    (sealed, all)
});

fn prints() -> impl Iterator<Item = IdPrint> {
    (1..=COUNT).map(|seqno| IdPrint {
        fingerprint: u64::MAX / COUNT * seqno,
        seqno: Seqno(seqno),
    })
}

/// Runs the upkeep on these files. At no step may an id pass for unused.
fn tended(sealed: &SealedIds, contents: &[(String, Bytes)]) -> Files {
    let files = Files {
        disk: Arc::new(MemoryDisk::new(0)),
        others: Vec::new(),
    };
    contents
        .iter()
        .for_each(|(name, bytes)| write_atomic(&*files.disk, name, bytes).unwrap());
    let shelf = Arc::<Shelf>::default();
    let mut upkeep = Upkeep::new(shelf.clone(), &[2; 32]);
    while upkeep.step(&files, sealed, Duration::ZERO) {
        for print in prints() {
            let found = shelf.cover(sealed).matches(&files, print.fingerprint, None);
            assert!(found.ok().is_none_or(|found| found == [print.seqno]));
        }
    }
    files
}

pub fn seeds() -> Vec<Vec<u8>> {
    let files = (0..).zip(&SAMPLE.1);
    files
        .map(|(which, (_, bytes))| [&[which], &bytes[..]].concat())
        .collect()
}

/// The first byte says which file the rest replaces.
pub fn run(input: &[u8]) {
    let Some((which, bytes)) = input.split_first() else {
        return;
    };
    let (sealed, mut contents) = SAMPLE.clone();
    let mut frame = Vec::new();
    put_frame(
        &mut frame,
        &contents[0].1,
        bytes.get(16..).unwrap_or_default(),
    );
    drop(IdList::decode(
        frame.into(),
        Seqno(1)..=Seqno(COUNT << (which / 5)),
    ));
    contents[usize::from(*which) % SAMPLE.1.len()].1 = bytes.to_vec().into();
    tended(&sealed, &contents);
}
