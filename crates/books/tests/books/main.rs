//! The books against a naive reference, hostile bytes and golden files.

mod bad_bytes;
mod blocks;
mod controls;
mod days;
mod directory;
mod formats;
mod golden;
mod harness;
mod holds;
mod ids;
mod orders;
mod payments;
mod placement;
mod random;
mod reference;
mod states;
