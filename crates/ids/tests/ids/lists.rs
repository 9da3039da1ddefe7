//! Made-up lists of fingerprints, each in a segment that holds nothing else.

use kedge_store::ids::{IdList, IdPrint, IdTotals, SealedIds};
use kedge_store::{Disk, Prefix, SegmentName, write_atomic};
use kedge_trust::Seqno;

/// That of the id which the transaction uses.
pub fn fingerprint(seqno: u64) -> u64 {
    u64::from_le_bytes(
        *blake3::hash(&seqno.to_le_bytes())
            .as_bytes()
            .first_chunk()
            .unwrap(),
    )
}

/// Writes the next segment, with `count` ids, which are all UUIDv7s of `date` if that is given.
pub fn seal(disk: &dyn Disk, sealed: &mut SealedIds, count: u64, date: Option<u64>) -> String {
    let before = sealed.last.map_or(0, |last| last.so_far.count);
    let print = |seqno| IdPrint {
        fingerprint: fingerprint(seqno),
        seqno: Seqno(seqno),
    };
    let mut list = IdList {
        before: sealed.last,
        totals: IdTotals {
            count,
            undated: date.map_or(count, |_| 0),
            dates: date.zip(date),
        },
        prints: (before + 1..=before + count).map(print).collect(),
    };
    list.prints.sort_unstable();
    let name = SegmentName::Sealed {
        first: Seqno(before + 1),
        last: Seqno(before + count),
        root: Prefix::from(&kedge_trust::Hash::default()),
    };
    let time = kedge_trust::Time::from_millis(date.unwrap_or(0));
    let mut file = Vec::new();
    sealed.last = Some(list.put([1; 32], (name, time), (0, &mut file)));
    write_atomic(disk, &name.to_string(), &file).unwrap();
    name.to_string()
}
