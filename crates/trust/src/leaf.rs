//! What every transaction is in the Merkle tree: `seqno (u64 BE) | kind (u8) | body`, and in
//! format 2 a trailer, `time | salt`.
//!
//! The seqno is inside the leaf because a receipt's leaf index is not signed. The salt is there
//! because a receipt's path holds its neighbour's hash, and an unsalted payment can be guessed.
//!
//! A payment or an account keeps its kind in format 2, so that the verifiers which banks already
//! run still read it: its body says where it ends. Any other kind is marked as having a trailer.

use crate::{Seqno, Time};

/// Bytes before a leaf's body.
pub const HEADER_LEN: usize = 9;
/// Bytes in a salt.
pub const SALT_LEN: usize = 16;
/// Bytes after a leaf's body in format 2.
pub const TRAILER_LEN: usize = Time::LEN + SALT_LEN;

/// Added to the kind of a format 2 leaf, unless it is a payment or an account.
const MARK: u8 = 0x80;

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
    /// The turning on of a newer format.
    Upgrade = 7,
    /// A change to an account's credit limit, or to whether it is frozen.
    AccountChange = 8,
    /// A payment with optional parts, such as an id. One that needs none is a [`Self::Payment`].
    ExtendedPayment = 9,
    /// A bank's word that no payment may ever use an id.
    Cancellation = 10,
    /// The confirmation, refusal or expiry of a payment that was held.
    HoldEnding = 11,
    /// A request that took its turn on a channel, though none of its payments was new.
    EmptyRequest = 12,
    /// The hashes of files in which nodes look ids up.
    IdRuns = 13,
    /// An author's signature on the leaves that follow.
    Order = 14,
    /// The hashes of those of an order's items that have no leaf.
    Omitted = 15,
    /// One bank's figures in one currency, in the closing of a business day.
    Position = 16,
    /// The end of such a closing.
    DayClosed = 17,
    /// The keepers' signatures on the evidence, or the hashes of files, just before it.
    Vouching = 18,
}

/// Appends a leaf's header to `out`. The body follows it.
#[inline]
pub fn put_header(out: &mut Vec<u8>, seqno: Seqno, kind: Kind) {
    out.extend_from_slice(&seqno.0.to_be_bytes());
    out.push(kind as u8);
}

/// Makes a format 2 leaf of `leaf`, which holds a header and a body.
#[inline]
pub fn put_trailer(leaf: &mut Vec<u8>, time: Time, salt: &[u8; SALT_LEN]) {
    if let Some(kind) = leaf.get_mut(HEADER_LEN - 1)
        && *kind > Kind::Account as u8
    {
        *kind |= MARK;
    }
    leaf.extend_from_slice(&time.encode());
    leaf.extend_from_slice(salt);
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
        3 | 0x83 => Some(Kind::Evidence),
        4 | 0x84 => Some(Kind::Endorsement),
        5 | 0x85 => Some(Kind::Genesis),
        6 | 0x86 => Some(Kind::Change),
        7 | 0x87 => Some(Kind::Upgrade),
        8 | 0x88 => Some(Kind::AccountChange),
        9 | 0x89 => Some(Kind::ExtendedPayment),
        10 | 0x8a => Some(Kind::Cancellation),
        11 | 0x8b => Some(Kind::HoldEnding),
        12 | 0x8c => Some(Kind::EmptyRequest),
        13 | 0x8d => Some(Kind::IdRuns),
        14 | 0x8e => Some(Kind::Order),
        15 | 0x8f => Some(Kind::Omitted),
        16 | 0x90 => Some(Kind::Position),
        17 | 0x91 => Some(Kind::DayClosed),
        18 | 0x92 => Some(Kind::Vouching),
        _ => None,
    }
}

/// Whether the leaf's kind says that it has a trailer.
#[inline]
pub fn is_marked(leaf: &[u8]) -> bool {
    leaf.get(HEADER_LEN - 1)
        .is_some_and(|kind| kind & MARK != 0)
}

/// What follows the header, less a marked leaf's trailer; empty if the leaf is too short.
#[inline]
pub fn body(leaf: &[u8]) -> &[u8] {
    let trailer = if is_marked(leaf) { TRAILER_LEN } else { 0 };
    let end = leaf.len().saturating_sub(trailer);
    leaf.get(HEADER_LEN..end).unwrap_or_default()
}

/// The time in a trailer, or `None` if these bytes are no trailer.
pub fn time_in(trailer: &[u8]) -> Option<Time> {
    let (time, salt) = trailer.split_first_chunk()?;
    Time::decode(time).filter(|_| salt.len() == SALT_LEN)
}
