//! What is stored, in types that never change once their format version is released.
//!
//! The crate's live types may gain fields and change freely: they reach a disk only through these.
//! The types of `kedge-trust` that appear here have fixed encodings of their own.

pub(crate) mod v1;
pub(crate) mod v2;
pub(crate) mod v3;
pub(crate) mod v4;
