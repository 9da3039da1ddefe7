//! Checks that no bank's payment id was used twice, and no payment returned twice. Executing cannot,
//! since ids are not state.
//!
//! It reads every segment's list of fingerprints, also those before where the audit starts, and compares
//! the transactions wherever two fingerprints are equal.

use std::fs::File;
use std::io::{self, Read, Seek, Write};

use bytes::Bytes;
use kedge_books::IdEntry;
use kedge_store::ids::{IdPrint, SealedIds};
use kedge_store::{Entry, LocalDisk, Manifest, Tail};
use kedge_trust::{Code, Seqno};
use rayon::slice::ParallelSliceMut;

use super::Findings;
use crate::anchored::AnchoredLedger;
use crate::{Error, Warning};

/// About this many fingerprints are sorted at once. More wait in temporary files.
const PILE: u64 = 1 << 25;
const SPILLED_BYTES: usize = 256 << 10;

/// `manifest` is that of the cut at which `tail` begins.
pub(super) fn check(
    ledger: &AnchoredLedger,
    manifest: Option<&Manifest>,
    tail: &Tail,
    found: &mut Findings,
) -> Result<(), Error> {
    let sealed = manifest.map(Manifest::ids).cloned().unwrap_or_default();
    let last = sealed.last;
    let mut piles = Piles::new(last.map_or(0, |last| last.so_far.count) / PILE + 1);
    let blocks = || tail.entries().filter_map(Entry::block);
    for (seqno, record) in
        blocks().flat_map(|block| (block.first.0..).map(Seqno).zip(block.records()))
    {
        for key in IdEntry::in_leaf(record).map(|id| id.key()) {
            let fingerprint = last.map_or(u128::from_le_bytes(key.0) as u64, |last| {
                last.fingerprint(&key)
            });
            piles
                .add(IdPrint { fingerprint, seqno })
                .map_err(unspilled)?;
        }
    }
    add_lists(ledger, &sealed, &mut piles, &mut found.warnings)?;
    let leaf = |seqno| -> Result<Bytes, Error> {
        match blocks().find_map(|block| block.leaf(seqno)) {
            Some(leaf) => Ok(leaf),
            None => Ok(ledger.reader.leaf(&ledger.top, seqno)?.0),
        }
    };
    for pile in piles.0 {
        for seqnos in pile.equals().map_err(unspilled)? {
            let mut earlier = std::collections::HashMap::new();
            for seqno in seqnos {
                let leaf = leaf(seqno)?;
                for used in IdEntry::in_leaf(&leaf) {
                    if let Some(first) = earlier.insert(used.key(), seqno).filter(|it| *it != seqno)
                    {
                        let [bank, id] =
                            [used.name.bank, used.name.id].map(String::from_utf8_lossy);
                        return Err(Error::IdUsedTwice {
                            bank: bank.into(),
                            id: id.into(),
                            role: used.role,
                            seqnos: [first, seqno],
                        });
                    }
                }
            }
        }
    }
    Ok(())
}

fn add_lists(
    ledger: &AnchoredLedger,
    sealed: &SealedIds,
    piles: &mut Piles,
    warnings: &mut Vec<Warning>,
) -> Result<(), Error> {
    let mut next = sealed.last;
    while let Some(mark) = next.take().filter(|mark| !sealed.has_forgotten(mark)) {
        let (segment, bytes) = mark.place();
        let list = ledger.reader.first_good(segment, |copy| {
            mark.open(copy.read(bytes.clone())?)
                .map_err(|error| copy.failed(error))
        });
        match list {
            Ok(list) => {
                list.prints
                    .into_iter()
                    .try_for_each(|print| piles.add(print))
                    .map_err(unspilled)?;
                next = list.before;
            }
            Err(error) => {
                let message = format!(
                    "payment ids up to seqno {} were not compared with later ones: {error}",
                    mark.seqnos().end()
                );
                warnings.push(Warning::new(Code::NotChecked, message));
            }
        }
    }
    Ok(())
}

fn unspilled(source: io::Error) -> Error {
    let place = LocalDisk::new(std::env::temp_dir());
    Error::storage(
        &place,
        kedge_store::Error::Io {
            file: "a temporary file".into(),
            source,
        },
    )
}

/// Fingerprints, dealt out so that equal ones meet.
struct Piles(Vec<Pile>);

#[derive(Default)]
struct Pile {
    file: Option<File>,
    /// Each fingerprint and its seqno, big-endian, so that they sort as bytes.
    unwritten: Vec<u8>,
}

impl Piles {
    fn new(count: u64) -> Self {
        Self((0..count).map(|_| Pile::default()).collect())
    }

    fn add(&mut self, print: IdPrint) -> io::Result<()> {
        let count = self.0.len();
        let pile = &mut self.0[print.fingerprint as usize % count];
        (pile.unwritten).extend(
            [print.fingerprint, print.seqno.0]
                .map(u64::to_be_bytes)
                .as_flattened(),
        );
        if count > 1 && pile.unwritten.len() >= SPILLED_BYTES {
            let file = pile.file.take().map_or_else(tempfile::tempfile, Ok)?;
            pile.file.insert(file).write_all(&pile.unwritten)?;
            pile.unwritten.clear();
        }
        Ok(())
    }
}

impl Pile {
    /// The seqnos of each fingerprint that has several, in order.
    fn equals(mut self) -> io::Result<Vec<Vec<Seqno>>> {
        if let Some(mut file) = self.file {
            file.rewind()?;
            file.read_to_end(&mut self.unwritten)?;
        }
        let (prints, _) = self.unwritten.as_chunks_mut::<16>();
        prints.par_sort_unstable();
        let seqno = |print: &[u8; 16]| Seqno(u128::from_be_bytes(*print) as u64);
        let equals = prints
            .chunk_by(|a, b| a[..8] == b[..8])
            .filter(|equal| equal.len() > 1);
        Ok(equals
            .map(|equal| equal.iter().map(seqno).collect())
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_fingerprints_meet_although_one_has_gone_to_a_file() {
        let mut piles = Piles::new(3);
        for (seqno, fingerprint) in (1..).map(Seqno).zip((0..100_000).chain([7])) {
            piles.add(IdPrint { fingerprint, seqno }).unwrap();
        }
        assert!(piles.0.iter().all(|pile| pile.file.is_some()));
        let equals = piles.0.into_iter().flat_map(|pile| pile.equals().unwrap());
        assert_eq!(Vec::from_iter(equals), [[Seqno(8), Seqno(100_001)]]);
    }
}
