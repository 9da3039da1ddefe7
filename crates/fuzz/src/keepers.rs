//! What keepers are sent, what they answer, and the note that each keeps.

use std::collections::BTreeSet;

use kedge_protocol::keeper::{Awaited, Delivery, Greeted, Keep, KeeperCall, Standing};
use kedge_protocol::steps::{
    Acceptance, KeeperReport, KeptSuccessor, RecoveryStep, SignedWithdraw,
};
use kedge_protocol::{Entries, pack};
use kedge_rules::keepers::{Answer, Past};
use kedge_trust::{Checkpoint, Fingerprint, Lineage};
use serde::de::DeserializeOwned;

use crate::messages::signer;
use crate::pick;
use crate::sample::SAMPLE_4;

/// The fields of the note `keeper`, in their order.
type Note = (
    Standing,
    BTreeSet<Fingerprint>,
    Option<Lineage>,
    Option<(Fingerprint, Vec<u8>)>,
    bool,
);

/// Gives how many bytes it took, if they were well formed.
type Decoder = fn(&[u8]) -> Option<usize>;

const DECODERS: [Decoder; 12] = [
    call,
    taken::<RecoveryStep>,
    taken::<Answer>,
    taken::<Greeted>,
    taken::<Awaited>,
    taken::<Lineage>,
    taken::<KeeperReport>,
    taken::<KeptSuccessor>,
    taken::<Note>,
    taken::<Past>,
    taken::<SignedWithdraw>,
    taken::<Acceptance>,
];

pub fn run(input: &[u8]) {
    if let Some((decode, bytes)) = pick(&DECODERS, input) {
        decode(bytes);
    }
}

fn taken<T: DeserializeOwned>(bytes: &[u8]) -> Option<usize> {
    let (_, rest) = postcard::take_from_bytes::<T>(bytes).ok()?;
    Some(bytes.len() - rest.len())
}

/// A delivery passes for the leader's only with the entries that it was signed for.
fn call(bytes: &[u8]) -> Option<usize> {
    if let Ok(KeeperCall::Keep(keep)) = postcard::from_bytes(bytes)
        && let Some(delivery) = keep.delivery
        && delivery.is_signed_by(&signer().key.public())
    {
        let signed = SAMPLE_4.tail.entries().map(|entry| entry.id);
        assert!(signed.eq(delivery.entries.iter().map(|entry| entry.id)));
    }
    taken::<KeeperCall>(bytes)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let after = Checkpoint::of(&SAMPLE_4.tail.head().start);
    let plain = Vec::from_iter(SAMPLE_4.tail.entries().cloned());
    let packed = Vec::from_iter(plain[..plain.len() / 2].iter().map(|it| Some(pack(it))));
    let entries = Entries::new(plain, packed);
    let keep = KeeperCall::Keep(Keep {
        released: None,
        delivery: Some(Delivery::new(after, entries, &signer().key)),
        pulse: None,
    });
    let found = (0..).zip(DECODERS).flat_map(well_formed);
    found
        .chain([postcard::to_extend(&keep, vec![0]).unwrap()])
        .collect()
}

/// The longest inputs that a decoder takes, of many whose bytes are mostly 0 or 1. Those are short
/// lists, options and the first variants of enums.
fn well_formed((choice, decode): (u8, Decoder)) -> Vec<Vec<u8>> {
    let mut random = blake3::Hasher::new().finalize_xof();
    let mut attempt = |first| {
        let mut bytes = [0; 4096];
        random.fill(&mut bytes);
        bytes = bytes.map(|byte| byte & 1);
        bytes[0] = first;
        decode(&bytes).map(|length| [&[choice], &bytes[..length]].concat())
    };
    let longest = |first| (0..40).filter_map(|_| attempt(first)).max_by_key(Vec::len);
    let found = Vec::from_iter((0..32).filter_map(longest));
    assert!(!found.is_empty(), "decoder {choice} has no seed");
    found
}
