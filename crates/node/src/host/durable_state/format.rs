//! The stored forms of [`DurableState`].
//!
//! Version 1 is frozen here, apart from every live type. Version 2 is [`TAG`] and then [`Standing`].

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::Successor;
use kedge_rules::clearance::Candidacy;
use kedge_rules::fence::{Ballot, Fence};
use kedge_store::ReplicaId;
use kedge_trust::{Fingerprint, Term};
use serde::Deserialize;

use super::DurableState;
use super::v2::{Frozen, Standing};

/// Version 1 begins with a key's hash, which is never this.
const TAG: &[u8] = b"kedge standing, format version 2\n";

pub fn encode(state: &DurableState) -> Vec<u8> {
    let json = serde_json::to_vec(&Standing::freeze(state.clone()))
        .expect("its maps have keys that are text");
    [TAG, &json].concat()
}

pub fn decode(bytes: &[u8]) -> Result<DurableState, String> {
    if let Some(json) = bytes.strip_prefix(TAG) {
        let stored = serde_json::from_slice::<Standing>(json);
        return stored.map(Standing::thaw).map_err(|why| why.to_string());
    }
    match postcard::take_from_bytes::<V1>(bytes) {
        Ok((old, [])) => Ok(old.into()),
        _ => Err("it is in no known format".into()),
    }
}

#[derive(Deserialize)]
struct V1 {
    owner: Fingerprint,
    counts_for: BTreeSet<Fingerprint>,
    /// Identity, term and replica.
    vote: Option<(Fingerprint, u64, u64)>,
    fences: BTreeMap<Fingerprint, (BallotV1, Option<RecordV1>)>,
    opened: Option<Fingerprint>,
    retired: BTreeSet<Fingerprint>,
}

/// Round and attempt.
type BallotV1 = (u64, u64);

#[derive(Deserialize)]
struct RecordV1 {
    ballot: BallotV1,
    certificate: String,
    /// Name, URL and key.
    replicas: Vec<(String, String, Fingerprint)>,
}

impl From<V1> for DurableState {
    fn from(old: V1) -> Self {
        let ballot = |(round, attempt)| Ballot { round, attempt };
        let record = |old: RecordV1| {
            let replicas = old.replicas.into_iter();
            let successor = Successor {
                certificate: old.certificate,
                replicas: replicas
                    .map(|(name, url, key)| Member { name, url, key })
                    .collect(),
                lineage: None,
                grounds: None,
            };
            (ballot(old.ballot), successor)
        };
        let fence = |(identity, (raised, recorded)): (_, (_, Option<_>))| {
            let (ballot, record) = (ballot(raised), recorded.map(record));
            (identity, Fence { ballot, record })
        };
        let vote = |(identity, term, replica)| {
            let (term, replica) = (Term(term), ReplicaId(replica));
            (identity, Candidacy { term, replica })
        };
        let mut state = Self::empty(old.owner);
        (state.counts_for, state.vote) = (old.counts_for, old.vote.map(vote));
        state.fences = old.fences.into_iter().map(fence).collect();
        (state.opened, state.retired) = (old.opened, old.retired);
        state
    }
}
