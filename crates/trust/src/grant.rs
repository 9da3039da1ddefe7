//! An identity's word on who its replicas are, for a replica whose own ledger is behind or gone.

use std::collections::BTreeSet;

use bytes::Bytes;
use ciborium::Value;
use coset::CoseSign1;

use crate::envelope::{self, Fields};
use crate::{Fingerprint, PublicKey, Seqno, ServiceKey};

const DOMAIN: &str = "application/kedge.grant.v1";
const MAX_LEN: usize = 64 << 10;

/// A list of replicas that an identity signed. Only [`Grant::verify`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    as_of: Seqno,
    replicas: BTreeSet<Fingerprint>,
}

impl Grant {
    /// Says that `replicas` were the identity's when its committed ledger ended at `as_of`.
    pub fn sign(as_of: Seqno, replicas: &BTreeSet<Fingerprint>, key: &ServiceKey) -> Bytes {
        envelope::sign(unsigned(as_of, replicas), key).into()
    }

    /// Reads a grant, unless it is malformed or `key` did not sign it.
    pub fn verify(signed: &[u8], key: &PublicKey) -> Option<Self> {
        let found = envelope::decode(signed, MAX_LEN)?;
        let mut fields = Fields::parse(found.payload.as_deref()?)?;
        let (as_of, mut keys) = (Seqno(fields.number()?), fields.array()?);
        let replicas = std::iter::from_fn(|| keys.fixed().map(Fingerprint)).collect();
        let is_valid =
            envelope::is_encoding_of(signed, unsigned(as_of, &replicas), &found.signature)
                && key.signed(&found.tbs_data(&[]), &found.signature);
        is_valid.then_some(Self { as_of, replicas })
    }

    /// The committed seqno at which the list held.
    pub fn as_of(&self) -> Seqno {
        self.as_of
    }

    /// The fingerprints of the replicas' own keys.
    pub fn replicas(&self) -> &BTreeSet<Fingerprint> {
        &self.replicas
    }
}

fn unsigned(as_of: Seqno, replicas: &BTreeSet<Fingerprint>) -> CoseSign1 {
    let keys = replicas.iter().map(|key| envelope::bytes(&key.0));
    envelope::attached(DOMAIN, vec![as_of.0.into(), Value::Array(keys.collect())])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_identitys_own_unchanged_grant_verifies() {
        let [own, other] = [1, 2].map(|seed| ServiceKey::from_seed([seed; 32]));
        let replicas = [Fingerprint([7; 32]), Fingerprint([8; 32])].into();
        let signed = Grant::sign(Seqno(300), &replicas, &own);
        let grant = Grant::verify(&signed, &own.public()).unwrap();
        assert_eq!((grant.as_of(), grant.replicas()), (Seqno(300), &replicas));
        assert_eq!(Grant::verify(&signed, &other.public()), None);
        for at in 0..signed.len() {
            let mut changed = signed.to_vec();
            changed[at] ^= 1;
            assert_eq!(Grant::verify(&changed, &own.public()), None, "byte {at}");
        }
    }
}
