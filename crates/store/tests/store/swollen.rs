//! Releases up to 0.3.0 let empty blocks make a segment of any length.

use kedge_store::bounds::usual_length;
use kedge_store::{Disk, Entry, EntryId, Index, LocalDisk, Sealed, Sealer, write_atomic};
use kedge_trust::Format;

use crate::fixture::Ledger;

#[test]
fn a_swollen_segment_is_read_and_one_that_only_claims_its_length_is_not() {
    let mut ledger = Ledger::in_format(Format::V3, 1, 4, 1000);
    ledger.execute(&[]);
    let mut sealer = Sealer::new(kedge_books::State::empty(), ledger.head(), None, None);
    for (entry, committed) in &ledger.steps {
        sealer.feed(entry, committed.as_ref());
    }
    let (empty, committed) = ledger.steps.last().unwrap();
    let usual = usual_length(sealer.open_part().seqno().0);
    let more = usual / empty.encoded_len() as u64 + 1;
    for index in (empty.id.index.0 + 1..).take(more as usize).map(Index) {
        let (id, payload) = (EntryId { index, ..empty.id }, empty.payload.clone());
        sealer.feed(&Entry { id, payload }, committed.as_ref());
    }
    let (cut, folder) = (sealer.end_epoch().unwrap(), tempfile::tempdir().unwrap());
    let (disk, name) = (LocalDisk::new(folder.path()), cut.name().to_string());
    cut.write_copy(&disk).unwrap();
    assert!(disk.length(&name).unwrap() > usual);
    let sealed = Sealed::open_end(&disk, &name).unwrap();
    let count = sealed.entries(&disk).unwrap().len();
    assert_eq!(count, ledger.steps.len() + more as usize);

    let (mut bytes, body) = (cut.bytes().to_vec(), sealed.body());
    let second = body.start as usize + ledger.steps[0].0.encoded_len();
    bytes.copy_within(body.start as usize..second, second);
    write_atomic(&disk, &name, &bytes).unwrap();
    let error = sealed.entries(&disk).unwrap_err().to_string();
    assert!(error.contains("out of order"), "{error}");
}
