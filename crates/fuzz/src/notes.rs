//! A node's and an archive's notes, given right checksums, and the names of their files.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_books::{Member, Principal};
use kedge_node::host::{ChosenNote, DurableStateFile, OperatorsNote};
use kedge_store::{
    LostBranch, Marker, MemoryDisk, SegmentName, Unsealed, UnsealedName, write_atomic,
    write_doubled_note,
};
use kedge_trust::{Fingerprint, Lineage, Seqno};

use crate::directory::HEADER;
use crate::messages::{member, plain};
use crate::sample::SAMPLE;
use crate::{pick, picking};

/// The layout of an archive's note of rival runs.
type Conflict = (u64, Vec<String>);
/// The fields of a mirror's note `known`, in their order.
type Known = (
    Option<(Fingerprint, Seqno)>,
    BTreeMap<Fingerprint, Principal>,
    Vec<Member>,
    Vec<Member>,
    Option<Lineage>,
    Option<Vec<u8>>,
);

const READERS: [fn(&[u8]); 13] = [
    standing,
    standing,
    parent,
    unsealed,
    name,
    name,
    plain::<OperatorsNote>,
    plain::<ChosenNote>,
    plain::<Vec<Member>>,
    plain::<LostBranch>,
    plain::<Marker>,
    plain::<Conflict>,
    |json| drop(serde_json::from_slice::<Known>(json)),
];
const KEY: Fingerprint = Fingerprint([1; 32]);

pub fn run(input: &[u8]) {
    if let Some((read, bytes)) = pick(&READERS, input) {
        read(bytes);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let in_full = include_bytes!("../../node/tests/golden/v2/standing-in-full");
    let parent = serde_json::to_vec(&(KEY, &crate::lineage::CASES[0].pins.parent)).unwrap();
    let segment = SAMPLE.files.keys().find(|name| name.ends_with(".segment"));
    let known: Known = (
        Some((KEY, Seqno(7))),
        [(KEY, Principal::Operator)].into(),
        vec![member()],
        Vec::new(),
        Some(crate::lineage::CASES[0].lineage.clone()),
        Some(vec![1]),
    );
    // Ones are a list of one item, an option that is set, and a text of one byte.
    let ones = [1; 200];
    picking([
        &include_bytes!("../../node/tests/golden/v1/standing")[HEADER..],
        &in_full[HEADER..in_full.len() / 2],
        &parent,
        &a_run().encode(),
        a_run().name().as_bytes(),
        segment.unwrap().as_bytes(),
        &include_bytes!("../../node/tests/golden/v1/operators")[HEADER..],
        &ones,
        &ones,
        &ones,
        &ones,
        &ones,
        &serde_json::to_vec(&known).unwrap(),
    ])
}

/// One that is understood can be written again, and then reads the same.
fn standing(body: &[u8]) {
    let disk = Arc::new(MemoryDisk::new(0));
    write_doubled_note(&*disk, "standing", body).unwrap();
    if let Ok(file) = DurableStateFile::read(disk.clone(), KEY) {
        file.update(|state| state.retired.insert(KEY)).unwrap();
        assert!(DurableStateFile::read(disk, KEY).unwrap().get() == file.get());
    }
}

fn parent(body: &[u8]) {
    let disk = MemoryDisk::new(0);
    write_doubled_note(&disk, "parent", body).unwrap();
    kedge_node_follow::read_parent(&disk, KEY);
}

fn a_run() -> Unsealed {
    Unsealed {
        head: SAMPLE.tail.head().clone(),
        entries: SAMPLE.tail.entries().cloned().collect(),
    }
}

/// `directory` gives its kinds of frames their checksums.
fn unsealed(bytes: &[u8]) {
    let (disk, name) = (MemoryDisk::new(0), a_run().name());
    write_atomic(&disk, &name, bytes).unwrap();
    if let Ok(run) = Unsealed::read(&disk, &UnsealedName::parse(&name).unwrap()) {
        assert_eq!(run, a_run());
    }
}

fn name(bytes: &[u8]) {
    let name = String::from_utf8_lossy(bytes);
    assert!(UnsealedName::parse(&name).is_none_or(|parsed| parsed.to_string() == name));
    if let Some(parsed) = SegmentName::parse(&name) {
        assert!(SegmentName::parse(&parsed.to_string()) == Some(parsed));
    }
}
