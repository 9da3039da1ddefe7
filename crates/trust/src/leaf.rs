//! The header that every transaction has in the Merkle tree: `seqno (u64 BE) | kind (u8) | body`.
//!
//! The seqno is inside the leaf because a receipt's leaf index is not signed.

use crate::Seqno;

/// Bytes before a leaf's body.
pub const HEADER_LEN: usize = 9;

/// What a transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Kind {
    /// A payment, settled or rejected.
    Payment = 1,
    /// The opening of an account.
    Account = 2,
    /// The digests of the state at a cut.
    Evidence = 3,
    /// A new identity's endorsement of its parent.
    Endorsement = 4,
    /// The ledger's first transaction.
    Genesis = 5,
    /// A change to the directory of keys and nodes.
    Change = 6,
}

/// Appends a leaf's header to `out`. The body follows it.
#[inline]
pub fn put_header(out: &mut Vec<u8>, seqno: Seqno, kind: Kind) {
    out.extend_from_slice(&seqno.0.to_be_bytes());
    out.push(kind as u8);
}

/// The leaf's seqno, or `None` if it is too short to have a header.
#[inline]
pub fn seqno(leaf: &[u8]) -> Option<Seqno> {
    let [seqno @ .., _kind] = *leaf.first_chunk::<HEADER_LEN>()?;
    Some(Seqno(u64::from_be_bytes(seqno)))
}

/// The leaf's kind, or `None` if it is too short or of no known kind.
#[inline]
pub fn kind(leaf: &[u8]) -> Option<Kind> {
    match leaf.get(HEADER_LEN - 1)? {
        1 => Some(Kind::Payment),
        2 => Some(Kind::Account),
        3 => Some(Kind::Evidence),
        4 => Some(Kind::Endorsement),
        5 => Some(Kind::Genesis),
        6 => Some(Kind::Change),
        _ => None,
    }
}

/// What follows the header; empty if the leaf is too short.
#[inline]
pub fn body(leaf: &[u8]) -> &[u8] {
    leaf.get(HEADER_LEN..).unwrap_or_default()
}
