//! The service's word that a mirror is admitted, for one caller at one moment.
//!
//! A mirror's certificate outlasts its revocation, and its replies are not signed. A thief of its key
//! would give any balance to a bank that reaches no replica, beside a checkpoint that it had copied.

use bytes::Bytes;
use coset::CoseSign1;

use crate::{Anchor, Fingerprint, Hash, ServiceKey, envelope};

const DOMAIN: &str = "application/kedge.admission.v1";
const MAX_LEN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    pub mirror: Fingerprint,
    /// The caller's random bytes, so that no word from before a revocation will do.
    pub challenge: Hash,
}

impl Admission {
    /// A `COSE_Sign1`.
    pub fn sign(&self, key: &ServiceKey) -> Bytes {
        envelope::sign(self.envelope(), key).into()
    }

    /// Whether `signed` is the anchor's word for just this.
    pub fn is_proved_by(&self, signed: &[u8], anchor: &Anchor) -> bool {
        envelope::decode(signed, MAX_LEN).is_some_and(|found| {
            envelope::is_encoding_of(signed, self.envelope(), &found.signature)
                && anchor.key().signed(&found.tbs_data(&[]), &found.signature)
        })
    }

    fn envelope(&self) -> CoseSign1 {
        let fields = [&self.mirror.0, &self.challenge.0].map(|field| envelope::bytes(field));
        envelope::attached(DOMAIN, fields.into())
    }
}
