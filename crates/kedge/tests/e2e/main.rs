//! Tests of the real program: real processes, sockets, disks and TLS.

#[allow(dead_code, unused_imports)]
mod harness;

mod api;
mod conventions;
mod following;
mod inspect;
mod local_cluster;
mod machines;
mod mirrors;
mod offline;
mod scenarios;
mod synth;
mod upgrade;
