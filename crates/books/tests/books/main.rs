//! The books against a naive reference, hostile bytes and golden files.

mod bad_bytes;
mod blocks;
mod directory;
mod formats;
mod golden;
mod harness;
mod payments;
mod placement;
mod random;
mod reference;
mod states;
