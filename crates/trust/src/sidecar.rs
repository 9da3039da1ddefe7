//! The file that joins one old transaction to today's identity.
//!
//! Its checksum is no defence, since anyone can compute it. It tells an accident, after which the
//! chain is collected afresh, from a forgery, which is reported.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{Error, Hash, Link, Result, Seqno};

const MAGIC: &[u8] = b"KEDGECH1";

/// The links and the proof that a receipt signed by a retired identity needs. Not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sidecar {
    /// The transaction that this is for.
    pub seqno: Seqno,
    /// That transaction's leaf hash.
    pub leaf_hash: Hash,
    /// The links from its epoch to the anchor, oldest first. None if it is in the anchor's epoch.
    pub links: Vec<Link>,
    /// Its inclusion proof under the root endorsed for its epoch. Empty if there are no links.
    pub path: Vec<Hash>,
}

impl Sidecar {
    /// The longest sidecar that is read: room for about 200,000 recoveries.
    pub const MAX_LEN: usize = 64 << 20;

    /// The file's bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        out.put_u64(self.seqno.0);
        out.put_slice(&self.leaf_hash.0);
        out.put_u32(self.path.len() as u32);
        for hash in &self.path {
            out.put_slice(&hash.0);
        }
        out.put_u32(self.links.len() as u32);
        for link in &self.links {
            out.put_u32(link.bytes().len() as u32);
            out.put_slice(link.bytes());
        }
        let checksum = Hash::sha256(&out);
        out.put_slice(&checksum.0);
        out
    }

    /// Parses a sidecar without verifying its chain.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let damaged = |why: &str| Error::SidecarDamaged(why.to_owned());
        if bytes.len() > Self::MAX_LEN {
            return Err(damaged("it is larger than 64 MiB"));
        }
        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| Hash::sha256(content).0 == **checksum)
            .ok_or_else(|| damaged("its checksum does not match"))?;
        let fields = content
            .strip_prefix(MAGIC)
            .ok_or_else(|| damaged("it is not in version 1 of the format"))?;
        Self::parse(fields).ok_or_else(|| damaged("it is malformed"))
    }

    fn parse(mut rest: &[u8]) -> Option<Self> {
        let rest = &mut rest;
        let sidecar = Self {
            seqno: Seqno(rest.try_get_u64().ok()?),
            leaf_hash: take_hash(rest)?,
            path: take_list(rest, take_hash)?,
            links: take_list(rest, take_link)?,
        };
        rest.is_empty().then_some(sidecar)
    }
}

/// Grows only as items are read, so a false count costs nothing.
fn take_list<T>(rest: &mut &[u8], take: fn(&mut &[u8]) -> Option<T>) -> Option<Vec<T>> {
    let count = rest.try_get_u32().ok()?;
    (0..count).map(|_| take(rest)).collect()
}

fn take_hash(rest: &mut &[u8]) -> Option<Hash> {
    rest.split_off(..32)?.try_into().ok().map(Hash)
}

fn take_link(rest: &mut &[u8]) -> Option<Link> {
    let len = rest.try_get_u32().ok()? as usize;
    Link::from_bytes(rest.split_off(..len)?).ok()
}
