//! Entries on their way from the leader, which compresses each once for all who are sent it.
//!
//! The leader's link carries a copy for every replica, spare and keeper, and fills long before its
//! cores do (journal/decisions/packed-entries.md).
//!
//! Invariants:
//! - On the wire an entry is its checksummed frame, or that frame in a Zstandard one. Their first
//!   bytes differ.
//! - A call is decoded before its caller's rights are checked, so no entry unpacks to more than
//!   [`MOST_GAIN`] times its size.

use std::io;
use std::ops::Deref;

use bytes::Bytes;
use kedge_store::Entry;
use parking_lot::Mutex;
use serde::de::Error as _;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zstd::bulk::Compressor;
use zstd::zstd_safe::{self, MAGIC_SKIPPABLE_START, MAGICNUMBER};

const LEVEL: i32 = 1;
const MOST_GAIN: usize = 8;

/// The entries in a message.
#[derive(Debug, Default)]
pub struct Entries {
    plain: Vec<Entry>,
    /// What is sent in place of each, where [`pack`] has made something.
    packed: Vec<Option<Bytes>>,
}

impl Entries {
    pub fn new(plain: Vec<Entry>, packed: Vec<Option<Bytes>>) -> Self {
        Self { plain, packed }
    }
}

pub fn pack(entry: &Entry) -> Bytes {
    static IDLE: Mutex<Vec<Compressor<'static>>> = Mutex::new(Vec::new());
    let idle = IDLE.lock().pop();
    let mut compressor = idle.unwrap_or_else(|| Compressor::new(LEVEL).expect("the level exists"));
    let mut frame = Vec::with_capacity(entry.encoded_len());
    entry.encode(&mut frame);
    let mut packed = (compressor.compress(&frame)).expect("there is room for the worst case");
    IDLE.lock().push(compressor);
    if let Some(lacking) = frame.len().div_ceil(MOST_GAIN).checked_sub(packed.len()) {
        packed.extend(MAGIC_SKIPPABLE_START.to_le_bytes());
        packed.extend((lacking as u32).to_le_bytes());
        packed.resize(packed.len() + lacking, 0);
    }
    packed.shrink_to_fit();
    packed.into()
}

fn unpack(sent: &[u8]) -> io::Result<Bytes> {
    if !sent.starts_with(&MAGICNUMBER.to_le_bytes()) {
        return Ok(Bytes::copy_from_slice(sent));
    }
    match zstd_safe::get_frame_content_size(sent) {
        Ok(Some(length)) if length <= (MOST_GAIN * sent.len()) as u64 => {
            zstd::bulk::decompress(sent, length as usize).map(Bytes::from)
        }
        _ => Err(io::Error::other("a packed entry claims too many bytes")),
    }
}

impl Deref for Entries {
    type Target = [Entry];

    fn deref(&self) -> &[Entry] {
        &self.plain
    }
}

impl From<Vec<Entry>> for Entries {
    fn from(plain: Vec<Entry>) -> Self {
        Self::new(plain, Vec::new())
    }
}

impl From<Entries> for Vec<Entry> {
    fn from(entries: Entries) -> Self {
        entries.plain
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut list = to.serialize_seq(Some(self.plain.len()))?;
        for (at, entry) in self.plain.iter().enumerate() {
            match self.packed.get(at) {
                Some(Some(packed)) => list.serialize_element(packed)?,
                _ => list.serialize_element(entry)?,
            }
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let received = Vec::<Received>::deserialize(from)?;
        Ok(Vec::from_iter(received.into_iter().map(|it| it.0)).into())
    }
}

struct Received(Entry);

impl<'de> Deserialize<'de> for Received {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let frame = unpack(<&[u8]>::deserialize(from)?).map_err(D::Error::custom)?;
        Entry::decode(frame).map(Self).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use kedge_books::Member;
    use kedge_store::{EntryId, Index, Membership, Payload};
    use kedge_trust::{Fingerprint, Term};
    use postcard::{from_bytes, to_stdvec};

    use super::*;

    fn entry(index: u64, url: String) -> Entry {
        let (name, key) = ("node".into(), Fingerprint([1; 32]));
        let (term, index) = (Term(1), Index(index));
        Entry {
            id: EntryId { term, index },
            payload: Payload::Members(Membership::of([Member { name, url, key }]).into()),
        }
    }

    fn invoices(count: u64) -> String {
        Vec::from_iter((0..count).map(|it| (it * it).to_string())).join(" invoice ")
    }

    #[test]
    fn entries_arrive_whole_however_well_they_pack() {
        let texts = [
            invoices(1),
            invoices(999),
            invoices(9999),
            "a".repeat(99_999),
        ];
        let entries = Vec::from_iter((0..).zip(texts).map(|(at, text)| entry(at, text)));
        let packed = entries
            .iter()
            .map(|it| (it.id.index.0 > 0).then(|| pack(it)));
        let sent = to_stdvec(&Entries::new(entries.clone(), packed.collect())).unwrap();
        assert!(2 * sent.len() < to_stdvec(&entries).unwrap().len());
        assert_eq!(*from_bytes::<Entries>(&sent).unwrap(), entries);
    }

    #[test]
    fn plain_entries_keep_the_earlier_versions_layout() {
        let entries = vec![entry(1, invoices(999))];
        let earlier = to_stdvec(&entries).unwrap();
        assert_eq!(*from_bytes::<Entries>(&earlier).unwrap(), entries);
        assert_eq!(to_stdvec(&Entries::from(entries)).unwrap(), earlier);
    }

    #[test]
    fn a_short_call_cannot_take_much_memory() {
        assert!(unpack(&zstd::bulk::compress(&vec![0; 1 << 20], LEVEL).unwrap()).is_err());
    }

    #[test]
    fn a_second_frame_cannot_exceed_what_the_first_claims() {
        let frames = [1, 1 << 20].map(|it| zstd::bulk::compress(&vec![0; it], LEVEL).unwrap());
        assert!(unpack(&frames[0]).is_ok());
        assert!(unpack(&frames.concat()).is_err());
    }

    #[test]
    fn no_damage_to_a_packed_entry_makes_another() {
        let entry = entry(1, invoices(99));
        let packed = pack(&entry);
        let read = |sent: &[u8]| from_bytes::<Received>(&to_stdvec(sent).unwrap()).ok();
        for at in 0..packed.len() {
            assert!(read(&packed[..at]).is_none(), "cut at {at}");
            for bit in 0..8 {
                let mut damaged = packed.to_vec();
                damaged[at] ^= 1 << bit;
                assert!(read(&damaged).is_none_or(|it| it.0 == entry), "byte {at}");
            }
        }
    }
}
