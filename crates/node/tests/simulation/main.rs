//! Whole replicas and the recover command, on a fake network and disks that fail, from a seed.
//!
//! `journal/designs/simulation.md` says what is real here, what is checked, and how to replay a seed.

mod aftermath;
mod banks;
mod books;
mod chaos;
mod clerks;
mod closings;
mod dealers;
mod record;
mod runner;
mod stories;
mod tampering;
mod tellers;
mod world;
